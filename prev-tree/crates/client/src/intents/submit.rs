//! Running what a caller wants changed in one bucket, to its end: past any intents that are in its way.

use std::rc::Rc;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use layout::Order;

use crate::error::Error;
use crate::intents::meet::Errand;
use crate::shared::Shared;
use crate::types::Increment;
use crate::update::{Change, MOVED, Update};
use crate::write::call::{Origin, Trail};
use crate::write::once::{Blocked, Terms, once, with_result};

/// Runs `change` on keys that share a bucket, and waits for the outcome.
pub async fn submit(
    shared: &Rc<Shared>,
    keys: impl IntoIterator<Item = Bytes>,
    terms: Terms<'_>,
    trail: Option<Trail>,
    change: Change,
) -> Result<(), Error> {
    match once(shared, keys, terms, trail.clone(), change).await? {
        None => Ok(()),
        Some(blocked) => run_again(shared, *blocked, terms, trail).await,
    }
}

/// Waits out the intents in a call's way, or finds out where its key has gone. It runs it again, until it is done or its time is up.
fn run_again<'a>(
    shared: &'a Rc<Shared>,
    mut blocked: Blocked,
    terms: Terms<'a>,
    trail: Option<Trail>,
) -> LocalBoxFuture<'a, Result<(), Error>> {
    Box::pin(async move {
        if terms.origin == Origin::Combined {
            // The server that posted this increment would give up before a long wait ended. It had better wait for itself.
            return Err(Error::Busy);
        }
        let mut times_blocked = 0;
        loop {
            let errand = Errand::new(shared, terms.deadline);
            match blocked.obstacle {
                // Several keys may no longer share a bucket.
                MOVED if blocked.keys.len() > 1 => return Err(MOVED),
                MOVED => errand.look_for_overflow(&blocked.keys).await?,
                obstacle => errand.clear(obstacle, &blocked.keys, None, &mut times_blocked).await?,
            }
            trail.iter().for_each(|trail| trail.set(None));
            match once(shared, blocked.keys, terms, trail.clone(), blocked.change).await? {
                None => return Ok(()),
                Some(again) => blocked = *again,
            }
        }
    })
}

/// The same for a change that returns something. Only its last run counts.
pub fn run<T: 'static>(
    shared: &Rc<Shared>,
    keys: impl IntoIterator<Item = Bytes>,
    terms: Terms<'_>,
    change: impl FnMut(&mut Update) -> T + 'static,
) -> impl Future<Output = Result<T, Error>> {
    run_on_trail(shared, keys, terms, None, change)
}

pub async fn run_on_trail<T: 'static>(
    shared: &Rc<Shared>,
    keys: impl IntoIterator<Item = Bytes>,
    terms: Terms<'_>,
    trail: Option<Trail>,
    change: impl FnMut(&mut Update) -> T + 'static,
) -> Result<T, Error> {
    let (change, result) = with_result(change);
    submit(shared, keys, terms, trail, change).await?;
    Ok(result())
}

/// Only the text that the number would be written as, so no sign `+`, spaces or leading zeros.
fn parse_number(text: &[u8]) -> Option<i64> {
    let number = str::from_utf8(text).ok()?.parse().ok()?;
    (itoa::Buffer::new().format(number).as_bytes() == text).then_some(number)
}

pub async fn increment(
    shared: &Rc<Shared>,
    key: Bytes,
    order: Order,
    terms: Terms<'_>,
) -> Result<Increment, Error> {
    let (keys, hold) = ([key.clone()], terms.hold.cloned());
    let add = move |update: &mut Update| {
        // A value of several parts is far too long for a number, and so is its first part.
        let held = update.peek();
        let expires_at_ms = held.and_then(|(entry, _)| entry.expires_at_ms);
        let Some(current) = held.map_or(Some(0), |(_, text)| parse_number(text)) else {
            return Increment::NotANumber;
        };
        let Some(sum) = current.checked_add(order.by).filter(|sum| (order.least..=order.most).contains(sum))
        else {
            return Increment::OutOfBounds(current);
        };
        let text = Bytes::copy_from_slice(itoa::Buffer::new().format(sum).as_bytes());
        update.put_until(&key, text, expires_at_ms);
        Increment::Done(sum)
    };
    run(shared, keys, terms, move |update| {
        let result = add(update);
        hold.iter().for_each(|hold| hold.result.set(Some(result)));
        result
    })
    .await
}
