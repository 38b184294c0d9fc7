//! A speed-up: values of committed states, by bucket. An entry is used only when a quorum has just shown its rank,
//! and no two states have one rank while a server keeps [its leases](replica::Era::claims). So the cache saves a round trip, and can never make an answer stale.

use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;

use bytes::Bytes;
use foldhash::fast::FixedState;
use layout::{Bucket, Entry, Fingerprint};
use protocol::Rank;
use quick_cache::Weighter;
use quick_cache::unsync::DefaultLifecycle;
use replica::Era;

const SAMPLE_ONE_IN: u32 = 16;
/// Enough for a cache of 8 GiB.
const DIGESTS_MAX: usize = 1 << 24;

struct Cached {
    claims: u64,
    rank: Rank,
    entry: Entry,
    value: Bytes,
}

#[derive(Clone)]
struct BySize;

impl Weighter<Bucket, Cached> for BySize {
    fn weight(&self, _: &Bucket, cached: &Cached) -> u64 {
        (2 * size_of::<Cached>() + cached.value.len()) as u64
    }
}

type Entries = quick_cache::unsync::Cache<Bucket, Cached, BySize, FixedState>;

pub struct Cache {
    entries: RefCell<Entries>,
    /// A digest of the last state seen of each bucket, by hash. A state is cached only when it is met for
    /// the second time: most are met once, and caching those cost more than all the hits saved.
    met: Box<[Cell<u16>]>,
    /// Out of 65,536: how often a sampled bucket has lately been as it was last met.
    unchanged: Cell<u32>,
}

impl Cache {
    pub fn new(bytes: usize) -> Cache {
        let capacity = (bytes - bytes / 256) as u64;
        Cache {
            entries: RefCell::new(Entries::with(
                capacity,
                BySize,
                FixedState::default(),
                DefaultLifecycle::default(),
            )),
            met: vec![Cell::new(0); (bytes / 512).clamp(1, DIGESTS_MAX)].into(),
            unchanged: Cell::new(1 << 16),
        }
    }

    #[inline]
    fn digest(&self, bucket: Bucket, rank: Rank) -> (&Cell<u16>, u16) {
        let hash = FixedState::default().hash_one(bucket);
        let place = (u64::from(hash as u32) * self.met.len() as u64) >> 32;
        (&self.met[place as usize], ((hash >> 48) ^ rank.seq) as u16)
    }

    /// Where states mostly change between two meetings, even the hits cost more than they save. So the cache
    /// then serves only a sample of the buckets, which tells when that changes.
    #[inline]
    fn serves(&self, bucket: Bucket) -> bool {
        bucket.index.is_multiple_of(SAMPLE_ONE_IN) || self.unchanged.get() > 1 << 15
    }

    /// Notes that a state was met. Returns whether it had been met before, and so is worth remembering.
    #[inline]
    pub fn meet(&self, bucket: Bucket, rank: Rank) -> bool {
        self.serves(bucket) && {
            let (last, digest) = self.digest(bucket, rank);
            last.replace(digest) == digest
        }
    }

    /// Each look at a sampled bucket also counts toward the estimate of how often states are unchanged.
    #[inline]
    pub fn value(
        &self,
        era: &Era,
        bucket: Bucket,
        rank: Rank,
        fingerprint: Fingerprint,
    ) -> Option<(Entry, Bytes)> {
        if !self.serves(bucket) {
            return None;
        }
        let (last, digest) = self.digest(bucket, rank);
        let has_met = last.get() == digest;
        if bucket.index.is_multiple_of(SAMPLE_ONE_IN) {
            self.unchanged.update(|share| share - share / 256 + if has_met { 256 } else { 0 });
        }
        let entries = has_met.then(|| self.entries.borrow())?;
        let cached = entries
            .get(&bucket)
            .filter(|it| (it.claims, it.rank) == (era.claims, rank) && it.entry.fingerprint == fingerprint)?;
        Some((cached.entry, cached.value.clone()))
    }

    #[inline]
    pub fn remember(&self, era: &Era, bucket: Bucket, rank: Rank, entry: Entry, value: Bytes) {
        self.entries.borrow_mut().insert(bucket, Cached { claims: era.claims, rank, entry, value });
    }
}
