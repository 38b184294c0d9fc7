//! Takes what the source sends, event by event, and knows how far the pool is.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::args::FollowArgs;
use super::feed::{Event, Feed};
use super::mirror::Mirror;
use super::primary::Primary;
use super::source::{Bookmark, Dump, Position, Source};
use super::steps::STEP_KEYS;
use super::units::Unit;

/// It hurries once a write has waited for so long, and so many are behind it that it is no mere stall.
const HURRY_AFTER: Duration = Duration::from_secs(1);
const HURRY_UNITS_MIN: usize = 8 * STEP_KEYS;
/// In haste, a unit is applied before no unit that is more than so many ahead of it.
const HURRY_UNITS_MAX: usize = 64 * STEP_KEYS;
const LOOK_EVERY: Duration = Duration::from_millis(20);
const REPORT_EVERY: Duration = Duration::from_secs(5);
/// The source serves nobody while it dumps keys, so on average it is asked for no more than this.
pub const DUMPED_BYTES_PER_SECOND: f64 = (1 << 20) as f64;
/// Each costs the source a fork. So many without catching up show that its writes overflow during every load.
const SNAPSHOTS_IN_A_ROW_MAX: u32 = 5;

/// Where the primary was when it was asked, and when its answer came.
pub struct Goal {
    pub position: Position,
    pub set_at: Instant,
}

/// What has happened since the last report.
struct Tally {
    since: Instant,
    writes: usize,
    hurried: usize,
    lag: Duration,
}

impl Tally {
    fn new() -> Tally {
        Tally { since: Instant::now(), writes: 0, hurried: 0, lag: Duration::ZERO }
    }
}

pub struct Follower<'a> {
    feed: Feed,
    pub primary: Primary,
    mirror: Mirror<'a>,
    may_hurry: bool,
    /// Its history is empty until the first snapshot is in.
    applied: Bookmark,
    /// No client of the source has written between this offset and `applied`. Keys may have expired.
    written_until: u64,
    /// What stale keys will hold at an offset that is not behind.
    dumps: Option<(u64, Vec<Dump>)>,
    next_dump_at: Instant,
    goal: Option<Goal>,
    snapshots_in_a_row: u32,
    is_caught_up: bool,
    is_hurrying: bool,
    is_stopping: bool,
    tally: Tally,
}

impl<'a> Follower<'a> {
    /// It goes on `from` a bookmark, or else begins with a snapshot.
    pub fn start(
        args: &FollowArgs,
        source: Source,
        mirror: Mirror<'a>,
        from: Option<Bookmark>,
    ) -> Follower<'a> {
        Follower {
            feed: Feed::start(source.clone(), args.leave_out_unfit, from.clone()),
            primary: Primary::of(source),
            may_hurry: !args.never_hurry && !mirror.tenure.has_moved(),
            mirror,
            applied: from.unwrap_or_default(),
            written_until: 0,
            dumps: None,
            next_dump_at: Instant::now(),
            goal: None,
            snapshots_in_a_row: 0,
            is_caught_up: false,
            is_hurrying: false,
            is_stopping: false,
            tally: Tally::new(),
        }
    }

    /// True once after each new link.
    pub fn has_just_caught_up(&mut self) -> Result<bool> {
        let has =
            !self.is_caught_up && self.reach_goal()?.is_some_and(|goal| goal.set_at.elapsed() < HURRY_AFTER);
        if has {
            (self.is_caught_up, self.snapshots_in_a_row) = (true, 0);
        }
        Ok(has)
    }

    /// From now on it fetches stale keys at once, but only those that a goal needs.
    pub fn begin_to_stop(&mut self) {
        (self.goal, self.is_stopping) = (None, true);
    }

    /// Where another process could go on without a snapshot, if it can.
    pub fn bookmark(&self) -> Option<Bookmark> {
        let standings = &self.mirror.standings;
        (standings.stale_keys() == 0 && !standings.have_expiring_fields()).then(|| self.applied.clone())
    }

    pub fn offset(&self) -> u64 {
        self.applied.position.offset
    }

    /// Whether no client has written between a position that was reached during the stop, and where the pool is.
    pub fn is_unwritten_since(&self, position: &Position) -> bool {
        self.applied.position.history == position.history && self.written_until <= position.offset
    }

    /// Every key has all writes before it.
    fn sound_offset(&self) -> u64 {
        self.mirror.standings.stale_since().unwrap_or(self.offset())
    }

    /// Deals with the next event. Says whether the goal has come nearer, or a snapshot is on its way.
    pub fn advance(&mut self) -> Result<bool> {
        self.mirror.tenure.go_on()?;
        self.primary.watch_slots()?;
        let (before, sound_before) = (self.offset(), self.sound_offset());
        let mut is_loading = self.feed.is_downloading();
        match self.feed.next(LOOK_EVERY) {
            None => {}
            Some(Event::Unit(first)) => self.apply(first)?,
            Some(Event::Flush(databases)) => {
                self.written_until = self.offset() + 1;
                self.mirror.flush(databases)?;
            }
            Some(Event::Snapshot(bookmark, file)) => {
                self.load(bookmark, file)?;
                is_loading = true;
            }
            Some(Event::Resumed(history)) => {
                self.applied.position.history = history;
                (self.dumps, self.goal, self.is_caught_up) = (None, None, false);
            }
            Some(Event::Failure(error)) => return Err(error),
        }
        self.mend()?;
        self.report();
        let is_under_way = |goal: &Goal| {
            let needed = self.dumps.as_ref().map_or(goal.position.offset, |&(offset, _)| offset);
            self.sound_offset() != sound_before || (before < needed && self.offset() != before)
        };
        Ok(is_loading || self.goal.as_ref().is_some_and(is_under_way))
    }

    fn load(&mut self, bookmark: Bookmark, file: std::fs::File) -> Result<()> {
        self.snapshots_in_a_row += 1;
        ensure!(
            self.snapshots_in_a_row <= SNAPSHOTS_IN_A_ROW_MAX,
            "it has dropped the link during each of {SNAPSHOTS_IN_A_ROW_MAX} loads; raise its `client-output-buffer-limit \
             replica` and `repl-backlog-size`"
        );
        self.mirror.load(Some(&bookmark.position.history), file)?;
        self.feed.note_loaded();
        self.written_until = bookmark.position.offset;
        (self.applied, self.dumps, self.goal, self.is_caught_up) = (bookmark, None, None, false);
        Ok(())
    }

    /// Applies a unit, and some of those that wait behind it.
    fn apply(&mut self, first: Unit) -> Result<()> {
        let (came_at, start) = (first.came_at, self.offset());
        let is_late = self.may_hurry && (self.is_hurrying || came_at.elapsed() > HURRY_AFTER);
        let count_max = if is_late { HURRY_UNITS_MAX } else { STEP_KEYS };
        let end_max = self.dumps.as_ref().map_or(u64::MAX, |&(offset, _)| offset);
        let (mut end, mut units, mut next) = (start, Vec::new(), Some(first));
        let mut last_write_end = start;
        while let Some(unit) = next {
            end += unit.bytes;
            self.applied.database = unit.database;
            if !unit.writes.is_empty() {
                last_write_end = end;
            }
            units.push(unit);
            next = (units.len() < count_max && end < end_max).then(|| self.feed.next_unit()).flatten();
        }
        units.retain(|unit| !unit.writes.is_empty());
        // Only a stop needs to know, and it takes reads of the pool.
        let is_unwritten =
            units.is_empty() || (self.is_stopping && self.mirror.may_be_expiry(&units, &self.primary)?);
        if !is_unwritten {
            self.written_until = last_write_end;
        }
        let writes: usize = units.iter().map(|unit| unit.writes.len()).sum();
        self.is_hurrying =
            is_late && units.len() > if self.is_hurrying { STEP_KEYS } else { HURRY_UNITS_MIN };
        if self.is_hurrying {
            self.mirror.apply_in_haste(units, start)?;
            self.tally.hurried += writes;
        } else {
            self.mirror.apply_in_order(units, start)?;
        }
        self.feed.release(end - start);
        self.applied.position.offset = end;
        self.tally.writes += writes;
        self.tally.lag = self.tally.lag.max(came_at.elapsed());
        Ok(())
    }

    /// Fetches stale keys, and stores them once their turn has come.
    fn mend(&mut self) -> Result<()> {
        let is_due = match self.is_stopping {
            true => self.goal.as_ref().is_some_and(|goal| self.sound_offset() < goal.position.offset),
            false => Instant::now() >= self.next_dump_at,
        };
        if is_due
            && self.dumps.is_none()
            && self.mirror.standings.stale_keys() > 0
            && let Some((at, dumps)) = self.primary.dump(|| self.mirror.keys_to_fetch())?
        {
            let bytes: usize = dumps.iter().flat_map(|dump| &dump.payload).map(|it| it.len()).sum();
            self.next_dump_at =
                Instant::now() + Duration::from_secs_f64(bytes as f64 / DUMPED_BYTES_PER_SECOND);
            self.dumps = (at.history == self.applied.position.history).then_some((at.offset, dumps));
        }
        let applied = self.offset();
        if let Some((offset, dumps)) = self.dumps.take_if(|(offset, _)| *offset <= applied)
            && offset == applied
        {
            self.mirror.repair(dumps)?;
        }
        self.feed.acknowledge(self.sound_offset());
        Ok(())
    }

    /// Sets a goal if there is none, and returns it once the pool has reached it.
    pub fn reach_goal(&mut self) -> Result<Option<Goal>> {
        if self.goal.is_none() && !self.applied.position.history.is_empty() {
            self.goal = self.ask_for_goal()?;
        }
        let sound_offset = self.sound_offset();
        Ok(self.goal.take_if(|goal| goal.position.offset <= sound_offset))
    }

    /// `None` while the primary is out of reach, or has another history than the pool.
    fn ask_for_goal(&mut self) -> Result<Option<Goal>> {
        let asked_at_ms = self.mirror.unix_ms()?;
        let Some(state) = self.primary.state()? else { return Ok(None) };
        state.check_clock(asked_at_ms)?;
        let position = state.position;
        Ok((position.history == self.applied.position.history)
            .then(|| Goal { position, set_at: Instant::now() }))
    }

    fn report(&mut self) {
        if self.tally.since.elapsed() < REPORT_EVERY || self.applied.position.history.is_empty() {
            return;
        }
        let Tally { since, writes, hurried, lag } = std::mem::replace(&mut self.tally, Tally::new());
        tracing::info!(
            lag_bytes = self.feed.source_offset().saturating_sub(self.offset()),
            lag_ms = lag.as_millis() as u64,
            writes_per_s = (writes as f64 / since.elapsed().as_secs_f64()) as u64,
            hurried,
            stale_keys = self.mirror.standings.stale_keys(),
            "following"
        );
    }
}
