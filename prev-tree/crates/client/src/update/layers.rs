//! The keys of one tag, while the members of a folded transaction change them one after another.
//!
//! Each member's writes get a version of their own, from the step that follows the read. No other write of those keys has
//! any of them, if the transaction commits: the keys were unchanged until their intents came, and those are applied in a
//! later step still. So versions rise from member to member, and on to the one that the last write gets when it is applied.

use std::rc::Rc;

use layout::{Entry, WriteId};

use super::{CALLS_PER_STEP_MAX, Excerpt, KeyChange, Keys, Update};

pub struct Layers {
    top: Update,
    /// The last change of each key.
    changes: Vec<KeyChange>,
}

fn excerpt_at(whole: &Update, places: &[usize]) -> Excerpt {
    let mut part = whole.clone();
    if places.len() < part.keys.len() {
        let keys: Keys = places.iter().map(|&place| part.keys[place].clone()).collect();
        let is_named = |entry: &Entry| keys.iter().any(|(_, named)| *named == entry.fingerprint);
        part.entries.retain(|entry| is_named(entry));
        part.blobs.retain(|(held, _)| is_named(held));
        part.keys = keys;
    }
    Excerpt(part)
}

impl Excerpt {
    /// Its keys at some `places`.
    pub fn part(&self, places: &[usize]) -> Excerpt {
        excerpt_at(&self.0, places)
    }
}

impl Layers {
    /// Roots of collections are cached by the ids of their writes, so each run draws its own from `random`.
    pub fn on(Excerpt(read): &Excerpt, random: u64) -> Layers {
        let top = Update { next_write: WriteId(random), ..read.clone() };
        Layers { changes: vec![KeyChange::Keep; top.keys.len()], top }
    }

    pub fn has_version_left(&self) -> bool {
        self.top.version.0 - self.top.first_version.0 < CALLS_PER_STEP_MAX as u64
    }

    pub fn has_changed(&self, place: usize) -> bool {
        self.changes[place] != KeyChange::Keep
    }

    /// The keys at some `places`, as the members so far have left them.
    pub fn excerpt(&self, places: &[usize]) -> Excerpt {
        excerpt_at(&self.top, places)
    }

    /// Adds one member's `changes` of the keys at `places`.
    pub fn add(&mut self, places: &[usize], changes: &[KeyChange]) {
        let top = &mut self.top;
        for (&place, change) in places.iter().zip(changes) {
            let (key, fingerprint) = top.keys[place].clone();
            match change {
                KeyChange::Keep => continue,
                KeyChange::Delete => top.remove(fingerprint),
                KeyChange::Put { value, kind, expires_at_ms } => {
                    top.put_kind(&key, value.clone(), *kind, *expires_at_ms)
                }
            }
            self.changes[place] = change.clone();
        }
        if std::mem::replace(&mut top.run, Ok(false)) == Ok(true) {
            top.blobs.retain(|(held, _)| top.entries.iter().any(|entry| entry.same_blob(held)));
            top.version.0 += 1;
        }
    }

    pub fn into_changes(self) -> Rc<[KeyChange]> {
        self.changes.into()
    }
}
