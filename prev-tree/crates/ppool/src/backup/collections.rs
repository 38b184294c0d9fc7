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

/// A pass that boxes have failed under is made again for the collections that are left, until so many have stored none.
const PASSES_IN_VAIN_MAX: u32 = 4;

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
    let mut passes_in_vain = 0;
    loop {
        let count_before = stored.len();
        let Err(error) = pass(server, records()?, &mut stored).await else {
            return Ok(());
        };
        passes_in_vain = if stored.len() > count_before { 0 } else { passes_in_vain + 1 };
        // A bucket that was full has asked for a larger index, and the nodes of a build that has failed come back.
        let may_pass = error.downcast_ref().is_some_and(|&error: &Error| error != Error::Corrupt);
        if !may_pass || passes_in_vain == PASSES_IN_VAIN_MAX {
            return Err(error);
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

async fn pass(
    server: &Server,
    records: impl Iterator<Item = Result<Entry>>,
    stored: &mut BTreeSet<Bytes>,
) -> Result<()> {
    let mut assembler = server.assembler();
    for entry in records {
        let entry @ Entry { key, value, expires_at_ms, .. } = &entry?;
        let is_skipped = match entry.begins_key() {
            true => !entry.is_partial() || stored.contains(key) || server.has_passed(*expires_at_ms),
            false => !assembler.has_begun(key),
        };
        let name = || format!("cannot store \"{}\"", key.escape_ascii());
        if !is_skipped && assembler.add(key, value, *expires_at_ms).await.with_context(name)? {
            stored.insert(Bytes::copy_from_slice(key));
        }
    }
    Ok(())
}
