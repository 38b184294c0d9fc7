//! Replies, and their bytes in RESP2 and RESP3.

mod listing;
mod refusal;
mod sent;

use std::borrow::Cow;

use bytes::Bytes;
use client::ValueKind;

pub use self::listing::{Form, Listing, in_twos};
pub use self::refusal::Cause;
pub use self::sent::SentReply;
use crate::resp::words::parse_integer;

/// The most that MGET, KEYS or EXEC may answer.
pub const REPLY_BYTES_MAX: usize = 64 << 20;
/// A turn of a pipeline takes no further command once its replies have this much.
pub const TURN_REPLY_BYTES_MAX: usize = 4 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    #[default]
    Resp2 = 2,
    Resp3 = 3,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Status(&'static str),
    /// A status that a script has made up. It holds no line break.
    Line(String),
    /// One that Redis would give too, or that a script has made up. It begins with a word in capitals.
    Error(Cow<'static, str>),
    /// An error of the gateway's own, without its first word. No script can make one.
    Refused(Cause, Cow<'static, str>),
    Integer(i64),
    Bulk(Bytes),
    /// For a person to read.
    Text(String),
    Nil,
    NilArray,
    Array(Vec<Reply>),
    Map(Vec<(&'static str, Reply)>),
    /// A map, as each name followed by its value.
    Pairs(Vec<Reply>),
    Set(Vec<Reply>),
    /// Members, each followed by its score or value. In RESP3 each such couple is an array of its own.
    Couples(Vec<Reply>),
    /// Keys, each followed by what was found there. That is a map in RESP3, and in RESP2 each couple is an array.
    Sections(Vec<Reply>),
    Listing(Box<Listing>),
    /// A double, or a script's big number or verbatim string, with its marker in RESP3. In RESP2 it is a bulk string.
    /// Also its boolean, which is an integer there, and its status or error, if that is not UTF-8.
    Marked(u8, Bytes),
    /// What a subscriber is sent. In RESP2 it is an array.
    Push(Vec<Reply>),
    /// Any number of replies to one command, one after the other.
    Several(Vec<Reply>),
    /// Never sent. A script has been undone because it was too slow, and must run again in the slow lane.
    Deferred,
}

/// Both sides go to the client. The split lets a command give up with `?`.
pub type Answer = Result<Reply, Reply>;

impl Reply {
    pub const OK: Reply = Reply::Status("OK");
    pub const SYNTAX: Reply = Reply::fixed_error("ERR syntax error");
    pub const NOT_AN_INTEGER: Reply = Reply::fixed_error("ERR value is not an integer or out of range");
    pub const OVERFLOW: Reply = Reply::fixed_error("ERR increment or decrement would overflow");
    pub const BAD_CURSOR: Reply = Reply::fixed_error("ERR invalid cursor");
    pub const WRONG_TYPE: Reply =
        Reply::fixed_error("WRONGTYPE Operation against a key holding the wrong kind of value");

    pub const fn fixed_error(text: &'static str) -> Reply {
        Reply::Error(Cow::Borrowed(text))
    }

    /// `text` may quote the client, who must not be able to end the line and forge a second reply.
    pub fn error(text: String) -> Reply {
        Reply::Error(text.replace(['\r', '\n'], " ").into())
    }

    pub fn is_wrong_arity(&self) -> bool {
        matches!(self, Reply::Error(text) if text.starts_with("ERR wrong number of arguments"))
    }

    pub fn wrong_arity(name: &str) -> Reply {
        Reply::error(format!("ERR wrong number of arguments for '{name}' command"))
    }

    pub fn of(answer: Answer) -> Reply {
        answer.unwrap_or_else(|error| error)
    }

    pub fn bulk(text: impl Into<Bytes>) -> Reply {
        Reply::Bulk(text.into())
    }

    /// The same reply of one command, with no [`Listing`] in it.
    pub fn whole(self) -> Reply {
        match self {
            Reply::Listing(listing) => listing.whole(),
            Reply::Sections(items) => {
                let items = Vec::from_iter(items.into_iter().map(Reply::whole));
                items.iter().find(|item| item.is_error()).cloned().unwrap_or(Reply::Sections(items))
            }
            other => other,
        }
    }

    /// Fails if a [`Listing`] in this reply of one command could not be sent whole.
    pub fn rehearse(&self) -> Result<(), Reply> {
        match self {
            Reply::Listing(listing) => listing.rehearse(),
            Reply::Sections(items) => items.iter().try_for_each(Reply::rehearse),
            _ => Ok(()),
        }
    }

    /// Whether an error in its place would save no memory to speak of.
    pub fn is_small(&self) -> bool {
        self.footprint_bytes() <= 1 << 10
    }

    /// At least the reply's size, in memory or on the wire.
    pub fn footprint_bytes(&self) -> usize {
        size_of::<Reply>()
            + match self {
                Reply::Status(text) => text.len(),
                Reply::Error(text) => text.len(),
                Reply::Refused(cause, text) => cause.word().len() + 1 + text.len(),
                Reply::Text(text) | Reply::Line(text) => text.len(),
                Reply::Bulk(bytes) | Reply::Marked(_, bytes) => bytes.len(),
                Reply::Integer(_) | Reply::Nil | Reply::NilArray | Reply::Deferred => 0,
                Reply::Array(items)
                | Reply::Pairs(items)
                | Reply::Set(items)
                | Reply::Couples(items)
                | Reply::Sections(items)
                | Reply::Push(items)
                | Reply::Several(items) => items.iter().map(Reply::footprint_bytes).sum(),
                Reply::Listing(listing) => listing.footprint_bytes,
                Reply::Map(pairs) => pairs.iter().map(|(_, value)| 64 + value.footprint_bytes()).sum(),
            }
    }

    pub fn encode(&self, protocol: Protocol, out: &mut Vec<u8>) {
        let resp3 = protocol == Protocol::Resp3;
        match self {
            Reply::Status(text) => put_line(out, b"+", text.as_bytes()),
            Reply::Line(text) => put_line(out, b"+", text.as_bytes()),
            Reply::Deferred => unreachable!("whoever runs a script sends it on to the slow lane"),
            Reply::Listing(listing) => listing.whole().encode(protocol, out),
            Reply::Error(text) => put_line(out, b"-", text.as_bytes()),
            Reply::Refused(cause, text) => {
                out.push(b'-');
                out.extend_from_slice(cause.word().as_bytes());
                put_line(out, b" ", text.as_bytes());
            }
            Reply::Integer(number) => put_number(out, b":", *number),
            Reply::Bulk(bytes) => put_bulk(out, bytes),
            Reply::Text(text) if resp3 => {
                put_number(out, b"=", text.len() + 4);
                put_line(out, b"txt:", text.as_bytes());
            }
            Reply::Text(text) => put_bulk(out, text.as_bytes()),
            Reply::Nil | Reply::NilArray if resp3 => put_line(out, b"_", b""),
            Reply::Nil => put_number(out, b"$", -1),
            Reply::NilArray => put_number(out, b"*", -1),
            Reply::Couples(items) if resp3 => put_couples(out, items, protocol),
            Reply::Sections(items) if !resp3 => put_couples(out, items, protocol),
            Reply::Array(items) | Reply::Couples(items) => {
                put_number(out, b"*", items.len());
                items.iter().for_each(|item| item.encode(protocol, out));
            }
            Reply::Marked(b'=', text) if resp3 => {
                put_number(out, b"=", text.len());
                put_line(out, b"", text);
            }
            // It begins with its format and a colon.
            Reply::Marked(b'=', text) => put_bulk(out, &text[4..]),
            Reply::Marked(marker, text) if resp3 || b"+-".contains(marker) => put_line(out, &[*marker], text),
            Reply::Marked(b'#', truth) => put_number(out, b":", i64::from(truth == "t")),
            Reply::Marked(_, text) => put_bulk(out, text),
            Reply::Several(replies) => replies.iter().for_each(|reply| reply.encode(protocol, out)),
            Reply::Push(items) => {
                put_number(out, if resp3 { b">" } else { b"*" }, items.len());
                items.iter().for_each(|item| item.encode(protocol, out));
            }
            Reply::Set(items) => {
                put_number(out, if resp3 { b"~" } else { b"*" }, items.len());
                items.iter().for_each(|item| item.encode(protocol, out));
            }
            Reply::Pairs(items) | Reply::Sections(items) => {
                put_map_header(out, items.len() / 2, protocol);
                items.iter().for_each(|item| item.encode(protocol, out));
            }
            Reply::Map(pairs) => {
                put_map_header(out, pairs.len(), protocol);
                for (name, value) in pairs {
                    put_bulk(out, name.as_bytes());
                    value.encode(protocol, out);
                }
            }
        }
    }
}

impl From<bool> for Reply {
    fn from(yes: bool) -> Reply {
        Reply::Integer(yes.into())
    }
}

impl From<Option<client::Item>> for Reply {
    fn from(item: Option<client::Item>) -> Reply {
        match item {
            None => Reply::Nil,
            Some(item) if item.kind == ValueKind::STRING => Reply::Bulk(item.value),
            Some(_) => Reply::WRONG_TYPE,
        }
    }
}

/// A word as an integer, or the error for one that is none.
pub fn integer(word: &[u8]) -> Result<i64, Reply> {
    parse_integer(word).ok_or(Reply::NOT_AN_INTEGER)
}

/// The start of a client's word, for an error that names it.
pub fn quoted(word: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&word[..word.len().min(128)])
}

#[inline]
fn put_line(out: &mut Vec<u8>, marker: &[u8], text: &[u8]) {
    out.extend_from_slice(marker);
    out.extend_from_slice(text);
    out.extend_from_slice(b"\r\n");
}

#[inline]
pub fn put_number(out: &mut Vec<u8>, marker: &[u8], number: impl itoa::Integer) {
    put_line(out, marker, itoa::Buffer::new().format(number).as_bytes());
}

fn put_couples(out: &mut Vec<u8>, items: &[Reply], protocol: Protocol) {
    put_number(out, b"*", items.len() / 2);
    for couple in items.chunks(2) {
        put_number(out, b"*", 2);
        couple.iter().for_each(|item| item.encode(protocol, out));
    }
}

pub fn put_map_header(out: &mut Vec<u8>, pairs: usize, protocol: Protocol) {
    if protocol == Protocol::Resp3 { put_number(out, b"%", pairs) } else { put_number(out, b"*", 2 * pairs) }
}

#[inline]
fn put_bulk(out: &mut Vec<u8>, bytes: &[u8]) {
    out.reserve(bytes.len() + 16);
    put_number(out, b"$", bytes.len());
    put_line(out, b"", bytes);
}
