//! The immutable nodes, and where they come from.
//!
//! ```text
//! leaf     0 | locator | run
//! inner    height | locator | run (its buffer) | number of children | for each: lowest key, link
//! value    255 | locator | the value, as a string
//! link     node's id | height | count | 1 if its run has values apart, or else 0
//! ```
//!
//! The descent to a node's `locator` passes the node for as long as it is in the tree. For a value that is the
//! value's key. For others it is the lowest key of the interval that they were written for: an interval only
//! grows, when a neighbour is dropped. A first child's lowest key is its parent's, and is stored as empty.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use crate::codec::{MAX_COUNT, Reader, put_number, put_string};
use crate::entry::{Entry, Value};
use crate::error::{Error, Result, ensure};
use crate::id::NodeId;
use crate::run::{Run, prefix};

/// Stands for the height in a node that holds one large value.
const VALUE: u8 = 255;
const MAX_HEIGHT: u8 = 64;
pub(crate) const MAX_CHILDREN: usize = 256;
/// The entries from one guide to the next.
const STRIDE: usize = 16;
const KEYS_PER_WORD: usize = 8;

/// The nodes that are at hand, such as a cache.
pub trait Source {
    /// The node, or `None` if it would have to be fetched.
    fn node(&self, id: NodeId) -> Option<Arc<Node>>;
}

impl<S: BuildHasher> Source for HashMap<NodeId, Arc<Node>, S> {
    fn node(&self, id: NodeId) -> Option<Arc<Node>> {
        self.get(&id).cloned()
    }
}

/// What a parent or a root knows of a node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Link {
    pub id: NodeId,
    pub height: u8,
    /// The keys that the subtree has by itself.
    pub count: i64,
    pub has_aparts: bool,
}

impl Link {
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.id.to_bytes());
        out.push(self.height);
        put_number(out, self.count as u64);
        out.push(self.has_aparts.into());
    }

    pub fn decode(reader: &mut Reader) -> Result<Link> {
        let (id, height) = (NodeId::from_bytes(reader.array()?), reader.byte()?);
        let (count, has_aparts) = (reader.count()?, reader.byte()?);
        ensure(height <= MAX_HEIGHT && has_aparts <= 1, "a link is malformed")?;
        Ok(Link { id, height, count, has_aparts: has_aparts == 1 })
    }

    /// Heights fall along every path, so not even a damaged tree leads in a circle.
    pub fn verify(&self, node: &Node) -> Result<()> {
        ensure(node.height == self.height, "a node has the wrong height")?;
        ensure(node.count == self.count, "a node has the wrong count")
    }

    pub fn load(&self, source: &dyn Source) -> Result<Arc<Node>> {
        let node = source.node(self.id).ok_or_else(|| Error::miss(vec![self.id]))?;
        self.verify(&node)?;
        Ok(node)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Child {
    pub low: Vec<u8>,
    pub link: Link,
    /// The counts of the earlier children.
    pub before: i64,
}

/// A leaf, an inner node or one large value. It never changes, and threads may share it.
#[derive(Debug)]
pub struct Node {
    pub(crate) height: u8,
    pub(crate) locator: Vec<u8>,
    pub(crate) run: Run,
    pub(crate) children: Vec<Child>,
    pub(crate) count: i64,
    value: Vec<u8>,
    /// The prefixes of the children's lowest keys, and then of a few of the run's keys. A search mostly waits for
    /// memory, and these lie side by side.
    guides: Vec<u64>,
    /// A Bloom filter of the prefixes in an inner node's buffer, which lacks most keys that are looked for.
    filter: Box<[u64]>,
}

impl Node {
    pub(crate) fn new(height: u8, locator: &[u8], mut run: Run, links: Vec<(Vec<u8>, Link)>) -> Result<Node> {
        let (mut children, mut before) = (Vec::<Child>::with_capacity(links.len()), 0);
        for (low, link) in links {
            ensure(link.height + 1 == height, "a child has the wrong height")?;
            ensure(children.last().is_none_or(|last| last.low < low), "children are out of order")?;
            children.push(Child { low: if children.is_empty() { Vec::new() } else { low }, link, before });
            before += link.count;
        }
        if children.is_empty() {
            ensure(height == 0, "an inner node has no child")?;
            run.ensure_lowest()?;
        }
        let count = before + run.sum();
        ensure((0..=MAX_COUNT).contains(&count), "a node has an impossible count")?;
        run.shrink();
        let guides =
            children.iter().map(|child| prefix(&child.low)).chain(run.prefixes().step_by(STRIDE)).collect();
        let mut filter =
            vec![0; if height == 0 { 0 } else { run.len().div_ceil(KEYS_PER_WORD) }].into_boxed_slice();
        for prefix in run.prefixes().filter(|_| height > 0) {
            let (word, bits) = filter_bits(prefix, filter.len());
            filter[word] |= bits;
        }
        Ok(Node {
            height,
            locator: locator.to_vec(),
            run,
            children,
            count,
            value: Vec::new(),
            guides,
            filter,
        })
    }

    pub(crate) fn of_value(key: &[u8], value: &[u8]) -> Node {
        let (locator, value) = (key.to_vec(), value.to_vec());
        Node {
            height: VALUE,
            locator,
            run: Run::default(),
            children: Vec::new(),
            count: 0,
            value,
            guides: Vec::new(),
            filter: Box::default(),
        }
    }

    /// Takes any bytes, and allocates only in proportion to their length. It finds what is malformed, and leaves
    /// checksums to the store.
    pub fn decode(bytes: &[u8]) -> Result<Node> {
        let mut reader = Reader(bytes);
        let (height, locator) = (reader.byte()?, reader.string()?);
        let node = if height == VALUE {
            Node::of_value(locator, reader.string()?)
        } else {
            let run = Run::decode(&mut reader)?;
            let children = if height == 0 { 0 } else { reader.number()? };
            ensure(children <= MAX_CHILDREN as u64, "a node has too many children")?;
            let links = (0..children).map(|_| Ok((reader.string()?.to_vec(), Link::decode(&mut reader)?)));
            Node::new(height, locator, run, links.collect::<Result<_>>()?)?
        };
        reader.end()?;
        Ok(node)
    }

    /// The bytes to store. With the default [`Shape`](crate::Shape) they are less than 1 MiB.
    pub fn encode(&self) -> Vec<u8> {
        let size = self.locator.len() + self.run.size() + self.value.len() + 64 * self.children.len();
        let mut out = Vec::with_capacity(size + 16);
        out.push(self.height);
        put_string(&mut out, &self.locator);
        if self.is_value() {
            put_string(&mut out, &self.value);
            return out;
        }
        self.run.encode(&mut out);
        if self.height > 0 {
            put_number(&mut out, self.children.len() as u64);
        }
        for child in &self.children {
            put_string(&mut out, &child.low);
            child.link.encode(&mut out);
        }
        out
    }

    /// The bytes of memory that the node holds, for the bound of a cache.
    pub fn memory(&self) -> usize {
        let children: usize = self.children.iter().map(|child| size_of::<Child>() + child.low.len()).sum();
        size_of::<Node>()
            + self.locator.len()
            + self.run.memory()
            + self.value.len()
            + children
            + 8 * (self.guides.capacity() + self.filter.len())
    }

    /// The nodes that this one links, each with whether it links any itself.
    pub fn links(&self) -> impl Iterator<Item = (NodeId, bool)> {
        let children =
            self.children.iter().map(|Child { link, .. }| (link.id, link.height > 0 || link.has_aparts));
        children.chain(self.run.aparts().map(|id| (id, false)))
    }

    pub(crate) fn is_value(&self) -> bool {
        self.height == VALUE
    }

    pub(crate) fn value_of(&self, key: &[u8]) -> Result<&[u8]> {
        ensure(self.is_value() && self.locator == key, "a node is not the value of its key")?;
        Ok(&self.value)
    }

    pub(crate) fn link(&self, id: NodeId) -> Link {
        Link { id, height: self.height, count: self.count, has_aparts: self.run.aparts().next().is_some() }
    }

    /// The child whose interval has `key`. A leaf has none.
    pub(crate) fn child_for(&self, key: &[u8]) -> Option<&Child> {
        self.children[..self.children_up_to(key)].last()
    }

    /// The number of children whose lowest key is not above `key`.
    pub(crate) fn children_up_to(&self, key: &[u8]) -> usize {
        let ties = ties(&self.guides[..self.children.len()], key);
        ties.start + self.children[ties].partition_point(|child| *child.low <= *key)
    }

    /// The run's entry for `key`.
    pub(crate) fn find(&self, key: &[u8]) -> Option<Entry<'_>> {
        let (word, bits) = filter_bits(prefix(key), self.filter.len());
        let is_absent = self.filter.get(word).is_some_and(|word| word & bits != bits);
        if is_absent { None } else { self.run.at(self.seek(key), key) }
    }

    /// The first index in the run whose key is not below `key`.
    pub(crate) fn seek(&self, key: &[u8]) -> usize {
        let ties = ties(&self.guides[self.children.len()..], key);
        self.run.seek_in(ties.start.saturating_sub(1) * STRIDE..self.run.len().min(ties.end * STRIDE), key)
    }
}

/// The word of a filter that stands for a prefix, and three of its bits.
fn filter_bits(prefix: u64, words: usize) -> (usize, u64) {
    let hash = (prefix ^ prefix >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let bit = |shift: u32| 1 << (hash >> shift & 63);
    ((((hash >> 40) * words as u64) >> 24) as usize, bit(34) | bit(28) | bit(22))
}

/// The place of those sorted prefixes that equal the key's. A scan's reads overlap, and a binary search's do not.
fn ties(prefixes: &[u64], key: &[u8]) -> Range<usize> {
    let prefix = prefix(key);
    let start = prefixes.iter().filter(|&&other| other < prefix).count();
    start..start + prefixes[start..].iter().take_while(|&&other| other == prefix).count()
}

/// The entries of `run` that belong to each of some neighbours, given the lowest keys of all but the first.
pub(crate) fn shares<'a>(run: &Run, lows: impl Iterator<Item = &'a [u8]>) -> Vec<Range<usize>> {
    let mut start = 0;
    let share = |low: Option<&[u8]>| {
        let end = low.map_or(run.len(), |low| run.seek_in(start..run.len(), low));
        std::mem::replace(&mut start, end)..end
    };
    lows.map(Some).chain([None]).map(share).collect()
}

/// Shows `read` the bytes of a value, wherever they are.
pub(crate) fn resolve<T>(
    source: &dyn Source,
    key: &[u8],
    value: Value,
    read: impl FnOnce(&[u8]) -> T,
) -> Result<Option<T>> {
    match value {
        Value::Removed => Ok(None),
        Value::Inline(value) => Ok(Some(read(value))),
        Value::Apart(id) => {
            let node = source.node(id).ok_or_else(|| Error::miss(vec![id]))?;
            Ok(Some(read(node.value_of(key)?)))
        }
    }
}
