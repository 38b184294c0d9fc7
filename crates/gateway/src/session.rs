//! What a connection remembers between commands, and the dispatch of one command.

use std::rc::Rc;

use bytes::Bytes;

use crate::budget::Account;
use crate::commands::{Action, Request, keyspace};
use crate::execute;
use crate::reply::{Answer, Protocol, Reply};
use crate::transaction::{self, Transaction};
use crate::worker::Worker;

pub struct Session {
    pub worker: Rc<Worker>,
    pub account: Account,
    pub id: u64,
    pub name: Bytes,
    pub protocol: Protocol,
    pub authenticated: bool,
    pub transaction: Transaction,
    pub quitting: bool,
}

impl Session {
    pub fn new(worker: Rc<Worker>, account: Account, id: u64) -> Session {
        Session {
            authenticated: worker.gateway.password.is_none(),
            worker,
            account,
            id,
            name: Bytes::new(),
            protocol: Protocol::default(),
            transaction: Transaction::default(),
            quitting: false,
        }
    }

    pub fn reset(&mut self) {
        self.authenticated = self.worker.gateway.password.is_none();
        (self.name, self.protocol, self.transaction) = Default::default();
    }

    /// Whether a command on keys would now go straight to the pool.
    pub fn is_ordinary(&self) -> bool {
        self.authenticated && !self.transaction.is_open()
    }

    /// Runs one command to its end.
    pub async fn execute(&mut self, request: Result<Request, Reply>) -> Answer {
        let request = request.map_err(|error| self.transaction.spoil(error))?;
        let name = request.command.name;
        if !self.authenticated && !matches!(name, "auth" | "hello" | "quit" | "reset") {
            return Err(Reply::fixed_error("NOAUTH Authentication required."));
        }
        let queued = self.transaction.is_open() && !matches!(name, "quit" | "reset");
        match request.command.action {
            Action::Multi => self.transaction.begin(),
            Action::Exec => transaction::exec(self).await,
            Action::Discard => self.transaction.discard(),
            Action::Watch => self.transaction.watch(&self.worker.server, &request.words[1..]).await,
            _ if queued => self.transaction.enqueue(request),
            Action::Keyed { .. } => execute::across_tags(&self.worker.server, &self.account, request).await,
            Action::Local(run) => run(self, &request.words),
            Action::Keyspace(walk) => keyspace::walk(self, walk, &request.words).await,
        }
    }
}
