//! The whole sale in a closed loop, with all its gets and its sizes of values, on boxes whose links have a bounded rate.
//! Every byte that a call reads in vain keeps another call waiting, so this is where a crowd can bring a pool down.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use client::{Condition, Error, Expiry, Item, Server, Stats};
use fabric::Time;
use futures::channel::oneshot;
use futures::future::{join_all, try_join_all};

use crate::machine::{Weather, Wire, World};
use crate::pool::Pool;
use crate::recipe::Recipe;
use crate::run::run;
use crate::rush::{SKEW, join_all_servers, sale_recipe};

/// The weights are those of workloads/onsale-holds.toml.
const MIX: [(Call, usize); 6] = [
    (Call::Get, 85),
    (Call::Put, 6),
    (Call::Insert, 5),
    (Call::Delete, 1),
    (Call::PutIf, 2),
    (Call::Increment, 1),
];
const VALUE_BYTES: [(usize, usize); 5] = [(64, 20), (256, 20), (1024, 25), (2048, 15), (4096, 20)];
const HOLD: Expiry = Expiry::After(Duration::from_secs(600));
const HOLDS_IN_TEN: usize = 7;
const PRELOAD_DEPTH: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Call {
    Get,
    Put,
    Insert,
    Delete,
    /// A get, and then a put if the key is still at that version.
    PutIf,
    Increment,
}

/// Who calls, and over what network.
#[derive(Clone, Debug, clap::Parser)]
pub struct Stampede {
    #[arg(long, default_value_t = 64)]
    pub servers: usize,
    /// Calls in flight on each server.
    #[arg(long, default_value_t = 128)]
    pub depth: usize,
    #[arg(long, default_value_t = 12)]
    pub boxes: usize,
    #[arg(long, default_value_t = 20_000)]
    pub keys: usize,
    /// What each box's link carries each way, in MB a second.
    #[arg(long, default_value_t = 12.5)]
    pub link: f64,
    /// With no queue.
    #[arg(long, default_value_t = 20)]
    pub round_trip_ms: u64,
    /// The first box's round trips take so much longer.
    #[arg(long, default_value_t = 0)]
    pub late_ms: u64,
    /// How long calls are begun for.
    #[arg(long, default_value_t = 4.0)]
    pub seconds: f64,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// How a stampede fared.
#[derive(Default)]
pub struct Takings {
    /// For each kind, how long each call took, in rising order.
    waits: BTreeMap<Call, Vec<Duration>>,
    /// Each with its key's rank in popularity.
    pub failures: Vec<(Call, usize, Error)>,
    /// The calls that were done while new ones were begun.
    pub calls_per_s: f64,
    /// What all links together could carry, if a call read one value and nothing else.
    pub limit_per_s: f64,
    /// For each box, how full its link was with replies.
    pub loads: Vec<f64>,
    pub stats: Stats,
}

/// What the callers share.
struct Floor {
    world: Rc<World>,
    /// The sum of the weights up to each key.
    popularity: Vec<f64>,
    /// Each put's key, and when it returned. Its value begins with its place here.
    puts: RefCell<Vec<(usize, Time)>>,
    /// For each key, when the latest write began that has been done.
    replaced_at: RefCell<Vec<Time>>,
    takings: Rc<RefCell<Takings>>,
}

impl Stampede {
    /// Runs it on a pool of its own. A stale value, or that of another key, is an error.
    pub fn gather(&self) -> Result<Takings, String> {
        let world = World::new(self.seed, false);
        let mut recipe = sale_recipe(Recipe::draw(&world.dice), self.servers, self.boxes);
        // The keys, and all that the link can bring in.
        let held_bytes = self.keys as f64 * mean_value_bytes() * 6.0 / self.boxes as f64;
        recipe.region_bytes += (held_bytes + self.link * 1e6 * self.seconds) as u64 >> 20 << 20;
        (recipe.on_disk, recipe.card) = (false, None);
        let takings = Rc::new(RefCell::new(Takings::default()));
        let (stampede, noted) = (self.clone(), takings.clone());
        let verdict = run(Pool::new(world, recipe), async move |pool| stampede.play(&pool, noted).await);
        let mut takings = takings.take();
        takings.waits.values_mut().for_each(|waits| waits.sort());
        verdict.failure.map_or(Ok(takings), Err)
    }

    async fn play(&self, pool: &Rc<Pool>, takings: Rc<RefCell<Takings>>) -> Result<(), String> {
        let (world, network) = (&pool.world, &pool.network);
        pool.init().await?;
        let (processes, servers) = join_all_servers(pool, self.servers).await?;
        let floor = Rc::new(Floor::new(world.clone(), self.keys, takings.clone()));
        let hands = self.servers * PRELOAD_DEPTH;
        let preload = async |first: usize| {
            for key in (first..self.keys).step_by(hands) {
                floor.put(&servers[first % self.servers], key, None).await?;
            }
            Ok::<_, Error>(())
        };
        try_join_all((0..hands).map(preload)).await.map_err(|it| format!("the preload failed: {it}"))?;

        // The servers learn their round trips before the crowd comes, as they would on a real network.
        let delay = Duration::from_millis(self.round_trip_ms) / 2;
        network.set_weather(Weather { delay, is_steady: true, ..Weather::CALM });
        world.sleep(Duration::from_secs(2)).await;
        let names = Vec::from_iter(network.boxes.iter().map(|model| model.process().name.clone()));
        network.wires.borrow_mut().extend(names.iter().map(|it| (it.clone(), Wire::new(self.link * 1e6))));
        network.distances.borrow_mut().insert(names[0].clone(), Duration::from_millis(self.late_ms) / 2);

        let before = Vec::from_iter(servers.iter().map(Server::stats));
        let end = world.now() + Duration::from_secs_f64(self.seconds);
        let start_caller = |number: usize| {
            let (floor, server, (done, is_done)) =
                (floor.clone(), servers[number].clone(), oneshot::channel());
            let calls = async move {
                floor.world.sleep(floor.world.dice.up_to(delay * 8)).await;
                while floor.world.now() < end {
                    floor.call(&server).await;
                }
                _ = done.send(());
            };
            world.spawn(&processes[number], Box::pin(calls));
            is_done
        };
        let callers =
            Vec::from_iter((0..self.servers * self.depth).map(|it| start_caller(it % self.servers)));
        fabric::tally::IN_SIM.store(*fabric::tally::IS_ON, std::sync::atomic::Ordering::Relaxed);
        world.sleep(end - world.now()).await;
        (0..takings.borrow().calls()).for_each(|_| fabric::tally::count_call("get", "1", 0, false));
        fabric::tally::dump();
        self.note_rates(pool, &mut takings.borrow_mut());
        join_all(callers).await;
        servers
            .iter()
            .zip(before)
            .for_each(|(server, then)| takings.borrow_mut().stats += server.stats() - then);
        Ok(())
    }

    fn note_rates(&self, pool: &Pool, takings: &mut Takings) {
        let (bytes_per_s, wires) = (self.link * 1e6, pool.network.wires.borrow());
        takings.calls_per_s = (takings.calls() - takings.failures.len()) as f64 / self.seconds;
        takings.limit_per_s = bytes_per_s * self.boxes as f64 / mean_value_bytes();
        takings.loads =
            wires.values().map(|it| it.outward.bytes.get() as f64 / self.seconds / bytes_per_s).collect();
        takings.loads.sort_by(|one, other| other.total_cmp(one));
    }
}

fn mean_value_bytes() -> f64 {
    VALUE_BYTES.iter().map(|&(bytes, percent)| (bytes * percent) as f64 / 100.0).sum()
}

fn name(key: usize) -> String {
    format!("hold:{key:016}")
}

impl Floor {
    fn new(world: Rc<World>, keys: usize, takings: Rc<RefCell<Takings>>) -> Floor {
        let add = |sum: &mut f64, rank: usize| {
            *sum += (rank as f64).powf(-SKEW);
            Some(*sum)
        };
        let (popularity, replaced_at) = ((1..=keys).scan(0.0, add).collect(), vec![Time::ZERO; keys].into());
        Floor { world, popularity, puts: RefCell::default(), replaced_at, takings }
    }

    async fn call(&self, server: &Server) {
        let (dice, began) = (&self.world.dice, self.world.now());
        let drawn =
            dice.below(1 << 30) as f64 / f64::from(1 << 30) * self.popularity[self.popularity.len() - 1];
        let mut key = self.popularity.partition_point(|&sum| sum < drawn);
        let call = dice.weighted(&MIX).expect("there are calls");
        let outcome = match call {
            Call::Get => self.get(server, key).await.map(drop),
            Call::Put => self.put(server, key, None).await,
            Call::Insert => {
                key = self.replaced_at.borrow().len();
                self.replaced_at.borrow_mut().push(Time::ZERO);
                self.put(server, key, Some(Condition::Absent)).await
            }
            Call::Delete => server.delete(name(key)).await.map(|_| self.note_replaced(key, began)),
            Call::PutIf => match self.get(server, key).await {
                Ok(seen) => {
                    let condition = seen.map_or(Condition::Absent, |item| Condition::At(item.version));
                    self.put(server, key, Some(condition)).await
                }
                Err(error) => Err(error),
            },
            Call::Increment => server.increment(format!("sold:{key}"), 1, 0..=i64::MAX).await.map(drop),
        };
        let mut takings = self.takings.borrow_mut();
        takings.waits.entry(call).or_default().push(self.world.now() - began);
        takings.failures.extend(outcome.err().map(|error| (call, key, error)));
    }

    async fn get(&self, server: &Server, key: usize) -> Result<Option<Item>, Error> {
        let replaced_at = self.replaced_at.borrow()[key];
        let item = server.get(name(key)).await?;
        if let Some(item) = &item {
            let number = item.value.first_chunk().map(|it| usize::from_le_bytes(*it));
            let put = number.and_then(|it| self.puts.borrow().get(it).copied());
            if !put.is_some_and(|(its_key, returned_at)| its_key == key && returned_at >= replaced_at) {
                self.world.fail(format!("key {key}, replaced at {replaced_at:?}, has the value of {put:?}"));
            }
        }
        Ok(item)
    }

    async fn put(&self, server: &Server, key: usize, condition: Option<Condition>) -> Result<(), Error> {
        let (dice, began, number) = (&self.world.dice, self.world.now(), self.puts.borrow().len());
        self.puts.borrow_mut().push((key, Time::MAX));
        let mut value = number.to_le_bytes().to_vec();
        value.resize(dice.weighted(&VALUE_BYTES).expect("there are sizes"), b'.');
        let expiry = if dice.below(10) < HOLDS_IN_TEN { HOLD } else { Expiry::Never };
        let is_stored = match condition {
            Some(condition) => server.put_if(name(key), value, expiry, condition).await?.is_some(),
            None => server.put_expiring(name(key), value, expiry).await.map(|()| true)?,
        };
        self.puts.borrow_mut()[number].1 = self.world.now();
        if is_stored {
            self.note_replaced(key, began);
        }
        Ok(())
    }

    fn note_replaced(&self, key: usize, began: Time) {
        let replaced_at = &mut self.replaced_at.borrow_mut()[key];
        *replaced_at = began.max(*replaced_at);
    }
}

impl Takings {
    fn calls(&self) -> usize {
        self.waits.values().map(Vec::len).sum()
    }

    pub fn bytes_read_per_call(&self) -> f64 {
        self.stats.bytes_received as f64 / self.calls() as f64
    }

    /// The time within which this share of a kind's calls ended.
    pub fn wait(&self, call: Call, share: f64) -> Duration {
        let waits = &self.waits[&call];
        waits[((waits.len() - 1) as f64 * share) as usize]
    }
}

impl fmt::Display for Takings {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (&call, waits) in &self.waits {
            let [median, p99, longest] = [0.5, 0.99, 1.0].map(|share| self.wait(call, share).as_millis());
            let failed = Vec::from_iter(self.failures.iter().filter(|it| it.0 == call));
            write!(out, "{call:?}: {} calls, {} failed; ", waits.len(), failed.len())?;
            write!(out, "ms: median {median}, p99 {p99}, longest {longest}")?;
            failed.first().map_or(Ok(()), |(_, key, error)| write!(out, "; first {error:?} on key {key}"))?;
            writeln!(out)?;
        }
        let Stats { suspicions, view_changes, doubts, leases_lost, .. } = self.stats;
        writeln!(
            out,
            "{suspicions} suspicions, {view_changes} view changes, {doubts} doubts, {leases_lost} leases lost"
        )?;
        writeln!(out, "links in use: {:.2?}", self.loads)?;
        let (rate, bytes) = (self.calls_per_s, self.bytes_read_per_call());
        write!(
            out,
            "{rate:.0} calls a second, {:.2} of the limit; {bytes:.0} bytes read a call",
            rate / self.limit_per_s
        )
    }
}
