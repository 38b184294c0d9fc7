//! The scrub: two slow walks over every bucket. The light one reads slots, and stops only where a replica
//! lags, a key may have expired, or a record is in the way of compaction. The deep one reads every value.

use std::time::Duration;

use client::bucket::{Fault, Step, quorum};
use client::{Error, Server};
use futures::{StreamExt, stream};
use layout::{Bucket, Entry, Geometry, Head, Rank, SLOT_BYTES, Slot, Status, Tier};

use crate::compact::Victims;
use crate::level::{hear_all, read_slots};
use crate::{Reign, Setback};

const SLOTS_PER_READ: u32 = 512;
const BUCKETS_IN_FLIGHT_MAX: usize = 16;
/// What looking at one bucket is charged, besides the bytes of its values.
const VISIT_BYTES: u64 = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Depth {
    Light,
    Deep,
}

/// What is left to do for a bucket once its step has ended.
#[derive(Default)]
struct Sequel {
    settle: Option<Rank>,
    expired: Vec<bytes::Bytes>,
    bytes: u64,
}

/// Seats a step on the active replicas, however slow their boxes are.
pub fn seat_active(step: &mut Step) -> Result<(), Fault> {
    let mut replicas = step.map().partitions[step.bucket.partition as usize];
    replicas
        .iter_mut()
        .filter(|replica| replica.status != Status::Active)
        .for_each(|replica| replica.box_id = usize::MAX);
    step.reseat(&replicas);
    Ok(())
}

/// The next run of buckets with their slots on the active replicas, and where the run after it begins.
pub async fn read_run(server: &Server, first: Bucket) -> (Result<Vec<(Bucket, Vec<Slot>)>, Error>, Bucket) {
    let geometry = server.map().geometry;
    let count = SLOTS_PER_READ.min(geometry.buckets_per_partition - first.index);
    let next = geometry.wrap(Bucket { index: first.index + count, ..first });
    (read_slots(server, first, count, seat_active).await, next)
}

/// Whether the slots leave anything to look into.
pub fn deserves_visit(
    geometry: &Geometry,
    (bucket, slots): &(Bucket, Vec<Slot>),
    depth: Depth,
    compacting: bool,
) -> bool {
    let first = slots.first().and_then(|slot| slot.summary(geometry, *bucket));
    slots.iter().any(|slot| match (Head::from_word(slot.head, geometry), slot.summary(geometry, *bucket)) {
        (_, summary) if summary.map(|it| it.rank) != first.map(|it| it.rank) => true,
        (Some(Head::Folded(_)), _) => false,
        (Some(Head::Record { expires, .. }), Some(summary)) => {
            let could_fold = summary.subject.is_none() && Head::can_fold(summary.rank);
            depth == Depth::Deep || expires || could_fold || compacting
        }
        _ => true,
    })
}

impl Reign<'_> {
    pub async fn scrub(&self, depth: Depth) -> Setback {
        let (mender, geometry) = (self.mender, self.council.map().geometry);
        let (cursor, mut victims) = (&mender.cursors[depth as usize], Victims::default());
        loop {
            let (rows, next) = read_run(&self.server, cursor.get()).await;
            let mut rows = rows.unwrap_or_default();
            let slot_bytes = 3 * SLOT_BYTES * SLOTS_PER_READ.min(geometry.buckets_per_partition) as usize;
            let map = self.council.map();
            rows.retain(|row| {
                row.1.len() >= 2 && deserves_visit(&geometry, row, depth, victims.may_concern(&map, row))
            });
            let visits = stream::iter(rows).map(|(bucket, _)| self.mend(bucket, depth, &victims));
            // Whatever fails is met again in the next pass.
            let charged =
                visits.buffer_unordered(BUCKETS_IN_FLIGHT_MAX).map(|bytes| VISIT_BYTES + bytes.unwrap_or(0));
            let bytes = charged.fold(slot_bytes as u64, async |sum, bytes| sum + bytes).await;
            // Writes may be waiting for what compaction frees.
            let bytes_per_s = mender.config.scrub_bytes_per_s.max(1) * if victims.is_empty() { 1 } else { 8 };
            mender.host.sleep(Duration::from_secs_f64(bytes as f64 / bytes_per_s as f64)).await;
            cursor.set(next);
            if next != Bucket::default() {
                continue;
            }
            match depth {
                Depth::Deep => mender.report.borrow_mut().scrub_passes += 1,
                Depth::Light => victims.renew(&self.council).await,
            }
            if victims.is_empty() {
                mender.host.sleep(mender.config.scrub_rest).await;
            }
        }
    }

    /// Does for one bucket whatever it needs. Returns the bytes of values that this read.
    pub async fn mend(&self, bucket: Bucket, depth: Depth, victims: &Victims) -> Result<u64, Error> {
        let attempt = async |step: &mut Step| {
            seat_active(step)?;
            let sequel = self.examine(step, depth, victims).await;
            if matches!(sequel, Err(Fault::Damaged)) || (0..3).any(|replica| step.is_damaged(replica)) {
                self.note_damage(bucket);
            }
            match sequel {
                Err(fault @ Fault::NoSpace { .. }) => Err(fault),
                sequel => Ok(sequel.unwrap_or_default()),
            }
        };
        let sequel = self.server.in_steps(bucket, attempt).await?;
        if let Some(goal) = sequel.settle {
            self.server.settle(bucket, goal).await?;
        }
        if !sequel.expired.is_empty() {
            let count = sequel.expired.len() as u64;
            self.server.reap(sequel.expired).await?;
            self.mender.report.borrow_mut().expired += count;
        }
        Ok(sequel.bytes)
    }

    async fn examine(&self, step: &Step, depth: Depth, victims: &Victims) -> Result<Sequel, Fault> {
        hear_all(step).await?;
        let mut sequel = Sequel::default();
        let heard: Vec<usize> = (0..3).filter(|&replica| step.heard()[replica].is_some()).collect();
        heard.iter().for_each(|&replica| step.ask_record(replica, depth == Depth::Deep));
        for &replica in &heard {
            match self.rewrite(step, replica, depth, victims).await {
                Err(Fault::Damaged) => {}
                bytes => sequel.bytes += bytes?,
            }
        }
        let (holder, top) = step.top().ok_or(Fault::Silent)?;
        let record = step.record(holder, false).await?;
        let (state, unix_ms) = (&record.header.state, self.server.unix_ms());

        let (promised, arbiter) =
            (quorum::highest_promise(&step.heard()), quorum::arbiter(step.bucket, top.rank.view));
        if promised > top.rank.view {
            // A view change that nobody finished would keep that follower from taking copies.
            sequel.settle = Some(Rank { view: promised, seq: 0 });
        } else if step.heard()[arbiter].is_some_and(|held| held.rank.view < top.rank.view) {
            sequel.settle = Some(Rank { seq: top.rank.seq + 1, ..top.rank });
        } else if heard.iter().any(|&replica| step.heard()[replica].is_some_and(|held| held.rank < top.rank))
        {
            // One by one, because `commit` is content with either, and hides that the other lacked space.
            for follower in quorum::followers(step.bucket, top.rank.view) {
                if heard.contains(&follower) {
                    step.copy(follower, state).await?;
                }
            }
        }
        let expired: Vec<Entry> =
            state.entries.iter().filter(|it| it.part == 0 && it.is_expired(unix_ms)).copied().collect();
        step.fetch(holder, &expired, None).await?;
        sequel.expired = expired.iter().filter_map(|entry| Some(step.blob(entry)?.key)).collect();
        Ok(sequel)
    }

    /// Gives a replica the same state in a new record, if the old one has a damaged value, lies in a segment
    /// that is being emptied, or could be folded away.
    async fn rewrite(
        &self,
        step: &Step,
        replica: usize,
        depth: Depth,
        victims: &Victims,
    ) -> Result<u64, Fault> {
        let record = step.record(replica, depth == Depth::Deep).await?;
        let Some(Head::Record { extent, .. }) = step.head(replica) else { return Ok(0) };
        let (promised, mut state, lease) =
            (record.header.promised, record.header.state.clone(), &step.seat(replica)?.lease);
        let (mut damaged, mut bytes) = (Vec::new(), 0);
        if depth == Depth::Deep {
            let blobs = step.read_blobs(replica, &state.entries, None).await?;
            damaged.extend(
                state.entries.iter().zip(blobs).filter(|(_, blob)| blob.is_none()).map(|(entry, _)| *entry),
            );
            bytes = state.entries.iter().map(|entry| entry.blob_bytes() as u64).sum();
        }
        let renew = |entry: &Entry| damaged.contains(entry) || victims.contains(lease, entry.extent());
        let renewed: Vec<Entry> = state.entries.iter().filter(|entry| renew(entry)).copied().collect();
        if step.is_stale(&state.trail) {
            state.trail = Default::default();
        }
        if renewed.is_empty() && !victims.contains(lease, extent) && !client::bucket::folds(promised, &state)
        {
            return Ok(bytes);
        }
        step.fetch(replica, &renewed, None).await?;
        if step.conclude(&mut step.swap(replica, (promised, &state), Tier::Delete, renew)?).await? {
            let report = &mut *self.mender.report.borrow_mut();
            report.repaired += damaged.len() as u64;
            report.compacted_bytes += renewed
                .iter()
                .filter(|it| !damaged.contains(it))
                .map(|it| it.blob_bytes() as u64)
                .sum::<u64>();
            Ok(bytes)
        } else {
            Err(Fault::Raced)
        }
    }
}
