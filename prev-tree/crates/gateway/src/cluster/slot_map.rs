//! Which gateway has which hash slots. Pure functions of the gateways' cards.

use std::hash::BuildHasher;
use std::ops::Range;

use client::HashSlot;
use client::internal::Share;
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

/// A hash of the address that a client comes from.
pub type Origin = u32;

/// What a gateway tells the others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Card {
    /// Where clients reach it.
    pub host: String,
    pub port: u16,
    pub threads: u16,
    /// Of the map that it goes by.
    pub map_digest: u64,
    /// These two are its part in the [overlap](super::listing).
    pub has_clients: bool,
    pub overlaps: bool,
    /// How many partitions it cannot serve. If another gateway has fewer, it is **cut off**, and gets no hash slots.
    pub partitions_out: u32,
    /// The [origins](super::origins) that it has just told of that map.
    pub told: Vec<Origin>,
    /// Those that have just asked it for the nodes.
    pub shown: Vec<Origin>,
}

impl Card {
    pub fn address(&self) -> (&str, u16) {
        (&self.host, self.port)
    }

    /// A name of 40 hexadecimal digits, as clients expect. It stays the same when the gateway restarts.
    pub fn name(&self) -> String {
        (0..5)
            .map(|seed| format!("{:08x}", FixedState::with_seed(seed).hash_one(self.address()) as u32))
            .collect()
    }
}

/// The gateways that one of them knows to be alive, in the order of their runs.
#[derive(Debug)]
pub struct SlotMap {
    cards: Vec<Card>,
    /// The first grain of each, and then the count of grains.
    starts: Vec<usize>,
    own_index: usize,
    /// The least that any card has. Boxes that are really down are out for all.
    partitions_out: u32,
    digest: u64,
    /// How often this gateway's map has changed. A digest comes back when a gateway does.
    changes: u64,
    /// By hash slot: the index of the gateway that clients are sent to, if any.
    redirects: Vec<Option<u8>>,
}

impl SlotMap {
    pub fn new(own: Card, others: impl IntoIterator<Item = Card>) -> SlotMap {
        // The sort is stable. So of this gateway and an earlier one at the same address, this one stays.
        let mut cards: Vec<Card> = std::iter::once(own.clone()).chain(others).collect();
        cards.sort_by(|one, other| one.address().cmp(&other.address()));
        cards.dedup_by(|one, other| one.address() == other.address());
        let partitions_out = cards.iter().map(|card| card.partitions_out).min().expect("there is one");
        let starts = starts_by_threads(&cards, |card| card.partitions_out == partitions_out);
        let own_index = cards.iter().position(|card| card.address() == own.address()).expect("it was put in");
        let digest =
            FixedState::default().hash_one((Vec::from_iter(cards.iter().map(Card::address)), &starts));
        SlotMap { cards, starts, own_index, partitions_out, digest, changes: 0, redirects: Vec::new() }
    }

    pub fn own(&self) -> &Card {
        &self.cards[self.own_index]
    }

    /// Its place among the [gateways](SlotMap::gateways).
    pub fn own_index(&self) -> usize {
        self.own_index
    }

    pub fn is_cut_off(&self, card: &Card) -> bool {
        card.partitions_out > self.partitions_out
    }

    pub fn own_share(&self) -> Share {
        self.share(self.own_index)
    }

    fn share(&self, index: usize) -> Share {
        Share::of_grains(self.starts[index]..self.starts[index + 1])
    }

    /// Each gateway, and its hash slots. It may have none.
    pub fn gateways(&self) -> impl ExactSizeIterator<Item = (&Card, Range<usize>)> {
        self.cards.iter().enumerate().map(|(index, card)| (card, self.share(index).slots()))
    }

    pub fn others(&self) -> impl Iterator<Item = &Card> {
        self.cards[..self.own_index].iter().chain(&self.cards[self.own_index + 1..])
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// Whether the gateway at the address of `card` has hash slots.
    pub fn lists(&self, card: &Card) -> bool {
        self.gateways().any(|(it, run)| it.address() == card.address() && !run.is_empty())
    }

    /// Whether all other gateways have shown that they go by this map.
    pub fn is_agreed(&self) -> bool {
        self.others().all(|card| card.map_digest == self.digest)
    }

    /// Decides where clients are sent, now that this map follows `previous`.
    ///
    /// They are sent to a gateway only once it goes by this same map, so it will not send them back. Until then they
    /// are treated as before: if a pipeline's first command were sent away and its next one served, the two would
    /// take effect in the wrong order.
    pub fn succeeding(mut self, previous: &SlotMap) -> SlotMap {
        let index_now = |old: &Card| {
            self.cards.iter().position(|card| card.address() == old.address() && !self.is_cut_off(card))
        };
        let indexes_now: Vec<_> = previous.cards.iter().map(index_now).collect();
        let as_before = |slot: usize| indexes_now[usize::from((*previous.redirects.get(slot)?)?)];
        let mut redirects = Vec::with_capacity(HashSlot::COUNT);
        for (index, (card, run)) in self.gateways().enumerate() {
            let target = |slot| match card.map_digest == self.digest {
                _ if index == self.own_index => None,
                true => Some(index),
                false => as_before(slot),
            };
            redirects.extend(run.map(|slot| u8::try_from(target(slot)?).ok()));
        }
        self.redirects = redirects;
        self.changes = previous.changes + u64::from(self.digest != previous.digest);
        self
    }

    /// The other gateway that a client should ask for `slot`.
    pub fn redirect(&self, slot: HashSlot) -> Option<&Card> {
        Some(&self.cards[usize::from((*self.redirects.get(slot.index())?)?)])
    }
}

/// Gives each gateway that `serves` one grain, and shares the rest out by threads.
fn starts_by_threads(cards: &[Card], serves: impl Fn(&Card) -> bool) -> Vec<usize> {
    let weigh = |cards: &[Card]| {
        let serving = cards.iter().filter(|card| serves(card));
        serving.fold((0, 0), |(count, threads), card| (count + 1, threads + usize::from(card.threads.max(1))))
    };
    let (count, threads) = weigh(cards);
    let start = |index: usize| {
        let (count_before, threads_before) = weigh(&cards[..index]);
        Share::GRAINS.min(count_before + Share::GRAINS.saturating_sub(count) * threads_before / threads)
    };
    (0..=cards.len()).map(start).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cards(threads: &[u16]) -> Vec<Card> {
        (0..).zip(threads).map(|(port, &threads)| Card { port, threads, ..Card::default() }).collect()
    }

    fn map_of(cards: &[Card], own: usize) -> SlotMap {
        SlotMap::new(cards[own].clone(), cards.to_vec())
    }

    #[test]
    fn every_hash_slot_has_one_gateway_whatever_the_cards_say() {
        let runs = |threads| Vec::from_iter(map_of(&cards(threads), 0).gateways().map(|(_, run)| run));
        assert_eq!(runs(&[2, 6]), [0..4096, 4096..16_384]);
        assert_eq!(runs(&[0, 60_000, 1]), [0..32, 32..16_320, 16_320..16_384]);
    }

    fn ports_for(map: &SlotMap, slots: [u16; 2]) -> [Option<u16>; 2] {
        slots.map(|slot| map.redirect(HashSlot(slot)).map(|card| card.port))
    }

    /// The first gateway's map once all the others have shown that they go by it too.
    fn agreed(cards: &mut [Card], previous: &SlotMap) -> SlotMap {
        let digest = map_of(cards, 0).digest();
        cards.iter_mut().for_each(|card| card.map_digest = digest);
        map_of(cards, 0).succeeding(previous)
    }

    #[test]
    fn a_client_is_sent_only_to_a_gateway_that_has_the_same_map() {
        let mut cards = cards(&[1, 1]);
        let first = map_of(&cards, 0).succeeding(&map_of(&cards[..1], 0));
        assert_eq!(ports_for(&first, [8191, 8192]), [None, None]);
        assert_eq!(ports_for(&agreed(&mut cards, &first), [8191, 8192]), [None, Some(1)]);
    }

    #[test]
    fn while_maps_differ_clients_are_treated_as_before() {
        let before = agreed(&mut cards(&[1, 1]), &map_of(&cards(&[1]), 0));
        let mut joined = cards(&[1, 1, 1]);
        let meanwhile = map_of(&joined, 0).succeeding(&before);
        assert_eq!(ports_for(&meanwhile, [6000, 12_000]), [None, Some(1)]);
        assert_eq!(ports_for(&agreed(&mut joined, &meanwhile), [6000, 12_000]), [Some(1), Some(2)]);
    }

    #[test]
    fn nobody_is_sent_to_a_gateway_that_has_died() {
        let mut cards = cards(&[1, 1, 1]);
        let before = agreed(&mut cards, &map_of(&self::cards(&[1]), 0));
        cards.pop();
        assert_eq!(ports_for(&map_of(&cards, 0).succeeding(&before), [9000, 12_000]), [Some(1), None]);
    }

    #[test]
    fn a_gateway_that_is_cut_off_has_no_hash_slots_unless_all_are() {
        let runs = |partitions_out: [u32; 3]| {
            let mut cards = cards(&[1, 1, 1]);
            cards.iter_mut().zip(partitions_out).for_each(|(card, out)| card.partitions_out = out);
            Vec::from_iter(map_of(&cards, 0).gateways().map(|(_, run)| run))
        };
        assert_eq!(runs([1, 0, 0]), [0..0, 0..8192, 8192..16_384]);
        assert_eq!(runs([1, 2, 1]), [0..8192, 8192..8192, 8192..16_384]);
        assert_eq!(runs([0, 1, 1]), [0..16_384, 16_384..16_384, 16_384..16_384]);
        assert_eq!(runs([1, 1, 1]), runs([0, 0, 0]));
    }
}
