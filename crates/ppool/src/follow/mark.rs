//! The **mark**: a hidden key that says whose copy the pool is, and which process writes it.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use client::{HashSlot, Server, Update, ValueKind};
use serde::{Deserialize, Serialize};

use crate::options::patiently;

pub const DEPOSED: &str = "another `ppool follow` has taken this pool over";
/// See the [warden](super::warden). It leaves each call its whole time, also if a renewal is late.
pub const TERM: Duration = Duration::from_secs(15);
/// For clocks that differ in speed, and for writes that are on their way.
const TERM_MARGIN: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
pub struct Mark {
    pub address: String,
    /// That of the last snapshot. It shows the same source under another address.
    pub history: String,
    pub follower: u64,
    /// That process, or an earlier one, may be making writes that do not look at the mark.
    pub is_unfenced: bool,
}

impl Mark {
    pub fn key(server: &Server) -> Bytes {
        server.node().geometry.hidden_key(HashSlot(0), b"follow")
    }

    pub async fn fetch(server: &Server) -> Result<Option<Mark>, client::Error> {
        let item = patiently(|| server.get(Mark::key(server))).await?;
        Ok(item.and_then(|item| serde_json::from_slice(&item.value).ok()))
    }

    fn held(update: &Update, key: &[u8]) -> Option<Mark> {
        serde_json::from_slice(&update.get(key)?.value).ok()
    }

    pub fn follower_in(update: &Update, key: &[u8]) -> Option<u64> {
        Some(Mark::held(update, key)?.follower)
    }

    pub fn put(&self, update: &mut Update, key: &[u8]) {
        let value = serde_json::to_vec(self).expect("JSON has all its types");
        update.put_kind(key, Bytes::from(value), ValueKind::HIDDEN, None);
    }

    /// Makes this the pool's mark. Keys that did not come from this source are given up only if it `replaces` them.
    /// Returns whether the pool may have keys, once no earlier follower can write any more.
    pub async fn claim(&self, server: &Server, replaces: bool) -> Result<bool> {
        let is_alike = |old: Mark| old.address == self.address || old.history == self.history;
        let may_have_keys = replaces || Mark::fetch(server).await?.is_some_and(is_alike);
        let mut cursor = (!may_have_keys).then_some(0);
        while let Some(at) = cursor {
            let (next, keys) = patiently(|| server.scan(at, 1024)).await?;
            ensure!(
                keys.is_empty(),
                "the pool has keys that did not come from this source, so nothing was changed; --replace deletes them"
            );
            cursor = (next != 0).then_some(next);
        }
        let write = || {
            let (key, own) = (Mark::key(server), self.clone());
            server.update([key.clone()], move |update| {
                let is_unfenced = Mark::held(update, &key).is_some_and(|old| old.is_unfenced);
                Mark { is_unfenced, ..own.clone() }.put(update, &key);
                is_unfenced
            })
        };
        if patiently(write).await? {
            let wait = TERM + TERM_MARGIN;
            tracing::info!(
                "an earlier `ppool follow` was loading or hurrying; waiting {wait:?} until it cannot write"
            );
            tokio::time::sleep(wait).await;
        }
        Ok(may_have_keys)
    }
}
