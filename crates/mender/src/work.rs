//! Every change of the map after a term's first, one after another, the most urgent first.

use std::collections::BTreeMap;

use client::bucket::{Fault, Step};
use client::lease::board;
use fabric::Flush;
use layout::{BOXES_MAX, BoxId, Bucket, Map, Member, Partition, Replica, Scratch, Segment, Status, Tier};
use meta::sweep::{array_table, segment_table};

use crate::admin::Request;
use crate::chair::Chair;
use crate::level::{Levelling, Unreadable, hear_all, zero_head};
use crate::placement::{self, Move, Presence};
use crate::{Reign, Setback};

const MOVES_AT_ONCE_MAX: usize = 16;
const REPAIRS_AT_ONCE_MAX: usize = 256;
const DAMAGED_KNOWN_MAX: usize = 4096;
/// The array tables are looked over this often even if nothing has moved, because they can be damaged too.
const TIDY_EVERY_ROUNDS: u64 = 32;

fn activate(map: &mut Map, partition: u32, position: usize, replica: Replica) {
    map.partitions[partition as usize][position] =
        Replica { status: Status::Active, since: map.version, ..replica };
}

fn boxes_of(jobs: &[Levelling]) -> impl Iterator<Item = BoxId> {
    jobs.iter().flat_map(|job| job.replicas).map(|replica| replica.box_id)
}

impl Reign<'_> {
    pub async fn work(&self) -> Setback {
        let (mender, mut tidied, mut rounds) = (self.mender, false, 0u64);
        loop {
            rounds += 1;
            tidied &= rounds % TIDY_EVERY_ROUNDS != 0;
            let version = self.council.map().version;
            // One job that keeps failing must not keep the others from their turn.
            let mut outcomes = vec![
                self.read_mail().await,
                self.resume_pairs().await,
                self.rejoin().await,
                self.repair().await,
            ];
            if !tidied {
                tidied = self.drop_unnamed_arrays().await.is_ok();
            }
            let moved = self.relocate().await;
            tidied &= matches!(moved, Ok(false));
            outcomes.extend([moved.map(drop), self.dismiss_drained().await]);
            for setback in outcomes.iter().filter_map(|outcome| outcome.as_ref().err()) {
                tracing::warn!(%setback, "a job will be tried again");
            }
            if self.council.map().version == version || outcomes.iter().any(Result::is_err) {
                mender.host.sleep(mender.config.round_every).await;
            }
        }
    }

    fn is_present(&self, replica: &Replica) -> bool {
        replica.status != Status::Blank && self.council.chair(replica.box_id).is_some()
    }

    fn levelling(&self, partition: u32, replicas: Partition, target: Option<usize>) -> Levelling {
        Levelling {
            term: self.council.term,
            partition,
            replicas,
            target,
            unreadable: Unreadable::Skip,
            tier: Tier::Delete,
        }
    }

    /// Two intact replicas hold all that was committed, so they serve when the third does not come.
    async fn resume_pairs(&self) -> Result<(), Setback> {
        let (map, mut resumed) = (self.council.map(), Vec::new());
        for (partition, replicas) in (0..).zip(&map.partitions) {
            let present: Vec<usize> =
                (0..3).filter(|&position| self.is_present(&replicas[position])).collect();
            let inactive =
                || present.iter().copied().filter(|&position| replicas[position].status == Status::Inactive);
            let addresses =
                inactive().filter_map(|position| Some(&map.member(replicas[position].box_id)?.address));
            let third_is_lost = replicas.iter().any(|replica| replica.status == Status::Blank);
            if present.len() == 2
                && (third_is_lost || self.mender.has_waited(self.mender.config.wait_for_third, addresses))
            {
                resumed.extend(inactive().map(|position| (partition, position, replicas[position])));
            }
        }
        self.activate_all(resumed).await
    }

    async fn activate_all(&self, replicas: Vec<(u32, usize, Replica)>) -> Result<(), Setback> {
        if !replicas.is_empty() {
            let change = |map: &mut Map| {
                replicas.iter().for_each(|&(index, position, it)| activate(map, index, position, it))
            };
            self.council.publish(change).await?;
            self.mender.report.borrow_mut().replicas_joined += replicas.len() as u64;
            tracing::info!(replicas = replicas.len(), "replicas are active");
        }
        Ok(())
    }

    /// Brings inactive replicas level, where all three of their partition are here.
    async fn rejoin(&self) -> Result<(), Setback> {
        let map = self.council.map();
        let job = |(partition, replicas): (u32, &Partition)| {
            let inactive: Vec<usize> =
                (0..3).filter(|&position| replicas[position].status == Status::Inactive).collect();
            let due = !inactive.is_empty() && replicas.iter().all(|replica| self.is_present(replica));
            due.then(|| self.levelling(partition, *replicas, (inactive.len() == 1).then(|| inactive[0])))
        };
        let mut jobs: Vec<_> = (0..).zip(&map.partitions).filter_map(job).collect();
        jobs.sort_by_cached_key(|job| (job.target.is_some(), self.mender.host.random()));
        self.level_and_activate(&jobs, true).await
    }

    /// With `pausing`, stops after a while, so that what has changed meanwhile gets a look.
    async fn level_and_activate(&self, jobs: &[Levelling], pausing: bool) -> Result<(), Setback> {
        self.council.grace(boxes_of(jobs)).await?;
        let (began, mut level, mut outcome) = (self.mender.host.now(), Vec::new(), Ok(()));
        for job in jobs {
            outcome = job.run(&self.server).await;
            if outcome.is_err() {
                break;
            }
            let joining = (0..3).filter(|&position| job.replicas[position].status != Status::Active);
            level.extend(joining.map(|position| (job.partition, position, job.replicas[position])));
            if pausing && self.mender.host.now() - began > self.mender.config.patience * 2 {
                break;
            }
        }
        self.activate_all(level).await.and(outcome)
    }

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
    async fn relocate(&self) -> Result<bool, Setback> {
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
        let (began, mut jobs) = (self.mender.host.now(), Vec::new());
        for &Move { partition, position, to } in moves.iter().take(MOVES_AT_ONCE_MAX) {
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
            match job.run(&self.server).await {
                Ok(()) => jobs.push(job),
                Err(setback) if jobs.is_empty() => return Err(setback),
                Err(_) => break,
            }
            if self.mender.host.now() - began > self.mender.config.patience * 2 {
                break;
            }
        }
        let retire = |map: &mut Map| {
            for job in &jobs {
                let old =
                    &mut map.partitions[job.partition as usize][job.target.expect("a move has one target")];
                old.status = if old.status == Status::Blank { Status::Blank } else { Status::Inactive };
            }
        };
        if jobs.is_empty() {
            return Err(Setback::Changed("no box has a free array"));
        }
        self.council.publish(retire).await?;
        self.level_and_activate(&jobs, false).await.map(|()| true)
    }

    /// Frees the arrays of replicas that have moved, and of jobs that came to nothing.
    async fn drop_unnamed_arrays(&self) -> Result<(), Setback> {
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

    pub fn note_damage(&self, bucket: Bucket) {
        let mut damaged = self.damaged.borrow_mut();
        if damaged.len() < DAMAGED_KNOWN_MAX && self.council.map().geometry.contains(bucket) {
            damaged.insert(bucket);
        }
    }

    /// A damaged head or header has forgotten what it promised and held, so it rejoins like a replica.
    async fn repair(&self) -> Result<(), Setback> {
        let (map, mut jobs, mut buckets) = (self.council.map(), Vec::new(), Vec::new());
        let suspects: Vec<_> =
            std::iter::from_fn(|| self.damaged.borrow_mut().pop_first()).take(REPAIRS_AT_ONCE_MAX).collect();
        for bucket in suspects {
            let replicas = map.partitions[bucket.partition as usize];
            if !replicas.iter().all(|replica| replica.status == Status::Active && self.is_present(replica)) {
                continue;
            }
            // A damaged value needs no more than the scrub's care.
            let _ = self.mend(bucket, crate::scrub::Depth::Deep, &Default::default()).await;
            self.damaged.borrow_mut().remove(&bucket);
            let isolate = async |step: &mut Step| {
                step.reseat(&replicas);
                if step.map().term != self.council.term { Err(Fault::Silent) } else { isolate(step).await }
            };
            if let Ok(Some(target)) = self.server.in_steps(bucket, isolate).await {
                jobs.push(self.levelling(bucket.partition, replicas, Some(target)));
                buckets.push(bucket);
            }
        }
        if jobs.is_empty() {
            return Ok(());
        }
        let forget = |map: &mut Map| {
            for (job, target) in jobs.iter().filter_map(|job| Some((job, job.target?))) {
                activate(map, job.partition, target, job.replicas[target]);
            }
        };
        self.council.publish(forget).await?;
        self.council.grace(boxes_of(&jobs)).await?;
        for (job, bucket) in jobs.iter().zip(buckets) {
            job.bucket(&self.server, bucket).await?;
            self.mender.report.borrow_mut().repaired += 1;
            tracing::warn!(?bucket, "repaired a damaged head or header");
        }
        Ok(())
    }

    /// Collects reports of damage from servers, and requests from operators.
    async fn read_mail(&self) -> Result<(), Setback> {
        for chair in self.council.chairs() {
            let (link, scratch) = (&chair.link, chair.scratch());
            let reports = link.read(scratch.damage, Scratch::DAMAGE_WORDS * 8, Flush::No);
            let request =
                board::read_sealed(link, scratch.request, Scratch::REQUEST_BYTES as u64, Flush::No).await?;
            for (index, word) in (0..).zip(layout::words(&reports.await?)).filter(|&(_, word)| word != 0) {
                link.cas(scratch.damage + index * 8, word, 0, Flush::No);
                self.note_damage(Bucket::from_word(word - 1));
            }
            if let Some(request) = request {
                link.write(scratch.request, &[0; 16], Flush::No);
                self.grant(request).await?;
            }
        }
        Ok(())
    }

    async fn grant(&self, request: Request) -> Result<(), Setback> {
        let map = self.council.map();
        if request.is_granted(&map) || request.objection(&map).is_some() {
            return Ok(());
        }
        match request {
            Request::Drain { address } => {
                let drain = |map: &mut Map| {
                    map.boxes
                        .iter_mut()
                        .flatten()
                        .filter(|it| it.address == address)
                        .for_each(|it| it.draining = true)
                };
                self.council.publish(drain).await
            }
            Request::Add { address, rack } => {
                let host = &*self.mender.host;
                let taken = host.timeout(self.mender.config.patience, Chair::take(host, &address)).await;
                let chair = taken.ok_or(Setback::Changed("the new box does not answer"))??;
                if chair.open || chair.label.as_ref().is_ok_and(|label| label.map.geometry != map.geometry) {
                    return Err(Setback::Changed("the new box holds data"));
                }
                let (greeting, box_id) =
                    (chair.link.greeting(), map.boxes.iter().take_while(|it| it.is_some()).count());
                self.council.patiently(&chair, chair.format(&chair.plan(&map)?)).await?;
                // It counts in the majorities of the next map, so it must be able to vote after a power loss.
                self.council.patiently(&chair, chair.write_label(box_id, self.council.term, &map)).await?;
                self.council.seat(box_id, Some(chair));
                self.council.stamp().await?;
                self.council.chair_of(box_id)?;
                let member = Member {
                    address,
                    rack,
                    region_bytes: greeting.region_bytes,
                    boot: greeting.boot.0,
                    draining: false,
                };
                let add = |map: &mut Map| {
                    map.boxes.resize(map.boxes.len().max(box_id + 1), None);
                    map.boxes[box_id] = Some(member);
                };
                self.council.publish(add).await
            }
        }
    }

    /// Takes one box that has been drained out of the map.
    async fn dismiss_drained(&self) -> Result<(), Setback> {
        let map = self.council.map();
        let drained = map
            .members()
            .find(|&(box_id, member)| member.draining && map.replicas_on(box_id).next().is_none());
        if let Some((box_id, member)) = drained {
            self.council.publish(|map| map.boxes[box_id] = None).await?;
            // One more map, so that the next majority is no longer also counted among the former members.
            self.council.seat(box_id, None);
            self.council.publish(|_| ()).await?;
            tracing::info!(address = member.address, "a drained box has left the pool");
        }
        Ok(())
    }
}

/// Zeroes the head of the one damaged replica of a bucket, if the other two have what it takes to repair it.
async fn isolate(step: &Step) -> Result<Option<usize>, Fault> {
    hear_all(step).await?;
    for replica in 0..3 {
        if step.record(replica, true).await.is_err() && !step.is_damaged(replica) {
            return Err(Fault::Silent);
        }
    }
    let damaged: Vec<usize> = (0..3).filter(|&replica| step.is_damaged(replica)).collect();
    let has_values = async |holder| match step
        .fetch(holder, &step.record(holder, true).await?.header.state.entries, None)
        .await
    {
        Err(Fault::Damaged) => Ok(false),
        fetched => fetched.map(|()| true),
    };
    let target = match (&damaged[..], step.top()) {
        (&[target], _) => target,
        // A state whose only copy is damaged can never commit, and every later write would build on it.
        ([], Some((holder, top))) if !step.is_committed(top.rank) && !has_values(holder).await? => holder,
        _ => return Ok(None),
    };
    let others = [1, 2].map(|offset| (target + offset) % 3);
    if !has_values(std::cmp::max_by_key(others[0], others[1], |&it| step.heard()[it].map(|it| it.rank)))
        .await?
    {
        return Ok(None);
    }
    step.disregard(target);
    zero_head(step, target).await.map(|()| Some(target))
}
