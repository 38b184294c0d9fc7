//! How large a pool must be for a workload.

use anyhow::{Result, ensure};

use crate::args::OwnPool;
use crate::workload::{Phase, Workload};

const MIB: f64 = (1 << 20) as f64;

/// What a workload asks of one replica of the whole pool, roughly.
pub struct Needs {
    pub keys: f64,
    /// Records that are reachable, at the most and at the end.
    peak_bytes: f64,
    end_bytes: f64,
    /// What is overwritten while a few sweeps run.
    garbage_bytes: f64,
}

impl Needs {
    const INDEX_BYTES_PER_KEY: f64 = 70.0;
    const GARBAGE_S: f64 = 4.0;
    const REAPING_S: f64 = 3.0;

    pub fn of(workload: &Workload, cores: usize) -> Needs {
        let key_bytes = (workload.key_bytes.0 + workload.key_bytes.1) / 2;
        let record = |size: usize| match 80 + key_bytes + size {
            small @ ..=512 => small.next_multiple_of(64) as f64,
            large => large as f64 * 1.06,
        };
        let all = workload.keys as f64;
        let mut present = workload.preloaded().count() as f64;
        let mut mean_bytes = workload.phases[0].mean(record);
        let (mut inserted, mut inserted_bytes, mut counters) = (0.0, 0.0, 0.0);
        let mut needs =
            Needs { keys: 0.0, peak_bytes: present * mean_bytes, end_bytes: 0.0, garbage_bytes: 0.0 };
        for phase in &workload.phases {
            let (mix, bytes) = (&phase.mix, phase.mean(record));
            let rate = expected_rate(phase, workload.servers, cores);
            let count = |weight| rate * phase.seconds * mix.share(weight);
            let overwrites = count(mix.put + mix.cas);
            present = all.min(present + overwrites);
            mean_bytes += (bytes - mean_bytes) * (overwrites / present.max(1.0)).min(1.0);
            // Most keys with a deadline are gone again before the phase ends.
            let stay_s = phase.ttl_s.map_or(phase.seconds, |(_, longest)| longest + Needs::REAPING_S);
            let gone = phase.expiring_share() * (1.0 - stay_s / phase.seconds).max(0.0);
            inserted += count(mix.insert) * (1.0 - gone);
            inserted_bytes += count(mix.insert) * (1.0 - gone) * bytes;
            inserted += count(mix.purchase);
            inserted_bytes += count(mix.purchase) * bytes;
            counters = all.min(counters + count(mix.incr + mix.purchase));
            needs.end_bytes = present * mean_bytes + inserted_bytes + counters * record(8);
            needs.peak_bytes = needs.peak_bytes.max(needs.end_bytes);
            let written =
                rate * (1.0 - mix.share(mix.get)) * bytes * Needs::GARBAGE_S.min(2.0 * phase.seconds);
            needs.garbage_bytes = needs.garbage_bytes.max(written);
        }
        // Few counters of a skewed workload are ever used, and a fuller index is only slower.
        Needs { keys: (present + inserted).max(counters).max(1024.0), ..needs }
    }

    pub fn box_bytes(&self, options: &OwnPool, servers: usize, available_bytes: f64) -> Result<u64> {
        let boxes = f64::from(options.boxes);
        let share = 3.0 / boxes;
        let index = self.keys * Needs::INDEX_BYTES_PER_KEY * share * if boxes > 3.0 { 2.0 } else { 1.0 };
        // Each server holds up to four segments of 128 KiB, or of a 16,384th of a larger box.
        let with_held = |bytes: f64| {
            (bytes + servers as f64 * MIB / 2.0).max(bytes / (1.0 - servers as f64 / 4096.0).max(0.5))
        };
        let bytes = match (options.box_size, options.fill) {
            (Some(bytes), _) => bytes as f64,
            (None, Some(fill)) => {
                ensure!((0.01..=1.0).contains(&fill), "--fill must be from 0.01 to 1");
                (index + self.end_bytes * share / fill).max(16.0 * MIB)
            }
            (None, None) => {
                let least = with_held(index + self.peak_bytes * share * 1.25 + 32.0 * MIB);
                // A box may keep a second copy of its region in memory, so leave room for that.
                let roomy = least + self.garbage_bytes.max(self.peak_bytes / 4.0) * share;
                roomy.min(available_bytes * 0.4 / boxes).max(least)
            }
        };
        let (needed, available) = (bytes * boxes / MIB, available_bytes / MIB);
        ensure!(
            needed <= available,
            "the pool needs {needed:.0} MiB and only {available:.0} are free; lower --keys or give another --dir"
        );
        Ok((bytes / MIB).ceil() as u64 * MIB as u64)
    }
}

/// A generous guess at the operations a second that a phase will do.
fn expected_rate(phase: &Phase, servers: usize, cores: usize) -> f64 {
    let offered = if phase.rate > 0.0 { phase.rate } else { (servers * phase.depth) as f64 * 10_000.0 };
    let cost_us =
        6.0 + (1.0 - phase.mix.share(phase.mix.get)) * (8.0 + phase.mean(|size| size as f64) / 200.0);
    offered.min(cores as f64 * 1e6 / cost_us)
}
