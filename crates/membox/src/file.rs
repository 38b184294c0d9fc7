//! Opens or creates the region file: a [`header`], then the region.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::time::Duration;

use rustix::fs::{Advice, FallocateFlags};
use rustix::io::Errno;

use crate::config::Config;
use crate::error::Error;
use crate::header::{self, HEADER_BYTES, Header, Unreadable};
use crate::mapping::Mapping;

const SIZE_BYTES_MAX: u64 = 1 << 46;
const LOCK_TRIES: u32 = 100;
const LOCK_PAUSE: Duration = Duration::from_millis(10);

pub struct RegionFile {
    pub file: File,
    /// Of the whole file. It keeps the file locked for as long as it lives.
    pub mapping: Mapping,
    /// Whether a flush has to sync. On tmpfs the mapping is the medium.
    pub on_disk: bool,
    pub learned_address: Option<String>,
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
        if metadata.len() > 0 {
            return opening.reopen(metadata.len());
        }
        let created = opening.create().inspect_err(|_| {
            let _ = if existed { opening.file.set_len(0) } else { fs::remove_file(path) };
        });
        let (mapping, on_disk) = created?;
        Ok(RegionFile { file: opening.file, mapping, on_disk, learned_address: None })
    }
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
        let header = Header { pool: self.config.pool.id_digest(), size_bytes, learned_address: None };
        // The header is durable before the file grows, so a crash leaves nothing that we cannot finish.
        let write = || {
            self.file.write_all_at(&header.encode(), 0)?;
            self.file.sync_all()?;
            File::open(self.config.file.canonicalize()?.with_file_name(""))?.sync_all()
        };
        write().map_err(|error| self.failed(error))?;
        self.map(size_bytes)
    }

    fn reopen(self, length_bytes: u64) -> Result<RegionFile, Error> {
        let path = self.config.file.clone();
        if length_bytes < HEADER_BYTES {
            return Err(Error::NotARegion(path));
        }
        self.drop_cached_pages()?;
        let mut page = [0; HEADER_BYTES as usize];
        self.file.read_exact_at(&mut page, 0).map_err(|error| self.failed(error))?;
        let header = Header::decode(&page).map_err(|reason| match reason {
            Unreadable::NotAHeader => Error::NotARegion(path.clone()),
            Unreadable::Damaged => Error::DamagedHeader(path.clone()),
            Unreadable::OtherFormat(format) => Error::OtherFormat(path.clone(), format),
        })?;
        // A file that is only a header was being created when its box died.
        let whole = length_bytes == header.size_bytes || length_bytes == HEADER_BYTES;
        if !is_valid_size(header.size_bytes) || !whole {
            return Err(Error::NotARegion(path));
        }
        if header.pool != self.config.pool.id_digest() {
            return Err(Error::OtherPool(path));
        }
        if header.encode() != page {
            tracing::warn!(
                file = %path.display(),
                "the header of the region file was damaged, and is repaired from its copy; check the disk"
            );
            header::repair(&self.file, &page, &header).map_err(|error| self.failed(error))?;
        }
        let (mapping, on_disk) = self.map(header.size_bytes)?;
        Ok(RegionFile { file: self.file, mapping, on_disk, learned_address: header.learned_address })
    }

    /// Makes this run see what the disk holds, however the last run ended.
    ///
    /// After a failed sync the kernel keeps the pages that it could not write, and marks them clean. A box that
    /// trusted them would serve and "flush" bytes that vanish when they leave the cache. No record of such a
    /// failure is sure to survive, so every start drops the cache. On tmpfs this does nothing.
    ///
    /// The kernel keeps pages that another process has mapped, so nothing else may map a region file.
    fn drop_cached_pages(&self) -> Result<(), Error> {
        // The last run may have died between a change and its sync, and dirty pages are not dropped.
        self.file.sync_all().map_err(Error::Sync)?;
        rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed).map_err(|error| self.failed(error))
    }

    /// Gives the file its size and its space, and maps it. Also returns whether it is on a disk.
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
        self.file.sync_all().map_err(Error::Sync)?;
        Ok((mapping, on_disk))
    }
}
