//! Rebuilding and moving replicas, and freeing the arrays that they leave behind.

use std::collections::BTreeMap;

use layout::{BOXES_MAX, BoxId, Map, Replica, Segment, Status, Tier};
use meta::sweep::{array_table, segment_table};

use crate::level::{Levelling, Unreadable};
use crate::placement::{self, Move, Presence};
use crate::{Reign, Setback};

const MOVES_AT_ONCE_MAX: usize = 16;

impl Reign<'_> {
    async fn presence(&self, map: &Map, room: bool) -> Result<Vec<Presence>, Setback> {
        let (now, mut spaces) = (self.mender.host.now(), vec![None; BOXES_MAX]);
        for (box_id, _) in map.members().filter(|_| room) {
            let Some(chair) = self.council.chair(box_id) else { continue };
            let (plan, replicas) = (chair.plan(map)?, map.replicas_on(box_id).count() as u64);
            let table = segment_table(&chair.link, &plan).await?;
            let free_bytes: u64 = table.into_iter().map(|word| Segment::from_word(word).free_bytes()).sum();
            spaces[box_id] = Some((free_bytes, plan.capacity_bytes(), replicas));
        }
        let (used_bytes, replicas) =
            spaces.iter().flatten().fold((0, 0), |(used, all), &(free, capacity, replicas)| {
                (used + capacity.saturating_sub(free), all + replicas)
            });
        let replica_bytes = used_bytes / replicas.max(1);
        let presence = |box_id: BoxId| {
            let absent_since =
                map.member(box_id).and_then(|it| self.mender.absent.borrow().get(&it.address).copied());
            match (self.council.chair(box_id), spaces[box_id]) {
                (Some(_), Some((free, capacity, _))) if free < replica_bytes + capacity / 8 => {
                    Presence::Crowded
                }
                (Some(_), _) => Presence::Here,
                _ if absent_since
                    .is_some_and(|since| now.saturating_sub(since) >= self.mender.config.rebuild_after) =>
                {
                    Presence::Gone
                }
                _ => Presence::Away,
            }
        };
        Ok((0..BOXES_MAX).map(presence).collect())
    }

    /// Builds some replicas anew, each in an array that the map does not name until it is level.
    /// Returns whether there were any.
    pub async fn relocate(&self) -> Result<bool, Setback> {
        let (map, mut moves, mut presence) = (self.council.map(), Vec::new(), Vec::new());
        // How full the boxes are is read only if there is something to move.
        for room in [false, true] {
            presence = self.presence(&map, room).await?;
            moves = placement::moves(&map, |box_id| presence[box_id]);
            if moves.is_empty() {
                return Ok(false);
            }
        }
        moves.sort_by_cached_key(|_| self.mender.host.random());
        moves.truncate(MOVES_AT_ONCE_MAX);
        let (began, mut copying, mut jobs) = (self.mender.host.now(), Vec::new(), Vec::new());
        for &Move { partition, position, to } in &moves {
            let (chair, mut replicas) = (self.council.chair_of(to)?, map.partitions[partition as usize]);
            let plan = chair.plan(&map)?;
            let Some(array) = array_table(&chair.link, &plan).await?.iter().position(Option::is_none) else {
                continue;
            };
            chair.create_array(&plan, array as u32, partition).await?;
            let old = std::mem::replace(
                &mut replicas[position],
                Replica { box_id: to, array: array as u32, status: Status::Blank, since: 0 },
            );
            // A box that is merely away may yet bring back what a damaged bucket needs. Draining it says
            // that it will not, once it has been gone for long: a pause in a planned drain says nothing.
            let written_off = old.status == Status::Blank
                || (presence[old.box_id] == Presence::Gone
                    && map.member(old.box_id).is_some_and(|it| it.draining));
            let unreadable = if written_off { Unreadable::MarkDamaged } else { Unreadable::GiveUp };
            let tier = if old.box_id == to { Tier::Delete } else { Tier::Put };
            let job = Levelling { unreadable, tier, ..self.levelling(partition, replicas, Some(position)) };
            // The bulk is copied while the old replica still votes.
            copying.push(job);
            if copying.len() < self.breadth() {
                continue;
            }
            let (copied, outcome) = self.level(&std::mem::take(&mut copying), false).await;
            jobs.extend(copied);
            match outcome {
                Ok(()) => {}
                Err(setback) if jobs.is_empty() => return Err(setback),
                Err(_) => break,
            }
            if self.mender.host.now() - began > self.mender.config.patience * 2 {
                break;
            }
        }
        let (copied, outcome) = self.level(&copying, false).await;
        jobs.extend(copied);
        let retire = |map: &mut Map| {
            for job in &jobs {
                let old =
                    &mut map.partitions[job.partition as usize][job.target.expect("a move has one target")];
                old.status = if old.status == Status::Blank { Status::Blank } else { Status::Inactive };
            }
        };
        if jobs.is_empty() {
            return outcome.and(Err(Setback::Changed("no box has a free array")));
        }
        self.council.publish(retire).await?;
        self.level_and_activate(&jobs, false).await.map(|()| true)
    }

    /// Frees the arrays of replicas that have moved, and of jobs that came to nothing.
    pub async fn drop_unnamed_arrays(&self) -> Result<(), Setback> {
        let (map, mut unnamed) = (self.council.map(), Vec::new());
        for (box_id, chair) in
            map.members().filter_map(|(box_id, _)| Some((box_id, self.council.chair(box_id)?)))
        {
            let kept = map.replicas_on(box_id).filter(|(_, it)| it.status != Status::Blank);
            let named: BTreeMap<u32, u32> = kept.map(|(partition, it)| (it.array, partition)).collect();
            let plan = chair.plan(&map)?;
            for (array, owner) in (0..).zip(array_table(&chair.link, &plan).await?) {
                match named.get(&array).copied() {
                    partition if partition == owner => {}
                    None => unnamed.push((box_id, array)),
                    partition => chair.assign_array(&plan, array, partition).await?,
                }
            }
        }
        // Until grace has passed on its own box, a step with an older map may still be using an array.
        self.council.grace(unnamed.iter().map(|&(box_id, _)| box_id)).await?;
        for (box_id, array) in unnamed {
            let chair = self.council.chair_of(box_id)?;
            chair.assign_array(&chair.plan(&map)?, array, None).await?;
        }
        Ok(())
    }
}
