//! Committing a state by copying it to the followers.

use std::cell::Cell;

use layout::{Rank, Signpost, State, Tier};

use super::quorum;
use super::step::{Fault, Seat, Step};

impl Step {
    #[inline]
    pub fn is_committed(&self, rank: Rank) -> bool {
        quorum::is_committed(self.bucket, &self.heard(), rank)
    }

    /// Copies a state that is durable on its arbiter to both followers. `committed` runs as soon as one
    /// has it; the other copy goes on in the background of that call.
    pub async fn commit(&self, state: &State, committed: impl FnOnce()) -> Result<(), Fault> {
        let committed = Cell::new(Some(committed));
        let copy = async |follower| {
            self.copy(follower, state).await?;
            committed.take().into_iter().for_each(|committed| committed());
            Ok(())
        };
        let [first, second] = quorum::followers(self.bucket, state.rank.view);
        match futures::join!(copy(first), copy(second)) {
            // Silence says least: the other fault tells the caller to wait for space, or to change the view.
            (Err(fault), Err(Fault::Silent))
            | (Err(fault @ Fault::NoSpace { .. }), Err(_))
            | (Err(_), Err(fault)) => Err(fault),
            _ => Ok(()),
        }
    }

    /// Ends well once `follower` holds `state`, or a later state of its view.
    pub async fn copy(&self, follower: usize, state: &State) -> Result<(), Fault> {
        let source = quorum::arbiter(self.bucket, state.rank.view);
        // Every lost race raises the follower, so this ends.
        loop {
            if !self.is_willing(follower) {
                return Err(Fault::Silent);
            }
            if self.heard()[follower].is_none() {
                self.ask(follower);
            }
            self.hear(&[follower]).await;
            let held = self.heard()[follower].ok_or(Fault::Silent)?;
            if quorum::proves(held.rank, state.rank) {
                return Ok(());
            }
            if !quorum::takes(&held, state.rank) {
                return Err(Fault::Raced);
            }
            let head = self.slot(follower).head;
            self.prepare(follower, state, source).await?;
            if self.slot(follower).head == head {
                let mut swap = self.swap(follower, (state.rank.view, state), Tier::Settle, |_| false)?;
                self.point_to(follower, swap.head, state.rank);
                if self.conclude(&mut swap).await? {
                    return Ok(());
                }
            }
        }
    }

    /// Leaves a signpost to one follower's new record on the other, to which a copy is going as well.
    fn point_to(&self, follower: usize, head: u64, rank: Rank) {
        let replicas @ [keeper, target] = Signpost::replicas(self.bucket);
        if follower == target
            && replicas == quorum::followers(self.bucket, rank.view)
            && self.is_willing(keeper)
            && let Ok(Seat { lease, .. }) = self.seat(keeper)
        {
            let array = self.map().partitions[self.bucket.partition as usize][keeper].array;
            let word = Signpost::to(head, rank).0.to_le_bytes();
            lease.link.stage(lease.plan.signpost(array, self.bucket.index), 8, |out| out.extend(word));
        }
    }

    /// Gives the author of an uncommitted state a round trip to commit it, which is nearly always enough.
    async fn await_commit(&self, rank: Rank) -> bool {
        let followers = quorum::followers(self.bucket, rank.view);
        for look_again in [false, true] {
            if look_again && !self.is_committed(rank) {
                self.ask_willing(followers);
            }
            while !self.is_committed(rank) && self.hear_one(&followers).await {}
        }
        self.is_committed(rank)
    }

    /// Sees to it that the state at `rank`, which `holder` has, is committed.
    pub(crate) async fn settle(&self, holder: usize, rank: Rank) -> Result<(), Fault> {
        if self.await_commit(rank).await {
            return Ok(());
        }
        let record = self.record(holder, true).await?;
        if record.header.state.rank != rank {
            return Err(Fault::Raced);
        }
        Box::pin(self.commit(&record.header.state, || ())).await
    }
}
