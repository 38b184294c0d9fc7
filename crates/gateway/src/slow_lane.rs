//! Runs commands as one atomic step, even if their scripts need more than a serving thread can spare.
//!
//! It tries them in an update first. If a script is too slow for that, the update takes a snapshot instead. A
//! [helper process](crate::helpers) runs the commands on that, and a second update writes what they changed if the keys
//! are still the same. So no key is locked meanwhile, and a script that never ends changes nothing.
//!
//! If the keys have changed it begins again, with the first try. A short script may have seemed slow by bad luck, and
//! on a hot key it could never win from a snapshot.
//!
//! Of several that run on the same snapshot, only one could win. So a gateway's slow scripts on one tag take turns,
//! from the snapshot to the write. Nothing else waits for that turn.

use std::sync::Arc;

use bytes::Bytes;

use crate::commands::{Request, apply_all, needs_of};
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

enum FirstTry {
    Done(Vec<Reply>),
    TooSlow(Snapshot),
}

impl Footprint for FirstTry {
    fn footprint_bytes(&self) -> usize {
        match self {
            FirstTry::Done(replies) => replies.footprint_bytes(),
            // The job has a copy.
            FirstTry::TooSlow(snapshot) => {
                2 * snapshot.values.iter().flatten().map(|value| value.bytes.len()).sum::<usize>()
            }
        }
    }
}

fn first_try(requests: &[Request], draft: &mut Draft) -> Result<FirstTry, Reply> {
    let before = draft.savepoint();
    match apply_all(requests, draft) {
        Err(Reply::Deferred) => {
            draft.roll_back(before);
            Ok(FirstTry::TooSlow(draft.snapshot()))
        }
        outcome => outcome.map(FirstTry::Done),
    }
}

/// Runs `requests` as one atomic step on `keys`, which are sorted and distinct. An error from `precondition`
/// ends it, and is the answer.
pub async fn run(
    store: &Store,
    requests: &Arc<[Request]>,
    keys: &[Bytes],
    precondition: impl Fn(&Draft) -> Result<(), Reply> + Clone + Send + Sync + 'static,
) -> Result<Vec<Reply>, Reply> {
    let began_at = store.worker.now();
    let shared = &store.worker.shared;
    let needs = needs_of(requests);
    let mut turn = None;
    for _ in 0..ATTEMPTS_MAX {
        let check = precondition.clone();
        let owned = requests.clone();
        let change = move |draft: &mut Draft| check(draft).and_then(|()| first_try(&owned, draft));
        let tried = store.update_any(needs, keys, change).await??;
        let snapshot_bytes = tried.footprint_bytes();
        let snapshot = match tried {
            FirstTry::Done(replies) => return Ok(replies),
            FirstTry::TooSlow(snapshot) => snapshot,
        };

        if let Some(key) = keys.first().filter(|_| needs.access == Access::Write && turn.is_none()) {
            let queue = shared.helpers.tag_queue(key);
            turn = queue.try_lock().ok();
            if turn.is_none() {
                // The scripts ahead will make it stale.
                drop(snapshot);
                store.account.refund(snapshot_bytes);
                turn = Some(store.wait(began_at, queue.lock(), NO_TURN).await?);
                continue;
            }
        }

        shared.meters.slow_scripts.inc();
        let job = || Job::new(requests, keys, &snapshot);
        let outcome: Outcome = store.wait(began_at, shared.helpers.run(job), NO_TURN).await??;
        let (replies, changes) = outcome.open()?;
        let result_bytes = replies.footprint_bytes();
        store.charge(result_bytes)?;
        if changes.is_empty() {
            return Ok(replies);
        }

        let check = precondition.clone();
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
        if store.update_any(Access::Write.into(), keys, commit).await?? == Reply::from(true) {
            return Ok(replies);
        }
        store.account.refund(result_bytes + snapshot_bytes);
    }
    Err(OVERTAKEN)
}
