//! The course of a move, from its checks to its end.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use anyhow::{Context, Result};

use super::args::FollowArgs;
use super::ending::{Ending, Meeting, await_equality, await_last_write};
use super::follower::Follower;
use super::mirror::Mirror;
use super::scanner::Scanner;
use super::source::{Bookmark, Source};
use super::tenure::{Abandoned, Tenure};
use crate::say::say;
use crate::stop::Stop;

pub fn run(args: FollowArgs) -> Result<()> {
    follow(&args).with_context(|| format!("cannot follow {}", args.source))
}

/// What the threads of all shards share.
struct Move<'a> {
    tenure: &'a Tenure<'a>,
    stop: Stop,
    /// The shards that have yet to catch up for the first time.
    behind: AtomicUsize,
    meeting: Meeting,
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
    let (behind, meeting) = (shards.len().into(), Meeting::of(shards.len()));
    let course = Move { tenure: &tenure, stop: Stop::on_signals()?, behind, meeting };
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
    tenure.end(endings[0].bookmark().filter(|_| !state.is_in_cluster))?;
    say!("stopped {}", Vec::from_iter(endings.iter().map(Ending::place)).join(", "))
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
        await_last_write(&mut follower, &self.meeting)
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
        await_equality(&mut scanner, &self.meeting)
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
