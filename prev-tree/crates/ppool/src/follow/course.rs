//! The course of a move, from its checks to its end.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use super::args::FollowArgs;
use super::follower::{Follower, Goal};
use super::mirror::Mirror;
use crate::say::say;
use crate::stop::Stop;

/// So long without a write shows that the writers have stopped.
const QUIET: Duration = Duration::from_secs(1);
/// It gives up once it has come no further for so long, or the writers have gone on.
const PATIENCE: Duration = Duration::from_secs(10);

pub fn run(args: FollowArgs) -> Result<()> {
    follow(&args).with_context(|| format!("cannot follow {}", args.source))
}

fn follow(args: &FollowArgs) -> Result<()> {
    let source = args.source()?;
    let (mirror, bookmark) = Mirror::open(args, source.first_state()?.position.history)?;
    let stop = Stop::on_signals()?;
    if bookmark.is_some() {
        tracing::info!(
            "the move has ended; passing on the source's later writes until a client writes to the pool"
        );
    }
    let mut follower = Follower::start(args, source, mirror, bookmark);
    while !stop.is_asked() {
        follower.advance()?;
        if follower.has_just_caught_up()? {
            say!("caught up with {} at offset {}", args.source, follower.offset())?;
        }
    }
    tracing::info!("stopping once the source's writes have ended, and the pool has them all");
    follower.begin_to_stop();
    await_last_write(&mut follower)?;
    follower.end()?;
    say!("stopped at offset {}", follower.offset())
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
        ensure!(
            later.set_at < began + PATIENCE || earlier.set_at < began + QUIET,
            "it still takes writes, so the move has not ended; run this again, and stop its writers first"
        );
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
