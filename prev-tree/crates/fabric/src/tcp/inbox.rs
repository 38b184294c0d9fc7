//! Cuts a stream into frames.
//!
//! All connections of a thread read into the same few buffers, and frames are slices of those. So an idle
//! connection holds no memory, and only a frame that arrives in pieces is copied.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::Future;
use std::io;
use std::pin::pin;
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use tokio::io::AsyncReadExt;

use super::cores::expect_more;
use super::mac::TAG_BYTES;
use super::stream::Stream;
use crate::wire::{self, PREFIX_BYTES};

const BUFFER_BYTES: usize = 512 << 10;
const ROOM_BYTES_MIN: usize = 128 << 10;
const RETIRED_MAX: usize = 8;

thread_local! {
    static BUFFERS: RefCell<Buffers> = RefCell::default();
}

#[derive(Default)]
struct Buffers {
    current: BytesMut,
    /// Used up, and free again once their last frame is dropped.
    retired: VecDeque<BytesMut>,
}

impl Buffers {
    fn with_room(&mut self) -> &mut BytesMut {
        // Start over whenever possible: the front of the buffer is still in the processor's cache.
        if !self.current.try_reclaim(BUFFER_BYTES) && self.current.capacity() < ROOM_BYTES_MIN {
            let free = self.retired.iter_mut().position(|buffer| buffer.try_reclaim(BUFFER_BYTES));
            let next = free.and_then(|index| self.retired.remove(index));
            let next = next.unwrap_or_else(|| BytesMut::with_capacity(BUFFER_BYTES));
            self.retired.truncate(RETIRED_MAX - 1);
            self.retired.push_front(std::mem::replace(&mut self.current, next));
        }
        &mut self.current
    }
}

/// The size of the frame at the front, with its tag. A refusal or an impossible length counts as a frame
/// with no body, and is rejected when it is opened.
fn front_frame_bytes(bytes: &[u8]) -> usize {
    let announced = bytes.first_chunk().and_then(|prefix| wire::frame_bytes(prefix).ok());
    announced.unwrap_or(PREFIX_BYTES) + TAG_BYTES
}

/// Whole frames, each with its prefix and its tag. They have yet to pass a [`Verifier`](super::Verifier).
pub struct Frames(Bytes);

impl Iterator for Frames {
    type Item = Bytes;

    fn next(&mut self) -> Option<Bytes> {
        (!self.0.is_empty()).then(|| self.0.split_to(front_frame_bytes(&self.0)))
    }
}

/// The receiving side of one connection.
#[derive(Default)]
pub struct Inbox {
    /// The start of a frame whose rest has not come yet.
    partial: BytesMut,
}

impl Inbox {
    /// Reads once, and returns the frames that this completed. The end of the stream is an error.
    pub fn poll_receive(
        &mut self,
        stream: &mut dyn Stream,
        context: &mut Context,
    ) -> Poll<io::Result<Frames>> {
        if self.partial.is_empty() {
            return BUFFERS.with_borrow_mut(|buffers| {
                let buffer = buffers.with_room();
                ready!(poll_fill(stream, buffer, context))?;
                Poll::Ready(Ok(self.cut(buffer.split())))
            });
        }
        // With room to spare the read comes up short, which tells the runtime that the socket is drained.
        let missing_bytes = front_frame_bytes(&self.partial) - self.partial.len();
        self.partial.reserve(missing_bytes + 1);
        ready!(poll_fill(stream, &mut self.partial, context))?;
        if self.partial.len() < front_frame_bytes(&self.partial) {
            return Poll::Ready(Ok(Frames(Bytes::new())));
        }
        let received = std::mem::take(&mut self.partial);
        Poll::Ready(Ok(self.cut(received)))
    }

    /// Returns the whole frames in `received`, and keeps the rest for the next read.
    fn cut(&mut self, mut received: BytesMut) -> Frames {
        expect_more();
        let mut rest = &received[..];
        while let Some(after) = rest.get(front_frame_bytes(rest)..) {
            rest = after;
        }
        if !rest.is_empty() {
            self.partial = BytesMut::with_capacity(front_frame_bytes(rest) + ROOM_BYTES_MIN / 4);
            self.partial.extend_from_slice(rest);
        }
        received.truncate(received.len() - self.partial.len());
        Frames(received.freeze())
    }
}

fn poll_fill(
    mut stream: &mut dyn Stream,
    buffer: &mut BytesMut,
    context: &mut Context,
) -> Poll<io::Result<()>> {
    match ready!(pin!(AsyncReadExt::read_buf(&mut stream, buffer)).poll(context))? {
        0 => Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
        _ => Poll::Ready(Ok(())),
    }
}
