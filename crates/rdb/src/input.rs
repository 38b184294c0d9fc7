//! The lengths and strings that all else is made of. No memory is taken for a length that is only claimed.
//!
//! ```text
//! length   00 and 6 bits | 01 and 14 bits | 0x80 and 32 bits | 0x81 and 64 bits, all big-endian
//! string   length, bytes | 0xc0, 0xc1 or 0xc2, and an integer of 1, 2 or 4 bytes | 0xc3, length, full length, LZF
//! ```

use std::io::Read;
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
    pub room: Room,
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

    pub fn bytes(&mut self, length: u64) -> Result<Word> {
        let mut bytes = Vec::with_capacity(length.min(64 << 10) as usize);
        self.source.by_ref().take(length).read_to_end(&mut bytes)?;
        ensure(bytes.len() as u64 == length, "it ends within a string")?;
        self.room.take_word(length).map(|()| bytes)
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
        self.room.copy(integer.to_string().as_bytes())
    }

    fn compressed(&mut self) -> Result<Word> {
        let (length, claimed) = (self.length()?, self.length()?);
        let compressed = self.bytes(length)?;
        ensure(claimed <= length * LZF_RATIO_MAX, "a compressed string claims more bytes than it can hold")?;
        self.room.take_word(claimed)?;
        let string = lzf::decompress(&compressed, claimed as usize).ok();
        string
            .filter(|it| it.len() as u64 == claimed)
            .ok_or(Error::Damaged("a compressed string is malformed"))
    }

    /// A count, and so many items.
    pub fn each<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        (0..self.length()?).map(|_| item(self)).collect()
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
        Input { source: &[&[0xc3], length, claim, compressed].concat()[..], room: Room(u64::MAX) }.string()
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
