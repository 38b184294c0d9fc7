//! Runs commands as one atomic step, even if their scripts need more than a serving thread can spare.
//!
//! It tries them in an update first. If a script is too slow for that, a [helper process](crate::helpers) runs the
//! commands on a snapshot. If they may write, a transaction keeps their keys closed from the snapshot to the write. So they
//! take effect at the time that they were told, and lose no race. A call that will wait no longer aborts that
//! transaction, and they begin again. Commands that only read go that way too, once they are seen to call `TIME`, for
//! another script may have been told the snapshot's.
//!
//! A gateway's slow scripts on one tag take turns, so that they do not wait for each other with a helper in hand.
//!
//! A try in either lane may find that it [lacks keys](Draft::guessing). It has then changed nothing, and the next names those too.

use std::cell::Cell;
use std::sync::Arc;

use bytes::Bytes;
use client::ValueKind;
use client::internal::{Collection, READ_BYTES_MAX, READS_TOO_MUCH};
use fabric::Time;
use tree::NodeId;

use crate::commands::{Request, apply_all};
use crate::draft::{Draft, Lacking, News, Snapshot, Value};
use crate::execute::helper_job::{Job, Outcome, Question, Ran};
use crate::execute::key_search::{KeySearch, Tried};
use crate::helpers::Turn;
use crate::lua::script_cache::Script;
use crate::pubsub::message::Audience;
use crate::resp::reply::Reply;
use crate::resp::words::footprint_bytes;
use crate::store::{Access, Footprint, Needs, Store, Unsent};

const ATTEMPTS_MAX: usize = 16;
/// How often commands may turn out to lack keys. A script whose keys lead to each other does so once for each.
const MISSES_MAX: usize = 256;

const ENDLESS_SEARCH: Reply = Reply::limit(
    "the script has asked for new keys in each of 256 runs; nothing was changed, give it its keys in KEYS",
);
const NO_TURN: Reply =
    Reply::unavailable("this gateway has too many slow scripts at once; nothing was changed, try again");
const OVERTAKEN: Reply =
    Reply::unavailable("other commands would not wait for a slow script; nothing was changed, try again");

enum FirstTry {
    Done(Vec<Reply>),
    Lacking(Lacking),
    /// Commands that only read seldom need another look at their keys.
    TooSlow(Option<Snapshot>),
}

impl Footprint for FirstTry {
    fn footprint_bytes(&self) -> usize {
        match self {
            FirstTry::Done(replies) => replies.footprint_bytes(),
            FirstTry::Lacking(Lacking(keys)) => footprint_bytes(keys),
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
    match draft.guessing(|draft| apply_all(requests, draft)) {
        Err(lacking) => Ok(FirstTry::Lacking(lacking)),
        Ok(Err(Reply::Deferred)) => {
            draft.roll_back(before);
            Ok(FirstTry::TooSlow((!writes).then(|| draft.snapshot())))
        }
        Ok(outcome) => outcome.map(FirstTry::Done),
    }
}

/// Runs `requests` as one atomic step on `keys`, which are sorted and distinct, and on any others that their scripts use.
/// An error from `precondition` ends it, and is the answer. If they have been tried already, their time runs from `waited_since`.
pub async fn run(
    store: &Store,
    requests: &Arc<[Request]>,
    keys: &[Bytes],
    needs: Needs,
    waited_since: Option<Time>,
    precondition: impl Fn(&mut Draft) -> Result<(), Reply> + Clone + Send + Sync + 'static,
) -> Result<Vec<Reply>, Reply> {
    let began_at = waited_since.unwrap_or_else(|| store.worker.now());
    let mut search = KeySearch::new(store, keys);
    while search.misses < MISSES_MAX {
        let waited_since = if search.misses == 0 { waited_since } else { Some(began_at) };
        match try_on(store, requests, &search.keys, needs, waited_since, precondition.clone()).await? {
            Ok(replies) => return Ok(replies),
            Err(lacking) => Box::pin(search.add(requests, lacking)).await,
        }
    }
    Err(ENDLESS_SEARCH)
}

async fn try_on(
    store: &Store,
    requests: &Arc<[Request]>,
    keys: &[Bytes],
    needs: Needs,
    waited_since: Option<Time>,
    precondition: impl Fn(&mut Draft) -> Result<(), Reply> + Clone + Send + Sync + 'static,
) -> Result<Tried, Reply> {
    let began_at = waited_since.unwrap_or_else(|| store.worker.now());
    let writes = needs.access == Access::Write && !keys.is_empty();
    let (check, owned) = (precondition.clone(), requests.clone());
    let change = move |draft: &mut Draft| check(draft).and_then(|()| first_try(&owned, draft, writes));
    match store.update_any(needs, keys, waited_since, change).await?? {
        FirstTry::Done(replies) => Ok(Ok(replies)),
        FirstTry::Lacking(lacking) => Ok(Err(lacking)),
        FirstTry::TooSlow(snapshot) => {
            Box::pin(try_slowly(store, requests, keys, began_at, snapshot, precondition)).await
        }
    }
}

/// Commands that only read bring a `snapshot`.
async fn try_slowly(
    store: &Store,
    requests: &[Request],
    keys: &[Bytes],
    began_at: Time,
    snapshot: Option<Snapshot>,
    precondition: impl Fn(&mut Draft) -> Result<(), Reply>,
) -> Result<Tried, Reply> {
    let helpers = &store.worker.shared.helpers;
    if let Some(snapshot) = snapshot {
        let turn = await_turn(store, began_at).await?;
        match run_helper(store, began_at, turn, requests, keys, snapshot).await {
            // A collection keeps its nodes while its key is closed.
            Err(error) if error == OVERTAKEN => {}
            // Another script may have been told the same time.
            Ok(Ok((_, changes))) if changes.stamp.is_some() && !keys.is_empty() => {}
            Ok(Ok((replies, changes))) => {
                let done = store.keep(Access::Read, (replies, News::from(changes.messages)))?;
                return store.announce(Access::Read, done).await.map(Ok);
            }
            outcome => return store.keep(Access::Read, outcome?.map(|(replies, _)| replies)),
        }
    }

    let _turn_of_tag = store.wait(began_at, helpers.tag_queue(&keys[0]).lock(), NO_TURN).await?;
    let unsent = Unsent::of_slow_update();
    for _ in 0..ATTEMPTS_MAX {
        // Keys are closed only once a helper is free.
        let turn = Cell::new(Some(await_turn(store, began_at).await?));
        let look = |draft: &mut Draft| precondition(draft).map(|()| draft.snapshot());
        let think = async |snapshot: Result<Snapshot, Reply>| {
            let turn = match turn.take() {
                Some(turn) => turn,
                None => await_turn(store, began_at).await?,
            };
            run_helper(store, began_at, turn, requests, keys, snapshot?).await
        };
        let write = |draft: &mut Draft, outcome: Result<Ran, Reply>| {
            Ok(outcome?.map(|(replies, changes)| {
                draft.apply_changes(&changes);
                replies
            }))
        };
        if let Some(answer) = store.update_slowly(keys, began_at, &unsent, look, think, write).await?
            && answer.as_ref().err() != Some(&OVERTAKEN)
        {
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
    let ran = run_job(store, began_at, turn, Job::to_compile(script), async |_| Err(OVERTAKEN)).await?;
    Ok(ran.ok().and_then(|(mut errors, _)| errors.pop()))
}

/// It fails as [`OVERTAKEN`] if a node of the snapshot has been freed.
async fn run_helper(
    store: &Store,
    began_at: Time,
    turn: Turn,
    requests: &[Request],
    keys: &[Bytes],
    snapshot: Snapshot,
) -> Result<Ran, Reply> {
    let shared = &store.worker.shared;
    let job = Job::to_run(requests, keys, &snapshot, shared.thread_memory.job_bytes, shared.mesh.events())?;
    let decode = |(key, value): (&Bytes, Option<Value>)| {
        let value = value.filter(|value| value.kind == ValueKind::COLLECTION)?;
        Some((key.clone(), Collection::decode(&value.bytes).ok()?))
    };
    let collections = Vec::from_iter(keys.iter().zip(snapshot.values).filter_map(decode));
    let sent_bytes = Cell::new(0);
    let answer = async |question: &[u8]| {
        let id = match postcard::from_bytes(question).map_err(|_| OVERTAKEN)? {
            Question::Node(id) => id,
            Question::Audience(message) => return Ok(shared.mesh.count(&message).to_le_bytes().into()),
        };
        let id = NodeId::from_bytes(id.try_into().map_err(|_| OVERTAKEN)?);
        let server = store.worker.server().expect("it has read the collections");
        let node = server.node_of(&collections, id).await?.ok_or(OVERTAKEN)?;
        sent_bytes.update(|bytes| bytes + node.memory());
        if sent_bytes.get() > READ_BYTES_MAX { Err(READS_TOO_MUCH.into()) } else { Ok(node.encode()) }
    };
    run_job(store, began_at, turn, job, answer).await
}

/// The helper's questions get an `answer`.
async fn run_job(
    store: &Store,
    began_at: Time,
    turn: Turn,
    job: Job,
    answer: impl AsyncFn(&[u8]) -> Result<Vec<u8>, Reply>,
) -> Result<Ran, Reply> {
    let shared = &store.worker.shared;
    shared.meters.slow_scripts.inc();
    let outcome: Outcome =
        store.wait(began_at, Box::pin(shared.helpers.run(turn, job, answer)), NO_TURN).await??;
    outcome.open()
}
