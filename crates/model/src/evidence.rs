//! A model of one bucket in which each step does without any replica it likes, and one replica's slot goes back.
//!
//! It runs [`Heard::lack`] and [`Heard::note_takers`]. Two steps run at once. Each hears its replicas at one moment, makes
//! its swaps and leaves its notes one by one, and may die between any two. There is one map.
//!
//! A trial: the slot goes back at any time. A step that does without a replica first **claims** that for its view, in the
//! notes of the other two. A view that has done without one replica may not do without another.

use std::collections::BTreeSet;

use protocol::evidence::are_rivals;
use protocol::{
    Answer, Copying, Generation, Group, Heard, Membership, Notes, Rank, Read, Replica, ReplicaSet, View, Vote,
};
use stateright::{Model, Property};

use crate::ledger::{Ledger, StateId, Violation};
pub use crate::verdict::Verdict;
use crate::verdict::{self, GOAL, SAFE};

const STEPS_MAX: usize = 2;

/// What a search does without.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Omission {
    Nothing,
    /// Steps go on whatever they lack.
    Heeding,
    /// A replica that lags gets no note.
    LaggardsNote,
    Claims,
}

#[derive(Clone, Copy, Debug)]
pub struct Search {
    pub omission: Omission,
    /// How many states may be made.
    pub writes: usize,
    /// The highest view number.
    pub views: u64,
}

pub const SMALL: Search = Search { omission: Omission::Nothing, writes: 2, views: 2 };
pub const LARGE: Search = Search { writes: 3, ..SMALL };

/// A state and a promise.
type Slot = (StateId, View);

/// One thing that a step has yet to do. If that fails, the step ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Task {
    Promise {
        on: Replica,
        expected: Slot,
        view: View,
    },
    /// Once it has made the state, it goes on to commit it on the replicas `in_reach`.
    Propose {
        expected: Slot,
        base: StateId,
        rank: Rank,
        in_reach: [bool; 3],
    },
    /// It fails if the note there is no longer the one that was read.
 Claim { on: Replica, view: View, missed: Replica, read: Option<Rank> },
 Copy(Replica, StateId),
    Note(Replica, StateId),
    Answer(StateId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Begin(Vec<Task>),
    GoOn(usize),
    Die(usize),
    GoBack(Replica, Slot),
    StaleRead,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    slots: [Slot; 3],
    notes: [Option<Rank>; 3],
 claims: [Option<(View, Replica)>; 3],
    /// All that each replica has held. It is empty once a slot has gone back.
    held: BTreeSet<(Replica, Slot)>,
    steps: Vec<Vec<Task>>,
    ledger: Ledger,
    violation: Option<Violation>,
}

fn group() -> Group {
    Group::new(&Membership::new(Generation(0)), 0)
}

/// All three replicas, and each two.
fn quorums() -> impl Iterator<Item = ReplicaSet> {
    Replica::ALL.into_iter().map(|missed| group().members().without(missed))
}

impl World {
    fn hear(&self, replicas: ReplicaSet) -> Heard {
        let mut heard = Heard::new(group());
        for replica in replicas.iter() {
            let (state, promised) = self.slots[replica as usize];
            heard.answers[replica] = Answer::Sound(Vote { rank: self.ledger.rank(state), promised });
        }
        heard
    }

    fn read_notes(&self, replicas: ReplicaSet) -> Notes {
        replicas.iter().map(|replica| (replica, self.notes[replica as usize])).collect()
    }

    fn state_at(&self, heard: &Heard, rank: Rank) -> StateId {
        let [first, second] = group().followers(rank.view);
        let holders = heard.holding(|vote| vote.rank == rank);
        let holder = [second, first, group().primary(rank.view)].into_iter().find(|&it| holders.contains(it));
        self.slots[holder.expect("the rank was heard") as usize].0
    }

    fn swap(&mut self, replica: Replica, slot: Slot) {
        self.slots[replica as usize] = slot;
        if !self.held.is_empty() {
            self.held.insert((replica, slot));
        }
    }

    /// Copies `state` to the followers that were `heard`, leaves its notes if a replica may lack it, and answers.
    fn finish(&self, mut heard: Heard, state: StateId) -> Vec<Task> {
        let rank = self.ledger.rank(state);
        let followers = group().followers(rank.view).into_iter().filter(|&it| heard.sound().contains(it));
        let followers = Vec::from_iter(followers);
        for &follower in &followers {
            heard.answers[follower] = Answer::Sound(Vote { rank, promised: rank.view });
        }
        let copies = followers.iter().map(|&follower| Task::Copy(follower, state));
        copies.chain(self.answer(&heard, state)).collect()
    }

    fn answer(&self, heard: &Heard, state: StateId) -> Vec<Task> {
        let rank = self.ledger.rank(state);
        let is_scarce = !heard.holding(|vote| vote.rank == rank).includes(group().following(rank.view));
        let takers =
            heard.note_takers(rank, ReplicaSet::ALL).filter(|_| is_scarce && state != StateId::INITIAL);
        takers
            .unwrap_or_default()
            .iter()
            .map(|it| Task::Note(it, state))
            .chain([Task::Answer(state)])
            .collect()
    }

    /// Returns what follows from `task`, or `None` if it fails.
    fn run(&mut self, task: Task, writes: usize) -> Option<Vec<Task>> {
        match task {
            Task::Promise { on, expected, view } => {
                (self.slots[on as usize] == expected).then(|| self.swap(on, (expected.0, view)))?;
            }
            Task::Propose { expected, base, rank, in_reach } => {
                let primary = group().primary(rank.view);
                let state = (self.slots[primary as usize] == expected && self.ledger.writes() < writes).then(|| self.ledger.make(rank, base))?;
                self.swap(primary, (state, rank.view));
                let in_reach = ReplicaSet::of(|it| in_reach.get(it as usize) == Some(&true));
                return Some(self.finish(self.hear(in_reach), state));
            }
            Task::Copy(follower, state) => {
                let rank = self.ledger.rank(state);
                match self.hear(follower.into()).copy(follower, rank) {
                    Copying::Done => self.ledger.descends(self.slots[follower as usize].0, state).then_some(())?,
                    Copying::Swap => self.swap(follower, (state, rank.view)),
                    Copying::Refused => return None,
                }
            }
            Task::Claim { on, view, missed, read } => {
 let is_free = self.claims[on as usize].is_none_or(|it| it.0 < view || it == (view, missed));
 (is_free && self.notes[on as usize] == read).then_some(())?;
 self.claims[on as usize] = Some((view, missed));
}
Task::Note(taker, state) => {
 self.claims[taker as usize].is_none_or(|it| it.0 <= self.ledger.rank(state).view).then_some(())?;
                let note = &mut self.notes[taker as usize];
                note.is_none_or(|noted| !are_rivals(noted, self.ledger.rank(state))).then_some(())?;
                *note = Some(self.ledger.rank(state)).max(*note);
            }
            Task::Answer(state) => self.violation = self.ledger.commit(state).err(),
        }
        Some(Vec::new())
    }
}

impl Search {
    /// What a step may do that hears `replicas` now.
    fn begin(&self, world: &World, replicas: ReplicaSet, actions: &mut Vec<Action>) {
        let (heard, notes, ledger) = (world.hear(replicas), world.read_notes(replicas), &world.ledger);
        let read = heard.read().expect("it is a quorum");
        let (rank, latest) = (read.rank(), world.state_at(&heard, read.rank()));
        let is_first = ledger.base_rank(latest).view != rank.view;
        if (self.omission != Omission::Heeding && heard.lack(notes, None).is_some())
            || (is_first && heard.would_undo_commit(ledger.base_rank(latest), rank))
        {
            return;
        }
        let holders = heard.holding(|vote| vote.rank == rank);
        let is_vouched_for = notes.vouch_for(rank);
 let begins_again = is_first && !heard.holding(|it| it.rank.view == rank.view && it.rank < rank).is_empty();
 if begins_again { return; }
 let claims = |used: ReplicaSet, view| {
   let missed = group().members().minus(used).iter().next().filter(|_| self.omission != Omission::Claims);
   Vec::from_iter(used.iter().filter_map(|on| Some(Task::Claim { on, view, missed: missed?, read: world.notes[on as usize] })))
 };
        if is_vouched_for || holders.len() >= 2 {
            actions.extend((!ledger.descends(latest, ledger.committed())).then_some(Action::StaleRead));
        }
        if is_vouched_for {
            let mut tasks = world.answer(&heard, latest);
            let is_for_laggard = |task: &Task| matches!(task, Task::Note(on, _) if !holders.contains(*on));
            tasks.retain(|task| self.omission != Omission::LaggardsNote || !is_for_laggard(task));
            actions.push(Action::Begin(tasks));
        } else if read != Read::ProposeAgain(rank)
            && (holders | (replicas & group().following(rank.view))).len() >= 2
        {
            actions.push(Action::Begin([claims(replicas, rank.view), world.finish(heard, latest)].concat()));
        }
        let is_settled = (read == Read::Committed(rank) && heard.straggler(rank).is_none()) || is_vouched_for;
        for usable in quorums().filter(|&it| replicas.includes(it) && ledger.writes() < self.writes) {
            let Ok(write) = heard.write(usable, View::default()) else { continue };
            if write.rank.view.number > self.views || (write.rank.view == rank.view && !is_settled) {
                continue;
            }
            let slot = |replica: Replica| world.slots[replica as usize];
            let promises = write.promises.iter().map(|on| Task::Promise {
                on,
                expected: slot(on),
                view: write.rank.view,
            });
            let in_reach = Replica::POSITIONS.map(|it| usable.contains(it));
            let propose =
                Task::Propose { expected: slot(write.primary), base: latest, rank: write.rank, in_reach };
            actions.push(Action::Begin(claims(usable, write.rank.view).into_iter().chain(promises).chain([propose]).collect()));
        }
    }
}

impl Model for Search {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let slot = (StateId::INITIAL, View::default());
        vec![World {
            slots: [slot; 3],
            notes: [None; 3], claims: [None; 3],
            held: Replica::POSITIONS.map(|replica| (replica, slot)).into(),
            steps: Vec::new(),
            ledger: Ledger::new(),
            violation: None,
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend((0..world.steps.len()).flat_map(|step| [Action::GoOn(step), Action::Die(step)]));
        if world.steps.len() < STEPS_MAX {
            quorums().for_each(|replicas| self.begin(world, replicas, actions));
        }
        {
            actions.extend(world.held.iter().map(|&(replica, slot)| Action::GoBack(replica, slot)));
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Begin(tasks) => world.steps.push(tasks),
            Action::GoOn(step) => {
                let tasks = world.steps.remove(step);
                let rest = world.run(tasks[0], self.writes).map(|more| [&more, &tasks[1..]].concat());
                world.steps.extend(rest.filter(|rest| !rest.is_empty()));
            }
            Action::Die(step) => drop(world.steps.remove(step)),
            Action::GoBack(replica, slot) => {
                world.held.clear();
                world.swap(replica, slot);
            }
            Action::StaleRead => world.violation = Some(Violation::StaleRead),
        }
        world.steps.sort();
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let only_note_shows_write = |_: &Search, world: &World| {
            quorums().any(|replicas| world.hear(replicas).lack(world.read_notes(replicas), None).is_some())
        };
        vec![
            Property::always(SAFE, |_, world: &World| world.violation.is_none()),
            Property::sometimes(GOAL, only_note_shows_write),
        ]
    }
}

/// Visits every world, and prints the outcome.
pub fn exhaust(search: Search, threads: usize) -> Verdict<Violation> {
    verdict::exhaust(search, ("evidence", "a step that must hear the third"), threads, |world| {
        world.violation
    })
}

#[test]
fn a_slot_that_goes_back_between_steps_costs_no_answer_whichever_replica_each_misses() {
    assert_eq!(exhaust(SMALL, 2), Verdict::Passed);
}

#[test]
fn the_rules_for_notes_are_needed() {
    for omission in [Omission::Heeding, Omission::LaggardsNote] {
        let verdict = exhaust(Search { omission, ..SMALL }, 2);
        assert!(matches!(verdict, Verdict::Broken(_)), "without {omission:?}: {verdict:?}");
    }
}
