//! The sizes of nodes, and the naming of new ones, which jobs and builders share.

use std::sync::Arc;

use crate::entry::{Entry, Value};
use crate::error::Result;
use crate::id::{JobId, NodeId};
use crate::node::{Link, MAX_CHILDREN, Node};
use crate::run::Run;

/// The sizes that jobs aim for. Readers need not know them, so they may differ from job to job.
/// `journal/collections-tree.md` has the figures behind the defaults.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// A tail with more bytes wants a job.
    pub tail: usize,
    /// A leaf with more bytes is split, and one with less than a quarter is joined to its neighbour.
    pub leaf: usize,
    /// An inner node passes changes down until it has no more bytes of them.
    pub buffer: usize,
    /// The most children of a node. It is taken as at least 4 and at most 256.
    pub fanout: usize,
    /// A value with more bytes gets a node of its own.
    pub inline: usize,
}

impl Default for Shape {
    fn default() -> Shape {
        Shape { tail: 2 << 10, leaf: 16 << 10, buffer: 30 << 10, fanout: 16, inline: 1 << 10 }
    }
}

/// New nodes, to be stored under their ids. They may go straight into a cache too.
pub type NewNodes = Vec<(NodeId, Arc<Node>)>;

#[derive(Debug)]
pub(crate) struct Writer {
    pub job: JobId,
    pub shape: Shape,
    pub nodes: NewNodes,
    next: u32,
}

impl Writer {
    pub fn new(job: JobId, shape: &Shape) -> Writer {
        let shape = Shape { leaf: shape.leaf.max(1), fanout: shape.fanout.clamp(4, MAX_CHILDREN), ..*shape };
        Writer { job, shape, nodes: Vec::new(), next: 0 }
    }

    fn add(&mut self, node: Node) -> Link {
        let link = node.link(NodeId { job: self.job, number: self.next });
        self.next = self.next.checked_add(1).expect("a job has fewer than 2^32 nodes");
        self.nodes.push((link.id, Arc::new(node)));
        link
    }

    pub fn node(&mut self, height: u8, low: &[u8], run: Run, children: Vec<(Vec<u8>, Link)>) -> Result<Link> {
        Ok(self.add(Node::new(height, low, run, children)?))
    }

    /// Moves the entry's value into a node of its own, if it is large.
    pub fn entry<'a>(&mut self, entry: Entry<'a>) -> Entry<'a> {
        match entry.value {
            Value::Inline(value) if value.len() > self.shape.inline => {
                Entry { value: Value::Apart(self.add(Node::of_value(entry.key, value)).id), ..entry }
            }
            _ => entry,
        }
    }
}

/// The shortest key that is above `left` and not above `right`, which is the higher of the two.
pub(crate) fn separator(left: &[u8], right: &[u8]) -> Vec<u8> {
    let common = left.iter().zip(right).take_while(|(left, right)| left == right).count();
    right[..=common].to_vec()
}
