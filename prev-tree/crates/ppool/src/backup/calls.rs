//! Making a call for each of many keys, which other threads read and hand over in batches.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use super::file::Entry;
use crate::job::Job;

/// A page of an export may hold many large values, and a put of an import waits behind as many.
pub const CALL_TIME_MAX: Duration = Duration::from_secs(10);
/// These two are for each thread.
pub const CALLS_IN_FLIGHT_MAX: usize = 256;
pub const BYTES_IN_FLIGHT_MAX: usize = 2 << 20;

/// Keys of one partition, or of few, so that their calls share their frames.
pub struct Batch {
    entries: Vec<Entry>,
    /// How many of its calls have yet to succeed.
    pub left: Arc<AtomicUsize>,
}

impl Batch {
    pub fn new(entries: Vec<Entry>) -> Batch {
        Batch { left: Arc::new(entries.len().into()), entries }
    }
}

/// Collects entries until they are many, or large.
pub struct Gathering {
    pub entries: Vec<Entry>,
    bytes: usize,
    keys_max: usize,
    bytes_max: usize,
}

impl Gathering {
    /// Of as much as `count` threads have in flight, at this depth.
    pub fn new(count: usize, depth: usize) -> Gathering {
        Gathering {
            entries: Vec::new(),
            bytes: 0,
            keys_max: count * depth,
            bytes_max: count * BYTES_IN_FLIGHT_MAX,
        }
    }

    /// Returns all that it has, once that is enough.
    pub fn add(&mut self, entry: Entry) -> Option<Vec<Entry>> {
        self.bytes += entry.bytes();
        self.entries.push(entry);
        (self.entries.len() >= self.keys_max || self.bytes >= self.bytes_max).then(|| {
            self.bytes = 0;
            std::mem::take(&mut self.entries)
        })
    }
}

/// Ends when there are no more batches, or the job is stopped.
pub async fn call_for_each(
    batches: async_channel::Receiver<Batch>,
    depth: usize,
    job: &Job,
    call: impl AsyncFn(&Entry) -> Result<()>,
) -> Result<()> {
    let room = Semaphore::new(BYTES_IN_FLIGHT_MAX);
    let entries =
        batches.take_while(|_| std::future::ready(!job.is_stopped())).flat_map(|Batch { entries, left }| {
            let keys = entries.len() as u64;
            stream::iter(entries).map(move |entry| (entry, left.clone(), keys))
        });
    let call_for = async |(entry, left, keys): (Entry, Arc<AtomicUsize>, u64)| {
        let _room = room.acquire_many(entry.bytes().min(BYTES_IN_FLIGHT_MAX) as u32).await?;
        call(&entry).await?;
        if left.fetch_sub(1, Relaxed) == 1 {
            job.count(keys);
        }
        Ok(())
    };
    entries.map(&call_for).buffer_unordered(depth).try_collect().await
}
