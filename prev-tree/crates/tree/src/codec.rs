//! Numbers and strings as bytes. A number is a varint: seven bits a byte, lowest first. A string is its length and
//! its bytes. A reader only lends out parts of its input, so a damaged length allocates nothing.

use crate::error::{Error, Result, ensure};

/// No count in a tree is higher, so sums of damaged counts cannot overflow.
pub(crate) const MAX_COUNT: i64 = 1 << 44;

pub(crate) fn put_number(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

pub(crate) fn put_string(out: &mut Vec<u8>, string: &[u8]) {
    put_number(out, string.len() as u64);
    out.extend_from_slice(string);
}

/// The bytes that are still to be read.
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn take(&mut self, len: u64) -> Result<&'a [u8]> {
        let len = usize::try_from(len).unwrap_or(usize::MAX);
        let Some((taken, rest)) = self.0.split_at_checked(len) else {
            return Err(Error::Corrupt("bytes end early"));
        };
        self.0 = rest;
        Ok(taken)
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.take(N as u64)?.try_into().expect("N bytes were taken"))
    }

    #[inline]
    pub fn byte(&mut self) -> Result<u8> {
        Ok(self.take(1)?[0])
    }

    #[inline(always)]
    pub fn number(&mut self) -> Result<u64> {
        let number;
        (number, self.0) = match *self.0 {
            [low @ ..0x80, ref rest @ ..] => (low.into(), rest),
            [low, high @ ..0x80, ref rest @ ..] => (u64::from(high) << 7 | u64::from(low & 0x7f), rest),
            _ => return self.long_number(),
        };
        Ok(number)
    }

    #[cold]
    fn long_number(&mut self) -> Result<u64> {
        let mut number = 0;
        for group in 0..10 {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7f) << (7 * group);
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(Error::Corrupt("a number has no end"))
    }

    pub fn count(&mut self) -> Result<i64> {
        let count = self.number()?;
        ensure(count <= MAX_COUNT as u64, "a count is too high")?;
        Ok(count as i64)
    }

    #[inline(always)]
    pub fn string(&mut self) -> Result<&'a [u8]> {
        let len = self.number()?;
        self.take(len)
    }

    pub fn end(self) -> Result<()> {
        ensure(self.0.is_empty(), "bytes follow the end")
    }
}
