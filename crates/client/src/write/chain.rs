//! A speed-up: a batch that has waited for its bucket's turn builds on the state that the batch before it has just
//! committed. It needs no look and no record, so a hot bucket takes a batch at every third round trip.
//!
//! ```text
//! batch 1    look    record    swap    copy    copy
//! batch 2                                              swap    copy    copy
//! batch 3                                                                      swap    copy    copy
//! ```
//!
//! A batch swaps only once the batch before it has made its copies, which must go in order. Beside a dead box it does not wait
//! until that state is secured, which takes longer than all the rest. Why all this is
//! safe is in [`replica::Legacy`]'s file.
//!
//! A chain would never leave a rival the two round trips that it needs. So it stops once a rival claims the bucket.

use futures::channel::oneshot;
use replica::{Claims, Legacy, Step};

use crate::shared::Shared;
use crate::write::serve::round::Round;

/// What a batch leaves to the next.
pub struct Handover {
    legacy: Legacy,
    /// What it knows once it has made its copies.
    copied: oneshot::Receiver<Legacy>,
    round: Option<Round>,
}

impl Handover {
    /// From a step that is over. If one of its copies is still on its way, the next step finds that out for itself.
    pub fn of_finished_step(legacy: Legacy) -> Box<Handover> {
        Box::new(Handover { legacy, copied: oneshot::channel().1, round: None })
    }
}

/// A step's place in a chain of batches.
#[derive(Default)]
pub struct Link {
    before: Option<oneshot::Receiver<Legacy>>,
    claims: Option<Claims>,
    after: Option<oneshot::Sender<Legacy>>,
    /// The board has been asked for, by the batch before or for the next.
    pub round: Option<Round>,
}

impl Link {
    /// Lets a new step begin with what the batch before has left, unless other servers want the bucket too.
    #[inline]
    pub fn new(shared: &Shared, step: &Step, handover: Option<Box<Handover>>) -> Link {
        let Some(handover) = handover else { return Link::default() };
        let has_rivals = || shared.hot.has_rivals(shared.context(), step.bucket);
        if handover.round.as_ref().map_or_else(has_rivals, |round| round.stands_back) {
            return Link { round: handover.round, ..Link::default() };
        }
        step.inherit(handover.legacy);
        Link { before: Some(handover.copied), claims: step.ask_claims(), after: None, round: handover.round }
    }

    /// Waits until the batch before has made its copies, and tells `step` where they are.
    pub async fn await_copies(&mut self, shared: &Shared, step: &Step) {
        if let Some(copied) = self.before.take()
            && let Ok(legacy) = copied.await
        {
            step.catch_up_with(legacy);
        }
        if let Some(claim) = self.claims.take_if(|it| it.has_come()).map(|it| it.found()) {
            claim.inspect(|_| shared.hot.note_rival(shared.context(), step.bucket));
            self.round.iter_mut().for_each(|round| round.note_claim(claim));
        }
    }

    pub fn hand_over(&mut self, step: &Step) -> Box<Handover> {
        let (after, copied) = oneshot::channel();
        self.after = Some(after);
        Box::new(Handover { legacy: step.legacy(), copied, round: self.round.take() })
    }

    /// Lets the next batch make its copies. So does dropping the link, but that batch must then look for itself.
    #[inline]
    pub fn end(&mut self, step: &Step) {
        if let Some(after) = self.after.take() {
            let _ = after.send(step.legacy());
        }
    }
}
