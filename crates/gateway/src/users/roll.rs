//! The pool's users. They are stored as [a line each](User::to_line), in the order of their names.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use client::VALUE_BYTES_MAX;

use super::selector::parts_words;
use super::user::{DEFAULT, User};
use crate::resp::reply::Reply;
use crate::setting::Contents;

const NAME_BYTES_MAX: usize = 256;
const DEFAULT_IS_FIXED: Reply = Reply::fixed_error(
    "ERR the user 'default' is each gateway's own, and has all rights; change its passwords in --password-file, and \
     give services users of their own",
);

pub struct Roll {
    lines: BTreeMap<Bytes, Line>,
}

struct Line {
    text: Bytes,
    /// A line that cannot be read, as one of a later release, gives no rights.
    user: OnceLock<Option<Arc<User>>>,
}

impl Contents for Roll {
    const NAME: &str = "users";

    fn parse(value: &Bytes) -> Roll {
        let line = |text: &[u8]| {
            let name = text.split(|&byte| byte == b' ').next().unwrap_or_default();
            (value.slice_ref(name), Line { text: value.slice_ref(text), user: OnceLock::new() })
        };
        Roll { lines: value.split(|&byte| byte == b'\n').filter(|text| !text.is_empty()).map(line).collect() }
    }
}

impl Roll {
    pub fn find(&self, name: &[u8]) -> Option<Arc<User>> {
        let line = self.lines.get(name)?;
        line.user.get_or_init(|| User::from_line(&line.text).map(Arc::new)).clone()
    }

    pub fn names(&self) -> impl Iterator<Item = &Bytes> {
        self.lines.keys()
    }

    /// Returns whether the user was there before. If not, it gets this `birth`.
    pub fn set(&mut self, name: &Bytes, rules: &[Bytes], birth: u64) -> Result<bool, Reply> {
        if name == DEFAULT {
            return Err(DEFAULT_IS_FIXED);
        } else if name.iter().any(|&byte| parts_words(byte)) {
            return Err(Reply::fixed_error("ERR Usernames can't contain spaces or null characters"));
        } else if name.len() > NAME_BYTES_MAX {
            return Err(Reply::fixed_error("ERR a user's name may have at most 256 bytes"));
        }
        let before = self.find(name).map_or_else(|| User::new(name.clone(), birth), Arc::unwrap_or_clone);
        let text = before.changed(rules)?.to_line()?;
        Ok(self.lines.insert(name.clone(), Line { text, user: OnceLock::new() }).is_some())
    }

    /// Returns how many of them were there.
    pub fn remove(&mut self, names: &[Bytes]) -> Result<usize, Reply> {
        if names.iter().any(|name| name == DEFAULT) {
            return Err(Reply::fixed_error("ERR The 'default' user cannot be removed"));
        }
        Ok(names.iter().filter(|&name| self.lines.remove(name).is_some()).count())
    }

    pub fn encode(&self) -> Result<Bytes, Reply> {
        let value = Vec::from_iter(self.lines.values().map(|line| &line.text[..])).join(&b'\n');
        let too_large =
            Reply::fixed_error("ERR all users together may take 1 MiB; delete some, or shorten their rules");
        if value.len() <= VALUE_BYTES_MAX { Ok(value.into()) } else { Err(too_large) }
    }
}
