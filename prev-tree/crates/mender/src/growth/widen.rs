//! Making room on one box for another level of the index, at the end of its heap.
//!
//! 1. Hold those segments, as a server would. From then on no new record is written there.
//! 2. Give each bucket that reaches into them a new record elsewhere.
//! 3. Grace. Now nobody remembers a pointer into them either.
//! 4. Fill them with empty slots, and raise the box's level. A sweep then counts them as live.
//!
//! All of it goes through one lease. If that ends before the last step, the segments are swept like any server's.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use fabric::{Broken, Flush, Host};
use futures::future::{LocalBoxFuture, Shared, join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use layout::{Array, BoxId, Bucket, Extent, Map, Segment, Tier, level_in, level_word};
use meta::sweep::{self, Run};
use replica::{Fault, Lease, Step, board};

use crate::boxes::session::fill_slots;
use crate::election::leader::Leader;
use crate::setback::Setback;

const RUNS_IN_FLIGHT_MAX: usize = 4;
const BUCKETS_IN_FLIGHT_MAX: usize = 32;
/// A writer may carry a value on to its next record while the mender moves it, so a run may take several looks.
const LOOKS_MAX: usize = 8;

const NO_ROOM: Setback = Setback::Changed("a box has too little room for a larger index; add a box");

/// Segments that are held for the index. When it is dropped they go to the sweep, however that has come about.
struct Holding {
    host: Rc<dyn Host>,
    lease: Rc<Lease>,
    segments: BTreeSet<u32>,
    /// The swaps whose answers have not been looked at. The mender's own writes take segments under the same lease,
    /// so only the answer says whether a segment is held for the index.
    attempts: Vec<(u32, HasWon)>,
    nonce: u32,
}

type HasWon = Shared<LocalBoxFuture<'static, Result<bool, Broken>>>;

impl Drop for Holding {
    fn drop(&mut self) {
        self.lease.holds_for_index.set(false);
        let (lease, closed) = (self.lease.clone(), Segment::Closed { nonce: self.nonce }.to_word());
        let close = move |segment: u32| {
            let held = Segment::Held(lease.pass).to_word();
            lease.link.cas(lease.plan.segment_word(segment), held, closed, Flush::Yes);
        };
        self.segments.iter().copied().for_each(&close);
        let attempts = std::mem::take(&mut self.attempts);
        if !attempts.is_empty() {
            self.host.spawn(Box::pin(async move {
                for (segment, has_won) in attempts {
                    if matches!(has_won.await, Ok(true)) {
                        close(segment);
                    }
                }
            }));
        }
    }
}

fn lease_on(leader: &Leader, box_id: BoxId) -> Result<Rc<Lease>, Setback> {
    leader.node.era().lease(box_id).cloned().ok_or(Setback::Changed("a box has no lease yet"))
}

/// A larger index only saves time, so it must not be what fills a pool.
pub async fn require_room(leader: &Leader<'_>, box_id: BoxId, level: u8) -> Result<(), Setback> {
    let lease = lease_on(leader, box_id)?;
    let Lease { link, plan, .. } = &*lease;
    let had = sweep::level(link, plan).await?;
    let table = sweep::segment_table(link, plan).await?;
    let free_bytes: u64 = table.into_iter().map(|word| Segment::from_word(word).free_bytes()).sum();
    let needed_bytes = plan.level_bytes(level).saturating_sub(plan.level_bytes(had));
    let fits = plan.allows(level) && free_bytes >= needed_bytes + plan.capacity_bytes() / 4;
    if fits || had >= level { Ok(()) } else { Err(NO_ROOM) }
}

/// How many of its replicas a box has room to split at once. A split copies at most all values of a replica, and the
/// old copies stay until a sweep, which may never come. So only the free list counts, less an eighth of the box for puts.
pub async fn splits_that_fit(leader: &Leader<'_>, box_id: BoxId) -> Result<u64, Setback> {
    let lease = lease_on(leader, box_id)?;
    let Lease { link, plan, .. } = &*lease;
    let table = sweep::segment_table(link, plan).await?;
    let segments = || table.iter().map(|&word| Segment::from_word(word));
    let used_bytes = plan.capacity_bytes().saturating_sub(segments().map(Segment::free_bytes).sum());
    let room_bytes: u64 = segments().map(|it| it.room_in(Tier::Put)).sum();
    let replicas = leader.council.map().replicas_on(box_id).count() as u64;
    let fitting = room_bytes.saturating_sub(plan.capacity_bytes() / 8) * replicas / used_bytes.max(1);
    if fitting < replicas {
        board::ask_for_sweep(link);
    }
    Ok(fitting)
}

/// Raises a box to `level`, and says so in the map.
pub async fn widen(leader: &Leader<'_>, box_id: BoxId, level: u8) -> Result<(), Setback> {
    require_room(leader, box_id, level).await?;
    let lease = lease_on(leader, box_id)?;
    let had = sweep::level(&lease.link, &lease.plan).await?;
    if had < level {
        add_levels(leader, &lease, had, level).await?;
    }
    let record = |map: &mut Map| {
        let member = map.member_mut(box_id).filter(|member| member.admits(lease.link.greeting().boot));
        member.map(|member| member.level = member.level.max(level)).is_some()
    };
    leader.publish(record).await
}

async fn add_levels(leader: &Leader<'_>, lease: &Rc<Lease>, had: u8, level: u8) -> Result<(), Setback> {
    let Lease { link, plan, .. } = &**lease;
    let segments = plan.index_segments(level).start..plan.index_segments(had).start;
    let _holding = hold(leader, lease, segments.clone()).await?;
    // Only now is another mender kept from doing the same, and one may have finished meanwhile.
    if sweep::level(link, plan).await? != had {
        return Err(Setback::Changed("another mender has grown the index"));
    }

    let (_, runs) = sweep::runs(link, plan).await?;
    // The box's table of arrays may be damaged.
    let runs = runs.filter(|run| run.first.partition.0 < plan.geometry.partitions);
    let clearings = stream::iter(runs).map(|run| clear(leader, lease, run, &segments));
    clearings.buffer_unordered(RUNS_IN_FLIGHT_MAX).try_collect::<()>().await?;
    board::grace(leader.host(), link, leader.config.patience).await?;

    let indexes = plan.geometry.buckets_at(had)..plan.geometry.buckets_at(level);
    fill_slots(link, plan, (0..plan.geometry.arrays).map(|it| (Array(it), None)), indexes).await?;
    // By CAS, since a write could be lost to the CAS that mends this word.
    let old = link.read(plan.level_word(), 8, Flush::No).word().await?;
    let found = link.cas(plan.level_word(), old, level_word(level), Flush::Yes).word().await?;
    if found == old { Ok(()) } else { Err(Setback::Changed("the level word has changed")) }
}

/// A server gives a segment back within seconds, and a sweep frees those of one that has died.
async fn hold(leader: &Leader<'_>, lease: &Rc<Lease>, segments: Range<u32>) -> Result<Holding, Setback> {
    let Lease { link, plan, pass, .. } = &**lease;
    let nonce = leader.host().random() as u32;
    let host = leader.council.host.clone();
    let mut holding =
        Holding { host, lease: lease.clone(), segments: BTreeSet::new(), attempts: Vec::new(), nonce };
    lease.holds_for_index.set(true);
    let until = leader.host().now() + leader.config.timeout * 4;
    loop {
        let table = sweep::segment_table(link, plan).await?;
        let is_free = |&(_, word): &(u32, u64)| {
            Segment::is_plausible(word, &plan.geometry, link.greeting().lease_slots)
                && !matches!(Segment::from_word(word), Segment::Held(_))
        };
        let free: Vec<_> = segments.clone().map(|it| (it, table[it as usize])).filter(is_free).collect();
        let held = Segment::Held(*pass).to_word();
        let take = |&(segment, word): &(u32, u64)| {
            let found = link.cas(plan.segment_word(segment), word, held, Flush::Yes).word();
            (segment, found.map_ok(move |found| found == word).boxed_local().shared())
        };
        // Noted first, so that they are given back even if this future is dropped before the answers come.
        holding.attempts = free.iter().map(take).collect();
        let answers = try_join_all(holding.attempts.iter().map(|(_, has_won)| has_won.clone())).await?;
        for ((segment, _), has_won) in holding.attempts.drain(..).zip(answers) {
            holding.segments.extend(has_won.then_some(segment));
        }
        // Some of them may have been reserves, which a sweep makes whole again.
        board::ask_for_sweep(link);
        if holding.segments.len() == segments.len() {
            return Ok(holding);
        } else if leader.host().now() > until {
            return Err(Setback::Changed(
                "a server holds the end of a box's heap; check that a meta is running",
            ));
        }
        leader.host().sleep(leader.config.round_every / 4).await;
    }
}

/// Sees to it that no head of a run reaches into `segments`.
async fn clear(
    leader: &Leader<'_>,
    lease: &Rc<Lease>,
    run: Run,
    segments: &Range<u32>,
) -> Result<(), Setback> {
    let is_in_the_way = |extent: Extent| {
        extent.bytes > 0
            && lease.plan.segment_of(extent).is_some_and(|(segment, _)| segments.contains(&segment))
    };
    for _ in 0..LOOKS_MAX {
        // While an era is held, no sweep frees what a head named when it was read.
        let era = leader.node.era();
        let (extents, has_read_all) = sweep::reachable(&lease.link, &lease.plan, run).await?;
        drop(era);
        if !has_read_all {
            return Err(Setback::Changed("a damaged bucket must be mended first; see `ppool check`"));
        }
        let buckets: BTreeSet<Bucket> =
            extents.into_iter().filter(|it| is_in_the_way(it.1)).map(|it| it.0).collect();
        if buckets.is_empty() {
            return Ok(());
        }
        let moves = stream::iter(buckets)
            .map(|it| leader.retry(it).run(async |step| renew(step, lease.box_id).await));
        moves.buffer_unordered(BUCKETS_IN_FLIGHT_MAX).try_collect::<()>().await?;
    }
    Err(Setback::Changed("a record at the end of a box's heap cannot be moved yet"))
}

/// Gives a box's replica the same state, with its record and all its values in new places.
async fn renew(step: &Step, box_id: BoxId) -> Result<(), Fault> {
    let Some(replica) = step.partition().on(|it| it == box_id).iter().next() else { return Ok(()) };
    step.insist_on(replica.into());
    step.ask(replica.into());
    step.hear(replica.into()).await;
    step.summary(replica).ok_or(Fault::Silent)?;
    let head = step.slot(replica).head;
    let record = step.record(replica, true).await?;
    let state = &record.header.state;
    step.fetch(replica, &state.entries, None).await?;
    if step.slot(replica).head != head || step.summary(replica).is_none() {
        return Err(Fault::Raced);
    }
    step.replace(replica, state, record.header.promised, Tier::Repair, &state.entries).await
}

/// Rewrites each level word that is damaged, while the map still knows what it said.
pub async fn keep_level_words(leader: &Leader<'_>, map: &Map) {
    let keep = async |box_id: BoxId, level: u8| {
        let session = leader.council.serving(box_id).filter(|_| level > 0)?;
        let address = session.plan(map).ok()?.level_word();
        let found = session.link.read(address, 8, Flush::No).word().await.ok()?;
        let right = level_word(level_in(found).max(level));
        (found != right).then(|| session.link.cas(address, found, right, Flush::Yes))?.await.ok()
    };
    join_all(map.members().map(|(box_id, member)| keep(box_id, member.level))).await;
}
