//! A speed-up: one server's updates across tags that write the same key stand in line, and do not fight over it with
//! intents. Whoever is first takes those behind it along, and they are **folded** into one transaction.
//!
//! A member joins the lines of all its keys at once, so no two wait for each other, and none waits for ever. A line is
//! only a courtesy: no answer depends on it.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{HashMap, HashSet, VecDeque};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use foldhash::fast::FixedState;

use crate::transaction::member::{FOLDED_KEYS_MAX, MEMBERS_MAX, Member, News};

/// A turn that takes more than this share of its members' time has half as many after it, but no fewer than 15.
const TURN_SHARE: u32 = 4;
const HALVINGS_MAX: u32 = 4;
/// An overloaded line takes nobody who would wait for more than this share of their time.
const OVERLOADED_SHARE: u32 = 6;

#[derive(Default)]
struct Line {
    members: VecDeque<Rc<Member>>,
    /// Theirs together.
    weight: usize,
    /// How many of them are folded. Those are all in one transaction, which has the turn.
    folded: usize,
    /// Those who may only read must not keep a line alive for each other.
    has_writer: bool,
    turns: usize,
    /// How long the last turns took.
    lengths: [Duration; 3],
    shortest: Option<Duration>,
    halvings: u32,
    /// When it last refused somebody.
    refused_at: Option<Time>,
    /// When its last fold began.
    folded_at: Time,
}

impl Line {
    /// The weight that one turn takes.
    fn room(&self) -> usize {
        FOLDED_KEYS_MAX >> self.halvings
    }

    /// The median, so that one pause of the process counts for nothing.
    fn turn_length(&self) -> Duration {
        let mut lengths = self.lengths;
        lengths.sort_unstable();
        lengths[1]
    }

    fn is_led_by(&self, member: &Member) -> bool {
        self.folded == 0 && std::ptr::eq(&*self.members[0], member)
    }

    fn wake_first(&self) {
        self.members.front().filter(|_| self.folded == 0).inspect(|first| first.wake());
    }
}

/// The longest line of a member. Its key is the member's **hot key**.
pub struct Longest {
    pub key: Bytes,
    pub members: usize,
    /// How many turns it has had without a break.
    pub turns: usize,
    /// How long a turn takes, if more members wait than fit in one. Otherwise zero.
    pub crowded_turn: Duration,
}

/// A key is here for as long as anybody is in its line.
#[derive(Default)]
pub struct Lines(RefCell<HashMap<Bytes, Line, FixedState>>);

impl Lines {
    /// Whether one of its keys is being written.
    pub fn have_writer(&self, member: &Member) -> bool {
        let lines = self.0.borrow();
        !lines.is_empty() && member.keys().any(|key| lines.get(key).is_some_and(|line| line.has_writer))
    }

    /// Whether one of its lines is too long for it, with a `gap` after each turn.
    ///
    /// A line that has lately refused somebody is **overloaded**. To keep it full would only make all wait, so it then takes no
    /// more than it soon serves.
    pub fn refuse(&self, member: &Member, now: Time, gap: Duration) -> bool {
        let (mut lines, time_left) = (self.0.borrow_mut(), member.deadline.saturating_sub(now));
        let mut refuses = |line: &mut Line| {
            let full_turns = (line.weight / line.room()) as u32;
            let turn = line.turn_length() + gap;
            let elapsed = if line.folded > 0 { (now - line.folded_at).min(turn) } else { Duration::ZERO };
            let wait = turn * (full_turns + 1) - elapsed;
            let is_overloaded = line.refused_at.is_some_and(|at| now < at + member.timeout());
            // The next turn must still fill up.
            let is_long = wait > (time_left / OVERLOADED_SHARE).max(turn * 3 / 2);
            // The rest of its time is for the commit, and for a guess that is too low.
            let refuses = full_turns > 0 && (wait > time_left * 11 / 16 || (is_overloaded && is_long));
            line.refused_at = refuses.then_some(now).or(line.refused_at);
            refuses
        };
        member.keys().any(|key| lines.get_mut(key).is_some_and(&mut refuses))
    }

    pub fn join(&self, member: &Rc<Member>) {
        let (mut lines, weight) = (self.0.borrow_mut(), member.weight());
        member.is_in_line.set(true);
        for key in member.keys() {
            let line = lines.entry(key.clone()).or_default();
            line.members.push_back(member.clone());
            line.weight += weight;
        }
    }

    pub fn leave(&self, member: &Member) {
        if !member.is_in_line.take() {
            return;
        }
        let (mut lines, weight) = (self.0.borrow_mut(), member.weight());
        for key in member.keys() {
            let line = lines.get_mut(key).expect("it is in this line");
            let place = line.members.iter().position(|other| std::ptr::eq(&**other, member));
            line.members.remove(place.expect("it is in this line"));
            line.weight -= weight;
            line.folded -= usize::from(member.is_folded.get());
            line.wake_first();
            if line.members.is_empty() {
                lines.remove(key);
            }
        }
    }

    fn for_each_of(&self, member: &Member, change: impl Fn(&mut Line)) {
        let mut lines = self.0.borrow_mut();
        let keys = member.keys().filter(|_| member.is_in_line.get());
        keys.for_each(|key| change(lines.get_mut(key).expect("it is in this line")));
    }

    /// Notes whether the last run of a member has written.
    pub fn note_run(&self, member: &Member, writes: bool) {
        self.for_each_of(member, |line| line.has_writer = writes);
    }

    /// Its members had `timeout` in all.
    pub fn note_turn(&self, key: &Bytes, length: Duration, timeout: Duration) {
        if let Some(line) = self.0.borrow_mut().get_mut(key) {
            line.turns += 1;
            line.lengths[line.turns % line.lengths.len()] = length;
            // Fewer members would not save the round trips that any turn takes.
            let shortest = *line.shortest.insert(length.min(line.shortest.unwrap_or(length)));
            let longest = (timeout / TURN_SHARE).max(shortest * 3).min(timeout / 2);
            if length > longest {
                line.halvings = HALVINGS_MAX.min(line.halvings + 1);
            } else if length * 2 < longest {
                line.halvings = line.halvings.saturating_sub(1);
            }
        }
    }

    pub fn is_first(&self, member: &Member) -> bool {
        let lines = self.0.borrow();
        member.is_in_line.get() && member.keys().all(|key| lines[key].is_led_by(member))
    }

    pub fn news(&self, member: &Member) -> impl Future<Output = News> {
        poll_fn(|context| {
            member.waker.set(Some(context.waker().clone()));
            let news = member.news.take().or_else(|| self.is_first(member).then_some(News::Turn));
            news.map_or(Poll::Pending, Poll::Ready)
        })
    }

    /// `None` if the member is in no line.
    pub fn longest(&self, member: &Member) -> Option<Longest> {
        let lines = self.0.borrow();
        let own = member.keys().filter(|_| member.is_in_line.get()).map(|key| (key, &lines[key]));
        let (key, line) = own.min_by_key(|(_, line)| Reverse(line.members.len()))?;
        let crowded_turn = if line.weight > line.room() { line.turn_length() } else { Duration::ZERO };
        Some(Longest { key: key.clone(), members: line.members.len(), turns: line.turns, crowded_turn })
    }

    /// Folds the first in the line of `key`, whose turn it is, with those behind it whose other keys are free.
    /// Those behind them in other lines come too, if some key of theirs `is_near`. `None` if it finds no company.
    pub fn fold(&self, key: &Bytes, now: Time, is_near: impl Fn(&Bytes) -> bool) -> Option<Vec<Rc<Member>>> {
        let members = self.company(key, is_near);
        if members.len() < 2 {
            return None;
        }
        for member in &members {
            member.is_folded.set(true);
            self.for_each_of(member, |line| (line.folded, line.folded_at) = (line.folded + 1, now));
        }
        Some(members)
    }

    fn company(&self, key: &Bytes, is_near: impl Fn(&Bytes) -> bool) -> Vec<Rc<Member>> {
        let lines = self.0.borrow();
        let (mut members, mut taken) = (Vec::new(), HashSet::<_, FixedState>::default());
        let (mut members_max, mut weight, room) = (MEMBERS_MAX, 0, lines[key].room());
        let mut candidates = VecDeque::from_iter(lines[key].members.iter().take(2 * MEMBERS_MAX));
        while let Some(member) = candidates.pop_front() {
            let fits = members.len() < member.company_max.get() && weight + member.weight() <= room;
            let is_free = |key| taken.contains(key) || lines[key].is_led_by(member);
            let is_new = || !members.iter().any(|other| Rc::ptr_eq(other, member));
            if fits
                && is_new()
                && member.keys().all(is_free)
                && member.keys().any(&is_near)
                && member.may_keep(0)
            {
                members_max = members_max.min(member.company_max.get());
                weight += member.weight();
                for other in member.keys() {
                    if taken.insert(other) && other != key && candidates.len() < MEMBERS_MAX {
                        candidates.extend(lines[other].members.iter().skip(1).take(MEMBERS_MAX));
                    }
                }
                members.push(member.clone());
            }
            if members.is_empty() || members.len() == members_max {
                break;
            }
        }
        members
    }

    /// Ends a member's part in a folded transaction. Without `news` it keeps its places, and waits for another turn.
    pub fn unfold(&self, member: &Member, news: Option<News>) {
        if news.is_some() {
            self.leave(member);
        }
        self.for_each_of(member, |line| {
            line.folded -= 1;
            line.wake_first();
        });
        member.is_folded.set(false);
        member.news.set(news.or((!member.is_in_line.get()).then_some(News::SetAside)));
        member.wake();
    }
}
