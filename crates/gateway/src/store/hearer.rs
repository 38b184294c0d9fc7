//! The way by which a subscriber's messages leave its mailbox. Each is judged as it leaves, by the rights that the connection's
//! user has then, so it does not matter how the subscription or the login came about.

use std::cell::LazyCell;
use std::rc::Rc;
use std::sync::Arc;

use crate::pubsub::mesh::{Gap, Mailbox};
use crate::resp::reply::Reply;
use crate::store::session::Session;
use crate::users::User;
use crate::worker::Worker;

/// Good until its session logs in anew.
pub struct Hearer {
    pub mailbox: Arc<Mailbox>,
    worker: Rc<Worker>,
    /// Present unless that is `default`.
    user: Option<Arc<User>>,
}

impl Hearer {
    /// `None` if the session has not subscribed.
    #[inline]
    pub fn of(session: &Session) -> Option<Hearer> {
        let mailbox = session.mailbox()?.clone();
        let user = session.login.as_ref().map(|login| login.user.clone());
        Some(Hearer { mailbox, worker: session.store.worker.clone(), user })
    }

    fn are_rights_fresh(&self) -> bool {
        self.user.is_none() || self.worker.shared.users.roll.is_fresh(&*self.worker.host)
    }

    /// The oldest messages, until they have `room_bytes`. `None` if some wait, but the gateway is not [sure](Hearer::until_sure).
    pub fn take(&self, room_bytes: usize) -> Result<Option<Vec<Reply>>, Gap> {
        self.take_through(self.worker.shared.mesh.glances.ended(), room_bytes)
    }

    /// Like [`Hearer::take`], but also those that wait for the glances up to `last_glance`, which the caller must await.
    pub fn take_through(&self, last_glance: u64, room_bytes: usize) -> Result<Option<Vec<Reply>>, Gap> {
        let Worker { shared, host, .. } = &*self.worker;
        let mut is_sure = true;
        let ask = || {
            is_sure = shared.mesh.is_sure(host.now()) && self.are_rights_fresh();
            is_sure
        };
        // It is looked up only once the users are known to be fresh.
        let present = LazyCell::new(|| shared.users.present(self.user.as_ref()?));
        let may_hear = |name: &[u8], is_pattern| {
            self.user.is_none() || present.as_ref().is_some_and(|user| user.may_hear(name, is_pattern))
        };
        let messages = self.mailbox.take(room_bytes, last_glance, ask, may_hear)?;
        Ok(is_sure.then_some(messages))
    }

    /// Waits until the gateway knows the user's rights, and that no message is missing before the oldest. Safe to cancel.
    pub async fn until_sure(&self) {
        let Worker { shared, host, .. } = &*self.worker;
        if let Some(glances) = self.mailbox.glances() {
            shared.mesh.glances.until_ended(*glances.start()).await;
        }
        while !self.are_rights_fresh() {
            shared.users.roll.read_anew().await;
        }
        shared.mesh.until_sure(&**host).await;
    }
}
