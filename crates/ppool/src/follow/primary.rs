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
const WATCH_SLOTS_EVERY: Duration = Duration::from_secs(1);

pub struct Primary {
    source: Source,
    /// By address. `None` is the source, which for a shard may be any of its nodes.
    connections: HashMap<Option<String>, Connection>,
    /// If the last question has failed: when to ask again, and the reason.
    failure: Option<(Instant, String)>,
    slots_seen_at: Instant,
    /// What its clock has last said, and when that answer came.
    clock: Option<(u64, Instant)>,
}

impl Primary {
    pub fn of(source: Source) -> Primary {
        Primary {
            source,
            connections: HashMap::new(),
            failure: None,
            slots_seen_at: Instant::now(),
            clock: None,
        }
    }

    /// `None` while it is out of reach.
    pub fn state(&mut self) -> Result<Option<State>> {
        self.attempt(|it| Ok(it.find()?.1))
    }

    /// One that is its caller's own. `None` while it is out of reach.
    pub fn connect(&mut self) -> Result<Option<Connection>> {
        self.attempt(|it| {
            let address = it.find()?.0;
            Ok(it.connections.remove(&address).expect("it has just answered"))
        })
    }

    /// Fails soon after a shard's slots have begun to move. Every other question notices that too.
    pub fn watch_slots(&mut self) -> Result<()> {
        if self.source.shard.is_some() && self.slots_seen_at.elapsed() > WATCH_SLOTS_EVERY {
            self.state()?;
            self.slots_seen_at = Instant::now();
        }
        Ok(())
    }

    /// What these keys held at one position. `None` while it is out of reach.
    pub fn dump(&mut self, keys: impl FnOnce() -> Vec<Bytes>) -> Result<Option<(Position, Vec<Dump>)>> {
        let dumped = self.attempt(|it| {
            let (address, keys) = (it.find()?.0, keys());
            it.ask(&address, |connection| connection.dump(&keys))
        })?;
        Ok(dumped.filter(|(state, _)| state.primary.is_none()).map(|(state, dumps)| (state.position, dumps)))
    }

    /// The time by its own clock, if it has told that.
    pub fn unix_ms(&self) -> Option<u64> {
        self.clock.map(|(ms, told_at)| ms + told_at.elapsed().as_millis() as u64)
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
    fn find(&mut self) -> Result<(Option<String>, State)> {
        let (mut address, shard) = (None, self.source.shard.clone());
        for _ in 0..CHAIN_LENGTH_MAX {
            match self.ask(&address, |connection| connection.state_as(shard.as_deref()))? {
                State { primary: next @ Some(_), .. } => address = next,
                state => {
                    self.clock = state.unix_ms.map(|ms| (ms, Instant::now()));
                    return Ok((address, state));
                }
            }
        }
        bail!("its chain of replicas leads to no primary")
    }

    fn ask<T>(
        &mut self,
        address: &Option<String>,
        question: impl Fn(&mut Connection) -> io::Result<T>,
    ) -> Result<T> {
        let mut ask_on = |mut connection| question(&mut connection).map(|answer| (answer, connection));
        let (answer, connection) = match self.connections.remove(address).map(&mut ask_on) {
            Some(Ok(done)) => done,
            // The server may have closed one that was idle.
            _ => {
                let connection =
                    address.as_ref().map_or_else(|| self.source.connect(), |it| self.source.connect_to(it));
                connection.and_then(ask_on).with_context(|| match address {
                    Some(address) => format!("cannot ask its primary at {address}"),
                    None => format!("cannot ask the source at {}", self.source.address),
                })?
            }
        };
        self.connections.insert(address.clone(), connection);
        Ok(answer)
    }
}
