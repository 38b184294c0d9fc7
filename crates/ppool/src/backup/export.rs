//! `export`. The threads of its [pass](super::pass) take turns at the file.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use client::Item;
use rdb::Dialect;

use super::args::Args;
use super::file::Entry;
use super::output::Output;
use super::partial::Partial;
use super::pass::{Cutter, Hand, repeating};
use super::rounds::Incomplete;
use crate::job::Job;
use crate::say::say;
use crate::stop::Stop;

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
    /// Write it for Valkey: hashes with fields that expire in its form, and streams with each consumer's active time
    #[arg(long, requires = "rdb")]
    valkey: bool,
}

pub fn export(ExportArgs { args, file, rdb, valkey }: ExportArgs) -> Result<()> {
    let path = std::path::absolute(&file)?;
    ensure!(!path.exists(), "{} exists; remove it or choose another name", path.display());
    let dialect = rdb.then_some(if valkey { Dialect::Valkey } else { Dialect::OlderRedis });
    let stop = Stop::on_signals()?;
    let cutter = Cutter::new(&args, Some(&stop));
    let damaged = Mutex::<BTreeSet<Bytes>>::default();
    let count_damaged = || damaged.lock().expect("a panic aborts").len();
    let attempt = || {
        let (partial, job, known) = (Partial::create(&path)?, Job::new("exporting", None), count_damaged());
        let output = Output::new(&partial.file, dialect)?;
        cutter.pass(&job, async |hand| read(hand, &job, &output, &damaged).await)?;
        if count_damaged() > known {
            // The file may have their first pieces.
            tracing::warn!("some collections are damaged; beginning again without them");
            return Ok(false);
        }
        let readers = output.finish()?;
        partial.finish(&path)?;
        say!("exported {} keys to {}", job.keys_done(), file.display())?;
        readers.map_or(Ok(()), |readers| say!("{readers}")).map(|()| true)
    };
    ensure!(
        repeating(attempt)? || repeating(attempt)?,
        "more and more collections are damaged; see `ppool check`"
    );
    Ok(Incomplete::unless_none(
        &damaged.into_inner().expect("a panic aborts"),
        "the file has only the other keys",
    )?)
}

/// Reads the partitions that no other thread has begun.
async fn read(
    hand: Hand<'_>,
    job: &Job,
    output: &Output<'_>,
    damaged: &Mutex<BTreeSet<Bytes>>,
) -> Result<()> {
    let mut share = output.share();
    while let Some(partition) = hand.next_partition() {
        let (mut walk, mut goes_on) = (hand.reader.keys(partition).leaving_out(damaged), true);
        while goes_on {
            let (mut began, mut written, mut keys) = (Instant::now(), Ok(()), 0);
            let write = async |key, item: Item| {
                let record =
                    Entry { key, expires_at_ms: item.expires_at_ms(), kind: item.kind, value: item.value };
                let is_partial = record.is_partial();
                keys += u64::from(record.begins_key() && output.takes(&record.key));
                written = share.add(record);
                if is_partial && began.elapsed() > REST_WITHIN_COLLECTIONS_AFTER {
                    job.rest_after(began.elapsed()).await;
                    began = Instant::now();
                }
                written.is_ok()
            };
            let outcome = walk.take(hand.depth(), write).await;
            written?;
            goes_on = outcome?;
            job.count(keys);
            job.rest_after(began.elapsed()).await;
        }
    }
    share.write()
}
