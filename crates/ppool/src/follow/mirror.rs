//! The pool as a copy of the source, or of one of its shards, and the ways to write it.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use client::internal::Curfew;
use client::{ConnectError, Error, HashSlot, Server};
use futures::{StreamExt, TryStreamExt, stream};

use super::cluster::Shard;
use super::group::{Group, unrelated};
use super::mark::Start;
use super::names::{Databases, place_of};
use super::primary::Primary;
use super::snapshot::{Snapshot, delete_unless};
use super::source::Dump;
use super::standings::{Standing, Standings};
use super::tenure::Tenure;
use super::units::Unit;
use super::{repair, steps};

/// Redis 6 tells only a time to live, so the same deadline comes out a little differently each time.
pub const DEADLINE_NOISE_MS: u64 = 1000;
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub struct Mirror<'a> {
    pub tenure: &'a Tenure<'a>,
    pub shard: Option<Arc<Shard>>,
    has_loaded: bool,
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
    pub fn new(tenure: &'a Tenure, shard: Option<Arc<Shard>>) -> Mirror<'a> {
        let standings =
            if tenure.has_moved() { Standings::without_a_snapshot() } else { Standings::default() };
        Mirror { tenure, shard, has_loaded: false, standings }
    }

    /// The pool's time, by the earliest clock that may be right.
    pub fn unix_ms(&self) -> Result<u64> {
        self.tenure.crew.run(async |server| Ok(server.pool_time().earliest_ms()))
    }

    /// The source can have let a key or a field expire by now only if its deadline is no later than this.
    pub fn due_by_ms(&self, primary: &Primary) -> Result<u64> {
        Ok(primary.unix_ms().map_or_else(|| self.unix_ms(), Ok)? + DEADLINE_NOISE_MS)
    }

    /// Whether the source may have made all these writes by itself. They must be the next to be applied.
    pub fn may_be_expiry(&self, units: &[Unit], primary: &Primary) -> Result<bool> {
        let is_fleeting = |key: &Bytes| matches!(self.standings.of(key), Standing::Fleeting { .. });
        let removals = units
            .iter()
            .flat_map(|unit| &unit.writes)
            .map(|write| write.as_removal().filter(|removal| is_fleeting(&removal.key)));
        let Some(removals) = removals.collect::<Option<Vec<_>>>() else { return Ok(false) };
        let (due_by_ms, depth) = (self.due_by_ms(primary)?, self.tenure.depth);
        self.tenure.crew.run(async move |server| {
            let verdicts = stream::iter(removals).map(|removal| steps::is_due(&server, removal, due_by_ms));
            Ok(verdicts.buffer_unordered(depth).all(std::future::ready).await)
        })
    }

    /// A snapshot that is unfit changes nothing.
    pub fn load(&mut self, history: Option<&str>, file: std::fs::File) -> Result<()> {
        let (Tenure { args, .. }, shard) = (self.tenure, self.shard.as_deref());
        let snapshot = Snapshot::survey(args, file, shard)?;
        // A cluster is known by its first shard, which has the hash slot of the empty key.
        history.filter(|_| shard.is_none_or(|it| it.has(b""))).inspect(|it| self.tenure.note_history(it));
        let mut may_have_keys =
            self.tenure.claim()? != Start::Load { may_have_keys: false } || self.has_loaded;
        self.has_loaded = true;
        self.tenure.unfenced(|curfew| {
            outlasting_outages(|| {
                snapshot.load(args, shard, std::mem::replace(&mut may_have_keys, true), &curfew)
            })
        })?;
        self.standings.begin_anew(snapshot.fleeting);
        Ok(())
    }

    pub fn flush(&mut self, databases: Databases) -> Result<()> {
        self.standings.note_flush(databases);
        let shard = self.shard.clone();
        self.unfenced_on_one_thread(async move |server| {
            delete_unless(&server, shard.as_deref(), |key| !databases.hold(key)).await
        })
    }

    /// Stale keys that one transaction of the source can dump.
    pub fn keys_to_fetch(&self) -> Vec<Bytes> {
        let mut keys = self.standings.keys_to_fetch();
        let slot_of = |key: &Bytes| HashSlot::of(place_of(key).1);
        let slot = self.shard.as_ref().and(self.standings.oldest_stale()).map(slot_of);
        keys.retain(|key| slot.is_none_or(|slot| slot_of(key) == slot));
        keys
    }

    fn unfenced_on_one_thread(
        &self,
        work: impl AsyncFnOnce(Server) -> Result<()> + Clone + Send + 'static,
    ) -> Result<()> {
        self.tenure.unfenced(|curfew| {
            outlasting_outages(|| {
                let (work, curfew) = (work.clone(), curfew.clone());
                self.tenure.crew.run(async |server| work(server.with_curfew(Some(curfew))).await)
            })
        })
    }

    /// One transaction after another, so that the pool is always as the source once was. The units begin at `offset`.
    pub fn apply_in_order(&mut self, units: Vec<Unit>, offset: u64) -> Result<()> {
        let (group, mark) = (self.group(units), self.tenure.mark());
        let standings =
            self.tenure.crew.run(async move |server| steps::apply(&server, group, Some(&mark)).await)?;
        self.standings.note(standings, offset);
        Ok(())
    }

    /// All at once, but for units that share a key.
    pub fn apply_in_haste(&mut self, units: Vec<Unit>, offset: u64) -> Result<()> {
        let (threads, depth) = (self.tenure.crew.threads(), self.tenure.depth);
        let mut shares = Vec::from_iter((0..threads).map(|_| Vec::new()));
        for group in unrelated(units).map(|units| self.group(units)) {
            let slot = HashSlot::of(&group.keys[0].0);
            shares[slot.index() * threads / HashSlot::COUNT].push((slot, group));
        }
        let begin = |(thread, mut share): (usize, Vec<(HashSlot, Group)>), curfew: Curfew| {
            self.tenure.crew.begin(thread, async move |server| {
                let server = server.with_curfew(Some(curfew));
                // Neighbours share their boxes, and so their frames.
                share.sort_unstable_by_key(|&(slot, _)| slot);
                let calls = stream::iter(share).map(|(_, group)| steps::apply(&server, group, None));
                calls.buffer_unordered(depth).try_concat().await
            })
        };
        let standings = self.tenure.unfenced(|curfew| {
            let ends = Vec::from_iter(shares.into_iter().enumerate().map(|it| begin(it, curfew.clone())));
            ends.into_iter().map(|end| end()).collect::<Result<Vec<_>>>()
        })?;
        standings.into_iter().for_each(|it| self.standings.note(it, offset));
        Ok(())
    }

    /// All units before the dumps must have been applied, and none after them.
    pub fn repair(&mut self, mut dumps: Vec<Dump>) -> Result<()> {
        dumps.retain(|dump| self.standings.is_stale(&dump.key));
        let standings = self.store_all(dumps)?;
        self.standings.note_repairs(standings);
        Ok(())
    }

    /// For a follower that repeats no writes, and so needs no standings.
    pub fn store(&mut self, dumps: Vec<Dump>) -> Result<()> {
        self.standings.note_flush(Databases::ALL);
        if dumps.is_empty() { Ok(()) } else { self.store_all(dumps).map(drop) }
    }

    fn store_all(&self, dumps: Vec<Dump>) -> Result<Vec<(Bytes, Standing)>> {
        let (mark, leaves_out) = (self.tenure.mark(), self.tenure.args.leave_out_unfit);
        let (standings, rest) = self
            .tenure
            .crew
            .run(async move |server| repair::repair(&server, dumps, &mark, leaves_out).await)?;
        if !rest.is_empty() {
            let rest = Arc::new(rest);
            self.unfenced_on_one_thread(async move |server| repair::import(&server, &rest).await)?;
        }
        Ok(standings)
    }

    fn group(&mut self, units: Vec<Unit>) -> Group {
        self.standings.note_ties(&units);
        Group::new(units, |key| self.standings.of(key))
    }
}
