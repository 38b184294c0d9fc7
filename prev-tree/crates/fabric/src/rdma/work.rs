//! One verb, as a card is given it.
#![cfg_attr(not(feature = "rdma"), allow(dead_code))]

use std::ops::Range;

/// How many verbs a link posts at once, at most.
pub const QUEUE_DEPTH: usize = 256;
/// The registered memory of one link, through which all its bytes pass.
pub const BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug)]
pub enum Operation {
    Read,
    Write,
    Cas { expected: u64, new: u64 },
    Flush { length: usize },
}

#[derive(Debug)]
pub struct Work {
    pub operation: Operation,
    pub remote_address: u64,
    pub remote_key: u32,
    /// The part of the link's buffer that has the bytes to write, or gets the answer.
    pub buffer: Range<usize>,
}
