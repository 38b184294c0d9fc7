//! Redis's protocol, version 2: commands out, and replies in.

use std::io;

use bytes::Bytes;

const LINE_BYTES_MAX: usize = 64 << 10;
const BULK_BYTES_MAX: usize = 2 * client::VALUE_BYTES_MAX;
/// The deepest reply that is asked for is that of `CLUSTER SLOTS`, with four levels.
const NESTING_MAX: usize = 8;

#[derive(Debug, PartialEq)]
pub enum Reply {
    Ok,
    Nil,
    Error(Bytes),
    Integer(i64),
    Bulk(Bytes),
    Array(Vec<Reply>),
}

/// The first reply in `input` and the bytes after it, if it is all there.
pub fn parse(input: &[u8]) -> io::Result<Option<(Reply, &[u8])>> {
    parse_nested(input, 0)
}

fn parse_nested(input: &[u8], depth: usize) -> io::Result<Option<(Reply, &[u8])>> {
    let Some(end) = input.windows(2).position(|pair| pair == b"\r\n") else {
        return if input.len() < LINE_BYTES_MAX { Ok(None) } else { Err(malformed()) };
    };
    let line = input.get(1..end).ok_or_else(malformed)?;
    let mut rest = &input[end + 2..];
    let number = str::from_utf8(line).ok().and_then(|text| text.parse::<i64>().ok());
    let reply = match (input[0], number) {
        (b'+', _) => Reply::Ok,
        (b'-', _) => Reply::Error(Bytes::copy_from_slice(line)),
        (b':', Some(number)) => Reply::Integer(number),
        (b'$' | b'*', Some(-1)) => Reply::Nil,
        (b'$', Some(length)) if length as usize <= BULK_BYTES_MAX => {
            let Some(after) = rest.get(length as usize + 2..) else { return Ok(None) };
            // A copy, so that the next read can use the same buffer.
            let value = Bytes::copy_from_slice(&rest[..length as usize]);
            rest = after;
            Reply::Bulk(value)
        }
        (b'*', Some(count @ 0..)) if depth < NESTING_MAX => {
            let mut items = Vec::new();
            for _ in 0..count {
                let Some((item, after)) = parse_nested(rest, depth + 1)? else { return Ok(None) };
                items.push(item);
                rest = after;
            }
            Reply::Array(items)
        }
        _ => return Err(malformed()),
    };
    Ok(Some((reply, rest)))
}

fn malformed() -> io::Error {
    io::Error::other("the reply is not in Redis's protocol")
}

pub fn encode(out: &mut Vec<u8>, words: &[&[u8]]) {
    let header = |out: &mut Vec<u8>, marker, count: usize| {
        out.push(marker);
        out.extend_from_slice(itoa::Buffer::new().format(count).as_bytes());
        out.extend_from_slice(b"\r\n");
    };
    header(out, b'*', words.len());
    for word in words {
        header(out, b'$', word.len());
        out.extend_from_slice(word);
        out.extend_from_slice(b"\r\n");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_parse_wherever_they_are_cut() {
        let (mut input, mut replies) = (Vec::new(), Vec::new());
        for &byte in b"+OK\r\n$4\r\na\r\nb\r\n$0\r\n\r\n$-1\r\n-OOM full\r\n*2\r\n:7\r\n*0\r\n" {
            input.push(byte);
            if let Some((reply, rest)) = parse(&input).unwrap() {
                replies.push(reply);
                input = rest.to_vec();
            }
        }
        let bulk = |text: &'static str| Reply::Bulk(text.into());
        let array = Reply::Array(vec![Reply::Integer(7), Reply::Array(Vec::new())]);
        let full = Reply::Error("OOM full".into());
        assert_eq!(replies, [Reply::Ok, bulk("a\r\nb"), bulk(""), Reply::Nil, full, array]);
        for garbage in ["\r\n", "$-2\r\n", "$99999999999\r\n", "HTTP/1.1 400\r\n", &"*1\r\n".repeat(9)] {
            assert!(parse(garbage.as_bytes()).is_err());
        }
    }
}
