//! What a connection writes without a turn having ended: a subscriber's messages, and word of stale keys.

use std::sync::Arc;

use tokio::io::AsyncWrite;

use crate::commands::databases::name_of;
use crate::connection::output::{Output, WRITE_BYTES};
use crate::pubsub::mesh::Gap;
use crate::resp::reply::{Protocol, Reply};
use crate::store::Access;
use crate::store::hearer::Hearer;
use crate::store::session::Session;
use crate::tracker::Stale;

/// A session's mailbox, and the keys that it tracks, if it has any.
pub struct Feed(Option<(Hearer, Protocol)>, Option<Arc<Stale>>);

impl Feed {
    #[inline]
    pub fn of(session: &Session) -> Feed {
        let tracking = session.tracking.as_ref().filter(|_| session.protocol == Protocol::Resp3);
        let source = Hearer::of(session).map(|hearer| (hearer, session.protocol));
        Feed(source, tracking.map(|tracking| tracking.stale.clone()))
    }

    #[inline]
    pub fn tell_of_stale_keys(&self, output: &mut Output<impl AsyncWrite + Unpin>) {
        for key in self.1.iter().flat_map(|stale| stale.take()) {
            let word = vec![Reply::bulk("invalidate"), Reply::Array(vec![Reply::Bulk(name_of(&key))])];
            output.push(Reply::Push(word), Protocol::Resp3, Access::Read, true);
        }
    }

    /// Moves messages to `output` until that has enough for one write. Fails if the subscriber has missed one.
    #[inline]
    pub fn fill(&self, output: &mut Output<impl AsyncWrite + Unpin>) -> Result<(), Gap> {
        self.tell_of_stale_keys(output);
        let Some((hearer, protocol)) = &self.0 else { return Ok(()) };
        for message in hearer.take(WRITE_BYTES.saturating_sub(output.unsent_bytes()))?.unwrap_or_default() {
            output.push(message, *protocol, Access::Read, true);
        }
        Ok(())
    }

    /// Waits until there is reason to [fill](Feed::fill) an output that has `unsent_bytes`. Safe to cancel.
    pub async fn news(&self, unsent_bytes: usize) {
        let Some(stale) = &self.1 else { return self.messages(unsent_bytes).await };
        tokio::select! {
            biased;
            () = stale.added.notified() => {}
            () = self.messages(unsent_bytes) => {}
        }
    }

    async fn messages(&self, unsent_bytes: usize) {
        let Some((hearer, _)) = &self.0 else { return std::future::pending().await };
        hearer.mailbox.news(unsent_bytes < WRITE_BYTES).await;
        tokio::select! {
            biased;
            () = hearer.until_sure() => {}
            () = hearer.mailbox.news(false) => {}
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
