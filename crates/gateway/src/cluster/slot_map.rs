//! Which gateway has which hash slots. Pure functions of the gateways' cards.

use std::hash::BuildHasher;
use std::ops::Range;

use client::HashSlot;
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

use crate::homes::LOAD_PER_HOME_MIN;

/// A card describes its gateway's load in this many equal parts.
const LOAD_PARTS: usize = 24;
/// A boundary moves only if it comes nearer its right place by this much of a gateway's share of the load.
const GAIN_MIN: f64 = 0.15;

/// What a gateway tells the others.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Card {
    /// Where clients reach it.
    pub host: String,
    pub port: u16,
    pub threads: u16,
    /// Its run begins here, and ends where the next gateway's begins.
    pub first_slot: u16,
    /// Of the map that it goes by.
    pub map_digest: u64,
    /// Its recent calls, in the unit of [`Homes::loads`](crate::homes::Homes::loads).
    pub load: u64,
    /// The hash slots that cut its load into equal parts, from the first that had a call to the last.
    pub load_cuts: Vec<u16>,
    /// How many partitions it cannot serve. If another gateway has fewer, it is **cut off**, and gets no hash slots.
    pub partitions_out: u32,
}

impl Card {
    fn address(&self) -> (&str, u16) {
        (&self.host, self.port)
    }

    /// A name of 40 hexadecimal digits, as clients expect. It stays the same when the gateway restarts.
    pub fn name(&self) -> String {
        (0..5)
            .map(|seed| format!("{:08x}", FixedState::with_seed(seed).hash_one(self.address()) as u32))
            .collect()
    }

    /// `loads` has the load of each hash slot.
    pub fn describe_load(&mut self, loads: &[u64]) {
        self.load = loads.iter().sum();
        self.load_cuts.clear();
        let mut so_far = 0;
        for (slot, &load) in (0..).zip(loads).filter(|&(_, &load)| load > 0) {
            so_far += load;
            let parts_done = (so_far * LOAD_PARTS as u64 / self.load) as usize;
            self.load_cuts.resize(parts_done + 1, slot);
        }
    }
}

/// The gateways that one of them knows to be alive, in the order of their runs.
#[derive(Debug)]
pub struct SlotMap {
    cards: Vec<Card>,
    /// The first hash slot of each, and then the count of hash slots.
    starts: Vec<usize>,
    own_index: usize,
    /// The least that any card has. Boxes that are really down are out for all.
    partitions_out: u32,
    digest: u64,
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
        let mut starts: Vec<usize> = Vec::new();
        for (index, card) in
            cards.iter().enumerate().filter(|(_, card)| card.partitions_out == partitions_out)
        {
            let start =
                starts.last().map_or(0, |&last| usize::from(card.first_slot).clamp(last, HashSlot::COUNT));
            // Those before it that are cut off begin there too, so their runs are empty.
            starts.resize(index + 1, start);
        }
        starts.resize(cards.len() + 1, HashSlot::COUNT);
        let own_index = cards.iter().position(|card| card.address() == own.address()).expect("it was put in");
        let digest =
            FixedState::default().hash_one((Vec::from_iter(cards.iter().map(Card::address)), &starts));
        SlotMap { cards, starts, own_index, partitions_out, digest, redirects: Vec::new() }
    }

    pub fn own(&self) -> &Card {
        &self.cards[self.own_index]
    }

    pub fn is_cut_off(&self, card: &Card) -> bool {
        card.partitions_out > self.partitions_out
    }

    pub fn own_run(&self) -> Range<usize> {
        self.starts[self.own_index]..self.starts[self.own_index + 1]
    }

    /// Each gateway, and its hash slots. It may have none.
    pub fn gateways(&self) -> impl ExactSizeIterator<Item = (&Card, Range<usize>)> {
        self.cards.iter().zip(self.starts.windows(2).map(|pair| pair[0]..pair[1]))
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn has_same_gateways(&self, other: &SlotMap) -> bool {
        self.serving().map(Card::address).eq(other.serving().map(Card::address))
    }

    fn serving(&self) -> impl Iterator<Item = &Card> {
        self.cards.iter().filter(|card| !self.is_cut_off(card))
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
        self
    }

    /// The other gateway that a client should ask for `slot`.
    pub fn redirect(&self, slot: HashSlot) -> Option<&Card> {
        Some(&self.cards[usize::from((*self.redirects.get(slot.index())?)?)])
    }

    /// The share of all threads that the gateways before the one at `index` have.
    fn share_before(&self, index: usize) -> f64 {
        let threads = |cards: &[Card]| {
            cards
                .iter()
                .filter(|card| !self.is_cut_off(card))
                .map(|card| f64::from(card.threads))
                .sum::<f64>()
        };
        threads(&self.cards[..index]) / threads(&self.cards)
    }

    /// Where this gateway's run begins if every thread has as many hash slots.
    pub fn start_by_threads(&self) -> u16 {
        (self.share_before(self.own_index) * HashSlot::COUNT as f64).round() as u16
    }

    /// Where it begins if every thread has as many calls. That is where it begins now, unless that is far off.
    pub fn start_by_load(&self) -> u16 {
        let present = self.starts[self.own_index];
        let load: u64 = self.cards.iter().map(|card| card.load).sum();
        if self.own_index == 0 || load < LOAD_PER_HOME_MIN * self.cards.len() as u64 {
            return present as u16;
        }
        let wanted = self.share_before(self.own_index);
        let own_share = self.share_before(self.own_index + 1) - wanted;
        let mut loads_before = vec![0.0];
        for slot_load in self.loads() {
            loads_before.push(loads_before[loads_before.len() - 1] + slot_load);
        }
        let error = |start: usize| (loads_before[start] / load as f64 - wanted).abs();
        let best = (0..HashSlot::COUNT).min_by(|&one, &other| error(one).total_cmp(&error(other)));
        best.filter(|&best| error(present) - error(best) > GAIN_MIN * own_share).unwrap_or(present) as u16
    }

    /// The load of each hash slot, as far as the cards tell.
    fn loads(&self) -> Vec<f64> {
        let mut loads = vec![0.0; HashSlot::COUNT];
        for card in &self.cards {
            for part in card.load_cuts.windows(2) {
                let Some(slots) = loads.get_mut(usize::from(part[0])..=usize::from(part[1])) else {
                    continue;
                };
                let each = card.load as f64 / (LOAD_PARTS * slots.len()) as f64;
                slots.iter_mut().for_each(|load| *load += each);
            }
        }
        loads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cards(first_slots: &[u16]) -> Vec<Card> {
        let card = |(port, &first_slot)| Card { port, threads: 1, first_slot, ..Card::default() };
        (0..).zip(first_slots).map(card).collect()
    }

    fn map_of(cards: &[Card], own: usize) -> SlotMap {
        SlotMap::new(cards[own].clone(), cards.to_vec())
    }

    /// Gives each card its part of `loads`, and returns where each gateway would then begin.
    fn balance(cards: &mut [Card], loads: &[u64]) -> Vec<u16> {
        let runs: Vec<_> = map_of(cards, 0).gateways().map(|(_, run)| run).collect();
        for (card, run) in cards.iter_mut().zip(runs) {
            let own = |(slot, &load): (usize, &u64)| if run.contains(&slot) { load } else { 0 };
            card.describe_load(&Vec::from_iter(loads.iter().enumerate().map(own)));
        }
        (0..cards.len()).map(|own| map_of(cards, own).start_by_load()).collect()
    }

    #[test]
    fn every_hash_slot_has_one_gateway_whatever_the_cards_say() {
        let map = map_of(&cards(&[500, 9000, 100, 60_000]), 0);
        let runs: Vec<_> = map.gateways().map(|(_, run)| run).collect();
        assert_eq!(runs, [0..9000, 9000..9000, 9000..16_384, 16_384..16_384]);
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
        let mut cards = cards(&[0, 8192]);
        let first = map_of(&cards, 0).succeeding(&map_of(&cards[..1], 0));
        assert_eq!(ports_for(&first, [8191, 8192]), [None, None]);
        assert_eq!(ports_for(&agreed(&mut cards, &first), [8191, 8192]), [None, Some(1)]);
    }

    #[test]
    fn while_maps_differ_clients_are_treated_as_before() {
        let before = agreed(&mut cards(&[0, 8192]), &map_of(&cards(&[0]), 0));
        let mut joined = cards(&[0, 5461, 10_923]);
        let meanwhile = map_of(&joined, 0).succeeding(&before);
        assert_eq!(ports_for(&meanwhile, [6000, 12_000]), [None, Some(1)]);
        assert_eq!(ports_for(&agreed(&mut joined, &meanwhile), [6000, 12_000]), [Some(1), Some(2)]);
    }

    #[test]
    fn nobody_is_sent_to_a_gateway_that_has_died() {
        let mut cards = cards(&[0, 5461, 10_923]);
        let before = agreed(&mut cards, &map_of(&self::cards(&[0]), 0));
        cards.pop();
        assert_eq!(ports_for(&map_of(&cards, 0).succeeding(&before), [6000, 12_000]), [Some(1), None]);
    }

    #[test]
    fn a_gateway_that_is_cut_off_has_no_hash_slots_unless_all_are() {
        let runs = |partitions_out: [u32; 3]| {
            let mut cards = cards(&[0, 5000, 9000]);
            cards.iter_mut().zip(partitions_out).for_each(|(card, out)| card.partitions_out = out);
            Vec::from_iter(map_of(&cards, 0).gateways().map(|(_, run)| run))
        };
        assert_eq!(runs([1, 0, 0]), [0..0, 0..9000, 9000..16_384]);
        assert_eq!(runs([1, 2, 1]), [0..9000, 9000..9000, 9000..16_384]);
        assert_eq!(runs([0, 1, 1]), [0..16_384, 16_384..16_384, 16_384..16_384]);
        assert_eq!(runs([1, 1, 1]), runs([0, 0, 0]));
    }

    #[test]
    fn an_even_load_moves_no_boundary() {
        let starts = [0, 4096, 8192, 12_288];
        assert_eq!(balance(&mut cards(&starts), &[1000; HashSlot::COUNT]), starts);
    }

    #[test]
    fn the_gateway_of_a_hot_key_gives_up_other_hash_slots() {
        let mut loads = [1000; HashSlot::COUNT];
        loads[100] = 4_000_000;
        let starts = balance(&mut cards(&[0, 4096, 8192, 12_288]), &loads);
        assert!((900..1300).contains(&starts[1]) && (6000..6400).contains(&starts[2]), "{starts:?}");
    }
}
