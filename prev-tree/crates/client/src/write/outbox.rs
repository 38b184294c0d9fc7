//! The increments that wait to be [combined](crate::combine). A server has one post at a time in each lane, so they go as their sum.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use fabric::Time;
use futures::channel::oneshot;
use layout::{Order, Post, Receipt};

use crate::error::Error;
use crate::recall::Recall;
use crate::types::Increment;

/// `None` is an increment that certainly was not applied, and that its own server must now make.
pub type Outcome = Option<Result<Increment, Error>>;

pub fn receipt(outcome: Outcome, company: usize) -> Receipt {
    let (outcome, value) = match outcome {
        Some(Ok(Increment::Done(value))) => (1, value),
        Some(Ok(Increment::OutOfBounds(value))) => (2, value),
        Some(Ok(Increment::NotANumber)) => (3, 0),
        Some(Err(Error::Unknown)) => (4, 0),
        Some(Err(_)) | None => (0, 0),
    };
    Receipt { outcome, company: company as u32, value }
}

pub fn outcome(receipt: Receipt) -> Outcome {
    match receipt.outcome {
        0 => None,
        1 => Some(Ok(Increment::Done(receipt.value))),
        2 => Some(Ok(Increment::OutOfBounds(receipt.value))),
        3 => Some(Ok(Increment::NotANumber)),
        _ => Some(Err(Error::Unknown)),
    }
}

#[derive(Default)]
pub struct Outbox {
    /// By the number of their lane. Each queue has a task that empties it, and then removes it.
    pub waiting: RefCell<BTreeMap<u64, VecDeque<Waiting>>>,
    /// How many posts this server has made.
    pub posts: Cell<u64>,
    /// The lanes in which its receipts go to their other place.
    pub odd_lanes: RefCell<BTreeSet<u64>>,
    /// How many posts no combiner carried out.
    pub unserved: Cell<usize>,
    /// Batches of other servers' increments that this one has claimed. It claims no more once it is closing.
    pub serving: Cell<usize>,
    pub closing: Cell<bool>,
}

pub struct Waiting {
    pub key: Bytes,
    pub order: Order,
    pub deadline: Time,
    pub recall: Option<Recall>,
    pub outcome: oneshot::Sender<Outcome>,
}

impl Waiting {
    pub fn is_given_up(&self) -> bool {
        self.recall.as_ref().is_some_and(|recall| recall.caller.has_given_up())
    }
}

/// The order that does `first` and then `next`, if both are within bounds whenever it is.
fn sum(first: Order, next: Order) -> Option<Order> {
    let counter = |order: Order| (order.bucket, order.fingerprint);
    // The value between the two is the result less `next.by`.
    let (least, most) = if next.by >= 0 {
        (first.least.checked_add(next.by)?, first.most.saturating_add(next.by))
    } else {
        (first.least.saturating_add(next.by), first.most.checked_add(next.by)?)
    };
    (counter(first) == counter(next)).then_some(Order {
        by: first.by.checked_add(next.by)?,
        least: least.max(next.least),
        most: most.min(next.most),
        deadline_ms: first.deadline_ms.max(next.deadline_ms),
        ..first
    })
}

impl Outbox {
    /// The combiner from which `post` was taken may yet write its receipt, which must not replace that of a later one.
    pub fn avoid_receipt_of(&self, lane: u64, post: Post) {
        let mut odd_lanes = self.odd_lanes.borrow_mut();
        _ = if post.has_odd_nonce() { odd_lanes.remove(&lane) } else { odd_lanes.insert(lane) };
    }

    /// The first increment that waits for `lane` with all that can be added to it, and their sum.
    pub fn take(&self, lane: u64) -> Option<(Vec<Waiting>, Order)> {
        let mut lanes = self.waiting.borrow_mut();
        let waiting = lanes.get_mut(&lane)?;
        let mut group = vec![waiting.pop_front()?];
        let mut order = group[0].order;
        for next in std::mem::take(waiting) {
            match sum(order, next.order) {
                Some(both) => {
                    order = both;
                    group.push(next);
                }
                None => waiting.push_back(next),
            }
        }
        Some((group, order))
    }

    /// Undoes [`Outbox::take`], but for the increments that have been given up. Those go back to their callers.
    pub fn put_back(&self, lane: u64, group: Vec<Waiting>) {
        for waiting in group.into_iter().rev() {
            if waiting.is_given_up() {
                _ = waiting.outcome.send(None);
            } else {
                self.waiting.borrow_mut().entry(lane).or_default().push_front(waiting);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn apply(value: i64, order: Order) -> Option<i64> {
        value.checked_add(order.by).filter(|sum| (order.least..=order.most).contains(sum))
    }

    #[test]
    fn a_sum_is_done_exactly_when_its_parts_would_be() {
        let numbers = [i64::MIN, i64::MIN + 1, -2, -1, 0, 1, 3, i64::MAX - 1, i64::MAX];
        let (bucket, fingerprint) = Default::default();
        let mut orders = Vec::new();
        for (by, least) in numbers.into_iter().flat_map(|by| numbers.map(|least| (by, least))) {
            orders.extend(numbers.map(|most| Order {
                bucket,
                fingerprint,
                by,
                least,
                most,
                deadline_ms: 0,
                patience_ms: 0,
            }));
        }
        for (&first, &next) in orders.iter().flat_map(|first| orders.iter().map(move |next| (first, next))) {
            let Some(both) = sum(first, next) else { continue };
            for value in numbers {
                assert_eq!(apply(value, both), apply(value, first).and_then(|value| apply(value, next)));
            }
        }
        let one = Order {
            bucket,
            fingerprint,
            by: 1,
            least: i64::MIN,
            most: i64::MAX,
            deadline_ms: 0,
            patience_ms: 0,
        };
        assert_eq!(sum(one, one).map(|both| both.by), Some(2));
    }
}
