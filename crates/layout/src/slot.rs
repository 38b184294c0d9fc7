//! A bucket's slot on one replica: the head, which is the truth, and a hint that saves reading the record.
//!
//! ```text
//! head, folded    1 | view 8 | seq 20 | check 35                        an empty bucket needs no record
//! head, pointer   0 | address / 8: 39 | size class 8 | external | expires | check 14
//! hint            view 16 | seq 43 | flags 5,   subject 64,   checksum of all this and the bucket 50 | head's check 14
//! ```
//!
//! A hint is believed only if its checksum matches the head beside it. Head words repeat when space is
//! reused, and a power loss may keep any mix of old and new words. So a swap never publishes a head that the
//! checksum it found could be for, whatever the other two words are.

use crate::{Bucket, Fingerprint, Geometry, Header, Rank, Version, View, bits, checksum_words};

pub const SLOT_BYTES: usize = 32;
pub(crate) const ADDRESS_LIMIT: u64 = 8 << 39;

/// A run of bytes in a box's heap. Both fields are multiples of 8.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub address: u64,
    pub bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Head {
    /// No keys, no trail, and no promise above the view.
    Folded(Rank),
    Record {
        extent: Extent,
        /// The directory points outside the record, so a sweep must read it.
        external: bool,
        /// Some key has a deadline.
        expires: bool,
    },
}

/// Sizes rise by 8 bytes up to 256, and then by 16 steps to each doubling.
pub(crate) fn size_class(bytes: u32) -> u64 {
    let units = u64::from(bytes.div_ceil(8));
    let shift = (u64::BITS - units.leading_zeros()).saturating_sub(5);
    u64::from(shift) * 16 + units.div_ceil(1 << shift)
}

pub(crate) fn class_bytes(class: u64) -> u32 {
    let shift = (class / 16).saturating_sub(1);
    (((class - shift * 16) << shift) * 8).min(1 << 30) as u32
}

impl Head {
    /// The room that a record of this size takes.
    pub fn round_up(bytes: usize) -> u32 {
        class_bytes(size_class(bytes as u32))
    }

    /// Whether a word has the form of a folded head, sound or not.
    #[inline]
    pub fn is_folded(word: u64) -> bool {
        word >> 63 == 1
    }

    pub fn can_fold(rank: Rank) -> bool {
        rank.view.0 < 1 << 8 && rank.seq < 1 << 20
    }

    pub fn to_word(self, geometry: &Geometry) -> u64 {
        match self {
            Head::Folded(rank) => {
                assert!(Head::can_fold(rank));
                checked(1 << 28 | u64::from(rank.view.0) << 20 | rank.seq, 35, geometry)
            }
            Head::Record { extent, external, expires } => {
                let flags = u64::from(external) << 1 | u64::from(expires);
                checked((extent.address / 8) << 10 | size_class(extent.bytes) << 2 | flags, 14, geometry)
            }
        }
    }

    /// A zero word is damage, not an empty bucket.
    #[inline]
    pub fn from_word(word: u64, geometry: &Geometry) -> Option<Head> {
        if Head::is_folded(word) {
            let rank = Rank { view: View(bits(word, 55, 8) as u32), seq: bits(word, 35, 20) };
            return (checked(word >> 35, 35, geometry) == word).then_some(Head::Folded(rank));
        }
        let extent = Extent { address: bits(word, 24, 39) * 8, bytes: class_bytes(bits(word, 16, 8)) };
        let head = Head::Record { extent, external: bits(word, 15, 1) == 1, expires: bits(word, 14, 1) == 1 };
        (word != 0 && checked(word >> 14, 14, geometry) == word).then_some(head)
    }
}

#[inline]
fn checked(payload: u64, check_bits: u32, geometry: &Geometry) -> u64 {
    payload << check_bits | bits(checksum_words(geometry.seed, [payload]), 0, check_bits)
}

/// What most steps need to know of a replica's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub rank: Rank,
    pub promised: View,
    /// The key written last, if there is any key.
    pub subject: Option<Fingerprint>,
    /// The bucket holds keys besides the subject.
    pub neighbours: bool,
    /// This state's step began, as far as the subject goes, with a plain put.
    pub blind: bool,
    pub has_trail: bool,
    /// The subject has the first version of this state's step, and no deadline.
    pub plain: bool,
}

impl Summary {
    pub fn of(header: &Header) -> Summary {
        let state = &header.state;
        let subject = state.entries.first().map(|entry| entry.fingerprint);
        Summary {
            rank: state.rank,
            promised: header.promised,
            subject,
            neighbours: state.entries.iter().any(|entry| Some(entry.fingerprint) != subject),
            plain: state.entries.first().is_some_and(|it| {
                it.version == Version::first_of(state.rank.seq) && it.expires_at_ms.is_none()
            }),
            blind: state.blind,
            has_trail: !state.trail.marks.is_empty(),
        }
    }

    /// False if the key is certainly absent.
    pub fn may_hold(&self, fingerprint: Fingerprint) -> bool {
        self.neighbours || self.subject == Some(fingerprint)
    }
}

/// The four words of a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Slot {
    pub head: u64,
    pub hint: [u64; 3],
}

#[inline]
fn hint_sum(geometry: &Geometry, bucket: Bucket, [head, fields, subject]: [u64; 3]) -> u64 {
    checksum_words(geometry.seed, [bucket.to_word(), head, fields, subject]) << 14 | bits(head, 0, 14)
}

impl Slot {
    /// What every slot of a new array holds.
    pub fn initial(geometry: &Geometry) -> Slot {
        Slot { head: Head::Folded(Rank::default()).to_word(geometry), hint: [0; 3] }
    }

    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Slot {
        let word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        Slot { head: word(0), hint: [word(1), word(2), word(3)] }
    }

    pub fn to_bytes(self) -> Vec<u8> {
        [self.head, self.hint[0], self.hint[1], self.hint[2]].map(u64::to_le_bytes).concat()
    }

    /// The hint for `head`, unless the summary is one of the rare ones that do not fit.
    pub fn hint_for(geometry: &Geometry, bucket: Bucket, head: u64, summary: &Summary) -> Option<[u64; 3]> {
        let Rank { view, seq } = summary.rank;
        if summary.promised != view || view.0 >= 1 << 16 || seq >= 1 << 43 {
            return None;
        }
        let flags =
            [summary.plain, summary.subject.is_some(), summary.neighbours, summary.blind, summary.has_trail];
        let flags = flags.into_iter().fold(0, |flags, flag| flags << 1 | u64::from(flag));
        let (fields, subject) =
            (u64::from(view.0) << 48 | seq << 5 | flags, summary.subject.unwrap_or_default().0);
        Some([fields, subject, hint_sum(geometry, bucket, [head, fields, subject])])
    }

    /// False if no hint with this slot's checksum can count beside `head`.
    #[inline]
    pub fn may_vouch_for(&self, head: u64) -> bool {
        bits(self.hint[2] ^ head, 0, 14) == 0
    }

    /// What the slot alone tells. `None` means that the record must be read, or that the head is damaged.
    #[inline]
    pub fn summary(&self, geometry: &Geometry, bucket: Bucket) -> Option<Summary> {
        if Head::is_folded(self.head) {
            let Head::Folded(rank) = Head::from_word(self.head, geometry)? else { return None };
            return Some(Summary { rank, promised: rank.view, ..Summary::default() });
        }
        let [fields, subject, sum] = self.hint;
        let view = View(bits(fields, 48, 16) as u32);
        (sum == hint_sum(geometry, bucket, [self.head, fields, subject])).then(|| Summary {
            rank: Rank { view, seq: bits(fields, 5, 43) },
            promised: view,
            subject: (bits(fields, 3, 1) == 1).then_some(Fingerprint(subject)),
            neighbours: bits(fields, 2, 1) == 1,
            blind: bits(fields, 1, 1) == 1,
            has_trail: bits(fields, 0, 1) == 1,
            plain: bits(fields, 4, 1) == 1,
        })
    }
}

/// Where one replica has its record of a state, written on another: `address / 8: 39 | size class 8 | seq 17`.
/// Nothing keeps it true. What is read there counts only if that replica's head, read first, names it.
#[derive(Clone, Copy, Debug)]
pub struct Signpost(pub u64);

impl Signpost {
    /// The replica that has a bucket's signpost, and the one that it points into: the followers of view 0.
    #[inline]
    pub fn replicas(bucket: Bucket) -> [usize; 2] {
        [1, 2].map(|place| (bucket.index as usize + place) % 3)
    }

    /// For the record that the word `head` names.
    #[inline]
    pub fn to(head: u64, rank: Rank) -> Signpost {
        Signpost(if Head::is_folded(head) { 0 } else { bits(head, 16, 47) << 17 | bits(rank.seq, 0, 17) })
    }

    /// `None` if it was made for another state.
    #[inline]
    pub fn extent(self, rank: Rank) -> Option<Extent> {
        (self.0 != 0 && bits(self.0, 0, 17) == bits(rank.seq, 0, 17))
            .then(|| Extent { address: bits(self.0, 25, 39) * 8, bytes: class_bytes(bits(self.0, 17, 8)) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_classes_waste_at_most_a_sixteenth() {
        for bytes in 1..=256 << 10 {
            let room = Head::round_up(bytes) as usize;
            assert!(room >= bytes && room - bytes <= 8 + bytes / 16, "{bytes} takes {room}");
            assert!(size_class(room as u32) < 256 && Head::round_up(room) as usize == room);
        }
    }
}
