//! The nodes of collections that are at hand, which the servers of one process may share.

use std::fmt;
use std::sync::{Arc, OnceLock};

use foldhash::fast::FixedState;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use tree::{Node, NodeId, Source};

/// Each shard has at least this much, so that the largest node fits.
const SHARD_BYTES_MIN: usize = 8 << 20;
const SHARDS_MAX: usize = 64;

#[derive(Clone)]
struct ByMemory;

impl Weighter<NodeId, Arc<Node>> for ByMemory {
    fn weight(&self, _: &NodeId, node: &Arc<Node>) -> u64 {
        node.memory() as u64
    }
}

struct Inner {
    bytes: usize,
    /// It is made when the first node comes.
    nodes: OnceLock<Cache<NodeId, Arc<Node>, ByMemory, FixedState>>,
}

/// Memory for the nodes of large collections. A node never changes, so none is ever stale.
///
/// Clones share it, so give a clone to each server of your process.
#[derive(Clone)]
pub struct NodeCache(Arc<Inner>);

impl NodeCache {
    /// A cache that grows to at most `bytes`.
    pub fn new(bytes: usize) -> NodeCache {
        NodeCache(Arc::new(Inner { bytes, nodes: OnceLock::new() }))
    }

    /// The memory that its nodes take.
    pub fn held_bytes(&self) -> usize {
        self.0.nodes.get().map_or(0, |nodes| nodes.weight() as usize)
    }

    pub(crate) fn insert(&self, id: NodeId, node: Arc<Node>) {
        let make = || {
            let shards = 1 << (self.0.bytes / SHARD_BYTES_MIN).clamp(1, SHARDS_MAX).ilog2();
            let options = OptionsBuilder::new().shards(shards).weight_capacity(self.0.bytes as u64).build();
            let options = options.expect("both capacities are given");
            Cache::with_options(options, ByMemory, FixedState::default(), DefaultLifecycle::default())
        };
        self.0.nodes.get_or_init(make).insert(id, node);
    }

    pub(crate) fn remove(&self, id: NodeId) {
        self.0.nodes.get().map(|nodes| nodes.remove(&id));
    }
}

impl Source for NodeCache {
    fn node(&self, id: NodeId) -> Option<Arc<Node>> {
        self.0.nodes.get()?.get(&id)
    }
}

impl fmt::Debug for NodeCache {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "NodeCache({} of {} bytes)", self.held_bytes(), self.0.bytes)
    }
}
