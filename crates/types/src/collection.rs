//! What all types share: a root with its nodes, and the account of what a call costs.

use std::cell::Cell;
use std::collections::HashMap;
use std::ops::{Bound, Deref, Range};
use std::sync::{Arc, LazyLock};

use smallvec::SmallVec;
use tree::{Change, CollectionId, Node, NodeId, Root, Source, gather};

use crate::error::{CHANGE_BYTES_MAX, ELEMENT_BYTES_MAX, Error, Result, ensure};

/// What an element costs that is only passed.
pub(crate) const PASS_COST: usize = 40;
/// What one costs that is returned, beyond its bytes.
pub(crate) const STEP_COST: usize = 96;
/// What one costs in an excerpt, beyond the memory of its node.
const KEEP_COST: usize = 56;
/// What it costs to find a key.
pub(crate) const SEARCH_COST: usize = 128;
/// What it costs to find a rank.
pub(crate) const SELECT_COST: usize = 4096;
/// The least that an entry takes in a root, beyond its key and value.
const ENTRY_BYTES_MIN: usize = 1;

/// Hardly any key of any type is shorter.
const KEY_BYTES_MIN: usize = 3;

/// Is asked before a call uses memory, or time at about a nanosecond for each byte. `false` ends the call.
pub type Meter<'a> = &'a dyn Fn(usize) -> bool;

/// What a collection is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Type {
    /// A [`List`](crate::List).
    List = 1,
    /// A [`Set`](crate::Set).
    Set = 2,
    /// A [`SortedSet`](crate::SortedSet).
    SortedSet = 3,
    /// A large [`Hash`](struct@crate::Hash).
    Hash = 4,
    /// A [`Stream`](crate::Stream).
    Stream = 5,
}

impl Type {
    /// `None` for a root that has no elements.
    pub fn of(root: &Root) -> Option<Type> {
        let mut all = [Type::List, Type::Set, Type::SortedSet, Type::Hash, Type::Stream].into_iter();
        all.find(|&it| !root.is_empty() && root.header().first() == Some(&(it as u8)))
    }

    /// Its name in Redis.
    pub fn name(self) -> &'static str {
        match self {
            Type::List => "list",
            Type::Set => "set",
            Type::SortedSet => "zset",
            Type::Hash => "hash",
            Type::Stream => "stream",
        }
    }
}

/// The direction of a walk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// From the lowest rank up.
    Ascending,
    /// From the highest rank down.
    Descending,
}

impl Order {
    pub(crate) fn next<T>(self, items: &mut impl DoubleEndedIterator<Item = T>) -> Option<T> {
        if self == Order::Ascending { items.next() } else { items.next_back() }
    }

    /// Those of `ranks` that are left if a walk skips `offset`, and then takes up to `count`.
    pub fn narrow(self, ranks: Range<u64>, offset: u64, count: u64) -> Range<u64> {
        let len = ranks.end.saturating_sub(ranks.start);
        let (near, far) = (offset.min(len), offset.saturating_add(count).min(len));
        match self {
            Order::Ascending => ranks.start + near..ranks.start + far,
            Order::Descending => ranks.end - far..ranks.end - near,
        }
    }
}

/// A key in the tree. Most need no memory of their own.
pub(crate) type Key = SmallVec<[u8; 56]>;

type Bounds = (Bound<Vec<u8>>, Bound<Vec<u8>>);

/// A write whose key is known to be there, or not to be.
pub(crate) struct Write<Value> {
    pub key: Key,
    pub value: Option<Value>,
    pub was_there: bool,
}

pub(crate) type Writes<Value> = SmallVec<[Write<Value>; 3]>;

impl<Value> Write<Value> {
    pub fn removal(key: Key) -> Write<Value> {
        Write { key, value: None, was_there: true }
    }
}

struct NoNodes;

impl Source for NoNodes {
    fn node(&self, _: NodeId) -> Option<Arc<Node>> {
        None
    }
}

pub(crate) enum Access<'a> {
    Read(&'a Root),
    Write(&'a mut Root),
}

impl Deref for Access<'_> {
    type Target = Root;

    fn deref(&self) -> &Root {
        match self {
            Access::Read(root) => root,
            Access::Write(root) => root,
        }
    }
}

impl Access<'_> {
    pub fn writable(&mut self) -> Result<&mut Root> {
        let Access::Write(root) = self else {
            return Err(Error::Limit("the collection is open only to be read"));
        };
        Ok(root)
    }
}

/// Some neighbouring elements as they were at one instant, to be read later and on any thread.
pub struct Excerpt {
    root: Root,
    nodes: HashMap<NodeId, Arc<Node>>,
    /// The memory that it holds, and a little for each element.
    pub bytes: usize,
}

impl Excerpt {
    /// Calls on any other elements may miss.
    pub fn open(&self) -> Collection<'_> {
        Collection::reading(&self.root, &self.nodes, &|_| true)
    }
}

/// All that a collection of any type holds.
pub struct Contents {
    header: Vec<u8>,
    writes: Vec<Write<Vec<u8>>>,
}

/// A collection of any type, for the length of a call. One without elements can be opened as any type.
pub struct Collection<'a> {
    pub(crate) root: Access<'a>,
    pub(crate) nodes: &'a dyn Source,
    pub(crate) meter: Meter<'a>,
    change_bytes_max: usize,
    supersedes: Option<&'a Cell<bool>>,
}

impl<'a> Collection<'a> {
    /// The collection of a root that is stored, or is to be.
    pub fn new(root: &'a mut Root, nodes: &'a dyn Source, meter: Meter<'a>) -> Collection<'a> {
        Collection {
            root: Access::Write(root),
            nodes,
            meter,
            change_bytes_max: CHANGE_BYTES_MAX,
            supersedes: None,
        }
    }

    /// The same, but any change fails.
    pub fn reading(root: &'a Root, nodes: &'a dyn Source, meter: Meter<'a>) -> Collection<'a> {
        Collection {
            root: Access::Read(root),
            nodes,
            meter,
            change_bytes_max: CHANGE_BYTES_MAX,
            supersedes: None,
        }
    }

    /// A collection without elements, only to be read.
    pub fn nothing(meter: Meter<'a>) -> Collection<'a> {
        static EMPTY: LazyLock<Root> = LazyLock::new(|| Root::new(CollectionId(0)));
        Collection::reading(&EMPTY, &NoNodes, meter)
    }

    /// For what its root says by itself.
    pub(crate) fn without_nodes(root: &'a Root) -> Collection<'a> {
        Collection::reading(root, &NoNodes, &|_| true)
    }

    /// The collection of a root that has no nodes. A call may add 2 GiB to it, for a [builder](tree::Builder) to copy.
    pub fn in_memory(root: &'a mut Root) -> Collection<'a> {
        Collection { change_bytes_max: 2 << 30, ..Collection::new(root, &NoNodes, &|_| true) }
    }

    /// The same collection, but `supersedes` is set by each call that is no read even if it finds nothing to change, as a
    /// removal is none.
    pub fn telling(self, supersedes: &'a Cell<bool>) -> Collection<'a> {
        Collection { supersedes: Some(supersedes), ..self }
    }

    pub(crate) fn supersede(&self) {
        self.supersedes.inspect(|it| it.set(true));
    }

    /// The same collection, only to be read.
    pub fn view(&self) -> Collection<'_> {
        Collection::reading(&self.root, self.nodes, self.meter)
    }

    /// Keeps the elements with these ranks, without reading them. A hash's values are kept only if they are asked for.
    pub fn excerpt(&self, ranks: Range<u64>, field_values: bool) -> Result<Excerpt> {
        // To any other type a value in the tree is part of the element, like the rest of a sorted set's long member.
        let values = field_values || self.held_type() != Some(Type::Hash);
        let count = ranks.end.saturating_sub(ranks.start);
        self.spend(count, KEEP_COST)?;
        let nodes = self.root.nodes_for(self.nodes, ranks, values)?;
        let held = self.root.backlog() + nodes.values().map(|node| node.memory()).sum::<usize>();
        self.spend(1, held)?;
        Ok(Excerpt { root: self.root.clone(), nodes, bytes: held + count as usize * KEEP_COST })
    }

    /// Fails early if that is more than one call could [`fill`](Self::fill) another collection with.
    pub fn contents(&self) -> Result<Contents> {
        let (len, mut bytes) = (self.root.len(), 0);
        self.ensure_room(len, len as usize * KEY_BYTES_MIN)?;
        let writes = self.try_walk(0..len, Order::Ascending, true, |key, value| {
            bytes += key.len() + value.len();
            self.ensure_room(len, bytes)?;
            Ok(Write { key: key.into(), value: Some(value.to_vec()), was_there: false })
        })?;
        Ok(Contents { header: self.root.header().to_vec(), writes })
    }

    /// Makes an empty collection a copy of another.
    pub fn fill(mut self, contents: Contents) -> Result<()> {
        ensure(self.root.is_empty(), Error::WrongType)?;
        self.write(&contents.header, contents.writes.into())
    }

    /// Its type, unless it is empty.
    pub fn held_type(&self) -> Option<Type> {
        Type::of(&self.root)
    }

    /// About the bytes of its keys and values, from a few of them.
    pub fn estimate_bytes(&self) -> Result<u64> {
        let (len, samples) = (self.root.len(), self.root.len().min(16));
        let ranks = (0..samples).map(|sample| (2 * sample + 1) * len / (2 * samples));
        let size = |key: &[u8], value: &[u8]| (key.len() + value.len() + 2 * ENTRY_BYTES_MIN) as u64;
        let sizes: Vec<u64> =
            gather(ranks.flat_map(|rank| self.root.walk(self.nodes, rank..rank + 1, true, size)))?;
        Ok(sizes.iter().sum::<u64>().saturating_mul(len) / samples.max(1))
    }

    pub(crate) fn require(self, wanted: Type) -> Result<Collection<'a>> {
        ensure(self.root.is_empty() || self.held_type() == Some(wanted), Error::WrongType).map(|()| self)
    }

    pub(crate) fn spend(&self, count: u64, each: usize) -> Result<()> {
        // No meter covers more, and its sum must not overflow.
        ensure((self.meter)(count.saturating_mul(each as u64).min(1 << 30) as usize), Error::Spent)
    }

    /// What `read` makes of the keys with these ranks, and of their values if those are asked for. `None` from it
    /// means that an entry is malformed.
    pub(crate) fn walk<T>(
        &self,
        ranks: Range<u64>,
        order: Order,
        values: bool,
        mut read: impl FnMut(&[u8], &[u8]) -> Option<T>,
    ) -> Result<Vec<T>> {
        self.try_walk(ranks, order, values, |key, value| read(key, value).ok_or(Error::MALFORMED))
    }

    /// The same, for a `read` that may fail in other ways.
    pub(crate) fn try_walk<T>(
        &self,
        ranks: Range<u64>,
        order: Order,
        values: bool,
        mut read: impl FnMut(&[u8], &[u8]) -> Result<T>,
    ) -> Result<Vec<T>> {
        let count = ranks.end.min(self.root.len()).saturating_sub(ranks.start);
        self.spend(count, STEP_COST)?;
        let (mut items, mut owed) = (Vec::with_capacity(count as usize), 0);
        let mut walk = self
            .root
            .walk(self.nodes, ranks, values, |key, value| (key.len() + value.len(), read(key, value)));
        while let Some(step) = order.next(&mut walk) {
            let (bytes, item) = step?;
            items.push(item?);
            owed += bytes;
            if owed > 4096 || items.len() as u64 == count {
                self.spend(1, std::mem::take(&mut owed))?;
            }
        }
        Ok(items)
    }

    /// Fails at once if so many writes, whose keys and values have `bytes` in all, are too much for one call.
    pub(crate) fn ensure_room(&self, count: u64, bytes: usize) -> Result<()> {
        ensure(count as usize * ENTRY_BYTES_MIN + bytes <= self.change_bytes_max, Error::MANY_CHANGES)
    }

    /// Makes all writes or none. No key may come twice.
    pub(crate) fn write<Value: AsRef<[u8]>>(&mut self, header: &[u8], writes: Writes<Value>) -> Result<()> {
        self.trim_and_write(None, header, writes)
    }

    /// The same, once the keys within `bounds` are removed.
    pub(crate) fn trim_and_write<Value: AsRef<[u8]>>(
        &mut self,
        bounds: Option<Bounds>,
        header: &[u8],
        writes: Writes<Value>,
    ) -> Result<()> {
        let needs_header = !writes.is_empty() && self.root.header() != header;
        self.trim_and_apply(bounds, writes)?;
        if needs_header {
            self.root.writable()?.set_header(header);
        }
        Ok(())
    }

    /// The same, but it leaves the header alone.
    pub(crate) fn trim_and_apply<Value: AsRef<[u8]>>(
        &mut self,
        bounds: Option<Bounds>,
        mut writes: Writes<Value>,
    ) -> Result<()> {
        let lengths =
            || writes.iter().map(|it| (it.key.len(), it.value.as_ref().map_or(0, |it| it.as_ref().len())));
        ensure(lengths().all(|(_, value)| value <= ELEMENT_BYTES_MAX), Error::LONG_ELEMENT)?;
        let bytes = lengths().map(|(key, value)| key + value).sum();
        self.ensure_room(writes.len() as u64, bytes)?;
        self.spend(1, bytes)?;
        if let Some(bounds) = bounds {
            self.root.writable()?.trim(self.nodes, bounds)?;
        }
        writes.sort_unstable_by(|left, right| left.key[..].cmp(&right.key));
        self.root.writable()?.apply(writes.iter().map(|Write { key, value, was_there }| Change {
            key,
            value: value.as_ref().map(Value::as_ref),
            was_there: *was_there,
        }))?;
        Ok(())
    }

    /// Removes everything. It takes no room, however much that is.
    pub(crate) fn clear(&mut self) -> Result<()> {
        Ok(self.root.writable()?.trim(self.nodes, ..).map(drop)?)
    }
}
