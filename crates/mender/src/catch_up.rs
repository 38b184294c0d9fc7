//! Taking restarted and incoming replicas through their buckets. [`protocol::recovery`] has the rules.
//!
//! Most buckets are passed on their slots alone, which are read in bulk. So a box that comes back with its own disk
//! reads a record only where something has changed. All jobs share one window of bytes in flight. That bounds the
//! mender's memory, and what a server's frame can find queued before it at a box.

use std::collections::BTreeMap;
use std::rc::Rc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Bucket, Geometry, Head, Map, PartitionId, SLOT_BYTES, Tier};
use protocol::{CatchUp, Fenced, Passed, Replica, Stamps, Status};
use replica::recover::{self, Progress};
use replica::{Error, Fault, Slots, Step};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::jobs::Jobs;
use crate::leader::Leader;
use crate::memory::Target;
use crate::setback::Setback;

const SLOTS_PER_SURVEY: u32 = 256;
const SURVEYS_AHEAD: usize = 4;
/// Partitions run side by side, which spreads the window over the boxes and over the paths to them.
const JOBS_AT_ONCE_MAX: usize = 16;
/// What a bucket's verbs are charged, besides its values.
const BUCKET_BYTES: u64 = 1024;
/// Room for the values that lie outside a record, until the record tells their size.
const EXTERNAL_BYTES_GUESS: u64 = 8 << 10;
/// The window is what this rate would keep in flight for a round trip, within limits.
const WINDOW_BYTES_PER_US: u64 = 2048;
const WINDOW_BYTES_MIN: u64 = 1 << 20;
const WINDOW_BYTES_MAX: u64 = 16 << 20;

const WAITS: &str = "a damaged bucket needs the replica that is being replaced; see `ppool check`";

struct Window {
    bytes: u64,
    room: Semaphore,
}

impl Window {
    /// Made while no job runs, or it would grow on its own queueing.
    fn new(leader: &Leader) -> Rc<Window> {
        let round_trip_us = leader.node.context.round_trip.get().as_micros() as u64;
        let bytes = (round_trip_us * WINDOW_BYTES_PER_US).clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX);
        Rc::new(Window { bytes, room: Semaphore::new(bytes as usize) })
    }

    /// A task that is larger than the window has it all to itself.
    async fn enter(&self, bytes: u64) -> SemaphorePermit<'_> {
        self.room.acquire_many(bytes.min(self.bytes) as u32).await.expect("a window is never closed")
    }
}

pub async fn run(leader: &Leader<'_>) -> Setback {
    let mut jobs = Jobs::new();
    let mut window = Window::new(leader);
    let mut resting = BTreeMap::new();
    loop {
        let map = leader.node.map();
        let now = leader.host().now();
        leader.waiting.borrow_mut().retain(|&(id, replica)| {
            matches!(map.partition(id).membership.status(replica), Status::CatchingUp { .. })
        });
        resting.retain(|_, until| *until > now);
        leader.memory.catch_ups.borrow_mut().retain(|&target, catch_up| {
            jobs.has(target) || catch_up.holds_in(&map.partition(target.0).membership)
        });
        if jobs.count() == 0 {
            window = Window::new(leader);
        }
        for (target, catch_up) in due(leader, &map) {
            if jobs.count() < JOBS_AT_ONCE_MAX && !jobs.has(target) && !resting.contains_key(&target) {
                leader.memory.catch_ups.borrow_mut().insert(target, catch_up.clone());
                jobs.start(
                    target,
                    Job { leader, partition: target.0, catch_up, window: window.clone() }.run(),
                );
            }
        }
        match jobs.run_until(leader.next_round()).await {
            Some(((id, replica), Err(setback))) => {
                tracing::warn!(partition = id.0, ?replica, %setback, "catching up will be tried again");
                if let (Setback::Pool(Error::Full), Some(site)) = (&setback, map.partition(id).site(replica))
                {
                    leader.overflowed.borrow_mut().insert(site.box_id, leader.host().now());
                }
                let is_brief = matches!(setback, Setback::Pool(Error::Unavailable));
                let rest = if is_brief { leader.config.round_every } else { leader.config.patience };
                resting.insert((id, replica), leader.host().now() + rest);
            }
            // Activations share a map, which waits for the next round unless nothing else is left to do.
            Some(_) if jobs.count() == 0 => leader.changed.raise(),
            _ => {}
        }
    }
}

/// The replicas that can catch up now, those of the weakest partitions first.
fn due(leader: &Leader, map: &Map) -> Vec<(Target, CatchUp)> {
    let stamps = if leader.config.wait_for_third.is_some() { Stamps::Believed } else { Stamps::NotEnough };
    let mut due = Vec::new();
    for (id, partition) in map.each_partition() {
        let membership = &partition.membership;
        for replica in membership.members().minus(membership.active()).iter() {
            let present = leader.present(partition);
            let can_work =
                present.contains(replica) && protocol::Group::new(membership, 0).is_quorum(present);
            let Some(fenced) = Fenced::shown_by(membership, replica).filter(|_| can_work) else { continue };
            let begun = leader.memory.catch_ups.borrow().get(&(id, replica)).cloned();
            let catch_up =
                begun.unwrap_or_else(|| CatchUp::begin(fenced, stamps, map.geometry.buckets_per_partition));
            if catch_up.finished().is_none() {
                due.push(((id, replica), catch_up));
            }
        }
    }
    // A partition's replicas take turns, so that each partition soon has two that are active.
    due.sort_by_key(|&((id, replica), _)| {
        let partition = map.partition(id);
        ((partition.membership.active() & leader.present(partition)).len(), replica)
    });
    due
}

/// One replica's catching up, from where it had got to.
struct Job<'a> {
    leader: &'a Leader<'a>,
    partition: PartitionId,
    catch_up: CatchUp,
    window: Rc<Window>,
}

impl Job<'_> {
    async fn run(self) -> Result<(), Setback> {
        let buckets = self.leader.node.geometry.buckets_per_partition;
        let starts = (self.catch_up.next()..buckets).step_by(SLOTS_PER_SURVEY as usize);
        let runs =
            stream::iter(starts).map(|index| self.pass_run(index, SLOTS_PER_SURVEY.min(buckets - index)));
        let mut runs = runs.buffered(SURVEYS_AHEAD);
        while let Some(proofs) = runs.try_next().await? {
            let mut catch_ups = self.leader.memory.catch_ups.borrow_mut();
            let progress =
                catch_ups.get_mut(&(self.partition, self.catch_up.target())).expect("the job is running");
            proofs.into_iter().for_each(|passed| progress.pass(passed));
        }
        Ok(())
    }

    /// Runs `attempt` in steps, for as long as the job stands.
    async fn in_steps<T>(
        &self,
        index: u32,
        attempt: impl AsyncFn(&Step) -> Result<T, Fault>,
    ) -> Result<T, Setback> {
        let checked = async |step: &Step| {
            if self.catch_up.holds_in(&step.partition().membership) {
                attempt(step).await.map(Some)
            } else {
                Ok(None)
            }
        };
        let outcome =
            Box::pin(self.leader.retry(Bucket { partition: self.partition, index }).run(checked)).await?;
        outcome.ok_or(Setback::Changed("the replica has restarted, or is no longer wanted"))
    }

    /// Passes `count` buckets from `first` on.
    async fn pass_run(&self, first: u32, count: u32) -> Result<Vec<Passed>, Setback> {
        let survey = async |step: &Step| {
            step.insist_on(self.catch_up.target().into());
            let slots = step.read_slots(step.willing(), count).await;
            if !slots.replicas().contains(self.catch_up.target()) || !step.group().is_quorum(slots.replicas())
            {
                return Err(Fault::Silent);
            }
            let judge = |offset| {
                let passed = recover::pass_by_slots(step, &self.catch_up, &slots, offset);
                passed.ok_or_else(|| likely_bytes(step.geometry(), &slots, offset))
            };
            Ok((0..count).map(judge).collect::<Vec<_>>())
        };
        let room = self.window.enter(u64::from(count) * 3 * SLOT_BYTES as u64).await;
        let surveyed = self.in_steps(first, survey).await?;
        drop(room);
        let lagging =
            (first..).zip(&surveyed).filter_map(|(index, it)| Some(self.pass(index, *it.as_ref().err()?)));
        let mut raised = try_join_all(lagging).await?.into_iter();
        Ok(surveyed.into_iter().filter_map(|passed| passed.ok().or_else(|| raised.next())).collect())
    }

    /// Passes one bucket, whose values probably take `bytes`.
    async fn pass(&self, index: u32, mut bytes: u64) -> Result<Passed, Setback> {
        loop {
            let _room = self.window.enter(BUCKET_BYTES + bytes).await;
            let attempt =
                async |step: &Step| recover::catch_up(step, &self.catch_up, self.tier(step), bytes).await;
            match self.in_steps(index, attempt).await? {
                Progress::Passed(passed) => return Ok(passed),
                Progress::TooLarge(true_bytes) => bytes = true_bytes,
                Progress::Waits => {
                    self.leader.waiting.borrow_mut().insert((self.partition, self.catch_up.target()));
                    return Err(Setback::Changed(WAITS));
                }
            }
        }
    }

    /// A move can wait for room. A partition that is short of a replica may use the reserve.
    fn tier(&self, step: &Step) -> Tier {
        let is_move = self.catch_up.target() == Replica::Incoming && step.group().active().len() == 3;
        if is_move { Tier::Put } else { Tier::Repair }
    }
}

/// What a bucket's values take, as far as its heads tell.
fn likely_bytes(geometry: &Geometry, slots: &Slots, offset: u32) -> u64 {
    let bytes = |(_, slot): (Replica, layout::Slot)| match Head::from_word(slot.head, geometry) {
        Some(Head::Record { extent, external: true, .. }) => u64::from(extent.bytes) + EXTERNAL_BYTES_GUESS,
        Some(Head::Record { extent, .. }) => extent.bytes.into(),
        _ => 0,
    };
    slots.at(offset).map(bytes).max().unwrap_or(0)
}
