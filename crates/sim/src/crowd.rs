//! Many servers on a few hot keys, with the default settings and no fault. Simulated boxes and servers are
//! infinitely fast, so whatever a call waits for here is the protocol's doing, and no lack of CPU.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use client::typed::Order;
use client::{Condition, Error, Expiry, NodeCache, Server, Stats};
use futures::future::join_all;
use layout::Geometry;

use crate::machine::{CONNECT_LIMIT, Clock, Process, Weather, World};
use crate::pool::Pool;
use crate::recipe::{Recipe, ms};
use crate::run::run;

const CALLS_AFTERWARDS: usize = 50;
/// About what Linux gives a thread while others wait for its core.
const SLICE: Duration = Duration::from_millis(3);

/// What a caller does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Act {
    Put,
    /// A put with a time to live.
    PutInTime,
    /// A get, and then a put if the key is still at that version. Only the put is timed.
    PutIf,
    /// The same as a gateway does it: by an update, which finds out for itself that it need not write.
    UpdateIf,
    Increment,
    /// Deletes the key that the puts go to.
    Delete,
    /// Reads a value and replaces it. No other server can do that for it, and no other write can stand in for it.
    Update,
    /// The same, on another key of the counter's bucket.
    UpdateBesideCounter,
    /// The same, on another key of the bucket that the puts go to.
    UpdateBesideValue,
    /// An update that also reads the time and sets a deadline, as a rate limiter does.
    UpdateInTime,
    Get,
    /// A get by an update that also asks for the time.
    GetInTime,
    /// Adds a new member to a large sorted set, for which it needs a path through the latest tree.
    Join,
    /// The same in a transaction, which also writes a key of its own.
    JoinAcrossTags,
    /// Moves that set's first member to its end.
    Requeue,
    /// Asks for a member's rank.
    Rank,
}

/// Who calls, and how. Each caller makes one call after another.
#[derive(Clone, Debug, clap::Parser)]
pub struct Crowd {
    #[arg(long, default_value_t = 300)]
    pub servers: usize,
    /// Callers on each server.
    #[arg(long, default_value_t = 1)]
    pub depth: usize,
    /// Further servers, each with one caller that does only this.
    #[arg(long, value_delimiter = ',')]
    pub loners: Vec<Act>,
    /// Each call is one of these. Name one several times to make it likelier.
    #[arg(long, value_delimiter = ',', default_value = "increment")]
    pub acts: Vec<Act>,
    /// The key of rank n is drawn in proportion to 1 / n.
    #[arg(long, default_value_t = 1)]
    pub keys: usize,
    /// All keys are equally likely instead.
    #[arg(long)]
    pub even: bool,
    /// The mean pause between two calls of a caller, in round trips. It stands for its calls on other keys.
    #[arg(long, default_value_t = 0)]
    pub rest_round_trips: u32,
    /// The mean. Single ones take from 0.4 to 1.6 times as long.
    #[arg(long, default_value_t = 200)]
    pub round_trip_us: u64,
    /// One frame in this many is up to ten round trips late, as when a thread loses its core.
    #[arg(long, default_value_t = 0)]
    pub late_one_in: usize,
    /// The machine is short of cores: each box and each server runs for a slice, and then waits for up to this long.
    #[arg(long, default_value_t = 0)]
    pub starved_ms: usize,
    /// What each sorted set begins with. With any, segments are as large as a real box's, and so are the nodes of a tree.
    #[arg(long, default_value_t = 0)]
    pub members: u64,
    /// A log of posts has room for only 64 receipts, however many servers there are.
    #[arg(long)]
    pub small_log: bool,
    #[arg(long, default_value_t = 3)]
    pub boxes: usize,
    /// How long calls are begun for, in round trips.
    #[arg(long, default_value_t = 2000)]
    pub round_trips: u32,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// How a crowd fared.
#[derive(Default)]
pub struct Fortunes {
    /// For each act, how many round trips each call took, in rising order.
    pub waits: BTreeMap<Act, Vec<f64>>,
    pub failures: Vec<(Act, Error)>,
    pub stats: Stats,
    /// The loners' share of that.
    pub loner_stats: Stats,
    /// The round trips that one server then takes for [`CALLS_AFTERWARDS`] calls by itself.
    pub afterwards: f64,
}

impl Fortunes {
    pub(crate) fn note(&mut self, act: Act, round_trips: f64, outcome: Result<(), Error>) {
        self.waits.entry(act).or_default().push(round_trips);
        self.failures.extend(outcome.err().map(|error| (act, error)));
    }

    /// The round trips within which this share of all calls ended, but for the gets.
    pub fn wait_of_writes(&self, share: f64) -> f64 {
        let writes = self.waits.iter().filter(|&(&act, _)| act != Act::Get);
        let mut waits = Vec::from_iter(writes.flat_map(|(_, waits)| waits.iter().copied()));
        waits.sort_by(f64::total_cmp);
        waits.get((waits.len().saturating_sub(1) as f64 * share) as usize).copied().unwrap_or(0.0)
    }

    /// The round trips within which this share of an act's calls ended.
    pub fn wait(&self, act: Act, share: f64) -> f64 {
        let waits = &self.waits[&act];
        waits[((waits.len() - 1) as f64 * share) as usize]
    }
}

impl fmt::Display for Fortunes {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (&act, waits) in &self.waits {
            let [median, p99, longest] = [0.5, 0.99, 1.0].map(|share| self.wait(act, share));
            let failed = |wanted: fn(Error) -> bool| {
                self.failures.iter().filter(|&&(failed, error)| failed == act && wanted(error)).count()
            };
            let (unknown, refused) = (failed(|it| it == Error::Unknown), failed(|it| it != Error::Unknown));
            write!(out, "{act:?}: {} calls, {unknown} unknown, {refused} refused; ", waits.len())?;
            writeln!(out, "round trips: median {median:.1}, p99 {p99:.1}, longest {longest:.1}")?;
        }
        let [median, p99, longest] = [0.5, 0.99, 1.0].map(|share| self.wait_of_writes(share));
        writeln!(out, "all but gets: median {median:.1}, p99 {p99:.1}, longest {longest:.1}")?;
        if self.afterwards > 0.0 {
            writeln!(out, "{CALLS_AFTERWARDS} calls afterwards: {:.0} round trips", self.afterwards)?;
        }
        let Stats { exchanges, primary_swaps, view_changes, .. } = self.stats;
        let each = |count| count as f64 / self.waits.values().map(Vec::len).sum::<usize>() as f64;
        let (exchanges, swaps) = (each(exchanges), each(primary_swaps));
        write!(
            out,
            "for each call {exchanges:.1} exchanges and {swaps:.2} swaps; {view_changes} view changes"
        )
    }
}

impl Crowd {
    /// Runs the crowd on a pool of its own.
    pub fn gather(&self) -> Result<Fortunes, String> {
        let world = World::new(self.seed, false);
        let recipe = self.recipe(Recipe::draw(&world.dice));
        let fortunes = Rc::new(RefCell::new(Fortunes::default()));
        let (crowd, noted) = (self.clone(), fortunes.clone());
        let verdict = run(Pool::new(world, recipe), async move |pool| crowd.play(&pool, &noted).await);
        let mut fortunes = fortunes.take();
        fortunes.waits.values_mut().for_each(|waits| waits.sort_by(f64::total_cmp));
        verdict.failure.map_or(Ok(fortunes), Err)
    }

    fn recipe(&self, drawn: Recipe) -> Recipe {
        let (servers, partitions) = ((self.servers + self.loners.len()) as u64, self.boxes as u32);
        let (segments, segment_bytes) = match (self.members, servers) {
            (1.., _) => (384 + servers * 4, 128 << 10),
            // A log of posts takes at most half of a segment, and this one may have a receipt for each server.
            (0, 64..) if !self.small_log => (256 + servers * 6, 32 << 10),
            (0, _) => (2048 + servers * 16, 4096),
        };
        Recipe {
            boxes: self.boxes,
            spares: 0,
            region_bytes: (1 << 20) + segments * (u64::from(segment_bytes) + 136),
            // As much for each lease as a real box has.
            scratch_bytes: (servers * 2 + 512) << 13,
            lease_slots: servers as u32 * 2 + 512,
            geometry: Geometry {
                partitions,
                buckets_per_partition: 1024,
                arrays: 8,
                segment_bytes,
                ..drawn.geometry
            },
            metas: 1,
            menders: 1,
            client: client::Config { cache_bytes: 0, ..Default::default() },
            meta: Default::default(),
            mender: Default::default(),
            drift: false,
            wall_skew_ms: 0,
            ..drawn
        }
    }

    async fn play(&self, pool: &Rc<Pool>, fortunes: &RefCell<Fortunes>) -> Result<(), String> {
        let (world, round_trip) = (&pool.world, Duration::from_micros(self.round_trip_us));
        pool.init().await?;
        let calm = Weather { delay: round_trip * 4 / 5, ..Weather::CALM };
        pool.network.set_weather(Weather { late_one_in: self.late_one_in, lag: round_trip * 10, ..calm });
        let new_process = |number| Process::new(format!("crowd{number}"), Clock::TRUE);
        let mut processes = Vec::from_iter((0..self.servers + self.loners.len()).map(new_process));
        // The simulated network gives a greeting less time than some crowds' round trips take.
        let Weather { delay, lag, late_one_in, .. } = pool.network.weather();
        let slowest_frame = if late_one_in == 0 { delay } else { delay + lag };
        let retries = if slowest_frame * 2 > CONNECT_LIMIT { 2 } else { 0 };
        let connect = async |process| {
            let addresses = pool.addresses();
            let config =
                client::Config { node_cache: NodeCache::new(64 << 20), ..pool.recipe.client.clone() };
            let attempt = || Server::connect(pool.network.host(process), &addresses, config.clone());
            for _ in 0..retries {
                if let Ok(server) = attempt().await {
                    return Ok(server);
                }
            }
            attempt().await.map_err(|error| error.to_string())
        };
        let servers = futures::future::try_join_all(processes.iter().map(connect)).await?;
        for (key, first) in
            (0..self.keys).flat_map(|key| (0..self.members).step_by(1000).map(move |it| (key, it)))
        {
            let members = Vec::from_iter((first..self.members.min(first + 1000)).map(member));
            servers[0]
                .sorted_set(room(key), move |room| room.add(&members))
                .await
                .map_err(|it| it.to_string())?;
        }
        world.sleep(ms(50)).await;

        let end = world.now() + round_trip * self.round_trips;
        let keys: Vec<_> =
            (0..self.keys).map(|key| (key, 1_000_000 / if self.even { 1 } else { key + 1 })).collect();
        let keep_calling = async |(server, acts): (&Server, &[Act])| {
            loop {
                world.sleep(world.dice.up_to(round_trip * self.rest_round_trips * 2)).await;
                if world.now() >= end {
                    return;
                }
                let (act, key) = (world.dice.pick(acts), world.dice.weighted(&keys).expect("there is a key"));
                let (waited, outcome) = call(world, server, act, key).await;
                fortunes.borrow_mut().note(act, waited.div_duration_f64(round_trip), outcome);
            }
        };
        let (many, loners) = servers.split_at(self.servers);
        let many = many.iter().flat_map(|server| std::iter::repeat_n((server, &self.acts[..]), self.depth));
        let calls = join_all(many.chain(loners.iter().zip(self.loners.chunks(1))).map(keep_calling));
        let starve = async |process: &Rc<Process>| {
            while self.starved_ms > 0 && world.now() < end {
                let wait = world.dice.up_to(ms(self.starved_ms));
                process.pause_until(world.now() + wait);
                world.sleep(wait + SLICE).await;
            }
        };
        processes.extend(pool.network.boxes.iter().map(|model| model.process()));
        futures::join!(calls, join_all(processes.iter().map(starve)));
        servers.iter().for_each(|server| fortunes.borrow_mut().stats += server.stats());
        loners.iter().for_each(|server| fortunes.borrow_mut().loner_stats += server.stats());
        for _ in 0..CALLS_AFTERWARDS {
            let (waited, _) = call(world, &servers[0], self.acts[0], 0).await;
            fortunes.borrow_mut().afterwards += waited.div_duration_f64(round_trip);
        }
        Ok(())
    }
}

fn room(key: usize) -> String {
    format!("room {key}")
}

fn member(number: u64) -> (String, f64) {
    (format!("fan {number:020}"), (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as f64)
}

/// How long the call took, and how it ended.
pub(crate) async fn call(
    world: &World,
    server: &Server,
    act: Act,
    key: usize,
) -> (Duration, Result<(), Error>) {
    let (value, counter) = (format!("{{value {key}}}"), format!("{{counter {key}}}"));
    let update = |key: String| {
        server.update([key.clone()], move |update| update.put(&key, update.value_bytes(&key).to_string()))
    };
    let seen = if matches!(act, Act::PutIf | Act::UpdateIf) { server.get(&value).await } else { Ok(None) };
    let began = world.now();
    let outcome = match (act, seen) {
        (_, Err(error)) => Err(error),
        (Act::Put, _) => server.put(value, "put").await,
        (Act::PutInTime, _) => server.put_expiring(value, "put", Expiry::After(ms(60_000))).await,
        (Act::PutIf, Ok(seen)) => {
            let condition = seen.map_or(Condition::Absent, |item| Condition::At(item.version));
            server.put_if(value, "put if", Expiry::Never, condition).await.map(drop)
        }
        (Act::UpdateIf, Ok(seen)) => {
            let seen = seen.map(|item| item.version);
            let put_if_unchanged = move |update: &mut client::Update| {
                if update.version(&value) == seen {
                    update.put(&value, "update if");
                }
            };
            server.update([format!("{{value {key}}}")], put_if_unchanged).await
        }
        (Act::Increment, _) => server.increment(counter, 1, 0..=i64::MAX).await.map(drop),
        (Act::Delete, _) => server.delete(value).await.map(drop),
        (Act::Update, _) => update(value).await,
        (Act::UpdateInTime, _) => {
            let renew = move |update: &mut client::Update| {
                update.put_expiring(
                    &value,
                    update.value_bytes(&value).to_string(),
                    Expiry::At(update.now() + ms(60_000)),
                );
            };
            server.update([format!("{{value {key}}}")], renew).await
        }
        (Act::Get, _) => server.get(value).await.map(drop),
        (Act::GetInTime, _) => server.update([value], |update| update.unix_ms()).await.map(drop),
        (Act::Join, _) => {
            let fan = [member(world.dice.word())];
            server.sorted_set(room(key), move |room| room.add(&fan)).await.map(drop)
        }
        (Act::JoinAcrossTags, _) => {
            let fan = [member(world.dice.word())];
            let keys = [room(key), fan[0].0.clone()];
            let join = move |update: &mut client::Update| {
                update.put(&fan[0].0, "waiting");
                update.sorted_set(room(key), |room| room.add(&fan))
            };
            server.update(keys, join).await.flatten().map(drop)
        }
        (Act::Requeue, _) => {
            let requeue = server.sorted_set(room(key), |room| {
                let first = room.pop(1, Order::Ascending)?;
                room.add(&Vec::from_iter(first.into_iter().map(|(fan, score)| (fan, score + 2f64.powi(32)))))
            });
            requeue.await.map(drop)
        }
        (Act::Rank, _) => {
            let (fan, _) = member(world.dice.below(1000) as u64);
            server.sorted_set(room(key), move |room| room.rank(&fan)).await.map(drop)
        }
        (Act::UpdateBesideValue, _) => update(format!("{value} neighbour")).await,
        (Act::UpdateBesideCounter, _) => update(format!("{counter} neighbour")).await,
    };
    (world.now() - began, outcome)
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    fn gather(flags: &str) -> Fortunes {
        let fortunes = Crowd::parse_from(format!("crowd {flags}").split(' ')).gather().unwrap();
        assert!(fortunes.failures.is_empty(), "{fortunes}");
        fortunes
    }

    /// The deadline is 330 round trips away.
    #[test]
    fn no_increment_fails_among_busy_servers_with_many_counters() {
        gather(
            "--servers 100 --depth 8 --keys 30 --rest-round-trips 25 --round-trip-us 6000 --round-trips 500",
        );
    }

    /// docs/known-issues.md. A string takes this rate, below. Most seeds refuse some writes, just after the set was filled.
    #[test]
    #[should_panic(expected = "writes have been refused")]
    fn no_write_to_a_large_collection_fails_while_the_deadline_has_eight_round_trips_for_each_server() {
        let flags = "crowd --servers 35 --acts join --members 50000 --round-trip-us 7000 --round-trips 3000";
        for seed in 0..12 {
            let fortunes = Crowd { seed, ..Crowd::parse_from(flags.split(' ')) }.gather().unwrap();
            assert!(fortunes.failures.iter().all(|&(_, error)| error == Error::Unavailable), "{fortunes}");
            assert!(fortunes.failures.is_empty(), "writes have been refused: {fortunes}");
        }
    }

    /// If each reader claimed the bucket while it fetched, the median would be 15.
    #[test]
    fn readers_of_a_large_collection_do_not_hold_its_writer_up() {
        let fortunes =
            gather("--servers 16 --depth 4 --acts rank --loners join --members 50000 --round-trips 1500");
        assert!(fortunes.wait(Act::Join, 0.5) < 13.0, "{fortunes}");
    }

    #[test]
    fn busy_servers_do_not_keep_each_other_from_a_large_collection() {
        let acts = "--acts join,requeue,rank --members 50000";
        let fortunes =
            gather(&format!("--servers 16 --depth 32 {acts} --round-trip-us 2000 --round-trips 3000"));
        assert!(fortunes.wait(Act::Requeue, 0.99) < 500.0, "{fortunes}");
    }

    /// The rate that docs/guarantees.md promises: the deadline is 285 round trips away, and each server needs eight of them.
    #[test]
    fn no_update_fails_while_the_deadline_has_eight_round_trips_for_each_server() {
        gather("--servers 35 --depth 4 --acts update --round-trip-us 7000 --round-trips 1500");
    }

    /// An update is refused once it has waited about 265 round trips. The unluckiest of a run must stay well short of that,
    /// or some seeds have refusals.
    #[test]
    fn the_unluckiest_update_has_time_to_spare_at_that_rate() {
        let flags = "--servers 35 --depth 4 --acts update --round-trip-us 7000 --round-trips 1500";
        let longest = |seed| gather(&format!("{flags} --seed {seed}")).wait(Act::Update, 1.0);
        let mean = (48..60).map(longest).sum::<f64>() / 12.0;
        assert!(mean < 240.0, "the unluckiest waits for {mean:.0} round trips");
    }

    /// Their check of the clock must not make a turn longer.
    #[test]
    fn no_update_that_reads_the_time_fails_at_that_rate_either() {
        let flags =
            "crowd --servers 35 --depth 4 --acts update-in-time --round-trip-us 7000 --round-trips 1500";
        for seed in 0..16 {
            let fortunes = Crowd { seed, ..Crowd::parse_from(flags.split(' ')) }.gather().unwrap();
            assert!(fortunes.failures.iter().all(|&(_, error)| error != Error::Unknown), "{fortunes}");
            assert!(fortunes.failures.is_empty(), "{} updates have been refused", fortunes.failures.len());
        }
    }

    #[test]
    fn no_update_that_reads_the_time_fails_while_each_server_has_fourteen_round_trips() {
        gather("--servers 20 --depth 4 --acts update-in-time --round-trip-us 7000 --round-trips 1500");
    }

    /// There is no time for turns: the deadline is 285 round trips away.
    #[test]
    fn puts_with_a_time_to_live_are_absorbed_too() {
        for acts in ["put-in-time", "put-in-time,put,get,get"] {
            let fortunes =
                gather(&format!("--servers 300 --acts {acts} --round-trip-us 7000 --round-trips 500"));
            assert!(fortunes.wait(Act::PutInTime, 1.0) < 100.0, "{fortunes}");
        }
    }

    /// Whoever loses the race finds a state that is later than its call, and needs no swap of its own.
    #[test]
    fn a_crowd_that_deletes_an_absent_key_shares_its_swaps() {
        let fortunes = gather("--servers 300 --acts delete --round-trip-us 7000 --round-trips 200");
        assert!(fortunes.wait(Act::Delete, 1.0) < 100.0, "{fortunes}");
    }

    #[test]
    fn guards_starve_no_reader_and_no_other_writer() {
        let acts = "update-in-time,update-in-time,get,get,get-in-time,update,put";
        gather(&format!("--servers 24 --depth 4 --acts {acts} --round-trip-us 7000 --round-trips 1500"));
    }

    #[test]
    fn those_who_lift_guards_starve_no_update_that_reads_the_time() {
        for acts in ["get", "get-in-time", "update", "put"] {
            let crowd =
                "--servers 16 --depth 4 --loners update-in-time --round-trip-us 7000 --round-trips 1000";
            gather(&format!("{crowd} --acts {acts}"));
        }
    }

    /// One frame in ten is up to 100 ms late. If each such frame deposed a primary, one call in 200 would end unknown.
    #[test]
    fn late_frames_depose_few_primaries() {
        let flags = "crowd --servers 12 --depth 300 --keys 100 --even --rest-round-trips 60 --round-trip-us 10000 \
                     --late-one-in 10 --round-trips 1000";
        let fortunes = Crowd::parse_from(flags.split(' ')).gather().unwrap();
        let unknown = fortunes.failures.iter().filter(|&&(_, error)| error == Error::Unknown).count();
        assert!(fortunes.stats.view_changes < 200 && unknown < 10, "{fortunes}");
    }

    #[test]
    fn no_server_stalls_when_a_counter_suddenly_gets_hot() {
        let fortunes = gather("--servers 300 --round-trips 300");
        assert!(fortunes.wait(Act::Increment, 1.0) < 100.0, "{fortunes}");
    }

    #[test]
    fn a_crowd_that_outgrows_its_log_leaves_no_increment_unknown() {
        gather("--servers 300 --round-trips 300 --small-log");
        let flags = "crowd --servers 150 --round-trips 400 --round-trip-us 7000 --small-log";
        let fortunes = Crowd::parse_from(flags.split(' ')).gather().unwrap();
        assert!(fortunes.failures.iter().all(|&(_, error)| error != Error::Unknown), "{fortunes}");
    }

    /// A call takes five or six round trips, so a turn for each server takes about 1,700.
    #[test]
    fn no_server_waits_for_more_than_two_turns_of_all_the_others() {
        let fortunes = gather("--servers 300 --acts update --round-trips 4000");
        assert!(fortunes.wait(Act::Update, 1.0) < 3400.0, "{fortunes}");
    }

    /// A turn for each server takes about 100 round trips.
    #[test]
    fn a_small_crowd_takes_turns() {
        let fortunes = gather("--servers 24 --acts update");
        assert!(fortunes.wait(Act::Update, 1.0) < 300.0, "{fortunes}");
    }

    /// It waits for the swap before its own and both its copies, and then takes three round trips.
    #[test]
    fn a_busy_server_swaps_at_every_third_round_trip() {
        let fortunes = gather("--servers 1 --depth 50 --acts increment --rest-round-trips 5");
        assert!(fortunes.wait(Act::Increment, 0.5) < 6.0, "{fortunes}");
    }

    /// A get takes four exchanges with no writer. If it did the work of each writer that is late, it would take over eight.
    #[test]
    fn a_get_costs_little_more_beside_a_crowd_of_late_writers() {
        let fortunes = gather("--servers 300 --acts put --loners get --late-one-in 4");
        let exchanges = fortunes.loner_stats.exchanges as f64 / fortunes.waits[&Act::Get].len() as f64;
        assert!(exchanges < 6.5, "a get has taken {exchanges:.1} exchanges");
    }

    #[test]
    fn a_busy_server_lets_a_rival_in() {
        let fortunes = gather("--servers 1 --depth 50 --rest-round-trips 5 --loners update-beside-counter");
        assert!(fortunes.wait(Act::UpdateBesideCounter, 1.0) < 50.0, "{fortunes}");
    }

    /// The deadline is 130 round trips away.
    #[test]
    fn no_write_starves_among_busy_servers_whose_puts_are_absorbed() {
        let acts = format!("{}put-if,put-if,put-if,increment,update-beside-value", "put,".repeat(150));
        let servers = "--servers 24 --depth 32 --keys 20 --rest-round-trips 5";
        // In some of these, two hot buckets have the same first place for their claims.
        for seed in 0..8 {
            gather(&format!("{servers} --acts {acts} --round-trip-us 15000 --round-trips 600 --seed {seed}"));
        }
    }

    #[test]
    fn a_crowd_leaves_no_long_pause_behind() {
        let fortunes = gather("--servers 300 --acts update --round-trips 100");
        assert!(fortunes.afterwards < 1000.0, "{fortunes}");
    }
}
