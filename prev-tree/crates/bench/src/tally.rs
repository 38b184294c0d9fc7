//! What a thread counts while it runs a stage. Threads share nothing, and are added up afterwards.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;
use serde::Serialize;

use crate::actor::Wrong;
use crate::store::{Counts, Failure};
use crate::traffic::{Kind, Operation};

/// What a call that failed or was refused is taken to have waited.
pub const LATE_US: f64 = 10e6;
const EXAMPLES_MAX: usize = 8;

#[derive(Clone)]
pub struct Latencies {
    served_ns: Histogram<u32>,
    /// Not a whole number, since calls that were never drawn are split by the mix.
    pub failed: f64,
    /// Those of the failed calls that went to a gateway or peer that is gone.
    pub unreached: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Percentiles {
    pub p50_us: f64,
    pub p99_us: f64,
    pub p999_us: f64,
    pub max_us: f64,
}

impl Default for Latencies {
    fn default() -> Latencies {
        let served_ns = Histogram::new_with_bounds(64, 60_000_000_000, 2).expect("valid bounds");
        Latencies { served_ns, failed: 0.0, unreached: 0.0 }
    }
}

impl Latencies {
    pub fn record(&mut self, latency_ns: u64) {
        self.served_ns.saturating_record(latency_ns);
    }

    pub fn add(&mut self, other: &Latencies) {
        self.served_ns.add(&other.served_ns).expect("equal bounds");
        self.failed += other.failed;
        self.unreached += other.unreached;
    }

    pub fn percentiles(&self) -> Percentiles {
        self.percentiles_with(self.failed)
    }

    /// Without the calls that went to a gateway or peer that is gone.
    pub fn reached_percentiles(&self) -> Percentiles {
        self.percentiles_with(self.failed - self.unreached)
    }

    fn percentiles_with(&self, failed: f64) -> Percentiles {
        let served = self.served_ns.len() as f64;
        let at = |quantile: f64| match quantile * (served + failed) {
            0.0 => 0.0,
            rank if rank > served => LATE_US,
            rank => (self.served_ns.value_at_quantile(rank / served) / 100) as f64 / 10.0,
        };
        Percentiles { p50_us: at(0.5), p99_us: at(0.99), p999_us: at(0.999), max_us: at(1.0) }
    }
}

/// Operations count as done in the second that they end. All else goes by the intended send.
#[derive(Clone, Default)]
pub struct Second {
    pub done: u64,
    pub read: Latencies,
    pub write: Latencies,
}

impl Second {
    pub fn latencies(&mut self, kind: Kind) -> &mut Latencies {
        if kind == Kind::Get { &mut self.read } else { &mut self.write }
    }

    pub fn add(&mut self, other: &Second) {
        self.done += other.done;
        self.read.add(&other.read);
        self.write.add(&other.write);
    }
}

/// Wrong answers.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    pub kinds: BTreeMap<Wrong, u64>,
    pub examples: Vec<String>,
}

impl Findings {
    pub fn note(&mut self, wrong: Wrong, example: impl FnOnce() -> String) {
        *self.kinds.entry(wrong).or_default() += 1;
        if self.examples.len() < EXAMPLES_MAX {
            self.examples.push(format!("{wrong:?}: {}", example()));
        }
    }

    pub fn add(&mut self, other: &Findings) {
        add_counts(&mut self.kinds, &other.kinds);
        self.examples.extend(other.examples.iter().take(EXAMPLES_MAX - self.examples.len()).cloned());
    }
}

/// A time in which one server had calls waiting and finished none.
#[derive(Clone, Copy, Default)]
pub struct Stall {
    pub length_ns: u64,
    /// When it ended, from the start of the run, and with which call.
    pub end: Option<(u64, Operation)>,
}

#[derive(Clone, Default)]
pub struct Tally {
    pub seconds: Vec<Second>,
    /// The calls that were served for keys outside a hotspot.
    pub other_keys: Second,
    pub failures: BTreeMap<Failure, u64>,
    pub findings: Findings,
    pub longest_stall: Stall,
    /// When the last call failed for want of a connection, from the start of the run.
    pub last_unreached_ns: Option<u64>,
    pub done_by_server: Vec<u64>,
    pub counts: Counts,
}

impl Tally {
    pub fn second(&mut self, elapsed_ns: u64) -> &mut Second {
        let index = (elapsed_ns / 1_000_000_000) as usize;
        if index >= self.seconds.len() {
            self.seconds.resize_with(index + 1, Second::default);
        }
        &mut self.seconds[index]
    }

    pub fn add(&mut self, other: &Tally) {
        self.seconds.resize_with(self.seconds.len().max(other.seconds.len()), Second::default);
        self.seconds.iter_mut().zip(&other.seconds).for_each(|(sum, second)| sum.add(second));
        self.other_keys.add(&other.other_keys);
        add_counts(&mut self.failures, &other.failures);
        self.findings.add(&other.findings);
        if other.longest_stall.length_ns > self.longest_stall.length_ns {
            self.longest_stall = other.longest_stall;
        }
        self.last_unreached_ns = self.last_unreached_ns.max(other.last_unreached_ns);
        self.done_by_server.extend(&other.done_by_server);
        add_counts(&mut self.counts, &other.counts);
    }
}

pub fn add_counts<K: Ord + Clone>(sums: &mut BTreeMap<K, u64>, counts: &BTreeMap<K, u64>) {
    counts.iter().for_each(|(name, count)| *sums.entry(name.clone()).or_default() += count);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_counts_as_late() {
        let mut latencies = Latencies::default();
        assert_eq!(latencies.percentiles().max_us, 0.0);
        (1..=995).for_each(|micros| latencies.record(micros * 1000));
        latencies.failed = 5.0;
        let percentiles = latencies.percentiles();
        assert!((990.0..1000.0).contains(&percentiles.p99_us) && percentiles.p999_us == LATE_US);
        latencies.failed = 11.0;
        assert_eq!(latencies.percentiles().p99_us, LATE_US);
    }
}
