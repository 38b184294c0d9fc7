//! A speed-up: neighbouring scripts of a pipeline that begin with the same key run in order inside one update.
//!
//! They share its writes, and their [search for keys](crate::execute::key_search). Each has its own reply, as if it had run alone.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::commands::{Request, needs_of};
use crate::draft::Draft;
use crate::execute::key_search::{KeySearch, Tried};
use crate::execute::{self, FOLD_BYTES, error_of_fold};
use crate::resp::reply::Reply;
use crate::store::{Footprint, Store, distinct};

pub const SCRIPTS_MAX: usize = 16;
/// No further script begins in a run that has taken this long.
const TIME_MAX: Duration = Duration::from_millis(4);
const MISSES_MAX: usize = 8;

/// What a script must share with its neighbours. One with a single key is folded like any other command.
pub fn first_key(request: &Request) -> Option<&Bytes> {
    request.keys().next().filter(|_| request.is_script() && request.only_key().is_none())
}

/// A run of the first `count` scripts.
struct Leading {
    count: usize,
    tried: Tried,
}

impl Footprint for Leading {
    fn footprint_bytes(&self) -> usize {
        self.tried.footprint_bytes()
    }
}

fn run_leading(requests: &[Request], draft: &mut Draft) -> Leading {
    let (mut replies, mut time, spent_before) = (Vec::new(), Duration::ZERO, draft.spent_bytes());
    let guessed = draft.guessing(|draft| {
        for request in requests {
            match request.apply(draft) {
                Reply::Deferred => break,
                reply => replies.push(reply),
            }
            time += std::mem::take(&mut draft.script_time);
            if time >= TIME_MAX || draft.spent_bytes() - spent_before >= FOLD_BYTES {
                break;
            }
        }
    });
    Leading { count: replies.len(), tried: guessed.map(|()| replies) }
}

/// Answers one or more of the first scripts.
pub async fn run(store: &Store, mut requests: &[Request]) -> Vec<Reply> {
    let (began_at, keys) = (store.worker.now(), distinct(requests.iter().flat_map(Request::keys)));
    // Together they get half of the time. If the boxes of one are out, the others must still be served.
    let waited_since = Some(began_at.saturating_sub(store.worker.timeout / 2));
    let (mut search, mut alone) = (KeySearch::new(store, &keys), 1);
    while search.misses < MISSES_MAX {
        let owned: Arc<[Request]> = requests.into();
        let change = move |draft: &mut Draft| run_leading(&owned, draft);
        match store.update_any(needs_of(requests), &search.keys, waited_since, change).await {
            Ok(Leading { count: 0, .. }) => break,
            Ok(Leading { tried: Ok(replies), .. }) => return replies,
            Ok(Leading { count, tried: Err(lacking) }) => {
                requests = &requests[..count];
                search.add(requests, lacking).await;
            }
            Err(error) if error.is_unknown() => {
                return requests.iter().map(|request| error_of_fold(request, &error)).collect();
            }
            Err(error) => {
                // Another batch would lose as much time again.
                alone = if error.is_unavailable_or_unknown() { requests.len() } else { 1 };
                break;
            }
        }
    }
    drop(search);
    let mut replies = Vec::new();
    for request in &requests[..alone] {
        if !replies.is_empty() && (store.is_turn_long() || store.account.is_evicted()) {
            break;
        }
        replies.push(Reply::of(execute::script(store, request, Some(began_at)).await));
    }
    replies
}
