//! The four ways in which Redis packs many words into one string. Integers come out as decimal text.
//!
//! ```text
//! listpack   bytes 4 | count 2 | (word | its length, 7 bits to a byte)* | 0xff
//! ziplist    bytes 4 | offset of the last 4 | count 2 | (length of the one before | word)* | 0xff
//! intset     width 4 | count 4 | integer*
//! zipmap     count 1 | (length | field | length | padding 1 | value | padding)* | 0xff
//! ```

use crate::error::{Error, Result, ensure};
use crate::input::{Room, Word};

const END: u8 = 0xff;
const MALFORMED: &str = "a packed collection is malformed";

pub type Unpack = fn(&[u8], &mut Room) -> Result<Vec<Word>>;

struct Cursor<'a>(&'a [u8]);

enum Item<'a> {
    Text(&'a [u8]),
    Integer(i64),
}

impl Item<'_> {
    fn word(self, room: &mut Room) -> Result<Word> {
        match self {
            Item::Text(text) => room.copy(text),
            Item::Integer(integer) => room.copy(integer.to_string().as_bytes()),
        }
    }
}

impl<'a> Cursor<'a> {
    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or(Error::Damaged(MALFORMED))
    }

    /// Little-endian.
    fn unsigned(&mut self, width: usize) -> Result<usize> {
        Ok(self.take(width)?.iter().rfold(0, |number, &byte| number << 8 | usize::from(byte)))
    }

    fn integer(&mut self, width: usize) -> Result<Item<'a>> {
        let spare_bits = 64 - 8 * width;
        Ok(Item::Integer((self.unsigned(width)? as i64) << spare_bits >> spare_bits))
    }

    fn text(&mut self, length: impl FnOnce(&mut Self) -> Result<usize>) -> Result<Item<'a>> {
        let length = length(self)?;
        self.take(length).map(Item::Text)
    }

    /// A count of two bytes, and the items up to the end. The count stops at its highest value.
    fn counted(mut self, room: &mut Room, item: fn(&mut Self) -> Result<Item<'a>>) -> Result<Vec<Word>> {
        let (count, mut words) = (self.unsigned(2)?, Vec::new());
        while self.0 != [END] {
            words.push(item(&mut self)?.word(room)?);
        }
        ensure(count == words.len() || count == usize::from(u16::MAX), MALFORMED).map(|()| words)
    }

    fn listpack_item(&mut self) -> Result<Item<'a>> {
        let (before, first) = (self.0.len(), self.unsigned(1)?);
        let item = match first {
            ..0x80 => Item::Integer(first as i64),
            0x80..0xc0 => self.text(|_| Ok(first & 0x3f))?,
            0xc0..0xe0 => Item::Integer(((first << 8 | self.unsigned(1)?) as i64) << 51 >> 51),
            0xe0..0xf0 => self.text(|it| Ok((first & 0x0f) << 8 | it.unsigned(1)?))?,
            0xf0 => self.text(|it| it.unsigned(4))?,
            0xf1..=0xf4 => self.integer([2, 3, 4, 8][first - 0xf1])?,
            _ => return Err(Error::Damaged(MALFORMED)),
        };
        // Servers differ in whether the highest length of each width gets a leading zero.
        let width = (before - self.0.len()).ilog2() as usize / 7 + 1 + usize::from(self.0.starts_with(&[0]));
        self.take(width).map(|_| item)
    }

    /// One byte, or 254 and four more.
    fn short_length(&mut self) -> Result<usize> {
        self.unsigned(1).and_then(|first| if first == 254 { self.unsigned(4) } else { Ok(first) })
    }

    fn ziplist_item(&mut self) -> Result<Item<'a>> {
        self.short_length()?;
        match self.unsigned(1)? {
            first @ ..0x40 => self.text(|_| Ok(first)),
            first @ 0x40..0x80 => self.text(|it| Ok((first & 0x3f) << 8 | it.unsigned(1)?)),
            0x80 => self.text(|it| Ok((it.unsigned(4)? as u32).swap_bytes() as usize)),
            0xc0 => self.integer(2),
            0xd0 => self.integer(4),
            0xe0 => self.integer(8),
            0xf0 => self.integer(3),
            0xfe => self.integer(1),
            first @ 0xf1..0xfe => Ok(Item::Integer(first as i64 - 0xf1)),
            _ => Err(Error::Damaged(MALFORMED)),
        }
    }
}

pub fn listpack(bytes: &[u8], room: &mut Room) -> Result<Vec<Word>> {
    let mut cursor = Cursor(bytes);
    ensure(cursor.unsigned(4)? == bytes.len(), MALFORMED)?;
    cursor.counted(room, Cursor::listpack_item)
}

pub fn ziplist(bytes: &[u8], room: &mut Room) -> Result<Vec<Word>> {
    let mut cursor = Cursor(bytes);
    ensure(cursor.unsigned(4)? == bytes.len() && cursor.unsigned(4)? < bytes.len(), MALFORMED)?;
    cursor.counted(room, Cursor::ziplist_item)
}

pub fn intset(bytes: &[u8], room: &mut Room) -> Result<Vec<Word>> {
    let mut cursor = Cursor(bytes);
    let (width, count) = (cursor.unsigned(4)?, cursor.unsigned(4)?);
    ensure(matches!(width, 2 | 4 | 8) && width * count == cursor.0.len(), MALFORMED)?;
    (0..count).map(|_| cursor.integer(width)?.word(room)).collect()
}

pub fn zipmap(bytes: &[u8], room: &mut Room) -> Result<Vec<Word>> {
    let (mut cursor, mut words) = (Cursor(bytes), Vec::new());
    cursor.take(1)?;
    while cursor.0 != [END] {
        words.push(cursor.text(Cursor::short_length)?.word(room)?);
        let (length, padding) = (cursor.short_length()?, cursor.unsigned(1)?);
        words.push(room.copy(&cursor.take(length + padding)?[..length])?);
    }
    Ok(words)
}

/// A listpack that is being written.
#[derive(Default)]
pub struct Listpack {
    items: Vec<u8>,
    count: u16,
}

impl Listpack {
    pub fn integer(&mut self, integer: i64) {
        match integer {
            0..0x80 => self.push(&[integer as u8], &[]),
            -0x8000..0x8000 => self.push(&[0xf1], &integer.to_le_bytes()[..2]),
            _ => self.push(&[0xf4], &integer.to_le_bytes()),
        }
    }

    pub fn text(&mut self, text: &[u8]) {
        match (text.len() as u32).to_le_bytes() {
            [length @ ..0x40, 0, 0, 0] => self.push(&[0x80 | length], text),
            [a, b, c, d] => self.push(&[0xf0, a, b, c, d], text),
        }
    }

    fn push(&mut self, head: &[u8], body: &[u8]) {
        let length = head.len() + body.len();
        // As in Redis, the highest length of each width but the first gets a leading zero.
        let width = if length < 0x80 { 1 } else { (length + 1).ilog2() as usize / 7 + 1 };
        let digit = |place: usize| (length >> (7 * place)) as u8 & 0x7f | u8::from(place + 1 < width) << 7;
        self.items.extend(head.iter().chain(body).copied().chain((0..width).rev().map(digit)));
        self.count = self.count.saturating_add(1);
    }

    pub fn finish(self) -> Vec<u8> {
        let bytes = self.items.len() as u32 + 7;
        [&bytes.to_le_bytes()[..], &self.count.to_le_bytes(), &self.items, &[END]].concat()
    }
}

#[test]
fn a_ziplist_may_have_more_entries_than_it_can_count() {
    let items = b"\x02\xf2".repeat(66_000);
    let bytes = [&(items.len() as u32 + 11).to_le_bytes()[..], &[0; 4], &[0xff; 2], &items, &[END]].concat();
    assert_eq!(ziplist(&bytes, &mut Room(u64::MAX)).unwrap(), vec![b"1"; 66_000]);
}
