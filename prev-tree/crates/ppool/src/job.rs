//! What the long commands share: their threads, their progress, and how they give way to the pool's users.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use anyhow::Result;
use fabric::{Flush, PoolFile, tcp};
use futures::future::{join_all, pending};
use layout::Scratch;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::options::progress;

/// A thread that has fewer is done before it has paid for its connections.
const KEYS_PER_THREAD_MIN: u64 = 32 << 10;
/// More would only queue on the boxes.
const THREADS_PER_BOX_MAX: usize = 4;
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Where there is no terminal to draw a bar on.
const LOG_EVERY: Duration = Duration::from_secs(5);
/// A pool counts as in use for so long after a write.
const IN_USE_FOR: Duration = Duration::from_secs(1);

#[derive(clap::Args, Clone, Copy, Default)]
pub struct Threads {
    /// Threads that share the work [default: as many as the keys call for, up to one for each core and four for each box]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    pub threads: Option<u16>,
}

impl Threads {
    pub fn fitting(self, keys: u64, boxes: usize) -> usize {
        let most =
            thread::available_parallelism().map_or(1, usize::from).min(boxes * THREADS_PER_BOX_MAX).max(1);
        self.threads.map_or(((keys / KEYS_PER_THREAD_MIN) as usize).clamp(1, most), usize::from)
    }
}

/// One pass over many keys.
pub struct Job {
    name: &'static str,
    keys: Option<u64>,
    keys_done: AtomicU64,
    turns: AtomicU32,
    is_stopped: AtomicBool,
    began: Instant,
    /// In milliseconds since it began.
    gives_way_until: AtomicU64,
}

impl Job {
    pub fn new(name: &'static str, keys: Option<u64>) -> Job {
        let (keys_done, turns, is_stopped, gives_way_until) = Default::default();
        Job { name, keys, keys_done, turns, is_stopped, began: Instant::now(), gives_way_until }
    }

    pub fn count(&self, keys: u64) {
        self.keys_done.fetch_add(keys, Relaxed);
    }

    pub fn keys_done(&self) -> u64 {
        self.keys_done.load(Relaxed)
    }

    pub fn stop(&self) {
        self.is_stopped.store(true, Relaxed);
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Relaxed)
    }

    pub async fn stopped(&self) {
        while !self.is_stopped() {
            sleep(LOOK_EVERY).await;
        }
    }

    /// One that no thread has begun. Neighbours often share their boxes, so each is far from the last.
    pub fn next_partition(&self, partitions: u32) -> Option<u32> {
        let bits = partitions.next_power_of_two().ilog2();
        let turns = std::iter::repeat_with(|| self.turns.fetch_add(1, Relaxed));
        let turns = turns.take_while(|&turn| turn >> bits == 0 && !self.is_stopped());
        turns.map(|turn| turn.reverse_bits().unbounded_shr(u32::BITS - bits)).find(|&it| it < partitions)
    }

    /// Whether others are writing to the pool that it [watches](Job::run).
    fn gives_way(&self) -> bool {
        self.began.elapsed() < Duration::from_millis(self.gives_way_until.load(Relaxed))
    }

    /// For a thread that has kept the boxes busy for so long.
    pub async fn rest_after(&self, worked: Duration) {
        if self.gives_way() {
            sleep(worked.min(IN_USE_FOR)).await;
        }
    }

    /// Runs `work` on each thread, with its number, and shows the progress. The first failure stops the job.
    pub fn run<T: Send>(
        &self,
        threads: usize,
        watched: Option<&PoolFile>,
        work: impl Fn(usize) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let work = &|thread| work(thread).inspect_err(|_| self.stop());
        let bar = progress(self.keys, "keys");
        let of_all = self.keys.map(|keys| format!(" of {keys}")).unwrap_or_default();
        let show = async {
            let mut logged_at = Instant::now();
            loop {
                sleep(LOOK_EVERY).await;
                bar.set_position(self.keys_done());
                if bar.is_hidden() && logged_at.elapsed() > LOG_EVERY {
                    tracing::info!("{}: {}{of_all} keys", self.name, bar.position());
                    logged_at = Instant::now();
                }
            }
        };
        let outcomes = thread::scope(|scope| {
            let workers = join_all((0..threads).map(|thread| aside(scope, move || work(thread))));
            tcp::block_on(async {
                tokio::select! {
                    outcomes = workers => outcomes,
                    never = show => never,
                    never = async { self.watch(watched).await; pending().await } => never,
                }
            })
        });
        bar.finish_and_clear();
        outcomes.into_iter().collect()
    }

    async fn watch(&self, pool: Option<&PoolFile>) -> Option<()> {
        let (host, addresses) = (tcp::host(pool?).ok()?, pool?.addresses());
        let follow = async |address: &String| -> Option<()> {
            let link = host.connect(address).await.ok()?;
            let written =
                async || link.read(Scratch::of(link.greeting()).written, 8, Flush::No).word().await.ok();
            let mut last = written().await?;
            loop {
                sleep(LOOK_EVERY).await;
                if std::mem::replace(&mut last, written().await?) != last {
                    self.gives_way_until
                        .store((self.began.elapsed() + IN_USE_FOR).as_millis() as u64, Relaxed);
                }
            }
        };
        let keep_following = async |address| {
            while follow(address).await.is_none() {
                sleep(IN_USE_FOR).await;
            }
        };
        join_all(addresses.iter().map(keep_following)).await.pop()
    }
}

/// Starts `work` on a thread of its own, so that this one can go on with its tasks.
pub fn aside<'scope, T: Send + 'scope, F: FnOnce() -> T + Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    work: F,
) -> impl Future<Output = T> + use<T, F> {
    let (sender, receiver) = oneshot::channel();
    scope.spawn(move || drop(sender.send(work())));
    async { receiver.await.expect("a panic aborts") }
}

#[test]
fn each_partition_is_given_out_once() {
    for partitions in [1, 2, 128, 144, 1536] {
        let job = Job::new("", None);
        let mut given = Vec::from_iter(std::iter::from_fn(|| job.next_partition(partitions)));
        given.sort_unstable();
        assert_eq!(given, Vec::from_iter(0..partitions));
    }
}
