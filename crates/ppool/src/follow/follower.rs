//! The loop of `follow`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tokio::signal::unix::{SignalKind, signal};

use super::args::FollowArgs;
use super::feed::{Event, Feed};
use super::mirror::Mirror;
use super::source::{Connection, Dump, Position, Source, is_lasting};
use super::steps::STEP_KEYS;
use super::units::Unit;
use crate::say::say;

/// It hurries once a write has waited for so long, and so many are behind it that it is no mere stall.
const HURRY_AFTER: Duration = Duration::from_secs(1);
const HURRY_UNITS_MIN: usize = 8 * STEP_KEYS;
/// In haste, a unit is applied before no unit that is more than so many ahead of it.
const HURRY_UNITS_MAX: usize = 64 * STEP_KEYS;
const LOOK_EVERY: Duration = Duration::from_millis(20);
const REPORT_EVERY: Duration = Duration::from_secs(5);

pub fn run(args: FollowArgs) -> Result<()> {
    let (source, is_stopping, mirror) = (args.source()?, watch_signals()?, Mirror::new(&args)?);
    let mut follower = Follower {
        feed: Feed::start(source.clone(), args.leave_out_unfit),
        source,
        connection: None,
        mirror,
        may_hurry: !args.never_hurry,
        applied: Position::default(),
        dumps: None,
        goal: None,
        is_caught_up: false,
        is_hurrying: false,
        tally: Tally::new(),
    };
    follower.follow(&is_stopping).with_context(|| format!("cannot follow {}", args.source))
}

/// The result is set by the first SIGTERM or Ctrl-C. A second ends the process.
fn watch_signals() -> Result<Arc<AtomicBool>> {
    let (runtime, is_stopping) =
        (tokio::runtime::Builder::new_current_thread().enable_io().build()?, Arc::<AtomicBool>::default());
    let [terminate, interrupt] =
        runtime.block_on(async { [SignalKind::terminate(), SignalKind::interrupt()].map(signal) });
    let (mut terminate, mut interrupt, flag) = (terminate?, interrupt?, is_stopping.clone());
    thread::spawn(move || {
        loop {
            runtime
                .block_on(async { tokio::select!(_ = terminate.recv() => {}, _ = interrupt.recv() => {}) });
            if flag.swap(true, Relaxed) {
                std::process::exit(2);
            }
            tracing::info!("stopping once the pool has the source's writes so far");
        }
    });
    Ok(is_stopping)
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

struct Follower<'a> {
    feed: Feed,
    source: Source,
    /// For questions, which the feed's link does not take.
    connection: Option<Connection>,
    mirror: Mirror<'a>,
    may_hurry: bool,
    /// Its history is empty until the first snapshot is in.
    applied: Position,
    /// What stale keys will hold at an offset that is not behind.
    dumps: Option<(u64, Vec<Dump>)>,
    /// Where the source was when it was last asked, and when that was.
    goal: Option<(u64, Instant)>,
    is_caught_up: bool,
    is_hurrying: bool,
    tally: Tally,
}

impl Follower<'_> {
    fn follow(&mut self, is_stopping: &AtomicBool) -> Result<()> {
        while !is_stopping.load(Relaxed) {
            self.advance()?;
            if !self.is_caught_up && self.reach_goal()?.is_some_and(|took| took < HURRY_AFTER) {
                self.is_caught_up = true;
                say!("caught up with {} at offset {}", self.source.address, self.applied.offset)?;
            }
        }
        self.goal = None;
        while self.reach_goal()?.is_none() {
            if !self.advance()? && self.ask(Connection::position)?.is_none() {
                if self.applied.history.is_empty() || self.mirror.stale_keys() > 0 {
                    bail!("it is out of reach, and the pool lacks some of its keys");
                }
                tracing::warn!("the source is out of reach; the pool has all writes that it has sent");
                break;
            }
        }
        say!("stopped at offset {}", self.applied.offset)
    }

    /// Deals with the next event, and says whether there was one.
    fn advance(&mut self) -> Result<bool> {
        let event = self.feed.next(LOOK_EVERY);
        let has_come = event.is_some();
        match event {
            None => {}
            Some(Event::Unit(first)) => self.apply(first)?,
            Some(Event::Flush) => self.mirror.flush()?,
            Some(Event::Snapshot(position, file)) => {
                self.mirror.load(&position.history, file)?;
                self.feed.note_loaded();
                self.restart_at(position);
            }
            Some(Event::Resumed(history)) => self.restart_at(Position { history, ..self.applied }),
            Some(Event::Failure(error)) => return Err(error),
        }
        self.mend()?;
        self.report()?;
        Ok(has_come)
    }

    fn restart_at(&mut self, position: Position) {
        (self.applied, self.dumps, self.goal, self.is_caught_up) = (position, None, None, false);
    }

    /// Applies a unit, and some of those that wait behind it.
    fn apply(&mut self, first: Unit) -> Result<()> {
        let (came_at, start) = (first.came_at, self.applied.offset);
        let is_late = self.may_hurry && (self.is_hurrying || came_at.elapsed() > HURRY_AFTER);
        let count_max = if is_late { HURRY_UNITS_MAX } else { STEP_KEYS };
        let end_max = self.dumps.as_ref().map_or(u64::MAX, |&(offset, _)| offset);
        let (mut end, mut units) = (start + first.bytes, vec![first]);
        while units.len() < count_max
            && end < end_max
            && let Some(unit) = self.feed.next_unit()
        {
            end += unit.bytes;
            units.push(unit);
        }
        units.retain(|unit| !unit.writes.is_empty());
        let writes: usize = units.iter().map(|unit| unit.writes.len()).sum();
        self.is_hurrying =
            is_late && units.len() > if self.is_hurrying { STEP_KEYS } else { HURRY_UNITS_MIN };
        if self.is_hurrying {
            self.mirror.apply_in_haste(units)?;
            self.tally.hurried += writes;
        } else {
            self.mirror.apply_in_order(units)?;
        }
        self.feed.release(end - start);
        self.applied.offset = end;
        self.tally.writes += writes;
        self.tally.lag = self.tally.lag.max(came_at.elapsed());
        Ok(())
    }

    /// Fetches the stale keys, and stores them once their turn has come.
    fn mend(&mut self) -> Result<()> {
        if self.dumps.is_none() && self.mirror.stale_keys() > 0 {
            let keys = self.mirror.keys_to_fetch();
            let fetched = self.ask(|connection| connection.dump(keys.clone()))?;
            self.dumps = fetched
                .filter(|(at, _)| at.history == self.applied.history)
                .map(|(at, dumps)| (at.offset, dumps));
        }
        if let Some((offset, dumps)) = self.dumps.take_if(|(offset, _)| *offset <= self.applied.offset)
            && offset == self.applied.offset
        {
            self.mirror.repair(dumps)?;
        }
        if self.mirror.stale_keys() == 0 {
            self.feed.acknowledge(self.applied.offset);
        }
        Ok(())
    }

    /// Sets a goal if there is none. If the pool has reached it, returns how long that took.
    fn reach_goal(&mut self) -> Result<Option<Duration>> {
        if self.goal.is_none() && !self.applied.history.is_empty() {
            let position = self.ask(Connection::position)?.filter(|it| it.history == self.applied.history);
            self.goal = position.map(|position| (position.offset, Instant::now()));
        }
        let is_reached = |goal: &mut (u64, _)| goal.0 <= self.applied.offset && self.mirror.stale_keys() == 0;
        Ok(self.goal.take_if(is_reached).map(|(_, set_at)| set_at.elapsed()))
    }

    /// `None` while the source is out of reach.
    fn ask<T>(&mut self, question: impl Fn(&mut Connection) -> io::Result<T>) -> Result<Option<T>> {
        if let Some(Ok(answer)) = self.connection.as_mut().map(&question) {
            return Ok(Some(answer));
        }
        let answer =
            self.source.connect().and_then(|connection| question(self.connection.insert(connection)));
        self.connection.take_if(|_| answer.is_err());
        match answer {
            Err(error) if is_lasting(&error) => Err(error.into()),
            answer => Ok(answer.ok()),
        }
    }

    fn report(&mut self) -> Result<()> {
        if self.tally.since.elapsed() < REPORT_EVERY || self.applied.history.is_empty() {
            return Ok(());
        }
        let Tally { since, writes, hurried, lag } = std::mem::replace(&mut self.tally, Tally::new());
        if let Some(position) =
            self.ask(Connection::position)?.filter(|it| it.history == self.applied.history)
        {
            tracing::info!(
                lag_bytes = position.offset.saturating_sub(self.applied.offset),
                lag_ms = lag.as_millis() as u64,
                writes_per_s = (writes as f64 / since.elapsed().as_secs_f64()) as u64,
                hurried,
                stale_keys = self.mirror.stale_keys(),
                "following"
            );
        }
        Ok(())
    }
}
