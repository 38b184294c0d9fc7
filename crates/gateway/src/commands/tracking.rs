//! CLIENT TRACKING and CLIENT CACHING, and which of a connection's commands the [tracker](crate::tracker) hears of.
//!
//! Each command leaves a [`Trail`]. The stamps of its keys are noted there before it reads them, also of those that a script
//! turns out to use. Once its reply is in the output, the trail says which keys to confirm, and which it may have written.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use client::ValueKind;
use client::internal::Found;
use futures::{StreamExt, stream};

use super::{Action, Request, hashes};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Protocol, Reply};
use crate::resp::words::{lowercase, option_name};
use crate::store::session::{Session, Tracking};
use crate::store::{Access, Store};
use crate::tracker::{Stamp, Trail};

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
        (b"yes", Some(true)) | (b"no", Some(false)) => tracking.wish.set(tracking.asks_for),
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

/// Comes for every command, also for one that has been rejected. CLIENT CACHING speaks of the next, or of all of a transaction.
pub fn mark(tracking: &Tracking, request: Option<&mut Request>, is_in_transaction: impl Fn() -> bool) {
    let wish = tracking.wish.take();
    let Some(request) = request else { return };
    let lasts = |&tracks: &bool| match request.command.action {
        Action::Multi => true,
        Action::Exec | Action::Discard => false,
        // Servers differ in whether another CLIENT ends it. To track too much is harmless.
        _ => (tracks && request.command.name == "client") || is_in_transaction(),
    };
    tracking.wish.set(wish.filter(lasts));
    let Some(writes) = request.writes() else { return };
    let is_write = writes && !may_only_read(request);
    request.trail = Some(Arc::new(Trail {
        reader: tracking.stale.clone(),
        is_tracked: !is_write && wish.unwrap_or(tracking.asks_for != Some(true)),
        may_have_written: is_write.into(),
        keys: Mutex::default(),
    }));
}

/// For a command that can write: whether these words ask only for an answer, or only its run will tell.
fn may_only_read(request: &Request) -> bool {
    let words = &request.words;
    match request.command.name {
        "sort" | "georadius" | "georadiusbymember" => request.only_key().is_some(),
        "bitfield" => !words[2..].iter().any(|word| matches!(&option_name(word)[..], b"set" | b"incrby")),
        "getex" => words.len() == 2,
        "hgetex" => &option_name(&words[2])[..] == b"fields",
        _ => request.is_script(),
    }
}

/// Runs a script that can write, and notes in its trail whether it may have. One that is deferred goes on out of sight.
pub fn observe(trail: Option<&Trail>, draft: &mut Draft, run: impl FnOnce(&mut Draft) -> Answer) -> Answer {
    let Some(trail) = trail else { return run(draft) };
    let before = draft.savepoint();
    let answer = run(draft);
    trail
        .may_have_written
        .fetch_or(draft.has_written_since(&before) || answer == Err(Reply::Deferred), Relaxed);
    answer
}

/// Runs a command that may use keys which it does not name. A neighbour or a watch may have named them, so that no search has
/// found them. They then have no stamp, and are told of with the reply.
pub fn follow_keys(trail: &Trail, draft: &mut Draft, run: impl FnOnce(&mut Draft) -> Reply) -> Reply {
    let (reply, keys) = draft.noting_keys(run);
    let mut known = trail.keys();
    keys.into_iter().for_each(|key| _ = known.entry(key).or_default());
    reply
}

/// Comes before a turn. Each request that it may run comes with the place of the command that would run it. The command at
/// some places `has_run` already, and keeps the stamps from before that.
pub async fn prepare<'a>(
    session: &mut Session,
    requests: impl Iterator<Item = (usize, &'a Request)>,
    has_run: impl Fn(usize) -> bool,
) {
    let Some(tracking) = &mut session.tracking else { return };
    tracking.trails.retain(|&(place, _)| has_run(place));
    let mut uses = Vec::new();
    for (place, request) in requests {
        let Some(trail) = &request.trail else { continue };
        tracking.trails.push((place, trail.clone()));
        uses.extend(request.keys().map(|key| (&**trail, key)));
    }
    note_uses(&session.store, &uses).await;
}

/// Comes before some of `requests` use `keys` that they have not named. Those that are answered are so together, and one trail
/// takes the keys for all. It cannot know what the others write.
pub async fn prepare_for_others(store: &Store, requests: &[Request], keys: &[Bytes]) {
    let searchers = || requests.iter().filter(|it| it.trail.is_some() && it.may_use_other_keys());
    let trails = || searchers().filter_map(|request| request.trail.as_deref());
    let Some(trail) = trails().find(|trail| trail.is_tracked).or(trails().next()) else { return };
    if searchers().nth(1).is_some() && searchers().any(|request| request.writes() == Some(true)) {
        trail.may_have_written.store(true, Relaxed);
    }
    Box::pin(note_uses(store, &Vec::from_iter(keys.iter().map(|key| (trail, key))))).await;
}

async fn note_uses(store: &Store, uses: &[(&Trail, &Bytes)]) {
    let (Some((Trail { reader, .. }, _)), tracker) = (uses.first(), &store.worker.shared.tracker) else {
        return;
    };
    let tracked = uses.iter().filter(|(trail, _)| trail.is_tracked);
    let mut stamps = BTreeMap::from_iter(tracked.map(|&(_, key)| (key, tracker.join(key, reader))));
    let unknown = Vec::from_iter(stamps.iter().filter(|(_, stamp)| stamp.is_none()).map(|(&key, _)| key));
    let mut reads = stream::iter(&unknown).map(|key| stamp(store, key)).buffered(STAMPS_AT_ONCE);
    for &key in &unknown {
        // Each further read might wait as long as one that has failed.
        let Some(Ok(stamp)) = reads.next().await else { break };
        stamps.insert(key, tracker.begin(key, stamp, reader));
    }
    for &(trail, key) in uses {
        trail.keys().insert(key.clone(), stamps.get(key).copied().flatten());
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

/// Comes once so many more replies are in the output. A client hears of its own writes together with their replies.
pub fn note_replies(session: &mut Session, count: usize) {
    let (Some(tracking), tracker) = (&mut session.tracking, &session.store.worker.shared.tracker) else {
        return;
    };
    for (_, trail) in tracking.trails.extract_if(.., |(place, _)| *place < count) {
        for (key, &stamp) in trail.keys().iter() {
            if trail.may_have_written.load(Relaxed) {
                tracker.note_write(key);
            }
            if trail.is_tracked {
                tracker.confirm(key, stamp, &trail.reader);
            }
        }
    }
    tracking.trails.iter_mut().for_each(|(place, _)| *place -= count);
}
