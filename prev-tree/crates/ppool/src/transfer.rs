//! Copies the keys of a stopped pool of a former format into a running pool, and compares them.
//!
//! Each pass takes one partition after another, on several threads. The first only reads, so a pool that cannot be read whole
//! is refused before anything is written.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use client::{Server, ValueKind};
use fabric::PoolFile;
use former::{Header, Key, Region, Trust};
use layout::PoolId;
use replica::ClockConfig;

use crate::backup::calls::{Batch, CALL_TIME_MAX, CALLS_IN_FLIGHT_MAX, Gathering, call_for_each};
use crate::backup::{self, Entry, Manner};
use crate::job::{Job, Threads, aside};
use crate::options::{on_own_server, patiently};
use crate::upgrade_mark::OVERTAKEN;

const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(clap::Args, Default)]
pub struct Options {
    #[command(flatten)]
    threads: Threads,
    /// Where only two replicas are left, believe a disk that may be old. If it is, the writes that it lacks are lost
    #[arg(long)]
    accept_loss: bool,
}

/// A former pool, all of whose keys have been read once. No box starts on its files while this lives.
pub struct Transfer {
    pub old: former::Pool,
    /// With those that are past their deadlines.
    pub keys: u64,
    threads: usize,
}

/// The pool that an upgrade fills.
#[derive(Clone, Copy)]
pub struct Target<'a> {
    pub file: &'a PoolFile,
    /// Given if another upgrade may format the boxes anew meanwhile.
    pub id: Option<PoolId>,
}

impl Target<'_> {
    /// Runs `work` on this thread, as a server of that very pool.
    pub fn serve<T>(self, work: impl AsyncFnOnce(Server) -> Result<T>) -> Result<T> {
        let while_it_lasts = async |server: Server| {
            let node = server.node().clone();
            ensure!(self.id.is_none_or(|id| id == node.geometry.pool()), OVERTAKEN);
            let superseded = async {
                while !node.is_superseded() {
                    tokio::time::sleep(LOOK_EVERY).await;
                }
            };
            tokio::select! {
                outcome = work(server) => outcome,
                () = superseded => bail!(OVERTAKEN),
            }
        };
        on_own_server(self.file, while_it_lasts)
    }
}

/// The header of a region file that is to be upgraded. `None` for any other file.
pub fn former_header(path: &Path) -> Result<Option<Header>> {
    Ok(Header::of(path)?.filter(|header| former::FORMATS.contains(&header.format)))
}

impl Transfer {
    /// Those of `files` that are missing or empty count as boxes that are out.
    pub fn survey(files: &[PathBuf], pool: &PoolFile, options: &Options) -> Result<Transfer> {
        let mut regions = Vec::new();
        for file in files {
            let Some(header) = former_header(file)? else { continue };
            ensure!(
                header.pool == pool.id_digest(),
                "{} belongs to another pool; use that pool's file, or take the region away",
                file.display()
            );
            regions.push(Region::open(file, header)?);
        }
        let trust = if options.accept_loss { Trust::DoubtedDisks } else { Trust::Refuse };
        let old = former::Pool::open(regions, trust)?;
        old.boxes_out().iter().for_each(|flaw| tracing::warn!("{flaw}; its keys are read from the others"));
        let threads = options.threads.fitting(old.buckets() / 2, pool.boxes.len());
        let keys = pass("reading", None, threads, |job| {
            read(&old, job, |entries| {
                job.count(entries.len() as u64);
                true
            })
        })?;
        Ok(Transfer { old, keys, threads })
    }

    /// Returns how many keys were past their deadlines. It does not look for keys that only the new pool has.
    pub fn copy_and_compare(&self, pool: Target) -> Result<u64> {
        self.keeping_room(pool, || self.call_for_all("copying", pool, &copy))?;

        let expired = AtomicU64::new(0);
        let tolerance_ms = ClockConfig::default().tolerance.as_millis() as u64;
        let compare = async |server: &Server, entry: &Entry| {
            // The mender goes by its own clock, which may be a little ahead.
            let may_go_at_ms = entry.expires_at_ms.map(|at_ms| at_ms.saturating_sub(tolerance_ms));
            match patiently(|| server.get(&entry.key)).await? {
                None if server.has_passed(may_go_at_ms) => drop(expired.fetch_add(1, Relaxed)),
                item => ensure!(
                    item.is_some_and(|it| {
                        (&it.value, it.kind, it.expires_at_ms())
                            == (&entry.value, entry.kind, entry.expires_at_ms)
                    }),
                    "the new pool answers otherwise than the old; see that nothing else writes to it"
                ),
            }
            Ok(())
        };
        let compared = self.call_for_all("comparing", pool, &compare)?;
        ensure!(
            compared == self.keys,
            "the old regions have changed while they were read; check their disks"
        );
        Ok(expired.into_inner())
    }

    /// The level at which the new index is as large as the old one.
    fn old_level(&self, server: &Server) -> u8 {
        level_for(server, self.old.buckets())
    }

    /// Runs `copy` with an index no larger than the old one, for a larger one could take the room that the keys need.
    fn keeping_room(&self, pool: Target, copy: impl FnOnce() -> Result<u64> + Send) -> Result<u64> {
        thread::scope(|scope| {
            let keep = async |server: Server| {
                // A partition fills before the next is begun, so the mender would see the need late.
                backup::await_level(&server, level_for(&server, self.old.buckets().min(self.keys))).await;
                let copy = async { aside(scope, copy).await };
                let copied = backup::keeping_room(&server, self.old_level(&server), copy).await?;
                backup::lift_limit(&server).await;
                Ok(copied)
            };
            pool.serve(keep)
        })
    }

    /// Makes a `call` for each key, and returns their number. Other threads read them, so that a slow disk holds up no
    /// call that has begun.
    fn call_for_all(
        &self,
        name: &'static str,
        pool: Target,
        call: &(impl AsyncFn(&Server, &Entry) -> Result<()> + Sync),
    ) -> Result<u64> {
        pass(name, Some(self.keys), self.threads, |job| {
            let (sender, batches) = async_channel::bounded(2);
            let call_for_batches = async move |server: Server| {
                let server = server.with_timeout(CALL_TIME_MAX);
                let call = async |entry: &Entry| {
                    call(&server, entry).await.with_context(|| format!("at \"{}\"", entry.key.escape_ascii()))
                };
                call_for_each(batches, CALLS_IN_FLIGHT_MAX, job, call).await
            };
            thread::scope(|scope| {
                let send = move |entries| sender.send_blocking(Batch::new(entries)).is_ok();
                let reader = scope.spawn(|| read(&self.old, job, send));
                pool.serve(call_for_batches)?;
                reader.join().expect("a panic aborts")
            })
        })
    }

    /// The last words of an upgrade.
    pub fn summary(&self, expired: u64) -> String {
        let (from, to, keys) = (self.old.format(), layout::FORMAT_VERSION, self.keys - expired);
        format!(
            "upgraded {keys} keys from region format {from} to {to}, and compared them; {expired} had expired"
        )
    }
}

async fn copy(server: &Server, entry: &Entry) -> Result<()> {
    server.ask_for_index_only_when_refused();
    if !server.has_passed(entry.expires_at_ms) {
        backup::store(server, entry, Manner::Add).await?;
    }
    Ok(())
}

fn level_for(server: &Server, buckets: u64) -> u8 {
    let geometry = server.node().geometry;
    let first = u64::from(geometry.partitions) * u64::from(geometry.buckets_per_partition);
    (buckets / first).checked_ilog2().unwrap_or(0) as u8
}

/// Runs `work` on each thread, and returns how many keys it has dealt with.
fn pass(
    name: &'static str,
    keys: Option<u64>,
    threads: usize,
    work: impl Fn(&Job) -> Result<()> + Sync,
) -> Result<u64> {
    tracing::info!("{name} the keys");
    let job = Job::new(name, keys);
    job.run(threads, None, |_| work(&job))?;
    Ok(job.keys_done())
}

/// Hands `take` the keys of the partitions that no other thread has begun, until that returns false.
fn read(old: &former::Pool, job: &Job, mut take: impl FnMut(Vec<Entry>) -> bool) -> Result<()> {
    let (mut batch, mut goes_on) = (Gathering::new(1, CALLS_IN_FLIGHT_MAX), true);
    while goes_on && let Some(partition) = job.next_partition(old.partitions()) {
        old.walk(partition, |Key { name, value, kind, expires_at_ms }| {
            let entry = Entry { key: name.into(), value: value.into(), kind: ValueKind(kind), expires_at_ms };
            goes_on = batch.add(entry).is_none_or(|entries| take(entries) && !job.is_stopped());
            goes_on
        })?;
    }
    take(batch.entries);
    Ok(())
}
