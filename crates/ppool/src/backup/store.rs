//! Storing one key of a file, or of a former pool.

use std::time::{Duration, Instant};

use client::internal::{TAG_BUCKET_FULL, expiry_at_ms};
use client::{Server, Update, ValueKind};

use super::file::Entry;
use super::survey;
use crate::options::patiently;

pub async fn store(server: &Server, entry: &Entry, manner: Manner) -> Result<(), client::Error> {
    if entry.kind == ValueKind::STRING
        && manner == Manner::Replace
        && server.load(entry.key.clone(), entry.value.clone(), entry.expires_at_ms).await
    {
        return Ok(());
    }
    // It is rare, and would make each call's future larger.
    Box::pin(store_by_put(server, entry, manner)).await
}

async fn store_by_put(server: &Server, entry: &Entry, manner: Manner) -> Result<(), client::Error> {
    let (began, mut has_deleted) = (Instant::now(), false);
    loop {
        match patiently(|| put(server, entry, manner)).await {
            Err(TAG_BUCKET_FULL)
                if manner == Manner::Replace && !std::mem::replace(&mut has_deleted, true) =>
            {
                patiently(|| server.delete(entry.key.clone())).await?;
            }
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
