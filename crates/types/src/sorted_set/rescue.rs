//! See [`rescue`](crate::rescue()). Either key of a short member has all of it.

use std::collections::{BTreeMap, HashMap};

use tree::{CollectionId, Pairs, Root};

use super::keys::{self, Held};
use super::{HEADER, SortedSet};
use crate::collection::Collection;
use crate::error::Result;
use crate::members::{BY_MEMBER, PREFIX_BYTES};

pub(crate) fn rescue(pairs: &Pairs) -> Result<(Vec<u8>, Pairs)> {
    let by_score = pairs.iter().filter_map(|(key, rest)| keys::scored(key, rest));
    let by_member =
        pairs.iter().filter(|(key, _)| key.first() == Some(&BY_MEMBER)).filter_map(|(key, value)| {
            let held = Held::of(key.get(PREFIX_BYTES..)?, value)?;
            keys::scored(&held.key, pairs.get(&held.key[..]).map_or(&[], |rest| rest))
        });
    // A member has one key by member, but may have been left with two by score.
    let members = BTreeMap::from_iter(by_score.chain(by_member));
    let mut root = Root::new(CollectionId(0));
    SortedSet::open(Collection::in_memory(&mut root))?.add(&Vec::from_iter(members))?;
    let pairs = root.range(&HashMap::new(), 0..root.len()).collect::<tree::Result<_>>()?;
    Ok((HEADER.to_vec(), pairs))
}
