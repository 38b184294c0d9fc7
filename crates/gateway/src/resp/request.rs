//! Reads requests off the wire: arrays of bulk strings, or the inline form that a person types.
//!
//! The parser resumes where it stopped, so a request that arrives byte by byte costs little more than one
//! that arrives whole. It never allocates for a length that was only announced.

use bytes::Bytes;
use client::{UPDATE_KEYS_MAX, VALUE_BYTES_MAX};

use crate::resp::reply::Reply;
use crate::resp::words::{WORD_OVERHEAD_BYTES, parse_integer};

/// The most that the words of one request, or one transaction, may have.
const TEXT_BYTES_MAX: usize = 16 << 20;
/// Two for each key. If there are more, the memory that each word takes beyond its bytes counts too.
const USUAL_WORDS_MAX: usize = 2 * UPDATE_KEYS_MAX;
/// The most that they may take in memory.
pub const REQUEST_BYTES_MAX: usize = TEXT_BYTES_MAX + USUAL_WORDS_MAX * WORD_OVERHEAD_BYTES;
const INLINE_BYTES_MAX: usize = 64 << 10;
/// A marker, a signed 64-bit number, and the end of the line.
const HEADER_BYTES_MAX: usize = 23;
/// Redis's own limits. What is within them but beyond the pool's is skipped and gets an ordinary error.
const ARGUMENTS_MAX: i64 = i32::MAX as i64;
const BULK_BYTES_MAX: i64 = 512 << 20;
/// Enough for `HELLO 3 AUTH user password SETNAME name`.
const STRANGER_ARGUMENTS_MAX: i64 = 10;
const STRANGER_BULK_BYTES_MAX: i64 = 16 << 10;

const TOO_LARGE: Reply = Reply::limit("too large: a value may have 1 MiB, and a command 16 MiB");
const WATCH_TOO_LARGE: Reply = Reply::limit("too large: at most 256 keys can be watched, of 1 KiB each");
const WATCH_ABANDONED: Reply =
    Reply::unavailable("the gateway cannot spare the memory for this WATCH; try again");

/// Whether so many words with this footprint are within the limits of a request or a transaction.
pub fn fits(footprint_bytes: usize, words: usize) -> bool {
    let bytes_max = TEXT_BYTES_MAX + words * WORD_OVERHEAD_BYTES;
    footprint_bytes <= if bytes_max <= REQUEST_BYTES_MAX { bytes_max } else { TEXT_BYTES_MAX }
}

/// A WATCH has errors of its own, by which the transaction after it knows that it would run unguarded.
pub fn is_of_skipped_watch(error: &Reply) -> bool {
    [WATCH_TOO_LARGE, WATCH_ABANDONED].contains(error)
}

#[derive(Debug, PartialEq)]
pub enum Parsed {
    /// A command's name and its arguments. Never empty.
    Words(Vec<Bytes>),
    /// It has been skipped, and is to be answered with this.
    TooLarge(Reply),
}

/// After one of these, nobody can tell where the next request begins.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Malformed {
    #[error("invalid multibulk length")]
    Count,
    #[error("invalid bulk length")]
    Length,
    #[error("expected '$', got '{}'", .0.escape_ascii())]
    Marker(u8),
    #[error("expected CRLF after a bulk string")]
    Terminator,
    #[error("too big inline request")]
    LongLine,
    #[error("unbalanced quotes in request")]
    Quotes,
    #[error("unauthenticated multibulk length")]
    StrangerCount,
    #[error("unauthenticated bulk length")]
    StrangerLength,
}

impl From<Malformed> for Reply {
    fn from(malformed: Malformed) -> Reply {
        Reply::error(format!("ERR Protocol error: {malformed}"))
    }
}

#[derive(Default)]
pub struct Parser {
    words: Vec<Bytes>,
    words_left: usize,
    held_bytes: usize,
    /// What the request will come out as, if its words are being skipped.
    skipped_as: Option<Parsed>,
    skip_bytes: usize,
    /// How much of an inline request is known to hold no end of line.
    searched_bytes: usize,
}

impl Parser {
    /// The memory taken by a request that is not complete yet.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn is_between_requests(&self) -> bool {
        self.words_left == 0
    }

    /// The next request, if `input` completes one. Moves `input` past what it has used.
    pub fn next(&mut self, input: &mut &[u8], authenticated: bool) -> Result<Option<Parsed>, Malformed> {
        while self.words_left == 0 {
            match input.first() {
                None => return Ok(None),
                Some(b'*') => {
                    let Some((count, rest)) = header(input, Malformed::Count)? else { return Ok(None) };
                    if count > ARGUMENTS_MAX {
                        return Err(Malformed::Count);
                    } else if count > STRANGER_ARGUMENTS_MAX && !authenticated {
                        return Err(Malformed::StrangerCount);
                    }
                    *input = rest;
                    self.words_left = count.max(0) as usize;
                    self.words = Vec::with_capacity(self.words_left.min(8));
                }
                Some(_) => match self.inline(input)? {
                    Some(words) if words.is_empty() => {}
                    words => return Ok(words.map(Parsed::Words)),
                },
            }
        }
        while self.words_left > 0 {
            if !self.bulk(input, authenticated)? {
                return Ok(None);
            }
            self.words_left -= 1;
        }
        let Parser { words, skipped_as, .. } = std::mem::take(self);
        Ok(Some(skipped_as.unwrap_or(Parsed::Words(words))))
    }

    /// Drops a request that is not complete yet, and skips the rest of it. Returns whether there was one.
    pub fn abandon(&mut self) -> bool {
        // Nothing would tell the commands behind a login that it had been skipped.
        let is_login =
            |name: &&Bytes| name.eq_ignore_ascii_case(b"auth") || name.eq_ignore_ascii_case(b"hello");
        let Some(name) = self.words.first().filter(|name| !is_login(name)) else { return false };
        let error = if name.eq_ignore_ascii_case(b"watch") { WATCH_ABANDONED } else { Reply::NO_MEMORY };
        let (words_left, skipped_as) = (self.words_left, Some(Parsed::TooLarge(error)));
        *self = Parser { words_left, skipped_as, ..Parser::default() };
        true
    }

    /// Whether a whole bulk string has now been taken or skipped.
    fn bulk(&mut self, input: &mut &[u8], authenticated: bool) -> Result<bool, Malformed> {
        if self.skip_bytes == 0 {
            if let Some(&marker) = input.first().filter(|&&marker| marker != b'$') {
                return Err(Malformed::Marker(marker));
            }
            let Some((length, rest)) = header(input, Malformed::Length)? else { return Ok(false) };
            if !(0..=BULK_BYTES_MAX).contains(&length) {
                return Err(Malformed::Length);
            } else if length > STRANGER_BULK_BYTES_MAX && !authenticated {
                return Err(Malformed::StrangerLength);
            }
            let length = length as usize;
            let held_bytes = self.held_bytes + length + WORD_OVERHEAD_BYTES;
            if self.skipped_as.is_none()
                && length <= VALUE_BYTES_MAX
                && fits(held_bytes, self.words.len() + 1)
            {
                let Some((bulk, rest)) = rest.split_at_checked(length + 2) else { return Ok(false) };
                let word = bulk.strip_suffix(b"\r\n").ok_or(Malformed::Terminator)?;
                self.words.push(owned(word));
                *input = rest;
                self.held_bytes = held_bytes;
                return Ok(true);
            }
            *input = rest;
            let is_watch = self.words.first().is_some_and(|name| name.eq_ignore_ascii_case(b"watch"));
            let error = if is_watch { WATCH_TOO_LARGE } else { TOO_LARGE };
            *self = Parser {
                words_left: self.words_left,
                skipped_as: self.skipped_as.take().or(Some(Parsed::TooLarge(error))),
                skip_bytes: length + 2,
                ..Parser::default()
            };
        }
        let skipped_bytes = self.skip_bytes.min(input.len());
        *input = &input[skipped_bytes..];
        self.skip_bytes -= skipped_bytes;
        Ok(self.skip_bytes == 0)
    }

    fn inline(&mut self, input: &mut &[u8]) -> Result<Option<Vec<Bytes>>, Malformed> {
        let reach = input.len().min(INLINE_BYTES_MAX);
        let Some(found) = input[self.searched_bytes..reach].iter().position(|&byte| byte == b'\n') else {
            self.searched_bytes = reach;
            return if reach == INLINE_BYTES_MAX { Err(Malformed::LongLine) } else { Ok(None) };
        };
        let mut line;
        (line, *input) = input.split_at(std::mem::take(&mut self.searched_bytes) + found + 1);
        let mut words = Vec::new();
        while let rest @ [_, ..] = line.trim_ascii_start() {
            line = rest;
            words.push(inline_word(&mut line).ok_or(Malformed::Quotes)?.into());
        }
        Ok(Some(words))
    }
}

/// If `input` begins with a whole GET as clients send it: its key, and what follows. [`Parser`] would find the same.
#[inline]
pub fn plain_get(input: &[u8]) -> Option<(&[u8], &[u8])> {
    let Some(rest) = input.strip_prefix(b"*2\r\n$3\r\n") else {
        let line = input.strip_prefix(b"GET ")?;
        let is_bare = |byte: &&u8| byte.is_ascii_graphic() && !matches!(byte, b'"' | b'\'');
        let (key, rest) = line.split_at(line.iter().take(client::KEY_BYTES_MAX).take_while(is_bare).count());
        return Some((key, rest.strip_prefix(b"\r\n")?)).filter(|_| !key.is_empty());
    };
    let rest = rest.strip_prefix(b"GET\r\n").or_else(|| rest.strip_prefix(b"get\r\n"))?;
    let (length, rest) = header(rest.starts_with(b"$").then_some(rest)?, Malformed::Length).ok()??;
    let (key, rest) =
        rest.split_at_checked(usize::try_from(length).ok().filter(|&it| it <= client::KEY_BYTES_MAX)?)?;
    Some((key, rest.strip_prefix(b"\r\n")?))
}

/// A copy, because a word that is kept must not pin the connection's whole buffer. The commonest need none.
#[inline]
fn owned(word: &[u8]) -> Bytes {
    let common = [b"GET", b"SET", b"get", b"set"].into_iter().find(|common| *common == word);
    common.map_or_else(|| Bytes::copy_from_slice(word), |common| Bytes::from_static(common))
}

/// The number after the marker that `input` begins with, and what follows its line.
fn header(input: &[u8], malformed: Malformed) -> Result<Option<(i64, &[u8])>, Malformed> {
    match input.iter().take(HEADER_BYTES_MAX).position(|&byte| byte == b'\n') {
        None if input.len() < HEADER_BYTES_MAX => Ok(None),
        None => Err(malformed),
        Some(end) => {
            let number = input[1..end].strip_suffix(b"\r").and_then(parse_integer).ok_or(malformed)?;
            Ok(Some((number, &input[end + 1..])))
        }
    }
}

/// Takes one word, with redis-cli's quoting, off a line that ends in white space.
fn inline_word(line: &mut &[u8]) -> Option<Vec<u8>> {
    let digit = |byte: u8| char::from(byte).to_digit(16).map(|digit| digit as u8);
    let mut word = Vec::new();
    let mut quote = None;
    loop {
        let (byte, used) = match (quote, *line) {
            (_, []) => return None,
            (None, [space, ..]) if space.is_ascii_whitespace() => return Some(word),
            (None, [opening @ (b'"' | b'\''), rest @ ..]) => {
                quote = Some(*opening);
                *line = rest;
                continue;
            }
            (Some(opening), [closing, rest @ ..]) if opening == *closing => {
                *line = rest;
                return rest.first()?.is_ascii_whitespace().then_some(word);
            }
            (Some(b'"'), &[b'\\', b'x', high, low, ..]) if digit(high).and(digit(low)).is_some() => {
                (digit(high)? << 4 | digit(low)?, 4)
            }
            (Some(b'"'), &[b'\\', escaped, ..]) => {
                let control = b"nrtba".iter().position(|&letter| letter == escaped);
                (control.map_or(escaped, |index| b"\n\r\t\x08\x07"[index]), 2)
            }
            (Some(b'\''), [b'\\', b'\'', ..]) => (b'\'', 2),
            (_, &[byte, ..]) => (byte, 1),
        };
        word.push(byte);
        *line = &line[used..];
    }
}

/// For the tests, and for the fuzzer in `fuzz/`.
#[cfg(any(test, fuzzing))]
pub mod rig {
    use super::*;

    /// Feeds `stream` in pieces as a connection would, checking that memory follows the bytes received.
    pub(super) fn parse_as(
        stream: &[u8],
        piece_bytes: usize,
        authenticated: bool,
    ) -> (Vec<Parsed>, Option<Malformed>) {
        let mut parser = Parser::default();
        let mut buffer = Vec::new();
        let mut requests = Vec::new();
        for piece in stream.chunks(piece_bytes) {
            buffer.extend_from_slice(piece);
            let mut input = &buffer[..];
            loop {
                match parser.next(&mut input, authenticated) {
                    Ok(Some(request)) => requests.push(request),
                    Ok(None) => break,
                    Err(malformed) => return (requests, Some(malformed)),
                }
            }
            assert!(input.len() <= VALUE_BYTES_MAX + 2 * HEADER_BYTES_MAX);
            assert!(parser.held_bytes() <= REQUEST_BYTES_MAX);
            assert!(parser.words.capacity() <= 8.max(2 * parser.words.len()));
            buffer.drain(..buffer.len() - input.len());
        }
        (requests, None)
    }

    /// Checks that any bytes parse alike however they are cut, and returns the words of their requests.
    pub fn parse_garbage(stream: &[u8], piece_bytes: usize, authenticated: bool) -> Vec<Vec<Bytes>> {
        let whole = parse_as(stream, usize::MAX, authenticated);
        assert_eq!(parse_as(stream, piece_bytes, authenticated), whole);
        let mut requests = Vec::new();
        for request in whole.0 {
            let Parsed::Words(words) = request else { continue };
            assert!(!words.is_empty() && words.iter().map(Bytes::len).sum::<usize>() <= stream.len());
            requests.push(words);
        }
        requests
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    fn parse(stream: &[u8], piece_bytes: usize) -> (Vec<Parsed>, Option<Malformed>) {
        rig::parse_as(stream, piece_bytes, true)
    }

    fn encode(words: &[Vec<u8>]) -> Vec<u8> {
        let bulk = |word: &Vec<u8>| [format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat();
        format!("*{}\r\n", words.len()).bytes().chain(words.iter().flat_map(bulk)).collect()
    }

    fn words(words: &[impl AsRef<[u8]>]) -> Parsed {
        Parsed::Words(words.iter().map(|word| Bytes::copy_from_slice(word.as_ref())).collect())
    }

    /// Random bytes rarely get past a header, so most fragments are pieces of the protocol.
    fn fragment() -> impl Strategy<Value = Vec<u8>> {
        let syntax = ["*", "$", "\r\n", "\n", " ", "\"", "'", "\\", "\\x", "4f", "$1\r\na\r\n", "$0\r\n\r\n"];
        let number = select(vec![-1, 0, 1, 2, 3, 1 << 20, 1 << 21, 1 << 30, 1 << 31, i64::MAX, i64::MIN]);
        prop_oneof![
            4 => select(syntax.to_vec()).prop_map(Vec::from),
            2 => (select(vec!['*', '$']), number).prop_map(|(marker, n)| format!("{marker}{n}\r\n").into()),
            1 => vec(any::<u8>(), 0..4),
            1 => vec(vec(any::<u8>(), 0..4), 0..3).prop_map(|words| encode(&words)),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 20_000, ..ProptestConfig::default() })]

        #[test]
        fn garbage_parses_alike_however_it_is_cut(fragments in vec(fragment(), 1..24), cut in 1..9usize) {
            rig::parse_garbage(&fragments.concat(), cut, true);
        }

        #[test]
        fn requests_come_out_as_sent(sent in vec(vec(vec(any::<u8>(), 0..12), 1..5), 1..4), cut in 1..40usize) {
            let stream: Vec<u8> = sent.iter().flat_map(|request| encode(request)).collect();
            prop_assert_eq!(parse(&stream, cut), (sent.iter().map(|sent| words(sent)).collect(), None));
        }
    }

    #[test]
    fn skips_an_oversized_request_and_finds_the_next() {
        let one_large = vec![b"SET".into(), vec![b'*'; VALUE_BYTES_MAX + 1], b"x".into()];
        for oversized in [one_large, vec![vec![b'$'; VALUE_BYTES_MAX]; 17], vec![Vec::new(); 1 << 20]] {
            let stream = [encode(&oversized), b"PING\r\n".into()].concat();
            assert_eq!(parse(&stream, 50_000), (vec![Parsed::TooLarge(TOO_LARGE), words(&["PING"])], None));
        }
    }

    #[test]
    fn inline_requests_are_quoted_as_in_redis_cli() {
        let line = b"\r\n set \"a\\x41\\n\\\"\" 'it\\'s' \"\"\r\n";
        assert_eq!(parse(line, 3), (vec![words(&["set", "aA\n\"", "it's", ""])], None));
        assert_eq!(parse(b"get \"a\"b\n", 3).1, Some(Malformed::Quotes));
        assert_eq!(parse(&[b'a'; INLINE_BYTES_MAX], 7).1, Some(Malformed::LongLine));
    }

    #[test]
    fn strangers_may_send_only_small_requests() {
        let refusal = |mut input: &[u8]| Parser::default().next(&mut input, false).unwrap_err();
        assert_eq!(refusal(b"*11\r\n"), Malformed::StrangerCount);
        assert_eq!(refusal(b"*2\r\n$20000\r\n"), Malformed::StrangerLength);
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_plain_get_is_what_the_parser_finds(
        key in "[a-b\"' \r\n]{0,4}",
        is_inline: bool,
        damage in proptest::option::of((0..30usize, "[-+0-9$*\r\n ]?")),
    ) {
        let (length, is_damaged) = (key.len(), damage.is_some());
        let array = format!("*2\r\n$3\r\nGET\r\n${length}\r\n{key}\r\nX");
        let mut text = if is_inline { format!("GET {key}\r\nX") } else { array };
        if let Some((place, other)) = damage {
            text.replace_range(place % text.len()..=place % text.len(), &other);
        }
        let (found, mut rest) = (plain_get(text.as_bytes()), text.as_bytes());
        proptest::prop_assert!(found.is_some() || is_inline || is_damaged);
        if let Some((key, after)) = found {
            let Ok(Some(Parsed::Words(words))) = Parser::default().next(&mut rest, true) else { panic!("{text:?}") };
            proptest::prop_assert!(words == [&b"GET"[..], key] && rest == after);
        }
    }
}
