//! What one seed is made of. Each run leaves out most kinds of calls and faults, so that the few it has
//! meet each other often. This is known as swarm testing.

use std::time::Duration;

use layout::Geometry;

use crate::faults::Fault;
use crate::machine::{Dice, Weather};
use crate::workload::{Mix, Operation};

pub const fn ms(count: usize) -> Duration {
    Duration::from_millis(count as u64)
}

#[derive(Clone, Debug)]
pub struct Recipe {
    pub boxes: usize,
    /// Empty boxes that can be added.
    pub spares: usize,
    pub region_bytes: u64,
    pub scratch_bytes: u64,
    pub lease_slots: u32,
    pub geometry: Geometry,
    pub servers: usize,
    pub callers_per_server: usize,
    pub metas: usize,
    pub menders: usize,
    pub client: client::Config,
    pub meta: meta::Config,
    pub mender: mender::Config,
    pub mix: Mix,
    pub weather: Weather,
    /// Whether monotonic clocks run at different speeds, and how far wall clocks are off.
    pub drift: bool,
    pub wall_skew_ms: usize,
    pub faults: Vec<(Fault, usize)>,
    /// The longest time between two faults, and the longest that one lasts.
    pub fault_gap: Duration,
    pub fault_length: Duration,
    /// How long calls and faults go on.
    pub storm: Duration,
}

/// Some of `choices`, each with a weight.
fn some_of<T: Copy>(dice: &Dice, choices: &[T], one_in: usize) -> Vec<(T, usize)> {
    choices.iter().filter(|_| dice.one_in(one_in)).map(|&choice| (choice, dice.pick(&[1, 2, 6]))).collect()
}

fn draw_mix(dice: &Dice, geometry: &Geometry) -> Mix {
    use Operation::*;
    let mut operations =
        some_of(dice, &[Put, PutIf, Delete, DeleteIf, Increment, Expire, Update, Snapshot], 2);
    operations.extend([(Get, dice.pick(&[2, 6, 12])), (dice.pick(&[Put, Put, Increment, Update]), 4)]);
    let buckets = (geometry.partitions * geometry.buckets_per_partition) as usize;
    let (part_bytes, overfull) = (geometry.part_bytes(), dice.one_in(10));
    Mix {
        operations,
        keys: if overfull { 3 * buckets } else { dice.pick(&[1, 1, 2, 3, 5, buckets, 3 * buckets]) },
        keys_per_tag: dice.pick(&[1, 1, 2, 3]),
        hot_one_in: dice.pick(&[0, 0, 2]),
        value_bytes_max: if overfull {
            16 * part_bytes
        } else {
            dice.pick(&[16, 100, part_bytes, 3 * part_bytes])
        },
        expiring_one_in: dice.pick(&[0, 0, 2, 6]),
        abandoned_one_in: dice.pick(&[0, 0, 0, 10]),
        rest: ms(dice.pick(&[4, 40, 150])),
    }
}

impl Recipe {
    pub fn draw(dice: &Dice) -> Recipe {
        let (boxes, partitions) = (dice.pick(&[3, 3, 3, 4, 4, 5, 6]), dice.within(1..=4) as u32);
        let geometry = Geometry {
            hash_key: [dice.word(), dice.word()],
            seed: dice.word(),
            partitions,
            buckets_per_partition: dice.within(1..=4) as u32,
            arrays: partitions + dice.below(2) as u32,
            segment_bytes: dice.pick(&[1024, 2048, 4096]),
        };
        let servers = dice.within(2..=4);
        let client = client::Config {
            timeout: ms(dice.pick(&[40, 200, 600])),
            cache_bytes: dice.pick(&[0, 2 << 10, 64 << 10, 64 << 10]),
            calls_max: 64,
            tick: ms(2),
            suspect_after: ms(dice.pick(&[5, 12])),
            hang_up_after: ms(dice.pick(&[60, 300])),
            reconnect_every: ms(dice.pick(&[10, 40])),
            poll_every: ms(30),
            step_limit: ms(dice.pick(&[25, 80])),
            space_patience: ms(dice.pick(&[30, 150])),
            release_after: ms(dice.pick(&[20, 200])),
            trail_lifetime: ms(dice.pick(&[0, 5000])),
            relay_from_round_trips: dice.pick(&[0, 0, 24]),
        };
        let meta = meta::Config {
            poll_every: ms(dice.pick(&[8, 20])),
            idle_sweep_every: ms(dice.pick(&[10, 60, 300])),
            grace_patience: ms(dice.pick(&[15, 50, 150])),
            take_over_after: ms(dice.pick(&[80, 200])),
            marks_max: dice.pick(&[4, 1000, 1000]),
            scans_at_once_max: dice.pick(&[2, 8]),
        };
        let mender = mender::Config {
            rebuild_after: ms(dice.pick(&[30, 200, 60_000, 60_000])),
            wait_for_third: dice.pick(&[None, Some(ms(10)), Some(ms(80))]),
            scrub_bytes_per_s: dice.pick(&[100 << 10, 1 << 20]),
            scrub_rest: ms(dice.pick(&[30, 150, 600])),
            round_every: ms(dice.pick(&[15, 30])),
            patience: ms(dice.pick(&[40, 100])),
            client: client::Config { cache_bytes: 0, timeout: ms(300), ..client.clone() },
        };
        let weather = Weather {
            late_one_in: dice.pick(&[0, 30, 300]),
            yield_one_in: dice.pick(&[0, 3, 10, 30]),
            stall_one_in: dice.pick(&[0, 10, 100]),
            tear_one_in: dice.pick(&[0, 2, 8]),
            lag: ms(dice.pick(&[10, 60, 200])),
            ..Weather::CALM
        };
        let (faults, segments) =
            (some_of(dice, &Fault::ALL, dice.pick(&[2, 3, 5])), dice.pick(&[28, 40, 64]));
        Recipe {
            boxes,
            spares: if faults.iter().any(|&(fault, _)| fault == Fault::AddBox) {
                dice.within(1..=2)
            } else {
                0
            },
            region_bytes: (28 << 10) + segments * u64::from(geometry.segment_bytes + 136),
            scratch_bytes: 16 << 10,
            // With the fewest, dead servers' leases must be revoked before new ones can be had.
            lease_slots: servers as u32 + dice.pick(&[6, 12]),
            geometry,
            servers,
            callers_per_server: dice.pick(&[1, 1, 2, 3]),
            metas: dice.pick(&[1, 1, 2]),
            menders: dice.pick(&[1, 2]),
            client,
            meta,
            mender,
            mix: draw_mix(dice, &geometry),
            weather,
            drift: dice.one_in(3),
            wall_skew_ms: dice.pick(&[0, 0, 30, 2000]),
            faults,
            fault_gap: ms(dice.pick(&[30, 100, 300])),
            fault_length: ms(dice.pick(&[60, 200, 600])),
            storm: ms(dice.pick(&[300, 600, 1200])),
        }
    }
}
