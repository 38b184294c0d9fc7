//! CLIENT TRACKING and CLIENT CACHING, and which of a connection's commands the [tracker](crate::tracker) hears of.
//!
//! A connection tells its client of stale keys only between turns. So a key whose stamp is noted at the start of a turn is told
//! of after the reply that has its value, however soon it changes.

use std::sync::Arc;

use bytes::Bytes;
use client::ValueKind;
use client::internal::Found;
use futures::{StreamExt, stream};

use super::{Action, Request, hashes};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Protocol, Reply};
use crate::resp::words::lowercase;
use crate::store::session::{Session, Tracking};
use crate::store::{Access, Store, distinct};
use crate::tracker::{Stale, Stamp};

const STAMPS_AT_ONCE: usize = 32;

/// The words after CLIENT TRACKING.
pub fn switch(session: &mut Session, switch: &[u8], options: &[Bytes]) -> Answer {
    let mut asks_for = None;
    for option in options {
        match &lowercase(option)[..] {
            // It may be told of its own writes all the same.
            b"noloop" => {}
            name @ (b"optin" | b"optout") if asks_for.replace(name == b"optin") == Some(name != b"optin") => {
                return Err(Reply::fixed_error("ERR You can't use both OPTIN and OPTOUT"));
            }
            b"optin" | b"optout" => {}
            b"bcast" | b"prefix" | b"redirect" => {
                return Err(Reply::fixed_error(
                    "ERR CLIENT TRACKING has no BCAST, PREFIX or REDIRECT here; use RESP3, and the default mode, OPTIN or OPTOUT",
                ));
            }
            _ => return Err(Reply::SYNTAX),
        }
    }
    match &lowercase(switch)[..] {
        b"off" => session.tracking = None,
        b"on" if session.protocol == Protocol::Resp2 => {
            return Err(Reply::fixed_error("ERR CLIENT TRACKING needs RESP3 here; send HELLO 3 first"));
        }
        b"on" => session.tracking.get_or_insert_default().asks_for = asks_for,
        _ => return Err(Reply::SYNTAX),
    }
    Ok(Reply::OK)
}

pub fn caching(session: &mut Session, answer: &[u8]) -> Answer {
    let Some(tracking) = session.tracking.as_mut().filter(|tracking| tracking.asks_for.is_some()) else {
        return Err(Reply::fixed_error(
            "ERR CLIENT CACHING can be called only when the client is in tracking mode with OPTIN or OPTOUT mode enabled",
        ));
    };
    match (&lowercase(answer)[..], tracking.asks_for) {
        (b"yes", Some(true)) | (b"no", Some(false)) => tracking.is_exception.set(true),
        (b"yes", _) => {
            return Err(Reply::fixed_error(
                "ERR CLIENT CACHING YES is only valid when tracking is enabled in OPTIN mode.",
            ));
        }
        (b"no", _) => {
            return Err(Reply::fixed_error(
                "ERR CLIENT CACHING NO is only valid when tracking is enabled in OPTOUT mode.",
            ));
        }
        _ => return Err(Reply::SYNTAX),
    }
    Ok(Reply::OK)
}

/// Comes as a command is admitted. CLIENT CACHING speaks of the next one, or of all of a transaction.
pub fn mark(tracking: &Tracking, request: &mut Request, is_in_transaction: impl Fn() -> bool) {
    let by_default = tracking.asks_for != Some(true);
    request.is_tracked = request.writes() == Some(false) && by_default != tracking.is_exception.get();
    if tracking.is_exception.get() {
        tracking.is_exception.set(match request.command.action {
            Action::Multi => true,
            Action::Exec | Action::Discard => false,
            _ => request.command.name == "client" || is_in_transaction(),
        });
    }
}

/// Comes before a turn. Each request that it may run comes with the place of the command that would run it.
pub async fn prepare<'a>(session: &mut Session, requests: impl Iterator<Item = (usize, &'a Request)>) {
    let Some(tracking) = &mut session.tracking else { return };
    let (store, tracker) = (&session.store, &session.store.worker.shared.tracker);
    let mut unknown = Vec::new();
    tracking.written.clear();
    for (place, request) in requests {
        unknown
            .extend(request.keys().filter(|key| request.is_tracked && !tracker.join(key, &tracking.stale)));
        let written = request.keys().filter(|_| request.writes() == Some(true));
        tracking.written.extend(written.map(|key| (place, key.clone())));
    }
    note_stamps(store, &distinct(unknown.into_iter()), &tracking.stale).await;
}

async fn note_stamps(store: &Store, keys: &[Bytes], reader: &Arc<Stale>) {
    let mut stamps = stream::iter(keys).map(|key| stamp(store, key)).buffered(STAMPS_AT_ONCE);
    let mut has_failed = false;
    for key in keys {
        let stamp = if has_failed { None } else { stamps.next().await.and_then(Result::ok) };
        has_failed = stamp.is_none();
        match stamp {
            Some(stamp) => store.worker.shared.tracker.begin(key, stamp, reader),
            None => reader.add(key),
        }
    }
}

async fn stamp(store: &Store, key: &Bytes) -> Result<Stamp, Reply> {
    let found = store.find(key).await?;
    let Found::Present(item, _) = &found else { return Ok(Stamp::from(&found)) };
    store.account.refund(item.value.len());
    if item.kind == ValueKind::COLLECTION {
        let owned = key.clone();
        let may_lapse = move |draft: &mut Draft| Reply::from(hashes::count_if_expiring(draft, &owned) > 0);
        if store.update(Access::Read.into(), [key].into_iter(), may_lapse).await? == true.into() {
            return Ok(Stamp::Fleeting);
        }
    }
    Ok(Stamp::from(&found))
}

/// Comes after a turn that has answered so many commands. A client hears of its own writes together with their replies.
pub fn note_writes(session: &mut Session, answered: usize) {
    let Some(tracking) = &mut session.tracking else { return };
    let written = std::mem::take(&mut tracking.written).into_iter().filter(|&(place, _)| place < answered);
    written.for_each(|(_, key)| session.store.worker.shared.tracker.note_write(&key));
}
