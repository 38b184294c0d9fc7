//! A model of one bucket in which one replica's slot goes back while steps run, to anything that it has held.
//!
//! It runs [`Heard`], with the rules for twins that `replica/src/agreement/twin.rs` adds. As in the main model, a step may act on
//! any mixture of what the replicas have held, and anybody may copy any state at any time. There is one map, and
//! nobody quarantines the faulty replica: a step may leave it out or use it, as it likes. No state is folded.

use std::collections::BTreeSet;

use protocol::{
    Answer, Copying, Generation, Group, Heard, Membership, Rank, Read, Replica, ReplicaSet, View, Vote,
};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::ledger::{Ledger, StateId, StateSet, Violation};

const SAFE: &str = "no promise is broken";
const TWINS: &str = "a state that has a twin is committed";

/// What a search does without.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    Nothing,
    /// The second follower gets only what the first has taken.
    Order,
    /// Within a view, a state is made only from one that a follower holds.
    CommittedBase,
    /// Answers come from what a follower holds.
    FollowersState,
    /// An author needs proof that a follower has held its very state.
    Proof,
    /// The first state of a view is not put over an earlier one of that view.
    OneStart,
    /// Answers wait for the second follower.
    SecondsAnswer,
    /// So does a state's successor in its view.
    SecondsBase,
    /// So does an author, if the second follower has promised a later view.
    SecondsSay,
    /// The first follower gets no voucher for a state if the second has its twin, or is past it.
    SecondsVoucher,
    /// The first state of a view undoes no commit.
    WholeStart,
    /// The scrub gives the second follower only what a copy would.
    SecondsRaise,
    /// Some sound replica is in reach of every step. This is no rule, but what the rules assume.
    Reach,
}

#[derive(Clone, Copy, Debug)]
pub struct Search {
    pub lack: Lack,
    /// How many states may be made.
    pub writes: usize,
    /// The highest view number.
    pub views: u64,
    /// How often the slot goes back.
    pub lapses: u8,
    /// Whether steps may also miss one of the sound replicas, which is the same for all.
    pub misses: bool,
}

pub const SMALL: Search = Search { lack: Lack::Nothing, writes: 3, views: 1, lapses: 1, misses: false };
const MISSING: Search = Search { misses: true, ..SMALL };
const LONG_MISSING: Search = Search { views: 2, ..MISSING };
const LARGE: [Search; 4] =
    [Search { views: 2, lapses: 2, ..SMALL }, Search { writes: 4, ..SMALL }, TWO_STARTS, LONG_MISSING];
/// One replica is the primary of two views, as it is after each new generation.
const TWO_STARTS: Search = Search { views: 3, ..SMALL };

/// Only a search that `misses` has these rules.
const FOR_MISSES: [Lack; 5] =
    [Lack::SecondsAnswer, Lack::SecondsBase, Lack::SecondsSay, Lack::WholeStart, Lack::SecondsVoucher];

/// A state by its place in the ledger, and a promise. A CAS wins if both are as they were heard.
type Slot = (StateId, View);

/// A view change between two of its swaps.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Writer {
    rank: Rank,
    base: StateId,
    /// What each swap expects. The primary's comes last.
    swaps: Vec<(Replica, Slot)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    faulty: Replica,
    /// One more that steps may miss, unless it is the same.
    missed: Replica,
    lapses: u8,
    slots: [Slot; 3],
    /// All that each replica has held, which a step may have heard.
    held: [BTreeSet<Slot>; 3],
    ledger: Ledger,
    first_of_view: StateSet,
    writer: Option<Writer>,
    violation: Option<Violation>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// A writer makes its next swap. Whichever other was between two swaps stops, unless this was the only one.
    Write(Writer),
    GoOn,
    Swap(Replica, Slot),
    /// A step acknowledges the state, or answers from it.
    Answer(StateId),
    StaleRead,
    GoBack(Slot),
}

/// What a step has heard.
struct Hearing {
    heard: Heard,
    slots: [Option<Slot>; 3],
}

fn group() -> Group {
    Group::new(&Membership::new(Generation(0)), 0)
}

impl World {
    fn hear(&self, slots: [Option<Slot>; 3]) -> Hearing {
        let mut heard = Heard::new(group());
        for (replica, slot) in Replica::POSITIONS.into_iter().zip(slots) {
            let vote = |(state, promised)| Answer::Sound(Vote { rank: self.ledger.rank(state), promised });
            heard.answers[replica] = slot.map_or(Answer::Silent, vote);
        }
        Hearing { heard, slots }
    }

    fn has_held(&self, replica: Replica, state: StateId) -> bool {
        self.held[replica as usize].iter().any(|slot| slot.0 == state)
    }

    fn swap(&mut self, replica: Replica, slot: Slot) {
        self.slots[replica as usize] = slot;
        self.held[replica as usize].insert(slot);
    }

    /// Returns what is left to do, or `None` if the swap loses.
    fn go_on(&mut self, mut writer: Writer) -> Option<Option<Writer>> {
        let (replica, expected) = writer.swaps.remove(0);
        if self.slots[replica as usize] != expected {
            return None;
        }
        if !writer.swaps.is_empty() {
            self.swap(replica, (expected.0, writer.rank.view));
            return Some(Some(writer));
        }
        let state = self.ledger.make(writer.rank, writer.base);
        if self.ledger.rank(writer.base).view != writer.rank.view {
            self.first_of_view = self.first_of_view.with(state);
        }
        self.swap(replica, (state, writer.rank.view));
        Some(None)
    }
}

impl Search {
    fn has(&self, rule: Lack) -> bool {
        // With one view change the scrub is left free, and `WholeStart` is enough.
        let applies = match rule {
            Lack::SecondsRaise => self.misses && self.views > 1,
            _ => self.misses || !FOR_MISSES.contains(&rule),
        };
        self.lack != rule && applies
    }

    fn may_miss(&self, world: &World, replica: Replica) -> bool {
        replica == world.faulty || replica == world.missed || !self.has(Lack::Reach)
    }

    /// Whether a step that has heard this must first bring the second follower to `rank`.
    fn waits(&self, rule: Lack, heard: &Heard, rank: Rank) -> bool {
        self.has(rule) && heard.straggler(rank).is_some()
    }

    fn hearings(&self, world: &World) -> Vec<Hearing> {
        let [a, b, c] = Replica::POSITIONS.map(|replica| {
            let answers = world.held[replica as usize].iter().copied().map(Some);
            Vec::from_iter(answers.chain(self.may_miss(world, replica).then_some(None)))
        });
        let pairs = a.iter().flat_map(|&a| b.iter().map(move |&b| (a, b)));
        pairs.flat_map(|(a, b)| c.iter().map(move |&c| world.hear([a, b, c]))).collect()
    }

    /// The state that a step takes `rank` for.
    fn state_at(&self, hearing: &Hearing, rank: Rank) -> StateId {
        let [first, second] = group().followers(rank.view);
        let mut order = [second, first, group().primary(rank.view)];
        order.rotate_right(usize::from(!self.has(Lack::FollowersState)));
        let holders = hearing.heard.holding(|vote| vote.rank == rank);
        let holder = order.into_iter().find(|&it| holders.contains(it)).expect("the rank was heard");
        hearing.slots[holder as usize].expect("it was heard").0
    }

    fn is_second_start(&self, world: &World, heard: &Heard, state: StateId) -> bool {
        let Rank { view, seq } = world.ledger.rank(state);
        let is_again = !heard.holding(|vote| vote.rank.view == view && vote.rank.seq < seq).is_empty();
        let leaves_out = || heard.would_undo_commit(world.ledger.base_rank(state), Rank { view, seq });
        world.first_of_view.contains(state)
            && ((self.has(Lack::OneStart) && is_again) || (self.has(Lack::WholeStart) && leaves_out()))
    }

    fn copies(&self, world: &World, offer: &mut impl FnMut(Action)) {
        for state in world.ledger.states() {
            let rank = world.ledger.rank(state);
            let [first, second] = group().followers(rank.view);
            let is_seconds_turn =
                world.has_held(first, state) || self.may_miss(world, first) || !self.has(Lack::Order);
            for follower in [first].into_iter().chain(is_seconds_turn.then_some(second)) {
                let slots = Replica::POSITIONS.map(|it| (it == follower).then_some(world.slots[it as usize]));
                let heard = world.hear(slots).heard;
                if heard.copy(follower, rank) == Copying::Swap && !self.is_second_start(world, &heard, state)
                {
                    offer(Action::Swap(follower, (state, rank.view)));
                }
            }
        }
    }

    /// Whether the author of `state` is satisfied with what it has heard.
    fn acknowledges(&self, world: &World, hearing: &Hearing, state: StateId) -> bool {
        let rank = world.ledger.rank(state);
        let followers = group().followers(rank.view);
        let [first, second] = followers;
        // The first gets no voucher for a state that the second is heard to have left out.
        let first_counts = self.may_miss(world, second) || !self.has(Lack::SecondsVoucher);
        let has_voucher = world.has_held(second, state)
            || (world.has_held(first, state) && first_counts)
            || !self.has(Lack::Proof);
        let is_mere_promise = |follower| {
            let is_refused = hearing.heard.copy(follower, rank) == Copying::Refused;
            is_refused && follower == second && hearing.heard.vote(second).is_some_and(|it| it.rank < rank)
        };
        let agrees = |follower: Replica| match hearing.slots[follower as usize] {
            None => true,
            Some(_) if is_mere_promise(follower) => !self.has(Lack::SecondsSay),
            Some((held, _)) if world.ledger.rank(held) == rank => held == state,
            Some(_) => hearing.heard.copy(follower, rank) == Copying::Done && has_voucher,
        };
        hearing.heard.is_committed(rank) && followers.into_iter().all(agrees)
    }

    fn reads(&self, world: &World, hearing: &Hearing, offer: &mut impl FnMut(Action)) {
        let (heard, ledger) = (&hearing.heard, &world.ledger);
        let acknowledged = ledger.states().filter(|&state| self.acknowledges(world, hearing, state));
        acknowledged.for_each(|state| offer(Action::Answer(state)));
        if let Some(committed) = heard.watermark() {
            let state = self.state_at(hearing, committed);
            if !self.waits(Lack::SecondsAnswer, heard, committed) {
                offer(Action::Answer(state));
            }
            // The scrub never raises a primary.
            for lagging in group().followers(committed.view) {
                let is_now = hearing.slots[lagging as usize] == Some(world.slots[lagging as usize]);
                let is_barred = self.has(Lack::SecondsRaise)
                    && heard.straggler(committed) == Some(lagging)
                    && (heard.copy(lagging, committed) == Copying::Refused
                        || self.is_second_start(world, heard, state));
                let is_due = is_now && !is_barred;
                if let Some(vote) = heard.vote(lagging).filter(|vote| is_due && vote.rank < committed) {
                    offer(Action::Swap(lagging, (state, vote.raised_to(committed).promised)));
                }
            }
        }
        let is_fresh =
            hearing.slots.iter().zip(world.slots).all(|(heard, now)| heard.is_none_or(|it| it == now));
        if let (true, Ok(Read::Committed(rank))) = (is_fresh, heard.read())
            && !self.waits(Lack::SecondsAnswer, heard, rank)
            && !ledger.descends(self.state_at(hearing, rank), ledger.committed())
        {
            offer(Action::StaleRead);
        }
    }

    fn writes(&self, world: &World, hearing: &Hearing, offer: &mut impl FnMut(Action)) {
        let (heard, lowest) = (&hearing.heard, hearing.heard.lowest_open_view());
        let shunned = Replica::POSITIONS.into_iter().filter(|&it| self.may_miss(world, it));
        for usable in shunned.map(|it| ReplicaSet::ALL.without(it)).chain([ReplicaSet::ALL]) {
            for write in [lowest, lowest.next()].into_iter().filter_map(|view| heard.write(usable, view).ok())
            {
                let base = self.state_at(hearing, write.base);
                let is_in_view = write.base.view == write.rank.view;
                let is_early =
                    !heard.is_committed(write.base) || self.waits(Lack::SecondsBase, heard, write.base);
                if write.rank.view.number > self.views
                    || (is_in_view && is_early && self.has(Lack::CommittedBase))
                    || self.is_second_start(world, heard, base)
                {
                    continue;
                }
                let expects = |replica| (replica, hearing.slots[replica as usize].expect("it was heard"));
                let swaps = write.promises.iter().chain([write.primary]).map(expects).collect();
                offer(Action::Write(Writer { rank: write.rank, base, swaps }));
            }
        }
    }
}

impl Model for Search {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let slot = (StateId::INITIAL, View::default());
        let world = |faulty, missed| World {
            faulty,
            missed,
            lapses: self.lapses,
            slots: [slot; 3],
            held: [(); 3].map(|()| [slot].into()),
            ledger: Ledger::new(),
            first_of_view: StateSet::default(),
            writer: None,
            violation: None,
        };
        let pairs = Replica::POSITIONS.into_iter().flat_map(|it| Replica::POSITIONS.map(|other| (it, other)));
        pairs
            .filter(|(faulty, missed)| (faulty != missed) == self.misses)
            .map(|(faulty, missed)| world(faulty, missed))
            .collect()
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let mut offer = |action| {
            if !actions.contains(&action) {
                actions.push(action);
            }
        };
        let may_write = world.ledger.writes() < self.writes;
        self.copies(world, &mut offer);
        for hearing in self.hearings(world) {
            self.reads(world, &hearing, &mut offer);
            if may_write {
                self.writes(world, &hearing, &mut offer);
            }
        }
        if may_write {
            offer(Action::GoOn);
        }
        let earlier = world.held[world.faulty as usize].iter().filter(|_| world.lapses > 0);
        earlier.for_each(|&slot| offer(Action::GoBack(slot)));
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Write(writer) => world.writer = world.go_on(writer)?.or(world.writer.take()),
            Action::GoOn => world.writer = world.go_on(before.writer.clone()?)?,
            Action::Swap(replica, slot) => world.swap(replica, slot),
            Action::Answer(state) => world.violation = world.ledger.commit(state).err(),
            Action::StaleRead => world.violation = Some(Violation::StaleRead),
            Action::GoBack(slot) => {
                world.slots[world.faulty as usize] = slot;
                world.lapses -= 1;
            }
        }
        world.writer.take_if(|_| world.ledger.writes() == self.writes);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let has_twin = |_: &Search, World { ledger, .. }: &World| {
            let committed = ledger.committed();
            ledger.states().any(|it| it != committed && ledger.rank(it) == ledger.rank(committed))
        };
        vec![
            Property::always(SAFE, |_, world: &World| world.violation.is_none()),
            Property::sometimes(TWINS, has_twin),
        ]
    }
}

/// Visits every world, prints the outcome, and returns whether the search passed.
pub fn report(search: Search, threads: usize) -> bool {
    let checker =
        search.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    print!("{:<28} {:>11} worlds  ", "twins", checker.unique_state_count());
    match checker.discovery(SAFE) {
        Some(path) => {
            println!(
                "FAILED, with {:?} faulty and {:?} missed:",
                path.last_state().faulty,
                path.last_state().missed
            );
            path.into_actions().iter().for_each(|action| println!("  {action:?}"));
        }
        None if checker.discovery(TWINS).is_none() => panic!("no rank is ever given twice"),
        None => println!("passed"),
    }
    checker.discovery(SAFE).is_none()
}

/// Returns whether the large searches pass, and the one fails that lacks a rule which only they can show to be needed.
pub fn report_large(threads: usize) -> bool {
    LARGE.into_iter().all(|search| report(search, threads))
        && !report(Search { lack: Lack::OneStart, ..TWO_STARTS }, threads)
}

#[test]
fn a_slot_that_goes_back_costs_no_answer_while_the_other_two_are_in_reach() {
    assert!(report(SMALL, 2));
}

#[test]
fn the_rules_for_twins_are_needed() {
    for lack in [Lack::Order, Lack::CommittedBase, Lack::FollowersState, Lack::Proof] {
        assert!(!report(Search { lack, ..SMALL }, 2), "{lack:?}");
    }
}

#[test]
fn a_slot_that_goes_back_costs_an_answer_if_steps_also_miss_a_sound_replica() {
    assert!(!report(Search { lack: Lack::Reach, ..SMALL }, 2));
}

#[test]
fn a_sound_replica_may_be_missed_if_all_wait_for_the_second_follower() {
    assert!(report(MISSING, 2));
    for lack in FOR_MISSES {
        assert!(!report(Search { lack, ..MISSING }, 2), "{lack:?}");
    }
}

/// With that rule it is one of the [`LARGE`] searches.
#[test]
fn the_rule_for_the_scrub_is_needed_once_the_view_changes_twice() {
    assert!(!report(Search { lack: Lack::SecondsRaise, ..LONG_MISSING }, 2));
}
