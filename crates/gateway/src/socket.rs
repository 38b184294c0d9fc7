//! What the kernel knows of a client's socket.

#![allow(unsafe_code)]

use std::os::fd::RawFd;
use std::sync::Arc;

use crate::connection::Delivery;
use crate::shared::Seat;

/// A client's place at the gateway. It is asked only while its connection has the socket open.
pub struct Place {
    pub socket: RawFd,
    pub _seat: Seat,
    /// Counts it among its thread's connections.
    pub _load: Arc<()>,
}

impl Delivery for Place {
    fn is_complete(&self) -> bool {
        let mut unacknowledged_bytes: libc::c_int = 0;
        // SAFETY: this request writes one `c_int` through the pointer, and changes nothing else.
        unsafe { libc::ioctl(self.socket, libc::TIOCOUTQ, &raw mut unacknowledged_bytes) };
        // The end of the stream counts as a byte.
        unacknowledged_bytes <= 1
    }
}
