//! What slots show by themselves, with no further exchange, and which of them to ask for.

use std::cell::Cell;

use layout::{Bucket, Summary};
use protocol::{Evidence, Group, Heard, Rank, Read, Replica, View, Vote};

use super::{Asker, Committed};
use crate::agreement::commit::straggler;
use crate::agreement::evidence;
use crate::agreement::secure::is_secure;
use crate::node::Era;
use crate::step::Step;

/// The latest state, if a call may answer from it with no more ado, and the replica to read it from.
#[inline]
pub fn known_committed(
    era: &Era,
    bucket: Bucket,
    heard: &Heard,
    evidence: impl FnOnce() -> Evidence,
    asker: Asker,
) -> Option<(Committed, Replica)> {
    let Ok(Read::Committed(rank)) = heard.read() else { return None };
    heard.straggler(rank).is_none().then_some(())?;
    is_secure(era, bucket, heard, rank).then_some(())?;
    evidence::lack(era, bucket, heard, evidence, (asker == Asker::Call).then_some(rank))
        .is_none()
        .then_some(())?;
    // As in a step, the last in the order of the copies is believed.
    let holds = |it: &Replica| heard.vote(*it).is_some_and(|vote| vote.rank == rank);
    Some((Committed(rank), heard.group.followers(rank.view).into_iter().rfind(holds)?))
}

/// Every state above this rank takes effect after the step began. One that an export holds would not, though it may
/// be committed later.
#[inline]
pub fn ceiling(step: &Step) -> Option<Rank> {
    step.judge(Heard::ceiling).filter(|&top| step.lack(Some(top)).is_none())
}

/// The highest state that `heard` proves committed. It needs no quorum, so there may be later ones.
#[inline]
pub fn highest_committed(heard: &Heard) -> Option<Committed> {
    heard.watermark().map(Committed)
}

/// The summaries that the step has heard, and that are certainly those of committed states.
pub fn committed_summaries(step: &Step) -> impl Iterator<Item = (Committed, Summary)> {
    let heard = step.heard();
    let is_believed = move |replica: Replica, rank: Rank| {
        let [_, second] = heard.group.followers(rank.view);
        // Nobody counts as a straggler for a state of an older generation.
        let is_current = rank.generation() == heard.group.generation();
        let is_behind = |vote: &Vote| is_current && vote.rank < rank;
        // What the primary has may be a twin of what is committed. So may what the first follower has, so it counts only
        // if the second is out, and was not heard with more.
        let is_last = replica == second
            || (heard.vote(second).is_none_or(is_behind) && straggler(step, rank).is_none());
        replica != heard.group.primary(rank.view) && is_last && heard.is_committed(rank)
    };
    heard.sound().iter().filter_map(move |replica| {
        let summary = step.summary(replica)?;
        is_believed(replica, summary.rank()).then_some((Committed(summary.rank()), summary))
    })
}

/// What a server remembers of a few buckets in which a get has run into a write. It only chooses whom to ask.
#[derive(Default)]
pub struct Hints([Cell<Option<(Bucket, View)>>; 32]);

impl Hints {
    #[inline]
    fn view(&self, bucket: Bucket) -> Option<View> {
        let (known, view) = self.0[bucket.index as usize % self.0.len()].get()?;
        (known == bucket).then_some(view)
    }

    #[inline]
    pub fn has_met_write(&self, bucket: Bucket) -> bool {
        self.view(bucket).is_some()
    }

    pub fn note_write(&self, bucket: Bucket, rank: Rank) {
        self.0[bucket.index as usize % self.0.len()].set(Some((bucket, rank.view)));
    }

    /// The replicas in the order in which a get asks them: the followers first.
    #[inline]
    pub fn reading_order(&self, group: Group, bucket: Bucket) -> [Replica; 3] {
        // Most buckets are in the first view of some generation, and all those have the same primary.
        let view = self.view(bucket).unwrap_or_default();
        let [first, second] = group.followers(view);
        [first, second, group.primary(view)]
    }

    /// The replicas whose slot alone is likely to prove a state [committed](highest_committed), the likeliest first.
    pub fn telling(&self, group: Group, bucket: Bucket) -> [Replica; 2] {
        // The second follower of a view is also one of the next.
        let [first, second, _] = self.reading_order(group, bucket);
        [second, first]
    }
}
