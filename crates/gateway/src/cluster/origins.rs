//! Which clients' addresses may hold an old list of gateways.
//!
//! A new connection shows nothing of its client's past, but for the address that it comes from: its **origin**. If the
//! last map that was fetched from there lacks a gateway, the connection does not count as informed. A client may ask any
//! gateway for the map, so they pass each fetch on by their cards.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::{Arc, OnceLock};

use foldhash::fast::FixedState;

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
    digest: u64,
}

struct Past {
    map: Arc<SlotMap>,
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
        self.next.get().is_some_and(|next| next.digest == self.opened.digest && self.is_open_at(next.at))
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
        if let Some(past) = self.pasts.insert(origin, Past { map: map.clone(), next: Arc::default() }) {
            _ = past.next.set(Fetch { at: self.beat, digest: map.digest() });
        }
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
        let Past { map: last, next } = self.pasts.get(&origin)?;
        let opened = Fetch { at: self.beat, digest: map.digest() };
        let lacks_one = last.digest() != map.digest()
            && map.gateways().any(|(card, run)| !run.is_empty() && !last.lists(card));
        lacks_one.then(|| Suspicion { map: last.clone(), opened, next: next.clone() })
    }

    /// Whether the news that would lift it may still be on its way.
    pub fn may_lift(&self, suspicion: &Suspicion) -> bool {
        suspicion.next.get().is_none() && suspicion.is_open_at(self.beat)
    }
}
