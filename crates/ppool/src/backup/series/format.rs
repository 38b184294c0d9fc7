//! The file of one point. Integers are little-endian, and checksums CRC-64/NVME.
//!
//! ```text
//! file     "PPOOLBAK" | version u32 | block* | footer
//! block    length u32 | partition u32 | level u8 | from nothing u8 | bucket* | checksum u64
//! bucket   index u32 | its mark 16 | length u32 | item*
//! item     key bytes u16 | value bytes u24 | kind u8 | expiry in unix ms u48, 0 for none | key | value
//! footer   pool 16 | partitions u32 | buckets in each at level 0 u32 | id u64 | parent's id u64, 0 if it is full
//!          | unix ms u64 | the sum of the blocks' checksums u64 | checksum u64
//! ```
//!
//! A bucket takes the place of that in earlier points. If a block is *from nothing*, its file takes the place of the whole
//! partition. A file has each bucket at most once, and its blocks are in no order.
//!
//! A collection is stored as the pool has it: its root is its key's value, and each node an item of its own. So a difference
//! has only the new nodes, and the version must change when the bytes of roots or nodes do.

use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, Bytes};
use client::internal::{Contents, Mark};
use client::{Server, ValueKind};
use crc_fast::CrcAlgorithm;

use crate::backup::file::Entry;
use crate::backup::time::Moment;

const MAGIC: &[u8; 8] = b"PPOOLBAK";
const VERSION: u32 = 1;
const START_BYTES: u64 = 12;
const FOOTER_BYTES: usize = 64;
const BLOCK_START_BYTES: usize = 10;
pub const DAMAGED: &str = "it is damaged or cut short";

fn checksum(bytes: &[u8]) -> u64 {
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, bytes)
}

/// The bytes before a checksum, if it is theirs.
fn checked(bytes: &[u8]) -> Result<(&[u8], u64)> {
    let (bytes, sum) = bytes.split_last_chunk().context(DAMAGED)?;
    ensure!(checksum(bytes) == u64::from_le_bytes(*sum), DAMAGED);
    Ok((bytes, u64::from_le_bytes(*sum)))
}

/// Which pool a point is of. Only for that one do its buckets stand for the same keys.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Origin {
    pool: u128,
    pub partitions: u32,
    first_buckets: u32,
}

impl Origin {
    pub fn of(server: &Server) -> Origin {
        let geometry = &server.node().geometry;
        Origin {
            pool: geometry.pool().0.into(),
            partitions: geometry.partitions,
            first_buckets: geometry.buckets_at(0),
        }
    }

    /// How many buckets a partition has.
    pub fn buckets_at(self, level: u8) -> Result<u32> {
        let buckets = (level <= layout::LEVEL_MAX).then(|| self.first_buckets.checked_mul(1 << level));
        buckets.flatten().context(DAMAGED)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Footer {
    pub origin: Origin,
    /// It is random, and stays when the point is made full.
    pub id: u64,
    pub parent: Option<u64>,
    pub moment: Moment,
}

/// Which buckets a block has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Heading {
    pub partition: u32,
    pub level: u8,
    pub is_from_nothing: bool,
}

/// A block on its way into a file.
pub struct Draft(Vec<u8>);

impl Draft {
    pub fn new(Heading { partition, level, is_from_nothing }: Heading) -> Draft {
        Draft([&[0; 4], &partition.to_le_bytes()[..], &[level, is_from_nothing.into()]].concat())
    }

    pub fn add(&mut self, Contents { index, mark, items }: &Contents) {
        self.bucket(*index, *mark, |out| {
            for (key, item) in items {
                out.put_u16_le(key.len() as u16);
                out.put_uint_le(item.value.len() as u64, 3);
                out.put_u8(item.kind.0);
                out.put_uint_le(item.expires_at_ms().unwrap_or(0), 6);
                out.put_slice(key);
                out.put_slice(&item.value);
            }
        });
    }

    pub fn copy(&mut self, bucket: &Stored) {
        self.bucket(bucket.index, bucket.mark, |out| out.put_slice(&bucket.items));
    }

    fn bucket(&mut self, index: u32, mark: Mark, put_items: impl FnOnce(&mut Vec<u8>)) {
        let out = &mut self.0;
        out.put_u32_le(index);
        [mark.state, mark.contents].into_iter().for_each(|word| out.put_u64_le(word));
        out.put_u32_le(0);
        let start = out.len();
        put_items(out);
        let length = (out.len() - start) as u32;
        out[start - 4..start].copy_from_slice(&length.to_le_bytes());
    }
}

/// Many threads can add blocks.
pub struct Writer<'a>(Mutex<(BufWriter<&'a File>, u64)>);

impl<'a> Writer<'a> {
    pub fn new(file: &'a File) -> Result<Writer<'a>> {
        let mut output = BufWriter::with_capacity(1 << 20, file);
        output.write_all(&[&MAGIC[..], &VERSION.to_le_bytes()].concat())?;
        Ok(Writer((output, 0).into()))
    }

    pub fn append(&self, Draft(mut block): Draft) -> Result<()> {
        let length = u32::try_from(block.len() + 8).context("a block is too large; give a lower --depth")?;
        block[..4].copy_from_slice(&length.to_le_bytes());
        let sum = checksum(&block);
        block.put_u64_le(sum);
        let (output, sums) = &mut *self.0.lock().expect("a panic aborts");
        *sums = sums.wrapping_add(sum);
        Ok(output.write_all(&block)?)
    }

    pub fn finish(self, Footer { origin, id, parent, moment }: Footer) -> Result<()> {
        let (mut output, sums) = self.0.into_inner().expect("a panic aborts");
        let mut footer = Vec::new();
        footer.put_u128_le(origin.pool);
        [origin.partitions, origin.first_buckets].into_iter().for_each(|word| footer.put_u32_le(word));
        [id, parent.unwrap_or(0), moment.0, sums].into_iter().for_each(|word| footer.put_u64_le(word));
        footer.put_u64_le(checksum(&footer));
        output.write_all(&footer)?;
        Ok(output.flush()?)
    }
}

/// A bucket of a block that has been checked.
pub struct Stored {
    pub index: u32,
    pub mark: Mark,
    items: Bytes,
    /// Where those are in the file.
    offset: u64,
}

impl Stored {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Each with where it is in the file, and its length.
    pub fn items(mut self) -> impl Iterator<Item = Result<(Entry, u64, u32)>> {
        std::iter::from_fn(move || {
            let (offset, left) = (self.offset, Some(self.items.len()).filter(|&it| it > 0)?);
            let entry = take_item(&mut self.items).inspect_err(|_| self.items.clear());
            let length = left - self.items.len();
            self.offset += length as u64;
            Some(entry.map(|entry| (entry, offset, length as u32)))
        })
    }
}

fn take(bytes: &mut Bytes, length: u64) -> Result<Bytes> {
    ensure!(length <= bytes.len() as u64, DAMAGED);
    Ok(bytes.split_to(length as usize))
}

pub fn take_item(bytes: &mut Bytes) -> Result<Entry> {
    let mut start = take(bytes, 12)?;
    let (key_bytes, value_bytes) = (start.get_uint_le(2), start.get_uint_le(3));
    let (kind, expires_at_ms) = (ValueKind(start.get_u8()), Some(start.get_uint_le(6)).filter(|&it| it != 0));
    Ok(Entry { key: take(bytes, key_bytes)?, value: take(bytes, value_bytes)?, kind, expires_at_ms })
}

pub struct Reader {
    pub footer: Footer,
    input: BufReader<File>,
    offset: u64,
    end: u64,
    /// The sum of the checksums of the blocks that are yet to come.
    sums_left: u64,
}

impl Reader {
    pub fn new(mut file: File) -> Result<Reader> {
        let (mut start, mut footer) = ([0; START_BYTES as usize], [0; FOOTER_BYTES]);
        let end = file.metadata()?.len().checked_sub(FOOTER_BYTES as u64).filter(|&end| end >= START_BYTES);
        let end = end.context(DAMAGED)?;
        file.read_exact(&mut start)?;
        let version = start.strip_prefix(MAGIC).context("it is not from `ppool backup`")?.get_u32_le();
        ensure!(
            version == VERSION,
            "it has version {version} and this ppool reads {VERSION}; use the ppool that wrote it"
        );
        file.read_exact_at(&mut footer, end)?;
        let (mut bytes, _) = checked(&footer)?;
        let origin = Origin {
            pool: bytes.get_u128_le(),
            partitions: bytes.get_u32_le(),
            first_buckets: bytes.get_u32_le(),
        };
        let [id, parent, unix_ms, sums_left] = std::array::from_fn(|_| bytes.get_u64_le());
        let footer = Footer { origin, id, parent: (parent != 0).then_some(parent), moment: Moment(unix_ms) };
        Ok(Reader { footer, input: BufReader::new(file), offset: START_BYTES, end, sums_left })
    }

    /// `None` only if no block was missing.
    pub fn next_block(&mut self) -> Result<Option<(Heading, Vec<Stored>)>> {
        if self.offset == self.end {
            ensure!(self.sums_left == 0, DAMAGED);
            return Ok(None);
        }
        let mut length = [0; 4];
        self.input.read_exact(&mut length)?;
        let block_bytes = u64::from(u32::from_le_bytes(length));
        ensure!((BLOCK_START_BYTES as u64 + 8..=self.end - self.offset).contains(&block_bytes), DAMAGED);
        let mut block = Vec::with_capacity(block_bytes as usize);
        block.extend(length);
        self.input.by_ref().take(block_bytes - 4).read_to_end(&mut block)?;
        ensure!(block.len() as u64 == block_bytes, DAMAGED);
        self.sums_left = self.sums_left.wrapping_sub(checked(&block)?.1);
        self.offset += block_bytes;

        let mut rest = Bytes::from(block).slice(4..block_bytes as usize - 8);
        let heading = Heading {
            partition: rest.get_u32_le(),
            level: rest.get_u8(),
            is_from_nothing: rest.get_u8() != 0,
        };
        let mut buckets = Vec::new();
        while !rest.is_empty() {
            let mut start = take(&mut rest, 24)?;
            let (index, mark) =
                (start.get_u32_le(), Mark { state: start.get_u64_le(), contents: start.get_u64_le() });
            let offset = self.offset - 8 - rest.len() as u64;
            buckets.push(Stored { index, mark, offset, items: take(&mut rest, start.get_u32_le().into())? });
        }
        Ok(Some((heading, buckets)))
    }
}

#[test]
fn every_flipped_bit_every_cut_and_a_lost_block_are_noticed() {
    use std::io::Seek;

    let origin = Origin { pool: 7, partitions: 2, first_buckets: 9 };
    let footer = Footer { origin, id: 5, parent: Some(4), moment: Moment(3) };
    let expires_at = Some(client::internal::from_unix_ms(1_800_000_000_000));
    let item =
        client::Item { value: "held".into(), version: Default::default(), expires_at, kind: ValueKind::HASH };
    let mut file = tempfile::tempfile().unwrap();
    let writer = Writer::new(&file).unwrap();
    for partition in 0..2 {
        let mut draft = Draft::new(Heading { partition, level: 1, is_from_nothing: false });
        draft.add(&Contents {
            index: 6,
            mark: Mark { state: 1, contents: 2 },
            items: vec![("seat".into(), item.clone())],
        });
        writer.append(draft).unwrap();
    }
    writer.finish(footer).unwrap();
    let mut whole = Vec::new();
    file.rewind().unwrap();
    file.read_to_end(&mut whole).unwrap();

    let read = |bytes: &[u8]| {
        let file = tempfile::tempfile()?;
        file.write_all_at(bytes, 0)?;
        let (mut reader, mut items) = (Reader::new(file)?, Vec::new());
        while let Some((_, buckets)) = reader.next_block()? {
            items.extend(buckets.into_iter().flat_map(Stored::items));
        }
        anyhow::Ok((reader.footer, items.into_iter().collect::<Result<Vec<_>>>()?))
    };
    let (found, items) = read(&whole).unwrap();
    assert_eq!((found, items.len()), (footer, 2));
    for (entry, offset, length) in items {
        assert_eq!(
            (&entry.key[..], &entry.value, entry.expires_at_ms),
            (&b"seat"[..], &item.value, item.expires_at_ms())
        );
        assert_eq!(
            take_item(&mut whole[offset as usize..][..length as usize].to_vec().into()).unwrap(),
            entry
        );
    }
    let block_bytes = (whole.len() - START_BYTES as usize - FOOTER_BYTES) / 2;
    assert!(read(&[&whole[..12], &whole[12 + block_bytes..]].concat()).is_err());
    for bit in 0..whole.len() * 8 {
        let mut flipped = whole.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(read(&flipped).is_err() && read(&whole[..bit / 8]).is_err(), "bit {bit}");
    }
}
