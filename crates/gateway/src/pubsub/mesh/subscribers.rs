//! A gateway's own subscribers, and the bounds on their memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use client::{HashSlot, KEY_BYTES_MAX};

use super::glances::Glances;
use super::mailbox::{Gap, Letter, Mailbox};
use super::timers::Timers;
use super::topics::Topics;
use crate::cluster::SlotMap;
use crate::pubsub::events::{self, Form};
use crate::pubsub::message::{Kind, Message};
use crate::resp::glob;

/// About what the tables take for one client's subscription to one name.
const SUBSCRIPTION_BYTES: usize = 96;
/// And for the name itself, beside its bytes.
const TOPIC_BYTES: usize = 320;

/// By the client's id.
pub type Mailboxes = BTreeMap<u64, Arc<Mailbox>>;

#[derive(Default)]
pub struct Subscribers {
    pub topics: Topics<Mailboxes>,
    pub mailboxes: Mailboxes,
    pub timers: Timers,
    pub glances: Arc<Glances>,
    /// Present in a cluster.
    pub map: Option<Arc<SlotMap>>,
    /// Since the last search for keys with deadlines, somebody may have asked for the expiry of others.
    pub wants_search: bool,
    /// For the tables, and again for the letters and for the timers.
    limit_bytes: usize,
    table_bytes: usize,
    letter_bytes: Arc<AtomicUsize>,
}

fn cost_bytes(kind: Kind, name: &[u8], is_only_listener: bool) -> usize {
    let topic_bytes = TOPIC_BYTES + if kind == Kind::Pattern { glob::COST_BYTES } else { 0 };
    SUBSCRIPTION_BYTES + name.len() + if is_only_listener { topic_bytes } else { 0 }
}

/// Whether a subscription may be to the expiry of keys that it does not spell out.
fn may_name_any_lapse(kind: Kind, name: &[u8]) -> bool {
    events::is_channel_of_lapses(name)
        || (kind == Kind::Pattern && name.first().is_some_and(|first| b"_*?[\\".contains(first)))
}

impl Subscribers {
    pub fn new(limit_bytes: usize) -> Subscribers {
        Subscribers { limit_bytes, timers: Timers::new(limit_bytes), ..Subscribers::default() }
    }

    pub fn has_room(&self, kind: Kind, names: &[Bytes]) -> bool {
        let costs = names.iter().map(|name| cost_bytes(kind, name, self.topics.get(kind, name).is_none()));
        self.table_bytes + costs.sum::<usize>() <= self.limit_bytes
    }

    /// The client has a mailbox, and lacks this subscription. Returns how many have it now.
    pub fn add(&mut self, client: u64, kind: Kind, name: &Bytes) -> usize {
        let listeners = self.topics.get_or_insert(kind, name);
        listeners.insert(client, self.mailboxes[&client].clone());
        self.table_bytes += cost_bytes(kind, name, listeners.len() == 1);
        self.wants_search |= listeners.len() == 1 && may_name_any_lapse(kind, name);
        if let Some(key) =
            events::key_of(name).filter(|key| kind == Kind::Channel && key.len() <= KEY_BYTES_MAX)
        {
            self.timers.suspect((key, Form::ByKey), self.timers.now_ms());
        }
        listeners.len()
    }

    /// The client has this subscription. Returns how many are left who have.
    pub fn remove(&mut self, client: u64, kind: Kind, name: &Bytes) -> usize {
        let listeners = self.topics.get_or_insert(kind, name);
        listeners.remove(&client);
        let left = listeners.len();
        self.table_bytes -= cost_bytes(kind, name, left == 0);
        if left == 0 {
            self.topics.remove(kind, name);
        }
        left
    }

    pub fn may_want_any_lapse(&self) -> bool {
        events::channels_of_lapses().any(|name| self.topics.get(Kind::Channel, name.as_bytes()).is_some())
            || self.topics.of_kind(Kind::Pattern).any(|(name, _)| may_name_any_lapse(Kind::Pattern, name))
    }

    pub fn wants(&self, message: &Message) -> bool {
        self.topics.matching(message).next().is_some()
    }

    /// Returns how many have been given it.
    pub fn deliver(&mut self, message: &Message) -> usize {
        if let Some(change) = message.on_expiry.as_deref()
            && !(self.wants(message) && self.timers.hear(Form::of(message), *change, self.timers.now_ms()))
        {
            return 0;
        }
        let is_elsewhere = |map: &SlotMap| map.redirect(HashSlot::of(&Form::of(message).0)).is_some();
        if message.is_event && self.map.as_deref().is_some_and(is_elsewhere) {
            return 0;
        }
        let mut count = 0;
        for (pattern, listeners) in self.topics.matching(message) {
            let (glance, held_bytes) = (self.glances.want(), self.letter_bytes.clone());
            let letter = Letter::new(message.clone(), pattern.cloned(), glance, listeners.len(), held_bytes);
            let letter = Arc::new(letter);
            listeners.values().for_each(|mailbox| mailbox.put(&letter));
            count += listeners.len();
        }
        if self.holds_too_much() {
            let mut slowest_last = Vec::from_iter(self.mailboxes.values().filter(|it| it.lag_bytes() > 0));
            slowest_last.sort_by_cached_key(|mailbox| mailbox.lag_bytes());
            let slowest = slowest_last.iter().rev().take_while(|_| self.holds_too_much());
            slowest.for_each(|mailbox| mailbox.close(Gap::TooSlow));
        }
        count
    }

    fn holds_too_much(&self) -> bool {
        self.letter_bytes.load(Relaxed) > self.limit_bytes
    }

    /// Closes those that want a `lost` message.
    pub fn close_for(&self, lost: &Message) {
        let mailboxes = self.topics.matching(lost).flat_map(|(_, listeners)| listeners.values());
        mailboxes.for_each(|mailbox| mailbox.close(Gap::LinkLost));
    }

    /// Closes those that may want some keyspace event.
    pub fn close_for_events(&self) {
        for kind in Kind::ALL {
            let topics = self.topics.of_kind(kind).filter(|(name, _)| events::may_come_on(kind, name));
            topics.for_each(|(name, _)| self.close_topic(kind, name));
        }
    }

    pub fn close_topic(&self, kind: Kind, name: &[u8]) {
        let mailboxes = self.topics.get(kind, name).into_iter().flat_map(Mailboxes::values);
        mailboxes.for_each(|mailbox| mailbox.close(Gap::LinkLost));
    }

    pub fn close_all(&self) {
        self.mailboxes.values().for_each(|mailbox| mailbox.close(Gap::LinkLost));
    }
}
