//! Who a connection's client is, and what it has asked to be remembered.

use bytes::Bytes;

use crate::reply::{Protocol, Reply};
use crate::shared::{Seat, Shared};
use crate::store::Store;

pub struct Session {
    pub store: Store,
    pub id: u64,
    pub name: Bytes,
    pub protocol: Protocol,
    pub authenticated: bool,
    pub quitting: bool,
    /// Taken when the client first authenticates, and kept through a RESET.
    seat: Option<Seat>,
}

impl Session {
    pub fn new(store: Store, id: u64) -> Session {
        Session {
            store,
            id,
            name: Bytes::new(),
            protocol: Protocol::default(),
            authenticated: false,
            quitting: false,
            seat: None,
        }
    }

    pub fn shared(&self) -> &Shared {
        &self.store.worker.shared
    }

    pub fn is_stranger(&self) -> bool {
        self.seat.is_none()
    }

    /// Lets in a client that has given the password, or needs none. If the gateway is full, the session ends.
    pub fn authenticate(&mut self) -> Result<(), Reply> {
        if self.is_stranger() {
            self.seat = Seat::take(&self.store.worker.shared);
            if self.seat.is_none() {
                self.quitting = true;
                return Err(Reply::fixed_error("ERR max number of clients reached"));
            }
            self.store.worker.tasks.admit(self.id);
            self.store.account.admit();
        }
        self.authenticated = true;
        Ok(())
    }

    pub fn reset(&mut self) {
        self.authenticated = self.shared().password.is_none();
        self.name = Bytes::new();
        self.protocol = Protocol::default();
    }
}
