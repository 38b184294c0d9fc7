//! A write commits before its messages are sent, so it may stand without them. Its subscribers are then closed.
//!
//! A source that lives says so itself. For the case that it dies, it **warns** a follower before the first such write for
//! each of that one's topics. If the source is gone without a farewell, the follower closes the subscribers of those topics.
//!
//! A write that lacks a warning is undone, and runs again. By then it may lack others, if subscribers keep joining or its
//! channels vary. So it can warn of all of a follower's topics, for as long as it runs. That **blanket** covers the
//! warnings that are posted under it, for they arrive before its end does.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;

use super::{Follower, Source, State};
use crate::pubsub::mesh::outbox::{Note, Receipt};
use crate::pubsub::mesh::subscribers::Subscribers;
use crate::pubsub::message::{Kind, Message};

/// A warning of all topics. It lasts while some write holds it.
pub struct Blanket {
    receipt: Receipt,
    holders: Weak<()>,
}

/// What one write keeps from run to run. Its blankets go with it.
#[derive(Default)]
pub struct Warnings {
    /// Its next run is to be the last that lacks a follower's warnings. A death under a blanket closes bystanders.
    pub wants_blankets: bool,
    /// What its last run lacked.
    pub lacking: Vec<Receipt>,
    /// By link.
    blankets: BTreeMap<u64, Arc<()>>,
}

/// Word of a deadline is not among them. A scan makes up for its loss, and the event comes from the subscriber's gateway.
fn irreplaceable(messages: &[Message]) -> impl Iterator<Item = &Message> {
    messages.iter().filter(|message| message.on_expiry.is_none())
}

impl Follower {
    /// Returns whether it has acknowledged a warning for each of its topics that `message` is for.
    fn warn_of(&mut self, message: &Message) -> bool {
        let mut is_warned = true;
        for (pattern, _) in self.topics.matching(message) {
            let (kind, name) = pattern.map_or((message.kind(), &message.channel), |it| (Kind::Pattern, it));
            let warnings = &mut self.warnings[kind as usize];
            if !warnings.contains_key(name) {
                // The channel may be a slice of a client's whole input.
                let name = Bytes::copy_from_slice(name);
                self.outbox.post(Note::Warning(kind, name.clone()));
                warnings.insert(name, self.outbox.receipt());
            }
            is_warned &= warnings[name].is_acknowledged();
        }
        is_warned
    }

    fn hold_blanket(&mut self) -> Arc<()> {
        let blanket = self.blanket.get_or_insert_with(|| {
            self.outbox.post(Note::Blanket(true));
            Blanket { receipt: self.outbox.receipt(), holders: Weak::new() }
        });
        let hold = blanket.holders.upgrade().unwrap_or_default();
        blanket.holders = Arc::downgrade(&hold);
        hold
    }
}

impl Source {
    /// Its link has ended, and with it may have gone the warnings under a blanket.
    pub(super) fn spell_out_blanket(&mut self, subscribers: &Subscribers) {
        if std::mem::take(&mut self.has_blanket) {
            for kind in Kind::ALL {
                let names = subscribers.topics.of_kind(kind).map(|(name, _)| name.clone());
                self.warned_of[kind as usize].extend(names);
            }
        }
    }
}

impl State {
    /// Whether a write that has these `messages` may commit now. To ask is to warn.
    pub fn may_commit(&mut self, messages: &[Message], warnings: &mut Warnings) -> bool {
        warnings.lacking.clear();
        for (&link, follower) in self.followers.iter_mut().filter(|(_, follower)| follower.id.is_some()) {
            if irreplaceable(messages).filter(|message| !follower.warn_of(message)).count() == 0 {
                continue;
            }
            if warnings.wants_blankets {
                warnings.blankets.insert(link, follower.hold_blanket());
            }
            if !follower.blanket.as_ref().is_some_and(|blanket| blanket.receipt.is_acknowledged()) {
                warnings.lacking.push(follower.outbox.receipt());
            }
        }
        warnings.wants_blankets |= !warnings.lacking.is_empty();
        self.may_publish() && warnings.lacking.is_empty()
    }

    /// Ends those that no write holds.
    pub(super) fn lift_blankets(&mut self) {
        for follower in self.followers.values_mut() {
            if follower.blanket.take_if(|blanket| blanket.holders.strong_count() == 0).is_some() {
                follower.outbox.post(Note::Blanket(false));
            }
        }
    }

    /// Whether the link to a source has ended that may have been between a write and its messages.
    pub(super) fn lacks_a_writer(&self) -> bool {
        self.sources.values().any(|it| !it.is_heard && it.warned_of.iter().any(|names| !names.is_empty()))
    }

    pub(super) fn review_warnings(&mut self) {
        for source in self.sources.values_mut().filter(|it| it.peer.is_none() && !it.is_heard) {
            for kind in Kind::ALL {
                let names = std::mem::take(&mut source.warned_of[kind as usize]);
                names.iter().for_each(|name| self.subscribers.close_topic(kind, name));
            }
        }
    }

    /// No write is under way, and none will begin. Returns what to wait for until all have heard that.
    pub fn say_farewell(&mut self) -> Vec<Receipt> {
        let tell = |follower: &mut Follower| {
            follower.outbox.post(Note::Farewell);
            follower.outbox.receipt()
        };
        self.followers.values_mut().filter(|follower| follower.is_linked()).map(tell).collect()
    }

    /// Closes the subscribers of the pool that want this message. A loss counts as a message, so a follower without a link
    /// learns of it on the next.
    pub fn own_up_to_loss(&mut self, lost: &Message) {
        self.own.has_published = true;
        self.published += 1;
        self.subscribers.close_for(lost);
        let hit = self.followers.values_mut().filter(|it| it.is_linked() && it.count(lost) > 0);
        hit.for_each(|follower| follower.outbox.post(Note::Loss(lost.clone())));
    }

    /// Closes the subscribers of the pool that may want any keyspace event. Each link begins with the count of these losses.
    pub fn own_up_to_lost_events(&mut self) {
        self.own.has_published = true;
        self.event_losses += 1;
        self.subscribers.close_for_events();
        let linked = self.followers.values_mut().filter(|follower| follower.is_linked());
        linked.for_each(|follower| follower.outbox.post(Note::EventLosses(self.event_losses)));
    }

    /// A write that has these `messages` has ended unknown. They must not be sent, and it may stand.
    pub fn withhold(&mut self, messages: &[Message]) {
        irreplaceable(messages).for_each(|message| self.own_up_to_loss(message));
    }
}
