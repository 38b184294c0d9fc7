//! Whether a connection's client knows all the gateways of the present map.
//!
//! Clients fetch a map only once they are sent away, so one may have a list of gateways of any age. And they fetch it over
//! one connection of many. On the others it shows only in which keys they no longer send. So a connection counts as informed
//! once it has named so many different hash slots, all at home here, that a client with the old map would have strayed.

use std::sync::Arc;

use client::HashSlot;

use super::slot_map::{Card, SlotMap};

/// No fewer calls in a row will do, on no fewer hash slots.
const CALLS_MIN: usize = 16;
const SLOTS_MIN: usize = 8;
/// Enough if a twentieth of this gateway's share has gone to new ones.
const SLOTS_MAX: usize = 270;
/// How likely a client that knows no new gateway may be to pass all the same.
const CHANCE_MAX: f64 = 1e-6;

#[derive(Default)]
pub struct KnownMap {
    /// `None` unless this gateway is in a cluster.
    map: Option<Arc<SlotMap>>,
    streak: Option<Box<Streak>>,
}

/// The latest calls, as far back as one newer map has them all at home.
struct Streak {
    map_digest: u64,
    slots_wanted: usize,
    calls: usize,
    slots: Vec<HashSlot>,
}

impl KnownMap {
    pub fn new(map: &Arc<SlotMap>) -> KnownMap {
        KnownMap { map: Some(map.clone()), streak: None }
    }

    pub fn is(&self, map: &SlotMap) -> bool {
        self.map.as_ref().is_some_and(|known| known.digest() == map.digest())
    }

    /// The client has named a key of this hash slot.
    pub fn note_call(&mut self, map: &Arc<SlotMap>, slot: HashSlot) {
        let map_digest = map.digest();
        let Some(known) = self.map.as_ref().filter(|known| known.digest() != map_digest) else { return };
        self.streak.take_if(|streak| streak.map_digest != map_digest);
        let begin = || {
            Streak { map_digest, slots_wanted: slots_wanted(known, map), calls: 0, slots: Vec::new() }.into()
        };
        let streak = self.streak.get_or_insert_with(begin);
        if !map.own_share().slots().contains(&slot.index()) {
            streak.calls = 0;
            return streak.slots.clear();
        }
        streak.calls += 1;
        if !streak.slots.contains(&slot) {
            streak.slots.push(slot);
        }
        if streak.calls >= CALLS_MIN && streak.slots.len() >= streak.slots_wanted {
            *self = KnownMap::new(map);
        }
    }
}

/// The less of its old share this gateway has given to gateways that `known` lacks, the longer a client can miss that part.
fn slots_wanted(known: &SlotMap, map: &SlotMap) -> usize {
    let old = known.own_share().slots();
    let is_known =
        |card: &Card| known.gateways().any(|(it, run)| it.address() == card.address() && !run.is_empty());
    let parts =
        map.gateways().map(|(card, run)| (card, (run.start.max(old.start)..run.end.min(old.end)).len()));
    let given: usize =
        parts.filter(|&(card, count)| count > 0 && !is_known(card)).map(|(_, count)| count).sum();
    if given == 0 {
        return SLOTS_MIN;
    }
    let chance_to_miss = 1.0 - given as f64 / old.len() as f64;
    (CHANCE_MAX.log(chance_to_miss).ceil() as usize).clamp(SLOTS_MIN, SLOTS_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As the first of gateways with so many threads has it.
    fn map(threads: &[u16]) -> Arc<SlotMap> {
        let mut cards = (0..).zip(threads).map(|(port, &threads)| Card { port, threads, ..Card::default() });
        Arc::new(SlotMap::new(cards.next().unwrap(), cards))
    }

    fn learns(known: &mut KnownMap, map: &Arc<SlotMap>, slots: impl Iterator<Item = u16>) -> bool {
        slots.for_each(|slot| known.note_call(map, HashSlot(slot)));
        known.is(map)
    }

    #[test]
    fn calls_on_a_few_keys_show_nothing() {
        let (mut known, joined) = (KnownMap::new(&map(&[1])), map(&[1, 1]));
        assert!(!learns(&mut known, &joined, (0..16).cycle().take(1000)));
        assert!(learns(&mut known, &joined, 16..20));
    }

    #[test]
    fn a_small_newcomer_takes_more_keys_to_show() {
        let (mut known, joined) = (KnownMap::new(&map(&[16])), map(&[16, 1]));
        assert!(!learns(&mut known, &joined, 0..200));
        assert!(learns(&mut known, &joined, 200..270));
    }

    #[test]
    fn a_stray_call_or_another_change_begins_the_count_anew() {
        let (mut known, joined) = (KnownMap::new(&map(&[1])), map(&[1, 1]));
        assert!(!learns(&mut known, &joined, (0..19).chain([16_000]).chain(19..38)));
        assert!(!learns(&mut known, &map(&[1, 1, 1]), 38..45));
    }
}
