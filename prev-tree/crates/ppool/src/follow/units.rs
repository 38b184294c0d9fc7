//! Makes **units** of the source's commands. A unit is what the source did at one instant: a command, or a transaction.
//! A script comes as a transaction of its writes.

use std::io;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use gateway::replay::Write;

use super::wire::number;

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
    /// All keys are deleted before the writes.
    pub flushes: bool,
    /// Only a new snapshot can tell what it has done.
    pub replaces_all: bool,
    pub writes: Vec<Write>,
}

pub struct Gatherer {
    pub database: u64,
    /// Writes to other databases are passed over.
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
            // It changes only the count that Redis keeps in the value to save time.
            (b"PFCOUNT", _) => {}
            (b"FLUSHDB", _) if self.database != 0 => {}
            (b"FLUSHALL" | b"FLUSHDB", _) => {
                (self.gathered.flushes, self.gathered.writes) = (true, Vec::new())
            }
            (b"SWAPDB", [one, other]) => {
                self.gathered.replaces_all |= (number(one)? == 0) != (number(other)? == 0)
            }
            (b"EVAL" | b"EVALSHA", _) => {
                bail!("it passes a script on, and not its writes; set `lua-replicate-commands yes`")
            }
            (b"MOVE", [key, database, ..]) => {
                let database = number(database)?;
                self.check_database(&name, database)?;
                if self.database == 0 || database == 0 {
                    self.gathered.writes.push(Write::copy_of(vec![key.clone()]));
                }
            }
            (b"COPY", [_, target, options @ ..])
                if target_database(options)?.is_some_and(|it| it != self.database) =>
            {
                let database = target_database(options)?.expect("it was just found");
                self.check_database(&name, database)?;
                self.gathered.writes.extend((database == 0).then(|| Write::copy_of(vec![target.clone()])));
            }
            _ if self.database != 0 => self.check_database(&name, self.database)?,
            _ => self
                .gathered
                .writes
                .push(Write::new(words).or_else(|words| keys_of(&words).map(Write::copy_of))?),
        }
        Ok((!self.is_in_transaction).then(|| std::mem::take(&mut self.gathered)))
    }

    fn check_database(&self, command: &[u8], database: u64) -> Result<()> {
        ensure!(
            database == 0 || self.leaves_out,
            "it has run {} in database {database}, and a pool has only database 0; see --leave-out-unfit",
            command.escape_ascii()
        );
        Ok(())
    }
}
