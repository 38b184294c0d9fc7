//! Reads the strings and hashes of a Redis snapshot (an RDB file), and names each key that a pool cannot hold as it is.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, Take};

use anyhow::{Context, Result, bail, ensure};
use client::{KEY_BYTES_MAX, VALUE_BYTES_MAX, ValueKind};
use crc_fast::{CrcAlgorithm, Digest};
use rdb::constants::{encoding_type, op_code};
use rdb::types::{RdbValue, Type};
use rdb::{Filter, RdbDecoder};

use super::file::Entry;
use super::lookahead::Lookahead;

pub const MAGIC: &[u8] = b"REDIS";
const CHECKSUM_BYTES: usize = 8;
const DELIMITER_BYTES: usize = 40;
const CHUNK_BYTES: u64 = 64 << 10;
const FIELDS_BYTES_MAX: u64 = 512;
const HAS_COMMANDS: &str =
    "this is an append-only file, whose commands cannot be imported; load it into Redis, and SAVE";
const DAMAGED: &str = "the snapshot is damaged or cut short; have Redis write another, with SAVE";
const OTHER_KIND: &str = "cannot read this kind of Redis snapshot";
const TOO_LARGE: &str = "values larger than 1 MiB";

/// Is told of each key that is left out, and what kind of keys that is among.
pub type Leave<'a> = &'a dyn Fn(&[u8], &'static str);

/// The parser asks about a key's database, then about its type, and last about the key, before it reads the value.
struct Sieve<'a, R> {
    input: Lookahead<R>,
    encoding: Cell<u8>,
    leave: Leave<'a>,
    objection: Cell<Option<&'static str>>,
}

impl<R: Read> Filter for Sieve<'_, R> {
    fn matches_db(&self, database: u32) -> bool {
        self.objection.set((database != 0).then_some("keys of databases other than 0"));
        true
    }

    fn matches_type(&self, encoding: u8) -> bool {
        self.encoding.set(encoding);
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
        let for_size = || self.input.is_at_huge_value(self.encoding.get()).then_some(TOO_LARGE);
        self.objection.get().or_else(for_size).inspect(|objection| (self.leave)(key, objection)).is_none()
    }
}

/// Returns the length of the snapshot, which ends with a mark and the checksum of all before it. Other bytes may follow:
/// `redis-cli` leaves the end of a longer file that it overwrites, and in a pipe the delimiter of the transfer.
///
/// The parser does not look at the checksum, so it is asked for that end only if no checksum fits.
pub fn verify(mut file: &File) -> Result<u64> {
    file.rewind()?;
    let mut digest = Digest::new(CrcAlgorithm::Crc64Redis);
    let (mut unseen, mut seen_bytes, mut length) = (Vec::new(), 0, None);
    while file.take(CHUNK_BYTES).read_to_end(&mut unseen)? > 0 {
        let body = &unseen[..unseen.len().saturating_sub(CHECKSUM_BYTES)];
        let mut at = 0;
        for piece in body.split_inclusive(|&byte| byte == op_code::EOF) {
            digest.update(piece);
            at += piece.len();
            if piece.ends_with(&[op_code::EOF]) && unseen[at..].starts_with(&digest.finalize().to_le_bytes())
            {
                length = Some(seen_bytes + (at + CHECKSUM_BYTES) as u64);
            }
        }
        unseen.drain(..at);
        seen_bytes += at as u64;
    }
    let length = length.map_or_else(|| length_without_checksum(file), Ok)?;
    ensure!(length == file.metadata()?.len() || !begins_a_log(file)?, HAS_COMMANDS);
    Ok(length)
}

/// Under `rdbchecksum no`, Redis writes zeros for it. A crash may leave zeros too, but then the keys lead to no end mark.
fn length_without_checksum(mut file: &File) -> Result<u64> {
    struct NoKeys;
    impl Filter for NoKeys {
        fn matches_db(&self, _: u32) -> bool {
            false
        }
    }
    file.rewind()?;
    let file_bytes = file.metadata()?.len();
    let input = Guard { input: BufReader::new(file).take(file_bytes), fields: Default::default() };
    let last = RdbDecoder::new(input, NoKeys).context(OTHER_KIND)?.last();
    let Some(Ok(RdbValue::Checksum(rest))) = last else { bail!(DAMAGED) };
    // After damage the parser may take a value's bytes for that end. So only a transfer's delimiter may follow.
    let tail = rest.strip_prefix(&[0; CHECKSUM_BYTES]).context(DAMAGED)?;
    ensure!([0, DELIMITER_BYTES].contains(&tail.len()) && tail.iter().all(u8::is_ascii_hexdigit), DAMAGED);
    tracing::warn!(
        "the snapshot has no checksum, so damage within a key or a value goes unnoticed, as in Redis"
    );
    Ok(file_bytes - tail.len() as u64)
}

/// Whether one of the snapshot's first fields says that Redis wrote it for an append-only file.
fn begins_a_log(mut file: &File) -> Result<bool> {
    let mut start = Vec::new();
    file.rewind()?;
    file.take(FIELDS_BYTES_MAX).read_to_end(&mut start)?;
    let has = |field: &[u8]| start.windows(field.len()).any(|bytes| bytes == field);
    Ok(has(b"\xfa\x0caof-preamble\xc0\x01") || has(b"\xfa\x08aof-base\xc0\x01"))
}

/// The parser allocates whatever a compressed string claims to hold, and no error can be made of an allocation that fails.
/// So this watches what the parser reads, which is one field at a time, and refuses a claim that cannot be true.
///
/// Other numbers can look like a claim. But if a string follows them, the last is its length, and so fits in the file.
struct Guard<R> {
    input: Take<R>,
    /// The latest reads, the newest first: the length of each, and its bytes as a number.
    fields: [(usize, u64); 5],
}

impl<R> Guard<R> {
    /// A compressed string is this byte, its length, the length that it claims, and its bytes.
    const COMPRESSED: u64 = 0xc3;
    /// Three bytes of LZF stand for at most 264.
    const RATIO_MAX: u64 = 88;

    fn has_read_a_false_claim(&self) -> bool {
        let [(4 | 8, claimed), (1, 0x80 | 0x81), before @ ..] = self.fields else { return false };
        let is_false = |length: u64| claimed > length.saturating_mul(Self::RATIO_MAX).max(self.input.limit());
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
        if self.has_read_a_false_claim() {
            return Err(io::Error::other("a compressed string claims more bytes than it can hold"));
        }
        self.fields = Default::default();
        self.input.read(buffer)
    }

    /// The parser reads numbers in this way, and strings in the other.
    fn read_exact(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        self.input.read_exact(buffer)?;
        self.fields.rotate_right(1);
        self.fields[0] = (buffer.len(), buffer.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)));
        Ok(())
    }
}

pub fn entries(input: Take<impl Read>, leave: Leave) -> Result<impl Iterator<Item = Result<Entry>>> {
    let (bytes, input) = (input.limit(), Lookahead::new(input));
    let sieve = Sieve { input: input.share(), encoding: Cell::default(), leave, objection: Cell::new(None) };
    let input = Guard { input: input.take(bytes), fields: Default::default() };
    let items = RdbDecoder::new(input, sieve).context(OTHER_KIND)?;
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
        TOO_LARGE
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
        entries(file.as_slice().take(file.len() as u64), &|_, _| ())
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

#[test]
fn numbers_that_look_like_a_false_claim_are_read() {
    // With no entries, and one group that stands at 195-0 and has read an unknown number.
    let stream = [&b"\x13\x01s\0\0\0\0\0\0\0\0\0\x01\x01g\x40\xc3\0\x81"[..], &[0xff; 8], b"\0\0"].concat();
    // A module's own data: the numbers 195 and 2^64 - 1.
    let of_module = [&b"\xf7\x01\x02\x02\x02\x40\xc3\x02\x81"[..], &[0xff; 8], b"\0"].concat();
    // A key of 17 MiB that has been idle for 195 s.
    let long_key = [&b"\xf8\x40\xc3\0\x80\x01\x10\0\0"[..], &vec![b'k'; 17 << 20], b"\x01v"].concat();
    for (name, item) in [("stream", stream), ("module", of_module), ("long key", long_key)] {
        let file = [b"REDIS0011", &item[..], b"\0\x01k\x01v\xff"].concat();
        let read = entries(file.as_slice().take(file.len() as u64), &|_, _| ()).unwrap();
        assert_eq!(Vec::from_iter(read.map(|entry| entry.expect(name).key)), ["k"]);
    }
}

#[test]
fn the_end_of_a_snapshot_is_found_whatever_follows_it() {
    let length_of = |bytes: &[u8]| {
        let mut file = tempfile::tempfile().unwrap();
        io::Write::write_all(&mut file, bytes).unwrap();
        verify(&file).ok()
    };
    for padding in (CHUNK_BYTES as usize - 20..CHUNK_BYTES as usize).chain([0]) {
        let mut snapshot = [&b"REDIS0011\xff"[..], &vec![7; padding], b"\xff"].concat();
        snapshot.extend(crc_fast::checksum(CrcAlgorithm::Crc64Redis, &snapshot).to_le_bytes());
        for tail in [&b""[..], b"x", &[0; 40], &[0xff; 40], b"REDIS0011"] {
            let mut file = [&snapshot, tail].concat();
            assert_eq!(length_of(&file), Some(snapshot.len() as u64), "{padding}, {tail:?}");
            file[snapshot.len() / 2] ^= 1;
            assert_eq!(length_of(&file), None, "{padding}, {tail:?}");
        }
        assert_eq!(length_of(&snapshot[..snapshot.len() - 1]), None, "{padding}");
    }
}

#[test]
fn the_commands_of_an_append_only_file_are_not_dropped() {
    for field in [&b"\x0caof-preamble"[..], b"\x08aof-base"] {
        for (is_log, tail, is_taken) in [(1, "*1\r\n$7\r\nFLUSHDB\r\n", false), (1, "", true), (0, "*", true)]
        {
            let mut bytes = [b"REDIS0009\xfa", field, &[0xc0, is_log, 0xff]].concat();
            bytes.extend(crc_fast::checksum(CrcAlgorithm::Crc64Redis, &bytes).to_le_bytes());
            let mut file = tempfile::tempfile().unwrap();
            io::Write::write_all(&mut file, &[&bytes, tail.as_bytes()].concat()).unwrap();
            assert_eq!(verify(&file).is_ok(), is_taken, "{is_log}, {tail:?}");
        }
    }
}

#[test]
fn a_snapshot_without_a_checksum_is_taken_only_whole() {
    let length_of = |bytes: &[u8]| {
        let mut file = tempfile::tempfile().unwrap();
        io::Write::write_all(&mut file, bytes).unwrap();
        verify(&file).ok()
    };
    let end = b"\xff\0\0\0\0\0\0\0\0";
    // One value looks like the end.
    let whole = [&b"REDIS0011\0\x01a\x09"[..], end, b"\0\x01b\x01v", end].concat();
    for rest_of_a_damaged_file in [&b"more"[..], end, &[0; 40]] {
        assert_eq!(length_of(&[&whole, rest_of_a_damaged_file].concat()), None);
    }
    for tail in [&b""[..], &[b'f'; 40]] {
        assert_eq!(length_of(&[&whole, tail].concat()), Some(whole.len() as u64));
    }
    for cut in 0..whole.len() {
        assert_eq!(length_of(&whole[..cut]), None, "{cut}");
    }
    for cut in 0..=whole.len() - end.len() {
        assert_eq!(length_of(&[&whole[..cut], &[0; 64]].concat()), None, "zeros from {cut}");
    }
}

/// Their compressed bytes are nonsense, which only unpacking them shows.
#[test]
fn huge_values_are_left_out_without_being_unpacked() {
    let compressed = |kib: u32| {
        let [stored, claimed] = [kib * 16, kib * 1024].map(u32::to_be_bytes);
        [&b"\xc3\x80"[..], &stored, b"\x80", &claimed, &vec![0xff; kib as usize * 16]].concat()
    };
    let fields = [&b"\x3f"[..], &[&b"\xc1ab"[..], &compressed(512)].concat().repeat(63)].concat();
    for (encoding, value) in [(0, compressed(64 << 10)), (16, compressed(64 << 10)), (4, fields)] {
        let file = [&b"REDIS0011"[..], &[encoding], b"\x04huge", &value, b"\0\x01k\x01v\xff"].concat();
        let left = Cell::new(None);
        let leave = |_: &[u8], why| left.set(Some(why));
        let read = entries(file.as_slice().take(file.len() as u64), &leave).unwrap();
        assert_eq!(Vec::from_iter(read.map(|entry| entry.unwrap().key)), ["k"]);
        assert_eq!(left.get(), Some("values larger than 1 MiB"));
    }
}
