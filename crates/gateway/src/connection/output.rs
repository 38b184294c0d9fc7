//! The replies that a client has not taken yet.
//!
//! They are encoded only as fast as it takes them. So a reply of any size needs a small buffer, and little work
//! at a time.
//!
//! A reply that has been begun must be sent whole. So a large one is **held back** until the budget has had room for it.

use std::collections::VecDeque;
use std::io;
use std::rc::Rc;

use bytes::Bytes;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use super::parking::{self, Parking};
use crate::resp::reply::{Listing, Protocol, Reply, in_twos, put_map_header, put_number};
use crate::store::Access;
use crate::worker::Worker;

/// Encoding stops while this much waits to be written.
pub const WRITE_BYTES: usize = 128 << 10;
/// A larger reply is encoded in pieces.
const PIECE_BYTES: usize = 64 << 10;
/// About the most that the buffer grows to.
const BUFFER_BYTES_MAX: usize = 2 * WRITE_BYTES;
/// This much stays in the buffer when the rest is parked. Its going shows that the client reads again.
const PROBE_BYTES: usize = 256;

struct Queued {
    /// What is left to encode. The next piece is the last.
    pieces: Vec<Piece>,
    protocol: Protocol,
    footprint_bytes: usize,
    /// What its command can have done, if it is large and has not been begun.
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
    /// It is sent after the buffer, and before the queue.
    pub(super) parking: Parking,
    queue: VecDeque<Queued>,
    queued_bytes: usize,
    /// How many of the last in the queue are held back.
    held_back_count: usize,
    /// Counted from the start of the connection.
    pub written_bytes: u64,
    /// TLS keeps what the socket did not take, until it is flushed.
    unflushed: bool,
    /// A write has failed, so the client is gone. Its replies are thrown away.
    pub is_broken: bool,
}

impl<W: AsyncWrite + Unpin> Output<W> {
    pub fn new(writer: W) -> Output<W> {
        Output {
            writer,
            buffer: Vec::new(),
            start: 0,
            parking: Parking::default(),
            queue: VecDeque::new(),
            queued_bytes: 0,
            held_back_count: 0,
            written_bytes: 0,
            unflushed: false,
            is_broken: false,
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.with_buffer_bytes(self.queued_bytes)
    }

    /// The part of that which is left when [`Output::drop_replies`] has dropped those to reads.
    pub fn owed_bytes(&self) -> usize {
        let owed = self.queue.iter().filter(|queued| queued.access != Some(Access::Read));
        self.with_buffer_bytes(owed.map(|queued| queued.footprint_bytes).sum())
    }

    /// Adds the buffer, as it will be when it has grown for these replies.
    fn with_buffer_bytes(&self, queued_bytes: usize) -> usize {
        let queued_bytes = queued_bytes + self.parking.held_bytes();
        queued_bytes + (self.buffer.len() + queued_bytes).min(BUFFER_BYTES_MAX).max(self.buffer.capacity())
    }

    fn released_count(&self) -> usize {
        self.queue.len() - self.held_back_count
    }

    /// The budget has room for all that it holds.
    pub fn release(&mut self) {
        self.held_back_count = 0;
    }

    pub fn unsent_bytes(&self) -> usize {
        self.buffer.len() - self.start + self.parking.unsent_bytes() + self.queued_bytes
    }

    /// Whether there is something to write that is not held back.
    pub fn is_pending(&self) -> bool {
        self.unflushed || !self.buffer.is_empty() || !self.parking.is_empty() || self.released_count() > 0
    }

    pub fn push(&mut self, reply: Reply, protocol: Protocol, access: Access, is_memory_ample: bool) {
        if self.is_broken {
            return;
        }
        let reply_bytes = reply.footprint_bytes();
        let may_begin = if is_memory_ample { reply_bytes <= PIECE_BYTES } else { reply.is_small() };
        if may_begin && self.queue.is_empty() && self.parking.is_empty() && self.buffer.len() < WRITE_BYTES {
            reply.encode(protocol, &mut self.buffer);
            return;
        }
        let footprint_bytes = reply_bytes + 2 * size_of::<Queued>() + size_of::<Piece>();
        self.queued_bytes += footprint_bytes;
        self.held_back_count += 1;
        let access = is_droppable(&reply).then_some(access);
        self.queue.push_back(Queued { pieces: vec![Piece::Reply(reply)], protocol, footprint_bytes, access });
    }

    /// Puts an error in the place of each large reply to a command with this `access`, unless it has been begun.
    pub fn drop_replies(&mut self, access: Access) {
        let error = access.error_for_dropped_reply();
        for queued in &mut self.queue {
            if queued.access.take_if(|its_access| *its_access == access).is_some()
                && let [Piece::Reply(reply)] = &mut queued.pieces[..]
            {
                let freed_bytes = replace_reply(reply, error.clone());
                queued.footprint_bytes -= freed_bytes;
                self.queued_bytes -= freed_bytes;
            }
        }
    }

    /// Puts an error in the place of each large item that is left of the reply which has been begun.
    pub fn cut_begun_reply(&mut self) {
        let Some(Queued { pieces, footprint_bytes, .. }) = self.queue.front_mut() else { return };
        for piece in pieces {
            let Piece::Items(items) = piece else { continue };
            for item in items.as_mut_slice().iter_mut().filter(|item| is_droppable(item)) {
                let freed_bytes = replace_reply(item, Reply::DROPPED);
                *footprint_bytes -= freed_bytes;
                self.queued_bytes -= freed_bytes;
            }
        }
    }

    /// Moves all that it holds to the [pool](super::parking), a buffer at a time. After an error it has kept the rest.
    pub async fn park(&mut self, worker: &Rc<Worker>) -> Result<(), client::Error> {
        let limit_bytes = parking::limit_bytes(worker).await?;
        self.release();
        let unwritten = &self.buffer[std::mem::take(&mut self.start)..];
        let (probe, rest) = unwritten.split_at(unwritten.len().min(PROBE_BYTES));
        if !rest.is_empty() {
            self.parking.push_front(Bytes::copy_from_slice(rest));
        }
        self.buffer = probe.to_vec();
        loop {
            self.parking.store(worker, limit_bytes).await?;
            if self.queue.is_empty() {
                self.queue.shrink_to_fit();
                return Ok(());
            }
            let probe = std::mem::take(&mut self.buffer);
            let is_stuck = self.encode_queued().is_err();
            let encoded = std::mem::replace(&mut self.buffer, probe);
            if !encoded.is_empty() {
                self.parking.push_back(encoded.into());
            } else if is_stuck {
                return Err(client::Error::Corrupt);
            }
        }
    }

    /// Runs beside a wait.
    pub async fn write_meanwhile(&mut self) -> ! {
        while self.is_pending() {
            self.write().await;
        }
        std::future::pending().await
    }

    /// Makes some progress. Safe to cancel.
    pub async fn write(&mut self) {
        if self.try_write().await.is_err() {
            (self.buffer, self.start, self.unflushed) = Default::default();
            (self.queue, self.queued_bytes, self.held_back_count) = Default::default();
            self.parking.clear();
            self.is_broken = true;
        }
    }

    async fn try_write(&mut self) -> io::Result<()> {
        if !self.parking.is_empty() {
            if self.buffer.is_empty() {
                self.buffer = Box::pin(self.parking.pop()).await?.into();
            }
        } else if let Err(error) = self.encode_queued()
            && self.buffer.is_empty()
        {
            // Its length has been sent, and a client would take errors among its items for data.
            tracing::error!("closed a connection amid a reply that could not be made: {error:?}");
            self.writer.shutdown().await?;
            return Err(io::ErrorKind::InvalidData.into());
        }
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
        if self.buffer.is_empty() && self.parking.is_empty() && self.released_count() == 0 {
            self.buffer = Vec::new();
            self.queue.shrink_to_fit();
            if self.unflushed {
                self.writer.flush().await?;
                self.unflushed = false;
            }
        }
        Ok(())
    }

    pub async fn shutdown(&mut self) -> io::Result<()> {
        self.writer.shutdown().await
    }

    /// Fails at a page that cannot be made, and stays there.
    fn encode_queued(&mut self) -> Result<(), Reply> {
        while self.released_count() > 0
            && let Some(Queued { pieces, protocol, footprint_bytes, access }) = self.queue.front_mut()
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
                Some(Piece::Pages(mut listing)) => match listing.next_page(*protocol) {
                    Ok(None) => {}
                    Ok(Some(items)) => {
                        pieces.extend([Piece::Pages(listing), Piece::Items(items.into_iter())])
                    }
                    Err(error) => {
                        pieces.push(Piece::Pages(listing));
                        return Err(error);
                    }
                },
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
        Ok(())
    }
}

/// Whether an error may take its place when memory is short. A subscriber would not know that it had missed a message.
fn is_droppable(reply: &Reply) -> bool {
    !reply.is_small() && !matches!(reply, Reply::Push(_) | Reply::Several(_))
}

/// Returns the memory that this frees.
fn replace_reply(large: &mut Reply, error: Reply) -> usize {
    std::mem::replace(large, error).footprint_bytes() - large.footprint_bytes()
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
        output.push(reply, protocol, Access::Read, true);
    }
    assert!(!output.is_pending());
    output.release();
    while output.is_pending() {
        output.write().now_or_never().unwrap();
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

    use crate::resp::reply::Form;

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
        output.push(reply.clone(), protocol, Access::Read, true);
        output.release();
        while output.is_pending() {
            output.write().now_or_never().unwrap();
            assert!(made.swap(0, Relaxed) < 6000);
        }
        reply.encode(protocol, &mut expected);
        assert!(output.writer == expected);
    }
}

#[test]
fn a_page_that_cannot_be_made_ends_the_output_and_puts_no_error_among_the_items() {
    use std::sync::Arc;

    use futures::FutureExt;

    use crate::resp::reply::Form;

    let pages = |places: std::ops::Range<u64>| match places.end {
        ..20_000 => Ok(places.map(|_| Reply::Integer(7)).collect()),
        _ => Err(client::Error::Corrupt.into()),
    };
    let reply = Listing::reply(Form::Array, 30_000, 3 << 20, Arc::new(pages));
    assert_eq!(reply.rehearse(), Err(client::Error::Corrupt.into()));
    let mut output = Output::new(Vec::new());
    output.push(Reply::OK, Protocol::Resp2, Access::Write, true);
    output.push(reply, Protocol::Resp2, Access::Read, true);
    output.push(Reply::OK, Protocol::Resp2, Access::Write, true);
    output.release();
    while output.is_pending() {
        output.write().now_or_never().unwrap();
    }
    let items = output.writer.strip_prefix(b"+OK\r\n*30000\r\n").expect("what came before it is delivered");
    assert!(output.is_broken && items.chunks(4).all(|item| item == b":7\r\n"));
}
