//! The turns of [`Order::Key`](crate::args::Order::Key), of which each tag has its own.
//!
//! A command begins once those before it on its tag have ended, and no command before it may use other keys. Those of one
//! tag that can begin together are one [`Fold`]. A reply that is ready before its turn waits in its command's place.

use std::rc::Rc;

use client::HashSlot;

use super::{HELD_BYTES_MAX, Pipeline, THREAD_WINDOW, TURN_BYTES, Waiting, bytes_of, window_beside};
use crate::commands::Request;
use crate::execute::{self, Group};
use crate::resp::reply::Reply;
use crate::store::Store;

/// Commands on one tag that have been taken out of the pipeline.
pub struct Fold {
    /// Its own, so that its time and its memory count apart from those of the others.
    pub store: Store,
    requests: Vec<Request>,
    /// Of each command: how many its connection has had before it.
    numbers: Group,
    replies: Vec<Reply>,
    is_overdue: bool,
    t: fabric::Time, //TEMP
    _counted: Rc<()>,
}

impl Fold {
    pub async fn run(mut self) -> Fold {
        self.replies = execute::folded(&self.store, &self.requests, self.store.turn_reply_bytes_max()).await;
        self
    }

    /// To be refused as overdue is no failure.
    pub fn has_failed(&self) -> bool {
        !self.is_overdue && self.replies.iter().any(Reply::is_unavailable_or_unknown)
    }

    pub fn may_have_written(&self) -> bool {
        self.store.turn_wrote.get() && !self.replies.iter().all(Reply::is_unavailable)
    }
}

/// Two tags that share a hash slot only wait for each other needlessly.
struct HashSlots([u64; HashSlot::COUNT / 64]);

impl HashSlots {
    fn insert(&mut self, slot: HashSlot) {
        self.0[slot.index() / 64] |= 1 << (slot.index() % 64);
    }

    fn contains(&self, slot: HashSlot) -> bool {
        self.0[slot.index() / 64] & 1 << (slot.index() % 64) != 0
    }
}

impl Pipeline {
    /// Takes out all that may begin beside the `running` folds, as far as there is room. With none running, that is at least
    /// the first command.
    pub fn begin_folds(&mut self, store: &Store, running: usize, mut begin: impl FnMut(Fold)) {
        let (worker, free) = (&store.worker, self.free_places_by_tag());
        let free_calls = window_beside(&worker.busy)
            .saturating_sub(running)
            .max(tune("TW", THREAD_WINDOW).saturating_sub(Rc::strong_count(&worker.folds)));
        let keys = free.iter().filter_map(|&place| self.waiting[place].only_key());
        for (count, group) in execute::group_by_tag(keys).into_iter().take(free_calls).enumerate() {
            let store = store.for_fold();
            if running + count > 0 && store.account.take_spare_calls(1) == 0 {
                return;
            }
            let places = || group.iter().map(|&at| free[at]);
            let requests = Vec::from_iter(places().map(|place| self.take_out(place)));
            begin(Fold {
                store,
                requests,
                t: worker.recently(), //TEMP
                numbers: places().map(|place| self.finished_count.wrapping_add(place)).collect(),
                replies: Vec::new(),
                is_overdue: self.overdue_count > 0,
                _counted: worker.folds.clone(),
            });
        }
    }

    /// The places of the commands that need wait for no other.
    fn free_places_by_tag(&mut self) -> Vec<usize> {
        // Replies that wait for their turn must not pile up. The commands before them still have to run.
        let reach = if self.held_bytes > 2 * HELD_BYTES_MAX { self.begun_count.max(1) } else { self.window };
        let reach = if self.overdue_count > 0 { reach.min(self.overdue_count) } else { reach };
        let (mut taken, mut free) = (HashSlots([0; _]), Vec::new());
        for (place, waiting) in self.waiting.iter_mut().take(reach).enumerate() {
            if waiting.hash_slot.is_none() {
                waiting.hash_slot = waiting.sole_key().map(|key| HashSlot::of(key));
            }
            match waiting.hash_slot {
                Some(slot) if waiting.is_running => taken.insert(slot),
                Some(slot) if taken.contains(slot) => {}
                Some(_) => free.push(place),
                None if waiting.request.is_err() && place < self.begun_count => {}
                None => break,
            }
        }
        free
    }

    fn take_out(&mut self, place: usize) -> Request {
        self.begun_count = self.begun_count.max(place + 1);
        let waiting = &mut self.waiting[place];
        waiting.is_running = true;
        std::mem::replace(&mut waiting.request, Err(Reply::Nil)).expect("it has a key")
    }

    /// Puts a fold's replies in their places, and the commands back that it has not come to.
    pub fn end_fold(&mut self, fold: Fold) {
        for n in &fold.numbers { //TEMP
            let k = fold.requests.iter().any(|it| it.writes() == Some(true)) as usize * 2 + (fold.requests.len() > 1) as usize; //TEMP
            self.arrivals[n - self.finished_count].t = (fold.t, fold.store.worker.now(), k); //TEMP
        } //TEMP
        let left_over = fold.requests.into_iter().skip(fold.replies.len());
        let outcomes = fold.replies.into_iter().map(Err).chain(left_over.map(Ok));
        for (number, outcome) in fold.numbers.into_iter().zip(outcomes) {
            let (place, bytes) = (number.wrapping_sub(self.finished_count), bytes_of(&outcome));
            self.held_bytes =
                self.held_bytes + bytes - std::mem::replace(&mut self.arrivals[place].bytes, bytes);
            self.waiting[place] = Waiting::new(outcome);
        }
        while self.begun_count > 0 && self.waiting[self.begun_count - 1].request.is_ok() {
            self.begun_count -= 1;
        }
    }

    /// Takes out the replies whose turn has come. Each must be [finished](Pipeline::finish).
    pub fn take_ready(&mut self) -> Vec<Reply> {
        let is_ready = |it: &&Waiting| it.request.is_err() && !it.is_running;
        let count = self.waiting.iter().take(self.begun_count).take_while(is_ready).count();
        let replies = Vec::from_iter(self.waiting.drain(..count).filter_map(|waiting| waiting.request.err()));
        self.note_answered(count);
        let (count, bytes) = &mut self.since_widening;
        *count += replies.len();
        *bytes += replies.iter().map(Reply::footprint_bytes).sum::<usize>();
        if *count >= self.window || *bytes >= TURN_BYTES {
            let (count, bytes) = std::mem::take(&mut self.since_widening);
            self.fit_window(count, bytes);
        }
        replies
    }

    pub fn tally(&self, count: usize, now: fabric::Time) { //TEMP
        thread_local!(static T: std::cell::RefCell<(fabric::Time, [[f64; 4]; 8])> = Default::default()); //TEMP
        if tune("TALLY", 0) == 0 { return; } //TEMP
        T.with_borrow_mut(|(at, t)| { //TEMP
            for a in self.arrivals.iter().take(count) { //TEMP
                let r = &mut t[a.t.2 + 4 * (a.t.0 > a.at) as usize]; //TEMP
                for (x, d) in r[1..].iter_mut().zip([a.t.0.saturating_sub(a.at), a.t.1.saturating_sub(a.t.0), now.saturating_sub(a.t.1)]) { *x += d.as_secs_f64() * 1e3 } //TEMP
                r[0] += 1.0; //TEMP
            } //TEMP
            if now > *at + std::time::Duration::from_secs(1) { //TEMP
                eprintln!("{}", format!("TALLY {} {} {:?}", std::process::id(), std::time::UNIX_EPOCH.elapsed().unwrap().as_secs(), t)); //TEMP
                (*at, *t) = (now, Default::default()); //TEMP
            } //TEMP
        }) //TEMP
    } //TEMP
    /// Whether some command has yet to begin.
    pub fn has_unbegun(&self) -> bool {
        self.waiting.iter().rev().any(|waiting| waiting.request.is_ok())
    }
}

pub fn tune(name: &'static str, default: usize) -> usize {
    thread_local!(static ALL: Vec<(String, usize)> = std::env::vars().filter_map(|(k, v)| Some((k.strip_prefix("T_")?.to_string(), v.parse().ok()?))).collect());
    ALL.with(|all| all.iter().find(|it| it.0 == name).map_or(default, |it| it.1))
}
