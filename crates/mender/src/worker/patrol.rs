//! A **patrol** is a walk over every bucket that is made again and again: reaping, and the two scrubs. All workers share
//! each **pass** of it, and no leader is needed.
//!
//! A pass is one [word](PatrolWord) on the first box. A worker takes the next few **stretches** of buckets by a CAS that
//! moves the word on. Like a claim, that only saves work: a stretch that is lost with its worker is met in the next pass.
//!
//! Between passes the workers rest. They rest for long if nothing has been written, and the last pass left nothing to do.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;

use client::internal::{Janitor, Pruner};
use fabric::{Flush, Time};
use futures::future::join_all;
use futures::lock::Mutex;
use layout::{Bucket, Finding, PatrolWord, Scratch, WorkBoard};
use replica::{Lease, Node, Signal};

use crate::config::Counts;
use crate::worker::cap::{Debt, is_capped};
use crate::worker::kit::Kit;
use crate::worker::scrub::Depth;
use crate::worker::tethers;
use crate::worker::{reap, scrub};

#[derive(Clone, Copy)]
enum Patrol {
    Reap,
    Scrub(Depth),
}

const PATROLS: [Patrol; WorkBoard::PATROLS] =
    [Patrol::Reap, Patrol::Scrub(Depth::Light), Patrol::Scrub(Depth::Deep)];

/// Only about one CAS on a word wins in each round trip, however many try. So a worker takes twice as many stretches after
/// each that it has lost, up to this many.
const STRETCHES_PER_TAKE_MAX: usize = 64;

/// One worker's part in one patrol.
struct Beat<'a> {
    kit: Kit<'a>,
    janitor: &'a Janitor,
    pruner: &'a Pruner,
    patrol: Patrol,
    /// Which of the board's words is the patrol's.
    index: usize,
    /// The word as it was last seen.
    word: Cell<u64>,
    /// Where the last pass that was seen had got to. The word is lost when its box restarts.
    place: Cell<Bucket>,
    /// When a pass was last seen to be under way.
    walked_at: Cell<Option<Time>>,
    /// What the boxes said of writes, at the last look before that pass.
    written: Cell<u64>,
    is_walking: Cell<bool>,
    begin: Signal,
    debt: Debt,
}

/// Runs for ever. Only the first worker of a mender `counts_passes`.
pub async fn run(kit: Kit<'_>, counts_passes: bool) {
    let janitor = &Janitor::new(kit.node.clone());
    let pruner = &Pruner::new(janitor);
    let beat = |(index, patrol)| Beat {
        kit,
        janitor,
        pruner,
        patrol,
        index,
        word: Cell::default(),
        place: Cell::default(),
        walked_at: Cell::default(),
        written: Cell::default(),
        is_walking: Cell::default(),
        begin: Signal::default(),
        debt: Debt::default(),
    };
    let beats: Vec<Beat> = PATROLS.into_iter().enumerate().map(beat).collect();
    let watch = async {
        loop {
            if let Some((words, written)) = look(kit).await {
                beats.iter().zip(words).for_each(|(beat, word)| beat.consider(word, written));
            }
            kit.node.context.host.sleep_to_beat(kit.config.scrub_rest.min(kit.config.patience) / 4).await;
        }
    };
    let walks = join_all(beats.iter().map(|beat| beat.keep_walking(counts_passes)));
    futures::join!(watch, walks, reap::keep_pruning(kit, pruner), tethers::keep_tying(kit, pruner));
}

/// The lease on the box that has the patrols' words. Workers that choose different ones only do the work twice.
fn post(node: &Node) -> Option<Rc<Lease>> {
    node.era().leases().find(|lease| lease.link.broken().is_none()).cloned()
}

/// The patrols' words, and a number that changes when any bucket does.
async fn look(Kit { node, config, .. }: Kit<'_>) -> Option<(Vec<u64>, u64)> {
    let link = &post(node)?.link;
    let words =
        link.read(WorkBoard::of(link.greeting(), &node.geometry).patrol(0), PATROLS.len() * 8, Flush::No);
    let ask = |lease: &Rc<Lease>| lease.link.read(Scratch::of(lease.link.greeting()).written, 8, Flush::No);
    let notices: Vec<_> = node.era().leases().filter(|lease| lease.is_prompt()).map(ask).collect();
    let host = &node.context.host;
    let words = host.timeout(config.patience, words).await?.ok()?;
    let notices = host.timeout(config.patience, join_all(notices.into_iter().map(|it| it.word()))).await?;
    Some((layout::words(&words).collect(), notices.into_iter().flatten().fold(0, u64::wrapping_add)))
}

impl Beat<'_> {
    /// Joins a pass that is under way, or begins one that is due.
    fn consider(&self, word: u64, written: u64) {
        let Kit { node, config, leads, .. } = self.kit;
        let is_left_to_leader = matches!(self.patrol, Patrol::Scrub(_)) && is_capped(node) && !leads();
        if self.is_walking.get() || is_left_to_leader {
            return;
        }
        let seen = PatrolWord::from_word(word);
        if seen.next.is_none() {
            let is_quiet = written == self.written.get() && seen.found == Finding::Nothing;
            let rest = if is_quiet { config.quiet_rest.max(config.scrub_rest) } else { config.scrub_rest };
            if self.walked_at.get().is_some_and(|at| node.context.host.now() < at + rest) {
                return;
            }
            self.written.set(written);
        } else if self.walked_at.get().is_some() {
            // Another worker has begun it a moment ago, for the same reason.
            self.written.set(written);
        }
        self.word.set(word);
        self.is_walking.set(true);
        self.begin.raise();
    }

    async fn keep_walking(&self, counts_passes: bool) {
        loop {
            while !self.is_walking.get() {
                self.begin.next().await;
            }
            if let Some(post) = post(self.kit.node)
                && self.walk(&post).await.is_some()
            {
                self.place.set(Bucket::default());
                self.walked_at.set(Some(self.kit.node.context.host.now()));
                let is_deep = matches!(self.patrol, Patrol::Scrub(Depth::Deep));
                Counts::add(&self.kit.counts.scrub_passes, u64::from(is_deep && counts_passes));
            } else {
                self.walked_at.set(None);
            }
            self.is_walking.set(false);
        }
    }

    /// Takes stretches until the pass is over. `None` if the box with its word has gone.
    async fn walk(&self, post: &Lease) -> Option<()> {
        if PatrolWord::from_word(self.word.get()).next.is_none() {
            // If this loses, another worker has begun the pass.
            self.swap(post, PatrolWord { next: Some(self.place.get()), found: Finding::Nothing }).await?;
        }
        let lanes = if matches!(self.patrol, Patrol::Reap) { reap::lanes(self.kit.node) } else { 1 };
        let taken = Mutex::new(VecDeque::new());
        let found = Cell::new(Finding::Nothing);
        let next = async || {
            let mut taken = taken.lock().await;
            if taken.is_empty() {
                *taken = self.take(post, lanes, found.replace(Finding::Nothing)).await?;
            }
            Some(taken.pop_front())
        };
        let lane = async |_| {
            while let Some(first) = next().await? {
                // The word may be that of a worker with a newer map, and so more buckets.
                let finding = match self.patrol {
                    _ if !self.kit.node.map().contains(first) => Finding::Some,
                    Patrol::Reap => reap::stretch(self.kit, (self.janitor, self.pruner), first).await,
                    Patrol::Scrub(depth) => scrub::stretch(self.kit, &self.debt, first, depth).await,
                };
                found.update(|found| found.max(finding));
            }
            Some(())
        };
        join_all((0..lanes).map(lane)).await.into_iter().collect()
    }

    /// Adds what has been `found` to the word, and takes the next `count` stretches or more. Returns their first buckets,
    /// which are none once the pass is over.
    async fn take(&self, post: &Lease, mut count: usize, found: Finding) -> Option<VecDeque<Bucket>> {
        let length =
            if matches!(self.patrol, Patrol::Reap) { reap::STRETCH_BUCKETS } else { scrub::SLOTS_PER_READ };
        // Each swap that loses means that another has won, so this ends with the pass.
        loop {
            let map = self.kit.node.map();
            let seen = PatrolWord::from_word(self.word.get());
            let mut word = PatrolWord { found: seen.found.max(found), ..seen };
            if word == (PatrolWord { next: None, found: Finding::Plenty }) {
                // The next pass begins at once.
                word = PatrolWord { next: Some(Bucket::default()), found: Finding::Some };
            }
            let after = |first: &Bucket| {
                let next = map.wrap(Bucket { index: first.index.saturating_add(length), ..*first });
                Some(next).filter(|&next| next != Bucket::default())
            };
            let mut firsts = std::iter::successors(word.next, after);
            let taken: VecDeque<_> = firsts.by_ref().take(count).collect();
            word.next = firsts.next();
            if word == seen && taken.is_empty() {
                return Some(taken);
            }
            if self.swap(post, word).await? {
                self.place.set(word.next.unwrap_or_default());
                return Some(taken);
            }
            count = (count * 2).min(STRETCHES_PER_TAKE_MAX);
        }
    }

    /// Returns whether the word was still as it had been seen, and so has been changed.
    async fn swap(&self, post: &Lease, new: PatrolWord) -> Option<bool> {
        let Kit { node, config, .. } = self.kit;
        let address = WorkBoard::of(post.link.greeting(), &node.geometry).patrol(self.index);
        let old = self.word.get();
        let cas = post.link.cas(address, old, new.to_word(), Flush::No);
        let found = node.context.host.timeout(config.patience, cas.word()).await?.ok()?;
        self.word.set(if found == old { new.to_word() } else { found });
        Some(found == old)
    }
}
