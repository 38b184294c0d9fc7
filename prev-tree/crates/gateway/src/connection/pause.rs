//! What a connection does once its thread has been paused for longer than the timeout.
//!
//! All that has waited through the pause is overdue, whether or not a close has come, for that may be on its way.

use std::io;
use std::time::Duration;

use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncWrite};

use super::Connection;
use crate::store::Store;

/// A socket that holds less is not full, so nothing waits behind it at the client.
const FULL_SOCKET_BYTES_MIN: u64 = 16 << 10;
/// What waits behind a full socket follows within this time, once there is room.
pub const REFILL_TIME: Duration = Duration::from_millis(250);
/// The thread polls its sockets before any sleep ends.
const POLL_PAUSE: Duration = Duration::from_micros(100);
/// One poll shows at least so many of the sockets that are ready.
const SOCKETS_PER_POLL: usize = 512;

impl<R: AsyncRead + Unpin, W: AsyncWrite + Unpin> Connection<R, W> {
    /// Comes when a pause has ended, and after each read in the next moments. If the input then breaks off amid a
    /// request, more of what has waited is still on its way.
    pub(super) async fn review_pause(&mut self) -> io::Result<()> {
        let Store { worker, caller, .. } = &self.session.store;
        self.now = worker.now();
        let ends_pause = worker.has_resumed_after(std::mem::replace(&mut self.reviewed_at, self.now));
        if ends_pause {
            caller.wait().note_hold_up(self.now + worker.timeout);
            // A socket shows nothing until the thread has polled it.
            for _ in 0..=worker.tasks.count() / SOCKETS_PER_POLL {
                worker.host.sleep(POLL_PAUSE).await;
            }
        }
        let from_bytes = self.intake.input.parsed_bytes;
        self.read_backlog(from_bytes).await?;
        // One wait serves for one pause.
        let was_full = self.intake.input.received_bytes - from_bytes >= FULL_SOCKET_BYTES_MIN;
        if was_full && self.now >= self.may_await_close_at {
            self.await_close(from_bytes).await?;
        }
        if ends_pause {
            self.mark_overdue();
        }
        if !self.intake.input.ended {
            self.intake.shelve();
            if !self.intake.input.is_between_requests() {
                self.mark_overdue();
                self.intake.stay_overdue();
            }
        }
        Ok(())
    }

    /// A close comes only after all that the client's side still holds. So this reads on for a moment.
    async fn await_close(&mut self, from_bytes: u64) -> io::Result<()> {
        if self.output.is_pending() {
            self.output.write().now_or_never();
        }
        let worker = self.session.store.worker.clone();
        loop {
            let began_at = worker.now();
            let mut in_time_bytes = self.intake.input.received_bytes;
            let read_on = async {
                while self.prepare_backlog_read(from_bytes).await? {
                    self.intake.input.read().await?;
                    if worker.now() < began_at + REFILL_TIME {
                        in_time_bytes = self.intake.input.received_bytes;
                    }
                }
                io::Result::Ok(())
            };
            worker.host.timeout(REFILL_TIME, read_on).await.transpose()?;
            worker.host.sleep(POLL_PAUSE).await;
            self.read_backlog(from_bytes).await?;
            self.now = worker.now();
            // Another pause may have used the moment up, or other connections. Then the socket has filled again.
            if worker.has_resumed_after(began_at) {
                self.mark_overdue();
            } else if self.intake.input.received_bytes - in_time_bytes < FULL_SOCKET_BYTES_MIN {
                break;
            }
        }
        self.may_await_close_at = self.now + worker.timeout / 2;
        Ok(())
    }
}
