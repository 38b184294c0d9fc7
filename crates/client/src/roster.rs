//! How gateways find each other. They never connect to one another, so they meet on the boxes.
//!
//! At each **beat** a gateway reads a table in the scratch space of the first few boxes that it reaches, and writes its
//! own **card** on all. A card that has stopped changing is a dead gateway's. Nothing here can make an answer wrong: the
//! roster only decides where clients are sent.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use fabric::{Flush, Time};
use futures::future::join_all;
use layout::{BoxId, Partition, Scratch};
use replica::{Era, Lease};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::server::Server;

/// How many tables a gateway reads.
const BOARDS: usize = 3;
/// A gateway counts as dead once its card has been the same for this many beats.
const BEATS_UNTIL_DEAD: u32 = 5;
/// A box is out of reach once it has kept a frame waiting for this many beats.
const BEATS_UNTIL_OUT: u32 = 3;

/// What a place in the table holds: the id of its writer, the number of the beat, and the card.
type Entry<C> = (u64, u64, C);

struct Peer<C> {
    beat: u64,
    /// `None` until the card has been seen to change.
    changed_at: Option<Time>,
    listed_at: Time,
    card: C,
}

/// One gateway's knowledge of the others. `C` is what their cards say.
pub struct Roster<C> {
    server: Server,
    /// New at each start.
    id: u64,
    beat: u64,
    /// This gateway's place in each box's table.
    places: BTreeMap<BoxId, usize>,
    peers: BTreeMap<u64, Peer<C>>,
}

impl<C: Serialize + DeserializeOwned> Roster<C> {
    /// How often [`Roster::beat`] should be called.
    pub const BEAT: Duration = Duration::from_millis(150);

    /// A roster that knows of nobody yet.
    pub fn new(server: Server) -> Roster<C> {
        let id = server.node().context.host.random();
        Roster { server, id, beat: 0, places: BTreeMap::new(), peers: BTreeMap::new() }
    }

    /// Whether a card fits its place, as each must.
    pub fn fits(card: &C) -> bool {
        layout::seal(&(u64::MAX, u64::MAX, card)).len() <= Scratch::CARD_BYTES
    }

    /// Shows `card` to the others, and returns the cards of those that live. `None` if no box has answered.
    pub async fn beat(&mut self, card: &C) -> Option<Vec<&C>> {
        let tables = self.read_tables().await;
        let now = self.server.node().context.host.now();
        let is_recent = |time: Time| now - time < Self::BEAT * BEATS_UNTIL_DEAD;
        if tables.is_empty() {
            return None;
        }
        self.beat += 1;
        let mut chosen = BTreeMap::new();
        for (lease, table) in tables {
            let writers: Vec<Option<u64>> = table.iter().map(|entry| Some(entry.as_ref()?.0)).collect();
            table.into_iter().flatten().for_each(|entry| self.note(entry, now));
            let is_alive =
                |id| self.peers.get(&id).is_some_and(|peer| peer.changed_at.is_some_and(is_recent));
            if let Some(place) = self.choose_place(lease.box_id, &writers, is_alive) {
                self.places.insert(lease.box_id, place);
                chosen.insert(lease.box_id, place);
            }
        }
        self.show(card, &chosen);
        self.peers.retain(|_, peer| is_recent(peer.listed_at));
        let living = self.peers.values().filter(|peer| peer.changed_at.is_some_and(is_recent));
        Some(living.map(|peer| &peer.card).collect())
    }

    /// Writes the card in its `chosen` places, and unasked in the first of those on the other boxes. A gateway that is cut
    /// off from the first few boxes reads later ones, and would otherwise take all others for dead.
    fn show(&self, card: &C, chosen: &BTreeMap<BoxId, usize>) {
        let entry = layout::seal(&(self.id, self.beat, card));
        assert!(entry.len() <= Scratch::CARD_BYTES, "a card fits its place");
        for lease in self.server.node().era().leases() {
            let scratch = Scratch::of(lease.link.greeting());
            let place = chosen.get(&lease.box_id).or(chosen.values().next().filter(|_| lease.is_prompt()));
            if let Some(place) = place.and_then(|place| place.checked_rem(scratch.cards)) {
                lease.link.write(scratch.card(place), &entry, Flush::No);
            }
        }
    }

    /// How many partitions this server cannot serve, as it reaches too few of their boxes or of those boxes' witnesses.
    pub fn partitions_out_of_reach(&self) -> u32 {
        let era = self.server.node().era();
        era.map.partitions.iter().filter(|it| is_out_of_reach(&era, it)).count() as u32
    }

    /// The tables of those of the first few boxes that answer within a beat.
    async fn read_tables(&self) -> Vec<(Rc<Lease>, Vec<Option<Entry<C>>>)> {
        let node = self.server.node();
        let boards: Vec<_> =
            node.era().leases().filter(|lease| lease.is_prompt()).take(BOARDS).cloned().collect();
        let tables = RefCell::new(Vec::new());
        let read = async |lease: Rc<Lease>| {
            let scratch = Scratch::of(lease.link.greeting());
            let ticket = lease.link.read(scratch.card(0), scratch.cards * Scratch::CARD_BYTES, Flush::No);
            if let Ok(bytes) = ticket.await {
                tables
                    .borrow_mut()
                    .push((lease, bytes.chunks(Scratch::CARD_BYTES).map(layout::unseal).collect()));
            }
        };
        node.context.host.timeout(Self::BEAT, join_all(boards.into_iter().map(read))).await;
        tables.into_inner()
    }

    fn note(&mut self, (id, beat, card): Entry<C>, now: Time) {
        if id == self.id {
            return;
        }
        match self.peers.get_mut(&id) {
            None => drop(self.peers.insert(id, Peer { beat, changed_at: None, listed_at: now, card })),
            Some(peer) if beat > peer.beat => {
                *peer = Peer { beat, changed_at: Some(now), listed_at: now, card }
            }
            Some(peer) => peer.listed_at = now,
        }
    }

    /// Keeps its place unless somebody has written there. Two that take one place both notice, and draw again.
    fn choose_place(
        &self,
        box_id: BoxId,
        writers: &[Option<u64>],
        is_alive: impl Fn(u64) -> bool,
    ) -> Option<usize> {
        let own = self.places.get(&box_id).copied();
        own.filter(|&place| writers.get(place) == Some(&Some(self.id))).or_else(|| {
            let start = self.server.node().context.host.random() as usize % writers.len().max(1);
            let mut places = (start..writers.len()).chain(0..start);
            let empty = places.clone().find(|&place| writers[place].is_none());
            empty.or_else(|| places.find(|&place| !writers[place].is_some_and(&is_alive)))
        })
    }
}

impl Server {
    /// Whether it can serve some keys, and not others.
    #[doc(hidden)]
    pub fn is_partly_out_of_reach(&self) -> bool {
        let era = self.node().era();
        let count = era.map.partitions.iter().filter(|it| is_out_of_reach(&era, it)).count();
        (1..era.map.partitions.len()).contains(&count)
    }

    /// Whether a call on `key` would only wait, as far as is known.
    #[doc(hidden)]
    pub fn is_out_of_reach(&self, key: &[u8]) -> bool {
        let era = self.node().era();
        is_out_of_reach(&era, era.map.partition(era.map.locate(key).0.partition))
    }
}

fn is_out_of_reach(era: &Era, partition: &Partition) -> bool {
    let is_reached = |box_id: BoxId| {
        era.lease(box_id).is_some_and(|lease| {
            lease.link.broken().is_none()
                && lease.lateness().is_none_or(|late| late < Roster::<()>::BEAT * BEATS_UNTIL_OUT)
        })
    };
    !partition.serves(partition.on(is_reached), era.unchecked_boxes())
}
