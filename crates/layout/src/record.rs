//! A record: one replica's whole state for one bucket. Immutable once a head names it.
//!
//! ```text
//! header   checksum 8 | promised 4 | view 4 | seq 8 | author 8 | entries 2 | marks 1 | crowd, blind 1 | trail's time 4
//! mark     view 8 | seq 8 | author 8
//! entry    fingerprint 8 | version 8 | checksum 8 | deadline 6, key length and part 2 | address 5, length 3
//! blob     key | one part of the value                       the first entry's blob usually follows directly
//! ```
//!
//! The header's checksum covers the marks and entries, the bucket, and the head that names the record.

use bytes::{Buf, BufMut, Bytes};
use smallvec::SmallVec;

use crate::{Bucket, Extent, Fingerprint, Geometry, bits, checksum, checksum_words};

/// The most parts that a value has.
pub const PARTS_MAX: usize = 32;
const FIXED_BYTES: usize = 40;
const MARK_BYTES: usize = 24;
const ENTRY_BYTES: usize = 40;

/// Decides which replica arbitrates a bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct View(pub u32);

/// Orders a bucket's states: by view, and then by the number of steps since the bucket was new.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub view: View,
    pub seq: u64,
}

/// Rises with each write of a key and never repeats, not even across a delete.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Version(pub u64);

impl Version {
    /// A version is a step's seq and a call's position in that step, so no two writes share one.
    pub const POSITIONS: u64 = 256;

    pub fn first_of(seq: u64) -> Version {
        Version(seq.wrapping_mul(Version::POSITIONS))
    }
}

/// Who made a state. Zero if that is no longer known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub rank: Rank,
    pub author: u64,
}

/// The states on either side of the latest view changes, newest first. Writers in doubt look here.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trail {
    pub marks: Vec<Mark>,
    pub made_at_s: u32,
}

/// Advice from one writer of a bucket to the next. It is never needed for a right answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Crowd {
    /// How long losers should back off. Below 64.
    pub level: u8,
    /// A server is combining the others' increments.
    pub relayed: bool,
}

/// One part of one key's value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Entry {
    pub fingerprint: Fingerprint,
    pub version: Version,
    /// Made by the server that took the put, and checked by the server that returns the value.
    pub checksum: u64,
    pub expires_at_ms: Option<u64>,
    pub part: u8,
    pub key_bytes: u16,
    pub value_bytes: u32,
    /// Where the blob is. The only field that differs between replicas.
    pub address: u64,
}

/// What an entry stands for.
#[derive(Clone, Debug)]
pub struct Blob {
    pub key: Bytes,
    pub value: Bytes,
}

/// What the replicas of a bucket agree on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    pub rank: Rank,
    pub author: u64,
    /// See [`Summary::blind`](crate::Summary::blind).
    pub blind: bool,
    pub crowd: Crowd,
    pub trail: Trail,
    /// The key written last comes first. The parts of a value are together and in order.
    pub entries: SmallVec<[Entry; 2]>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Header {
    /// This replica takes no state of a lower view.
    pub promised: View,
    pub state: State,
}

/// What the first bytes of a record turned out to be.
pub enum Parsed {
    Sound(Header),
    /// Read this many bytes and try again.
    Longer(usize),
    Damaged,
}

impl Entry {
    /// The nearest deadline that an entry can hold.
    pub fn clamp_deadline(unix_ms: u64) -> u64 {
        unix_ms.clamp(1, (1 << 48) - 1)
    }

    #[inline]
    pub fn checksum_of(geometry: &Geometry, fingerprint: Fingerprint, part: u8, value: &[u8]) -> u64 {
        checksum((geometry.seed ^ fingerprint.0).wrapping_add(part.into()), value)
    }

    pub fn blob_bytes(&self) -> usize {
        usize::from(self.key_bytes) + self.value_bytes as usize
    }

    pub fn extent(&self) -> Extent {
        Extent { address: self.address, bytes: (self.blob_bytes().max(1) as u32).next_multiple_of(8) }
    }

    /// Blobs are known by their content, so two replicas that took different paths can still share them.
    pub fn same_blob(&self, other: &Entry) -> bool {
        let identity = |entry: &Entry| (entry.fingerprint, entry.checksum, entry.part, entry.value_bytes);
        identity(self) == identity(other)
    }

    pub fn is_expired(&self, unix_ms: u64) -> bool {
        self.expires_at_ms.is_some_and(|deadline| deadline <= unix_ms)
    }

    /// The blob in `bytes`, if it is sound. Knowing the `key` saves hashing it.
    #[inline]
    pub fn open(&self, geometry: &Geometry, mut bytes: Bytes, key: Option<&[u8]>) -> Option<Blob> {
        if bytes.len() != self.blob_bytes() {
            return None;
        }
        let blob = Blob { key: bytes.split_to(self.key_bytes.into()), value: bytes };
        let key_sound = key == Some(&blob.key) || geometry.fingerprint(&blob.key) == self.fingerprint;
        (key_sound && self.vouches_for(geometry, &blob.value)).then_some(blob)
    }

    #[inline]
    pub fn vouches_for(&self, geometry: &Geometry, value: &[u8]) -> bool {
        Entry::checksum_of(geometry, self.fingerprint, self.part, value) == self.checksum
    }
}

impl State {
    pub fn parts(&self, fingerprint: Fingerprint) -> impl Iterator<Item = &Entry> + Clone {
        self.entries.iter().filter(move |entry| entry.fingerprint == fingerprint)
    }

    pub fn mark(&self) -> Mark {
        Mark { rank: self.rank, author: self.author }
    }

    pub fn header_bytes(&self) -> usize {
        FIXED_BYTES + self.trail.marks.len() * MARK_BYTES + self.entries.len() * ENTRY_BYTES
    }
}

impl Header {
    /// Enough for the header of nearly any record.
    pub const GUESS_BYTES: usize = 256;

    /// The state that a folded head stands for.
    pub fn folded(rank: Rank) -> Header {
        Header { promised: rank.view, state: State { rank, ..State::default() } }
    }

    pub fn encode(&self, geometry: &Geometry, bucket: Bucket, head: u64, out: &mut Vec<u8>) {
        let (state, start) = (&self.state, out.len());
        out.put_u64_le(0);
        out.put_u32_le(self.promised.0);
        out.put_u32_le(state.rank.view.0);
        out.put_u64_le(state.rank.seq);
        out.put_u64_le(state.author);
        out.put_u16_le(state.entries.len() as u16);
        out.put_u8(state.trail.marks.len() as u8);
        out.put_u8(state.crowd.level << 2 | u8::from(state.crowd.relayed) << 1 | u8::from(state.blind));
        out.put_u32_le(state.trail.made_at_s);
        for mark in &state.trail.marks {
            [mark.rank.view.0.into(), mark.rank.seq, mark.author]
                .into_iter()
                .for_each(|word| out.put_u64_le(word));
        }
        for entry in &state.entries {
            let deadline = entry.expires_at_ms.map_or(0, Entry::clamp_deadline);
            out.put_u64_le(entry.fingerprint.0);
            out.put_u64_le(entry.version.0);
            out.put_u64_le(entry.checksum);
            out.put_u64_le(deadline << 16 | u64::from(entry.key_bytes) << 5 | u64::from(entry.part));
            out.put_u64_le((entry.address / 8) << 24 | u64::from(entry.value_bytes));
        }
        let sum = header_checksum(geometry, bucket, head, &out[start + 8..]);
        out[start..start + 8].copy_from_slice(&sum.to_le_bytes());
    }

    pub fn parse(geometry: &Geometry, bucket: Bucket, head: u64, bytes: &[u8]) -> Parsed {
        let Some(mut fixed) = bytes.get(..FIXED_BYTES) else { return Parsed::Damaged };
        let (sum, promised) = (fixed.get_u64_le(), View(fixed.get_u32_le()));
        let rank = Rank { view: View(fixed.get_u32_le()), seq: fixed.get_u64_le() };
        let author = fixed.get_u64_le();
        let (entries, marks) = (usize::from(fixed.get_u16_le()), usize::from(fixed.get_u8()));
        let (flags, made_at_s) = (fixed.get_u8(), fixed.get_u32_le());
        let (crowd, blind) = (Crowd { level: flags >> 2, relayed: flags & 2 != 0 }, flags & 1 != 0);
        if entries > geometry.entries_max() {
            return Parsed::Damaged;
        }
        let length = FIXED_BYTES + marks * MARK_BYTES + entries * ENTRY_BYTES;
        let Some(mut rest) = bytes.get(FIXED_BYTES..length) else { return Parsed::Longer(length) };
        if sum != header_checksum(geometry, bucket, head, &bytes[8..length]) {
            return Parsed::Damaged;
        }
        let marks = (0..marks).map(|_| parse_mark(&mut rest)).collect();
        let entries = (0..entries).map(|_| parse_entry(&mut rest)).collect();
        let state = State { rank, author, blind, crowd, trail: Trail { marks, made_at_s }, entries };
        Parsed::Sound(Header { promised, state })
    }
}

fn parse_mark(bytes: &mut &[u8]) -> Mark {
    let rank = Rank { view: View(bytes.get_u64_le() as u32), seq: bytes.get_u64_le() };
    Mark { rank, author: bytes.get_u64_le() }
}

#[inline]
fn parse_entry(bytes: &mut &[u8]) -> Entry {
    let [fingerprint, version, checksum, timing, place] = std::array::from_fn(|_| bytes.get_u64_le());
    Entry {
        fingerprint: Fingerprint(fingerprint),
        version: Version(version),
        checksum,
        expires_at_ms: Some(timing >> 16).filter(|&deadline| deadline != 0),
        part: bits(timing, 0, 5) as u8,
        key_bytes: bits(timing, 5, 11) as u16,
        value_bytes: bits(place, 0, 24) as u32,
        address: (place >> 24) * 8,
    }
}

#[inline]
fn header_checksum(geometry: &Geometry, bucket: Bucket, head: u64, bytes: &[u8]) -> u64 {
    checksum(checksum_words(geometry.seed, [bucket.to_word(), head]), bytes)
}
