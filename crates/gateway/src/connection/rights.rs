//! How the connection of a user other than `default` keeps to that user's present rights.

use std::io;

use tokio::io::{AsyncRead, AsyncWrite};

use super::Connection;
use crate::users::UNREADABLE;

impl<R: AsyncRead + Unpin, W: AsyncWrite + Unpin> Connection<R, W> {
    #[inline]
    pub(super) fn follow_rights(&mut self) {
        if self.session.login.is_some() && self.session.follow_rights() {
            self.pipeline.check_again(&self.session);
        }
    }

    /// Comes before commands are admitted, and before each turn. If the gateway's copy of the users is too old, they wait for
    /// a new one, and are refused if none comes in time. Returns whether more may be admitted now: refusals go out first.
    pub(super) async fn review_rights(&mut self) -> io::Result<bool> {
        if !self.session.are_rights_fresh() {
            if self.pipeline.needs_rights_next() || (self.pipeline.is_empty() && self.intake.has_unadmitted())
            {
                Box::pin(self.await_users()).await;
            } else if !self.pipeline.is_empty() {
                return Ok(false);
            }
        }
        self.follow_rights();
        self.follow_kill().map(|()| true)
    }

    async fn await_users(&mut self) {
        let worker = self.session.store.worker.clone();
        let began_at = worker.now();
        self.admission.leave();
        let outcome = tokio::select! {
            biased;
            never = self.output.write_meanwhile() => never,
            outcome = worker.host.timeout(worker.timeout / 2, worker.shared.users.roll.read_anew()) => outcome,
        };
        self.now = worker.now();
        self.admission.waited += self.now - began_at;
        // After a pause, its client may have given them up.
        if outcome.is_none() || worker.has_resumed_after(self.reviewed_at) {
            self.intake.shelve();
            self.refuse_rest(UNREADABLE);
        }
    }
}
