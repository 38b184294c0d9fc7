//! What a connection writes without a turn having ended: a subscriber's messages, and the replies before a blocked command.

use std::io;
use std::sync::Arc;

use tokio::io::AsyncWrite;

use crate::mesh::Mailbox;
use crate::output::{Output, WRITE_BYTES};
use crate::reply::Protocol;
use crate::session::Session;
use crate::store::Access;
use crate::task::{Task, until};

/// A session's mailbox, if it has one.
pub struct Delivery(Option<(Arc<Mailbox>, Protocol)>);

impl Delivery {
    #[inline]
    pub fn of(session: &Session) -> Delivery {
        Delivery(session.mailbox().map(|mailbox| (mailbox.clone(), session.protocol)))
    }

    /// Moves messages to `output` until that has enough for one write. Fails if the subscriber has missed one.
    #[inline]
    pub fn fill(&self, output: &mut Output<impl AsyncWrite + Unpin>) -> io::Result<()> {
        let Some((mailbox, protocol)) = &self.0 else { return Ok(()) };
        let messages = mailbox.take(WRITE_BYTES.saturating_sub(output.unsent_bytes()));
        for message in messages
            .inspect_err(|gap| tracing::warn!("closed a connection: {gap}"))
            .map_err(io::Error::other)?
        {
            output.push(message, *protocol, Access::Read);
        }
        Ok(())
    }

    /// Waits until there is reason to [fill](Delivery::fill) an output that has `unsent_bytes`. Safe to cancel.
    pub async fn news(&self, unsent_bytes: usize) {
        match &self.0 {
            Some((mailbox, _)) => mailbox.news(unsent_bytes < WRITE_BYTES).await,
            None => std::future::pending().await,
        }
    }

    /// Runs beside a turn. After a failure its blocked command ends the connection.
    pub async fn while_blocked(&self, output: &mut Output<impl AsyncWrite + Unpin>, task: &Task) -> ! {
        until(|| task.is_blocked.get()).await;
        while self.fill(output).is_ok() {
            let (is_pending, unsent_bytes) = (output.is_pending(), output.unsent_bytes());
            tokio::select! {
                biased;
                written = output.write(), if is_pending => if written.is_err() { break },
                () = self.news(unsent_bytes) => {}
            }
            tokio::task::yield_now().await;
        }
        task.has_lost_client.set(true);
        task.wake();
        std::future::pending().await
    }
}
