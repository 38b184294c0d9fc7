//! A source's keyspace events, for a follower that may not be its replica. They are only hints: some writes have none, and a broken
//! link loses them.

use std::collections::HashSet;
use std::convert::Infallible;
use std::io::{self, Write};
use std::net::Shutdown;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use client::Database;

use super::primary::Primary;
use super::source::{Connection, Source, is_lasting};
use super::wire::{Reply, nonsense, number, put_command};

/// A source may have been told to send either kind.
const BY_KEY: &str = "__keyspace@";
const BY_EVENT: &str = "__keyevent@";
const PING_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Heard {
    /// The keys that have changed since they were last taken from here.
    pub keys: HashSet<Bytes>,
    /// When the link was made, while it is up.
    pub linked_at: Option<Instant>,
    /// When it last told of a client's write.
    pub written_at: Option<Instant>,
    /// Once this has risen by two, all events from before have come.
    pub pongs: u64,
    pub failure: Option<anyhow::Error>,
}

#[derive(Clone, Default)]
pub struct Events(Arc<Mutex<Heard>>);

impl Events {
    pub fn start(source: Source) -> Events {
        let (events, mut primary) = (Events::default(), Primary::of(source));
        let own = events.clone();
        thread::spawn(move || {
            let failure = loop {
                if let Err(error) = own.keep_link(&mut primary) {
                    break error;
                }
                thread::sleep(RETRY_AFTER);
            };
            own.heard().failure = Some(failure);
        });
        events
    }

    pub fn heard(&self) -> MutexGuard<'_, Heard> {
        self.0.lock().expect("a panic aborts")
    }

    /// Ends well if another link is worth trying.
    fn keep_link(&self, primary: &mut Primary) -> Result<()> {
        let Some(mut connection) = primary.connect()? else { return Ok(()) };
        let Err(error) = self.listen(&mut connection);
        self.heard().linked_at = None;
        _ = connection.stream().shutdown(Shutdown::Both);
        if is_lasting(&error) {
            return Err(error).context("cannot subscribe to its keyspace events");
        }
        tracing::warn!("no events from the source, trying again: {error}");
        Ok(())
    }

    fn listen(&self, connection: &mut Connection) -> io::Result<Infallible> {
        let mut request = Vec::new();
        put_command(
            &mut request,
            &[b"PSUBSCRIBE", format!("{BY_KEY}*").as_bytes(), format!("{BY_EVENT}*").as_bytes()],
        );
        connection.stream().write_all(&request)?;
        let mut stream = connection.stream().try_clone()?;
        thread::spawn(move || {
            while stream.write_all(b"*1\r\n$4\r\nPING\r\n").is_ok() {
                thread::sleep(PING_EVERY);
            }
        });
        // The hash whose fields have just expired. If they were its last, a `del` follows at once.
        let mut lapsed = None;
        loop {
            let Reply::Array(count) = connection.reply()? else { return Err(nonsense()) };
            let words = (0..count).map(|_| connection.reply()).collect::<io::Result<Vec<_>>>()?;
            let mut heard = self.heard();
            match &words[..] {
                [_, _, Reply::Bulk(channel), Reply::Bulk(message)] => {
                    let Some((key, event)) = event_in(channel, message) else { continue };
                    match event {
                        b"hexpired" => lapsed = Some(key.clone()),
                        b"del" if lapsed.as_ref() == Some(&key) => {}
                        b"expired" => lapsed = None,
                        _ => (lapsed, heard.written_at) = (None, Some(Instant::now())),
                    }
                    heard.keys.insert(key);
                }
                [_, _] => {
                    lapsed = None;
                    heard.pongs += 1;
                    heard.linked_at.get_or_insert_with(Instant::now);
                }
                _ => {}
            }
        }
    }
}

/// Its key and its name, unless it is of a database that a pool lacks.
fn event_in<'a>(channel: &'a [u8], message: &'a [u8]) -> Option<(Bytes, &'a [u8])> {
    let rest = channel.get(BY_KEY.len()..)?;
    let (digits, rest) = rest.split_at(rest.iter().position(|&byte| byte == b'_')?);
    let (database, rest) = (Database::new(number(digits).ok()?)?, rest.strip_prefix(b"__:")?);
    let (name, event) =
        if channel.starts_with(BY_KEY.as_bytes()) { (rest, message) } else { (message, rest) };
    Some((database.key(name), event))
}
