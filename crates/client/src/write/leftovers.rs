//! A call that only [supersedes](protocol::give_up) gives an empty bucket a record, which frees nothing. The scrub folds that
//! away again. But a full pool takes it from the reserve for deletes, which must not wait for the scrub.

use std::rc::Rc;

use layout::State;
use protocol::ReplicaSet;
use replica::{Retry, Step, register};

use crate::shared::Shared;

/// Whether its writer should fold `state` once that is committed.
#[inline]
pub fn takes_reserve(step: &Step, state: &State) -> bool {
    state.unchanged > 0 && state.entries.is_empty() && step.is_short_on(ReplicaSet::ALL)
}

/// No call waits for it. If it fails, the scrub is left.
pub fn fold(shared: &Rc<Shared>, step: &Step) {
    let retry = Retry::new(&shared.node, step.bucket, shared.host().now() + shared.timeout);
    shared.spawn_awaited(async move {
        let fold = async |step: &Step| {
            step.hear_all().await;
            register::fold(step).await
        };
        _ = retry.run(fold).await;
    });
}
