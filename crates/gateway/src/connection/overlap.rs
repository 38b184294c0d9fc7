//! Lets the turns of [different tags](crate::execute::pipeline::by_tag) overlap. While some run, the connection takes new
//! commands in, begins them, and sends the replies that are due.
//!
//! It does so only while all is usual. Otherwise it begins nothing more, and waits for the folds that run. So the
//! connection's loop, which has the rules for all that is unusual, never meets one, and takes all this for one turn.

use std::io;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::io::{AsyncRead, AsyncWrite};

use super::answers::Turn;
use super::intake::Replies;
use super::output::WRITE_BYTES;
use super::pause::REFILL_TIME;
use super::{Connection, UNSENT_BYTES_MAX};
use crate::execute::pipeline::by_tag::{Fold, tune};
use crate::limits::task::until;
use crate::store::Store;
use crate::store::session::Muting;

/// Replies that are ready within this time of the last write share the next.
const WRITE_GAP: Duration = Duration::from_millis(1);

/// What the folds so far have met.
#[derive(Default)]
struct Trouble {
    has_failed: bool,
    is_slow: bool,
}

impl Trouble {
    fn is_none(&self) -> bool {
        !self.has_failed && !self.is_slow
    }
}

impl<R: AsyncRead + Unpin, W: AsyncWrite + Unpin> Connection<R, W> {
    /// Goes on with a turn that has begun. It must not return while a fold runs.
    pub(super) async fn overlap(&mut self) -> io::Result<()> {
        let worker = self.session.store.worker.clone();
        let (mut folds, mut trouble, _busy) =
            (FuturesUnordered::new(), Trouble::default(), worker.busy.clone());
        let (began_at, mut is_alone) = (self.now, self.pipeline.has_one_command());
        self.pipeline.begin_folds(&self.session.store, 0, |fold| folds.push(fold.run()));
        let mut goes_on = self.is_usual();
        loop {
            let mut ended = self.await_news(folds.select_next_some(), goes_on).await;
            self.now = worker.now();
            while let Some(fold) = ended {
                self.end_fold(fold, &mut trouble);
                ended = folds.next().now_or_never().flatten();
            }
            let replies = if self.session.quitting { Vec::new() } else { self.pipeline.take_ready() };
            if !replies.is_empty() {
                self.pipeline.tally(replies.len(), self.now); //TEMP
                let mut wait = self.session.store.caller.wait();
                // For a client that has closed, one fold's progress must not hide the standstill of another.
                if folds.is_empty() || !wait.has_closed() {
                    wait.note_reply(self.now);
                }
                drop(wait);
                is_alone &= self.pipeline.is_empty();
                self.answer(replies, Turn { is_last: is_alone, may_block: false, began_at });
            }
            if folds.is_empty() {
                return self.end_turn(trouble.has_failed).await;
            }
            self.declare();
            goes_on = trouble.is_none() && self.is_usual();
            if goes_on && self.takes_more() {
                self.session.store.begin_turn(self.now, Duration::ZERO, None);
                self.limit_turn();
                self.pipeline.begin_folds(&self.session.store, folds.len(), |fold| folds.push(fold.run()));
            }
            self.session.store.task.yield_if_due(self.now).await;
        }
    }

    /// Whether the connection's loop would have nothing to do before the next turn.
    fn is_usual(&self) -> bool {
        let (session, Store { worker, caller, account, .. }) = (&self.session, &self.session.store);
        let has_room = account.has_room() && worker.budget.is_ample();
        let has_paused =
            worker.has_resumed_after(self.reviewed_at.min(self.now.saturating_sub(2 * REFILL_TIME)));
        let is_ending = worker.shared.is_stopping()
            || session.quitting
            || session.client().is_killed()
            || self.output.is_broken
            || self.intake.has_ended()
            || caller.wait().has_closed();
        let has_rights = session.are_rights_fresh() && !session.have_rights_changed();
        let only_replies =
            session.tracking.is_none() && session.mailbox().is_none() && session.muting == Muting::Nothing;
        let is_late = self.turn_due_at().is_some_and(|due_at| self.now >= due_at);
        has_room
            && !has_paused
            && !is_ending
            && has_rights
            && only_replies
            && !is_late
            && !session.store.doubts_events()
            && tune("OVERLAP", 1) == 1
    }

    /// Parses what has come. Returns whether commands wait that may begin, as far as the connection goes.
    fn takes_more(&mut self) -> bool {
        let has_work = self.intake.has_unadmitted() || self.pipeline.has_unbegun();
        if !has_work || self.output.unsent_bytes() > UNSENT_BYTES_MAX || !self.take_place() {
            return false;
        }
        self.parse(true);
        self.pipeline.overdue_since().is_none()
    }

    fn end_fold(&mut self, fold: Fold, trouble: &mut Trouble) {
        let (store, has_failed) = (&self.session.store, fold.has_failed());
        let is_slow = fold.store.is_slow(self.now, Duration::ZERO);
        if is_slow {
            store.caller.wait().note_hold_up(self.now + REFILL_TIME);
        }
        if has_failed || is_slow {
            store.reach_back_to(&fold.store);
        }
        trouble.has_failed |= has_failed;
        trouble.is_slow |= is_slow;
        self.intake.has_written |= fold.may_have_written();
        self.intake.has_ever_written |= self.intake.has_written;
        self.pipeline.end_fold(fold);
    }

    /// Waits for the `next` fold to end, or until more may begin. It reads and writes meanwhile.
    async fn await_news(&mut self, next: impl Future<Output = Fold>, goes_on: bool) -> Option<Fold> {
        let (worker, output) = (&self.session.store.worker, &mut self.output);
        let taken = Replies { written_bytes: output.written_bytes, are_waiting: false };
        let (is_pending, was_full) = (output.is_pending(), output.unsent_bytes() > UNSENT_BYTES_MAX);
        let write = async {
            let gap = (self.written_at + WRITE_GAP * tune("GAP", 1) as u32).saturating_sub(self.now);
            if !gap.is_zero() && output.unsent_bytes() < WRITE_BYTES {
                worker.host.sleep(gap).await;
            }
            self.written_at = worker.now();
            while was_full && output.is_pending() {
                output.write().await;
                if output.unsent_bytes() <= UNSENT_BYTES_MAX {
                    return;
                }
            }
            output.write_meanwhile().await
        };
        let lacks_place = self.admission.is_waiting();
        tokio::select! {
            biased;
            () = write, if is_pending => None,
            fold = next => Some(fold),
            () = self.intake.read_beside_turn(taken, goes_on && !lacks_place) => None,
            () = until(|| !self.admission.is_waiting()), if lacks_place => None,
        }
    }
}
