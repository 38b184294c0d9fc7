//! Keys that a script uses, though its update has not named them.
//!
//! Such a run counts for nothing, and another must name those keys too. If it stopped at the first, a script on many of them
//! would run once for each. So it **guesses** that each is absent, and goes on to see which others it will need.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use client::{KEY_BYTES_MAX, UPDATE_KEYS_MAX};

use super::{Draft, KEY_COST_BYTES, KeyState};
use crate::resp::reply::Reply;

/// A wrong guess can make a loop endless, so a run makes only this many commands after its first.
const COMMANDS_MAX: usize = 4 * UPDATE_KEYS_MAX;

#[derive(Default)]
pub(super) struct Guesses {
    /// The place of each among the draft's states.
    pub indices: BTreeMap<Bytes, usize>,
    commands: usize,
}

/// The keys that a run has lacked. It needs the first that it met, and perhaps the others.
pub struct Lacking(pub Vec<Bytes>);

impl Draft<'_> {
    /// Lets the scripts of `work` use any keys. If they use one that the draft lacks, it is left with no changes.
    pub fn guessing<T>(&mut self, work: impl FnOnce(&mut Draft) -> T) -> Result<T, Lacking> {
        self.guesses = Some(Guesses::default());
        let output = work(self);
        let guessed = self.guesses.take().unwrap_or_default().indices;
        if guessed.is_empty() {
            return Ok(output);
        }
        self.states.truncate(self.keys.len());
        self.discard_changes();
        Err(Lacking(guessed.into_keys().collect()))
    }

    /// Runs a command, and also returns those of the draft's keys that it has asked for. If it is deferred, those may be any.
    pub fn noting_keys(&mut self, command: impl FnOnce(&mut Draft) -> Reply) -> (Reply, BTreeSet<Bytes>) {
        let outer = self.admitted.replace(BTreeSet::new());
        let reply = command(self);
        let mut keys = std::mem::replace(&mut self.admitted, outer).unwrap_or_default();
        keys.extend(self.keys.iter().filter(|_| reply == Reply::Deferred).cloned());
        (reply, keys)
    }

    /// Whether a script may go on with a command on `key`.
    pub fn admit(&mut self, key: &Bytes) -> bool {
        let is_named = self.keys.binary_search(key).is_ok();
        if is_named && let Some(admitted) = &mut self.admitted {
            admitted.insert(key.clone());
        }
        let Some(guesses) = &mut self.guesses else { return is_named };
        let is_sure = guesses.indices.is_empty();
        guesses.commands += usize::from(!is_sure);
        if is_named || guesses.indices.contains_key(key) {
            return guesses.commands <= COMMANDS_MAX;
        } else if !is_sure && (key.len() > KEY_BYTES_MAX || self.states.len() >= UPDATE_KEYS_MAX) {
            // The next run would be refused for a key that it may not need.
            return false;
        }
        guesses.indices.insert(key.clone(), self.states.len());
        self.states.push(KeyState::ABSENT);
        self.spend(KEY_COST_BYTES)
    }
}
