//! Carrying out what [`protocol::fold`] decides.

use futures::future::try_join_all;
use layout::{Head, State, Tier};
use protocol::{Replica, ReplicaSet};

use crate::agreement::{twin, write};
use crate::step::voucher::vouch_for_own;
use crate::step::{Fault, Step};

/// Folds the bucket's state, if it is empty and the step has heard every replica with it. It also puts back the words beside
/// a folded head.
pub async fn fold(step: &Step) -> Result<(), Fault> {
    let holders = step.without_keys();
    if step.judge(|heard| heard.foldable(holders)).is_none() {
        return Ok(());
    }
    let records = try_join_all(holders.iter().map(|replica| step.record(replica, false))).await?;
    let states = || records.iter().map(|record| &record.header.state);
    let author = states().map(|state| state.author).max().unwrap_or(0);
    let alike = holders.iter().zip(states()).filter(|(_, state)| [0, author].contains(&state.author));
    let alike = alike.fold(ReplicaSet::EMPTY, |set, (replica, _)| set.with(replica));
    let Some(rank) = step.judge(|heard| heard.foldable(alike)) else { return Ok(()) };
    let fold_one = async |(replica, state): (Replica, &State)| {
        let (slot, mut folded) = (step.slot(replica), State { author: 0, unchanged: 0, ..state.clone() });
        forget_stale_history(step, &mut folded);
        let is_done = Head::is_folded(slot.head) && slot.summary(step.geometry(), step.bucket).is_some();
        if is_done || !folded.folds(rank.view) {
            return Ok(());
        }
        // Its author may yet ask.
        vouch_for_own(step, replica);
        step.replace(replica, &folded, rank.view, Tier::Repair, &[]).await
    };
    try_join_all(holders.iter().zip(states()).map(fold_one)).await.map(drop)
}

/// Takes from a state that is about to get a new record what only a writer in doubt could need, once none can be.
pub fn forget_stale_history(step: &Step, state: &mut State) {
    if write::is_stale(step.context(), &state.history) && !twin::may_be_second_start(step, state) {
        state.history = Default::default();
    }
}
