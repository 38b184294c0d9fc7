//! Turns commands on keys into calls of the [`Store`].

use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use client::{Increment, ValueKind, Version};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use smallvec::SmallVec;

use crate::commands::{Action, Keys, Merge, Request, access_of, strings};
use crate::draft::Draft;
use crate::reply::{Answer, REPLY_BYTES_MAX, Reply};
use crate::slow_lane;
use crate::store::{Access, Footprint, Store, distinct};

/// One MGET, MSET or DEL starts no further tag while this many of its keys are in flight.
const KEYS_AT_ONCE: usize = 64;
/// The same for all of a thread's busy connections together, so that they cannot use up the server's calls.
const THREAD_KEYS_AT_ONCE: usize = 2048;
/// A fold takes no further command into an update that has used this much.
const FOLD_BYTES: usize = 512 << 10;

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

/// Runs a command whose keys share a tag. The commonest have a call of their own, which is cheaper than
/// an update, and which the server can combine with other clients' calls on a hot key.
async fn alone(store: &Store, request: &Request) -> Answer {
    match (request.command.name, &request.words[..]) {
        ("get", [_, key]) => return Ok(store.find(key).await?.item().into()),
        ("mget", [_, key]) => {
            let string = store.find(key).await?.item().filter(|item| item.kind == ValueKind::STRING);
            return Ok(Reply::Array(vec![string.into()]));
        }
        ("del" | "unlink", [_, key]) => return Ok(store.delete(key).await?.into()),
        ("set", words @ [_, key, value, ..]) => {
            if let Some(server) = store.worker.server.get()
                && let Some(deadline_ms) = strings::plain_set(words, server.unix_ms())
            {
                store.put(key, value.clone(), deadline_ms).await?;
                return Ok(Reply::OK);
            }
        }
        ("incr" | "decr" | "incrby" | "decrby", words @ [_, key, ..]) => {
            match store.increment(key, strings::step(words)?).await? {
                Increment::Done(sum) => return Ok(Reply::Integer(sum)),
                Increment::OutOfBounds(_) => return Err(strings::OVERFLOW),
                // It has changed nothing, and an update tells a hash from a string that is no number.
                Increment::NotANumber => {}
            }
        }
        _ => {}
    }
    Box::pin(in_own_update(store, request)).await
}

async fn in_own_update(store: &Store, request: &Request) -> Answer {
    let requests = std::slice::from_ref(request);
    let keys = distinct(request.keys());
    let owned = request.clone();
    match store.update_any(access_of(requests), &keys, move |draft| owned.apply(draft)).await? {
        Reply::Deferred => {
            Ok(Box::pin(slow_lane::run(store, &requests.into(), &keys, |_| Ok(()))).await?.remove(0))
        }
        reply => Ok(reply),
    }
}

/// Runs commands on one tag in their order, in as few calls as it can.
pub async fn folded(store: &Store, requests: Vec<Request>) -> Vec<Reply> {
    let mut replies = Vec::with_capacity(requests.len());
    while requests.len() - replies.len() > 1 {
        let rest = &requests[replies.len()..];
        let leading = if are_gets_and_sets(rest) {
            Box::pin(gets_and_sets(store, rest)).await
        } else {
            Box::pin(in_one_update(store, rest)).await
        };
        match leading {
            // The first is a script for the slow lane.
            Ok(leading) if leading.is_empty() => replies.push(Reply::of(alone(store, &rest[0]).await)),
            Ok(leading) => replies.extend(leading),
            // The pool did not answer, and would not answer the rest either.
            Err(error) if error.is_unavailable_or_unknown() => replies.resize(requests.len(), error),
            // Nothing was applied, and perhaps only one command is to blame: a full pool still takes a DEL.
            Err(_) => break,
        }
    }
    for request in &requests[replies.len()..] {
        replies.push(Reply::of(alone(store, request).await));
    }
    replies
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
    store.update(access_of(requests), requests.iter().flat_map(Request::keys), apply_leading).await
}

fn are_gets_and_sets(requests: &[Request]) -> bool {
    requests.iter().all(|Request { command, words }| {
        matches!((command.name, words.len()), ("get", 2) | ("set", 3)) && words[1] == requests[0].words[1]
    })
}

/// Answers one or more of the first commands, which are GETs and bare SETs of one key. Those need no update,
/// which on a hot key would race with every other server. The GETs before the first SET share a get. From that
/// SET on, all take effect together with a put of the last value.
async fn gets_and_sets(store: &Store, requests: &[Request]) -> Result<Vec<Reply>, Reply> {
    let key = &requests[0].words[1];
    let value_set_by = |request: &Request| request.words.get(2).cloned();
    let leading_gets = requests.iter().take_while(|request| value_set_by(request).is_none()).count();
    if leading_gets > 0 {
        return Ok(vec![store.find(key).await?.item().into(); leading_gets]);
    }
    let last_value = requests.iter().rev().find_map(value_set_by).expect("the first is a SET");
    store.put(key, last_value, None).await?;
    let mut current = Reply::Nil;
    let reply_to = |request| match value_set_by(request) {
        Some(value) => {
            current = Reply::Bulk(value);
            Reply::OK
        }
        None => current.clone(),
    };
    Ok(requests.iter().map(reply_to).collect())
}

/// The reply to a read of one key, and the key's witness at that instant.
pub struct Witnessed {
    pub reply: Reply,
    pub witness: Version,
}

impl Footprint for Witnessed {
    fn footprint_bytes(&self) -> usize {
        self.reply.footprint_bytes()
    }
}

pub async fn read(store: &Store, request: &Request) -> Result<Witnessed, Reply> {
    if request.command.name == "get" {
        let found = store.find(&request.words[1]).await?;
        return Ok(Witnessed { witness: found.witness(), reply: found.item().into() });
    }
    let owned = request.clone();
    let read = move |draft: &mut Draft| Witnessed {
        reply: owned.apply(draft),
        witness: draft.witness(&owned.words[1]),
    };
    Box::pin(store.update(Access::Read, request.keys(), read)).await
}

/// Runs any command on keys. One that may span tags is atomic for each tag, and has no order among them.
pub async fn across_tags(store: &Store, request: Request) -> Answer {
    let Request { command, words } = &request;
    let Action::Keyed { keys: Keys::Every { step, merge: Some(merge) }, writes, .. } = command.action else {
        return alone(store, &request).await;
    };
    if step == 2 {
        strings::pairs(words)?;
    }
    if request.keys().any(|key| key.len() > client::KEY_BYTES_MAX) {
        return Err(Reply::fixed_error("ERR a key may have at most 1024 bytes"));
    }
    if writes {
        store.check_writable().await?;
    }
    store.charge(request.keys().count() * (size_of::<Group>() + size_of::<Reply>()))?;
    let groups = group_by_tag(request.keys());
    let run_part = async |group: usize| {
        let arguments = groups[group].iter().flat_map(|position| &words[1 + position * step..][..step]);
        let words = words[..1].iter().chain(arguments).cloned().collect();
        (group, Reply::of(alone(store, &Request { command, words }).await))
    };

    let mut list = vec![Reply::Nil; if merge == Merge::List { words.len() - 1 } else { 0 }];
    let mut list_bytes = 0;
    let mut sum = 0;
    let mut unstarted = 0..groups.len();
    let mut in_flight = FuturesUnordered::new();
    let mut keys_in_flight = 0;
    loop {
        let share = THREAD_KEYS_AT_ONCE / Rc::strong_count(&store.worker.busy);
        while keys_in_flight < share.clamp(1, KEYS_AT_ONCE)
            && !unstarted.is_empty()
            && (in_flight.is_empty() || store.account.take_spare_calls(1) == 1)
            && let Some(group) = unstarted.next()
        {
            keys_in_flight += groups[group].len();
            in_flight.push(run_part(group));
        }
        let Some((group, reply)) = in_flight.next().await else { break };
        keys_in_flight -= groups[group].len();
        if !in_flight.is_empty() {
            store.account.return_spare_calls(1);
        }
        match reply {
            Reply::Integer(count) => sum += count,
            Reply::Array(values) => {
                list_bytes += values.footprint_bytes();
                if list_bytes > REPLY_BYTES_MAX {
                    return Err(Reply::TOO_LARGE);
                }
                groups[group].iter().zip(values).for_each(|(&position, value)| list[position] = value);
            }
            Reply::Status(_) => {}
            error if writes && groups.len() > 1 => {
                // The parts in flight must end before the connection's next command begins.
                in_flight.count().await;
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
