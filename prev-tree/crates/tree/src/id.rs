//! Names. The caller draws the random ones: a counter would repeat after a restore, and poison caches.

/// A random name for one life of a collection. A key that is deleted and made again gets another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CollectionId(pub u128);

/// A random name for one job. It must never be used again, not even to retry a job that was struck out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId(pub u128);

/// Names one immutable node among those of all collections, so a cache needs no other key and no validation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId {
    /// The job that wrote the node.
    pub job: JobId,
    /// Its place among that job's nodes.
    pub number: u32,
}

impl NodeId {
    /// The id as part of a hidden key's name.
    pub fn to_bytes(self) -> [u8; 20] {
        let mut bytes = [0; 20];
        bytes[..16].copy_from_slice(&self.job.0.to_be_bytes());
        bytes[16..].copy_from_slice(&self.number.to_be_bytes());
        bytes
    }

    /// The inverse of [`to_bytes`](Self::to_bytes).
    pub fn from_bytes(bytes: [u8; 20]) -> NodeId {
        let [job @ .., a, b, c, d] = bytes;
        NodeId { job: JobId(u128::from_be_bytes(job)), number: u32::from_be_bytes([a, b, c, d]) }
    }
}
