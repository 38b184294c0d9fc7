//! Hands the model to stateright, and reports what it found.

use std::cell::RefCell;
use std::fmt;
use std::time::{Duration, Instant};

use protocol::{Fate, Heard, Replica, ReplicaSet};
use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model, Path, Property, UniformChooser};

use crate::action::Action;
use crate::config::{Config, Flaky};
use crate::coverage::{Branch, Coverage};
use crate::leader;
use crate::ledger::{Ledger, Violation};
use crate::old_rules;
use crate::step::{self, Act, Steps};
use crate::trace;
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
            ledger.fates(|told, truth| {
                are_true &= told == truth || told == Fate::Unknown;
                self.coverage.note(Branch::of_fate(told));
            });
            are_true
        };
        JUDGED.with_borrow_mut(|judged| *judged.entry(ledger.clone()).or_insert_with(judge))
    }
}

const SAFE: &str = "no promise is broken";

impl Model for Bucket {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let exists = |&replica: &Replica| replica != Replica::Incoming || self.config.budget.moves > 0;
        let flaky = match self.config.flaky {
            Flaky::None => vec![ReplicaSet::EMPTY],
            Flaky::AnyOne => Replica::ALL.into_iter().filter(exists).map(ReplicaSet::from).collect(),
            Flaky::All => vec![ReplicaSet::ALL],
        };
        let mut worlds: Vec<_> = flaky.into_iter().map(|flaky| World::new(&self.config, flaky)).collect();
        worlds.iter_mut().for_each(|world| world.observe(&self.config));
        worlds
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let Bucket { config, coverage, .. } = self;
        if world.writers.0.len() > config.writers {
            return actions.extend((0..world.writers.0.len()).map(Action::Stop));
        }
        for (index, writer) in world.writers.0.iter().enumerate() {
            actions.extend(writer.next_swaps().into_iter().map(|disk| Action::GoOn(index, disk)));
        }
        // Many hearings lead to the same act, and one of them is enough.
        let mut offer = |act: Act, heard: &Heard| {
            if !actions.iter().any(|action| matches!(action, Action::Step(known, _) if *known == act)) {
                actions.push(Action::Step(act, Box::new(*heard)));
            }
        };
        for map in &world.maps {
            Steps { world, map, config, coverage, offer: &mut offer }.offer_all();
        }
        if !world.is_available() {
            offer(Act::Violate(Violation::Unavailable), &Heard::new(world.newest().group()));
        }
        if !self.fates_are_true(&world.ledger) {
            offer(Act::Violate(Violation::WrongFate), &Heard::new(world.newest().group()));
        }
        match config.old_rules {
            None => leader::changes(world, config, &mut |change| actions.push(Action::Leader(change))),
            Some(rules) => {
                old_rules::changes(world, rules, &mut |change| actions.push(Action::OldMender(change)))
            }
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Step(act, _) => step::apply(&mut world, act, &self.coverage),
            Action::GoOn(index, disk) => {
                let writer = world.writers.0.remove(index);
                step::go_on(&mut world, writer, disk, &self.coverage);
            }
            Action::Stop(index) => drop(world.writers.0.remove(index)),
            Action::Leader(change) => leader::apply(&mut world, change, &self.config, &self.coverage),
            Action::OldMender(change) => old_rules::apply(&mut world, change),
        }
        world.observe(&self.config);
        world.tidy(&self.config);
        world.violation.take_if(|violation| *violation > self.config.mildest);
        Some(world)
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
    Outcome::of(&checker.spawn_simulation(seed, UniformChooser).join(), start)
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
