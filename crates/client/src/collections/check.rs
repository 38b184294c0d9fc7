//! Verifies collections while they are in use: that each node is there and sound, in order, and counted right.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::join_all;
use layout::{Bucket, Entry, Role, ValueKind};
use tree::Checker;

use super::chores::Outline;
use super::hidden::{GONE, Hidden, NODES_AT_ONCE, Part, Shelf};
use super::tether;
use crate::error::Error;
use crate::shared::Shared;
use crate::update::collection::Collection;
use crate::update::desk::from_tree;

/// The key and the value of each collection in the bucket.
pub async fn roots(hidden: &Hidden, bucket: Bucket) -> Result<Vec<(Bytes, Bytes)>, Error> {
    let is_root = |entry: &Entry| entry.role == Role::Value && entry.kind == ValueKind::COLLECTION;
    let listed = hidden.list(bucket, is_root).await?;
    Ok(listed.into_iter().map(|(name, item)| (hidden.geometry().key_of(name), item.value)).collect())
}

/// For each collection in the bucket, its key, and how many hidden keys it has if it is sound.
pub async fn bucket(shared: &Rc<Shared>, bucket: Bucket) -> Result<Vec<(Bytes, Result<u64, Error>)>, Error> {
    let hidden = Hidden::new(shared);
    let mut verdicts = Vec::new();
    for (key, value) in roots(&hidden, bucket).await? {
        let verdict = async { check(&hidden, &key, &Collection::decode(&value)?).await }.await;
        verdicts.push((key, verdict));
    }
    Ok(verdicts)
}

/// It reads each node from the boxes, never from the cache, and leaves out those that jobs replace meanwhile.
pub async fn check(hidden: &Hidden, key: &Bytes, collection: &Collection) -> Result<u64, Error> {
    let (mut checker, mut fetched) = (Checker::new(&collection.root), BTreeMap::new());
    let (mut count, mut missing) = (0, Vec::new());
    while let wanted @ [next, ..] = &checker.wanted()[..] {
        if !fetched.contains_key(next) {
            let ahead = wanted.iter().filter(|id| !fetched.contains_key(*id)).take(NODES_AT_ONCE);
            let reads = ahead.map(async |&id| (id, hidden.read(&collection.sites, id).await));
            fetched.extend(join_all(reads).await);
        }
        match fetched.remove(next).expect("it has been fetched") {
            Err(GONE) => {
                missing.push(*next);
                _ = checker.visit(None);
            }
            node => {
                checker.visit(Some(&*node?)).map_err(from_tree)?;
                count += 1;
            }
        }
    }
    // The mender is about to tie it again.
    let (needs_tether, mut lacks_tether) = (!tether::may_be_lost(hidden), false);
    for &site in &collection.sites {
        let item = hidden.get(&hidden.key(site, Part::Tether)).await?;
        if let Some(item) = &item
            && tether::is_outdated(hidden, (key, collection), site, &item.value).await?
        {
            return Err(Error::Corrupt);
        }
        let is_tied = item.is_some();
        count += u64::from(is_tied);
        lacks_tether |=
            needs_tether && !is_tied && collection.sites.len() == 1 && collection.root.top().is_some();
    }
    if missing.is_empty() && !lacks_tether {
        return checker.finish().map(|()| count).map_err(from_tree);
    }
    // What was missing is lost only if a later root still needs it.
    let later = hidden.collection(key).await?.filter(|later| later.sites == collection.sites);
    let Some(later) = later else { return Ok(count) };
    let (needed, _) = Outline::default().list(hidden, &later).await?;
    missing.sort_unstable();
    let is_lost = lacks_tether || needed.iter().any(|id| missing.binary_search(id).is_ok());
    if is_lost { Err(Error::Corrupt) } else { Ok(count) }
}
