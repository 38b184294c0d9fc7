//! The parts of a stream's keys and values. Numbers and ids are short, and sort as their bytes do.
//!
//! ```text
//! number   itself if it is below 248, or else 247 + its length | its bytes, highest first
//! id       16 + the length of its time | the bytes of that | its sequence number
//! word     its length, as a number | bytes
//! ```
//!
//! So an id of these years has eight bytes, which is what a search of the tree compares first.

use std::ops::{Bound, RangeBounds};

use super::id::Id;
use crate::collection::Key;

const SMALL_END: u64 = 248;
/// Every id begins with this byte or a higher one, and sorts before [`IDS_END`].
pub const IDS_START: u8 = 16;
const IDS_END: u8 = IDS_START + 9;

#[derive(Clone, Default)]
pub struct Writer(pub Key);

impl Writer {
    pub fn new(first: u8) -> Writer {
        Writer(Key::from_slice(&[first]))
    }

    pub fn bytes(mut self, bytes: &[u8]) -> Writer {
        self.0.extend_from_slice(bytes);
        self
    }

    fn sized(mut self, base: u8, number: u64) -> Writer {
        let zeros = number.leading_zeros() as usize / 8;
        self.0.push(base + (8 - zeros as u8));
        self.bytes(&number.to_be_bytes()[zeros..])
    }

    pub fn number(mut self, number: u64) -> Writer {
        if number >= SMALL_END {
            return self.sized(SMALL_END as u8 - 1, number);
        }
        self.0.push(number as u8);
        self
    }

    /// The highest number stands for none.
    pub fn option(self, number: Option<u64>) -> Writer {
        self.number(number.map_or(0, |number| number.wrapping_add(1)))
    }

    pub fn id(self, id: Id) -> Writer {
        self.sized(IDS_START, id.ms).number(id.seq)
    }

    pub fn word(self, word: &[u8]) -> Writer {
        self.number(word.len() as u64).bytes(word)
    }

    /// The first key that goes on with one of `ids`, and the first beyond those. `None` if there are no such ids.
    pub fn interval(self, ids: impl RangeBounds<Id>) -> Option<[Key; 2]> {
        let first = match ids.start_bound() {
            Bound::Included(&id) => id,
            Bound::Excluded(id) => id.next()?,
            Bound::Unbounded => Id::MIN,
        };
        let beyond = match ids.end_bound() {
            Bound::Included(id) => id.next(),
            Bound::Excluded(&id) => Some(id),
            Bound::Unbounded => None,
        };
        let start = self.clone().id(first);
        let end = match beyond {
            Some(id) => self.id(id),
            None => self.bytes(&[IDS_END]),
        };
        (start.0 < end.0).then_some([start.0, end.0])
    }
}

/// The bytes that are still to be read. `None` means that they are malformed.
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    fn sized(&mut self, length: u8) -> Option<u64> {
        let bytes = self.0.split_off(..usize::from(length)).filter(|bytes| bytes.len() <= 8)?;
        Some(bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
    }

    pub fn number(&mut self) -> Option<u64> {
        match *self.0.split_off_first()? {
            small if u64::from(small) < SMALL_END => Some(small.into()),
            marker => self.sized(marker - (SMALL_END as u8 - 1)),
        }
    }

    pub fn option(&mut self) -> Option<Option<u64>> {
        Some(self.number()?.checked_sub(1))
    }

    pub fn id(&mut self) -> Option<Id> {
        let length = self.0.split_off_first()?.checked_sub(IDS_START)?;
        Some(Id { ms: self.sized(length)?, seq: self.number()? })
    }

    pub fn word(&mut self) -> Option<&'a [u8]> {
        let length = usize::try_from(self.number()?).ok()?;
        self.0.split_off(..length)
    }
}

#[test]
fn ids_sort_as_their_bytes_do_and_read_back() {
    let numbers = [0, 1, 247, 248, 255, 256, 1 << 40, u64::MAX - 1, u64::MAX];
    let ids = Vec::from_iter(numbers.into_iter().flat_map(|ms| numbers.map(|seq| Id { ms, seq })));
    let keys = Vec::from_iter(ids.iter().map(|&id| Writer::default().id(id).0));
    assert!(keys.is_sorted_by(|left, right| left < right));
    assert!(keys.iter().map(|key| Reader(key).id().unwrap()).eq(ids));
}
