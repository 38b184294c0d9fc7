//! Who a connection's client is, and what it has asked to be remembered.

use bytes::Bytes;

use crate::reply::Protocol;
use crate::shared::Shared;
use crate::store::Store;

pub struct Session {
    pub store: Store,
    pub id: u64,
    pub name: Bytes,
    pub protocol: Protocol,
    /// False until the command that the lobby checked has run, and after a RESET.
    pub authenticated: bool,
    pub quitting: bool,
}

impl Session {
    pub fn new(store: Store, id: u64) -> Session {
        Session {
            authenticated: store.worker.shared.password.is_none(),
            store,
            id,
            name: Bytes::new(),
            protocol: Protocol::default(),
            quitting: false,
        }
    }

    pub fn shared(&self) -> &Shared {
        &self.store.worker.shared
    }

    pub fn reset(&mut self) {
        self.authenticated = self.shared().password.is_none();
        self.name = Bytes::new();
        self.protocol = Protocol::default();
    }
}
