//! The workload file.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use client::{KEY_BYTES_MAX, VALUE_BYTES_MAX};
use serde::Deserialize;

use crate::keys::key_bytes_min;

/// The most operations that a process may have in flight: as many as the ledger of `check` can count.
pub const IN_FLIGHT_MAX: usize = (1 << 19) - 1;

const KEYS_MAX: u64 = 1 << 32;
const SECONDS_MAX: f64 = 1e7;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    pub keys: u64,
    /// The fraction of `keys` that is present at the start.
    #[serde(default)]
    pub preload: f64,
    pub key_bytes: (usize, usize),
    pub servers: usize,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub seconds: f64,
    /// Operations a second, offered in all. 0 is a closed loop.
    #[serde(default)]
    pub rate: f64,
    /// Operations in flight for each server in a closed loop.
    #[serde(default)]
    pub depth: usize,
    pub mix: Mix,
    pub popularity: Popularity,
    /// Sizes and their weights.
    pub value_bytes: Vec<(usize, f64)>,
    pub ttl_s: Option<(f64, f64)>,
    pub ttl_share: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Mix {
    pub get: f64,
    pub put: f64,
    pub delete: f64,
    pub insert: f64,
    pub cas: f64,
    pub incr: f64,
    pub purchase: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase", deny_unknown_fields)]
pub enum Popularity {
    Zipf { theta: f64, shift_every_s: Option<f64> },
    Latest { theta: f64, shift_every_s: Option<f64> },
    Uniform { shift_every_s: Option<f64> },
    Hotspot { keys: u64, share: f64, shift_every_s: Option<f64> },
}

impl Workload {
    pub fn load(path: &Path) -> Result<Workload> {
        let parse = || Workload::parse(&std::fs::read_to_string(path)?);
        parse().with_context(|| format!("cannot use the workload {}", path.display()))
    }

    pub fn parse(text: &str) -> Result<Workload> {
        let workload: Workload = toml::from_str(text)?;
        // Only the first way of parsing names the line, and only this one minds a third number in a pair.
        text.parse::<toml::Table>()?.try_into::<Workload>()?;
        workload.validate()?;
        Ok(workload)
    }

    pub fn validate(&self) -> Result<()> {
        ensure!((1..=KEYS_MAX).contains(&self.keys), "keys must be from 1 to {KEYS_MAX}");
        ensure!(is_share(self.preload), "preload must be from 0 to 1");
        ensure!((1..=IN_FLIGHT_MAX).contains(&self.servers), "servers must be from 1 to {IN_FLIGHT_MAX}");
        let (least, most) = self.key_bytes;
        ensure!(
            least <= most && most <= KEY_BYTES_MAX,
            "key_bytes must be [min, max], up to {KEY_BYTES_MAX}"
        );
        let needed = key_bytes_min(self.keys);
        ensure!(needed <= most, "{} keys need key_bytes to reach {needed}", self.keys);
        ensure!(!self.phases.is_empty(), "add at least one [[phase]]");
        for (phase, number) in self.phases.iter().zip(1..) {
            phase.validate(self).with_context(|| format!("in phase {number}"))?;
        }
        Ok(())
    }

    /// Whether any phase gives `weight` to something.
    pub fn has(&self, weight: impl Fn(&Mix) -> f64) -> bool {
        self.phases.iter().any(|phase| weight(&phase.mix) > 0.0)
    }

    pub fn seconds(&self) -> f64 {
        self.phases.iter().map(|phase| phase.seconds).sum()
    }

    /// Whether most writes of some phase can lapse before the run ends.
    pub fn lapses_much(&self) -> bool {
        let lapses = |phase: &Phase| phase.ttl_s.is_some_and(|(shortest, _)| shortest < self.seconds());
        self.phases.iter().any(|phase| phase.expiring_share() >= 0.5 && lapses(phase))
    }

    /// The keys present at the start: the last ones, which `latest` takes for the newest.
    pub fn preloaded(&self) -> std::ops::Range<u64> {
        self.keys - (self.keys as f64 * self.preload).round() as u64..self.keys
    }
}

impl Phase {
    fn validate(&self, workload: &Workload) -> Result<()> {
        ensure!(is_seconds(self.seconds), "seconds must be from 0.001 to {SECONDS_MAX}");
        ensure!(is_weight(self.rate), "rate must be 0 for a closed loop, or more");
        ensure!(self.rate > 0.0 || self.depth > 0, "a closed loop needs a depth of at least 1");
        let in_flight = self.depth.saturating_mul(workload.servers);
        ensure!(in_flight <= IN_FLIGHT_MAX, "servers times depth must be at most {IN_FLIGHT_MAX}");
        ensure!(are_weights(self.mix.weights()), "mix needs a positive weight, and no negative one");
        let weights = self.value_bytes.iter().map(|&(_, weight)| weight);
        ensure!(are_weights(weights), "value_bytes needs a positive weight, and no negative one");
        let fits = self.value_bytes.iter().all(|&(size, _)| size <= VALUE_BYTES_MAX);
        ensure!(fits, "a value has at most {VALUE_BYTES_MAX} bytes");
        match self.popularity {
            Popularity::Zipf { theta, .. } | Popularity::Latest { theta, .. } => {
                ensure!(is_weight(theta), "theta must be 0 or more");
            }
            Popularity::Hotspot { keys, share, .. } => {
                ensure!(
                    (1..=workload.keys).contains(&keys),
                    "a hotspot has from 1 to {} keys",
                    workload.keys
                );
                ensure!(is_share(share), "a hotspot's share must be from 0 to 1");
            }
            Popularity::Uniform { .. } => {}
        }
        ensure!(
            self.popularity.shift_every_s().is_none_or(is_seconds),
            "shift_every_s must be at least 0.001"
        );
        let ordered = |(least, most)| 0.0 <= least && least <= most && most <= SECONDS_MAX;
        ensure!(self.ttl_s.is_none_or(ordered), "ttl_s must be [min, max], up to {SECONDS_MAX}");
        ensure!(self.ttl_share.is_none_or(is_share), "ttl_share must be from 0 to 1");
        ensure!(self.ttl_s.is_some() || self.expiring_share() == 0.0, "ttl_share needs ttl_s");
        Ok(())
    }

    /// The share of writes that get an expiry.
    pub fn expiring_share(&self) -> f64 {
        self.ttl_share.unwrap_or(if self.ttl_s.is_some() { 1.0 } else { 0.0 })
    }

    /// The mean of `measure` over the sizes of values.
    pub fn mean(&self, measure: impl Fn(usize) -> f64) -> f64 {
        let total: f64 = self.value_bytes.iter().map(|&(_, weight)| weight).sum();
        self.value_bytes.iter().map(|&(size, weight)| measure(size) * weight / total).sum()
    }
}

impl Mix {
    pub fn weights(&self) -> [f64; 7] {
        [self.get, self.put, self.delete, self.insert, self.cas, self.incr, self.purchase]
    }

    pub fn share(&self, weight: f64) -> f64 {
        weight / self.weights().iter().sum::<f64>()
    }
}

impl Popularity {
    pub fn shift_every_s(&self) -> Option<f64> {
        let (Popularity::Zipf { shift_every_s, .. }
        | Popularity::Latest { shift_every_s, .. }
        | Popularity::Uniform { shift_every_s }
        | Popularity::Hotspot { shift_every_s, .. }) = *self;
        shift_every_s
    }
}

fn is_share(number: f64) -> bool {
    (0.0..=1.0).contains(&number)
}

fn is_seconds(number: f64) -> bool {
    (0.001..=SECONDS_MAX).contains(&number)
}

fn is_weight(number: f64) -> bool {
    (0.0..=1e15).contains(&number)
}

fn are_weights(weights: impl IntoIterator<Item = f64> + Clone) -> bool {
    weights.clone().into_iter().all(is_weight) && weights.into_iter().any(|weight| weight > 0.0)
}

#[cfg(test)]
pub mod tests {
    use super::*;

    pub const SAMPLE: &str = r#"
        name = "sample"
        seed = 7
        keys = 1000
        preload = 0.5
        key_bytes = [4, 24]
        servers = 4
        [[phase]]
        seconds = 0.3
        rate = 0
        depth = 8
        mix = { get = 50, put = 20, delete = 5, insert = 5, cas = 15, incr = 5 }
        popularity = { kind = "zipf", theta = 0.99 }
        value_bytes = [[0, 1], [1, 1], [5, 1], [16, 1], [40, 3], [5000, 1]]
        ttl_s = [0.001, 0.01]
        ttl_share = 0.1
    "#;

    #[test]
    fn the_shipped_workloads_load() {
        let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads")).unwrap();
        let workloads: Vec<_> = files.map(|file| Workload::load(&file.unwrap().path()).unwrap()).collect();
        assert!(workloads.len() >= 5);
    }

    #[test]
    fn what_is_not_in_the_format_is_rejected() {
        Workload::parse(SAMPLE).unwrap();
        for (from, to, complaint) in [
            ("seed", "sead", "unknown field"),
            ("depth", "deep", "unknown field"),
            ("incr", "scan", "unknown field"),
            ("zipf", "pareto", "unknown variant"),
            ("\"zipf\"", "\"uniform\"", "unknown field"),
            ("\"zipf\", theta = 0.99", "\"hotspot\", keys = 1001, share = 1", "hotspot"),
            ("0.99", "0.99, shift_every_s = 0", "shift_every_s"),
            ("0.99", "nan", "theta"),
            ("preload = 0.5", "preload = 2", "preload"),
            ("[4, 24]", "[1, 1]", "key_bytes"),
            ("[4, 24]", "[4, 24, 30]", "key_bytes"),
            ("[5000, 1]", "[5000000, 1]", "at most"),
            ("put = 20", "put = -1", "negative"),
            ("depth = 8", "depth = 0", "closed loop"),
            ("ttl_s = [0.001, 0.01]", "", "needs ttl_s"),
        ] {
            let error = format!("{:#}", Workload::parse(&SAMPLE.replace(from, to)).expect_err(to));
            assert!(error.contains(complaint), "{to}: {error}");
        }
    }
}
