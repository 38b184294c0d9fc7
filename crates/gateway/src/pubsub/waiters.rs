//! The clients of a gateway that wait for keys, and whose turn it is to look.
//!
//! At each key they stand in **lines**, oldest first. A change of the key **stirs** its lines. The first of a stirred
//! line runs its command again, and a run that began after the stir and left nothing to take **settles** the line. So one
//! push costs one run, however many wait. A newcomer holds back while those who were there before it are being served.
//! One whose run is refused has seen nothing. It **steps aside**, and runs only now and then, until a run has seen its keys again.
//!
//! Nothing here decides who gets an element: the pool does, when a command runs.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use tokio::sync::Notify;

use crate::pubsub::key_filter::KeyFilter;

/// Rises with the time of arrival.
type Ticket = u64;

/// How CLIENT UNBLOCK ends a wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unblock {
    Timeout,
    Error,
}

/// What a waiter is to do next.
#[derive(Debug, PartialEq, Eq)]
pub enum Cue {
    Run,
    End(Unblock),
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum LineName {
    Shared(Bytes),
    Own(Ticket),
}

#[derive(Default)]
struct Line {
    /// Each with its client's id.
    waiting: BTreeMap<Ticket, u64>,
    aside: BTreeSet<Ticket>,
    holding_back: BTreeMap<Ticket, Arc<Notify>>,
    stirs: u64,
    settled_stirs: u64,
}

struct Waiter {
    bell: Arc<Notify>,
    /// Its first run has found nothing.
    is_blocked: bool,
    is_running: bool,
    unblock: Option<Unblock>,
}

/// By the client's id.
type ByClient = HashMap<u64, Waiter, foldhash::fast::RandomState>;

impl Line {
    fn is_stirred(&self) -> bool {
        self.stirs > self.settled_stirs
    }

    fn first(&self) -> Option<u64> {
        self.waiting.values().next().copied()
    }

    fn is_being_served(&self, waiters: &ByClient) -> bool {
        self.is_stirred() && self.first().is_some_and(|first| waiters[&first].is_blocked)
    }

    /// Wakes all who may have a cue since the line has changed.
    fn ring(&mut self, waiters: &ByClient) {
        if let Some(first) = self.first().filter(|_| self.is_stirred()) {
            waiters[&first].bell.notify_one();
        }
        if !self.is_being_served(waiters) {
            std::mem::take(&mut self.holding_back).values().for_each(|bell| bell.notify_one());
        }
    }
}

#[derive(Default)]
struct State {
    last_ticket: Ticket,
    lines: HashMap<Bytes, BTreeMap<LineName, Line>>,
    waiters: ByClient,
}

#[derive(Default)]
pub struct Waiters {
    state: Mutex<State>,
    awaited: KeyFilter,
    blocked: AtomicUsize,
    run_ended: Notify,
}

impl Waiters {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }

    /// Puts a client at the end of a line at each of `keys`, which are distinct. It must do so before its first run.
    pub fn join<'a>(&'a self, client: u64, keys: &'a [Bytes], line: Option<Bytes>) -> Place<'a> {
        let state = &mut *self.state();
        state.last_ticket += 1;
        let (ticket, bell) = (state.last_ticket, Arc::new(Notify::new()));
        let name = line.map_or(LineName::Own(ticket), LineName::Shared);
        for key in keys {
            let line = state.lines.entry(key.clone()).or_default().entry(name.clone()).or_default();
            line.waiting.insert(ticket, client);
            self.awaited.add(key);
        }
        let waiter = Waiter { bell: bell.clone(), is_blocked: false, is_running: false, unblock: None };
        state.waiters.insert(client, waiter);
        Place { all: self, client, ticket, keys, name, bell, stirs_seen: Vec::new(), is_due: false }
    }

    /// The key may have changed.
    pub fn stir(&self, key: &[u8]) {
        if self.awaited.may_have(key) {
            let State { lines, waiters, .. } = &mut *self.state();
            for line in lines.get_mut(key).into_iter().flat_map(BTreeMap::values_mut) {
                line.stirs += 1;
                line.ring(waiters);
            }
        }
    }

    pub fn may_await(&self, key: &[u8]) -> bool {
        self.awaited.may_have(key)
    }

    /// Waits until those who compete for `key` have taken what its changes so far have brought.
    pub async fn until_served(&self, key: &[u8]) {
        let mut stirs_at_first = BTreeMap::new();
        loop {
            let run_ended = self.run_ended.notified();
            {
                let State { lines, waiters, .. } = &*self.state();
                let is_served = |(name, line): (&LineName, &Line)| {
                    matches!(name, LineName::Own(_))
                        || !line.is_being_served(waiters)
                        || line.settled_stirs >= *stirs_at_first.entry(name.clone()).or_insert(line.stirs)
                };
                if lines.get(key).into_iter().flatten().all(is_served) {
                    return;
                }
            }
            run_ended.await;
        }
    }

    pub fn blocked_count(&self) -> usize {
        self.blocked.load(SeqCst)
    }

    pub fn is_blocked(&self, client: u64) -> bool {
        self.state().waiters.get(&client).is_some_and(|waiter| waiter.is_blocked)
    }

    /// Whether the client was blocked, and is certain to take nothing. `None` while its command runs.
    pub fn try_unblock(&self, client: u64, how: Unblock) -> Option<bool> {
        match self.state().waiters.get_mut(&client).filter(|waiter| waiter.unblock.is_none()) {
            None => Some(false),
            Some(waiter) if waiter.is_running || !waiter.is_blocked => None,
            Some(waiter) => Some(waiter.unblock.replace(how).is_none()),
        }
    }

    pub async fn unblock(&self, client: u64, how: Unblock) -> bool {
        loop {
            let run_ended = self.run_ended.notified();
            match self.try_unblock(client, how) {
                Some(was_blocked) => return was_blocked,
                None => run_ended.await,
            }
        }
    }
}

/// One client's place in its lines. If it is dropped while one is stirred, the next in that line runs.
pub struct Place<'a> {
    all: &'a Waiters,
    client: u64,
    ticket: Ticket,
    keys: &'a [Bytes],
    name: LineName,
    bell: Arc<Notify>,
    /// By key, when its last run began.
    stirs_seen: Vec<u64>,
    /// It has waited for a while since that run. Then it runs again if it stands aside.
    is_due: bool,
}

impl Place<'_> {
    fn each_line(&self, state: &mut State, mut visit: impl FnMut(&mut Line, &ByClient)) {
        for key in self.keys {
            let line = state.lines.get_mut(key).and_then(|lines| lines.get_mut(&self.name));
            visit(line.expect("it stands there"), &state.waiters);
        }
    }

    fn own<'s>(&self, state: &'s mut State) -> &'s mut Waiter {
        state.waiters.get_mut(&self.client).expect("it has joined")
    }

    /// Safe to cancel.
    pub async fn cue(&mut self) -> Cue {
        loop {
            match self.take_cue() {
                Some(cue) => return cue,
                None => self.bell.notified().await,
            }
        }
    }

    pub fn take_cue(&mut self) -> Option<Cue> {
        let state = &mut *self.all.state();
        let &mut Waiter { is_blocked, unblock, .. } = self.own(state);
        if let Some(how) = unblock {
            return Some(Cue::End(how));
        }
        let (mut has_turn, mut holds_back, mut stirs) = (false, false, Vec::new());
        self.each_line(state, |line, waiters| {
            has_turn |= line.is_stirred() && line.first() == Some(self.client);
            has_turn |= self.is_due && line.aside.contains(&self.ticket);
            stirs.push(line.stirs);
            if !is_blocked && line.is_being_served(waiters) {
                line.holding_back.insert(self.ticket, self.bell.clone());
                holds_back = true;
            }
        });
        let runs = if is_blocked { has_turn } else { !holds_back };
        if runs {
            (self.stirs_seen, self.is_due) = (stirs, false);
            self.own(state).is_running = true;
        }
        runs.then_some(Cue::Run)
    }

    /// Its run has left nothing at its keys for the others, or has stirred them again.
    pub fn settle(&mut self) {
        let mut seen = std::mem::take(&mut self.stirs_seen).into_iter();
        self.each_line(&mut self.all.state(), |line, waiters| {
            line.settled_stirs = line.settled_stirs.max(seen.next().unwrap_or(0));
            line.ring(waiters);
        });
    }

    /// Its run has found nothing.
    pub fn block(&mut self) {
        self.each_line(&mut self.all.state(), |line, _| {
            if line.aside.remove(&self.ticket) {
                line.waiting.insert(self.ticket, self.client);
            }
        });
        self.settle();
        self.end_run();
    }

    /// Its run has been refused, perhaps for a key that the others do not need. So the next of each line has the turn.
    pub fn step_aside(&mut self) {
        self.each_line(&mut self.all.state(), |line, waiters| {
            line.waiting.remove(&self.ticket);
            line.aside.insert(self.ticket);
            line.ring(waiters);
        });
        self.end_run();
    }

    fn end_run(&self) {
        let state = &mut *self.all.state();
        let own = self.own(state);
        own.is_running = false;
        if !std::mem::replace(&mut own.is_blocked, true) {
            self.all.blocked.fetch_add(1, SeqCst);
        }
        self.all.run_ended.notify_waiters();
    }

    /// Stirs the lines in which it is first, as a key may have changed without anybody saying so.
    pub fn suspect_change(&mut self) {
        self.is_due = true;
        self.each_line(&mut self.all.state(), |line, _| {
            line.stirs += u64::from(line.first() == Some(self.client));
        });
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let state = &mut *self.all.state();
        self.each_line(state, |line, waiters| {
            line.waiting.remove(&self.ticket);
            line.aside.remove(&self.ticket);
            line.holding_back.remove(&self.ticket);
            line.ring(waiters);
        });
        for key in self.keys {
            self.all.awaited.remove(key);
            let lines = state.lines.get_mut(key).expect("it stood there");
            if lines[&self.name].waiting.is_empty() && lines[&self.name].aside.is_empty() {
                lines.remove(&self.name);
            }
            if lines.is_empty() {
                state.lines.remove(key);
            }
        }
        let was_blocked = state.waiters.remove(&self.client).is_some_and(|own| own.is_blocked);
        self.all.blocked.fetch_sub(was_blocked.into(), SeqCst);
        self.all.run_ended.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    static KEYS: [Bytes; 2] = [Bytes::from_static(b"a"), Bytes::from_static(b"b")];
    const LINE: Option<&str> = Some("list");

    fn blocked<'a>(
        all: &'a Waiters,
        client: u64,
        keys: &'a [Bytes],
        line: Option<&'static str>,
    ) -> Place<'a> {
        let mut place = all.join(client, keys, line.map(Bytes::from));
        assert_eq!(place.take_cue(), Some(Cue::Run));
        place.block();
        place
    }

    #[test]
    fn the_oldest_of_each_line_runs_and_a_newcomer_holds_back() {
        let all = Waiters::default();
        let [mut first, mut second] = [1, 2].map(|client| blocked(&all, client, &KEYS, LINE));
        let mut readers = [3, 4].map(|client| blocked(&all, client, &KEYS, None));
        all.stir(b"b");
        let mut newcomer = all.join(5, &KEYS[1..], LINE.map(Bytes::from));
        assert_eq!([second.take_cue(), newcomer.take_cue(), first.take_cue()], [None, None, Some(Cue::Run)]);
        assert!(readers.iter_mut().all(|reader| reader.take_cue() == Some(Cue::Run)));
        drop(first);
        assert_eq!([newcomer.take_cue(), second.take_cue()], [None, Some(Cue::Run)]);
        second.block();
        assert_eq!([second.take_cue(), newcomer.take_cue()], [None, Some(Cue::Run)]);
        drop((second, readers, newcomer));
        assert!(all.state().lines.is_empty() && all.blocked_count() == 0);
    }

    #[test]
    fn a_reader_waits_for_the_waiters_but_not_for_later_changes() {
        let all = Waiters::default();
        let mut place = blocked(&all, 1, &KEYS, LINE);
        all.stir(b"a");
        let mut served = Box::pin(all.until_served(b"a"));
        assert_eq!(((&mut served).now_or_never(), place.take_cue()), (None, Some(Cue::Run)));
        all.stir(b"a");
        place.block();
        assert_eq!(served.now_or_never(), Some(()));
    }

    #[test]
    fn one_who_is_refused_passes_the_turn_on_and_later_has_its_place_again() {
        let all = Waiters::default();
        let [mut first, mut second] = [1, 2].map(|client| blocked(&all, client, &KEYS, LINE));
        all.stir(b"a");
        assert_eq!(first.take_cue(), Some(Cue::Run));
        first.step_aside();
        assert_eq!([first.take_cue(), second.take_cue()], [None, Some(Cue::Run)]);
        second.block();
        first.suspect_change();
        assert_eq!(first.take_cue(), Some(Cue::Run));
        first.block();
        all.stir(b"a");
        assert_eq!([second.take_cue(), first.take_cue()], [None, Some(Cue::Run)]);
        first.step_aside();
        drop((second, first));
        assert!(all.state().lines.is_empty() && all.blocked_count() == 0);
    }

    #[test]
    fn a_change_during_a_run_is_not_lost() {
        let all = Waiters::default();
        let mut place = all.join(1, &KEYS, None);
        assert_eq!(place.take_cue(), Some(Cue::Run));
        all.stir(b"a");
        place.block();
        assert_eq!(place.take_cue(), Some(Cue::Run));
    }

    #[test]
    fn a_client_is_unblocked_only_between_its_runs() {
        let all = Waiters::default();
        let mut place = blocked(&all, 1, &KEYS, LINE);
        place.suspect_change();
        assert_eq!((place.take_cue(), all.try_unblock(1, Unblock::Error)), (Some(Cue::Run), None));
        place.block();
        all.stir(b"a");
        assert_eq!(all.try_unblock(1, Unblock::Error), Some(true));
        assert_eq!(place.take_cue(), Some(Cue::End(Unblock::Error)));
    }
}
