//! Taking a restarted or an incoming replica through one range of its buckets. [`protocol::recovery`] has the rules.
//!
//! Most buckets are passed on their slots alone, which are read in bulk. So a box that comes back with its own disk
//! reads a record only where something has changed. Replicas of one partition that catch up together share that reading.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Bucket, Geometry, Head, SLOT_BYTES, Tier};
use protocol::{CatchUp, Covered, Passed, Replica, ReplicaSet};
use replica::recover::{self, Finding, Progress};
use replica::{Error, Fault, Node, Retry, Slots, Step};

use crate::config::Config;
use crate::plan::tasks::Task;
use crate::worker::window::Window;

pub const SLOTS_PER_SURVEY: u32 = 256;
const SURVEYS_AHEAD: usize = 4;
/// The room in the window for a bucket's verbs, besides its values.
const BUCKET_BYTES: u64 = 1024;
/// Room for the values that lie outside a record, until the record tells their size.
const EXTERNAL_BYTES_GUESS: u64 = 8 << 10;
/// A replica shares a walk as long as it has no more to copy than a survey reads.
const BACKLOG_BYTES_MAX: u64 = SLOTS_PER_SURVEY as u64 * 3 * SLOT_BYTES as u64;

/// Why a walk has ended early.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Stop {
    #[error("the replica has restarted, or is no longer wanted")]
    Unwanted,
    #[error("a damaged bucket needs the replica that is being replaced; see `ppool check`")]
    Waits,
    #[error("it has much to copy, and would keep the other replicas waiting")]
    Behind,
    #[error(transparent)]
    Failed(#[from] Error),
}

/// The slots of a run of buckets, and what they say for each leg that is still wanted.
struct Survey {
    slots: Slots,
    findings: Vec<Option<Vec<Finding>>>,
}

/// What a bucket's heads tell of its size.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Size {
    record_bytes: u64,
    /// Some of its values lie outside its record.
    has_external: bool,
}

/// One task's part in a walk.
pub struct Leg {
    pub task: Task,
    progress: RefCell<CatchUp>,
    stop: Cell<Option<Stop>>,
}

impl Leg {
    pub fn new(task: Task) -> Leg {
        Leg { progress: RefCell::new(task.catch_up.clone()), stop: Cell::new(None), task }
    }

    /// In 256ths, rounded down.
    pub fn progress(&self) -> u8 {
        let range = self.task.catch_up.range();
        (u64::from(self.progress.borrow().next() - range.start) * 256 / range.len() as u64).min(255) as u8
    }

    /// Call it once the walk has ended.
    pub fn outcome(&self) -> Result<Covered, Stop> {
        self.progress
            .borrow()
            .finished()
            .ok_or_else(|| self.stop.get().expect("a leg that is not finished has stopped"))
    }

    fn goes_on(&self) -> bool {
        self.stop.get().is_none()
    }

    /// The first reason stays.
    fn stop(&self, stop: Stop) {
        self.stop.update(|earlier| earlier.or(Some(stop)));
    }

    fn is_wanted(&self, step: &Step) -> bool {
        self.task.catch_up.holds_in(&step.partition().membership)
    }

    /// A move can wait for room. A partition that is short of a replica may use the reserve.
    fn tier(&self, step: &Step) -> Tier {
        let is_move = self.task.catch_up.target() == Replica::Incoming && step.group().active().len() == 3;
        if is_move { Tier::Put } else { Tier::Repair }
    }
}

/// One worker's way through the same buckets of one partition, for one or more of its replicas.
pub struct Walk<'a> {
    pub node: &'a Rc<Node>,
    pub config: &'a Config,
    pub window: &'a Window,
    pub legs: &'a [Leg],
}

impl Walk<'_> {
    /// Ends when each leg is finished, or has stopped.
    pub async fn run(&self) {
        let Some(Leg { task, .. }) = self.legs.first() else { return };
        let range = task.catch_up.next()..task.catch_up.range().end;
        let starts = range.clone().step_by(SLOTS_PER_SURVEY as usize);
        let runs =
            stream::iter(starts).map(|index| self.pass_run(index, SLOTS_PER_SURVEY.min(range.end - index)));
        let mut runs = runs.buffered(SURVEYS_AHEAD);
        while self.legs.iter().any(Leg::goes_on)
            && let Some(outcomes) = runs.next().await
        {
            for (leg, outcome) in self.legs.iter().zip(outcomes).filter(|(leg, _)| leg.goes_on()) {
                match outcome {
                    Ok(proofs) => {
                        proofs.into_iter().for_each(|passed| leg.progress.borrow_mut().pass(passed))
                    }
                    Err(stop) => leg.stop(stop),
                }
            }
        }
    }

    fn retry(&self, index: u32) -> Retry {
        Retry::mending(
            self.node,
            Bucket { partition: self.legs[0].task.partition, index },
            self.config.timeout,
        )
    }

    /// Passes `count` buckets from `first` on, for each leg.
    async fn pass_run(&self, first: u32, count: u32) -> Vec<Result<Vec<Passed>, Stop>> {
        let Survey { slots, findings } = match self.survey(first, count).await {
            Ok(survey) => survey,
            Err(error) => return vec![Err(error.into()); self.legs.len()],
        };
        self.leave_one_behind(&slots, &findings);
        let mut outcomes = Vec::new();
        // One after another, or the legs would race each other to commit the same states.
        for (leg, findings) in self.legs.iter().zip(findings) {
            outcomes.push(match findings {
                Some(findings) if leg.goes_on() => self.pass_lagging(leg, first, &slots, findings).await,
                _ => Err(Stop::Unwanted),
            });
        }
        outcomes
    }

    /// Stops the leg that has most to copy, if that is much. It then gets a walk of its own, and
    /// the others become a quorum without waiting for it.
    fn leave_one_behind(&self, slots: &Slots, findings: &[Option<Vec<Finding>>]) {
        if self.legs.len() == 1 || !self.legs.iter().all(Leg::goes_on) {
            return;
        }
        let backlog_bytes = |findings: &Option<Vec<Finding>>| -> u64 {
            let lagging = (0..).zip(findings.iter().flatten()).filter(|(_, it)| matches!(it, Finding::Lags));
            lagging
                .map(|(offset, _)| {
                    BUCKET_BYTES + size_of_bucket(&self.node.geometry, slots, offset).record_bytes
                })
                .sum()
        };
        let worst = findings.iter().map(backlog_bytes).zip(self.legs).max_by_key(|&(bytes, _)| bytes);
        if let Some((_, leg)) = worst.filter(|&(bytes, _)| bytes > BACKLOG_BYTES_MAX) {
            leg.stop(Stop::Behind);
        }
    }

    async fn pass_lagging(
        &self,
        leg: &Leg,
        first: u32,
        slots: &Slots,
        mut findings: Vec<Finding>,
    ) -> Result<Vec<Passed>, Stop> {
        let lagging = (0..).zip(&mut findings).filter_map(|(offset, finding)| {
            let size = match *finding {
                Finding::Passed(_) => return None,
                Finding::MayLackNote => Size::default(),
                Finding::Lags => size_of_bucket(&self.node.geometry, slots, offset),
            };
            Some(async move {
                let passed = self.pass(leg, first, (slots, offset), size).await;
                passed.map(|passed| *finding = Finding::Passed(passed))
            })
        });
        lagging.collect::<FuturesUnordered<_>>().try_collect::<()>().await?;
        let proof = |finding| match finding {
            Finding::Passed(passed) => passed,
            Finding::MayLackNote | Finding::Lags => unreachable!("each has had its step"),
        };
        Ok(findings.into_iter().map(proof).collect())
    }

    /// Reads the slots of `count` buckets from `first` on.
    async fn survey(&self, first: u32, count: u32) -> Result<Survey, Error> {
        let read = async |step: &Step| {
            let is_live = |leg: &&Leg| leg.goes_on() && leg.is_wanted(step);
            let targets = self.legs.iter().filter(is_live).map(|leg| leg.task.catch_up.target());
            let targets = targets.fold(ReplicaSet::EMPTY, ReplicaSet::with);
            if targets.is_empty() {
                return Ok(Survey {
                    slots: Slots::default(),
                    findings: self.legs.iter().map(|_| None).collect(),
                });
            }
            step.insist_on(targets);
            let slots = step.survey(count).await;
            if !slots.replicas().includes(targets) || !step.group().is_quorum(slots.replicas()) {
                return Err(Fault::Silent);
            }
            let heard: Vec<_> = (0..count).map(|offset| slots.heard(step, offset)).collect();
            let judge = |leg: &Leg| {
                let pass = |(offset, heard): (u32, &Option<_>)| {
                    let Some(heard) = heard else { return Finding::Lags };
                    recover::pass_by_slots(step, &leg.task.catch_up, heard, &slots.notes(step, offset, heard))
                };
                (0..).zip(&heard).map(pass).collect()
            };
            let findings = self.legs.iter().map(|leg| is_live(&leg).then(|| judge(leg))).collect();
            Ok(Survey { slots, findings })
        };
        let bytes = u64::from(count) * 3 * SLOT_BYTES as u64;
        self.window.pay(bytes).await;
        let _room = self.window.enter(bytes).await;
        Box::pin(self.retry(first).run(read)).await
    }

    /// Passes the bucket that is `offset` places after the `first` of some `slots`.
    async fn pass(
        &self,
        leg: &Leg,
        first: u32,
        (slots, offset): (&Slots, u32),
        size: Size,
    ) -> Result<Passed, Stop> {
        let bucket = Bucket { partition: leg.task.partition, index: first + offset };
        // The parent's step would have to bring the child, and could take neither the time nor the room for a large one.
        if let Some(child) = self.node.map().child(bucket) {
            match Box::pin(self.pass_bucket(leg, child.index, None, Size::default())).await {
                Ok(_) | Err(Stop::Waits | Stop::Failed(Error::Corrupt)) => {}
                Err(stop) => return Err(stop),
            }
        }
        self.pass_bucket(leg, bucket.index, Some((slots, offset)), size).await
    }

    /// `surveyed` are its slots, if they have been read.
    async fn pass_bucket(
        &self,
        leg: &Leg,
        index: u32,
        surveyed: Option<(&Slots, u32)>,
        Size { record_bytes, has_external }: Size,
    ) -> Result<Passed, Stop> {
        let surveyed = Cell::new(surveyed);
        // The window must have room for a guess that is generous. The cap is paid for the likely case: one more such value.
        let mut bytes = record_bytes + if has_external { EXTERNAL_BYTES_GUESS } else { 0 };
        let mut paid_bytes = record_bytes + if has_external { record_bytes } else { 0 };
        self.window.pay(paid_bytes).await;
        loop {
            let _room = self.window.enter(BUCKET_BYTES + bytes).await;
            let attempt = async |step: &Step| {
                if !leg.is_wanted(step) {
                    return Ok(None);
                }
                if let Some((slots, offset)) = surveyed.take() {
                    step.recall(slots, offset);
                }
                recover::catch_up(step, &leg.task.catch_up, leg.tier(step), bytes).await.map(Some)
            };
            match Box::pin(self.retry(index).run(attempt)).await?.ok_or(Stop::Unwanted)? {
                Progress::Passed(passed) => return Ok(passed),
                Progress::Waits => return Err(Stop::Waits),
                Progress::TooLarge(true_bytes) => {
                    self.window.pay(true_bytes.saturating_sub(paid_bytes)).await;
                    (bytes, paid_bytes) = (true_bytes, true_bytes);
                }
            }
        }
    }
}

fn size_of_bucket(geometry: &Geometry, slots: &Slots, offset: u32) -> Size {
    // Only a folded head depends on its bucket.
    let size = |(_, slot): (Replica, layout::Slot)| match slot.sound_head(geometry, Bucket::default()) {
        Some(Head::Record { extent, external, .. }) => {
            Size { record_bytes: extent.bytes.into(), has_external: external }
        }
        _ => Size::default(),
    };
    slots.at(offset).map(size).max().unwrap_or_default()
}
