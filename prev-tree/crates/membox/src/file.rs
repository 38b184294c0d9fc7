//! Opens or creates the region file: a [`header`], then the region. A DAX device has the same bytes.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::fs::{Advice, FallocateFlags};
use rustix::io::Errno;

use crate::config::Config;
use crate::durability::{Durability, Platform};
use crate::error::Error;
use crate::header::{self, HEADER_BYTES, Header, Unreadable};
use crate::mapping::Mapping;
use crate::medium::{self, Medium};
use crate::reservation::{self, Unreserved};

const SIZE_BYTES_MAX: u64 = 1 << 46;
const LOCK_TRIES: u32 = 100;
const LOCK_PAUSE: Duration = Duration::from_millis(10);

pub struct RegionFile {
    pub file: Arc<File>,
    /// Of the whole file. It keeps the file locked for as long as it lives.
    pub mapping: Arc<Mapping>,
    pub medium: Medium,
    pub durability: Durability,
    pub unreserved: Option<Unreserved>,
}

impl RegionFile {
    pub fn open(config: &Config) -> Result<RegionFile, Error> {
        let path = &config.file;
        let failed = |error| Error::of_file(path, error);
        let existed = path.symlink_metadata().is_ok();
        let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path);
        let file = file.map_err(failed)?;
        let medium = Medium::of(&file).map_err(failed)?.ok_or_else(|| Error::NotARegion(path.clone()))?;
        let opening = Opening { config, file, medium };
        opening.lock()?;

        let length_bytes = opening.file.metadata().map_err(failed)?.len();
        let is_device = matches!(medium, Medium::DaxDevice(_));
        let open = || {
            let platform = Platform { medium, by_rdma: config.rdma.is_some(), vouch: config.vouch };
            let durability = platform.durability().or_else(|doubt| config.stand_in(medium, doubt))?;
            let mapping = match length_bytes {
                _ if is_device => opening.open_device()?,
                0 => opening.create()?,
                _ => opening.reopen(length_bytes)?,
            };
            Ok((durability, mapping))
        };
        let (durability, mapping) = open().inspect_err(|_: &Error| {
            if length_bytes == 0 && !is_device {
                let _ = if existed { opening.file.set_len(0) } else { fs::remove_file(path) };
            }
        })?;
        let unreserved = if is_device || config.sparse { None } else { opening.complete_reservation()? };
        Ok(RegionFile { unreserved, file: opening.file.into(), mapping: mapping.into(), medium, durability })
    }
}

struct Opening<'a> {
    config: &'a Config,
    file: File,
    medium: Medium,
}

fn is_valid_size(size_bytes: u64) -> bool {
    (2 * HEADER_BYTES..=SIZE_BYTES_MAX).contains(&size_bytes) && size_bytes.is_multiple_of(HEADER_BYTES)
}

impl Opening<'_> {
    fn failed(&self, error: impl Into<io::Error>) -> Error {
        Error::of_file(&self.config.file, error.into())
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

    fn create(&self) -> Result<Mapping, Error> {
        let size_bytes = self.config.size_bytes / HEADER_BYTES * HEADER_BYTES;
        if !is_valid_size(size_bytes) {
            return Err(Error::Size(self.config.size_bytes));
        }
        let header = Header { pool: self.config.pool.id_digest(), size_bytes };
        // The header is durable before the file grows, so a crash leaves nothing that we cannot finish.
        let write = || {
            reservation::write_in_place(&self.file)?;
            self.file.write_all_at(&header.encode(), 0)?;
            self.file.sync_all()?;
            File::open(self.config.file.canonicalize()?.with_file_name(""))?.sync_all()
        };
        write().map_err(|error| self.failed(error))?;
        self.map(size_bytes)
    }

    fn reopen(&self, length_bytes: u64) -> Result<Mapping, Error> {
        if length_bytes < HEADER_BYTES {
            return Err(Error::NotARegion(self.config.file.clone()));
        }
        self.drop_cached_pages()?;
        // A file that is only a header was being created when its box died.
        let header =
            self.read_header(&self.file, |size_bytes| [size_bytes, HEADER_BYTES].contains(&length_bytes))?;
        self.map(header.size_bytes)
    }

    /// A device has its size already, and is reached only through its mapping.
    fn open_device(&self) -> Result<Mapping, Error> {
        let size_bytes = medium::device_bytes(&self.file).map_err(|error| self.failed(error))?;
        if !is_valid_size(size_bytes) {
            return Err(Error::Size(size_bytes));
        }
        let mapping = Mapping::direct(&self.file, size_bytes as usize).map_err(|error| self.failed(error))?;
        // Nothing is ever cleared here: a region that has lost its header may still be the last copy of some key.
        if mapping.words().iter().all(|word| word.load(Relaxed) == 0) {
            let header = Header { pool: self.config.pool.id_digest(), size_bytes };
            mapping.write_all_at(&header.encode(), 0).map_err(|error| self.failed(error))?;
        }
        // The usual advice is to delete the file, which must not be done to a device.
        self.read_header(&mapping, |recorded| recorded == size_bytes).map_err(|error| match error {
            Error::NotARegion(path) | Error::DamagedHeader(path) | Error::OtherPool(path) => {
                Error::DeviceInUse(path)
            }
            other => other,
        })?;
        if self.config.populate {
            mapping.populate();
        }
        Ok(mapping)
    }

    /// Checks that the header is this pool's and that its size `fits`, and repairs a damaged copy.
    fn read_header(&self, file: &dyn FileExt, fits: impl FnOnce(u64) -> bool) -> Result<Header, Error> {
        let path = self.config.file.clone();
        let mut page = [0; HEADER_BYTES as usize];
        file.read_exact_at(&mut page, 0).map_err(|error| self.failed(error))?;
        page[header::ODOMETER_AT..][..8].fill(0);
        let header = Header::decode(&page).map_err(|reason| match reason {
            Unreadable::NotAHeader => Error::NotARegion(path.clone()),
            Unreadable::Damaged => Error::DamagedHeader(path.clone()),
            Unreadable::OtherFormat(format) => Error::OtherFormat(path.clone(), format),
        })?;
        if !is_valid_size(header.size_bytes) || !fits(header.size_bytes) {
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
            header::repair(file, &page, &header).map_err(|error| self.failed(error))?;
        }
        Ok(header)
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
        self.file.sync_all().map_err(Error::of_sync)?;
        rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed).map_err(|error| self.failed(error))
    }

    fn complete_reservation(&self) -> Result<Option<Unreserved>, Error> {
        let unreserved = reservation::complete(&self.file).map_err(|error| self.failed(error))?;
        if let Some(reason) = unreserved {
            let file = self.config.file.display();
            tracing::warn!(%file, "the region's space is not reserved, so a full disk stops this box: {reason}");
        }
        Ok(unreserved)
    }

    /// Gives the file its size and its space, and maps it.
    fn map(&self, size_bytes: u64) -> Result<Mapping, Error> {
        let system = rustix::fs::fstatfs(&self.file).map_err(|error| self.failed(error))?;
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
        let map = if self.medium.is_persistent_memory() { Mapping::direct } else { Mapping::new };
        let mapping = map(&self.file, size_bytes as usize).map_err(|error| self.failed(error))?;
        // Before the space is reserved: a huge page is made from a hole faster than from small pages.
        if self.config.populate && self.medium == Medium::Memory {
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
        self.file.sync_all().map_err(Error::of_sync)?;
        Ok(mapping)
    }
}
