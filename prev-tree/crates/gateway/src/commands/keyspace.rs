//! Commands that walk the pool's index: SCAN, KEYS, RANDOMKEY, DBSIZE and the flushes. None of them is a snapshot.
//!
//! In a cluster a gateway lists and counts its share. A flush empties the whole pool, whichever gateway is asked, so
//! that it leaves nothing if the shares change meanwhile.

use std::collections::BTreeSet;

use bytes::Bytes;
use client::internal::Share;
use futures::{StreamExt, TryStreamExt, stream};

use super::objects::type_name;
use crate::resp::glob::Glob;
use crate::resp::reply::{Answer, REPLY_BYTES_MAX, Reply, integer};
use crate::resp::words::{footprint_bytes, is_flush_mode, option_name, parse_cursor};
use crate::store::session::Session;
use crate::store::{Footprint, Store};

const PAGE_KEYS_MAX: usize = 1024;
const LOOKUPS_AT_ONCE: usize = 16;
const DELETES_AT_ONCE: usize = 128;
/// The first key after a random place would favour those that follow long gaps. So a draw is among this many.
const DRAW_AMONG: usize = 8;
const MATCHES_PER_YIELD: usize = 32;

#[derive(Clone, Copy)]
pub enum Walk {
    Page,
    List,
    Draw,
    Count,
    Flush,
}

pub async fn walk(session: &Session, walk: Walk, words: &[Bytes]) -> Answer {
    let store = &session.store;
    match walk {
        Walk::Page => scan(session, words).await,
        Walk::List => list(store, share_to_list(session).await, &Glob::new(&words[1])?).await,
        Walk::Draw => draw(store, share_to_list(session).await).await,
        Walk::Count => count(store, share_to_list(session).await).await,
        Walk::Flush if store.worker.shared.allow_flush => flush(store, words).await,
        Walk::Flush => Err(Reply::fixed_error("ERR flushing is off; start the gateway with --allow-flush")),
    }
}

async fn share_to_list(session: &Session) -> Share {
    let Some(cluster) = &session.shared().cluster else { return Share::ALL };
    cluster.share_to_list(&*session.store.worker.host, &session.known_map).await
}

/// The share of the scan that `cursor` begins or goes on with. `None` if no scan has given it.
async fn share_to_scan(session: &Session, cursor: u64) -> Option<Share> {
    if cursor == 0 {
        return Some(share_to_list(session).await);
    }
    let share = Share::of_cursor(cursor)?;
    session.shared().cluster.iter().for_each(|cluster| cluster.note_page(share));
    Some(share)
}

async fn list(store: &Store, share: Share, pattern: &Glob) -> Answer {
    let _walking = store.begin_walk().await?;
    let mut found = Vec::new();
    let mut found_bytes = 0;
    each_page(store, share, async |keys| {
        let matches = matching(keys, pattern).await;
        found_bytes += matches.footprint_bytes();
        // The list may have as much capacity again.
        store.charge(matches.footprint_bytes() + matches.len() * size_of::<Reply>())?;
        found.extend(matches);
        if found_bytes <= REPLY_BYTES_MAX { Ok(()) } else { Err(Reply::TOO_LARGE) }
    })
    .await?;
    found.shrink_to_fit();
    Ok(Reply::Array(found))
}

async fn draw(store: &Store, share: Share) -> Answer {
    let _walking = store.begin_walk().await?;
    let start = store.worker.server().map_or(0, |server| server.random_cursor(share));
    let (mut cursor, mut found, mut ends_left) = (start, BTreeSet::new(), 2);
    while found.len() < DRAW_AMONG && ends_left > 0 {
        let (next, keys) = store.scan(share, cursor, DRAW_AMONG).await?;
        found.extend(keys);
        (cursor, ends_left) = (next, ends_left - u8::from(next == 0));
    }
    let place = store.worker.host.random() as usize % found.len().max(1);
    Ok(found.iter().nth(place).map_or(Reply::Nil, |key| Reply::bulk(key.to_vec())))
}

async fn count(store: &Store, share: Share) -> Answer {
    let _walking = store.begin_walk().await?;
    let mut count = 0;
    each_page(store, share, async |keys| {
        count += keys.len() as i64;
        Ok(())
    })
    .await?;
    Ok(Reply::Integer(count))
}

async fn each_page(
    store: &Store,
    share: Share,
    mut visit: impl AsyncFnMut(Vec<Bytes>) -> Result<(), Reply>,
) -> Result<(), Reply> {
    let mut cursor = 0;
    loop {
        let (next, keys) = store.scan(share, cursor, PAGE_KEYS_MAX).await?;
        let page_bytes = footprint_bytes(&keys);
        visit(keys).await?;
        store.account.refund(page_bytes);
        if next == 0 {
            return Ok(());
        }
        cursor = next;
    }
}

async fn scan(session: &Session, words: &[Bytes]) -> Answer {
    let store = &session.store;
    let cursor = parse_cursor(&words[1]).ok_or(Reply::BAD_CURSOR)?;
    let mut wanted = &b"*"[..];
    let mut count = 10;
    let mut kind = None;
    for option in words[2..].chunks(2) {
        let [name, operand] = option else { return Err(Reply::SYNTAX) };
        match &option_name(name)[..] {
            b"match" => wanted = operand,
            b"count" if integer(operand)? > 0 => count = integer(operand)? as usize,
            b"type" => kind = Some(option_name(operand)),
            _ => return Err(Reply::SYNTAX),
        }
    }
    let wanted = Glob::new(wanted)?;
    let (next, keys) = match share_to_scan(session, cursor).await {
        Some(share) => store.scan(share, cursor, count.min(PAGE_KEYS_MAX)).await?,
        None => (0, Vec::new()),
    };
    let mut found = matching(keys, &wanted).await;
    if let Some(kind) = kind {
        let checks = stream::iter(found).map(|key| keep_if_kind(store, key, &kind)).buffered(LOOKUPS_AT_ONCE);
        found = checks.try_filter_map(async |key| Ok(key)).try_collect().await?;
    }
    Ok(Reply::Array(vec![Reply::bulk(next.to_string()), Reply::Array(found)]))
}

async fn keep_if_kind(store: &Store, key: Reply, kind: &[u8]) -> Result<Option<Reply>, Reply> {
    let Reply::Bulk(name) = &key else { return Ok(None) };
    let Some(item) = store.find(name).await?.item() else { return Ok(None) };
    store.account.refund(item.value.len());
    Ok((type_name(item.kind, &item.value)?.as_bytes() == kind).then_some(key))
}

async fn flush(store: &Store, words: &[Bytes]) -> Answer {
    if !is_flush_mode(&words[1..]) {
        return Err(Reply::SYNTAX);
    }
    let _walking = store.begin_walk().await?;
    store.check_writable().await?;
    let flushed = each_page(store, Share::ALL, async |keys| {
        let deletes = stream::iter(&keys).map(|key| store.delete(key)).buffer_unordered(DELETES_AT_ONCE);
        // Every delete is waited for, so that none takes effect after the connection's next command.
        deletes.collect::<Vec<_>>().await.into_iter().try_for_each(|deleted| deleted.map(drop))
    });
    flushed.await.map(|()| Reply::OK).map_err(Reply::partly_applied)
}

async fn matching(keys: Vec<Bytes>, pattern: &Glob) -> Vec<Reply> {
    let mut found = Vec::new();
    for (count, key) in (1usize..).zip(keys) {
        if pattern.matches(&key) {
            // A copy, so that a key does not pin the whole frame that it came in.
            found.push(Reply::Bulk(Bytes::copy_from_slice(&key)));
        }
        if count.is_multiple_of(MATCHES_PER_YIELD) {
            tokio::task::yield_now().await;
        }
    }
    found
}

#[test]
fn matching_lets_the_threads_other_tasks_run() {
    fabric::tcp::block_on(async {
        let (order, mut ended) = tokio::sync::mpsc::unbounded_channel();
        let other = order.clone();
        fabric::tcp::spawn(Box::pin(async move {
            matching(vec![Bytes::new(); 1000], &Glob::new(b"*").unwrap()).await;
            order.send("matching").unwrap();
        }));
        fabric::tcp::spawn(Box::pin(async move { other.send("other").unwrap() }));
        assert_eq!(ended.recv().await, Some("other"));
    });
}
