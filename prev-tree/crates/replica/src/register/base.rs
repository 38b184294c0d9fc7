//! The state that a writer's calls run on. They may run before it is committed, and may turn out to change nothing.

use std::rc::Rc;

use protocol::{Heard, Rank, Read, Replica, View};

use super::Committed;
use crate::agreement::commit::{confirm_on_second, is_disputed, straggler};
use crate::agreement::commit_note::is_noted;
use crate::agreement::twin::{self, Identity};
use crate::agreement::write::{self, Plan};
use crate::step::{Fault, Record, Step};

/// Whether the write that made the latest state must be [settled](settle) before anybody builds on it.
#[inline]
pub fn is_unsettled(step: &Step) -> Result<bool, Fault> {
    let is_settled = matches!(step.judge(Heard::read)?, Read::Committed(it) if straggler(step, it).is_none());
    Ok(!is_settled && !write::plan(step, View::default()).is_ok_and(|plan| plan.changes_view()))
}

/// Gives the author of the latest state a round trip, and then does its work.
pub async fn settle(step: &Step) -> Result<(), Fault> {
    write::settle_latest(step).await
}

/// The latest state that a step has heard of, and how to make the next.
pub struct Base {
    read: Read,
    /// A step that cannot write may still answer calls that change nothing.
    plan: Result<Plan, Fault>,
}

impl Base {
    /// For a step that has [looked](super::look), and [settled](settle) what it found [unsettled](is_unsettled).
    #[inline]
    pub async fn choose(step: &Step) -> Result<Base, Fault> {
        let (plan, read) = (write::plan(step, View::default()), step.judge(Heard::read)?);
        if matches!(read, Read::Copy(_)) && plan.as_ref().is_ok_and(|plan| !plan.changes_view()) {
            // The primary may have been heard again, with another state that it alone has.
            Box::pin(is_noted(step, read.rank())).await.then_some(()).ok_or(Fault::Raced)?;
        }
        Ok(Base { read, plan })
    }

    #[inline]
    pub fn rank(&self) -> Rank {
        self.read.rank()
    }

    /// Whether the slots had shown it committed when it was chosen.
    #[inline]
    pub fn is_committed(&self) -> bool {
        matches!(self.read, Read::Committed(_))
    }

    /// The base, if calls that change nothing need only [confirm](Committed::confirm) it, while others go on to write.
    pub fn answerable(&self, step: &Step) -> Option<Committed> {
        let Read::Committed(rank) = self.read else { return None };
        let is_current = rank.generation() == step.group().generation();
        (is_current && straggler(step, rank).is_none()).then_some(Committed(rank))
    }

    /// Sends the reads that [`await_commit`](Self::await_commit) will need, so that they travel with others.
    pub fn ask_for_commit(&self, step: &Step) {
        step.ask(step.group().following(self.rank().view) & step.willing());
    }

    /// Whether the next state cannot be made from a summary, whatever the calls need.
    #[inline]
    pub fn needs_record(&self, step: &Step) -> bool {
        // Only a record can be vouched for.
        let is_skipped = || !twin::skipping(step, self.rank()).is_empty();
        self.plan.as_ref().is_ok_and(|plan| plan.names_base(step) || is_skipped())
    }

    /// Chooses a replica, has `fetch` read its record, and checks that this is the base.
    #[inline]
    pub async fn record(
        &self,
        step: &Step,
        fetch: impl AsyncFnOnce(Replica) -> Result<Rc<Record>, Fault>,
    ) -> Result<(Replica, Rc<Record>), Fault> {
        let (holder, _) = step.holder(self.rank())?;
        // The primary's record is the one that the swap will need as well.
        let has_it = |&primary: &_| step.summary(primary).is_some_and(|held| held.rank() == self.rank());
        let source = self.plan.as_ref().ok().map(|plan| plan.write.primary).filter(has_it).unwrap_or(holder);
        if holder != source {
            step.ask_record(holder, false);
        }
        let (mut source, mut record) = (source, fetch(source).await?);
        if holder != source {
            let own = Identity::of(&record.header.state);
            let changes_view = self.plan.as_ref().is_ok_and(Plan::changes_view);
            let held = if changes_view { Some(step.record(holder, false).await?) } else { None };
            match held.filter(|held| own.is_twin_of(&held.header.state)) {
                // The new view's primary holds the twin that has lost.
                Some(held) => (source, record) = (holder, held),
                None => twin::prove(step, holder, own).await?,
            }
        }
        twin::rule_out_second_start(step, &record.header.state).await?;
        Ok((source, record))
    }

    /// Sees to it that the base is committed. It fails if the step has heard of a later state by now.
    pub async fn await_commit(&self, step: &Step) -> Result<(), Fault> {
        let read = step.judge(Heard::read)?;
        if read.rank() == self.rank() { confirm_committed(step, read).await } else { Err(Fault::Raced) }
    }

    /// Must come before the answer of calls that have run on the base, and have changed nothing.
    pub async fn confirm(&self, step: &Step) -> Result<(), Fault> {
        confirm_committed(step, self.read).await?;
        confirm_on_second(step, self.rank()).await?;
        Committed(self.rank()).confirm(step).await
    }

    /// The same, by a step that has yet to look. So it also shows that the base has still not been replaced.
    pub async fn confirm_afresh(&self, new_step: &Step) -> Result<(), Fault> {
        write::look(new_step).await?;
        self.await_commit(new_step).await?;
        confirm_on_second(new_step, self.rank()).await?;
        Committed(self.rank()).confirm(new_step).await
    }

    /// For calls that must write.
    #[inline]
    pub fn into_plan(self) -> Result<Plan, Fault> {
        self.plan
    }
}

/// A call that changes nothing is answered like a get: never from the primary alone, which may be deposed.
async fn confirm_committed(step: &Step, read: Read) -> Result<(), Fault> {
    match read {
        Read::Committed(rank) if !is_disputed(step, rank) => Ok(()),
        _ if Box::pin(is_noted(step, read.rank())).await => Ok(()),
        // The calls have run on what the primary has, and the followers may come by its twin. So they run again.
        Read::Committed(rank) | Read::Copy(rank) | Read::ProposeAgain(rank) => {
            Box::pin(write::reach(step, rank)).await?;
            Err(Fault::Raced)
        }
    }
}
