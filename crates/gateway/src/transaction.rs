//! WATCH, MULTI and EXEC. A transaction is one update of one tag, so it applies whole or not at all, and
//! no lock is held while the client thinks.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use client::{Error, Server, TAG_KEYS_MAX, Update, Version};

use crate::commands::{Action, Request};
use crate::execute::distinct;
use crate::reply::{Answer, REPLY_BYTES_MAX, Reply};
use crate::request::{REQUEST_BYTES_MAX, footprint_bytes};
use crate::session::Session;

/// They all run without a pause, on a thread that other clients share.
const COMMANDS_MAX: usize = 1024;

#[derive(Default)]
pub struct Transaction {
    watches: Watches,
    /// Present between MULTI and EXEC.
    queue: Option<Queue>,
}

#[derive(Default)]
struct Watches {
    witnesses: BTreeMap<Bytes, Version>,
    held_bytes: usize,
    /// What EXEC answers because a WATCH failed. A pipelining client has sent EXEC before it learns of that.
    verdict: Option<Reply>,
}

#[derive(Default)]
struct Queue {
    requests: Vec<Request>,
    held_bytes: usize,
    spoiled: bool,
}

impl Transaction {
    pub fn is_open(&self) -> bool {
        self.queue.is_some()
    }

    pub fn held_bytes(&self) -> usize {
        self.watches.held_bytes + self.queue.as_ref().map_or(0, |queue| queue.held_bytes)
    }

    pub fn begin(&mut self) -> Answer {
        if self.is_open() {
            return Err(Reply::fixed_error("ERR MULTI calls can not be nested"));
        }
        self.queue = Some(Queue::default());
        Ok(Reply::OK)
    }

    pub fn discard(&mut self) -> Answer {
        self.queue.take().ok_or(Reply::fixed_error("ERR DISCARD without MULTI"))?;
        self.unwatch();
        Ok(Reply::OK)
    }

    /// Makes an open transaction's EXEC fail, because one of its commands was refused with `error`.
    pub fn spoil(&mut self, error: Reply) -> Reply {
        if let Some(queue) = &mut self.queue {
            *queue = Queue { spoiled: true, ..Queue::default() };
        }
        error
    }

    pub fn enqueue(&mut self, request: Request) -> Answer {
        let queue = self.queue.as_mut().expect("a transaction is open");
        queue.held_bytes += footprint_bytes(&request.words);
        if let Action::Keyspace(_) = request.command.action {
            return Err(self.spoil(Reply::fixed_error("ERR Command not allowed inside a transaction")));
        } else if queue.requests.len() == COMMANDS_MAX || queue.held_bytes > REQUEST_BYTES_MAX {
            return Err(
                self.spoil(Reply::fixed_error("ERR a transaction holds at most 1024 commands and 16 MiB"))
            );
        }
        queue.requests.push(request);
        Ok(Reply::Status("QUEUED"))
    }

    pub fn unwatch(&mut self) {
        self.watches = Watches::default();
    }

    pub async fn watch(&mut self, server: &Server, keys: &[Bytes]) -> Answer {
        if self.is_open() {
            return Err(Reply::fixed_error("ERR WATCH inside MULTI is not allowed"));
        }
        let watches = &mut self.watches;
        let keys = distinct(keys.iter().filter(|&key| !watches.witnesses.contains_key(key)));
        let Some(first) = watches.witnesses.keys().chain(&keys).next() else { return Ok(Reply::OK) };
        if keys.iter().any(|key| client::tag(key) != client::tag(first)) {
            // Refusing at EXEC, and not here, leaves nothing behind on a pooled connection.
            watches.verdict = Some(Error::CrossTag.into());
        } else if watches.witnesses.len() + keys.len() > TAG_KEYS_MAX {
            watches.verdict = Some(Reply::fixed_error("ERR at most 256 keys can be watched"));
        } else if !keys.is_empty() {
            let named = keys.clone();
            let read =
                move |update: &mut Update| named.iter().map(|key| update.witness(key)).collect::<Vec<_>>();
            let witnesses = server.update(keys.clone(), read).await;
            let witnesses = witnesses.inspect_err(|_| watches.verdict = Some(Reply::NilArray))?;
            watches.held_bytes += footprint_bytes(&keys);
            watches.witnesses.extend(keys.into_iter().zip(witnesses));
        }
        Ok(Reply::OK)
    }
}

pub async fn exec(session: &mut Session) -> Answer {
    let queue = session.transaction.queue.take().ok_or(Reply::fixed_error("ERR EXEC without MULTI"))?;
    let Watches { witnesses, verdict, .. } = std::mem::take(&mut session.transaction.watches);
    if queue.spoiled {
        return Err(Reply::fixed_error("EXECABORT Transaction discarded because of previous errors."));
    } else if let Some(verdict) = verdict {
        return Err(verdict);
    }
    let requests: Rc<[Request]> = queue.requests.into();
    let keys = distinct(requests.iter().flat_map(Request::keys).chain(witnesses.keys()));
    let mut replies = Vec::new().into_iter();
    if !keys.is_empty() {
        let requests = requests.clone();
        let change = move |update: &mut Update| {
            let untouched = witnesses.iter().all(|(key, &witness)| update.witness(key) == witness);
            untouched.then(|| apply_all(&requests, update))
        };
        replies = session.worker.server.update(keys, change).await?.ok_or(Reply::NilArray)?.into_iter();
    }
    // The other commands neither see nor change keys, so nobody can tell that they run afterwards.
    let reply = |request: &Request| match request.command.action {
        Action::Local(run) => Reply::of(run(session, &request.words)),
        _ => replies.next().expect("one reply for each command on keys"),
    };
    Ok(Reply::Array(requests.iter().map(reply).collect()))
}

fn apply_all(requests: &[Request], update: &mut Update) -> Vec<Reply> {
    let (mut replies, mut handled_bytes) = (Vec::with_capacity(requests.len()), 0);
    for request in requests.iter().filter(|request| request.writes().is_some()) {
        handled_bytes += request.keys().map(|key| update.value_bytes(key)).sum::<usize>();
        if handled_bytes > REPLY_BYTES_MAX {
            update.refuse("a transaction may handle at most 64 MiB of values");
            break;
        }
        replies.push(request.apply(update));
    }
    replies
}
