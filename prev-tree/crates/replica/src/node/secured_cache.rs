//! Spares the calls that answer from a state which is [secured](crate::agreement::secured) already.

use std::cell::Cell;

use layout::Bucket;
use protocol::{Rank, ReplicaSet};

const SECURED_KEPT: usize = 256;

/// States that a node has lately secured, or seen on all replicas, with their holders. It is good for one map and one set of leases.
pub(crate) struct Secured([Cell<(Bucket, Rank, ReplicaSet)>; SECURED_KEPT]);

impl Default for Secured {
    fn default() -> Secured {
        Secured(std::array::from_fn(|_| Cell::default()))
    }
}

impl Secured {
    #[inline]
    fn place(&self, bucket: Bucket) -> &Cell<(Bucket, Rank, ReplicaSet)> {
        &self.0[(bucket.index as usize + bucket.partition.0 as usize * 7) % SECURED_KEPT]
    }

    pub fn has(&self, bucket: Bucket, rank: Rank, holders: ReplicaSet) -> bool {
        let (known_bucket, known_rank, known_holders) = self.place(bucket).get();
        (known_bucket, known_rank) == (bucket, rank) && known_holders.includes(holders)
    }

    #[inline]
    pub fn note(&self, bucket: Bucket, rank: Rank, holders: ReplicaSet) {
        self.place(bucket).set((bucket, rank, holders));
    }
}
