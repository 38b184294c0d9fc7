//! How far an import has come, in a small file beside the one that it reads. `import --resume` goes on from there.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use client::Server;
use layout::PoolId;
use serde::{Deserialize, Serialize};

use super::file::Entry;
use super::source::Source;
use crate::options::patiently;
use crate::role::Role;

/// So many of the keys that are passed over are looked for in the pool.
const SAMPLES: u64 = 256;

/// Which import it is of.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Identity {
    pool: PoolId,
    file: u64,
    keys: u64,
}

pub struct Checkpoint {
    path: PathBuf,
    identity: Identity,
}

impl Checkpoint {
    pub fn of(server: &Server, file: &Path, source: &Source, keys: u64) -> Result<Checkpoint> {
        let identity = Identity { pool: server.node().geometry.pool(), file: source.fingerprint()?, keys };
        Ok(Checkpoint { path: file.with_added_extension("progress"), identity })
    }

    /// How many of the file's first keys an earlier run has stored, but for the [large collections](super::collections) and
    /// settings among them, which each run stores at its end.
    pub async fn load(&self, server: &Server, source: &Source) -> Result<u64> {
        const ADVICE: &str = "so nothing was imported; run it without --resume";
        let saved = fs::read(&self.path).ok().and_then(|text| serde_json::from_slice(&text).ok());
        let (_, stored): (Identity, u64) = saved
            .filter(|&(identity, stored)| self.identity == identity && stored <= self.identity.keys)
            .with_context(|| {
                format!("{} shows no import of this file into this pool, {ADVICE}", self.path.display())
            })?;
        let passed = source.entries()?.take(stored as usize);
        let is_stored_last = |entry: &Entry| entry.is_partial() || Role::of(&entry.key) == Role::Setting;
        let done = passed.filter(|entry| !entry.as_ref().is_ok_and(is_stored_last));
        for entry in done.step_by((stored / SAMPLES + 1) as usize) {
            let entry = entry?;
            ensure!(
                patiently(|| server.get(&entry.key)).await?.is_some()
                    || server.has_passed(entry.expires_at_ms),
                "\"{}\" has been removed since the import stopped, {ADVICE}",
                entry.key.escape_ascii()
            );
        }
        Ok(stored)
    }

    /// The file may lie where nothing can be written. An import does without a checkpoint then.
    pub fn save(&self, stored: u64) {
        let save = || -> Result<()> {
            let next = self.path.with_added_extension("next");
            fs::write(&next, serde_json::to_vec(&(self.identity, stored))?)?;
            Ok(fs::rename(next, &self.path)?)
        };
        save().unwrap_or_else(|error| tracing::debug!(%error, "no checkpoint"));
    }

    pub fn exists(&self) -> bool {
        self.path.exists()
    }

    pub fn remove(&self) {
        _ = fs::remove_file(&self.path);
    }
}
