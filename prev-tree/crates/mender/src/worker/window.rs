//! What keeps a worker from crowding out the servers. Its tasks share one window of bytes in flight, which bounds its
//! memory and what a server's frame can find queued before it at a box. They also share its part of the operator's cap.

use std::cell::Cell;
use std::rc::Rc;

use replica::Node;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::worker::cap::{Debt, Work};

/// The window is what this rate would keep in flight for a round trip, within limits.
const WINDOW_BYTES_PER_US: u64 = 2048;
const WINDOW_BYTES_MIN: u64 = 1 << 20;
const WINDOW_BYTES_MAX: u64 = 16 << 20;

/// How many steps a worker keeps in flight for one job, so that it has work to do while it waits for a round trip.
pub fn steps_in_flight(node: &Node) -> usize {
    (node.context.round_trip.get().as_micros() as usize / 2).clamp(256, 4096)
}

pub struct Window {
    node: Rc<Node>,
    bytes: u64,
    room: Semaphore,
    /// This worker's part of all catching up, from 0 to 1.
    pub share: Cell<f64>,
    debt: Debt,
}

impl Window {
    /// Made while no task runs, or it would grow on its own queueing.
    pub fn new(node: &Rc<Node>) -> Rc<Window> {
        let round_trip_us = node.context.round_trip.get().as_micros() as u64;
        let bytes = (round_trip_us * WINDOW_BYTES_PER_US).clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX);
        let room = Semaphore::new(bytes as usize);
        Rc::new(Window { node: node.clone(), bytes, room, share: Cell::new(1.0), debt: Debt::default() })
    }

    /// What is larger than the window has it all to itself.
    pub async fn enter(&self, bytes: u64) -> SemaphorePermit<'_> {
        self.room.acquire_many(bytes.min(self.bytes) as u32).await.expect("a window is never closed")
    }

    /// Waits until the cap allows for `bytes` more.
    pub async fn pay(&self, bytes: u64) {
        self.debt.pay(&self.node, bytes, |map| Work::CatchUp.share(map) * self.share.get()).await;
    }
}
