//! A region file.
//!
//! ```text
//! file     header 4096 | region
//! header   at 0 and 2048: "PPOOLREG" | format 8 | pool id 16 | size of the file 8 | zeros | crc32c, in 512 bytes
//! sealed   length 8 | checksum 8 | a value in postcard's encoding
//! ```

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use crate::bits::{checksum, number};
use crate::error::Error;

pub const HEADER_BYTES: u64 = 4096;
/// The nodes of an `up` that was killed take a moment to end.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);
/// A box mixed this into the mark of its medium, where it could read it.
const MACHINE_GENERATION: &str = "/sys/firmware/qemu_fw_cfg/by_name/etc/vmgenid_guid/raw";

/// What the start of a region file says. Later formats keep it as it is.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub format: u64,
    /// The digest of the id in the pool file.
    pub pool: [u8; 16],
    pub file_bytes: u64,
}

impl Header {
    /// `None` if there is no such file, or neither copy of its header is sound.
    pub fn of(path: &Path) -> Result<Option<Header>, Error> {
        let mut page = [0; HEADER_BYTES as usize];
        match File::open(path).and_then(|file| file.read_exact_at(&mut page, 0)) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {
                return Ok(None);
            }
            read => read.map_err(|error| Error::File(path.into(), error))?,
        }
        Ok([0, 2048].into_iter().find_map(|start| {
            let (fields, sum) = page[start..start + 512].split_at(508);
            let is_sound =
                fields.starts_with(b"PPOOLREG") && crc_fast::crc32_iscsi(fields).to_le_bytes() == sum;
            let pool = *fields[16..].first_chunk()?;
            is_sound.then(|| Header {
                format: number(&fields[8..16]),
                pool,
                file_bytes: number(&fields[32..40]),
            })
        }))
    }
}

/// No box starts on its file while this lives.
pub struct Region {
    pub path: PathBuf,
    pub header: Header,
    file: File,
}

impl Region {
    pub fn open(path: &Path, header: Header) -> Result<Region, Error> {
        let failed = |error| Error::File(path.into(), error);
        let file = File::open(path).map_err(failed)?;
        let give_up_at = Instant::now() + LOCK_PATIENCE;
        loop {
            match file.try_lock_shared() {
                Ok(()) => return Ok(Region { path: path.into(), header, file }),
                Err(TryLockError::Error(error)) => return Err(failed(error)),
                Err(TryLockError::WouldBlock) if Instant::now() > give_up_at => {
                    return Err(Error::InUse(path.into()));
                }
                Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_PATIENCE / 100),
            }
        }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.header.file_bytes.saturating_sub(HEADER_BYTES)
    }

    /// What cannot be read counts as damaged, for another replica may have it.
    pub(crate) fn read(&self, address: u64, length: usize) -> Option<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, HEADER_BYTES + address).ok().map(|()| bytes)
    }

    pub(crate) fn word(&self, address: u64) -> u64 {
        self.read(address, 8).map_or(0, |bytes| number(&bytes))
    }

    /// The bytes of the sealed value at `address`.
    pub(crate) fn unseal(&self, address: u64, room_bytes: u64) -> Option<Vec<u8>> {
        let length = Some(self.word(address)).filter(|length| (16..=room_bytes).contains(length))?;
        let body = self.read(address + 16, length as usize - 16)?;
        (checksum(self.header.format, &body) == self.word(address + 8)).then_some(body)
    }

    /// Whether this is the very file on which a box ran under `boot`. The low 24 bits of that are a mark of its medium.
    pub(crate) fn is_medium_of(&self, boot: u64) -> bool {
        let mark = || -> io::Result<u64> {
            let metadata = self.file.metadata()?;
            let born = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
            let mut marks = fs::read(MACHINE_GENERATION).unwrap_or_default();
            marks.extend(metadata.ino().to_le_bytes());
            marks.extend(born.unwrap_or_default().as_nanos().to_le_bytes());
            Ok(crc_fast::crc32_iscsi(&marks).into())
        };
        mark().is_ok_and(|mark| (mark ^ boot).trailing_zeros() >= 24)
    }
}
