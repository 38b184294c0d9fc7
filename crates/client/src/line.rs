//! A speed-up: one server's transactions that write the same key stand in line, and do not fight over it with intents.
//!
//! A transaction joins the lines of all its keys at once, so no two wait for each other. A line is only a courtesy.
//! Whoever is at its head for too long leaves it and goes on, and so does whoever has waited for too long.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

use bytes::Bytes;
use foldhash::fast::FixedState;

#[derive(Default)]
struct Member {
    /// The lines in which somebody is ahead of it.
    lines_to_wait: Cell<usize>,
    /// How many have had a key before it without a break.
    streak: Cell<u32>,
    writes: Cell<bool>,
    waker: Cell<Option<Waker>>,
}

/// A key is here for as long as anybody is in its line.
#[derive(Default)]
pub struct Lines(RefCell<HashMap<Bytes, VecDeque<Rc<Member>>, FixedState>>);

/// One transaction's places. Dropping it leaves the lines.
pub struct Places<'a> {
    lines: &'a Lines,
    keys: RefCell<Vec<&'a Bytes>>,
    member: Rc<Member>,
}

impl Lines {
    /// Whether one of these keys is being written. Those who may only read must not keep a line alive for each other.
    pub fn have_writer<'a>(&self, mut keys: impl Iterator<Item = &'a Bytes>) -> bool {
        let lines = self.0.borrow();
        let has_writer = |line: &VecDeque<Rc<Member>>| line.iter().take(2).any(|member| member.writes.get());
        !lines.is_empty() && keys.any(|key| lines.get(key).is_some_and(has_writer))
    }

    /// The keys must be distinct.
    pub fn join<'a>(&'a self, keys: impl Iterator<Item = &'a Bytes>) -> Places<'a> {
        let (member, keys) = (Rc::<Member>::default(), Vec::from_iter(keys));
        let mut lines = self.0.borrow_mut();
        for &key in &keys {
            let line = lines.entry(key.clone()).or_default();
            member.lines_to_wait.update(|count| count + usize::from(!line.is_empty()));
            line.push_back(member.clone());
        }
        Places { lines: self, keys: keys.into(), member }
    }
}

impl Places<'_> {
    pub fn is_first(&self) -> bool {
        self.member.lines_to_wait.get() == 0
    }

    /// Waits until it is first in all its lines. Returns how many have gone before it without a break.
    pub fn turn(&self) -> impl Future<Output = u32> {
        poll_fn(|context| {
            self.member.waker.set(Some(context.waker().clone()));
            if self.is_first() { Poll::Ready(self.member.streak.get()) } else { Poll::Pending }
        })
    }

    pub fn note_write(&self) {
        self.member.writes.set(true);
    }

    pub fn leave(&self) {
        let mut lines = self.lines.0.borrow_mut();
        for key in self.keys.take() {
            let line = lines.get_mut(key).expect("it is in this line");
            let place = line.iter().position(|member| Rc::ptr_eq(member, &self.member));
            line.remove(place.expect("it is in this line"));
            match line.front() {
                None => _ = lines.remove(key),
                Some(next) if place == Some(0) => {
                    next.lines_to_wait.update(|count| count - 1);
                    next.streak.set(self.member.streak.get().wrapping_add(1));
                    next.waker.take().into_iter().for_each(Waker::wake);
                }
                Some(_) => {}
            }
        }
    }
}

impl Drop for Places<'_> {
    fn drop(&mut self) {
        self.leave();
    }
}
