//! Which clients' addresses may hold an old list of gateways.
//!
//! A new connection shows nothing of its client's past, but for the address that it comes from: its **origin**. If that
//! took a map before some gateway joined, a program there may still go by it. Such a connection counts as informed only if
//! its origin fetched the present map shortly before. It may have asked any gateway, so they pass that on by their cards.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::{Arc, OnceLock};

use foldhash::fast::FixedState;

use super::listing::OVERLAP_BEATS;
use super::slot_map::{Card, Origin, SlotMap};

/// A card names an origin for this many beats. By then the others have read it.
pub const NEWS_BEATS: u32 = 4;
/// They have to fit on a card.
const NEWS_MAX: usize = 16;

/// `peer` is an address and a port.
pub fn origin_of(peer: &str) -> Origin {
    FixedState::default().hash_one(peer.rsplit_once(':').map_or(peer, |(host, _)| host)) as Origin
}

/// Counted from the gateway's start.
type Beat = u64;

#[derive(Clone, Copy)]
struct Fetch {
    at: Beat,
    /// See [`SlotMap::joins`].
    joins: u64,
}

struct Past {
    first_map: Arc<SlotMap>,
    last: Fetch,
    next: Arc<OnceLock<Fetch>>,
}

#[derive(Default)]
pub struct Origins {
    beat: Beat,
    pasts: BTreeMap<Origin, Past>,
    /// Those that have fetched a map here, oldest first, and on how many cards each has been.
    news: Vec<(Origin, u32)>,
}

/// Why a new connection is not taken to know the present map.
pub struct Suspicion {
    /// The oldest that its client may have.
    pub map: Arc<SlotMap>,
    opened: Fetch,
    next: Arc<OnceLock<Fetch>>,
}

impl Suspicion {
    /// Whether news has come of a fetch at about the time that the connection was opened.
    pub fn is_lifted(&self) -> bool {
        self.next.get().is_some_and(|next| next.joins == self.opened.joins && self.is_open_at(next.at))
    }

    fn is_open_at(&self, beat: Beat) -> bool {
        beat <= self.opened.at + Beat::from(NEWS_BEATS)
    }
}

impl Origins {
    /// This gateway tells `origin` of `map`.
    pub fn tell(&mut self, origin: Origin, map: &Arc<SlotMap>) {
        self.note_fetch(origin, map);
        self.news.retain(|&(other, _)| other != origin);
        self.news.push((origin, 0));
    }

    /// The same, but its client may only pass the reply on, and keep an older map.
    pub fn show_in_passing(&mut self, origin: Origin, map: &Arc<SlotMap>) {
        if !self.pasts.contains_key(&origin) {
            self.note_fetch(origin, map);
        }
    }

    fn note_fetch(&mut self, origin: Origin, map: &Arc<SlotMap>) {
        let last = Fetch { at: self.beat, joins: map.joins() };
        let begin = || Past { first_map: map.clone(), last, next: Arc::default() };
        let past = self.pasts.entry(origin).or_insert_with(begin);
        past.last = last;
        _ = std::mem::take(&mut past.next).set(last);
    }

    /// Call it at each beat.
    pub fn follow(&mut self, before: &SlotMap, map: &Arc<SlotMap>) {
        self.beat += 1;
        if map.digest() != before.digest() {
            self.news.clear();
        }
        let agreeing = map.others().filter(|card| card.map_digest == map.digest());
        agreeing.flat_map(|card| &card.told).for_each(|&origin| self.note_fetch(origin, map));
    }

    pub fn show(&mut self, card: &mut Card) {
        card.told.clear();
        for (origin, cards) in self.news.iter_mut().take(NEWS_MAX) {
            card.told.push(*origin);
            *cards += 1;
        }
        self.news.retain(|&(_, cards)| cards < NEWS_BEATS);
    }

    /// For a connection that is opened under `map`.
    pub fn suspect(&self, origin: Origin, map: &SlotMap) -> Option<Suspicion> {
        let Past { first_map, last, next } = self.pasts.get(&origin)?;
        let opened = Fetch { at: self.beat, joins: map.joins() };
        let has_just_fetched = last.joins == opened.joins && opened.at <= last.at + Beat::from(OVERLAP_BEATS);
        let is_suspect = first_map.joins() != opened.joins && !has_just_fetched;
        is_suspect.then(|| Suspicion { map: first_map.clone(), opened, next: next.clone() })
    }

    /// Whether the news that would lift it may still be on its way.
    pub fn may_lift(&self, suspicion: &Suspicion) -> bool {
        suspicion.next.get().is_none() && suspicion.is_open_at(self.beat)
    }
}
