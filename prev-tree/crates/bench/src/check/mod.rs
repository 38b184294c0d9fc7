//! Performs operations on a store, and checks every answer.
//!
//! An alarm is always a proof: no linearizable store could have given that answer. When several processes
//! share a run, each judges staleness and expiry only among its own writes, and absence only if nothing removes keys.

mod ledger;
mod payload;
mod sales;

use std::cell::Cell;
use std::sync::Arc;

use ledger::{Counter, Ending, GENERATION_BITS, Ledger, Page, Table, Turn};
use payload::{AUTHOR_BITS, Header, Origin};
use sales::Sales;

use crate::actor::{Actor, Audit, Miss, Wrong};
use crate::args::{PARTS_MAX, Part};
use crate::clock::unix_ms;
use crate::keys::mix;
use crate::store::{Counts, Failure, Found, Purchase, Store};
use crate::traffic::{Kind, Operation};
use crate::workload::Workload;

/// Keys are numbered: first the workload's, then the inserted ones, then the orders.
const INSERTS_MAX: u64 = 1 << 31;
const ORDERS_MAX: u64 = 1 << 31;
/// The state of a key that has never been present. Versions are counted from the next.
const UNBORN: u64 = 1;

/// What all servers of a process share.
pub struct Checker {
    ledger: Ledger,
    counters: Table<Counter>,
    sales: Sales,
    part: Part,
    keys: u64,
    key_bytes: (usize, usize),
    /// Inserted keys and all counts must start absent, so their names hold the run. The other keys keep
    /// theirs, so that a second run on one store takes no more space.
    insert_prefix: Vec<u8>,
    counter_prefix: Vec<u8>,
    buyer_prefix: Vec<u8>,
    stock_name: bytes::Bytes,
    author: u64,
    shared: bool,
    others_remove: bool,
    writes_empty: bool,
}

impl Checker {
    /// `run` is the same in all parts of one run, and differs between runs.
    pub fn new(workload: &Workload, run: u64, part: Part) -> Checker {
        let run = (mix(run) >> (64 - AUTHOR_BITS)) / PARTS_MAX;
        let prefix = |sign: &[u8]| [&payload::name(sign, run, (0, 0))[..], b":"].concat();
        let phases = || workload.phases.iter();
        let removes = phases().any(|phase| phase.mix.delete > 0.0 || phase.expiring_share() > 0.0);
        let orders = if workload.has(|mix| mix.purchase) { ORDERS_MAX } else { 0 };
        Checker {
            ledger: Ledger::new(workload.keys + INSERTS_MAX + orders),
            counters: Table::new(workload.keys),
            sales: Sales::new(workload.keys, part.count > 1),
            part,
            keys: workload.keys,
            key_bytes: workload.key_bytes,
            insert_prefix: prefix(b"+"),
            counter_prefix: prefix(b"#"),
            buyer_prefix: prefix(b"@"),
            stock_name: prefix(b"stock:").into(),
            author: run * PARTS_MAX + part.index,
            shared: part.count > 1,
            others_remove: part.count > 1 && removes,
            writes_empty: phases().flat_map(|phase| &phase.value_bytes).any(|&(size, _)| size == 0),
        }
    }

    fn name(&self, key: u64) -> Vec<u8> {
        payload::name(if key < self.keys { b"" } else { &self.insert_prefix }, key, self.key_bytes)
    }

    fn counter_name(&self, key: u64) -> Vec<u8> {
        payload::name(&self.counter_prefix, key, self.key_bytes)
    }

    fn buyer_name(&self, buyer: u64) -> Vec<u8> {
        payload::name(&self.buyer_prefix, buyer, self.key_bytes)
    }

    fn order_key(&self, order: u64) -> u64 {
        self.keys + INSERTS_MAX + order * self.part.count + self.part.index
    }

    /// Judges a state of the key, seen by a call that began at `floor`. `None` is absence.
    fn judge(&self, page: Page, floor: u32, origin: Option<Origin>) -> Result<(), Wrong> {
        match origin {
            None if self.others_remove => Ok(()),
            None => page.saw_absent(floor),
            Some(Origin::Full(header)) if header.author == self.author => page.saw(floor, header.turn),
            // Until its first write, a key may hold what an earlier run left.
            Some(_) if floor == 0 => Ok(()),
            Some(Origin::Full(header)) if header.author / PARTS_MAX == self.author / PARTS_MAX => Ok(()),
            Some(Origin::Full(_)) => Err(Wrong::Stale),
            Some(Origin::Short { .. }) if self.shared => Ok(()),
            Some(Origin::Short { turn, bits }) if bits > GENERATION_BITS => {
                page.saw(floor, Turn::unpack(turn))
            }
            Some(Origin::Short { turn, bits }) => page.saw_partly(floor, turn as u32, bits),
        }
    }
}

/// One server's store, with the checks around it.
pub struct Checked<S> {
    store: S,
    checker: Arc<Checker>,
    nonce: Cell<u64>,
    conditions_failed: Cell<u64>,
}

impl<S: Store> Checked<S> {
    pub fn new(store: S, checker: Arc<Checker>, server: usize) -> Checked<S> {
        let nonce = Cell::new(mix(checker.author).wrapping_add((server as u64) << 44));
        Checked { store, checker, nonce, conditions_failed: Cell::new(0) }
    }

    /// `at_ms` is no later than now.
    async fn get(&self, key: u64, at_ms: u64) -> Result<Option<(Found, Origin)>, Miss> {
        let page = self.checker.ledger.page(key);
        let floor = page.floor();
        let Some(found) = self.store.get(&self.checker.name(key)).await? else {
            return Ok(self.checker.judge(page, floor, None).map(|()| None)?);
        };
        if found.value.is_empty() && floor > 0 && !self.checker.writes_empty {
            return Err(Wrong::Torn.into());
        }
        let origin = payload::decode(key, &found.value)?;
        self.checker.judge(page, floor, Some(origin))?;
        if let Origin::Full(Header { expires_at_ms: Some(expires_at_ms), author, turn, .. }) = origin
            && S::EXPIRES_ON_TIME
            && author == self.checker.author
            && expires_at_ms < at_ms
        {
            page.saw_overdue(turn, at_ms - expires_at_ms)?;
        }
        Ok(Some((found, origin)))
    }

    fn value(&self, operation: &Operation, turn: Turn) -> bytes::Bytes {
        let nonce = mix(self.nonce.replace(self.nonce.get().wrapping_add(1)));
        let header = Header {
            nonce,
            turn,
            author: self.checker.author,
            expires_at_ms: operation.earliest_expiry_ms(),
        };
        payload::encode(operation.key, header, operation.value_bytes)
    }

    async fn put(&self, operation: &Operation) -> Result<(), Miss> {
        let (page, expiry) = (self.checker.ledger.page(operation.key), operation.earliest_expiry_ms());
        let turn = page.begin(expiry);
        let name = self.checker.name(operation.key).into();
        let answer = self.store.put(name, self.value(operation, turn), operation.ttl_ms).await;
        end_put(page, turn, operation, answer.map(|()| true));
        Ok(answer?)
    }

    async fn delete(&self, operation: &Operation) -> Result<(), Miss> {
        let page = self.checker.ledger.page(operation.key);
        let turn = page.begin(Some(0));
        let answer = self.store.delete(self.checker.name(operation.key).into()).await;
        page.end(turn, Some(0), ending(answer.map(|()| true)));
        Ok(answer?)
    }

    /// A put if the key is still as `seen`.
    async fn put_if(&self, operation: &Operation, seen: Option<(Found, Origin)>) -> Result<(), Miss> {
        let (page, expiry) = (self.checker.ledger.page(operation.key), operation.earliest_expiry_ms());
        let (found, origin) = seen.unzip();
        let floor = page.floor();
        let turn = page.begin(expiry);
        let name = self.checker.name(operation.key).into();
        let answer =
            self.store.put_if(name, self.value(operation, turn), operation.ttl_ms, found.as_ref()).await;
        // To win is to have seen that state once more.
        let verdict = if answer == Ok(true) { self.checker.judge(page, floor, origin) } else { Ok(()) };
        end_put(page, turn, operation, answer);
        verdict?;
        if !answer? {
            self.conditions_failed.update(|count| count + 1);
            let untouched = operation.kind == Kind::Insert && page.generation() == 1 && !self.checker.shared;
            return if untouched { Err(Wrong::FalsePresent.into()) } else { Ok(()) };
        }
        let state = match (found.and_then(|found| found.version), origin) {
            (Some(version), _) => version.wrapping_add(UNBORN + 1),
            (None, Some(Origin::Full(header))) => header.nonce,
            (None, None) if page.is_immortal() && !self.checker.others_remove => UNBORN,
            // A short value, or absence after a delete, can come back.
            (None, _) => return Ok(()),
        };
        Ok(page.won(state)?)
    }

    async fn increment(&self, key: u64) -> Result<(), Miss> {
        let counter = self.checker.counters.entry(key);
        let floor = counter.begin();
        let answer = self.store.increment(self.checker.counter_name(key).into()).await;
        if answer.is_err_and(Failure::is_certain) {
            counter.refused();
        }
        Ok(counter.end(floor, answer?.ok_or(Wrong::Miscounted)?, self.checker.shared)?)
    }

    async fn purchase(&self, operation: &Operation) -> Result<(), Miss> {
        let (checker, buyer) = (&self.checker, operation.key);
        let order = Operation { key: checker.order_key(operation.order), ttl_ms: None, ..*operation };
        let page = checker.ledger.page(order.key);
        let (turn, floor) = (page.begin(None), checker.sales.begin(buyer));
        let purchase = Purchase {
            stock: checker.stock_name.clone(),
            buyer: checker.buyer_name(buyer).into(),
            order: checker.name(order.key).into(),
            value: self.value(&order, turn),
        };
        let answer = self.store.purchase(purchase).await;
        page.end(turn, None, ending(answer.map(|receipt| receipt.is_some())));
        checker.sales.end(buyer, floor, answer)?;
        Ok(answer.map(drop)?)
    }

    /// An absent key counts as 0.
    async fn read_count(&self, name: &[u8]) -> Result<u64, Miss> {
        let found = self.store.get(name).await?;
        Ok(found.map_or(Some(0), |found| found.number()).ok_or(Wrong::Miscounted)?)
    }
}

fn end_put(page: Page, turn: Turn, operation: &Operation, answer: Result<bool, Failure>) {
    if operation.ttl_ms.is_some() && answer == Ok(true) {
        page.took(unix_ms().saturating_sub(operation.at_ms));
    }
    page.end(turn, operation.earliest_expiry_ms(), ending(answer));
}

fn ending(answer: Result<bool, Failure>) -> Ending {
    match answer {
        Ok(true) => Ending::Applied,
        Err(failure) if !failure.is_certain() => Ending::Unknown,
        _ => Ending::NotApplied,
    }
}

impl<S: Store> Actor for Checked<S> {
    const KEEPS_ORDER: bool = S::KEEPS_ORDER;

    async fn perform(&self, operation: &Operation) -> Result<(), Miss> {
        match operation.kind {
            Kind::Get => self.get(operation.key, operation.at_ms).await.map(drop),
            Kind::Put => self.put(operation).await,
            Kind::Delete => self.delete(operation).await,
            Kind::Insert => self.put_if(operation, None).await,
            Kind::Cas => self.put_if(operation, self.get(operation.key, operation.at_ms).await?).await,
            Kind::Incr => self.increment(operation.key).await,
            // Boxed, or every other operation would carry a transaction's large future.
            Kind::Purchase => Box::pin(self.purchase(operation)).await,
        }
    }

    async fn audit(&self, audit: Audit, number: u64) -> Result<(), Miss> {
        let (checker, sales) = (&self.checker, &self.checker.sales);
        match audit {
            Audit::Counter => {
                if let Some(counter) = checker.counters.peek(number).filter(|counter| counter.is_used()) {
                    counter.audit(self.read_count(&checker.counter_name(number)).await?, checker.shared)?;
                }
            }
            Audit::Stock => sales.audit_stock(self.read_count(&checker.stock_name).await?)?,
            Audit::Buyer if !sales.may_know(number) => {}
            Audit::Buyer => sales.audit_buyer(number, self.read_count(&checker.buyer_name(number)).await?)?,
            Audit::Order => {
                sales.count_order(self.get(checker.order_key(number), unix_ms()).await?.is_some())
            }
            Audit::Totals => sales.audit_totals(self.read_count(&checker.stock_name).await?)?,
        }
        Ok(())
    }

    fn counts(&self) -> Counts {
        let mut counts = self.store.counts();
        counts.insert("conditions_failed".into(), self.conditions_failed.get());
        counts
    }
}
