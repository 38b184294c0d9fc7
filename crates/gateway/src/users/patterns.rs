//! The keys or the channels that a selector permits.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use crate::resp::glob::{self, Glob};

/// What a command does with a key's value. To learn only its type or length is neither.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Use {
    pub reads: bool,
    pub writes: bool,
}

impl Use {
    pub const NEITHER: Use = Use { reads: false, writes: false };
    pub const READ: Use = Use { reads: true, writes: false };
    pub const WRITE: Use = Use { reads: false, writes: true };
    pub const BOTH: Use = Use { reads: true, writes: true };

    fn covers(self, wanted: Use) -> bool {
        (self.reads || !wanted.reads) && (self.writes || !wanted.writes)
    }
}

#[derive(Clone)]
pub struct Pattern {
    pub text: Bytes,
    pub permits: Use,
    /// So many of its first bytes stand for themselves.
    literal_bytes: usize,
    /// It is large, and few patterns need it.
    glob: OnceLock<Arc<Glob>>,
}

impl Pattern {
    fn matches(&self, name: &[u8]) -> bool {
        let (literal, rest) = self.text.split_at(self.literal_bytes);
        let compile = || Glob::new(&self.text).expect("its length has been checked").into();
        name.starts_with(literal)
            && match rest {
                b"" => name.len() == literal.len(),
                b"*" => true,
                _ => self.glob.get_or_init(compile).matches(name),
            }
    }
}

#[derive(Clone, Default)]
pub struct Patterns {
    pub has_all: bool,
    pub list: Vec<Pattern>,
}

impl Patterns {
    pub const ALL: Patterns = Patterns { has_all: true, list: Vec::new() };

    pub fn add(&mut self, text: &[u8], permits: Use) -> Result<(), &'static str> {
        if text.len() > glob::PATTERN_BYTES_MAX {
            return Err("A pattern may have at most 256 bytes");
        } else if text == b"*" && permits == Use::BOTH {
            *self = Patterns::ALL;
        } else if let Some(known) = self.list.iter_mut().find(|known| known.text == text) {
            known.permits.reads |= permits.reads;
            known.permits.writes |= permits.writes;
            if text == b"*" && known.permits == Use::BOTH {
                *self = Patterns::ALL;
            }
        } else {
            let literal_bytes = text.iter().position(|byte| b"*?[\\".contains(byte)).unwrap_or(text.len());
            let text = Bytes::copy_from_slice(text);
            self.list.push(Pattern { text, permits, literal_bytes, glob: OnceLock::new() });
        }
        Ok(())
    }

    /// One pattern must permit all that is `wanted`.
    pub fn permit(&self, name: &[u8], wanted: Use) -> bool {
        self.has_all || self.list.iter().any(|it| it.permits.covers(wanted) && it.matches(name))
    }

    /// Whether they permit all that `text` matches. As in Redis, only the same pattern shows that.
    pub fn permit_pattern(&self, text: &[u8], wanted: Use) -> bool {
        self.has_all || self.list.iter().any(|it| it.permits.covers(wanted) && it.text == text)
    }
}
