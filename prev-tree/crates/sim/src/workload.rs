//! What the servers are asked to do, and the record of what they answered.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use client::Server;
use client::internal::Recency;
use futures::future::Either;
use history::{Change, Condition, History, Key, Outcome, Reply, Request, Value};
use layout::{Lift, Version, outlying_rank};
use protocol::Rank;

use crate::audit::Auditor;
use crate::machine::{Clock, Dice, Process, World};
use crate::values;

/// A write of unknown outcome may take effect at any later time, and unless it is a plain put, each doubles
/// the checker's search. So a key that has this many, open calls included, gets only gets and plain puts.
const UNSETTLED_MAX: usize = 8;
/// Any read may be abandoned, and a write while its key has fewer than two unsettled. Each such span of the
/// run allows one more, up to six, so that not all are spent at the start.
const ABANDON_ANOTHER_EVERY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Get,
    Put,
    PutIf,
    Delete,
    DeleteIf,
    Increment,
    Expire,
    Update,
    Snapshot,
    /// Moves an amount between two keys.
    Transfer,
    /// A snapshot of all keys of a group.
    Audit,
}

/// The calls of one run.
#[derive(Clone, Debug)]
pub struct Mix {
    pub operations: Vec<(Operation, usize)>,
    pub keys: usize,
    /// So many keys in a row share a tag.
    pub keys_per_tag: usize,
    /// So many tags in a row make a **group**, whose keys meet in updates. More than one take transactions.
    pub tags_per_group: usize,
    /// Calls that go to the first keys, whatever the others' share.
    pub hot_one_in: usize,
    pub value_bytes_max: usize,
    pub expiring_one_in: usize,
    /// Calls that their caller drops before they end.
    pub abandoned_one_in: usize,
    /// The longest that a caller rests between two calls.
    pub rest: Duration,
    /// Values that are one of two numbers, and so are written again and again.
    pub repeat_one_in: usize,
    /// Values that have the same checksum as the key's other such values.
    pub twin_one_in: usize,
    /// The least time for which a key with a deadline lives.
    pub lifetime_min: Duration,
}

impl Mix {
    fn keys_per_group(&self) -> usize {
        self.keys_per_tag * self.tags_per_group
    }

    pub fn group_of(&self, key: Key) -> impl Iterator<Item = Key> + Clone + use<> {
        (key - key % self.keys_per_group() as u64..self.keys as u64).take(self.keys_per_group())
    }

    /// A snapshot of the group of `key`.
    pub fn audit(&self, key: Key) -> Request {
        Request::Update { changes: self.group_of(key).map(|key| (key, Change::Keep)).collect() }
    }
}

pub struct Workload {
    world: Rc<World>,
    auditor: Rc<Auditor>,
    pub mix: Mix,
    pub history: RefCell<History>,
    pub abandoned: Cell<u64>,
    /// Tags overflow in this run.
    has_large_tags: bool,
    pub outlying_answers: Cell<u64>,
    /// While this is set, no random call begins.
    pub held_back: Cell<bool>,
    /// The last version that anybody saw of each key.
    versions: Vec<Cell<u64>>,
    unsettled: Vec<Cell<usize>>,
    tokens: Cell<u64>,
    /// Every write so far has been a transfer, so the keys of each group add up to zero.
    is_balanced: Cell<bool>,
    began: Duration,
    timeout: Duration,
}

/// A compute server, and the process that it runs in.
#[derive(Clone)]
pub struct Caller {
    pub id: u32,
    pub server: Server,
    pub process: Rc<Process>,
}

impl Workload {
    pub fn new(auditor: Rc<Auditor>, mix: Mix, config: &client::Config) -> Workload {
        let (versions, unsettled) = (vec![Cell::new(0); mix.keys], vec![Cell::new(0); mix.keys]);
        let ((history, abandoned, tokens), began) = (Default::default(), auditor.world.now());
        Workload {
            world: auditor.world.clone(),
            auditor,
            mix,
            history,
            abandoned,
            has_large_tags: config.tag_keys_max < client::TAG_KEYS_MAX,
            outlying_answers: Cell::default(),
            held_back: Cell::default(),
            versions,
            unsettled,
            tokens,
            is_balanced: Cell::new(true),
            began,
            timeout: config.timeout,
        }
    }

    pub fn name(&self, key: Key) -> Bytes {
        match self.mix.keys_per_tag as u64 {
            1 => format!("key{key}").into(),
            per_tag => format!("{{tag{}}}{key}", key / per_tag).into(),
        }
    }

    /// The names under which a key may be stored.
    pub fn stored_names(&self, key: Bytes) -> impl Iterator<Item = Bytes> + use<> {
        let outlying = self.has_large_tags.then(|| self.auditor.plan.geometry.outlying_name(&key));
        [key].into_iter().chain(outlying)
    }

    /// What is stored for a version that `server` has shown, and under which name.
    fn stored(&self, server: &Server, key: Bytes, version: u64) -> (Bytes, u64) {
        match server.last_lift_of(&key).filter(|lift| self.auditor.seq_of(&key, version) >= lift.0) {
            Some(lift) => {
                self.outlying_answers.update(|count| count + 1);
                (self.auditor.plan.geometry.outlying_name(&key), version - lift.raise(Version(0)).0)
            }
            None => (key, version),
        }
    }

    /// Whether every call that has a deadline to keep has ended.
    pub fn is_idle(&self) -> bool {
        self.history
            .borrow()
            .calls
            .iter()
            .all(|call| call.returned_ns.is_some() || call.deadline_ns.is_none())
    }

    pub fn fresh_value(&self) -> Value {
        self.tokens.update(|tokens| tokens + 1);
        Value::Token(self.tokens.get())
    }

    fn draw_value(&self, dice: &Dice) -> Value {
        if dice.one_in(self.mix.repeat_one_in) {
            Value::Number(dice.pick(&[7, 8]))
        } else {
            self.fresh_value()
        }
    }

    fn dice_of(&self, what: &str, caller: &Caller) -> Rc<Dice> {
        self.world.dice_of(&format!("{what} of {}", caller.process.name))
    }

    /// The keys of a group are judged together, so they share a count.
    fn unsettled_writes(&self, request: &Request) -> Option<&Cell<usize>> {
        let key = request.keys().next().filter(|_| !request.is_read())?;
        self.unsettled.get(key as usize / self.mix.keys_per_group())
    }

    fn unsettled(&self, request: &Request) -> Option<&Cell<usize>> {
        self.unsettled_writes(request)
            .filter(|_| !matches!(request, Request::Put { value: Value::Token(_), .. }))
    }

    fn may_abandon(&self, request: &Request) -> bool {
        let spans = (self.world.now() - self.began).div_duration_f32(ABANDON_ANOTHER_EVERY) as usize;
        self.unsettled_writes(request).is_none_or(|count| count.get() < 2 + spans.min(4))
    }

    fn draw(&self, dice: &Dice) -> Request {
        loop {
            let request = self.draw_any(dice);
            if self.unsettled(&request).is_none_or(|count| count.get() < UNSETTLED_MAX) {
                return request;
            }
        }
    }

    fn draw_any(&self, dice: &Dice) -> Request {
        let mix = &self.mix;
        let key = dice.below(if dice.one_in(mix.hot_one_in) { mix.keys.min(2) } else { mix.keys }) as Key;
        let soon_ms = || Clock::TRUE.unix_ms(self.world.now() + mix.lifetime_min) + dice.below(100) as u64;
        let expiry = || dice.one_in(mix.expiring_one_in).then(soon_ms);
        let at_version = Condition::At(self.versions[key as usize].get());
        let tagged = mix.group_of(key).filter(|&other| other == key || !dice.one_in(3));
        match dice.weighted(&mix.operations).unwrap_or(Operation::Get) {
            Operation::Get => Request::Get { key },
            Operation::Put => Request::Put { key, value: self.draw_value(dice), expires_at_ms: expiry() },
            Operation::PutIf => {
                let condition = dice.pick(&[Condition::Absent, Condition::Present, at_version, at_version]);
                Request::PutIf { key, value: self.draw_value(dice), expires_at_ms: expiry(), condition }
            }
            Operation::Delete => Request::Delete { key, condition: Condition::Present },
            Operation::DeleteIf => Request::Delete { key, condition: at_version },
            Operation::Increment => {
                // Most increments go to the last key, which other writes mostly miss.
                let key = if dice.one_in(4) { key } else { mix.keys as Key - 1 };
                Request::Increment {
                    key,
                    by: dice.pick(&[1, 1, 100]),
                    min: 0,
                    max: dice.pick(&[500, 1 << 40, 1 << 40]),
                }
            }
            Operation::Expire => Request::Expire { key, expires_at_ms: (!dice.one_in(3)).then(soon_ms) },
            Operation::Snapshot => {
                Request::Update { changes: tagged.map(|key| (key, Change::Keep)).collect() }
            }
            Operation::Audit => mix.audit(key),
            Operation::Transfer => {
                let others: Vec<Key> = mix.group_of(key).filter(|&other| other != key).collect();
                if others.is_empty() {
                    return mix.audit(key);
                }
                let amount = dice.within(1..=1000) as i64;
                Request::Update {
                    changes: vec![(key, Change::Add(-amount)), (dice.pick(&others), Change::Add(amount))],
                }
            }
            Operation::Update => {
                let put = || Change::Put { value: self.draw_value(dice), expires_at_ms: expiry() };
                let change = || dice.pick(&[Change::Keep, Change::Delete, Change::Add(1), put(), put()]);
                Request::Update { changes: tagged.map(|key| (key, change())).collect() }
            }
        }
    }

    /// Calls at random until `stop`.
    pub async fn keep_calling(&self, caller: &Caller, stop: impl Fn() -> bool) {
        let dice = &self.dice_of("calls", caller);
        while !stop() {
            if self.held_back.get() {
                self.world.sleep(Duration::from_millis(10)).await;
                continue;
            }
            let request = self.draw(dice);
            let abandons = self.may_abandon(&request) && dice.one_in(self.mix.abandoned_one_in);
            // Where keys expire, even plain puts of unknown outcome widen the search.
            let put =
                self.unsettled_writes(&request).filter(|_| abandons && self.unsettled(&request).is_none());
            put.inspect(|count| count.update(|count| count + 1));
            let call = self.call(caller, request);
            if abandons {
                let first = self.history.borrow().calls.len();
                let patience = self.world.sleep(dice.any_scale(Duration::from_millis(10)));
                futures::future::select(Box::pin(call), Box::pin(patience)).await;
                let call = &mut self.history.borrow_mut().calls[first];
                call.deadline_ns = None;
                self.abandoned.update(|count| count + u64::from(call.returned_ns.is_none()));
                put.filter(|_| call.returned_ns.is_some()).inspect(|count| count.update(|count| count - 1));
            } else if !matches!(call.await, Outcome::Done(_)) {
                self.world.sleep(dice.up_to(self.timeout / 8)).await;
            }
            self.world.sleep(dice.any_scale(self.mix.rest)).await;
        }
    }

    /// Asks for watermarks until `stop`. What one covers must be as durable as what a call has returned.
    pub async fn keep_glancing(&self, caller: &Caller, stop: impl Fn() -> bool) {
        let dice = self.dice_of("glances", caller);
        while !stop() {
            let name = self.name(dice.below(self.mix.keys) as Key);
            let recency = dice.pick(&[Recency::Cheapest, Recency::Latest]);
            let lift = caller.server.last_lift_of(&name).unwrap_or(Lift(0));
            let glance = Box::pin(caller.server.known_committed(&name, recency));
            let patience = Box::pin(self.world.sleep(self.timeout));
            if let Either::Left((Some(watermark), _)) = futures::future::select(glance, patience).await
                && !stop()
            {
                let (name, seq, lift) =
                    match watermark.rank.seq.checked_sub(outlying_rank(Rank::default()).seq) {
                        Some(seq) => (self.auditor.plan.geometry.outlying_name(&name), seq, lift),
                        None => (name, watermark.rank.seq, Lift(0)),
                    };
                self.auditor.require_durable_at(&name, seq);
                if let Some(last) = watermark.version {
                    self.auditor.require_durable(&name, last.0 - lift.raise(Version(0)).0);
                }
            }
            self.world.sleep(Duration::from_millis(1) + dice.up_to(Duration::from_millis(20))).await;
        }
    }

    /// Makes one call, and records it.
    pub async fn call(&self, caller: &Caller, request: Request) -> Outcome {
        let (world, clock, name) = (&self.world, caller.process.clock, &caller.process.name);
        let deadline = clock.reaches(clock.reading(world.now()) + self.timeout);
        let (called_ns, deadline_ns) = (stamp_ns(world.now()), stamp_ns(deadline));
        let index = self.history.borrow_mut().begin(caller.id, request.clone(), called_ns, Some(deadline_ns));
        world.note(format_args!("{name} calls #{index} {request:?}"));
        let unsettled = self.unsettled(&request).inspect(|count| count.update(|count| count + 1));
        self.is_balanced.update(|is_balanced| is_balanced && keeps_balance(&request));
        let dice = self.dice_of("values", caller);
        let encode = |key, value| self.encode(&dice, key, value);
        let outcome =
            caller::call_with(&caller.server, &request, |key| self.name(key), encode, values::decode).await;
        self.note_versions(&caller.server, &request, &outcome);
        self.check_balance(&request, &outcome);
        world.note(format_args!("{name} ends #{index} {outcome:?}"));
        world.absorb(index as u64);
        if let Some(count) = unsettled.filter(|_| outcome != Outcome::Unknown) {
            count.update(|count| count - 1);
        }
        self.history.borrow_mut().end(index, outcome.clone(), stamp_ns(world.now()));
        outcome
    }

    /// A get of which the history sees only the value.
    pub async fn get_without_version(&self, caller: &Caller, key: Key) -> Outcome {
        let request = Request::Get { key };
        let called_ns = stamp_ns(self.world.now());
        let index = self.history.borrow_mut().begin(caller.id, request.clone(), called_ns, None);
        let dice = self.dice_of("values", caller);
        let encode = |key, value| self.encode(&dice, key, value);
        let mut outcome =
            caller::call_with(&caller.server, &request, |key| self.name(key), encode, values::decode).await;
        if let Outcome::Done(Reply::Got(Some(item))) = &mut outcome {
            item.version = None;
        }
        self.world.note(format_args!("{} ends #{index} {request:?} as {outcome:?}", caller.process.name));
        self.history.borrow_mut().end(index, outcome.clone(), stamp_ns(self.world.now()));
        outcome
    }

    fn encode(&self, dice: &Dice, key: Key, value: Value) -> Bytes {
        if let Value::Token(token) = value
            && dice.one_in(self.mix.twin_one_in)
        {
            return values::encode_twin(&self.auditor.plan.geometry, key, &self.name(key), token);
        }
        let limit = self.mix.value_bytes_max >> dice.pick(&[0, 0, 1, 3]);
        value.encode(key, dice.below(limit + 1)).into()
    }

    fn check_balance(&self, request: &Request, outcome: &Outcome) {
        let Outcome::Done(Reply::Read(items)) = outcome else { return };
        let first = request.keys().next().expect("an update has a key");
        if self.is_balanced.get() && items.len() == self.mix.group_of(first).count() {
            let number =
                |item: &history::Item| if let Value::Number(number) = item.value { number } else { 1 };
            let sum: i64 = items.iter().flatten().map(number).sum();
            if sum != 0 {
                self.world.fail(format!("the balances add up to {sum}: {request:?} saw {items:?}"));
            }
        }
    }

    /// A version that a caller has been told must be durable.
    fn note_versions(&self, server: &Server, request: &Request, outcome: &Outcome) {
        let saw = |key: Key, version: Option<u64>| {
            if let Some(version) = version {
                let (name, stored) = self.stored(server, self.name(key), version);
                self.auditor.require_durable(&name, stored);
                self.auditor.require_secured(&name, stored);
                self.auditor.note_answer(&name, stored);
                self.versions[key as usize].set(version);
            }
        };
        let Outcome::Done(reply) = outcome else { return };
        match (request, reply) {
            (&Request::Get { key }, Reply::Got(Some(item))) => saw(key, item.version),
            (&Request::Put { key, value: value @ Value::Token(_), .. }, _) => {
                for name in self.stored_names(self.name(key)) {
                    self.auditor.note_put(&name, |bytes| values::decode(key, bytes) == value);
                }
            }
            (&Request::PutIf { key, .. }, &Reply::AppliedAt(version)) => saw(key, Some(version)),
            (Request::Update { changes }, Reply::Read(items)) => changes
                .iter()
                .zip(items)
                .for_each(|(&(key, _), item)| saw(key, item.and_then(|it| it.version))),
            _ => {}
        }
    }
}

fn keeps_balance(request: &Request) -> bool {
    match request {
        Request::Update { changes } if let [(_, Change::Add(out)), (_, Change::Add(into))] = changes[..] => {
            out + into == 0
        }
        _ => request.is_read(),
    }
}

/// A time on the history's scale, which is the true wall clock's.
pub fn stamp_ns(time: Duration) -> u64 {
    Clock::TRUE.unix_ms(Duration::ZERO) * 1_000_000 + time.as_nanos() as u64
}
