//! A client's socket, which follows its connection from thread to thread.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::thread::ThreadId;

use fabric::tcp::{AcceptedSocket, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

thread_local! {
    static THIS_THREAD: ThreadId = std::thread::current().id();
}

pub struct Socket {
    accepted: AcceptedSocket,
    /// The thread whose event loop has it.
    thread: Option<ThreadId>,
}

impl Socket {
    pub fn new(accepted: AcceptedSocket) -> Socket {
        Socket { accepted, thread: None }
    }

    #[inline]
    fn here(&mut self) -> io::Result<Pin<&mut dyn Stream>> {
        let this_thread = THIS_THREAD.with(|id| *id);
        if self.thread.replace(this_thread) != Some(this_thread) {
            self.accepted.move_here()?;
        }
        Ok(Pin::new(self.accepted.stream()))
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.get_mut().here()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_mut().here()?.poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().here()?.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().here()?.poll_shutdown(context)
    }
}
