//! A collection as an export has it: the keys and values of its tree, in **pieces** that are each shorter than the longest value.
//! They name no node, so any pool can take them.
//!
//! ```text
//! piece   flags: 1 if it is the first, 2 if the last | the root's header, as a word | for each key in order: key, value
//! word    length 4, little-endian | bytes
//! ```

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::{Buf, BufMut, Bytes};

use super::build::Build;
use super::hidden::{GONE, READS_TOO_MUCH, Shelf};
use crate::curfew::Curfew;
use crate::error::Error;
use crate::shared::Shared;
use crate::update::collection::Collection;
use crate::update::desk::Pins;

const FIRST: u8 = 1;
const LAST: u8 = 2;
/// A piece is longer only if it has just one key.
const PIECE_BYTES: usize = 256 << 10;
/// How many keys are read at once, unless their values are too large for that.
const KEYS_AT_ONCE: u64 = 1 << 15;

const MALFORMED: Error = Error::Invalid("the pieces of a collection are damaged or out of order");

fn put_word(out: &mut Vec<u8>, word: &[u8]) {
    out.put_u32_le(word.len() as u32);
    out.put_slice(word);
}

fn take_word<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], Error> {
    let length = bytes.try_get_u32_le().map_err(|_| MALFORMED)?;
    bytes.split_off(..length as usize).ok_or(MALFORMED)
}

/// Gathers the keys and values of a tree, and gives them out in pieces.
struct Cutter {
    empty: Vec<u8>,
    piece: Vec<u8>,
}

impl Cutter {
    fn new(header: &[u8]) -> Cutter {
        let mut empty = vec![0];
        put_word(&mut empty, header);
        Cutter { piece: [&[FIRST], &empty[1..]].concat(), empty }
    }

    /// Returns the piece before, if that has no room for this key.
    fn add(&mut self, key: &[u8], value: &[u8]) -> Option<Bytes> {
        let Cutter { empty, piece } = self;
        let is_full = piece.len() > empty.len() && piece.len() + key.len() + value.len() > PIECE_BYTES;
        let full = is_full.then(|| std::mem::replace(piece, empty.clone()).into());
        put_word(piece, key);
        put_word(piece, value);
        full
    }

    fn finish(mut self) -> Bytes {
        self.piece[0] |= LAST;
        self.piece.into()
    }
}

/// The pieces of a collection that has been put together in memory, and so has no nodes.
pub fn pieces_of(root: &tree::Root) -> Vec<Bytes> {
    let (mut cutter, nodes) = (Cutter::new(root.header()), foldhash::HashMap::default());
    let full = root.walk(&nodes, 0..root.len(), true, |key, value| cutter.add(key, value));
    let mut pieces = Vec::from_iter(full.filter_map(|piece| piece.expect("the root has no nodes")));
    pieces.push(cutter.finish());
    pieces
}

/// The reverse of [`pieces_of`].
pub fn root_of(pieces: &[Bytes]) -> Result<tree::Root, Error> {
    if pieces.iter().map(Bytes::len).sum::<usize>() > 2 << 30 {
        return Err(Error::Invalid("a collection of over 2 GiB cannot be put together in memory"));
    }
    let (mut root, mut changes) = (tree::Root::new(tree::CollectionId(0)), Vec::new());
    for piece in pieces {
        let mut rest = piece.get(1..).ok_or(MALFORMED)?;
        root.set_header(take_word(&mut rest)?);
        while !rest.is_empty() {
            let (key, value) = (take_word(&mut rest)?, Some(take_word(&mut rest)?));
            changes.push(tree::Change { key, value, was_there: false });
        }
    }
    root.apply(changes.into_iter()).map_err(|_| MALFORMED)?;
    Ok(root)
}

/// Hands `take` the pieces of the collection whose key holds `value`. The shelf must keep all its nodes meanwhile.
/// It stops once `take` returns false.
pub async fn take_apart(
    shared: &Shared,
    shelf: &impl Shelf,
    value: &[u8],
    mut take: impl AsyncFnMut(Bytes) -> bool,
) -> Result<(), Error> {
    let collection = Collection::decode(value)?;
    let root = &collection.root;
    let (mut cutter, mut next, mut count) = (Cutter::new(root.header()), 0, KEYS_AT_ONCE);
    while next < root.len() {
        let pins = Pins::new(&shared.stock);
        let read = || root.range(&pins, next..next + count).collect::<tree::Result<Vec<_>>>();
        let pairs = match shelf.supply(&collection, &pins, read).await {
            Err(READS_TOO_MUCH) if count > 1 => {
                count = count.div_ceil(16);
                continue;
            }
            Err(GONE) => return Err(Error::Corrupt),
            pairs => pairs?,
        };
        next += count;
        for (key, value) in pairs {
            if let Some(piece) = cutter.add(&key, &value)
                && !take(piece).await
            {
                return Ok(());
            }
        }
    }
    take(cutter.finish()).await;
    Ok(())
}

/// Puts collections together. Each one's pieces must come in their order, but those of others may come between.
pub struct Assembler {
    shared: Rc<Shared>,
    curfew: Option<Curfew>,
    begun: BTreeMap<Bytes, Build>,
}

impl Assembler {
    pub(crate) fn new(shared: &Rc<Shared>, curfew: Option<Curfew>) -> Assembler {
        Assembler { shared: shared.clone(), curfew, begun: BTreeMap::new() }
    }

    /// Whether a piece begins its collection.
    pub fn is_first(piece: &[u8]) -> bool {
        piece.first().is_some_and(|flags| flags & FIRST != 0)
    }

    /// Whether a piece ends its collection.
    pub fn is_last(piece: &[u8]) -> bool {
        piece.first().is_some_and(|flags| flags & LAST != 0)
    }

    /// Whether a piece is all of its collection.
    pub fn is_whole(piece: &[u8]) -> bool {
        piece.first() == Some(&(FIRST | LAST))
    }

    /// Whether it waits for further pieces of the collection at `key`.
    pub fn has_begun(&self, key: &[u8]) -> bool {
        self.begun.contains_key(key)
    }

    /// With the last piece, the collection takes the place of whatever `key` holds. Says whether it has.
    pub async fn add(
        &mut self,
        key: &Bytes,
        mut piece: &[u8],
        expires_at_ms: Option<u64>,
    ) -> Result<bool, Error> {
        let flags = piece.try_get_u8().map_err(|_| MALFORMED)?;
        let header = take_word(&mut piece)?;
        let mut build = match self.begun.remove(key) {
            _ if flags & FIRST != 0 => {
                Build::new(&self.shared, self.curfew.clone(), key.clone(), header, expires_at_ms)
            }
            begun => begun.ok_or(MALFORMED)?,
        };
        while !piece.is_empty() {
            build.push(take_word(&mut piece)?, take_word(&mut piece)?).await?;
        }
        if flags & LAST != 0 {
            return build.finish().await.map(|()| true);
        }
        self.begun.insert(key.clone(), build);
        Ok(false)
    }
}
