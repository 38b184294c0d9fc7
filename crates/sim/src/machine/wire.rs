//! A machine's link of bounded rate. Each direction has one queue for all connections.

use std::cell::Cell;
use std::time::Duration;

use fabric::Time;

/// What Ethernet, IP and TCP add to a frame.
const PACKET_BYTES: u64 = 66;

pub struct Wire {
    pub inward: Lane,
    pub outward: Lane,
}

/// One direction.
pub struct Lane {
    bytes_per_s: f64,
    free_at: Cell<Time>,
    pub bytes: Cell<u64>,
}

impl Wire {
    pub fn new(bytes_per_s: f64) -> Wire {
        let lane = || Lane { bytes_per_s, free_at: Cell::default(), bytes: Cell::default() };
        Wire { inward: lane(), outward: lane() }
    }
}

impl Lane {
    /// Queues a frame, and returns how long it is until its last byte has passed.
    pub(super) fn carry(&self, now: Time, frame: &[u8]) -> Duration {
        let bytes = frame.len() as u64 + PACKET_BYTES;
        self.bytes.update(|sum| sum + bytes);
        self.free_at.update(|at| at.max(now) + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s));
        self.free_at.get() - now
    }
}
