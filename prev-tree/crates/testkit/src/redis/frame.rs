//! Redis's protocol, versions 2 and 3, from the client's side.

use std::{fmt, io};

use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

pub fn write_command(output: &mut Vec<u8>, words: &[impl AsRef<[u8]>]) {
    output.extend(format!("*{}\r\n", words.len()).as_bytes());
    for word in words.iter().map(AsRef::as_ref) {
        output.extend(format!("${}\r\n", word.len()).as_bytes());
        output.extend(word);
        output.extend(b"\r\n");
    }
}

/// One command, as text.
pub fn encode(words: &[&str]) -> String {
    let mut bytes = Vec::new();
    write_command(&mut bytes, words);
    String::from_utf8(bytes).expect("the words are text")
}

/// A reply that announces more than this is nonsense, and is not waited for.
#[derive(Clone, Copy)]
pub struct Limits {
    pub bulk_bytes: usize,
    pub elements: usize,
}

impl Limits {
    pub const NONE: Limits = Limits { bulk_bytes: usize::MAX, elements: usize::MAX };
}

/// One reply as it was sent. It is displayed with a space for each of the protocol's line breaks.
#[derive(Debug)]
pub struct Frame {
    first_line: String,
    bulk: Option<Vec<u8>>,
    elements: Vec<Frame>,
}

impl Frame {
    /// Fails with [`io::ErrorKind::InvalidData`] if the server sent nonsense, and otherwise if the connection broke.
    pub async fn read(input: &mut (impl AsyncBufRead + Unpin), limits: Limits) -> io::Result<Frame> {
        let mut line = String::new();
        input.read_line(&mut line).await?;
        let line = line.strip_suffix("\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
        let (kind, rest) = line.split_at_checked(1).ok_or_else(|| malformed(line))?;
        let mut frame = Frame { first_line: line.into(), bulk: None, elements: Vec::new() };
        match (kind, rest.parse::<usize>()) {
            ("$" | "=", Ok(length)) if length <= limits.bulk_bytes => {
                let mut bytes = vec![0; length + 2];
                input.read_exact(&mut bytes).await?;
                if bytes.split_off(length) != b"\r\n" {
                    return Err(malformed(line));
                }
                frame.bulk = Some(bytes);
            }
            ("*" | "%" | "~" | ">", Ok(count)) if count <= limits.elements => {
                let count = if kind == "%" { 2 * count } else { count };
                for _ in 0..count {
                    frame.elements.push(Box::pin(Frame::read(input, limits)).await?);
                }
            }
            ("$" | "=" | "*" | "%" | "~", _) if rest != "-1" => return Err(malformed(line)),
            _ => {}
        }
        Ok(frame)
    }
}

impl fmt::Display for Frame {
    fn fmt(&self, output: &mut fmt::Formatter) -> fmt::Result {
        write!(output, "{}", self.first_line)?;
        if let Some(bytes) = &self.bulk {
            write!(output, " {}", String::from_utf8_lossy(bytes))?;
        }
        self.elements.iter().try_for_each(|element| write!(output, " {element}"))
    }
}

/// What a reply in version 2 of the protocol means.
#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Nil,
    Status(String),
    Integer(i64),
    Text(Vec<u8>),
    Error(String),
    Array(Vec<Reply>),
}

impl Reply {
    pub fn text(text: &str) -> Reply {
        Reply::Text(text.into())
    }

    pub fn is_ok(&self) -> bool {
        matches!(self, Reply::Status(status) if status == "OK")
    }

    pub fn is_error(&self, word: &str) -> bool {
        matches!(self, Reply::Error(message) if message.starts_with(word))
    }
}

impl TryFrom<Frame> for Reply {
    type Error = io::Error;

    fn try_from(Frame { first_line, bulk, elements }: Frame) -> io::Result<Reply> {
        Ok(match first_line.split_at(1) {
            ("+", status) => Reply::Status(status.into()),
            ("-", message) => Reply::Error(message.into()),
            (":", number) => Reply::Integer(number.parse().map_err(|_| malformed(&first_line))?),
            ("$", _) => bulk.map_or(Reply::Nil, Reply::Text),
            ("*", count) if count != "-1" => {
                Reply::Array(elements.into_iter().map(Reply::try_from).collect::<io::Result<_>>()?)
            }
            _ => return Err(malformed(&first_line)),
        })
    }
}

fn malformed(line: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the server sent {line:?}"))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn read(text: &str) -> io::Result<Frame> {
        let limits = Limits { bulk_bytes: 9, elements: 3 };
        Frame::read(&mut text.as_bytes(), limits).now_or_never().unwrap()
    }

    #[test]
    fn a_reply_that_is_cut_short_is_a_broken_connection() {
        let whole = "*3\r\n+OK\r\n$4\r\na\r\nb\r\n$-1\r\n";
        assert_eq!(read(whole).unwrap().to_string(), "*3 +OK $4 a\r\nb $-1");
        let parts = vec![Reply::Status("OK".into()), Reply::text("a\r\nb"), Reply::Nil];
        assert_eq!(Reply::try_from(read(whole).unwrap()).unwrap(), Reply::Array(parts));
        for length in 0..whole.len() {
            assert_eq!(read(&whole[..length]).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        }
    }

    #[test]
    fn nonsense_is_not_taken_for_a_broken_connection() {
        for nonsense in
            ["\r\n", "$-2\r\n", "$10\r\n", "*4\r\n", "$1\r\nabc\r\n", ":x\r\n", "HTTP/1.1 400\r\n"]
        {
            let error = read(nonsense).and_then(Reply::try_from).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::InvalidData, "{nonsense:?}");
        }
    }
}
