//! Storing one key of a file, or of a former pool.

use std::time::{Duration, Instant};

use client::internal::expiry_at_ms;
use client::{Server, Update, ValueKind};

use super::file::Entry;
use super::survey;
use crate::options::patiently;

#[derive(PartialEq)]
pub enum Stored {
    Plainly,
    /// Its tag is now too large. An earlier release let that happen, and so can the keys that the pool had before.
    PastLimits,
}

pub async fn store(server: &Server, entry: &Entry, manner: Manner) -> Result<Stored, client::Error> {
    let began = Instant::now();
    let mut waives_limits = false;
    loop {
        match patiently(|| put(server, entry, manner, waives_limits)).await {
            Err(client::Error::Invalid(_)) if !waives_limits => waives_limits = true,
            // Its bucket is full, for the pool had keys of its own there. The refusal has asked for a larger index.
            Err(client::Error::Invalid(_)) if began.elapsed() < survey::GROWTH_PATIENCE * 2 => {
                waives_limits = false;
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

async fn put(
    server: &Server,
    entry: &Entry,
    manner: Manner,
    waives_limits: bool,
) -> Result<Stored, client::Error> {
    let Entry { kind, expires_at_ms, .. } = *entry;
    let (key, value) = (entry.key.clone(), entry.value.clone());
    if kind == ValueKind::STRING && manner == Manner::Replace && !waives_limits {
        return server.put_expiring(key, value, expiry_at_ms(expires_at_ms)).await.map(|()| Stored::Plainly);
    }
    if kind == ValueKind::COLLECTION {
        assert!(manner == Manner::Replace, "no former format has collections");
        return server.assembler().add(&key, &value, expires_at_ms).await.map(|_| Stored::Plainly);
    }
    let keys = [key.clone()];
    let change = move |update: &mut Update| {
        if manner != Manner::Replace && update.version(&key).is_some() {
            return Stored::Plainly;
        }
        update.put_kind(&key, value.clone(), kind, expires_at_ms);
        if waives_limits && update.waive_tag_limits() { Stored::PastLimits } else { Stored::Plainly }
    };
    server.update(keys, change).await
}
