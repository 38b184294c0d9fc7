//! What a node can tell of an old disk, each time that it connects to a box. The box may have restarted, or have been
//! put back with its memory and so its boot id.
//!
//! A right disk lacks nothing that the node has swapped or read there.
//! A node that finds something missing [accuses](layout::Pleas) the box. None of this is on the path of a call.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fabric::{BootId, Broken, Flush, Link, Ticket};
use futures::future::{join, try_join_all};
use layout::{Blob, BoxId, Entry, Parsed, PieceList, Scratch, Unstamped};
use layout::{Bucket, Head, Header, Map, Plan, SERVER_SLOTS_START, SLOT_BYTES, Site, Slot, StampTable};
use protocol::{BoxSet, Rank, Stamp};

use crate::board;
use crate::evidence::{Evidence, Sighting};
use crate::lease::Lease;
use crate::node::Node;
use crate::notch;
use crate::pieces::PieceReader;
use crate::signal::Signal;

/// Every box that is up has the stamps of all, so a few are enough besides its partners.
const BOXES_COMPARED_MAX: usize = 4;

/// A box is [reported](report_if_unstamped) once it has missed more rounds of stamps than this, to so many others.
const ROUNDS_MISSED_MAX: u64 = 4;
const BOXES_TOLD_MAX: usize = 2;
const LOOK_AT_STAMP_EVERY: Duration = Duration::from_secs(1);

/// What a node knows of one box from its earlier leases.
#[derive(Default)]
pub(crate) struct Witness {
    pub evidence: Rc<Evidence>,
    /// The last boot in which it has been looked for.
    examined: BootId,
}

impl Witness {
    pub fn has_news_for(&self, boot: BootId) -> bool {
        self.examined != boot && !self.evidence.is_empty()
    }

    /// Looks for what it has seen, and accuses the box if any of that is missing. The link must have a pass.
    pub async fn testify(&mut self, node: &Node, link: &Link) -> Result<(), Broken> {
        let (map, plan) = (node.map(), node.geometry.plan(link.greeting().region_bytes));
        let is_placed =
            |it: &Sighting| map.partition(it.bucket.partition).replicas().any(|(_, site)| site == it.site);
        let look_for = async |Sighting { version, site, bucket, rank }| {
            if let Some(plan) = &plan
                && rank_on(link, plan, site, bucket).await?.is_some_and(|found| found < rank)
            {
                tracing::warn!(%bucket, "a box has come back without a write that it had flushed");
                board::accuse(link, version).await?;
            }
            Ok::<_, Broken>(())
        };
        try_join_all(self.evidence.sightings().into_iter().filter(is_placed).map(look_for)).await?;
        if let Some(note) = self.evidence.note() {
            notch::look_for(link, note, self.evidence.notched_in() == link.greeting().boot).await?;
        }
        self.examined = link.greeting().boot;
        Ok(())
    }
}

/// Whether a box has this replica of the bucket. Its array may have been freed, or its disk may be any other.
pub async fn holds(link: &Link, plan: &Plan, site: Site, bucket: Bucket) -> Result<bool, Broken> {
    let word = |address| link.read(address, 8, Flush::No).word();
    let (owner, level) = futures::try_join!(word(plan.array_word(site.array)), word(plan.level_word()))?;
    Ok(layout::array_owner(owner) == Some(site.owner(bucket.partition))
        && bucket.index < plan.geometry.buckets_at(layout::level_in(level)))
}

/// `None` if the replica is not there, or is damaged.
async fn rank_on(link: &Link, plan: &Plan, site: Site, bucket: Bucket) -> Result<Option<Rank>, Broken> {
    if !holds(link, plan, site, bucket).await? {
        return Ok(None);
    }
    let slot =
        Slot::from_bytes(&link.read(plan.slot(site.array, bucket.index), SLOT_BYTES, Flush::Yes).await?);
    let rank = rank_in(link, plan, bucket, slot).await?;
    // The array may have been given to another replica meanwhile.
    Ok(if holds(link, plan, site, bucket).await? { rank } else { None })
}

/// The rank of the state that a slot names, unless that is damaged.
pub async fn rank_in(link: &Link, plan: &Plan, bucket: Bucket, slot: Slot) -> Result<Option<Rank>, Broken> {
    Ok(match slot.summary(&plan.geometry, bucket) {
        Some(summary) => Some(summary.rank()),
        None => header_on(link, plan, bucket, slot).await?.map(|header| header.state.rank),
    })
}

/// The header that a slot names, read outside any step. `None` if it is damaged.
pub async fn header_on(
    link: &Link,
    plan: &Plan,
    bucket: Bucket,
    slot: Slot,
) -> Result<Option<Header>, Broken> {
    let geometry = &plan.geometry;
    let extent = match Head::from_word(slot.head, geometry, bucket) {
        Some(Head::Folded(rank)) => return Ok(Some(Header::folded(rank))),
        Some(Head::Record { extent, .. }) if plan.segment_of(extent).is_some() => extent,
        _ => return Ok(None),
    };
    let parse = |bytes: &[u8]| match Header::parse(geometry, bucket, slot.head, bytes) {
        Parsed::Sound(header) => Some(header),
        _ => None,
    };
    let bytes = link.read(extent.address, extent.bytes as usize, Flush::No).await?;
    if let Some(header) = parse(&bytes) {
        return Ok(Some(header));
    }
    Ok(parse(&join_pieces(link, plan, &bytes).await?))
}

/// The same for the key and the value of one of that header's entries.
pub async fn blob_on(link: &Link, plan: &Plan, entry: &Entry) -> Result<Option<Blob>, Broken> {
    let bytes = link.read(entry.address, entry.stored_bytes(), Flush::No).await?;
    let bytes = if entry.is_in_pieces() { join_pieces(link, plan, &bytes).await? } else { bytes };
    Ok(entry.open(&plan.geometry, bytes, None))
}

async fn join_pieces(link: &Link, plan: &Plan, list: &[u8]) -> Result<Bytes, Broken> {
    let wait = async |ticket: Ticket| ticket.await;
    PieceReader { link, plan, wait, parse: PieceList::parse }.read(list, drop).await
}

async fn stamps_on(lease: &Lease, map: &Map) -> Option<StampTable> {
    let place = StampTable::PLACE;
    let table =
        board::read_sealed::<StampTable>(&lease.link, place.addresses[0], place.room_bytes, Flush::No);
    table.await.ok()?.filter(|table| table.pool == map.pool() && table.box_id == lease.box_id)
}

/// For a box that has just taken a write which only one other has. If others are being stamped and it is not, then the
/// mender is cut off from it, and would think that it has seen it go. They are told that it has not gone.
pub(crate) fn report_if_unstamped(node: &Node, lease: &Rc<Lease>) {
    let now = node.context.host.now();
    if now < lease.stamp_due_at.get() || !lease.is_prompt() {
        return;
    }
    lease.stamp_due_at.set(now + LOOK_AT_STAMP_EVERY);
    let era = node.era();
    let others = era.leases().filter(|it| it.box_id != lease.box_id && it.is_prompt());
    for other in others.take(BOXES_TOLD_MAX) {
        let (map, lease, other) = (node.map(), lease.clone(), Rc::clone(other));
        let report = async move {
            // In this order, so that the box is known to have answered after the other had its stamp.
            let (later, own) = (stamps_on(&other, &map).await?.own(), stamps_on(&lease, &map).await?.own());
            let rounds = ROUNDS_MISSED_MAX * map.boxes.len() as u64;
            (later > Stamp { round: own.round + rounds, ..own }).then_some(())?;
            let place = (lease.box_id.index() % Scratch::UNSTAMPED_WORDS) as u64;
            let address = Scratch::of(other.link.greeting()).unstamped + place * 8;
            other.link.write(address, &Unstamped::of(lease.box_id, own).0.to_le_bytes(), Flush::No).await.ok()
        };
        node.context.host.spawn(Box::pin(async move { _ = report.await }));
    }
}

/// Compares a box that has just been reached with each other one. Until that has ended, the two make no quorum.
pub(crate) async fn compare_with_others(node: &Node, new: &Rc<Lease>) {
    let mut others: Vec<Rc<Lease>> = {
        let mut compared = node.compared.borrow_mut();
        compared.retain(|lease| lease.upgrade().is_some_and(|it| it.link.broken().is_none()));
        let others = Vec::from_iter(compared.iter().filter_map(|it| it.upgrade()));
        new.uncompared.replace(compared.clone());
        compared.push(Rc::downgrade(new));
        others
    };
    others.sort_by_key(|it| !it.is_prompt());
    let (context, map) = (&node.context, node.map());
    let (partners, ended) = (partners_of(&map, new.box_id), Rc::new(Signal::default()));
    for (nth, other) in others.into_iter().enumerate() {
        let with_stamps = nth < BOXES_COMPARED_MAX || partners.contains(other.box_id);
        let (map, new, ended) = (map.clone(), new.clone(), ended.clone());
        // A link that stays silent is closed in the end, and a broken one is of no use to a step.
        context.host.spawn(Box::pin(async move {
            join(judge(&map, &other, &new, with_stamps), judge(&map, &new, &other, with_stamps)).await;
            new.uncompared.borrow_mut().retain(|it| it.as_ptr() != Rc::as_ptr(&other));
            ended.raise();
        }));
    }
    let all_ended = async {
        while !new.uncompared.borrow().is_empty() {
            ended.next().await;
        }
    };
    // A box that has fallen silent must not keep this one from serving with the others.
    let limit =
        (context.suspect_after() * 16).max(new.slow_round_trip() * 8).min(context.timing.hang_up_after / 4);
    context.host.timeout(limit, all_ended).await;
}

/// Accuses a box that is behind what another has noted of its stamp or its notch.
async fn judge(map: &Map, noter: &Lease, noted: &Lease, with_stamps: bool) {
    let lacks_stamp = async {
        with_stamps.then_some(())?;
        // A stamp is noted only after its box has it. So the note is read first.
        let note = *stamps_on(noter, map).await?.stamps.get(noted.box_id.index())?;
        (stamps_on(noted, map).await?.own() < note).then_some(())?;
        tracing::warn!("a box has come back without a stamp that it had flushed");
        board::accuse(&noted.link, map.version).await.ok()?;
        board::revoke_from(&noted.link, SERVER_SLOTS_START, None).await.ok()
    };
    let lacks_notch = async {
        // What a box that is set aside knows is for the mender to judge.
        map.member(noter.box_id).filter(|member| member.aside.is_none())?;
        notch::compare(map, noted.box_id, &noted.link, &noter.link).await.ok()?.then_some(())?;
        board::revoke_from(&noted.link, SERVER_SLOTS_START, None).await.ok()
    };
    join(lacks_stamp, lacks_notch).await;
}

/// The other boxes that have a replica of one of this box's partitions.
pub(crate) fn partners_of(map: &Map, box_id: BoxId) -> BoxSet {
    let partitions = map.replicas_on(box_id).map(|(id, ..)| map.partition(id));
    let boxes = partitions.flat_map(|it| it.replicas().map(|(_, site)| site.box_id));
    boxes.filter(|&it| it != box_id).collect()
}

/// For a box that runs under another boot than `map` has let in. If it is open all the same, by a map that is no newer,
/// then the whole pool has been put back to an earlier copy, and `map` is from a future that is gone.
pub(crate) async fn expose_restore(link: &Link, map: &Map) -> Result<(), Broken> {
    let is_fork = |shown: Map| shown.pool() == map.pool() && shown.version <= map.version;
    if board::fetch_map(link).await?.is_some_and(is_fork) {
        tracing::warn!("the pool has been put back to an earlier copy; waiting for the mender's next map");
        board::accuse(link, map.version).await?;
    }
    Ok(())
}
