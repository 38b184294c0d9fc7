//! Follows a miss down the tree, so that a command runs again once, and not once for each level or leaf.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use crate::error::{Error, Goal, Miss, Result};
use crate::id::NodeId;
use crate::keyed::successor;
use crate::node::{Link, Node, Source};
use crate::root::Root;

/// Keeps each node that it passes on.
struct Keeping<'a>(&'a dyn Source, RefCell<HashMap<NodeId, Arc<Node>>>);

impl Source for Keeping<'_> {
    fn node(&self, id: NodeId) -> Option<Arc<Node>> {
        self.0.node(id).inspect(|node| _ = self.1.borrow_mut().insert(id, node.clone()))
    }
}

impl Root {
    /// All nodes that a [`walk`](Self::walk) over any of these ranks needs. It takes time for each node, and none for each key.
    pub fn nodes_for(
        &self,
        source: &dyn Source,
        ranks: Range<u64>,
        values: bool,
    ) -> Result<HashMap<NodeId, Arc<Node>>> {
        let (keeping, mut lacking) = (Keeping(source, RefCell::default()), Vec::new());
        self.want_ranks(&keeping, ranks.clone(), values, &mut lacking);
        lacking.sort_unstable();
        lacking.dedup();
        match lacking.is_empty() {
            true => Ok(keeping.1.take()),
            false => Err(Error::miss(lacking).towards(Goal::Ranks { ranks, values })),
        }
    }

    /// The next nodes to fetch for the call that missed. Fetch them and ask again until there are none, and then
    /// the source has the call's whole path, or its whole range. That takes a round or two for each level.
    ///
    /// The source must keep what was fetched meanwhile. This root may be the one from before a rollback.
    pub fn wanted(&self, source: &dyn Source, miss: &Miss) -> Vec<NodeId> {
        let mut wanted: Vec<_> = miss.nodes.iter().copied().filter(|&id| source.node(id).is_none()).collect();
        if wanted.is_empty() {
            self.want(source, &miss.goal, &mut wanted);
        }
        wanted.sort_unstable();
        wanted.dedup();
        wanted
    }

    fn want(&self, source: &dyn Source, goal: &Goal, wanted: &mut Vec<NodeId>) {
        match goal {
            Goal::Nodes => {}
            Goal::Path(key) => _ = note(self.rank(source, key), wanted),
            Goal::Value(key) => _ = note(self.read(source, key, |_| ()), wanted),
            Goal::Ranks { ranks, values } => self.want_ranks(source, ranks.clone(), *values, wanted),
            Goal::Several(goals) => goals.iter().for_each(|goal| self.want(source, goal, wanted)),
        }
    }

    fn want_ranks(&self, source: &dyn Source, ranks: Range<u64>, values: bool, wanted: &mut Vec<NodeId>) {
        let first = self.keys(source, ranks.clone()).next().and_then(|key| note(key, wanted));
        let last = self.keys(source, ranks).next_back().and_then(|key| note(key, wanted));
        if let (Some(top), Some(first), Some(last)) = (self.top, first, last) {
            self.want_between(source, top, &first, &successor(&last), values, wanted);
        }
    }

    fn want_between(
        &self,
        source: &dyn Source,
        link: Link,
        start: &[u8],
        end: &[u8],
        values: bool,
        wanted: &mut Vec<NodeId>,
    ) {
        let Some(node) = note(link.load(source), wanted) else { return };
        if values && link.has_aparts {
            let entries = node.run.entries(node.run.between(start, end));
            let shown = entries.filter(|entry| !self.tail.hides(entry.key) && !self.sealed.hides(entry.key));
            wanted.extend(shown.filter_map(|entry| entry.apart()).filter(|&id| source.node(id).is_none()));
        }
        for (index, child) in node.children.iter().enumerate() {
            let start = start.max(&child.low);
            let end = node.children.get(index + 1).map_or(end, |next| end.min(&next.low));
            // A trimmed interval has no key in the nodes, and yet a search for one in the tail goes through them.
            let has_newer = [&self.tail, &*self.sealed].iter().any(|l| !l.run.between(start, end).is_empty());
            let trimmed = self.tail.hides_all(start, end) || self.sealed.hides_all(start, end);
            if start < end && (has_newer || !trimmed) {
                self.want_between(source, child.link, start, end, values, wanted);
            }
        }
    }
}

/// Notes a miss. Damage is left for the call itself to report.
fn note<T>(result: Result<T>, wanted: &mut Vec<NodeId>) -> Option<T> {
    if let Err(Error::Miss(miss)) = &result {
        wanted.extend(&miss.nodes);
    }
    result.ok()
}
