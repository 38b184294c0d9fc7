//! What an update has to do with a tag that has outgrown its bucket, and with that tag's [outlying](crate::intents::outlying) keys.

use std::rc::Rc;

use bytes::Bytes;
use layout::{Blob, Departures, Entry, Lift, ValueKind, Version, has_overflowed, staying_keys};

use super::{CROWDED, MOVED, Update};
use crate::error::Error;
use crate::update::large_tags::{Naming, Overflowed};

impl Update {
    /// Whether one of the call's keys has [left](layout::Geometry::has_left) this bucket.
    #[inline]
    pub(crate) fn lacks_key(&self) -> bool {
        let has_left =
            |(key, fingerprint): &(Bytes, _)| self.geometry.has_left(&self.entries, key, *fingerprint);
        self.entries.iter().any(Entry::is_overflow_flag) && self.keys.iter().any(has_left)
    }

    /// For a caller's change, whose keys have been named in this way. Returns whether those names still hold. If not, the
    /// call fails as [`MOVED`].
    pub(crate) fn go_by(&mut self, naming: &Option<Rc<Naming>>) -> bool {
        let Some(naming) = naming else { return true };
        self.naming = Some(naming.clone());
        self.now = self.now.after(self.now.heed(naming.stamp));
        if naming.timeline != self.timeline {
            self.run = Err(MOVED);
        }
        naming.timeline == self.timeline
    }

    #[inline]
    pub(super) fn lift_of(&self, key: &[u8]) -> Option<Lift> {
        self.naming.as_ref()?.lift_of(key)
    }

    /// What the caller sees of a version that is `stored` for `key`.
    #[inline]
    pub(super) fn shown(&self, key: &[u8], stored: Version) -> Version {
        self.lift_of(key).map_or(stored, |lift| lift.raise(stored))
    }

    /// For a call that does not fit the tag of `key`, and has been undone.
    pub(super) fn overflow(&mut self, key: &[u8]) {
        if self.full {
            self.run = Err(Error::Full);
        } else if self.entries.len() >= self.geometry.record_entries_max() {
            self.run = Err(CROWDED);
        } else {
            self.put_flag(self.geometry.overflow_flag(key), Bytes::new());
        }
    }

    /// For a call on the name of a tag's flag. If the tag has overflowed, or the call `flags` it now, this records which keys
    /// have left.
    pub(crate) fn look_at_tag(&mut self, flags: bool) -> Option<Overflowed> {
        let name = self.keys[0].0.clone();
        let tag = self.geometry.tag_hash(&name);
        (flags || has_overflowed(&self.entries, || tag)).then_some(())?;
        let recorded = self.get(&name).and_then(|flag| Departures::decode(&flag.value));
        // The calls before it in this step have had versions of the next seq.
        let now = Lift(self.rank.seq + 2);
        let departures = Departures::after(recorded.clone(), &staying_keys(&self.entries, tag), now);
        if recorded.as_ref() != Some(&departures) {
            self.put_flag(name, departures.encode());
        }
        Some(Overflowed { tag, timeline: self.timeline, departures, stamp: self.stamp() })
    }

    fn put_flag(&mut self, name: Bytes, value: Bytes) {
        let (tag, fingerprint) = (self.geometry.tag_hash(&name), self.geometry.fingerprint(&name));
        self.remove(fingerprint);
        let flag =
            Entry { fingerprint, tag, write: self.new_write(), kind: ValueKind::HIDDEN, ..Entry::default() };
        self.insert(flag, Blob { key: name, value });
    }
}
