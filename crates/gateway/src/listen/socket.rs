//! A client's socket, and what the kernel knows of it.

#![allow(unsafe_code)]

use std::io::{self, IoSlice};
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use fabric::Time;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, select};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use crate::listen::tls::Tls;
use crate::patience::caller::Delivery;
use crate::patience::parting::Close;
use crate::shared::Seat;

/// States of TCP, as Linux numbers them.
const RESET: u8 = 7;
const HALF_CLOSED: u8 = 8;

/// One clone carries the bytes, perhaps below TLS, and another is asked about them. The last one closes the socket.
#[derive(Clone)]
pub struct Socket(Arc<TcpStream>);

/// A client's place at the gateway.
pub struct Place {
    pub socket: Socket,
    pub tls: Option<Tls<Socket>>,
    pub _seat: Seat,
    /// Counts it among its thread's connections.
    pub _load: Arc<()>,
}

impl From<TcpStream> for Socket {
    fn from(socket: TcpStream) -> Socket {
        Socket(Arc::new(socket))
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Socket {
    /// How long ago the last bytes came, or else the connection. Zero if the kernel does not say.
    pub fn silent_for(&self) -> Duration {
        Duration::from_millis(self.info().tcpi_last_data_recv.into())
    }

    fn info(&self) -> libc::tcp_info {
        let (socket, mut length) = (self.0.as_raw_fd(), size_of::<libc::tcp_info>() as libc::socklen_t);
        // SAFETY: `tcp_info` has only integers, and the call writes at most `length` bytes of it.
        unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            libc::getsockopt(
                socket,
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                (&raw mut info).cast(),
                &raw mut length,
            );
            info
        }
    }
}

/// Repeats an `attempt` for as long as the socket seems ready and is not.
fn when_ready<T>(
    mut is_ready: impl FnMut() -> Poll<io::Result<()>>,
    mut attempt: impl FnMut() -> io::Result<T>,
) -> Poll<io::Result<T>> {
    loop {
        ready!(is_ready())?;
        match attempt() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            outcome => return Poll::Ready(outcome),
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let count = ready!(when_ready(|| self.0.poll_read_ready(context), || self.0.try_read_buf(buffer)))?;
        if count > 0 && buffer.remaining() > 0 {
            // The socket is empty. To tell the event loop so saves a system call for each request.
            _ = self.0.try_io(Interest::READABLE, || Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        when_ready(|| self.0.poll_write_ready(context), || self.0.try_write(bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        when_ready(|| self.0.poll_write_ready(context), || self.0.try_write_vectored(slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(socket2::SockRef::from(&*self).shutdown(Shutdown::Write))
    }
}

impl Delivery for Place {
    fn close(&self, now: Time) -> Option<Close> {
        let info = self.socket.info();
        // A close is an acknowledgement too. A reset is none, so the kernel does not say when it came.
        let ago_ms = match info.tcpi_state {
            HALF_CLOSED => info.tcpi_last_ack_recv,
            RESET => 0,
            _ if self.has_taken_leave() => info.tcpi_last_data_recv,
            _ => return None,
        };
        Some(Close {
            at: now.saturating_sub(Duration::from_millis(ago_ms.into())),
            after_last_byte: Duration::from_millis(info.tcpi_last_data_recv.saturating_sub(ago_ms).into()),
            may_end_stream: info.tcpi_state == HALF_CLOSED && self.tls.is_none(),
        })
    }

    fn closed(&self) -> LocalBoxFuture<'_, ()> {
        // The event loop does not ask for urgent data. So this interest is met by a close, and not by bytes.
        let closed = self.socket.0.ready(Interest::PRIORITY).map(drop);
        let Some(tls) = &self.tls else { return closed.boxed_local() };
        // The farewell is polled first, so that it knows the task from the start.
        async { select(pin!(tls.farewell()), pin!(closed)).await.factor_first().0 }.boxed_local()
    }

    fn has_taken_leave(&self) -> bool {
        self.tls.as_ref().is_some_and(Tls::has_taken_leave)
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.socket.as_fd())
    }

    fn is_complete(&self) -> bool {
        let mut unacknowledged_bytes: libc::c_int = 0;
        // SAFETY: this request writes one `c_int` through the pointer, and changes nothing else.
        unsafe { libc::ioctl(self.socket.0.as_raw_fd(), libc::TIOCOUTQ, &raw mut unacknowledged_bytes) };
        // The end of the stream counts as a byte.
        unacknowledged_bytes <= 1
    }
}
