//! The link on which the source treats this process as a replica. One thread reads it, and connects again when it breaks.

use std::convert::Infallible;
use std::fs::File;
use std::io::{self, BufReader, Seek};
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;

use super::acknowledge::Acknowledger;
use super::mark::ENDED;
use super::source::{Bookmark, Connection, Position, Source, is_lasting};
use super::units::{Gathered, Gatherer, Unit};
use super::wire::{Reply, nonsense, number};

/// The bytes of commands that may wait here. Further ones wait at the source, which may lose patience.
const WAITING_BYTES_MAX: u64 = 256 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(10);
const RETRY_AFTER: Duration = Duration::from_millis(250);

pub enum Event {
    /// The source's keys at a position, in place of all that has come before.
    Snapshot(Bookmark, File),
    /// The link is back with nothing lost, and the history has this name.
    Resumed(String),
    Unit(Unit),
    /// All keys are deleted, as part of the next unit.
    Flush,
    /// Nothing more will come.
    Failure(anyhow::Error),
}

#[derive(Default)]
struct Gauges {
    waiting_bytes: AtomicU64,
    is_downloading: AtomicBool,
}

pub struct Feed {
    events: Receiver<Event>,
    next: Option<Event>,
    gauges: Arc<Gauges>,
    acknowledger: Arc<Acknowledger>,
}

impl Feed {
    /// If it begins `from` a bookmark, it takes no snapshot, then or later.
    pub fn start(source: Source, leaves_out: bool, from: Option<Bookmark>) -> Feed {
        let ((sender, events), gauges) = (mpsc::channel(), Arc::<Gauges>::default());
        let acknowledger = Acknowledger::start(source.clone());
        let link = Link {
            source,
            questions: None,
            events: sender,
            gauges: gauges.clone(),
            acknowledger: acknowledger.clone(),
            takes_snapshots: from.is_none(),
            received: from,
            leaves_out,
        };
        thread::spawn(move || link.keep());
        Feed { events, next: None, gauges, acknowledger }
    }

    /// The end of the source's writes, as it was last seen.
    pub fn source_offset(&self) -> u64 {
        self.acknowledger.source_offset.load(SeqCst)
    }

    pub fn is_downloading(&self) -> bool {
        self.gauges.is_downloading.load(Relaxed)
    }

    pub fn next(&mut self, patience: Duration) -> Option<Event> {
        self.next.take().or_else(|| self.events.recv_timeout(patience).ok())
    }

    /// The next event, if it has come and is a unit.
    pub fn next_unit(&mut self) -> Option<Unit> {
        match self.next.take().or_else(|| self.events.try_recv().ok()) {
            Some(Event::Unit(unit)) => return Some(unit),
            other => self.next = other,
        }
        None
    }

    /// Makes room for further units.
    pub fn release(&self, bytes: u64) {
        self.gauges.waiting_bytes.fetch_sub(bytes, Relaxed);
    }

    /// The pool has all writes before this offset.
    pub fn acknowledge(&self, offset: u64) {
        self.acknowledger.offset.store(offset, SeqCst);
    }

    pub fn note_loaded(&self) {
        self.acknowledge(0);
        self.acknowledger.snapshots_due.fetch_sub(1, SeqCst);
    }
}

struct Link {
    source: Source,
    /// The link itself takes none.
    questions: Option<Connection>,
    events: Sender<Event>,
    gauges: Arc<Gauges>,
    acknowledger: Arc<Acknowledger>,
    /// The end of the last unit or snapshot.
    received: Option<Bookmark>,
    takes_snapshots: bool,
    leaves_out: bool,
}

impl Link {
    fn keep(mut self) {
        let mut said = String::new();
        let failure = loop {
            let Err(error) = self.source.connect().map_err(Into::into).and_then(|mut connection| {
                let outcome = self.read(&mut connection, &mut said);
                _ = connection.stream().shutdown(Shutdown::Both);
                outcome
            });
            self.gauges.is_downloading.store(false, Relaxed);
            if error.downcast_ref().is_none_or(is_lasting) {
                break error;
            } else if std::mem::replace(&mut said, error.to_string()) != said {
                tracing::warn!("no link to the source, trying again: {error}");
            }
            thread::sleep(RETRY_AFTER);
        };
        self.send(Event::Failure(failure));
    }

    fn send(&self, event: Event) {
        // Nobody listens once the process is ending.
        _ = self.events.send(event);
    }

    fn read(&mut self, connection: &mut Connection, said: &mut String) -> Result<Infallible> {
        let mut gatherer = Gatherer::new(self.attach(connection)?, self.leaves_out);
        said.clear();
        let (stream, acknowledger) = (connection.stream().try_clone()?, self.acknowledger.clone());
        thread::spawn(move || acknowledger.keep_telling(stream));
        let wire = &mut connection.0;
        wire.read_bytes = 0;
        loop {
            let Some(Gathered { flushes, replaces_all, writes }) =
                gatherer.add(wire.command()?, |command| self.keys_of(command))?
            else {
                continue;
            };
            if replaces_all {
                ensure!(self.takes_snapshots, ENDED);
                self.received = None;
                bail!(io::Error::other("it has swapped database 0 for another"));
            }
            let (bytes, database) = (std::mem::take(&mut wire.read_bytes), gatherer.database);
            let received = self.received.as_mut().expect("it has attached");
            (received.position.offset, received.database) = (received.position.offset + bytes, database);
            self.gauges.waiting_bytes.fetch_add(bytes, Relaxed);
            if flushes {
                self.send(Event::Flush);
            }
            self.send(Event::Unit(Unit { writes, bytes, database, came_at: Instant::now() }));
            while self.gauges.waiting_bytes.load(Relaxed) > WAITING_BYTES_MAX {
                thread::sleep(LOOK_EVERY);
            }
        }
    }

    /// The keys of a command that the pool lacks.
    fn keys_of(&mut self, command: &[Bytes]) -> Result<Vec<Bytes>> {
        let mut connection = self.questions.take().map_or_else(|| self.source.connect(), Ok)?;
        let lacks = || {
            format!(
                "it has run {}, which the pool lacks, and names no keys for that",
                command[0].escape_ascii()
            )
        };
        let keys = connection.keys_of(command).map_err(|error| match is_lasting(&error) {
            true => anyhow::Error::from(error).context(lacks()),
            false => error.into(),
        })?;
        ensure!(!keys.is_empty(), lacks());
        self.questions = Some(connection);
        Ok(keys)
    }

    /// Asks for the writes after the last one, and takes a snapshot if the source has them no more. Returns the database
    /// that is selected.
    fn attach(&mut self, connection: &mut Connection) -> Result<u64> {
        connection.state()?;
        connection.takes(&[b"REPLCONF", b"capa", b"eof", b"capa", b"psync2"])?;
        // Otherwise Valkey writes an old format, and gives up at a value that does not fit it.
        connection.takes(&[b"REPLCONF", b"version", b"9.2.0"])?;
        let (history, next) = match self.received.as_ref().map(|it| &it.position) {
            Some(Position { history, offset }) => (history.clone(), (offset + 1).to_string()),
            None => ("?".into(), "-1".into()),
        };
        // A source may be slow to begin a snapshot, and answers only then.
        self.gauges.is_downloading.store(true, Relaxed);
        let Reply::Line(answer) = connection.call(&[b"PSYNC", history.as_bytes(), next.as_bytes()])? else {
            return Err(nonsense().into());
        };
        let (bookmark, event) = match (&Vec::from_iter(answer.split(' '))[..], self.received.clone()) {
            (&["CONTINUE", history], Some(mut bookmark)) => {
                bookmark.position.history = history.into();
                (bookmark, Event::Resumed(history.into()))
            }
            (&["FULLRESYNC", history, offset], _) => {
                ensure!(self.takes_snapshots, ENDED);
                let position = Position { history: history.into(), offset: number(offset)? };
                let (file, database) = download(connection)?;
                self.acknowledger.snapshots_due.fetch_add(1, SeqCst);
                let bookmark = Bookmark { position, database };
                (bookmark.clone(), Event::Snapshot(bookmark, file))
            }
            _ => return Err(nonsense().into()),
        };
        self.send(event);
        self.gauges.is_downloading.store(false, Relaxed);
        Ok(self.received.insert(bookmark).database)
    }
}

/// Returns a snapshot, and the database of the writes that follow it.
fn download(connection: &mut Connection) -> Result<(File, u64)> {
    tracing::info!("receiving a snapshot");
    let mut file = tempfile::tempfile().ok().context("cannot make a file for its snapshot; set TMPDIR")?;
    connection.0.copy_snapshot(&mut file)?;
    file.rewind()?;
    let mut reader = rdb::Reader::new(BufReader::new(&file), 0)?;
    reader.next_key()?;
    let database = reader.database_of_writes;
    Ok((file, database))
}
