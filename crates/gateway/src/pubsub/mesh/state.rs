//! What a gateway knows of the others, and what it does about their notes, links and cards. There is no I/O here.

mod losses;
mod trust;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use fabric::Time;
use serde::{Deserialize, Serialize};

use self::losses::Blanket;
pub use self::losses::Warnings;
use self::trust::{Edition, Trust};
use super::outbox::{Frame, Note, Outbox, Receipt};
use super::subscribers::Subscribers;
use super::topics::Topics;
use super::{PATIENCE, PATIENCE_BEATS};
use crate::pubsub::key_filter::KeyFilter;
use crate::pubsub::message::{Kind, Message};

/// After so many beats in a row a gateway has seen every card, and after a gap too.
const BEATS_TO_SEE: u32 = 3;
/// After so many the others have seen its own, and it has seen theirs as they were then.
const BEATS_TO_BE_SEEN: u32 = 5;
/// So many take longer than a follower stays sure after its last beat, with the time of that beat itself.
const BEATS_TO_OUTLAST: u32 = 7;
/// Keys beyond so many are only polled.
const AWAITED_KEYS_MAX: usize = 1 << 15;
/// A key stays awaited for at least so many beats, so that a worker's next wait costs no note.
const AWAITED_BEATS: u64 = 64;

/// What a gateway's card says of its links.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Contact {
    /// New at each start.
    pub id: u64,
    pub address: Option<SocketAddr>,
    /// That is also its clients' port.
    pub shares_port: bool,
    /// It has had a subscriber or a blocked client, and so links to all others.
    pub follows: bool,
    /// It has published, or is about to.
    pub has_published: bool,
    /// See [`event_setting`](super::event_setting).
    pub events: Edition,
}

/// A gateway that shows a card.
pub struct Peer {
    pub contact: Contact,
    /// Where cluster clients reach it. Behind address translation, so must its followers.
    pub advertised: Option<String>,
}

/// One of a gateway's links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// It has dialled the gateway with this id.
    ToSource(u64),
    /// It has been dialled. Such links are numbered.
    ToFollower(u64),
}

/// Another gateway, as one that may publish.
#[derive(Default)]
struct Source {
    /// Present while it shows a card.
    peer: Option<Peer>,
    is_being_dialled: bool,
    outbox: Option<Outbox>,
    /// It sends what is wanted on the present link.
    is_heard: bool,
    beats_unheard: u32,
    /// So many of its messages have come, or were not wanted.
    accounted_for: u64,
    /// By the last card that was read.
    has_published: bool,
    /// A frame has come since the last beat.
    has_spoken: bool,
    /// Until then it answers for no message that this gateway lacks, unless there is a gap.
    waits_until: Option<Time>,
    /// It may have answered for messages that have not come. Only its answer to the `probe` can show that it has not.
    may_owe: bool,
    probe: Option<Receipt>,
    /// By kind: the topics for which it may be between a write and its messages at any time. See [`losses`].
    warned_of: [HashSet<Bytes>; 3],
    /// For now it may be so for any topic.
    has_blanket: bool,
    /// So many of its losses of events have been acted on.
    event_losses: u64,
}

/// Another gateway, as one that wants to hear from this one.
#[derive(Default)]
struct Follower {
    /// Known once it has named all that it wants.
    id: Option<u64>,
    topics: Topics<u64>,
    keys: HashSet<Bytes>,
    outbox: Outbox,
    /// Present once its link has broken.
    beats_lost: Option<u32>,
    /// By kind and topic.
    warnings: [HashMap<Bytes, Receipt>; 3],
    blanket: Option<Blanket>,
}

impl Follower {
    fn is_linked(&self) -> bool {
        self.id.is_some() && self.beats_lost.is_none()
    }

    fn count(&self, message: &Message) -> u64 {
        self.topics.matching(message).map(|(_, count)| count).sum()
    }
}

#[derive(Default)]
pub struct State {
    pub own: Contact,
    pub subscribers: Subscribers,
    trust: Trust,
    /// The keys of all followers.
    pub awaited_elsewhere: Arc<KeyFilter>,
    /// Its subscribers are closed once it has lacked the roster or a source for so many. No other gateway counts on that.
    doubt_beats_max: u32,
    published: u64,
    /// How often its writes may have gone without their events.
    event_losses: u64,
    /// Each with the beat at which somebody last waited for it.
    awaited: HashMap<Bytes, u64>,
    sources: BTreeMap<u64, Source>,
    followers: BTreeMap<u64, Follower>,
    links_accepted: u64,
    beats: u64,
    /// How many in a row have shown this gateway's card and read the others, or have failed to.
    beats_seeing: u32,
    beats_blind: u32,
    /// How many have shown that it publishes.
    beats_announced: u32,
    beaten_at: Time,
    /// Its last beat before a gap, until it has seen all cards again.
    gap_from: Option<Time>,
    /// All who follow have linked to it, or have had the time to find that they cannot.
    has_joined: bool,
}

impl State {
    pub fn new(id: u64, memory_bytes: usize, doubt_beats_max: u32) -> State {
        let own = Contact { id, ..Contact::default() };
        State { own, subscribers: Subscribers::new(memory_bytes), doubt_beats_max, ..State::default() }
    }

    fn linked_followers(&self) -> impl Iterator<Item = &Follower> {
        self.followers.values().filter(|follower| follower.is_linked())
    }

    /// What the other gateways' clients listen to.
    pub fn remote_topics(&self) -> impl Iterator<Item = &Topics<u64>> {
        self.linked_followers().map(|follower| &follower.topics)
    }

    pub fn count(&self, message: &Message) -> u64 {
        let own = self.subscribers.topics.matching(message).map(|(_, listeners)| listeners.len() as u64);
        own.chain(self.linked_followers().map(|follower| follower.count(message))).sum()
    }

    /// To ask is to announce it.
    pub fn may_publish(&mut self) -> bool {
        self.own.has_published = true;
        self.has_joined
    }

    /// Whether, as of the last beat, no source can have answered for a message that the open subscribers lack.
    pub fn is_sure(&self) -> bool {
        self.has_seen_all()
            && !self.lacks_a_writer()
            && !self.sources.values().any(|source| source.has_published && source.may_owe)
    }

    /// Whether it has been without the roster for so long that nothing should wait for that.
    pub fn is_blind(&self) -> bool {
        self.beats_blind >= self.doubt_beats_max
    }

    /// Whether every gateway that has published sends to this one. That of a first message will soon say so.
    pub fn hears_all(&self) -> bool {
        self.has_seen_all()
            && !self.sources.values().any(|source| {
                source.peer.is_some()
                    && !source.is_heard
                    && (source.has_published || source.beats_unheard < BEATS_TO_BE_SEEN)
            })
    }

    pub fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.sources.values().flat_map(|source| &source.peer)
    }

    /// How many have shown its card, and read the others.
    pub fn beats(&self) -> u64 {
        self.beats
    }

    pub fn has_seen_cards(&self) -> bool {
        self.beats_seeing >= BEATS_TO_SEE
    }

    fn has_seen_all(&self) -> bool {
        self.has_seen_cards() && self.beats >= BEATS_TO_BE_SEEN.into()
    }

    /// Returns how many subscribers each message has, and what to wait for until all have it.
    pub fn publish(&mut self, messages: &[Message]) -> (Vec<u64>, Vec<Receipt>) {
        self.own.has_published = true;
        self.published += messages.len() as u64;
        self.lift_blankets();
        let mut counts = Vec::from_iter(messages.iter().map(|it| self.subscribers.deliver(it) as u64));
        let mut receipts = Vec::new();
        for follower in self.followers.values_mut().filter(|follower| follower.id.is_some()) {
            let mut wants_any = false;
            for (message, count) in messages.iter().zip(&mut counts) {
                let listeners = follower.count(message);
                wants_any |= listeners > 0;
                if listeners > 0 && follower.is_linked() {
                    follower.outbox.post(Note::Message(message.clone()));
                    *count += listeners;
                }
            }
            receipts.extend(wants_any.then(|| follower.outbox.receipt()));
        }
        (counts, receipts)
    }

    pub fn tell_of_change(&mut self, key: &Bytes) {
        let awaiting = self.followers.values_mut().filter(|it| it.is_linked() && it.keys.contains(key));
        awaiting.for_each(|follower| follower.outbox.post(Note::Changed(key.clone())));
    }

    pub fn tell_sources(&mut self, note: &Note) {
        if let Note::Listeners(kind, name, 0) = note {
            self.sources.values_mut().for_each(|source| _ = source.warned_of[*kind as usize].remove(name));
        }
        self.outboxes_to_sources().for_each(|outbox| outbox.post(note.clone()));
    }

    pub fn outboxes_to_sources(&mut self) -> impl Iterator<Item = &mut Outbox> {
        self.sources.values_mut().flat_map(|source| &mut source.outbox)
    }

    pub fn receipts_of_sources(&self) -> Vec<Receipt> {
        self.sources.values().flat_map(|source| &source.outbox).map(Outbox::receipt).collect()
    }

    pub fn await_key(&mut self, key: &Bytes) {
        if let Some(beat) = self.awaited.get_mut(key) {
            *beat = self.beats;
        } else if self.awaited.len() < AWAITED_KEYS_MAX {
            self.awaited.insert(key.clone(), self.beats);
            self.tell_sources(&Note::Awaits(key.clone(), true));
        }
    }

    /// The others may have taken this gateway for dead.
    pub fn note_gap(&mut self, shown_at: Time) {
        (self.beats_seeing, self.has_joined) = (0, false);
        self.gap_from.get_or_insert(shown_at);
        self.sources
            .values_mut()
            .for_each(|source| (source.may_owe, source.probe) = (self.own.follows, None));
    }

    /// `peers` is `None` if this gateway could not show its card, or read the others. The last argument is the
    /// [roster's](client::internal::Roster::stranger_traced_at).
    pub fn beat(&mut self, now: Time, peers: Option<Vec<Peer>>, stranger_traced_at: Time) {
        self.beats_blind = self.beats_blind.saturating_add(1);
        if let Some(peers) = peers {
            (self.beats, self.beats_seeing, self.beats_blind) =
                (self.beats + 1, self.beats_seeing.saturating_add(1), 0);
            self.sources.values_mut().for_each(|source| source.peer = None);
            for peer in peers {
                let may_owe = self.own.follows && self.gap_from.is_some();
                let source =
                    self.sources.entry(peer.contact.id).or_insert(Source { may_owe, ..Source::default() });
                (source.has_published, source.peer) = (peer.contact.has_published, Some(peer));
            }
            self.beats_announced = self.beats_announced.saturating_add(self.own.has_published.into());
            if self.has_seen_all() && self.gap_from.take().is_some_and(|from| stranger_traced_at > from) {
                self.subscribers.close_all();
            }
            if self.beats.is_multiple_of(AWAITED_BEATS) {
                let idle = self.awaited.extract_if(|_, beat| *beat + AWAITED_BEATS < self.beats);
                Vec::from_iter(idle)
                    .into_iter()
                    .for_each(|(key, _)| self.tell_sources(&Note::Awaits(key, false)));
            }
        }
        self.review_sources(now);
        self.review_warnings();
        self.lift_blankets();
        self.beaten_at = now;
        self.sources.retain(|_, source| source.peer.is_some() || source.is_being_dialled);
        self.review_followers();
    }

    fn review_sources(&mut self, now: Time) {
        let mut may_miss = self.is_blind();
        for source in self.sources.values_mut().filter(|_| self.own.follows) {
            source.beats_unheard = if source.is_heard { 0 } else { source.beats_unheard.saturating_add(1) };
            may_miss |= source.has_published && source.beats_unheard >= self.doubt_beats_max;
            // A source waits for twice the patience. The rest is for the time between beats.
            if std::mem::take(&mut source.has_spoken) {
                source.waits_until = Some(self.beaten_at + PATIENCE * 3 / 2);
            }
            // A source goes on without its follower only once their link has ended.
            if source.probe.take_if(|probe| probe.is_acknowledged()).is_some() && source.is_heard {
                source.may_owe = false;
            }
            source.may_owe |= source.has_published && now > *source.waits_until.get_or_insert(now + PATIENCE);
            if source.may_owe
                && source.probe.is_none()
                && let Some(outbox) = &mut source.outbox
            {
                outbox.post(Note::Follows(self.own.id));
                source.probe = Some(outbox.receipt());
            }
            may_miss |= source.peer.is_none() && !source.is_heard && std::mem::take(&mut source.may_owe);
        }
        if may_miss {
            self.subscribers.close_all();
        }
    }

    /// Lets those go on who wait for a lost follower, once that is dead, or has learnt of its loss.
    fn review_followers(&mut self) {
        let back = self.linked_followers().filter(|follower| follower.outbox.has_been_heard());
        let back = HashSet::<u64>::from_iter(back.flat_map(|follower| follower.id));
        // A follower whose card has not been seen to beat may have been cut off only just now.
        let has_seen_all = self.beats_seeing >= BEATS_TO_OUTLAST;
        self.followers.retain(|_, follower| {
            let (Some(beats), Some(id)) = (&mut follower.beats_lost, follower.id) else {
                return follower.beats_lost.is_none();
            };
            *beats += 1;
            let is_dead = has_seen_all && self.sources.get(&id).is_none_or(|source| source.peer.is_none());
            !is_dead && !back.contains(&id) && *beats <= 2 * PATIENCE_BEATS
        });
        let all_follow = self.peers().all(|peer| !peer.contact.follows || back.contains(&peer.contact.id));
        let has_waited = self.beats_seeing.min(self.beats_announced) > 2 * PATIENCE_BEATS;
        self.has_joined = has_seen_all && (all_follow || has_waited);
    }

    /// The gateways that are to be dialled now, with their addresses. Each attempt ends with [`State::unlink`].
    pub fn begin_dials(&mut self) -> Vec<(u64, Vec<String>)> {
        let idle = self.sources.iter_mut().filter(|(_, source)| self.own.follows && !source.is_being_dialled);
        let begin = |(&id, source): (&u64, &mut Source)| {
            let Peer { contact, advertised } = source.peer.as_ref()?;
            let mut addresses =
                Vec::from_iter([contact.address?.to_string()].into_iter().chain(advertised.clone()));
            addresses.dedup();
            source.is_being_dialled = true;
            Some((id, addresses))
        };
        idle.filter_map(begin).collect()
    }

    pub fn link_to_source(&mut self, id: u64) -> End {
        let outbox = self.sources.entry(id).or_default().outbox.insert(Outbox::default());
        for kind in Kind::ALL {
            for (name, listeners) in self.subscribers.topics.of_kind(kind) {
                outbox.post(Note::Listeners(kind, name.clone(), listeners.len() as u64));
            }
        }
        outbox.post(Note::Follows(self.own.id));
        self.awaited.keys().for_each(|key| outbox.post(Note::Awaits(key.clone(), true)));
        End::ToSource(id)
    }

    pub fn link_to_follower(&mut self) -> End {
        self.links_accepted += 1;
        self.followers.insert(self.links_accepted, Follower::default());
        End::ToFollower(self.links_accepted)
    }

    pub fn unlink(&mut self, end: End) {
        match end {
            End::ToSource(id) => {
                let source = self.sources.entry(id).or_default();
                source.may_owe |= source.outbox.as_ref().is_some_and(Outbox::is_silent);
                (source.outbox, source.is_heard, source.is_being_dialled) = (None, false, false);
                source.probe = None;
                source.spell_out_blanket(&self.subscribers);
            }
            End::ToFollower(number) => {
                let follower = self.followers.entry(number).or_default();
                follower.outbox.abandon();
                follower.keys.drain().for_each(|key| self.awaited_elsewhere.remove(&key));
                follower.beats_lost = Some(0);
            }
        }
    }

    pub fn outbox(&mut self, end: End) -> &mut Outbox {
        let outbox = match end {
            End::ToSource(id) => self.sources.get_mut(&id).and_then(|source| source.outbox.as_mut()),
            End::ToFollower(number) => self.followers.get_mut(&number).map(|follower| &mut follower.outbox),
        };
        outbox.expect("a link is known until it is unlinked")
    }

    /// Returns whether the other end still answers.
    pub fn tick(&mut self, end: End) -> bool {
        let pulse = match end {
            End::ToSource(_) => Some(Note::Follows(self.own.id)),
            End::ToFollower(number) => self.followers[&number].id.map(|_| Note::Published(self.published)),
        };
        self.outbox(end).tick(pulse)
    }

    /// Returns the keys that are said to have changed.
    pub fn receive(&mut self, end: End, frame: Frame) -> Vec<Bytes> {
        self.outbox(end).note_frame(&frame);
        match end {
            End::ToSource(id) => self.hear_source(id, frame.notes),
            End::ToFollower(number) => {
                self.hear_follower(number, frame.notes);
                Vec::new()
            }
        }
    }

    fn hear_source(&mut self, id: u64, notes: Vec<Note>) -> Vec<Bytes> {
        let (source, mut changed) = (self.sources.entry(id).or_default(), Vec::new());
        for note in notes {
            match note {
                Note::Published(count) => {
                    if !source.is_heard && count > source.accounted_for {
                        self.subscribers.close_all();
                    }
                    (source.is_heard, source.accounted_for) = (true, count);
                }
                Note::Message(message) => {
                    source.accounted_for += 1;
                    self.subscribers.deliver(&message);
                }
                Note::Loss(lost) => {
                    source.accounted_for += 1;
                    self.subscribers.close_for(&lost);
                }
                Note::EventLosses(count) => {
                    if std::mem::replace(&mut source.event_losses, count) < count {
                        self.subscribers.close_for_events();
                    }
                }
                Note::Blanket(is_spread) => source.has_blanket = is_spread,
                Note::Warning(kind, name) => {
                    if self.subscribers.topics.get(kind, &name).is_some() {
                        source.warned_of[kind as usize].insert(name);
                    }
                }
                Note::Farewell => (source.warned_of, source.has_blanket) = Default::default(),
                Note::Changed(key) => changed.push(key),
                Note::Listeners(..) | Note::Awaits(..) | Note::Follows(_) => {}
            }
        }
        source.has_spoken |= source.is_heard;
        changed
    }

    fn hear_follower(&mut self, number: u64, notes: Vec<Note>) {
        let follower = self.followers.entry(number).or_default();
        for note in notes {
            match note {
                Note::Listeners(kind, name, 0) => {
                    follower.topics.remove(kind, &name);
                    follower.warnings[kind as usize].remove(&name);
                }
                Note::Listeners(kind, name, count) => *follower.topics.get_or_insert(kind, &name) = count,
                Note::Awaits(key, false) => {
                    follower.keys.take(&key).iter().for_each(|key| self.awaited_elsewhere.remove(key))
                }
                Note::Awaits(key, true) => {
                    // It may have changed while this note was on its way.
                    follower.outbox.post(Note::Changed(key.clone()));
                    if follower.keys.insert(key.clone()) {
                        self.awaited_elsewhere.add(&key);
                    }
                }
                Note::Follows(id) if follower.id.is_none() => {
                    follower.id = Some(id);
                    follower.outbox.post(Note::Published(self.published));
                    follower.outbox.post(Note::EventLosses(self.event_losses));
                }
                Note::Follows(_) | Note::Published(_) | Note::Message(_) | Note::Changed(_) => {}
                Note::Loss(_)
                | Note::EventLosses(_)
                | Note::Warning(..)
                | Note::Blanket(_)
                | Note::Farewell => {}
            }
        }
    }
}
