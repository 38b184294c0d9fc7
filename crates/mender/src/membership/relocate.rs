//! Beginning and abandoning moves, and freeing the arrays that they leave behind. A rebuild is a move whose old
//! replica is lost or away. Once a move has begun, the workers fill its new replica and `activate` ends it.

use std::collections::BTreeMap;
use std::rc::Rc;

use fabric::{BootId, Flush};
use futures::future::{join_all, try_join_all};
use layout::{Array, BoxId, Map, Owner, Partition, PartitionId, Segment, Site};
use meta::sweep::{array_table, segment_table};
use protocol::{BoxSet, Census, Replica};
use replica::board;

use crate::boxes::deeds;
use crate::boxes::session::{Session, Standing};
use crate::election::leader::{Leader, SCRUB_EVERY_ROUNDS};
use crate::membership::{cuts, handover};
use crate::plan::placement::{self, Move, Presence};
use crate::plan::weights::{self, Weights};
use crate::plan::{berths, refound, tasks};
use crate::setback::Setback;

/// A partition that is moving has four replicas to write to, so only so many move at once.
const MOVES_AT_ONCE_MIN: u64 = 16;
const MOVES_AT_ONCE_MAX: u64 = 128;
const MOVES_AT_ONCE_BYTES: u64 = 512 << 20;

pub async fn run(leader: &Leader<'_>) -> Setback {
    let mut tidied = None;
    let round = async || {
        // Working out moves takes longer than all else in a quiet round, and there only the array tables can change.
        let is_due = |(_, at)| leader.host().now() > at + leader.config.round_every * SCRUB_EVERY_ROUNDS;
        if leader.is_quiet() && !tidied.is_none_or(is_due) && !tasks::has_laggards(&leader.council.map()) {
            return Ok(());
        }
        abandon_moves(leader).await?;
        shed_guests(leader).await?;
        // The array tables are looked over even if the map has not changed, because they can be damaged too.
        let now = leader.host().now();
        let version = leader.node.map().version;
        if tidied.is_none_or(|(seen, at)| {
            seen != version || now > at + leader.config.round_every * SCRUB_EVERY_ROUNDS
        }) {
            tidy_arrays(leader).await;
            tidied = Some((version, now));
        }
        add_blanks(leader).await?;
        revise_voters(leader).await?;
        dismiss_drained(leader).await?;
        begin_moves(leader).await.inspect_err(|_| tidied = None)
    };
    leader.each_round(round).await
}

/// Where a box stands, without a look at its space.
pub fn presence(leader: &Leader, map: &Map, box_id: BoxId) -> Presence {
    let now = leader.host().now();
    let config = leader.config;
    let Some((_, address)) = map.addresses().find(|it| it.0 == box_id) else { return Presence::Gone };
    let has_overflowed =
        leader.overflowed.borrow().get(&box_id).is_some_and(|&at| now < at + config.patience * 8);
    match leader.council.session(box_id).map(|session| session.standing.get()) {
        Some(Standing::Serving) if has_overflowed => Presence::Full,
        Some(Standing::Serving) => Presence::Here,
        Some(Standing::Unbelieved) if now >= leader.memory.booted_at(address) + config.rebuild_after => {
            Presence::Gone
        }
        None if leader.memory.has_been_absent(address, Default::default(), config.rebuild_after) => {
            Presence::Gone
        }
        _ => Presence::Away,
    }
}

/// Whether a restarted replica of the partition can catch up only while nothing moves.
fn must_stay(leader: &Leader, id: PartitionId) -> bool {
    let present = leader.present(leader.council.map().partition(id)).without(Replica::Incoming);
    present.iter().any(|position| leader.waiting.borrow().contains(&(id, position)))
}

/// The leader can always fall back to the old replica alone. It does so when the new one cannot answer, or when
/// another replica of the partition needs replacing more, or cannot catch up beside a move.
async fn abandon_moves(leader: &Leader<'_>) -> Result<(), Setback> {
    let map = leader.council.map();
    let is_futile = |(id, partition): (PartitionId, &Partition)| {
        let (Some(moving), Some(site)) = (partition.membership.moving(), partition.site(Replica::Incoming))
        else {
            return false;
        };
        let is_absent = |member: &layout::Member| {
            leader.memory.has_been_absent(&member.address, Default::default(), Default::default())
        };
        let is_unbelieved =
            leader.council.session(site.box_id).is_some_and(|it| it.standing.get() == Standing::Unbelieved);
        let kept = partition
            .membership
            .members()
            .minus(partition.on(|it| presence(leader, &map, it) == Presence::Gone));
        map.member(site.box_id).is_none_or(is_absent)
            || is_unbelieved
            || must_stay(leader, id)
            || presence(leader, &map, site.box_id) == Presence::Full
            || (kept.contains(moving.position) && kept.without(Replica::Incoming).len() < 3)
    };
    if !map.each_partition().any(is_futile) {
        return Ok(());
    }
    let abandon = |map: &mut Map| {
        let futile: Vec<_> = map.each_partition().filter(|&it| is_futile(it)).map(|(id, _)| id).collect();
        futile.iter().for_each(|&id| map.partition_mut(id).membership.give_up(Replica::Incoming));
        !futile.is_empty()
    };
    leader.publish(abandon).await
}

async fn weigh(leader: &Leader<'_>, map: &Map) -> Weights {
    let read = async |(box_id, _)| {
        Some((box_id, weights::replica_bytes(&leader.council.serving(box_id)?.link).await?))
    };
    let found = BTreeMap::from_iter(join_all(map.members().map(read)).await.into_iter().flatten());
    Weights::of(map, |box_id| found.get(&box_id).copied())
}

/// Finds the [guests](berths) whose room is needed for writes. Those that are still being copied go at once, and the
/// others [retire](super::retire).
async fn shed_guests(leader: &Leader<'_>) -> Result<(), Setback> {
    let has_guest = |it: &Partition| Replica::POSITIONS.into_iter().any(|at| it.distant_berth(at).is_some());
    if !leader.council.map().partitions.iter().any(has_guest) {
        leader.unwanted_guests.take();
        return Ok(());
    }
    let weights = weigh(leader, &leader.council.map()).await;
    let to_shed = |map: &Map| {
        let guests = berths::to_shed(map, &|box_id| presence(leader, map, box_id), &weights);
        guests.into_iter().partition::<BTreeMap<_, _>, _>(|it| it.1 == Replica::Incoming)
    };
    let (map, unchecked) = (leader.council.map(), leader.node.era().unchecked_boxes());
    let (incoming, mut serving) = to_shed(&map);
    // Two replicas serve only with their witnesses.
    serving.retain(|&id, &mut guest| {
        map.partition(id).serves(leader.present(map.partition(id)).without(guest), unchecked)
    });
    if leader.unwanted_guests.replace(serving.clone()) != serving {
        leader.changed.raise();
    }
    if incoming.is_empty() {
        return Ok(());
    }
    let abandon = |map: &mut Map| {
        let (incoming, _) = to_shed(map);
        incoming.keys().for_each(|&id| map.partition_mut(id).membership.give_up(Replica::Incoming));
        !incoming.is_empty()
    };
    leader.publish(abandon).await
}

/// In a pool that needs no move, the replicas that could have gone back stay where they are.
async fn settle_guests(leader: &Leader<'_>) -> Result<(), Setback> {
    let settlers = |map: &Map| {
        let presence = |box_id| presence(leader, map, box_id);
        if placement::is_at_rest(map, &presence) { berths::settlers(map, &presence) } else { Vec::new() }
    };
    if settlers(&leader.council.map()).is_empty() {
        return Ok(());
    }
    let settle = |map: &mut Map| {
        let settlers = settlers(map);
        settlers.iter().for_each(|&(id, position)| map.partition_mut(id).set_berth(position, None));
        !settlers.is_empty()
    };
    leader.publish(settle).await
}

/// The free bytes of a box that serves, and what it has for records in all.
async fn space(leader: &Leader<'_>, map: &Map, box_id: BoxId) -> Option<(BoxId, (u64, u64))> {
    let session = leader.council.serving(box_id)?;
    let plan = session.plan(map).ok()?;
    let table = segment_table(&session.link, &plan).await.ok()?;
    let free_bytes = table.into_iter().map(|word| Segment::from_word(word).free_bytes()).sum();
    Some((box_id, (free_bytes, plan.capacity_bytes() - plan.level_bytes(map.member(box_id)?.level))))
}

/// Whether a box has slots for all of a partition's buckets.
fn has_level(map: &Map, box_id: BoxId, id: PartitionId) -> bool {
    map.member(box_id).is_some_and(|member| member.level >= map.partition(id).growth.level())
}

async fn begin_moves(leader: &Leader<'_>) -> Result<(), Setback> {
    let map = leader.council.map();
    let unchecked = leader.node.era().unchecked_boxes();
    let is_served = |partition: &Partition| partition.serves(leader.present(partition), unchecked);
    // A move that has found a lost bucket, or has lost its quorum, may wait for long. It must not keep others from beginning.
    let is_busy = |(id, partition): &(PartitionId, &Partition)| {
        partition.membership.moving().is_some()
            && is_served(partition)
            && !leader.waiting.borrow().contains(&(*id, Replica::Incoming))
    };
    let under_way = map.each_partition().filter(is_busy).count() as u64;
    if under_way > MOVES_AT_ONCE_MIN / 2 {
        return Ok(());
    }
    // Weights only forbid moves, unless a box is out and its guests are cramped.
    let is_short = map.members().any(|(box_id, _)| !presence(leader, &map, box_id).is_here());
    if !is_short && placement::moves(&map, |it| presence(leader, &map, it), &Weights::default()).is_empty() {
        return settle_guests(leader).await;
    }
    let (weights, overheard) = futures::join!(weigh(leader, &map), cuts::overheard(leader, &map));
    let standing = |box_id| match presence(leader, &map, box_id) {
        Presence::Gone if overheard.contains(box_id) => Presence::CutOff,
        presence => presence,
    };
    if placement::moves(&map, standing, &weights).is_empty() {
        return settle_guests(leader).await;
    }
    let spaces = join_all(map.members().map(|(box_id, _)| space(leader, &map, box_id))).await;
    let spaces = BTreeMap::from_iter(spaces.into_iter().flatten());
    let used_bytes: u64 = spaces.values().map(|&(free, capacity)| capacity.saturating_sub(free)).sum();
    let replicas: usize = spaces.keys().map(|&box_id| map.replicas_on(box_id).count()).sum();
    let replica_bytes = used_bytes / replicas.max(1) as u64;
    let with_room = |box_id| match (standing(box_id), spaces.get(&box_id)) {
        (Presence::Here, _) if leader.without_array.borrow().contains(&box_id) => Presence::Full,
        (Presence::Here, Some(&(free, capacity))) if free < replica_bytes + capacity / 8 => {
            Presence::NearlyFull
        }
        (Presence::Here, _) if map.member(box_id).is_some_and(|it| it.level < map.level()) => {
            Presence::NearlyFull
        }
        (presence, _) => presence,
    };
    let mut moves = placement::moves(&map, with_room, &weights);
    moves.retain(|it| !must_stay(leader, it.partition) && has_level(&map, it.to, it.partition));
    moves.retain(|it| is_served(map.partition(it.partition)));
    let is_whole = |it: &Move| {
        (map.partition(it.partition).membership.active() & leader.present(map.partition(it.partition))).len()
    };
    moves.sort_by_cached_key(|it| (is_whole(it), leader.host().random()));
    keep_those_that_fit(&mut moves, &map, &spaces, replica_bytes);
    let count = MOVES_AT_ONCE_BYTES / (replica_bytes + (map.geometry.array_bytes() << map.level()));
    moves.truncate(count.clamp(MOVES_AT_ONCE_MIN, MOVES_AT_ONCE_MAX) as usize);
    if place(leader, &map, &mut moves, Partition::begin_move).await? < moves.len() {
        return Err(Setback::Changed("a box has gone, or has no free array yet"));
    }
    Ok(())
}

async fn add_blanks(leader: &Leader<'_>) -> Result<(), Setback> {
    let map = leader.council.map();
    let mut blanks = refound::blanks(&map, |box_id| leader.council.serving(box_id).is_some());
    if !blanks.is_empty() {
        place(leader, &map, &mut blanks, Partition::add_blank).await?;
    }
    Ok(())
}

/// Makes an array for each of `moves`, which were planned under `map`, and has the next map `name` it. Returns how many it has.
async fn place(
    leader: &Leader<'_>,
    map: &Map,
    moves: &mut [Move],
    name: fn(&mut Partition, Replica, Site),
) -> Result<usize, Setback> {
    moves.sort_by_key(|it| it.to);
    let berth_of = |map: &Map, id, position| {
        placement::absent_berth(map, map.partition(id), position, &|box_id| presence(leader, map, box_id))
    };
    let awaited =
        BTreeMap::from_iter(moves.iter().map(|it| (it.partition, berth_of(map, it.partition, it.position))));
    let creations =
        moves.chunk_by(|one, other| one.to == other.to).map(|moves| create_arrays(leader, map, moves));
    let created: Vec<_> = join_all(creations).await.into_iter().flatten().collect();
    let mut begun = 0;
    let begin = |next: &mut Map| {
        // Never onto a box that has died since its array was made.
        for (session, moves) in created.iter().filter(|(session, _)| session.link.broken().is_none()) {
            for &(Move { partition: id, position, to }, site) in moves {
                let is_admitted = next.member(to).is_some_and(|member| member.admits(session.boot()));
                if is_admitted
                    && has_level(next, to, id)
                    && next.partition(id).replicas().eq(map.partition(id).replicas())
                    && next.partition(id).membership.retiring().is_none()
                    // A guest's place may be wrong for a replica whose box has come back, or is being drained.
                    && berth_of(next, id, position) == awaited[&id]
                {
                    if awaited[&id].is_some() {
                        next.partition_mut(id).set_berth(position, awaited[&id]);
                    }
                    name(next.partition_mut(id), position, site);
                    begun += 1;
                }
            }
        }
        begun > 0
    };
    leader.publish(begin).await?;
    // Their nameplates should say so before the moves end.
    created.iter().for_each(|(session, _)| session.ticked.set(None));
    Ok(begun)
}

/// All `moves` were planned on one look at the space. Each takes some of it, and so will those that are under way.
fn keep_those_that_fit(
    moves: &mut Vec<Move>,
    map: &Map,
    spaces: &BTreeMap<BoxId, (u64, u64)>,
    replica_bytes: u64,
) {
    let size =
        |box_id| map.member(box_id).filter(|it| !it.draining).map_or(0, |it| u128::from(it.region_bytes));
    let pool_size: u128 = map.members().map(|(box_id, _)| size(box_id)).sum();
    let mut added = BTreeMap::<BoxId, u64>::new();
    moves.retain(|it| {
        let Some(&(free, capacity)) = spaces.get(&it.to) else { return false };
        let added = added.entry(it.to).or_default();
        let incoming =
            map.replicas_on(it.to).filter(|&(_, replica, _)| replica == Replica::Incoming).count() as u64;
        let fits = free >= (incoming + *added + 1) * replica_bytes + capacity / 8;
        // A box that has come back empty gets its own share again, however full the pool is.
        let held = map.replicas_on(it.to).count() as u128 + u128::from(*added);
        let is_its_share = map.partition(it.partition).site(it.position).is_none()
            && held * pool_size < 3 * u128::from(map.geometry.partitions) * size(it.to);
        // So does one that replaces another.
        let is_its_own =
            is_its_share || map.partition(it.partition).distant_berth(it.position) == Some(it.to);
        *added += u64::from(fits || is_its_own);
        fits || is_its_own
    });
}

/// The replica in each of a box's arrays, according to the map.
fn named_arrays(map: &Map, box_id: BoxId) -> BTreeMap<Array, Owner> {
    map.replicas_on(box_id).map(|(id, _, site)| (site.array, site.owner(id))).collect()
}

/// Gives an empty array to each of some moves to one box, as far as it has them.
async fn create_arrays(
    leader: &Leader<'_>,
    map: &Map,
    moves: &[Move],
) -> Option<(Rc<Session>, Vec<(Move, Site)>)> {
    let session = leader.council.serving(moves[0].to)?;
    let plan = session.plan(map).ok()?;
    // Damage to the table must not get a replica wiped.
    let named = named_arrays(map, moves[0].to);
    let table = (0..).map(Array).zip(array_table(&session.link, &plan).await.ok()?);
    let free = table.filter(|(array, owner)| owner.is_none() && !named.contains_key(array));
    let site = |(&it, (array, _)): (&Move, _)| {
        (it, Site { box_id: it.to, array, birth: map.partition(it.partition).next_birth() })
    };
    let moves: Vec<_> = moves.iter().zip(free).map(site).collect();
    let arrays: Vec<_> = moves.iter().map(|&(it, site)| (site.array, site.owner(it.partition))).collect();
    // An earlier replica in the same array may have had the same birth.
    let erase = |&(array, _): &(Array, _)| session.link.write(plan.deed_word(array), &[0; 8], Flush::Yes);
    try_join_all(arrays.iter().map(erase)).await.ok()?;
    session.create_arrays(&plan, &arrays).await.ok()?;
    Some((session, moves))
}

/// Frees the arrays that the map does not name, and corrects the table for those that it does. Only this duty
/// names new arrays, so none is named meanwhile.
async fn tidy_arrays(leader: &Leader<'_>) {
    let map = leader.council.map();
    let tidy = async |box_id: BoxId| -> Result<(), Setback> {
        let is_current = |session: &Rc<Session>| session.shown().version >= map.version;
        let Some(session) = leader.council.serving(box_id).filter(is_current) else { return Ok(()) };
        let plan = session.plan(&map)?;
        let named = named_arrays(&map, box_id);
        deeds::record(&session.link, &plan, &map, box_id).await?;
        let mut unnamed = Vec::new();
        for (array, owner) in (0..).map(Array).zip(array_table(&session.link, &plan).await?) {
            match named.get(&array).copied() {
                named if named == owner => {}
                None => unnamed.extend(owner.map(|owner| (array, owner))),
                named => session.assign_array(&plan, array, named).await?,
            }
        }
        if !unnamed.is_empty() {
            // Until grace has passed on its own box, a step with an older map may still be using an array.
            board::grace(leader.host(), &session.link, leader.config.patience).await?;
        }
        let free = async |&(array, owner): &(Array, Owner)| {
            // Until the search has ended, it may have the only copy of a write that is in reach.
            if map.partitions.get(owner.partition.0 as usize).is_some_and(|it| !it.unsearched.is_empty()) {
                return Ok(true);
            }
            if deeds::is_late_heir(&session.link, &plan, &map, array, owner).await? {
                let what = "a replica that a lost map had moved is back too late, and writes that only it has are lost";
                tracing::error!(session.address, partition = owner.partition.0, "{what}");
            }
            if handover::is_evidence(leader, &session, &plan, array, owner).await? {
                return Ok(true);
            }
            session.assign_array(&plan, array, None).await.map(|()| false)
        };
        let kept =
            try_join_all(unnamed.iter().map(free)).await?.into_iter().filter(|&is_kept| is_kept).count();
        if kept > 0 && named.len() + kept >= map.geometry.arrays as usize {
            leader.without_array.borrow_mut().insert(box_id);
        } else {
            leader.without_array.borrow_mut().remove(&box_id);
        }
        if !unnamed.is_empty() {
            // Their records are garbage now, though nobody has written.
            board::ask_for_sweep(&session.link);
        }
        Ok(())
    };
    // A box that fails here has lost its session, and a new one comes with a new look.
    join_all(map.members().map(|(box_id, _)| tidy(box_id))).await;
}

/// Takes the voters one map further on their way to those that the pool should have.
async fn revise_voters(leader: &Leader<'_>) -> Result<(), Setback> {
    let next = |map: &Map| {
        let census = Census {
            racks: &placement::racks(map),
            // A bare majority is firm only with disks that have passed.
            serving: map
                .members_that(|id, _| leader.council.serving(id).is_some_and(|it| it.has_passed(map, id))),
            holding: BoxSet::from_iter(map.partitions.iter().flat_map(Partition::active_boxes))
                | (berths::missed(map) & map.voters.all()),
            leaving: map
                .members_that(|id, member| member.draining || presence(leader, map, id) == Presence::Gone),
        };
        map.voters.next(leader.council.map().to_ballot(), leader.council.term, census)
    };
    let map = leader.council.map();
    if next(&map) == map.voters {
        return Ok(());
    }
    let revise = |map: &mut Map| {
        let voters = next(map);
        std::mem::replace(&mut map.voters, voters) != voters
    };
    leader.publish(revise).await
}

/// Takes one box that has been drained out of the map. It stays while it votes, is a witness, or may be needed for a lost replica.
async fn dismiss_drained(leader: &Leader<'_>) -> Result<(), Setback> {
    let map = leader.council.map();
    let is_whole =
        map.partitions.iter().all(|it| it.membership.members().without(Replica::Incoming).len() == 3);
    // To a box that cannot change its list, it is then a witness that is out. So it stays for those that have replicas,
    // unless it is gone itself. A lost session does not show that: a leader that is being deposed loses them all.
    let is_witness = |witness| {
        let may_answer =
            leader.council.session(witness).is_some() || presence(leader, &map, witness) != Presence::Gone;
        map.members().any(|(box_id, member)| {
            // In a new series a box is about to pass, perhaps by this very witness.
            let can_change = leader
                .council
                .serving(box_id)
                .is_some_and(|it| it.has_passed(&map, box_id) || member.witnesses.is_new());
            let is_needed = may_answer && map.is_serving(box_id, BootId(member.boot));
            (can_change || is_needed) && member.witnesses.all().contains(witness)
        })
    };
    if let Some((&box_id, left)) = map.witness_boxes.iter().find(|(id, it)| it.draining && !is_witness(**id))
    {
        leader.publish(|map| map.witness_boxes.remove(&box_id).is_some()).await?;
        leader.council.unseat(box_id);
        tracing::info!(address = left.address, "a witness-only box has left the pool");
    }
    let is_drained = |&(box_id, member): &(BoxId, &layout::Member)| {
        member.draining
            && !is_witness(box_id)
            && !map.voters.all().contains(box_id)
            && map.replicas_on(box_id).next().is_none()
            && (is_whole || leader.council.session(box_id).is_none())
    };
    let Some((box_id, member)) = map.members().find(is_drained) else { return Ok(()) };
    leader.publish(|map| map.boxes[box_id.index()].take().is_some()).await?;
    leader.council.unseat(box_id);

    tracing::info!(address = member.address, "a drained box has left the pool");
    Ok(())
}
