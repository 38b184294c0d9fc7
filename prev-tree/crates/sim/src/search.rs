//! Many seeds, on many threads.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::demands::Demand;
use crate::pool::Counts;
use crate::run::run_seed;

#[derive(Default)]
pub struct Findings {
    pub seeds: u64,
    /// By seed, each with what went wrong.
    pub failures: Vec<(u64, String)>,
    pub counts: Counts,
    /// In how many seeds each thing happened at all.
    pub seeds_with: Counts,
    /// The sum of the seeds' digests. A change that only moves code leaves it as it is.
    pub digest: u64,
}

/// Begins no more seeds once `failures_max` have failed. Seeds begin in order, so the first failure is
/// the same with any number of threads.
pub fn search(seeds: Range<u64>, waived: &[Demand], threads: usize, failures_max: usize) -> Findings {
    let (next, findings) = (AtomicU64::new(seeds.start), Mutex::new(Findings::default()));
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Relaxed)).filter(|seed| seeds.contains(seed)) {
            let verdict = run_seed(seed, waived, false);
            let mut findings = findings.lock().expect("a seed's panic is caught");
            findings.seeds += 1;
            findings.digest = findings.digest.wrapping_add(verdict.digest);
            findings.failures.extend(verdict.failure.map(|failure| (seed, failure)));
            for (what, times) in verdict.counts {
                *findings.seeds_with.entry(what.clone()).or_default() += u64::from(times > 0);
                *findings.counts.entry(what).or_default() += times;
            }
            if findings.failures.len() >= failures_max {
                next.store(seeds.end, Relaxed);
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut findings = findings.into_inner().expect("a seed's panic is caught");
    findings.failures.sort();
    findings
}
