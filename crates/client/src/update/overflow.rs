//! What an update has to do with a tag that has outgrown its bucket, and with that tag's [outlying](crate::outlying) keys.

use bytes::Bytes;
use layout::{Blob, Entry, TagHash, ValueKind, has_overflowed, staying_keys};
use protocol::Timeline;

use super::{MOVED, Update};
use crate::large_tags::Staying;

impl Update {
    /// Whether one of the call's keys has [left](layout::Geometry::has_left) this bucket.
    #[inline]
    pub(crate) fn lacks_key(&self) -> bool {
        self.entries.iter().any(Entry::is_overflow_flag)
            && self
                .keys
                .iter()
                .any(|(key, fingerprint)| self.geometry.has_left(&self.entries, key, *fingerprint))
    }

    /// Whether names that were chosen in `timeline` still hold. If not, the call fails as [`MOVED`].
    pub(crate) fn names_hold(&mut self, timeline: Option<Timeline>) -> bool {
        let holds = timeline.is_none_or(|timeline| timeline == self.timeline);
        if !holds {
            self.run = Err(MOVED);
        }
        holds
    }

    /// Gives the tag of the call's first key its overflow flag.
    pub(crate) fn overflow(&mut self) {
        self.flag_tag_of(&self.keys[0].0.clone());
    }

    pub(super) fn flag_tag_of(&mut self, key: &[u8]) {
        let (tag, key) = (self.geometry.tag_hash(key), self.geometry.overflow_flag(key));
        if !has_overflowed(&self.entries, || tag) {
            let (fingerprint, write) = (self.geometry.fingerprint(&key), self.new_write());
            let flag = Entry { fingerprint, tag, write, kind: ValueKind::HIDDEN, ..Entry::default() };
            self.insert(flag, Blob { key, value: Bytes::new() });
            self.note_change();
        }
    }

    /// For the tag of the call's first key, if that has overflowed.
    pub(crate) fn staying(&self) -> Option<(TagHash, Staying)> {
        let tag = self.geometry.tag_hash(&self.keys[0].0);
        let (keys, partition) =
            (staying_keys(&self.entries, tag)?, self.geometry.locate(&self.keys[0].0).0.partition);
        Some((
            tag,
            Staying {
                timeline: self.timeline,
                keys,
                partition,
                free_seq: self.next_rank.next_seq(self.leap),
            },
        ))
    }

    pub(super) fn is_outlying(&self, key: &[u8]) -> bool {
        self.geometry.outlying_key(&self.of(key).named(key).0).is_some()
    }
}
