//! The check that ends a move: there was a second in which **no shard** took a write, and the pool has all writes before it.
//!
//! The shards make it in rounds, together. One that has passed goes on following until all have, and then all end or none.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};

use super::follower::{Follower, Goal};
use super::scanner::Scanner;
use super::source::Bookmark;

/// So long without a write shows that the writers have stopped.
const QUIET: Duration = Duration::from_secs(1);
/// It gives up once it has come no further for so long, or the writers have gone on.
const PATIENCE: Duration = Duration::from_secs(10);
/// The first may find the writes that have no events.
const COMPARISONS_MAX: u32 = 3;
const STILL_WRITTEN: &str =
    "it still takes writes, so the move has not ended; run this again, and stop its writers first";

/// A shard's proof that a round has passed. Only this module can make one.
pub struct Ending {
    bookmark: Option<Bookmark>,
    place: String,
}

impl Ending {
    /// Where another process could go on without a snapshot, if it can.
    pub fn bookmark(&self) -> Option<Bookmark> {
        self.bookmark.clone()
    }

    /// For the operator.
    pub fn place(&self) -> &str {
        &self.place
    }
}

/// Where the threads of all shards wait for each other.
pub struct Meeting {
    shards: usize,
    /// Those of each round so far.
    votes: Mutex<Vec<Vec<bool>>>,
}

impl Meeting {
    pub fn of(shards: usize) -> Meeting {
        Meeting { shards, votes: Mutex::default() }
    }

    /// Calls `keep_up` until every shard has voted, and returns whether all are in favour.
    fn vote(&self, is_in_favour: bool, mut keep_up: impl FnMut() -> Result<bool>) -> Result<bool> {
        let rounds = || self.votes.lock().expect("a panic aborts");
        let round = {
            let mut rounds = rounds();
            match rounds.last_mut().filter(|votes| votes.len() < self.shards) {
                Some(votes) => votes.push(is_in_favour),
                None => rounds.push(vec![is_in_favour]),
            }
            rounds.len() - 1
        };
        while rounds()[round].len() < self.shards {
            keep_up()?;
        }
        Ok(!rounds()[round].contains(&false))
    }

    fn await_all(&self, keep_up: impl FnMut() -> Result<bool>) -> Result<()> {
        self.vote(true, keep_up).map(drop)
    }
}

/// Each primary is asked where it is, and again a while after the last has answered. The pool equals it if it has come to
/// the second place, and no client has written since the first. Keys go on expiring, so the two need not be the same.
pub fn await_last_write(follower: &mut Follower, meeting: &Meeting) -> Result<Ending> {
    follower.begin_to_stop();
    let mut earlier = reach_primary(follower)?;
    meeting.await_all(|| follower.advance())?;
    let (began, mut is_first) = (Instant::now(), true);
    loop {
        let all_answered_at = Instant::now();
        while all_answered_at.elapsed() < QUIET {
            follower.advance()?;
        }
        let later = reach_primary(follower)?;
        let is_quiet = |follower: &Follower| follower.is_unwritten_since(&earlier.position);
        if meeting.vote(is_quiet(follower), || follower.advance())? {
            ensure!(is_quiet(follower), STILL_WRITTEN);
            return Ok(Ending {
                bookmark: follower.bookmark(),
                place: format!("at offset {}", follower.offset()),
            });
        }
        ensure!(std::mem::take(&mut is_first) || began.elapsed() < PATIENCE, STILL_WRITTEN);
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

/// The pool equals the source if no shard's comparison has found a difference, and no event has told of a write from before
/// the first began until the last had ended.
pub fn await_equality(scanner: &mut Scanner, meeting: &Meeting) -> Result<Ending> {
    scanner.is_stopping = true;
    // A comparison is costly, so the first waits for the slowest writer.
    await_quiet(scanner)?;
    meeting.await_all(|| scanner.advance())?;
    for _ in 0..COMPARISONS_MAX {
        let before = (await_quiet(scanner)?, scanner.events.heard().linked_at);
        meeting.await_all(|| scanner.advance())?;
        let changed = scanner.compare()?;
        meeting.await_all(|| scanner.advance())?;
        await_quiet(scanner)?;
        let is_quiet = |scanner: &Scanner| {
            let heard = scanner.events.heard();
            (heard.written_at, heard.linked_at) == before
        };
        if meeting.vote(changed == Some(0) && is_quiet(scanner), || scanner.advance())? {
            ensure!(is_quiet(scanner), STILL_WRITTEN);
            return Ok(Ending { bookmark: None, place: format!("with {} keys compared", scanner.keys()) });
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
