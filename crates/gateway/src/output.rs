//! The replies that a client has not taken yet.
//!
//! They are encoded only as fast as it takes them. So a reply of any size needs a small buffer, and little work
//! at a time.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::reply::{Listing, Protocol, Reply, in_twos, put_map_header, put_number};
use crate::store::Access;

/// Encoding stops while this much waits to be written.
pub const WRITE_BYTES: usize = 128 << 10;
/// A larger reply is encoded in pieces.
const PIECE_BYTES: usize = 64 << 10;
/// An empty buffer that has grown beyond this gives its memory back.
const IDLE_BUFFER_BYTES_MAX: usize = 32 << 10;

struct Queued {
    /// What is left to encode. The next piece is the last.
    pieces: Vec<Piece>,
    protocol: Protocol,
    footprint_bytes: usize,
    /// What its command can have done, until it is begun. From then on it has to be sent whole.
    access: Option<Access>,
}

enum Piece {
    Reply(Reply),
    Items(std::vec::IntoIter<Reply>),
    Pages(Box<Listing>),
    Raw(Bytes),
}

pub struct Output<W> {
    writer: W,
    buffer: Vec<u8>,
    /// Where the unwritten bytes begin in `buffer`.
    start: usize,
    queue: VecDeque<Queued>,
    queued_bytes: usize,
    /// Counted from the start of the connection.
    pub written_bytes: u64,
    /// TLS keeps what the socket did not take, until it is flushed.
    unflushed: bool,
}

impl<W: AsyncWrite + Unpin> Output<W> {
    pub fn new(writer: W) -> Output<W> {
        Output {
            writer,
            buffer: Vec::new(),
            start: 0,
            queue: VecDeque::new(),
            queued_bytes: 0,
            written_bytes: 0,
            unflushed: false,
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.buffer.capacity() + self.queued_bytes
    }

    pub fn unsent_bytes(&self) -> usize {
        self.buffer.len() - self.start + self.queued_bytes
    }

    pub fn is_pending(&self) -> bool {
        self.unflushed || self.unsent_bytes() > 0
    }

    pub fn push(&mut self, reply: Reply, protocol: Protocol, access: Access) {
        let reply_bytes = reply.footprint_bytes();
        if self.queue.is_empty() && self.buffer.len() < WRITE_BYTES && reply_bytes <= PIECE_BYTES {
            reply.encode(protocol, &mut self.buffer);
            return;
        }
        let footprint_bytes = reply_bytes + 2 * size_of::<Queued>() + size_of::<Piece>();
        self.queued_bytes += footprint_bytes;
        self.queue.push_back(Queued {
            pieces: vec![Piece::Reply(reply)],
            protocol,
            footprint_bytes,
            access: Some(access),
        });
    }

    /// Puts an error in the place of each large reply to a command with this `access`, unless it has been begun.
    pub fn drop_replies(&mut self, access: Access) {
        let error = if access == Access::Read { Reply::NO_MEMORY } else { Reply::DROPPED };
        for queued in self.queue.iter_mut().filter(|queued| queued.access == Some(access)) {
            if let [Piece::Reply(reply)] = &mut queued.pieces[..]
                && !reply.is_small()
                && !matches!(reply, Reply::Push(_) | Reply::Several(_))
            {
                let freed_bytes =
                    std::mem::replace(reply, error.clone()).footprint_bytes() - error.footprint_bytes();
                queued.footprint_bytes -= freed_bytes;
                self.queued_bytes -= freed_bytes;
            }
        }
    }

    /// Makes some progress. Safe to cancel.
    pub async fn write(&mut self) -> io::Result<()> {
        self.encode_queued();
        if self.start < self.buffer.len() {
            let count = self.writer.write(&self.buffer[self.start..]).await?;
            if count == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            self.start += count;
            self.written_bytes += count as u64;
            self.unflushed = true;
        }
        if self.start == self.buffer.len() {
            self.buffer.clear();
            self.start = 0;
        }
        if self.unsent_bytes() == 0 {
            if self.buffer.capacity() > IDLE_BUFFER_BYTES_MAX {
                self.buffer = Vec::new();
            }
            self.queue.shrink_to_fit();
            self.writer.flush().await?;
            self.unflushed = false;
        }
        Ok(())
    }

    pub async fn shutdown(&mut self) -> io::Result<()> {
        self.writer.shutdown().await
    }

    fn encode_queued(&mut self) {
        while let Some(Queued { pieces, protocol, footprint_bytes, access }) = self.queue.front_mut()
            && self.buffer.len() < WRITE_BYTES
        {
            *access = None;
            match pieces.pop() {
                None => {}
                Some(Piece::Reply(Reply::Array(items))) => {
                    put_number(&mut self.buffer, b"*", items.len());
                    pieces.push(Piece::Items(items.into_iter()));
                }
                Some(Piece::Reply(Reply::Several(replies))) => pieces.push(Piece::Items(replies.into_iter())),
                Some(Piece::Reply(Reply::Sections(items))) if *protocol == Protocol::Resp2 => {
                    pieces.push(Piece::Reply(Reply::Array(in_twos(items))));
                }
                Some(Piece::Reply(Reply::Listing(listing))) => {
                    listing.put_header(*protocol, &mut self.buffer);
                    pieces.push(Piece::Pages(listing));
                }
                Some(Piece::Pages(mut listing)) => {
                    if let Some(items) = listing.next_page(*protocol) {
                        pieces.extend([Piece::Pages(listing), Piece::Items(items.into_iter())]);
                    }
                }
                Some(Piece::Reply(Reply::Pairs(items) | Reply::Sections(items))) => {
                    put_map_header(&mut self.buffer, items.len() / 2, *protocol);
                    pieces.push(Piece::Items(items.into_iter()));
                }
                Some(Piece::Reply(Reply::Bulk(bytes))) if bytes.len() > PIECE_BYTES => {
                    put_number(&mut self.buffer, b"$", bytes.len());
                    pieces.extend([Piece::Raw(Bytes::from_static(b"\r\n")), Piece::Raw(bytes)]);
                }
                Some(Piece::Reply(reply)) => reply.encode(*protocol, &mut self.buffer),
                Some(Piece::Items(mut items)) => {
                    if let Some(item) = items.next() {
                        pieces.extend([Piece::Items(items), Piece::Reply(item)]);
                    }
                }
                Some(Piece::Raw(mut bytes)) => {
                    self.buffer.extend_from_slice(&bytes.split_to(bytes.len().min(PIECE_BYTES)));
                    pieces.extend((!bytes.is_empty()).then_some(Piece::Raw(bytes)));
                }
            }
            if pieces.is_empty() {
                self.queued_bytes -= *footprint_bytes;
                self.queue.pop_front();
            }
        }
    }
}

#[test]
fn a_large_reply_comes_out_whole_through_a_small_buffer() {
    use futures::FutureExt;

    let value = Reply::Bulk((0..1_000_000).map(|index| index as u8).collect());
    let nested = Reply::Array(vec![value.clone(), Reply::Nil, Reply::Array(vec![Reply::OK; 50_000])]);
    let mut output = Output::new(Vec::new());
    let mut expected = Vec::new();
    for (reply, protocol) in
        [(nested, Protocol::Resp3), (Reply::Nil, Protocol::Resp2), (value, Protocol::Resp2)]
    {
        reply.encode(protocol, &mut expected);
        output.push(reply, protocol, Access::Read);
    }
    while output.is_pending() {
        output.write().now_or_never().unwrap().unwrap();
        assert!(output.buffer.capacity() <= 4 * WRITE_BYTES);
    }
    assert!(output.writer == expected);
    assert_eq!(output.held_bytes(), 0);
}

#[test]
fn a_listing_is_made_only_as_fast_as_it_is_written() {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use futures::FutureExt;

    use crate::reply::Form;

    for (form, protocol) in [Form::Array, Form::Set, Form::Pairs, Form::Couples]
        .into_iter()
        .flat_map(|form| [(form, Protocol::Resp2), (form, Protocol::Resp3)])
    {
        let (made, width) =
            (Arc::new(AtomicU64::new(0)), 1 + usize::from(matches!(form, Form::Pairs | Form::Couples)));
        let counter = made.clone();
        let pages = move |places: std::ops::Range<u64>| {
            counter.fetch_add(places.end - places.start, Relaxed);
            Ok(places.flat_map(|place| vec![Reply::bulk(format!("{place:020}")); width]).collect())
        };
        let (reply, mut expected) = (Listing::reply(form, 30_000, 3 << 20, Arc::new(pages)), Vec::new());
        let mut output = Output::new(Vec::new());
        output.push(reply.clone(), protocol, Access::Read);
        while output.is_pending() {
            output.write().now_or_never().unwrap().unwrap();
            assert!(made.swap(0, Relaxed) < 6000);
        }
        reply.encode(protocol, &mut expected);
        assert!(output.writer == expected);
    }
}
