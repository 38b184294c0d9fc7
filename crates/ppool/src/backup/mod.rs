//! `export` and `import`.

mod collections;
mod file;
mod partial;
mod redis_snapshot;
mod source;
mod survey;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io::BufWriter;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use client::internal::{ExportError, expiry_at_ms};
use client::{Item, Server, Update, ValueKind};
use futures::future::select_all;
use futures::{FutureExt, TryStreamExt, stream};
use tokio::signal::unix::{SignalKind, signal};

pub use self::file::Entry;
use self::file::Writer;
use self::partial::Partial;
use self::source::Source;
pub use self::survey::{await_level, keeping_room, lift_limit};
use crate::options::{PoolPath, patiently, progress};
use crate::say::say;

/// A page of an export may hold many large values, and a put of an import waits behind as many.
const CALL_TIME_MAX: Duration = Duration::from_secs(10);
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

#[derive(clap::Args)]
pub struct ImportArgs {
    #[command(flatten)]
    args: Args,
    /// Import a Redis snapshot without the keys that a pool cannot hold, such as lists. Each of those is named
    #[arg(long)]
    leave_out_unfit: bool,
}

pub fn export(args: Args) -> Result<()> {
    let path = std::path::absolute(&args.file)?;
    ensure!(!path.exists(), "{} exists; remove it or choose another name", path.display());
    let bar = progress(None, "keys");
    let (partial, count) = args.pool.with_server(async |server| {
        let server = server.with_timeout(CALL_TIME_MAX);
        let mut signals = [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?];
        let mut attempts = 0;
        loop {
            attempts += 1;
            bar.reset();
            let partial = Partial::create(&path)?;
            let mut writer = Writer::new(BufWriter::new(&partial.file))?;
            let mut written = Ok(());
            let write = |key, item: Item| {
                let expires_at_ms = item.expires_at_ms();
                let entry = Entry { key, expires_at_ms, kind: item.kind, value: item.value };
                written = writer.add(&entry);
                bar.inc(entry.begins_key().into());
                written.is_ok()
            };
            let stop = select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))).map(drop);
            let outcome = server.export_until(args.depth.into(), write, stop).await;
            written?;
            writer.finish()?;
            match outcome {
                Err(ExportError::LostTrack | ExportError::Read(client::Error::Unavailable))
                    if attempts < EXPORT_ATTEMPTS_MAX =>
                {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
                outcome => return Ok(outcome.map(|()| (partial, bar.position()))?),
            }
        }
    })?;
    partial.finish(&path)?;
    bar.finish_and_clear();
    say!("exported {count} keys to {}", args.file.display())?;
    Ok(())
}

pub fn import(ImportArgs { args, leave_out_unfit }: ImportArgs) -> Result<()> {
    let mut source = Source::open(&args.file)?;
    let overgrown = RefCell::new(BTreeSet::new());
    let (count, imported) = args.pool.with_server(async |server| {
        let count = survey::name_unfit_keys(&server, &mut source, leave_out_unfit)?;
        let bar = progress(Some(count), "keys");
        let spare_level = survey::make_ready(&server, &source, args.depth.into()).await?;
        let server = server.with_timeout(CALL_TIME_MAX);
        let import_one = async |entry: Entry| {
            let is_live = !server.has_passed(entry.expires_at_ms);
            let name = || format!("cannot store \"{}\"", entry.key.escape_ascii());
            if is_live
                && store(&server, &entry, Manner::Replace).await.with_context(name)? == Stored::PastLimits
            {
                overgrown.borrow_mut().insert(client::tag(&entry.key).to_vec());
            }
            bar.inc(1);
            Ok(u64::from(is_live))
        };
        let total = async {
            let whole = source.entries()?.filter(|entry| !entry.as_ref().is_ok_and(Entry::is_partial));
            let stored = stream::iter(whole).map_ok(&import_one).try_buffer_unordered(args.depth.into());
            let total = stored.try_fold(0, async |sum, one| Ok(sum + one)).await?;
            let large = match source.has_large_collections {
                true => collections::import_large(&server, || source.entries(), &bar).await?,
                false => 0,
            };
            anyhow::Ok(total + large)
        };
        let stopped = || {
            format!("the import stopped after about {} of {count} keys, and can be run again", bar.position())
        };
        let imported = survey::keeping_room(&server, spare_level, total).await.with_context(stopped)?;
        lift_limit(&server).await;
        bar.finish_and_clear();
        Ok((count, imported))
    })?;
    say!("imported {imported} keys; {} had expired", count - imported)?;
    for tag in overgrown.into_inner() {
        let tag = tag.escape_ascii();
        say!(
            "the tag {{{tag}}} has more than 256 keys or 8 MiB; all are there, but it takes no puts until some are deleted"
        )?;
    }
    Ok(())
}

#[derive(PartialEq)]
pub enum Stored {
    Plainly,
    /// Its tag is now too large. An earlier release let that happen, and so can the keys that the pool had before.
    PastLimits,
}

pub async fn store(server: &Server, entry: &Entry, manner: Manner) -> Result<Stored, client::Error> {
    let began = Instant::now();
    let mut waives_limits = false;
    loop {
        match patiently(|| put(server, entry, manner, waives_limits)).await {
            Err(client::Error::Invalid(_)) if !waives_limits => waives_limits = true,
            // Its bucket is full, for the pool had keys of its own there. The refusal has asked for a larger index.
            Err(client::Error::Invalid(_)) if began.elapsed() < survey::GROWTH_PATIENCE * 2 => {
                waives_limits = false;
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            outcome => return outcome,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Manner {
    Replace,
    /// A key that the pool has already is kept.
    Add,
}

async fn put(
    server: &Server,
    entry: &Entry,
    manner: Manner,
    waives_limits: bool,
) -> Result<Stored, client::Error> {
    let Entry { kind, expires_at_ms, .. } = *entry;
    let (key, value) = (entry.key.clone(), entry.value.clone());
    if kind == ValueKind::STRING && manner == Manner::Replace && !waives_limits {
        return server.put_expiring(key, value, expiry_at_ms(expires_at_ms)).await.map(|()| Stored::Plainly);
    }
    if kind == ValueKind::COLLECTION {
        assert!(manner == Manner::Replace, "no former format has collections");
        return server.assembler().add(&key, &value, expires_at_ms).await.map(|_| Stored::Plainly);
    }
    let keys = [key.clone()];
    let change = move |update: &mut Update| {
        if manner != Manner::Replace && update.version(&key).is_some() {
            return Stored::Plainly;
        }
        update.put_kind(&key, value.clone(), kind, expires_at_ms);
        if waives_limits && update.waive_tag_limits() { Stored::PastLimits } else { Stored::Plainly }
    };
    server.update(keys, change).await
}
