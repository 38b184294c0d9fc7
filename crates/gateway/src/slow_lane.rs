//! Runs commands as one atomic step, even if their scripts need more than a serving thread can spare.
//!
//! It tries them in an update first. If a script is too slow for that, a [helper process](crate::helpers) runs the
//! commands on a snapshot. If they may write, a transaction keeps their keys closed from the snapshot to the write. So they
//! take effect at the time that they were told, and lose no race. A call that will wait no longer aborts that
//! transaction, and they begin again. Commands that only read go that way too, once they are seen to call `TIME`, for
//! another script may have been told the snapshot's.
//!
//! A gateway's slow scripts on one tag take turns, so that they do not wait for each other with a helper in hand.

use std::cell::Cell;
use std::sync::Arc;

use bytes::Bytes;
use fabric::Time;

use crate::commands::{Request, apply_all};
use crate::draft::{Changes, Draft, Snapshot};
use crate::helper_job::{Job, Outcome};
use crate::helpers::Turn;
use crate::reply::Reply;
use crate::script_cache::Script;
use crate::store::{Access, Footprint, Needs, Store};

const ATTEMPTS_MAX: usize = 16;

const NO_TURN: Reply = Reply::fixed_error(
    "UNAVAILABLE this gateway has too many slow scripts at once; nothing was changed, try again",
);
const OVERTAKEN: Reply = Reply::fixed_error(
    "UNAVAILABLE other commands would not wait for a slow script; nothing was changed, try again",
);

enum FirstTry {
    Done(Vec<Reply>),
    /// Commands that only read seldom need another look at their keys.
    TooSlow(Option<Snapshot>),
}

impl Footprint for FirstTry {
    fn footprint_bytes(&self) -> usize {
        match self {
            FirstTry::Done(replies) => replies.footprint_bytes(),
            FirstTry::TooSlow(snapshot) => snapshot.footprint_bytes(),
        }
    }
}

impl Footprint for Snapshot {
    fn footprint_bytes(&self) -> usize {
        // The job has a copy.
        2 * self.values.iter().flatten().map(|value| value.bytes.len()).sum::<usize>()
    }
}

fn first_try(requests: &[Request], draft: &mut Draft, writes: bool) -> Result<FirstTry, Reply> {
    let before = draft.savepoint();
    match apply_all(requests, draft) {
        Err(Reply::Deferred) => {
            draft.roll_back(before);
            Ok(FirstTry::TooSlow((!writes).then(|| draft.snapshot())))
        }
        outcome => outcome.map(FirstTry::Done),
    }
}

/// Runs `requests` as one atomic step on `keys`, which are sorted and distinct. An error from `precondition`
/// ends it, and is the answer. If they have been tried already, their time runs from `waited_since`.
pub async fn run(
    store: &Store,
    requests: &Arc<[Request]>,
    keys: &[Bytes],
    needs: Needs,
    waited_since: Option<Time>,
    precondition: impl Fn(&Draft) -> Result<(), Reply> + Clone + Send + Sync + 'static,
) -> Result<Vec<Reply>, Reply> {
    let began_at = waited_since.unwrap_or_else(|| store.worker.now());
    let helpers = &store.worker.shared.helpers;
    let job = |snapshot| Job::to_run(requests, keys, &snapshot, store.worker.shared.thread_memory.job_bytes);
    let writes = needs.access == Access::Write && !keys.is_empty();
    let (check, owned) = (precondition.clone(), requests.clone());
    let change = move |draft: &mut Draft| check(draft).and_then(|()| first_try(&owned, draft, writes));
    match store.update_any(needs, keys, waited_since, change).await?? {
        FirstTry::Done(replies) => return Ok(replies),
        FirstTry::TooSlow(Some(snapshot)) => {
            let turn = await_turn(store, began_at).await?;
            let (replies, changes) = run_helper(store, began_at, turn, job(snapshot)?).await?;
            if changes.stamp.is_none() || keys.is_empty() {
                return store.keep(Access::Read, replies);
            }
        }
        FirstTry::TooSlow(None) => {}
    }

    let _turn_of_tag = store.wait(began_at, helpers.tag_queue(&keys[0]).lock(), NO_TURN).await?;
    for _ in 0..ATTEMPTS_MAX {
        // Keys are closed only once a helper is free.
        let turn = Cell::new(Some(await_turn(store, began_at).await?));
        let look = |draft: &mut Draft| precondition(draft).map(|()| draft.snapshot());
        let think = async |snapshot: Result<Snapshot, Reply>| {
            let turn = match turn.take() {
                Some(turn) => turn,
                None => await_turn(store, began_at).await?,
            };
            run_helper(store, began_at, turn, job(snapshot?)?).await
        };
        let write = |draft: &mut Draft, outcome: Result<(Vec<Reply>, Changes), Reply>| {
            let (replies, changes) = outcome?;
            draft.apply_changes(&changes);
            Ok(replies)
        };
        if let Some(answer) = store.update_slowly(keys, began_at, look, think, write).await? {
            return answer;
        }
    }
    Err(OVERTAKEN)
}

pub async fn await_turn(store: &Store, began_at: Time) -> Result<Turn, Reply> {
    store.wait(began_at, store.worker.shared.helpers.turn(), NO_TURN).await
}

/// The error of a script that does not compile, however long it is. Fails if it cannot tell.
pub async fn syntax_error(
    store: &Store,
    script: &Script,
    began_at: Time,
    turn: Turn,
) -> Result<Option<Reply>, Reply> {
    let (mut errors, _) = run_helper(store, began_at, turn, Job::to_compile(script)).await?;
    Ok(errors.pop())
}

async fn run_helper(
    store: &Store,
    began_at: Time,
    turn: Turn,
    job: Job,
) -> Result<(Vec<Reply>, Changes), Reply> {
    let shared = &store.worker.shared;
    shared.meters.slow_scripts.inc();
    let outcome: Outcome = store.wait(began_at, shared.helpers.run(turn, job), NO_TURN).await??;
    outcome.open()
}
