//! Taking a restarted or an incoming replica through one range of its buckets. [`protocol::recovery`] has the rules.
//!
//! Most buckets are passed on their slots alone, which are read in bulk. So a box that comes back with its own disk
//! reads a record only where something has changed.

use std::cell::RefCell;
use std::rc::Rc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Bucket, Geometry, Head, SLOT_BYTES, Tier};
use protocol::{CatchUp, Covered, Passed, Replica};
use replica::recover::{self, Progress};
use replica::{Error, Fault, Node, Retry, Slots, Step};

use crate::config::Config;
use crate::tasks::Task;
use crate::window::Window;

const SLOTS_PER_SURVEY: u32 = 256;
const SURVEYS_AHEAD: usize = 4;
/// The room in the window for a bucket's verbs, besides its values.
const BUCKET_BYTES: u64 = 1024;
/// Room for the values that lie outside a record, until the record tells their size.
const EXTERNAL_BYTES_GUESS: u64 = 8 << 10;

/// Why a walk has ended early.
#[derive(Debug, thiserror::Error)]
pub enum Stop {
    #[error("the replica has restarted, or is no longer wanted")]
    Unwanted,
    #[error("a damaged bucket needs the replica that is being replaced; see `ppool check`")]
    Waits,
    #[error(transparent)]
    Failed(#[from] Error),
}

/// What its slots say of one bucket.
enum Finding {
    Passed(Passed),
    /// It needs a step of its own.
    Lags(Size),
}

/// What a bucket's heads tell of its size.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Size {
    record_bytes: u64,
    /// Some of its values lie outside its record.
    has_external: bool,
}

/// One worker's way through one task.
pub struct Walk<'a> {
    node: &'a Rc<Node>,
    config: &'a Config,
    task: &'a Task,
    window: &'a Window,
    progress: RefCell<CatchUp>,
}

impl<'a> Walk<'a> {
    pub fn new(node: &'a Rc<Node>, config: &'a Config, task: &'a Task, window: &'a Window) -> Walk<'a> {
        Walk { node, config, task, window, progress: RefCell::new(task.catch_up.clone()) }
    }

    /// In 256ths, rounded down.
    pub fn progress(&self) -> u8 {
        let range = self.task.catch_up.range();
        (u64::from(self.progress.borrow().next() - range.start) * 256 / range.len() as u64).min(255) as u8
    }

    pub async fn run(&self) -> Result<Covered, Stop> {
        let range = self.task.catch_up.next()..self.task.catch_up.range().end;
        let starts = range.clone().step_by(SLOTS_PER_SURVEY as usize);
        let runs =
            stream::iter(starts).map(|index| self.pass_run(index, SLOTS_PER_SURVEY.min(range.end - index)));
        let mut runs = runs.buffered(SURVEYS_AHEAD);
        while let Some(proofs) = runs.try_next().await? {
            proofs.into_iter().for_each(|passed| self.progress.borrow_mut().pass(passed));
        }
        Ok(self.progress.borrow().finished().expect("every bucket has been passed"))
    }

    /// Runs `attempt` in steps, for as long as the map wants the task.
    async fn in_steps<T>(
        &self,
        index: u32,
        attempt: impl AsyncFn(&Step) -> Result<T, Fault>,
    ) -> Result<T, Stop> {
        let checked = async |step: &Step| {
            if self.task.catch_up.holds_in(&step.partition().membership) {
                attempt(step).await.map(Some)
            } else {
                Ok(None)
            }
        };
        let retry =
            Retry::mending(self.node, Bucket { partition: self.task.partition, index }, self.config.timeout);
        Box::pin(retry.run(checked)).await?.ok_or(Stop::Unwanted)
    }

    /// Passes `count` buckets from `first` on.
    async fn pass_run(&self, first: u32, count: u32) -> Result<Vec<Passed>, Stop> {
        let mut findings = self.survey(first, count).await?;
        let lagging = (first..).zip(&mut findings).filter_map(|(index, finding)| {
            let Finding::Lags(size) = *finding else { return None };
            Some(async move { self.pass(index, size).await.map(|passed| *finding = Finding::Passed(passed)) })
        });
        try_join_all(lagging).await?;
        let proof = |finding| match finding {
            Finding::Passed(passed) => passed,
            Finding::Lags(_) => unreachable!("each has had its step"),
        };
        Ok(findings.into_iter().map(proof).collect())
    }

    /// Reads the slots of `count` buckets from `first` on.
    async fn survey(&self, first: u32, count: u32) -> Result<Vec<Finding>, Stop> {
        let catch_up = &self.task.catch_up;
        let read = async |step: &Step| {
            step.insist_on(catch_up.target().into());
            let slots = step.read_slots(step.willing(), count).await;
            if !slots.replicas().contains(catch_up.target()) || !step.group().is_quorum(slots.replicas()) {
                return Err(Fault::Silent);
            }
            let judge = |offset| match recover::pass_by_slots(step, catch_up, &slots, offset) {
                Some(passed) => Finding::Passed(passed),
                None => Finding::Lags(size_of_bucket(step.geometry(), &slots, offset)),
            };
            Ok((0..count).map(judge).collect())
        };
        let bytes = u64::from(count) * 3 * SLOT_BYTES as u64;
        self.window.pay(bytes).await;
        let _room = self.window.enter(bytes).await;
        self.in_steps(first, read).await
    }

    async fn pass(&self, index: u32, Size { record_bytes, has_external }: Size) -> Result<Passed, Stop> {
        // The window must have room for a guess that is generous. The cap is paid for the likely case: one more such value.
        let mut bytes = record_bytes + if has_external { EXTERNAL_BYTES_GUESS } else { 0 };
        let mut paid_bytes = record_bytes + if has_external { record_bytes } else { 0 };
        self.window.pay(paid_bytes).await;
        loop {
            let _room = self.window.enter(BUCKET_BYTES + bytes).await;
            let attempt = async |step: &Step| {
                recover::catch_up(step, &self.task.catch_up, self.tier(step), bytes).await
            };
            match self.in_steps(index, attempt).await? {
                Progress::Passed(passed) => return Ok(passed),
                Progress::Waits => return Err(Stop::Waits),
                Progress::TooLarge(true_bytes) => {
                    self.window.pay(true_bytes.saturating_sub(paid_bytes)).await;
                    (bytes, paid_bytes) = (true_bytes, true_bytes);
                }
            }
        }
    }

    /// A move can wait for room. A partition that is short of a replica may use the reserve.
    fn tier(&self, step: &Step) -> Tier {
        let is_move = self.task.catch_up.target() == Replica::Incoming && step.group().active().len() == 3;
        if is_move { Tier::Put } else { Tier::Repair }
    }
}

fn size_of_bucket(geometry: &Geometry, slots: &Slots, offset: u32) -> Size {
    let size = |(_, slot): (Replica, layout::Slot)| match Head::from_word(slot.head, geometry) {
        Some(Head::Record { extent, external, .. }) => {
            Size { record_bytes: extent.bytes.into(), has_external: external }
        }
        _ => Size::default(),
    };
    slots.at(offset).map(size).max().unwrap_or_default()
}
