//! What is left of a tree that has lost nodes.
//!
//! Wherever a path from the root is whole, its keys are exact. Below a missing node lies a **gap**, which is filled from the
//! **strays**: the nodes of the collection to which no such path leads. Those are the missing node's descendants, and perhaps
//! nodes that a job had replaced. Nothing tells the two apart, so in a gap a key may be as it was earlier.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::entry::Value;
use crate::id::NodeId;
use crate::node::{Link, Node};
use crate::root::Root;
use crate::run::Run;

/// All keys of a tree, with their values.
pub type Pairs = BTreeMap<Vec<u8>, Vec<u8>>;

type Nodes = BTreeMap<NodeId, Arc<Node>>;
type Found<'a> = BTreeMap<&'a [u8], Value<'a>>;

/// The keys from `low` up to `high`.
#[derive(Clone, Copy, Default)]
struct Interval<'a> {
    low: &'a [u8],
    high: Option<&'a [u8]>,
}

impl Interval<'_> {
    fn contains(&self, key: &[u8]) -> bool {
        self.low <= key && self.high.is_none_or(|high| key < high)
    }
}

/// What can be reached from one link.
#[derive(Default)]
struct Descent<'a> {
    /// Each comes after all its descendants.
    reached: Vec<(NodeId, &'a Node)>,
    gaps: Vec<Interval<'a>>,
}

impl<'a> Descent<'a> {
    fn from(link: Option<Link>, nodes: &'a Nodes) -> Descent<'a> {
        let mut descent = Descent::default();
        link.into_iter().for_each(|link| descent.follow(link, Interval::default(), nodes));
        descent
    }

    fn follow(&mut self, link: Link, interval: Interval<'a>, nodes: &'a Nodes) {
        let Some(node) = nodes.get(&link.id).filter(|node| link.verify(node).is_ok()) else {
            return self.gaps.push(interval);
        };
        for (index, child) in node.children.iter().enumerate() {
            let high = node.children.get(index + 1).map(|next| &next.low[..]).or(interval.high);
            self.follow(child.link, Interval { low: interval.low.max(&child.low), high }, nodes);
        }
        self.reached.push((link.id, node));
    }

    fn lay_over(&self, found: &mut Found<'a>) {
        self.reached.iter().for_each(|(_, node)| lay_over(&node.run, found));
    }
}

fn lay_over<'a>(run: &'a Run, found: &mut Found<'a>) {
    for entry in run.entries(run.all()) {
        if entry.exists() {
            found.insert(entry.key, entry.value);
        } else {
            found.remove(entry.key);
        }
    }
}

/// The keys that the strays have in the gaps of `whole`. A buffer removes only what lies below it, so no old removal
/// costs a key that has come back since.
fn fill_gaps<'a>(whole: &Descent<'a>, nodes: &'a Nodes) -> Found<'a> {
    let children = nodes.values().flat_map(|node| &node.children).map(|child| child.link.id);
    let linked = BTreeSet::from_iter(children.chain(whole.reached.iter().map(|(id, _)| *id)));
    let mut strays = Vec::from_iter(nodes.iter().filter(|(id, it)| !it.is_value() && !linked.contains(id)));
    strays.sort_by_key(|(_, node)| node.height);
    let is_in_gap = |key: &[u8]| {
        let before = whole.gaps.partition_point(|gap| gap.low <= key);
        whole.gaps[..before].last().is_some_and(|gap| gap.contains(key))
    };
    let mut found = Found::new();
    for (&id, stray) in strays {
        let mut own = Found::new();
        Descent::from(Some(stray.link(id)), nodes).lay_over(&mut own);
        found.extend(own.into_iter().filter(|(key, _)| is_in_gap(key)));
    }
    found
}

impl Root {
    /// The keys that can still be found, given all `nodes` of the collection that are left. One whose large value is gone
    /// is left out.
    pub fn rescue(&self, nodes: &BTreeMap<NodeId, Arc<Node>>) -> Pairs {
        let whole = Descent::from(self.top, nodes);
        let mut found = fill_gaps(&whole, nodes);
        whole.lay_over(&mut found);
        for layer in [&*self.sealed, &self.tail] {
            found.retain(|key, _| !layer.hides(key));
            lay_over(&layer.run, &mut found);
        }
        let resolve = |(key, value): (&[u8], Value)| {
            let value = match value {
                Value::Inline(value) => value,
                Value::Apart(id) => nodes.get(&id)?.value_of(key).ok()?,
                Value::Removed => return None,
            };
            Some((key.to_vec(), value.to_vec()))
        };
        found.into_iter().filter_map(resolve).collect()
    }
}
