//! Whether the large collections of a point have all their nodes. A file can be sound, and hold a collection that was not.
//!
//! It goes from one point to the next by their changes alone, and counts for each node how many links from a root lead to it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result};
use bytes::Bytes;
use client::ValueKind;
use client::internal::{Collection, Contents};
use tree::{Node, NodeId};

use super::format::{DAMAGED, Heading, Stored};
use crate::backup::file::Entry;
use crate::backup::time::Moment;

/// What a bucket has of large collections.
enum Part {
    Root(Box<Root>),
    Node(NodeId),
}

struct Root {
    key: Bytes,
    top: NodeId,
    expires_at_ms: Option<u64>,
}

#[derive(Default)]
struct Known {
    links: Box<[NodeId]>,
    /// The buckets that have it. After a rename there may be several.
    copies: i32,
    /// The roots, and the present nodes below one, that link it.
    holders: i32,
}

/// The buckets that one point replaces.
#[derive(Default)]
pub struct Changes {
    emptied_partitions: HashSet<u32>,
    /// By partition and index.
    buckets: Vec<(u32, u32, Vec<Part>)>,
    links: HashMap<NodeId, Box<[NodeId]>>,
}

impl Changes {
    pub fn add_read(&mut self, heading: Heading, buckets: &[Contents]) -> Result<()> {
        self.emptied_partitions.extend(heading.is_from_nothing.then_some(heading.partition));
        buckets.iter().try_for_each(|Contents { index, items, .. }| {
            let large = items.iter().filter(|(_, item)| may_be_part(item.kind));
            let entries = large.map(|(key, item)| {
                Ok(Entry {
                    key: key.clone(),
                    value: item.value.clone(),
                    kind: item.kind,
                    expires_at_ms: item.expires_at_ms(),
                })
            });
            self.add(heading, *index, entries)
        })
    }

    /// Returns the number of their items.
    pub fn add_stored(&mut self, heading: Heading, buckets: Vec<Stored>) -> Result<u64> {
        self.emptied_partitions.extend(heading.is_from_nothing.then_some(heading.partition));
        let mut count = 0;
        for bucket in buckets {
            self.add(heading, bucket.index, bucket.items().inspect(|_| count += 1).map(|item| Ok(item?.0)))?;
        }
        Ok(count)
    }

    fn add(
        &mut self,
        heading: Heading,
        index: u32,
        entries: impl Iterator<Item = Result<Entry>>,
    ) -> Result<()> {
        let mut parts = Vec::new();
        for entry in entries {
            let Entry { key, value, kind, expires_at_ms } = entry?;
            if kind == ValueKind::COLLECTION
                && let Some(top) = Collection::decode(&value)?.root().top()
            {
                // A key shares its memory with its block.
                parts.push(Part::Root(Root { key: Bytes::copy_from_slice(&key), top, expires_at_ms }.into()));
            } else if kind == ValueKind::HIDDEN
                && let Ok(node) = Node::decode(&value)
            {
                let id = NodeId::from_bytes(key[..].try_into().context(DAMAGED)?);
                let links = Box::from_iter(node.links().map(|(id, _)| id));
                self.links.extend((!links.is_empty()).then_some((id, links)));
                parts.push(Part::Node(id));
            }
        }
        if !(parts.is_empty() && heading.is_from_nothing) {
            self.buckets.push((heading.partition, index, parts));
        }
        Ok(())
    }

    pub fn append(&mut self, other: Changes) {
        self.emptied_partitions.extend(other.emptied_partitions);
        self.buckets.extend(other.buckets);
        self.links.extend(other.links);
    }
}

fn may_be_part(kind: ValueKind) -> bool {
    matches!(kind, ValueKind::COLLECTION | ValueKind::HIDDEN)
}

#[derive(Default)]
pub struct Inventory {
    /// By partition and index.
    buckets: HashMap<u32, HashMap<u32, Vec<Part>>>,
    nodes: HashMap<NodeId, Known>,
    /// How many nodes have a holder, and no copy.
    missing: usize,
}

impl Inventory {
    /// That of a point whose every bucket is among the `changes`.
    pub fn of(changes: Changes) -> Inventory {
        let mut inventory = Inventory::default();
        inventory.apply(changes);
        inventory
    }

    pub fn apply(&mut self, Changes { emptied_partitions, buckets, links }: Changes) {
        let emptied = emptied_partitions.iter().filter_map(|partition| self.buckets.remove(partition));
        let mut old = Vec::from_iter(emptied.flat_map(HashMap::into_values).flatten());
        for (id, links) in links {
            self.nodes.entry(id).or_default().links = links;
        }
        // The new come first, so that what a tree keeps is never let go.
        for (partition, index, parts) in buckets {
            parts.iter().for_each(|part| self.count(part, 1));
            let known = self.buckets.entry(partition).or_default();
            old.extend(
                if parts.is_empty() { known.remove(&index) } else { known.insert(index, parts) }
                    .unwrap_or_default(),
            );
        }
        old.iter().for_each(|part| self.count(part, -1));
    }

    fn count(&mut self, part: &Part, change: i32) {
        match part {
            Part::Root(root) => self.adjust(root.top, 0, change),
            Part::Node(id) => self.adjust(*id, change, 0),
        }
    }

    fn adjust(&mut self, id: NodeId, copies: i32, holders: i32) {
        let known = self.nodes.entry(id).or_default();
        let state = |it: &Known| (it.holders > 0 && it.copies == 0, it.holders > 0 && it.copies > 0);
        let (was_missing, has_held) = state(known);
        (known.copies, known.holders) = (known.copies + copies, known.holders + holders);
        let (is_missing, holds) = state(known);
        self.missing = self.missing + usize::from(is_missing) - usize::from(was_missing);
        let links = if holds == has_held { Box::default() } else { known.links.clone() };
        if (known.copies, known.holders) == (0, 0) {
            self.nodes.remove(&id);
        }
        links.into_iter().for_each(|link| self.adjust(link, 0, if holds { 1 } else { -1 }));
    }

    /// The collections that lack a node, but for those that had expired at the point's `moment`.
    pub fn damaged(&self, moment: Moment) -> BTreeSet<Bytes> {
        self.damaged_trees(moment).into_keys().collect()
    }

    /// The same, each with the nodes that its root leads to, present or not. Those stay when it is renamed.
    pub fn damaged_trees(&self, moment: Moment) -> BTreeMap<Bytes, HashSet<NodeId>> {
        if self.missing == 0 {
            return BTreeMap::new();
        }
        let roots = self.buckets.values().flat_map(HashMap::values).flatten().filter_map(|part| match part {
            Part::Root(root) if root.expires_at_ms.is_none_or(|ms| ms > moment.0) => Some(root),
            _ => None,
        });
        roots.filter_map(|root| self.tree_if_damaged(root.top).map(|tree| (root.key.clone(), tree))).collect()
    }

    fn tree_if_damaged(&self, top: NodeId) -> Option<HashSet<NodeId>> {
        let (mut wanted, mut seen, mut is_damaged) = (vec![top], HashSet::from([top]), false);
        while let Some(id) = wanted.pop() {
            match self.nodes.get(&id).filter(|it| it.copies > 0) {
                Some(known) => wanted.extend(known.links.iter().filter(|&&link| seen.insert(link))),
                None => is_damaged = true,
            }
        }
        is_damaged.then_some(seen)
    }
}

#[test]
fn a_node_is_missed_only_while_a_root_leads_to_it() {
    let id = |number: u8| NodeId::from_bytes([number; 20]);
    let root =
        |top| vec![Part::Root(Root { key: "log".into(), top: id(top), expires_at_ms: Some(5) }.into())];
    let node = |number| vec![Part::Node(id(number))];
    let mut inventory = Inventory::default();
    let mut is_damaged_after = |buckets: Vec<(u32, Vec<Part>)>, links: &[(u8, [u8; 2])]| {
        let buckets = buckets.into_iter().map(|(index, parts)| (0, index, parts)).collect();
        let links = links.iter().map(|(from, to)| (id(*from), to.map(id).into())).collect();
        inventory.apply(Changes { buckets, links, ..Changes::default() });
        assert!(inventory.damaged(Moment(5)).is_empty(), "it has expired");
        assert_eq!(inventory.missing > 0, !inventory.damaged(Moment(4)).is_empty());
        inventory.missing > 0
    };
    assert!(!is_damaged_after(vec![(0, root(1)), (1, node(1)), (2, node(2)), (3, node(3))], &[(1, [2, 3])]));
    // The old top has yet to be freed, and one of its children is gone already.
    assert!(!is_damaged_after(vec![(0, root(4)), (3, node(5)), (4, node(4))], &[(4, [2, 5])]));
    assert!(is_damaged_after(vec![(2, Vec::new())], &[]));
    assert!(!is_damaged_after(vec![(9, node(2))], &[]));
    assert!(is_damaged_after(vec![(4, Vec::new())], &[]));
    assert!(!is_damaged_after(vec![(0, Vec::new())], &[]));
}
