//! A bucket as a register: what the client and the mender see of the agreement on it. They name no view, primary or
//! follower, and cannot leave out one of its rules, for the modules that hold those are private.
//!
//! | to | call | and get |
//! |---|---|---|
//! | read | [`read()`] or [`read_state`], and [`Committed::confirm`] before the answer | [`Committed`] |
//! | read by the slots alone | [`known_committed`], [`highest_committed`] or [`committed_summaries`] | [`Committed`] |
//! | write | [`look`], [`Base::choose`], [`prepare`], [`propose()`], [`Won::commit`] | [`Outcome`] |
//! | do either without a step, if all is well | [`Flat::read`], or [`Flat::write`] and [`FlatWrite::race`] | [`Latest`], [`Raced`] |
//! | write what may be written twice | [`look`] and [`advance`] | [`Committed`] |
//! | learn what became of a write | [`resolve()`] | [`Fate`] |
//! | inspect, and change nothing | [`is_refused`], [`has_odd_note`], [`false_notes`] | |
//! | mend | [`raise`], [`tend`], [`fold()`], [`mend_notes`], [`overwrite`] | |

mod base;
mod flat;
mod inspect;
mod known;
mod mend;
mod propose;
mod read;
mod resolve;
pub(crate) mod third_copy;

pub use protocol::Fate;
use protocol::Rank;

pub use self::base::{Base, is_unsettled, settle};
pub use self::flat::{Allowance, Flat, FlatWrite, Latest, Raced, Sequel};
pub use self::inspect::{false_notes, has_odd_note, is_refused};
pub use self::known::{Hints, ceiling, committed_summaries, highest_committed, known_committed};
pub use self::mend::{mend_notes, overwrite, raise, resume_overwrite, tend};
pub use self::propose::{Outcome, Won, advance, plan, prepare, propose};
pub use self::read::{finish, read, read_state, unfinished};
pub use self::resolve::{InDoubt, resolve};
pub use crate::agreement::fold::{fold, forget_stale_history};
use crate::agreement::secure;
pub use crate::agreement::secured::secure_boxes;
pub use crate::agreement::write::{Plan, Prepared, is_spent, look};
use crate::step::{Fault, Step};

/// Who reads a bucket. See [`protocol::cut`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    /// While an export runs, no write that it has missed may be committed afterwards.
    Call,
    /// An export, in its one read of each bucket.
    Export,
}

/// Proof that a state of a bucket is committed. Only the register makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Committed(Rank);

impl Committed {
    #[inline]
    pub fn rank(self) -> Rank {
        self.0
    }

    /// Must come before a call answers from the state, for a replica may lack it and its writer may have died.
    /// After [`Fault::Raced`] the call must run again.
    #[inline]
    pub async fn confirm(self, step: &Step) -> Result<(), Fault> {
        self.confirm_for(step, Asker::Call).await
    }

    /// The same for any asker.
    #[inline]
    pub async fn confirm_for(self, step: &Step, asker: Asker) -> Result<(), Fault> {
        let answer = (asker == Asker::Call).then_some(self.0);
        if step.lack(answer).is_some() {
            Box::pin(secure::make_up_for_missing(step, answer)).await?;
        }
        secure::secure_read(step, self.0).await
    }

    /// Whether [`confirm`](Self::confirm) would have nothing to do.
    #[inline]
    pub fn is_confirmed(self, step: &Step) -> bool {
        step.judge(|heard| secure::is_secure(step.era(), step.bucket, heard, self.0))
            && step.lack(Some(self.0)).is_none()
    }
}
