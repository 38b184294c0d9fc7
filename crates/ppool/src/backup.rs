//! `export` and `import`, and their file. Integers are little-endian.
//!
//! ```text
//! file   "PPOOLEXP" | version u32 | entry* | end
//! entry  key bytes u32 | value bytes u32 | expiry in unix ms u64, 0 for none | key | value | checksum u64
//! end    u32::MAX | 0 u32 | number of entries u64 | checksum u64
//! ```
//!
//! Each checksum is the CRC-64/NVME of all that precedes it but earlier checksums, so entries that are
//! lost or out of place are noticed too.

use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Seek, Write};
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use client::internal::expiry_at_ms;
use client::{KEY_BYTES_MAX, Server, VALUE_BYTES_MAX};
use crc_fast::{CrcAlgorithm, Digest};
use futures::{Stream, TryStreamExt, stream};
use layout::Geometry;

use crate::options::{PoolPath, patiently, progress};

const MAGIC: &[u8; 8] = b"PPOOLEXP";
const VERSION: u32 = 1;
const END: u32 = u32::MAX;
const SCAN_PAGE_KEYS: usize = 1024;
const DAMAGED: &str = "the export is damaged or cut short; use another copy";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolPath,
    file: PathBuf,
    /// Calls in flight. Lower it to leave more of the pool to its users
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u16).range(1..=1024))]
    depth: u16,
}

#[derive(Debug, PartialEq)]
struct Entry {
    key: Bytes,
    value: Bytes,
    expires_at_ms: Option<u64>,
}

pub fn export(args: Args) -> Result<()> {
    let path = std::path::absolute(&args.file)?;
    ensure!(!path.exists(), "{} exists; remove it or choose another name", path.display());
    let directory = path.parent().context("name a file to export to")?;
    // Only a finished export gets the name, and only its owner can read it.
    let partial = tempfile::Builder::new().prefix(".ppool-export").tempfile_in(directory)?;
    let mut writer = Writer::new(BufWriter::new(partial.as_file()))?;
    let bar = progress(None, "keys");
    args.pool.with_server(async |server| {
        let server = &server.showing_expired();
        let fetch = |key: Bytes| async move {
            let item = patiently(|| server.get(&key)).await;
            Ok((item.with_context(|| format!("cannot read the key {}", key.escape_ascii()))?, key))
        };
        let mut found = pin!(all_keys(server).map_ok(fetch).try_buffer_unordered(args.depth.into()));
        while let Some((item, key)) = found.try_next().await? {
            if let Some(item) = item {
                writer.add(&Entry { key, expires_at_ms: item.expires_at_ms(), value: item.value })?;
                bar.inc(1);
            }
        }
        Ok(())
    })?;
    let count = writer.finish()?;
    partial.as_file().sync_all()?;
    partial.persist_noclobber(&path)?;
    File::open(directory)?.sync_all()?;
    bar.finish_and_clear();
    println!("exported {count} keys to {}", args.file.display());
    Ok(())
}

fn all_keys(server: &Server) -> impl Stream<Item = Result<Bytes>> {
    let pages = stream::try_unfold(Some(0), move |cursor| async move {
        let Some(cursor) = cursor else { return anyhow::Ok(None) };
        let (next, keys) = patiently(|| server.scan(cursor, SCAN_PAGE_KEYS)).await?;
        Ok(Some((stream::iter(keys.into_iter().map(Ok)), (next != 0).then_some(next))))
    });
    pages.try_flatten()
}

pub fn import(args: Args) -> Result<()> {
    let mut file = File::open(&args.file).with_context(|| format!("cannot open {}", args.file.display()))?;
    let geometry = args.pool.with_server(async |server| Ok(server.node().geometry))?;
    let count = survey(entries(BufReader::new(&file))?, &geometry)?;
    file.rewind()?;
    let bar = progress(Some(count), "keys");
    let imported = args.pool.with_server(async |server| {
        let server = &server;
        let bar = &bar;
        let store = |Entry { key, value, expires_at_ms }| async move {
            let live = !server.has_passed(expires_at_ms);
            if live {
                patiently(|| server.put_expiring(&key, &value, expiry_at_ms(expires_at_ms))).await?;
            }
            bar.inc(1);
            Ok(u64::from(live))
        };
        let stored = stream::iter(entries(BufReader::new(&file))?).map_ok(store);
        let total =
            stored.try_buffer_unordered(args.depth.into()).try_fold(0, async |sum, one| Ok(sum + one));
        total.await.context("the import stopped part-way, and can be run again")
    })?;
    bar.finish_and_clear();
    println!("imported {imported} keys; {} had expired", count - imported);
    Ok(())
}

/// A first pass, so that nothing is changed by a file that is damaged, or that the index has no room for.
/// Returns the number of keys.
fn survey(entries: impl Iterator<Item = Result<Entry>>, geometry: &Geometry) -> Result<u64> {
    let buckets_per_partition = geometry.buckets_per_partition as usize;
    let mut parts_by_bucket = vec![0u16; geometry.partitions as usize * buckets_per_partition];
    let mut keys = 0;
    let mut parts = 0;
    let mut fits = true;
    for entry in entries {
        let Entry { key, value, .. } = entry?;
        let (bucket, _) = geometry.locate(&key);
        let own_parts = geometry.parts(value.len());
        let index = bucket.partition.0 as usize * buckets_per_partition + bucket.index as usize;
        parts_by_bucket[index] = parts_by_bucket[index].saturating_add(own_parts as u16);
        fits &= usize::from(parts_by_bucket[index]) <= geometry.entries_max();
        keys += 1;
        parts += own_parts;
    }
    ensure!(
        fits,
        "this pool's index is too small, so nothing was imported; make a pool with --keys {parts} or more"
    );
    Ok(keys)
}

struct Writer<W> {
    output: W,
    digest: Digest,
    count: u64,
}

impl<W: Write> Writer<W> {
    fn new(mut output: W) -> Result<Self> {
        let preamble = [MAGIC.as_slice(), &VERSION.to_le_bytes()].concat();
        output.write_all(&preamble)?;
        let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        digest.update(&preamble);
        Ok(Writer { output, digest, count: 0 })
    }

    fn add(&mut self, Entry { key, value, expires_at_ms }: &Entry) -> Result<()> {
        self.count += 1;
        let key_bytes = (key.len() as u32).to_le_bytes();
        let value_bytes = (value.len() as u32).to_le_bytes();
        self.write(&[&key_bytes, &value_bytes, &expires_at_ms.unwrap_or(0).to_le_bytes(), key, value])
    }

    fn finish(mut self) -> Result<u64> {
        self.write(&[&END.to_le_bytes(), &[0; 4], &self.count.to_le_bytes()])?;
        self.output.flush()?;
        Ok(self.count)
    }

    fn write(&mut self, parts: &[&[u8]]) -> Result<()> {
        for part in parts {
            self.digest.update(part);
            self.output.write_all(part)?;
        }
        Ok(self.output.write_all(&self.digest.finalize().to_le_bytes())?)
    }
}

fn entries(input: impl Read) -> Result<impl Iterator<Item = Result<Entry>>> {
    let mut reader = Reader { input, digest: Digest::new(CrcAlgorithm::Crc64Nvme), count: 0 };
    ensure!(
        reader.read(MAGIC.len()).is_ok_and(|magic| magic == MAGIC[..]),
        "this file is not from `ppool export`"
    );
    let version = reader.read(4)?.get_u32_le();
    ensure!(
        version == VERSION,
        "this export has version {version} and this ppool reads version {VERSION}; use the ppool that wrote it"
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
        let mut header = self.read(16)?;
        let key_bytes = header.get_u32_le();
        let value_bytes = header.get_u32_le();
        let word = header.get_u64_le();
        if key_bytes == END {
            self.verify()?;
            ensure!(word == self.count && self.input.read(&mut [0])? == 0, DAMAGED);
            return Ok(None);
        }
        ensure!(key_bytes as usize <= KEY_BYTES_MAX && value_bytes as usize <= VALUE_BYTES_MAX, DAMAGED);
        let key = self.read(key_bytes as usize)?;
        let value = self.read(value_bytes as usize)?;
        self.verify()?;
        self.count += 1;
        Ok(Some(Entry { key, value, expires_at_ms: (word != 0).then_some(word) }))
    }

    fn read(&mut self, length: usize) -> Result<Bytes> {
        let mut bytes = vec![0; length];
        self.input.read_exact(&mut bytes).context(DAMAGED)?;
        self.digest.update(&bytes);
        Ok(bytes.into())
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
        Entry { key: "seat".into(), value: "held".into(), expires_at_ms: Some(1_800_000_000_000) },
        Entry { key: "".into(), value: "".into(), expires_at_ms: None },
    ];
    let mut file = Vec::new();
    let mut writer = Writer::new(&mut file).unwrap();
    written.iter().for_each(|entry| writer.add(entry).unwrap());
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
