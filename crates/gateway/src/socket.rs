//! What the kernel knows of a client's socket.

#![allow(unsafe_code)]

use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::Duration;

use crate::connection::Delivery;
use crate::shared::Seat;

/// A client's place at the gateway. It is asked only while its connection has the socket open.
pub struct Place {
    pub socket: RawFd,
    pub _seat: Seat,
    /// Counts it among its thread's connections.
    pub _load: Arc<()>,
}

/// How long ago the last bytes came, or else the connection. Zero if the kernel does not say.
pub fn silent_for(socket: RawFd) -> Duration {
    Duration::from_millis(info(socket).tcpi_last_data_recv.into())
}

fn info(socket: RawFd) -> libc::tcp_info {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` has only integers, and the call writes at most `length` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut length);
        info
    }
}

impl Delivery for Place {
    fn client_stayed_for(&self) -> Option<Duration> {
        // Its close is an acknowledgement too, and a reset is none.
        let info = info(self.socket);
        Some(Duration::from_millis(info.tcpi_last_data_recv.saturating_sub(info.tcpi_last_ack_recv).into()))
    }

    fn is_complete(&self) -> bool {
        let mut unacknowledged_bytes: libc::c_int = 0;
        // SAFETY: this request writes one `c_int` through the pointer, and changes nothing else.
        unsafe { libc::ioctl(self.socket, libc::TIOCOUTQ, &raw mut unacknowledged_bytes) };
        // The end of the stream counts as a byte.
        unacknowledged_bytes <= 1
    }
}
