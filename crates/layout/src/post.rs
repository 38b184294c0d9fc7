//! [Posts](protocol::post) in a box's scratch space, and their log in a record.
//!
//! ```text
//! board      a byte for each lease slot: the cell of its lane that has a letter for the bucket, or zero
//! lane       one lease's 128 units. Cell 1 is all of them, 2 and 3 are their halves, and so on
//! cell       orders 1 | a reply for each | letter
//! letter     checksum 8 | bucket 8 | floor 8 | pen 8 | after 8 | deadline 8 | number 4 | orders
//! order      kind 1 | three words 24 | key length 2 | value length 2 | key | value
//! reply      value 8 | seq 7, code 1 | checksum 8
//! sign       hash of the bucket and its floor 2 | second 1 | wish, odds and heirs 1 | seq 4
//! thanks     number 8 | checksum 8                                      one for each lease slot
//! log        rows 2 | overwritten 2 | last used 4 | since 8 | counters and receipts
//! receipt    pen 8 | seq 8 | value 8 | number 4 | slot 2 | code 1 | second 1
//! counter    key 8 | overwritten 8 | zero 16                            no post has the number zero
//! ```
//!
//! The pen of an order is its letter's, plus its place there. A log counts the last overwrite back from the state after its own,
//! and zero stands for none.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use protocol::post::{Counter, Log, Post, Receipt};

use crate::bits::{checksum, checksum_words, words};
use crate::geometry::{Bucket, Geometry};

/// What an order has come to. The client gives the numbers their meaning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    pub code: u8,
    pub value: i64,
}

/// What a receipt has, besides the name of its post.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Slip {
    pub outcome: Outcome,
    /// Where the [`Thanks`] of the post's author are, which acknowledge it. The client gives the number its meaning.
    pub slot: u16,
    /// The lowest bits of the second in which it was made.
    pub second: u8,
}

/// The receipts of a bucket that is contended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PostLog {
    pub log: Log<Slip>,
    /// Seconds since 1970. It wraps.
    pub used_at_s: u32,
}

impl PostLog {
    const FIXED_BYTES: usize = 16;
    const RECEIPT_BYTES: usize = 32;
    /// No geometry allows more.
    pub(crate) const RECEIPTS_MAX: usize = 1023;

    pub fn receipts_max(geometry: &Geometry) -> usize {
        (geometry.segment_bytes as usize / 2 / PostLog::RECEIPT_BYTES).min(PostLog::RECEIPTS_MAX)
    }

    pub(crate) fn bytes_for(receipts: usize) -> usize {
        PostLog::FIXED_BYTES + receipts * PostLog::RECEIPT_BYTES
    }

    /// For the state with this `seq`. An overwrite that is too long ago is moved forward, beyond any post's window still.
    pub(crate) fn encode(&self, seq: u64, out: &mut Vec<u8>) {
        out.put_u16_le(self.log.rows() as u16);
        let distance = seq.saturating_sub(self.log.overwritten).saturating_add(1);
        out.put_u16_le(if self.log.overwritten == 0 { 0 } else { distance.try_into().unwrap_or(u16::MAX) });
        out.put_u32_le(self.used_at_s);
        out.put_u64_le(self.log.since);
        for &Counter { key, overwritten } in &self.log.counters {
            out.extend_from_slice([key, overwritten, 0, 0].map(u64::to_le_bytes).as_flattened());
        }
        for &Receipt { pen, number, seq, body: Slip { outcome, slot, second } } in &self.log.receipts {
            out.extend_from_slice([pen, seq, outcome.value as u64].map(u64::to_le_bytes).as_flattened());
            out.put_u32_le(number);
            out.put_u16_le(slot);
            out.extend_from_slice(&[outcome.code, second]);
        }
    }

    /// `bytes` must have passed their checksum.
    pub(crate) fn decode(seq: u64, bytes: &mut &[u8]) -> PostLog {
        let (count, distance) = (bytes.get_u16_le(), u64::from(bytes.get_u16_le()));
        let overwritten = distance.checked_sub(1).map_or(0, |back| seq.saturating_sub(back));
        let (used_at_s, since) = (bytes.get_u32_le(), bytes.get_u64_le());
        let receipt = |_| {
            let (pen, seq, value) = (bytes.get_u64_le(), bytes.get_u64_le(), bytes.get_i64_le());
            let (number, slot, code) = (bytes.get_u32_le(), bytes.get_u16_le(), bytes.get_u8());
            let body = Slip { outcome: Outcome { code, value }, slot, second: bytes.get_u8() };
            Receipt { pen, number, seq, body }
        };
        let mut receipts = Vec::from_iter((0..count).map(receipt));
        let counters = receipts.extract_if(.., |it| it.number == 0);
        let counters = counters.map(|it| Counter { key: it.pen, overwritten: it.seq }).collect();
        PostLog { log: Log { since, overwritten, counters, receipts }, used_at_s }
    }
}

/// One write of one key. The client gives the numbers their meaning.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    pub key: Bytes,
    pub value: Bytes,
    pub kind: u8,
    pub words: [u64; 3],
}

/// The posts that one server has open in one bucket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Letter {
    pub bucket: Bucket,
    /// That of the partition. On another, the same seqs name other states.
    pub floor: u64,
    /// That of its first order. The pen is a multiple of [`Letter::ORDERS_MAX`].
    pub first: Post,
    /// By the pool's time. After that its orders are declined.
    pub deadline_ms: u64,
    pub orders: Vec<Order>,
}

impl Letter {
    pub const ORDERS_MAX: usize = 8;
    const FIXED_BYTES: usize = 52;
    const ORDER_BYTES: usize = 29;

    /// What a cell needs for orders whose keys and values have these lengths together.
    pub fn cell_bytes(lengths: impl Iterator<Item = usize>) -> usize {
        1 + Letter::FIXED_BYTES
            + lengths.map(|bytes| Reply::BYTES + Letter::ORDER_BYTES + bytes).sum::<usize>()
    }

    pub fn post(&self, place: usize) -> Post {
        Post { pen: self.first.pen + place as u64, ..self.first }
    }

    /// Where in its cell the reply to an order is.
    pub fn reply_offset(place: usize) -> usize {
        1 + place * Reply::BYTES
    }

    /// Its cell, with no replies yet.
    pub fn encode(&self) -> Vec<u8> {
        let start = Letter::reply_offset(self.orders.len());
        let mut out = vec![0; start + 8];
        out[0] = self.orders.len() as u8;
        let Post { pen, number, after } = self.first;
        let fields = [self.bucket.to_word(), self.floor, pen, after, self.deadline_ms];
        out.extend_from_slice(fields.map(u64::to_le_bytes).as_flattened());
        out.put_u32_le(number);
        for Order { key, value, kind, words } in &self.orders {
            out.put_u8(*kind);
            out.extend_from_slice(words.map(u64::to_le_bytes).as_flattened());
            out.put_u16_le(key.len() as u16);
            out.put_u16_le(value.len() as u16);
            out.extend_from_slice(key);
            out.extend_from_slice(value);
        }
        let sum = checksum(0, &out[start + 8..]);
        out[start..start + 8].copy_from_slice(&sum.to_le_bytes());
        out
    }

    pub fn decode(cell: &[u8]) -> Option<Letter> {
        let count = usize::from(*cell.first()?);
        (1..=Letter::ORDERS_MAX).contains(&count).then_some(())?;
        let mut rest = cell.get(Letter::reply_offset(count)..)?;
        let sum = rest.try_get_u64_le().ok()?;
        let covered = rest;
        let mut word = || rest.try_get_u64_le().ok();
        let [bucket, floor, pen, after, deadline_ms] = [word()?, word()?, word()?, word()?, word()?];
        let first = Post { pen, number: rest.try_get_u32_le().ok()?, after };
        let order = |_| {
            let mut fixed = rest.split_off(..Letter::ORDER_BYTES)?;
            let (kind, words) = (fixed.get_u8(), std::array::from_fn(|_| fixed.get_u64_le()));
            let mut part = || rest.split_off(..usize::from(fixed.get_u16_le())).map(Bytes::copy_from_slice);
            Some(Order { key: part()?, value: part()?, kind, words })
        };
        let orders = (0..count).map(order).collect::<Option<_>>()?;
        (sum == checksum(0, &covered[..covered.len() - rest.len()])).then(|| Letter {
            bucket: Bucket::from_word(bucket),
            floor,
            first,
            deadline_ms,
            orders,
        })
    }
}

/// A copy of a receipt that is committed. It saves the post's author a read of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reply {
    pub outcome: Outcome,
    /// That of a state which has the receipt.
    pub seq: u64,
}

impl Reply {
    pub const BYTES: usize = 24;

    /// The checksum ties it to its post, so a torn, late or earlier one is never taken for it.
    pub fn encode(self, post: Post) -> [u8; Reply::BYTES] {
        let (value, rest) = (self.outcome.value as u64, self.seq << 8 | u64::from(self.outcome.code));
        let sum = checksum_words(post.pen, [post.number.into(), value, rest]);
        [value, rest, sum].map(u64::to_le_bytes).as_flattened().try_into().expect("it is three words")
    }

    pub fn decode(post: Post, bytes: &[u8]) -> Option<Reply> {
        let mut words = words(bytes);
        let (value, rest) = (words.next()? as i64, words.next()?);
        let reply = Reply { outcome: Outcome { code: rest as u8, value }, seq: rest >> 8 };
        bytes.starts_with(&reply.encode(post)).then_some(reply)
    }
}

/// The owner of a lane says by this that its letters up to some number have ended.
pub struct Thanks;

impl Thanks {
    pub const BYTES: usize = 16;

    /// `pen` is that of any order in those letters.
    pub fn encode(pen: u64, number: u32) -> [u8; Thanks::BYTES] {
        let sum = checksum_words(pen / Letter::ORDERS_MAX as u64, [number.into()]);
        [number.into(), sum].map(u64::to_le_bytes).as_flattened().try_into().expect("it is two words")
    }

    pub fn acknowledge(bytes: &[u8], (pen, number): (u64, u32)) -> bool {
        let ended = words(bytes).next().unwrap_or(0) as u32;
        ended >= number && bytes == Thanks::encode(pen, ended)
    }
}

/// Says that some server has made a state of a bucket, and is reading its board.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sign {
    /// It says only that a write would like to be posted, so the next state should have a log.
    pub is_wish: bool,
    /// The lowest bits of that state's seq.
    pub seq: u32,
    /// The lowest bits of the second in which it was put up.
    pub second: u8,
    /// One put in two to this power should be posted. The others can count on being absorbed.
    pub odds: u8,
    /// How many posters have since undertaken to make the next state, for nobody else did. After fifteen it is one again.
    pub heirs: u8,
}

impl Sign {
    pub const ODDS_MAX: u8 = 7;
    pub const HEIRS_MAX: u8 = 15;

    pub fn to_word(self, bucket: Bucket, floor: u64) -> u64 {
        let hash = checksum_words(floor, [bucket.to_word()]) << 48 | 1 << 63;
        hash | u64::from(self.second) << 40
            | u64::from(u8::from(self.is_wish) << 7 | self.odds << 4 | self.heirs) << 32
            | u64::from(self.seq)
    }

    pub fn from_word(word: u64, bucket: Bucket, floor: u64) -> Option<Sign> {
        let (second, both) = ((word >> 40) as u8, (word >> 32) as u8);
        let sign = Sign {
            seq: word as u32,
            second,
            is_wish: both >> 7 == 1,
            odds: both >> 4 & Sign::ODDS_MAX,
            heirs: both & Sign::HEIRS_MAX,
        };
        (sign.to_word(bucket, floor) == word).then_some(sign)
    }
}

/// A part of a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cell(pub u8);

impl Cell {
    const UNITS: u64 = 128;

    /// The units that it takes. It must not be zero.
    pub fn units(self) -> Range<u64> {
        let (number, first) = (u64::from(self.0), 1 << self.0.ilog2());
        let length = Cell::UNITS / first;
        (number - first) * length..(number - first + 1) * length
    }

    pub fn overlaps(self, other: Cell) -> bool {
        self.units().start < other.units().end && other.units().start < self.units().end
    }
}

/// Where one box has its thanks, signs, boards and lanes.
#[derive(Clone, Copy, Debug)]
pub struct PostOffice {
    start: u64,
    lease_slots: u64,
    boards: u64,
    unit_bytes: u64,
}

impl PostOffice {
    /// There are as many signs as lease slots.
    const WORDS_BYTES: u64 = Thanks::BYTES as u64 + 8;

    /// What it takes with one board, and lanes for one short order each.
    pub(crate) fn bytes_min(lease_slots: u64) -> u64 {
        lease_slots * (PostOffice::WORDS_BYTES + 1 + Cell::UNITS)
    }

    pub(crate) fn within(start: u64, bytes: u64, lease_slots: u64) -> PostOffice {
        let each = (bytes / lease_slots.max(1)).saturating_sub(PostOffice::WORDS_BYTES + 1);
        let unit_bytes = (each - each / 6).max(each.min(Cell::UNITS)) / Cell::UNITS;
        PostOffice { start, lease_slots, boards: 1 + each - unit_bytes * Cell::UNITS, unit_bytes }
    }

    pub fn thanks(&self, slot: u32) -> Option<u64> {
        (u64::from(slot) < self.lease_slots).then(|| self.start + u64::from(slot) * Thanks::BYTES as u64)
    }

    pub fn sign(&self, bucket: Bucket) -> u64 {
        self.start
            + self.lease_slots * Thanks::BYTES as u64
            + checksum_words(1, [bucket.to_word()]) % self.lease_slots * 8
    }

    /// Buckets share the boards.
    pub fn board(&self, bucket: Bucket) -> Range<u64> {
        let number = checksum_words(0, [bucket.to_word()]) % self.boards;
        let start = self.start + self.lease_slots * (PostOffice::WORDS_BYTES + number);
        start..start + self.lease_slots
    }

    pub fn cell(&self, slot: u32, cell: Cell) -> Range<u64> {
        let lanes = self.start + self.lease_slots * (PostOffice::WORDS_BYTES + self.boards);
        let address = |unit| lanes + (u64::from(slot) * Cell::UNITS + unit) * self.unit_bytes;
        address(cell.units().start)..address(cell.units().end)
    }

    /// The cells of the smallest size that has so many bytes.
    pub fn cells_for(&self, bytes: usize) -> impl Iterator<Item = Cell> + use<> {
        let units = (bytes as u64).div_ceil(self.unit_bytes.max(1)).next_power_of_two();
        let first = if self.unit_bytes == 0 { 0 } else { Cell::UNITS / units };
        (first..2 * first).map(|number| Cell(number as u8))
    }
}
