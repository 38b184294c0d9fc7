//! Moves that only the maps knew of which `recover-map` has given up. Without them, calls would go to the replicas that
//! were left behind, which are gone or stale.
//!
//! Once a move has ended, the new array gets a [`Deed`]. An array whose deed is from a forgotten map is an **heir**, and
//! takes its position back, as a replica that has restarted. It can do so while its partition is being searched, for
//! nothing has been served until then, and later in place of a replica that has not been heard of since.

use std::ops::Range;
use std::time::Duration;

use fabric::{Broken, Flush, Host, Link};
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Array, BoxId, Deed, Map, Owner, PartitionId, Plan, SLOT_BYTES, Site, Slot};
use meta::sweep::{array_table, level};
use protocol::{Generation, Replica};

use crate::forgotten::{GENERATIONS_LEAP, SLOTS_PER_READ, within};
use crate::setback::Setback;

const READS_IN_FLIGHT_MAX: usize = 16;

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
    /// Its table of arrays may be damaged.
    pub may_have_any: bool,
}

/// `box_id` is the box's place in the map, and `patience` is for each read.
pub async fn strays(
    host: &(dyn Host + 'static),
    patience: Duration,
    link: &Link,
    plan: &Plan,
    map: &Map,
    box_id: Option<BoxId>,
) -> Result<Strays, Setback> {
    let geometry = &plan.geometry;
    let table = link.read(plan.array_table, geometry.arrays as usize * 8, Flush::Yes);
    let (table, deeds) = within(host, patience, try_join(table, read(link, plan))).await?;
    let table = Vec::from_iter(layout::words(&table));
    let named = Vec::from_iter(box_id.into_iter().flat_map(|box_id| map.replicas_on(box_id)));
    let (mut strays, mut is_damaged) = (Vec::new(), false);
    for ((array, &word), deed) in (0..).map(Array).zip(&table).zip(deeds) {
        let owner = layout::array_owner(word).filter(|it| it.partition.0 < geometry.partitions);
        let named = named.iter().find(|(.., site)| site.array == array);
        let is_sound = word == layout::array_word(owner);
        is_damaged |= !is_sound || named.is_some_and(|&(id, _, site)| owner != Some(site.owner(id)));
        let placed = named.filter(|it| it.1 != Replica::Incoming).map(|&(id, _, site)| site.owner(id));
        // A word that is wiped looks like that of a free array, but a deed fits only its own replica.
        if !is_sound || owner.is_none() {
            let is_heir_of = |&partition: &PartitionId| {
                let owners = (1..=u8::MAX).map(|birth| Owner { partition, birth });
                let mut deeds = owners
                    .filter(|&it| Some(it) != placed)
                    .filter_map(|it| Deed::from_word(deed, geometry, array, it));
                deed != 0 && deeds.any(|deed| map.partition(partition).has_forgotten(deed))
            };
            strays.extend(map.each_partition().map(|it| it.0).filter(is_heir_of));
            continue;
        }
        // A replica of birth 0 has never moved.
        let Some(owner) = owner.filter(|it| it.birth != 0 && Some(*it) != placed) else { continue };
        let deed = Deed::from_word(deed, geometry, array, owner);
        if deed.is_none_or(|deed| map.partition(owner.partition).has_forgotten(deed)) {
            strays.push(owner.partition);
        }
    }
    // A table that has been wiped looks like that of a box which never had a replica. Its slots do not.
    let is_wiped =
        table.iter().all(|&word| word == 0) && has_been_written(host, patience, link, plan).await?;
    Ok(Strays { known: strays, may_have_any: is_damaged || is_wiped })
}

async fn has_been_written(
    host: &(dyn Host + 'static),
    patience: Duration,
    link: &Link,
    plan: &Plan,
) -> Result<bool, Setback> {
    let geometry = &plan.geometry;
    let is_written = |(index, slot): (u32, &[u8])| {
        ![0, Slot::initial_head(geometry, index)].contains(&Slot::from_bytes(slot).head)
    };
    let look_at = async |(array, run): (Array, Range<u32>)| {
        let slots = link.read(plan.slot(array, run.start), run.len() * SLOT_BYTES, Flush::Yes);
        let slots = within(host, patience, slots).await?;
        Ok(run.zip(slots.chunks(SLOT_BYTES)).any(is_written))
    };
    let runs_of =
        |array| geometry.runs(0..geometry.buckets_at(0), SLOTS_PER_READ).map(move |run| (Array(array), run));
    let looks = stream::iter((0..geometry.arrays).flat_map(runs_of)).map(look_at);
    looks.buffered(READS_IN_FLIGHT_MAX).try_any(async |is_written| is_written).await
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
        let (membership, leapt) = (&partition.membership, partition.forgotten_from.0 + GENERATIONS_LEAP);
        let unused = membership.members().minus(membership.fenced_at(Generation(leapt)));
        let is_vacant = unused.contains(self.deed.position) && partition.unheard.is_empty();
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
