//! Pipelined connections through real gateways, under faults: their commands must take effect in order.
//!
//! One writer sends numbered writes to a few keys, and readers send pipelines of reads. `order` judges what they
//! saw. With `SEED` set, only that seed runs, and its trace is printed.

mod backlogs;
mod blocking;
mod cached_gets;
mod calm;
mod cut_batches;
mod cut_off;
mod deadlines;
mod dialogue;
mod event_setting;
mod events;
mod fields;
mod given_up;
mod handover;
mod hoarders;
mod key_order;
mod later_commands;
mod libraries;
mod listings;
mod order;
mod outage;
mod overlap;
mod overload;
mod patience;
mod repeats;
mod replies;
mod rights;
mod script_batches;
mod slow_scripts;
mod snapshots;
mod socket;
mod stopped_clocks;
mod switches;
mod times;
mod tracking;
mod tries;
mod write_batches;

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;

use fabric::Host;
use futures::future::join_all;
use gateway::{Order, Service};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use self::order::{Fate, Log, Sighting};
use crate::machine::{Clock, Process, World};
use crate::pool::Pool;
use crate::recipe::{Recipe, ms};
use crate::run::{Verdict, run};

const SEEDS: u64 = 175;
const GATEWAYS: usize = 2;
const READERS: usize = 3;
const PIPELINE_DEPTH_MAX: usize = 12;

/// One thread of a gateway. It counts as a process, so that it can be paused or cut off by itself.
struct Thread {
    process: Rc<Process>,
    service: Rc<Service>,
}

struct Scene {
    pool: Rc<Pool>,
    keys: Vec<String>,
    threads_per_gateway: usize,
    /// Gateway by gateway.
    threads: RefCell<Vec<Thread>>,
    connections_made: Cell<u64>,
    log: RefCell<Log>,
    ends_at: fabric::Time,
}

fn start_gateway(pool: &Pool, index: usize, threads: usize, cluster_port: Option<u16>) -> Vec<Thread> {
    start_gateway_with(Order::Strict, pool, index, threads, cluster_port)
}

fn start_gateway_with(
    order: Order,
    pool: &Pool,
    index: usize,
    threads: usize,
    cluster_port: Option<u16>,
) -> Vec<Thread> {
    let wall_skew_ms = pool.recipe.wall_skew_ms as i64 * if index.is_multiple_of(2) { 1 } else { -1 };
    let process =
        |thread| Process::new(format!("gateway{index}.{thread}"), Clock { wall_skew_ms, ..Clock::TRUE });
    let processes: Vec<_> = (0..threads).map(process).collect();
    let hosts: Vec<_> = processes.iter().map(|process| pool.network.host(process)).collect();
    let services = Service::standalone(
        &hosts,
        &pool.recipe.client,
        order,
        pool.recipe.gateway_memory_bytes,
        cluster_port,
    );
    let start = |((process, host), service): ((_, Rc<dyn Host>), _)| {
        let service: Rc<Service> = Rc::new(service);
        let (running, addresses) = (service.clone(), pool.addresses());
        host.spawn(Box::pin(async move { panic!("{}", running.run(&addresses).await) }));
        Thread { process, service }
    };
    processes.into_iter().zip(hosts).zip(services).map(start).collect()
}

/// A client's end of a connection.
struct Client(BufReader<socket::Socket>);

impl Client {
    /// Returns as many replies as came before the connection broke. A bulk string is given without its header.
    async fn pipeline(&mut self, commands: &[String]) -> Vec<String> {
        let mut replies = Vec::new();
        if self.0.write_all((commands.join("\r\n") + "\r\n").as_bytes()).await.is_ok() {
            while replies.len() < commands.len()
                && let Ok(reply) = self.reply().await
            {
                replies.push(reply);
            }
        }
        replies
    }

    async fn reply(&mut self) -> io::Result<String> {
        let line = self.line().await?;
        if line.starts_with('$') && line != "$-1" { self.line().await } else { Ok(line) }
    }

    async fn line(&mut self) -> io::Result<String> {
        let mut line = String::new();
        self.0.read_line(&mut line).await?;
        line.strip_suffix("\r\n").map(String::from).ok_or(io::ErrorKind::UnexpectedEof.into())
    }
}

impl Scene {
    async fn open(pool: Rc<Pool>, threads_per_gateway: usize) -> Result<Scene, String> {
        pool.init().await?;
        pool.network.set_weather(pool.recipe.weather);
        let dice = &pool.world.dice;
        let keys_per_tag = dice.pick(&[1, 1, 2]);
        Ok(Scene {
            keys: (0..dice.within(2..=5)).map(|key| format!("{{{}}}{key}", key / keys_per_tag)).collect(),
            threads_per_gateway,
            threads: RefCell::new(
                (0..GATEWAYS)
                    .flat_map(|index| start_gateway(&pool, index, threads_per_gateway, None))
                    .collect(),
            ),
            connections_made: Cell::new(0),
            log: RefCell::default(),
            ends_at: pool.world.now() + pool.recipe.storm,
            pool,
        })
    }

    async fn under_faults<T>(&self, clients: impl Future<Output = T>) -> Result<T, String> {
        let everything = futures::future::join(clients, self.keep_striking());
        let limit = self.pool.recipe.storm + ms(30_000);
        Ok(self.pool.operator().timeout(limit, everything).await.ok_or("a command is never answered")?.0)
    }

    fn goes_on(&self) -> bool {
        self.pool.world.now() < self.ends_at
    }

    fn connect(&self) -> Client {
        self.connect_to(self.pool.world.dice.below(GATEWAYS * self.threads_per_gateway))
    }

    fn connect_to(&self, thread: usize) -> Client {
        // A small buffer cuts requests and replies at any byte.
        self.connect_with(thread, self.pool.world.dice.pick(&[7, 100, 10_000]))
    }

    fn connect_with(&self, thread: usize, bytes: usize) -> Client {
        let service = self.threads.borrow()[thread].service.clone();
        self.connections_made.update(|count| count + 1);
        Client::connect(&self.pool.world, &service, self.connections_made.get(), bytes)
    }

    /// Sends random pipelines until the storm ends. Only one client may be the `writer`.
    async fn keep_sending(&self, writer: bool, depth_max: usize) {
        let world = &self.pool.world;
        let mut client = self.connect();
        while self.goes_on() {
            let depth = world.dice.within(1..=depth_max);
            let acknowledged = self.log.borrow().last_acknowledged();
            let steps = Vec::from_iter((0..depth).map(|_| self.draw_step(writer)));
            let commands = Vec::from_iter(steps.iter().map(|step| self.command(step)));
            let replies = client.pipeline(&commands).await;
            world.note(format_args!("{commands:?} -> {replies:?}"));
            self.record(acknowledged, &steps, &replies);
            if replies.len() < depth {
                client = self.connect();
            }
            world.sleep(world.dice.any_scale(ms(4))).await;
        }
    }

    fn draw_step(&self, writer: bool) -> Step {
        let dice = &self.pool.world.dice;
        let key = dice.below(self.keys.len());
        match dice.below(8) {
            1.. if writer => Step::Write { key, number: self.log.borrow_mut().begin_write(key) },
            0 if !writer => Step::WriteAside,
            _ => Step::Read { key },
        }
    }

    /// Each kind of command has a plain form, and one that goes the way of an update.
    fn command(&self, step: &Step) -> String {
        let plain = !self.pool.world.dice.one_in(4);
        match *step {
            Step::Write { key, number } if plain => format!("SET {} {number}", self.keys[key]),
            Step::Write { key, number } => format!("SET {} {number} KEEPTTL", self.keys[key]),
            Step::Read { key } if plain => format!("GET {}", self.keys[key]),
            Step::Read { key } => format!("GETRANGE {} 0 -1", self.keys[key]),
            Step::WriteAside => "SET aside 0".into(),
        }
    }

    fn record(&self, acknowledged: usize, steps: &[Step], replies: &[String]) {
        let mut log = self.log.borrow_mut();
        let mut sightings = Vec::new();
        for (step, reply) in steps.iter().zip(replies) {
            let failed = reply.starts_with('-');
            self.pool.count(if failed { "commands failed" } else { "commands done" }, 1);
            match *step {
                Step::Write { number, .. } if reply.starts_with("-UNKNOWN") => {
                    log.end_write(number, Fate::Unknown)
                }
                Step::Write { number, .. } if failed => log.end_write(number, Fate::Refused),
                Step::Write { key, number } => {
                    log.end_write(number, Fate::Acknowledged);
                    sightings.push(Sighting { key, number });
                }
                Step::Read { key } if reply.is_empty() || reply == "$-1" => {
                    sightings.push(Sighting { key, number: 0 })
                }
                Step::Read { key } if !failed => {
                    sightings
                        .push(Sighting { key, number: reply.parse().expect("only numbers are written") });
                }
                Step::Read { .. } | Step::WriteAside => {}
            }
        }
        log.add_pipeline(acknowledged, sightings);
    }

    fn restart_gateway(&self, index: usize) {
        self.restart_gateway_with(Order::Strict, index);
    }

    fn restart_gateway_with(&self, order: Order, index: usize) {
        let places = index * self.threads_per_gateway..(index + 1) * self.threads_per_gateway;
        self.threads.borrow()[places.clone()].iter().for_each(|thread| self.pool.world.kill(&thread.process));
        let new = start_gateway_with(order, &self.pool, index, self.threads_per_gateway, None);
        self.threads.borrow_mut().splice(places, new);
    }

    /// Faults that hold up some commands of a pipeline and not others, or cut one short.
    async fn keep_striking(&self) {
        let Pool { world, network, recipe, .. } = &*self.pool;
        let dice = &world.dice;
        while self.goes_on() {
            world.sleep(dice.any_scale(recipe.fault_gap)).await;
            let index = dice.below(GATEWAYS * self.threads_per_gateway);
            let gateway = self.threads.borrow()[index].process.clone();
            let model = dice.pick(&network.boxes);
            let length = dice.any_scale(recipe.fault_length);
            let until = world.now() + length;
            match dice.below(16) {
                0..4 => model.process().pause_until(until),
                4..7 => network.cut(Some(gateway), Some(model.process()), until),
                7..10 => network.cut(Some(model.process()), Some(gateway), until),
                10..12 => network.stall(gateway, until),
                12 => network.reset(length, |from, _| Rc::ptr_eq(from, &gateway)),
                13 => gateway.pause_until(until),
                14 => self.restart_gateway(index / self.threads_per_gateway),
                _ => {
                    model.lose_power(world);
                    world.sleep(length).await;
                    model.boot(world);
                }
            }
        }
    }
}

enum Step {
    Write {
        key: usize,
        number: usize,
    },
    Read {
        key: usize,
    },
    /// A write of a key that nobody reads. The reads after it ask for their commit watermarks meanwhile.
    WriteAside,
}

async fn storm(scene: Scene) -> Result<(), String> {
    scene
        .under_faults(join_all(
            (0..=READERS).map(|client| scene.keep_sending(client == 0, PIPELINE_DEPTH_MAX)),
        ))
        .await?;
    scene.log.borrow().judge()
}

trait Script: AsyncFnOnce(Scene) -> Result<(), String> + Copy + 'static {}

impl<F: AsyncFnOnce(Scene) -> Result<(), String> + Copy + 'static> Script for F {}

#[derive(Clone, Copy)]
enum Clocks {
    /// The checker then allows for no skew.
    True,
    Skewed,
}

fn run_seed(
    seed: u64,
    threads_per_gateway: usize,
    traced: bool,
    clocks: Clocks,
    script: impl Script,
) -> Verdict {
    let world = World::new(seed, traced);
    let mut recipe = Recipe::draw(&world.dice);
    if let Clocks::True = clocks {
        recipe.wall_skew_ms = 0;
    }
    run(Pool::new(world, recipe), async move |pool| {
        script(Scene::open(pool, threads_per_gateway).await?).await
    })
}

/// With several threads, most calls are handed to another one, their key's home.
const THREADS_PER_GATEWAY: [usize; 2] = [1, 3];

fn run_seeds(clocks: Clocks, script: impl Script) {
    THREADS_PER_GATEWAY.into_iter().for_each(|threads| run_seeds_with(threads, clocks, script));
}

fn run_seeds_with(threads_per_gateway: usize, clocks: Clocks, script: impl Script) {
    let chosen = std::env::var("SEED").ok().map(|seed| seed.parse().expect("SEED is a number"));
    let mut done = 0;
    let mut failed = 0;
    for seed in chosen.map_or(0..SEEDS, |seed| seed..seed + 1) {
        let verdict = run_seed(seed, threads_per_gateway, chosen.is_some(), clocks, script);
        verdict.trace.iter().for_each(|line| println!("{line}"));
        assert_eq!(verdict.failure, None, "seed {seed}");
        done += verdict.counts.get("commands done").unwrap_or(&0);
        failed += verdict.counts.get("commands failed").unwrap_or(&0);
    }
    println!("{done} commands were done, and {failed} failed");
    assert!(chosen.is_some() || (done > 10_000 && failed > 0), "the test has gone blunt");
}

#[test]
fn pipelines_take_effect_in_order() {
    run_seeds(Clocks::Skewed, storm);
}

#[test]
fn a_seed_with_gateways_replays_exactly() {
    for (seed, threads) in (0..4).flat_map(|seed| THREADS_PER_GATEWAY.map(|threads| (seed, threads))) {
        assert!(
            run_seed(seed, threads, true, Clocks::Skewed, storm).trace
                == run_seed(seed, threads, true, Clocks::Skewed, storm).trace,
            "seed {seed}"
        );
    }
}
