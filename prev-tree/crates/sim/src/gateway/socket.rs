//! A client's socket. Like a kernel's, it shows the gateway a close that lies behind unread bytes, and when that came.

use std::future::poll_fn;
use std::io;
use std::os::fd::BorrowedFd;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use fabric::Time;
use futures::future::LocalBoxFuture;
use futures::task::AtomicWaker;
use gateway::{Close, Delivery, Service};
use tokio::io::{AsyncRead, AsyncWrite, BufReader, DuplexStream, ReadBuf};

use super::Client;
use crate::machine::World;

#[derive(Default)]
struct Kernel {
    close: OnceLock<Close>,
    /// Set once the client has stopped listening too.
    is_gone: OnceLock<()>,
    gateway: AtomicWaker,
}

/// The client's end.
pub struct Socket {
    stream: DuplexStream,
    world: Rc<World>,
    written_at: Time,
    kernel: Arc<Kernel>,
}

struct FarEnd(Arc<Kernel>);

impl Client {
    /// The socket holds `bytes` each way. The gateway's clock must run at the true rate.
    pub(super) fn connect(world: &Rc<World>, service: &Service, id: u64, bytes: usize) -> Client {
        Client::connect_from(String::new(), world, service, id, bytes)
    }

    pub(super) fn connect_from(
        peer: String,
        world: &Rc<World>,
        service: &Service,
        id: u64,
        bytes: usize,
    ) -> Client {
        let ((stream, theirs), kernel) = (tokio::io::duplex(bytes), Arc::<Kernel>::default());
        service.accept(id, peer, FarEnd(kernel.clone()), theirs, Vec::new(), Duration::ZERO);
        Client(BufReader::new(Socket { stream, world: world.clone(), written_at: world.now(), kernel }))
    }
}

impl Socket {
    fn close(&self) {
        let at = self.world.now();
        _ = self.kernel.close.set(Close { at, after_last_byte: at - self.written_at, may_end_stream: true });
        self.kernel.gateway.wake();
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        _ = self.kernel.is_gone.set(());
        self.close();
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.stream).poll_write(context, bytes));
        self.written_at = self.world.now();
        Poll::Ready(written)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.close();
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl Delivery for FarEnd {
    fn is_complete(&self) -> bool {
        true
    }

    fn close(&self, _: Time) -> Option<Close> {
        Some(Close { may_end_stream: self.0.is_gone.get().is_none(), ..*self.0.close.get()? })
    }

    fn closed(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(poll_fn(|context| {
            self.0.gateway.register(context.waker());
            self.0.close.get().map_or(Poll::Pending, |_| Poll::Ready(()))
        }))
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}
