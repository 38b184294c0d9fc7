//! What a connection writes without a turn having ended: a subscriber's messages, and word of stale keys.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use tokio::io::AsyncWrite;

use crate::commands::databases::name_of;
use crate::connection::output::{Output, WRITE_BYTES};
use crate::pubsub::mesh::{Gap, Mailbox};
use crate::resp::reply::{Protocol, Reply};
use crate::store::Access;
use crate::store::session::Session;
use crate::tracker::Stale;
use crate::worker::Worker;

/// A session's mailbox, and the keys that it tracks, if it has any.
pub struct Feed(Option<Source>, Option<Arc<Stale>>);

struct Source {
    mailbox: Arc<Mailbox>,
    protocol: Protocol,
    worker: Rc<Worker>,
    /// Of the users by which its channels are permitted, unless its user is `default`.
    edition: Option<Rc<Cell<u64>>>,
}

impl Source {
    /// Whether its user may hear the messages that have come by now.
    fn is_permitted(&self) -> bool {
        let roll = &self.worker.shared.users.roll;
        self.edition
            .as_ref()
            .is_none_or(|edition| roll.is_fresh(&*self.worker.host) && roll.edition() == edition.get())
    }
}

impl Feed {
    #[inline]
    pub fn of(session: &Session) -> Feed {
        let tracking = session.tracking.as_ref().filter(|_| session.protocol == Protocol::Resp3);
        let source = session.mailbox().map(|mailbox| Source {
            mailbox: mailbox.clone(),
            protocol: session.protocol,
            worker: session.store.worker.clone(),
            edition: session.login.as_ref().map(|login| login.edition.clone()),
        });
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
        let Some(source @ Source { mailbox, protocol, worker, .. }) = &self.0 else { return Ok(()) };
        let is_sure = || worker.shared.mesh.is_sure(worker.host.now()) && source.is_permitted();
        for message in mailbox.take(WRITE_BYTES.saturating_sub(output.unsent_bytes()), is_sure)? {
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
        let Some(source @ Source { mailbox, worker, .. }) = &self.0 else {
            return std::future::pending().await;
        };
        mailbox.news(unsent_bytes < WRITE_BYTES).await;
        let until_sure = async {
            while !source.is_permitted() {
                worker.shared.users.roll.read_anew().await;
            }
            worker.shared.mesh.until_sure(&*worker.host).await;
        };
        tokio::select! {
            biased;
            () = until_sure => {}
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
