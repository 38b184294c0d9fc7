//! `export`. The first thread makes the cut and keeps it alive. The others each read one partition after another, and take
//! turns at the file.

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use client::internal::{ExportError, Position};
use client::{Item, Server};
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
use crate::stop::Stop;

/// An export that boxes have failed under begins again, so many times in all.
const ATTEMPTS_MAX: u32 = 3;
/// The buckets that a thread reads at once. A call that comes behind them waits for all.
const DEPTH: usize = 128;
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
    /// Write hashes with fields that expire as Valkey 9 reads them, and not as Redis does
    #[arg(long, requires = "rdb")]
    valkey: bool,
}

pub fn export(ExportArgs { args, file, rdb, valkey }: ExportArgs) -> Result<()> {
    let path = std::path::absolute(&file)?;
    ensure!(!path.exists(), "{} exists; remove it or choose another name", path.display());
    let dialect = rdb.then_some(if valkey { Dialect::Valkey } else { Dialect::Redis });
    let (stop, mut attempts) = (Stop::on_signals()?, 0);
    loop {
        attempts += 1;
        let (partial, job) = (Partial::create(&path)?, Job::new("exporting", None));
        let output = Output::new(&partial.file, dialect)?;
        match attempt(&args, &job, &output, &stop, attempts < ATTEMPTS_MAX)? {
            Attempt::InVain => thread::sleep(Duration::from_secs(1)),
            Attempt::Whole => {
                let readers = output.finish()?;
                partial.finish(&path)?;
                say!("exported {} keys to {}", job.keys_done(), file.display())?;
                return readers.map_or(Ok(()), |readers| say!("{readers}"));
            }
        }
    }
}

enum Attempt {
    Whole,
    /// Boxes have failed under it, and another may do.
    InVain,
}

fn is_for_boxes(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(ExportError::LostTrack | ExportError::Read(client::Error::Unavailable))
    )
}

fn attempt(args: &Args, job: &Job, output: &Output, stop: &Stop, may_repeat: bool) -> Result<Attempt> {
    let pool = &args.pool.load()?;
    let read_all = &|cut, buckets: u64, boxes| {
        let (threads, depth) = args.threads_and_depth(buckets / 2, boxes, DEPTH);
        let read = async |server: Server| {
            tokio::select! {
                outcome = read(&server, cut, depth, job, output) => outcome?,
                // Whoever has stopped it has the reason.
                () = job.stopped() => {}
            }
            Ok(server.node().map().version)
        };
        let maps = job.run(threads, args.depth.is_none().then_some(pool), |_| on_own_server(pool, read))?;
        Ok(maps.into_iter().max().expect("there is a thread"))
    };
    thread::scope(|scope| {
        args.pool.with_server(async |server| {
            let map = server.node().map();
            let buckets = map.each_partition().map(|(id, _)| u64::from(map.buckets(id))).sum();
            let boxes = map.members().count();
            let read = async |cut| aside(scope, move || read_all(cut, buckets, boxes)).await;
            let outcome = server.with_timeout(CALL_TIME_MAX).at_one_instant(read, stop.asked()).await;
            job.stop();
            match outcome {
                Err(error) if may_repeat && is_for_boxes(&error) => Ok(Attempt::InVain),
                outcome => outcome.map(|()| Attempt::Whole),
            }
        })
    })
}

/// Reads the partitions that no other thread has begun.
async fn read(server: &Server, cut: CutId, depth: usize, job: &Job, output: &Output<'_>) -> Result<()> {
    let server = server.with_timeout(CALL_TIME_MAX);
    let mut share = output.share();
    while let Some(partition) = job.next_partition(server.node().geometry.partitions) {
        let mut next = Some(Position::start_of(partition));
        while let Some(at) = next {
            let (mut began, mut written) = (Instant::now(), Ok(()));
            let write = async |key, item: Item| {
                let record =
                    Entry { key, expires_at_ms: item.expires_at_ms(), kind: item.kind, value: item.value };
                let is_partial = record.is_partial();
                job.count(record.begins_key().into());
                written = share.add(record);
                if is_partial && began.elapsed() > REST_WITHIN_COLLECTIONS_AFTER {
                    job.rest_after(began.elapsed()).await;
                    began = Instant::now();
                }
                written.is_ok()
            };
            let outcome = server.page_at(cut, at, depth, write).await;
            written?;
            next = outcome?;
            job.rest_after(began.elapsed()).await;
        }
    }
    share.write()
}
