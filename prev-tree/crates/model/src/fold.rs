//! A model of one bucket whose empty states are folded, and in whose slots another bucket's folded head may land.
//!
//! It runs [`Heard::foldable`] and [`Heard::disowns_fold`]. There is one view, and states are copied in order. A scrub may
//! stall for any time after it has heard the replicas. Any folded head may lose the words beside it, as by a power loss.
//! A head that is misplaced below the latest state is a slot that has gone back, which [`evidence`](crate::evidence) has.

use protocol::{Answer, Generation, Group, Heard, Membership, Rank, Replica, ReplicaSet, View, Vote};
use stateright::{Model, Property};

use crate::verdict::{self, GOAL, SAFE, Verdict};

const STATES_MAX: usize = 4;

/// What a search does without.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Omission {
    Nothing,
    /// An empty state is folded wherever it is.
    LateFolding,
    /// Every folded head counts.
    Disowning,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Violation {
    /// A quorum shows an empty state that nobody has made.
    FalselyAbsent,
    /// A replica counts as damaged, and is not.
    FalseAlarm,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Slot {
    seq: u64,
    is_folded: bool,
    /// It is folded, and the words beside it do not say so.
    is_bare: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    /// Whether the state of each seq is empty.
    states: Vec<bool>,
    slots: [Slot; 3],
    /// The seq that the scrub may still fold.
    folding: Option<u64>,
    misled: Option<Replica>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Write { is_empty: bool },
    Copy(Replica),
    Scrub(ReplicaSet),
    Fold(Replica),
    Tear(Replica),
    Misplace(Replica, u64),
}

fn group() -> Group {
    Group::new(&Membership::new(Generation(0)), 0)
}

/// All three replicas, and each two.
fn quorums() -> impl Iterator<Item = ReplicaSet> {
    Replica::ALL.into_iter().map(|missed| group().members().without(missed))
}

impl World {
    fn slot(&self, replica: Replica) -> Slot {
        self.slots[replica as usize]
    }

    fn is_empty(&self, seq: u64) -> bool {
        self.states.get(seq as usize) == Some(&true)
    }

    /// What a step hears of `replicas`, and which of them it finds without keys.
    fn hear(&self, replicas: ReplicaSet) -> (Heard, ReplicaSet) {
        let (mut heard, view) = (Heard::new(group()), View::default());
        for replica in replicas.iter() {
            let rank = Rank { view, seq: self.slot(replica).seq };
            heard.answers[replica] = Answer::Sound(Vote { rank, promised: view });
        }
        let is_empty =
            |it| replicas.contains(it) && (self.slot(it).is_folded || self.is_empty(self.slot(it).seq));
        (heard, ReplicaSet::of(is_empty))
    }
}

impl Omission {
    fn violation(self, world: &World) -> Option<Violation> {
        quorums().find_map(|replicas| {
            let (heard, empty) = world.hear(replicas);
            let is_judged =
                |it| replicas.contains(it) && world.slot(it).is_bare && self != Omission::Disowning;
            let damaged = ReplicaSet::of(|it| is_judged(it) && heard.disowns_fold(it, empty));
            let sound = replicas.minus(damaged);
            let top = sound.iter().map(|it| world.slot(it).seq).max()?;
            let is_false = |it| world.slot(it).seq == top && world.slot(it).is_folded && !world.is_empty(top);
            if world.misled.is_none() && !damaged.is_empty() {
                Some(Violation::FalseAlarm)
            } else {
                (group().is_quorum(sound) && sound.iter().any(is_false)).then_some(Violation::FalselyAbsent)
            }
        })
    }
}

impl Model for Omission {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let slot = Slot { is_folded: true, ..Slot::default() };
        vec![World { states: vec![true], slots: [slot; 3], folding: None, misled: None }]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Action>) {
        actions.extend([false, true].map(|is_empty| Action::Write { is_empty }));
        actions.extend(quorums().map(Action::Scrub));
        for replica in Replica::POSITIONS {
            actions.extend([Action::Copy(replica), Action::Fold(replica), Action::Tear(replica)]);
            actions.extend((1..=STATES_MAX as u64).map(|seq| Action::Misplace(replica, seq)));
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let (mut world, latest) = (before.clone(), before.states.len() as u64 - 1);
        let plain = |seq| Slot { seq, ..Slot::default() };
        match action {
            Action::Write { is_empty } => {
                (world.states.len() < STATES_MAX).then_some(())?;
                world.states.push(is_empty);
                world.slots[0] = plain(latest + 1);
            }
            Action::Copy(follower) => {
                (world.slot(follower).seq < latest).then_some(())?;
                world.slots[follower as usize] = plain(latest);
            }
            Action::Scrub(replicas) if *self == Omission::LateFolding => {
                world.folding =
                    replicas.iter().map(|it| world.slot(it).seq).filter(|&it| world.is_empty(it)).max();
            }
            Action::Scrub(replicas) => {
                let (heard, empty) = world.hear(replicas);
                world.folding = Some(heard.foldable(empty)?.seq);
            }
            Action::Fold(replica) => {
                (world.folding == Some(world.slot(replica).seq)).then_some(())?;
                world.slots[replica as usize] = Slot { is_folded: true, ..plain(world.slot(replica).seq) };
            }
            Action::Tear(replica) => {
                let slot = &mut world.slots[replica as usize];
                slot.is_bare = slot.is_folded && slot.seq > 0;
            }
            Action::Misplace(replica, seq) => {
                world.misled.is_none().then_some(())?;
                world.misled = Some(replica);
                world.slots[replica as usize] = Slot { seq, is_folded: true, is_bare: true };
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_half_folded = |_: &Omission, world: &World| {
            world.misled.is_none()
                && world.slots[0].is_bare
                && world.slots[1] == Slot { seq: 2, ..Slot::default() }
        };
        vec![
            Property::always(SAFE, |omission: &Omission, world| omission.violation(world).is_none()),
            Property::sometimes(GOAL, is_half_folded),
        ]
    }
}

fn exhaust(omission: Omission) -> Verdict<Violation> {
    verdict::exhaust(omission, ("folds", "a state that is half folded"), 1, |world| omission.violation(world))
}

#[test]
fn a_misplaced_folded_head_hides_no_key_and_a_torn_one_is_no_damage() {
    assert_eq!(exhaust(Omission::Nothing), Verdict::Passed);
}

#[test]
fn the_rules_for_folding_are_needed() {
    assert_eq!(exhaust(Omission::LateFolding), Verdict::Broken(Violation::FalseAlarm));
    assert_eq!(exhaust(Omission::Disowning), Verdict::Broken(Violation::FalselyAbsent));
}
