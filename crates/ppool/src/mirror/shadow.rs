//! What the copy has: the name and a hash of each key, by bucket, and all of each large collection. A changed bucket says only
//! what it has now, and the pool has freed the old nodes.
//!
//! A key never leaves its partition. So each is compared by itself, and a key that has only moved to another bucket is no change.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use client::internal::{Collection, Contents, Marks, Page};
use client::{Database, Item, ValueKind};
use layout::Geometry;
use rdb::{Former, Value};
use tokio::sync::Mutex;
use tree::{Node, NodeId, Root};

use super::spool::{Batch, Spool};
use crate::backup::{Hand, Lasting};
use crate::job::Job;
use crate::role::{Role, quoted};

/// A key, or a node by its id.
struct Held {
    name: Box<[u8]>,
    is_node: bool,
    /// Of its kind, value and deadline.
    hash: u64,
}

/// A collection that has nodes.
#[derive(Clone)]
struct Large {
    root: Arc<Root>,
    expires_at_ms: Option<u64>,
}

/// What a pass has found in a partition. It counts only if all of the pass succeeds.
#[derive(Default)]
struct Finding {
    is_from_nothing: bool,
    buckets: Vec<(u32, Vec<Held>)>,
    /// Each key that has changed and is or was large, with what it is if it is large now.
    large: Vec<(Bytes, Option<Large>)>,
    new_nodes: Vec<(NodeId, Arc<Node>)>,
    old_nodes: Vec<NodeId>,
}

#[derive(Default)]
struct Part {
    buckets: HashMap<u32, Vec<Held>>,
    finding: Finding,
}

/// A node may be in several partitions after a rename, and is kept until it is in none.
#[derive(Default)]
struct Nodes(HashMap<NodeId, (Arc<Node>, usize)>);

impl tree::Source for Nodes {
    fn node(&self, id: NodeId) -> Option<Arc<Node>> {
        self.0.get(&id).map(|(node, _)| node.clone())
    }
}

pub struct Shadow {
    geometry: Geometry,
    hasher: RandomState,
    parts: Vec<(Mutex<Marks>, Mutex<Part>)>,
    large: HashMap<Bytes, Large>,
    nodes: Nodes,
    /// Those of them that the pool has lost parts of. The copy keeps what it had.
    damaged: BTreeSet<Bytes>,
    /// The copy takes no later one, so this stands for those.
    deadline_ms_max: u64,
}

fn node_id(name: &[u8]) -> NodeId {
    NodeId::from_bytes(name.try_into().expect("a walk names a node by its id"))
}

impl Shadow {
    pub fn new(geometry: Geometry, deadline_ms_max: u64) -> Shadow {
        let (hasher, large, nodes, damaged) = Default::default();
        Shadow {
            geometry,
            hasher,
            parts: (0..geometry.partitions).map(|_| Default::default()).collect(),
            large,
            nodes,
            damaged,
            deadline_ms_max,
        }
    }

    /// One thread's share of a pass. It spools the commands for all but large collections.
    pub async fn read(&self, hand: Hand<'_>, job: &Job, spool: &Spool) -> Result<()> {
        let is_same_pool = hand.server.node().geometry.pool() == self.geometry.pool();
        ensure!(is_same_pool, Lasting("the pool has been made anew, so the copy is left as it is".into()));
        while let Some(partition) = hand.next_partition() {
            let ((marks, part), mut pages) = (&self.parts[partition as usize], Vec::new());
            hand.changes(partition, marks, |page| {
                job.count(
                    page.buckets
                        .iter()
                        .flat_map(|it| &it.items)
                        .filter(|(key, it)| it.kind != ValueKind::HIDDEN && place_of(key).is_some())
                        .count() as u64,
                );
                pages.push(page);
                Ok(())
            })
            .await?;
            let mut part = part.lock().await;
            // The thread must go on answering its boxes, or they revoke its leases.
            part.finding = self.compare(&part.buckets, pages, spool).await?;
        }
        Ok(())
    }

    async fn compare(
        &self,
        known: &HashMap<u32, Vec<Held>>,
        pages: Vec<Page>,
        spool: &Spool,
    ) -> Result<Finding> {
        let mut finding =
            Finding { is_from_nothing: pages.iter().any(|it| it.is_from_nothing), ..Finding::default() };
        let replaced: Vec<&Vec<Held>> = match finding.is_from_nothing {
            true => known.values().collect(),
            false => pages.iter().flat_map(|it| &it.buckets).filter_map(|it| known.get(&it.index)).collect(),
        };
        let (nodes, keys): (Vec<&Held>, _) = replaced.into_iter().flatten().partition(|held| held.is_node);
        finding.old_nodes = nodes.into_iter().map(|held| node_id(&held.name)).collect();
        let mut old = HashMap::<_, _>::from_iter(keys.into_iter().map(|held| (&held.name[..], held.hash)));
        for page in pages {
            let mut batch = Batch::default();
            for Contents { index, items, .. } in page.buckets {
                let mut all = Vec::with_capacity(items.len());
                for (name, item) in items {
                    let is_node = item.kind == ValueKind::HIDDEN;
                    let hash = self.hasher.hash_one((item.kind.0, &item.value, item.expires_at));
                    if is_node {
                        finding.new_nodes.push((node_id(&name), Arc::new(Node::decode(&item.value)?)));
                    } else if old.remove(&name[..]) != Some(hash) {
                        self.note(&name, Some(item), &mut batch, &mut finding)?;
                    }
                    all.push(Held { name: name[..].into(), is_node, hash });
                }
                finding.buckets.push((index, all));
            }
            spool.add(batch)?;
            tokio::task::yield_now().await;
        }
        let mut batch = Batch::default();
        old.into_keys().try_for_each(|name| self.note(name, None, &mut batch, &mut finding))?;
        spool.add(batch).map(|()| finding)
    }

    /// For a key that has changed.
    fn note(&self, key: &[u8], item: Option<Item>, batch: &mut Batch, finding: &mut Finding) -> Result<()> {
        let mut expires_at_ms = item.as_ref().and_then(Item::expires_at_ms);
        let value = match item {
            None => None,
            Some(Item { kind: ValueKind::STRING, value, .. }) => Some(Value::String(value.into())),
            Some(Item { kind: ValueKind::HASH, value, .. }) => Some(Value::of_flat_hash(&value)),
            Some(Item { value, .. }) => {
                let root = Collection::decode(&value)?.root().clone();
                if root.top().is_some() {
                    finding.large.push((
                        Bytes::copy_from_slice(key),
                        Some(Large { root: root.into(), expires_at_ms }),
                    ));
                    return Ok(());
                }
                Some(self.nodes.value_of(key, &root, &mut expires_at_ms)?)
            }
        };
        if self.large.contains_key(key) {
            finding.large.push((Bytes::copy_from_slice(key), None));
        }
        self.write(batch, key, None, value.as_ref(), expires_at_ms);
        Ok(())
    }

    /// For a pass that has succeeded. It spools the commands for large collections, whose nodes may lie in any partition.
    pub fn confirm(&mut self, spool: &Spool) -> Result<()> {
        let (mut changed, mut old_nodes) = (Vec::new(), Vec::new());
        for (marks, part) in &mut self.parts {
            let Part { buckets, finding } = part.get_mut();
            let finding = std::mem::take(finding);
            marks.get_mut().confirm();
            if finding.is_from_nothing {
                buckets.clear();
            }
            for (index, all) in finding.buckets {
                _ = if all.is_empty() { buckets.remove(&index) } else { buckets.insert(index, all) };
            }
            finding
                .new_nodes
                .into_iter()
                .for_each(|(id, node)| self.nodes.0.entry(id).or_insert((node, 0)).1 += 1);
            changed.extend(finding.large);
            old_nodes.extend(finding.old_nodes);
        }
        for (key, new) in changed {
            let (old, was_damaged) = (self.large.remove(&key), self.damaged.remove(&key));
            let Some(new) = new else { continue };
            // The copy may have let one expire that had a deadline, though the pool has put that off since.
            match self.difference(&key, old.filter(|it| it.expires_at_ms.is_none() && !was_damaged), &new) {
                Ok(batch) => spool.add(batch)?,
                Err(_) => _ = self.damaged.insert(key.clone()),
            }
            self.large.insert(key, new);
        }
        for id in old_nodes {
            let (_, count) = self.nodes.0.get_mut(&id).expect("each held node is counted");
            *count -= 1;
            if *count == 0 {
                self.nodes.0.remove(&id);
            }
        }
        Ok(())
    }

    /// As they are stored.
    pub fn keys(&mut self) -> HashSet<&[u8]> {
        let all = self.parts.iter_mut().flat_map(|(_, part)| part.get_mut().buckets.values().flatten());
        all.filter(|held| !held.is_node).map(|held| &held.name[..]).collect()
    }

    pub fn damaged(&self) -> impl Iterator<Item = &Bytes> {
        self.damaged.iter()
    }

    /// It fails if the new value cannot be read.
    fn difference(&self, key: &[u8], old: Option<Large>, new: &Large) -> Result<Batch> {
        let (mut batch, mut expires_at_ms, nodes) = (Batch::default(), new.expires_at_ms, &self.nodes);
        let value = nodes.value_of(key, &new.root, &mut expires_at_ms)?;
        let former = old.as_ref().and_then(|it| nodes.value_of(key, &it.root, &mut None).ok());
        // An element of a list keeps its key in the tree.
        let rank_of_first = |of: &Root, within: &Root| {
            let first = of.keys(nodes, 0..1).next().and_then(Result::ok).unwrap_or_default();
            within.rank(nodes, &first).unwrap_or(0) as usize
        };
        let overlap =
            old.map(|old| (rank_of_first(&new.root, &old.root), rank_of_first(&old.root, &new.root)));
        let former = former.as_ref().zip(overlap).map(|(value, overlap)| Former { value, overlap });
        self.write(&mut batch, key, former, Some(&value), expires_at_ms);
        Ok(batch)
    }

    /// A `former` value had no deadline.
    fn write(
        &self,
        batch: &mut Batch,
        key: &[u8],
        former: Option<Former>,
        value: Option<&Value>,
        expires_at_ms: Option<u64>,
    ) {
        let Some((database, name)) = place_of(key) else { return };
        let mut send = |words: &[&[u8]]| batch.push(database.number().into(), words);
        match (value, expires_at_ms.map(|ms| ms.min(self.deadline_ms_max).to_string())) {
            (None, _) => send(&[b"DEL", name]),
            (Some(Value::String(string)), Some(deadline)) => {
                send(&[b"SET", name, string, b"PXAT", deadline.as_bytes()])
            }
            (Some(value), deadline) => {
                rdb::patch(name, former, value, &mut send);
                deadline.into_iter().for_each(|deadline| send(&[b"PEXPIREAT", name, deadline.as_bytes()]));
            }
        }
    }
}

impl Nodes {
    fn value_of(&self, key: &[u8], root: &Root, expires_at_ms: &mut Option<u64>) -> Result<Value> {
        Value::of(types::Collection::reading(root, self, &|_| true), expires_at_ms)
            .with_context(|| format!("cannot read {}", quoted(key)))
    }
}

/// Its database and name in the copy, if it goes there.
fn place_of(key: &[u8]) -> Option<(Database, &[u8])> {
    match Role::of(key) {
        Role::Data(database, name) => Some((database, name)),
        Role::Setting | Role::Mark | Role::Parcel => None,
    }
}
