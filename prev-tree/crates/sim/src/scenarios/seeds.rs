//! Which pools a script runs on, and what it may leave to luck.
//!
//! Every change of the product moves the dice, so a script must pass with any luck. One that needs a coincidence says
//! through [`scene`] when it has not had it, and gets another pool. A known refusal that only some pools meet is
//! counted by [`with_known_issue`].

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
    let mut failures = Vec::new();
    for_each_scene(count, run, |seed, failure| {
        // With `SEEDS` it goes on, to show how often.
        assert!(failure.is_none() || setting("SEEDS").is_some(), "seed {seed}: {}", failure.unwrap());
        failures.extend(failure.map(|failure| format!("seed {seed}: {failure}")));
    });
    assert!(failures.is_empty(), "{} scenes have failed\n{}", failures.len(), failures.join("\n"));
}

/// A refusal or a delay of docs/known-issues.md, which only some pools meet. Never a wrong answer.
pub struct KnownIssue {
    /// A scene that meets it fails with one of these in its complaint.
    pub complaints: &'static [&'static str],
    pub percent_max: usize,
}

/// Like [`on_seeds`], but some scenes may meet `issue`. `--show-output` prints how many do.
pub fn with_known_issue(issue: KnownIssue, count: u64, run: Run) {
    let (mut scenes, mut met) = (0, 0);
    for_each_scene(count, run, |seed, failure| {
        scenes += 1;
        if let Some(failure) = failure {
            assert!(issue.complaints.iter().any(|it| failure.contains(it)), "seed {seed}: {failure}");
            met += 1;
        }
    });
    println!("{met} of {scenes} scenes have met the known issue");
    assert!(met * 100 <= issue.percent_max * scenes, "that is more than {}%", issue.percent_max);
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

    fn refuse_half(percent_max: usize, complaint: &'static str) {
        let issue = KnownIssue { complaints: &["refused"], percent_max };
        with_known_issue(issue, 6, &|seed, _| {
            verdict(if seed % 2 == 0 { Err(complaint.into()) } else { Ok(()) })
        });
    }

    #[test]
    #[should_panic(expected = "a wrong answer")]
    fn a_known_issue_excuses_no_other_failure() {
        refuse_half(100, "a wrong answer");
    }

    #[test]
    #[should_panic(expected = "that is more than 40%")]
    fn a_known_issue_may_not_grow() {
        refuse_half(40, "refused");
    }
}
