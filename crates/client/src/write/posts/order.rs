//! The writes that one server can make for another, and what they come to.

use std::time::Duration;

use bytes::Bytes;
use layout::{ValueKind, Version};

use crate::expiry::{Expiry, from_unix_ms, to_unix_ms, whole_ms};
use crate::types::{Condition, Increment};
use crate::update::{Needs, Update};

/// The [kind](layout::Order::kind) of an increment that must not follow an overwrite.
pub const ADD_THAT_MAY_BE_GIVEN_UP: u8 = 4;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Order {
    Put { value: Bytes, expiry: Expiry, condition: Option<Condition> },
    Add { by: i64, least: i64, most: i64 },
    Delete(Condition),
    Expire(Expiry),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Nothing has changed, and it takes more than an order: the key is a collection, or something was in the way.
    Declined,
    Added(Increment),
    /// A put without a condition.
    Stored,
    /// The new version, if the condition of a put held.
    StoredIf(Option<Version>),
    /// Whether the key was as the order wanted it.
    Held(bool),
}

/// Only the text that the number would be written as, so no sign `+`, spaces or leading zeros.
fn parse_number(text: &[u8]) -> Option<i64> {
    let number = str::from_utf8(text).ok()?.parse().ok()?;
    (itoa::Buffer::new().format(number).as_bytes() == text).then_some(number)
}

/// Returns whether `condition` held.
pub fn delete_if(update: &mut Update, key: &[u8], condition: Condition) -> bool {
    if condition == Condition::Present {
        update.supersede();
    }
    condition.holds(update.version(key)).then(|| update.delete(key)).is_some()
}

impl Order {
    pub fn needs(&self) -> Needs {
        match self {
            Order::Put { condition: None, .. } => Needs::Nothing,
            Order::Add { .. } => Needs::Values,
            Order::Put { .. } | Order::Delete(_) => Needs::Versions,
            Order::Expire(_) => Needs::Entries,
        }
    }

    pub fn value(&self) -> &[u8] {
        if let Order::Put { value, .. } = self { value } else { &[] }
    }

    #[inline]
    pub fn run(&self, update: &mut Update, key: &Bytes) -> Outcome {
        match *self {
            Order::Put { condition: Some(it), .. } if !it.holds(update.version(key)) => {
                Outcome::StoredIf(None)
            }
            Order::Put { ref value, expiry, condition } => {
                let expires_at_ms = update.deadline_ms(expiry);
                update.put_until(key, value.clone(), expires_at_ms);
                condition.map_or(Outcome::Stored, |_| Outcome::StoredIf(update.version(key)))
            }
            Order::Add { by, least, most } => {
                update.has_only_added = true;
                // A value of several parts is far too long for a number, and so is its first part.
                let held = update.peek();
                let expires_at_ms = held.and_then(|(entry, _)| entry.expires_at_ms);
                let Some(current) = held.map_or(Some(0), |(_, text)| parse_number(text)) else {
                    return Outcome::Added(Increment::NotANumber);
                };
                let Some(sum) = current.checked_add(by).filter(|sum| (least..=most).contains(sum)) else {
                    return Outcome::Added(Increment::OutOfBounds(current));
                };
                let text = Bytes::copy_from_slice(itoa::Buffer::new().format(sum).as_bytes());
                update.put_until(key, text, expires_at_ms);
                Outcome::Added(Increment::Done(sum))
            }
            Order::Delete(_) if update.kind(key) == Some(ValueKind::COLLECTION) => Outcome::Declined,
            Order::Delete(condition) => Outcome::Held(delete_if(update, key, condition)),
            // A hash may have that deadline from its last field.
            Order::Expire(_)
                if update.kind(key) == Some(ValueKind::COLLECTION) && update.expires_at_ms(key).is_some() =>
            {
                Outcome::Declined
            }
            Order::Expire(_) if update.version(key).is_none() => {
                update.supersede();
                Outcome::Held(false)
            }
            Order::Expire(expiry) => {
                let expires_at_ms = update.deadline_ms(expiry);
                Outcome::Held(update.expire_at(key, expires_at_ms))
            }
        }
    }

    /// The order that does this one and then `next`, on one key. See [`Outcome::split`].
    pub fn then(&self, next: &Order) -> Option<Order> {
        match (self, next) {
            // It is within its bounds exactly if both are. The value between the two is the result less `by`.
            (&Order::Add { by: first, least: low, most: high }, &Order::Add { by, least, most }) => {
                let (low, high) = if by >= 0 {
                    (low.checked_add(by)?, high.saturating_add(by))
                } else {
                    (low.saturating_add(by), high.checked_add(by)?)
                };
                Some(Order::Add { by: first.checked_add(by)?, least: low.max(least), most: high.min(most) })
            }
            (Order::Delete(Condition::Present), Order::Delete(Condition::Present))
            | (Order::Put { condition: None, .. }, Order::Put { condition: None, .. }) => Some(next.clone()),
            _ => None,
        }
    }

    /// Only an increment is posted for a caller that `may_give_up`.
    pub fn to_layout(&self, key: Bytes, may_give_up: bool) -> layout::Order {
        let (kind, words, value) = match *self {
            Order::Add { by, least, most } => {
                let kind = if may_give_up { ADD_THAT_MAY_BE_GIVEN_UP } else { 0 };
                (kind, [by, least, most].map(i64::cast_unsigned), Bytes::new())
            }
            Order::Delete(condition) => (1, to_words(Some(condition), Expiry::Never), Bytes::new()),
            Order::Expire(expiry) => (2, to_words(None, expiry), Bytes::new()),
            Order::Put { ref value, expiry, condition } => (3, to_words(condition, expiry), value.clone()),
        };
        layout::Order { key, value, kind, words }
    }

    pub fn from_layout(layout::Order { value, kind, words, .. }: &layout::Order) -> Option<Order> {
        let ([by, least, most], (condition, expiry)) = (words.map(u64::cast_signed), from_words(*words));
        Some(match *kind {
            0 | ADD_THAT_MAY_BE_GIVEN_UP => Order::Add { by, least, most },
            1 => Order::Delete(condition?),
            2 => Order::Expire(expiry),
            3 => Order::Put { value: value.clone(), expiry, condition },
            _ => return None,
        })
    }
}

/// Both kinds, the version, and the milliseconds.
fn to_words(condition: Option<Condition>, expiry: Expiry) -> [u64; 3] {
    let (condition, version) = match condition {
        None => (0, 0),
        Some(Condition::Absent) => (1, 0),
        Some(Condition::Present) => (2, 0),
        Some(Condition::At(version)) => (3, version.0),
    };
    let (expiry, ms) = match expiry {
        Expiry::Never => (0, 0),
        Expiry::After(lifetime) => (1, whole_ms(lifetime)),
        Expiry::At(deadline) => (2, to_unix_ms(deadline)),
    };
    [expiry << 2 | condition, version, ms]
}

fn from_words([kinds, version, ms]: [u64; 3]) -> (Option<Condition>, Expiry) {
    let conditions =
        [None, Some(Condition::Absent), Some(Condition::Present), Some(Condition::At(Version(version)))];
    let expiry = match kinds >> 2 {
        0 => Expiry::Never,
        1 => Expiry::After(Duration::from_millis(ms)),
        _ => Expiry::At(from_unix_ms(ms)),
    };
    (conditions[kinds as usize & 3], expiry)
}

impl Outcome {
    /// Whether the order has found work to do. One that has not is better off as a read.
    pub fn is_change(self) -> bool {
        matches!(
            self,
            Outcome::Added(Increment::Done(_))
                | Outcome::Held(true)
                | Outcome::Stored
                | Outcome::StoredIf(Some(_))
        )
    }

    /// Of the outcome of some orders and [then](Order::then) `last`: that of the former, and that of `last`.
    pub fn split(self, last: &Order) -> (Outcome, Outcome) {
        match (self, last) {
            (Outcome::Added(Increment::Done(sum)), &Order::Add { by, .. }) => {
                (Outcome::Added(Increment::Done(sum.wrapping_sub(by))), self)
            }
            // A sum that is out of bounds says nothing of its parts.
            (Outcome::Added(Increment::OutOfBounds(_)), _) => (Outcome::Declined, Outcome::Declined),
            (Outcome::Held(_), _) => (self, Outcome::Held(false)),
            _ => (self, self),
        }
    }

    pub fn to_layout(self) -> layout::Outcome {
        let (code, value) = match self {
            Outcome::Declined => (0, 0),
            Outcome::Added(Increment::Done(value)) => (1, value),
            Outcome::Added(Increment::OutOfBounds(value)) => (2, value),
            Outcome::Added(Increment::NotANumber) => (3, 0),
            Outcome::Held(has_held) => (4, has_held.into()),
            Outcome::Stored => (5, 0),
            Outcome::StoredIf(None) => (6, 0),
            Outcome::StoredIf(Some(version)) => (7, version.0.cast_signed()),
        };
        layout::Outcome { code, value }
    }

    pub fn from_layout(layout::Outcome { code, value }: layout::Outcome) -> Outcome {
        match code {
            1 => Outcome::Added(Increment::Done(value)),
            2 => Outcome::Added(Increment::OutOfBounds(value)),
            3 => Outcome::Added(Increment::NotANumber),
            4 => Outcome::Held(value != 0),
            5 => Outcome::Stored,
            6 => Outcome::StoredIf(None),
            7 => Outcome::StoredIf(Some(Version(value.cast_unsigned()))),
            _ => Outcome::Declined,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn apply(value: i64, order: &Order) -> Option<i64> {
        let &Order::Add { by, least, most } = order else { unreachable!() };
        value.checked_add(by).filter(|sum| (least..=most).contains(sum))
    }

    #[test]
    fn a_sum_is_done_exactly_when_its_parts_would_be() {
        let numbers = [i64::MIN, i64::MIN + 1, -2, -1, 0, 1, 3, i64::MAX - 1, i64::MAX];
        let mut orders = Vec::new();
        for (by, least) in numbers.into_iter().flat_map(|by| numbers.map(|least| (by, least))) {
            orders.extend(numbers.map(|most| Order::Add { by, least, most }));
        }
        for (first, next) in orders.iter().flat_map(|first| orders.iter().map(move |next| (first, next))) {
            let Some(both) = first.then(next) else { continue };
            for value in numbers {
                assert_eq!(apply(value, &both), apply(value, first).and_then(|value| apply(value, next)));
            }
        }
        let add = |by| Order::Add { by, least: i64::MIN, most: i64::MAX };
        assert!(matches!(add(1).then(&add(1)), Some(Order::Add { by: 2, .. })));
    }
}
