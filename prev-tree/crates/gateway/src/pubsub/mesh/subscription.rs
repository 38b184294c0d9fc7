//! All that one client has subscribed to.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use fabric::Host;

use super::outbox::Note;
use super::{Mailbox, Mesh, are_acknowledged};
use crate::pubsub::message::Kind;

/// Dropping it unsubscribes from everything.
pub struct Subscription {
    mesh: Arc<Mesh>,
    client: u64,
    pub mailbox: Arc<Mailbox>,
    /// By kind.
    names: [BTreeSet<Bytes>; 3],
}

impl Subscription {
    pub fn new(mesh: Arc<Mesh>, client: u64) -> Subscription {
        let mailbox = mesh.state().subscribers.mailboxes.entry(client).or_default().clone();
        Subscription { mesh, client, mailbox, names: Default::default() }
    }

    pub fn names(&self, kind: Kind) -> &BTreeSet<Bytes> {
        &self.names[kind as usize]
    }

    pub fn is_empty(&self) -> bool {
        self.names.iter().all(BTreeSet::is_empty)
    }

    /// Its client may be told once that has been [confirmed](Mesh::confirm).
    pub fn add(&mut self, kind: Kind, name: &Bytes) {
        if self.names[kind as usize].insert(name.clone()) {
            let state = &mut *self.mesh.state();
            let listeners = state.subscribers.add(self.client, kind, name);
            state.tell_sources(&Note::Listeners(kind, name.clone(), listeners as u64));
            self.mesh.follow(state);
        }
    }

    pub fn remove(&mut self, kind: Kind, name: &Bytes) {
        if self.names[kind as usize].remove(name) {
            let state = &mut *self.mesh.state();
            let listeners = state.subscribers.remove(self.client, kind, name);
            state.tell_sources(&Note::Listeners(kind, name.clone(), listeners as u64));
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        for kind in Kind::ALL {
            self.names(kind).clone().iter().for_each(|name| self.remove(kind, name));
        }
        self.mesh.state().subscribers.mailboxes.remove(&self.client);
    }
}

impl Mesh {
    pub fn has_room_for(&self, kind: Kind, names: &[Bytes]) -> bool {
        self.state().subscribers.has_room(kind, names)
    }

    /// Waits until all sources go by the subscriptions as they are now. Returns whether that was in time. From then on
    /// the `mailbox` misses nothing, or is closed.
    pub async fn confirm(&self, host: &(dyn Host + 'static), mailbox: Option<&Mailbox>) -> bool {
        let receipts = self.state().receipts_of_sources();
        let confirmed = async {
            // A link that takes the place of one of these begins with all subscriptions.
            are_acknowledged(receipts).await;
            if let Some(mailbox) = mailbox {
                self.once_shown(host, |state| state.hears_all().then(|| mailbox.confirm())).await;
            }
        };
        host.timeout(self.timeout, confirmed).await.is_some()
    }
}
