//! Who a connection's client is, and what it has asked to be remembered.

use std::sync::Arc;

use bytes::Bytes;

use crate::cluster::KnownMap;
use crate::pubsub::mesh::{Mailbox, Subscription};
use crate::resp::reply::Protocol;
use crate::shared::Shared;
use crate::stats::activity::{Client, Registration};
use crate::store::Store;

/// What CLIENT REPLY has asked for.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Muting {
    #[default]
    Nothing,
    /// So many replies are left out.
    Next(u8),
    All,
}

impl Muting {
    /// Whether the next reply is left out.
    #[inline]
    pub fn takes_reply(&mut self) -> bool {
        let before = *self;
        if let Muting::Next(count) = before {
            *self = if count > 1 { Muting::Next(count - 1) } else { Muting::Nothing };
        }
        before != Muting::Nothing
    }
}

pub struct Session {
    pub store: Store,
    registration: Registration,
    pub protocol: Protocol,
    /// False until the command that the lobby checked has run, and after a RESET.
    pub authenticated: bool,
    /// Its next password is the one that the lobby has checked.
    pub is_from_lobby: bool,
    pub quitting: bool,
    pub muting: Muting,
    pub known_map: KnownMap,
    /// Present while it has subscribed to something.
    pub subscription: Option<Box<Subscription>>,
    /// The running command has changed that, and other gateways may not know yet.
    pub has_unconfirmed_subscriptions: bool,
}

impl Session {
    pub fn new(store: Store, registration: Registration) -> Session {
        let cluster = store.worker.shared.cluster.as_ref();
        Session {
            known_map: cluster
                .map(|cluster| cluster.map_known_at(&registration.client.address))
                .unwrap_or_default(),
            authenticated: store.worker.shared.password.is_none(),
            is_from_lobby: true,
            store,
            registration,
            protocol: Protocol::default(),
            quitting: false,
            muting: Muting::Nothing,
            subscription: None,
            has_unconfirmed_subscriptions: false,
        }
    }

    pub fn client(&self) -> &Client {
        &self.registration.client
    }

    pub fn shared(&self) -> &Shared {
        &self.store.worker.shared
    }

    #[inline]
    pub fn mailbox(&self) -> Option<&Arc<Mailbox>> {
        self.subscription.as_ref().map(|subscription| &subscription.mailbox)
    }

    /// Whether it has subscribed in RESP2, and so may do little else.
    #[inline]
    pub fn is_subscriber(&self) -> bool {
        self.subscription.is_some() && self.protocol == Protocol::Resp2
    }

    pub fn reset(&mut self) {
        self.authenticated = self.shared().password.is_none();
        self.client().set_name(Bytes::new());
        self.protocol = Protocol::default();
        (self.subscription, self.muting) = (None, Muting::Nothing);
    }
}
