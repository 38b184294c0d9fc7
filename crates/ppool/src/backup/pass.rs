//! One pass over the pool as it was at an instant. The first thread makes the cut and keeps it alive. The others each read one
//! partition after another.

use std::cell::Cell;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use client::Server;
use client::internal::{ExportError, Marks, Page, Reader};
use tokio::sync::Mutex;

use super::args::Args;
use super::calls::CALL_TIME_MAX;
use crate::job::{Job, aside};
use crate::options::on_own_server;
use crate::stop::Stop;

/// The buckets that a thread reads at once. A call that comes behind them waits for all.
const DEPTH: usize = 512;
/// The same while others write. journal/differences-between-cuts.md has what it does to their latency.
const DEPTH_BESIDE_WRITES: usize = 64;
/// A pass that boxes have failed under begins again, so many times in all.
const ATTEMPTS_MAX: u32 = 3;

/// Makes one cut after another.
pub struct Cutter<'a> {
    args: &'a Args,
    stop: Option<&'a Stop>,
    last_number: Cell<u64>,
}

/// What each thread of a pass has.
pub struct Hand<'a> {
    pub server: &'a Server,
    pub reader: Reader<'a>,
    depth: usize,
    job: &'a Job,
}

impl<'a> Cutter<'a> {
    /// A pass fails once `stop` is asked for.
    pub fn new(args: &'a Args, stop: Option<&'a Stop>) -> Cutter<'a> {
        Cutter { args, stop, last_number: rand::random::<u64>().into() }
    }

    /// Runs `read` on each thread. What they have read counts only if this succeeds. It returns the pool's time just after
    /// the cut, in milliseconds since 1970.
    pub fn pass(&self, job: &Job, read: impl AsyncFn(Hand) -> Result<()> + Sync) -> Result<u64> {
        let (args, pool) = (self.args, &self.args.pool.load()?);
        let read_all = &|cut, buckets: u64, boxes| {
            let (threads, depth) = args.threads_and_depth(buckets / 2, boxes, DEPTH);
            let read = async |server: Server| {
                let server = &server.with_timeout(CALL_TIME_MAX);
                tokio::select! {
                    outcome = read(Hand { server, reader: server.reader_at(cut), depth, job }) => outcome?,
                    // Whoever has stopped it has the reason.
                    () = job.stopped() => {}
                }
                Ok(server.node().map().version)
            };
            let maps =
                job.run(threads, args.depth.is_none().then_some(pool), |_| on_own_server(pool, read))?;
            anyhow::Ok(maps.into_iter().max().expect("there is a thread"))
        };
        let next_number = || {
            self.last_number.update(|last| last.wrapping_add(1));
            self.last_number.get()
        };
        thread::scope(|scope| {
            args.pool.with_server(async |server| {
                let map = server.node().map();
                let buckets = map.each_partition().map(|(id, _)| u64::from(map.buckets(id))).sum();
                let (boxes, mut made_at_ms) = (map.members().count(), 0);
                let read = async |cut| {
                    // The time is cut short to a millisecond, and must not be before the cut.
                    made_at_ms = server.latest_ms() + 1;
                    aside(scope, move || read_all(cut, buckets, boxes)).await
                };
                let stopped = async {
                    match self.stop {
                        Some(stop) => stop.asked().await,
                        None => std::future::pending().await,
                    }
                };
                let outcome =
                    server.with_timeout(CALL_TIME_MAX).at_one_instant(next_number, read, stopped).await;
                job.stop();
                outcome.map(|()| made_at_ms)
            })
        })
    }
}

impl Hand<'_> {
    /// For the next page.
    pub fn depth(&self) -> usize {
        if self.job.gives_way() { self.depth.min(DEPTH_BESIDE_WRITES) } else { self.depth }
    }

    /// One that no other thread has begun.
    pub fn next_partition(&self) -> Option<u32> {
        self.job.next_partition(self.server.node().geometry.partitions)
    }

    /// Hands `take` the buckets of a partition that are no longer as its `marks` say.
    pub async fn changes(
        &self,
        partition: u32,
        marks: &Mutex<Marks>,
        mut take: impl FnMut(Page) -> Result<()>,
    ) -> Result<()> {
        let mut marks = marks.try_lock().expect("a partition has one thread");
        let (mut walk, mut began) = (self.reader.changes(partition, &mut marks), Instant::now());
        while let Some(page) = walk.page(self.depth()).await? {
            take(page)?;
            self.job.rest_after(began.elapsed()).await;
            began = Instant::now();
        }
        Ok(())
    }
}

/// For a command that makes one pass, and ends.
pub fn repeating<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    use ExportError::{LostTrack, Read};
    for _ in 1..ATTEMPTS_MAX {
        match attempt() {
            Err(error)
                if matches!(error.downcast_ref(), Some(LostTrack | Read(client::Error::Unavailable))) =>
            {
                thread::sleep(Duration::from_secs(1));
            }
            outcome => return outcome,
        }
    }
    attempt()
}
