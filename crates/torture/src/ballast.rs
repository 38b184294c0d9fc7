//! **Ballast**: billions of keys whose values follow from their numbers, so that any machine can check any of them.
//!
//! Keys are numbered in the order of their hash slots. So whoever goes through a run of them talks to three boxes at a
//! time, and fills its frames however large the pool is.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use client::{HashSlot, Server};
use fabric::tcp;
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use rand::prelude::*;

use crate::cluster::RETRY_PAUSE;
use crate::load::now_ms;
use crate::worker::connect;

/// A thread takes so many numbers at a time.
const BATCH_KEYS: u64 = 256;
const EVIDENCE_SHOWN_MAX: u64 = 10;

#[derive(clap::Args)]
pub struct Args {
    action: Action,
    /// The pool file
    #[arg(long, default_value = "pool/pool.toml")]
    pool: PathBuf,
    /// How many keys there are, in all parts together. Their names depend on it
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..1 << 40))]
    keys: u64,
    /// Names start with this, and have 12 more bytes
    #[arg(long, default_value = "bal:")]
    prefix: String,
    /// The size of each value
    #[arg(long, default_value_t = 64)]
    value_bytes: u16,
    /// The keys are cut into this many runs
    #[arg(long, default_value_t = 1)]
    parts: u16,
    /// The run that this process takes, from 0
    #[arg(long, default_value_t = 0)]
    part: u16,
    /// Each is a compute server
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
    /// Calls in flight on each thread
    #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u16).range(1..))]
    depth: u16,
    /// The most calls a second
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Stop after this many keys
    #[arg(long)]
    calls: Option<u64>,
    /// A call that fails is counted, and sent again for this long
    #[arg(long, default_value_t = 600)]
    patience_s: u64,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Action {
    /// Put each key
    Put,
    /// Get each key, and check it
    Get,
    /// The same for keys that are drawn at random
    Sample,
}

#[derive(Default)]
struct Counts {
    taken: AtomicU64,
    done: AtomicU64,
    failed: AtomicU64,
    wrong: AtomicU64,
}

impl Args {
    fn numbers(&self) -> Range<u64> {
        let boundary = |part: u16| self.keys * u64::from(part) / u64::from(self.parts);
        boundary(self.part)..boundary(self.part + 1)
    }

    fn name(&self, number: u64) -> Vec<u8> {
        let mut name = format!("{}{number:010x}", self.prefix).into_bytes();
        name.extend(HashSlot((number * HashSlot::COUNT as u64 / self.keys) as u16).steer(&name));
        name
    }

    fn value(&self, number: u64) -> Vec<u8> {
        let mut value = vec![0; self.value_bytes.into()];
        SmallRng::seed_from_u64(number).fill_bytes(&mut value);
        value
    }
}

/// Prints its totals each second, and returns whether every answer was right.
pub fn run(args: &Args) -> Result<bool> {
    ensure!(args.part < args.parts, "--part must be less than --parts");
    let counts = Counts::default();
    std::thread::scope(|scope| {
        let spawn = |_| scope.spawn(|| tcp::block_on(serve(args, &counts)));
        let threads = Vec::from_iter((0..args.threads).map(spawn));
        let mut has_ended = false;
        while !has_ended {
            std::thread::sleep(Duration::from_millis(1000 - now_ms() % 1000));
            has_ended = threads.iter().all(|thread| thread.is_finished());
            let [done, failed, wrong] =
                [&counts.done, &counts.failed, &counts.wrong].map(|it| it.load(Relaxed));
            println!("{}: {done} done, {failed} failed, {wrong} wrong", now_ms() / 1000);
        }
        threads.into_iter().try_for_each(|thread| thread.join().expect("a panic aborts"))
    })?;
    Ok(counts.wrong.into_inner() == 0)
}

async fn serve(args: &Args, counts: &Counts) -> Result<()> {
    // Without a cache, every value comes from a box.
    let server = connect(&args.pool, client::Config { cache_bytes: 0, ..Default::default() }).await?;
    let (numbers, began) = (args.numbers(), Instant::now());
    let calls = (numbers.end - numbers.start).min(args.calls.unwrap_or(u64::MAX));
    let batches = std::iter::repeat_with(|| counts.taken.fetch_add(BATCH_KEYS, Relaxed));
    let turns = std::cell::RefCell::new(batches.flat_map(|first| first..first + BATCH_KEYS));
    let next_turn = || turns.borrow_mut().next().filter(|&turn| turn < calls);
    let lane = async |_| {
        while let Some(turn) = next_turn() {
            if let Some(rate) = args.rate {
                tcp::sleep_until(began + Duration::from_secs(turn) / rate).await;
            }
            let number = match args.action {
                Action::Sample => rand::random_range(numbers.clone()),
                Action::Put | Action::Get => numbers.start + turn,
            };
            insist(args, counts, &server, number).await?;
        }
        anyhow::Ok(())
    };
    FuturesUnordered::from_iter((0..args.depth).map(&lane)).try_collect::<()>().await?;
    server.close().await;
    Ok(())
}

async fn insist(args: &Args, counts: &Counts, server: &Server, number: u64) -> Result<()> {
    let mut failing_since = None;
    loop {
        let (name, value) = (args.name(number), args.value(number));
        let flaw = match args.action {
            Action::Put => server.put(name, value).await.map(|()| None),
            Action::Get | Action::Sample => server.get(name).await.map(|found| match found {
                Some(item) => (item.value != value).then_some("has another value"),
                None => Some("is absent"),
            }),
        };
        match flaw {
            Ok(None) => break,
            Ok(Some(flaw)) => {
                if counts.wrong.fetch_add(1, Relaxed) < EVIDENCE_SHOWN_MAX {
                    eprintln!("key {number} {flaw}");
                }
                break;
            }
            Err(error)
                if failing_since.get_or_insert_with(Instant::now).elapsed().as_secs() >= args.patience_s =>
            {
                bail!("key {number} keeps failing: {error}")
            }
            Err(_) => counts.failed.fetch_add(1, Relaxed),
        };
        tokio::time::sleep(RETRY_PAUSE).await;
    }
    counts.done.fetch_add(1, Relaxed);
    Ok(())
}
