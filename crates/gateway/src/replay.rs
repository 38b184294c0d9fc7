//! The commands of a gateway for `ppool follow`, which applies writes that Redis has already made.

use bytes::Bytes;
use client::{Expiry, Update, VALUE_BYTES_MAX};

use crate::commands::{Action, Keys, Request, hashes, strings};
use crate::draft::{Draft, Fixed};
use crate::reply::Reply;

/// What one [replay] may use.
const WORKSPACE_BYTES: usize = 64 << 20;

/// A command that writes to keys which it names.
pub struct Write(Request);

impl Write {
    /// `None` if the pool has no such command. A script is none, for it need not do the same twice.
    pub fn new(words: Vec<Bytes>) -> Option<Write> {
        let request = Request::new(words).ok()?;
        let is_write = matches!(request.command.action, Action::Keyed { keys, writes: true, .. } if keys != Keys::Counted);
        (is_write && request.keys().next().is_some()).then_some(Write(request))
    }

    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.0.keys()
    }

    /// Whether it leaves the same in its keys, whatever they have held.
    pub fn is_blind(&self) -> bool {
        matches!(self.0.command.name, "del" | "unlink" | "mset" | "setex" | "psetex")
            || self.as_put().is_some()
    }

    /// The value and the expiry, if it is a plain SET.
    pub fn as_put(&self) -> Option<(&Bytes, Expiry)> {
        let Request { command, words, .. } = &self.0;
        let value = words.get(2).filter(|value| command.name == "set" && value.len() <= VALUE_BYTES_MAX)?;
        Some((value, strings::plain_set(words, 0)?))
    }
}

/// The keys of an update. As on a replica, none of them expires between two writes.
pub struct Replay<'a, 'b>(&'a mut Draft<'b>);

impl Replay<'_, '_> {
    pub fn contains(&self, key: &[u8]) -> bool {
        self.0.contains(key)
    }

    pub fn has_deadline(&self, key: &[u8]) -> bool {
        self.0.deadline_ms(key).is_some()
    }

    /// The number of fields of a hash in which some expire. For any other key it is 0.
    pub fn fields(&mut self, key: &[u8]) -> u64 {
        hashes::count_if_expiring(self.0, key)
    }

    /// The error names the command, and has its reply.
    pub fn apply(&mut self, Write(request): &Write) -> Result<(), String> {
        match request.apply(self.0) {
            // A run that lacks nodes goes on, to find all that it lacks.
            Reply::Error(text) if !self.0.is_void() => {
                Err(format!("{} was answered: {text}", request.command.name.to_uppercase()))
            }
            _ => Ok(()),
        }
    }
}

/// Runs `change` on `keys`, which are sorted and distinct. If it fails, nothing is written.
pub fn replay<T>(
    update: &mut Update,
    keys: &[Bytes],
    change: impl FnOnce(&mut Replay) -> Result<T, String>,
) -> Result<T, String> {
    let run = |draft: &mut Draft| {
        draft.keeps_expired = true;
        change(&mut Replay(draft)).inspect_err(|_| draft.discard_changes())
    };
    Draft::run(update, keys, &Fixed(WORKSPACE_BYTES), run)
        .unwrap_or_else(|_| Err("it reads too much for one atomic step".into()))
}
