//! Which of an update's keys most other updates want. Those that share a hot key must meet on one thread, where they are
//! folded into one transaction. A wrong guess costs only time.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use client::HashSlot;
use client::internal::MEMBER_KEYS_MAX;
use smallvec::SmallVec;

/// By hash slot: how many of the gateway's updates across tags are in flight.
pub struct Demand(Box<[AtomicU32]>);

/// Counts an update as in flight.
#[derive(Default)]
pub struct Counted<'a>(SmallVec<[&'a AtomicU32; 4]>);

impl Default for Demand {
    fn default() -> Demand {
        Demand((0..HashSlot::COUNT).map(|_| AtomicU32::new(0)).collect())
    }
}

impl Demand {
    /// The key at whose home an update of `keys` belongs.
    pub fn hottest<'k>(&self, keys: &'k [Bytes], writes: bool) -> (&'k Bytes, Counted<'_>) {
        let firsts = || keys.chunk_by(|one, next| client::tag(one) == client::tag(next)).map(|tag| &tag[0]);
        if !writes || keys.len() > MEMBER_KEYS_MAX || firsts().count() == 1 {
            return (&keys[0], Counted::default());
        }
        let counted = Counted(firsts().map(|key| &self.0[HashSlot::of(key).index()]).collect());
        let counts: SmallVec<[u32; 4]> = counted.0.iter().map(|count| count.fetch_add(1, Relaxed)).collect();
        // Of keys that are about as hot, all updates must choose the same.
        let most = counts.iter().copied().max().unwrap_or_default();
        let hottest = firsts().zip(counts).find(|&(_, count)| 2 * count > most);
        (hottest.map_or(&keys[0], |(key, _)| key), counted)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.iter().for_each(|count| _ = count.fetch_sub(1, Relaxed));
    }
}

#[test]
fn updates_go_by_the_first_key_that_they_share_for_as_long_as_they_overlap() {
    let demand = Demand::default();
    let purchases = ["ann", "bob", "cyd"].map(|buyer| [buyer, "stock", "takings"].map(Bytes::from));
    let in_flight = purchases.each_ref().map(|keys| demand.hottest(keys, true));
    assert_eq!(in_flight.each_ref().map(|(key, _)| *key), ["ann", "stock", "stock"]);
    drop(in_flight);
    assert_eq!(demand.hottest(&purchases[1], true).0, "bob");
}
