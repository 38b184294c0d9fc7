//! Tells whether one of Lua's searches will be short, by rehearsing it with a count of steps.
//!
//! Lua's matcher backtracks and cannot be interrupted. What it costs depends on the subject, so no formula on the
//! pattern can tell an ordinary search from a hostile one. The rehearsal tries the same alternatives in the same
//! order, and stops at the limit. Its result is thrown away: a script sees only what Lua finds.

use std::ops::Range;

/// Lua's matcher takes a frame of the stack for each capture and repetition that it is within.
const DEPTH_MAX: usize = 200;
/// `string.find` takes a pattern without any of these for plain text.
const SPECIALS: &[u8] = b"^$*+?.([%-";

#[derive(Clone, Copy)]
pub enum Search {
    /// `string.find`, from this offset.
    Find {
        from: usize,
        is_plain: bool,
    },
    Match {
        from: usize,
    },
    Gmatch,
    /// The replacement is read at each match, even if it comes to nothing.
    Gsub {
        replacement_steps: usize,
    },
}

/// Whether Lua will have an answer, or an error, within `steps_max`. A step compares about one byte.
pub fn is_short(search: Search, subject: &[u8], pattern: &[u8], steps_max: usize) -> bool {
    rehearse(search, subject, pattern, steps_max) != Err(Halt::TooLong)
}

#[derive(Debug, PartialEq)]
enum Halt {
    TooLong,
    /// Lua raises an error at this point.
    Malformed,
}

/// Returns the last match that the search comes to.
fn rehearse(
    search: Search,
    subject: &[u8],
    pattern: &[u8],
    steps: usize,
) -> Result<Option<Range<usize>>, Halt> {
    let mut rehearsal = Rehearsal { subject, steps_left: steps, captures: Vec::new() };
    rehearsal.spend(pattern.len())?;
    // In Lua 5.1 a pattern ends at a zero byte. Plain text does not.
    let items = pattern.split(|&byte| byte == 0).next().unwrap_or_default();
    let (mut start, steps_per_match) = match search {
        Search::Find { from, is_plain } if is_plain || !items.iter().any(|byte| SPECIALS.contains(byte)) => {
            return rehearsal.find_text(from, pattern);
        }
        Search::Find { from, .. } | Search::Match { from } => (from, None),
        Search::Gmatch => (0, Some(0)),
        Search::Gsub { replacement_steps } => (0, Some(replacement_steps)),
    };
    let anchored = items.strip_prefix(b"^").filter(|_| !matches!(search, Search::Gmatch));
    let mut last = None;
    while start <= subject.len() {
        rehearsal.captures.clear();
        let end = rehearsal.match_at(start, anchored.unwrap_or(items), 0)?;
        if let Some(end) = end {
            last = Some(start..end);
            let Some(steps) = steps_per_match else { break };
            rehearsal.spend(steps)?;
        }
        if anchored.is_some() {
            break;
        }
        start = end.unwrap_or(0).max(start + 1);
    }
    Ok(last)
}

#[derive(Clone, Copy)]
enum Capture {
    Open {
        start: usize,
    },
    Closed {
        start: usize,
        end: usize,
    },
    /// `()`, which a back reference never matches.
    Position,
}

struct Rehearsal<'a> {
    subject: &'a [u8],
    steps_left: usize,
    captures: Vec<Capture>,
}

/// Where a match ends, if there is one.
type End = Result<Option<usize>, Halt>;

impl Rehearsal<'_> {
    fn spend(&mut self, steps: usize) -> Result<(), Halt> {
        self.steps_left = self.steps_left.checked_sub(steps).ok_or(Halt::TooLong)?;
        Ok(())
    }

    fn find_text(&mut self, from: usize, text: &[u8]) -> Result<Option<Range<usize>>, Halt> {
        for start in from..=self.subject.len() {
            if let Some(end) = self.text_at(start, text)? {
                return Ok(Some(start..end));
            }
        }
        Ok(None)
    }

    fn text_at(&mut self, at: usize, text: &[u8]) -> End {
        let same = self.subject[at..].iter().zip(text).take_while(|(one, other)| one == other).count();
        self.spend(same + 1)?;
        Ok((same == text.len()).then_some(at + same))
    }

    /// If there is no match, the captures are left as they were.
    fn match_at(&mut self, mut at: usize, mut items: &[u8], depth: usize) -> End {
        if depth > DEPTH_MAX {
            return Err(Halt::TooLong);
        }
        loop {
            self.spend(1)?;
            let (end, rest) = match items {
                [] => return Ok(Some(at)),
                [b'$'] => return Ok((at == self.subject.len()).then_some(at)),
                [b'(', b')', rest @ ..] => return self.open(Capture::Position, at, rest, depth),
                [b'(', rest @ ..] => return self.open(Capture::Open { start: at }, at, rest, depth),
                [b')', rest @ ..] => return self.close(at, rest, depth),
                [b'%', b'b', opener, closer, rest @ ..] => (self.balanced(at, *opener, *closer)?, rest),
                [b'%', b'f', rest @ ..] if rest.starts_with(b"[") => {
                    let (set, rest) = split_class(rest)?;
                    (self.frontier(at, set)?, rest)
                }
                [b'%', b'b' | b'f', ..] => return Err(Halt::Malformed),
                [b'%', digit @ b'0'..=b'9', rest @ ..] => (self.back_reference(at, digit - b'0')?, rest),
                _ => match split_class(items)? {
                    (class, [sign @ (b'?' | b'*' | b'+' | b'-'), rest @ ..]) => {
                        return self.repeat(at, class, *sign, rest, depth);
                    }
                    (class, rest) => (self.has(at, class)?.then_some(at + 1), rest),
                },
            };
            let Some(end) = end else { return Ok(None) };
            (at, items) = (end, rest);
        }
    }

    fn has(&mut self, at: usize, class: &[u8]) -> Result<bool, Halt> {
        self.spend(class.len())?;
        Ok(self.subject.get(at).is_some_and(|&byte| is_in_class(byte, class)))
    }

    /// `-` tries the shortest run first, and the other signs the longest.
    fn repeat(&mut self, at: usize, class: &[u8], sign: u8, rest: &[u8], depth: usize) -> End {
        let mut run_end = at;
        if sign == b'-' {
            loop {
                let end = self.match_at(run_end, rest, depth + 1)?;
                if end.is_some() || !self.has(run_end, class)? {
                    return Ok(end);
                }
                run_end += 1;
            }
        }
        while (sign != b'?' || run_end == at) && self.has(run_end, class)? {
            run_end += 1;
        }
        for next in (at + usize::from(sign == b'+')..=run_end).rev() {
            if let Some(end) = self.match_at(next, rest, depth + 1)? {
                return Ok(Some(end));
            }
        }
        Ok(None)
    }

    fn open(&mut self, capture: Capture, at: usize, rest: &[u8], depth: usize) -> End {
        self.captures.push(capture);
        let end = self.match_at(at, rest, depth + 1)?;
        if end.is_none() {
            self.captures.pop();
        }
        Ok(end)
    }

    fn close(&mut self, at: usize, rest: &[u8], depth: usize) -> End {
        for index in (0..self.captures.len()).rev() {
            self.spend(1)?;
            if let open @ Capture::Open { start } = self.captures[index] {
                self.captures[index] = Capture::Closed { start, end: at };
                let end = self.match_at(at, rest, depth + 1)?;
                self.captures[index] = open;
                return Ok(end);
            }
        }
        Err(Halt::Malformed)
    }

    fn back_reference(&mut self, at: usize, number: u8) -> End {
        match number.checked_sub(1).and_then(|index| self.captures.get(usize::from(index))) {
            Some(&Capture::Closed { start, end }) => self.text_at(at, &self.subject[start..end]),
            Some(Capture::Position) => Ok(None),
            Some(Capture::Open { .. }) | None => Err(Halt::Malformed),
        }
    }

    fn balanced(&mut self, at: usize, opener: u8, closer: u8) -> End {
        if self.subject.get(at) != Some(&opener) {
            return Ok(None);
        }
        let mut unclosed = 1;
        for (position, &byte) in self.subject.iter().enumerate().skip(at + 1) {
            self.spend(1)?;
            unclosed += if byte == closer { -1 } else { i32::from(byte == opener) };
            if unclosed == 0 {
                return Ok(Some(position + 1));
            }
        }
        Ok(None)
    }

    /// Beyond both ends of the subject, Lua sees a zero byte.
    fn frontier(&mut self, at: usize, set: &[u8]) -> End {
        self.spend(2 * set.len())?;
        let is_in = |at: usize| is_in_class(self.subject.get(at).copied().unwrap_or(0), set);
        Ok((!is_in(at.wrapping_sub(1)) && is_in(at)).then_some(at))
    }
}

/// Splits off what matches one byte: a byte, `.`, `%a` or `[set]`.
fn split_class(items: &[u8]) -> Result<(&[u8], &[u8]), Halt> {
    let width_at =
        |at: usize| items.get(at).map(|&byte| 1 + usize::from(byte == b'%')).ok_or(Halt::Malformed);
    let mut length = width_at(0)?;
    if items[0] == b'[' {
        length += usize::from(items.get(1) == Some(&b'^'));
        // The first member may be a `]`.
        length += width_at(length)?;
        while items.get(length) != Some(&b']') {
            length += width_at(length)?;
        }
        length += 1;
    }
    items.split_at_checked(length).ok_or(Halt::Malformed)
}

fn is_in_class(byte: u8, class: &[u8]) -> bool {
    match class {
        [b'.'] => true,
        [b'%', name] => is_in_named_class(byte, *name),
        [b'[', b'^', members @ ..] => !is_among(byte, members),
        [b'[', members @ ..] => is_among(byte, members),
        _ => class == [byte],
    }
}

/// The last of `members` is the set's closing bracket.
fn is_among(byte: u8, mut members: &[u8]) -> bool {
    loop {
        let (is_member, width) = match *members {
            [b'%', name, ..] => (is_in_named_class(byte, name), 2),
            [first, b'-', last, _, ..] => ((first..=last).contains(&byte), 3),
            [member, _, ..] => (member == byte, 1),
            _ => return false,
        };
        if is_member {
            return true;
        }
        members = &members[width..];
    }
}

fn is_in_named_class(byte: u8, name: u8) -> bool {
    let is_in = match name.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => matches!(byte, b'\t'..=b'\r' | b' '),
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return byte == name,
    };
    is_in == name.is_ascii_lowercase()
}

#[cfg(test)]
mod tests {
    use mlua::{Function, Lua};
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    const PIECES: &str = "a a b 1 \0 . . * + - ? ^ $ ( ) ( ) () (.) (a*) [ ] [^ [a-b] [^a] []] % %a %D %s %z %p %1 %2 %b %bab %f %f[a]";

    thread_local! {
        static LUA: Lua = Lua::new();
    }

    /// What `string.find` answers, if it raises no error.
    fn found_by_lua(subject: &[u8], pattern: &[u8], from: usize) -> Option<Option<Range<usize>>> {
        LUA.with(|lua| {
            let find: Function = lua.load("string.find").eval().unwrap();
            let arguments =
                (lua.create_string(subject).unwrap(), lua.create_string(pattern).unwrap(), from + 1);
            let (first, last): (Option<usize>, Option<usize>) = find.call(arguments).ok()?;
            Some(first.zip(last).map(|(first, last)| first - 1..last))
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 100_000, ..ProptestConfig::default() })]

        /// If it ended sooner than Lua, a long search could pass for a short one.
        #[test]
        fn a_rehearsal_ends_where_lua_does(
            subject in vec(select(&b"aaab1 ]-^\0"[..]), 0..10),
            pieces in vec(select(Vec::from_iter(PIECES.split(' '))), 0..7),
            from in 0..3usize,
        ) {
            let (pattern, from) = (pieces.concat().into_bytes(), from.min(subject.len()));
            let rehearsed = rehearse(Search::Find { from, is_plain: false }, &subject, &pattern, usize::MAX);
            match found_by_lua(&subject, &pattern, from) {
                Some(found) => prop_assert_eq!(rehearsed, Ok(found)),
                // Lua notices a capture that was never closed only after the match.
                None => prop_assert!(matches!(rehearsed, Err(Halt::Malformed) | Ok(Some(_)))),
            }
        }
    }

    #[test]
    fn every_byte_is_in_the_same_classes_as_for_lua() {
        for name in (1..=u8::MAX).filter(|name| !b"bf0123456789".contains(name)) {
            for byte in 0..=u8::MAX {
                let found = found_by_lua(&[byte], &[b'%', name], 0).unwrap();
                assert_eq!(is_in_named_class(byte, name), found.is_some(), "{byte} in %{name}");
            }
        }
    }
}
