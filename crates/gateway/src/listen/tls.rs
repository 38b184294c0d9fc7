//! A client's TLS stream, which any thread can ask whether the client has taken leave.
//!
//! Python's `asyncio` closes with TLS's farewell alone, and keeps its socket open until that is answered. The kernel shows
//! nothing of that, and only decrypting tells it from a command. So whoever [looks for a close](crate::patience::caller)
//! decrypts what has come. That stays in the stream, which keeps up to 16 KiB. A farewell behind more is seen once the
//! connection has read that far.

use std::future::poll_fn;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use fabric::tcp::Stream;
use fabric::tls::ServerStream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// One clone carries the bytes, and another is asked about them.
#[derive(Clone)]
pub struct Tls<S>(Arc<Mutex<State<S>>>);

struct State<S> {
    stream: ServerStream<S>,
    has_taken_leave: bool,
    /// That of the connection, which the event loop would not wake for bytes that a look has taken.
    waker: Waker,
}

impl<S> State<S> {
    fn decrypt(&mut self) {
        let state = self.stream.get_mut().1.process_new_packets();
        if !self.has_taken_leave && state.is_ok_and(|state| state.peer_has_closed()) {
            self.has_taken_leave = true;
            self.waker.wake_by_ref();
        }
    }
}

impl<S: AsFd> Tls<S> {
    pub fn new(stream: ServerStream<S>) -> Tls<S> {
        let mut state = State { stream, has_taken_leave: false, waker: Waker::noop().clone() };
        state.decrypt();
        Tls(Arc::new(Mutex::new(state)))
    }

    fn state(&self) -> MutexGuard<'_, State<S>> {
        self.0.lock().expect("not poisoned")
    }

    /// Whether the client's farewell has come by now.
    pub fn has_taken_leave(&self) -> bool {
        let mut state = self.state();
        while !state.has_taken_leave {
            let (socket, session) = state.stream.get_mut();
            // The event loop's news may be old, so this asks the kernel.
            let mut socket = &*socket2::SockRef::from(&*socket);
            if !session.read_tls(&mut socket as &mut dyn Read).is_ok_and(|count| count > 0) {
                break;
            }
            state.decrypt();
            state.waker.wake_by_ref();
        }
        state.has_taken_leave
    }

    /// Ends once a read or a look has met the farewell. It must run in the task that reads.
    pub async fn farewell(&self) {
        poll_fn(|context| {
            let mut state = self.state();
            state.waker.clone_from(context.waker());
            if state.has_taken_leave { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }
}

impl<S: Stream + AsFd> AsyncRead for Tls<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let mut state = self.state();
        let read = Pin::new(&mut state.stream).poll_read(context, buffer);
        state.decrypt();
        read
    }
}

impl<S: Stream + AsFd> AsyncWrite for Tls<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.state().stream).poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.state().stream).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.state().stream).poll_shutdown(context)
    }
}
