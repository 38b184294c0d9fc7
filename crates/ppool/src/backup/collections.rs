//! The collections of an export. Each is one or more records with its key, its **pieces**, between which others may come.
//!
//! A collection of one piece is imported like any key. The pieces of a larger one must stay in order, so those have a pass of
//! their own, at the end.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use client::internal::Assembler;
use client::{Error, Server, ValueKind};

use super::file::Entry;

/// A pass that boxes have failed under is made again for the collections that are left, so many times in all.
const PASSES_MAX: u32 = 4;

impl Entry {
    /// Whether this is the first record of its key.
    pub fn begins_key(&self) -> bool {
        self.kind != ValueKind::COLLECTION || Assembler::is_first(&self.value)
    }

    /// Whether its key has other records too.
    pub fn is_partial(&self) -> bool {
        self.kind == ValueKind::COLLECTION && !Assembler::is_whole(&self.value)
    }
}

/// Stores the collections that have several pieces. `records` begins a pass over the file.
pub async fn import_large<Records: Iterator<Item = Result<Entry>>>(
    server: &Server,
    records: impl Fn() -> Result<Records>,
) -> Result<()> {
    let mut stored = BTreeSet::new();
    for _ in 1..PASSES_MAX {
        match pass(server, records()?, &mut stored).await {
            Err(error)
                if matches!(
                    error.downcast_ref(),
                    Some(Error::Unavailable | Error::Unknown | Error::Reclaiming)
                ) =>
            {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            outcome => return outcome,
        }
    }
    pass(server, records()?, &mut stored).await
}

async fn pass(
    server: &Server,
    records: impl Iterator<Item = Result<Entry>>,
    stored: &mut BTreeSet<Bytes>,
) -> Result<()> {
    let mut assembler = server.assembler();
    for entry in records {
        let entry @ Entry { key, value, expires_at_ms, .. } = &entry?;
        if entry.is_partial() && !stored.contains(key) && !server.has_passed(*expires_at_ms) {
            let name = || format!("cannot store \"{}\"", key.escape_ascii());
            if assembler.add(key, value, *expires_at_ms).await.with_context(name)? {
                stored.insert(Bytes::copy_from_slice(key));
            }
        }
    }
    Ok(())
}
