//! The swap on the arbiter, which is the moment from which a write may have happened.

use layout::State;
use smallvec::SmallVec;

use super::quorum;
use super::step::{Fault, Step};
use super::swap::{Swap, folds};
use super::write::Batch;
use crate::lease::Earmark;

pub(super) struct Proposal {
    pub state: State,
    pub swap: Swap,
    /// The bucket's [`since`](crate::node::Era::since) when the swap was sent.
    pub since: u32,
    pub earmarks: SmallVec<[Earmark; 3]>,
}

impl Step {
    /// Swaps `state` in on its arbiter. An error means that it certainly did not get there.
    pub(super) async fn propose(
        &self,
        batch: &Batch,
        state: State,
        holder: usize,
        tier: layout::Tier,
    ) -> Result<Proposal, Fault> {
        let arbiter = quorum::arbiter(self.bucket, state.rank.view);
        let head = self.slot(arbiter).head;
        self.prepare(arbiter, &state, holder).await?;
        let earmarks = self.secure_space(&state, tier)?;
        // A call that has been refused in the meantime must not be applied after all.
        if !batch.iter().all(|call| call.is_open()) || self.slot(arbiter).head != head {
            return Err(Fault::Raced);
        }
        let mut swap = self.swap(arbiter, (state.rank.view, &state), tier, |_| false)?;
        batch.iter().for_each(|call| call.sent.set(call.run.get() == Ok(true)));
        self.node.stats().arbiter_swaps += 1;

        // While the swap is under way, learn what the copies will need.
        let shares_blobs = !state.entries.iter().all(|entry| self.has_blob(entry));
        for follower in quorum::followers(self.bucket, state.rank.view) {
            match self.heard()[follower] {
                _ if !self.is_willing(follower) => {}
                Some(held) if held.rank.seq + 1 == state.rank.seq && shares_blobs => {
                    self.ask_record(follower, false);
                }
                Some(held) if held.rank.seq + 1 == state.rank.seq => {}
                _ => self.ask(follower),
            }
        }
        if let Ok(false) = self.conclude(&mut swap).await {
            batch.iter().for_each(|call| call.sent.set(false));
            self.node.stats().lost_races += 1;
            return Err(Fault::Raced);
        }
        Ok(Proposal { state, swap, since: self.era.since(self.bucket), earmarks })
    }

    /// A state that could not be copied for lack of space would block every reader of its bucket.
    fn secure_space(&self, state: &State, tier: layout::Tier) -> Result<SmallVec<[Earmark; 3]>, Fault> {
        let (mut earmarks, mut lacking) = (SmallVec::new(), None);
        if folds(state.rank.view, state) {
            return Ok(earmarks);
        }
        for replica in (0..3).filter(|&replica| self.is_willing(replica)) {
            let (lease, demand) = (&self.seat(replica)?.lease, self.demand(replica, state, tier));
            match lease.earmark(&self.node, demand) {
                Some(_) if replica == quorum::arbiter(self.bucket, state.rank.view) => {}
                Some(earmark) => earmarks.push(earmark),
                None => lacking = Some(Fault::NoSpace { replica, lease: lease.clone(), demand }),
            }
        }
        match lacking {
            Some(fault) => Err(fault),
            None if earmarks.is_empty() => Err(Fault::Silent),
            None => Ok(earmarks),
        }
    }
}
