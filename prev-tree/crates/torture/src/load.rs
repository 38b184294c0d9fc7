//! Which keys there are, and what callers ask of them.

use std::cell::Cell;

use bytes::Bytes;
use history::{Change, Condition, Key, Outcome, Reply, Request, Value};
use rand::prelude::*;

use crate::record::now_ns;

pub const COLD_KEYS: u64 = 2000;
pub const LARGE_BYTES: usize = 4000;
/// All servers reach for a new seat whenever the clock shows a multiple of this.
pub const SEAT_EVERY_MS: u64 = 250;
/// Keys that see every kind of call are busy only this long, so that porcupine can judge their histories.
const GENERATION_MS: u64 = 100;
/// After so many generations the same keys are used again, or a long run would outgrow its boxes.
/// Seats and accounts are always new.
const GENERATIONS: u64 = 600;
/// Under [`Load::Holds`], so many seats are on sale for this long, and no deadline is further away.
const SEATS_AT_ONCE: u64 = 64;
pub const HOLD_MS_MAX: u64 = 40;
/// So many accounts add up to zero.
pub const ACCOUNTS: u64 = 4;
const TOKEN_LARGE: u64 = 1 << 63;
const TOKEN_ANY_SIZE: u64 = 1 << 62;

/// A key's number is `family 8 | tag 48 | member of the tag 8`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    Cold,
    Hot,
    Counter,
    Mixed,
    Expiring,
    Tagged,
    Seat,
    /// Written by the one gateway connection whose number is the tag's upper part, to test its order.
    Ladder,
    /// The members of a tag are the fields of one hash, which only gateways can read.
    Field,
    /// Each member has a tag of its own, so they meet in transactions.
    Spread,
    /// The same, but only transfers change them. So the members add up to zero.
    Account,
}

impl Family {
    pub fn key(self, tag: u64) -> Key {
        (self as u64) << 56 | tag << 8
    }

    pub fn has(self, key: Key) -> bool {
        key >> 56 == self as u64
    }
}

/// The keys' names in the pool, which start with this so that runs keep apart.
#[derive(Clone, clap::Args)]
pub struct Names {
    /// Keys must start out absent: choose a prefix that this pool has not seen, the same for all workers
    #[arg(long, default_value = "torture")]
    pub prefix: String,
}

impl Names {
    pub fn of(&self, key: Key) -> Bytes {
        let tag = format!("{}:{:x}", self.prefix, key >> 8);
        match key {
            _ if Family::Tagged.has(key) => format!("{{{tag}}}{}", key & 0xff).into(),
            _ if Family::Spread.has(key) || Family::Account.has(key) => {
                format!("{tag}:{}", key & 0xff).into()
            }
            _ if Family::Field.has(key) => format!("{tag}#{}", key & 0xff).into(),
            _ => tag.into(),
        }
    }
}

/// Mostly the sizes that the pool is built for, and now and then one that is stored in parts.
pub fn bytes_of(key: Key, value: Value) -> Bytes {
    let size_bytes = match value {
        Value::Token(token) if token & TOKEN_LARGE != 0 => LARGE_BYTES,
        // From 57 bytes to 73 KiB, and 12 KiB on average.
        Value::Token(token) if token & TOKEN_ANY_SIZE != 0 => ((73 - token % 17) << (token % 11)) as usize,
        Value::Token(token) if token % 997 == 0 => 70_000,
        Value::Token(token) => (64 << (token % 7)) - (token % 47) as usize,
        Value::Number(_) | Value::Garbage => 0,
    };
    value.encode(key, size_bytes).into()
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Load {
    /// Every kind of call, on cold, hot, expiring and tagged keys
    Everything,
    /// Gets and puts of the cold keys
    Cold,
    /// Gets of the cold keys
    Read,
    /// 4 KB puts of the cold keys
    Fill,
    /// Put-if-absent of one seat after another, in step with all other callers
    Seats,
    /// Put-if-absent of seats that come and go, half with a deadline that is only milliseconds away
    Holds,
    /// Puts of one key
    HotPut,
    /// Gets of that key
    HotGet,
    /// Increments of one key
    HotCount,
    /// Puts, increments, transactions and scripts on a few keys at a time, and through gateways on a hash too
    Contended,
    /// Gets of the cold keys, and puts of any size up to 73 KiB
    Resize,
    /// Transfers between a few accounts at a time, and snapshots of them
    Bank,
}

/// Values that no other worker writes, rising in the order they are made.
pub struct Tokens(Cell<u64>);

impl Tokens {
    pub fn new(worker: u32) -> Tokens {
        Tokens(Cell::new(u64::from(worker) << 40))
    }

    fn next(&self, flags: u64) -> Value {
        Value::Token(self.0.replace(self.0.get() + 1) | flags)
    }

    pub fn put(&self, key: Key) -> Request {
        Request::Put { key, value: self.next(0), expires_at_ms: None }
    }

    fn put_any_size(&self, key: Key) -> Request {
        Request::Put { key, value: self.next(TOKEN_ANY_SIZE), expires_at_ms: None }
    }

    pub fn put_large(&self, key: Key) -> Request {
        Request::Put { key, value: self.next(TOKEN_LARGE), expires_at_ms: None }
    }
}

/// One sequence of calls.
pub struct Caller<'a> {
    pub random: StdRng,
    tokens: &'a Tokens,
    /// Redis's commands have no versions or bounds.
    through_gateway: bool,
    /// The key and version of the last read, which the next call may build on.
    seen: Option<(Key, u64)>,
}

impl Caller<'_> {
    pub fn new(random: StdRng, tokens: &Tokens, through_gateway: bool) -> Caller<'_> {
        Caller { random, tokens, through_gateway, seen: None }
    }

    pub fn observe(&mut self, request: &Request, outcome: &Outcome) {
        if let (Request::Get { key }, Outcome::Done(Reply::Got(Some(item)))) = (request, outcome) {
            self.seen = item.version.map(|version| (*key, version));
        }
    }

    pub fn next(&mut self, load: Load) -> Request {
        let cold = Family::Cold.key(self.random.random_range(0..COLD_KEYS));
        match load {
            Load::Everything => self.anything(cold),
            Load::Cold => self.get_or_put(cold),
            Load::Read => Request::Get { key: cold },
            Load::Fill => self.tokens.put_large(cold),
            Load::Seats => self.put_if(Family::Seat.key(now_ms() / SEAT_EVERY_MS), Condition::Absent),
            Load::Holds => self.hold(),
            Load::HotPut => self.tokens.put(Family::Hot.key(0)),
            Load::HotGet => Request::Get { key: Family::Hot.key(0) },
            Load::HotCount => count(Family::Counter.key(0)),
            Load::Contended => self.contend(),
            Load::Bank => self.bank(),
            Load::Resize if self.random.random() => Request::Get { key: cold },
            Load::Resize => self.tokens.put_any_size(cold),
        }
    }

    /// All but the hash are keys that [`Load::Everything`] uses too.
    fn contend(&mut self) -> Request {
        let few = self.random.random_range(0..2);
        let age = if self.random.random_bool(0.1) { self.random.random_range(0..50) } else { 0 };
        let passing = first_tag_of(age);
        let field = Family::Field.key(passing) + self.random.random_range(0..3);
        match self.random.random_range(0..if self.through_gateway { 14 } else { 8 }) {
            0..3 => self.get_or_put(Family::Hot.key(few)),
            3..5 => count(Family::Counter.key(few)),
            5 => Request::Update { changes: vec![(Family::Counter.key(few), Change::Add(1))] },
            6 => self.update(Family::Tagged.key(passing)),
            7 => self.any_call(Family::Mixed.key(passing)),
            8..11 => self.get_or_put(field),
            11 => Request::Delete { key: field, condition: Condition::Present },
            12 => count(field),
            _ => self.update(Family::Field.key(passing)),
        }
    }

    fn anything(&mut self, cold: Key) -> Request {
        if let Some((key, version)) = self.seen.take()
            && !Family::Counter.has(key)
            && !Family::Account.has(key)
            && self.random.random_bool(0.3)
        {
            let condition = Condition::At(version);
            let deletes = !Family::Cold.has(key) && !Family::Hot.has(key) && self.random.random_bool(0.3);
            return if deletes { Request::Delete { key, condition } } else { self.put_if(key, condition) };
        }
        let few = self.random.random_range(0..2);
        // One call in ten goes back to keys that have been at rest through the latest faults.
        let age = if self.random.random_bool(0.1) { self.random.random_range(0..50) } else { 0 };
        let tag = self.random.random_range(0..4);
        let passing = first_tag_of(age) + tag;
        match self.random.random_range(0..100) {
            0..38 => self.get_or_put(cold),
            38..41 => self.bank(),
            41..43 => self.update(Family::Spread.key(passing)),
            43..45 => self.any_call(Family::Spread.key(passing) + few),
            45..65 => self.get_or_put(Family::Hot.key(few)),
            65..72 => count(Family::Counter.key(few)),
            72..75 => Request::Get { key: Family::Counter.key(few) },
            75..83 => self.any_call(Family::Mixed.key(passing)),
            83..89 => self.any_call(Family::Expiring.key(passing)),
            89..92 => self.any_call(Family::Tagged.key(passing) + few),
            92..98 => self.update(Family::Tagged.key(passing)),
            // Nothing frees a seat, so a race for one that had been used before would have no winner.
            _ => self.put_if(Family::Seat.key(generation(age) * 4 + tag), Condition::Absent),
        }
    }

    fn bank(&mut self) -> Request {
        let age = if self.random.random_bool(0.1) { self.random.random_range(0..50) } else { 0 };
        let first = Family::Account.key(generation(age) * 4 + self.random.random_range(0..4));
        let from = self.random.random_range(0..ACCOUNTS);
        let to = (from + self.random.random_range(1..ACCOUNTS)) % ACCOUNTS;
        let amount = self.random.random_range(1..1000);
        let changes = match self.random.random_range(0..4) {
            0 => return Request::Get { key: first + from },
            1 => (first..first + ACCOUNTS).map(|key| (key, Change::Keep)).collect(),
            _ => vec![(first + from, Change::Add(-amount)), (first + to, Change::Add(amount))],
        };
        Request::Update { changes }
    }

    fn hold(&mut self) -> Request {
        let seat = now_ms() / HOLD_MS_MAX * SEATS_AT_ONCE + self.random.random_range(0..SEATS_AT_ONCE);
        let soon_ms = now_ms() + self.random.random_range(0..HOLD_MS_MAX);
        Request::PutIf {
            key: Family::Seat.key(seat),
            value: self.tokens.next(0),
            expires_at_ms: self.random.random::<bool>().then_some(soon_ms),
            condition: Condition::Absent,
        }
    }

    pub fn get_or_put(&mut self, key: Key) -> Request {
        if self.random.random() { Request::Get { key } } else { self.tokens.put(key) }
    }

    fn put_if(&mut self, key: Key, condition: Condition) -> Request {
        Request::PutIf { key, value: self.tokens.next(0), expires_at_ms: self.expiry(key), condition }
    }

    fn expiry(&mut self, key: Key) -> Option<u64> {
        Family::Expiring.has(key).then(|| now_ms() + self.random.random_range(0..40))
    }

    fn any_call(&mut self, key: Key) -> Request {
        match self.random.random_range(0..12) {
            0 => Request::Put { key, value: self.tokens.next(0), expires_at_ms: self.expiry(key) },
            1 => self.put_if(key, Condition::Absent),
            2 => self.put_if(key, Condition::Present),
            3 | 4 => Request::Delete { key, condition: Condition::Present },
            5 if self.through_gateway => count(key),
            5 | 6 if !self.through_gateway => {
                Request::Increment { key, by: if self.random.random() { 1 } else { -1 }, min: 0, max: 1 }
            }
            7 if Family::Expiring.has(key) => Request::Expire { key, expires_at_ms: self.expiry(key) },
            _ => Request::Get { key },
        }
    }

    fn update(&mut self, first: Key) -> Request {
        let snapshot = self.random.random_bool(0.4);
        let change = |key| match self.random.random_range(0..6) {
            _ if snapshot => (key, Change::Keep),
            0 => (key, Change::Keep),
            1 => (key, Change::Delete),
            2 => (key, Change::Add(1)),
            _ => (key, Change::Put { value: self.tokens.next(0), expires_at_ms: None }),
        };
        Request::Update { changes: (first..first + 3).map(change).collect() }
    }
}

/// The first of the four tags that were busy `age` generations ago.
fn first_tag_of(age: u64) -> u64 {
    generation(age) % GENERATIONS * 4
}

fn generation(age: u64) -> u64 {
    now_ms() / GENERATION_MS - age
}

fn count(key: Key) -> Request {
    Request::Increment { key, by: 1, min: i64::MIN, max: i64::MAX }
}

pub fn now_ms() -> u64 {
    now_ns() / 1_000_000
}
