//! The pool as a copy of the source, and the ways to write it.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use client::internal::Curfew;
use client::{ConnectError, Error, HashSlot, Server};
use futures::{StreamExt, TryStreamExt, stream};

use super::args::FollowArgs;
use super::crew::Crew;
use super::group::{Group, unrelated};
use super::mark::{ENDED, Mark, Stage, Start};
use super::snapshot::{Snapshot, delete_unless};
use super::source::{Bookmark, Dump};
use super::standings::Standings;
use super::units::Unit;
use super::warden::Warden;
use super::{repair, steps};
use crate::backup::calls::CALLS_IN_FLIGHT_MAX;

const RETRY_AFTER: Duration = Duration::from_secs(1);

pub struct Mirror<'a> {
    args: &'a FollowArgs,
    crew: Crew,
    warden: Warden,
    /// The calls that each thread has in flight.
    depth: usize,
    mark: Mark,
    has_claimed: bool,
    pub standings: Standings,
}

/// Repeats work that boxes have failed under.
fn outlasting_outages(mut work: impl FnMut() -> Result<()>) -> Result<()> {
    let is_outage = |error: &anyhow::Error| {
        matches!(error.downcast_ref(), Some(Error::Unavailable | Error::Unknown | Error::Busy))
            || error.downcast_ref().is_some_and(|error| !matches!(error, ConnectError::Rejected { .. }))
    };
    loop {
        match work() {
            Err(error) if is_outage(&error) => tracing::warn!("waiting for the pool: {error:#}"),
            outcome => return outcome,
        }
        thread::sleep(RETRY_AFTER);
    }
}

impl<'a> Mirror<'a> {
    /// It fails if the pool is not to be overwritten. Returns where to go on, if that needs no snapshot.
    pub fn open(args: &'a FollowArgs, history: String) -> Result<(Mirror<'a>, Option<Bookmark>)> {
        let (address, follower) = (args.source.clone(), rand::random());
        let mark = Mark { address, history, follower, is_unfenced: false, stage: Stage::Copying };
        let (boxes, start) = args.common.pool.with_server(async |server| {
            Ok((server.node().map().members().count(), mark.start(&server, args.replace).await?))
        })?;
        let (threads, depth) = args.common.threads_and_depth(u64::MAX, boxes, CALLS_IN_FLIGHT_MAX);
        let pool = args.common.pool.load()?;
        let (crew, warden, standings) =
            (Crew::start(&pool, threads), Warden::start(&pool), Standings::default());
        let mut mirror = Mirror { args, crew, warden, depth, mark, has_claimed: false, standings };
        let Start::Resume(bookmark) = start else { return Ok((mirror, None)) };
        (mirror.mark.stage, mirror.standings) = (Stage::Ended(None), Standings::without_a_snapshot());
        ensure!(mirror.claim()? == Start::Resume(bookmark.clone()), ENDED);
        Ok((mirror, Some(bookmark)))
    }

    fn claim(&mut self) -> Result<Start> {
        let (mark, replaces) = (self.mark.clone(), self.args.replace);
        self.has_claimed = true;
        self.crew.run(async move |server| mark.claim(&server, replaces).await)
    }

    /// The pool's time, by the earliest clock that may be right.
    pub fn unix_ms(&self) -> Result<u64> {
        self.crew.run(async |server| Ok(server.pool_time().earliest_ms()))
    }

    /// Then the pool may come into use, and takes only writes that look at the mark.
    pub fn has_moved(&self) -> bool {
        self.mark.stage != Stage::Copying
    }

    /// Ends the move, with the pool at this place. It fails if anybody else has written to the pool.
    pub fn end(&self, at: Bookmark) -> Result<()> {
        let is_exact = self.standings.stale_keys() == 0 && !self.standings.have_expiring_fields();
        self.warden
            .declare(Mark { stage: Stage::Ended(is_exact.then_some(at)), ..self.mark.clone() })
            .map(drop)
    }

    /// A snapshot that is unfit changes nothing.
    pub fn load(&mut self, history: &str, file: std::fs::File) -> Result<()> {
        let snapshot = Snapshot::survey(self.args, file)?;
        self.mark.history = history.into();
        let mut may_have_keys = self.has_claimed || self.claim()? == Start::Load { may_have_keys: true };
        self.unfenced(|curfew| {
            outlasting_outages(|| {
                snapshot.load(self.args, std::mem::replace(&mut may_have_keys, true), &curfew)
            })
        })?;
        self.standings.begin_anew(snapshot.fleeting);
        Ok(())
    }

    pub fn flush(&mut self) -> Result<()> {
        self.standings.note_flush();
        self.unfenced_on_one_thread(async |server| delete_unless(&server, |_| false).await)
    }

    fn unfenced<T>(&self, work: impl FnOnce(Curfew) -> Result<T>) -> Result<T> {
        ensure!(!self.has_moved(), ENDED);
        self.warden.unfenced(&self.mark, work)
    }

    fn unfenced_on_one_thread(
        &self,
        work: impl AsyncFnOnce(Server) -> Result<()> + Clone + Send + 'static,
    ) -> Result<()> {
        self.unfenced(|curfew| {
            outlasting_outages(|| {
                let (work, curfew) = (work.clone(), curfew.clone());
                self.crew.run(async |server| work(server.with_curfew(Some(curfew))).await)
            })
        })
    }

    /// One transaction after another, so that the pool is always as the source once was. The units begin at `offset`.
    pub fn apply_in_order(&mut self, units: Vec<Unit>, offset: u64) -> Result<()> {
        let (group, mark) = (self.group(units), self.mark.clone());
        let standings = self.crew.run(async move |server| steps::apply(&server, group, Some(&mark)).await)?;
        self.standings.note(standings, offset);
        Ok(())
    }

    /// All at once, but for units that share a key.
    pub fn apply_in_haste(&mut self, units: Vec<Unit>, offset: u64) -> Result<()> {
        let (threads, depth) = (self.crew.threads(), self.depth);
        let mut shares = Vec::from_iter((0..threads).map(|_| Vec::new()));
        for group in unrelated(units).map(|units| self.group(units)) {
            let slot = HashSlot::of(&group.keys[0].0);
            shares[slot.index() * threads / HashSlot::COUNT].push((slot, group));
        }
        let begin = |(thread, mut share): (usize, Vec<(HashSlot, Group)>), curfew: Curfew| {
            self.crew.begin(thread, async move |server| {
                let server = server.with_curfew(Some(curfew));
                // Neighbours share their boxes, and so their frames.
                share.sort_unstable_by_key(|&(slot, _)| slot);
                let calls = stream::iter(share).map(|(_, group)| steps::apply(&server, group, None));
                calls.buffer_unordered(depth).try_concat().await
            })
        };
        let standings = self.unfenced(|curfew| {
            let ends = Vec::from_iter(shares.into_iter().enumerate().map(|it| begin(it, curfew.clone())));
            ends.into_iter().map(|end| end()).collect::<Result<Vec<_>>>()
        })?;
        standings.into_iter().for_each(|it| self.standings.note(it, offset));
        Ok(())
    }

    /// All units before the dumps must have been applied, and none after them.
    pub fn repair(&mut self, mut dumps: Vec<Dump>) -> Result<()> {
        dumps.retain(|dump| self.standings.is_stale(&dump.key));
        let (mark, leaves_out) = (self.mark.clone(), self.args.leave_out_unfit);
        let (standings, rest) =
            self.crew.run(async move |server| repair::repair(&server, dumps, &mark, leaves_out).await)?;
        if !rest.is_empty() {
            let rest = Arc::new(rest);
            self.unfenced_on_one_thread(async move |server| repair::import(&server, &rest).await)?;
        }
        self.standings.note_repairs(standings);
        Ok(())
    }

    fn group(&mut self, units: Vec<Unit>) -> Group {
        self.standings.note_ties(&units);
        Group::new(units, |key| self.standings.of(key))
    }
}
