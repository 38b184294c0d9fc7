//! Rebuilding and moving replicas, and freeing the arrays that they leave behind.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use layout::{BOXES_MAX, BoxId, Map, Replica, Segment, Status, Tier};
use meta::sweep::{array_table, segment_table};

use crate::level::{Levelling, Unreadable};
use crate::placement::{self, Move, Presence};
use crate::{Reign, Setback};

/// Moves share their two maps and their grace, but other jobs wait until all of them are done.
const MOVES_AT_ONCE_MAX: u64 = 128;
const MOVES_AT_ONCE_BYTES: u64 = 512 << 20;

/// The partition in each of a box's arrays, according to the map.
fn named_arrays(map: &Map, box_id: BoxId) -> BTreeMap<u32, u32> {
    let kept = map.replicas_on(box_id).filter(|(_, it)| it.status != Status::Blank);
    kept.map(|(partition, it)| (it.array, partition)).collect()
}

impl Reign<'_> {
    /// Which boxes can take a replica, and what an average replica takes. Without `room`, all have room.
    async fn presence(&self, map: &Map, room: bool) -> Result<(Vec<Presence>, u64), Setback> {
        let space = async |box_id: BoxId| -> Result<_, Setback> {
            let Some(chair) = self.council.chair(box_id).filter(|_| room) else { return Ok(None) };
            let (plan, replicas) = (chair.plan(map)?, map.replicas_on(box_id).count() as u64);
            let table = segment_table(&chair.link, &plan).await?;
            let free_bytes: u64 = table.into_iter().map(|word| Segment::from_word(word).free_bytes()).sum();
            Ok(Some((free_bytes, plan.capacity_bytes(), replicas)))
        };
        let (now, spaces) = (self.mender.host.now(), try_join_all((0..BOXES_MAX).map(space)).await?);
        let (used_bytes, replicas) =
            spaces.iter().flatten().fold((0, 0), |(used, all), &(free, capacity, replicas)| {
                (used + capacity.saturating_sub(free), all + replicas)
            });
        let replica_bytes = used_bytes / replicas.max(1);
        let rest = self.mender.config.patience * 8;
        let overflowed = |box_id| self.overflowed.borrow().get(&box_id).is_some_and(|&at| now < at + rest);
        let presence = |box_id: BoxId| {
            let absent_since =
                map.member(box_id).and_then(|it| self.mender.absent.borrow().get(&it.address).copied());
            match (self.council.chair(box_id), spaces[box_id]) {
                (Some(_), Some((free, capacity, _))) if free < replica_bytes + capacity / 8 => {
                    Presence::Crowded
                }
                (Some(_), _) if overflowed(box_id) => Presence::Crowded,
                (Some(_), _) => Presence::Here,
                _ if absent_since
                    .is_some_and(|since| now.saturating_sub(since) >= self.mender.config.rebuild_after) =>
                {
                    Presence::Gone
                }
                _ => Presence::Away,
            }
        };
        Ok(((0..BOXES_MAX).map(presence).collect(), replica_bytes))
    }

    /// A replica may be far larger than the average. Trying its box again at once would keep that box full.
    pub fn note_setback(&self, job: &Levelling, setback: &Setback) {
        if let (Setback::Pool(client::Error::Full), Some(target)) = (setback, job.target) {
            self.overflowed.borrow_mut().insert(job.replicas[target].box_id, self.mender.host.now());
        }
    }

    /// Builds some replicas anew, each in an array that the map does not name until it is level.
    /// Returns whether there were any.
    pub async fn relocate(&self) -> Result<bool, Setback> {
        let (map, mut moves, mut replica_bytes) = (self.council.map(), Vec::new(), 0);
        // How full the boxes are is read only if there is something to move.
        for room in [false, true] {
            let presence;
            (presence, replica_bytes) = self.presence(&map, room).await?;
            moves = placement::moves(&map, |box_id| presence[box_id]);
            if moves.is_empty() {
                return Ok(false);
            }
        }
        let array_bytes = map.geometry.array_bytes();
        moves.sort_by_cached_key(|_| self.mender.host.random());
        moves.truncate(
            (MOVES_AT_ONCE_BYTES / (replica_bytes + array_bytes)).clamp(1, MOVES_AT_ONCE_MAX) as usize
        );
        moves.sort_by_key(|it| it.to);
        let arrays =
            moves.chunk_by(|one, other| one.to == other.to).map(|moves| self.create_arrays(&map, moves));
        let (mut copying, mut outcome) = (Vec::new(), Ok(()));
        for created in join_all(arrays).await {
            match created {
                Ok(created) => copying.extend(created.into_iter().map(|it| self.moving(&map, it))),
                Err(setback) => outcome = Err(setback),
            }
        }
        // Spreads the writing over the boxes.
        copying.sort_by_cached_key(|_| self.mender.host.random());
        // The bulk is copied while the old replica still votes.
        let (mut jobs, copied) = self.level(&copying, self.mender.config.patience * 8).await;
        if jobs.is_empty() {
            return outcome.and(copied).and(Err(Setback::Changed("no box has a free array")));
        }
        // A partition that has lost a box meanwhile needs its old replica's vote. A stamp finds the silent ones.
        self.council.stamp().await?;
        jobs.retain(|job| job.replicas.iter().all(|it| self.council.chair(it.box_id).is_some()));
        if jobs.is_empty() {
            return Err(Setback::Changed("a box has gone"));
        }
        let retire = |map: &mut Map| {
            for job in &jobs {
                let old =
                    &mut map.partitions[job.partition as usize][job.target.expect("a move has one target")];
                old.status = if old.status == Status::Blank { Status::Blank } else { Status::Inactive };
            }
        };
        self.council.publish(retire).await?;
        self.level_and_activate(&jobs, Duration::MAX).await.map(|()| true)
    }

    /// Gives an empty array to each of some moves to one box, as far as it has them.
    async fn create_arrays(&self, map: &Map, moves: &[Move]) -> Result<Vec<(Move, u32)>, Setback> {
        let chair = self.council.chair_of(moves[0].to)?;
        let plan = chair.plan(map)?;
        // Damage to the table must not get a replica wiped.
        let named = named_arrays(map, moves[0].to);
        let table = (0..).zip(array_table(&chair.link, &plan).await?);
        let free = table.filter(|(array, owner)| owner.is_none() && !named.contains_key(array));
        let arrays: Vec<_> = moves.iter().copied().zip(free.map(|(array, _)| array)).collect();
        chair.create_arrays(&plan, arrays.iter().map(|&(it, array)| (array, it.partition))).await?;
        Ok(arrays)
    }

    /// The levelling that fills the new array of a move.
    fn moving(&self, map: &Map, (it, array): (Move, u32)) -> Levelling {
        let mut replicas = map.partitions[it.partition as usize];
        let new = Replica { box_id: it.to, array, status: Status::Blank, since: 0 };
        let old = std::mem::replace(&mut replicas[it.position], new);
        // A box that is away may yet bring back what a damaged bucket needs, until an operator writes it off.
        let unreadable =
            if old.status == Status::Blank { Unreadable::MarkDamaged } else { Unreadable::GiveUp };
        let tier = if old.box_id == it.to { Tier::Delete } else { Tier::Put };
        Levelling { unreadable, tier, ..self.levelling(it.partition, replicas, Some(it.position)) }
    }

    /// Frees the arrays of replicas that have moved, and of jobs that came to nothing.
    pub async fn drop_unnamed_arrays(&self) -> Result<(), Setback> {
        let map = self.council.map();
        let tidy = async |box_id: BoxId| {
            let Some(chair) = self.council.chair(box_id) else { return Ok(()) };
            let (plan, named, mut unnamed) = (chair.plan(&map)?, named_arrays(&map, box_id), Vec::new());
            for (array, owner) in (0..).zip(array_table(&chair.link, &plan).await?) {
                match named.get(&array).copied() {
                    partition if partition == owner => {}
                    None => unnamed.push(array),
                    partition => chair.assign_array(&plan, array, partition).await?,
                }
            }
            // Until grace has passed on its own box, a step with an older map may still be using an array.
            self.council.grace((!unnamed.is_empty()).then_some(box_id)).await?;
            try_join_all(unnamed.iter().map(|&array| chair.assign_array(&plan, array, None))).await.map(drop)
        };
        join_all(map.members().map(|(box_id, _)| tidy(box_id))).await.into_iter().collect()
    }
}
