//! Which thread of a gateway is the **home** of each key: the one that makes the key's calls to the pool.
//!
//! A home has a run of neighbouring hash slots. Those lie on the same few boxes, so its frames are full. And all calls
//! on one key meet there, so they share steps and do not race. A home is only a hint: any thread may serve any key,
//! and two may be its home at once. That costs time, and nothing else.
//!
//! The runs are equally long, which keeps them within the boxes' own runs. Only under a very uneven load are they cut
//! by load. The reads of a hash slot that is too hot for one home go to all homes.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32};

use client::HashSlot;

/// One call in so many is counted.
pub const SAMPLE_ONE_IN: u32 = 32;
/// What a counted call adds to the load of its hash slot. Loads fade by a quarter at each [`Homes::balance`].
const CALL_LOAD: u32 = 256;
/// With less load for each home, an imbalance may be chance, and the gateway is not busy anyway.
const LOAD_PER_HOME_MIN: u64 = 512 * CALL_LOAD as u64;
/// A cut by load makes most homes talk to twice as many boxes. So it must take this share off the busiest home.
const GAIN_MIN: f64 = 0.4;

/// The homes are the first of a gateway's threads.
pub struct Homes {
    count: usize,
    keeps_reads: bool,
    /// These three are by hash slot.
    homes: Box<[AtomicU16]>,
    is_too_hot: Box<[AtomicBool]>,
    loads: Box<[AtomicU32]>,
}

impl Homes {
    pub fn new(count: usize) -> Homes {
        Homes {
            count,
            keeps_reads: false,
            homes: cut_equally(0..HashSlot::COUNT, count).into_iter().map(AtomicU16::new).collect(),
            is_too_hot: (0..HashSlot::COUNT).map(|_| AtomicBool::new(false)).collect(),
            loads: (0..HashSlot::COUNT).map(|_| AtomicU32::new(0)).collect(),
        }
    }

    /// Whether each thread makes its own reads. That suits homes that have connections too, for reads never race.
    pub fn keeping_reads(self, keeps_reads: bool) -> Homes {
        Homes { keeps_reads, ..self }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn of(&self, slot: HashSlot) -> usize {
        self.homes[slot.index()].load(Relaxed).into()
    }

    /// Where the reads of one `thread` go.
    pub fn for_reads(&self, slot: HashSlot, thread: usize) -> usize {
        let goes_anywhere = self.keeps_reads || self.is_too_hot[slot.index()].load(Relaxed);
        if goes_anywhere { thread % self.count } else { self.of(slot) }
    }

    pub fn count_call(&self, slot: HashSlot) {
        self.loads[slot.index()].fetch_add(CALL_LOAD, Relaxed);
    }

    /// How many calls each hash slot has had lately.
    fn loads(&self) -> Vec<u64> {
        self.loads.iter().map(|load| load.load(Relaxed).into()).collect()
    }

    /// Shares the hash slots out anew. Clients are expected to ask for those in `own`.
    pub fn balance(&self, own: Range<usize>) {
        let loads = self.loads();
        for (stored, &load) in self.loads.iter().zip(&loads).filter(|&(_, &load)| load > 0) {
            stored.fetch_sub(load.div_ceil(4) as u32, Relaxed);
        }
        let fair_share = loads.iter().sum::<u64>() / self.count as u64;
        let is_busy = fair_share >= LOAD_PER_HOME_MIN;
        let equal = cut_equally(own, self.count);
        let homes = if is_busy { self.cut_for(&loads, equal) } else { equal };
        for (slot, home) in homes.into_iter().enumerate() {
            // Storing only what differs leaves the tables in the other threads' caches.
            if self.homes[slot].load(Relaxed) != home {
                self.homes[slot].store(home, Relaxed);
            }
            let is_too_hot = is_busy && loads[slot] > fair_share;
            if self.is_too_hot[slot].load(Relaxed) != is_too_hot {
                self.is_too_hot[slot].store(is_too_hot, Relaxed);
            }
        }
    }

    /// Of the `equal` runs, the present ones and the best for `loads`, the first that is good enough.
    fn cut_for(&self, loads: &[u64], equal: Vec<u16>) -> Vec<u16> {
        let busiest = |homes: &[u16]| {
            let mut sums = vec![0; self.count];
            homes.iter().zip(loads).for_each(|(&home, load)| sums[usize::from(home)] += load);
            sums.into_iter().max().unwrap_or(0) as f64
        };
        let fair_share = loads.iter().sum::<u64>() as f64 / self.count as f64;
        if busiest(&equal) * (1.0 - GAIN_MIN) <= fair_share {
            return equal;
        }
        let best = cut_by_load(loads, self.count);
        let present = self.homes.iter().map(|home| home.load(Relaxed)).collect();
        let is_good_enough = |homes: &Vec<u16>| busiest(homes) * (1.0 - GAIN_MIN) <= busiest(&best);
        [equal, present].into_iter().find(is_good_enough).unwrap_or(best)
    }
}

/// The run of each hash slot, if `own` is cut into equal runs. The others join the run that is nearest.
fn cut_equally(own: Range<usize>, runs: usize) -> Vec<u16> {
    let starts: Vec<usize> = (1..runs).map(|run| own.start + (run * own.len()).div_ceil(runs)).collect();
    let mut homes = Vec::with_capacity(HashSlot::COUNT);
    for (run, end) in (0..).zip(starts.into_iter().chain([HashSlot::COUNT])) {
        homes.resize(end, run);
    }
    homes
}

/// Cuts `loads` into at most `runs` runs, the heaviest of which is as light as can be. Returns the run of each.
fn cut_by_load(loads: &[u64], runs: usize) -> Vec<u16> {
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

    const ALL: Range<usize> = 0..HashSlot::COUNT;

    #[test]
    fn a_load_that_is_nearly_even_moves_nothing() {
        let homes = Homes::new(4);
        count(&homes, (0..16_384).chain([0; 1000]));
        homes.balance(ALL);
        assert!((0..4).all(|home| slots_of(&homes, home) == 4096));
        assert_eq!(homes.for_reads(HashSlot(0), 7), 0);
    }

    #[test]
    fn a_crowded_run_is_shared_out_until_its_load_has_faded() {
        let homes = Homes::new(4);
        count(&homes, (0..4).flat_map(|_| 1000..3000));
        homes.balance(ALL);
        assert_eq!([1000, 1500, 2000, 2999].map(|slot| homes.of(HashSlot(slot))), [0, 1, 2, 3]);
        (0..10).for_each(|_| homes.balance(ALL));
        assert_eq!(slots_of(&homes, 0), 4096);
    }

    #[test]
    fn the_reads_of_a_very_hot_key_go_to_all_homes() {
        let homes = Homes::new(4);
        count(&homes, [9000; 10_000]);
        homes.balance(ALL);
        assert_eq!([4, 5, 6, 7].map(|thread| homes.for_reads(HashSlot(9000), thread)), [0, 1, 2, 3]);
    }

    #[test]
    fn homes_that_keep_their_reads_still_share_the_writes_out() {
        let (homes, slot) = (Homes::new(4).keeping_reads(true), HashSlot(9000));
        assert_eq!((homes.for_reads(slot, 1), homes.of(slot)), (1, 2));
    }

    #[test]
    fn a_gateway_in_a_cluster_shares_its_own_hash_slots_among_all_its_homes() {
        let homes = Homes::new(4);
        homes.balance(8192..12_288);
        assert_eq!([0, 9215, 9216, 12_287, 16_383].map(|slot| homes.of(HashSlot(slot))), [0, 0, 1, 3, 3]);
    }
}
