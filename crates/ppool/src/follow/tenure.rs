//! One process's hold on the pool: its mark, and the threads that write under it. All shards of a cluster share it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

use anyhow::{Result, ensure};
use client::internal::Curfew;

use super::args::FollowArgs;
use super::crew::Crew;
use super::mark::{ENDED, Mark, Stage, Start};
use super::source::Bookmark;
use super::warden::Warden;
use crate::backup::calls::CALLS_IN_FLIGHT_MAX;

pub struct Tenure<'a> {
    pub args: &'a FollowArgs,
    pub crew: Crew,
    /// The calls that each thread has in flight.
    pub depth: usize,
    /// The mark says only whether some unfenced work is under way, so shards take turns at that.
    warden: Mutex<Warden>,
    mark: Mutex<Mark>,
    /// How the pool has let it begin, once it has made its claim.
    start: Mutex<Option<Start>>,
    has_failed: AtomicBool,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic aborts")
}

impl<'a> Tenure<'a> {
    /// It fails if the pool is not to be overwritten. Returns where to go on, if that needs no snapshot and it `can_resume`.
    pub fn open(
        args: &'a FollowArgs,
        history: String,
        can_resume: bool,
    ) -> Result<(Tenure<'a>, Option<Bookmark>)> {
        let (address, follower) = (args.source.clone(), rand::random());
        let mark = Mark { address, history, follower, is_unfenced: false, stage: Stage::Copying };
        let (boxes, start) = args.common.pool.with_server(async |server| {
            Ok((server.node().map().members().count(), mark.start(&server, args.replace).await?))
        })?;
        let (threads, depth) = args.common.threads_and_depth(u64::MAX, boxes, CALLS_IN_FLIGHT_MAX);
        let pool = args.common.pool.load()?;
        let (crew, warden) = (Crew::start(&pool, threads), Warden::start(&pool).into());
        let tenure = Tenure {
            args,
            crew,
            depth,
            warden,
            mark: mark.into(),
            start: None.into(),
            has_failed: false.into(),
        };
        let Start::Resume(bookmark) = start else { return Ok((tenure, None)) };
        lock(&tenure.mark).stage = Stage::Ended(None);
        ensure!(can_resume && tenure.claim()? == Start::Resume(bookmark.clone()), ENDED);
        Ok((tenure, Some(bookmark)))
    }

    pub fn mark(&self) -> Mark {
        lock(&self.mark).clone()
    }

    pub fn note_history(&self, history: &str) {
        lock(&self.mark).history = history.into();
    }

    /// Only the first call makes the claim, and all return how it has found the pool.
    pub fn claim(&self) -> Result<Start> {
        let (mut start, mark, replaces) = (lock(&self.start), self.mark(), self.args.replace);
        let claim = || self.crew.run(async move |server| mark.claim(&server, replaces).await);
        let found = start.clone().map_or_else(claim, Ok)?;
        Ok(start.insert(found).clone())
    }

    /// Then the pool may come into use, and takes only writes that look at the mark.
    pub fn has_moved(&self) -> bool {
        lock(&self.mark).stage != Stage::Copying
    }

    pub fn unfenced<T>(&self, work: impl FnOnce(Curfew) -> Result<T>) -> Result<T> {
        let warden = lock(&self.warden);
        ensure!(!self.has_moved(), ENDED);
        self.go_on()?;
        // The mark must go on telling of work that has failed.
        warden.unfenced(&self.mark(), work).inspect_err(|_| self.fail())
    }

    /// Ends the move, with the pool just at this place if there is one. It fails if anybody else has written to the pool.
    pub fn end(&self, at: Option<Bookmark>) -> Result<()> {
        lock(&self.warden).declare(Mark { stage: Stage::Ended(at), ..self.mark() }).map(drop)
    }

    /// Stops the other shards.
    pub fn fail(&self) {
        self.has_failed.store(true, Relaxed);
    }

    pub fn go_on(&self) -> Result<(), Abandoned> {
        if self.has_failed.load(Relaxed) { Err(Abandoned) } else { Ok(()) }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("another shard has failed")]
pub struct Abandoned;
