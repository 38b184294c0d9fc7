//! A speed-up: an `MGET` of keys with several tags, as gets that are sent together, in place of a transaction.
//!
//! A value that was committed before that instant, and that a get finds after it, was its key's value then. If that goes for all
//! keys of a **pass**, they are a snapshot. [`get_batch`](super::get_batch) says what shows a value to be that old. So cached keys
//! take one pass, and others two. Keys that keep changing are left to the transaction.

use bytes::Bytes;
use client::ValueKind;
use client::internal::Watermark;

use crate::resp::reply::Reply;
use crate::store::Store;

const KEYS_MAX: usize = 256;
const PASSES_MAX: usize = 3;

/// `None` if the command needs another way.
pub async fn run(store: &Store, keys: &[Bytes]) -> Result<Option<Reply>, Reply> {
    // One tag is one bucket, whose state is a snapshot anyway.
    let has_one_tag = keys.iter().all(|key| client::tag(key) == client::tag(&keys[0]));
    if fabric::knob!("MGET", 1) == 0 || has_one_tag || keys.len() > KEYS_MAX || !store.declines.allow_try() {
        return Ok(None);
    }
    let held_bytes = || store.account.holdings().other_bytes;
    let held_before_bytes = held_bytes();
    let reply = if store.account.take_spare_calls(keys.len()) == keys.len() {
        snapshot(store, keys).await?
    } else {
        None
    };
    if reply.is_none() {
        store.account.refund(held_bytes().saturating_sub(held_before_bytes));
    }
    Ok(reply)
}

async fn snapshot(store: &Store, keys: &[Bytes]) -> Result<Option<Reply>, Reply> {
    let gets = store.begin_gets().await?;
    let mut found_before: Vec<Option<Watermark>> = vec![None; keys.len()];
    for _ in 0..PASSES_MAX {
        let asked = Vec::from_iter(keys.iter().map(|key| gets.ask(key)));
        let (mut values, mut value_bytes, mut are_old) = (Vec::with_capacity(keys.len()), 0, true);
        for (receipt, before) in asked.into_iter().zip(&mut found_before) {
            let outcome = store.unless_evicted(receipt).await.ok_or(Reply::NO_MEMORY)?;
            let Some(seen) = store.take(outcome)? else { return Ok(None) };
            let before = before.replace(seen.sight().into());
            are_old &= seen.is_old || before.is_some_and(|it| it.covers(seen.sight()));
            let item = seen.found.item();
            value_bytes += item.as_ref().map_or(0, |it| it.value.len());
            values.push(item.filter(|it| it.kind == ValueKind::STRING).into());
        }
        if are_old {
            return Ok(Some(Reply::Array(values)));
        }
        store.account.refund(value_bytes);
    }
    store.give_up_gets();
    Ok(None)
}
