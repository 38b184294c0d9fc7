//! Moves that only the maps knew of which `recover-map` has given up. Without them, calls would go to the replicas that
//! were left behind, which are gone or stale.
//!
//! Once a move has ended, the new array gets a [`Deed`]. An array whose deed is from a forgotten map is an **heir**, and
//! takes its position back, as a replica that has restarted. It can do so while its partition is being searched, for
//! nothing has been served until then, and later in place of a replica that has not been heard of since.
//!
//! An array that may have taken a position, and cannot be given one, is a [`Stray`]. A word that has gone back names an earlier
//! owner, so the slots must bear it out. If the slots have gone back too, nothing shows the heir. That is why a recovered map
//! [believes no two replicas](protocol::Membership::await_comparison). Where it must, because the third is given up,
//! [free arrays are read too](may_hide_heir).

use fabric::{Broken, Flush, Link};
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Array, BoxId, Bucket, Deed, Map, Owner, PartitionId, Plan, Site, Slot};
use meta::sweep::{array_table, level};
use protocol::{Generation, Rank, Replica};

use crate::boxes::forgotten::{GENERATIONS_LEAP, Shown, TRUST_GENERATIONS_LEAP, rank_in};
use crate::boxes::search::{ARRAYS_IN_FLIGHT_MAX, Part, Searcher, Sign};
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

#[derive(Clone, Copy)]
pub enum Stray {
    /// Its word is damaged or is not that of its slots, so nothing says for which partition.
    OfAny,
    /// Its deed is damaged or could not be followed, it has a forgotten state, or the map has its move under way.
    Of(PartitionId),
    /// It has no deed, and the map does not know its move. That takes no damage: a mender may have died as the move ended.
    WithoutDeed(PartitionId),
}

/// `box_id` is the box's place in the map.
pub async fn strays(
    searcher: &Searcher<'_>,
    link: &Link,
    plan: &Plan,
    map: &Map,
    box_id: Option<BoxId>,
) -> Result<Vec<Stray>, Setback> {
    let geometry = &plan.geometry;
    let table = link.read(plan.array_table, geometry.arrays as usize * 8, Flush::Yes);
    let (table, deeds) = searcher.patiently(try_join(table, read(link, plan))).await?;
    let named = Vec::from_iter(box_id.into_iter().flat_map(|box_id| map.replicas_on(box_id)));
    // No replica can have come to a box that has one of every partition.
    if named.iter().filter(|it| it.1 != Replica::Incoming).count() == map.partitions.len() {
        return Ok(Vec::new());
    }
    let stray = async |((array, word), deed): ((Array, u64), u64)| {
        let Some(owner) = layout::array_owner(word).filter(|it| it.partition.0 < geometry.partitions) else {
            return Ok((!layout::is_free_array(word)).then_some(Stray::OfAny));
        };
        let id = owner.partition;
        let place = named.iter().find(|&&(id, _, site)| site.array == array && site.owner(id) == owner);
        let sign = slots_of(searcher, link, plan, map, array, id).await?;
        // A move that the map has under way may have ended in the generation before the first forgotten one.
        let may_be_due = |deed: Deed| {
            map.partition(id).has_forgotten(Deed { generation: Generation(deed.generation.0 + 1), ..deed })
        };
        // A replica of birth 0 has never moved.
        let has_moved = owner.birth != 0;
        Ok::<_, Setback>(match place {
            _ if sign == Sign::Found => Some(Stray::OfAny),
            Some((_, replica, _)) => (*replica == Replica::Incoming).then_some(Stray::Of(id)),
            None if word != layout::array_word(Some(owner)) => Some(Stray::OfAny),
            None if has_moved && deed == 0 => Some(Stray::WithoutDeed(id)),
            None if has_moved && Deed::from_word(deed, geometry, array, owner).is_none_or(may_be_due) => {
                Some(Stray::Of(id))
            }
            // Nothing tells a replica that was left behind from an heir whose words have gone back to those of that replica.
            None => (sign == Sign::Owned).then_some(Stray::Of(id)),
        })
    };
    let arrays = stream::iter((0..).map(Array).zip(layout::words(&table)).zip(deeds));
    let strays: Vec<_> = arrays.map(stray).buffer_unordered(ARRAYS_IN_FLIGHT_MAX).try_collect().await?;
    Ok(strays.into_iter().flatten().collect())
}

/// Whether an array that seems free has a forgotten state of one of `partitions`, from after each move that has been followed.
/// Its word may then have gone back. A replica that was left behind and freed has only earlier states.
pub async fn may_hide_heir(
    searcher: &Searcher<'_>,
    link: &Link,
    plan: &Plan,
    map: &Map,
    partitions: &[PartitionId],
) -> Result<bool, Setback> {
    let geometry = &plan.geometry;
    let table = link.read(plan.array_table, geometry.arrays as usize * 8, Flush::Yes);
    let (table, level) = searcher.patiently(try_join(table, level(link, plan))).await?;
    let is_unexplained = |(id, rank): (PartitionId, Rank)| {
        let (partition, generation) = (map.partition(id), rank.generation());
        partitions.contains(&id)
            && generation >= partition.forgotten_from
            && partition.followed.iter().all(|it| it.generation < generation)
    };
    let glance = |index, slot: Slot| {
        Some(if slot.identify(geometry, index).is_some_and(is_unexplained) {
            Sign::Found
        } else {
            Sign::Nothing
        })
    };
    let free = (0..).map(Array).zip(layout::words(&table)).filter(|&(_, word)| layout::is_free_array(word));
    let parts =
        free.flat_map(|(array, _)| (0..=level).map(move |level| Part { array, level, partition: None }));
    let search = |part| searcher.search(link, plan, part, glance, async |_, _| Ok(Sign::Nothing));
    let signs = stream::iter(parts).map(search).buffer_unordered(ARRAYS_IN_FLIGHT_MAX);
    signs.try_any(async |sign| sign == Sign::Found).await
}

/// [`Sign::Found`] if some slot of an array is another partition's than its `owner`'s.
async fn slots_of(
    searcher: &Searcher<'_>,
    link: &Link,
    plan: &Plan,
    map: &Map,
    array: Array,
    owner: PartitionId,
) -> Result<Sign, Setback> {
    let (geometry, from) = (&plan.geometry, map.partition(owner).forgotten_from);
    let bucket = |index| Bucket { partition: owner, index };
    let judge = |rank: Rank| if rank.generation() >= from { Sign::Owned } else { Sign::Nothing };
    let glance = |index, slot: Slot| match slot.whole_rank(geometry, bucket(index)) {
        Some(rank) => Some(judge(rank)),
        None => slot.identify(geometry, index).map(|_| Sign::Found),
    };
    let examine = async |index, slot| match rank_in(link, plan, bucket(index), slot).await? {
        Shown::Sound(rank) => Ok(judge(rank)),
        Shown::Damaged(_) => Ok(Sign::Nothing),
    };
    let mut sign = Sign::Nothing;
    for level in 0..=searcher.patiently(level(link, plan)).await? {
        let part = Part { array, level, partition: None };
        sign = sign.max(searcher.search(link, plan, part, glance, examine).await?);
    }
    Ok(sign)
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
