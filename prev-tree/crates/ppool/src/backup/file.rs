//! The file that `export` writes. Integers are little-endian.
//!
//! ```text
//! file   "PPOOLEXP" | version u32 | entry* | end
//! entry  key bytes u32 | value bytes u24 | kind u8 | expiry in unix ms u64, 0 for none | key | value | checksum u64
//! end    u32::MAX | 0 u32 | number of entries u64 | checksum u64
//! ```
//!
//! Each checksum is the CRC-64/NVME of all that precedes it but earlier checksums, so entries that are
//! lost or out of place are noticed too. A collection has [one or more entries](super::collections).

use std::io::{Read, Write};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use client::{KEY_BYTES_MAX, VALUE_BYTES_MAX, ValueKind};
use crc_fast::{CrcAlgorithm, Digest};

const MAGIC: &[u8; 8] = b"PPOOLEXP";
/// Earlier versions are the same, but 2 has no collections, and 1 only strings.
const VERSION: u32 = 3;
const END: u32 = u32::MAX;
const KIND_SHIFT: u32 = 24;
const DAMAGED: &str = "the export is damaged or cut short; use another copy";

#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub key: Bytes,
    pub value: Bytes,
    pub kind: ValueKind,
    pub expires_at_ms: Option<u64>,
}

impl Entry {
    pub fn bytes(&self) -> usize {
        self.key.len() + self.value.len()
    }
}

/// Entries that lack only their checksums, so that many threads can make them.
#[derive(Default)]
pub struct Block {
    bytes: Vec<u8>,
    /// Of each entry, with the room for its checksum.
    lengths: Vec<usize>,
}

impl Block {
    pub fn add(&mut self, Entry { key, value, kind, expires_at_ms }: &Entry) {
        let key_bytes = (key.len() as u32).to_le_bytes();
        let value_bytes = (value.len() as u32 | u32::from(kind.0) << KIND_SHIFT).to_le_bytes();
        self.push(&[&key_bytes, &value_bytes, &expires_at_ms.unwrap_or(0).to_le_bytes(), key, value]);
    }

    fn push(&mut self, parts: &[&[u8]]) {
        let start = self.bytes.len();
        parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
        self.bytes.extend([0; 8]);
        self.lengths.push(self.bytes.len() - start);
    }
}

pub struct Writer<W> {
    output: W,
    digest: Digest,
    count: u64,
}

impl<W: Write> Writer<W> {
    pub fn new(mut output: W) -> Result<Self> {
        let preamble = [MAGIC.as_slice(), &VERSION.to_le_bytes()].concat();
        output.write_all(&preamble)?;
        let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        digest.update(&preamble);
        Ok(Writer { output, digest, count: 0 })
    }

    /// Leaves `block` empty.
    pub fn append(&mut self, block: &mut Block) -> Result<()> {
        self.count += block.lengths.len() as u64;
        let mut rest = &mut block.bytes[..];
        for length in block.lengths.drain(..) {
            let entry;
            (entry, rest) = rest.split_at_mut(length);
            self.digest.update(&entry[..length - 8]);
            entry[length - 8..].copy_from_slice(&self.digest.finalize().to_le_bytes());
        }
        self.output.write_all(&block.bytes)?;
        block.bytes.clear();
        Ok(())
    }

    pub fn finish(mut self) -> Result<u64> {
        let (mut end, count) = (Block::default(), self.count);
        end.push(&[&END.to_le_bytes(), &[0; 4], &count.to_le_bytes()]);
        self.append(&mut end)?;
        self.output.flush()?;
        Ok(count)
    }
}

pub fn entries(input: impl Read) -> Result<impl Iterator<Item = Result<Entry>>> {
    let mut reader = Reader { input, digest: Digest::new(CrcAlgorithm::Crc64Nvme), count: 0 };
    ensure!(
        reader.read_after(&[], MAGIC.len()).is_ok_and(|magic| magic == MAGIC[..]),
        "this file is not from `ppool export`, nor a Redis snapshot"
    );
    let version = reader.read_after(&[], 4)?.get_u32_le();
    ensure!(
        (1..=VERSION).contains(&version),
        "this export has version {version} and this ppool reads up to version {VERSION}; use the ppool that wrote it"
    );
    Ok(std::iter::from_fn(move || reader.next_entry().transpose()))
}

struct Reader<R> {
    input: R,
    digest: Digest,
    count: u64,
}

impl<R: Read> Reader<R> {
    fn next_entry(&mut self) -> Result<Option<Entry>> {
        let mut start = [0; 16];
        self.input.read_exact(&mut start).context(DAMAGED)?;
        let mut header = &start[..];
        let key_bytes = header.get_u32_le();
        let value_word = header.get_u32_le();
        let value_bytes = value_word & ((1 << KIND_SHIFT) - 1);
        let kind = ValueKind((value_word >> KIND_SHIFT) as u8);
        let word = header.get_u64_le();
        if key_bytes == END {
            self.digest.update(&start);
            self.verify()?;
            ensure!(word == self.count && self.input.read(&mut [0])? == 0, DAMAGED);
            return Ok(None);
        }
        ensure!(key_bytes as usize <= KEY_BYTES_MAX && value_bytes as usize <= VALUE_BYTES_MAX, DAMAGED);
        ensure!([ValueKind::STRING, ValueKind::HASH, ValueKind::COLLECTION].contains(&kind), DAMAGED);
        let mut value = self.read_after(&start, (key_bytes + value_bytes) as usize)?;
        let key = value.split_to(key_bytes as usize);
        self.verify()?;
        self.count += 1;
        Ok(Some(Entry { key, value, kind, expires_at_ms: (word != 0).then_some(word) }))
    }

    /// `start` has been read, and is summed together with these bytes.
    fn read_after(&mut self, start: &[u8], length: usize) -> Result<Bytes> {
        let mut bytes = vec![0; start.len() + length];
        bytes[..start.len()].copy_from_slice(start);
        self.input.read_exact(&mut bytes[start.len()..]).context(DAMAGED)?;
        self.digest.update(&bytes);
        let mut bytes = Bytes::from(bytes);
        bytes.advance(start.len());
        Ok(bytes)
    }

    fn verify(&mut self) -> Result<()> {
        let mut checksum = [0; 8];
        self.input.read_exact(&mut checksum).context(DAMAGED)?;
        ensure!(u64::from_le_bytes(checksum) == self.digest.finalize(), DAMAGED);
        Ok(())
    }
}

#[test]
fn every_flipped_bit_and_every_cut_is_noticed() {
    let written = [
        Entry {
            key: "seat".into(),
            value: "held".into(),
            kind: ValueKind::HASH,
            expires_at_ms: Some(1_800_000_000_000),
        },
        Entry { key: "".into(), value: "".into(), kind: ValueKind::STRING, expires_at_ms: None },
    ];
    let mut file = Vec::new();
    let mut writer = Writer::new(&mut file).unwrap();
    let mut block = Block::default();
    written.iter().for_each(|entry| block.add(entry));
    writer.append(&mut block).unwrap();
    assert_eq!(writer.finish().unwrap(), 2);

    let read = |bytes: &[u8]| entries(bytes)?.collect::<Result<Vec<_>>>();
    assert_eq!(read(&file).unwrap(), written);
    assert!(read(&[&file[..], &[0]].concat()).is_err());
    for bit in 0..file.len() * 8 {
        let mut flipped = file.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(read(&flipped).is_err() && read(&file[..bit / 8]).is_err(), "bit {bit}");
    }
}
