//! The region file: a header, then the region.
//!
//! ```text
//! header  "PPOOLREG" | format u64 | pool id [16] | size of the file u64 | zeros up to 4 KiB
//! ```

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::time::Duration;

use rustix::fs::{Advice, FallocateFlags};
use rustix::io::Errno;

use crate::mapping::Mapping;
use crate::{Config, Error};

pub const FORMAT: u64 = 1;
pub const HEADER_BYTES: u64 = 4096;
const MAGIC: &[u8; 8] = b"PPOOLREG";
const SIZE_BYTES_MAX: u64 = 1 << 46;
const LOCK_TRIES: u32 = 100;
const LOCK_PAUSE: Duration = Duration::from_millis(10);

pub struct RegionFile {
    pub file: File,
    /// Of the whole file. It keeps the file locked for as long as it lives.
    pub mapping: Mapping,
    /// Whether a flush has to sync. On tmpfs the mapping is the medium.
    pub on_disk: bool,
}

impl RegionFile {
    pub fn open(config: &Config) -> Result<RegionFile, Error> {
        let path = &config.file;
        let existed = path.symlink_metadata().is_ok();
        let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path);
        let opening = Opening { config, file: file.map_err(|error| Error::File(path.clone(), error))? };
        opening.lock()?;

        let metadata = opening.file.metadata().map_err(|error| opening.failed(error))?;
        if !metadata.is_file() {
            return Err(Error::NotARegion(path.clone()));
        }
        let (mapping, on_disk) = match metadata.len() {
            0 => opening.create().inspect_err(|_| {
                let _ = if existed { opening.file.set_len(0) } else { fs::remove_file(path) };
            })?,
            length_bytes => opening.map(opening.read_header(length_bytes)?)?,
        };
        Ok(RegionFile { file: opening.file, mapping, on_disk })
    }
}

/// For after a failed sync, once `file` is no longer mapped. The kernel keeps the pages that it could not write
/// and calls them clean, so the next run would vouch for bytes that vanish when they leave the cache.
pub fn forget_cached_pages(file: &File) {
    // Dirty pages would stay.
    let _ = file.sync_data();
    let _ = rustix::fs::fadvise(file, 0, None, Advice::DontNeed);
}

struct Opening<'a> {
    config: &'a Config,
    file: File,
}

fn is_valid_size(size_bytes: u64) -> bool {
    (2 * HEADER_BYTES..=SIZE_BYTES_MAX).contains(&size_bytes) && size_bytes.is_multiple_of(HEADER_BYTES)
}

impl Opening<'_> {
    fn failed(&self, error: impl Into<io::Error>) -> Error {
        Error::File(self.config.file.clone(), error.into())
    }

    /// The kernel can release a killed box's lock a moment after it has reported the death.
    fn lock(&self) -> Result<(), Error> {
        for _ in 0..LOCK_TRIES {
            match self.file.try_lock() {
                Ok(()) => return Ok(()),
                Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_PAUSE),
                Err(TryLockError::Error(error)) => return Err(self.failed(error)),
            }
        }
        Err(Error::InUse(self.config.file.clone()))
    }

    fn create(&self) -> Result<(Mapping, bool), Error> {
        let size_bytes = self.config.size_bytes / HEADER_BYTES * HEADER_BYTES;
        if !is_valid_size(size_bytes) {
            return Err(Error::Size(self.config.size_bytes));
        }
        let pool = self.config.pool.id_digest();
        let mut header = [&MAGIC[..], &FORMAT.to_le_bytes(), &pool, &size_bytes.to_le_bytes()].concat();
        header.resize(HEADER_BYTES as usize, 0);
        // The header is durable before the file grows, so a crash leaves nothing that we cannot finish.
        let write = || {
            self.file.write_all_at(&header, 0)?;
            self.file.sync_all()?;
            File::open(self.config.file.canonicalize()?.with_file_name(""))?.sync_all()
        };
        write().map_err(|error| self.failed(error))?;
        self.map(size_bytes)
    }

    /// The size that the header gives, if it is one of ours.
    fn read_header(&self, length_bytes: u64) -> Result<u64, Error> {
        let path = self.config.file.clone();
        if length_bytes < HEADER_BYTES {
            return Err(Error::NotARegion(path));
        }
        let mut fields = [[0; 8]; 5];
        self.file.read_exact_at(fields.as_flattened_mut(), 0).map_err(|error| self.failed(error))?;
        let [magic, format, pool @ .., size] = fields;
        let (format, size_bytes) = (u64::from_le_bytes(format), u64::from_le_bytes(size));
        if magic == *MAGIC && format != FORMAT {
            return Err(Error::OtherFormat(path, format));
        }
        let whole = length_bytes == size_bytes || length_bytes == HEADER_BYTES;
        if magic != *MAGIC || !is_valid_size(size_bytes) || !whole {
            return Err(Error::NotARegion(path));
        }
        if pool.as_flattened() != self.config.pool.id_digest() {
            return Err(Error::OtherPool(path));
        }
        Ok(size_bytes)
    }

    fn map(&self, size_bytes: u64) -> Result<(Mapping, bool), Error> {
        let system = rustix::fs::fstatfs(&self.file).map_err(|error| self.failed(error))?;
        let on_disk = system.f_type != libc::TMPFS_MAGIC;
        let held_bytes = self.file.metadata().map_err(|error| self.failed(error))?.blocks() * 512;
        let needed_bytes = size_bytes.saturating_sub(held_bytes);
        let reserve = needed_bytes > 0 && (!self.config.sparse || self.config.populate);
        let free_bytes = system.f_bavail * system.f_bsize as u64;
        let no_space = || Error::NoSpace { path: self.config.file.clone(), needed_bytes, free_bytes };
        // A file system without a limit reports no blocks at all.
        if reserve && system.f_blocks > 0 && needed_bytes > free_bytes {
            return Err(no_space());
        }

        self.file.set_len(size_bytes).map_err(|error| self.failed(error))?;
        let mapping = Mapping::new(&self.file, size_bytes as usize).map_err(|error| self.failed(error))?;
        // Before the space is reserved: a huge page is made from a hole faster than from small pages.
        if self.config.populate && !on_disk {
            mapping.use_huge_pages();
        }
        if reserve {
            match rustix::fs::fallocate(&self.file, FallocateFlags::empty(), 0, size_bytes) {
                Ok(()) | Err(Errno::OPNOTSUPP) => {}
                Err(Errno::NOSPC) => return Err(no_space()),
                Err(error) => return Err(self.failed(error)),
            }
        }
        if self.config.populate {
            mapping.populate();
        }
        // The last run may have died between a change and its sync, and this one takes every byte for clean.
        if let Err(error) = self.file.sync_all() {
            drop(mapping);
            forget_cached_pages(&self.file);
            return Err(Error::Sync(error));
        }
        Ok((mapping, on_disk))
    }
}
