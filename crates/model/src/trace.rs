//! A counter-example in words: one line for each action, with the replicas as it left them.

use std::fmt::Write as _;

use protocol::{Answer, Heard, Remains, Replica};

use crate::action::Action;
use crate::leader::Change;
use crate::map::DiskId;
use crate::old_rules::OldChange;
use crate::step::Act;
use crate::world::World;
use crate::writer::{Stage, Writer};

pub fn describe(path: Vec<(World, Option<Action>)>) -> String {
    let mut text = String::new();
    for pair in path.windows(2) {
        let [(before, Some(action)), (after, _)] = pair else {
            unreachable!("only the last world has no action")
        };
        let what = describe_action(action, before);
        writeln!(text, "    {what}\n{:8}{}", "", describe_replicas(after)).expect("a string has room");
    }
    text
}

fn describe_action(action: &Action, world: &World) -> String {
    match action {
        Action::Step(act, heard) => format!("{} {}", describe_step(heard), describe_act(act, world)),
        Action::GoOn(index, disk) => {
            format!("a step goes on, and {}", describe_swap(&world.writers.0[*index], *disk, world))
        }
        Action::Stop(index) => format!("the step that aims at {} stops", world.writers.0[*index].rank),
        Action::Leader(Change::OldDisk(replica, image))
        | Action::OldMender(OldChange::OldDisk(replica, image)) => {
            format!("{replica:?} restarts on an old disk that holds {}", world.ledger.rank(*image))
        }
        Action::Leader(Change::Quarantine(replica, _)) => {
            format!("{replica:?} is found damaged, and quarantined")
        }
        Action::Leader(change) => format!("{change:?}"),
        Action::OldMender(change) => format!("{change:?}"),
    }
}

fn describe_step(heard: &Heard) -> String {
    let answered = Replica::ALL.into_iter().filter(|&replica| heard.answers[replica] != Answer::Silent);
    let answers: Vec<_> =
        answered.map(|replica| format!("{replica:?} {}", describe_answer(heard.answers[replica]))).collect();
    format!("a step of generation {} has heard [{}], and", heard.group.generation().0, answers.join(", "))
}

fn describe_act(act: &Act, world: &World) -> String {
    let rank = |&state| world.ledger.rank(state);
    match act {
        Act::Answer(state) => format!("takes {} for committed", rank(state)),
        Act::Violate(violation) => format!("is misled: {violation:?}"),
        Act::Write(writer, disk) => describe_swap(writer, *disk, world),
        Act::Copy(disk, state) => format!("copies {} to {}", rank(state), name(*disk, world)),
        Act::Raise(disk, state, _) => format!("raises {} to {}", name(*disk, world), rank(state)),
        Act::Quarantine(disk, _) => format!("quarantines {}", name(*disk, world)),
        Act::Restore(disk) => format!("restores {}", name(*disk, world)),
        Act::ReplaceWithLost(disk, rank, _) => {
            format!("loses {rank}, but repairs {} with it", name(*disk, world))
        }
        Act::Level(_) => "finds the pair level".into(),
        Act::Pass(target, _) => format!("passes {target:?}"),
    }
}

fn describe_swap(writer: &Writer, disk: DiskId, world: &World) -> String {
    let (rank, disk) = (writer.rank, name(disk, world));
    let purpose = if writer.repair.is_some() { ", for a repair" } else { "" };
    match &writer.stage {
        Stage::Proposing { promises, .. } if !promises.is_empty() => {
            format!("has {disk} promise {}{purpose}", rank.view)
        }
        Stage::Proposing { base, .. } => {
            format!("makes {rank} on {disk}, from {}{purpose}", world.ledger.rank(*base))
        }
        _ => format!("repairs {disk} with {rank}"),
    }
}

fn name(disk: DiskId, world: &World) -> String {
    let replica = world.newest().replicas_on(disk).iter().next();
    replica.map_or_else(
        || format!("disk {disk}, which the newest map does not name"),
        |replica| format!("{replica:?}"),
    )
}

fn describe_answer(answer: Answer) -> String {
    match answer {
        Answer::Silent => "silent".to_string(),
        Answer::Sound(vote) if vote.promised == vote.rank.view => vote.rank.to_string(),
        Answer::Sound(vote) => format!("{} promised {}", vote.rank, vote.promised),
        Answer::Quarantined(None) => "quarantined".to_string(),
        Answer::Quarantined(Some(rank)) => format!("quarantined at {rank}"),
        Answer::Damaged(Remains::Nothing) => "damaged".to_string(),
        Answer::Damaged(Remains::Trace(rank)) => format!("damaged, trace of {rank}"),
        Answer::Damaged(Remains::Exactly(rank)) => format!("damaged, exactly {rank}"),
    }
}

fn describe_replicas(world: &World) -> String {
    let map = world.newest();
    let describe = |replica: Replica| {
        let answer = describe_answer(world.answer(map.disks[replica]?));
        Some(format!("{replica:?} {answer}"))
    };
    let replicas: Vec<_> = Replica::ALL.into_iter().filter_map(describe).collect();
    format!("{} | committed {}", replicas.join(" | "), world.ledger.rank(world.ledger.committed()))
}
