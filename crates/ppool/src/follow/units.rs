//! Makes **units** of the source's commands. A unit is what the source did at one instant: a command, or a transaction.
//! A script comes as a transaction of its writes.

use std::io;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use client::Database;
use gateway::replay::Write;

use super::names::{Databases, OTHER_DATABASES};
use super::wire::number;
use crate::role::Role;

pub struct Unit {
    pub writes: Vec<Write>,
    /// How far it moves the source's offset.
    pub bytes: u64,
    /// The one that is selected after it.
    pub database: u64,
    pub came_at: Instant,
}

impl Unit {
    /// One that does not come from the source.
    pub fn of(writes: Vec<Write>) -> Unit {
        Unit { writes, bytes: 0, database: 0, came_at: Instant::now() }
    }

    pub fn written_keys(&self) -> impl Iterator<Item = &Bytes> {
        self.writes.iter().flat_map(Write::written_keys)
    }

    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.writes.iter().flat_map(Write::keys)
    }
}

#[derive(Default)]
pub struct Gathered {
    /// Their keys are deleted before the writes.
    pub flushes: Databases,
    /// Only a new snapshot can tell what it has done.
    pub replaces_all: bool,
    /// Each keeps within one database.
    pub writes: Vec<Write>,
}

pub struct Gatherer {
    pub database: u64,
    /// Writes to databases that a pool lacks are passed over.
    leaves_out: bool,
    is_in_transaction: bool,
    gathered: Gathered,
}

/// The database that a COPY writes to, if it names one.
fn target_database(options: &[Bytes]) -> io::Result<Option<u64>> {
    options
        .windows(2)
        .rfind(|pair| pair[0].eq_ignore_ascii_case(b"DB"))
        .map(|pair| number(&pair[1]))
        .transpose()
}

impl Gatherer {
    pub fn new(database: u64, leaves_out: bool) -> Gatherer {
        Gatherer { database, leaves_out, is_in_transaction: false, gathered: Gathered::default() }
    }

    /// Returns the unit that this command ends. It fails if the pool cannot follow the command. `keys_of` asks the source
    /// for the keys of one that the pool lacks.
    pub fn add(
        &mut self,
        words: Vec<Bytes>,
        keys_of: impl FnOnce(&[Bytes]) -> Result<Vec<Bytes>>,
    ) -> Result<Option<Gathered>> {
        let name = words[0].to_ascii_uppercase();
        match (&name[..], &words[1..]) {
            (b"MULTI", _) => self.is_in_transaction = true,
            (b"EXEC", _) => self.is_in_transaction = false,
            (b"SELECT", [database]) => self.database = number(database)?,
            (b"PING" | b"REPLCONF" | b"PUBLISH" | b"SPUBLISH" | b"SCRIPT" | b"FUNCTION", _) => {}
            // A step of a resharding, which the watch of the slots deals with.
            (b"CLUSTER", _) => {}
            // It changes only the count that Redis keeps in the value to save time.
            (b"PFCOUNT", _) => {}
            (b"FLUSHALL", _) => self.gathered.flush(Databases::ALL),
            (b"FLUSHDB", _) => {
                self.gathered.flush(Database::new(self.database).map_or(Databases::NONE, Databases::only))
            }
            (b"SWAPDB", [one, other]) => {
                let (one, other) = (number(one)?, number(other)?);
                self.gathered.replaces_all |= Database::new(one) != Database::new(other)
            }
            (b"EVAL" | b"EVALSHA", _) => {
                bail!("it passes a script on, and not its writes; set `lua-replicate-commands yes`")
            }
            (b"MOVE", [key, database, ..]) => {
                self.copy(&name, number(database)?, key)?;
                self.copy(&name, self.database, key)?;
            }
            (b"COPY", [_, target, options @ ..])
                if let Some(database) = target_database(options)?.filter(|&it| it != self.database) =>
            {
                self.copy(&name, database, target)?
            }
            _ if let Some(database) = self.followed(&name, self.database)? => {
                let copy_of =
                    |names: Vec<Bytes>| Write::copy_of(names.iter().map(|it| database.key(it)).collect());
                let write = Write::new(database, words).or_else(|words| keys_of(&words).map(copy_of))?;
                if !write.keys().all(|key| Role::of(key) == Role::Mark) {
                    self.gathered.writes.push(write);
                }
            }
            _ => {}
        }
        Ok((!self.is_in_transaction).then(|| std::mem::take(&mut self.gathered)))
    }

    fn copy(&mut self, command: &[u8], database: u64, name: &[u8]) -> Result<()> {
        let key = self.followed(command, database)?.map(|database| database.key(name));
        self.gathered.writes.extend(key.map(|key| Write::copy_of(vec![key])));
        Ok(())
    }

    /// `None` if a write there is passed over.
    fn followed(&self, command: &[u8], number: u64) -> Result<Option<Database>> {
        let database = Database::new(number);
        ensure!(
            database.is_some() || self.leaves_out,
            "it has run {} in database {number}, and {OTHER_DATABASES}",
            command.escape_ascii()
        );
        Ok(database)
    }
}

impl Gathered {
    fn flush(&mut self, databases: Databases) {
        self.flushes = self.flushes.with(databases);
        self.writes.retain(|write| !write.keys().any(|key| databases.hold(key)));
    }
}
