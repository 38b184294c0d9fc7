//! The limits of a tag and of a bucket.
//!
//! A transaction is judged when it is staged, as if it had committed. Any other that has intents in the bucket may yet
//! end either way. A call is accepted if it fits however they end, and refused if it cannot. Otherwise it waits for them.
//!
//! A call that does not fit its tag is not refused. It leaves the tag's overflow flag, and is made again.

use std::collections::HashMap;
use std::ops::Add;

use bytes::Bytes;
use foldhash::fast::FixedState;
use layout::{Entry, Role, Tier, has_overflowed};
use protocol::transaction::Effect;

use super::{CROWDED, MOVED, Update};
use crate::error::Error;
use crate::types::{CALL_KEYS_MAX, TAG_VALUE_BYTES_MAX};

/// What a write ends with that only a delete of its key can make room for.
pub const TAG_BUCKET_FULL: Error = Error::Invalid(
    "the keys that a {tag} had before it overflowed hold at most 16 MiB together; delete this one and store it again, \
     which frees it of that limit",
);

const NO_ROOM_FOR_INTENTS: Error = Error::Invalid(
    "this key's bucket has no room for a transaction's new values beside the old ones; change fewer large values of \
     one {tag} at once, or change that tag by itself",
);

pub(crate) const BUCKET_FULL: Error = Error::Invalid(
    "too many keys share this key's bucket; the index grows while a mender runs and the boxes have room, or make \
     the pool with a larger --keys",
);

/// What some values take.
#[derive(Clone, Copy, Default)]
struct Load {
    keys: usize,
    bytes: usize,
    entries: usize,
}

impl Load {
    fn of(entry: &Entry) -> Load {
        Load { keys: usize::from(entry.part == 0), bytes: entry.value_bytes.into(), entries: 1 }
    }

    fn combine(self, other: Load, pick: fn(usize, usize) -> usize) -> Load {
        Load {
            keys: pick(self.keys, other.keys),
            bytes: pick(self.bytes, other.bytes),
            entries: pick(self.entries, other.entries),
        }
    }
}

impl Add for Load {
    type Output = Load;

    fn add(self, other: Load) -> Load {
        self.combine(other, usize::add)
    }
}

/// A key that has an intent.
struct Undecided<'a> {
    intent: &'a Entry,
    old: Load,
    staged: Load,
    has_expired: bool,
}

impl Update {
    /// Judges what a call has left, so that it may pass a limit on its way, as a rename does. If a tag must overflow,
    /// `overflowing` gets one of its keys.
    pub(super) fn check_limits(&self, overflowing: &mut Option<Bytes>) -> Result<(), Error> {
        // So few parts cannot be too long together either.
        if self.entries.len() <= self.tag_keys_max.min(self.geometry.entries_max()) {
            return Ok(());
        }
        // Only a call that makes something grow can be to blame.
        if self.tier < Tier::Delete {
            self.check_values(usize::min, overflowing)?;
            self.check_values(usize::max, &mut None).map_err(|_| CROWDED)?;
        }
        let is_foreign = |entry: &Entry| {
            entry.is_untidy() && entry.transaction().is_some_and(|id| Some(id) != self.staging)
        };
        if self.entries.len() <= self.geometry.record_entries_max() {
            Ok(())
        } else if self.entries.iter().any(is_foreign) {
            Err(CROWDED)
        } else {
            Err(NO_ROOM_FOR_INTENTS)
        }
    }

    /// `pick` chooses between the ways in which another transaction may leave a key.
    fn check_values(
        &self,
        pick: fn(usize, usize) -> usize,
        overflowing: &mut Option<Bytes>,
    ) -> Result<(), Error> {
        // A full tag too must take what only borrows room, or its collections could never shrink.
        let tags = self.keys.chunk_by(|one, next| layout::tag(&one.0) == layout::tag(&next.0));
        for keys in tags.filter(|_| self.tier != Tier::Repair) {
            let tag = self.geometry.tag_hash(&keys[0].0);
            let load = self.load(pick, |entry| entry.tag == tag);
            if !has_overflowed(&self.entries, || tag) {
                if load.keys > self.tag_keys_max || load.bytes > TAG_VALUE_BYTES_MAX {
                    *overflowing = Some(keys[0].0.clone());
                    return Err(MOVED);
                }
            } else if load.keys > CALL_KEYS_MAX {
                // Only the intents of this transaction keep its new keys here.
                return Err(MOVED);
            } else if load.bytes > 2 * TAG_VALUE_BYTES_MAX {
                return Err(TAG_BUCKET_FULL);
            }
        }
        if self.load(pick, |_| true).entries > self.geometry.entries_max() {
            return Err(BUCKET_FULL);
        }
        Ok(())
    }

    /// What the keys that `count` will take, once all transactions have ended.
    fn load(&self, pick: fn(usize, usize) -> usize, counts: impl Fn(&Entry) -> bool) -> Load {
        let entries = self.entries.iter().filter(|entry| counts(entry) && !entry.is_overflow_flag());
        let nothing = Load::default();
        let undecided = |intent| Undecided { intent, old: nothing, staged: nothing, has_expired: false };
        let intents = entries.clone().filter(|entry| entry.role == Role::Intent);
        let mut undecided: HashMap<u64, Undecided, FixedState> =
            intents.map(|intent| (intent.key_fingerprint().0, undecided(intent))).collect();

        let mut total = nothing;
        for entry in entries {
            match (entry.role, undecided.get_mut(&entry.key_fingerprint().0)) {
                (Role::Value, None) => total = total + Load::of(entry),
                (Role::Value, Some(key)) => {
                    (key.old, key.has_expired) = (key.old + Load::of(entry), self.has_expired(entry));
                }
                (Role::Staged, Some(key)) => key.staged = key.staged + Load::of(entry),
                _ => {}
            }
        }
        let ending = |key: &Undecided| {
            // An expired key goes as soon as its intent does.
            let kept = if key.has_expired { key.old.combine(nothing, pick) } else { key.old };
            let committed = if key.intent.effect() == Some(Effect::Replace) { key.staged } else { kept };
            if key.intent.transaction() == self.staging { committed } else { committed.combine(kept, pick) }
        };
        undecided.values().map(ending).fold(total, Load::add)
    }
}
