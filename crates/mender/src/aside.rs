//! A box that was out when others were believed by their stamps is compared with them before anybody may change it.
//!
//! What a follower holds was committed, and so was what a primary has a commit note for. If the box holds such a state
//! from before the belief, above the one that the others went on from, then one of them had an old disk. Clients may have acted on both histories, and only an operator can choose.
//! Until then the box is kept as it is.
//!
//! Its note of a believed box's notch may show by itself that the disk was old. Then it is also kept for what only *may*
//! be lost: a slot that cannot be read, or a state that the one other box in reach lacks. A [`HolderNote`] stands in for
//! a slot that cannot be read.

use std::rc::Rc;
use std::time::Duration;

use fabric::{Broken, Flush, Link};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{
    Aside, Believed, BoxId, Bucket, CommitNote, HolderNote, Map, Member, NotchNote, PartitionId, SLOT_BYTES,
    Slot, Unheard,
};
use protocol::Rank;
use replica::{Error, Fault, Node, Retry, Step, witness};

use crate::jobs::Jobs;
use crate::leader::Leader;
use crate::scrub::{SLOTS_PER_READ, positions};
use crate::session::{Session, Standing};
use crate::setback::Setback;

const PARTITIONS_IN_FLIGHT_MAX: usize = 8;
const BUCKETS_IN_FLIGHT_MAX: usize = 32;
/// A note that is further ahead of the others is taken for noise.
const SEQS_LOST_MAX: u64 = 1 << 24;

/// A bucket in which a box that was not heard has more than the others went on from, or is too damaged to tell.
pub struct Surplus {
    pub bucket: Bucket,
    pub slot: Slot,
    /// Otherwise nothing shows that a disk was old: the slot is damaged, or it was the primary's and has no commit note.
    pub is_loss: bool,
}

/// The boxes that hold writes which the pool has lost.
pub fn kept(map: &Map) -> impl Iterator<Item = (BoxId, &Member)> {
    map.members().filter(|(_, member)| member.aside == Some(Aside::Kept))
}

pub fn unheard_on(map: &Map, box_id: BoxId) -> Vec<(PartitionId, Unheard)> {
    let all = map.each_partition().flat_map(|(id, it)| it.unheard.iter().map(move |&unheard| (id, unheard)));
    all.filter(|(_, unheard)| unheard.site.box_id == box_id).collect()
}

pub async fn run(leader: &Leader<'_>) -> Setback {
    let mut jobs = Jobs::new();
    loop {
        let map = leader.council.map();
        for (box_id, session) in leader.council.sessions() {
            let Some(member) = map.member(box_id) else { continue };
            let is_trusted = session.found.pleas.trust(member);
            match member.aside {
                Some(Aside::Kept) if !is_trusted => {
                    session.standing.set(Standing::Unbelieved)
                }
                Some(Aside::Kept | Aside::Uncompared | Aside::Levelled) if !jobs.has(box_id) => jobs.start(box_id, async move {
                    if let Err(setback) = judge(leader, box_id, &session, is_trusted).await {
                        tracing::warn!(session.address, %setback, "a box that was out is yet to be compared");
                        // It is as good as out, and must not keep the others waiting.
                        session.link.close();
                        leader.host().sleep(leader.config.round_every).await;
                    }
                }),
                _ => {}
            }
        }
        jobs.run_until(leader.next_round()).await;
    }
}

async fn judge(
    leader: &Leader<'_>,
    box_id: BoxId,
    session: &Session,
    is_trusted: bool,
) -> Result<(), Setback> {
    let due = if is_trusted { Vec::new() } else { unheard_on(&leader.council.map(), box_id) };
    // After a power loss the others may be a moment behind it.
    let until =
        leader.host().now() + leader.config.wait_for_third.unwrap_or_default().max(leader.config.patience);
    let is_in_reach = |&(id, unheard): &(PartitionId, Unheard)| {
        let era = leader.node.era();
        era.map.partition(id).on(|it| era.lease(it).is_some()).includes(positions().without(unheard.replica))
    };
    while !due.iter().all(is_in_reach) && leader.host().now() < until {
        leader.host().sleep(leader.config.look_every()).await;
    }
    let limit = leader.config.timeout.max(leader.config.patience * 2);
    let surpluses = stream::iter(&due).map(|&(id, it)| compare(&leader.node, &session.link, id, it, limit));
    let count =
        async |sum, found: Vec<Surplus>| Ok(sum + found.iter().filter(|it| it.is_loss).count() as u64);
    let lost_buckets = surpluses.buffer_unordered(PARTITIONS_IN_FLIGHT_MAX).try_fold(0, count).await;
    let lost_buckets = lost_buckets.map_err(|_| Setback::Changed("a box does not answer"))?;
    let conclude = |map: &mut Map| {
        // Another belief may have come meanwhile.
        let is_dropped = map.member(box_id).is_some_and(|it| it.aside == Some(Aside::Dropped));
        let is_all = is_trusted || unheard_on(map, box_id) == due;
        let Some(member) = map.member_mut(box_id).filter(|_| is_all && !is_dropped) else { return false };
        member.aside = (lost_buckets > 0).then_some(Aside::Kept);
        if lost_buckets == 0 {
            map.forget_unheard(box_id);
        }
        true
    };
    leader.publish(conclude).await?;
    if lost_buckets > 0 {
        let advice = "this box has them, and is kept as it is; see `ppool check`";
        tracing::error!(
            session.address,
            lost_buckets,
            "an old disk was believed, and writes were lost; {advice}"
        );
    }
    Ok(())
}

/// Disowns the disk of a box that is kept. Like any old disk, it is formatted once it can be spared.
pub async fn drop_copy(leader: &Leader<'_>, address: &str) -> Result<(), Setback> {
    let disown = |map: &mut Map| {
        let Some((box_id, _)) = kept(map).find(|(_, member)| member.address == address) else { return false };
        map.forget_unheard(box_id);
        let member = map.member_mut(box_id).expect("it is a member");
        (member.aside, member.lowest_stamp) = (Some(Aside::Dropped), leader.council.next_stamp());
        true
    };
    leader.publish(disown).await
}

/// Compares one replica, on the box that `link` leads to, with the others. Each read ends within `limit`.
pub async fn compare(
    node: &Rc<Node>,
    link: &Link,
    partition: PartitionId,
    unheard: Unheard,
    limit: Duration,
) -> Result<Vec<Surplus>, Error> {
    let is_refuted = node.context.host.timeout(limit, refutes(&node.map(), link, unheard)).await;
    let is_refuted = is_refuted.and_then(Result::ok).ok_or(Error::Unavailable)?;
    let mut found = Vec::new();
    for run in node.geometry.runs(0..node.map().buckets(partition), SLOTS_PER_READ) {
        let (first, count) = (Bucket { partition, index: run.start }, run.len() as u32);
        let held = node.context.host.timeout(limit, held_in(node, link, unheard, first, count)).await;
        let (held, damaged) = held.and_then(Result::ok).ok_or(Error::Unavailable)?;
        let mut notes = Vec::new();
        if !damaged.is_empty() && !is_refuted {
            let read =
                node.context.host.timeout(limit, holder_notes(node, link, unheard, first, count)).await;
            notes = read.and_then(Result::ok).ok_or(Error::Unavailable)?;
        }
        for (bucket, slot) in damaged {
            let note = notes.get((bucket.index - first.index) as usize);
            let mut is_loss = is_refuted;
            if let Some(seq) = note.and_then(|note| note.seq(&node.geometry, bucket)) {
                let belief = Rank { view: unheard.generation.first_view(), seq: 0 };
                let find_base = async |step: &Step| base_below(step, unheard, belief, false).await;
                let base = Retry::mending(node, bucket, limit).run(find_base).await?;
                // Each state has a higher seq than those that it descends from.
                is_loss = base.is_some_and(|base| (1..SEQS_LOST_MAX).contains(&seq.saturating_sub(base.seq)));
            }
            found.push(Surplus { bucket, slot, is_loss });
        }
        if held.is_empty() {
            continue;
        }
        // Most buckets have not been written since, and their slots are enough.
        let read = async |step: &Step| Ok(step.read_slots(step.reachable() & positions(), count).await);
        let slots = Retry::mending(node, first, limit).run(read).await?;
        let is_matched = |&(bucket, _, rank): &(Bucket, Slot, Rank)| {
            let ranks =
                slots.at(bucket.index - first.index).filter_map(|(_, it)| it.summary(&node.geometry, bucket));
            ranks.map(|it| it.rank()).any(|other| other >= rank && other.view.generation < unheard.generation)
        };
        let judge = async |(bucket, slot, rank): (Bucket, Slot, Rank)| {
            let find_base = async |step: &Step| base_below(step, unheard, rank, is_refuted).await;
            let Some(base) = Retry::mending(node, bucket, limit).run(find_base).await? else {
                return Ok(None);
            };
            let is_loss = is_refuted
                || node.map().group(bucket).primary(rank.view) != unheard.replica
                || has_note(node, link, unheard, bucket, [base, rank], limit)
                    .await
                    .ok_or(Error::Unavailable)?;
            Ok::<_, Error>(Some(Surplus { bucket, slot, is_loss }))
        };
        let verdicts = stream::iter(held.into_iter().filter(|it| !is_matched(it))).map(judge);
        found.extend(
            verdicts.buffered(BUCKETS_IN_FLIGHT_MAX).try_collect::<Vec<_>>().await?.into_iter().flatten(),
        );
    }
    Ok(found)
}

/// Whether the box has noted a notch that another lacked when it was believed.
async fn refutes(map: &Map, link: &Link, unheard: Unheard) -> Result<bool, Broken> {
    let refutes = async |believed: &Believed| {
        let address = NotchNote::address(link.greeting().region_bytes, believed.box_id);
        let word = link.read(address, 8, Flush::Yes).word().await?;
        Ok::<_, Broken>(believed.is_refuted_by(word, map.pool()))
    };
    let beliefs = map.beliefs.made.iter().filter(|it| it.without == unheard.site.box_id);
    Ok(try_join_all(beliefs.map(refutes)).await?.contains(&true))
}

/// Whether the replica, which holds `rank`, has the [`CommitNote`] of any state above `base`. `None` if its box does not
/// answer.
async fn has_note(
    node: &Node,
    link: &Link,
    unheard: Unheard,
    bucket: Bucket,
    [base, rank]: [Rank; 2],
    limit: Duration,
) -> Option<bool> {
    let address =
        node.geometry.plan(link.greeting().region_bytes)?.location_hint(unheard.site.array, bucket.index);
    let found = node.context.host.timeout(limit, link.read(address, 8, Flush::No).word()).await?.ok()?;
    let is_within = |low| CommitNote(found).is_within(&node.geometry, bucket, low, rank);
    // A branch of an earlier view may be longer than what replaced it.
    Some(is_within(rank) || is_within(Rank { seq: base.seq + 1, ..base }))
}

/// The words in which a replica may have a [`HolderNote`], for `count` buckets from `first` on.
async fn holder_notes(
    node: &Node,
    link: &Link,
    unheard: Unheard,
    first: Bucket,
    count: u32,
) -> Result<Vec<HolderNote>, Broken> {
    let Some(plan) = node.geometry.plan(link.greeting().region_bytes) else { return Ok(Vec::new()) };
    let address = plan.location_hint(unheard.site.array, first.index);
    Ok(layout::words(&link.read(address, count as usize * 8, Flush::No).await?).map(HolderNote).collect())
}

/// The states from before the belief that a replica holds in `count` buckets from `first` on, and the buckets that cannot be compared.
async fn held_in(
    node: &Node,
    link: &Link,
    unheard: Unheard,
    first: Bucket,
    count: u32,
) -> Result<(Vec<(Bucket, Slot, Rank)>, Vec<(Bucket, Slot)>), Broken> {
    let (mut held, mut damaged) = (Vec::new(), Vec::new());
    let Some(plan) = node.geometry.plan(link.greeting().region_bytes) else { return Ok((held, damaged)) };
    let word = |address| link.read(address, 8, Flush::No).word();
    let (owner, level) =
        futures::try_join!(word(plan.array_word(unheard.site.array)), word(plan.level_word()))?;
    // A slot's checks name its bucket. So it counts behind words that are damaged or wiped, but not in another's array.
    let is_anothers = layout::array_owner(owner)
        .is_some_and(|it| it != unheard.site.owner(first.partition) && owner == layout::array_word(Some(it)));
    let level = match layout::level_in(level) {
        0 => node.map().member(unheard.site.box_id).map_or(0, |member| member.level),
        level => level,
    };
    if first.index >= node.geometry.buckets_at(level) || (level > 0 && !plan.allows(level)) {
        return Ok((held, damaged));
    }
    let bytes = link
        .read(plan.slot(unheard.site.array, first.index), count as usize * SLOT_BYTES, Flush::Yes)
        .await?;
    for (index, slot) in (first.index..).zip(bytes.chunks(SLOT_BYTES).map(Slot::from_bytes)) {
        let bucket = Bucket { index, ..first };
        let slot = Slot { head: slot.readable_head(&node.geometry, bucket).unwrap_or(slot.head), ..slot };
        let rank = witness::rank_in(link, &plan, bucket, slot).await?;
        let trace = || slot.remains(&node.geometry, bucket).shown_rank();
        let is_earlier = |rank: &Rank| *rank > Rank::default() && rank.view.generation < unheard.generation;
        let earlier = rank.or_else(trace).filter(is_earlier);
        if rank.or(earlier).is_none() || (earlier.is_some() && is_anothers) {
            damaged.push((bucket, slot));
        } else {
            held.extend(earlier.map(|rank| (bucket, slot, rank)));
        }
    }
    Ok((held, damaged))
}

/// What the other replicas went on from, unless that may be `rank` or more. A state that was made since the belief tells
/// that alone. Otherwise each of the two must, unless they have been [levelled](crate::level), or the belief `is_refuted`.
async fn base_below(
    step: &Step,
    unheard: Unheard,
    rank: Rank,
    is_refuted: bool,
) -> Result<Option<Rank>, Fault> {
    let members = step.group().members() & positions().without(unheard.replica);
    let others = step.reachable() & members;
    if others.is_empty() && !members.is_empty() {
        return Err(Fault::Silent);
    }
    step.insist_on(others);
    step.ask(others);
    step.hear(others).await;
    let mut ranks = Vec::new();
    for replica in others.minus(step.heard().damaged()).iter() {
        step.summary(replica).ok_or(Fault::Silent)?;
        let record = match step.record(replica, false).await {
            Err(Fault::Damaged) => continue,
            record => record?,
        };
        let state = &record.header.state;
        if let Some(made) = state.history.entry_into(unheard.generation) {
            let base = state.history.marks[made + 1].rank;
            return Ok((base < rank).then_some(base));
        }
        ranks.push(state.rank);
    }
    let aside = step.map().member(unheard.site.box_id).and_then(|member| member.aside);
    let is_levelled = matches!(aside, Some(Aside::Levelled | Aside::Kept));
    let are_enough = ranks.len() == 2 || is_levelled || is_refuted;
    Ok(ranks.into_iter().max().filter(|&base| base < rank && are_enough))
}
