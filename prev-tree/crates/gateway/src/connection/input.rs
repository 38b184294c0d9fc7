//! The bytes that a client has sent, until they are requests.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;

use client::VALUE_BYTES_MAX;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::limits::backlog::Sent;
use crate::limits::budget::{Budget, RESERVE_BYTES};
use crate::resp::request::{Parsed, Parser};
use crate::resp::words::lowercase;

const READ_BYTES: usize = 16 << 10;
/// While memory is short.
const SMALL_READ_BYTES: usize = RESERVE_BYTES / 4;
/// While the connection only watches for its client's close.
const WATCH_BYTES: usize = 256;
/// The most that is parsed in one step. The longest word fits, with its header.
pub const PARSE_BYTES_MAX: usize = VALUE_BYTES_MAX + 64;

pub struct Input<R> {
    reader: R,
    budget: Rc<Budget>,
    /// It has memory only while it has bytes, so an idle connection holds none.
    buffer: Vec<u8>,
    /// Where the unparsed bytes begin in `buffer`.
    start: usize,
    parser: Parser,
    /// Counted from the start of the connection.
    pub received_bytes: u64,
    pub parsed_bytes: u64,
    /// No more requests will come than are here. Whatever else the client sends is read, and thrown away.
    pub ended: bool,
    /// The client has sent its last byte.
    pub is_closed: bool,
    /// Nor does it listen any more.
    pub is_reset: bool,
    /// Thousands may wait so at once, so it keeps little room for more.
    pub only_watches: bool,
}

impl<R: AsyncRead + Unpin> Input<R> {
    pub fn new(reader: R, received: Vec<u8>, budget: Rc<Budget>) -> Input<R> {
        Input {
            reader,
            budget,
            received_bytes: received.len() as u64,
            buffer: received,
            start: 0,
            parser: Parser::default(),
            parsed_bytes: 0,
            ended: false,
            is_closed: false,
            is_reset: false,
            only_watches: false,
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.buffer.capacity() + self.parser.held_bytes()
    }

    pub fn unparsed_bytes(&self) -> usize {
        self.buffer.len() - self.start
    }

    pub fn is_between_requests(&self) -> bool {
        self.unparsed_bytes() == 0 && self.parser.is_between_requests()
    }

    /// Grows a buffer that holds part of a request, so that the next read takes no memory that has not been declared.
    pub fn prepare_read(&mut self) {
        if !self.buffer.is_empty() {
            self.make_space();
        }
    }

    fn read_bytes(&self) -> usize {
        match self.budget.is_ample() {
            _ if self.only_watches => WATCH_BYTES,
            true => READ_BYTES,
            false => SMALL_READ_BYTES,
        }
    }

    fn make_space(&mut self) {
        if self.start >= self.unparsed_bytes() {
            self.buffer.drain(..std::mem::take(&mut self.start));
        }
        let wanted_bytes = self.read_bytes();
        if self.buffer.capacity() - self.buffer.len() < wanted_bytes {
            self.buffer.reserve_exact(wanted_bytes.max(self.unparsed_bytes()));
        }
    }

    /// Waits for at least one byte, or the close. Safe to cancel.
    pub async fn read(&mut self) -> io::Result<()> {
        let outcome = poll_fn(|context| {
            self.make_space();
            let length = self.buffer.len();
            let polled = pin!(self.reader.read_buf(&mut self.buffer)).poll(context);
            if self.ended {
                self.buffer.truncate(length);
            }
            self.free_if_parsed();
            polled
        });
        let count = match outcome.await {
            // Few clients take leave of TLS before they close.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => 0,
            Err(error)
                if matches!(error.kind(), io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe) =>
            {
                self.is_reset = true;
                0
            }
            outcome => outcome?,
        };
        self.received_bytes += count as u64;
        self.is_closed = count == 0;
        self.ended |= self.is_closed;
        Ok(())
    }

    fn free_if_parsed(&mut self) {
        if self.unparsed_bytes() == 0 {
            (self.buffer, self.start) = Default::default();
        }
    }

    /// Throws away all that has not been parsed, and all that follows.
    pub fn end(&mut self) {
        (self.buffer, self.start, self.parser) = Default::default();
        self.ended = true;
    }

    /// Skips a large request that is on its way, which will be answered with an error. Returns whether there was one.
    pub fn abandon_request(&mut self) -> bool {
        self.unparsed_bytes() + self.parser.held_bytes() > SMALL_READ_BYTES / 2 && self.parser.abandon()
    }

    /// Leaves what [`Input::prepare_read`] would take again at once.
    pub fn shrink(&mut self) {
        self.buffer.drain(..std::mem::take(&mut self.start));
        self.buffer.shrink_to(2 * self.buffer.len() + self.read_bytes().min(SMALL_READ_BYTES));
    }

    /// The next request that ends within `limit_bytes`, or the error that it is to be answered with.
    pub fn parse(&mut self, limit_bytes: usize, authenticated: bool) -> Option<Sent> {
        let offered_bytes = self.unparsed_bytes().min(limit_bytes);
        let mut rest = &self.buffer[self.start..][..offered_bytes];
        let parsed = self.parser.next(&mut rest, authenticated);
        let used_bytes = if parsed.is_ok() { offered_bytes - rest.len() } else { self.unparsed_bytes() };
        self.start += used_bytes;
        self.parsed_bytes += used_bytes as u64;
        self.free_if_parsed();
        Some(match parsed {
            Ok(None) => return None,
            // A web page can make a browser post to this port, with commands in the body.
            Ok(Some(Parsed::Words(words))) if matches!(&lowercase(&words[0])[..], b"post" | b"host:") => {
                self.end();
                return None;
            }
            Ok(Some(Parsed::Words(words))) => Ok(words),
            Ok(Some(Parsed::TooLarge(error))) => Err(error),
            Err(malformed) => {
                self.end();
                Err(malformed.into())
            }
        })
    }
}
