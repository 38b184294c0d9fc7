//! Builds a tree from sorted keys, bottom up, and writes each node once.

use std::mem::take;

use crate::entry::{Entry, Value};
use crate::error::{Error, Result, check_lengths};
use crate::id::JobId;
use crate::job::{Outcome, Plan};
use crate::node::Link;
use crate::root::{Listing, Root};
use crate::run::Run;
use crate::writer::{NewNodes, Shape, Writer, separator};

/// A job that fills an empty collection, for a copy, an import or a large result. It holds one node of each level,
/// besides those that wait for [`take_nodes`](Self::take_nodes).
///
/// It makes a leaf even for one key, so [`insert`](Root::insert) the keys of a small collection instead.
#[derive(Debug)]
pub struct Builder {
    writer: Writer,
    /// It is empty only before the first key.
    leaf: Run,
    low: Vec<u8>,
    /// At each height, the nodes that have no parent yet, with their lowest keys.
    orphans: Vec<Vec<(Vec<u8>, Link)>>,
}

impl Root {
    /// Lists a job that fills this collection, if it has no key, node or job. Its install is a write, and fails if
    /// the collection has got keys meanwhile.
    pub fn begin_build(&mut self, id: JobId, time: u64, shape: &Shape) -> Option<Builder> {
        if self.listing.is_some() || self.top.is_some() || !self.sealed.is_empty() || !self.tail.is_empty() {
            return None;
        }
        self.end_savepoint();
        self.listing = Some(Listing { job: id, time });
        let writer = Writer::new(id, shape);
        Some(Builder { writer, leaf: Run::default(), low: Vec::new(), orphans: Vec::new() })
    }
}

impl Builder {
    /// Adds a key that is above all earlier ones.
    pub fn push(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        check_lengths(key, value)?;
        let last = self.leaf.all().next_back().map(|last| self.leaf.key(last));
        if last >= Some(key) {
            return Err(Error::OutOfOrder);
        }
        // A quarter stays free, or the first change of each leaf would split it.
        if let Some(last) = last.filter(|_| self.leaf.size() >= self.writer.shape.leaf / 4 * 3) {
            let low = separator(last, key);
            self.end_leaf()?;
            self.low = low;
        }
        self.leaf.push(self.writer.entry(Entry { key, value: Value::Inline(value), existed: false }));
        Ok(())
    }

    /// The nodes that are finished and not yet taken. The rules of [`Plan::nodes`] hold for them.
    pub fn take_nodes(&mut self) -> NewNodes {
        take(&mut self.writer.nodes)
    }

    /// The last nodes, and the outcome to install.
    pub fn finish(mut self) -> Result<Plan> {
        if self.leaf.len() > 0 {
            self.end_leaf()?;
        }
        let mut height = 0;
        while self.orphans.get(height).is_some_and(|level| level.len() > 1 || height + 1 < self.orphans.len())
        {
            self.end_parent(height)?;
            height += 1;
        }
        let top = self.orphans.last().map(|level| level[0].1);
        let outcome = Outcome { job: self.writer.job, top, built: true };
        Ok(Plan { nodes: self.writer.nodes, outcome, replaced: Vec::new() })
    }

    fn end_leaf(&mut self) -> Result<()> {
        let low = take(&mut self.low);
        let link = self.writer.node(0, &low, take(&mut self.leaf), Vec::new())?;
        self.add_orphan(low, link)
    }

    fn end_parent(&mut self, height: usize) -> Result<()> {
        let children = take(&mut self.orphans[height]);
        let low = children[0].0.clone();
        let link = self.writer.node(height as u8 + 1, &low, Run::default(), children)?;
        self.add_orphan(low, link)
    }

    fn add_orphan(&mut self, low: Vec<u8>, link: Link) -> Result<()> {
        let height = usize::from(link.height);
        match self.orphans.get(height) {
            None => self.orphans.push(Vec::new()),
            Some(level) if level.len() == self.writer.shape.fanout => self.end_parent(height)?,
            Some(_) => {}
        }
        self.orphans[height].push((low, link));
        Ok(())
    }
}
