//! `import`. Once the file is known to fit, one thread reads it, and hands its keys to the others by partition.

use std::collections::VecDeque;
use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use client::Server;
use client::internal::Curfew;
use fabric::PoolFile;
use layout::HashSlot;

use super::args::Args;
use super::calls::{Batch, CALL_TIME_MAX, CALLS_IN_FLIGHT_MAX, Gathering, call_for_each};
use super::checkpoint::Checkpoint;
use super::choice::{self, Choice};
use super::collections::import_large;
use super::file::Entry;
use super::rounds::Incomplete;
use super::source::Source;
use super::store::{Manner, store};
use super::time::Moment;
use super::{settings, survey};
use crate::job::{Job, aside};
use crate::options::{on_own_server, patiently};
use crate::role::Role;
use crate::say::say;

/// The keys are sorted in windows of so many batches for each thread.
const WINDOW_BATCHES: usize = 8;
const SAVE_EVERY: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct ImportArgs {
    #[command(flatten)]
    args: Args,
    /// An export, a Redis snapshot, or a directory that `ppool backup` has written to
    file: PathBuf,
    /// Of a directory, take the last backup that is no later than this: seconds since 1970, or like 2027-01-10T08:30:00Z
    /// [default: the latest]
    #[arg(long, value_name = "TIME")]
    at: Option<Moment>,
    /// Take only the keys that match this pattern, as for SCAN. It may be given several times
    #[arg(long = "match", value_name = "PATTERN")]
    patterns: Vec<OsString>,
    /// Afterwards delete the pool's keys that match, and that the file lacks
    // Off, as it deletes. Turn it on to put the matching keys back just as they were, without those that have come since.
    #[arg(long, requires = "patterns")]
    delete_others: bool,
    /// Import a Redis snapshot without the keys that a pool cannot hold, such as the values of modules. Each of those is named
    #[arg(long)]
    leave_out_unfit: bool,
    /// Go on where an import of this file into this pool has stopped. The keys that it had stored are not written again
    // It gains the time of the first run. Off, as those keys may have been changed since. Turn it on if nothing else has
    // written to the pool. See journal/long-jobs.md.
    #[arg(long)]
    resume: bool,
}

pub fn import(flags: ImportArgs) -> Result<()> {
    let ImportArgs { args, file, at, patterns, delete_others, leave_out_unfit, resume } = flags;
    let mut source = Source::open(&file, at)?;
    (source.choice, source.replaces_with_expired) = (Choice::of(&patterns)?, delete_others);
    source.moment().map_or(Ok(()), |moment| say!("restoring the backup of {moment}"))?;
    let (count, checkpoint, skipped) = args.pool.with_server(async |server| {
        let count = survey::name_unfit_keys(&mut source, leave_out_unfit)?;
        let checkpoint = Checkpoint::of(&server, &file, &source, count)?;
        let skipped = if resume { Some(checkpoint.load(&server, &source).await?) } else { None };
        Ok((count, checkpoint, skipped))
    })?;
    load(&args, &source, count, Some(checkpoint), skipped, None)?;
    if delete_others {
        let mut kept = choice::names(source.entries()?)?;
        kept.extend(source.damaged());
        let deleted = args.pool.with_server(async |server| source.choice.delete_others(&server, &kept).await);
        say!("deleted {} other keys", deleted.context("not all other keys were deleted; run it again")?)?;
    }
    let is_whole = Incomplete::unless_none(&source.damaged(), "the backup has only given the other keys");
    if !source.settings.is_empty() {
        let stored = args.pool.with_server(async |server| settings::import(&server, &source.settings).await);
        if let (Err(error), Err(_)) = (&is_whole, &stored) {
            tracing::error!("{error}");
        }
        stored?;
    }
    Ok(is_whole?)
}

/// Stores the `count` keys of a file, but for its settings, and for the first few if it has `resumed` after them. Only `follow`
/// has a `curfew`.
pub fn load(
    args: &Args,
    source: &Source,
    count: u64,
    checkpoint: Option<Checkpoint>,
    resumed: Option<u64>,
    curfew: Option<Curfew>,
) -> Result<()> {
    let (pool, skipped) = (args.pool.load()?, resumed.unwrap_or(0));
    let import = args.pool.with_server(async |server| {
        let boxes = server.node().map().members().count();
        let (threads, depth) = args.threads_and_depth(count - skipped, boxes, CALLS_IN_FLIGHT_MAX);
        let spare_level = survey::make_ready(&server, source, depth).await?;
        if curfew.is_none() {
            // The pool will be no mere copy, so no `follow` may undo this.
            let now_ms = server.latest_ms();
            patiently(|| gateway::claim::break_before(&server, now_ms)).await?;
        }
        let (job, expired) = (Job::new("importing", Some(count)), Default::default());
        Ok(Import { source, pool, checkpoint, curfew, job, skipped, threads, depth, spare_level, expired })
    })?;
    import.job.count(skipped);
    import.checkpoint.iter().for_each(|it| it.save(skipped));
    let stopped = || {
        let how =
            if import.checkpoint.iter().any(Checkpoint::exists) { ", or go on with --resume" } else { "" };
        format!(
            "the import stopped after about {} of {count} keys, and can be run again{how}",
            import.job.keys_done()
        )
    };
    thread::scope(|scope| {
        args.pool.with_server(async |server| {
            let load = async {
                aside(scope, || import.load()).await?;
                if import.source.has_large_collections {
                    import_large(&import.writer(&server), || import.source.records()).await?;
                }
                anyhow::Ok(())
            };
            survey::keeping_room(&server, import.spare_level, load).await.with_context(stopped)?;
            survey::lift_limit(&server).await;
            Ok(())
        })
    })?;
    import.checkpoint.iter().for_each(Checkpoint::remove);

    let expired = import.expired.into_inner();
    let earlier = if resumed.is_some() { format!(", and {skipped} were done before") } else { String::new() };
    say!("imported {} keys; {expired} had expired{earlier}", count - skipped - expired)?;
    Ok(())
}

/// What the threads of an import share.
struct Import<'a> {
    source: &'a Source,
    pool: PoolFile,
    checkpoint: Option<Checkpoint>,
    curfew: Option<Curfew>,
    job: Job,
    /// The first so many keys have been stored by an earlier run.
    skipped: u64,
    threads: usize,
    depth: usize,
    spare_level: u8,
    expired: AtomicU64,
}

impl Import<'_> {
    fn writer(&self, server: &Server) -> Server {
        server.with_timeout(CALL_TIME_MAX).with_curfew(self.curfew.clone())
    }

    fn load(&self) -> Result<()> {
        let (sender, batches) = async_channel::bounded(self.threads * WINDOW_BATCHES);
        let store_all = async |server: Server| {
            let server = self.writer(&server);
            let store = async |entry: &Entry| self.store(&server, entry).await;
            let stores = call_for_each(batches.clone(), self.depth, &self.job, store);
            survey::sparing_the_index(&server, self.spare_level, stores).await
        };
        thread::scope(|scope| {
            let reader = scope.spawn(move || self.read(sender));
            let stored = self.job.run(self.threads, None, |_| on_own_server(&self.pool, store_all));
            batches.close();
            stored.and(reader.join().expect("a panic aborts"))
        })
    }

    fn read(&self, sender: async_channel::Sender<Batch>) -> Result<()> {
        // Each batch that may be unfinished, after the number of the first key of its window.
        let mut under_way = VecDeque::new();
        let (mut first, mut saved_at) = (self.skipped, Instant::now());
        let mut hand_out = |mut window: Vec<Entry>| -> Result<()> {
            let next = first + window.len() as u64;
            window.sort_by_cached_key(|entry| HashSlot::of(&entry.key).0);
            let mut rest = Gathering::new(1, self.depth);
            let whole = Vec::from_iter(window.into_iter().filter_map(|entry| rest.add(entry)));
            for batch in whole.into_iter().chain([rest.entries]).map(Batch::new) {
                under_way.push_back((first, batch.left.clone()));
                sender.send_blocking(batch).ok().context("no thread is left")?;
            }
            first = next;
            while under_way.pop_front_if(|(_, left)| left.load(Relaxed) == 0).is_some() {}
            if saved_at.elapsed() > SAVE_EVERY {
                let stored = under_way.front().map_or(next, |&(first, _)| first);
                self.checkpoint.iter().for_each(|it| it.save(stored));
                saved_at = Instant::now();
            }
            Ok(())
        };
        let mut window = Gathering::new(self.threads * WINDOW_BATCHES, self.depth);
        for (number, entry) in (0..).zip(self.source.entries()?) {
            Some(entry?)
                .filter(|_| number >= self.skipped)
                .and_then(|it| window.add(it))
                .map_or(Ok(()), &mut hand_out)?;
        }
        hand_out(window.entries)
    }

    async fn store(&self, server: &Server, entry: &Entry) -> Result<()> {
        let name = || format!("cannot store \"{}\"", entry.key.escape_ascii());
        let has_expired = server.has_passed(entry.expires_at_ms);
        // A large collection may expire before its own pass.
        if self.source.replaces_with_expired
            && (has_expired || (entry.is_partial() && entry.expires_at_ms.is_some()))
        {
            patiently(|| server.delete(entry.key.clone())).await.with_context(name)?;
        }
        if has_expired {
            self.expired.fetch_add(1, Relaxed);
        } else if !entry.is_partial() && Role::of(&entry.key) != Role::Setting {
            store(server, entry, Manner::Replace).await.with_context(name)?;
        }
        Ok(())
    }
}
