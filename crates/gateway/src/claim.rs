//! The **claim** that `ppool follow` has on a pool which it fills: a hidden key that says that all keys are copies.
//!
//! A client's write makes that untrue, and so breaks the claim. `follow` writes only under one that is whole.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use client::{Error, HashSlot, Server, Update, ValueKind};
use fabric::{Host, Time};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

/// A thread whose clients keep writing looks for a claim this often. After a rest it looks at the first write.
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub struct Claim {
    /// By the pool's time. Earlier writes do not break it.
    pub since_ms: u64,
    pub is_broken: bool,
    /// What only `follow` reads.
    pub terms: Vec<u8>,
}

impl Claim {
    pub fn key(server: &Server) -> Bytes {
        server.node().geometry.hidden_key(HashSlot(0), b"follow")
    }

    pub async fn fetch(server: &Server) -> Result<Option<Claim>, Error> {
        Ok(server.get(Claim::key(server)).await?.and_then(|item| postcard::from_bytes(&item.value).ok()))
    }

    pub fn held(update: &Update, key: &[u8]) -> Option<Claim> {
        postcard::from_bytes(&update.get(key)?.value).ok()
    }

    pub fn put(&self, update: &mut Update, key: &[u8]) {
        let value = postcard::to_stdvec(self).expect("it has only plain types");
        update.put_kind(key, value.into(), ValueKind::HIDDEN, None);
    }
}

/// The writes of one thread's clients, for which it has yet to look for a claim.
#[derive(Default)]
pub(crate) struct Writes {
    last_at: Cell<Option<Time>>,
    have_begun: Notify,
}

impl Writes {
    #[inline]
    pub(crate) fn note(&self, at: Time) {
        if self.last_at.replace(Some(at)).is_none() {
            self.have_begun.notify_one();
        }
    }
}

pub(crate) async fn keep_breaking(
    writes: &Writes,
    host: &(dyn Host + 'static),
    server: impl Fn() -> Option<Server>,
) -> ! {
    loop {
        writes.have_begun.notified().await;
        let Some((last_at, server)) = writes.last_at.take().zip(server()) else { continue };
        let written_ms = server.latest_ms() - (host.now() - last_at).as_millis() as u64;
        if break_before(&server, written_ms).await.is_err() {
            writes.note(writes.last_at.take().unwrap_or(last_at));
        }
        drop(server);
        host.sleep(LOOK_EVERY).await;
    }
}

/// Breaks a claim that was made before this time.
pub async fn break_before(server: &Server, written_ms: u64) -> Result<(), Error> {
    let is_untrue = move |claim: &Claim| !claim.is_broken && claim.since_ms <= written_ms;
    if !Claim::fetch(server).await?.as_ref().is_some_and(is_untrue) {
        return Ok(());
    }
    let key = Claim::key(server);
    let keys = [key.clone()];
    let change = move |update: &mut Update| {
        if let Some(claim) = Claim::held(update, &key).filter(is_untrue) {
            Claim { is_broken: true, ..claim }.put(update, &key);
        }
    };
    server.update(keys, change).await
}
