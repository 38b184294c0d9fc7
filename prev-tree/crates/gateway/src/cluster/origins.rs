//! Which clients' addresses are known to have the present list of gateways.
//!
//! A new connection shows nothing of its client's past, but for the address that it comes from: its **origin**. It counts
//! as informed only if the last map that was fetched from there has every gateway. An origin of which a gateway knows no
//! fetch may have a list from before its start. A client may ask any gateway for the map, so they pass each fetch on by
//! their cards.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, OnceLock};

use foldhash::fast::FixedState;

use super::slot_map::{Card, Origin, SlotMap};

/// A card names an origin for at least this many beats. By then the others have read it, unless one has stalled.
pub const NEWS_BEATS: u32 = 4;
/// It does for this many if no other news waits. A gateway that stalls for longer is taken for dead.
const NEWS_BEATS_MAX: u32 = 16;
/// They have to fit on a card.
const NEWS_MAX: usize = 16;
/// To forget one only makes keys repeat for it.
const ORIGINS_MAX: usize = 1 << 16;

/// `peer` is an address and a port. A client on this gateway's machine may fetch the map over loopback. It then reaches the
/// gateways from the address on the `own` card, so the two are one origin.
pub fn origin_of(peer: &str, own: &Card) -> Origin {
    let ip = peer.parse::<SocketAddr>().ok().map(|peer| peer.ip().to_canonical());
    let own_ip = || own.host.parse().ok().filter(|own: &IpAddr| !own.is_loopback());
    let ip = ip.filter(IpAddr::is_loopback).and_then(|_| own_ip()).or(ip);
    FixedState::default().hash_one(ip) as Origin
}

/// Counted from the gateway's start.
type Beat = u64;

#[derive(Clone, Copy)]
struct Fetch {
    at: Beat,
    digest: u64,
}

#[derive(Default)]
struct Past {
    /// The last that it has fetched, as far as this gateway knows.
    map: Option<Arc<SlotMap>>,
    next: Arc<OnceLock<Fetch>>,
    /// The gateways that it has asked for the nodes, by their places in the present map.
    asked: BTreeSet<usize>,
}

/// An origin has asked this gateway for the map.
struct News {
    origin: Origin,
    /// Its client may only have passed the reply on, and kept an older map.
    is_in_passing: bool,
    /// On how many cards it has been that all others could take in.
    cards: u32,
}

#[derive(Default)]
pub struct Origins {
    beat: Beat,
    pasts: BTreeMap<Origin, Past>,
    /// Oldest first.
    news: Vec<News>,
}

/// Why a new connection is not taken to know the present map.
pub struct Suspicion {
    /// The oldest that its client may have. `None` if it may have any.
    pub map: Option<Arc<SlotMap>>,
    opened: Fetch,
    next: Arc<OnceLock<Fetch>>,
}

impl Suspicion {
    /// Whether news has come of a fetch at about the time that the connection was opened. The first news of an origin
    /// counts however late it comes, for it may have queued behind that of a whole fleet.
    pub fn is_lifted(&self) -> bool {
        let is_timely = |next: &Fetch| self.map.is_none() || self.is_open_at(next.at);
        self.next.get().is_some_and(|next| next.digest == self.opened.digest && is_timely(next))
    }

    fn is_open_at(&self, beat: Beat) -> bool {
        beat <= self.opened.at + Beat::from(NEWS_BEATS)
    }
}

impl Origins {
    /// This gateway tells `origin` of `map`.
    pub fn tell(&mut self, origin: Origin, map: &Arc<SlotMap>) {
        self.note_fetch(origin, map);
        self.add_news(origin, false);
    }

    /// The same, but its client may only pass the reply on. So this counts only once it has asked every gateway, as the
    /// libraries do that take their map this way.
    pub fn show_in_passing(&mut self, origin: Origin, map: &Arc<SlotMap>) {
        self.note_question(origin, map.own_index(), map);
        self.add_news(origin, true);
    }

    fn add_news(&mut self, origin: Origin, is_in_passing: bool) {
        // It keeps its place, or a client that asks all the time would never reach a crowded card.
        match self.news.iter_mut().find(|it| (it.origin, it.is_in_passing) == (origin, is_in_passing)) {
            Some(news) => news.cards = news.cards.min(NEWS_BEATS),
            None => self.news.push(News { origin, is_in_passing, cards: 0 }),
        }
    }

    fn past(&mut self, origin: Origin) -> &mut Past {
        if self.pasts.len() >= ORIGINS_MAX && !self.pasts.contains_key(&origin) {
            // Origins are hashes, so a neighbour is as good as one that is drawn at random.
            let neighbour = self.pasts.range(origin..).chain(&self.pasts).map(|(&it, _)| it).next();
            self.pasts.remove(&neighbour.expect("it is not empty"));
        }
        self.pasts.entry(origin).or_default()
    }

    fn note_fetch(&mut self, origin: Origin, map: &Arc<SlotMap>) {
        let fetch = Fetch { at: self.beat, digest: map.digest() };
        let past = std::mem::replace(self.past(origin), Past { map: Some(map.clone()), ..Past::default() });
        _ = past.next.set(fetch);
    }

    fn note_question(&mut self, origin: Origin, gateway: usize, map: &Arc<SlotMap>) {
        let asked = &mut self.past(origin).asked;
        asked.insert(gateway);
        if map.gateways().enumerate().all(|(index, (_, run))| run.is_empty() || asked.contains(&index)) {
            self.note_fetch(origin, map);
        }
    }

    /// Call it at each beat.
    pub fn follow(&mut self, before: &SlotMap, map: &Arc<SlotMap>) {
        self.beat += 1;
        if map.digest() != before.digest() {
            self.news.clear();
            self.pasts.values_mut().for_each(|past| past.asked.clear());
        }
        for (index, (card, _)) in map.gateways().enumerate() {
            if index != map.own_index() && card.map_digest == map.digest() {
                card.told.iter().for_each(|&origin| self.note_fetch(origin, map));
                card.shown.iter().for_each(|&origin| self.note_question(origin, index, map));
            }
        }
    }

    pub fn show(&mut self, card: &mut Card, map: &SlotMap) {
        (card.told, card.shown) = Default::default();
        let cards_max = if self.news.len() > NEWS_MAX { NEWS_BEATS } else { NEWS_BEATS_MAX };
        self.news.retain(|news| news.cards < cards_max);
        for news in self.news.iter_mut().take(NEWS_MAX) {
            if news.is_in_passing { &mut card.shown } else { &mut card.told }.push(news.origin);
            // A gateway with another map takes no notice.
            news.cards += u32::from(map.is_agreed());
        }
    }

    /// For a connection that is opened under `map`.
    pub fn suspect(&mut self, origin: Origin, map: &SlotMap) -> Option<Suspicion> {
        let opened = Fetch { at: self.beat, digest: map.digest() };
        let Past { map: last, next, .. } = self.past(origin);
        let lacks_one = match last {
            Some(last) => {
                last.digest() != map.digest()
                    && map.gateways().any(|(card, run)| !run.is_empty() && !last.lists(card))
            }
            None => map.gateways().len() > 1,
        };
        lacks_one.then(|| Suspicion { map: last.clone(), opened, next: next.clone() })
    }

    /// Whether the news that would lift it may still be on its way.
    pub fn may_lift(&self, suspicion: &Suspicion) -> bool {
        suspicion.next.get().is_none() && suspicion.is_open_at(self.beat)
    }
}

#[cfg(test)]
mod tests {
    use client::internal::Roster;

    use super::*;
    use crate::cluster::HOST_BYTES_MAX;

    fn map_of_two() -> Arc<SlotMap> {
        Arc::new(SlotMap::new(Card::default(), [Card { port: 1, ..Card::default() }]))
    }

    #[test]
    fn a_card_with_all_the_news_that_it_takes_fits_its_place() {
        let (mut origins, map) = (Origins::default(), map_of_two());
        (0..100).for_each(|index| origins.tell(Origin::MAX - index, &map));
        let mut card = Card {
            host: "x".repeat(HOST_BYTES_MAX),
            port: u16::MAX,
            threads: u16::MAX,
            map_digest: u64::MAX,
            partitions_out: u32::MAX,
            ..Card::default()
        };
        origins.show(&mut card, &map);
        assert_eq!(card.told.len(), NEWS_MAX);
        let contact = crate::pubsub::mesh::Contact {
            id: u64::MAX,
            address: Some((std::net::Ipv6Addr::LOCALHOST, u16::MAX).into()),
            events: (u64::MAX, crate::pubsub::events::Events(u16::MAX)),
            ..Default::default()
        };
        assert!(Roster::fits(&(contact, Some(card))));
    }

    #[test]
    fn a_machine_is_one_origin_however_it_reaches_a_gateway() {
        let origin = |peer, host: &str| origin_of(peer, &Card { host: host.into(), ..Card::default() });
        let machine = origin("10.0.0.1:5", "10.0.0.2");
        assert_eq!(origin("[::ffff:10.0.0.1]:6", "10.0.0.2"), machine);
        assert_eq!([origin("127.0.0.1:7", "10.0.0.1"), origin("[::1]:8", "10.0.0.1")], [machine; 2]);
        assert_ne!(origin("127.0.0.1:7", "10.0.0.2"), machine);
        assert_eq!(origin("127.0.0.1:7", "127.0.0.2"), origin("127.0.0.1:8", "127.0.0.3"));
    }

    #[test]
    fn an_origin_that_is_forgotten_is_suspected() {
        let (mut origins, map) = (Origins::default(), map_of_two());
        origins.tell(0, &map);
        assert!(origins.suspect(0, &map).is_none());
        (1..=ORIGINS_MAX as Origin).for_each(|origin| _ = origins.suspect(origin, &map));
        assert_eq!(origins.pasts.len(), ORIGINS_MAX);
        assert!(origins.suspect(0, &map).is_some());
    }
}
