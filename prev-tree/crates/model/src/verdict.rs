//! Searching a model that has one promise to keep and one goal to reach.

use std::fmt::Debug;
use std::hash::Hash;
use std::time::Instant;

use stateright::{Checker, HasDiscoveries, Model};

pub(crate) const SAFE: &str = "no promise is broken";
pub(crate) const GOAL: &str = "the configuration's goal is reached";

/// What a search has found.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict<V> {
    Passed,
    /// A search that never gets there shows little.
    GoalNotReached,
    Broken(V),
}

/// Visits every world of `model`, and prints the outcome.
pub(crate) fn exhaust<M, V: Debug>(
    model: M,
    (name, goal): (&str, impl Debug),
    threads: usize,
    violation: impl Fn(&M::State) -> Option<V>,
) -> Verdict<V>
where
    M: Model<State: Clone + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>,
    M: Send + Sync + 'static,
{
    let start = Instant::now();
    let checker =
        model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let (worlds, seconds) = (checker.unique_state_count(), start.elapsed().as_secs_f64());
    let (verdict, text) = match checker.discovery(SAFE) {
        Some(path) => {
            let violation = violation(path.last_state()).expect("the path ends in a violation");
            let mut text = format!("FAILED: {violation:?}");
            text.extend(path.into_actions().iter().map(|action| format!("\n    {action:?}")));
            (Verdict::Broken(violation), text)
        }
        None if checker.discovery(GOAL).is_none() => {
            (Verdict::GoalNotReached, format!("FAILED: never reached {goal:?}"))
        }
        None => (Verdict::Passed, "passed".into()),
    };
    println!("{name:<28} {worlds:>11} worlds {seconds:>7.1} s  {text}");
    verdict
}
