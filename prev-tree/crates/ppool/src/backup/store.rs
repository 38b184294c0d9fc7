//! Storing one key of a file, or of a former pool.

use std::time::{Duration, Instant};

use client::internal::expiry_at_ms;
use client::{Server, Update, ValueKind};

use super::file::Entry;
use super::survey;
use crate::options::patiently;

pub async fn store(server: &Server, entry: &Entry, manner: Manner) -> Result<(), client::Error> {
    let began = Instant::now();
    loop {
        match patiently(|| put(server, entry, manner)).await {
            // Its bucket is full, for the pool had keys of its own there. The refusal has asked for a larger index.
            Err(client::Error::Invalid(_)) if began.elapsed() < survey::GROWTH_PATIENCE * 2 => {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            outcome => return outcome,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Manner {
    Replace,
    /// A key that the pool has already is kept.
    Add,
}

async fn put(server: &Server, entry: &Entry, manner: Manner) -> Result<(), client::Error> {
    let Entry { kind, expires_at_ms, .. } = *entry;
    let (key, value) = (entry.key.clone(), entry.value.clone());
    if kind == ValueKind::STRING && manner == Manner::Replace {
        return server.put_expiring(key, value, expiry_at_ms(expires_at_ms)).await;
    }
    if kind == ValueKind::COLLECTION {
        assert!(manner == Manner::Replace, "no former format has collections");
        return server.assembler().add(&key, &value, expires_at_ms).await.map(drop);
    }
    let keys = [key.clone()];
    let change = move |update: &mut Update| {
        if manner == Manner::Replace || update.version(&key).is_none() {
            update.put_kind(&key, value.clone(), kind, expires_at_ms);
        }
    };
    server.update(keys, change).await
}
