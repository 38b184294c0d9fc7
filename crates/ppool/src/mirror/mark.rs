//! The **mark**: a key on the target that says who writes to it, and how far that has come.
//!
//! Every transaction watches it, finds it as it was left, and changes it. So one whose answer was lost is never applied twice,
//! and a mirror whose mark has been replaced or removed writes nothing more.

use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::evictions::{ADVICE, Evictions};
use super::spool::{Batch, Command, commands_in};
use super::{RETRY_AFTER, STOP_PATIENCE};
use crate::follow::wire::{Reply, Wire, nonsense, put_command};
use crate::follow::{Connection, Source, is_lasting, refusal};
use crate::role::{MIRROR_DATABASE as DATABASE, MIRROR_MARK as NAME};
use crate::stop::Stop;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub pool: u64,
    /// It is random, and new for each transaction.
    pub step: u64,
    /// The keys are the pool's at this time. `None` while they are of no one time.
    pub instant: Option<String>,
    /// The parts of a difference that are stored, and not yet applied.
    pub parts: Range<u64>,
    /// How many commands of the first of those have been applied.
    #[serde(default)]
    pub commands_done: usize,
    /// The time of that difference, once all its parts have been stored.
    pub next_instant: Option<String>,
    /// The target's, just before this was written, or when the full copy began. With any since, it has no instant.
    pub evictions: Option<Evictions>,
    /// The keys that the pool could not give at the later instant. The target has an older value of each, or none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<String>,
}

impl Mark {
    pub fn names_an_instant(&self) -> bool {
        self.instant.is_some() || self.next_instant.is_some()
    }

    pub fn without_instants(self) -> Mark {
        Mark { instant: None, next_instant: None, ..self }
    }
}

/// A way to the target that outlasts its connections.
pub struct Session<'a> {
    server: Source,
    connection: Option<Connection>,
    stop: &'a Stop,
    /// Whether it waits for a target that is full or out of reach.
    pub is_patient: bool,
    /// How many of a pool's it has.
    pub databases: u64,
    /// The mark's.
    pub database: u64,
    /// As it was last read or written.
    pub mark: Option<Mark>,
    /// A pool evicts nothing, but has lower limits.
    pub is_pool: bool,
}

enum Outcome {
    Done,
    /// Somebody else has changed the mark.
    Overtaken,
    /// The transaction has run, but for a command with this error.
    Torn(String),
    TooLarge(String),
    /// It has not run, for the target may have evicted keys.
    Evicted,
}

/// A transaction has passed one of the target's limits, and has changed nothing. Those count what it holds already too, so a
/// transaction's own size does not tell.
#[derive(Debug)]
pub struct TooLarge(String);

impl std::fmt::Display for TooLarge {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(&self.0)
    }
}

impl<'a> Session<'a> {
    /// Returns the target's `INFO` too. One that is out of reach now is taken for a wrong address.
    pub fn open(server: Source, stop: &'a Stop) -> Result<(Session<'a>, String)> {
        let open = || {
            let mut connection = server.connect()?;
            let Reply::Bulk(info) = connection.call(&[b"INFO"])? else { return Err(nonsense()) };
            let mut databases = 1;
            while databases <= DATABASE && connection.takes(&[b"SELECT", databases.to_string().as_bytes()])? {
                databases += 1;
            }
            Ok((String::from_utf8_lossy(&info).into_owned(), databases))
        };
        let (info, databases) = open().with_context(|| format!("cannot use {}", server.address))?;
        let database = if databases > DATABASE { DATABASE } else { 0 };
        let is_pool = info.contains("ppool_version:");
        let mut session = Session {
            server,
            connection: None,
            stop,
            is_patient: true,
            databases,
            database,
            mark: None,
            is_pool,
        };
        ensure!(
            !info.contains("cluster_enabled:1"),
            "{session} is a node of a cluster; name a lone server, or a gateway without --cluster"
        );
        session.read_mark()?;
        Ok((session, info))
    }

    pub fn read_mark(&mut self) -> Result<()> {
        self.mark = self.patiently(mark_on)?;
        Ok(())
    }

    /// The mark as it is true now, with the target's present count of evictions.
    pub fn true_mark(&mut self) -> Result<Mark> {
        let mark = self.mark.clone().unwrap_or_default();
        if self.is_pool {
            return Ok(mark);
        }
        let now = self.patiently(Evictions::ask)?;
        let mark = if now.are_none_since(mark.evictions.as_ref()) { mark } else { mark.without_instants() };
        Ok(Mark { evictions: Some(now), ..mark })
    }

    /// The instant that the target has. A server evicts for a transaction only after it, so none is told of without this.
    pub fn confirmed_instant(&mut self) -> Result<Option<String>> {
        let is_named = self.mark.as_ref().is_some_and(|mark| mark.instant.is_some());
        match self.true_mark()?.instant {
            None if is_named => Err(self.disown_instant()),
            instant => Ok(instant),
        }
    }

    /// For a target that may have evicted keys.
    fn disown_instant(&mut self) -> anyhow::Error {
        let error = anyhow!(
            "{self} has evicted keys, or may have before a restart or a RESETSTAT, so it is of no one instant; {ADVICE}, and start a mirror again"
        );
        tracing::warn!("taking the instant back: {error}");
        self.strike_instants();
        error
    }

    /// If that cannot be written, whoever comes next goes by the mark's evictions.
    pub fn strike_instants(&mut self) {
        _ = self.try_commit(&Batch::default(), self.mark.clone().map(Mark::without_instants));
    }

    /// Runs `work`, which may be repeated, until the target has answered. It begins in the mark's database, and must end there.
    pub fn patiently<T>(&mut self, mut work: impl FnMut(&mut Connection) -> io::Result<T>) -> Result<T> {
        let (mut said, mut stopped_at) = (String::new(), None);
        loop {
            let connection = self.connection.take().map_or_else(|| self.connect(), Ok);
            let error = match connection.and_then(|mut it| work(&mut it).map(|output| (it, output))) {
                Ok((connection, output)) => {
                    self.connection = Some(connection);
                    return Ok(output);
                }
                Err(error) => error,
            };
            let gives_up =
                self.stop.is_asked() && stopped_at.get_or_insert_with(Instant::now).elapsed() > STOP_PATIENCE;
            if is_lasting(&error) || gives_up || !self.is_patient {
                return Err(error).with_context(|| format!("cannot write to {self}"));
            } else if std::mem::replace(&mut said, error.to_string()) != said {
                tracing::warn!("cannot write to {self}, trying again: {error}");
            }
            std::thread::sleep(RETRY_AFTER);
        }
    }

    fn connect(&self) -> io::Result<Connection> {
        let mut connection = self.server.connect()?;
        connection.takes(&[b"CLIENT", b"PATIENT", b"ON"])?;
        select(&mut connection, self.database).map(|()| connection)
    }

    /// Runs the commands once, in one transaction that leaves `next` as the mark. Returns false, and runs none, if somebody else
    /// has changed the mark.
    pub fn try_commit(&mut self, batch: &Batch, next: Option<Mark>) -> Result<bool> {
        let mut next = next.map(|mark| Mark { step: rand::random(), ..mark });
        if let Some(mark) = next.as_mut().filter(|mark| mark.names_an_instant() && !self.is_pool) {
            // If there has been one, the transaction's own look finds it too.
            let now = self.patiently(Evictions::ask)?;
            if now.are_none_since(mark.evictions.as_ref()) {
                mark.evictions = Some(now);
            }
        }
        let (request, count) = self.transaction(batch, next.as_ref())?;
        let last = self.mark.clone();
        let claim = next.as_ref().filter(|mark| mark.names_an_instant() && !self.is_pool);
        let execute = |connection: &mut Connection| {
            if let Some(mark) = claim
                && !Evictions::ask(connection)?.are_none_since(mark.evictions.as_ref())
            {
                return connection.call(&[b"UNWATCH"]).map(|_| Outcome::Evicted);
            }
            execute(connection, &request, count, batch.can_be_split)
        };
        let attempt = |connection: &mut Connection| {
            connection.call(&[b"WATCH", NAME.as_bytes()])?;
            match mark_on(connection)? {
                found if found == last => execute(connection),
                found => connection
                    .call(&[b"UNWATCH"])
                    .map(|_| if found == next { Outcome::Done } else { Outcome::Overtaken }),
            }
        };
        match self.patiently(attempt)? {
            Outcome::Done => self.mark = next,
            Outcome::Overtaken => return Ok(false),
            Outcome::Evicted => return Err(self.disown_instant()),
            Outcome::TooLarge(error) => bail!(TooLarge(format!("cannot write to {self}: {error}"))),
            Outcome::Torn(error) => {
                self.mark = next.clone();
                let mixed = next.map(Mark::without_instants);
                // Whatever stops this, the caller must not send its commands again.
                self.try_commit(&Batch::default(), mixed).map_err(|error| anyhow!("{error:#}"))?;
                bail!("{self} has refused one command of a difference, so it is of no one instant: {error}");
            }
        }
        Ok(true)
    }

    pub fn commit(&mut self, batch: &Batch, next: Option<Mark>) -> Result<()> {
        ensure!(
            self.try_commit(batch, next)?,
            "{self} has been promoted, taken by another mirror, emptied or put back, so this one has stopped"
        );
        Ok(())
    }

    /// Its bytes, and how many commands come before `EXEC`.
    fn transaction(&self, batch: &Batch, mark: Option<&Mark>) -> Result<(Vec<u8>, usize)> {
        let words = match mark {
            Some(mark) => vec!["SET".into(), NAME.into(), serde_json::to_vec(mark)?.into()],
            None => vec!["DEL".into(), NAME.into()],
        };
        let (mut request, mut count, mut selected) = (Vec::new(), 1, self.database);
        put_command(&mut request, &[b"MULTI"]);
        for command in commands_in(&batch.bytes[..]).chain([Ok(Command { database: self.database, words })]) {
            let Command { database, words } = command?;
            // A transaction would go on past a SELECT that fails.
            ensure!(
                database < self.databases,
                "the pool has keys in database {database}, which {self} lacks"
            );
            if std::mem::replace(&mut selected, database) != database {
                put_command(&mut request, &[b"SELECT", database.to_string().as_bytes()]);
                count += 1;
            }
            put_command(&mut request, &Vec::from_iter(words.iter().map(|word| &word[..])));
            count += 1;
        }
        put_command(&mut request, &[b"EXEC"]);
        Ok((request, count))
    }
}

impl std::fmt::Display for Session<'_> {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(&self.server.address)
    }
}

pub fn select(connection: &mut Connection, database: u64) -> io::Result<()> {
    connection.call(&[b"SELECT", database.to_string().as_bytes()]).map(drop)
}

pub fn get(connection: &mut Connection, name: &str) -> io::Result<Option<Bytes>> {
    Ok(if let Reply::Bulk(value) = connection.call(&[b"GET", name.as_bytes()])? { Some(value) } else { None })
}

fn mark_on(connection: &mut Connection) -> io::Result<Option<Mark>> {
    let unknown =
        |_| io::Error::new(ErrorKind::InvalidData, format!("its key {NAME} is not from this ppool's mirror"));
    get(connection, NAME)?.map(|text| serde_json::from_slice(&text).map_err(unknown)).transpose()
}

/// Adds to an error which command of a request it is about. The first is MULTI.
fn about(request: &[u8], place: usize, error: &str) -> String {
    let mut wire = Wire::new(request);
    let words = (0..=place).map(|_| wire.command()).last().and_then(Result::ok).unwrap_or_default();
    let count = if words.first().is_some_and(|name| name == "XGROUP") { 3 } else { 2 };
    format!("{error} (for {})", words[..count.min(words.len())].join(&b' ').escape_ascii())
}

fn execute(
    connection: &mut Connection,
    request: &[u8],
    count: usize,
    can_be_split: bool,
) -> io::Result<Outcome> {
    connection.stream().write_all(request)?;
    let mut refused = None;
    for place in 0..count {
        match connection.0.reply()? {
            Reply::Error(text) if place == 0 => return Err(refusal(&text)),
            Reply::Error(text) => _ = refused.get_or_insert((place, text)),
            _ => {}
        }
    }
    let (error, text) = match (connection.0.reply()?, refused) {
        (Reply::Array(count), _) => return read_results(connection, request, count),
        (_, Some((place, text))) if is_lasting(&refusal(&text)) => {
            (refusal(&about(request, place, &text)), text)
        }
        (Reply::Error(text), None) if text.starts_with("ERR ") => return Ok(Outcome::TooLarge(text)),
        (_, Some((_, text))) | (Reply::Error(text), None) => (refusal(&text), text),
        _ => return Err(io::Error::other("its mark was touched")),
    };
    // A server counts the commands that it has queued against its memory.
    if can_be_split && error.kind() == ErrorKind::OutOfMemory {
        Ok(Outcome::TooLarge(text))
    } else {
        Err(error)
    }
}

fn read_results(connection: &mut Connection, request: &[u8], count: u64) -> io::Result<Outcome> {
    let mut outcome = Outcome::Done;
    for place in 1..=count as usize {
        let mut left = 1;
        while left > 0 {
            left -= 1;
            match connection.0.reply()? {
                Reply::Array(more) => left += more,
                Reply::Error(text) if matches!(outcome, Outcome::Done) => {
                    outcome = Outcome::Torn(about(request, place, &text))
                }
                _ => {}
            }
        }
    }
    Ok(outcome)
}
