//! What SET and DELEX can demand of the value that a key holds.

use bytes::Bytes;
use twox_hash::XxHash3_64;

use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply};
use crate::resp::words::option_name;

const DIGEST_DIGITS: usize = 16;

/// IFEQ, IFNE, IFDEQ or IFDNE, with its operand.
#[derive(Clone, Copy, PartialEq)]
pub struct Comparison<'a> {
    operand: &'a Bytes,
    is_of_digests: bool,
    wants_equal: bool,
}

impl<'a> Comparison<'a> {
    pub fn of_option(option: &[u8], operand: &'a Bytes) -> Option<Comparison<'a>> {
        let (is_of_digests, wants_equal) = match option {
            b"ifeq" => (false, true),
            b"ifne" => (false, false),
            b"ifdeq" => (true, true),
            b"ifdne" => (true, false),
            _ => return None,
        };
        Some(Comparison { operand, is_of_digests, wants_equal })
    }

    /// An absent key equals nothing.
    pub fn holds(self, draft: &mut Draft, key: &[u8]) -> Result<bool, Reply> {
        let is_equal = match draft.get_string(key)? {
            None => false,
            Some(held) if !self.is_of_digests => held.bytes == self.operand,
            Some(held) if self.operand.len() == DIGEST_DIGITS => {
                digest_of(draft, &held.bytes).as_bytes().eq_ignore_ascii_case(self.operand)
            }
            Some(_) => return Err(Reply::fixed_error("ERR must be exactly 16 hexadecimal characters")),
        };
        Ok(is_equal == self.wants_equal)
    }
}

fn digest_of(draft: &mut Draft, value: &[u8]) -> String {
    // This stands for the time that it takes. The replies of a void run are thrown away.
    let value = if draft.spend(value.len() / 8) { value } else { &[] };
    format!("{:0DIGEST_DIGITS$x}", XxHash3_64::oneshot(value))
}

pub fn digest(draft: &mut Draft, words: &[Bytes]) -> Answer {
    Ok(draft.get_string(&words[1])?.map_or(Reply::Nil, |held| Reply::bulk(digest_of(draft, &held.bytes))))
}

fn delete_by(draft: &mut Draft, key: &[u8], option: &[u8], operand: &Bytes) -> Answer {
    let comparison = Comparison::of_option(option, operand)
        .ok_or(Reply::fixed_error("ERR Invalid condition. Use IFEQ, IFNE, IFDEQ, or IFDNE"))?;
    Ok((comparison.holds(draft, key)? && draft.delete(key)).into())
}

/// DELIFEQ.
pub fn delete_if_equal(draft: &mut Draft, words: &[Bytes]) -> Answer {
    delete_by(draft, &words[1], b"ifeq", &words[2])
}

/// DELEX.
pub fn delete_if(draft: &mut Draft, words: &[Bytes]) -> Answer {
    match &words[1..] {
        [key] => Ok(draft.delete(key).into()),
        [key, option, operand] => delete_by(draft, key, &option_name(option), operand),
        _ => Err(Reply::wrong_arity("delex")),
    }
}
