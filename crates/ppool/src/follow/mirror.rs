//! The pool as a copy of the source: the ways to write it, and what each of its keys is worth.

use anyhow::{Result, ensure};
use bytes::Bytes;
use client::internal::Curfew;
use client::{HashSlot, Server};
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};

use super::args::FollowArgs;
use super::crew::Crew;
use super::group::{Group, Standing, unrelated};
use super::mark::{DEPOSED, Mark};
use super::source::Dump;
use super::units::Unit;
use super::warden::Warden;
use super::{repair, snapshot, steps};
use crate::backup::calls::CALLS_IN_FLIGHT_MAX;

pub struct Mirror<'a> {
    args: &'a FollowArgs,
    crew: Crew,
    warden: Warden,
    /// The calls that each thread has in flight.
    depth: usize,
    mark: Mark,
    fleeting: HashMap<Bytes, Standing>,
    stale: HashSet<Bytes>,
    /// Keys that a unit has tied to a stale one. They are fetched together, or they could make each other stale for ever.
    entangled: HashSet<Bytes>,
}

impl<'a> Mirror<'a> {
    pub fn new(args: &'a FollowArgs) -> Result<Mirror<'a>> {
        let boxes = args.common.pool.with_server(async |server| Ok(server.node().map().members().count()))?;
        let (threads, depth) = args.common.threads_and_depth(u64::MAX, boxes, CALLS_IN_FLIGHT_MAX);
        let mark = Mark {
            address: args.source.clone(),
            history: String::new(),
            follower: rand::random(),
            is_unfenced: false,
        };
        let pool = args.common.pool.load()?;
        let (fleeting, stale, entangled) = Default::default();
        Ok(Mirror {
            args,
            crew: Crew::start(&pool, threads),
            warden: Warden::start(&pool),
            depth,
            mark,
            fleeting,
            stale,
            entangled,
        })
    }

    pub fn load(&mut self, history: &str, file: std::fs::File) -> Result<()> {
        if !std::mem::replace(&mut self.mark.history, history.into()).is_empty() {
            self.ensure_in_charge()?;
        }
        self.fleeting = snapshot::load(self.args, file, &self.mark, &self.warden)?;
        Ok(())
    }

    pub fn flush(&mut self) -> Result<()> {
        self.fleeting.clear();
        self.unfenced(async |server| snapshot::delete_unless(&server, |_| false).await)
    }

    fn unfenced(&self, work: impl AsyncFnOnce(Server) -> Result<()> + Send + 'static) -> Result<()> {
        let run = |curfew| self.crew.run(async |server| work(server.with_curfew(Some(curfew))).await);
        self.warden.unfenced(&self.mark, run)
    }

    /// One transaction after another, so that the pool is always as the source once was.
    pub fn apply_in_order(&mut self, units: Vec<Unit>) -> Result<()> {
        let (group, mark) = (self.group(units), self.mark.clone());
        let standings = self.crew.run(async move |server| steps::apply(&server, group, Some(&mark)).await)?;
        self.note(standings);
        Ok(())
    }

    /// All at once, but for units that share a key.
    pub fn apply_in_haste(&mut self, units: Vec<Unit>) -> Result<()> {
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
        let standings = self.warden.unfenced(&self.mark, |curfew| {
            let ends = Vec::from_iter(shares.into_iter().enumerate().map(|it| begin(it, curfew.clone())));
            ends.into_iter().map(|end| end()).collect::<Result<Vec<_>>>()
        })?;
        standings.into_iter().for_each(|it| self.note(it));
        Ok(())
    }

    /// A follower that has been deposed must not claim the pool again.
    fn ensure_in_charge(&self) -> Result<()> {
        let mark = self.crew.run(async |server| Ok(Mark::fetch(&server).await?))?;
        ensure!(mark.is_none_or(|mark| mark.follower == self.mark.follower), DEPOSED);
        Ok(())
    }

    pub fn stale_keys(&self) -> usize {
        self.stale.len()
    }

    pub fn keys_to_fetch(&self) -> Vec<Bytes> {
        self.stale.union(&self.entangled).cloned().collect()
    }

    /// All units before the dumps must have been applied, and none after them.
    pub fn repair(&mut self, dumps: Vec<Dump>) -> Result<()> {
        let dumps = Vec::from_iter(dumps.into_iter().filter(|dump| self.stale.contains(&dump.key)));
        let (mark, leaves_out) = (self.mark.clone(), self.args.leave_out_unfit);
        let (standings, rest) =
            self.crew.run(async move |server| repair::repair(&server, dumps, &mark, leaves_out).await)?;
        if !rest.is_empty() {
            self.unfenced(async move |server| repair::import(&server, rest).await)?;
        }
        standings.iter().for_each(|(key, _)| _ = self.stale.remove(key));
        self.note(standings);
        if self.stale.is_disjoint(&self.entangled) {
            self.entangled.clear();
        }
        Ok(())
    }

    fn group(&mut self, units: Vec<Unit>) -> Group {
        for unit in units.iter().filter(|_| !self.stale.is_empty()) {
            if unit.keys().any(|key| self.stale.contains(key)) && unit.keys().min() != unit.keys().max() {
                self.entangled.extend(unit.keys().cloned());
            }
        }
        Group::new(units, |key| match self.stale.contains(key) {
            true => Standing::Stale,
            false => self.fleeting.get(key).copied().unwrap_or(Standing::Sure),
        })
    }

    fn note(&mut self, standings: Vec<(Bytes, Standing)>) {
        for (key, standing) in standings {
            match standing {
                Standing::Sure => _ = self.fleeting.remove(&key),
                Standing::Fleeting { .. } => _ = self.fleeting.insert(key, standing),
                Standing::Stale => _ = self.stale.insert(key),
            }
        }
    }
}
