//! Which keys of a file an import takes, and the removal of the pool's other keys among those.

use std::collections::HashSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Context, Result};
use bytes::Bytes;
use client::Server;
use futures::{StreamExt, TryStreamExt, stream};
use gateway::Glob;

use super::calls::{CALL_TIME_MAX, CALLS_IN_FLIGHT_MAX};
use super::file::Entry;
use crate::options::{patiently, progress};
use crate::role::Role;

const KEYS_PER_PAGE: usize = 512;

/// Without a pattern it has all keys but the marks.
#[derive(Default)]
pub struct Choice {
    globs: Vec<Glob>,
    /// Tells one choice from another.
    pub fingerprint: u64,
}

impl Choice {
    pub fn of(patterns: &[OsString]) -> Result<Choice> {
        let glob =
            |it: &OsString| Glob::new(it.as_bytes()).ok().context("a pattern may have at most 256 bytes");
        let sum = |it: &OsString| crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, it.as_bytes());
        let fingerprint = patterns.iter().map(sum).fold(0, u64::wrapping_add);
        Ok(Choice { globs: patterns.iter().map(glob).collect::<Result<_>>()?, fingerprint })
    }

    /// A pattern is for the names in all databases. The pool's own settings, such as its users, match none.
    pub fn has(&self, key: &[u8]) -> bool {
        match Role::of(key) {
            Role::Data(_, name) => self.globs.is_empty() || self.globs.iter().any(|glob| glob.matches(name)),
            Role::Setting => self.globs.is_empty(),
            Role::Mark | Role::Parcel => false,
        }
    }

    /// Deletes the pool's keys that are chosen, but not among the `kept`. Returns their number.
    pub async fn delete_others(&self, server: &Server, kept: &HashSet<Bytes>) -> Result<u64> {
        let (server, bar) = (server.with_timeout(CALL_TIME_MAX), progress(None, "keys compared"));
        let (mut cursor, mut deleted) = (0, 0);
        loop {
            let (next, keys) = patiently(|| server.scan(cursor, KEYS_PER_PAGE)).await?;
            bar.inc(keys.len() as u64);
            let others = Vec::from_iter(keys.into_iter().filter(|key| self.has(key) && !kept.contains(key)));
            deleted += others.len() as u64;
            let deletes = stream::iter(others)
                .map(async |key| patiently(|| server.delete(key.clone())).await.map(drop));
            deletes.buffer_unordered(CALLS_IN_FLIGHT_MAX).try_collect::<()>().await?;
            if next == 0 {
                bar.finish_and_clear();
                return Ok(deleted);
            }
            cursor = next;
        }
    }
}

pub fn names(entries: impl Iterator<Item = Result<Entry>>) -> Result<HashSet<Bytes>> {
    // A key shares its memory with its value.
    entries.map(|entry| Ok(Bytes::copy_from_slice(&entry?.key))).collect()
}
