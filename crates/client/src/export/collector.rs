//! An export's side of the boxes' boards: it keeps its notices alive, and collects the marks.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use fabric::{Flush, Link};
use futures::future::{join_all, select};
use layout::{BoxId, Bucket, ExportBoard, Map, Partition};
use protocol::BoxSet;
use replica::Lease;

use super::ExportError;
use crate::error::Error;
use crate::shared::Shared;

/// The rest between two visits to a box that has marks, and how many of those make the rest of one that has none.
const REST_TICKS: u32 = 4;
const IDLE_RESTS: u32 = 8;
/// A lease may end just as the notice is posted.
const POST_REPEATS_MAX: u32 = 3;

/// A box on which the notice was posted before the first read.
struct Post {
    box_id: BoxId,
    /// The notice as it was last seen there. `None` once it has been found gone, and then for good.
    notice: Cell<Option<u64>>,
    /// The last collection that had been asked for when a successful visit began.
    collected: Cell<u64>,
}

/// The boxes that the coordinators may have asked whose anchors are in one partition.
#[derive(Clone, Copy, Default)]
struct Hosts {
    known: BoxSet,
    /// How many more there may have been, in maps that the export has not seen.
    unknown: u64,
}

pub struct Collector<'a> {
    shared: &'a Rc<Shared>,
    timeout: Duration,
    posts: Vec<Post>,
    map: RefCell<Rc<Map>>,
    hosts: RefCell<Vec<Hosts>>,
    /// How many collections have been asked for.
    asked: Cell<u64>,
    marked: RefCell<BTreeSet<Bucket>>,
}

fn board(link: &Link) -> ExportBoard {
    ExportBoard::of(link.greeting())
}

/// Does something on every box in reach, and returns the results of those that answer soon.
async fn on_all<T>(shared: &Shared, action: impl AsyncFn(&Link) -> Option<T>) -> Vec<(BoxId, T)> {
    let leases: Vec<Rc<Lease>> = shared.node.era().leases().cloned().collect();
    let limit = crate::notices::hold_max(shared.context());
    let act = async |lease: &Rc<Lease>| {
        Some((lease.box_id, shared.host().timeout(limit, action(&lease.link)).await??))
    };
    join_all(leases.iter().map(act)).await.into_iter().flatten().collect()
}

/// A box that gets no notice at the start is of no use later. So this waits a little for all, and long for enough.
async fn await_leases(shared: &Shared, timeout: Duration) {
    let (host, began) = (shared.host(), shared.host().now());
    let most_missing = || {
        let era = shared.node.era();
        let missing = |partition: &Partition| partition.on(|box_id| era.lease(box_id).is_none()).len();
        era.map.partitions.iter().map(missing).max().unwrap_or(0)
    };
    let step_limit = shared.context().timing.step_limit;
    while most_missing() > usize::from(host.now() - began > step_limit) && host.now() - began < timeout {
        host.sleep(shared.context().timing.tick * REST_TICKS).await;
    }
}

impl<'a> Collector<'a> {
    pub async fn post(shared: &'a Rc<Shared>, timeout: Duration) -> Result<Collector<'a>, ExportError> {
        let read = async |link: &Link| link.read(board(link).notice, 8, Flush::No).word().await.ok();
        let mut before = on_all(shared, read).await;
        before.retain(|&(_, notice)| notice != 0);
        if !before.is_empty() {
            // A notice whose beat stands still is that of a dead export. To take a live one's place only makes that fail.
            shared.host().sleep(shared.context().timing.step_limit).await;
            if on_all(shared, read).await.iter().any(|now| now.1 != 0 && !before.contains(now)) {
                return Err(ExportError::Rival);
            }
        }
        let (map, mut repeats) = (shared.node.map(), 0);
        let (notice, posted) = loop {
            // Each try has a new id, or a notice that had been lost meanwhile could come back.
            let notice = (shared.host().random() >> 32).max(1) << 32;
            let write = async |link: &Link| {
                link.write(board(link).hold, &[0; 8], Flush::No);
                link.write(board(link).notice, &notice.to_le_bytes(), Flush::No).await.ok()
            };
            await_leases(shared, timeout).await;
            let leases = shared.node.era().leases().count();
            let posted = on_all(shared, write).await;
            if posted.len() == leases || repeats == POST_REPEATS_MAX {
                break (notice, posted);
            }
            repeats += 1;
            shared.host().sleep(shared.context().timing.reconnect_every).await;
        };
        let post = |(box_id, _)| Post { box_id, notice: Some(notice).into(), collected: 0.into() };
        let collector = Collector {
            shared,
            timeout,
            posts: posted.into_iter().map(post).collect(),
            hosts: RefCell::new(vec![Hosts::default(); map.partitions.len()]),
            map: RefCell::new(map.clone()),
            asked: Cell::new(0),
            marked: RefCell::default(),
        };
        collector.note_hosts(map);
        if !collector.meets_every_coordinator(|_| true) {
            collector.withdraw().await;
            return Err(Error::Unavailable.into());
        }
        Ok(collector)
    }

    fn lease(&self, post: &Post) -> Option<Rc<Lease>> {
        self.shared.node.era().lease(post.box_id).cloned()
    }

    fn note_hosts(&self, map: Rc<Map>) {
        let before = self.map.replace(map.clone());
        let unseen_maps = (map.version.0 - before.version.0).saturating_sub(1);
        for ((id, partition), hosts) in map.each_partition().zip(self.hosts.borrow_mut().iter_mut()) {
            hosts.known = partition.replicas().fold(hosts.known, |known, (_, site)| known.with(site.box_id));
            // A replica moves only in a new generation, and this map shows the last of those.
            let generations =
                partition.membership.generation().0 - before.partition(id).membership.generation().0;
            hosts.unknown += unseen_maps.min(generations.saturating_sub(1));
        }
    }

    /// Whether each coordinator has been to one of the boxes that still have the notice and are as `wanted`. It goes to
    /// two of a partition's boxes, so each partition may lack one.
    fn meets_every_coordinator(&self, wanted: impl Fn(&Post) -> bool) -> bool {
        self.follow_map();
        let posts = self.posts.iter().filter(|post| post.notice.get().is_some() && wanted(post));
        let watched: BoxSet = posts.map(|post| post.box_id).collect();
        self.hosts.borrow().iter().all(|hosts| hosts.known.minus(watched).len() as u64 + hosts.unknown <= 1)
    }

    fn follow_map(&self) {
        let map = self.shared.node.map();
        if map.version != self.map.borrow().version {
            self.note_hosts(map);
        }
    }

    /// Ends only when the export can no longer succeed.
    pub async fn keep_collecting(&self) {
        let watch = async {
            while self.meets_every_coordinator(|_| true) {
                let next_map = self.shared.node.next_map();
                self.shared.host().timeout(self.shared.context().timing.step_limit, next_map).await;
            }
        };
        select(pin!(watch), join_all(self.posts.iter().map(|post| self.keep_visiting(post)))).await;
    }

    /// Each box goes at its own pace, so that a slow one does not let the others' tables fill.
    async fn keep_visiting(&self, post: &Post) {
        let host = self.shared.host();
        while post.notice.get().is_some() {
            let asked = self.asked.get();
            let had_marks = self.visit(post).await;
            if had_marks.is_some() {
                post.collected.set(asked);
            }
            for _ in 0..if had_marks == Some(true) { 1 } else { IDLE_RESTS } {
                if self.asked.get() == asked {
                    host.sleep(self.shared.context().timing.tick * REST_TICKS).await;
                }
            }
        }
    }

    /// Takes a box's marks, and returns whether there were any. `None` if that has failed.
    async fn visit(&self, post: &Post) -> Option<bool> {
        // The node's ticks are what ends a wait for a silent box.
        self.shared.node.note_busy();
        let (lease, last) = (self.lease(post)?, post.notice.get()?);
        let (link, board) = (&lease.link, board(&lease.link));
        let table = link.read(board.marks, board.places as usize * 8, Flush::No).await.ok()?;
        // Only this shows that the table was complete, and that its marks were not meant for a later export.
        let found = link.cas(board.notice, last, last + 1, Flush::No).word().await.ok()?;
        // An earlier beat may have landed without an answer. One that has gone back shows a box that has.
        let is_own = found == last || found == last + 1;
        post.notice.set(is_own.then_some(last + 1));
        post.notice.get()?;
        let marks = (board.marks..).step_by(8).zip(layout::words(&table)).filter(|&(_, mark)| mark != 0);
        let mut removals = Vec::new();
        for (place, mark) in marks {
            let finest = ExportBoard::marked(mark);
            if finest.partition.0 < self.shared.node.geometry.partitions {
                self.marked.borrow_mut().insert(finest);
            }
            removals.push(link.cas(place, mark, 0, Flush::No));
        }
        Some(!join_all(removals).await.is_empty())
    }

    /// The finest buckets of all transactions that have committed by now, unless an earlier collection had them.
    pub async fn collect(&self) -> Result<BTreeSet<Bucket>, ExportError> {
        let host = self.shared.host();
        let asked = self.asked.get() + 1;
        self.asked.set(asked);
        let until = host.now() + self.timeout;
        while !self.meets_every_coordinator(|post| post.collected.get() == asked) {
            if host.now() > until {
                return Err(ExportError::LostTrack);
            }
            host.sleep(self.shared.context().timing.tick).await;
        }
        Ok(self.marked.take())
    }

    pub fn set_hold(&self, holds: bool) {
        for lease in
            self.posts.iter().filter(|post| post.notice.get().is_some()).filter_map(|it| self.lease(it))
        {
            lease.link.write(board(&lease.link).hold, &u64::from(holds).to_le_bytes(), Flush::No);
        }
    }

    /// What this fails to remove, the coordinators do.
    pub async fn withdraw(&self) {
        self.set_hold(false);
        let withdraw = async |post: &Post| {
            let (lease, last) = (self.lease(post)?, post.notice.get()?);
            // A beat may be on its way.
            lease.link.fence();
            let removals =
                [last, last + 1].map(|it| lease.link.cas(board(&lease.link).notice, it, 0, Flush::No));
            Some(join_all(removals).await)
        };
        let limit = self.shared.context().timing.step_limit;
        self.shared.host().timeout(limit, join_all(self.posts.iter().map(withdraw))).await;
    }
}
