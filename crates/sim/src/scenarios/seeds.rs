//! Which pools a script runs on, and what it may leave to luck.
//!
//! Every change of the product moves the dice, so a script must pass with any luck. One that needs a coincidence says
//! through [`scene`] when it has not had it, and gets another pool. A known refusal that only some pools meet is
//! counted by [`share_that_fails`].

use crate::run::Verdict;

const NOT_SET: &str = "the scene is not set: ";
/// A script may take this many pools for each scene that it owes, and for two more.
const POOLS_PER_SCENE: u64 = 8;

/// Runs a script on the pool of a seed, traced or not.
pub type Run<'a> = &'a dyn Fn(u64, bool) -> Verdict;

pub fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|text| text.parse().expect("a number"))
}

/// Gives up this pool unless the story has come about. That is for what the script's own luck decides, and never for
/// what the product owes. The audits and the checker still judge all that has happened.
pub fn scene(is_set: bool, complaint: &str) -> Result<(), String> {
    is_set.then_some(()).ok_or_else(|| not_set(complaint))
}

/// The error of [`scene`].
pub fn not_set(complaint: &str) -> String {
    format!("{NOT_SET}{complaint}")
}

/// Demands that the scene is set on `count` pools, and that none fails.
pub fn on_seeds(count: u64, run: Run) {
    for_each_scene(count, run, |seed, failure| assert_eq!(failure, None, "seed {seed}"));
}

/// The share of `count` scenes that fail with a complaint which has the words `known`. No scene may fail otherwise.
pub fn share_that_fails(known: &str, count: u64, run: Run) -> f64 {
    let (mut scenes, mut failed) = (0., 0.);
    for_each_scene(count, run, |seed, failure| {
        assert!(failure.as_ref().is_none_or(|it| it.contains(known)), "seed {seed}: {failure:?}");
        scenes += 1.;
        failed += f64::from(failure.is_some());
    });
    failed / scenes
}

fn for_each_scene(count: u64, run: Run, mut judge: impl FnMut(u64, Option<String>)) {
    if let Some(seed) = setting("TRACE") {
        let verdict = run(seed, true);
        verdict.trace.iter().for_each(|line| println!("{line}"));
        return judge(seed, verdict.failure);
    }
    let count = setting("SEEDS").unwrap_or(count);
    let (mut set, mut last_complaint) = (0, String::new());
    for seed in 0..(count + 2) * POOLS_PER_SCENE {
        match run(seed, false).failure {
            Some(complaint) if complaint.starts_with(NOT_SET) => last_complaint = complaint,
            failure => {
                judge(seed, failure);
                set += 1;
            }
        }
        if set >= count {
            return;
        }
    }
    panic!("only {set} of {count} scenes were set; at last {last_complaint}");
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    fn verdict(outcome: Result<(), String>) -> Verdict {
        Verdict { failure: outcome.err(), counts: Default::default(), digest: 0, trace: Vec::new() }
    }

    #[test]
    fn a_pool_whose_scene_is_not_set_is_replaced() {
        let set = Cell::new(0);
        on_seeds(6, &|seed, _| verdict(scene(seed % 3 == 2, "no race").inspect(|()| set.set(set.get() + 1))));
        assert_eq!(set.get(), setting("SEEDS").unwrap_or(6));
    }

    #[test]
    #[should_panic(expected = "scenes were set; at last the scene is not set: no race")]
    fn a_script_that_hardly_ever_sets_its_scene_fails() {
        on_seeds(6, &|seed, _| verdict(scene(seed == 0, "no race")));
    }

    #[test]
    #[should_panic(expected = "a wrong answer")]
    fn a_known_failure_excuses_no_other() {
        share_that_fails("refused", 6, &|seed, _| {
            verdict(Err(["refused", "a wrong answer"][seed as usize].into()))
        });
    }
}
