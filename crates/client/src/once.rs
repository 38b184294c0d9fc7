//! One call in its bucket's queue, from start to end. If it meets an intent, that is for its caller to deal with.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use bytes::Bytes;
use fabric::Time;
use protocol::Timeline;

use crate::call::{Call, Origin, Trail};
use crate::error::Error;
use crate::recall::Recall;
use crate::shared::Shared;
use crate::types::KEY_BYTES_MAX;
use crate::update::{BLOCKED, CROWDED, Change, Keys, MOVED, Needs, PARTED, Update};
use crate::write;

pub fn check_key(key: &[u8]) -> Result<(), Error> {
    if key.len() > KEY_BYTES_MAX {
        Err(Error::Invalid("the key is longer than 1 KiB; hash it first"))
    } else {
        Ok(())
    }
}

/// What a write is, apart from its change.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    pub needs: Needs,
    pub origin: Origin,
    pub deadline: Time,
    pub recall: Option<&'a Recall>,
}

/// A call that an intent has kept from running, or whose key has left. It has changed nothing.
pub struct Blocked {
    /// [`BLOCKED`], [`CROWDED`] or [`MOVED`].
    pub obstacle: Error,
    pub keys: Vec<Bytes>,
    pub change: Change,
}

/// Runs `change` on keys that share a bucket, and waits for the outcome.
///
/// A caller's write of one key goes to its [outlying](crate::outlying) name, if it is known to have one. All other calls
/// choose their names themselves.
pub async fn once(
    shared: &Rc<Shared>,
    keys: impl IntoIterator<Item = Bytes>,
    terms: Terms<'_>,
    trail: Option<Trail>,
    mut change: Change,
) -> Result<Option<Box<Blocked>>, Error> {
    if !matches!(terms.needs, Needs::Nothing | Needs::Intents { .. }) {
        shared.await_clocks(terms.deadline).await?;
    }
    let map = shared.node.map();
    let mut bucket = None;
    let mut named = Keys::new();
    for key in keys {
        check_key(map.geometry.outlying_key(&key).unwrap_or(&key))?;
        let (located, fingerprint) = map.locate(&key);
        if bucket.replace(located).is_some_and(|other| other != located) {
            return Err(PARTED);
        }
        named.push((key, fingerprint));
    }
    let follows_key = named.len() == 1 && !matches!(terms.origin, Origin::Get | Origin::Transaction);
    let mut untied = None;
    if follows_key && !shared.large_tags.is_empty() {
        let key = map.geometry.key_of(named.remove(0).0);
        let outlying = shared.large_tags.name_of(&map, &key);
        untied = outlying.is_some().then(|| tie(&mut change, map.timeline));
        let name = outlying.unwrap_or(key);
        let (located, fingerprint) = map.locate(&name);
        named.push((name, fingerprint));
        bucket = Some(located);
    }
    if shared.node.is_closed() {
        return Err(Error::Unavailable);
    }
    let _admission = shared.admit()?;
    shared.context().stats().writes += 1;
    let bucket = bucket.expect("a call has a key");
    let mut call = Call::new(named, terms.needs, terms.origin, change, terms.deadline);
    (call.trail, call.began) = (trail.or(shared.looks.take(bucket)), shared.host().now());
    call.recall = terms.recall.cloned();
    call.swap_by = shared.swap_by(&call);
    let call = Rc::new(call);
    shared.enforce_deadline(call.clone());
    call.level.set(map.partition(bucket.partition).growth.level());
    write::enqueue(shared, bucket, call.clone());
    match call.outcome().await {
        Err(obstacle @ (BLOCKED | CROWDED | MOVED)) if obstacle != MOVED || follows_key => {
            let keys = call.keys.iter().map(|(key, _)| key.clone()).collect();
            let change = call.change.take().expect("a blocked call keeps it");
            let change = untied.map_or(change, |untied| untied.replace(Box::new(|_| ())));
            Ok(Some(Box::new(Blocked { obstacle, keys, change })))
        }
        outcome => outcome.map(|()| None),
    }
}

/// Lets `change` run only in `timeline`. Returns it as it was.
fn tie(change: &mut Change, timeline: Timeline) -> Rc<RefCell<Change>> {
    let untied = Rc::new(RefCell::new(std::mem::replace(change, Box::new(|_| ()))));
    let inner = untied.clone();
    *change = Box::new(move |update| {
        if update.names_hold(Some(timeline)) {
            inner.borrow_mut()(update);
        }
    });
    untied
}

/// Makes a [`Change`] of a closure that returns something. The second closure gives what its last run returned.
pub fn with_result<T: 'static>(
    mut change: impl FnMut(&mut Update) -> T + 'static,
) -> (Change, impl FnOnce() -> T) {
    let result = Rc::new(Cell::new(None));
    let last_run = result.clone();
    let change = Box::new(move |update: &mut Update| last_run.set(Some(change(update))));
    (change, move || result.take().expect("a call that is done has run"))
}
