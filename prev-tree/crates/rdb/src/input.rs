//! The lengths and strings that all else is made of. No memory is taken for a length that is only claimed.
//!
//! ```text
//! length   00 and 6 bits | 01 and 14 bits | 0x80 and 32 bits | 0x81 and 64 bits, all big-endian
//! string   length, bytes | 0xc0, 0xc1 or 0xc2, and an integer of 1, 2 or 4 bytes | 0xc3, length, full length, LZF
//! ```

use std::io::{self, Read};
use std::str::FromStr;

use crate::error::{Error, Result, ensure};

pub type Word = Vec<u8>;

/// Three bytes of LZF stand for at most 264.
const LZF_RATIO_MAX: u64 = 88;
/// What a word takes in memory, beyond its bytes.
const WORD_BYTES: u64 = 48;

/// The memory that is left for a value. A few bytes can stand for a great many.
#[derive(Clone, Copy)]
pub struct Room(pub u64);

impl Room {
    fn take_word(&mut self, bytes: u64) -> Result<()> {
        self.0 = self.0.checked_sub(bytes.saturating_add(WORD_BYTES)).ok_or(Error::TooLarge)?;
        Ok(())
    }

    pub(crate) fn copy(&mut self, word: &[u8]) -> Result<Word> {
        self.take_word(word.len() as u64).map(|()| word.to_vec())
    }
}

pub struct Input<R> {
    pub source: R,
    /// `None` once the value at hand has outgrown it. The rest of that is read past, and its words come out empty.
    pub room: Option<Room>,
}

impl<R: Read> Input<R> {
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let mut bytes = [0; N];
        self.source.read_exact(&mut bytes)?;
        Ok(bytes)
    }

    pub fn byte(&mut self) -> Result<u8> {
        self.array().map(u8::from_le_bytes)
    }

    pub fn time_ms(&mut self) -> Result<i64> {
        self.array().map(i64::from_le_bytes)
    }

    /// Makes something that takes room. If there is none, it is the default.
    pub fn in_room<T: Default>(&mut self, make: impl FnOnce(&mut Room) -> Result<T>) -> Result<T> {
        match self.room.as_mut().map_or(Err(Error::TooLarge), make) {
            Err(Error::TooLarge) => {
                self.room = None;
                Ok(T::default())
            }
            made => made,
        }
    }

    /// Reads what must be known even of a value that is read past, and so is bounded only by its input.
    pub fn whole<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let room = self.room.replace(Room(u64::MAX));
        let outcome = read(self).and_then(|it| self.room.map(|_| it).ok_or(Error::CUT_SHORT));
        self.room = room;
        outcome
    }

    pub fn bytes(&mut self, length: u64) -> Result<Word> {
        self.in_room(|room| room.take_word(length))?;
        let (mut source, mut bytes) = (self.source.by_ref().take(length), Vec::new());
        if self.room.is_some() {
            bytes.reserve_exact(length.min(64 << 10) as usize);
            source.read_to_end(&mut bytes)?;
        } else {
            io::copy(&mut source, &mut io::sink())?;
        }
        ensure(source.limit() == 0, "it ends within a string").map(|()| bytes)
    }

    pub fn length(&mut self) -> Result<u64> {
        let first = self.byte()?;
        self.length_from(first)
    }

    pub fn skip_lengths(&mut self, count: usize) -> Result<()> {
        (0..count).try_for_each(|_| self.length().map(drop))
    }

    fn length_from(&mut self, first: u8) -> Result<u64> {
        match first {
            ..0x40 => Ok(first.into()),
            0x40..0x80 => Ok(u16::from_be_bytes([first & 0x3f, self.byte()?]).into()),
            0x80 => Ok(u32::from_be_bytes(self.array()?).into()),
            0x81 => self.array().map(u64::from_be_bytes),
            _ => Err(Error::Damaged("a length is malformed")),
        }
    }

    pub fn string(&mut self) -> Result<Word> {
        let integer = match self.byte()? {
            0xc0 => i8::from_le_bytes(self.array()?).into(),
            0xc1 => i16::from_le_bytes(self.array()?).into(),
            0xc2 => i32::from_le_bytes(self.array()?),
            0xc3 => return self.compressed(),
            first => return self.length_from(first).and_then(|length| self.bytes(length)),
        };
        self.in_room(|room| room.copy(integer.to_string().as_bytes()))
    }

    fn compressed(&mut self) -> Result<Word> {
        let (length, claimed) = (self.length()?, self.length()?);
        let can_hold = claimed <= length.saturating_mul(LZF_RATIO_MAX);
        ensure(can_hold, "a compressed string claims more bytes than it can hold")?;
        self.in_room(|room| room.take_word(claimed))?;
        let compressed = self.bytes(length)?;
        if self.room.is_none() {
            return Ok(Word::new());
        }
        let string = lzf::decompress(&compressed, claimed as usize).ok();
        string
            .filter(|it| it.len() as u64 == claimed)
            .ok_or(Error::Damaged("a compressed string is malformed"))
    }

    /// A count, and so many items.
    pub fn each<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = Vec::new();
        for _ in 0..self.length()? {
            items.extend(Some(item(self)?).filter(|_| self.room.is_some()));
        }
        Ok(items)
    }
}

pub fn number<T: FromStr>(word: &[u8]) -> Result<T> {
    str::from_utf8(word)
        .ok()
        .and_then(|text| text.parse().ok())
        .ok_or(Error::Damaged("a number is malformed"))
}

pub fn put_length(out: &mut Vec<u8>, length: u64) {
    let (first, width) = match length {
        ..0x40 => (length as u8, 0),
        0x40..0x4000 => (0x40 | (length >> 8) as u8, 1),
        0x4000..=0xffff_ffff => (0x80, 4),
        _ => (0x81, 8),
    };
    out.push(first);
    out.extend(&length.to_be_bytes()[8 - width..]);
}

pub fn put_string(out: &mut Vec<u8>, string: &[u8]) {
    put_length(out, string.len() as u64);
    out.extend(string);
}

pub fn put_each<T>(out: &mut Vec<u8>, items: &[T], mut put: impl FnMut(&mut Vec<u8>, &T)) {
    put_length(out, items.len() as u64);
    items.iter().for_each(|item| put(out, item));
}

#[test]
fn a_compressed_string_cannot_claim_more_than_it_can_hold() {
    let long = |length: u64| [&[0x81][..], &length.to_be_bytes()].concat();
    let read = |length: &[u8], claim: &[u8], compressed: &[u8]| {
        Input { source: &[&[0xc3], length, claim, compressed].concat()[..], room: Some(Room(u64::MAX)) }
            .string()
    };
    for length in [&[2][..], &[0x40, 2], &[0x80, 0, 0, 0, 2], &long(2)] {
        assert_eq!(read(length, &long(1), b"\x00v").unwrap(), b"v");
        for claim in [&[0x80, 0xff, 0xff, 0xff, 0xff][..], &long(1 << 60)] {
            assert!(read(length, claim, b"\x00v").unwrap_err().to_string().contains("claims more"));
        }
    }
    let (densest, bytes) = ([&b"\x00v"[..], &b"\xe0\xff\x00".repeat(100_000)].concat(), 1 + 264 * 100_000);
    assert_eq!(read(&long(densest.len() as u64), &long(bytes), &densest).unwrap().len() as u64, bytes);
}
