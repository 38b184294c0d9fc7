//! Combining the increments of many servers on one counter.
//!
//! Racing servers get one increment through every two round trips at best, however well they back off. So
//! when a counter is crowded, they post their increments in a box's scratch space instead. One of them, the
//! **combiner**, claims the posts, runs them as its own calls, which share one swap, and leaves receipts.
//! A lease has one post, so the increments that wait for it go as their sum.
//!
//! The bucket protocol knows nothing of this, and who combines is only a hint. An increment is applied at
//! most once because its post is claimed by one CAS or withdrawn by another, never both. The price: if a
//! combiner or the box dies with a post claimed, that increment's outcome is unknown.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use bytes::Bytes;
use fabric::{Broken, Flush, Time};
use futures::channel::oneshot;
use futures::future::join_all;
use layout::{Bucket, Fingerprint, Order, Post, Receipt, Scratch, Status};

use crate::call::Origin;
use crate::lease::Lease;
use crate::node::Node;
use crate::{Error, Increment};

/// A combiner gives up its role after this many looks at the posts without finding one.
const IDLE_ROUNDS_MAX: u32 = 16;

type Outcome = Option<Result<Increment, Error>>;

/// `None` is an increment that certainly was not applied, and that its own server must now make.
fn receipt(outcome: Outcome, company: usize) -> Receipt {
    let (outcome, value) = match outcome {
        Some(Ok(Increment::Done(value))) => (1, value),
        Some(Ok(Increment::OutOfBounds(value))) => (2, value),
        Some(Ok(Increment::NotANumber)) => (3, 0),
        Some(Err(Error::Unknown)) => (4, 0),
        Some(Err(_)) | None => (0, 0),
    };
    Receipt { outcome, company: company as u32, value }
}

fn outcome(receipt: Receipt) -> Outcome {
    match receipt.outcome {
        0 => None,
        1 => Some(Ok(Increment::Done(receipt.value))),
        2 => Some(Ok(Increment::OutOfBounds(receipt.value))),
        3 => Some(Ok(Increment::NotANumber)),
        _ => Some(Err(Error::Unknown)),
    }
}

/// The increments that wait for a lease's post, and whether a task is posting them.
#[derive(Default)]
pub struct Outbox {
    waiting: RefCell<VecDeque<Waiting>>,
    posting: Cell<bool>,
}

struct Waiting {
    key: Bytes,
    order: Order,
    deadline: Time,
    outcome: oneshot::Sender<Outcome>,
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
    /// The first increment that waits with all that can be added to it, and their sum.
    fn take(&self) -> Option<(Vec<Waiting>, Order)> {
        let mut waiting = self.waiting.borrow_mut();
        let mut group = vec![waiting.pop_front()?];
        let mut order = group[0].order;
        for next in std::mem::take(&mut *waiting) {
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
}

/// One counter's meeting place, on the first of its boxes that answers well.
#[derive(Clone)]
struct Relay {
    node: Rc<Node>,
    lease: Rc<Lease>,
    scratch: Scratch,
    key: Bytes,
    bucket: Bucket,
    fingerprint: Fingerprint,
}

/// Has a combiner carry out `order`. `None` if none did, and none will.
pub async fn increment(node: &Rc<Node>, key: &Bytes, order: Order, deadline: Time) -> Outcome {
    let lease = {
        let era = node.era();
        let active = era.map.partitions[order.bucket.partition as usize]
            .iter()
            .filter(|it| it.status == Status::Active);
        active
            .filter_map(|replica| era.lease(replica.box_id))
            .find(|lease| lease.lateness().is_none() && lease.link.broken().is_none())?
            .clone()
    };
    let (_admission, (outcome, mut answer)) = (node.admit().ok()?, oneshot::channel());
    lease.outbox.waiting.borrow_mut().push_back(Waiting { key: key.clone(), order, deadline, outcome });
    if !lease.outbox.posting.replace(true) {
        node.host.spawn(Box::pin(post_all(node.clone(), lease.clone())));
    }
    node.note_busy();
    if let Some(Ok(outcome)) = node.host.timeout(deadline.saturating_sub(node.host.now()), &mut answer).await
    {
        return outcome;
    }
    let mut waiting = lease.outbox.waiting.borrow_mut();
    let unposted = waiting.iter().position(|it| it.outcome.is_connected_to(&answer));
    Some(Err(unposted.and_then(|index| waiting.remove(index)).map_or(Error::Unknown, |_| Error::Unavailable)))
}

/// Empties a lease's outbox, one sum after another.
async fn post_all(node: Rc<Node>, lease: Rc<Lease>) {
    let scratch = Scratch::of(lease.link.greeting());
    while let Some((group, order)) = lease.outbox.take() {
        let (Order { bucket, fingerprint, .. }, now) = (order, node.host.now());
        let left = group.iter().map(|it| it.deadline.saturating_sub(now)).max().unwrap_or_default();
        let mut outcome = None;
        if !left.is_zero() && lease.lateness().is_none() && lease.link.broken().is_none() {
            let key = group[0].key.clone();
            let relay = Relay { node: node.clone(), lease: lease.clone(), scratch, key, bucket, fingerprint };
            let limit = left.min(node.config.step_limit.max(node.suspect_after() * 32));
            let posted = node.host.timeout(limit, relay.post(order)).await;
            outcome = posted.and_then(Result::ok).unwrap_or(Some(Err(Error::Unknown)));
        }
        // A sum that is out of bounds says nothing of its parts.
        if group.len() > 1 && matches!(outcome, Some(Ok(Increment::OutOfBounds(_)))) {
            outcome = None;
        }
        for waiting in group.into_iter().rev() {
            let _ = waiting.outcome.send(outcome);
            node.stats().relayed += u64::from(matches!(outcome, Some(Ok(_))));
            if let Some(Ok(Increment::Done(value))) = &mut outcome {
                *value = value.wrapping_sub(waiting.order.by);
            }
        }
    }
    lease.outbox.posting.set(false);
}

impl Relay {
    /// Holds a number that its combiner changes with every round, or zero.
    fn role(&self) -> u64 {
        self.scratch.role(self.fingerprint)
    }

    async fn post(&self, order: Order) -> Result<Outcome, Broken> {
        let (node, link, slot) = (&self.node, &self.lease.link, self.lease.pass.slot);
        let (post, began) = (Post::new(self.fingerprint, node.host.random()), node.host.now());
        link.write(self.scratch.order(slot), &order.encode(post), Flush::No);
        link.write(self.scratch.post(slot), &post.0.to_le_bytes(), Flush::No);
        let (mut last_role, mut changed_at) = (0, began);
        loop {
            let answer = link.read(self.scratch.receipt(slot), Receipt::BYTES, Flush::No);
            let (role, now) = (link.read(self.role(), 8, Flush::No).word().await?, node.host.now());
            if let Some(receipt) = Receipt::decode(post, &answer.await?) {
                node.hot.relay(
                    self.bucket,
                    receipt.outcome != 0 && (receipt.company > 1 || node.host.random() % 4 > 0),
                    now,
                );
                return Ok(outcome(receipt));
            }
            if role != last_role {
                (last_role, changed_at) = (role, now);
            }
            if role == 0 || now - changed_at > node.suspect_after() * 2 {
                node.host.spawn(Box::pin(self.clone().combine(role)));
            }
            // Nobody comes for it, perhaps because the role is busy with another counter.
            let neglected = now - began > node.suspect_after() * 4;
            if neglected && link.cas(self.scratch.post(slot), post.0, 0, Flush::No).word().await? == post.0 {
                node.hot.relay(self.bucket, false, now);
                return Ok(None);
            }
            node.host.sleep(node.round_trip.get().max(node.config.tick / 4).max((now - began) / 4)).await;
        }
    }

    /// Takes the role from `incumbent`, and serves posts for as long as they come.
    async fn combine(self, mut incumbent: u64) {
        let (node, link, mut idle_rounds) = (&self.node, &self.lease.link, 0);
        let posts_bytes = link.greeting().lease_slots as usize * 8;
        let mut elected = false;
        while idle_rounds < IDLE_ROUNDS_MAX && !node.closing.get() {
            let number = node.host.random().max(1);
            let role = link.cas(self.role(), std::mem::replace(&mut incumbent, number), number, Flush::No);
            // The losers of an election, who may be hundreds, do not read the posts.
            let posts = link.read(self.scratch.post(0), if elected { posts_bytes } else { 0 }, Flush::No);
            let confirmed = link.read(self.role(), 8, Flush::No);
            let (Ok(_), Ok(posts), Ok(holder)) = (role.await, posts.await, confirmed.word().await) else {
                return;
            };
            if holder != number {
                return;
            }
            elected = true;
            let waiting: Vec<_> = (0..)
                .zip(layout::words(&posts).map(Post))
                .filter(|(_, it)| it.awaits(self.fingerprint))
                .collect();
            idle_rounds = if waiting.is_empty() { idle_rounds + 1 } else { 0 };
            if !waiting.is_empty() && !node.closing.get() {
                node.serving.set(node.serving.get() + 1);
                node.host.spawn(Box::pin(self.clone().serve(waiting)));
            }
            node.host.sleep(node.round_trip.get() / 2).await;
        }
        link.cas(self.role(), incumbent, 0, Flush::No);
    }

    async fn serve(self, posts: Vec<(u32, Post)>) {
        let (node, link, company) = (&self.node, &self.lease.link, posts.len());
        let serve_one = async |(slot, post): (u32, Post)| {
            let claim = link.cas(self.scratch.post(slot), post.0, post.claimed().0, Flush::No);
            let order = link.read(self.scratch.order(slot), Order::BYTES, Flush::No);
            if claim.word().await? == post.0 {
                let ours = |order: &Order| {
                    (order.bucket, order.fingerprint) == (self.bucket, self.fingerprint)
                        && order.deadline_ms > node.host.unix_ms()
                };
                let outcome = match Order::decode(post, &order.await?).filter(ours) {
                    Some(order) => Some(
                        node.increment(
                            self.key.clone(),
                            order,
                            node.host.now() + node.config.step_limit * 2,
                            Origin::Relay,
                        )
                        .await,
                    ),
                    None => None,
                };
                link.write(self.scratch.receipt(slot), &receipt(outcome, company).encode(post), Flush::No);
            }
            Ok::<(), Broken>(())
        };
        join_all(posts.into_iter().map(serve_one)).await;
        node.serving.set(node.serving.get() - 1);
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
            orders.extend(numbers.map(|most| Order { bucket, fingerprint, by, least, most, deadline_ms: 0 }));
        }
        for (&first, &next) in orders.iter().flat_map(|first| orders.iter().map(move |next| (first, next))) {
            let Some(both) = sum(first, next) else { continue };
            for value in numbers {
                assert_eq!(apply(value, both), apply(value, first).and_then(|value| apply(value, next)));
            }
        }
        let one = Order { bucket, fingerprint, by: 1, least: i64::MIN, most: i64::MAX, deadline_ms: 0 };
        assert_eq!(sum(one, one).map(|both| both.by), Some(2));
    }
}
