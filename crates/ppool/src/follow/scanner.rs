//! Follows a source that forbids `PSYNC`, by `SCAN`, `DUMP` and its [events](super::events).
//!
//! It copies all keys, and then each that an event names. It remembers a hash of what it has copied. After a broken link, and at
//! the end, it **compares**: it dumps every key again, and copies those that differ. So no answer rests on the events.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufWriter};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use client::Database;
use rdb::{Dialect, Value};

use super::events::Events;
use super::follower::DUMPED_BYTES_PER_SECOND;
use super::mirror::{DEADLINE_NOISE_MS, Mirror};
use super::names::{OTHER_DATABASES, place_of};
use super::primary::Primary;
use super::repair::{leave_out, value_in};
use super::source::{Connection, Dump, Source, is_lasting};
use super::steps::STEP_KEYS;
use crate::role::Role;

const LOOK_EVERY: Duration = Duration::from_millis(20);
const REPORT_EVERY: Duration = Duration::from_secs(5);

/// What the pool has of a key.
struct Copy {
    hash: u64,
    expires_at_ms: Option<u64>,
    /// The earliest deadline of its fields.
    lapses_at_ms: Option<u64>,
    /// The last walk during which the source had it.
    walk: u64,
}

pub struct Scanner<'a> {
    pub primary: Primary,
    connection: Option<Connection>,
    pub events: Events,
    mirror: Mirror<'a>,
    hasher: RandomState,
    copies: HashMap<Bytes, Copy>,
    /// A large key that keeps changing is not dumped again before this time.
    rests: HashMap<Bytes, Instant>,
    walks: u64,
    /// The link whose events have told of all changes since the last whole walk.
    covered: Option<Instant>,
    has_loaded: bool,
    is_caught_up: bool,
    pub is_stopping: bool,
    reported_at: Instant,
}

impl<'a> Scanner<'a> {
    pub fn start(source: Source, mirror: Mirror<'a>) -> Scanner<'a> {
        Scanner {
            primary: Primary::of(source.clone()),
            connection: None,
            events: Events::start(source),
            mirror,
            hasher: RandomState::new(),
            copies: HashMap::new(),
            rests: HashMap::new(),
            walks: 0,
            covered: None,
            has_loaded: false,
            is_caught_up: false,
            is_stopping: false,
            reported_at: Instant::now(),
        }
    }

    /// Does the next piece of work. Returns whether it has caught up just now, which it does once after each new link.
    pub fn advance(&mut self) -> Result<bool> {
        self.mirror.tenure.go_on()?;
        self.events.heard().failure.take().map_or(Ok(()), Err)?;
        self.primary.watch_slots()?;
        let link = self.events.heard().linked_at;
        if link.is_some() && link != self.covered {
            let is_whole = if self.has_loaded { self.compare()?.is_some() } else { self.load()? };
            (self.covered, self.is_caught_up) = (link.filter(|_| is_whole), false);
        }
        if !self.is_linked() {
            std::thread::sleep(LOOK_EVERY);
            return Ok(false);
        }
        let (now, waiting) = (Instant::now(), self.events.heard().keys.len());
        self.rests.retain(|_, until| *until > now && !self.is_stopping);
        let keys = Vec::from_iter(
            self.events.heard().keys.extract_if(|key| !self.rests.contains_key(key)).take(STEP_KEYS),
        );
        let count = keys.len();
        let Some(dumps) = self.ask(|connection| connection.dump_each(&keys))? else {
            self.events.heard().keys.extend(keys);
            std::thread::sleep(LOOK_EVERY);
            return Ok(false);
        };
        for Dump { key, payload, .. } in &dumps {
            let rest = Duration::from_secs_f64(
                payload.as_ref().map_or(0, Bytes::len) as f64 / DUMPED_BYTES_PER_SECOND,
            );
            self.rests.extend((rest > LOOK_EVERY).then(|| (key.clone(), now + rest)));
        }
        self.copy(dumps)?;
        self.report(|| tracing::info!(stale_keys = waiting, "following"));
        if count == 0 {
            std::thread::sleep(LOOK_EVERY);
        }
        Ok(count < STEP_KEYS && !std::mem::replace(&mut self.is_caught_up, true))
    }

    /// Whether events are coming, and none has been lost since the last walk.
    pub fn is_linked(&self) -> bool {
        self.covered.is_some() && self.covered == self.events.heard().linked_at
    }

    pub fn keys(&self) -> usize {
        self.copies.len()
    }

    /// Makes a snapshot of its own, and loads that as any other. Returns false if the source has failed meanwhile.
    fn load(&mut self) -> Result<bool> {
        let file = tempfile::tempfile().ok().context("cannot make a file for its keys; set TMPDIR")?;
        let mut writer = rdb::Writer::new(BufWriter::new(&file), Dialect::Redis)?;
        self.copies.clear();
        let is_whole = self.walk("scanning", |scanner, dumps| {
            for dump in dumps {
                // A scan may give a key twice, and whatever has changed it since has an event.
                let Some((value, copy)) =
                    scanner.read(&dump)?.filter(|_| !scanner.copies.contains_key(&dump.key))
                else {
                    continue;
                };
                match value {
                    Value::Foreign(kind) | Value::TooLarge(kind) => {
                        leave_out(&dump.key, kind, scanner.leaves_out())?
                    }
                    value => {
                        let (database, name) = place_of(&dump.key);
                        writer.select(database.number().into());
                        writer
                            .add(name, dump.expires_at_ms, &value)
                            .context("cannot keep its keys in TMPDIR")?
                    }
                }
                scanner.copies.insert(dump.key, copy);
            }
            Ok(())
        })?;
        writer.finish()?;
        if is_whole {
            self.mirror.load(None, file)?;
            self.has_loaded = true;
        }
        Ok(is_whole)
    }

    /// Makes the pool equal to what one walk sees. Returns how many keys a client had changed, unless the source has failed.
    pub fn compare(&mut self) -> Result<Option<usize>> {
        // The walk takes the place of these events.
        let (mut changed, told) = (0, std::mem::take(&mut self.events.heard().keys));
        if !self.walk("comparing", |scanner, dumps| scanner.copy(dumps).map(|count| changed += count))? {
            self.events.heard().keys.extend(told);
            return Ok(None);
        }
        let unseen = Vec::from_iter(
            self.copies.iter().filter(|(_, it)| it.walk != self.walks).map(|(key, _)| key.clone()),
        );
        for keys in unseen.chunks(STEP_KEYS) {
            changed += self.copy(
                keys.iter()
                    .map(|key| Dump { key: key.clone(), payload: None, expires_at_ms: None })
                    .collect(),
            )?;
        }
        Ok(Some(changed))
    }

    /// Hands `take` all keys that one primary has throughout. Returns false if that has failed, or is the primary no more.
    fn walk(&mut self, name: &str, mut take: impl FnMut(&mut Self, Vec<Dump>) -> Result<()>) -> Result<bool> {
        (self.connection, self.walks) = (None, self.walks + 1);
        let Some(mut databases) = self.databases()? else { return Ok(false) };
        let (mut cursor, mut count) = (Bytes::from("0"), 0);
        while let Some(&database) = databases.last() {
            self.mirror.tenure.go_on()?;
            let page = |connection: &mut Connection| {
                let (next, keys) = connection.scan_in(database, &cursor)?;
                Ok((next, connection.dump_each(&keys)?))
            };
            let Some((next, dumps)) = self.ask(page)? else { return Ok(false) };
            count += dumps.len();
            take(self, dumps)?;
            self.report(|| tracing::info!("{name}: {count} keys"));
            databases.pop_if(|_| next == "0");
            cursor = next;
        }
        Ok(self.databases()?.is_some())
    }

    /// Those to walk, if the server that it asks is still the primary. It fails if that has what the pool would lack.
    fn databases(&mut self) -> Result<Option<Vec<Database>>> {
        let (asked_at_ms, shard) = (self.mirror.unix_ms()?, self.mirror.shard.clone());
        let Some(state) = self.ask(|it| it.state_as(shard.as_deref()))? else { return Ok(None) };
        state.check_clock(asked_at_ms)?;
        // A service may leave the databases out of its INFO.
        let mut databases = vec![Database::FIRST];
        for &number in state.databases.iter().filter(|&&number| number != 0) {
            let database = Database::new(number);
            ensure!(
                database.is_some() || self.leaves_out(),
                "it has keys in database {number}, and {OTHER_DATABASES}"
            );
            databases.extend(database);
        }
        Ok(state.primary.is_none().then_some(databases))
    }

    /// Stores those that differ from their copies. Returns how many of them time alone cannot have changed.
    fn copy(&mut self, dumps: Vec<Dump>) -> Result<usize> {
        let (mut differing, mut changed) = (Vec::new(), 0);
        let due_by_ms = self.mirror.due_by_ms(&self.primary)?;
        for dump in dumps {
            let (old, new) = (self.copies.remove(&dump.key), self.read(&dump)?.map(|(_, copy)| copy));
            let gist = |copy: &Option<Copy>| copy.as_ref().map(|it| (it.hash, it.expires_at_ms));
            let is_different = gist(&old) != gist(&new);
            changed +=
                usize::from(is_different && !old.is_some_and(|old| old.may_become(new.as_ref(), due_by_ms)));
            self.copies.extend(new.map(|copy| (dump.key.clone(), copy)));
            differing.extend(is_different.then_some(dump));
        }
        self.mirror.store(differing).map(|()| changed)
    }

    fn read(&self, dump: &Dump) -> Result<Option<(Value, Copy)>> {
        let Some(payload) = dump.payload.as_ref().filter(|_| Role::of(&dump.key) != Role::Mark) else {
            return Ok(None);
        };
        let (value, hasher) = (value_in(&dump.key, payload)?, &self.hasher);
        // A table gives its elements in another order once it has been resized.
        let hash = match &value {
            Value::Set(members) => members.iter().map(|it| hasher.hash_one(it)).fold(1, u64::wrapping_add),
            Value::Hash(pairs) => pairs.iter().map(|it| hasher.hash_one(it)).fold(2, u64::wrapping_add),
            Value::ExpiringHash(fields) => {
                fields.iter().map(|it| hasher.hash_one(it)).fold(3, u64::wrapping_add)
            }
            _ => hasher.hash_one(payload),
        };
        let lapses_at_ms = match &value {
            Value::ExpiringHash(fields) => fields.iter().filter_map(|&(_, deadline_ms)| deadline_ms).min(),
            _ => None,
        };
        Ok(Some((value, Copy { hash, expires_at_ms: dump.expires_at_ms, lapses_at_ms, walk: self.walks })))
    }

    /// `None` while the primary is out of reach. The next question then has another connection.
    fn ask<T>(&mut self, question: impl FnOnce(&mut Connection) -> io::Result<T>) -> Result<Option<T>> {
        let connection = self.connection.take().map_or_else(|| self.primary.connect(), |it| Ok(Some(it)))?;
        let Some(mut connection) = connection else { return Ok(None) };
        match question(&mut connection) {
            Ok(answer) => {
                self.connection = Some(connection);
                Ok(Some(answer))
            }
            Err(error) if is_lasting(&error) => Err(error.into()),
            Err(error) => {
                tracing::warn!("cannot ask the source, trying again: {error}");
                Ok(None)
            }
        }
    }

    fn leaves_out(&self) -> bool {
        self.mirror.tenure.args.leave_out_unfit
    }

    fn report(&mut self, say: impl FnOnce()) {
        if self.reported_at.elapsed() > REPORT_EVERY {
            say();
            self.reported_at = Instant::now();
        }
    }
}

impl Copy {
    /// Whether it can, with no client's write.
    fn may_become(&self, new: Option<&Copy>, due_by_ms: u64) -> bool {
        let is_due = |deadline_ms: Option<u64>| deadline_ms.is_some_and(|ms| ms <= due_by_ms);
        let is_near = |(old, new): (u64, u64)| old.abs_diff(new) < DEADLINE_NOISE_MS;
        is_due(self.lapses_at_ms)
            || new.map_or(is_due(self.expires_at_ms), |new| {
                new.hash == self.hash && self.expires_at_ms.zip(new.expires_at_ms).is_some_and(is_near)
            })
    }
}
