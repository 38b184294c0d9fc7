//! What a gateway remembers of its clients and their commands, for INFO, CLIENT LIST, SLOWLOG and HOTKEYS.
//!
//! An ordinary command takes no lock here, and touches no memory that another thread writes.

mod clients;
mod hot_list;
mod key_count;
mod slow_log;

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use fabric::{Host, Time};
use smallvec::SmallVec;

pub use self::clients::{Client, Clients, Registration};
use self::hot_list::HotList;
use self::key_count::KeyCount;
pub use self::slow_log::{SlowCommand, SlowLog};
use crate::resp::reply::Reply;

/// Longer keys are remembered by their start.
const KEY_BYTES_SHOWN: usize = 96;
/// So many commands can be told apart. The last place is for those that are unknown or malformed.
const COMMAND_PLACES: usize = 256;
/// One command in so many, on average, is looked at for the list of hot keys.
const SAMPLE_ONE_IN: u64 = 32;

pub type KeyName = SmallVec<[u8; KEY_BYTES_SHOWN]>;

/// All that is remembered of a command. Values are left out: they may be large, or secret.
#[derive(Clone)]
pub struct Label {
    /// Its place in the table of commands.
    pub command: u8,
    pub first_key: Option<KeyName>,
}

impl Label {
    pub const INVALID: Label = Label { command: u8::MAX, first_key: None };

    pub fn new(command: u8, first_key: Option<&[u8]>) -> Label {
        Label {
            command,
            first_key: first_key.map(|key| KeyName::from_slice(&key[..key.len().min(KEY_BYTES_SHOWN)])),
        }
    }
}

/// How one command has fared.
#[derive(Clone, Copy, Default)]
pub struct Usage<Number = u64> {
    pub calls: Number,
    pub microseconds: Number,
    pub errors: Number,
    pub nils: Number,
}

/// One thread's, by command. Only that thread writes to it.
type Tally = [Usage<AtomicU64>; COMMAND_PLACES];

#[derive(Default)]
pub struct Activity {
    pub clients: Clients,
    pub slow_log: SlowLog,
    pub key_count: KeyCount,
    hot_list: Mutex<HotList>,
    tallies: Mutex<Vec<Arc<Tally>>>,
    rate: Mutex<Rate>,
}

#[derive(Default)]
struct Rate {
    measured_at: Time,
    calls_then: u64,
    per_second: u64,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

impl Activity {
    pub fn recorder(&self) -> Recorder {
        let tally = Arc::new(std::array::from_fn(|_| Usage::default()));
        lock(&self.tallies).push(tally.clone());
        Recorder { tally, until_sample: Cell::new(0) }
    }

    /// Summed over the threads, by the command's place.
    pub fn usage(&self) -> Vec<Usage> {
        let tallies = lock(&self.tallies);
        let of_command = |place: usize| {
            let sum = |field: fn(&Usage<AtomicU64>) -> &AtomicU64| {
                tallies.iter().map(|tally| field(&tally[place]).load(Relaxed)).sum()
            };
            Usage {
                calls: sum(|usage| &usage.calls),
                microseconds: sum(|usage| &usage.microseconds),
                errors: sum(|usage| &usage.errors),
                nils: sum(|usage| &usage.nils),
            }
        };
        (0..COMMAND_PLACES).map(of_command).collect()
    }

    /// One thread calls this a few times a second.
    pub fn tick(&self, now: Time) {
        lock(&self.hot_list).age(now);
        let mut rate = lock(&self.rate);
        let elapsed = now.saturating_sub(rate.measured_at);
        if elapsed >= Duration::from_secs(1) {
            let calls: u64 = self.usage().iter().map(|usage| usage.calls).sum();
            let per_second = ((calls - rate.calls_then) as f64 / elapsed.as_secs_f64()) as u64;
            *rate = Rate { measured_at: now, calls_then: calls, per_second };
        }
    }

    pub fn commands_per_second(&self) -> u64 {
        lock(&self.rate).per_second
    }

    /// The keys that recent commands have named most, the hottest first, each with about how many those were.
    pub fn hottest_keys(&self) -> Vec<(KeyName, u64)> {
        lock(&self.hot_list)
            .hottest()
            .into_iter()
            .map(|(key, samples)| (key, samples * SAMPLE_ONE_IN))
            .collect()
    }
}

/// A command that has its reply.
pub struct Finished<'a> {
    pub label: &'a Label,
    pub reply: &'a Reply,
    pub client: &'a Client,
    pub took: Duration,
    pub now: Time,
}

/// One thread's way into the [`Activity`].
pub struct Recorder {
    tally: Arc<Tally>,
    until_sample: Cell<u64>,
}

impl Recorder {
    #[inline]
    pub fn record(&self, activity: &Activity, host: &dyn Host, finished: Finished) {
        let Finished { label, reply, client, took, now } = finished;
        // With a single writer, this needs no atomic addition.
        let add = |number: &AtomicU64, more: u64| number.store(number.load(Relaxed) + more, Relaxed);
        let usage = &self.tally[usize::from(label.command)];
        let microseconds = took.as_micros() as u64;
        add(&usage.calls, 1);
        add(&usage.microseconds, microseconds);
        match reply {
            Reply::Error(_) | Reply::Refused(..) => add(&usage.errors, 1),
            Reply::Nil => add(&usage.nils, 1),
            _ => {}
        }
        client.note(label.command, now);
        if activity.slow_log.is_slow(microseconds) {
            activity.slow_log.add(label, microseconds, client, host.unix_ms());
        }
        let Some(key) = &label.first_key else { return };
        if self.until_sample.get() == 0 {
            // At a fixed distance, the samples could keep missing one key of a repeating pattern.
            self.until_sample.set(1 + host.random() % (2 * SAMPLE_ONE_IN - 1));
            lock(&activity.hot_list).add(key);
        }
        self.until_sample.update(|count| count - 1);
    }
}
