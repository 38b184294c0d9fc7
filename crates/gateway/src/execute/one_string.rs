//! A speed-up for a fold of GETs and SETs of one key. It needs no update, which on a hot key would race with every other server,
//! and would take a guard if it met a deadline that its own step has set.
//!
//! The GETs before the first SET share a get. A SET with no condition decides all that follows it. So from there on, all
//! commands take effect together with one put of the last value.

use bytes::Bytes;
use client::{Condition, Expiry};

use crate::commands::{Request, strings};
use crate::resp::reply::Reply;
use crate::store::{PutCondition, Store};

/// How a fold begins.
pub enum Start {
    Gets(usize),
    /// It stands for all the commands.
    Put(Put),
    /// So many commands need an update.
    Update(usize),
}

pub struct Put {
    value: Bytes,
    expiry: Expiry,
    replies: Vec<Reply>,
}

pub fn start(store: &Store, requests: &[Request]) -> Start {
    let is_plain = |it: &Request| matches!(it.command.name, "get" | "set" | "del");
    let key = requests[0].words.get(1);
    let has_one_key = requests.iter().all(|it| it.only_key() == key && it.words.get(1) == key);
    // Only an update sends keyspace events.
    if !has_one_key || store.worker.shared.mesh.events().are_on() {
        return Start::Update(requests.len());
    }
    let now_ms = store.worker.server().map_or(0, |server| server.latest_ms());
    let gets = requests.iter().take_while(|it| it.command.name == "get").count();
    let plain_from = requests.iter().rposition(|it| !is_plain(it)).map_or(0, |last| last + 1);
    let set_at = (plain_from..requests.len()).find(|&at| blind_set(&requests[at], now_ms).is_some());
    match set_at.and_then(|at| Some((at, as_put(&requests[at..], now_ms)?))) {
        _ if gets == requests.len() => Start::Gets(gets),
        Some((0, put)) => Start::Put(put),
        Some((at, _)) if at == gets => Start::Gets(gets),
        Some((at, Put { expiry: Expiry::After(_), .. })) => Start::Update(at),
        _ => Start::Update(requests.len()),
    }
}

/// A fixed deadline may pass before the put is made, and the commands behind it would have to know.
fn is_ahead(expiry: &Expiry) -> bool {
    matches!(expiry, Expiry::Never | Expiry::After(_))
}

fn blind_set(request: &Request, now_ms: u64) -> Option<Expiry> {
    (request.command.name == "set").then(|| strings::plain_set(&request.words, now_ms))?.filter(is_ahead)
}

/// The first of `requests` is a blind SET. `None` if they leave no value, or if one has options that need an update.
fn as_put(requests: &[Request], now_ms: u64) -> Option<Put> {
    let mut held: Option<(&Bytes, Expiry)> = None;
    let mut replies = Vec::with_capacity(requests.len());
    for request in requests {
        replies.push(match request.command.name {
            "get" => held.map_or(Reply::Nil, |(value, _)| Reply::Bulk(value.clone())),
            "del" => held.take().is_some().into(),
            _ => {
                let (expiry, holds) = match blind_set(request, now_ms) {
                    Some(expiry) => (expiry, true),
                    None => {
                        let (expiry, condition) = strings::conditional_set(&request.words, now_ms)?;
                        (Some(expiry).filter(is_ahead)?, holds(&condition, held.map(|(value, _)| value))?)
                    }
                };
                if holds {
                    held = Some((&request.words[2], expiry));
                }
                if holds { Reply::OK } else { Reply::Nil }
            }
        });
    }
    held.map(|(value, expiry)| Put { value: value.clone(), expiry, replies })
}

fn holds(condition: &PutCondition, value: Option<&Bytes>) -> Option<bool> {
    match condition {
        PutCondition::Is(Condition::Absent) => Some(value.is_none()),
        PutCondition::Is(Condition::Present) => Some(value.is_some()),
        PutCondition::Is(Condition::At(_)) => None,
        PutCondition::Equals(expected) => Some(value == Some(expected)),
    }
}

/// Answers up to `count` GETs of `key`, with about `bytes_max`.
pub async fn gets(store: &Store, key: &[u8], count: usize, bytes_max: usize) -> Result<Vec<Reply>, Reply> {
    let reply = Reply::from(store.find(key).await?.item());
    let fitting = bytes_max.div_ceil(reply.footprint_bytes());
    Ok(vec![reply; count.min(fitting)])
}

impl Put {
    pub async fn make(self, store: &Store, key: &Bytes) -> Result<Vec<Reply>, Reply> {
        store.put(key, self.value, self.expiry).await.map(|()| self.replies)
    }
}
