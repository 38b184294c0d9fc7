//! Handing a flat write to a step, once its swap on the primary has been sent. To the boxes the two are one step.

use std::rc::Rc;

use layout::Tier;

use crate::agreement::twin::{self, Inquiry};
use crate::agreement::write::Proposal;
use crate::node::Era;
use crate::register::propose::{Outcome, Won, outcome_of};
use crate::register::resolve::InDoubt;
use crate::retry::Retry;
use crate::step::Step;
use crate::step::inherit::Legacy;
use crate::step::swap::Swap;

/// A copy that has been sent.
pub(super) struct Copying {
    pub swap: Swap,
    pub inquiry: Option<Inquiry>,
}

/// A write that may have happened. It holds up grace, so its step must follow at once.
#[must_use]
pub struct Sequel {
    pub(super) era: Rc<Era>,
    pub(super) legacy: Legacy,
    pub(super) proposal: Proposal,
    pub(super) has_won: bool,
    /// The last copy, if that is late, or has met another.
    pub(super) copying: Option<Copying>,
}

impl Sequel {
    /// Begins that step, and goes as far as [`propose`](crate::register::propose()) does.
    pub async fn resume(self, retry: &Retry) -> (Step, Outcome) {
        let Sequel { era, legacy, proposal, has_won, copying } = self;
        let step = retry.step_in(era);
        step.go_on_from(legacy);
        if !has_won {
            let outcome = outcome_of(&step, proposal).await;
            return (step, outcome);
        }
        if let Some(Copying { mut swap, inquiry }) = copying {
            // The commit finds out again what has become of this follower.
            let is_answered = step.conclude(&mut swap).await.is_ok();
            if let Some(inquiry) = inquiry
                && inquiry.has_found_twin() == Some(true)
            {
                twin::meet(&step, proposal.state.rank).await;
                let in_doubt = InDoubt::new(&step, proposal);
                return (step, Outcome::InDoubt(in_doubt));
            }
            if is_answered && swap.is_torn() {
                step.hear(swap.replica.into()).await;
                let _ = step.mend_summary(swap.replica, Tier::Put).await;
            }
        }
        (step, Outcome::Won(Won(proposal)))
    }
}
