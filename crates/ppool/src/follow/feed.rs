//! The link on which the source treats this process as a replica. One thread reads it, and connects again when it breaks.
//! Another tells the source how far the pool is.

use std::convert::Infallible;
use std::fs::File;
use std::io::{self, BufReader, Seek, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::source::{Connection, Position, Source, is_lasting};
use super::units::{Gathered, Gatherer, Unit};
use super::wire::{Reply, nonsense, number, put_command};

/// The bytes of commands that may wait here. Further ones wait at the source, which may lose patience.
const WAITING_BYTES_MAX: u64 = 256 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(10);
const RETRY_AFTER: Duration = Duration::from_millis(250);
const ACKNOWLEDGE_EVERY: Duration = Duration::from_millis(100);

pub enum Event {
    /// The source's keys at a position, in place of all that has come before.
    Snapshot(Position, File),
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
    acknowledged: AtomicU64,
    /// Those that are on their way or being loaded. Until then, offsets in the pool are those of another history.
    snapshots_due: AtomicU64,
}

pub struct Feed {
    events: Receiver<Event>,
    next: Option<Event>,
    gauges: Arc<Gauges>,
}

impl Feed {
    pub fn start(source: Source, leaves_out: bool) -> Feed {
        let ((sender, events), gauges) = (mpsc::channel(), Arc::<Gauges>::default());
        let link = Link {
            source,
            events: sender,
            gauges: gauges.clone(),
            received: None,
            database: 0,
            leaves_out,
            has_met_source: false,
        };
        thread::spawn(move || link.keep());
        Feed { events, next: None, gauges }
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

    /// The pool has all writes before this offset. WAIT at the source goes by that.
    pub fn acknowledge(&self, offset: u64) {
        self.gauges.acknowledged.store(offset, SeqCst);
    }

    pub fn note_loaded(&self) {
        self.acknowledge(0);
        self.gauges.snapshots_due.fetch_sub(1, SeqCst);
    }
}

struct Link {
    source: Source,
    events: Sender<Event>,
    gauges: Arc<Gauges>,
    /// The end of the last unit or snapshot.
    received: Option<Position>,
    /// The one that is selected there.
    database: u64,
    leaves_out: bool,
    /// Until then, a source that is out of reach is taken for a wrong address.
    has_met_source: bool,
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
            let passes = error.downcast_ref::<io::Error>().is_some_and(|error| {
                !is_lasting(error) && (self.has_met_source || error.kind() == io::ErrorKind::ResourceBusy)
            });
            if !passes {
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
        let mut offset = self.attach(connection)?;
        said.clear();
        let (stream, gauges) = (connection.stream().try_clone()?, self.gauges.clone());
        thread::spawn(move || acknowledge(stream, &gauges));
        let (wire, mut gatherer) = (&mut connection.0, Gatherer::new(self.database, self.leaves_out));
        wire.read_bytes = 0;
        loop {
            let Some(Gathered { flushes, writes }) = gatherer.add(wire.command()?)? else { continue };
            let bytes = std::mem::take(&mut wire.read_bytes);
            offset += bytes;
            self.received.iter_mut().for_each(|position| position.offset = offset);
            self.database = gatherer.database;
            self.gauges.waiting_bytes.fetch_add(bytes, Relaxed);
            if flushes {
                self.send(Event::Flush);
            }
            self.send(Event::Unit(Unit { writes, bytes, came_at: Instant::now() }));
            while self.gauges.waiting_bytes.load(Relaxed) > WAITING_BYTES_MAX {
                thread::sleep(LOOK_EVERY);
            }
        }
    }

    /// Asks for the writes after the last one, and takes a snapshot if the source has them no more. Returns their offset.
    fn attach(&mut self, connection: &mut Connection) -> Result<u64> {
        connection.call(&[b"PING"])?;
        connection.takes(&[b"REPLCONF", b"capa", b"eof", b"capa", b"psync2"])?;
        // Otherwise Valkey writes an old format, and gives up at a value that does not fit it.
        connection.takes(&[b"REPLCONF", b"version", b"9.2.0"])?;
        let (history, next) = match &self.received {
            Some(Position { history, offset }) => (history.clone(), (offset + 1).to_string()),
            None => ("?".into(), "-1".into()),
        };
        let Reply::Line(answer) = connection.call(&[b"PSYNC", history.as_bytes(), next.as_bytes()])? else {
            return Err(nonsense().into());
        };
        self.has_met_source = true;
        let (position, event) = match (&Vec::from_iter(answer.split(' '))[..], &self.received) {
            (&["CONTINUE", history], &Some(Position { offset, .. })) => {
                (Position { history: history.into(), offset }, Event::Resumed(history.into()))
            }
            (&["FULLRESYNC", history, offset], _) => {
                let position = Position { history: history.into(), offset: number(offset)? };
                (position.clone(), Event::Snapshot(position, self.download(connection)?))
            }
            _ => return Err(nonsense().into()),
        };
        self.send(event);
        Ok(self.received.insert(position).offset)
    }

    fn download(&mut self, connection: &mut Connection) -> Result<File> {
        tracing::info!("receiving a snapshot");
        let mut file =
            tempfile::tempfile().ok().context("cannot make a file for its snapshot; set TMPDIR")?;
        connection.0.copy_snapshot(&mut file)?;
        file.rewind()?;
        let mut reader = rdb::Reader::new(BufReader::new(&file), u64::MAX)?;
        reader.next_key()?;
        self.database = reader.database_of_writes;
        self.gauges.snapshots_due.fetch_add(1, SeqCst);
        Ok(file)
    }
}

/// Ends with its connection.
fn acknowledge(mut stream: TcpStream, gauges: &Gauges) -> io::Result<()> {
    let mut last: Option<(u64, Instant)> = None;
    loop {
        let offset = if gauges.snapshots_due.load(SeqCst) > 0 { 0 } else { gauges.acknowledged.load(SeqCst) };
        if last.is_none_or(|(said, at)| said != offset || at.elapsed() > ACKNOWLEDGE_EVERY) {
            let mut command = Vec::new();
            put_command(&mut command, &[b"REPLCONF", b"ACK", offset.to_string().as_bytes()]);
            stream.write_all(&command)?;
            last = Some((offset, Instant::now()));
        }
        thread::sleep(LOOK_EVERY);
    }
}
