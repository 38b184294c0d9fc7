//! Puts that need not be written, because a concurrent put of the same key stands in for them.

use layout::Summary;

use super::quorum;
use super::step::{Fault, Step};
use super::write::Batch;
use crate::call::{Call, Needs};

impl Step {
    /// Ends the plain puts that another plain put of their key has overtaken. Returns whether that was all.
    ///
    /// Such a put is ordered just before the other, where nobody can see it. That moment lies within the
    /// call if the other was not yet committed when the call began, and is committed when it ends.
    pub(super) async fn absorb(&self, batch: &mut Batch, holder: usize, top: Summary) -> Result<bool, Fault> {
        let heard = self.heard();
        let ceiling = quorum::ceiling(&heard);
        batch.iter().for_each(|call| call.ceiling.set(call.ceiling.get().or(ceiling)));
        let absorbs = |other: &Summary, call: &Call| {
            let overtook = call.ceiling.get().is_some_and(|ceiling| other.rank > ceiling);
            call.needs == Needs::Nothing && overtook && other.blind && other.subject == Some(call.keys[0].1)
        };
        let absorb_into = |batch: &mut Batch, other: &Summary| {
            for call in batch.iter().filter(|call| absorbs(other, call)) {
                self.node.stats().absorbed += 1;
                call.absorb();
            }
            batch.retain(|call| call.is_open());
        };
        if batch.is_empty() {
            return Ok(false);
        }
        for other in heard.iter().flatten().filter(|other| self.is_committed(other.rank)) {
            absorb_into(batch, other);
        }
        let outbid = quorum::highest_promise(&heard) > top.rank.view;
        if !batch.is_empty() && !outbid && batch.iter().all(|call| absorbs(&top, call)) {
            self.settle(holder, top.rank).await?;
            absorb_into(batch, &top);
        }
        Ok(batch.is_empty())
    }
}
