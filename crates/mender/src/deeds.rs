//! Moves that only the maps knew of which `recover-map` has given up. Without them, calls would go to the replicas that
//! were left behind, which are gone or stale.
//!
//! Once a move has ended, the new array gets a [`Deed`]. An array whose deed is from a forgotten map is an **heir**, and
//! takes its position back, as a replica that has restarted. It can do so while its partition is being searched, for
//! nothing has been served until then, and later in place of a replica that has not been heard of since.
//!
//! A word that is wiped looks like that of a free array. So an array counts as free only if its slots say so too:
//! each is blank, or has the [mark](Slot::freed) of one that was freed. A word that has gone back names an earlier owner.
//! So the slots must be that owner's, and an array that was left behind must have no forgotten write. Slots may have
//! gone back too, so none speaks for the others. If all have, the records in the heap may still tell.

use std::collections::BTreeSet;

use fabric::{Broken, Flush, Link};
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Array, BoxId, Bucket, Deed, Map, Owner, Partition, PartitionId, Plan, Site, Slot};
use meta::sweep::{array_table, level};
use protocol::{Generation, Replica};

use crate::forgotten::{GENERATIONS_LEAP, Shown, TRUST_GENERATIONS_LEAP, rank_in};
use crate::search::{ARRAYS_IN_FLIGHT_MAX, Part, Searcher, Sign};
use crate::setback::Setback;

#[derive(Clone, Copy)]
pub struct Heir {
    id: PartitionId,
    site: Site,
    /// That of its box's slots.
    level: u8,
    pub deed: Deed,
}

async fn read(link: &Link, plan: &Plan) -> Result<Vec<u64>, Broken> {
    let words = link.read(plan.deed_word(Array(0)), plan.geometry.arrays as usize * 8, Flush::No).await?;
    Ok(layout::words(&words).collect())
}

/// Gives a deed to each replica that has moved to a box, and has none. An heir gets a new one once the search has ended,
/// for the map in which it took its position back may be forgotten too.
pub async fn record(link: &Link, plan: &Plan, map: &Map, box_id: BoxId) -> Result<(), Broken> {
    // One that is being replaced would get the generation of its successor.
    let is_settled = |&(id, replica, site): &(PartitionId, Replica, Site)| {
        let moving = map.partition(id).membership.moving();
        site.has_moved() && replica != Replica::Incoming && moving.is_none_or(|it| it.position != replica)
    };
    let mut due = Vec::from_iter(map.replicas_on(box_id).filter(is_settled));
    if due.is_empty() {
        return Ok(());
    }
    let (geometry, words) = (&plan.geometry, read(link, plan).await?);
    due.retain(|&(id, _, site)| {
        let partition = map.partition(id);
        Deed::from_word(words[site.array.0 as usize], geometry, site.array, site.owner(id))
            .is_none_or(|deed| partition.unsearched.is_empty() && partition.followed.contains(&deed))
    });
    let write = |(id, position, site): (PartitionId, Replica, Site)| {
        let deed = Deed { position, generation: map.partition(id).membership.generation() };
        let word = deed.to_word(geometry, site.array, site.owner(id));
        link.write(plan.deed_word(site.array), &word.to_le_bytes(), Flush::Yes)
    };
    try_join_all(due.into_iter().map(write)).await.map(drop)
}

/// Those of a box's arrays that can still take their positions back.
pub async fn heirs(link: &Link, plan: &Plan, map: &Map, box_id: BoxId) -> Result<Vec<Heir>, Broken> {
    if map.partitions.iter().all(|partition| partition.forgotten_from == Generation::default()) {
        return Ok(Vec::new());
    }
    let (level, table, words) =
        futures::try_join!(level(link, plan), array_table(link, plan), read(link, plan))?;
    let heir = |((array, owner), word): ((Array, Option<Owner>), u64)| {
        let owner = owner.filter(|it| it.partition.0 < map.geometry.partitions)?;
        let deed = Deed::from_word(word, &map.geometry, array, owner)?;
        Some(Heir { id: owner.partition, site: Site { box_id, array, birth: owner.birth }, level, deed })
    };
    Ok((0..).map(Array).zip(table).zip(words).filter_map(heir).filter(|it| it.is_due(map)).collect())
}

/// A box's arrays that may have taken a position, and have not been given one.
#[derive(Default)]
pub struct Strays {
    /// The partitions of those whose deeds are missing or damaged, have no owner, or could not be followed.
    pub known: Vec<PartitionId>,
    /// One has been in use, and nothing says for which partition.
    pub may_have_any: bool,
}

/// `box_id` is the box's place in the map.
pub async fn strays(
    searcher: &Searcher<'_>,
    link: &Link,
    plan: &Plan,
    map: &Map,
    box_id: Option<BoxId>,
) -> Result<Strays, Setback> {
    let geometry = &plan.geometry;
    let table = link.read(plan.array_table, geometry.arrays as usize * 8, Flush::Yes);
    let (table, deeds) = searcher.patiently(try_join(table, read(link, plan))).await?;
    let named = Vec::from_iter(box_id.into_iter().flat_map(|box_id| map.replicas_on(box_id)));
    // A move that the map has under way may have ended in the generation before the first forgotten one.
    let may_be_due = |id, deed: Deed| {
        map.partition(id).has_forgotten(Deed { generation: Generation(deed.generation.0 + 1), ..deed })
    };
    let (mut strays, mut owned, mut uses) = (Vec::new(), Vec::new(), Vec::new());
    for ((array, word), deed) in (0..).map(Array).zip(layout::words(&table)).zip(deeds) {
        let owner = layout::array_owner(word).filter(|it| it.partition.0 < geometry.partitions);
        let placed =
            named.iter().find(|(_, replica, site)| site.array == array && *replica != Replica::Incoming);
        let placed = placed.map(|&(id, _, site)| site.owner(id));
        if let Some(owner) = owner.filter(|_| owner == placed) {
            owned.push((array, owner.partition, true));
            continue;
        }
        if let Some(owner) = owner.filter(|_| word == layout::array_word(owner)) {
            // A replica of birth 0 has never moved.
            let deed = Deed::from_word(deed, geometry, array, owner);
            let is_stray = owner.birth != 0 && deed.is_none_or(|deed| may_be_due(owner.partition, deed));
            strays.extend(is_stray.then_some(owner.partition));
            owned.push((array, owner.partition, is_stray));
            continue;
        }
        // A deed fits only its own replica.
        for owner in searcher.owners_of(geometry, array, deed).into_iter().filter(|&it| Some(it) != placed) {
            let deed = Deed::from_word(deed, geometry, array, owner);
            strays.extend(
                deed.is_some_and(|deed| may_be_due(owner.partition, deed)).then_some(owner.partition),
            );
        }
        uses.push((array, None));
    }
    // Nothing tells a replica that was left behind from an heir whose words have gone back to those of that replica.
    let look = async |(array, id, is_known): (Array, PartitionId, bool)| {
        let from = if is_known { Generation::default() } else { map.partition(id).forgotten_from };
        let sign = states_in(searcher, link, plan, array, id, from).await?;
        Ok::<_, Setback>((array, id, is_known, sign))
    };
    let looks = stream::iter(owned).map(look).buffer_unordered(ARRAYS_IN_FLIGHT_MAX);
    for (array, id, is_known, sign) in looks.try_collect::<Vec<_>>().await? {
        if sign == Sign::Found && !is_known {
            strays.push(id);
        }
        uses.push((array, (sign != Sign::Nothing).then_some(id)));
    }
    // No replica can have come to a box that has one of every partition.
    let lacks_some = named.iter().filter(|it| it.1 != Replica::Incoming).count() < map.partitions.len();
    let looks = stream::iter(uses.into_iter().filter(|_| lacks_some))
        .map(|(array, owner)| has_other_use(searcher, link, plan, map, array, owner));
    let may_have_any = looks.buffer_unordered(ARRAYS_IN_FLIGHT_MAX).try_any(async |it| it).await?;
    Ok(Strays { known: strays, may_have_any })
}

/// The partitions that a box has taken writes of, though `map` does not place them there, and no move that has been
/// followed came later. Its table of arrays and its slots are not asked.
pub async fn forgotten_in_heap(
    searcher: &Searcher<'_>,
    link: &Link,
    plan: &Plan,
    map: &Map,
    box_id: Option<BoxId>,
) -> Result<BTreeSet<PartitionId>, Setback> {
    let is_elsewhere =
        |it: &Partition| it.on(|placed| Some(placed) == box_id).without(Replica::Incoming).is_empty();
    let unexplained_from = |it: &Partition| {
        it.followed.iter().map(|deed| Generation(deed.generation.0 + 1)).fold(it.forgotten_from, Ord::max)
    };
    let suspects = map.each_partition().filter(|(_, it)| is_elsewhere(it));
    searcher
        .search_heap(link, plan, &Vec::from_iter(suspects.map(|(id, it)| (id, unexplained_from(it)))))
        .await
}

/// Looks through an array for a state of `partition` whose generation is at least `from`.
async fn states_in(
    searcher: &Searcher<'_>,
    link: &Link,
    plan: &Plan,
    array: Array,
    partition: PartitionId,
    from: Generation,
) -> Result<Sign, Setback> {
    let judge = |shown| match shown {
        Shown::Sound(rank) if rank.generation() >= from => Sign::Found,
        Shown::Sound(_) => Sign::Owned,
        Shown::Damaged(_) => Sign::Nothing,
    };
    let glance = |index, slot: Slot| match slot.summary(&plan.geometry, Bucket { partition, index }) {
        Some(summary) => Some(judge(Shown::Sound(summary.rank()))),
        None => (slot == Slot::freed(&plan.geometry, array)).then_some(Sign::Nothing),
    };
    let examine = async |index, slot| rank_in(link, plan, Bucket { partition, index }, slot).await.map(judge);
    let part = |level| Part { array, level, partition: Some(partition) };
    let mut sign = searcher.search(link, plan, part(0), glance, examine).await?;
    if sign == Sign::Owned {
        for level in 1..=searcher.patiently(level(link, plan)).await? {
            sign = sign.max(searcher.search(link, plan, part(level), glance, examine).await?);
        }
    }
    Ok(sign)
}

/// Whether any slot shows that an array has been used otherwise than by `owner`, or at all if it has none.
async fn has_other_use(
    searcher: &Searcher<'_>,
    link: &Link,
    plan: &Plan,
    map: &Map,
    array: Array,
    owner: Option<PartitionId>,
) -> Result<bool, Setback> {
    let (geometry, mark) = (&plan.geometry, Slot::freed(&plan.geometry, array));
    let foreign = |index, slot: Slot| {
        let is_own =
            owner.is_some_and(|partition| slot.whole_rank(geometry, Bucket { partition, index }).is_some());
        if is_own { None } else { slot.identify(geometry, index) }
    };
    // The level word is not believed either. So the places of later levels may hold anything, and only a forgotten state counts.
    for level in (0..).take_while(|&level| level == 0 || plan.allows(level)) {
        let is_telling = |index, slot: Slot| match (level, owner) {
            (0, None) => slot != Slot::default() && slot != mark,
            (0, Some(_)) => slot == mark || foreign(index, slot).is_some(),
            _ => foreign(index, slot)
                .is_some_and(|(id, rank)| rank.generation() >= map.partition(id).forgotten_from),
        };
        let judge = |index, slot| if is_telling(index, slot) { Sign::Found } else { Sign::Nothing };
        let part = Part { array, level, partition: None };
        let glance = |index, slot| Some(judge(index, slot));
        let sign =
            searcher.search(link, plan, part, glance, async |index, slot| Ok(judge(index, slot))).await?;
        if sign == Sign::Found {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether an array that the map does not name is an heir that was found only after its partition had served again.
pub async fn is_late_heir(
    link: &Link,
    plan: &Plan,
    map: &Map,
    array: Array,
    owner: Owner,
) -> Result<bool, Broken> {
    let partition = map.partitions.get(owner.partition.0 as usize);
    let Some(partition) = partition.filter(|it| it.forgotten_from != Generation::default()) else {
        return Ok(false);
    };
    let word = link.read(plan.deed_word(array), 8, Flush::No).word().await?;
    Ok(Deed::from_word(word, &map.geometry, array, owner).is_some_and(|deed| {
        partition.has_forgotten(deed) && deed.generation.0 < partition.forgotten_from.0 + GENERATIONS_LEAP
    }))
}

impl Heir {
    fn is_due(&self, map: &Map) -> bool {
        let partition = map.partition(self.id);
        // A move may end in the generation in which it began.
        let was_incoming = partition.site(Replica::Incoming) == Some(self.site);
        let (membership, leapt) =
            (&partition.membership, partition.forgotten_from.0 + TRUST_GENERATIONS_LEAP);
        let unused = membership.members().minus(membership.fenced_at(Generation(leapt)));
        let is_vacant = unused.contains(self.deed.position);
        (!partition.unsearched.is_empty() || is_vacant)
            && self.level >= partition.growth.level()
            && partition.site(self.deed.position) != Some(self.site)
            && (was_incoming || partition.has_forgotten(self.deed))
    }

    /// Gives it its position in the map, unless a later heir has that. Earlier heirs should go first.
    pub fn follow(&self, map: &mut Map) {
        let Heir { id, site, level, deed } = *self;
        // These must have moved too, or there would have been no place for this one.
        let is_ousted = |&(other, replica, named): &(PartitionId, Replica, Site)| {
            if other == id { replica != deed.position } else { named.array == site.array }
        };
        let ousted = Vec::from_iter(map.replicas_on(site.box_id).filter(is_ousted));
        let can_go = |&(other, replica, _): &(PartitionId, Replica, Site)| {
            let mut left = map.partition(other).membership.members().without(replica);
            left = if other == id { left | deed.position.into() } else { left };
            left.without(Replica::Incoming).len() >= 2 && !map.partition(other).unsearched.is_empty()
        };
        if !self.is_due(map) || !ousted.iter().all(can_go) {
            return;
        }
        map.partition_mut(id).follow(site, deed);
        map.member_mut(site.box_id).into_iter().for_each(|member| member.level = member.level.max(level));
        ousted
            .into_iter()
            .for_each(|(other, replica, _)| map.partition_mut(other).membership.forget(replica));
    }
}
