//! What the source is told of how far the pool is. It takes this process for a replica, which could never take its place.
//!
//! - FAILOVER chooses any replica that has all, so the source is told one byte less. WAIT still ends, for it sends more.
//! - WAIT must not end before the real replicas have the write, so the source is told no more than the slowest of those has.
//! - SHUTDOWN waits for all replicas, so a source that is at that is told the truth.

use std::io::{self, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::{Duration, Instant};

use super::source::Source;
use super::wire::put_command;

const LOOK_EVERY: Duration = Duration::from_millis(10);
const REPEAT_EVERY: Duration = Duration::from_millis(100);
const ASK_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Acknowledger {
    /// The pool has all writes before it.
    pub offset: AtomicU64,
    /// Those that are on their way or being loaded. Until then, offsets in the pool are those of another history.
    pub snapshots_due: AtomicU64,
    pub source_offset: AtomicU64,
    ceiling: AtomicU64,
    is_shutting_down: AtomicBool,
}

impl Acknowledger {
    pub fn start(source: Source) -> Arc<Acknowledger> {
        let acknowledger = Arc::<Acknowledger>::default();
        let own = acknowledger.clone();
        thread::spawn(move || {
            loop {
                _ = own.watch(&source);
                thread::sleep(ASK_EVERY);
            }
        });
        acknowledger
    }

    fn watch(&self, source: &Source) -> io::Result<()> {
        let mut connection = source.connect()?;
        loop {
            let state = connection.state().inspect_err(|_| self.note(0, false))?;
            self.source_offset.store(state.position.offset, SeqCst);
            self.note(state.slowest_replica.unwrap_or(u64::MAX), state.is_shutting_down);
            thread::sleep(ASK_EVERY);
        }
    }

    fn note(&self, ceiling: u64, is_shutting_down: bool) {
        self.ceiling.store(ceiling, SeqCst);
        self.is_shutting_down.store(is_shutting_down, SeqCst);
    }

    fn offset_to_tell(&self) -> u64 {
        match self.snapshots_due.load(SeqCst) {
            1.. => 0,
            _ if self.is_shutting_down.load(SeqCst) => self.offset.load(SeqCst),
            _ => self.offset.load(SeqCst).saturating_sub(1).min(self.ceiling.load(SeqCst)),
        }
    }

    /// Ends with its connection.
    pub fn keep_telling(&self, mut stream: TcpStream) -> io::Result<()> {
        let mut last: Option<(u64, Instant)> = None;
        loop {
            let offset = self.offset_to_tell();
            if last.is_none_or(|(said, at)| said != offset || at.elapsed() > REPEAT_EVERY) {
                let mut command = Vec::new();
                put_command(&mut command, &[b"REPLCONF", b"ACK", offset.to_string().as_bytes()]);
                stream.write_all(&command)?;
                last = Some((offset, Instant::now()));
            }
            thread::sleep(LOOK_EVERY);
        }
    }
}
