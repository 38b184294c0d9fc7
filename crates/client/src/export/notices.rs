//! An export's notices: it takes them through the phases of a [cut](protocol::cut), keeps them alive, and knows which
//! boxes count.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use fabric::{Flush, Link};
use futures::future::{join_all, select};
use layout::{BoxId, CutId, CutKind, Map, MapVersion, Notice, Partition, Scratch};
use protocol::BoxSet;
use protocol::cut::{Hosts, Phase};
use replica::cut::HOLD_MIN;
use replica::{Lease, Signal, board};

use super::ExportError;
use crate::error::Error;
use crate::shared::Shared;

/// A notice beats this often in the time after which nodes take its export for dead.
const BEATS: u32 = 32;
const RIVAL_LOOKS: u32 = 32;

/// A box on which the cut was announced.
struct Post {
    box_id: BoxId,
    /// The notice as it was last seen there. `None` once it has been found gone, and then for good.
    notice: Cell<Option<Notice>>,
    /// A beat that got no answer.
    in_doubt: Cell<Option<Notice>>,
    /// It missed the grace or the closing.
    was_late: Cell<bool>,
    /// The last round that had been asked for when a successful beat began.
    round: Cell<u64>,
}

impl Post {
    fn counts(&self) -> bool {
        self.notice.get().is_some() && !self.was_late.get()
    }
}

pub struct Notices<'a> {
    shared: &'a Rc<Shared>,
    timeout: Duration,
    pub cut: CutId,
    /// The boxes to which the notice was sent, whether or not they have answered.
    addressees: BoxSet,
    posts: Vec<Post>,
    map: RefCell<Rc<Map>>,
    /// For each partition.
    hosts: RefCell<Vec<Hosts>>,
    /// How many rounds of beats have been asked for, and the phase that the last is to bring.
    asked: Cell<(u64, Phase)>,
    time_to_beat: Signal,
    is_short_of_room: Cell<bool>,
    has_overflowed: Cell<bool>,
}

fn address(link: &Link) -> u64 {
    Scratch::of(link.greeting()).notice
}

fn in_reach(shared: &Shared) -> BoxSet {
    shared.node.era().leases().filter(|it| it.link.broken().is_none()).map(|it| it.box_id).collect()
}

fn leaves_out_a_box(map: &Map, boxes: BoxSet) -> bool {
    map.members().any(|(box_id, _)| !boxes.contains(box_id))
}

/// Does something on every box in reach, and returns the results of those that answer soon.
async fn on_all<T>(shared: &Shared, action: impl AsyncFn(&Link) -> Option<T>) -> Vec<(BoxId, T)> {
    on_each(shared, in_reach(shared), action).await
}

/// The same on some `boxes`.
async fn on_each<T>(
    shared: &Shared,
    boxes: BoxSet,
    action: impl AsyncFn(&Link) -> Option<T>,
) -> Vec<(BoxId, T)> {
    let leases = Vec::from_iter(shared.node.era().leases().filter(|it| boxes.contains(it.box_id)).cloned());
    let limit = shared.context().timing.hang_up_after / 4;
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
        let lacks = |box_id| era.lease(box_id).is_none_or(|lease| lease.link.broken().is_some());
        era.map.partitions.iter().map(|partition: &Partition| partition.on(lacks).len()).max().unwrap_or(0)
    };
    let step_limit = shared.context().timing.step_limit;
    while most_missing() > usize::from(host.now() - began > step_limit) && host.now() - began < timeout {
        host.sleep(shared.context().timing.tick).await;
    }
}

/// A notice whose beat stands still is that of a dead export. To take a live one's place only makes that fail.
async fn has_rival(shared: &Shared) -> bool {
    let read = async |link: &Link| {
        let notice = Notice(link.read(address(link), 8, Flush::No).word().await.ok()?);
        notice.cut().map(|_| notice)
    };
    let (host, limit) = (shared.host(), shared.context().timing.step_limit);
    let (before, began) = (on_all(shared, read).await, host.now());
    let mut now = before.clone();
    // One that copies a few changes is soon done, and is waited for.
    while !now.is_empty() && host.now() - began < limit {
        host.sleep(limit / RIVAL_LOOKS).await;
        now = on_all(shared, read).await;
    }
    now.iter().any(|notice| !before.contains(notice))
}

impl<'a> Notices<'a> {
    /// Announces a new cut on the boxes in reach, but for those that are `shunned`.
    pub async fn post(
        shared: &'a Rc<Shared>,
        timeout: Duration,
        shunned: BoxSet,
        number: impl FnOnce() -> u64,
    ) -> Result<Notices<'a>, ExportError> {
        if has_rival(shared).await {
            return Err(ExportError::Rival);
        }
        await_leases(shared, timeout).await;
        let (map, addressees) = (shared.node.map(), in_reach(shared).minus(shunned));
        let is_distant = shared.context().round_trip.get() > HOLD_MIN / 4;
        let kind = CutKind { is_partial: leaves_out_a_box(&map, addressees), is_distant };
        let cut = CutId::new(number(), kind);
        let notice = Notice::announcing(cut);
        let write =
            async |link: &Link| link.write(address(link), &notice.0.to_le_bytes(), Flush::No).await.ok();
        let post = |(box_id, _)| Post {
            box_id,
            notice: Some(notice).into(),
            in_doubt: Cell::default(),
            was_late: Cell::default(),
            round: Cell::default(),
        };
        let notices = Notices {
            shared,
            timeout,
            cut,
            addressees,
            posts: on_each(shared, addressees, write).await.into_iter().map(post).collect(),
            hosts: RefCell::new(vec![Hosts::default(); map.partitions.len()]),
            map: RefCell::new(map.clone()),
            asked: Cell::new((0, Phase::Announced)),
            time_to_beat: Signal::default(),
            is_short_of_room: Cell::default(),
            has_overflowed: Cell::default(),
        };
        notices.note_hosts(map);
        if !notices.are_covered(|_| true) {
            notices.withdraw().await;
            return Err(Error::Unavailable.into());
        }
        Ok(notices)
    }

    /// It needs [`Notices::keep_alive`] to run beside it, as does [`Notices::confirm_by`].
    pub async fn make_cut(&self) -> Result<(), ExportError> {
        let (host, timing) = (self.shared.host(), &self.shared.context().timing);
        let patience = (timing.step_limit * 2).min(timing.hang_up_after / 2);
        let grace = async |post: &Post| {
            let lease = self.lease(post)?;
            host.timeout(patience * 2, board::hasty_grace(host, &lease.link, patience)).await?.ok()
        };
        for (post, graced) in self.posts.iter().zip(join_all(self.posts.iter().map(grace)).await) {
            post.was_late.set(graced.is_none());
        }
        let graced: BoxSet = self.posts.iter().filter(|it| !it.was_late.get()).map(|it| it.box_id).collect();
        let is_partial = leaves_out_a_box(&self.shared.node.map(), graced);
        if graced != self.addressees || (is_partial && !self.cut.kind().is_partial) {
            return Err(ExportError::LostTrack);
        }
        // Writes wait from here to the next round. But with all boxes, the export can lose one later.
        let closing = self.beat_all(Phase::Closing, HOLD_MIN / 3).await?;
        self.posts.iter().filter(|post| post.round.get() != closing).for_each(|post| post.was_late.set(true));
        self.confirm().await
    }

    /// The boxes that have failed this cut, if the next can do without them.
    pub fn laggards(&self) -> BoxSet {
        let counting = self.posts.iter().filter(|it| it.counts()).map(|it| it.box_id).collect();
        if self.are_covered(|_| true) {
            BoxSet::from_iter(BoxId::all()).minus(counting)
        } else {
            BoxSet::EMPTY
        }
    }

    /// Confirms the cut for readers that had maps up to `newest`, and so may have read boxes which
    /// this node does not know of yet.
    pub async fn confirm_by(&self, newest: MapVersion) -> Result<(), ExportError> {
        let (host, node) = (self.shared.host(), &self.shared.node);
        while node.map().version < newest {
            host.timeout(self.timeout, node.next_map()).await.ok_or(ExportError::LostTrack)?;
        }
        self.confirm().await
    }

    /// Succeeds if every write so far has known which side of the cut it is on.
    async fn confirm(&self) -> Result<(), ExportError> {
        self.beat_all(Phase::Made, Duration::ZERO).await.map(drop)
    }

    /// Asks for a round of beats, and returns its number when enough boxes have answered. It waits for all until
    /// `patience` has passed.
    async fn beat_all(&self, phase: Phase, patience: Duration) -> Result<u64, ExportError> {
        let (host, round) = (self.shared.host(), self.asked.get().0 + 1);
        self.asked.set((round, phase));
        self.time_to_beat.raise();
        let (began, has_answered) = (host.now(), |post: &Post| post.round.get() == round);
        loop {
            let waited = host.now() - began;
            let awaits_all =
                waited < patience && self.posts.iter().any(|it| it.counts() && !has_answered(it));
            if !awaits_all && self.are_covered(has_answered) {
                return Ok(round);
            } else if waited > self.timeout {
                return Err(ExportError::LostTrack);
            }
            host.sleep(self.shared.context().timing.tick).await;
        }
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
            let [then, now] = [before.partition(id), partition].map(|it| it.membership.generation().0);
            hosts.unknown += unseen_maps.min(now.saturating_sub(then + 1));
        }
    }

    /// Whether the boxes that count, and are as `wanted`, cover every partition.
    fn are_covered(&self, wanted: impl Fn(&Post) -> bool) -> bool {
        let map = self.shared.node.map();
        if map.version != self.map.borrow().version {
            self.note_hosts(map);
        }
        let counting = self.posts.iter().filter(|it| it.counts() && wanted(it)).map(|it| it.box_id).collect();
        self.hosts.borrow().iter().all(|hosts| hosts.are_covered_by(counting))
    }

    /// Ends only when the export can no longer succeed, and says why.
    pub async fn keep_alive(&self) -> ExportError {
        let (host, node) = (self.shared.host(), &self.shared.node);
        let rest = node.context.timing.export_patience / BEATS;
        let watch = async {
            while self.are_covered(|_| true) && !self.is_short_of_room.get() {
                host.timeout(rest, node.next_map()).await;
                self.time_to_beat.raise();
            }
        };
        // Each box goes at its own pace, so that a slow one does not make the export seem dead on the others.
        let keep_beating = async |post: &Post| {
            while post.notice.get().is_some() {
                let asked @ (round, phase) = self.asked.get();
                if self.beat(post, phase).await.is_some() {
                    post.round.set(round);
                }
                if self.asked.get() == asked {
                    self.time_to_beat.next().await;
                }
            }
        };
        select(pin!(watch), join_all(self.posts.iter().map(keep_beating))).await;
        match (self.is_short_of_room.get(), self.has_overflowed.get()) {
            (true, _) => ExportError::NoRoom,
            (_, true) => ExportError::Overflowed,
            _ => ExportError::LostTrack,
        }
    }

    /// Succeeds if the box has had the notice all along, and shows `phase` from now on.
    async fn beat(&self, post: &Post, phase: Phase) -> Option<()> {
        // The node's ticks are what ends a wait for a silent box.
        self.shared.node.note_busy();
        let (lease, last) = (self.lease(post)?, post.notice.get()?);
        let (link, next) = (&lease.link, last.next(phase));
        let Ok(found) = link.cas(address(link), last.0, next.0, Flush::No).word().await.map(Notice) else {
            post.in_doubt.update(|earlier| earlier.or(Some(next)));
            return None;
        };
        let has_landed_unanswered = post.in_doubt.take() == Some(found);
        if found != last {
            // Anything else, even an earlier beat, shows that the notice was gone or that the box has gone back.
            post.notice.set(has_landed_unanswered.then_some(found));
            self.has_overflowed.update(|has| has || found == Notice::OVERFLOWED);
            self.is_short_of_room.update(|is| is || found == Notice::NO_ROOM);
            return None;
        }
        post.notice.set(Some(next));
        if phase == Phase::Made && last.cut() != next.cut() {
            // It only spares the writes their guards.
            board::raise_epoch(link).await.ok();
        }
        Some(())
    }

    /// What this fails to remove, other nodes do.
    pub async fn withdraw(&self) {
        let withdraw = async |link: &Link| {
            // A beat may be on its way.
            link.fence();
            let notice = Notice(link.read(address(link), 8, Flush::No).word().await.ok()?);
            if notice.cut().is_some_and(|(cut, _)| cut == self.cut) {
                link.cas(address(link), notice.0, Notice::NONE.0, Flush::No).await.ok()?;
            }
            board::raise_epoch(link).await.ok()
        };
        on_all(self.shared, withdraw).await;
    }
}
