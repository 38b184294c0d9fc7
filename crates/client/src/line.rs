//! A speed-up: one server's transactions that write the same key stand in line, and do not fight over it with intents.
//!
//! A transaction joins the lines of all its keys at once, so no two wait for each other. A line is only a courtesy.
//! Whoever is at its head for too long leaves it and goes on, and so does whoever has waited for too long
//! behind such a one. But a line that moves, and is still too long, is **overloaded**. If all left it, they would only
//! abort each other. So they are refused, and until the line has ended it takes no more than it soon serves.
//!
//! The heads of several servers' lines do fight, and the last winner has the best start. So a line that has lately met a
//! transaction which had waited for longer than its own head [gives way](Places::should_give_way).

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;

/// A line moves if so many have had their turn for each that has stepped aside, and once more.
const SERVED_PER_STUCK_MIN: usize = 4;
/// Fewer do little harm if they leave their line and fight.
const OVERLOADED_LENGTH_MIN: usize = 32;
/// An overloaded line keeps this share of what it has served during the longest wait.
const OVERLOADED_SHARE: usize = 8;
/// A rival's wait is remembered for this many turns. One that starves seldom gets an intent in to show it. But one that
/// is slow, or dead, must not hold a line back for long.
const RIVAL_TURNS: u32 = 8;

#[derive(Default)]
struct Line {
    members: VecDeque<Rc<Member>>,
    gone: Gone,
    /// Present once it is overloaded.
    length_max: Option<usize>,
    /// The longest that a rival on this key had waited, and for how many more turns that counts.
    rival: (Duration, u32),
}

/// Those who have left the head of a line.
#[derive(Clone, Copy, Default)]
struct Gone {
    served: usize,
    stuck: usize,
}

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
pub struct Lines(RefCell<HashMap<Bytes, Line, FixedState>>);

/// One transaction's places. Dropping it leaves the lines.
pub struct Places<'a> {
    lines: &'a Lines,
    /// With who had left each line when it joined.
    keys: RefCell<Vec<(&'a Bytes, Gone)>>,
    member: Rc<Member>,
}

impl Lines {
    /// Whether one of these keys is being written. Those who may only read must not keep a line alive for each other.
    pub fn have_writer<'a>(&self, mut keys: impl Iterator<Item = &'a Bytes>) -> bool {
        let lines = self.0.borrow();
        let has_writer = |line: &Line| line.members.iter().take(2).any(|member| member.writes.get());
        !lines.is_empty() && keys.any(|key| lines.get(key).is_some_and(has_writer))
    }

    /// For one who has met, on `key`, a pending transaction that has `waited` since its call.
    pub fn note_rival(&self, key: &Bytes, waited: Duration) {
        if let Some(line) = self.0.borrow_mut().get_mut(key) {
            let (longest, turns) = line.rival;
            if turns == 0 || waited >= longest {
                line.rival = (waited, RIVAL_TURNS);
            }
        }
    }

    /// The keys must be distinct. `None` if one of their lines takes no more.
    pub fn join<'a>(&'a self, keys: impl Iterator<Item = &'a Bytes>) -> Option<Places<'a>> {
        let (member, mut keys) =
            (Rc::<Member>::default(), Vec::from_iter(keys.map(|key| (key, Gone::default()))));
        let mut lines = self.0.borrow_mut();
        let is_full = |line: &Line| line.length_max.is_some_and(|most| line.members.len() >= most);
        if keys.iter().any(|&(key, _)| lines.get(key).is_some_and(is_full)) {
            return None;
        }
        for (key, gone) in &mut keys {
            let line = lines.entry(Bytes::clone(key)).or_default();
            member.lines_to_wait.update(|count| count + usize::from(!line.members.is_empty()));
            line.members.push_back(member.clone());
            *gone = line.gone;
        }
        Some(Places { lines: self, keys: keys.into(), member })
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

    /// For one whose turn has come: whether a rival on one of its keys is likely to have waited for longer.
    pub fn should_give_way(&self, waited: Duration) -> bool {
        let (mut lines, mut has_older) = (self.lines.0.borrow_mut(), false);
        for &(key, _) in self.keys.borrow().iter() {
            let (longest, turns) = &mut lines.get_mut(key).expect("it is in this line").rival;
            has_older |= *turns > 0 && *longest > waited;
            *turns = turns.saturating_sub(1);
        }
        has_older
    }

    pub fn note_write(&self) {
        self.member.writes.set(true);
    }

    /// For one who can wait no longer: marks those of its lines that are overloaded, and returns whether any is.
    pub fn find_overload(&self) -> bool {
        let (mut lines, mut is_overloaded) = (self.lines.0.borrow_mut(), false);
        for &(key, before) in self.keys.borrow().iter() {
            let line = lines.get_mut(key).expect("it is in this line");
            let (served, stuck) = (line.gone.served - before.served, line.gone.stuck - before.stuck);
            let moves = served >= SERVED_PER_STUCK_MIN * (stuck + 1);
            if moves
                && line.members.len() >= OVERLOADED_LENGTH_MIN
                && !Rc::ptr_eq(&line.members[0], &self.member)
            {
                line.length_max = Some((served / OVERLOADED_SHARE).max(SERVED_PER_STUCK_MIN));
                is_overloaded = true;
            }
        }
        is_overloaded
    }

    /// For one whose turn has come soon: its lines may be a little longer than it found them.
    pub fn note_short_wait(&self) {
        let mut lines = self.lines.0.borrow_mut();
        for &(key, before) in self.keys.borrow().iter() {
            let line = lines.get_mut(key).expect("it is in this line");
            let served = line.gone.served - before.served;
            line.length_max = line.length_max.map(|most| most.max(served + served / OVERLOADED_SHARE + 2));
        }
    }

    /// Leaves the lines, to go on outside them.
    pub fn step_aside(&self) {
        self.leave(|gone| gone.stuck += 1);
    }

    fn leave(&self, count: fn(&mut Gone)) {
        let mut lines = self.lines.0.borrow_mut();
        for (key, _) in self.keys.take() {
            let Line { members, gone, .. } = lines.get_mut(key).expect("it is in this line");
            if self.is_first() {
                count(gone);
            }
            let place = members.iter().position(|member| Rc::ptr_eq(member, &self.member));
            members.remove(place.expect("it is in this line"));
            match members.front() {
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
        self.leave(|gone| gone.served += 1);
    }
}
