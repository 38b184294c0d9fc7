//! Commands that walk the pool's index: SCAN, KEYS, DBSIZE and the flushes. None of them is a snapshot.

use bytes::Bytes;
use client::Server;
use futures::{StreamExt, TryStreamExt, stream};

use super::{integer, lowercase};
use crate::reply::{Answer, REPLY_BYTES_MAX, Reply, quoted};
use crate::session::Session;

const PAGE_KEYS_MAX: usize = 1024;
const DELETES_AT_ONCE: usize = 128;
/// Matching takes up to the pattern's length times the key's, on a thread that others share.
const PATTERN_BYTES_MAX: usize = 256;
const MATCHES_PER_YIELD: usize = 32;

#[derive(Clone, Copy)]
pub enum Walk {
    Page,
    List,
    Count,
    Flush,
}

pub async fn walk(session: &Session, walk: Walk, words: &[Bytes]) -> Answer {
    let server = &session.worker.server;
    let _permit = match walk {
        Walk::Page => None,
        _ => session.worker.walks.acquire().await.ok(),
    };
    match walk {
        Walk::Page => scan(server, words).await,
        Walk::List => {
            let (pattern, mut found, mut found_bytes) = (pattern(&words[1])?, Vec::new(), 0);
            each_page(server, async |keys| {
                for key in matching(keys, pattern).await {
                    found_bytes += key.footprint_bytes();
                    session.account.charge(key.footprint_bytes());
                    found.push(key);
                }
                if found_bytes <= REPLY_BYTES_MAX { Ok(()) } else { Err(Reply::TOO_LARGE) }
            })
            .await?;
            Ok(Reply::Array(found))
        }
        Walk::Count => {
            let mut count = 0;
            each_page(server, async |keys| {
                count += keys.len() as i64;
                Ok(())
            })
            .await?;
            Ok(Reply::Integer(count))
        }
        Walk::Flush if session.worker.gateway.args.allow_flush => flush(server, words).await,
        Walk::Flush => Err(Reply::fixed_error("ERR flushing is off; start the gateway with --allow-flush")),
    }
}

async fn each_page(
    server: &Server,
    mut visit: impl AsyncFnMut(Vec<Bytes>) -> Result<(), Reply>,
) -> Result<(), Reply> {
    let mut cursor = 0;
    loop {
        let (next, keys) = server.scan(cursor, PAGE_KEYS_MAX).await?;
        visit(keys).await?;
        if next == 0 {
            return Ok(());
        }
        cursor = next;
    }
}

async fn scan(server: &Server, words: &[Bytes]) -> Answer {
    let cursor = quoted(&words[1]).parse().map_err(|_| Reply::fixed_error("ERR invalid cursor"))?;
    let (mut wanted, mut count, mut strings) = (&b"*"[..], 10, true);
    for option in words[2..].chunks(2) {
        let [name, operand] = option else { return Err(Reply::SYNTAX) };
        match &lowercase(name)[..] {
            b"match" => wanted = pattern(operand)?,
            b"count" if integer(operand)? > 0 => count = integer(operand)? as usize,
            b"type" => strings = operand.eq_ignore_ascii_case(b"string"),
            _ => return Err(Reply::SYNTAX),
        }
    }
    let (next, keys) =
        if strings { server.scan(cursor, count.min(PAGE_KEYS_MAX)).await? } else { (0, Vec::new()) };
    Ok(Reply::Array(vec![Reply::bulk(next.to_string()), Reply::Array(matching(keys, wanted).await)]))
}

async fn flush(server: &Server, words: &[Bytes]) -> Answer {
    match &words[1..] {
        [] => {}
        [mode] if matches!(&lowercase(mode)[..], b"sync" | b"async") => {}
        _ => return Err(Reply::SYNTAX),
    }
    let flushed = each_page(server, async |keys| {
        let deletes = stream::iter(keys).map(|key| server.delete(key)).buffer_unordered(DELETES_AT_ONCE);
        Ok(deletes.try_for_each(async |_| Ok(())).await?)
    });
    flushed.await.map(|()| Reply::OK).map_err(Reply::partly_applied)
}

fn pattern(word: &[u8]) -> Result<&[u8], Reply> {
    let too_long = Reply::fixed_error("ERR a pattern may have at most 256 bytes");
    if word.len() <= PATTERN_BYTES_MAX { Ok(word) } else { Err(too_long) }
}

async fn matching(keys: Vec<Bytes>, pattern: &[u8]) -> Vec<Reply> {
    let mut found = Vec::new();
    for (count, key) in (1usize..).zip(keys) {
        if glob(pattern, &key) {
            // A copy, so that a key does not pin the whole frame that it came in.
            found.push(Reply::Bulk(Bytes::copy_from_slice(&key)));
        }
        if count.is_multiple_of(MATCHES_PER_YIELD) {
            tokio::task::yield_now().await;
        }
    }
    found
}

/// Redis's patterns: `*`, `?`, `[a-c]`, `[^a-c]` and `\`. Only the last star is ever retried, so no
/// pattern takes exponential time.
pub fn glob(mut pattern: &[u8], mut text: &[u8]) -> bool {
    let mut last_star = None;
    while let [byte, text_rest @ ..] = text {
        if let [b'*', rest @ ..] = pattern {
            (pattern, last_star) = (rest, Some((rest, text)));
        } else if let Some(rest) = match_one(pattern, *byte) {
            (pattern, text) = (rest, text_rest);
        } else if let Some((after_star, [_, later @ ..])) = last_star {
            (pattern, text, last_star) = (after_star, later, Some((after_star, later)));
        } else {
            return false;
        }
    }
    pattern.iter().all(|&byte| byte == b'*')
}

/// The rest of `pattern`, if its first element matches `byte`.
fn match_one(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    let (negated, mut class) = match pattern {
        [] => return None,
        [b'?', rest @ ..] => return Some(rest),
        [b'[', b'^', class @ ..] => (true, class),
        [b'[', class @ ..] => (false, class),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => return (*literal == byte).then_some(rest),
    };
    let mut found = false;
    loop {
        let (low, high, rest) = match class {
            [b']', rest @ ..] | rest @ [] => return (found != negated).then_some(rest),
            [b'\\', literal, rest @ ..] => (literal, literal, rest),
            [from, b'-', to, rest @ ..] => (from.min(to), from.max(to), rest),
            [literal, rest @ ..] => (literal, literal, rest),
        };
        found |= (*low..=*high).contains(&byte);
        class = rest;
    }
}

#[test]
fn a_pattern_of_many_stars_ends() {
    let pattern = "a*".repeat(100) + "b";
    assert!(!glob(pattern.as_bytes(), &[b'a'; 1024]));
    assert!(glob(pattern.as_bytes(), ("a".repeat(1023) + "b").as_bytes()));
}

#[test]
fn matching_lets_the_threads_other_tasks_run() {
    fabric::tcp::block_on(async {
        let (order, mut ended) = tokio::sync::mpsc::unbounded_channel();
        let other = order.clone();
        fabric::tcp::spawn(Box::pin(async move {
            matching(vec![Bytes::new(); 1000], b"*").await;
            order.send("matching").unwrap();
        }));
        fabric::tcp::spawn(Box::pin(async move { other.send("other").unwrap() }));
        assert_eq!(ended.recv().await, Some("other"));
    });
}
