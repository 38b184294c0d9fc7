//! Makes a sound collection of what [is left](tree::Root::rescue) of one. An element may have several keys in the tree, and
//! the header counts them. So each type restores the keys that follow from others, and drops those that say nothing alone.

use tree::{Pairs, Root};

use crate::collection::{Collection, Type};
use crate::error::Result;
use crate::{Hash, SortedSet, Stream, hash, list, sorted_set, stream};

/// The header and the keys of a collection that takes the place of `damaged`, of which `pairs` are left.
pub fn rescue(damaged: &Root, pairs: Pairs) -> Result<(Vec<u8>, Pairs)> {
    match Type::of(damaged) {
        Some(Type::List) => Ok(list::rescue(pairs)),
        Some(Type::SortedSet) => sorted_set::rescue(&pairs),
        Some(Type::Hash) => hash::rescue(&Collection::without_nodes(damaged), pairs),
        Some(Type::Stream) => stream::rescue(damaged.header(), pairs),
        Some(Type::Set) | None => Ok((damaged.header().to_vec(), pairs)),
    }
}

/// How many elements a root says that it has. Those of a stream are its entries.
pub fn elements_of(root: &Root) -> Result<u64> {
    let collection = Collection::without_nodes(root);
    match Type::of(root) {
        Some(Type::SortedSet) => Ok(SortedSet::open(collection)?.len()),
        Some(Type::Hash) => Hash::open(collection, &[])?.count(),
        Some(Type::Stream) => Ok(Stream::open(collection, &|| 0)?.len()),
        Some(Type::List | Type::Set) | None => Ok(root.len()),
    }
}
