//! What a connection writes without a turn having ended: a subscriber's messages.

use std::rc::Rc;
use std::sync::Arc;

use tokio::io::AsyncWrite;

use crate::connection::output::{Output, WRITE_BYTES};
use crate::pubsub::mesh::{Gap, Mailbox};
use crate::resp::reply::Protocol;
use crate::store::Access;
use crate::store::session::Session;
use crate::worker::Worker;

/// A session's mailbox, if it has one.
pub struct Feed(Option<(Arc<Mailbox>, Protocol, Rc<Worker>)>);

impl Feed {
    #[inline]
    pub fn of(session: &Session) -> Feed {
        Feed(
            session
                .mailbox()
                .map(|mailbox| (mailbox.clone(), session.protocol, session.store.worker.clone())),
        )
    }

    /// Moves messages to `output` until that has enough for one write. Fails if the subscriber has missed one.
    #[inline]
    pub fn fill(&self, output: &mut Output<impl AsyncWrite + Unpin>) -> Result<(), Gap> {
        let Some((mailbox, protocol, worker)) = &self.0 else { return Ok(()) };
        let is_sure = || worker.shared.mesh.is_sure(worker.host.now());
        for message in mailbox.take(WRITE_BYTES.saturating_sub(output.unsent_bytes()), is_sure)? {
            output.push(message, *protocol, Access::Read, true);
        }
        Ok(())
    }

    /// Waits until there is reason to [fill](Feed::fill) an output that has `unsent_bytes`. Safe to cancel.
    pub async fn news(&self, unsent_bytes: usize) {
        let Some((mailbox, _, worker)) = &self.0 else { return std::future::pending().await };
        mailbox.news(unsent_bytes < WRITE_BYTES).await;
        tokio::select! {
            biased;
            () = worker.shared.mesh.until_sure(&*worker.host) => {}
            () = mailbox.news(false) => {}
        }
    }

    /// Runs beside a command that is blocked, and writes the replies before it too. That command ends at a gap.
    pub async fn while_blocked(&self, output: &mut Output<impl AsyncWrite + Unpin>) -> ! {
        while self.fill(output).is_ok() {
            output.release();
            let (is_pending, unsent_bytes) = (output.is_pending(), output.unsent_bytes());
            tokio::select! {
                biased;
                () = output.write(), if is_pending => {}
                () = self.news(unsent_bytes) => {}
            }
            tokio::task::yield_now().await;
        }
        std::future::pending().await
    }
}
