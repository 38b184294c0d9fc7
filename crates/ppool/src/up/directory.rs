//! The directory that `up` keeps a pool in.
//!
//! `up.json` is written before any other file, and says `formatted` before any client is served. So a
//! directory whose `up.json` does not say so holds nothing of value, and no other is ever cleared.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::membership::CERTIFICATES;
use crate::options::PoolPath;

const STATE: &str = "up.json";
const POOL: &str = "pool.toml";
const LOGS: &str = "logs";
const LOG_BYTES_MAX: u64 = 16 << 20;
pub const NODES: &str = "nodes.json";

/// What a reopened pool must remember.
#[derive(Serialize, Deserialize)]
pub struct State {
    pub formatted: bool,
    pub boxes: u16,
    pub box_size_bytes: u64,
    /// The ports that `up` chose, by what listens on them.
    pub ports: BTreeMap<String, u16>,
}

const LOCK_PATIENCE: Duration = Duration::from_secs(3);

pub struct Directory {
    path: PathBuf,
    created: bool,
    /// Holds the lock.
    handle: File,
}

impl Directory {
    pub fn lock(path: &Path) -> Result<Directory> {
        let created = !path.exists();
        let handle = fs::create_dir_all(path).and_then(|()| File::open(path)).with_context(|| {
            format!("cannot use {} as a directory; choose another with --dir", path.display())
        })?;
        // The child of an `up` that was killed shares its lock, until that child has started its own program.
        let give_up_at = Instant::now() + LOCK_PATIENCE;
        while matches!(handle.try_lock(), Err(fs::TryLockError::WouldBlock)) && Instant::now() < give_up_at {
            std::thread::sleep(LOCK_PATIENCE / 100);
        }
        match handle.try_lock() {
            Err(fs::TryLockError::WouldBlock) => {
                bail!("another `ppool up` is running on {}; stop it, or choose another --dir", path.display())
            }
            outcome => outcome?,
        }
        let directory = Directory { path: path.canonicalize()?, created, handle };
        directory.clear_if_unformatted()?;
        Ok(directory)
    }

    /// Leaves no trace of a pool that never came to be.
    pub fn close(&self) -> Result<()> {
        self.clear_if_unformatted()?;
        if self.created {
            let _ = fs::remove_dir(&self.path); // fails if there is a pool in it
        }
        Ok(())
    }

    pub fn join(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    pub fn pool_file(&self) -> PoolPath {
        PoolPath { path: self.join(POOL) }
    }

    pub fn region(&self, index: u16) -> PathBuf {
        self.join(&format!("box{index}.region"))
    }

    pub fn log(&self, name: &str) -> PathBuf {
        self.join(LOGS).join(format!("{name}.log"))
    }

    pub fn open_log(&self, name: &str) -> std::io::Result<File> {
        fs::create_dir_all(self.join(LOGS))?;
        File::options().create(true).append(true).open(self.log(name))
    }

    /// Moves what a long log holds to `NAME.log.1`. The node keeps the file open, so it is copied and emptied, and
    /// a line that is written in between is lost.
    pub fn rotate_log(&self, name: &str) -> std::io::Result<()> {
        let log = self.log(name);
        if fs::metadata(&log)?.len() > LOG_BYTES_MAX {
            // On a full disk, emptying it matters more than keeping it.
            let _ = fs::copy(&log, log.with_extension("log.1"));
            self.open_log(name)?.set_len(0)?;
        }
        Ok(())
    }

    pub fn state(&self) -> Result<Option<State>> {
        let path = self.join(STATE);
        match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => {
                serde_json::from_slice(&bytes?).with_context(|| format!("cannot read {}", path.display()))
            }
        }
    }

    pub fn save_state(&self, state: &State) -> Result<()> {
        self.write_json(STATE, state)
    }

    pub fn mark_formatted(&self) -> Result<()> {
        let state = self.state()?.with_context(|| format!("{STATE} has gone"))?;
        self.save_state(&State { formatted: true, ..state })
    }

    /// A reader, or a power loss, sees the old file or the new one.
    pub fn write_json(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let partial = self.join(&format!(".{name}.new"));
        let write = || {
            let mut file = File::create(&partial)?;
            file.write_all(&serde_json::to_vec_pretty(value)?)?;
            file.sync_all()?;
            fs::rename(&partial, self.join(name))?;
            self.handle.sync_all()
        };
        write().with_context(|| format!("cannot write {}", self.join(name).display()))
    }

    /// Refuses to make a pool over files that `up` did not write.
    pub fn ensure_unused(&self, boxes: u16) -> Result<()> {
        for path in self.files_of_new_pool(boxes) {
            ensure!(
                !path.exists(),
                "{} exists, but there is no {STATE} from `ppool up` beside it; choose another --dir",
                path.display()
            );
        }
        Ok(())
    }

    pub fn free_bytes(&self) -> Result<u64> {
        let disk = rustix::fs::fstatvfs(&self.handle)?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    fn files_of_new_pool(&self, boxes: u16) -> impl Iterator<Item = PathBuf> {
        let others = [POOL, NODES, CERTIFICATES, LOGS].map(|name| self.join(name));
        (0..boxes).map(|index| self.region(index)).chain(others)
    }

    fn clear_if_unformatted(&self) -> Result<()> {
        let Some(State { formatted: false, boxes, .. }) = self.state()? else { return Ok(()) };
        for path in self.files_of_new_pool(boxes).chain([self.join(STATE)]).filter(|path| path.exists()) {
            let removed = if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
            removed.with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(())
    }
}
