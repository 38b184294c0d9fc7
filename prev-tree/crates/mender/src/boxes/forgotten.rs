//! Doublings that only the maps knew of which `recover-map` has given up. Without them, calls would look in the parents
//! for keys that those have dropped.
//!
//! A parent drops a key only once its child has it on two replicas. So any two replicas show every doubling that
//! matters, and each of the first two is searched before it serves. A doubling that only the third shows was never
//! [announced](protocol::growth), so it holds no keys, and it does no harm if a later recovery takes it up.
//!
//! A damaged slot may hide a child. Its box is then [distrusted](distrust): its replicas serve only with both others,
//! and the search goes on to the third, unless an operator trusts that disk.
//!
//! A level word that is wiped, or has gone back, looks sound. So the places of all higher levels are searched too.

use std::cell::Cell;
use std::time::Duration;

use fabric::{Broken, Flush, Host, Link, Ticket};
use futures::future::try_join3;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Array, BoxId, Bucket, Head, Header, Map, Parsed, Partition, PartitionId, PieceList, Plan};
use layout::{Slot, State};
use meta::sweep;
use protocol::{Generation, Rank, Replica, ReplicaSet};
use replica::PieceReader;

use crate::boxes::search::{ARRAYS_IN_FLIGHT_MAX, Part, Searcher, Sign};
use crate::boxes::session::Session;
use crate::setback::Setback;

/// `recover-map` skips this many of a partition's generations. A larger leap would make each rank take more room.
pub const GENERATIONS_LEAP: u64 = 1 << 12;
/// See [`TRUST_MAPS_LEAP`](layout::TRUST_MAPS_LEAP).
pub const TRUST_GENERATIONS_LEAP: u64 = GENERATIONS_LEAP / 16;

/// What one box has shown.
pub struct Traces {
    pub box_id: BoxId,
    pub box_level: u8,
    /// Damage may hide a higher level than it has shown.
    pub is_illegible: bool,
    /// Nothing says which of its bytes are slots, so it must not count as searched, nor serve.
    pub has_lost_level: bool,
    /// For each replica that was searched, the highest level at which it has a bucket that was written.
    levels: Vec<(PartitionId, Replica, u8)>,
}

/// Puts the level of a partition in doubt. Call it before the generations leap.
pub fn doubt(partition: &mut Partition) {
    // One that is still in doubt goes on looking for the earlier doublings too. But a replica that has been searched
    // may have taken part in another since.
    if partition.unsearched.is_empty() {
        partition.forgotten_from = Generation(partition.membership.generation().0 + 1);
        partition.followed.clear();
    }
    partition.unsearched = ReplicaSet::ALL.without(Replica::Incoming);
}

/// Keeps a box's replicas from counting until they have been compared with both others.
pub fn distrust(map: &mut Map, box_id: BoxId) {
    let Some(member) = map.member_mut(box_id) else { return };
    member.is_superseded = true;
    map.forget_boot(box_id);
    // The doubt about a box whose replicas are all active would be ended before the box has been let in.
    for (id, replica, _) in Vec::from_iter(map.replicas_on(box_id)) {
        map.partition_mut(id).membership.restart(replica);
    }
}

/// What a slot shows of its state.
pub enum Shown {
    Sound(Rank),
    /// With the rank of a state that it has or had.
    Damaged(Option<Rank>),
}

/// For a slot without a summary. Noise passes a head's own check too often, so that alone shows nothing.
pub async fn rank_in(link: &Link, plan: &Plan, bucket: Bucket, slot: Slot) -> Result<Shown, Broken> {
    Ok(match state_in(link, plan, bucket, slot).await? {
        Some(state) => Shown::Sound(state.rank),
        None => Shown::Damaged(
            slot.remains(&plan.geometry, bucket).shown_rank().filter(|_| !Head::is_folded(slot.head)),
        ),
    })
}

/// `None` unless the slot has a sound record.
pub async fn state_in(link: &Link, plan: &Plan, bucket: Bucket, slot: Slot) -> Result<Option<State>, Broken> {
    let geometry = &plan.geometry;
    if let Some(Head::Record { extent, .. }) = Head::from_word(slot.head, geometry, bucket)
        && plan.segment_of(extent).is_some()
    {
        let wait = async |ticket: Ticket| ticket.await;
        let bytes = wait(link.read(extent.address, extent.bytes as usize, Flush::No)).await?;
        let mut parsed = Header::parse(geometry, bucket, slot.head, &bytes);
        if !matches!(parsed, Parsed::Sound(_)) {
            let reader = PieceReader { link, plan, wait, parse: PieceList::parse_through_flip };
            parsed = Header::parse(geometry, bucket, slot.head, &reader.read(&bytes, drop).await?);
        }
        if let Parsed::Sound(header) = parsed {
            return Ok(Some(header.state));
        }
    }
    Ok(None)
}

/// Searches those of a box's replicas whose level is in doubt.
pub async fn search(
    searcher: &Searcher<'_>,
    map: &Map,
    box_id: BoxId,
    session: &Session,
) -> Result<Traces, Setback> {
    let mut traces = Traces::none(box_id);
    let in_doubt =
        Vec::from_iter(map.replicas_on(box_id).filter(|&(id, ..)| !map.partition(id).unsearched.is_empty()));
    if in_doubt.is_empty() {
        return Ok(traces);
    }
    let reader = searcher.reader(&session.address, session.boot());
    let (link, plan) = (reader.as_deref().unwrap_or(&session.link), &session.plan(map)?);
    let word = link.read(plan.level_word(), 8, Flush::Yes).word();
    let reads = try_join3(sweep::level(link, plan), sweep::array_table(link, plan), word);
    let (box_level, table, word) = searcher.patiently(reads).await?;
    // At a level that has shown no child.
    let has_damage = Cell::new(false);
    let has_children = async |partition: PartitionId, array: Array, level: u8| {
        // Above the box's level these bytes may be anything else, so only a sound state counts.
        let are_slots = level <= box_level;
        let is_forgotten = |rank: Rank| rank.generation() >= map.partition(partition).forgotten_from;
        let judge = |shown| match shown {
            Shown::Sound(rank) if is_forgotten(rank) => Sign::Found,
            Shown::Damaged(Some(rank)) if are_slots && is_forgotten(rank) => Sign::Found,
            Shown::Damaged(_) if are_slots => Sign::Damage,
            Shown::Sound(_) | Shown::Damaged(_) => Sign::Nothing,
        };
        let glance = |index, slot: Slot| {
            let bucket = Bucket { partition, index };
            if !are_slots && slot.sound_head(&map.geometry, bucket).is_none() {
                return Some(Sign::Nothing);
            }
            if !are_slots && Head::is_folded(slot.head) && slot.whole_rank(&map.geometry, bucket).is_none() {
                return Some(Sign::Nothing);
            }
            Some(judge(Shown::Sound(slot.summary(&map.geometry, bucket)?.rank())))
        };
        let examine =
            async |index, slot| rank_in(link, plan, Bucket { partition, index }, slot).await.map(judge);
        let part = Part { array, level, partition: Some(partition) };
        let sign = searcher.search(link, plan, part, glance, examine).await?;
        has_damage.set(has_damage.get() || sign == Sign::Damage);
        Ok::<_, Setback>(sign == Sign::Found)
    };
    let owned = in_doubt.iter().filter(|(id, _, site)| table[site.array.0 as usize] == Some(site.owner(*id)));
    let higher = (box_level + 1..).take_while(|&level| plan.allows(level));
    let parts = higher.flat_map(|level| owned.clone().map(move |&(id, _, site)| (id, site.array, level)));
    let hidden = stream::iter(parts).map(|(id, array, level)| has_children(id, array, level));
    traces.box_level = box_level;
    traces.has_lost_level = layout::is_level_lost(word)
        || hidden.buffer_unordered(ARRAYS_IN_FLIGHT_MAX).try_any(async |it| it).await?;
    for (id, replica, site) in in_doubt {
        if table[site.array.0 as usize] != Some(site.owner(id)) {
            traces.is_illegible = true;
            continue;
        }
        // From the top, for a replica may have missed one doubling and taken part in the next.
        let (known, mut level) = (map.partition(id).growth.level(), traces.box_level);
        while level > known && !has_children(id, site.array, level).await? {
            level -= 1;
        }
        traces.levels.push((id, replica, level.max(known)));
    }
    traces.is_illegible |= has_damage.get();
    Ok(traces)
}

/// The same for a mender, which has other work. `None` if `turn` has not been enough. The next call goes on from there.
pub async fn search_for_a_turn(
    host: &(dyn Host + 'static),
    turn: Duration,
    map: &Map,
    box_id: BoxId,
    session: &Session,
) -> Result<Option<Traces>, Setback> {
    let searcher = Searcher::new(host, turn * 2).for_a_turn(turn, session.searched.clone());
    if map.replicas_on(box_id).any(|(id, ..)| !map.partition(id).unsearched.is_empty()) {
        searcher.read_beside(&session.address, &session.link, session.pass).await;
    }
    let traces = search(&searcher, map, box_id, session).await?;
    Ok((!searcher.has_paused.get()).then_some(traces))
}

impl Traces {
    pub fn none(box_id: BoxId) -> Traces {
        Traces { box_id, box_level: 0, is_illegible: false, has_lost_level: false, levels: Vec::new() }
    }

    /// A box that has been searched already, and has no slots for the buckets that this one has shown. A forgotten map
    /// has moved the replica off it, so the two must not serve together.
    pub fn conflict(&self, map: &Map) -> Option<BoxId> {
        self.levels.iter().find_map(|&(id, _, level)| {
            let partition = Some(map.partition(id)).filter(|it| !it.unsearched.is_empty())?;
            let is_searched =
                |replica| replica != Replica::Incoming && !partition.unsearched.contains(replica);
            let mut searched =
                partition.replicas().filter(|it| is_searched(it.0)).map(|(_, site)| site.box_id);
            searched.find(|&box_id| map.member(box_id).is_some_and(|member| member.level < level))
        })
    }

    /// Gives the map what has been found. There must be no [conflict](Traces::conflict).
    pub fn apply(&self, map: &mut Map) {
        let raise = |map: &mut Map, box_id, level: u8| {
            map.member_mut(box_id).into_iter().for_each(|member| member.level = member.level.max(level));
        };
        raise(map, self.box_id, self.box_level);
        for &(id, replica, level) in &self.levels {
            let is_distrusted = |box_id| map.member(box_id).is_some_and(|it| it.is_superseded);
            let distrusted = map.partition(id).on(is_distrusted).without(Replica::Incoming);
            let partition = map.partition_mut(id);
            // An heir may have taken the position meanwhile.
            if partition.unsearched.is_empty()
                || partition.site(replica).is_none_or(|it| it.box_id != self.box_id)
            {
                continue;
            }
            let left = partition.unsearched.without(replica);
            partition.unsearched =
                if left.is_empty() || (left | distrusted).len() < 2 { ReplicaSet::EMPTY } else { left };
            if level > partition.growth.level() {
                partition.growth.resume(level, partition.forgotten_from, &mut partition.membership);
                // One of them that turns out to lack the level then counts as an old disk.
                for (_, site) in Vec::from_iter(partition.replicas()) {
                    raise(map, site.box_id, level);
                }
            }
        }
    }
}

#[test]
fn a_second_recovery_searches_every_replica_again() {
    let mut partition = Partition::new(Default::default());
    doubt(&mut partition);
    let first = partition.clone();
    partition.membership.leap_generations(100);
    partition.unsearched = partition.unsearched.without(Replica::POSITIONS[0]);
    doubt(&mut partition);
    assert_eq!((partition.unsearched, partition.forgotten_from), (first.unsearched, first.forgotten_from));
}
