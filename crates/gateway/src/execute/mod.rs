//! Turns commands on keys into calls of the [`Store`].

pub(crate) mod blocking;
pub(crate) mod dispatch;
pub(crate) mod functions;
pub(crate) mod get_batch;
pub(crate) mod helper_job;
pub(crate) mod key_search;
pub(crate) mod many_gets;
mod one_string;
pub(crate) mod pipeline;
pub(crate) mod read_batch;
pub(crate) mod script_batch;
pub(crate) mod script_command;
pub(crate) mod slow_lane;
pub(crate) mod transaction;
pub(crate) mod write_batch;

use std::collections::HashMap;

use std::sync::Arc;

use bytes::Bytes;
use client::internal::Sight;
use client::{Error, Increment, ValueKind};
use fabric::Time;

use smallvec::SmallVec;

use self::one_string::Start;
use crate::commands::{Request, needs_of, strings};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply};
use crate::store::{Access, Footprint, Store, distinct};

/// A fold takes no further command into an update that has used this much.
pub const FOLD_BYTES: usize = 512 << 10;

/// The positions of the keys that have one tag.
pub type Group = SmallVec<[usize; 2]>;

/// The positions of `keys`, grouped by tag. Both the groups and their members keep their order.
pub fn group_by_tag<'a>(keys: impl Iterator<Item = &'a Bytes>) -> Vec<Group> {
    let mut group_of = HashMap::with_capacity(keys.size_hint().0);
    let mut groups: Vec<Group> = Vec::with_capacity(keys.size_hint().0);
    for (position, key) in keys.enumerate() {
        let group = *group_of.entry(client::tag(key)).or_insert(groups.len());
        groups.resize_with(groups.len().max(group + 1), Group::new);
        groups[group].push(position);
    }
    groups
}

/// Runs any command on keys, atomically. The commonest have a call of their own, which is cheaper than
/// an update, and which the server can combine with other clients' calls on a hot key.
pub async fn alone(store: &Store, request: &Request) -> Answer {
    match (request.command.name, &request.words[..]) {
        ("get", [_, key]) => return Ok(store.find(key).await?.item().into()),
        ("mget", [_, key]) => {
            let string = store.find(key).await?.item().filter(|item| item.kind == ValueKind::STRING);
            return Ok(Reply::Array(vec![string.into()]));
        }
        // Only an update sends keyspace events.
        _ if store.worker.shared.mesh.events().are_on() => {}
        ("mget", [_, keys @ ..]) => {
            if let Some(reply) = Box::pin(many_gets::run(store, keys)).await? {
                return Ok(reply);
            }
        }
        ("del" | "unlink", [_, key]) => return Ok(store.delete(key).await?.into()),
        (name @ "set", words @ [_, key, value, ..])
        | (name @ ("setex" | "psetex"), words @ [_, key, _, value]) => {
            let plain = if name == "set" { strings::plain_set } else { strings::plain_set_expiring };
            let now_ms = store.worker.server().map(|server| server.latest_ms());
            if let Some(expiry) = now_ms.and_then(|now_ms| plain(words, now_ms)) {
                store.put(key, value.clone(), expiry).await?;
                return Ok(Reply::OK);
            } else if name == "set"
                && let Some((expiry, condition)) = now_ms.and_then(|it| strings::conditional_set(words, it))
                && let Some(has_held) = store.put_if(key, value.clone(), expiry, condition).await?
            {
                return Ok(if has_held { Reply::OK } else { Reply::Nil });
            }
        }
        ("incr" | "decr" | "incrby" | "decrby", words @ [_, key, ..]) => {
            match store.increment(key, strings::step(words)?).await? {
                Increment::Done(sum) => return Ok(Reply::Integer(sum)),
                Increment::OutOfBounds(_) => return Err(Reply::OVERFLOW),
                // It has changed nothing, and an update tells a hash from a string that is no number.
                Increment::NotANumber => {}
            }
        }
        _ => {}
    }
    Box::pin(in_own_update(store, request)).await
}

async fn in_own_update(store: &Store, request: &Request) -> Answer {
    if request.may_use_other_keys() {
        return Box::pin(script(store, request, None)).await;
    }
    let (needs, owned) = (needs_of(std::slice::from_ref(request)), request.clone());
    store.update_any(needs, &distinct(request.keys()), None, move |draft| owned.apply(draft)).await
}

/// If it has been tried already, its time runs from `waited_since`.
pub async fn script(store: &Store, request: &Request, waited_since: Option<Time>) -> Answer {
    let (requests, keys) = (Arc::from([request.clone()]), distinct(request.keys()));
    Ok(slow_lane::run(store, &requests, &keys, needs_of(&requests), waited_since, |_| Ok(()))
        .await?
        .remove(0))
}

/// Runs one or more of the first commands, which are on one tag, in their order and in as few calls as it can. It
/// begins no further call once the replies have `bytes_max`, or have waited for long.
pub async fn folded(store: &Store, requests: &[Request], bytes_max: usize) -> Vec<Reply> {
    let goes_on = |replies: &Vec<Reply>| {
        replies.is_empty()
            || (pipeline::by_tag::tune("ONE", 1) == 0 && replies.footprint_bytes() < bytes_max && !store.is_turn_long() && !store.account.is_evicted())
    };
    let mut replies = Vec::with_capacity(requests.len());
    while requests.len() - replies.len() > 1 && goes_on(&replies) {
        let (rest, began_at) = (&requests[replies.len()..], store.worker.now());
        let (mut tried_count, key) = (rest.len(), &rest[0].words[1]);
        let mut nm = "";//TEMP
        let leading = match if pipeline::by_tag::tune("PLAIN", 1) == 1 || rest.iter().all(|it| it.command.name == "get") { one_string::start(store, rest) } else { Start::Update(rest.len()) } {
            Start::Gets(count) => {nm="gets"; Box::pin(one_string::gets(store, key, count, bytes_max)).await},
            Start::Put(put) => {nm="fput"; Box::pin(put.make(store, key)).await},
            Start::Update(count) => {
                tried_count = count; nm = "update";
                Box::pin(in_one_update(store, &rest[..count])).await
            }
        };
        client::tl(nm, (store.worker.now() - began_at).as_secs_f64() * 1e3); //TEMP
        match leading {
            // The first is a script that is slow, or uses other keys.
            Ok(leading) if leading.is_empty() => {
                replies.push(Reply::of(Box::pin(script(store, &rest[0], Some(began_at))).await))
            }
            Ok(leading) => replies.extend(leading),
            // The pool did not answer, and would not answer the rest either.
            Err(error) if error.is_unavailable_or_unknown() => {
                replies.extend(rest[..tried_count].iter().map(|request| error_of_fold(request, &error)));
                let refusal = if error.is_unknown() { Error::Unavailable.into() } else { error };
                replies.resize(requests.len(), refusal);
            }
            // Nothing was applied, and perhaps only one command is to blame: a full pool still takes a DEL.
            Err(_) => break,
        }
    }
    while let Some(request) = requests.get(replies.len())
        && goes_on(&replies)
    {
        let began_at = store.worker.now(); //TEMP
        replies.push(Reply::of(alone(store, request).await));
        client::tl(if request.command.name == "set" { if request.words[3..].iter().any(|w| &w[..] == b"NX") { "setnx" } else if request.words[3..].iter().any(|w| &w[..] == b"IFEQ") { "cas" } else { "set" } } else { request.command.name }, (store.worker.now() - began_at).as_secs_f64() * 1e3); //TEMP
    }
    replies
}

/// A read changes nothing, whatever became of the writes beside it.
pub fn error_of_fold(request: &Request, error: &Reply) -> Reply {
    let is_certain = request.writes() == Some(false) && *error == Error::Unknown.into();
    if is_certain { Error::Unavailable.into() } else { error.clone() }
}

/// Answers some of the first commands.
async fn in_one_update(store: &Store, requests: &[Request]) -> Result<Vec<Reply>, Reply> {
    let owned: Arc<[Request]> = requests.into();
    let apply_leading = move |draft: &mut Draft| {
        let spent_before = draft.spent_bytes();
        let mut replies = Vec::with_capacity(owned.len());
        for request in owned.iter() {
            match request.apply(draft) {
                Reply::Deferred => break,
                reply => replies.push(reply),
            }
            if draft.spent_bytes() - spent_before >= FOLD_BYTES {
                break;
            }
        }
        replies
    };
    store.update(needs_of(requests), requests.iter().flat_map(Request::keys), apply_leading).await
}

/// The reply to a read of one key, and where it was found.
pub struct Witnessed {
    pub reply: Reply,
    pub sight: Sight,
}

impl Footprint for Witnessed {
    fn footprint_bytes(&self) -> usize {
        self.reply.footprint_bytes()
    }
}

pub async fn read(store: &Store, request: &Request) -> Result<Witnessed, Reply> {
    if request.command.name == "get" {
        let (found, sight) = store.find_and(&request.words[1], client::Server::sight).await?;
        return Ok(Witnessed { sight, reply: found.item().into() });
    }
    let owned = request.clone();
    let read =
        move |draft: &mut Draft| Witnessed { reply: owned.apply(draft), sight: draft.sight(&owned.words[1]) };
    Box::pin(store.update(Access::Read.into(), request.keys(), read)).await
}
