//! A counter-example in words: one line for each action, with the replicas as it left them.

use std::fmt::Write as _;

use protocol::{Answer, Heard, Remains, Replica, Vote};

use crate::action::{Act, Action};
use crate::leader::Change;
use crate::slot::DiskId;
use crate::slot::{Slot, Swap};
use crate::world::{CalmingStage, World};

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
    let vote = |slot: &Slot| describe_vote(slot.vote(&world.ledger));
    match action {
        Action::Step(step) => format!("{} {}", describe_step(&step.1), describe_act(&step.0, world)),
        Action::Land(swap) => format!("{} lands on {}", vote(&swap.gives), name(swap.disk(), world)),
        Action::Leader(Change::OldDisk(replica, image)) => {
            let check = if image.is_exposed { "fails" } else { "passes" };
            format!("{replica:?} restarts on an old disk, which {check} its check")
        }
        Action::Leader(Change::Return(replica, _)) => format!("{replica:?} goes back with its memory"),
        Action::Leader(Change::Lapse(replica, _)) => format!("{replica:?} silently forgets"),
        Action::Leader(Change::Quarantine(replica, _)) => {
            format!("{replica:?} is found damaged, and quarantined")
        }
        Action::Leader(change) => format!("{change:?}"),
    }
}

fn describe_step(heard: &Heard) -> String {
    let answered = Replica::ALL.into_iter().filter(|&replica| heard.answers[replica] != Answer::Silent);
    let answers: Vec<_> =
        answered.map(|replica| format!("{replica:?} {}", describe_answer(heard.answers[replica]))).collect();
    format!("a step of generation {} has heard [{}], and", heard.group.generation().0, answers.join(", "))
}

fn describe_act(act: &Act, world: &World) -> String {
    let vote = |slot: &Slot| describe_vote(slot.vote(&world.ledger));
    let names = |disks: &[DiskId]| Vec::from_iter(disks.iter().map(|&disk| name(disk, world))).join(", ");
    let targets = |swaps: &[Swap]| names(&Vec::from_iter(swaps.iter().map(|swap| swap.disk())));
    match act {
        Act::Propose { base, rank, swaps, .. } => {
            format!(
                "sends #{} at {rank}, made from #{}, to [{}]",
                world.ledger.next().id(),
                base.id(),
                targets(swaps)
            )
        }
        Act::Seal(disks, swaps) => {
            format!("seals [{}], and sends {} to [{}]", names(disks), vote(&swaps[0].gives), targets(swaps))
        }
        Act::Swap(swap) => format!("swaps {} onto {}", vote(&swap.gives), name(swap.disk(), world)),
        Act::Commit(disks, state, _) => format!("seals [{}], and commits #{}", names(disks), state.id()),
        Act::Violate(violation) => format!("is misled: {violation:?}"),
        Act::Quarantine(disk, _) => format!("quarantines {}", name(*disk, world)),
        Act::Restore(disk) => format!("restores {}", name(*disk, world)),
        Act::Replace(disk, slot) => format!("repairs {} with {}", name(*disk, world), vote(slot)),
        Act::Pass(target, ..) => format!("passes {target:?}"),
        Act::Calm(CalmingStage::AlarmsRead(_)) => "reads the alarms".to_string(),
        Act::Calm(CalmingStage::TopHeard(_, top)) => format!("waits for the bucket to be even at {top}"),
        Act::Calm(CalmingStage::Even(_)) => "calms the zone".to_string(),
    }
}

fn describe_vote(vote: Vote) -> String {
    format!("#{} at {} {}", vote.id, vote.rank, vote.round)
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
        Answer::Sound(vote) => describe_vote(vote),
        Answer::Quarantined(None) => "quarantined".to_string(),
        Answer::Quarantined(Some(rank)) => format!("quarantined at {rank}"),
        Answer::Damaged(Remains::Nothing) => "damaged".to_string(),
        Answer::Damaged(Remains::Trace(rank)) => format!("damaged, trace of {rank}"),
        Answer::Damaged(Remains::Exactly(vote)) => format!("damaged, exactly {}", describe_vote(vote)),
    }
}

fn describe_replicas(world: &World) -> String {
    let map = world.newest();
    let describe = |replica: Replica| {
        let answer = describe_answer(world.answer(map.disks[replica]?));
        Some(format!("{replica:?} {answer}"))
    };
    let replicas: Vec<_> = Replica::ALL.into_iter().filter_map(describe).collect();
    format!("{} | committed #{}", replicas.join(" | "), world.ledger.committed().id())
}
