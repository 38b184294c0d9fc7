//! How gateways find each other. They are told only of the boxes, so they meet there.
//!
//! At each **beat** a gateway writes its **card** in the scratch space of a few boxes, and a word beside it, its
//! **pulse**. It reads all pulses, and only those cards that have changed. A pulse that stands still is a dead gateway's.
//! No key's value depends on it: the roster decides where clients are sent, and which gateways link to each other.
//!
//! Those boxes are the **panel**, and others in place of any that are out of reach. Two gateways that each reach most of
//! the panel share a box, and so see each other.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use fabric::{Flush, Time};
use futures::FutureExt;
use futures::future::join_all;
use layout::{BoxId, Map, Scratch};
use replica::Lease;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::api::server::Server;
use crate::reach::{BEAT, is_in_reach, is_out_of_reach};

/// How many boxes carry the cards, and the size of the panel.
const BOARDS: usize = 7;
/// A gateway counts as dead once its pulse has been the same for this many beats, by their count and by the clock.
const BEATS_UNTIL_DEAD: u32 = 5;
/// Where no place is empty, a newcomer takes one whose pulse has stood still for this many beats.
const BEATS_UNTIL_VACANT: u32 = 3;

/// `id 40 | edition 8 | beat 16`. The last two wrap around, so a pulse is compared only with the last in its own place.
#[derive(Clone, Copy)]
struct Pulse {
    /// New at each start, and 0 in an empty place.
    id: u64,
    /// It changes with the card.
    edition: u8,
    /// It starts at 0, so it tells a newcomer's age.
    beat: u16,
}

impl Pulse {
    fn to_word(self) -> u64 {
        self.id << 24 | u64::from(self.edition) << 16 | u64::from(self.beat)
    }

    fn from_word(word: u64) -> Pulse {
        Pulse { id: word >> 24, edition: (word >> 16) as u8, beat: word as u16 }
    }
}

/// The id and the edition of a pulse, and its card.
type Entry<C> = (u64, u8, C);

struct Peer<C> {
    met_at: Time,
    /// `None` until the pulse has been seen to change.
    changed_at: Option<Time>,
    /// This gateway's own beats since then.
    beats_unchanged: u32,
    /// The count that its pulse has last changed to.
    beat: u16,
    listed_at: Time,
    /// The last that has been read, with its edition.
    card: Option<(u8, C)>,
    /// The edition that its pulse has shown since, until a card has been read.
    unread: Option<u8>,
    asked_at: Option<Time>,
}

impl<C> Peer<C> {
    fn is_alive(&self, now: Time) -> bool {
        self.changed_at
            .is_some_and(|at| now - at < BEAT * BEATS_UNTIL_DEAD || self.beats_unchanged < BEATS_UNTIL_DEAD)
    }
}

/// All boxes, in the order in which gateways use them.
struct Boards {
    order: Vec<BoxId>,
    panel_size: usize,
}

impl Boards {
    /// Voters come first, as a box that is dead for good loses its vote. Racks take turns.
    fn of(map: &Map) -> Boards {
        let (voters, mut counts, mut order) = (map.voters.all(), BTreeMap::new(), Vec::new());
        for (box_id, member) in map.members() {
            let is_spare = !voters.contains(box_id);
            let turn = counts.entry((is_spare, &member.rack)).and_modify(|count| *count += 1).or_insert(0);
            order.push((is_spare, *turn, box_id));
        }
        order.sort_unstable();
        Boards { order: order.into_iter().map(|it| it.2).collect(), panel_size: voters.len().min(BOARDS) }
    }

    fn is_most_of_panel<'a>(&self, leases: impl Iterator<Item = &'a Rc<Lease>>) -> bool {
        let panel = &self.order[..self.panel_size];
        leases.filter(|lease| panel.contains(&lease.box_id)).count() * 2 > panel.len()
    }
}

/// One gateway's knowledge of the others. `C` is what their cards say.
pub struct Roster<C> {
    server: Server,
    own: Pulse,
    beaten_at: Time,
    shown: Option<C>,
    /// This gateway's place in each box's table.
    places: BTreeMap<BoxId, usize>,
    beats_without_place: u32,
    has_read_most: bool,
    has_stood_still: Option<bool>,
    /// When it last found its own pulse gone from a box.
    displaced_at: Time,
    /// As each box has last shown them, and when.
    pulses: BTreeMap<BoxId, (Time, Vec<Pulse>)>,
    peers: BTreeMap<u64, Peer<C>>,
}

impl<C: Clone + PartialEq + Serialize + DeserializeOwned> Roster<C> {
    /// How often [`Roster::beat`] should be called.
    pub const BEAT: Duration = BEAT;

    /// A roster that knows of nobody yet.
    pub fn new(server: Server) -> Roster<C> {
        let own = Pulse { beat: 0, ..Pulse::from_word(server.node().context.host.random() | 1 << 63) };
        let (places, pulses, peers) = Default::default();
        Roster {
            server,
            own,
            beaten_at: Time::ZERO,
            shown: None,
            places,
            beats_without_place: 0,
            has_read_most: false,
            has_stood_still: None,
            displaced_at: Time::ZERO,
            pulses,
            peers,
        }
    }

    /// Whether a card fits its place, as each must.
    pub fn fits(card: &C) -> bool {
        layout::seal(&(u64::MAX, u8::MAX, card)).len() <= Scratch::CARD_BYTES
    }

    /// Shows `card` to the others, and returns the cards of those that live. `None` if no box has answered.
    pub async fn beat(&mut self, card: &C) -> Option<Vec<&C>> {
        let boards = Boards::of(&self.server.node().era().map);
        let mut tables = self.read_pulses(&boards).await;
        self.has_read_most = boards.is_most_of_panel(tables.iter().map(|(lease, _)| lease));
        self.has_stood_still = self.judge_pace(&boards, &tables);
        let now = self.server.node().context.host.now();
        if tables.is_empty() {
            return None;
        }
        self.own.beat = self.own.beat.wrapping_add(1);
        if self.shown.replace(card.clone()).as_ref() != Some(card) {
            self.own.edition = self.own.edition.wrapping_add(1);
        }
        self.beats_without_place = self.beats_without_place.saturating_add(1);
        // What has changed on a box that was not read for a while may have done so long ago.
        self.pulses
            .retain(|_, (read_at, _)| Self::is_recent(Some(*read_at), now) || *read_at == self.beaten_at);
        self.beaten_at = now;
        self.peers
            .values_mut()
            .for_each(|peer| peer.beats_unchanged = peer.beats_unchanged.saturating_add(1));
        let mut asked = Vec::new();
        for (lease, pulses) in &tables {
            let scratch = Scratch::of(lease.link.greeting());
            let (_, before) = self.pulses.insert(lease.box_id, (now, pulses.clone())).unwrap_or_default();
            for (place, &pulse) in pulses.iter().enumerate() {
                if self.note(before.get(place), pulse, now) {
                    asked.push(lease.link.read(scratch.card(place), Scratch::CARD_BYTES, Flush::No));
                }
            }
        }
        // One that has no place on the first box takes none on the others, so that all list the same gateways.
        tables.sort_by_key(|(lease, _)| lease.box_id);
        let mut chosen = BTreeMap::new();
        for (lease, pulses) in tables {
            let Some(place) = self.choose_place(lease.box_id, &pulses, now) else { break };
            if self
                .places
                .insert(lease.box_id, place)
                .is_some_and(|own| pulses.get(own).is_none_or(|it| it.id != self.own.id))
            {
                self.displaced_at = now;
            }
            self.beats_without_place = 0;
            chosen.insert(lease.box_id, place);
        }
        self.show(card, &chosen);
        let cards = self.within_a_beat(asked).await;
        for (id, edition, card) in cards.iter().flatten().filter_map(|it| layout::unseal::<Entry<C>>(it)) {
            self.peers.entry(id).and_modify(|peer| (peer.card, peer.unread) = (Some((edition, card)), None));
        }
        self.peers.retain(|_, peer| Self::is_recent(Some(peer.listed_at), now));
        let living = self.peers.values().filter(|peer| peer.is_alive(now));
        Some(living.filter_map(|peer| Some(&peer.card.as_ref()?.1)).collect())
    }

    /// Reads the pulses between two beats, only to find out whether this gateway [has stood still](Roster::has_stood_still).
    pub async fn glance(&mut self) {
        let boards = Boards::of(&self.server.node().era().map);
        let tables = self.read_pulses(&boards).await;
        self.has_stood_still = self.judge_pace(&boards, &tables);
    }

    /// Whether its last beat or glance has found that another gateway may have taken this one for dead since the beat before.
    /// That goes by no clock. `None` if too few boxes have answered.
    pub fn has_stood_still(&self) -> Option<bool> {
        self.has_stood_still
    }

    fn judge_pace(&self, boards: &Boards, tables: &[(Rc<Lease>, Vec<Pulse>)]) -> Option<bool> {
        let has_leapt = |(before, pulse): (&Pulse, &Pulse)| {
            let known = self.peers.get(&pulse.id).map_or(0, |peer| peer.beat);
            // One box may be a few beats behind another.
            let leaps = BEATS_UNTIL_DEAD..=u32::from(u16::MAX) - BEATS_UNTIL_DEAD;
            ![0, self.own.id].contains(&pulse.id)
                && before.to_word() != pulse.to_word()
                && leaps.contains(&pulse.beat.wrapping_sub(known).into())
        };
        let has_stood_still = tables.iter().any(|(lease, pulses)| {
            self.pulses.get(&lease.box_id).is_some_and(|(_, before)| before.iter().zip(pulses).any(has_leapt))
        });
        (has_stood_still || boards.is_most_of_panel(tables.iter().map(|(lease, _)| lease)))
            .then_some(has_stood_still)
    }

    /// Writes the card in its `chosen` places, and unasked on the other boxes. A gateway that is cut off from the panel
    /// reads those, and would otherwise take all others for dead.
    fn show(&self, card: &C, chosen: &BTreeMap<BoxId, usize>) {
        let entry = layout::seal(&(self.own.id, self.own.edition, card));
        assert!(entry.len() <= Scratch::CARD_BYTES, "a card fits its place");
        for lease in self.server.node().era().leases() {
            let scratch = Scratch::of(lease.link.greeting());
            let unasked = chosen.values().next().map(|first| self.places.get(&lease.box_id).unwrap_or(first));
            let place = chosen.get(&lease.box_id).or(unasked.filter(|_| lease.is_prompt()));
            if let Some(place) = place.and_then(|place| place.checked_rem(scratch.cards)) {
                lease.link.write(scratch.card(place), &entry, Flush::No);
                lease.link.write(scratch.pulse(place), &self.own.to_word().to_le_bytes(), Flush::No);
            }
        }
    }

    fn is_recent(time: Option<Time>, now: Time) -> bool {
        time.is_some_and(|time| now - time < Self::BEAT * BEATS_UNTIL_DEAD)
    }

    /// Whether living gateways have every place, so that none of them knows of this one.
    pub fn is_shut_out(&self) -> bool {
        self.beats_without_place > 2 * BEATS_UNTIL_DEAD
    }

    /// When it last found that a gateway may have come and gone unseen. That leaves a pulse which never beats, unless the
    /// box has forgotten all pulses since.
    pub fn stranger_traced_at(&self) -> Time {
        let strangers = self.peers.values().filter(|peer| peer.card.is_none());
        strangers.map(|peer| peer.met_at).fold(self.displaced_at, Time::max)
    }

    /// Whether its last beat has shared a box with those of all other gateways for which this holds, and has given their
    /// cards as they are now.
    pub fn meets_all(&self) -> bool {
        let is_outdated = |peer: &Peer<C>| peer.unread.is_some() && peer.is_alive(self.beaten_at);
        self.has_read_most && !self.is_shut_out() && !self.peers.values().any(is_outdated)
    }

    /// The outputs of those that end in time, the quickest first.
    async fn within_a_beat<T>(&self, reads: impl IntoIterator<Item: Future<Output = T>>) -> Vec<T> {
        let outputs = RefCell::new(Vec::new());
        let reads = reads.into_iter().map(|read| read.map(|output| outputs.borrow_mut().push(output)));
        self.server.node().context.host.timeout(Self::BEAT, join_all(reads)).await;
        outputs.into_inner()
    }

    /// Those on each of the first few boxes. Late ones are asked only if they are needed.
    async fn read_pulses(&self, all: &Boards) -> Vec<(Rc<Lease>, Vec<Pulse>)> {
        let first = |is_fit: fn(&Lease) -> bool| {
            let era = self.server.node().era();
            let leases = all.order.iter().filter_map(|&id| era.leases().find(|lease| lease.box_id == id));
            Vec::from_iter(leases.filter(|lease| is_fit(lease)).take(BOARDS).cloned())
        };
        let mut boards = first(Lease::is_prompt);
        if !all.is_most_of_panel(boards.iter()) {
            boards = first(is_in_reach);
        }
        let read = async |lease: Rc<Lease>| {
            let scratch = Scratch::of(lease.link.greeting());
            let bytes = lease.link.read(scratch.pulse(0), scratch.cards * 8, Flush::No).await.ok()?;
            Some((lease, layout::words(&bytes).map(Pulse::from_word).collect()))
        };
        self.within_a_beat(boards.into_iter().map(read)).await.into_iter().flatten().collect()
    }

    /// Returns whether its card is worth reading.
    fn note(&mut self, before: Option<&Pulse>, pulse: Pulse, now: Time) -> bool {
        if pulse.id == 0 || pulse.id == self.own.id {
            return false;
        }
        let new = Peer {
            met_at: now,
            changed_at: None,
            beats_unchanged: 0,
            beat: pulse.beat,
            listed_at: now,
            card: None,
            unread: None,
            asked_at: None,
        };
        let peer = self.peers.entry(pulse.id).or_insert(new);
        peer.listed_at = now;
        let has_beaten = before.is_some_and(|before| before.id == pulse.id && before.beat != pulse.beat);
        if before.is_some_and(|before| before.to_word() != pulse.to_word()) {
            peer.beat = pulse.beat;
        }
        if has_beaten && peer.changed_at.replace(now) != Some(now) {
            peer.beats_unchanged = 0;
            let is_known = peer.card.as_ref().is_some_and(|&(edition, _)| edition == pulse.edition);
            peer.unread = (!is_known).then_some(pulse.edition);
        }
        // Of the boxes that show it, only the quickest is asked. The pulse may never beat again.
        peer.unread == Some(pulse.edition) && peer.is_alive(now) && peer.asked_at.replace(now) != Some(now)
    }

    /// Keeps its place unless somebody has written there. Of two that take one place, one notices and draws again.
    fn choose_place(&self, box_id: BoxId, pulses: &[Pulse], now: Time) -> Option<usize> {
        let is_vacant = |pulse: Pulse| {
            self.peers.get(&pulse.id).is_none_or(|peer| {
                !Self::is_recent(peer.changed_at, now) && now - peer.met_at >= Self::BEAT * BEATS_UNTIL_VACANT
            })
        };
        let own = self.places.get(&box_id).copied();
        own.filter(|&place| pulses.get(place).is_some_and(|it| it.id == self.own.id)).or_else(|| {
            let those = |is_free: &dyn Fn(Pulse) -> bool| {
                let places = Vec::from_iter((0..pulses.len()).filter(|&place| is_free(pulses[place])));
                Some(places[(self.server.node().context.host.random() as usize).checked_rem(places.len())?])
            };
            those(&|pulse| pulse.id == 0).or_else(|| those(&is_vacant))
        })
    }
}

impl Server {
    /// How many partitions it cannot serve, as it reaches too few of their boxes or of those boxes' witnesses.
    #[doc(hidden)]
    pub fn partitions_out_of_reach(&self) -> u32 {
        let era = self.node().era();
        era.map.partitions.iter().filter(|it| is_out_of_reach(&era, it)).count() as u32
    }

    /// Whether a call on `key` would only wait, as far as is known.
    #[doc(hidden)]
    pub fn is_out_of_reach(&self, key: &[u8]) -> bool {
        let era = self.node().era();
        is_out_of_reach(&era, era.map.partition(era.map.locate(key).0.partition))
    }
}
