//! Copies the keys of a stopped pool of a former format into a running pool, and compares them.
//!
//! Each pass takes one partition after another, on several threads. The first only reads, so a pool that cannot be read whole
//! is refused before anything is written.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use client::{Server, ValueKind};
use fabric::{PoolFile, tcp};
use former::{Header, Key, Region, Trust};
use futures::{StreamExt, TryStreamExt, stream};
use layout::PoolId;
use replica::ClockConfig;
use tokio::sync::{mpsc, oneshot};

use crate::backup::{self, Entry, Manner};
use crate::options::{as_server, patiently, progress};
use crate::upgrade_mark::OVERTAKEN;

const CALL_TIME_MAX: Duration = Duration::from_secs(10);
/// For each thread. With the keys that wait for it, that is 80 MiB of the largest values.
const CALLS_IN_FLIGHT: usize = 64;
const KEYS_WAITING_MAX: usize = 16;
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// Where there is no terminal to draw a bar on.
const LOG_EVERY: Duration = Duration::from_secs(5);

#[derive(clap::Args, Default)]
pub struct Options {
    /// Threads that copy [default: half of the cores, and at most 8]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    threads: Option<u16>,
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
        tcp::block_on(async {
            as_server(tcp::host(self.file)?, &self.file.addresses(), while_it_lasts).await
        })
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
        let half_of_cores = thread::available_parallelism().map_or(1, |cores| (cores.get() / 2).clamp(1, 8));
        let mut transfer =
            Transfer { old, keys: 0, threads: options.threads.map_or(half_of_cores, usize::from) };
        transfer.keys = transfer.pass("reading", None, |pass| {
            pass.read(|_| {
                pass.keys_done.fetch_add(1, Relaxed);
                true
            })
        })?;
        Ok(transfer)
    }

    /// Returns how many keys were past their deadlines. It does not look for keys that only the new pool has.
    pub fn copy_and_compare(&self, pool: Target) -> Result<u64> {
        let copy_all = |pass: &Pass| pass.serve(pool, &copy);
        self.keeping_room(pool, || self.pass("copying", Some(self.keys), copy_all))?;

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
        let compared = self.pass("comparing", Some(self.keys), |pass| pass.serve(pool, &compare))?;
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
                let copy = async {
                    let (sender, copied) = oneshot::channel();
                    scope.spawn(move || drop(sender.send(copy())));
                    copied.await?
                };
                let copied = backup::keeping_room(&server, self.old_level(&server), copy).await?;
                backup::lift_limit(&server).await;
                Ok(copied)
            };
            pool.serve(keep)
        })
    }

    /// Runs `work` on each thread, shows its progress, and returns how many keys it has dealt with.
    fn pass(&self, name: &str, keys: Option<u64>, work: impl Fn(&Pass) -> Result<()> + Sync) -> Result<u64> {
        let pass =
            Pass { old: &self.old, next_partition: 0.into(), keys_done: 0.into(), has_failed: false.into() };
        let (bar, mut logged_at) = (progress(keys, "keys"), Instant::now());
        let of_all = keys.map(|keys| format!(" of {keys}")).unwrap_or_default();
        tracing::info!("{name} the keys");
        thread::scope(|scope| {
            let work = || work(&pass).inspect_err(|_| pass.has_failed.store(true, Relaxed));
            let workers = Vec::from_iter((0..self.threads).map(|_| scope.spawn(work)));
            while !workers.iter().all(|worker| worker.is_finished()) {
                thread::sleep(LOOK_EVERY);
                bar.set_position(pass.keys_done.load(Relaxed));
                if bar.is_hidden() && logged_at.elapsed() > LOG_EVERY {
                    tracing::info!("{name}: {}{of_all} keys", bar.position());
                    logged_at = Instant::now();
                }
            }
            bar.finish_and_clear();
            workers.into_iter().try_for_each(|worker| worker.join().expect("a panic aborts"))
        })?;
        Ok(pass.keys_done.into_inner())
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

/// What the threads of one pass share.
struct Pass<'a> {
    old: &'a former::Pool,
    next_partition: AtomicU32,
    keys_done: AtomicU64,
    has_failed: AtomicBool,
}

impl Pass<'_> {
    /// Hands `take` the keys of the partitions that no other thread has begun.
    fn read(&self, mut take: impl FnMut(Key) -> bool) -> Result<()> {
        let mut goes_on = true;
        while goes_on {
            let partition = self.next_partition.fetch_add(1, Relaxed);
            goes_on = partition < self.old.partitions() && !self.has_failed.load(Relaxed);
            if goes_on {
                self.old.walk(partition, |key| {
                    goes_on = take(key) && !self.has_failed.load(Relaxed);
                    goes_on
                })?;
            }
        }
        Ok(())
    }

    /// Makes a `call` for each key. Another thread reads them, so that a slow disk holds up no call that has begun.
    fn serve(&self, pool: Target, call: &impl AsyncFn(&Server, &Entry) -> Result<()>) -> Result<()> {
        let (sender, mut receiver) = mpsc::channel(KEYS_WAITING_MAX);
        let keys = stream::poll_fn(move |task| receiver.poll_recv(task));
        let call_for_each = async move |server: Server| {
            let server = server.with_timeout(CALL_TIME_MAX);
            let call_for = async |Key { name, value, kind, expires_at_ms }| {
                let entry =
                    Entry { key: name.into(), value: value.into(), kind: ValueKind(kind), expires_at_ms };
                call(&server, &entry)
                    .await
                    .with_context(|| format!("at \"{}\"", entry.key.escape_ascii()))?;
                self.keys_done.fetch_add(1, Relaxed);
                Ok(())
            };
            keys.map(&call_for).buffer_unordered(CALLS_IN_FLIGHT).try_collect::<()>().await
        };
        thread::scope(|scope| {
            let reader = scope.spawn(move || self.read(|key| sender.blocking_send(key).is_ok()));
            pool.serve(call_for_each)?;
            reader.join().expect("a panic aborts")
        })
    }
}
