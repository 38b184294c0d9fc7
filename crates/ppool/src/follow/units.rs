//! Makes **units** of the source's commands. A unit is what the source did at one instant: a command, or a transaction.
//! A script comes as a transaction of its writes.

use std::time::Instant;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use gateway::replay::Write;

use super::wire::number;

pub struct Unit {
    pub writes: Vec<Write>,
    /// How far it moves the source's offset.
    pub bytes: u64,
    pub came_at: Instant,
}

impl Unit {
    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.writes.iter().flat_map(Write::keys)
    }
}

#[derive(Default)]
pub struct Gathered {
    /// All keys are deleted before the writes.
    pub flushes: bool,
    pub writes: Vec<Write>,
}

pub struct Gatherer {
    pub database: u64,
    /// Writes to other databases are passed over.
    leaves_out: bool,
    is_in_transaction: bool,
    gathered: Gathered,
}

fn names_database_0(options: &[Bytes]) -> bool {
    options.windows(2).any(|pair| pair[0].eq_ignore_ascii_case(b"DB") && pair[1] == "0")
}

impl Gatherer {
    pub fn new(database: u64, leaves_out: bool) -> Gatherer {
        Gatherer { database, leaves_out, is_in_transaction: false, gathered: Gathered::default() }
    }

    /// Returns the unit that this command ends. It fails if the pool cannot follow the command.
    pub fn add(&mut self, words: Vec<Bytes>) -> Result<Option<Gathered>> {
        let name = words[0].to_ascii_uppercase();
        match (&name[..], &words[1..]) {
            (b"MULTI", _) => self.is_in_transaction = true,
            (b"EXEC", _) => self.is_in_transaction = false,
            (b"SELECT", [database]) => self.database = number(database)?,
            (b"PING" | b"REPLCONF" | b"PUBLISH" | b"SPUBLISH" | b"SCRIPT" | b"FUNCTION", _) => {}
            // It changes only the count that Redis keeps in the value to save time.
            (b"PFCOUNT", _) => {}
            (b"FLUSHDB", _) if self.database != 0 => {}
            (b"FLUSHALL" | b"FLUSHDB", _) => self.gathered = Gathered { flushes: true, writes: Vec::new() },
            (b"COPY", [_, _, options @ ..]) if self.database != 0 && names_database_0(options) => {
                bail!("it has run COPY from database {}, which the pool lacks", self.database)
            }
            // These can write to database 0 from any other.
            _ if self.database != 0 && !matches!(&name[..], b"MOVE" | b"SWAPDB" | b"EVAL" | b"EVALSHA") => {
                if !self.leaves_out {
                    bail!(
                        "it has run {} in database {}, and a pool has only database 0; see --leave-out-unfit",
                        name.escape_ascii(),
                        self.database
                    );
                }
            }
            _ => {
                let lacks = || format!("it has run {}, which the pool lacks", name.escape_ascii());
                self.gathered.writes.push(Write::new(words).with_context(lacks)?);
            }
        }
        Ok((!self.is_in_transaction).then(|| std::mem::take(&mut self.gathered)))
    }
}
