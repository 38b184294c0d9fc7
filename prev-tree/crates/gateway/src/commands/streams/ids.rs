//! The ids of entries, as commands and replies spell them.

use bytes::Bytes;
use smallvec::SmallVec;
use types::stream::{Id, NewId};

use crate::resp::reply::Reply;
use crate::resp::words::up_to_zero;

const INVALID: Reply = Reply::fixed_error("ERR Invalid stream ID specified as stream command argument");
const BYTES_MAX: usize = 127;

pub fn text(Id { ms, seq }: Id) -> Bytes {
    [itoa::Buffer::new().format(ms), "-", itoa::Buffer::new().format(seq)].concat().into()
}

pub fn reply(id: Id) -> Reply {
    Reply::Bulk(text(id))
}

fn part(text: &str) -> Result<u64, Reply> {
    text.trim_ascii_start().parse().map_err(|_| INVALID)
}

/// The time, and what follows its dash.
fn split(word: &[u8]) -> Result<(u64, Option<&str>), Reply> {
    let text = Some(word).filter(|word| word.len() <= BYTES_MAX).map(up_to_zero);
    let text = text.and_then(|text| str::from_utf8(text).ok()).ok_or(INVALID)?;
    let (ms, seq) = text.split_once('-').map_or((text, None), |(ms, seq)| (ms, Some(seq)));
    Ok((part(ms)?, seq))
}

fn completed(word: &[u8], missing_seq: u64) -> Result<Id, Reply> {
    let (ms, seq) = split(word)?;
    Ok(Id { ms, seq: seq.map_or(Ok(missing_seq), part)? })
}

pub fn exact(word: &[u8]) -> Result<Id, Reply> {
    completed(word, 0)
}

pub fn each(words: &[Bytes]) -> Result<SmallVec<[Id; 4]>, Reply> {
    words.iter().map(|word| exact(word)).collect()
}

/// That of XADD, which may leave parts open.
pub fn new(word: &[u8]) -> Result<NewId, Reply> {
    if word == b"*" {
        return Ok(NewId::Auto);
    }
    match split(word)? {
        (ms, Some("*")) => Ok(NewId::Within(ms)),
        _ => exact(word).map(NewId::Exactly),
    }
}

/// An id, or the sign for the lowest or the highest.
pub fn bound(word: &[u8], missing_seq: u64) -> Result<Id, Reply> {
    match word {
        b"-" => Ok(Id::MIN),
        b"+" => Ok(Id::MAX),
        _ => completed(word, missing_seq),
    }
}

/// The first id of an interval.
pub fn start(word: &[u8]) -> Result<Id, Reply> {
    let Some(excluded) = word.strip_prefix(b"(") else { return bound(word, 0) };
    exact(excluded)?.next().ok_or(Reply::fixed_error("ERR invalid start ID for the interval"))
}

/// Its last.
pub fn end(word: &[u8]) -> Result<Id, Reply> {
    let Some(excluded) = word.strip_prefix(b"(") else { return bound(word, u64::MAX) };
    completed(excluded, u64::MAX)?.previous().ok_or(Reply::fixed_error("ERR invalid end ID for the interval"))
}
