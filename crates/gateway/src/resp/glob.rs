//! Redis's patterns: `*`, `?`, `[a-c]`, `[^a-c]` and `\`.
//!
//! Matching runs on a thread that others share, and a text may be a field of a megabyte. So it never goes back. It reads
//! each byte once, and keeps a bit for each place in the pattern that the text so far can have reached.

use crate::resp::reply::Reply;

pub const PATTERN_BYTES_MAX: usize = 256;
pub const TOO_LONG: Reply = Reply::limit("a pattern may have at most 256 bytes");
/// About the memory of a [`Glob`], and the most steps that making one takes.
pub const COST_BYTES: usize = 16 << 10;

/// Bit `n` is the place after `n` elements. An element matches one byte, so a star is none.
type Places = [u64; PATTERN_BYTES_MAX / 64 + 1];

pub struct Glob {
    /// For each byte, the places whose next element names it.
    naming: Box<[Places; 256]>,
    /// Those whose next element matches the bytes that it does not name.
    negated: Places,
    starred: Places,
    last_place: usize,
    /// In Redis, two stars match any text but the empty one.
    matches_empty: bool,
}

impl Glob {
    pub fn check_length(pattern: &[u8]) -> Result<(), Reply> {
        if pattern.len() <= PATTERN_BYTES_MAX { Ok(()) } else { Err(TOO_LONG) }
    }

    pub fn new(mut pattern: &[u8]) -> Result<Glob, Reply> {
        Glob::check_length(pattern)?;
        let none = Places::default();
        let matches_empty = matches!(pattern, b"" | b"*");
        let mut glob = Glob {
            naming: Box::new([none; 256]),
            negated: none,
            starred: none,
            last_place: 0,
            matches_empty,
        };
        loop {
            let place = glob.last_place;
            pattern = match pattern {
                [] => return Ok(glob),
                [b'*', rest @ ..] => {
                    insert(&mut glob.starred, place);
                    pattern = rest;
                    continue;
                }
                [b'?', rest @ ..] => {
                    insert(&mut glob.negated, place);
                    rest
                }
                [b'[', b'^', class @ ..] => {
                    insert(&mut glob.negated, place);
                    glob.name_class(class)
                }
                [b'[', class @ ..] => glob.name_class(class),
                [b'\\', literal, rest @ ..] | [literal, rest @ ..] => {
                    insert(&mut glob.naming[usize::from(*literal)], place);
                    rest
                }
            };
            glob.last_place += 1;
        }
    }

    /// Returns what follows the class.
    fn name_class<'a>(&mut self, mut class: &'a [u8]) -> &'a [u8] {
        loop {
            let (low, high, rest) = match class {
                [b']', rest @ ..] | rest @ [] => return rest,
                [b'\\', literal, rest @ ..] => (literal, literal, rest),
                [from, b'-', to, rest @ ..] => (from.min(to), from.max(to), rest),
                [literal, rest @ ..] => (literal, literal, rest),
            };
            (*low..=*high).for_each(|byte| insert(&mut self.naming[usize::from(byte)], self.last_place));
            class = rest;
        }
    }

    pub fn matches(&self, text: &[u8]) -> bool {
        if text.is_empty() {
            return self.matches_empty;
        }
        let mut reached = Places::default();
        insert(&mut reached, 0);
        for &byte in text {
            let mut carry = 0;
            for (index, word) in reached.iter_mut().enumerate() {
                let moving = *word & (self.naming[usize::from(byte)][index] ^ self.negated[index]);
                *word = *word & self.starred[index] | moving << 1 | carry;
                carry = moving >> 63;
            }
        }
        reached[self.last_place / 64] >> (self.last_place % 64) & 1 == 1
    }
}

fn insert(places: &mut Places, place: usize) {
    places[place / 64] |= 1 << (place % 64);
}

#[test]
fn a_pattern_of_many_stars_ends() {
    let glob = Glob::new(("a*".repeat(100) + "b").as_bytes()).unwrap();
    assert!(!glob.matches(&[b'a'; 1024]));
    assert!(glob.matches(("a".repeat(1023) + "b").as_bytes()));
}

#[test]
fn the_longest_pattern_counts_every_byte() {
    let glob = Glob::new(&[b'?'; PATTERN_BYTES_MAX]).unwrap();
    assert_eq!([255, 256, 257].map(|length| glob.matches(&vec![0; length])), [false, true, false]);
}
