//! Reading: hear the replicas, and finish the latest write if its author does not.

use layout::State;
use protocol::{Heard, Rank, Replica, ReplicaSet};

use crate::rounds::{Interest, settle};
use crate::step::{Fault, Step};

/// Proof that a state of a bucket is committed, so that calls may answer from it. Only the register makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Committed(pub(super) Rank);

impl Committed {
    #[inline]
    pub fn rank(self) -> Rank {
        self.0
    }
}

/// The latest state if `heard` shows it committed, and a replica to read it from. See [`Heard::ceiling`] for `prompt`.
#[inline]
pub fn known_committed(heard: &Heard, prompt: ReplicaSet) -> Option<(Committed, Replica)> {
    let ceiling = heard.ceiling(prompt).ok()?;
    let holds =
        |replica| Some((Committed(heard.vote(replica).filter(|it| it.is_past(ceiling))?.rank), replica));
    heard.group.order().into_iter().find_map(holds)
}

/// Hears enough replicas, and returns their [ceiling](Heard::ceiling). That is of no use if the step has
/// [inherited](Step::inherit) some of their answers.
#[inline]
pub fn look(step: &Step) -> impl Future<Output = Result<u64, Fault>> {
    step.hear_quorum()
}

/// A committed state at or above `seq`, which must be no higher than the ceiling of the step's own [`look`].
#[inline]
pub async fn reach(step: &Step, seq: u64) -> Result<Committed, Fault> {
    let rank = match step.judge(Heard::committed).filter(|rank| rank.seq >= seq) {
        Some(rank) => rank,
        None => Box::pin(settle(step, seq, Interest::Reader)).await?,
    };
    // The only replica with that seq may have turned out to be damaged.
    if rank.seq >= seq { Ok(Committed(rank)) } else { Err(Fault::Raced) }
}

/// A state that is no older than any that was committed when the step began.
pub async fn read(step: &Step) -> Result<Committed, Fault> {
    reach(step, look(step).await?).await
}

/// The same for a caller that needs all of the state.
pub async fn read_state(step: &Step) -> Result<(Committed, State), Fault> {
    let committed = read(step).await?;
    let (_, record) = step.record_at(committed.rank(), false).await?;
    Ok((committed, record.header.state.clone()))
}
