//! How a connection keeps to its thread's [budget](crate::limits::budget).

use std::io;
use std::time::Duration;

use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncWrite};

use super::Connection;
use crate::limits::budget::{Holdings, RESERVE_BYTES};
use crate::store::{Access, Store};

/// A client that has taken none of its replies for this long is **deaf**. If others need its memory, its large replies
/// become errors. It is not closed if its pipeline has written, for it would send that again.
const DEAF_AFTER: Duration = Duration::from_secs(60);
/// The same for a client that has never written. It can send everything again without harm, so it may be closed.
const READER_DEAF_AFTER: Duration = Duration::from_secs(1);
/// From then on the replies of a client that has written are [parked](super::parking), if others need their memory.
const PARK_AFTER: Duration = READER_DEAF_AFTER;
/// Others wait while the pool is asked, so one that has refused is left alone for this long.
const PARK_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// The ways to give memory back.
#[derive(Clone, Copy)]
enum Step {
    Tidy,
    DropReads,
    Park,
    RefuseLarge,
    RefuseAll,
    DropWrites,
}

/// The least harmful first.
const STEPS: [Step; 6] =
    [Step::Tidy, Step::DropReads, Step::Park, Step::RefuseLarge, Step::RefuseAll, Step::DropWrites];

impl<R: AsyncRead + Unpin, W: AsyncWrite + Unpin> Connection<R, W> {
    /// Declares what the connection holds, and waits until that fits. Returns whether it had to wait or give way.
    pub(super) async fn make_room(&mut self) -> io::Result<bool> {
        let holdings = self.holdings();
        self.session.store.account.set(holdings);
        let is_short = !self.session.store.account.has_room();
        if is_short {
            Box::pin(self.wait_for_room()).await?;
        }
        self.output.release();
        Ok(is_short)
    }

    /// The same while calls run, which must not wait for it.
    pub(super) fn declare(&mut self) {
        let holdings = self.holdings();
        self.session.store.account.set(holdings);
        if self.session.store.account.has_room() {
            self.output.release();
        }
    }

    async fn wait_for_room(&mut self) -> io::Result<()> {
        let Store { worker, account, .. } = &self.session.store;
        let (worker, account) = (worker.clone(), account.clone());
        let began_at = worker.now();
        let deadline = began_at + (worker.timeout / 2).saturating_sub(self.waited_for_room);
        while !account.has_room() {
            let time_left = deadline.saturating_sub(worker.now());
            if account.is_evicted() {
                self.session.shared().meters.evictions.inc();
                // The end of its turn may have freed enough, or that of another.
                account.readmit(self.holdings());
            } else if time_left.is_zero() {
                account.give_way();
            }
            if account.is_evicted() {
                self.give_memory_back().await?;
                account.readmit(self.holdings());
                continue;
            }
            tokio::select! {
                biased;
                () = account.wait_for_room() => {}
                () = worker.host.sleep(time_left), if !time_left.is_zero() => {}
                never = self.output.write_meanwhile() => never,
            }
        }
        self.waited_for_room += worker.now() - began_at;
        Ok(())
    }

    fn holdings(&mut self) -> Holdings {
        let held_bytes = self.pipeline.held_bytes() + self.output.held_bytes();
        let may_park = self.may_park();
        let owed_bytes = match self.is_deaf() {
            true => 0,
            false if may_park => self.pipeline.owed_bytes(),
            false => self.pipeline.owed_bytes() + self.output.owed_bytes(),
        };
        Holdings {
            input_bytes: self.intake.input.held_bytes(),
            owed_bytes,
            other_bytes: held_bytes - owed_bytes,
            is_stale: may_park || self.untaken_for() >= DEAF_AFTER,
        }
    }

    fn may_park(&mut self) -> bool {
        self.pipeline.has_had_write
            && self.untaken_for() >= PARK_AFTER
            && self.output.held_bytes() > RESERVE_BYTES
            && self.session.store.worker.recently() >= self.may_park_at
    }

    fn is_deaf(&mut self) -> bool {
        self.untaken_for() >= if self.pipeline.has_had_write { DEAF_AFTER } else { READER_DEAF_AFTER }
    }

    /// For how long the client has taken none of the replies that wait for it.
    fn untaken_for(&mut self) -> Duration {
        let now = self.session.store.worker.recently();
        if !self.output.is_pending() || self.output.written_bytes > self.taken.1 {
            self.taken = (now, self.output.written_bytes);
        }
        now - self.taken.0
    }

    /// A backlog that does not move must not keep the others short for ever.
    pub(super) fn refuse_stuck_backlog(&mut self) {
        if self.intake.backlog.is_beyond_share() && self.untaken_for() >= DEAF_AFTER {
            self.refuse_waiting();
        }
    }

    /// After an eviction: frees some memory, in the least harmful way that is left.
    async fn give_memory_back(&mut self) -> io::Result<()> {
        let mut loose_bytes = self.session.store.account.holdings().loose_bytes();
        for step in STEPS {
            self.take_step(step).await;
            // The refusals come back into the pipeline, so what their going frees must not count as a gain.
            let enough_bytes = if let Step::RefuseAll = step { RESERVE_BYTES } else { loose_bytes - 1 };
            loose_bytes = loose_bytes.min(self.holdings().loose_bytes());
            if loose_bytes <= enough_bytes {
                return Ok(());
            }
        }
        let peer = &self.session.client().address;
        tracing::warn!(peer, "closed the connection that held most memory; see --memory-mib");
        if self.is_deaf() || self.intake.input.held_bytes() == 0 {
            return Err(io::Error::other("it took no replies"));
        }
        // It is amid a request that cannot be skipped. The replies to those before it are still delivered.
        self.intake.input.end();
        Ok(())
    }

    async fn take_step(&mut self, step: Step) {
        match step {
            Step::Tidy => {
                self.pipeline.shrink();
                self.intake.input.shrink();
                self.output.write().now_or_never();
            }
            Step::DropReads => {
                self.pipeline.drop_replies(Access::Read);
                self.output.drop_replies(Access::Read);
            }
            Step::Park => {
                let worker = self.session.store.worker.clone();
                if self.may_park() && self.output.park(&worker).await.is_err() {
                    self.may_park_at = worker.now() + PARK_AGAIN_AFTER;
                }
            }
            Step::RefuseLarge => {
                if self.pipeline.refuse_large() {
                    // The writes behind a refused one may count on it.
                    self.mark_overdue();
                }
                self.intake.shelve();
                if self.intake.input.abandon_request() {
                    self.intake.shelve();
                }
                self.intake.input.shrink();
            }
            Step::RefuseAll => self.refuse_waiting(),
            Step::DropWrites if self.is_deaf() => {
                self.pipeline.drop_replies(Access::Write);
                self.output.drop_replies(Access::Write);
                if self.intake.may_latest_pipeline_have_written() {
                    self.output.cut_begun_reply();
                    // What is left is owed to it again.
                    self.taken.0 = self.session.store.worker.recently();
                }
            }
            Step::DropWrites => {}
        }
    }

    /// Turns the commands that wait into a count of refusals, which takes no memory.
    pub(super) fn refuse_waiting(&mut self) {
        self.intake.backlog.refuse_all(self.pipeline.refuse_waiting());
        self.session.store.worker.count_backlogs();
    }
}
