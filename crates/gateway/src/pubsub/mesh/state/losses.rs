//! A write commits before its messages are sent, so it may stand without them. Its subscribers are then closed.
//!
//! A source that lives says so itself. For the case that it dies, it **warns** a follower before the first such write for
//! each of that one's topics. If the source is gone without a farewell, the follower closes the subscribers of those topics.

use bytes::Bytes;

use super::{Follower, State};
use crate::pubsub::mesh::outbox::{Note, Receipt};
use crate::pubsub::message::{Kind, Message};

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
                warnings.insert(name, self.last_warning.insert(self.outbox.receipt()).clone());
            }
            is_warned &= warnings[name].is_acknowledged();
        }
        is_warned
    }
}

impl State {
    /// Whether a write that has these `messages` may commit now. To ask is to warn.
    pub fn may_commit(&mut self, messages: &[Message]) -> bool {
        let mut may_commit = self.may_publish();
        for follower in self.followers.values_mut().filter(|follower| follower.id.is_some()) {
            irreplaceable(messages).for_each(|message| may_commit &= follower.warn_of(message));
        }
        may_commit
    }

    pub fn receipts_of_warnings(&self) -> Vec<Receipt> {
        self.followers.values().filter_map(|follower| follower.last_warning.clone()).collect()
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

    /// Closes the subscribers of the pool that want this message, or all if it is not known which was lost. A loss counts
    /// as a message, so a follower without a link learns of it on the next.
    pub fn own_up_to_loss(&mut self, lost: Option<&Message>) {
        self.own.has_published = true;
        self.published += 1;
        self.subscribers.close_for(lost);
        let is_hit = |it: &&mut Follower| it.is_linked() && lost.is_none_or(|message| it.count(message) > 0);
        let hit = self.followers.values_mut().filter(is_hit);
        hit.for_each(|follower| follower.outbox.post(Note::Loss(lost.cloned())));
    }

    /// A write that has these `messages` has ended unknown. They must not be sent, and it may stand.
    pub fn withhold(&mut self, messages: &[Message]) {
        irreplaceable(messages).for_each(|message| self.own_up_to_loss(Some(message)));
    }
}
