//! What one replica holds for one bucket.
//!
//! ```text
//! slot     head | fields ^ head | subject ^ head | tie
//! head     0 | address / 8: 39 | size class 8 | flags 2 | check 14         names a record
//!          1 | rank 37 | hash 12 | check 14                                an empty bucket, folded into its head
//! header   checksum 8 | view 12 | promised 12 | seq 8 | author 8 | a flag, entries 2 | unborn, marks 1 | rest 5 | marks | entries
//! mark     view 12 | zero 4 | seq 8 | author 8                              a state beside a view change, the newest first
//! entry    fingerprint 8 | tag 8 | write 8 | version 8 | checksum 8 | deadline 48 bits, key length 11, part 5
//!          | address / 8: 39 bits, list words 5, role 2, kind 2, length 16
//! blob     key | one part of the value
//! list     checksum and a flag 8 | for each piece: address / 8: 39 bits, length 25      for a header or blob in pieces
//! ```

use crate::bits::{bits, checksum, checksum_words, locating_checksum, number, words};
use crate::places::{Bucket, Geometry};
use crate::region::Region;

const CHECK_BITS: u32 = 14;
const FIXED_BYTES: usize = 56;
const ENTRY_BYTES: usize = 56;
const MARK_BYTES: usize = 32;
/// No header, blob or list is longer.
const ITEM_BYTES_MAX: usize = 256 << 10;
const LIST_DEPTH_MAX: usize = 10;
const OUTERMOST_LIST_BYTES_MAX: usize = 31 * 8;
/// A flipped bit is looked for this far: in the longest key, and the longest value that format 5 restored.
const SEARCHED_BYTES_MAX: usize = 9 << 10;
/// What an export of format 6 has made a write keep is stored as a staged value of this kind.
const KEPT: u8 = 3;
/// The ways to fit a generation, a view and a seq into part of a word. The number of the way is above them.
const FOLDED_RANK: [[u32; 3]; 2] = [[10, 5, 21], [20, 4, 12]];
const SUMMARY_RANK: [[u32; 3]; 4] = [[8, 6, 43], [14, 6, 37], [12, 14, 31], [26, 6, 25]];

/// The place of a state in its bucket's order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub generation: u64,
    pub view: u64,
    pub seq: u64,
}

impl Rank {
    pub fn is_in_view_of(self, other: Rank) -> bool {
        (self.generation, self.view) == (other.generation, other.view)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Value,
    /// What a key will hold if the transaction of its intent commits.
    Staged,
    Intent,
    /// Also a receipt, which says as much as a committed decision.
    Decision,
}

/// One part of one value, or of what a transaction has noted.
#[derive(Clone, Copy)]
pub struct Entry {
    /// That of its key.
    pub fingerprint: u64,
    pub tag_hash: u64,
    /// Names the write of a value, or the transaction of an intent or a decision.
    pub write: u64,
    pub role: Role,
    pub kind: u8,
    pub part: u8,
    pub expires_at_ms: Option<u64>,
    pub key_bytes: usize,
    value_bytes: usize,
    checksum: u64,
    address: u64,
    /// 0 unless its blob is in pieces.
    list_bytes: usize,
}

#[derive(Default)]
pub struct State {
    pub rank: Rank,
    /// It is a child's, which has yet to get all its keys from its parent.
    pub is_unborn: bool,
    /// A random number for the attempt that made it. 0 if it is folded.
    pub author: u64,
    /// If it is the first state of its view, the rank of the one that it was made from.
    pub begins_view_from: Option<Rank>,
    /// It has some entry, if only one that is kept for an export. Those are not among `entries`.
    pub has_entries: bool,
    pub entries: Vec<Entry>,
}

pub enum Held {
    Sound(State),
    /// With the rank of the state that it had, if the slot still tells that.
    Damaged(Option<Rank>),
}

fn unpack(ways: &[[u32; 3]], packed: u64) -> Rank {
    let [generation_bits, view_bits, seq_bits] = ways[(packed >> ways[0].iter().sum::<u32>()) as usize];
    Rank {
        generation: bits(packed, seq_bits + view_bits, generation_bits),
        view: bits(packed, seq_bits, view_bits),
        seq: bits(packed, 0, seq_bits),
    }
}

/// The check of a head is a CRC of 14 bits.
fn passes_check(head: u64) -> bool {
    let remainder = (0..64).rev().fold(0, |sum, bit| sum << 1 ^ (0x4645 * (sum >> 13)) ^ (head >> bit & 1));
    remainder == 0xf
}

/// Reads one bucket in one region.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub geometry: &'a Geometry,
    pub region: &'a Region,
    pub bucket: Bucket,
}

impl Reader<'_> {
    pub fn held(self, slot: &[u8]) -> Held {
        let [head, fields, subject, tie] = std::array::from_fn(|index| number(&slot[index * 8..][..8]));
        let tied_in =
            |bucket: u64| tie ^ checksum_words(self.geometry.seed, [bucket, fields, subject]) << CHECK_BITS;
        // The other three words name the head that they were made for. Format 4 did that in another way.
        let tied = Some(tied_in(self.bucket.to_word())).filter(|_| self.geometry.format > 4);
        // Any two sound heads differ in six bits, so this is the same head, with up to two bits flipped.
        let head = tied.filter(|&it| passes_check(it) && (it ^ head).count_ones() <= 2).unwrap_or(head);
        if !passes_check(head) {
            return Held::Damaged(None);
        }
        if head >> 63 == 1 {
            let is_anothers = subject ^ head != self.bucket.to_word() && tied_in(subject ^ head) == head;
            let rank = self.folded_rank(head).filter(|_| !is_anothers);
            return rank.map_or(Held::Damaged(None), |rank| Held::Sound(State { rank, ..State::default() }));
        }
        let summarised = (tied == Some(head)).then(|| unpack(&SUMMARY_RANK, (fields ^ head) >> 5));
        let pledge = (tied == Some(head ^ !0 << CHECK_BITS)).then_some(subject ^ head);
        // Heads repeat when space is used again, so an earlier record passes its checksum if the disk has lost this one.
        let is_meant = |header: &Vec<u8>| {
            summarised.is_none_or(|rank| rank == rank_in(header))
                && pledge.is_none_or(|pledge| pledge == self.pledge_of(header))
        };
        self.header(head).filter(is_meant).map_or(Held::Damaged(summarised), |it| Held::Sound(state_in(&it)))
    }

    fn folded_rank(self, head: u64) -> Option<Rank> {
        let (packed, seed, index) = (bits(head, 26, 37), self.geometry.seed, u64::from(self.bucket.index));
        let partition = if packed == 0 { 0 } else { self.bucket.partition.into() };
        let hash = match self.geometry.format {
            4 => checksum_words(seed, [packed]),
            _ => checksum_words(seed, [packed, partition, index >> 12]).wrapping_add(index),
        };
        (bits(hash, 0, 12) == bits(head, CHECK_BITS, 12)).then(|| unpack(&FOLDED_RANK, packed))
    }

    /// What a slot has in place of a summary: a hash of the header's rank, promise and author.
    fn pledge_of(self, header: &[u8]) -> u64 {
        let fields = [8..14, 14..20, 32..40, 20..26, 26..32, 40..48];
        checksum_words(self.geometry.seed, fields.map(|field| number(&header[field])))
    }

    /// The bytes of the sound header that `head` names.
    fn header(self, head: u64) -> Option<Vec<u8>> {
        let class = bits(head, 16, 8);
        let shift = (class / 16).saturating_sub(1);
        let length =
            Some((((class - shift * 16) << shift) * 8) as usize).filter(|&it| it <= ITEM_BYTES_MAX)?;
        let seed = checksum_words(self.geometry.seed, [self.bucket.to_word(), head]);
        let sum = if self.geometry.format == 4 { checksum } else { locating_checksum };
        let sound = |bytes: &[u8]| {
            let counts = bytes.get(48..51)?;
            let entries = bits(number(&counts[..2]), 0, 15) as usize;
            let header = bytes.get(..entries_start(bytes) + entries * ENTRY_BYTES)?;
            (number(&header[..8]) == sum(seed, &header[8..])).then(|| header.to_vec())
        };
        let record = self.region.read(bits(head, 24, 39) * 8, length)?;
        sound(&record).or_else(|| through_a_flip(self.join(record.clone()).unwrap_or(record), sound))
    }

    /// The bytes that a list of pieces stands for. The pieces of a nested list hold another list.
    fn join(self, mut list: Vec<u8>) -> Option<Vec<u8>> {
        if list.len() > OUTERMOST_LIST_BYTES_MAX {
            return None;
        }
        for _ in 0..LIST_DEPTH_MAX {
            let (is_nested, pieces) = through_a_flip(list, |list| self.pieces(list))?;
            let mut joined = Vec::new();
            for piece in pieces {
                let length =
                    Some(bits(piece, 0, 25) as usize).filter(|it| joined.len() + it <= ITEM_BYTES_MAX)?;
                joined.extend(self.region.read((piece >> 25) * 8, length)?);
            }
            if !is_nested {
                return Some(joined);
            }
            list = joined;
        }
        None
    }

    /// Whether a sound list is nested, and its pieces.
    fn pieces(self, list: &[u8]) -> Option<(bool, Vec<u64>)> {
        let (first, listed) = list.split_at_checked(8)?;
        let first_word = |is_nested: bool| {
            let (flag, seed) = (u64::from(is_nested), self.geometry.seed ^ u64::from(is_nested));
            match self.geometry.format {
                4 => checksum(seed, listed) << 1 | flag,
                _ => flag << 63 | bits(locating_checksum(seed, listed), 0, 63),
            }
        };
        let is_nested = [false, true].into_iter().find(|&it| first_word(it) == number(first))?;
        Some((is_nested, words(listed).collect()))
    }

    /// The key and the part of the value that an entry of this replica stands for, if they are sound.
    pub fn blob(self, entry: &Entry) -> Option<Vec<u8>> {
        self.stored(entry).filter(|blob| self.is_blob_of(entry, blob))
    }

    /// The same, but for one flipped bit. That takes long, so it is for a blob that no replica has sound.
    pub fn restored_blob(self, entry: &Entry) -> Option<Vec<u8>> {
        through_a_flip(self.stored(entry)?, |blob| self.is_blob_of(entry, blob).then(|| blob.to_vec()))
    }

    fn stored(self, entry: &Entry) -> Option<Vec<u8>> {
        match entry.list_bytes {
            0 => self.region.read(entry.address, entry.key_bytes + entry.value_bytes),
            list_bytes => self.join(self.region.read(entry.address, list_bytes)?),
        }
    }

    fn is_blob_of(self, entry: &Entry, blob: &[u8]) -> bool {
        let seed = (self.geometry.seed ^ entry.fingerprint ^ entry.write).wrapping_add(entry.part.into());
        blob.split_at_checked(entry.key_bytes).is_some_and(|(key, value)| {
            checksum(seed, value) == entry.checksum && self.geometry.fingerprint(key) == entry.fingerprint
        })
    }
}

/// What `open` makes of `bytes` as they are, or else with one bit flipped back. It must go by a checksum of some 64 bits.
fn through_a_flip<T>(mut bytes: Vec<u8>, open: impl Fn(&[u8]) -> Option<T>) -> Option<T> {
    open(&bytes).or_else(|| {
        (0..bytes.len().min(SEARCHED_BYTES_MAX) * 8).find_map(|bit| {
            bytes[bit / 8] ^= 1 << (bit % 8);
            let opened = open(&bytes);
            bytes[bit / 8] ^= 1 << (bit % 8);
            opened
        })
    })
}

fn entries_start(header: &[u8]) -> usize {
    FIXED_BYTES + usize::from(header[50] & 0x7f) * MARK_BYTES
}

fn rank_in(header: &[u8]) -> Rank {
    Rank { generation: number(&header[8..14]), view: number(&header[14..20]), seq: number(&header[32..40]) }
}

fn state_in(header: &[u8]) -> State {
    let (marks, entries) = header[FIXED_BYTES..].split_at(entries_start(header) - FIXED_BYTES);
    let mut marked = marks.chunks(MARK_BYTES).map(|mark| Rank {
        generation: number(&mark[..6]),
        view: number(&mark[6..12]),
        seq: number(&mark[16..24]),
    });
    let rank = rank_in(header);
    let begins_view = marked.next() == Some(rank);
    let is_kept = |entry: &Entry| entry.role == Role::Staged && entry.kind == KEPT;
    State {
        rank,
        is_unborn: header[50] >> 7 == 1,
        author: number(&header[40..48]),
        begins_view_from: begins_view.then(|| marked.next().unwrap_or(rank)),
        has_entries: !entries.is_empty(),
        entries: entries.chunks(ENTRY_BYTES).map(Entry::decode).filter(|entry| !is_kept(entry)).collect(),
    }
}

impl Entry {
    fn decode(bytes: &[u8]) -> Entry {
        let [masked, tag_hash, write, _version, checksum, timing, place] =
            std::array::from_fn(|index| number(&bytes[index * 8..][..8]));
        let role = [Role::Value, Role::Staged, Role::Intent, Role::Decision][bits(place, 18, 2) as usize];
        Entry {
            fingerprint: masked ^ if role == Role::Decision { write } else { role as u64 },
            tag_hash,
            write,
            role,
            kind: bits(place, 16, 2) as u8,
            part: bits(timing, 0, 5) as u8,
            expires_at_ms: Some(timing >> 16).filter(|&deadline| deadline != 0),
            key_bytes: bits(timing, 5, 11) as usize,
            value_bytes: bits(place, 0, 16) as usize,
            checksum,
            address: (place >> 25) * 8,
            list_bytes: bits(place, 20, 5) as usize * 8,
        }
    }

    /// Whether both stand for the same bytes, in whichever role and on whichever replica.
    pub fn has_blob_of(&self, other: &Entry) -> bool {
        let name = |it: &Entry| (it.fingerprint, it.write, it.part, it.checksum, it.key_bytes);
        name(self) == name(other)
    }
}
