//! Makes the reads that the [timers](super::timers) ask for, and searches the pool for keys that they have not heard of.

use std::time::Duration;

use client::{Error, Server};
use fabric::Host;
use futures::future::join_all;

use super::Mesh;
use crate::pubsub::message::Life;

const TICK: Duration = Duration::from_millis(20);
const READS_AT_ONCE: usize = 64;
const PAGE_KEYS: usize = 256;
/// After a search it rests for so many times as long.
const REST_FACTOR: u32 = 10;
/// And for at least this long, unless somebody subscribes.
const REST_MIN: Duration = Duration::from_secs(10);

impl Mesh {
    pub async fn announce_lapses(&self, host: &(dyn Host + 'static), server: &Server) -> ! {
        tokio::select! {
            biased;
            never = self.read_due_keys(host, server) => never,
            never = self.keep_searching(host, server) => never,
        }
    }

    fn tells_of_lapses(&self) -> bool {
        self.events().forms('x').next().is_some()
    }

    async fn read_due_keys(&self, host: &(dyn Host + 'static), server: &Server) -> ! {
        let now_ms = || server.pool_time().unix_ms();
        loop {
            self.state().subscribers.timers.set_clock(now_ms());
            let due = self.state().subscribers.timers.due(now_ms(), READS_AT_ONCE);
            if due.is_empty() {
                if self.tells_of_lapses() {
                    host.sleep(TICK).await
                } else {
                    self.changed.notified().await
                }
                continue;
            }
            let read = async |key| {
                let item = server.get(key).await.ok()?;
                Some(Life {
                    is_present: item.is_some(),
                    deadline_ms: item.and_then(|item| item.expires_at_ms()),
                })
            };
            // Another read may take long, and a key that is absent before its deadline has not expired.
            let found =
                join_all(due.iter().map(async |((key, _), _)| (read(key.clone()).await, now_ms()))).await;
            for ((subject, timer), (found, at_ms)) in due.into_iter().zip(found) {
                let subscribers = &mut self.state().subscribers;
                if subscribers.timers.see(subject.clone(), timer, found, at_ms) && self.tells_of_lapses() {
                    subscribers.deliver(&subject.1.message("expired", &subject.0));
                }
            }
        }
    }

    /// Finds the keys that got their deadlines before the subscription, or through the library.
    async fn keep_searching(&self, host: &(dyn Host + 'static), server: &Server) -> ! {
        let is_wanted = || self.tells_of_lapses() && self.state().subscribers.may_want_any_lapse();
        let mut due_at = host.now();
        loop {
            self.changed.notified().await;
            if !is_wanted()
                || !(std::mem::take(&mut self.state().subscribers.wants_search) || host.now() >= due_at)
            {
                continue;
            }
            let (began_at, mut cursor) = (host.now(), 0);
            while is_wanted() {
                let page = server.scan_expiring(cursor, PAGE_KEYS).await;
                let Ok((next, keys)) = page else {
                    // A restore leaves a cursor invalid.
                    cursor = if matches!(page, Err(Error::Invalid(_))) { 0 } else { cursor };
                    self.changed.notified().await;
                    continue;
                };
                let subscribers = &mut self.state().subscribers;
                for (key, form) in
                    keys.iter().flat_map(|key| self.events().forms('x').map(move |form| (key, form)))
                {
                    if subscribers.wants(&form.message("expired", key)) {
                        subscribers.timers.suspect((key.clone(), form), subscribers.timers.now_ms());
                    }
                }
                cursor = next;
                if cursor == 0 {
                    break;
                }
            }
            due_at = host.now() + REST_MIN.max((host.now() - began_at) * REST_FACTOR);
        }
    }
}
