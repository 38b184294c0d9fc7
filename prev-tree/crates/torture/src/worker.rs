//! A worker: one process that makes calls and records them.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use caller::redis;
use client::Server;
use fabric::{PoolFile, tcp};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use history::{Key, Outcome, Refusal, Request};
use rand::prelude::*;
use testkit::redis::Connection;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use crate::cluster::{GATEWAY_SILENCE_MAX, RETRY_PAUSE, Router};
use crate::load::{Caller, Family, Load, Names, SEAT_EVERY_MS, Tokens, bytes_of, now_ms};
use crate::order;
use crate::record::{CLIENT_BITS, Event, Record, Recorder, Rule, Window, now_ns};

/// How long a pool gets for anything that it must do sooner or later.
pub const PATIENCE: Duration = Duration::from_secs(60);
const PIPELINE_COMMANDS_MAX: usize = 16;

#[derive(clap::Args)]
struct Identity {
    /// The pool file
    #[arg(long, default_value = "pool/pool.toml")]
    pool: PathBuf,
    /// A new file for this worker's record
    #[arg(long)]
    record: PathBuf,
    /// A number that no other worker of this run has, nor this one before a restart
    #[arg(long, value_parser = clap::value_parser!(u32).range(..1 << (32 - CLIENT_BITS)))]
    id: u32,
    #[command(flatten)]
    names: Names,
    /// The deadline of each call through the library
    #[arg(long, default_value_t = 2000)]
    timeout_ms: u64,
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    identity: Identity,
    #[arg(long, default_value = "everything")]
    load: Load,
    /// Compute servers in this process, or connections to gateways
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..1 << CLIENT_BITS))]
    servers: u32,
    /// Callers on each server
    #[arg(long, default_value_t = 4)]
    depth: u32,
    /// Each caller's mean pause between calls or pipelines
    #[arg(long, default_value_t = 0)]
    pause_us: u64,
    /// Send pipelines to these gateways instead of using the library. PPOOL_PASSWORD is their password
    #[arg(long, value_name = "ADDRESS,...", value_delimiter = ',')]
    gateways: Vec<String>,
    /// Be a cluster client of those gateways: send one call at a time, and follow MOVED
    #[arg(long, requires = "gateways")]
    cluster: bool,
    /// Stop after this long [default: on SIGTERM or Ctrl-C]
    #[arg(long)]
    seconds: Option<u64>,
    /// Stop once this many calls have been done, with none between them unavailable
    #[arg(long)]
    calls: Option<u64>,
    /// Stop when a write is refused for lack of space
    #[arg(long)]
    until_full: bool,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

#[derive(clap::Args)]
pub struct AuditArgs {
    #[command(flatten)]
    identity: Identity,
    /// After reading a key, write 4 KB to it
    #[arg(long)]
    rewrite: bool,
    /// The records whose keys to read
    #[arg(required = true)]
    records: Vec<PathBuf>,
}

struct Worker<'a> {
    identity: &'a Identity,
    recorder: Arc<Recorder>,
    tokens: Tokens,
    stopping: Cell<bool>,
    done_in_a_row: Cell<u64>,
}

pub fn work(args: &Args) -> Result<()> {
    tcp::block_on(async {
        let interrupted = interrupted()?;
        let worker = Worker::new(&args.identity)?;
        let stop = async {
            tokio::select! {
                () = interrupted => {}
                () = sleep(Duration::from_secs(args.seconds.unwrap_or(u32::MAX.into()))) => {}
            }
            worker.stopping.set(true);
            std::future::pending().await
        };
        let client = async |index| match args.gateways.is_empty() {
            true => worker.serve(args, index).await,
            false if args.cluster => worker.follow(args, index).await,
            false => worker.pipeline(args, index).await,
        };
        tokio::select! {
            ended = try_join_all((0..args.servers).map(client)) => ended.map(drop),
            never = stop => never,
        }
    })
}

/// Ends on Ctrl-C or SIGTERM, which are caught from now on.
pub fn interrupted() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

pub fn audit(args: &AuditArgs) -> Result<()> {
    const CALLS_IN_FLIGHT: usize = 32;
    let record = Record::load(&args.records)?;
    let keys = record.history.calls.iter().flat_map(|call| call.request.keys());
    let keys: BTreeSet<Key> = keys.filter(|&key| !Family::Field.has(key)).collect();
    tcp::block_on(async {
        let worker = Worker::new(&args.identity)?;
        let server = worker.connect().await?;
        let insist = async |request: &dyn Fn() -> Request| {
            let began = Instant::now();
            loop {
                let request = request();
                let outcome = worker.call(&server, 0, &request).await?;
                if matches!(outcome, Outcome::Done(_)) {
                    return Ok(());
                }
                ensure!(
                    began.elapsed() < PATIENCE / 4,
                    "a key is blocked: {request:?} keeps ending as {outcome:?}"
                );
            }
        };
        let visit = async |key| {
            insist(&|| Request::Get { key }).await?;
            if args.rewrite { insist(&|| worker.tokens.put_large(key)).await } else { Ok(()) }
        };
        stream::iter(keys).map(Ok).try_for_each_concurrent(CALLS_IN_FLIGHT, &visit).await?;
        worker.retire(&server).await
    })
}

/// Retries, for a pool is often down when a worker starts.
pub async fn connect(pool: &Path, config: client::Config) -> Result<Server> {
    let (pool, began) = (PoolFile::load(pool)?, Instant::now());
    loop {
        match Server::connect(tcp::host(&pool)?, &pool.addresses(), config.clone()).await {
            Err(_) if began.elapsed() < PATIENCE => sleep(RETRY_PAUSE).await,
            server => return Ok(server?),
        }
    }
}

impl Worker<'_> {
    fn new(identity: &Identity) -> Result<Worker<'_>> {
        let recorder = Arc::new(Recorder::create(&identity.record)?);
        let (shared, worker) = (recorder.clone(), identity.id);
        std::thread::spawn(move || note_pauses(&shared, worker));
        Ok(Worker {
            identity,
            recorder,
            tokens: Tokens::new(worker),
            stopping: false.into(),
            done_in_a_row: 0.into(),
        })
    }

    fn client(&self, index: u32) -> u32 {
        self.identity.id << CLIENT_BITS | index
    }

    fn timeout(&self) -> Duration {
        Duration::from_millis(self.identity.timeout_ms)
    }

    async fn connect(&self) -> Result<Server> {
        let config = client::Config { timeout: self.timeout(), cache_bytes: 4 << 20, ..Default::default() };
        connect(&self.identity.pool, config).await
    }

    async fn retire(&self, server: &Server) -> Result<()> {
        let counters = serde_json::from_value(serde_json::to_value(server.stats())?)?;
        server.close().await;
        self.recorder.write(&Event::Counters { worker: self.identity.id, counters })
    }

    async fn call(&self, server: &Server, index: u32, request: &Request) -> Result<Outcome> {
        let call = self.recorder.called(self.client(index), request.clone(), Some(self.timeout()))?;
        let outcome = caller::call(server, request, |key| self.identity.names.of(key), bytes_of).await;
        self.recorder.returned(call, outcome.clone())?;
        if !matches!(outcome, Outcome::Done(_)) {
            sleep(RETRY_PAUSE).await;
        }
        Ok(outcome)
    }

    fn caller(&self, args: &Args, index: u32, lane: u32) -> Caller<'_> {
        let seed = args.seed.rotate_left(44) ^ u64::from(self.client(index)) << 12 ^ u64::from(lane);
        Caller::new(StdRng::seed_from_u64(seed), &self.tokens, !args.gateways.is_empty())
    }

    /// Pauses, and says whether to go on.
    async fn pace(&self, args: &Args, caller: &mut Caller<'_>) -> bool {
        let pause = match args.load {
            Load::Seats => Duration::from_millis(SEAT_EVERY_MS - now_ms() % SEAT_EVERY_MS),
            _ => Duration::from_micros(caller.random.random_range(0..=2 * args.pause_us)),
        };
        if !pause.is_zero() {
            tcp::sleep_until(Instant::now() + pause).await;
        }
        !self.stopping.get() && args.calls.is_none_or(|calls| self.done_in_a_row.get() < calls)
    }

    fn count(&self, args: &Args, outcome: &Outcome) {
        match outcome {
            Outcome::Done(_) => self.done_in_a_row.update(|done| done + 1),
            Outcome::NotDone(Refusal::Unavailable) => self.done_in_a_row.set(0),
            Outcome::NotDone(Refusal::Full) if args.until_full => self.stopping.set(true),
            _ => {}
        }
    }

    async fn serve(&self, args: &Args, index: u32) -> Result<()> {
        let server = self.connect().await?;
        let lane = async |lane| {
            let mut caller = self.caller(args, index, lane);
            while self.pace(args, &mut caller).await {
                let request = caller.next(args.load);
                let outcome = self.call(&server, index, &request).await?;
                caller.observe(&request, &outcome);
                self.count(args, &outcome);
            }
            anyhow::Ok(())
        };
        try_join_all((0..args.depth).map(&lane)).await?;
        self.retire(&server).await
    }

    async fn pipeline(&self, args: &Args, index: u32) -> Result<()> {
        let (mut caller, mut kept) = (self.caller(args, index, 0), None);
        let password = std::env::var("PPOOL_PASSWORD").ok();
        while self.pace(args, &mut caller).await {
            let address = args.gateways.choose(&mut caller.random).context("no gateway")?;
            let mut connection = match kept.take() {
                Some(connection) => connection,
                None => {
                    match timeout(GATEWAY_SILENCE_MAX, Connection::open(address, password.as_deref())).await {
                        Ok(Ok(connection)) => connection,
                        Ok(Err(error)) if error.kind() == ErrorKind::PermissionDenied => {
                            bail!("{address}: {error}")
                        }
                        _ => {
                            sleep(RETRY_PAUSE).await;
                            continue;
                        }
                    }
                }
            };
            let requests = self.draw_pipeline(args, index, &mut caller);
            let record = |request: &Request| self.recorder.called(self.client(index), request.clone(), None);
            let calls = requests.iter().map(record).collect::<Result<Vec<_>>>()?;
            let name = |key| self.identity.names.of(key);
            let commands: Vec<_> = requests.iter().map(|it| redis::commands(it, name, bytes_of)).collect();
            let mut alive =
                matches!(timeout(GATEWAY_SILENCE_MAX, connection.send(&commands.concat())).await, Ok(Ok(())));
            for ((request, call), commands) in requests.iter().zip(calls).zip(commands) {
                let mut answer = None;
                for _ in 0..if alive { commands.len() } else { 0 } {
                    answer = match timeout(GATEWAY_SILENCE_MAX, connection.reply()).await {
                        Ok(Err(error)) if error.kind() == ErrorKind::InvalidData => return Err(error.into()),
                        answer => answer.ok().and_then(Result::ok),
                    };
                    alive = answer.is_some();
                    if !alive {
                        break;
                    }
                }
                let outcome =
                    answer.map_or(Ok(Outcome::Unknown), |answer| redis::outcome(request, &answer))?;
                self.count(args, &outcome);
                self.recorder.returned(call, outcome)?;
            }
            // Moving on now and then brings load back to a gateway that has been restarted.
            kept = (alive && caller.random.random_bool(0.98)).then_some(connection);
        }
        Ok(())
    }

    async fn follow(&self, args: &Args, index: u32) -> Result<()> {
        let (mut caller, mut router) = (self.caller(args, index, 0), Router::new(&args.gateways));
        while self.pace(args, &mut caller).await {
            let request = caller.next(args.load);
            let call = self.recorder.called(self.client(index), request.clone(), None)?;
            let outcome = router.call(&request, &self.identity.names).await?;
            self.count(args, &outcome);
            self.recorder.returned(call, outcome)?;
        }
        let counters = [("redirects".into(), router.redirects)].into();
        self.recorder.write(&Event::Counters { worker: self.identity.id, counters })
    }

    /// Ordinary load, or a climb on this connection's ladder, or a look at another's.
    fn draw_pipeline(&self, args: &Args, index: u32, caller: &mut Caller) -> Vec<Request> {
        let (kind, other) = (caller.random.random_range(0..4), caller.random.random_range(0..args.servers));
        let commands = caller.random.random_range(1..=PIPELINE_COMMANDS_MAX);
        let request = |_| match (kind, caller.random.random_range(0..order::RUNGS)) {
            (0, rung) => caller.get_or_put(order::ladder_key(self.client(index), rung)),
            (1, rung) => Request::Get { key: order::ladder_key(self.client(other), rung) },
            _ => caller.next(args.load),
        };
        (0..commands).map(request).collect()
    }
}

/// Notes when the whole process stands still. Having its own thread, it does not excuse a library that blocks.
fn note_pauses(recorder: &Recorder, worker: u32) -> Result<()> {
    const NAP: Duration = Duration::from_millis(25);
    let mut from_ns = now_ns();
    loop {
        std::thread::sleep(NAP);
        let to_ns = now_ns();
        if to_ns > from_ns + 10 * NAP.as_nanos() as u64 {
            let window = Window { label: "paused".into(), from_ns, to_ns, rule: Rule::Paused { worker } };
            recorder.write(&Event::Window(window))?;
        }
        from_ns = to_ns;
    }
}
