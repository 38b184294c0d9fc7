//! Commands on streams, and what they share.

pub mod claims;
pub mod entries;
pub mod groups;
mod ids;
pub mod info;
pub mod reads;

use std::cell::RefCell;
use std::ops::RangeBounds;

use client::Start;
use tree::Pair;
use types::stream::{Entry, History, Id, Stream};
use types::{Collection, Order, Result as Typed};

use super::collections::{self, Stretch, bulks, stop};
use crate::draft::Draft;
use crate::resp::reply::{Form, Reply, integer};

const NO_KEY: Reply = Reply::fixed_error("ERR no such key");

/// A stream's times are readings during the call, as the start of a time to live is. So they take no guard.
fn read<T>(draft: &mut Draft, key: &[u8], call: impl FnOnce(&Stream) -> Typed<T>) -> Result<T, Reply> {
    draft.read_collection(key, |draft, root, nodes| {
        let draft = RefCell::new(draft);
        let (meter, clock) = (|bytes| draft.borrow_mut().spend(bytes), || draft.borrow().start_ms());
        Stream::open(Collection::reading(root, nodes, &meter), &clock).and_then(|it| call(&it)).map_err(stop)
    })
}

fn change<T>(draft: &mut Draft, key: &[u8], call: impl FnOnce(&mut Stream) -> Typed<T>) -> Result<T, Reply> {
    draft.change_collection(key, Start::Held, |draft, root, nodes| {
        let draft = RefCell::new(draft);
        let (meter, clock) = (|bytes| draft.borrow_mut().spend(bytes), || draft.borrow().start_ms());
        Stream::open(Collection::new(root, nodes, &meter), &clock)
            .and_then(|mut it| call(&mut it))
            .map_err(stop)
    })
}

/// `None` if the key is absent.
fn history(draft: &mut Draft, key: &[u8]) -> Result<Option<History>, Reply> {
    read(draft, key, |stream| Ok(stream.exists().then(|| stream.history())))
}

/// An entry that has been removed has no fields.
fn entry(id: Id, fields: Option<Vec<Pair>>) -> Reply {
    let flat = |fields: Vec<Pair>| Reply::Array(bulks(fields.into_iter().flat_map(<[_; 2]>::from)));
    Reply::Array(vec![ids::reply(id), fields.map_or(Reply::NilArray, flat)])
}

fn entries(entries: Vec<Entry>) -> Vec<Reply> {
    entries.into_iter().map(|Entry { id, fields }| entry(id, Some(fields))).collect()
}

/// The first `count` entries in this order, of those with these ids. `None` if there are none.
fn list(
    draft: &mut Draft,
    key: &[u8],
    ids: impl RangeBounds<Id>,
    order: Order,
    count: u64,
) -> Result<Option<Reply>, Reply> {
    let ranks = order.narrow(read(draft, key, |stream| stream.ranks(ids))?, 0, count);
    if ranks.is_empty() {
        return Ok(None);
    }
    let page =
        move |collection: Collection, ranks| Stream::open(collection, &|| 0)?.at(ranks, order).map(entries);
    let stretch = Stretch { order, ..Stretch::new(ranks, Form::Array) };
    collections::read(draft, key, |collection| stretch.list(collection, page)).map(Some)
}

/// A negative number counts as 0.
fn floored(word: &[u8]) -> Result<u64, Reply> {
    Ok(integer(word)?.max(0) as u64)
}

fn or_all(count: u64) -> u64 {
    if count == 0 { u64::MAX } else { count }
}
