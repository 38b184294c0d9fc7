//! Runs neighbouring GETs of one connection at once, so that they still take effect in their order.
//!
//! The gets of a **pass** are sent together. One that finds a value which was committed before that instant takes effect
//! then. The first that may have found a newer one takes effect after those, and the rest go into the next pass.
//!
//! Two things show that a value is that old. Its home had cached it before it last wrote to this thread. Or the same get
//! has found it in an earlier pass. So cached keys take one pass, and others two, of which the second finds them cached.

use client::internal::Watermark;
use smallvec::{SmallVec, smallvec};

use crate::resp::reply::Reply;
use crate::store::Store;
use crate::store::quick_gets::Gets;

/// Among keys that change, a pass goes this many times as far as the last has got.
const REACH: usize = 4;

/// Adds the replies to some of the first gets of `keys`. There is none if the first needs another way.
pub async fn run(store: &Store, gets: Gets<'_>, keys: &[&[u8]], replies: &mut Vec<Reply>) {
    let _span = fabric::trace::span("gets");
    let hot_keys = &store.worker.hot_keys;
    let mut found_before: SmallVec<[Option<Watermark>; 4]> = smallvec![None; keys.len() - 1];
    let (mut bytes_left, mut reach) = (store.turn_reply_bytes_max(), keys.len());
    while replies.len() < keys.len() && (replies.is_empty() || !store.is_turn_long()) {
        let (start, rest) = (replies.len(), &keys[replies.len()..keys.len().min(replies.len() + reach)]);
        // A key that is written all the time would end the pass anyway.
        let count = 1 + rest[..rest.len() - 1].iter().take_while(|key| !hot_keys.note_read(key)).count();
        let mut asked: SmallVec<[_; 4]> = rest[..count].iter().map(|key| gets.ask(key)).collect();
        let mut is_in_order = true;
        for (place, receipt) in (start..).zip(&mut asked) {
            let Some(outcome) = store.unless_evicted(receipt).await else { return };
            // No get waits for the last.
            let before = found_before.get_mut(place);
            if !is_in_order {
                let (Ok(Some(seen)), Some(before)) = (outcome, before) else { break };
                *before = Some(seen.sight().into());
                continue;
            }
            let reply = match store.take(outcome) {
                Ok(None) => return,
                // A get that failed saw nothing, so it fits in anywhere.
                Err(error) => error,
                Ok(Some(seen)) => {
                    let before = before.and_then(|before| *before);
                    is_in_order = seen.is_old || before.is_some_and(|it| it.covers(seen.sight()));
                    if !is_in_order && (before.is_some() || seen.has_met_write) {
                        hot_keys.note_change(keys[place]);
                        reach = reach.min(REACH * (place + 1 - start));
                    }
                    seen.found.item().into()
                }
            };
            bytes_left = bytes_left.saturating_sub(reply.footprint_bytes());
            replies.push(reply);
            if bytes_left == 0 {
                return;
            }
        }
        if is_in_order {
            reach = reach.max(REACH * count);
        }
    }
}
