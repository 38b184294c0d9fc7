//! The first 4 KiB of a region file, which say whose region it is.
//!
//! ```text
//! at 0 and 2048     "PPOOLREG" | format u64 | pool id [16] | size of the file u64 | zeros | crc32c
//! at 1024           the [odometer](crate::origin::Odometer) u64, without a checksum: any value will do
//! ```
//!
//! The first line is one sector of 512 bytes, and is stored twice. No field is believed unless its sector's
//! checksum is right, so damage is never mistaken for another pool or another format. Later formats must
//! keep the magic, the format and the checksum where they are.

use std::io;
use std::os::unix::fs::FileExt;

pub const FORMAT: u64 = fabric::FORMAT_VERSION as u64;
/// The region begins this far into its file.
pub const HEADER_BYTES: u64 = 4096;
pub const ODOMETER_AT: usize = 1024;

const MAGIC: &[u8; 8] = b"PPOOLREG";
const SECTOR_BYTES: usize = 512;
const PAYLOAD_BYTES: usize = SECTOR_BYTES - 4;
const FIELD_BYTES: usize = 40;
/// The sectors that hold the copies of the fields.
const FIELD_SECTORS: [usize; 2] = [0, 4];

pub type Page = [u8; HEADER_BYTES as usize];
type Sector = [u8; SECTOR_BYTES];

#[derive(Debug, PartialEq, Eq)]
pub struct Header {
    pub pool: [u8; 16],
    pub size_bytes: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Unreadable {
    NotAHeader,
    Damaged,
    OtherFormat(u64),
}

impl Header {
    pub fn encode(&self) -> Page {
        let mut page = [0; HEADER_BYTES as usize];
        let sectors = page.as_chunks_mut().0;
        let fields = [&MAGIC[..], &FORMAT.to_le_bytes(), &self.pool, &self.size_bytes.to_le_bytes()].concat();
        for index in FIELD_SECTORS {
            sectors[index] = seal(&fields);
        }
        page
    }

    pub fn decode(page: &Page) -> Result<Header, Unreadable> {
        let fields = sound_copy(page).ok_or_else(|| diagnose(page))?;
        let word = |at: usize| u64::from_le_bytes(*fields[at..].first_chunk().expect("within the sector"));
        if !fields.starts_with(MAGIC) {
            return Err(Unreadable::NotAHeader);
        }
        if word(8) != FORMAT {
            return Err(Unreadable::OtherFormat(word(8)));
        }
        let pool = *fields[16..].first_chunk().expect("within the sector");
        Ok(Header { pool, size_bytes: word(32) })
    }
}

/// Says what a page is that has no sound copy of the fields.
fn diagnose(page: &Page) -> Unreadable {
    // Format 1 had one copy, and no checksum.
    let format_1 = [&MAGIC[..], &1u64.to_le_bytes()].concat();
    if page.starts_with(&format_1) && page[FIELD_BYTES..].iter().all(|&byte| byte == 0) {
        Unreadable::OtherFormat(1)
    } else if FIELD_SECTORS.iter().any(|index| page[index * SECTOR_BYTES..].starts_with(MAGIC)) {
        Unreadable::Damaged
    } else {
        Unreadable::NotAHeader
    }
}

/// Rewrites the sectors of `found` that differ from `header`, and leaves the sound copies alone.
pub fn repair(file: &dyn FileExt, found: &Page, header: &Header) -> io::Result<()> {
    let wanted = header.encode();
    for (index, (found, wanted)) in found.chunks(SECTOR_BYTES).zip(wanted.chunks(SECTOR_BYTES)).enumerate() {
        if found != wanted {
            file.write_all_at(wanted, (index * SECTOR_BYTES) as u64)?;
        }
    }
    Ok(())
}

fn seal(payload: &[u8]) -> Sector {
    let mut sector = [0; SECTOR_BYTES];
    sector[..payload.len()].copy_from_slice(payload);
    let checksum = crc_fast::crc32_iscsi(&sector[..PAYLOAD_BYTES]);
    sector[PAYLOAD_BYTES..].copy_from_slice(&checksum.to_le_bytes());
    sector
}

/// The payload of the first copy whose checksum is right.
fn sound_copy(page: &Page) -> Option<&[u8]> {
    FIELD_SECTORS.into_iter().find_map(|index| {
        let (payload, checksum) = page[index * SECTOR_BYTES..][..SECTOR_BYTES].split_at(PAYLOAD_BYTES);
        (crc_fast::crc32_iscsi(payload).to_le_bytes() == checksum).then_some(payload)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn header() -> Header {
        Header { pool: [7; 16], size_bytes: 1 << 30 }
    }

    #[test]
    fn any_flipped_bit_is_survived() {
        for bit in 0..HEADER_BYTES as usize * 8 {
            let mut page = header().encode();
            page[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Header::decode(&page), Ok(header()));
        }
    }

    #[test]
    fn a_flipped_bit_in_each_copy_is_damage() {
        for bit in MAGIC.len() * 8..SECTOR_BYTES * 8 {
            let mut page = header().encode();
            for index in FIELD_SECTORS {
                page[index * SECTOR_BYTES + bit / 8] ^= 1 << (bit % 8);
            }
            assert_eq!(Header::decode(&page), Err(Unreadable::Damaged));
        }
    }

    #[test]
    fn a_later_format_is_named() {
        let mut page = [0; HEADER_BYTES as usize];
        page[..SECTOR_BYTES].copy_from_slice(&seal(&[&MAGIC[..], &9u64.to_le_bytes()].concat()));
        assert_eq!(Header::decode(&page), Err(Unreadable::OtherFormat(9)));
    }
}
