//! The blocking pops, and how any command says that it may wait.
//!
//! Such a command is a plain function over a draft, which answers nil if it finds nothing. In a transaction or a script
//! that is its reply. By itself it is [run again](crate::execute::blocking) whenever one of its keys may have changed.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use types::{End, Order};

use super::{lists, scores, sorted_sets};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply};

/// What a command waits for, once it has answered nil.
pub struct Wait {
    /// The places of the awaited keys among its words.
    pub keys: Range<usize>,
    /// Zero is for ever.
    pub timeout: Duration,
    /// Those in one line compete: if one finds nothing at a key, so would all. Without a line, each is woken.
    pub line: Option<Bytes>,
    /// The command runs again only if this holds of an awaited key. So a value of another type leaves it waiting.
    pub is_ready: fn(&mut Draft, key: &[u8]) -> bool,
    pub pin: Option<Pin>,
}

/// Rewrites a command's words for its later runs, on the draft in which its first has found nothing.
pub type Pin = fn(&mut Draft, words: &mut [Bytes]);

fn timeout(word: &[u8]) -> Result<Duration, Reply> {
    let seconds =
        scores::parse(word).ok_or(Reply::fixed_error("ERR timeout is not a float or out of range"))?;
    match (seconds * 1000.0).ceil() {
        ..0.0 => Err(Reply::fixed_error("ERR timeout is negative")),
        milliseconds if milliseconds < i64::MAX as f64 => Ok(Duration::from_millis(milliseconds as u64)),
        _ => Err(Reply::fixed_error("ERR timeout is out of range")),
    }
}

/// Where a blocking pop has its keys and its timeout.
#[derive(Clone, Copy)]
pub enum Form {
    /// As in BLPOP.
    Keys,
    /// As in BLMOVE.
    Move,
    /// As in BLMPOP.
    Numbered,
}

impl Form {
    pub fn on_lists(self, words: &[Bytes]) -> Option<Wait> {
        self.wait(words, "list", |draft, key| is_filled(lists::len(draft, key)))
    }

    pub fn on_sorted_sets(self, words: &[Bytes]) -> Option<Wait> {
        self.wait(words, "zset", |draft, key| is_filled(sorted_sets::read(draft, key, |set| Ok(set.len()))))
    }

    fn wait(self, words: &[Bytes], kind: &str, is_ready: fn(&mut Draft, &[u8]) -> bool) -> Option<Wait> {
        let last = words.len() - 1;
        let (keys, timeout_at) = match self {
            Form::Keys => (1..last, last),
            Form::Move => (1..2, last),
            Form::Numbered => {
                let count = usize::try_from(crate::resp::words::parse_integer(&words[2])?).ok()?;
                (3..3 + words[3..].get(..count)?.len(), 1)
            }
        };
        // The zero keeps it apart from a stream's group of that name.
        let line = Some(format!("\0{kind}").into());
        Some(Wait { keys, timeout: timeout(&words[timeout_at]).ok()?, line, is_ready, pin: None })
    }
}

/// A damaged collection counts too, so that its waiter hears of the damage.
fn is_filled(len: Result<u64, Reply>) -> bool {
    len != Ok(0) && len != Err(Reply::WRONG_TYPE)
}

/// Has `pop` take from the first key that is there, and puts that key before its reply.
fn pop_first(draft: &mut Draft, words: &[Bytes], pop: impl Fn(&mut Draft, &[Bytes]) -> Answer) -> Answer {
    let (last, keys) = words[1..].split_last().expect("its arity has been checked");
    timeout(last)?;
    let Some(key) = keys.iter().find(|key| draft.contains(key)) else { return Ok(Reply::NilArray) };
    let mut items = vec![Reply::Bulk(key.clone())];
    match pop(draft, &[words[0].clone(), key.clone()])? {
        Reply::Array(couple) => items.extend(couple),
        element => items.push(element),
    }
    Ok(Reply::Array(items))
}

/// BLPOP and BRPOP.
pub fn pop_element(draft: &mut Draft, words: &[Bytes], end: End) -> Answer {
    pop_first(draft, words, |draft, words| lists::pop(draft, words, end))
}

/// BZPOPMIN and BZPOPMAX.
pub fn pop_member(draft: &mut Draft, words: &[Bytes], order: Order) -> Answer {
    pop_first(draft, words, |draft, words| sorted_sets::pop(draft, words, order))
}

/// BLMOVE and BRPOPLPUSH.
pub fn move_element(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (last, words) = words.split_last().expect("it has a name");
    timeout(last)?;
    lists::move_element(draft, words)
}

/// BLMPOP. Its timeout stands where LMPOP has its name.
pub fn pop_elements(draft: &mut Draft, words: &[Bytes]) -> Answer {
    super::collections::multi_pop(&words[1..], ["left", "right"])?;
    timeout(&words[1])?;
    lists::pop_any(draft, &words[1..])
}

/// BZMPOP.
pub fn pop_members(draft: &mut Draft, words: &[Bytes]) -> Answer {
    super::collections::multi_pop(&words[1..], ["min", "max"])?;
    timeout(&words[1])?;
    sorted_sets::pop_any(draft, &words[1..])
}
