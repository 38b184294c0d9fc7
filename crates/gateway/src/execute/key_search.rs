//! The keys of some commands, while their scripts turn out to [lack](crate::draft::Draft::guessing) more and more.

use std::borrow::Cow;

use bytes::Bytes;
use tokio::sync::{Mutex, MutexGuard};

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
    /// Present from the first miss until it has stood there.
    queue: Option<&'a Mutex<()>>,
    turn: Option<MutexGuard<'a, ()>>,
}

impl<'a> KeySearch<'a> {
    pub fn new(store: &'a Store, keys: &'a [Bytes]) -> KeySearch<'a> {
        KeySearch { store, keys: keys.into(), misses: 0, queue: None, turn: None }
    }

    /// Scripts that name a key after a counter, or after the head of a queue, spoil each other's searches. So from their second
    /// miss on they take turns, and from the first if somebody has the turn, who would lose to each newcomer otherwise. None waits
    /// for long, since the one in front may need boxes that it does not.
    pub async fn add(&mut self, requests: &[Request], Lacking(lacking): Lacking) {
        tracking::prepare_for_others(self.store, requests, &lacking).await;
        self.keys = distinct(self.keys.iter().chain(&lacking)).into();
        self.misses += 1;
        let worker = &self.store.worker;
        if self.misses == 1 {
            let first = requests.iter().flat_map(Request::keys).next();
            self.queue = Some(worker.shared.helpers.search_queue(first.unwrap_or(&self.keys[0])));
        }
        if let Some(queue) = self.queue.take_if(|queue| self.misses > 1 || queue.try_lock().is_err()) {
            self.turn = worker.host.timeout(worker.timeout / 2, queue.lock()).await;
        }
    }
}
