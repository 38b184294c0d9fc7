//! Which thread of a gateway is the **home** of each key: the one that makes the key's calls to the pool.
//!
//! A home has a run of neighbouring hash slots. Those lie on the same few boxes, so its frames are full. And all calls
//! on one key meet there, so they share steps and do not race. A home is only a hint: any thread may serve any key,
//! and two may be its home at once. That costs time, and nothing else.
//!
//! The runs are cut so that each has about the same load. So a home with a very hot key has few others.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU32};

use client::HashSlot;

/// One call in so many is counted.
pub const SAMPLE_ONE_IN: u32 = 32;
/// What a counted call adds to the load of its hash slot. Loads fade by a quarter at each [`Homes::balance`].
const CALL_LOAD: u32 = 256;
/// With less load for each home, an imbalance may be chance, and the gateway is not busy anyway.
pub const LOAD_PER_HOME_MIN: u64 = 1024 * CALL_LOAD as u64;
/// The runs are cut anew only if that takes this much off the busiest home, in percent.
const GAIN_PERCENT_MIN: u64 = 20;

pub struct Homes {
    threads: usize,
    /// By hash slot.
    homes: Box<[AtomicU16]>,
    /// By hash slot.
    loads: Box<[AtomicU32]>,
}

impl Homes {
    pub fn new(threads: usize) -> Homes {
        let threads = std::env::var("TRIAL_HOMES").map_or(threads, |it| it.parse().unwrap());
        let home = |slot| AtomicU16::new(HashSlot(slot as u16).run(threads) as u16);
        Homes {
            threads,
            homes: (0..HashSlot::COUNT).map(home).collect(),
            loads: (0..HashSlot::COUNT).map(|_| AtomicU32::new(0)).collect(),
        }
    }

    pub fn of(&self, slot: HashSlot) -> usize {
        self.homes[slot.index()].load(Relaxed).into()
    }

    pub fn count_call(&self, slot: HashSlot) {
        self.loads[slot.index()].fetch_add(CALL_LOAD, Relaxed);
    }

    /// How many calls each hash slot has had lately, in a unit that all gateways share.
    pub fn loads(&self) -> Vec<u64> {
        self.loads.iter().map(|load| load.load(Relaxed).into()).collect()
    }

    /// Moves hash slots away from a home that has had much more than its share lately.
    pub fn balance(&self) {
        if std::env::var("TRIAL_FIXED").is_ok() {
            return;
        }
        let loads = self.loads();
        for (stored, &load) in self.loads.iter().zip(&loads).filter(|&(_, &load)| load > 0) {
            stored.fetch_sub(load.div_ceil(4) as u32, Relaxed);
        }
        if self.threads == 1 || loads.iter().sum::<u64>() < LOAD_PER_HOME_MIN * self.threads as u64 {
            return;
        }
        let present: Vec<u16> = self.homes.iter().map(|home| home.load(Relaxed)).collect();
        let even = cut_evenly(&loads, self.threads);
        let busiest = |homes: &[u16]| {
            let mut sums = vec![0; self.threads];
            homes.iter().zip(&loads).for_each(|(&home, load)| sums[usize::from(home)] += load);
            sums.into_iter().max().unwrap_or(0)
        };
        if busiest(&even) * 100 < busiest(&present) * (100 - GAIN_PERCENT_MIN) {
            self.homes.iter().zip(even).for_each(|(home, new)| home.store(new, Relaxed));
        }
    }
}

/// Cuts `loads` into at most `runs` runs, the heaviest of which is as light as can be. Returns the run of each.
fn cut_evenly(loads: &[u64], runs: usize) -> Vec<u16> {
    let fill_up_to = |limit: u64| {
        let (mut run, mut sum) = (0, 0);
        loads.iter().map(move |&load| {
            if sum > 0 && sum + load > limit {
                (run, sum) = (run + 1, 0);
            }
            sum += load;
            run
        })
    };
    // A single hash slot may be heavier than the limit. It then has a run to itself.
    let (mut too_low, mut enough) = (0, loads.iter().sum());
    while too_low + 1 < enough {
        let limit = u64::midpoint(too_low, enough);
        if fill_up_to(limit).all(|run| usize::from(run) < runs) { enough = limit } else { too_low = limit }
    }
    fill_up_to(enough).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count(homes: &Homes, slots: impl IntoIterator<Item = u16>) {
        slots.into_iter().for_each(|slot| homes.count_call(HashSlot(slot)));
    }

    fn slots_of(homes: &Homes, home: usize) -> usize {
        (0..16_384).filter(|&slot| homes.of(HashSlot(slot)) == home).count()
    }

    #[test]
    fn an_even_load_moves_nothing() {
        let homes = Homes::new(4);
        count(&homes, (0..16_384).chain(0..100));
        homes.balance();
        assert!((0..4).all(|home| slots_of(&homes, home) == 4096));
    }

    #[test]
    fn a_hot_key_gets_a_home_with_few_others() {
        let homes = Homes::new(4);
        count(&homes, (0..16_384).chain([0; 4000]));
        homes.balance();
        assert!(slots_of(&homes, 0) < 1200);
        assert!((1..4).all(|home| slots_of(&homes, home) > 5000));
    }

    #[test]
    fn a_gateway_that_is_sent_few_hash_slots_shares_those_among_all_its_threads() {
        let homes = Homes::new(4);
        count(&homes, (0..4).flat_map(|_| 1000..3000));
        homes.balance();
        assert_eq!([1000, 1500, 2000, 2999].map(|slot| homes.of(HashSlot(slot))), [0, 1, 2, 3]);
    }
}
