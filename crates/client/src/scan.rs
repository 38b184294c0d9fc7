//! Walking the buckets in order.

use bytes::Bytes;
use layout::{Bucket, Entry};

use crate::bucket::{Fault, Step};
use crate::{Error, Server};

const SLOTS_PER_PAGE_MAX: u32 = 8192;
const BUCKETS_PER_PAGE_MAX: usize = 512;

impl Server {
    /// One page of keys, and the cursor of the next. Start with 0, and stop when 0 comes back.
    ///
    /// A scan sees each key that is present throughout, once. `count` is a hint, and a page may be empty.
    pub async fn scan(&self, cursor: u64, count: usize) -> Result<(u64, Vec<Bytes>), Error> {
        let geometry = &self.node.geometry;
        let first = Bucket::from_word(cursor);
        if !geometry.contains(first) {
            return Ok((0, Vec::new()));
        }
        let (_admission, deadline) = (self.node.admit()?, self.deadline());
        let mut end = geometry.buckets_per_partition.min(first.index + SLOTS_PER_PAGE_MAX);
        let mut occupied =
            self.persist(first, deadline, async |step| occupied(step, geometry, end).await).await?;
        if let Some(next) = occupied.get(count.clamp(1, BUCKETS_PER_PAGE_MAX)) {
            end = next.index;
            occupied.retain(|bucket| bucket.index < end);
        }
        let unix_ms = self.unix_ms();
        let pages = occupied.iter().map(|&bucket| self.keys(bucket, deadline, unix_ms));
        let keys = futures::future::try_join_all(pages).await?.concat();

        Ok((geometry.wrap(Bucket { index: end, ..first }).to_word(), keys))
    }

    async fn keys(&self, bucket: Bucket, deadline: fabric::Time, unix_ms: u64) -> Result<Vec<Bytes>, Error> {
        loop {
            let attempt = async |step: &mut Step| match keys(step, unix_ms).await {
                Err(Fault::Raced) => Ok(None),
                keys => keys.map(Some),
            };
            match self.persist(bucket, deadline, attempt).await? {
                Some(keys) => return Ok(keys),
                // Its copies are refused, so a view change must be finished first.
                None => {
                    self.with_timeout(deadline.saturating_sub(self.node.host.now()))
                        .settle(bucket, Default::default())
                        .await?
                }
            }
        }
    }
}

/// The buckets from the step's up to `end` that may hold a key. One is known to be empty only if two replicas
/// have the same empty state: otherwise one may lag, and the other have a delete that will never happen.
async fn occupied(step: &Step, geometry: &layout::Geometry, end: u32) -> Result<Vec<Bucket>, Fault> {
    let buckets = (step.bucket.index..end).map(|index| Bucket { index, ..step.bucket });
    let mut willing = (0..3).filter(|&replica| step.is_willing(replica));
    let mut ask = || step.ask_slots(willing.next().ok_or(Fault::Silent)?, buckets.len() as u32);
    let (first, second) = (ask()?, ask()?);
    let arrays = [first.await?, second.await?];
    let is_occupied = |bucket: &Bucket| {
        let offset = (bucket.index - step.bucket.index) as usize;
        match arrays.each_ref().map(|array| array[offset].summary(geometry, *bucket)) {
            [Some(one), Some(other)] => one.rank != other.rank || one.subject.is_some(),
            _ => true,
        }
    };
    Ok(buckets.filter(is_occupied).collect())
}

/// The keys of a committed state. An uncommitted one may have a delete that will never happen.
async fn keys(step: &Step, unix_ms: u64) -> Result<Vec<Bytes>, Fault> {
    step.hear_quorum(2).await?;
    let (holder, top) = step.top().ok_or(Fault::Silent)?;
    step.settle(holder, top.rank).await?;
    let record = step.record(holder, true).await?;
    let listed = |entry: &&Entry| entry.part == 0 && !entry.is_expired(unix_ms);
    let entries: Vec<Entry> = record.header.state.entries.iter().filter(listed).copied().collect();
    step.fetch(holder, &entries, None).await?;
    Ok(entries.iter().filter_map(|entry| Some(Bytes::copy_from_slice(&step.blob(entry)?.key))).collect())
}
