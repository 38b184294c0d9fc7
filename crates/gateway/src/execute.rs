//! Turns commands on keys into calls of the [`Server`].

use std::cell::Cell;
use std::collections::HashMap;
use std::rc::Rc;

use bytes::Bytes;
use client::{Error, Increment, Server, Update, Version};
use futures::{StreamExt, stream};

use crate::budget::Account;
use crate::commands::{Action, Keys, Merge, Request, strings};
use crate::reply::{Answer, REPLY_BYTES_MAX, Reply};
use crate::session::Session;

/// How many tags of one MGET, MSET or DEL are in flight at a time.
const TAGS_AT_ONCE: usize = 64;
/// Each command copies its value, and one step may run the updates of 255 connections before any is charged.
const UPDATE_BYTES: usize = 512 << 10;

pub fn distinct<'a>(keys: impl Iterator<Item = &'a Bytes>) -> Vec<Bytes> {
    let mut keys: Vec<Bytes> = keys.cloned().collect();
    keys.sort_unstable();
    keys.dedup();
    keys
}

/// The positions of `keys`, grouped by tag. Both the groups and their members keep their order.
pub fn group_by_tag<'a>(keys: impl Iterator<Item = &'a Bytes>) -> Vec<Vec<usize>> {
    let mut group_of = HashMap::with_capacity(keys.size_hint().0);
    let mut groups: Vec<Vec<usize>> = Vec::new();
    for (position, key) in keys.enumerate() {
        let group = *group_of.entry(client::tag(key)).or_insert(groups.len());
        groups.resize_with(groups.len().max(group + 1), Vec::new);
        groups[group].push(position);
    }
    groups
}

/// Runs a command whose keys share a tag. The commonest have a call of their own, which is cheaper than
/// an update, and which the server can combine with other clients' calls on a hot key.
pub async fn alone(server: &Server, request: Request) -> Answer {
    match (request.command.name, &request.words[..]) {
        ("get", [_, key]) => return Ok(server.get(key).await?.into()),
        ("del" | "unlink", [_, key]) => return Ok(server.delete(key.clone()).await?.into()),
        ("set", words @ [_, key, value, ..]) => {
            if let Some(deadline_ms) = strings::plain_set(words, server.unix_ms()) {
                server.put(key.clone(), value.clone(), deadline_ms).await?;
                return Ok(Reply::OK);
            }
        }
        ("incr" | "decr" | "incrby" | "decrby", words @ [_, key, ..]) => {
            return match server.increment(key.clone(), strings::step(words)?, i64::MIN..=i64::MAX).await? {
                Increment::Done(sum) => Ok(Reply::Integer(sum)),
                Increment::OutOfBounds(_) => Err(strings::OVERFLOW),
                Increment::NotANumber => Err(Reply::NOT_AN_INTEGER),
            };
        }
        _ => {}
    }
    Ok(server.update(distinct(request.keys()), move |update| request.apply(update)).await?)
}

/// Runs commands on one tag in their order, if possible as a single update.
pub async fn folded(session: &Session, mut requests: Vec<Request>) -> Vec<Reply> {
    let server = &session.worker.server;
    if requests.len() > 1 && are_plain(&requests) {
        return Box::pin(gets_and_sets(server, requests)).await;
    }
    let (count, mut replies) = (requests.len(), Vec::with_capacity(requests.len()));
    while requests.len() > 1 {
        let keys = distinct(requests.iter().flat_map(Request::keys));
        let shared: Rc<[Request]> = requests.into();
        let all = shared.clone();
        match server.update(keys, move |update| apply_leading(&all, update)).await {
            Ok(leading) => {
                session.account.charge(leading.iter().map(Reply::footprint_bytes).sum());
                requests = shared[leading.len()..].to_vec();
                replies.extend(leading);
            }
            Err(error @ (Error::Unknown | Error::Unavailable | Error::Busy)) => {
                replies.resize(count, error.into());
                return replies;
            }
            // Nothing was applied, and perhaps only one command is to blame: a full pool still takes a DEL.
            Err(_) => {
                requests = shared.to_vec();
                break;
            }
        }
    }
    for request in requests {
        replies.push(Reply::of(alone(server, request).await));
    }
    replies
}

/// Applies the first command, and more until they have handled `UPDATE_BYTES` of values.
fn apply_leading(requests: &[Request], update: &mut Update) -> Vec<Reply> {
    let (mut replies, mut handled_bytes) = (Vec::with_capacity(requests.len()), 0);
    for request in requests {
        let before = update.value_bytes(&request.words[1]);
        replies.push(request.apply(update));
        handled_bytes += before.max(update.value_bytes(&request.words[1]));
        if handled_bytes >= UPDATE_BYTES {
            break;
        }
    }
    replies
}

fn are_plain(requests: &[Request]) -> bool {
    requests.iter().all(|Request { command, words }| {
        matches!((command.name, words.len()), ("get", 2) | ("set", 3)) && words[1] == requests[0].words[1]
    })
}

/// GETs and bare SETs of one key need no update, which on a hot key would race with every other server. The
/// GETs before the first SET share a get, and the rest take effect together with a put of the last value.
async fn gets_and_sets(server: &Server, requests: Vec<Request>) -> Vec<Reply> {
    let (key, value) = (&requests[0].words[1], |request: &Request| request.words.get(2).cloned());
    let (gets, rest) = requests.split_at(requests.iter().take_while(|it| value(it).is_none()).count());
    let mut replies = Vec::with_capacity(requests.len());
    if !gets.is_empty() {
        replies.resize(gets.len(), server.get(key).await.map_or_else(Reply::from, Reply::from));
    }
    let Some(last) = rest.iter().rev().find_map(value) else { return replies };
    match server.put(key.clone(), last, None).await {
        Ok(()) => {
            let mut held = Reply::Nil;
            replies.extend(rest.iter().map(|request| match value(request) {
                Some(value) => {
                    held = Reply::Bulk(value);
                    Reply::OK
                }
                None => held.clone(),
            }));
        }
        Err(error @ (Error::Unknown | Error::Unavailable | Error::Busy)) => {
            replies.resize(requests.len(), error.into());
        }
        // Nothing was applied, and a full pool still serves reads.
        Err(_) => {
            for request in rest {
                replies.push(Reply::of(alone(server, request.clone()).await));
            }
        }
    }
    replies
}

/// What a read of one key would answer, and the key's witness at that instant.
pub struct Look {
    pub reply: Reply,
    pub witness: Version,
}

pub async fn look(session: &Session, request: &Request) -> Result<Look, Error> {
    let server = &session.worker.server;
    let look = if request.command.name == "get" {
        let found = server.find(&request.words[1]).await?;
        Look { witness: found.witness(), reply: found.item().into() }
    } else {
        let (keys, request) = (vec![request.words[1].clone()], request.clone());
        let read = move |update: &mut Update| Look {
            reply: request.apply(update),
            witness: update.witness(&request.words[1]),
        };
        Box::pin(server.update(keys, read)).await?
    };
    session.account.charge(look.reply.footprint_bytes());
    Ok(look)
}

/// Runs any command on keys. One that may span tags is atomic for each tag, and has no order among them.
pub async fn across_tags(server: &Server, account: &Account, request: Request) -> Answer {
    let Request { command, words } = &request;
    let Action::Keyed { keys: Keys::Every { step, merge: Some(merge) }, writes, .. } = command.action else {
        return alone(server, request).await;
    };
    if step == 2 {
        strings::pairs(words)?;
    }
    if request.keys().any(|key| key.len() > client::KEY_BYTES_MAX) {
        return Err(Reply::fixed_error("ERR a key may have at most 1024 bytes"));
    }
    let groups = group_by_tag(request.keys());
    let failed = Cell::new(false);
    let mut parts = stream::iter(groups.iter().take_while(|_| !failed.get()))
        .map(async |positions| {
            let arguments = positions.iter().flat_map(|position| &words[1 + position * step..][..step]);
            let words = words[..1].iter().chain(arguments).cloned().collect();
            (positions, Reply::of(alone(server, Request { command, words }).await))
        })
        .buffer_unordered(TAGS_AT_ONCE);

    let mut list = vec![Reply::Nil; if merge == Merge::List { words.len() - 1 } else { 0 }];
    let (mut sum, mut reply_bytes) = (0, 0);
    while let Some((positions, reply)) = parts.next().await {
        match reply {
            Reply::Integer(count) => sum += count,
            Reply::Array(values) => {
                let part_bytes = values.iter().map(Reply::footprint_bytes).sum();
                reply_bytes += part_bytes;
                if reply_bytes > REPLY_BYTES_MAX {
                    return Err(Reply::TOO_LARGE);
                }
                account.charge(part_bytes);
                positions.iter().zip(values).for_each(|(&position, value)| list[position] = value);
            }
            Reply::Status(_) => {}
            error if writes && groups.len() > 1 => {
                // The parts in flight must end before the connection's next command begins.
                failed.set(true);
                parts.count().await;
                return Err(error.partly_applied());
            }
            error => return Err(error),
        }
    }
    Ok(match merge {
        Merge::Sum => Reply::Integer(sum),
        Merge::List => Reply::Array(list),
        Merge::Ok => Reply::OK,
    })
}
