//! Reads the strings and hashes of a Redis snapshot (an RDB file), and names each key that a pool cannot hold as it is.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek};

use anyhow::{Context, Result, ensure};
use client::{KEY_BYTES_MAX, VALUE_BYTES_MAX, ValueKind};
use crc_fast::{CrcAlgorithm, Digest};
use rdb::constants::encoding_type;
use rdb::types::{RdbValue, Type};
use rdb::{Filter, RdbDecoder};

use super::file::Entry;

pub const MAGIC: &[u8] = b"REDIS";
const CHECKSUM_BYTES: u64 = 8;
const DAMAGED: &str = "the snapshot is damaged or cut short; have Redis write another, with SAVE";
/// Under `rdbchecksum no`, Redis writes zeros. So does a crash that loses the end of a file.
const NO_CHECKSUM: &str = "the snapshot has no checksum, so damage would go unnoticed; load it into a Redis that has `rdbchecksum yes`, and SAVE";

/// Is told of each key that is left out, and what kind of keys that is among.
pub type Leave<'a> = &'a dyn Fn(&[u8], &'static str);

/// The parser asks about a key's database, then about its type, and last about the key, before it reads the value.
struct Sieve<'a> {
    leave: Leave<'a>,
    objection: Cell<Option<&'static str>>,
}

impl Filter for Sieve<'_> {
    fn matches_db(&self, database: u32) -> bool {
        self.objection.set((database != 0).then_some("keys of databases other than 0"));
        true
    }

    fn matches_type(&self, encoding: u8) -> bool {
        let has_expiring_fields =
            (encoding_type::HASH_METADATA_PRE_GA..=encoding_type::HASH_LIST_PACK_EX).contains(&encoding);
        let objection = match Type::from_encoding(encoding) {
            Ok(Type::Hash) if has_expiring_fields => "hashes with fields that expire",
            // The parser reports an unknown type as an error.
            Ok(Type::String | Type::Hash) | Err(_) => return true,
            Ok(Type::List) => "lists",
            Ok(Type::Set) => "sets",
            Ok(Type::SortedSet) => "sorted sets",
            Ok(Type::Stream) => "streams",
            Ok(Type::Module) => "values of modules",
        };
        self.objection.update(|earlier| earlier.or(Some(objection)));
        true
    }

    fn matches_key(&self, key: &[u8]) -> bool {
        self.objection.get().inspect(|objection| (self.leave)(key, objection)).is_none()
    }
}

/// The parser does not look at the checksum, and should not be handed damaged lengths.
pub fn verify(mut file: &File) -> Result<()> {
    file.rewind()?;
    let covered_bytes = file.metadata()?.len().checked_sub(CHECKSUM_BYTES).context(DAMAGED)?;
    let mut digest = Digest::new(CrcAlgorithm::Crc64Redis);
    io::copy(&mut BufReader::new(file.take(covered_bytes)), &mut digest)?;
    let mut checksum = [0; CHECKSUM_BYTES as usize];
    file.read_exact(&mut checksum)?;
    let checksum = u64::from_le_bytes(checksum);
    ensure!(checksum != 0, NO_CHECKSUM);
    ensure!(checksum == digest.finalize(), DAMAGED);
    Ok(())
}

/// The parser allocates whatever a compressed string claims to hold, and no error can be made of an allocation that fails.
/// So this watches what the parser reads, which is one field at a time, and refuses a claim that cannot be true.
struct Guard<R> {
    input: R,
    /// The latest reads, the newest first: the length of each, and its bytes as a number.
    fields: [(usize, u64); 5],
}

impl<R> Guard<R> {
    /// A compressed string is this byte, its length, the length that it claims, and its bytes.
    const COMPRESSED: u64 = 0xc3;
    /// Three bytes of LZF stand for at most 264.
    const RATIO_MAX: u64 = 88;
    /// Other fields can look like a small claim by chance, and it does no harm.
    const HARMLESS_BYTES: u64 = 16 << 20;

    fn has_read_a_false_claim(&self) -> bool {
        let [(4 | 8, claimed), (1, 0x80 | 0x81), before @ ..] = self.fields else { return false };
        let is_false =
            |length: u64| claimed > length.saturating_mul(Self::RATIO_MAX).max(Self::HARMLESS_BYTES);
        let is_short = matches!(before, [(1, length @ ..0x40), (1, Self::COMPRESSED), _] if is_false(length));
        is_short
            || match before {
                [(1, low), (1, high @ 0x40..0x80), (1, Self::COMPRESSED)] => {
                    is_false((high & 0x3f) << 8 | low)
                }
                [(4 | 8, length), (1, 0x80 | 0x81), (1, Self::COMPRESSED)] => is_false(length),
                _ => false,
            }
    }
}

impl<R: Read> Read for Guard<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fields = Default::default();
        self.input.read(buffer)
    }

    /// The parser reads numbers in this way, and strings in the other.
    fn read_exact(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        self.input.read_exact(buffer)?;
        self.fields.rotate_right(1);
        self.fields[0] = (buffer.len(), buffer.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)));
        match self.has_read_a_false_claim() {
            true => Err(io::Error::other("a compressed string claims more bytes than it can hold")),
            false => Ok(()),
        }
    }
}

pub fn entries(input: impl Read, leave: Leave) -> Result<impl Iterator<Item = Result<Entry>>> {
    let input = Guard { input, fields: Default::default() };
    let sieve = Sieve { leave, objection: Cell::new(None) };
    let items = RdbDecoder::new(input, sieve).context("cannot read this kind of Redis snapshot")?;
    Ok(items.filter_map(move |item| item.map(|item| entry(item, leave)).context(DAMAGED).transpose()))
}

fn entry(item: RdbValue, leave: Leave) -> Option<Entry> {
    let (key, value, kind, expires_at_ms) = match item {
        RdbValue::String { key, value, expiry } => (key, value.into(), ValueKind::STRING, expiry),
        RdbValue::Hash { key, values, expiry } => {
            (key, gateway::encode_hash(values), ValueKind::HASH, expiry)
        }
        _ => return None,
    };
    let objection = if key.len() > KEY_BYTES_MAX {
        "keys longer than 1 KiB"
    } else if value.len() > VALUE_BYTES_MAX {
        "values larger than 1 MiB"
    } else if expires_at_ms.is_some_and(|deadline| layout::Entry::clamp_deadline(deadline) < deadline) {
        "keys that expire after the year 10889"
    } else {
        return Some(Entry { key: key.into(), value, kind, expires_at_ms });
    };
    leave(&key, objection);
    None
}

#[test]
fn a_compressed_string_cannot_claim_more_than_it_can_hold() {
    let long = |length: u64| [&[0x81][..], &length.to_be_bytes()].concat();
    let read = |length: &[u8], claim: &[u8], compressed: &[u8]| {
        let file = [b"REDIS0011\x00\x01k\xc3", length, claim, compressed, b"\xff"].concat();
        entries(&file[..], &|_, _| ())
            .unwrap()
            .collect::<Result<Vec<_>>>()
            .map_err(|error| format!("{error:#}"))
    };
    for length in [&[2][..], &[0x40, 2], &[0x80, 0, 0, 0, 2], &long(2)] {
        assert_eq!(read(length, &long(1), b"\x00v").unwrap()[0].value, "v");
        for claim in [&[0x80, 0xff, 0xff, 0xff, 0xff][..], &long(1 << 60)] {
            assert!(read(length, claim, b"\x00v").unwrap_err().contains("claims more"));
        }
    }
    // It is sound, and left out only because it is too large.
    let densest = [&b"\x00v"[..], &b"\xe0\xff\x00".repeat(100_000)].concat();
    assert_eq!(read(&long(densest.len() as u64), &long(1 + 264 * 100_000), &densest), Ok(Vec::new()));
}
