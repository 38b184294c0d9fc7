//! Redis Cluster's protocol, by which clients send each key to the gateway that is its home.
//!
//! Gateways hold no data, so a hash slot moves from one to another at no cost, and nobody has to agree on anything.
//! Each gateway shows the others a [`Card`]. From the cards each makes a [`SlotMap`] for its clients. A gateway goes on
//! serving a hash slot until its new home has the same map. Hash slots move only when gateways come or go, since some
//! clients fail calls that meet a move.

mod known_map;
mod listing;
mod origins;
mod slot_map;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use client::internal::{Roster, Share};
use client::{Error, HashSlot};
use fabric::{Host, Time};

pub use self::known_map::KnownMap;
use self::listing::Overlap;
use self::origins::{NEWS_BEATS, Origins, origin_of};
pub use self::slot_map::{Card, SlotMap};
use crate::resp::reply::{Cause, Reply};

/// A connection keeps its map this long, so that threads do not meet at the lock for every command.
const MAP_AGE_MAX: Duration = Duration::from_millis(20);
/// The same for one that is never between pipelines, as when many callers share it.
const BUSY_MAP_AGE_MAX: Duration = Duration::from_millis(250);
/// It has to fit on a card.
pub const HOST_BYTES_MAX: usize = 100;
/// A pool has no more gateways at one time.
const LAST_KNOWN_MAX: usize = 128;
/// A gateway says that partitions are out once they have been for this many beats. A new lease takes less.
const BEATS_UNTIL_SAID: u32 = 3;
/// A gateway that is cut off tells clients so after this many beats more. By then the others have read its card, or
/// missed it. Until then they would not list its keys.
const BEATS_UNTIL_TOLD: u32 = 5;

pub const CLUSTER_DOWN: Reply = Reply::refused(
    Cause::ClusterDown,
    "this gateway is cut off from the key's boxes; nothing was changed, try another",
);

pub struct Cluster {
    state: Mutex<State>,
}

struct State {
    map: Arc<SlotMap>,
    /// The same, except just after this gateway has been cut off.
    map_for_clients: Arc<SlotMap>,
    beats_cut_off: u32,
    overlap: Overlap,
    origins: Origins,
}

impl State {
    fn follow(&mut self, map: Arc<SlotMap>) {
        self.overlap.follow(&self.map, &map);
        self.origins.follow(&self.map, &map);
        self.beats_cut_off = if map.is_cut_off(map.own()) { self.beats_cut_off.saturating_add(1) } else { 0 };
        if !(1..=BEATS_UNTIL_TOLD).contains(&self.beats_cut_off) {
            self.map_for_clients = map.clone();
        }
        self.map = map;
    }

    fn show(&mut self, card: &mut Card) {
        self.overlap.show(card);
        self.origins.show(card, &self.map);
    }
}

impl Cluster {
    /// Until it has found the others, a gateway has every hash slot.
    pub fn new(host: String, port: u16, threads: u16) -> Cluster {
        let map = Arc::new(SlotMap::new(Card { host, port, threads, ..Card::default() }, []));
        let (overlap, origins) = Default::default();
        let state = State { map_for_clients: map.clone(), map, beats_cut_off: 0, overlap, origins };
        Cluster { state: Mutex::new(state) }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("not poisoned")
    }

    pub fn map(&self) -> Arc<SlotMap> {
        self.state().map.clone()
    }

    /// The map to tell the client at `peer` of.
    pub fn map_for_client(&self, peer: &str) -> Arc<SlotMap> {
        let State { map_for_clients, overlap, origins, .. } = &mut *self.state();
        overlap.note_client();
        origins.tell(origin_of(peer, map_for_clients.own()), map_for_clients);
        map_for_clients.clone()
    }

    /// The same for a question that programs ask too. Their library may then keep its old map.
    pub fn map_for_program(&self, peer: &str) -> Arc<SlotMap> {
        let State { map, map_for_clients, overlap, origins, .. } = &mut *self.state();
        overlap.note_client();
        if Arc::ptr_eq(map, map_for_clients) {
            origins.show_in_passing(origin_of(peer, map.own()), map);
        }
        map_for_clients.clone()
    }

    /// What the client of a new connection from `peer` is taken to know.
    pub fn map_known_at(&self, peer: &str) -> KnownMap {
        let State { map, origins, .. } = &mut *self.state();
        let mut known = KnownMap::new(map);
        known.suspicion = origins.suspect(origin_of(peer, map.own()), map);
        known
    }

    /// Whether a client that has fetched the map gets this gateway's share.
    pub fn lists_shares(&self) -> bool {
        let state = self.state();
        state.overlap.is_over(&state.map)
    }

    /// What a listing is of that begins at this moment. See [`listing`].
    pub async fn share_to_list(&self, host: &(dyn Host + 'static), known: &KnownMap) -> Share {
        for _ in 0..=NEWS_BEATS {
            if known.suspicion.as_ref().is_some_and(|it| self.state().origins.may_lift(it)) {
                host.sleep(Roster::<Card>::BEAT).await;
            }
        }
        let State { map, overlap, .. } = &mut *self.state();
        overlap.note_client();
        if overlap.is_over(map) && known.is(map) { map.own_share() } else { Share::ALL }
    }

    /// A scan of `share` goes on.
    pub fn note_page(&self, share: Share) {
        let State { map, overlap, .. } = &mut *self.state();
        overlap.note_page(map, share);
    }
}

/// A gateway's part in the cluster, from one beat of the roster to the next.
pub struct Member<'a> {
    cluster: &'a Cluster,
    card: Card,
    beats_out: u32,
    /// The last card of each other gateway that it has not seen to be dead.
    last_known: Vec<Card>,
}

impl Member<'_> {
    pub fn new(cluster: &Cluster) -> Member<'_> {
        Member { cluster, card: cluster.map().own().clone(), beats_out: 0, last_known: Vec::new() }
    }

    pub fn next_card(&mut self, partitions_out: u32) -> Card {
        self.beats_out = if partitions_out > 0 { BEATS_UNTIL_SAID.min(self.beats_out + 1) } else { 0 };
        self.card.partitions_out = if self.beats_out == BEATS_UNTIL_SAID { partitions_out } else { 0 };
        self.cluster.state().show(&mut self.card);
        self.card.clone()
    }

    /// Makes a map of the cards of the `others`, if any box has shown them.
    ///
    /// Unless its beat [`meets_all`](Roster::meets_all), it cannot tell the dead from those beyond a cut. If it serves no key
    /// either, its clients can do no worse with those.
    pub fn follow(&mut self, others: Option<Vec<Card>>, meets_all: bool, serves_some: bool) {
        let Member { cluster, card, last_known, .. } = self;
        let is_blind = others.is_none();
        if is_blind && card.partitions_out == 0 {
            return;
        }
        let mut others = others.unwrap_or_default();
        last_known.retain(|old| !meets_all && others.iter().all(|it| it.address() != old.address()));
        last_known.splice(..0, others.iter().cloned());
        last_known.truncate(LAST_KNOWN_MAX);
        if is_blind || !serves_some {
            others.clone_from(last_known);
        }
        let map = SlotMap::new(card.clone(), others).succeeding(&cluster.map());
        if std::mem::replace(&mut card.map_digest, map.digest()) != map.digest() {
            tracing::info!(gateways = map.gateways().len(), "the cluster has changed");
        }
        cluster.state().follow(Arc::new(map));
    }
}

/// Decides which of one connection's commands belong to another gateway.
#[derive(Default)]
pub struct Redirector {
    /// `None` unless this gateway is in a cluster.
    map: Option<Arc<SlotMap>>,
    map_taken_at: Time,
    /// The client has sent READONLY. It may then read any key here.
    reads_anything: bool,
    /// A transaction is served where it has begun, whatever its keys. MOVED would only make it fail.
    is_watching: bool,
    is_queueing: bool,
}

impl Redirector {
    /// It would rather do so between pipelines. If one command of a pipeline were sent away and a later one on the same key
    /// were served, they would take effect in the wrong order.
    pub fn follow(&mut self, cluster: &Cluster, now: Time, is_between_pipelines: bool) {
        let age_max = if is_between_pipelines { MAP_AGE_MAX } else { BUSY_MAP_AGE_MAX };
        if self.map.is_none() || now > self.map_taken_at + age_max {
            (self.map, self.map_taken_at) = (Some(cluster.map()), now);
        }
    }

    /// Gives the refusal of a gateway that is cut off the word on which cluster clients fetch a new map.
    #[inline]
    pub fn reword(&self, reply: Reply) -> Reply {
        let is_cut_off = self.map.as_ref().is_some_and(|map| map.is_cut_off(map.own()));
        let has_never_joined = self.map.is_some() && reply == Reply::NOT_CONNECTED;
        if has_never_joined || (is_cut_off && reply == Reply::from(Error::Unavailable)) {
            CLUSTER_DOWN
        } else {
            reply
        }
    }

    /// Follows the commands that name no keys, as they arrive.
    pub fn note(&mut self, command: &str) {
        match command {
            "readonly" | "readwrite" => self.reads_anything = command == "readonly",
            "watch" | "unwatch" => self.is_watching = command == "watch",
            "multi" => self.is_queueing = true,
            "exec" | "discard" => (self.is_watching, self.is_queueing) = (false, false),
            "reset" => (self.reads_anything, self.is_watching, self.is_queueing) = (false, false, false),
            _ => {}
        }
    }

    /// The error that sends a command on `keys` elsewhere. One that spans hash slots is served here.
    pub fn redirect<'a>(
        &self,
        mut keys: impl Iterator<Item = &'a [u8]>,
        writes: bool,
        known: &mut KnownMap,
    ) -> Option<String> {
        let stays = self.is_watching || self.is_queueing || self.reads_anything && !writes;
        let map = self.map.as_ref().filter(|_| !stays)?;
        let slot = HashSlot::of(keys.next()?);
        known.note_call(map, slot);
        let home = map.redirect(slot).filter(|_| keys.all(|key| HashSlot::of(key) == slot))?;
        Some(format!("MOVED {} {}:{}", slot.0, home.host, home.port))
    }
}
