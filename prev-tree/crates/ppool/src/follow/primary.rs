//! The server that makes the source's writes: the source itself, or the head of its chain of replicas.
//!
//! All questions go there. A replica may be behind, and hides a key whose time has passed though a renewal is on its way.
//! A chain shares one history and its offsets, so the answers fit what the source sends.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytes::Bytes;

use super::source::{Connection, Dump, Position, Source, State, is_lasting};

const CHAIN_LENGTH_MAX: usize = 8;
const RETRY_AFTER: Duration = Duration::from_millis(250);

pub struct Primary {
    source: Source,
    /// By address.
    connections: HashMap<String, Connection>,
    /// If the last question has failed: when to ask again, and the reason.
    failure: Option<(Instant, String)>,
}

impl Primary {
    pub fn of(source: Source) -> Primary {
        Primary { source, connections: HashMap::new(), failure: None }
    }

    /// `None` while it is out of reach.
    pub fn state(&mut self) -> Result<Option<State>> {
        self.attempt(|it| Ok(it.find()?.1))
    }

    /// What these keys held at one position. `None` while it is out of reach.
    pub fn dump(&mut self, keys: impl FnOnce() -> Vec<Bytes>) -> Result<Option<(Position, Vec<Dump>)>> {
        let dumped = self.attempt(|it| {
            let (address, keys) = (it.find()?.0, keys());
            it.ask(&address, |connection| connection.dump(keys.clone()))
        })?;
        Ok(dumped.filter(|(state, _)| state.primary.is_none()).map(|(state, dumps)| (state.position, dumps)))
    }

    /// Why it is out of reach, if it is.
    pub fn failure(&self) -> Option<&str> {
        self.failure.as_ref().map(|(_, reason)| &reason[..])
    }

    fn attempt<T>(&mut self, question: impl FnOnce(&mut Primary) -> Result<T>) -> Result<Option<T>> {
        if self.failure.as_ref().is_some_and(|(at, _)| Instant::now() < *at) {
            return Ok(None);
        }
        let began = Instant::now();
        let error = match question(self) {
            Ok(answer) => {
                self.failure = None;
                return Ok(Some(answer));
            }
            Err(error) if error.downcast_ref().is_some_and(is_lasting) => return Err(error),
            Err(error) => format!("{error:#}"),
        };
        if self.failure() != Some(&error) {
            tracing::warn!("{error}; trying again");
        }
        // No write is applied during a question, so those that fail slowly must be rare.
        self.failure = Some((Instant::now() + RETRY_AFTER.max(began.elapsed() * 4), error));
        Ok(None)
    }

    /// Each time from the source on, for that may have been promoted, or been given another primary.
    fn find(&mut self) -> Result<(String, State)> {
        let mut address = self.source.address.clone();
        for _ in 0..CHAIN_LENGTH_MAX {
            match self.ask(&address, Connection::state)? {
                State { primary: Some(next), .. } => address = next,
                state => return Ok((address, state)),
            }
        }
        bail!("its chain of replicas leads to no primary")
    }

    fn ask<T>(&mut self, address: &str, question: impl Fn(&mut Connection) -> io::Result<T>) -> Result<T> {
        let mut ask_on = |mut connection| question(&mut connection).map(|answer| (answer, connection));
        let (answer, connection) = match self.connections.remove(address).map(&mut ask_on) {
            Some(Ok(done)) => done,
            // The server may have closed one that was idle.
            _ => Source { address: address.into(), ..self.source.clone() }
                .connect()
                .and_then(ask_on)
                .with_context(|| {
                    let role = if address == self.source.address { "the source" } else { "its primary" };
                    format!("cannot ask {role} at {address}")
                })?,
        };
        self.connections.insert(address.into(), connection);
        Ok(answer)
    }
}
