//! The pace of levelling. The surveys and the buckets of all jobs share one window of bytes in flight, so
//! that they fill frames together and nobody waits for a round trip but the window. That also bounds the
//! mender's memory, and what a server's frame can find queued before it at a box.

use std::collections::VecDeque;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use layout::SLOT_BYTES;

use crate::level::{Lag, Levelling};
use crate::{Reign, Setback};

const SLOTS_PER_SURVEY: u32 = 256;
/// Partitions take turns, which spreads the window over the boxes and over the paths to them.
const JOBS_AT_ONCE_MAX: usize = 16;
/// What a bucket's verbs are charged, besides its values.
const BUCKET_BYTES: u64 = 1024;
/// The window is what this rate would keep in flight for a round trip, within limits.
const WINDOW_BYTES_PER_US: u64 = 2048;
const WINDOW_BYTES_MIN: u64 = 1 << 20;
const WINDOW_BYTES_MAX: u64 = 16 << 20;

#[derive(Clone, Copy)]
enum Task {
    Survey { index: u32, count: u32 },
    CatchUp(Lag),
}

impl Task {
    fn bytes(self) -> u64 {
        match self {
            Task::Survey { count, .. } => u64::from(count) * 3 * SLOT_BYTES as u64,
            Task::CatchUp(lag) => BUCKET_BYTES + lag.bytes,
        }
    }
}

/// Which task comes next, and which jobs are done.
struct Belt {
    buckets: u32,
    /// For each job that has begun, its tasks that have not ended well, and one more until it is surveyed.
    open: Vec<usize>,
    failed: Vec<bool>,
    /// The jobs that take turns at being surveyed, each with the bucket that it has reached.
    surveying: VecDeque<(usize, u32)>,
    /// No survey starts while this has anything, so it holds at most what one window of surveys finds.
    lags: VecDeque<(usize, Lag)>,
}

impl Belt {
    fn new(jobs: usize, buckets: u32) -> Belt {
        let (open, surveying, lags) = Default::default();
        Belt { buckets, open, failed: vec![false; jobs], surveying, lags }
    }

    fn next(&mut self, may_begin: impl FnOnce() -> bool) -> Option<(usize, Task)> {
        if let Some((job, lag)) = self.lags.pop_front() {
            return Some((job, Task::CatchUp(lag)));
        }
        if self.surveying.len() < JOBS_AT_ONCE_MAX && self.open.len() < self.failed.len() && may_begin() {
            self.surveying.push_front((self.open.len(), 0));
            self.open.push(1);
        }
        let (job, index) = self.surveying.pop_front()?;
        let count = SLOTS_PER_SURVEY.min(self.buckets - index);
        if index + count < self.buckets {
            self.surveying.push_back((job, index + count));
            self.open[job] += 1;
        }
        Some((job, Task::Survey { index, count }))
    }

    /// A task has ended well, and found `lags`.
    fn finish(&mut self, job: usize, lags: Vec<Lag>) {
        if !self.failed[job] {
            self.open[job] = self.open[job] - 1 + lags.len();
            self.lags.extend(lags.into_iter().map(|lag| (job, lag)));
        }
    }

    fn fail(&mut self, job: usize) {
        if !std::mem::replace(&mut self.failed[job], true) {
            self.surveying.retain(|&(other, _)| other != job);
            self.lags.retain(|&(other, _)| other != job);
        }
    }

    fn done(&self) -> impl Iterator<Item = usize> {
        (0..self.open.len()).filter(|&job| self.open[job] == 0)
    }
}

impl Reign<'_> {
    /// Levels partitions, and returns those that are done. No more are begun once one has failed, or
    /// after `slice`, so that what has changed meanwhile gets a look.
    pub async fn level(&self, jobs: &[Levelling], slice: Duration) -> (Vec<Levelling>, Result<(), Setback>) {
        let (host, buckets) = (&self.mender.host, self.council.map().geometry.buckets_per_partition);
        let (began, window_bytes) = (host.now(), self.window_bytes(jobs));
        let run = async |job: usize, task: Task| {
            let lags = match task {
                Task::Survey { index, count } => jobs[job].survey(&self.server, index, count).await,
                Task::CatchUp(lag) => jobs[job].catch_up(&self.server, lag).await.map(Vec::from_iter),
            };
            (job, task, lags)
        };
        let (mut belt, mut running, mut running_bytes) =
            (Belt::new(jobs.len(), buckets), FuturesUnordered::new(), 0);
        let mut outcome = Ok(());
        loop {
            // A task that is larger than the window goes along with what is left of it.
            while running_bytes < window_bytes
                && let Some((job, task)) = belt.next(|| outcome.is_ok() && host.now() - began <= slice)
            {
                running_bytes += task.bytes();
                running.push(run(job, task));
            }
            let Some((job, task, lags)) = running.next().await else { break };
            running_bytes -= task.bytes();
            match lags {
                Ok(lags) => belt.finish(job, lags),
                Err(setback) => {
                    self.note_setback(&jobs[job], &setback);
                    belt.fail(job);
                    outcome = outcome.and(Err(setback));
                }
            }
        }
        (belt.done().map(|job| jobs[job]).collect(), outcome)
    }

    /// The round trip is the chairs', before the levelling has lengthened it.
    fn window_bytes(&self, jobs: &[Levelling]) -> u64 {
        // Partitions that do not serve have nobody to disturb, and everybody waiting.
        if jobs.iter().any(|job| job.target.is_none()) {
            return WINDOW_BYTES_MAX;
        }
        let mut round_trips: Vec<_> = self.council.chairs().iter().map(|it| it.link.last_reply().1).collect();
        round_trips.sort();
        let round_trip = round_trips.get(round_trips.len() / 2).copied().unwrap_or_default();
        (round_trip.as_micros() as u64 * WINDOW_BYTES_PER_US).clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX)
    }
}
