//! Lists. The tree maps [positions](crate::position) to elements, so an element's rank is its index.
//!
//! ```text
//! header   type | the lowest whole number of a position, 8 bytes | the one above the highest, 8 | 1 if any had a fraction
//! ```
//!
//! A push takes the next whole number beyond those bounds, so it reads no node.

use std::ops::Range;

use crate::collection::{Collection, Key, Order, PASS_COST, Type, Write, Writes};
use crate::error::{Error, Result, ensure};
use crate::position::{MIDDLE, between, whole};

/// A search asks for the nodes of this many elements at first, and then twice as many each time.
const FIRST_SEARCH: u64 = 16;

/// An end of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// Where index 0 is. Redis calls it the left.
    Front,
    /// The other.
    Back,
}

impl End {
    fn inwards(self) -> Order {
        if self == End::Front { Order::Ascending } else { Order::Descending }
    }
}

#[derive(Clone, Copy)]
struct Header {
    low: u64,
    high: u64,
    has_fractions: bool,
}

impl Header {
    fn decode(bytes: &[u8]) -> Option<Header> {
        let (&[low, high], &[has_fractions]) = bytes.get(1..)?.as_chunks() else { return None };
        let (low, high) = (u64::from_be_bytes(low), u64::from_be_bytes(high));
        // No list gets so far, and no sum overflows.
        let is_sound = MIDDLE / 2 < low && low <= high && high < MIDDLE / 2 * 3;
        is_sound.then_some(Header { low, high, has_fractions: has_fractions != 0 })
    }

    fn encode(self) -> [u8; 18] {
        let mut bytes = [Type::List as u8; 18];
        bytes[1..9].copy_from_slice(&self.low.to_be_bytes());
        bytes[9..17].copy_from_slice(&self.high.to_be_bytes());
        bytes[17] = self.has_fractions.into();
        bytes
    }
}

/// See [`rescue`](crate::rescue()). The elements get new positions.
pub(crate) fn rescue(pairs: tree::Pairs) -> (Vec<u8>, tree::Pairs) {
    let header = Header { low: MIDDLE, high: MIDDLE + pairs.len() as u64, has_fractions: false };
    let placed = (MIDDLE..).zip(pairs.into_values()).map(|(at, element)| (whole(at).to_vec(), element));
    (header.encode().to_vec(), placed.collect())
}

/// Elements in the order that they were given. Indexes count from 0 at the front.
pub struct List<'a> {
    collection: Collection<'a>,
    header: Header,
}

impl<'a> List<'a> {
    /// Fails if the collection is of another type.
    pub fn open(collection: Collection<'a>) -> Result<List<'a>> {
        let collection = collection.require(Type::List)?;
        let header = match collection.root.is_empty() {
            true => Header { low: MIDDLE, high: MIDDLE, has_fractions: false },
            false => Header::decode(collection.root.header()).ok_or(Error::MALFORMED)?,
        };
        Ok(List { collection, header })
    }

    /// The number of elements.
    pub fn len(&self) -> u64 {
        self.collection.root.len()
    }

    /// Whether there is no element, and so no key.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether the positions are whole numbers without a gap, as a queue's are. Then an index gives its position.
    fn is_dense(&self) -> bool {
        !self.header.has_fractions && self.header.high - self.header.low == self.len()
    }

    fn position(&self, index: u64) -> Result<Key> {
        if self.is_dense() {
            return Ok(whole(self.header.low + index));
        }
        let read = |key: &[u8], _: &[u8]| Some(Key::from_slice(key));
        self.collection.walk(index..index + 1, Order::Ascending, false, read)?.pop().ok_or(Error::MALFORMED)
    }

    /// The element at an index.
    pub fn get(&self, index: u64) -> Result<Option<Vec<u8>>> {
        Ok(self.range(index..index.saturating_add(1))?.pop())
    }

    /// The elements at these indexes. Those past the last are ignored.
    pub fn range(&self, indexes: Range<u64>) -> Result<Vec<Vec<u8>>> {
        self.read(indexes, Order::Ascending)
    }

    fn read(&self, indexes: Range<u64>, order: Order) -> Result<Vec<Vec<u8>>> {
        let Collection { root, nodes, .. } = &self.collection;
        // A key is found sooner than a rank.
        if self.is_dense() && indexes.start < self.len() && indexes.start + 1 == indexes.end {
            let element = root.get(*nodes, &self.position(indexes.start)?)?.ok_or(Error::MALFORMED)?;
            return self.collection.spend(1, element.len()).map(|()| vec![element]);
        }
        self.collection.walk(indexes, order, true, |_, element| Some(element.to_vec()))
    }

    fn write(&mut self, header: Header, writes: Writes<&[u8]>) -> Result<()> {
        self.collection.write(&header.encode(), writes).map(|()| self.header = header)
    }

    /// Adds the elements at an end, one after another, and returns the new length.
    pub fn push(&mut self, end: End, elements: &[impl AsRef<[u8]>]) -> Result<u64> {
        let mut header = self.header;
        let writes = elements.iter().map(|element| {
            (header.low, header.high) = match end {
                End::Front => (header.low - 1, header.high),
                End::Back => (header.low, header.high + 1),
            };
            let key = whole(if end == End::Front { header.low } else { header.high - 1 });
            Write { key, value: Some(element.as_ref()), was_there: false }
        });
        let writes = writes.collect();
        self.write(header, writes).map(|()| self.len())
    }

    /// Removes up to `count` elements from an end, and returns them in that order.
    pub fn pop(&mut self, end: End, count: u64) -> Result<Vec<Vec<u8>>> {
        let order = end.inwards();
        let elements = self.read(order.narrow(0..self.len(), 0, count), order)?;
        self.keep(order.narrow(0..self.len(), count, u64::MAX)).map(|()| elements)
    }

    /// Removes all elements but those at these indexes. It costs the same however many go.
    pub fn keep(&mut self, indexes: Range<u64>) -> Result<()> {
        self.collection.supersede();
        let (len, start, end) = (self.len(), indexes.start, indexes.end.min(self.len()));
        if start >= end {
            return self.collection.clear();
        }
        let first = (start > 0).then(|| self.position(start)).transpose()?;
        let after = (end < len).then(|| self.position(end)).transpose()?;
        let (is_dense, nodes, root) =
            (self.is_dense(), self.collection.nodes, self.collection.root.writable()?);
        if let Some(after) = after {
            // The second trim must not miss once this one is made.
            first.iter().try_for_each(|first| root.rank(nodes, first).map(drop))?;
            root.trim(nodes, after.to_vec()..whole(u64::MAX).to_vec())?;
        }
        if let Some(first) = first {
            root.trim(nodes, ..first.to_vec())?;
        }
        if is_dense && end - start < len {
            (self.header.low, self.header.high) = (self.header.low + start, self.header.low + end);
            root.set_header(&self.header.encode());
        }
        Ok(())
    }

    /// Replaces the element at an index, and says whether there was one.
    pub fn set(&mut self, index: u64, element: impl AsRef<[u8]>) -> Result<bool> {
        if index >= self.len() {
            return Ok(false);
        }
        let write = Write { key: self.position(index)?, value: Some(element.as_ref()), was_there: true };
        self.write(self.header, Writes::from_iter([write])).map(|()| true)
    }

    /// Adds an element before the one at `index`, or at the back if there is none. Returns the new length.
    pub fn insert(&mut self, index: u64, element: impl AsRef<[u8]>) -> Result<u64> {
        if index == 0 || index >= self.len() {
            return self.push(if index == 0 { End::Front } else { End::Back }, &[element]);
        }
        let key = between(&self.position(index - 1)?, &self.position(index)?);
        ensure(key.len() <= tree::MAX_KEY, Error::Limit("the list has had too many inserts at this place"))?;
        let write = Write { key, value: Some(element.as_ref()), was_there: false };
        self.write(Header { has_fractions: true, ..self.header }, Writes::from_iter([write]))
            .map(|()| self.len())
    }

    /// The indexes of up to `count` elements that equal `element`, among the first `depth` from an end.
    pub fn find(&self, element: impl AsRef<[u8]>, from: End, count: u64, depth: u64) -> Result<Vec<u64>> {
        Ok(self.search(element.as_ref(), from, count, depth)?.into_iter().map(|(index, _)| index).collect())
    }

    /// Removes the first `count` elements from an end that equal `element`, and says how many there were.
    pub fn remove(&mut self, element: impl AsRef<[u8]>, from: End, count: u64) -> Result<u64> {
        self.collection.supersede();
        let found = self.search(element.as_ref(), from, count, u64::MAX)?;
        let count = found.len() as u64;
        self.write(self.header, found.into_iter().map(|(_, key)| Write::removal(key)).collect())
            .map(|()| count)
    }

    fn search(&self, wanted: &[u8], from: End, count: u64, depth: u64) -> Result<Vec<(u64, Key)>> {
        let (order, mut found, mut seen) = (from.inwards(), Vec::new(), 0);
        let all = order.narrow(0..self.len(), 0, depth);
        while (found.len() as u64) < count && seen < all.end - all.start {
            let indexes = order.narrow(all.clone(), seen, seen.max(FIRST_SEARCH));
            let Collection { root, nodes, .. } = &self.collection;
            let compare = |key: &[u8], element: &[u8]| {
                (element.len(), (element == wanted).then(|| Key::from_slice(key)))
            };
            let (mut walk, mut owed) = (root.walk(*nodes, indexes, true, compare), 0);
            while (found.len() as u64) < count
                && let Some((bytes, key)) = order.next(&mut walk).transpose()?
            {
                found.extend(key.map(|key| (order.narrow(all.clone(), seen, 1).start, key)));
                seen += 1;
                owed += PASS_COST + if bytes == wanted.len() { bytes } else { 0 };
                if owed > 4096 {
                    self.collection.spend(1, std::mem::take(&mut owed))?;
                }
            }
        }
        Ok(found)
    }
}
