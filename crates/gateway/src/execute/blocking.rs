//! Runs a command again whenever one of its keys may have changed, until it finds something.
//!
//! Each run is an ordinary update, so no element is given twice, whoever is woken. A wake-up is only a hint. Its writer
//! may die before it gives one, or be a program that uses the library, so the first of each line also runs now and then.

use std::time::Duration;

use bytes::Bytes;
use client::UPDATE_KEYS_MAX;
use fabric::Time;

use crate::commands::blocking::Wait;
use crate::commands::{Request, needs_of, rights, settings};
use crate::draft::Draft;
use crate::execute;
use crate::limits::task::until;
use crate::pubsub::waiters::{Cue, Place, Unblock};
use crate::resp::reply::{Answer, Reply};
use crate::store::session::Session;
use crate::store::{Footprint, Store, distinct};
use crate::users::{Context, UNREADABLE};

/// How often an awaited key is read if nobody says that it has changed.
const POLL_PAUSE_MIN: Duration = Duration::from_millis(100);
/// With many blocked clients the pause is this much for each, which bounds a gateway's idle reads.
const POLL_PAUSE_PER_CLIENT: Duration = Duration::from_micros(500);
/// The thread polls its sockets before any sleep ends.
const SOCKET_PAUSE: Duration = Duration::from_millis(1);
/// About what a line takes that has one waiter.
const LINE_BYTES: usize = 2 << 10;

const UNBLOCKED: Reply = Reply::fixed_error("UNBLOCKED client unblocked via CLIENT UNBLOCK");

/// What ends a pause between two runs.
enum Event {
    Cue(Cue),
    TimedOut,
    /// The client has left or been killed, or has missed a message.
    Parting,
    Stopping,
    /// Those of its user may have changed.
    Rights,
    Evicted,
}

struct Outcome {
    reply: Reply,
    pinned: Option<Vec<Bytes>>,
}

impl Footprint for Outcome {
    fn footprint_bytes(&self) -> usize {
        // What a turn is charged stays until its end, and this one may have any number of runs.
        if is_nil(&self.reply) { 0 } else { self.reply.footprint_bytes() }
    }
}

fn is_nil(reply: &Reply) -> bool {
    matches!(reply, Reply::Nil | Reply::NilArray)
}

pub async fn run(session: &mut Session, mut request: Request, wait: Wait) -> Answer {
    let (store, worker) = (&session.store, session.store.worker.clone());
    let keys = distinct(request.words[wait.keys.clone()].iter());
    if !(1..=UPDATE_KEYS_MAX).contains(&keys.len()) {
        return execute::alone(store, &request).await;
    }
    store.charge(keys.len() * LINE_BYTES)?;
    let deadline = if wait.timeout.is_zero() { Time::MAX } else { worker.now().saturating_add(wait.timeout) };
    let mut place = worker.shared.mesh.waiters.join(session.client().id, &keys, wait.line.clone());
    let mut has_run = false;
    loop {
        match pause(session, &keys, &mut place, deadline, has_run).await {
            Event::Parting => {
                drop(place);
                session.quitting = true;
                return Ok(Reply::Several(Vec::new()));
            }
            Event::Stopping => return Err(Reply::STOPPING),
            Event::Evicted => return Err(Reply::NO_MEMORY),
            Event::Cue(Cue::End(Unblock::Error)) => return Err(UNBLOCKED),
            Event::TimedOut | Event::Cue(Cue::End(_)) if has_run => return Ok(Reply::NilArray),
            Event::TimedOut | Event::Cue(_) | Event::Rights => {}
        }
        if session.login.is_some() {
            Box::pin(follow_rights(session)).await?;
            if session.client().is_killed() {
                return Ok(Reply::Several(Vec::new()));
            }
            rights::check(session, &mut request, session.database(), || Context::Alone)?;
        }
        if session.store.doubts_events() {
            Box::pin(session.store.learn_events()).await;
        }
        match run_once(&session.store, &request, &wait, !has_run).await {
            Ok(Outcome { reply, pinned }) if is_nil(&reply) => {
                request.words = pinned.unwrap_or(request.words);
                has_run = true;
                place.block();
            }
            Ok(Outcome { reply, .. }) => {
                if keys.len() == 1 && !reply.is_error() {
                    place.settle();
                }
                return Ok(reply);
            }
            // It has taken nothing, and was right to wait when it last saw its keys.
            Err(error) if has_run && error.is_unavailable() => place.step_aside(),
            Err(error) => return Err(error),
        }
    }
}

/// A command may have been blocked for long, so its user's rights are checked before each run.
async fn follow_rights(session: &mut Session) -> Result<(), Reply> {
    if !session.are_rights_fresh() {
        settings::read_anew(&session.store, &session.shared().users.roll, UNREADABLE).await?;
    }
    session.follow_rights();
    Ok(())
}

/// Waits for a reason to run the command, or to end it. The time that this takes holds nothing up.
async fn pause(
    session: &Session,
    keys: &[Bytes],
    place: &mut Place<'_>,
    deadline: Time,
    has_run: bool,
) -> Event {
    let store @ Store { worker, task, account, caller, .. } = &session.store;
    // One that is overdue is refused, and must not wait until that is forgotten.
    if !has_run && let Some(cue) = place.take_cue().or(store.is_overdue().then_some(Cue::Run)) {
        return Event::Cue(cue);
    }
    let has_gap = || session.mailbox().is_some_and(|mailbox| mailbox.check().is_err());
    let is_parting = || caller.wait().has_closed() || session.client().is_killed() || has_gap();
    let began_at = worker.now();
    task.is_blocked.set(true);
    // A close that came during the last run is seen before the next.
    tokio::task::yield_now().await;
    let event = loop {
        worker.shared.mesh.await_keys(keys);
        let poll_pause =
            POLL_PAUSE_MIN.max(POLL_PAUSE_PER_CLIENT * worker.shared.mesh.waiters.blocked_count() as u32);
        let Some(time_left) = deadline.checked_sub(worker.now()).filter(|left| !left.is_zero()) else {
            break Event::TimedOut;
        };
        tokio::select! {
            biased;
            () = until(is_parting) => break Event::Parting,
            () = until(|| worker.shared.is_stopping()) => break Event::Stopping,
            () = account.eviction() => break Event::Evicted,
            () = until(|| session.have_rights_changed()) => break Event::Rights,
            cue = place.cue() => break Event::Cue(cue),
            () = worker.host.sleep(time_left.min(poll_pause)) => place.suspect_change(),
        }
    };
    // This notices a pause of the whole thread, in which the client may have left.
    worker.now();
    if worker.has_resumed_after(began_at) {
        worker.host.sleep(SOCKET_PAUSE).await;
    }
    let now = worker.now();
    task.is_blocked.set(false);
    task.unblocked_at.set(now);
    store.begin_turn(now, Duration::ZERO, None);
    if is_parting() { Event::Parting } else { event }
}

async fn run_once(store: &Store, request: &Request, wait: &Wait, is_first: bool) -> Result<Outcome, Reply> {
    let (owned, awaited, &Wait { is_ready, pin, .. }) = (request.clone(), wait.keys.clone(), wait);
    let change = move |draft: &mut Draft| {
        let runs = is_first || owned.words[awaited.clone()].iter().any(|key| is_ready(draft, key));
        let reply = if runs { owned.apply(draft) } else { Reply::NilArray };
        if is_nil(&reply) && !is_first {
            // A change, such as of the time at which a consumer was last seen, would wake it again.
            draft.discard_changes();
        }
        let pinned = pin.filter(|_| is_first && is_nil(&reply)).map(|pin| {
            let mut words = owned.words.clone();
            pin(draft, &mut words);
            words
        });
        Outcome { reply, pinned }
    };
    store.update(needs_of(std::slice::from_ref(request)), request.keys(), change).await
}
