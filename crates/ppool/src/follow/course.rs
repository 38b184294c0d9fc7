//! The course of a move, from its checks to its end.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use super::args::FollowArgs;
use super::follower::{Follower, Goal};
use super::mirror::Mirror;
use super::scanner::Scanner;
use super::source::{Bookmark, Source};
use super::tenure::{Abandoned, Tenure};
use crate::say::say;
use crate::stop::Stop;

/// So long without a write shows that the writers have stopped.
const QUIET: Duration = Duration::from_secs(1);
/// It gives up once it has come no further for so long, or the writers have gone on.
const PATIENCE: Duration = Duration::from_secs(10);
/// The first may find the writes that have no events.
const COMPARISONS_MAX: u32 = 3;
const STILL_WRITTEN: &str =
    "it still takes writes, so the move has not ended; run this again, and stop its writers first";

pub fn run(args: FollowArgs) -> Result<()> {
    follow(&args).with_context(|| format!("cannot follow {}", args.source))
}

/// What the threads of all shards share.
struct Move<'a> {
    tenure: &'a Tenure<'a>,
    stop: Stop,
    /// The shards that have yet to catch up for the first time.
    behind: AtomicUsize,
}

/// How a shard has ended.
struct Ending {
    bookmark: Option<Bookmark>,
    /// For the operator.
    place: String,
}

fn follow(args: &FollowArgs) -> Result<()> {
    let source = args.login.to(&args.source, "PPOOL_SOURCE_PASSWORD")?;
    let state = source.first_state()?;
    let has_psync = !args.without_psync && source.connect()?.has_psync()?;
    let shards = source.shards(&state)?;
    let first_state =
        |it: &Source| it.first_state().with_context(|| format!("cannot ask its shard at {}", it.address));
    let states =
        shards.iter().filter(|it| it.shard.is_some()).map(first_state).collect::<Result<Vec<_>>>()?;
    let history = states.first().unwrap_or(&state).position.history.clone();
    let (tenure, bookmark) = Tenure::open(args, history, has_psync && !state.is_in_cluster)?;
    if bookmark.is_some() {
        tracing::info!(
            "the move has ended; passing on the source's later writes until a client writes to the pool"
        );
    } else if !has_psync {
        tracing::info!("going by SCAN, DUMP and keyspace events; all keys are compared at the end");
    }
    let course = Move { tenure: &tenure, stop: Stop::on_signals()?, behind: shards.len().into() };
    let follow = |source: &Source| {
        let ending = if has_psync {
            course.as_replica(source.clone(), bookmark.clone())
        } else {
            course.by_scans(source.clone())
        };
        ending.inspect_err(|_| tenure.fail()).map_err(|error| match source.shard {
            Some(_) => error.context(format!("at its shard {}", source.address)),
            None => error,
        })
    };
    let mut endings = thread::scope(|scope| {
        let threads = Vec::from_iter(shards.iter().map(|source| scope.spawn(|| follow(source))));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().expect("a panic aborts")))
    });
    endings.sort_by_key(|ending| ending.as_ref().is_err_and(|error| error.is::<Abandoned>()));
    let endings = endings.into_iter().collect::<Result<Vec<_>>>()?;
    tenure.end(endings[0].bookmark.clone().filter(|_| !state.is_in_cluster))?;
    say!("stopped {}", Vec::from_iter(endings.into_iter().map(|it| it.place)).join(", "))
}

impl Move<'_> {
    fn as_replica(&self, source: Source, from: Option<Bookmark>) -> Result<Ending> {
        let mirror = Mirror::new(self.tenure, source.shard.clone());
        let (mut follower, mut is_first) = (Follower::start(self.tenure.args, source, mirror, from), true);
        while !self.stop.is_asked() {
            follower.advance()?;
            if follower.has_just_caught_up()? {
                self.note_caught_up(&mut is_first, &format!(" at offset {}", follower.offset()))?;
            }
        }
        tracing::info!("stopping once the source's writes have ended, and the pool has them all");
        follower.begin_to_stop();
        await_last_write(&mut follower)?;
        Ok(Ending { bookmark: follower.bookmark(), place: format!("at offset {}", follower.offset()) })
    }

    fn by_scans(&self, source: Source) -> Result<Ending> {
        let mirror = Mirror::new(self.tenure, source.shard.clone());
        let (mut scanner, mut is_first) = (Scanner::start(source, mirror), true);
        while !self.stop.is_asked() {
            if scanner.advance()? {
                self.note_caught_up(&mut is_first, "")?;
            }
        }
        tracing::info!("stopping once the source's writes have ended, and all keys are equal");
        scanner.is_stopping = true;
        await_equality(&mut scanner)?;
        Ok(Ending { bookmark: None, place: format!("with {} keys compared", scanner.keys()) })
    }

    /// It says so only once all shards have.
    fn note_caught_up(&self, is_first: &mut bool, place: &str) -> Result<()> {
        let count = usize::from(std::mem::take(is_first));
        match self.behind.fetch_sub(count, Relaxed) - count {
            0 => say!("caught up with {}{place}", self.tenure.args.source),
            _ => Ok(()),
        }
    }
}

/// The pool equals the source if a comparison has found no difference, and no event has told of a write since before it began.
fn await_equality(scanner: &mut Scanner) -> Result<()> {
    for _ in 0..COMPARISONS_MAX {
        let before = await_quiet(scanner)?;
        let link = scanner.events.heard().linked_at;
        let changed = scanner.compare()?;
        if await_quiet(scanner)? == before && changed == Some(0) && link == scanner.events.heard().linked_at {
            return Ok(());
        }
        tracing::info!(changed, "the source was not as it had been copied; comparing again");
    }
    bail!(STILL_WRITTEN)
}

/// Goes on until the source has told of no write for a while. Returns when the last was.
fn await_quiet(scanner: &mut Scanner) -> Result<Option<Instant>> {
    let (mut began, pongs) = (Instant::now(), scanner.events.heard().pongs);
    loop {
        let was_linked = scanner.is_linked();
        scanner.advance()?;
        let (is_linked, heard) = (scanner.is_linked(), scanner.events.heard());
        let is_quiet = heard.written_at.is_none_or(|at| at.elapsed() >= QUIET);
        if is_linked && is_quiet && heard.pongs >= pongs + 2 {
            return Ok(heard.written_at);
        } else if is_linked && !was_linked {
            began = Instant::now();
        }
        ensure!(is_quiet || began.elapsed() < PATIENCE, STILL_WRITTEN);
        let reason = scanner.primary.failure().unwrap_or("they do not arrive");
        ensure!(
            began.elapsed() < PATIENCE,
            "the pool may lack its last writes, so the move has not ended: {reason}"
        );
    }
}

/// The primary is asked where it is, twice, with a while between. The pool equals it if it has come to the second place,
/// and no client has written since the first. Keys go on expiring, so the two need not be the same.
fn await_last_write(follower: &mut Follower) -> Result<()> {
    let (mut earlier, began) = (reach_primary(follower)?, Instant::now());
    loop {
        while earlier.set_at.elapsed() < QUIET {
            follower.advance()?;
        }
        let later = reach_primary(follower)?;
        let Goal { position, .. } = &earlier;
        if later.position.history == position.history && follower.written_until <= position.offset {
            return Ok(());
        }
        ensure!(later.set_at < began + PATIENCE || earlier.set_at < began + QUIET, STILL_WRITTEN);
        earlier = later;
    }
}

/// Goes on until the pool has all writes that the primary has by now.
fn reach_primary(follower: &mut Follower) -> Result<Goal> {
    let mut moved_at = Instant::now();
    loop {
        if let Some(goal) = follower.reach_goal()? {
            return Ok(goal);
        } else if follower.advance()? {
            moved_at = Instant::now();
        } else if moved_at.elapsed() > PATIENCE {
            let reason = follower.primary.failure().unwrap_or("they do not arrive");
            bail!("the pool may lack its last writes, so the move has not ended: {reason}");
        }
    }
}
