//! The keys of some commands, while their scripts turn out to [lack](crate::draft::Draft::guessing) more and more.

use std::borrow::Cow;

use bytes::Bytes;
use tokio::sync::MutexGuard;

use crate::commands::{Request, tracking};
use crate::draft::Lacking;
use crate::resp::reply::Reply;
use crate::resp::words::footprint_bytes;
use crate::store::{Footprint, Store, distinct};

/// How a try on some keys has ended.
pub type Tried = Result<Vec<Reply>, Lacking>;

impl Footprint for Tried {
    fn footprint_bytes(&self) -> usize {
        self.as_ref().map_or_else(|Lacking(keys)| footprint_bytes(keys), Footprint::footprint_bytes)
    }
}

pub struct KeySearch<'a> {
    store: &'a Store,
    /// Those of the next try. They are sorted and distinct.
    pub keys: Cow<'a, [Bytes]>,
    /// How many tries have lacked keys.
    pub misses: usize,
    turn: Option<MutexGuard<'a, ()>>,
}

impl<'a> KeySearch<'a> {
    pub fn new(store: &'a Store, keys: &'a [Bytes]) -> KeySearch<'a> {
        KeySearch { store, keys: keys.into(), misses: 0, turn: None }
    }

    /// Scripts that name a key after a counter, or after the head of a queue, spoil each other's searches. So from their second
    /// miss on they take turns. None waits for long, since the one in front may need boxes that it does not.
    pub async fn add(&mut self, requests: &[Request], Lacking(lacking): Lacking) {
        tracking::prepare_for_others(self.store, requests, &lacking).await;
        self.keys = distinct(self.keys.iter().chain(&lacking)).into();
        self.misses += 1;
        if self.misses == 2 {
            let (worker, first) = (&self.store.worker, requests.iter().flat_map(Request::keys).next());
            let turn = worker.shared.helpers.search_queue(first.unwrap_or(&self.keys[0])).lock();
            self.turn = worker.host.timeout(worker.timeout / 2, turn).await;
        }
    }
}
