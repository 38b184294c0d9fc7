//! Which commands [supersede](client::Update::supersede): their clients count on what the keys hold afterwards, also if
//! the command has found nothing to change.
//!
//! That is every write but those whose only way to change nothing is to be a read. Crowds send those, and poll with them.

use super::Request;

impl Request {
    /// For a command that may write, and has not failed.
    pub(super) fn supersedes(&self) -> bool {
        let has = |option: &[u8]| self.words[2..].iter().any(|word| word.eq_ignore_ascii_case(option));
        match self.command.name {
            // Its condition has failed.
            "set" | "setnx" | "msetnx" | "msetex" | "hsetnx" | "increx" => false,
            // It has found nothing to take.
            "lpop" | "rpop" | "lmpop" | "lmove" | "rpoplpush" | "spop" | "zpopmin" | "zpopmax" | "zmpop" => {
                false
            }
            "blpop" | "brpop" | "blmpop" | "blmove" | "brpoplpush" | "bzpopmin" | "bzpopmax" | "bzmpop" => {
                false
            }
            "xreadgroup" | "xclaim" | "xautoclaim" => false,
            // It writes only with an option.
            "getex" => self.words.len() > 2,
            "hgetex" => !self.words[2].eq_ignore_ascii_case(b"fields"),
            "bitfield" => has(b"set"),
            "sort" | "georadius" | "georadiusbymember" => has(b"store") || has(b"storedist"),
            _ => true,
        }
    }
}
