//! The directory that `up` keeps a pool in.
//!
//! `up.json` is written before any other file, and says `formatted` before `up` serves a client. No other directory is
//! ever cleared. Nor is one in which a box runs or has a label, for somebody may have finished that pool by hand.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::membership::CERTIFICATES;
use crate::options::PoolPath;

pub const STATE: &str = "up.json";
pub const POOL: &str = "pool.toml";
pub const LOGS: &str = "logs";
const LOG_BYTES_MAX: u64 = 16 << 20;
pub const NODES: &str = "nodes.json";

/// What a reopened pool must remember.
#[derive(Clone, Serialize, Deserialize)]
pub struct State {
    pub formatted: bool,
    pub boxes: u16,
    pub box_size_bytes: u64,
    /// By index, for boxes that were added by hand before an upgrade.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub other_sizes_bytes: BTreeMap<u16, u64>,
    /// The ports that `up` chose, by what listens on them.
    pub ports: BTreeMap<String, u16>,
}

impl State {
    pub fn size_bytes(&self, index: u16) -> u64 {
        self.other_sizes_bytes.get(&index).copied().unwrap_or(self.box_size_bytes)
    }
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
        let handle = fabric::create_directory(path).and_then(|()| File::open(path)).with_context(|| {
            format!("cannot use {} as a directory; choose another with --dir", path.display())
        })?;
        // The child of an `up` that was killed shares its lock, until that child has started its own program.
        ensure!(
            lock_patiently(&handle)?,
            "another `ppool up` is running on {}; stop it, or choose another --dir",
            path.display()
        );
        let directory = Directory { path: path.canonicalize()?, created, handle };
        // Whoever has been here since may have used the secret and the certificates for boxes on other files.
        let aside = directory.join(&format!("unfinished-{:08x}", rand::random::<u32>()));
        directory.clear_if_unformatted(Some(&aside))?;
        Ok(directory)
    }

    /// Leaves no trace of a pool that never came to be.
    pub fn close(&self) -> Result<()> {
        self.clear_if_unformatted(None)?;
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

    pub fn witness_region(&self, index: usize) -> PathBuf {
        self.join(&format!("witness{index}.region"))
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
        let witnesses =
            (0..mender::witness_boxes_needed(boxes.into())).map(|index| self.witness_region(index));
        (0..boxes).map(|index| self.region(index)).chain(witnesses).chain(others)
    }

    /// All but the regions is moved `aside`, if that is given.
    fn clear_if_unformatted(&self, aside: Option<&Path>) -> Result<()> {
        let Some(State { formatted: false, boxes, .. }) = self.state()? else { return Ok(()) };
        // They stay locked until they are gone.
        let regions = (0..boxes).filter_map(|index| lock_region(&self.region(index)).transpose());
        let regions = regions.collect::<Result<Vec<File>>>()?;
        let mut labelled = 0;
        for region in &regions {
            labelled += u16::from(has_label(region)?);
        }
        if labelled == boxes {
            return self.mark_formatted();
        }
        ensure!(
            labelled == 0,
            "{} has a pool that `up` did not finish, and which may hold data. Start its nodes by hand, as {NODES} \
             lists them, or delete it, or choose another --dir",
            self.path.display()
        );
        if let Some(aside) = aside {
            for name in [POOL, CERTIFICATES, LOGS].into_iter().filter(|name| self.join(name).exists()) {
                let moved = fabric::create_directory(aside)
                    .and_then(|()| fs::rename(self.join(name), aside.join(name)));
                moved.with_context(|| format!("cannot move {name} to {}", aside.display()))?;
                tracing::warn!("an earlier `up` did not finish; its {name} is now in {}", aside.display());
            }
        }
        for path in self.files_of_new_pool(boxes).chain([self.join(STATE)]).filter(|path| path.exists()) {
            let removed = if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
            removed.with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(())
    }
}

/// Returns false if somebody else keeps the lock.
fn lock_patiently(file: &File) -> std::io::Result<bool> {
    let give_up_at = Instant::now() + LOCK_PATIENCE;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(true),
            Err(fs::TryLockError::Error(error)) => return Err(error),
            Err(fs::TryLockError::WouldBlock) if Instant::now() > give_up_at => return Ok(false),
            Err(fs::TryLockError::WouldBlock) => std::thread::sleep(LOCK_PATIENCE / 100),
        }
    }
}

/// `None` if there is no such file.
fn lock_region(path: &Path) -> Result<Option<File>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file.with_context(|| format!("cannot read {}", path.display()))?,
    };
    ensure!(
        lock_patiently(&file)?,
        "a box is running on {}; stop it, or choose another --dir",
        path.display()
    );
    Ok(Some(file))
}

/// Whether anything has been written where a label goes, however damaged it is now.
pub fn has_label(region: &File) -> Result<bool> {
    let region_bytes = region.metadata()?.len().saturating_sub(membox::HEADER_BYTES);
    if region_bytes == 0 {
        return Ok(false);
    }
    for address in layout::Label::place(region_bytes).addresses {
        let mut start = [0; 16];
        region.read_exact_at(&mut start, membox::HEADER_BYTES + address)?;
        if start != [0; 16] {
            return Ok(true);
        }
    }
    Ok(false)
}
