//! One call in its bucket's queue, from start to end. If it meets an intent, that is for its caller to deal with.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;

use crate::error::Error;
use crate::shared::Shared;
use crate::update::{BLOCKED, CROWDED, Change, Keys, MOVED, Needs, Update};
use crate::write;
pub use crate::write::call::Terms;
use crate::write::call::{Call, Trail};
use crate::write::naming::name;
use crate::write::quick_write::{self, QuickWrite};

/// A call that an intent has kept from running, or whose key has left. It has changed nothing.
pub struct Blocked {
    /// [`BLOCKED`], [`CROWDED`] or [`MOVED`].
    pub obstacle: Error,
    pub keys: Vec<Bytes>,
    pub change: Change,
}

/// Runs `change` on keys that share a bucket, and waits for the outcome.
///
/// A caller's write of one key goes to its [outlying](crate::intents::outlying) name, if it is known to have one. All other calls
/// choose their names themselves.
pub async fn once(
    shared: &Rc<Shared>,
    keys: impl IntoIterator<Item = Bytes>,
    terms: Terms<'_>,
    trail: Option<Trail>,
    mut change: Change,
) -> Result<Option<Box<Blocked>>, Error> {
    let arrived = shared.host().now();
    if !matches!(terms.needs, Needs::Nothing | Needs::Intents { .. }) {
        shared.await_clocks(terms.deadline).await?;
    }
    let map = shared.node.map();
    let (bucket, named, untied) = name(shared, &map, keys, terms.origin, &mut change)?;
    if shared.node.is_closed() {
        return Err(Error::Unavailable);
    }
    let _admission = shared.admit()?;
    shared.context().stats().writes += 1;
    let began = shared.host().now();
    let (level, swap_by) =
        (map.partition(bucket.partition).growth.level(), shared.swap_by(began, terms.deadline, terms.origin));
    let untie = |change| untied.map_or(change, |untied| untied.replace(Box::new(|_| ())));
    let mut left = None;
    if let Some(start) = quick_write::start(shared, bucket, &named, &terms) {
        let quick =
            QuickWrite { shared, bucket, keys: &named, terms: &terms, change: &mut change, swap_by, began };
        match quick.run(start).await {
            Ok(outcome) => return unless_blocked(outcome, &named, || untie(change)),
            Err(rest) => left = Some(rest),
        }
    }
    let mut call = Call::new(named, terms.needs, terms.origin, change, terms.deadline);
    (call.trail, call.arrived, call.began, call.swap_by) = (trail, arrived, began, swap_by);
    call.recall = terms.recall.cloned();
    call.waited = terms.waited;
    call.level.set(level);
    let call = Rc::new(call);
    shared.enforce_deadline(call.clone());
    match left {
        Some(left) => write::take_over(shared, call.clone(), *left),
        None => write::enqueue(shared, bucket, call.clone()),
    }
    unless_blocked(call.outcome().await, &call.keys, || {
        untie(call.change.take().expect("a blocked call keeps it"))
    })
}

fn unless_blocked(
    outcome: Result<(), Error>,
    keys: &Keys,
    change: impl FnOnce() -> Change,
) -> Result<Option<Box<Blocked>>, Error> {
    match outcome {
        Err(obstacle @ (BLOCKED | CROWDED | MOVED)) => {
            let keys = keys.iter().map(|(key, _)| key.clone()).collect();
            Ok(Some(Box::new(Blocked { obstacle, keys, change: change() })))
        }
        outcome => outcome.map(|()| None),
    }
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
