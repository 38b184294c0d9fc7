//! Reads what a source sends: replies, a snapshot, and commands. No memory is taken for a length that is only claimed.

use std::io::{self, BufRead, ErrorKind, Read, Write};

use bytes::Bytes;

const LINE_BYTES_MAX: u64 = 64 << 10;
/// A snapshot whose length is not known lies between two copies of so many random bytes.
const MARK_BYTES: usize = 40;

#[derive(Debug, PartialEq)]
pub enum Reply {
    /// A status or an integer.
    Line(String),
    Error(String),
    Bulk(Bytes),
    Nil,
    /// So many replies follow.
    Array(u64),
}

pub struct Wire<R> {
    pub input: R,
    /// Of all replies and commands so far.
    pub read_bytes: u64,
    line: Vec<u8>,
}

pub fn nonsense() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "it does not speak as Redis does")
}

impl<R: BufRead> Wire<R> {
    pub fn new(input: R) -> Wire<R> {
        Wire { input, read_bytes: 0, line: Vec::new() }
    }

    /// Its first byte, and the rest. A source that is making a snapshot sends empty lines, to show that it lives.
    fn line(&mut self) -> io::Result<(u8, &[u8])> {
        self.line.clear();
        while matches!(&self.line[..], b"" | b"\n") {
            self.line.clear();
            let length = self.input.by_ref().take(LINE_BYTES_MAX).read_until(b'\n', &mut self.line)? as u64;
            self.read_bytes += length;
            if !self.line.ends_with(b"\n") {
                return Err(if length < LINE_BYTES_MAX {
                    ErrorKind::UnexpectedEof.into()
                } else {
                    nonsense()
                });
            }
        }
        let [first, rest @ .., b'\r', b'\n'] = &self.line[..] else { return Err(nonsense()) };
        Ok((*first, rest))
    }

    pub fn reply(&mut self) -> io::Result<Reply> {
        Ok(match self.line()? {
            (b'+' | b':', text) => Reply::Line(String::from_utf8_lossy(text).into()),
            (b'-', text) => Reply::Error(String::from_utf8_lossy(text).into()),
            (b'$' | b'*', b"-1") => Reply::Nil,
            (b'*', count) => Reply::Array(number(count)?),
            (b'$', length) => Reply::Bulk(number(length).and_then(|length| self.bulk(length))?),
            _ => return Err(nonsense()),
        })
    }

    fn bulk(&mut self, length: u64) -> io::Result<Bytes> {
        let (mut bulk, mut end) = (Vec::with_capacity(length.min(64 << 10) as usize), [0; 2]);
        self.input.by_ref().take(length).read_to_end(&mut bulk)?;
        self.input.read_exact(&mut end)?;
        self.read_bytes += length + 2;
        if &end == b"\r\n" { Ok(bulk.into()) } else { Err(nonsense()) }
    }

    /// It has at least one word.
    pub fn command(&mut self) -> io::Result<Vec<Bytes>> {
        let Reply::Array(count @ 1..) = self.reply()? else { return Err(nonsense()) };
        (0..count)
            .map(|_| if let Reply::Bulk(word) = self.reply()? { Ok(word) } else { Err(nonsense()) })
            .collect()
    }

    pub fn copy_snapshot(&mut self, output: &mut impl Write) -> io::Result<()> {
        let (b'$', header) = self.line()? else { return Err(nonsense()) };
        let Some(mark) = header.strip_prefix(b"EOF:").filter(|it| it.len() == MARK_BYTES).map(<[u8]>::to_vec)
        else {
            let length = number(header)?;
            let copied = io::copy(&mut self.input.by_ref().take(length), output)?;
            return if copied == length { Ok(()) } else { Err(ErrorKind::UnexpectedEof.into()) };
        };
        // Nothing follows the mark until the snapshot has been acknowledged.
        let mut held = Vec::new();
        while held != mark {
            let more = self.input.fill_buf()?;
            let length @ 1.. = more.len() else { return Err(ErrorKind::UnexpectedEof.into()) };
            held.extend(more);
            self.input.consume(length);
            output.write_all(held.drain(..held.len().saturating_sub(MARK_BYTES)).as_slice())?;
        }
        Ok(())
    }
}

pub fn number(digits: impl AsRef<[u8]>) -> io::Result<u64> {
    str::from_utf8(digits.as_ref()).ok().and_then(|text| text.parse().ok()).ok_or_else(nonsense)
}

pub fn put_command(out: &mut Vec<u8>, words: &[&[u8]]) {
    out.extend(format!("*{}\r\n", words.len()).as_bytes());
    for word in words {
        out.extend([format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat());
    }
}

#[test]
fn a_snapshot_is_copied_however_it_is_cut_but_not_if_it_is_cut_short() {
    let mark = "m".repeat(MARK_BYTES);
    for sent in ["\n\n$9\r\nREDIS0011".into(), format!("\n$EOF:{mark}\r\nREDIS0011{mark}")] {
        let copy = |sent: &str, piece_bytes| {
            let (input, mut copied) =
                (io::BufReader::with_capacity(piece_bytes, sent.as_bytes()), Vec::new());
            Wire::new(input).copy_snapshot(&mut copied).ok().map(|()| copied)
        };
        for bytes in 1..sent.len() {
            assert_eq!((copy(&sent, bytes), copy(&sent[..bytes], 7)), (Some(b"REDIS0011".into()), None));
        }
    }
}
