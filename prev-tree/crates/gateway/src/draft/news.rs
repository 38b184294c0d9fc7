//! What others are told of a draft, once it has been committed.

use bytes::Bytes;
use client::ValueKind;
use indexmap::IndexMap;
use smallvec::SmallVec;

use super::{Change, Draft};
use crate::pubsub::message::{Life, LifeChange, Message};

/// It travels with the output of its run. So that of a run which is thrown away is never told.
pub struct News {
    /// The collections that have changed, and are still there. Somebody may be waiting for them.
    pub keys: SmallVec<[Bytes; 1]>,
    pub messages: Vec<Message>,
    pub has_changed_keys: bool,
}

impl From<Vec<Message>> for News {
    fn from(messages: Vec<Message>) -> News {
        News { keys: SmallVec::new(), messages, has_changed_keys: false }
    }
}

/// The letter of a keyspace event's class, and its name.
pub type Event = (char, &'static str);

/// What a command has done to a key that it has changed.
pub struct Effect<'k> {
    pub key: &'k Bytes,
    pub before: Life,
    pub after: Life,
    /// The events that the command has [named](Draft::name_event).
    pub named: SmallVec<[Event; 3]>,
}

impl Draft<'_> {
    fn life(&self, index: usize) -> Life {
        Life { is_present: self.kind_at(index).is_some(), deadline_ms: self.expires_at_ms(index) }
    }

    /// Runs one command on `keys`, and sees which of them it changes.
    pub fn observe<'k, T>(
        &mut self,
        keys: impl Iterator<Item = &'k Bytes>,
        command: impl FnOnce(&mut Draft) -> T,
    ) -> (T, Vec<Effect<'k>>) {
        let mut noted = IndexMap::new();
        for key in keys {
            let index = self.index(key);
            let change = std::mem::replace(&mut self.states[index].change, Change::None);
            noted.entry(index).or_insert((key, self.life(index), change));
        }
        let output = command(self);
        let (mut effects, mut named) = (Vec::new(), std::mem::take(&mut self.named_events));
        for (index, (key, before, earlier_change)) in noted {
            let change = self.states[index].change;
            self.states[index].change = change.max(earlier_change);
            if change != Change::None {
                effects.push(Effect {
                    key,
                    before,
                    after: self.life(index),
                    named: std::mem::take(&mut named),
                });
            }
        }
        (output, effects)
    }

    /// For a command whose events do not follow from its name. They are sent for the first key that it changes.
    pub fn name_event(&mut self, class: char, name: &'static str) {
        if self.events.are_on() {
            self.named_events.push((class, name));
        }
    }

    /// Sends a keyspace event, if those of the `class` with this letter are asked for.
    pub fn send_event(&mut self, class: char, event: &str, key: &Bytes) {
        self.events.forms(class).for_each(|form| self.send(form.message(event, key)));
    }

    /// Tells those who time the key's expiry what has become of it.
    pub fn send_deadline(&mut self, &Effect { key, before, after, .. }: &Effect) {
        let matters = before.deadline_ms != after.deadline_ms || (after.is_present && !before.is_present);
        for form in self.events.forms('x').filter(|_| matters) {
            let on_expiry = Some(Box::new(LifeChange { before, after }));
            self.send(Message { on_expiry, ..form.message("expired", key) });
        }
    }

    fn send(&mut self, message: Message) {
        if self.spend(message.footprint_bytes()) {
            self.messages.push(message);
        }
    }

    /// Returns how many subscribers the message would have now.
    pub fn publish(&mut self, message: Message) -> u64 {
        let count = self.audience.as_ref().map_or(0, |audience| audience.count(&message));
        self.send(message);
        count
    }

    pub fn take_news(&mut self) -> News {
        let changed =
            self.keys.iter().zip(&self.states).filter(|(_, state)| state.change == Change::Contents);
        let keys = changed.map(|(key, _)| key).filter(|key| self.kind(key) == Some(ValueKind::COLLECTION));
        let has_changed_keys = self.states.iter().any(|state| state.change != Change::None);
        News { keys: keys.cloned().collect(), messages: std::mem::take(&mut self.messages), has_changed_keys }
    }
}
