//! Hands the model to stateright, and reports what it found.

use std::cell::RefCell;
use std::fmt;
use std::time::{Duration, Instant};

use protocol::{Fate, Heard, Replica, ReplicaSet};
use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model, Path, Property};

use crate::action::{Act, Action};
use crate::config::{Config, Flaky, Stale};
use crate::coverage::{Branch, Coverage};
use crate::leader;
use crate::ledger::{Ledger, Violation};
use crate::step::Steps;
use crate::trace;
use crate::walk::Moody;
use crate::world::World;

struct Bucket {
    config: Config,
    coverage: Coverage,
}

impl Bucket {
    fn fates_are_true(&self, ledger: &Ledger) -> bool {
        thread_local! {
            /// There are few ledgers and many worlds. Each search has threads of its own.
            static JUDGED: RefCell<foldhash::HashMap<Ledger, bool>> = RefCell::default();
        }
        let judge = || {
            let mut are_true = true;
            ledger.fates(|told, truth, is_cut| {
                are_true &= told == truth || (told == Fate::Unknown && is_cut);
                self.coverage.note(Branch::of_fate(told));
            });
            are_true
        };
        JUDGED.with_borrow_mut(|judged| *judged.entry(ledger.clone()).or_insert_with(judge))
    }

    /// Sends every swap and sees every commit that takes no seal. That takes no choice away.
    fn send_all(&self, world: &mut World) {
        let Bucket { config, coverage } = self;
        let (mut swaps, mut commits) = (Vec::new(), Vec::new());
        let offer = &mut |act, _: &Heard| match act {
            Act::Swap(swap) if !swaps.contains(&swap) => swaps.push(swap),
            Act::Commit(sealed, state, holders) if sealed.is_empty() => commits.push((state, holders)),
            _ => {}
        };
        for map in &world.maps {
            Steps { world, map, config, coverage, offer }.offer_swaps();
        }
        swaps.into_iter().for_each(|swap| world.send(swap));
        commits.iter().for_each(|(state, holders)| world.commit(*state, holders));
        if !commits.is_empty() && world.violation.is_none() {
            world.observe(config);
            self.send_all(world);
        }
    }

    fn settle(&self, mut world: World) -> World {
        world.observe(&self.config);
        world.tidy(&self.config);
        if self.config.sends_at_once() {
            self.send_all(&mut world);
        }
        world.violation.take_if(|violation| *violation > self.config.mildest);
        world
    }
}

const SAFE: &str = "no promise is broken";

impl Model for Bucket {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let Config { budget, flaky, has_calms, .. } = self.config;
        let exists = |&replica: &Replica| replica != Replica::Incoming || budget.moves > 0;
        let any_one = || Replica::ALL.into_iter().filter(exists).map(ReplicaSet::from).collect();
        let flaky = match flaky {
            Flaky::None => vec![ReplicaSet::EMPTY],
            Flaky::AnyOne => any_one(),
            Flaky::All => vec![ReplicaSet::ALL],
        };
        let begin = |flaky| {
            let mut world = World::new(&self.config, flaky);
            if let Some(calming) = world.begin_calming().filter(|_| has_calms) {
                world.end_calming(calming);
            }
            self.settle(world)
        };
        flaky.into_iter().map(begin).collect()
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let Bucket { config, coverage } = self;
        // Many hearings lead to the same act, and one of them is enough.
        let mut acts: Vec<(Act, Heard)> = Vec::new();
        let mut offer = |act: Act, heard: &Heard| {
            let is_idle = matches!(act, Act::Swap(swap) if config.sends_at_once() || !world.wins(swap));
            if !is_idle && !acts.iter().any(|(known, _)| known.covers(&act)) {
                acts.retain(|(known, _)| !act.covers(known));
                acts.push((act, *heard));
            }
        };
        for map in &world.maps {
            let mut steps = Steps { world, map, config, coverage, offer: &mut offer };
            steps.offer_calls();
            steps.offer_mending();
        }
        world.judge_lone_steps(config, |violation, heard| offer(Act::Violate(violation), heard));
        if !self.fates_are_true(&world.ledger) {
            offer(Act::Violate(Violation::WrongFate), &Heard::new(world.newest().group()));
        }
        actions.extend(acts.into_iter().map(|act| Action::Step(Box::new(act))));
        actions.extend(world.sent.iter().filter(|&&swap| world.wins(swap)).map(|&swap| Action::Land(swap)));
        leader::changes(world, config, &mut |change| actions.push(Action::Leader(change)));
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Step(step) => step.0.apply(&mut world, &self.config, &self.coverage),
            Action::Land(swap) => world.land(swap),
            Action::Leader(change) => {
                // After this, a step may be unable to seal a replica, or to do without one.
                if self.config.stale == Stale::Votes {
                    self.send_all(&mut world);
                }
                leader::apply(&mut world, change, &self.config, &self.coverage);
            }
        }
        Some(self.settle(world))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFE, |_, world: &World| world.violation.is_none())]
    }
}

/// What a search has found.
pub struct Outcome {
    name: &'static str,
    worlds: usize,
    time: Duration,
    /// The branches that it had to reach, and did not.
    unreached: Vec<Branch>,
    /// The promise that was broken, and how.
    pub counterexample: Option<(Violation, String)>,
}

fn checker(config: &Config, threads: usize) -> CheckerBuilder<Bucket> {
    let model = Bucket { config: *config, coverage: Coverage::default() };
    model.checker().threads(threads).finish_when(HasDiscoveries::Any)
}

/// Visits every world within the bounds, breadth first, so that a counter-example is short.
pub fn exhaust(config: &Config, threads: usize) -> Outcome {
    let start = Instant::now();
    Outcome::of(&checker(config, threads).spawn_bfs().join(), start)
}

/// Takes random walks until it has visited this many `worlds`, not all of them different.
pub fn walk(config: &Config, threads: usize, seed: u64, worlds: usize) -> Outcome {
    let start = Instant::now();
    let checker = checker(config, threads).target_state_count(worlds);
    Outcome::of(&checker.spawn_simulation(seed, Moody).join(), start)
}

impl Outcome {
    fn of(checker: &impl Checker<Bucket>, start: Instant) -> Outcome {
        let Bucket { config, coverage } = checker.model();
        let describe = |path: Path<World, Action>| {
            let violation = path.last_state().violation.expect("the path ends in a violation");
            (violation, trace::describe(path.into_vec()))
        };
        Outcome {
            name: config.name,
            worlds: checker.unique_state_count(),
            time: start.elapsed(),
            unreached: config.must_reach.iter().copied().filter(|&branch| !coverage.has(branch)).collect(),
            counterexample: checker.discovery(SAFE).map(describe),
        }
    }

    /// Prints the outcome, and returns whether the search passed.
    pub fn report(&self) -> bool {
        println!("{self}");
        self.counterexample.is_none() && self.unreached.is_empty()
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:<28} {:>11} worlds {:>7.1} s  ", self.name, self.worlds, self.time.as_secs_f64())?;
        match &self.counterexample {
            None if self.unreached.is_empty() => write!(out, "passed"),
            None => write!(out, "FAILED: never reached {:?}", self.unreached),
            Some((violation, trace)) => write!(out, "FAILED: {violation:?}\n{trace}"),
        }
    }
}
