//! `export` and `import`.

mod file;
mod redis_snapshot;

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Seek};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use client::internal::{ExportError, Selection, expiry_at_ms};
use client::{Item, Server, TAG_KEYS_MAX, TAG_VALUE_BYTES_MAX, Update, ValueKind};
use futures::{TryStreamExt, stream};
use layout::Map;

use self::file::{Entry, Writer};
use self::redis_snapshot::Left;
use crate::options::{PoolPath, patiently, progress};

/// A page of an export may hold many large values.
const PAGE_TIME_MAX: Duration = Duration::from_secs(10);
/// An export that boxes have failed under begins again, so many times in all.
const EXPORT_ATTEMPTS_MAX: u32 = 3;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolPath,
    file: PathBuf,
    /// Calls in flight. Lower it to leave more of the pool to its users
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u16).range(1..=1024))]
    depth: u16,
}

pub fn export(args: Args) -> Result<()> {
    let path = std::path::absolute(&args.file)?;
    ensure!(!path.exists(), "{} exists; remove it or choose another name", path.display());
    let directory = path.parent().context("name a file to export to")?;
    // Only a finished export gets the name, and only its owner can read it.
    let new_file = || tempfile::Builder::new().prefix(".ppool-export").tempfile_in(directory);
    let bar = progress(None, "keys");
    let (mut partial, mut count, selection) = args.pool.with_server(async |server| {
        let server = server.with_timeout(PAGE_TIME_MAX);
        let mut attempts = 0;
        loop {
            attempts += 1;
            bar.reset();
            let partial = new_file()?;
            let mut writer = Writer::new(BufWriter::new(partial.as_file()))?;
            let mut written = Ok(());
            let write = |key, item: Item| {
                let expires_at_ms = item.expires_at_ms();
                written = writer.add(&Entry { key, expires_at_ms, kind: item.kind, value: item.value });
                bar.inc(1);
                written.is_ok()
            };
            let outcome = server.export(args.depth.into(), write).await;
            written?;
            let count = writer.finish()?;
            match outcome {
                Err(ExportError::LostTrack | ExportError::Read(client::Error::Unavailable))
                    if attempts < EXPORT_ATTEMPTS_MAX =>
                {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
                outcome => return Ok((partial, count, outcome?)),
            }
        }
    })?;
    if !selection.keeps_all() {
        let selected = new_file()?;
        count = select(partial.as_file(), &selection, selected.as_file())?;
        partial = selected;
    }
    partial.as_file().sync_all()?;
    partial.persist_noclobber(&path)?;
    File::open(directory)?.sync_all()?;
    bar.finish_and_clear();
    println!("exported {count} keys to {}", args.file.display());
    Ok(())
}

/// Copies the entries that were not read again later. Returns how many those are.
fn select(mut all: &File, selection: &Selection, selected: &File) -> Result<u64> {
    all.rewind()?;
    let mut writer = Writer::new(BufWriter::new(selected))?;
    for (number, entry) in (0..).zip(file::entries(BufReader::new(all))?) {
        let entry = entry?;
        if selection.keeps(number, &entry.key) {
            writer.add(&entry)?;
        }
    }
    writer.finish()
}

pub fn import(args: Args) -> Result<()> {
    let file = File::open(&args.file).with_context(|| format!("cannot open {}", args.file.display()))?;
    if is_from_redis(&file).with_context(|| format!("cannot read {}", args.file.display()))? {
        redis_snapshot::verify(&file)?;
    }
    let map = args.pool.with_server(async |server| Ok(Map::clone(&server.node().map())))?;
    let count = survey(entries(&file, &Left::default())?, &map)?;
    let bar = progress(Some(count), "keys");
    let left = Left::default();
    let imported = args.pool.with_server(async |server| {
        let import_one = async |entry: Entry| {
            let is_live = !server.has_passed(entry.expires_at_ms);
            if is_live {
                patiently(|| store(&server, &entry)).await?;
            }
            bar.inc(1);
            Ok(u64::from(is_live))
        };
        let stored = stream::iter(entries(&file, &left)?).map_ok(&import_one);
        let total =
            stored.try_buffer_unordered(args.depth.into()).try_fold(0, async |sum, one| Ok(sum + one));
        total.await.context("the import stopped part-way, and can be run again")
    })?;
    bar.finish_and_clear();
    println!("imported {imported} keys; {} had expired", count - imported);
    for (reason, count) in left.counts() {
        println!("left out {reason}: {count}");
    }
    Ok(())
}

fn is_from_redis(mut file: &File) -> Result<bool> {
    let mut start = Vec::new();
    file.rewind()?;
    file.take(redis_snapshot::MAGIC.len() as u64).read_to_end(&mut start)?;
    file.rewind()?;
    Ok(start == redis_snapshot::MAGIC)
}

/// From the start of a file of either kind.
fn entries<'a>(file: &'a File, left: &'a Left) -> Result<Box<dyn Iterator<Item = Result<Entry>> + 'a>> {
    Ok(if is_from_redis(file)? {
        Box::new(redis_snapshot::entries(BufReader::new(file), left)?)
    } else {
        Box::new(file::entries(BufReader::new(file))?)
    })
}

async fn store(server: &Server, entry: &Entry) -> Result<(), client::Error> {
    let Entry { kind, expires_at_ms, .. } = *entry;
    let key = entry.key.clone();
    let value = entry.value.clone();
    if kind == ValueKind::STRING {
        return server.put_expiring(key, value, expiry_at_ms(expires_at_ms)).await;
    }
    let keys = [key.clone()];
    server
        .update(keys, move |update: &mut Update| update.put_kind(&key, value.clone(), kind, expires_at_ms))
        .await
}

/// A first pass, so that nothing is changed by a file that is damaged, or that the pool has no room for.
/// Returns the number of keys.
fn survey(entries: impl Iterator<Item = Result<Entry>>, map: &Map) -> Result<u64> {
    let geometry = &map.geometry;
    let buckets_per_partition = geometry.buckets_at(map.level()) as usize;
    let mut parts_by_bucket = vec![0u16; geometry.partitions as usize * buckets_per_partition];
    // The number of keys and the bytes of values.
    let mut by_tag: HashMap<u64, (usize, usize)> = HashMap::new();
    let mut keys = 0;
    let mut parts = 0;
    let mut fits = true;
    for entry in entries {
        let Entry { key, value, .. } = entry?;
        let tag = client::tag(&key);
        if tag != key {
            let (tag_keys, tag_bytes) = by_tag.entry(geometry.tag_hash(&key).0).or_default();
            *tag_keys += 1;
            *tag_bytes += value.len();
            ensure!(
                *tag_keys <= TAG_KEYS_MAX && *tag_bytes <= TAG_VALUE_BYTES_MAX,
                "the tag {{{}}} has more than 256 keys or 8 MiB, so nothing was imported; give its keys several tags",
                tag.escape_ascii()
            );
        }
        let (bucket, _) = map.locate(&key);
        let own_parts = geometry.parts(value.len());
        let index = bucket.partition.0 as usize * buckets_per_partition + bucket.index as usize;
        parts_by_bucket[index] = parts_by_bucket[index].saturating_add(own_parts as u16);
        fits &= usize::from(parts_by_bucket[index]) <= geometry.entries_max();
        keys += 1;
        parts += own_parts;
    }
    // An index in which every bucket gets a key grows as the import goes on.
    let grows = parts_by_bucket.iter().all(|&parts| parts > 0);
    ensure!(
        fits || grows,
        "this pool's index is too small, so nothing was imported; make a pool with --keys {parts} or more"
    );
    Ok(keys)
}
