//! A speed-up: values of committed states, by key. An entry is used only when a quorum has just shown its rank,
//! and no two states have one rank while a server keeps [its leases](replica::Era::claims). So the cache saves a round trip, and can never make an answer stale.
//!
//! A server that shares its keys with many others keeps only what it has met twice, or in a crowded bucket. One that is their home keeps all
//! that it reads, and what it writes: it is **eager**.

use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;

use bytes::Bytes;
use fabric::Time;
use foldhash::fast::FixedState;
use layout::{Blob, Bucket, Entry, Fingerprint, Role, Summary, intent_on};
use protocol::Rank;
use quick_cache::Weighter;
use quick_cache::unsync::DefaultLifecycle;
use replica::{Context, Era};

/// A larger value is kept only once it is read.
const WRITTEN_BYTES_MAX: usize = 8 << 10;
const SAMPLE_ONE_IN: u32 = 16;
/// Enough for a cache of 8 GiB.
const DIGESTS_MAX: usize = 1 << 24;

struct Cached {
    bucket: Bucket,
    claims: u64,
    rank: Rank,
    hit: Hit,
}

#[derive(Clone)]
pub struct Hit {
    pub entry: Entry,
    pub value: Bytes,
    /// By then the server knew its state to be committed. Only an eager cache tells.
    pub known_at: Time,
}

#[derive(Clone)]
struct BySize;

impl Weighter<u64, Cached> for BySize {
    fn weight(&self, _: &u64, cached: &Cached) -> u64 {
        (2 * size_of::<Cached>() + cached.hit.value.len()) as u64
    }
}

/// By fingerprint.
type Entries = quick_cache::unsync::Cache<u64, Cached, BySize, FixedState>;

pub struct Cache {
    entries: RefCell<Entries>,
    /// A digest of the last state seen of each bucket, by hash. A state is cached only when it is met for
    /// the second time: most are met once, and caching those cost more than all the hits saved.
    met: Box<[Cell<u16>]>,
    /// Out of 65,536: how often a sampled bucket has lately been as it was last met.
    unchanged: Cell<u32>,
    is_eager: Cell<bool>,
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
            is_eager: Cell::new(false),
        }
    }

    pub fn become_eager(&self) {
        self.is_eager.set(self.entries.borrow().capacity() > 0);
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

    /// A bucket whose writers have met has a log, and then many servers want each of its states.
    #[inline]
    fn keeps_at_once(&self, summary: &Summary) -> bool {
        self.is_eager.get() || (summary.read_record && !fabric::tries!("nokeep"))
    }

    /// Notes that a state was met. Returns whether it is worth remembering.
    #[inline]
    pub fn meet(&self, bucket: Bucket, summary: &Summary) -> bool {
        self.keeps_at_once(summary)
            || self.serves(bucket) && {
                let (last, digest) = self.digest(bucket, summary.rank());
                last.replace(digest) == digest
            }
    }

    /// Each look at a sampled bucket also counts toward the estimate of how often states are unchanged.
    #[inline]
    fn has_met(&self, bucket: Bucket, rank: Rank) -> bool {
        let (last, digest) = self.digest(bucket, rank);
        let has_met = last.get() == digest;
        if bucket.index.is_multiple_of(SAMPLE_ONE_IN) {
            self.unchanged.update(|share| share - share / 256 + if has_met { 256 } else { 0 });
        }
        has_met
    }

    #[inline]
    pub fn value(
        &self,
        era: &Era,
        bucket: Bucket,
        summary: &Summary,
        fingerprint: Fingerprint,
    ) -> Option<Hit> {
        let rank = summary.rank();
        (self.keeps_at_once(summary) || (self.serves(bucket) && self.has_met(bucket, rank))).then_some(())?;
        let entries = self.entries.borrow();
        let is_wanted = |it: &&Cached| (it.claims, it.rank) == (era.claims, rank) && it.bucket == bucket;
        Some(entries.get(&fingerprint.0).filter(is_wanted)?.hit.clone())
    }

    /// For a state that calls may be answered from, and that has no guard.
    #[inline]
    pub fn remember(
        &self,
        context: &Context,
        era: &Era,
        bucket: Bucket,
        rank: Rank,
        entry: Entry,
        value: Bytes,
    ) {
        let known_at = if self.is_eager.get() { context.host.now() } else { Time::MAX };
        let hit = Hit { entry, value, known_at };
        self.entries
            .borrow_mut()
            .insert(entry.fingerprint.0, Cached { bucket, claims: era.claims, rank, hit });
    }

    /// What is worth [remembering](Cache::remember) of `key`, once a state with these `entries` and new `blobs` is committed.
    #[inline]
    pub fn written(
        &self,
        key: Fingerprint,
        entries: &[Entry],
        blobs: &[(Entry, Blob)],
    ) -> Option<(Entry, Bytes)> {
        (self.is_eager.get() && intent_on(entries, key).is_none()).then_some(())?;
        let mut parts = entries.iter().filter(|it| it.fingerprint == key && it.role == Role::Value);
        let entry =
            parts.next().filter(|it| parts.next().is_none() && it.blob_bytes() <= WRITTEN_BYTES_MAX)?;
        let (_, blob) = blobs.iter().find(|(held, _)| held.same_blob(entry))?;
        // The caller's bytes may be a slice of something far larger.
        Some((*entry, Bytes::copy_from_slice(&blob.value)))
    }
}
