//! `export`. The first thread makes the cut and keeps it alive. The others each read one partition after another, and take
//! turns at the file.

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use client::internal::{ExportError, Position};
use client::{Server, ValueKind};
use layout::CutId;
use rdb::Dialect;

use super::args::Args;
use super::calls::CALL_TIME_MAX;
use super::file::Entry;
use super::output::Output;
use super::partial::Partial;
use crate::job::{Job, aside};
use crate::options::on_own_server;
use crate::say::say;

/// An export that boxes have failed under begins again, so many times in all.
const ATTEMPTS_MAX: u32 = 3;
/// The buckets that a thread reads at once. A call that comes behind them waits for all.
const DEPTH: usize = 512;
const DEPTH_WHILE_GIVING_WAY: usize = 128;
/// A thread that is within a large collection gives way this often.
const REST_WITHIN_COLLECTIONS_AFTER: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub struct ExportArgs {
    #[command(flatten)]
    args: Args,
    file: PathBuf,
    /// Write a snapshot that Redis and Valkey load
    #[arg(long)]
    rdb: bool,
    /// Write hashes with fields that expire as Valkey 9 reads them, and not as Redis 7.4 does
    #[arg(long, requires = "rdb")]
    valkey: bool,
}

pub fn export(ExportArgs { args, file, rdb, valkey }: ExportArgs) -> Result<()> {
    let path = std::path::absolute(&file)?;
    ensure!(!path.exists(), "{} exists; remove it or choose another name", path.display());
    let dialect = rdb.then_some(if valkey { Dialect::Valkey } else { Dialect::Redis });
    let mut attempts = 0;
    loop {
        attempts += 1;
        let partial = Partial::create(&path)?;
        let count = attempt(&args, Output::new(&partial.file, dialect)?, attempts < ATTEMPTS_MAX)?;
        if let Some(count) = count {
            partial.finish(&path)?;
            return say!("exported {count} keys to {}", file.display());
        }
        thread::sleep(Duration::from_secs(1));
    }
}

fn is_for_boxes(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(ExportError::LostTrack | ExportError::Read(client::Error::Unavailable))
    )
}

/// Returns how many keys it has written, or `None` if another attempt should be made.
fn attempt(args: &Args, output: Output, may_repeat: bool) -> Result<Option<u64>> {
    let (job, pool) = (&Job::new("exporting", None), &args.pool.load()?);
    let read_all = &|cut, buckets: u64, boxes| {
        let (threads, depth) = args.threads_and_depth(buckets / 2, boxes, DEPTH);
        let read = async |server| read(&server, cut, depth, job, &output).await;
        job.run(threads, args.depth.is_none().then_some(pool), |_| on_own_server(pool, read))
    };
    let is_whole = thread::scope(|scope| {
        args.pool.with_server(async |server| {
            let map = server.node().map();
            let (buckets, boxes) = (map.all_buckets(), map.members().count());
            let outcome = server
                .with_timeout(CALL_TIME_MAX)
                .at_one_instant(async |cut| {
                    aside(scope, move || read_all(cut, buckets, boxes)).await.map(drop)
                })
                .await;
            job.stop();
            match outcome {
                Err(error) if may_repeat && is_for_boxes(&error) => Ok(false),
                outcome => outcome.map(|()| true),
            }
        })
    })?;
    is_whole.then(|| output.finish().map(|()| job.keys_done())).transpose()
}

async fn read(server: &Server, cut: CutId, depth: usize, job: &Job, output: &Output<'_>) -> Result<()> {
    let server = server.with_timeout(CALL_TIME_MAX);
    let mut share = output.share();
    while let Some(partition) = job.next_partition(server.node().geometry.partitions) {
        let mut next = Some(Position::start_of(partition));
        while let Some(at) = next.filter(|_| !job.is_stopped()) {
            let mut began = Instant::now();
            let depth = if job.gives_way() { DEPTH_WHILE_GIVING_WAY } else { depth };
            let items;
            (next, items) = server.page_at(cut, at, depth).await?;
            job.count(items.len() as u64);
            for (key, item) in items {
                let record = |value| Entry {
                    key: key.clone(),
                    expires_at_ms: item.expires_at_ms(),
                    kind: item.kind,
                    value,
                };
                if item.kind != ValueKind::COLLECTION {
                    share.add(record(item.value.clone()))?;
                    continue;
                }
                let mut written = Ok(());
                let write = async |piece| {
                    written = share.add(record(piece)).and_then(|()| share.write());
                    if began.elapsed() > REST_WITHIN_COLLECTIONS_AFTER {
                        job.rest_after(began.elapsed()).await;
                        began = Instant::now();
                    }
                    written.is_ok() && !job.is_stopped()
                };
                server.pieces_at(cut, &item.value, write).await?;
                written?;
            }
            share.write()?;
            job.rest_after(began.elapsed()).await;
        }
    }
    Ok(())
}
