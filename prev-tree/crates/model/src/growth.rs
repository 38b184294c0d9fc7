//! A second, small model: the rules of [`protocol::growth`], on a parent, its child, and one counter that moves.
//!
//! The model of one bucket shows that a bucket is linearizable, so here each is only a committed state and at most
//! one uncommitted state on its primary. That may commit, be built on, or be dropped by a view change. Any step may
//! have any map that has not been fenced out, and may use a proof however long ago it was made.
//!
//! The third replica may lag in either bucket for any time. Once it has had the counter, it must have it where the splitting of a
//! last replica would look.

use protocol::{
    Answer, Frozen, Generation, Group, Growth, Heard, Membership, Rank, Read, Replica, Taken, Vote, Write,
};
use stateright::{Checker, HasDiscoveries, Model, Property};

const WRITES_MAX: u8 = 7;
const PARENT: usize = 0;
const CHILD: usize = 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    rank: Rank,
    is_marked: bool,
    /// The counter's value, and the seq of the state that wrote it.
    counter: Option<(u8, u64)>,
    /// The increments in it that are not committed yet.
    increments: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Bucket {
    committed: State,
    uncommitted: Option<State>,
}

/// What matters of a replica that may lag.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Third {
    parent_has_counter: bool,
    child: State,
    has_had_counter: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Map {
    growth: Growth,
    membership: Membership,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    buckets: [Bucket; 2],
    third: Third,
    /// Oldest first.
    maps: Vec<Map>,
    /// The counter as each step has read it that found the parent frozen.
    frozen: Vec<(Frozen, Option<(u8, u64)>)>,
    /// Some step has seen that the child has the counter for good, or has seen that it is born.
    may_shed: bool,
    may_end: bool,
    /// The counter after the last committed increment.
    truth: Option<(u8, u64)>,
    writes: u8,
    violation: Option<&'static str>,
}

/// A step: its map, its bucket, and whether it hears the primary beside the two followers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Step {
    map: Map,
    bucket: usize,
    hears_primary: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Action {
    Commit(usize),
    Get(Step),
    Increment(Step),
    /// A write for the sake of a repair, a freeze, or another key.
    Touch(Step),
    Freeze(Step),
    /// With one of the proofs, and whether it is the last round.
    Bear(Step, usize, bool),
    Confirm(Step),
    Shed(Step),
    /// The third replica gets the highest state that the step has heard.
    Copy(Step),
    Begin,
    Fence,
    End,
}

impl Step {
    /// What it hears, and the highest state among that. `None` if the rules stop it.
    fn hear(self, world: &World) -> Option<(Heard, State)> {
        let Bucket { committed, uncommitted } = world.buckets[self.bucket];
        let top = uncommitted.filter(|_| self.hears_primary).unwrap_or(committed);
        let answer = |State { rank, .. }| Answer::Sound(Vote { rank, promised: rank.view });
        let mut heard = Heard::new(Group::new(&self.map.membership, 0));
        heard.answers[Replica::A] = if self.hears_primary { answer(top) } else { Answer::Silent };
        heard.answers[Replica::B] = answer(committed);
        heard.answers[Replica::C] = answer(committed);
        heard.latest().ok().map(|_| (heard, top))
    }

    fn is_unborn(self, state: State) -> bool {
        self.bucket == CHILD && self.map.growth.is_unborn(state.rank, state.is_marked)
    }

    /// An ordinary write on top of `base`. Views are left out, since ranks are compared only by their seq here.
    fn plan(self, base: State) -> Write {
        let rank = Rank { view: self.map.membership.generation().first_view(), seq: base.rank.seq + 1 };
        Write { base: base.rank, rank, primary: Replica::A, promises: Default::default() }
    }

    fn may_shed_on_third(self, world: &World) -> Option<bool> {
        let (child, own) = (Step { bucket: CHILD, ..self }, world.third.child);
        let (mut heard, _) = child.hear(world)?;
        heard.answers[Replica::C] = Answer::Sound(Vote { rank: own.rank, promised: own.rank.view });
        heard.may_shed_on(Replica::C, child.is_unborn(own)).ok()
    }

    /// What the step's action makes of the bucket, if it writes.
    fn act(self, world: &mut World, action: &Action) -> Option<State> {
        let (heard, base) = self.hear(world)?;
        let is_unborn = self.is_unborn(base);
        let next = State { rank: self.plan(base).rank, is_marked: is_unborn, ..base };
        match *action {
            Action::Get(_) if !is_unborn && matches!(heard.read(), Ok(Read::Committed(_))) => {
                world.violation = (base.counter != world.truth).then_some("a get is wrong");
            }
            Action::Increment(_) if !is_unborn => {
                let counter = Some((base.counter.map_or(1, |(value, _)| value + 1), next.rank.seq));
                return Some(State { counter, increments: base.increments + 1, ..next });
            }
            Action::Touch(_) => return Some(next),
            Action::Freeze(_) => {
                let found = (Frozen::shown_by(&heard, base.rank)?, base.counter);
                world.frozen.extend((!world.frozen.contains(&found)).then_some(found));
            }
            Action::Bear(_, proof, is_last) if is_unborn => {
                let (frozen, counter) = world.frozen[proof];
                let rank = frozen.bear(self.plan(base)).rank;
                return Some(State { rank, is_marked: !is_last, counter: base.counter.or(counter), ..next });
            }
            Action::Confirm(_) => {
                let taken = Taken::shown_by(&heard, base.rank, is_unborn)?;
                world.may_shed |= taken.is_born() || base.counter.is_some();
                world.may_end |= taken.is_born();
            }
            Action::Shed(_) => return Some(State { counter: None, ..next }),
            Action::Copy(_) if self.bucket == CHILD => world.third.child = world.buckets[CHILD].committed,
            Action::Copy(_) => {
                let sheds = world.third.parent_has_counter && base.counter.is_none();
                if !sheds || !self.map.growth.is_splitting() || self.may_shed_on_third(world)? {
                    world.third.parent_has_counter = base.counter.is_some();
                    world.third.has_had_counter |=
                        base.counter.is_some() && base == world.buckets[PARENT].committed;
                }
            }
            _ => {}
        }
        None
    }
}

impl Third {
    fn hides_counter(self, growth: Growth) -> bool {
        let is_split_again = growth.level() == 0 || growth.is_unborn(self.child.rank, self.child.is_marked);
        self.has_had_counter && self.child.counter.is_none() && !(is_split_again && self.parent_has_counter)
    }
}

impl World {
    fn commit(&mut self, bucket: usize) -> Option<()> {
        let state = self.buckets[bucket].uncommitted.take()?;
        self.buckets[bucket].committed = State { increments: 0, ..state };
        if state.increments > 0 {
            let (before, old_seq) = self.truth.unwrap_or_default();
            let (after, new_seq) = state.counter.unwrap_or_default();
            if after != before + state.increments {
                self.violation = Some("an increment is lost");
            } else if new_seq <= old_seq {
                self.violation = Some("a version goes back");
            }
            self.truth = state.counter;
        }
        Some(())
    }
}

struct Split;

const SAFE: &str = "the counter is linearizable";

impl Model for Split {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let maps = vec![Map { growth: Growth::default(), membership: Membership::new(Generation(0)) }];
        let (buckets, third, frozen, may_shed, may_end, truth, writes, violation) = Default::default();
        vec![World { buckets, third, maps, frozen, may_shed, may_end, truth, writes, violation }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend([
            Action::Commit(PARENT),
            Action::Commit(CHILD),
            Action::Begin,
            Action::Fence,
            Action::End,
        ]);
        for (&map, hears_primary) in world.maps.iter().flat_map(|map| [(map, false), (map, true)]) {
            let [parent, child] = [PARENT, CHILD].map(|bucket| Step { map, bucket, hears_primary });
            let home = if map.growth.level() == 0 { parent } else { child };
            actions.extend([
                Action::Get(home),
                Action::Increment(home),
                Action::Touch(parent),
                Action::Copy(parent),
            ]);
            if map.growth.level() > 0 {
                actions.extend([
                    Action::Touch(child),
                    Action::Freeze(parent),
                    Action::Confirm(child),
                    Action::Copy(child),
                ]);
                let rounds = |proof| [false, true].map(|is_last| Action::Bear(child, proof, is_last));
                actions.extend((0..world.frozen.len()).flat_map(rounds));
                actions.extend(world.may_shed.then_some(Action::Shed(parent)));
            }
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        use Action::*;
        let (mut world, third) = (before.clone(), before.third);
        let mut map = *world.maps.last().expect("there is always a map");
        match action {
            Commit(bucket) => world.commit(bucket)?,
            Begin if map.growth.level() == 0 => map.growth.begin(&mut map.membership),
            Fence => {
                let generation = map.membership.generation();
                Replica::POSITIONS.into_iter().for_each(|replica| map.membership.fence(replica, generation));
                world.maps.retain(|map| map.membership.generation() == generation);
            }
            End if world.may_end && !map.growth.is_unborn(third.child.rank, third.child.is_marked) => {
                map.growth.end()
            }
            Begin | End => return None,
            Get(step)
            | Increment(step)
            | Touch(step)
            | Freeze(step)
            | Bear(step, ..)
            | Confirm(step)
            | Copy(step)
            | Shed(step) => {
                if let Some(state) = step.act(&mut world, &action) {
                    world.buckets[step.bucket].uncommitted = Some(state);
                    world.writes += 1;
                }
            }
        }
        if world.third.hides_counter(map.growth) {
            world.violation = Some("a last replica would hide the counter");
        }
        world.maps.extend((!world.maps.contains(&map)).then_some(map));
        (world.writes <= WRITES_MAX).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let has_moved = |_: &Split, world: &World| {
            let [parent, child] = world.buckets.map(|bucket| bucket.committed.counter);
            parent.is_none()
                && child == world.truth
                && world.frozen.iter().any(|&(_, it)| it.is_some() && it < child)
        };
        vec![
            Property::always(SAFE, |_, world: &World| world.violation.is_none()),
            Property::sometimes("the counter moves, and counts on", has_moved),
        ]
    }
}

/// Visits every world, prints the outcome, and returns whether the search passed.
pub fn report(threads: usize) -> bool {
    let checker =
        Split.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    print!("{:<28} {:>11} worlds  ", "growth", checker.unique_state_count());
    match checker.discovery(SAFE) {
        Some(path) => {
            println!("FAILED: {:?}\n{:#?}", path.last_state().violation, path.clone().into_actions())
        }
        None if checker.discoveries().is_empty() => println!("FAILED: the counter never moves"),
        None => println!("passed"),
    }
    checker.discovery(SAFE).is_none() && !checker.discoveries().is_empty()
}

#[test]
fn a_key_that_moves_to_a_child_stays_linearizable() {
    assert!(report(2));
}
