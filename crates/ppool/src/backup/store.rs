//! Storing one key of a file, or of a former pool.

use std::time::{Duration, Instant};

use client::internal::expiry_at_ms;
use client::{Server, ValueKind};

use super::file::Entry;
use super::survey;
use crate::options::patiently;

pub async fn store(server: &Server, entry: &Entry) -> Result<(), client::Error> {
    let began = Instant::now();
    loop {
        match patiently(|| put(server, entry)).await {
            // Its bucket is full, for the pool had keys of its own there. The refusal has asked for a larger index.
            Err(client::Error::Invalid(_)) if began.elapsed() < survey::GROWTH_PATIENCE * 2 => {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            outcome => return outcome,
        }
    }
}

async fn put(server: &Server, entry: &Entry) -> Result<(), client::Error> {
    let Entry { kind, expires_at_ms, .. } = *entry;
    let (key, value) = (entry.key.clone(), entry.value.clone());
    if kind == ValueKind::STRING {
        return server.put_expiring(key, value, expiry_at_ms(expires_at_ms)).await;
    }
    if kind == ValueKind::COLLECTION {
        return server.assembler().add(&key, &value, expires_at_ms).await.map(drop);
    }
    server
        .update([key.clone()], move |update| update.put_kind(&key, value.clone(), kind, expires_at_ms))
        .await
}
