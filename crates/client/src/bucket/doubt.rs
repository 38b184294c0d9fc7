//! A write in doubt: its swap got no answer, or the view changed before it was copied.
//!
//! It is never blindly repeated. First a state at or past its own is committed, after which nothing can
//! change its fate. Then that state's marks tell whether the write is among its ancestors.

use std::rc::Rc;

use layout::{Bucket, Mark, State, Status};

use super::propose::Proposal;
use super::quorum;
use super::retry::Retry;
use super::step::{Fault, Step};
use super::write::{Attempt, Batch};
use crate::Error;
use crate::node::Node;

pub(super) struct Doubt {
    pub node: Rc<Node>,
    pub bucket: Bucket,
    pub batch: Batch,
    pub proposal: Proposal,
}

/// Whether the state marked `own` is `committed` or one of its ancestors, if that can be told.
/// `sole` says that no other state can have had its rank.
fn is_ancestor(own: Mark, sole: bool, committed: &State) -> Option<bool> {
    let marks = || committed.trail.marks.iter().copied().chain([committed.mark()]);
    if let Some(same) = marks().find(|mark| mark.rank == own.rank && mark.author != 0) {
        return Some(same.author == own.author);
    }
    // Along a line of ancestors, seq counts up by one and the view never falls.
    marks().find_map(|Mark { rank, .. }| match rank.view.cmp(&own.rank.view) {
        std::cmp::Ordering::Greater => (rank.seq <= own.rank.seq).then_some(false),
        std::cmp::Ordering::Less => (rank.seq >= own.rank.seq).then_some(false),
        std::cmp::Ordering::Equal => (sole && rank.seq >= own.rank.seq).then_some(true),
    })
}

impl Doubt {
    pub async fn resolve(self, retry: Retry) {
        self.node.stats().doubts += 1;
        let applied = self.find_out(retry).await;
        for call in self.batch.into_iter().filter(|call| call.is_open()) {
            match applied {
                Ok(Some(true)) => call.finish(),
                Err(error) => call.fail(error),
                Ok(None) if call.sent.get() => call.fail(Error::Unknown),
                Ok(_) => {
                    call.sent.set(false);
                    self.node.lanes.submit(&self.node, self.bucket, call);
                }
            }
        }
    }

    async fn find_out(&self, mut retry: Retry) -> Result<Option<bool>, Error> {
        let Proposal { state, swap, .. } = &self.proposal;
        let (committed, remembers) = loop {
            if swap.won() == Some(false) {
                return Ok(Some(false));
            }
            let step = retry.step();
            match self.commit_past(&step, &retry).await {
                Ok(committed) => break (committed, self.arbiter_remembers(&step)),
                Err(fault) => retry.after(step, fault).await?,
            }
        };
        let verdict = || match swap.won() {
            Some(false) => Some(false),
            won => is_ancestor(state.mark(), won.is_some() && remembers, &committed),
        };
        if verdict().is_none() {
            // A box that was only slow will yet say whether the swap won.
            self.node.host.timeout(self.node.config.step_limit, swap.ticket()).await;
        }
        Ok(verdict())
    }

    /// An arbiter that has lost its memory may have given the same rank to another state. One that does not vote
    /// in this step's map may already do so in the next, and one that does may have been levelled with the others.
    fn arbiter_remembers(&self, step: &Step) -> bool {
        let arbiter = quorum::arbiter(self.bucket, self.proposal.state.rank.view);
        step.map().partitions[self.bucket.partition as usize][arbiter].status == Status::Active
            && step.era.since(self.bucket) == self.proposal.since
    }

    async fn commit_past(&self, step: &Step, retry: &Retry) -> Result<State, Fault> {
        let goal = self.proposal.state.rank;
        let state = match step.attempt(&mut Batch::new(), goal, retry).await? {
            Attempt::Settled(holder) => step.record(holder, false).await?.header.state.clone(),
            Attempt::Sent(Proposal { state, swap, .. }) if swap.won() == Some(true) => {
                step.commit(&state, || ()).await?;
                return if state.rank >= goal { Ok(state) } else { Err(Fault::Raced) };
            }
            Attempt::Sent(_) => return Err(Fault::Silent),
        };
        if state.rank >= goal && step.is_committed(state.rank) { Ok(state) } else { Err(Fault::Raced) }
    }
}

#[cfg(test)]
mod tests {
    use layout::{Rank, Trail, View};

    use super::*;

    fn mark(view: u32, seq: u64, author: u64) -> Mark {
        Mark { rank: Rank { view: View(view), seq }, author }
    }

    fn state(own: Mark, marks: &[Mark]) -> State {
        State {
            rank: own.rank,
            author: own.author,
            trail: Trail { marks: marks.to_vec(), made_at_s: 0 },
            ..State::default()
        }
    }

    #[test]
    fn marks_tell_ancestors_from_lost_branches() {
        // View 0 ended at seq 7, and view 2 has gone on to seq 20.
        let committed = state(mark(2, 20, 1), &[mark(2, 8, 2), mark(0, 7, 3)]);
        assert_eq!(is_ancestor(mark(0, 7, 3), false, &committed), Some(true));
        assert_eq!(is_ancestor(mark(0, 7, 9), true, &committed), Some(false));
        assert_eq!(is_ancestor(mark(0, 8, 9), true, &committed), Some(false));
        assert_eq!(is_ancestor(mark(1, 7, 9), true, &committed), Some(false));
        assert_eq!(is_ancestor(mark(0, 5, 9), true, &committed), Some(true));
        assert_eq!(is_ancestor(mark(0, 5, 9), false, &committed), None);
        assert_eq!(is_ancestor(mark(0, 5, 9), true, &state(mark(2, 20, 1), &[])), None);
    }
}
