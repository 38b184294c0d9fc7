//! Turns a page that the disk cannot read into damage, which the pool finds and repairs like any other.
//!
//! In the mapping such a page would end the box, so each is first read through the file. One that fails is overwritten whole,
//! which also makes a disk replace the sector. It gets noise, for zeros have meanings.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::{Arc, Mutex};

use rustix::fs::{Advice, OFlags};

use crate::header::HEADER_BYTES;
use crate::unsynced::PAGE_BYTES;

/// A disk that fails more often than this in one run is not worth mending.
const GIVEN_UP_MAX: u32 = 256;
const TRIES: usize = 3;

pub struct Sectors {
    file: Arc<File>,
    given_up: Mutex<u32>,
}

impl Sectors {
    pub fn of(file: Arc<File>) -> Sectors {
        // As for the mapping, nothing is read ahead. Neither is a read worth a change of the file's metadata.
        let _ = rustix::fs::fadvise(&file, 0, None, Advice::Random);
        let _ = rustix::fs::fcntl_setfl(&file, OFlags::NOATIME);
        Sectors { file, given_up: Mutex::default() }
    }

    /// Brings a page of the region into the kernel's cache, unless the whole disk fails.
    pub fn load(&self, page: usize) {
        let offset = HEADER_BYTES + (page * PAGE_BYTES) as u64;
        if !self.is_unreadable(offset) {
            return;
        }
        let mut given_up = self.given_up.lock().expect("nobody panics with the lock");
        // A disk that is only away has lost nothing, and other boxes may share it.
        if *given_up < GIVEN_UP_MAX
            && (0..TRIES).all(|_| self.is_unreadable(offset) && self.read_header().is_ok())
        {
            *given_up += 1;
            tracing::error!(
                offset,
                "a page of the region file cannot be read, and is now damage for the pool to repair; check the disk"
            );
            let mut noise = [0u8; PAGE_BYTES];
            rand::fill(&mut noise);
            let _ = self.file.write_all_at(&noise, offset);
        }
    }

    fn is_unreadable(&self, offset: u64) -> bool {
        let is_of_medium = |error: io::Error| matches!(error.raw_os_error(), Some(libc::EIO | libc::ENODATA));
        self.file.read_at(&mut [0], offset).is_err_and(is_of_medium)
    }

    /// From the disk itself, and not from the cache.
    fn read_header(&self) -> io::Result<()> {
        #[repr(align(4096))]
        struct Aligned([u8; PAGE_BYTES]);
        let own = format!("/proc/self/fd/{}", self.file.as_raw_fd());
        let uncached = File::options().read(true).custom_flags(libc::O_DIRECT).open(own)?;
        uncached.read_exact_at(&mut Aligned([0; PAGE_BYTES]).0, 0)
    }
}
