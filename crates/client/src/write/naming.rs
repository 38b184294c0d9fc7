//! Where a call's keys are, and under which names.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use layout::{Bucket, Map};

use crate::error::Error;
use crate::shared::Shared;
use crate::types::KEY_BYTES_MAX;
use crate::update::large_tags::Naming;
use crate::update::{Change, Keys, PARTED};
use crate::write::call::Origin;

type Untied = Rc<RefCell<Change>>;

pub fn check_key(key: &[u8]) -> Result<(), Error> {
    if key.len() > KEY_BYTES_MAX {
        Err(Error::Invalid("the key is longer than 1 KiB; hash it first"))
    } else {
        Ok(())
    }
}

/// The bucket of `keys`, and the names that they have there. If that takes a `change` of its own, it also returns the caller's.
#[inline]
pub fn name(
    shared: &Shared,
    map: &Map,
    keys: impl IntoIterator<Item = Bytes>,
    origin: Origin,
    change: &mut Change,
) -> Result<(Bucket, Keys, Option<Untied>), Error> {
    let mut bucket = None;
    let mut named = Keys::new();
    for key in keys {
        check_key(map.geometry.outlying_key(&key).unwrap_or(&key))?;
        let (located, fingerprint) = map.locate(&key);
        if bucket.replace(located).is_some_and(|other| other != located) {
            return Err(PARTED);
        }
        named.push((key, fingerprint));
    }
    let mut untied = None;
    if !shared.large_tags.is_empty()
        && !matches!(origin, Origin::Get | Origin::Transaction | Origin::Spread)
        && let [(name, fingerprint)] = &mut named[..]
    {
        *name = map.geometry.key_of(std::mem::take(name));
        let naming = shared.large_tags.rename(map, std::slice::from_mut(name));
        untied = naming.map(|naming| tie(change, naming));
        *fingerprint = map.geometry.fingerprint(name);
        bucket = Some(map.locate(name).0);
    }
    Ok((bucket.expect("a call has a key"), named, untied))
}

/// Has `change` [go by](crate::Update::go_by) a `naming`. Returns it as it was.
fn tie(change: &mut Change, naming: Rc<Naming>) -> Untied {
    let untied = Rc::new(RefCell::new(std::mem::replace(change, Box::new(|_| ()))));
    let (inner, naming) = (untied.clone(), Some(naming));
    *change = Box::new(move |update| {
        if update.go_by(&naming) {
            inner.borrow_mut()(update);
        }
    });
    untied
}
