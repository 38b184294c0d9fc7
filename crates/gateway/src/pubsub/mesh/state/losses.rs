//! A write commits before its messages are sent, so it may stand without them. Its subscribers are then closed.
//!
//! A source that lives says so itself. For the case that it dies, it **warns** each follower before the first such write
//! that this one wants to hear of. A follower that has been warned takes the source's end for a loss, unless that has
//! said farewell.

use super::{Follower, State};
use crate::pubsub::mesh::outbox::{Note, Receipt};
use crate::pubsub::message::Message;

/// Word of a deadline is not among them. A scan makes up for its loss, and the event comes from the subscriber's gateway.
fn irreplaceable(messages: &[Message]) -> impl Iterator<Item = &Message> {
    messages.iter().filter(|message| message.on_expiry.is_none())
}

impl Follower {
    fn is_warned(&self) -> bool {
        self.warning.as_ref().is_some_and(Receipt::is_acknowledged)
    }
}

impl State {
    /// Whether a write that has these `messages` may commit now. To ask is to warn.
    pub fn may_commit(&mut self, messages: &[Message]) -> bool {
        let mut may_commit = self.may_publish();
        for follower in self.followers.values_mut().filter(|it| it.id.is_some() && !it.is_warned()) {
            if irreplaceable(messages).any(|message| follower.count(message) > 0) {
                may_commit = false;
                if follower.warning.is_none() {
                    follower.outbox.post(Note::Warning);
                    follower.warning = Some(follower.outbox.receipt());
                }
            }
        }
        may_commit
    }

    pub fn receipts_of_warnings(&self) -> Vec<Receipt> {
        self.followers.values().filter_map(|follower| follower.warning.clone()).collect()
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
