//! Tells from a snapshot's lengths that a value is too large, before the parser has put all of it into memory.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, Read};
use std::rc::Rc;

use rdb::constants::encoding_type;

/// No encoding makes a value that fits in a pool so much larger.
const HUGE_BYTES: u64 = 8 * client::VALUE_BYTES_MAX as u64;

/// The parser reads from one of these, and its filter looks ahead in another that shares the input.
pub struct Lookahead<R>(Rc<RefCell<Input<R>>>);

struct Input<R> {
    unread: VecDeque<u8>,
    rest: R,
}

impl<R: Read> Lookahead<R> {
    pub fn new(rest: R) -> Self {
        Lookahead(Rc::new(Input { unread: VecDeque::new(), rest }.into()))
    }

    pub fn share(&self) -> Self {
        Lookahead(self.0.clone())
    }

    /// A string or a hash must come next. If that is malformed, the parser will say so.
    pub fn is_at_huge_value(&self, encoding: u8) -> bool {
        let (input, at) = (&mut *self.0.borrow_mut(), &mut 0);
        let pairs = (encoding == encoding_type::HASH).then(|| input.length(at).unwrap_or(0));
        let mut strings =
            (0..pairs.map_or(1, |pairs| pairs.saturating_mul(2))).map_while(|_| input.string(at));
        let mut total = 0u64;
        strings.any(|bytes| {
            total = total.saturating_add(bytes.max(1));
            total > HUGE_BYTES
        })
    }
}

impl<R: Read> Read for Lookahead<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Input { unread, rest } = &mut *self.0.borrow_mut();
        unread.chain(rest).read(buffer)
    }
}

/// Each of these looks `at` so many bytes ahead, and moves that on.
impl<R: Read> Input<R> {
    fn number(&mut self, at: &mut u64, bytes: u64) -> Option<u64> {
        let lacking = (*at + bytes).saturating_sub(self.unread.len() as u64);
        io::copy(&mut (&mut self.rest).take(lacking), &mut self.unread).ok()?;
        *at += bytes;
        (*at - bytes..*at)
            .try_fold(0, |number, at| Some(number << 8 | u64::from(*self.unread.get(at as usize)?)))
    }

    fn length(&mut self, at: &mut u64) -> Option<u64> {
        match self.number(at, 1)? {
            short @ ..0x40 => Some(short),
            high @ 0x40..0x80 => Some((high & 0x3f) << 8 | self.number(at, 1)?),
            0x80 => self.number(at, 4),
            0x81 => self.number(at, 8),
            _ => None,
        }
    }

    /// The most bytes that a string takes, packed or unpacked. It reads none of them.
    fn string(&mut self, at: &mut u64) -> Option<u64> {
        let (stored, unpacked) = match self.number(at, 1)? {
            integer @ 0xc0..=0xc2 => (1 << (integer - 0xc0), 0),
            0xc3 => (self.length(at)?, self.length(at)?),
            _ => {
                *at -= 1;
                (self.length(at)?, 0)
            }
        };
        *at = at.saturating_add(stored);
        Some(stored.max(unpacked))
    }
}
