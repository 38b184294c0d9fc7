use std::collections::BTreeSet;

use super::*;

const ALL: Range<usize> = 0..HashSlot::COUNT;
const BUSY: usize = 20;

struct Gateway(Vec<Homes>);

impl Gateway {
    fn new(threads: usize, own: Range<usize>, boxes: usize) -> Gateway {
        let staff = Staff::new(threads, Sharing::ByLoad);
        let all = (0..threads).map(|thread| Homes::new(thread, staff.clone()));
        Gateway(all.inspect(|homes| homes.fit(own.clone(), boxes)).collect())
    }

    /// Lets the threads lag so many µs for a while. Returns who then gives connections to whom.
    fn lag(&self, lags_us: &[u64], pipelines: usize) -> Vec<(usize, usize)> {
        let mut moves = BTreeSet::new();
        for sample in 0..200 {
            for (homes, &lag_us) in self.0.iter().zip(lags_us) {
                homes.staff.loads.sample(homes.thread, Duration::from_micros(lag_us), pipelines);
                homes.adapt(sample);
                moves.extend(homes.take_move().filter(|_| sample >= 100).map(|to| (homes.thread, to)));
            }
        }
        Vec::from_iter(moves)
    }

    /// Where a thread's calls on the keys in `slots` go, amid calls on all the keys that it expects.
    fn places(&self, thread: usize, slots: Range<usize>, writes: bool, pipelines: usize) -> Vec<usize> {
        let homes = &self.0[thread];
        let own = homes.plan.borrow().own.clone();
        let keys = (0..20_000u32).map(u32::to_le_bytes).map(|key| (key, HashSlot::of(&key).index()));
        let asked = keys.filter(|(_, slot)| own.contains(slot) || slots.contains(slot));
        let placed = asked.map(|(key, slot)| (slot, homes.place(&key, writes, pipelines).thread));
        let later = placed.skip(100).filter(|(slot, _)| slots.contains(slot));
        Vec::from_iter(BTreeSet::from_iter(later.map(|(_, thread)| thread)))
    }
}

#[test]
fn a_gateway_with_little_to_do_hands_nothing_on() {
    let gateway = Gateway::new(16, ALL, 24);
    assert_eq!([false, true].map(|writes| gateway.places(9, ALL, writes, 1)), [[9], [9]]);
    gateway.lag(&[100; 16], 1);
    assert_eq!(gateway.places(9, ALL, false, 1), Vec::from_iter(0..8));
}

#[test]
fn on_few_boxes_only_writes_go_to_the_homes() {
    let gateway = Gateway::new(16, ALL, 5);
    assert_eq!(gateway.places(9, ALL, false, BUSY), [9]);
    assert_eq!(gateway.places(9, ALL, true, BUSY), [0, 1, 2, 3]);
}

#[test]
fn the_keys_of_three_boxes_have_one_home_however_few_the_threads() {
    for threads in 2..=32 {
        let gateway = Gateway::new(threads, ALL, 24);
        for start in ALL.step_by(2048) {
            assert_eq!(gateway.places(1, start..start + 2048, true, BUSY).len(), 1, "{threads} threads");
        }
    }
}

#[test]
fn every_thread_reads_a_very_hot_key_for_itself() {
    let gateway = Gateway::new(16, ALL, 24);
    for homes in &gateway.0 {
        gateway.places(homes.thread, ALL, false, BUSY);
        let places = Vec::from_iter((0..2000).map(|_| homes.place(b"poster", false, BUSY).thread));
        assert_eq!(places.last(), Some(&homes.thread));
    }
}

#[test]
fn a_gateway_in_a_cluster_shares_its_own_hash_slots_among_all_its_homes() {
    let gateway = Gateway::new(8, 8192..12_288, 12);
    let homes = [0..9216, 9216..10_240, 11_264..16_384].map(|slots| gateway.places(7, slots, true, BUSY));
    assert_eq!(homes, [[0], [1], [3]]);
}

#[test]
fn a_crowded_home_spills_until_it_has_caught_up() {
    let gateway = Gateway::new(5, ALL, 6);
    gateway.lag(&[100, 2000, 100, 100, 100], BUSY);
    assert_eq!([2, 4].map(|thread| gateway.places(thread, ALL, true, BUSY)), [[0, 3], [0, 3]]);
    gateway.lag(&[100; 5], BUSY);
    assert_eq!(gateway.places(2, ALL, true, BUSY), [0, 1]);
}

#[test]
fn connections_go_to_the_threads_that_have_time() {
    let gateway = Gateway::new(3, ALL, 3);
    assert_eq!(gateway.lag(&[200, 450, 500], BUSY), []);
    assert_eq!(gateway.lag(&[500, 500, 500], BUSY), [(0, 1), (0, 2)]);
    assert_eq!(gateway.lag(&[200, 1000, 450], BUSY), [(1, 0), (1, 2)]);
}

#[test]
fn a_connection_that_has_a_thread_to_itself_stays() {
    let moves = Gateway::new(6, ALL, 3).lag(&[0, 1000, 60, 60, 60, 60], 1);
    assert_eq!(moves, []);
}
