//! Whether a connection's client knows all the gateways of the present map.
//!
//! Clients fetch a map only once they are sent away, so one may have a list of gateways of any age. And they fetch it over
//! one connection of many. On the others it shows only in which keys they no longer send. So a connection counts as informed
//! once it has named so many different hash slots, all at home here, that a client with the old map would have strayed.

use std::sync::Arc;

use client::HashSlot;

use super::origins::Suspicion;
use super::slot_map::SlotMap;

/// No fewer calls in a row will do, on no fewer hash slots.
const CALLS_MIN: usize = 16;
const SLOTS_MIN: usize = 8;
/// Enough if a twentieth of this gateway's share has gone to new ones.
const SLOTS_MAX: usize = 270;
/// How likely a client that knows no new gateway may be to pass all the same.
const CHANCE_MAX: f64 = 1e-6;
/// A new gateway that is like the others takes at least this much of the share of one of them.
const USUAL_PART_GIVEN: f64 = 1.0 / 3.0;

#[derive(Default)]
pub struct KnownMap {
    /// `None` unless this gateway is in a cluster.
    map: Option<Arc<SlotMap>>,
    /// Present if the connection was opened under that map, but its client may have an older one.
    pub(super) suspicion: Option<Suspicion>,
    streak: Option<Box<Streak>>,
}

/// The latest calls, as far back as one newer map has them all at home.
struct Streak {
    changes: u64,
    slots_wanted: usize,
    calls: usize,
    slots: Vec<HashSlot>,
}

impl KnownMap {
    pub fn new(map: &Arc<SlotMap>) -> KnownMap {
        KnownMap { map: Some(map.clone()), suspicion: None, streak: None }
    }

    pub fn is(&self, map: &SlotMap) -> bool {
        self.oldest().is_some_and(|known| known.changes() == map.changes())
    }

    /// `None` if the client may have any map.
    fn oldest(&self) -> Option<&Arc<SlotMap>> {
        self.suspicion.as_ref().filter(|it| !it.is_lifted()).map_or(&self.map, |it| &it.map).as_ref()
    }

    /// The client has named a key of this hash slot.
    pub fn note_call(&mut self, map: &Arc<SlotMap>, slot: HashSlot) {
        if self.is(map) {
            return;
        }
        let (changes, known) = (map.changes(), self.oldest().cloned());
        self.streak.take_if(|streak| streak.changes != changes);
        let begin = || {
            let slots_wanted = known.map_or(SLOTS_MAX, |known| slots_wanted(&known, map));
            Streak { changes, slots_wanted, calls: 0, slots: Vec::new() }.into()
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
    let parts =
        map.gateways().map(|(card, run)| (card, (run.start.max(old.start)..run.end.min(old.end)).len()));
    let given: usize =
        parts.filter(|&(card, count)| count > 0 && !known.lists(card)).map(|(_, count)| count).sum();
    let part_given = (given > 0).then(|| given as f64 / old.len() as f64);
    // The client may have fetched a map in between, over another connection.
    let part_given_since = (map.changes() > known.changes() + 1).then_some(USUAL_PART_GIVEN);
    let slots =
        part_given.into_iter().chain(part_given_since).map(|part| CHANCE_MAX.log(1.0 - part).ceil() as usize);
    slots.fold(SLOTS_MIN, usize::max).min(SLOTS_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::slot_map::Card;

    /// The maps that the first gateway has in turn. Each is given by its gateways' numbers of threads.
    fn maps<const N: usize>(clusters: [&[u16]; N]) -> [Arc<SlotMap>; N] {
        let mut last = Arc::new(SlotMap::new(Card::default(), []));
        clusters.map(|threads| {
            let mut cards =
                (0..).zip(threads).map(|(port, &threads)| Card { port, threads, ..Card::default() });
            last = Arc::new(SlotMap::new(cards.next().unwrap(), cards).succeeding(&last));
            last.clone()
        })
    }

    fn learns(known: &mut KnownMap, map: &Arc<SlotMap>, slots: impl Iterator<Item = u16>) -> bool {
        slots.for_each(|slot| known.note_call(map, HashSlot(slot)));
        known.is(map)
    }

    #[test]
    fn calls_on_a_few_keys_show_nothing() {
        let [alone, joined] = maps([&[1], &[1, 1]]);
        let mut known = KnownMap::new(&alone);
        assert!(!learns(&mut known, &joined, (0..16).cycle().take(1000)));
        assert!(learns(&mut known, &joined, 16..20));
    }

    #[test]
    fn a_small_newcomer_takes_more_keys_to_show() {
        let [alone, joined] = maps([&[16], &[16, 1]]);
        let mut known = KnownMap::new(&alone);
        assert!(!learns(&mut known, &joined, 0..200));
        assert!(learns(&mut known, &joined, 200..270));
    }

    #[test]
    fn a_stray_call_or_another_change_begins_the_count_anew() {
        let [alone, two, three] = maps([&[1], &[1, 1], &[1, 1, 1]]);
        let mut known = KnownMap::new(&alone);
        assert!(!learns(&mut known, &two, (0..19).chain([16_000]).chain(19..38)));
        assert!(!learns(&mut known, &three, 38..70));
    }

    #[test]
    fn a_map_that_has_come_back_must_be_learnt_anew() {
        let [before, _, after] = maps([&[1, 1], &[1], &[1, 1]]);
        let mut known = KnownMap::new(&before);
        assert!(!learns(&mut known, &after, 0..30));
        assert!(learns(&mut known, &after, 30..35));
    }
}
