//! Runs commands whose scripts need more than a serving thread can spare.
//!
//! It reads their keys, has a [helper process](crate::helpers) run them on that snapshot, and writes what they
//! changed if the keys are still the same. If not, it begins again. So no key is locked meanwhile, and a script that
//! never ends changes nothing.

use std::sync::Arc;

use bytes::Bytes;

use crate::commands::Request;
use crate::draft::{Draft, Snapshot};
use crate::helper_job::{Job, Outcome};
use crate::reply::Reply;
use crate::store::{Access, Footprint, Store};

const ATTEMPTS_MAX: usize = 16;

const NO_TURN: Reply = Reply::fixed_error(
    "UNAVAILABLE this gateway has too many slow scripts at once; nothing was changed, try again",
);
const OVERTAKEN: Reply = Reply::fixed_error(
    "UNAVAILABLE the keys of a slow script kept changing while it ran; nothing was changed, try again",
);

impl Footprint for Snapshot {
    fn footprint_bytes(&self) -> usize {
        // The job has a copy.
        2 * self.values.iter().flatten().map(|value| value.bytes.len()).sum::<usize>()
    }
}

/// Runs `requests` as one atomic step on `keys`, which are sorted and distinct. An error from `precondition`
/// ends it, and is the answer.
pub async fn run(
    store: &Store,
    requests: &[Request],
    keys: &[Bytes],
    precondition: impl Fn(&Draft) -> Result<(), Reply> + Clone + Send + Sync + 'static,
) -> Result<Vec<Reply>, Reply> {
    let began_at = store.worker.now();
    let shared = &store.worker.shared;
    shared.meters.slow_scripts.inc();
    for _ in 0..ATTEMPTS_MAX {
        let check = precondition.clone();
        let read = move |draft: &mut Draft| check(draft).map(|()| draft.snapshot());
        let snapshot = store.update_any(Access::Read, keys, read).await??;

        let job = || Job::new(requests, keys, &snapshot);
        let outcome: Outcome = store.wait(began_at, shared.helpers.run(job), NO_TURN).await??;
        let (replies, changes) = outcome.open()?;
        let result_bytes = replies.footprint_bytes();
        store.charge(result_bytes)?;
        if changes.is_empty() {
            return Ok(replies);
        }

        let check = precondition.clone();
        let snapshot_bytes = snapshot.footprint_bytes();
        let seen = Arc::new((snapshot, changes));
        let commit = move |draft: &mut Draft| {
            check(draft)?;
            let (snapshot, changes) = &*seen;
            let is_unchanged = draft.values() == snapshot.values;
            if is_unchanged {
                draft.apply_changes(changes);
            }
            Ok(Reply::from(is_unchanged))
        };
        if store.update_any(Access::Write, keys, commit).await?? == Reply::from(true) {
            return Ok(replies);
        }
        store.account.refund(result_bytes + snapshot_bytes);
    }
    Err(OVERTAKEN)
}
