//! Levelling: raising replicas that do not vote to the highest state of the others, bucket by bucket.
//! A rejoin, a rebuild, a move, recovery from a power loss and the repair of one bucket are all this.
//!
//! It runs after grace, so every step that counted on the target has ended. Whatever such a step committed
//! is on one of the sources, and the target gets that or more. A promise that the target has forgotten, or
//! that levelling overrides, matters only if its view was then installed; and then a source has that view.
//! Writes that go on meanwhile commit on both sources, so the target merely lags, like any follower may.

use client::bucket::{Fault, Step};
use client::{Error, Server};
use fabric::Flush;
use layout::{Bucket, Geometry, Head, Partition, Slot, Status, Term, Tier};

use crate::Setback;

/// Room for the values that lie outside a record, until the record tells their size.
const EXTERNAL_BYTES_GUESS: u64 = 8 << 10;

/// What to do with a bucket whose sources are too damaged to tell its state.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Unreadable {
    /// The target has its own memory of the bucket. That is wrong only for an old disk with a good stamp, and
    /// distrusting it would lose the bucket to any restart that meets one flipped bit.
    Skip,
    /// The replica that the target replaces may still be needed for the repair.
    GiveUp,
    /// The lost replica may have had the only other copy: the target must not say "absent".
    MarkDamaged,
}

#[derive(Clone, Copy)]
pub struct Levelling {
    pub term: Term,
    /// Of the map that `replicas` are from. In an older one, a box id may still mean a box that has left.
    pub version: u32,
    pub partition: u32,
    pub replicas: Partition,
    /// `None` when no two replicas vote: then all three are both sources and targets.
    pub target: Option<usize>,
    pub unreadable: Unreadable,
    pub tier: Tier,
}

/// A bucket in which a target may be behind, and the bytes that raising it may read.
#[derive(Clone, Copy)]
pub struct Lag {
    pub bucket: Bucket,
    pub bytes: u64,
}

/// The slots of `count` buckets from `first` on, on each replica that `seat` leaves the step with.
async fn read_arrays(
    server: &Server,
    first: Bucket,
    count: u32,
    seat: impl Fn(&mut Step) -> Result<(), Fault>,
) -> Result<Vec<Vec<Slot>>, Error> {
    let read = async |step: &mut Step| {
        seat(step)?;
        futures::future::try_join_all((0..3).filter_map(|replica| step.ask_slots(replica, count).ok())).await
    };
    server.in_steps(first, read).await
}

/// The same, bucket by bucket. Buckets that have never been written are left out.
pub async fn read_slots(
    server: &Server,
    first: Bucket,
    count: u32,
    seat: impl Fn(&mut Step) -> Result<(), Fault>,
) -> Result<Vec<(Bucket, Vec<Slot>)>, Error> {
    let arrays = read_arrays(server, first, count, seat).await?;
    let row = |offset: u32| {
        (
            Bucket { index: first.index + offset, ..first },
            arrays.iter().map(|array| array[offset as usize]).collect(),
        )
    };
    let initial = Slot::initial(&server.map().geometry).head;
    let used = |&offset: &u32| arrays.iter().any(|array| array[offset as usize].head != initial);
    Ok((0..count).filter(used).map(row).collect())
}

/// Takes a replica out of one bucket's agreement, if its head is still the one that the step saw.
pub async fn zero_head(step: &Step, replica: usize) -> Result<(), Fault> {
    let (seat, head) = (step.seat(replica)?, step.slot(replica).head);
    let found = step.answer(replica, seat.lease.link.cas(seat.address, head, 0, Flush::Yes)).await?;
    if *found == head.to_le_bytes() { Ok(()) } else { Err(Fault::Raced) }
}

impl Levelling {
    fn is_source(&self, replica: usize) -> bool {
        self.target != Some(replica)
    }

    fn is_target(&self, replica: usize) -> bool {
        self.target.is_none_or(|target| target == replica)
    }

    /// A deposed leader's steps stop here, and those that got past are ended by its successor's grace.
    fn seat(&self, step: &mut Step) -> Result<(), Fault> {
        step.reseat(&self.replicas);
        let seated = step.map().term == self.term
            && step.map().version >= self.version
            && (0..3).all(|replica| step.seat(replica).is_ok());
        if seated { Ok(()) } else { Err(Fault::Silent) }
    }

    /// Those of `count` buckets from `index` on that need more than a look at their slots.
    pub async fn survey(&self, server: &Server, index: u32, count: u32) -> Result<Vec<Lag>, Setback> {
        let (geometry, first) = (server.map().geometry, Bucket { partition: self.partition, index });
        let arrays = read_arrays(server, first, count, |step| self.seat(step)).await?;
        let initial = Slot::initial(&geometry).head;
        let arrays: [_; 3] = arrays.try_into().expect("all three are seated");
        let lag = |offset: u32| {
            let slots = arrays.each_ref().map(|array| array[offset as usize]);
            let bucket = Bucket { index: index + offset, ..first };
            (slots.iter().any(|slot| slot.head != initial) && self.may_lag(&geometry, bucket, &slots))
                .then(|| Lag { bucket, bytes: likely_bytes(&geometry, &slots) })
        };
        Ok((0..count).filter_map(lag).collect())
    }

    /// Hints tell most buckets apart without reading a record.
    fn may_lag(&self, geometry: &Geometry, bucket: Bucket, slots: &[Slot; 3]) -> bool {
        let ranks = slots.map(|slot| Some(slot.summary(geometry, bucket)?.rank));
        let behind = |it: usize| self.is_target(it) && Some(&ranks[it]) < ranks.iter().max();
        ranks.contains(&None) || (0..3).any(behind)
    }

    pub async fn bucket(&self, server: &Server, bucket: Bucket) -> Result<(), Setback> {
        self.catch_up(server, Lag { bucket, bytes: u64::MAX }).await.map(drop)
    }

    /// Levels one bucket. If its values are larger than `lag` allows, returns it with their size instead.
    pub async fn catch_up(&self, server: &Server, lag: Lag) -> Result<Option<Lag>, Setback> {
        let attempt = async |step: &mut Step| {
            self.seat(step)?;
            match (self.raise(step, lag).await, self.unreadable, self.target) {
                (Err(Fault::Damaged), Unreadable::GiveUp, _) => Ok(Err(Error::Corrupt)),
                (Err(Fault::Damaged), Unreadable::MarkDamaged, Some(target)) => {
                    tracing::error!(%lag.bucket, "a bucket is damaged on one replica and lost on another");
                    step.disregard(target);
                    zero_head(step, target).await.map(|()| Ok(None))
                }
                (Err(Fault::Damaged), ..) => Ok(Ok(None)),
                (raised, ..) => raised.map(Ok),
            }
        };
        Ok(server.in_steps(lag.bucket, attempt).await??)
    }

    async fn raise(&self, step: &Step, lag: Lag) -> Result<Option<Lag>, Fault> {
        hear_all(step).await?;
        let heard = step.heard();
        // A repaired bucket votes as soon as its swap lands, answered or not, and may have promised since.
        if self.target.is_some_and(|it| self.replicas[it].status == Status::Active && heard[it].is_some()) {
            return Ok(None);
        }
        let mut sources: Vec<_> =
            (0..3).filter(|&it| self.is_source(it)).filter_map(|it| Some((heard[it]?.rank, it))).collect();
        sources.sort_by_key(|&(rank, replica)| {
            (std::cmp::Reverse(rank), (replica + step.bucket.index as usize) % 3)
        });
        let &[(top, _), _, ..] = &sources[..] else { return Err(Fault::Damaged) };
        let behind = |&it: &usize| self.is_target(it) && heard[it].is_none_or(|held| held.rank < top);
        (0..3).filter(behind).for_each(|target| step.ask_record(target, false));
        let mut best = Err(Fault::Damaged);
        for &(_, holder) in sources.iter().filter(|&&(rank, _)| rank == top) {
            if let Err(Fault::Damaged) = best {
                best = step.record(holder, true).await.map(|record| (holder, record));
            }
        }
        let (holder, record) = best?;
        let state = &record.header.state;
        let bytes = state.entries.iter().map(|entry| entry.blob_bytes() as u64).sum();
        if bytes > lag.bytes {
            return Ok(Some(Lag { bytes, ..lag }));
        }
        for target in (0..3).filter(behind) {
            if !step.is_damaged(target) {
                step.record(target, false)
                    .await
                    .map(drop)
                    .or_else(|fault| if step.is_damaged(target) { Ok(()) } else { Err(fault) })?;
            }
            if step.is_damaged(target) {
                step.disregard(target);
            }
            step.prepare(target, state, holder).await?;
            let promised = heard[target].map_or(top.view, |held| held.promised.max(top.view));
            if !step.conclude(&mut step.swap(target, (promised, state), self.tier, |_| false)?).await? {
                return Err(Fault::Raced);
            }
        }
        Ok(None)
    }
}

/// What a bucket's values take, as far as its heads tell.
fn likely_bytes(geometry: &Geometry, slots: &[Slot; 3]) -> u64 {
    let bytes = |slot: &Slot| match Head::from_word(slot.head, geometry) {
        Some(Head::Record { extent, external, .. }) => {
            u64::from(extent.bytes) + if external { EXTERNAL_BYTES_GUESS } else { 0 }
        }
        _ => 0,
    };
    slots.iter().map(bytes).fold(0, u64::max)
}

/// Afterwards every replica that the step has a seat on is either heard or known to be damaged.
pub async fn hear_all(step: &Step) -> Result<(), Fault> {
    let seated: Vec<usize> = (0..3).filter(|&replica| step.seat(replica).is_ok()).collect();
    seated.iter().for_each(|&replica| step.ask(replica));
    step.hear(&seated).await;
    let known = |&replica: &usize| step.heard()[replica].is_some() || step.is_damaged(replica);
    if seated.iter().all(known) { Ok(()) } else { Err(Fault::Silent) }
}
