//! The writes that wait to be posted. A server has one letter at a time in each bucket.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use futures::channel::oneshot;
use layout::{Bucket, Letter};

use super::company::Company;
use super::lane::Lanes;
use super::order::{Order, Outcome};
use crate::error::Error;
use crate::recall::Recall;

/// `None` is a write that certainly was not applied, and that its own server must now make.
pub type Fate = Option<Result<Outcome, Error>>;

#[derive(Default)]
pub struct Outbox {
    /// Each queue has a task that empties it, and then removes it.
    pub waiting: RefCell<BTreeMap<Bucket, VecDeque<Waiting>>>,
    pub lanes: Lanes,
    pub company: Company,
    /// The longest that a letter has lately waited for its fate.
    pub slowness: Cell<Duration>,
    /// How long they have waited on average.
    pub mean_wait: Cell<Duration>,
    /// About the least that they have lately waited for their replies.
    pub least_wait: Cell<Duration>,
    /// The server makes no more states for the sake of others' posts alone.
    pub closing: Cell<bool>,
}

pub struct Waiting {
    pub key: Bytes,
    pub order: Order,
    pub deadline: Time,
    pub recall: Option<Recall>,
    pub fate: oneshot::Sender<Fate>,
}

impl Waiting {
    pub fn is_given_up(&self) -> bool {
        self.recall.as_ref().is_some_and(|recall| recall.caller.has_given_up())
    }
}

/// Writes of one key that go as one `order`.
pub struct Group {
    pub order: Order,
    pub parts: Vec<Waiting>,
}

impl Group {
    pub fn key(&self) -> &Bytes {
        &self.parts[0].key
    }

    pub fn to_layout(&self) -> layout::Order {
        self.order.to_layout(self.key().clone(), self.parts.iter().any(|part| part.recall.is_some()))
    }

    /// What its key and its value take.
    pub fn bytes(&self) -> usize {
        self.key().len() + self.order.value().len()
    }

    /// Tells each part its share of `fate`. Returns how many were carried out.
    pub fn end(self, mut fate: Fate) -> u64 {
        let mut done = 0;
        for (place, part) in self.parts.into_iter().enumerate().rev() {
            let mut own = fate;
            if let Some(Ok(outcome)) = fate.filter(|_| place > 0) {
                let (former, last) = outcome.split(&part.order);
                (fate, own) = (Some(Ok(former)), Some(Ok(last)));
            }
            let own = own.filter(|&it| it != Ok(Outcome::Declined));
            done += u64::from(matches!(own, Some(Ok(_))));
            _ = part.fate.send(own);
        }
        done
    }
}

impl Outbox {
    pub fn note_wait(&self, waited: Duration) {
        self.slowness.update(|last| (last * 7 / 8).max(waited));
        self.mean_wait.update(|last| (last * 7 + waited) / 8);
    }

    /// Whether a write would have to wait for the end of a letter.
    pub fn is_busy(&self, bucket: Bucket) -> bool {
        self.waiting.borrow().contains_key(&bucket)
    }

    /// The oldest writes that wait for `bucket`, for a letter of at most `room_bytes`. The first comes even if it does not fit.
    pub fn take(&self, bucket: Bucket, room_bytes: usize) -> Vec<Group> {
        let (mut all, mut groups) = (self.waiting.borrow_mut(), Vec::<Group>::new());
        let Some(waiting) = all.get_mut(&bucket) else { return groups };
        for next in std::mem::take(waiting) {
            let (has_room, own_bytes) =
                (groups.len() < Letter::ORDERS_MAX, next.key.len() + next.order.value().len());
            let fits = Letter::cell_bytes(groups.iter().map(Group::bytes).chain([own_bytes])) <= room_bytes;
            let may_join = |group: &&mut Group| fits || next.order.value().len() <= group.order.value().len();
            let mut alike = groups.iter_mut().filter(|group| *group.key() == next.key).filter(may_join);
            if let Some((both, group)) = alike.find_map(|it| Some((it.order.then(&next.order)?, it))) {
                group.order = both;
                group.parts.push(next);
            } else if groups.is_empty() || (has_room && fits) {
                groups.push(Group { order: next.order.clone(), parts: vec![next] });
            } else {
                waiting.push_back(next);
            }
        }
        groups
    }

    /// Undoes [`Outbox::take`], but for the writes that have been given up. Those go back to their callers.
    pub fn put_back(&self, bucket: Bucket, groups: Vec<Group>) {
        for waiting in groups.into_iter().flat_map(|group| group.parts).rev() {
            if waiting.is_given_up() {
                _ = waiting.fate.send(None);
            } else {
                self.waiting.borrow_mut().entry(bucket).or_default().push_front(waiting);
            }
        }
    }
}
