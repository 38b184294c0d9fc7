//! The whole generator against a store in memory, which is either honest or tells one kind of lie.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use indicatif::ProgressBar;
use rand::{random_bool, random_range};

use crate::actor::Wrong;
use crate::args::Part;
use crate::check::{Checked, Checker};
use crate::clock::unix_ms;
use crate::crew::{Crew, each};
use crate::driver::Setup;
use crate::report::PhaseReport;
use crate::session::{LEAD, Session};
use crate::store::{Failure, Found, Purchase, Receipt, Store};
use crate::tally::LATE_US;
use crate::workload::tests::SAMPLE;
use crate::workload::{Mix, Phase, Popularity, Workload};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Habit {
    #[default]
    Honest,
    /// Honest too: it refuses calls, and leaves writes in doubt that apply at once, much later or never.
    Flaky,
    /// Honest too: each call takes 20 ms.
    Slow,
    /// Honest too: a write waits for 150 ms before it applies, and its time to live runs from then.
    AppliesLate,
    ReturnsOld,
    Tears,
    ReturnsNeighbour,
    Forgets,
    AppliesRefused,
    NeverExpires,
    ChecksBeforeLocking,
    DropsIncrements,
    RepeatsIncrements,
    LosesOrders,
    /// It leaves out the order or the buyer, and says that the outcome is unknown.
    HalvesPurchases {
        keeps_order: bool,
    },
}

#[derive(Clone)]
struct Entry {
    value: Bytes,
    version: u64,
    expires_at_ms: Option<u64>,
    previous: Option<Bytes>,
}

#[derive(Clone, Default)]
struct Memory {
    habit: Habit,
    entries: Arc<Mutex<HashMap<Bytes, Entry>>>,
    versions: Arc<AtomicU64>,
}

/// What a write makes of the entry that it finds: nothing, or a value with its time to live, or its removal.
type Change = Option<Option<(Bytes, Option<u64>)>>;

impl Memory {
    fn lies(&self, habit: Habit) -> bool {
        self.habit == habit && random_bool(0.2)
    }

    async fn travel(&self) {
        if self.habit == Habit::Slow {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        for _ in 0..random_range(1..4) {
            tokio::task::yield_now().await;
        }
    }

    fn live(&self, entry: Option<&Entry>) -> Option<Entry> {
        let expired = |entry: &Entry| entry.expires_at_ms.is_some_and(|at_ms| at_ms <= unix_ms());
        entry.filter(|entry| self.habit == Habit::NeverExpires || !expired(entry)).cloned()
    }

    fn read(&self, key: &[u8]) -> Option<Entry> {
        self.live(self.entries.lock().unwrap().get(key))
    }

    fn apply(&self, key: Bytes, change: impl Fn(Option<&Entry>) -> Change) -> Change {
        let mut entries = self.entries.lock().unwrap();
        let old = self.live(entries.get(&key));
        let changed = change(old.as_ref());
        let (version, previous) = (self.versions.fetch_add(1, Ordering::Relaxed), old.map(|old| old.value));
        match changed.clone()? {
            Some((value, ttl_ms)) => {
                let expires_at_ms = ttl_ms.map(|ttl_ms| unix_ms() + ttl_ms);
                entries.insert(key, Entry { value, version, expires_at_ms, previous })
            }
            None => entries.remove(&key),
        };
        changed
    }

    async fn write(
        &self,
        key: Bytes,
        change: impl Fn(Option<&Entry>) -> Change + 'static,
    ) -> Result<Change, Failure> {
        self.travel().await;
        if self.habit == Habit::Flaky && random_bool(0.02) {
            let failure = if random_bool(0.5) { Failure::Unknown } else { Failure::Unavailable };
            let (this, applies) = (self.clone(), failure == Failure::Unknown && random_bool(0.7));
            tokio::task::spawn_local(async move {
                tokio::time::sleep(Duration::from_millis(random_range(0..30))).await;
                applies.then(|| this.apply(key, change));
            });
            return Err(failure);
        }
        if self.habit == Habit::AppliesLate {
            tokio::time::sleep(Duration::from_millis(150)).await;
        }
        let changed = self.apply(key, change);
        self.travel().await;
        if self.lies(Habit::AppliesRefused) { Err(Failure::Unavailable) } else { Ok(changed) }
    }
}

impl Store for Memory {
    async fn get(&self, key: &[u8]) -> Result<Option<Found>, Failure> {
        self.travel().await;
        let mut entry = self.read(key).filter(|_| !self.lies(Habit::Forgets));
        if let Some(entry) = &mut entry {
            let previous = entry.previous.clone().unwrap_or(entry.value.clone());
            if self.lies(Habit::ReturnsOld) {
                entry.value = previous;
            } else if self.lies(Habit::Tears) && previous.len() == entry.value.len() {
                let half = previous.len() / 2;
                entry.value = [&entry.value[..half], &previous[half..]].concat().into();
            } else if self.lies(Habit::ReturnsNeighbour) {
                entry.value = self.entries.lock().unwrap().values().next().unwrap().value.clone();
            }
        }
        self.travel().await;
        Ok(entry.map(|entry| Found { value: entry.value, version: Some(entry.version) }))
    }

    async fn put(&self, key: Bytes, value: Bytes, ttl_ms: Option<u64>) -> Result<(), Failure> {
        self.write(key, move |_| Some(Some((value.clone(), ttl_ms)))).await.map(drop)
    }

    async fn put_if(
        &self,
        key: Bytes,
        value: Bytes,
        ttl_ms: Option<u64>,
        seen: Option<&Found>,
    ) -> Result<bool, Failure> {
        let version = seen.and_then(|seen| seen.version);
        let holds = move |entry: Option<&Entry>| entry.map(|entry| entry.version) == version;
        let held = self.habit == Habit::ChecksBeforeLocking && holds(self.read(&key).as_ref());
        let change =
            move |entry: Option<&Entry>| (held || holds(entry)).then(|| Some((value.clone(), ttl_ms)));
        Ok(self.write(key, change).await?.is_some())
    }

    async fn delete(&self, key: Bytes) -> Result<(), Failure> {
        self.write(key, |_| Some(None)).await.map(drop)
    }

    async fn increment(&self, key: Bytes) -> Result<Option<u64>, Failure> {
        if self.lies(Habit::RepeatsIncrements) {
            self.apply(key.clone(), add_one);
        }
        let dropped = self.lies(Habit::DropsIncrements);
        let changed =
            if dropped { add_one(self.read(&key).as_ref()) } else { self.write(key, add_one).await? };
        Ok(changed.flatten().map(|(value, _)| number(&value)))
    }

    async fn purchase(&self, purchase: Purchase) -> Result<Option<Receipt>, Failure> {
        self.travel().await;
        let is_flaky = || self.habit == Habit::Flaky && random_bool(0.02);
        if is_flaky() {
            return Err(if random_bool(0.5) { Failure::Unknown } else { Failure::Unavailable });
        }
        let count = |key: &Bytes| number(&self.apply(key.clone(), add_one).flatten().unwrap().0);
        let order = || self.apply(purchase.order.clone(), |_| Some(Some((purchase.value.clone(), None))));
        if self.lies(Habit::RepeatsIncrements) {
            count(&purchase.stock);
        }
        let sold = count(&purchase.stock);
        if let Habit::HalvesPurchases { keeps_order } = self.habit {
            if keeps_order {
                order();
            } else {
                count(&purchase.buyer);
            }
            return Err(Failure::Unknown);
        }
        if !self.lies(Habit::LosesOrders) {
            order();
        }
        let receipt = Receipt { sold, bought: count(&purchase.buyer) };
        self.travel().await;
        if is_flaky() { Err(Failure::Unknown) } else { Ok(Some(receipt)) }
    }
}

fn number(value: &Bytes) -> u64 {
    Found { value: value.clone(), version: None }.number().unwrap()
}

fn add_one(entry: Option<&Entry>) -> Change {
    Some(Some((entry.map_or(1, |entry| number(&entry.value) + 1).to_string().into(), None)))
}

fn run_part(memory: &Memory, workload: &Workload, run: u64, part: Part) -> Vec<PhaseReport> {
    let (memory, checker) = (memory.clone(), Arc::new(Checker::new(workload, run, part)));
    let (workload, phases, inserted) = (workload.clone(), &workload.phases, Default::default());
    let setup =
        Setup { workload, part, threads: 2, pin: false, in_flight: Some(8), tick_ns: 50_000, inserted };
    let crew = Crew::start(setup, async move |servers| {
        each(servers, async |server| Ok(Checked::new(memory.clone(), checker.clone(), server))).await
    });
    let (rig, usage, sampled, fault, events) = Default::default();
    let mut session = Session { crew: crew.unwrap(), rig, usage, sampled, fault, thief: None, events };
    session.crew.preload(ProgressBar::hidden()).unwrap();
    let mut reports = session.run(phases, Instant::now() + LEAD).unwrap();
    reports[0].add_findings(&session.crew.audit(ProgressBar::hidden()).unwrap());
    reports
}

fn run(habit: Habit, workload: &Workload) -> Vec<PhaseReport> {
    run_part(&Memory { habit, ..Memory::default() }, workload, 1, Part::WHOLE)
}

fn workload(change: impl FnOnce(&mut Phase)) -> Workload {
    let mut workload = Workload::parse(SAMPLE).unwrap();
    change(&mut workload.phases[0]);
    workload
}

/// What is noticed of `habit` under `mix`, with values of `size` bytes that do not expire.
fn noticed(habit: Habit, mix: Mix, size: usize) -> BTreeSet<Wrong> {
    let workload = workload(|phase| {
        *phase = Phase { mix, value_bytes: vec![(size, 1.0)], ttl_s: None, ttl_share: None, ..phase.clone() };
    });
    run(habit, &workload)[0].wrong_kinds.keys().copied().collect()
}

fn gets_and_puts() -> Mix {
    Mix { get: 1.0, put: 1.0, ..Mix::default() }
}

#[test]
fn an_honest_store_raises_no_alarm() {
    let popularities = [
        Popularity::Zipf { theta: 0.99, shift_every_s: Some(0.05) },
        Popularity::Latest { theta: 0.99, shift_every_s: None },
        Popularity::Hotspot { keys: 1, share: 0.95, shift_every_s: None },
    ];
    for habit in [Habit::Honest, Habit::Flaky] {
        for popularity in popularities {
            let report = &run(habit, &workload(|phase| phase.popularity = popularity))[0];
            assert_eq!(report.findings.examples, [""; 0], "{habit:?}, {popularity:?}");
            assert!(report.server_ops_min > 0 && (report.errors > 0) == (habit == Habit::Flaky));
        }
    }
}

#[test]
fn nor_do_other_parts_or_what_earlier_runs_left() {
    let (memory, workload) = (&Memory::default(), &workload(|_| ()));
    for (run, count) in [(1, 2), (2, 1), (3, 2)] {
        std::thread::scope(|scope| {
            for index in 0..count {
                scope.spawn(move || {
                    let report = &run_part(memory, workload, run, Part { index, count })[0];
                    assert_eq!(report.findings.examples, [""; 0]);
                });
            }
        });
    }
}

#[test]
fn notices_a_stale_value_of_any_size() {
    for size in [2, 8, 100] {
        assert_eq!(noticed(Habit::ReturnsOld, gets_and_puts(), size), [Wrong::Stale].into(), "{size} bytes");
    }
}

#[test]
fn notices_a_torn_value() {
    for size in [8, 1000] {
        assert_eq!(noticed(Habit::Tears, gets_and_puts(), size), [Wrong::Torn].into(), "{size} bytes");
    }
}

#[test]
fn notices_a_foreign_value() {
    assert_eq!(noticed(Habit::ReturnsNeighbour, gets_and_puts(), 64), [Wrong::Foreign].into());
    assert!(noticed(Habit::ReturnsNeighbour, gets_and_puts(), 1).contains(&Wrong::Torn));
}

#[test]
fn notices_a_false_absence_among_deletes() {
    assert_eq!(
        noticed(Habit::Forgets, Mix { delete: 0.3, ..gets_and_puts() }, 0),
        [Wrong::FalseAbsent].into()
    );
}

#[test]
fn notices_a_refused_write_that_applied() {
    assert!(noticed(Habit::AppliesRefused, gets_and_puts(), 64).contains(&Wrong::Unwritten));
}

#[test]
fn notices_a_value_that_outlives_its_expiry() {
    let workload = workload(|phase| (phase.ttl_share, phase.seconds) = (Some(1.0), 1.0));
    assert_eq!(Vec::from_iter(run(Habit::NeverExpires, &workload)[0].wrong_kinds.keys()), [&Wrong::Expired]);
}

#[test]
fn a_time_to_live_that_starts_late_raises_no_alarm() {
    let mut workload = workload(|phase| {
        (phase.ttl_s, phase.ttl_share, phase.seconds) = (Some((0.02, 0.03)), Some(1.0), 1.0);
        (phase.mix, phase.value_bytes) = (Mix { get: 20.0, ..gets_and_puts() }, vec![(64, 1.0)]);
    });
    workload.keys = 4;
    assert_eq!(run(Habit::AppliesLate, &workload)[0].findings.examples, [""; 0]);
}

#[test]
fn notices_purchases_that_do_not_add_up() {
    let noticed = |habit| noticed(habit, Mix { purchase: 1.0, ..Mix::default() }, 64);
    assert_eq!(noticed(Habit::Honest), [].into());
    assert_eq!(noticed(Habit::Flaky), [].into());
    assert_eq!(noticed(Habit::RepeatsIncrements), [Wrong::Miscounted, Wrong::Unbalanced].into());
    assert_eq!(noticed(Habit::LosesOrders), [Wrong::FalseAbsent, Wrong::Unbalanced].into());
    for keeps_order in [false, true] {
        assert_eq!(noticed(Habit::HalvesPurchases { keeps_order }), [Wrong::Unbalanced].into());
    }
}

#[test]
fn notices_a_condition_that_wins_twice() {
    assert!(
        noticed(Habit::ChecksBeforeLocking, Mix { cas: 1.0, ..Mix::default() }, 64)
            .contains(&Wrong::WonTwice)
    );
}

#[test]
fn notices_counters_that_do_not_add_up() {
    for habit in [Habit::DropsIncrements, Habit::RepeatsIncrements] {
        assert_eq!(noticed(habit, Mix { incr: 1.0, ..Mix::default() }, 64), [Wrong::Miscounted].into());
    }
}

#[test]
fn an_open_loop_keeps_offering_to_a_slow_store_and_refuses_the_excess() {
    // 4 servers with 8 calls of 20 ms in flight serve 1,600 a second at most.
    let mut workload = workload(|phase| (phase.rate, phase.seconds) = (500_000.0, 0.5));
    workload.preload = 0.0;
    let report = &run(Habit::Slow, &workload)[0];
    assert!((240_000..260_000).contains(&report.error_kinds[&Failure::Backlog]), "{:?}", report.error_kinds);
    assert!(report.ops_per_s <= 1600.0 && report.read.p50_us == LATE_US && report.write.p50_us == LATE_US);
}

#[test]
fn an_open_loop_is_timed_from_the_intended_send() {
    // Twice what it serves, so the median call waits in the backlog for many times its own 20 ms.
    let mut workload = workload(|phase| (phase.rate, phase.seconds) = (3200.0, 0.2));
    workload.preload = 0.0;
    assert!(run(Habit::Slow, &workload)[0].read.p50_us > 60_000.0);
}
