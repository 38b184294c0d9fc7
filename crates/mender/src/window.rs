//! What keeps a worker from crowding out the servers. Its tasks share one window of bytes in flight, which bounds its
//! memory and what a server's frame can find queued before it at a box. They also share its part of the operator's cap.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use fabric::Time;
use futures::lock::Mutex;
use layout::Map;
use replica::Node;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::tasks::has_laggards;

/// The window is what this rate would keep in flight for a round trip, within limits.
const WINDOW_BYTES_PER_US: u64 = 2048;
const WINDOW_BYTES_MIN: u64 = 1 << 20;
const WINDOW_BYTES_MAX: u64 = 16 << 20;
/// Time that was left unused may be made up for this long.
const BURST: Duration = Duration::from_millis(20);

/// How many steps a worker keeps in flight for one job, so that it has work to do while it waits for a round trip.
pub fn steps_in_flight(node: &Node) -> usize {
    (node.context.round_trip.get().as_micros() as usize / 2).clamp(256, 4096)
}

/// The kinds of work that share the operator's cap, the most urgent first.
#[derive(Clone, Copy)]
pub enum Work {
    CatchUp,
    Doubling,
    Patrols,
}

impl Work {
    /// Its part of the cap. Each kind leaves a little to those after it, for it may be waiting for them.
    pub fn share(self, map: &Map) -> f64 {
        const LEFT: f64 = 1.0 / 16.0;
        let left_by = |is_busy| if is_busy { LEFT } else { 1.0 };
        let is_splitting = || map.partitions.iter().any(|it| it.growth.is_splitting());
        match self {
            Work::CatchUp => 1.0 - LEFT,
            Work::Doubling => left_by(has_laggards(map)) * (1.0 - LEFT),
            Work::Patrols => left_by(has_laggards(map)) * left_by(is_splitting()),
        }
    }
}

pub fn is_capped(node: &Node) -> bool {
    node.map().mending.bytes_per_s.is_some()
}

pub struct Window {
    node: Rc<Node>,
    bytes: u64,
    room: Semaphore,
    /// This worker's part of the cap, from 0 to 1.
    pub share: Cell<f64>,
    /// The bytes so far are within the cap from this time on.
    paid_until: Mutex<Time>,
}

impl Window {
    /// Made while no task runs, or it would grow on its own queueing.
    pub fn new(node: &Rc<Node>) -> Rc<Window> {
        let round_trip_us = node.context.round_trip.get().as_micros() as u64;
        let bytes = (round_trip_us * WINDOW_BYTES_PER_US).clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX);
        let room = Semaphore::new(bytes as usize);
        Rc::new(Window {
            node: node.clone(),
            bytes,
            room,
            share: Cell::new(1.0),
            paid_until: Mutex::default(),
        })
    }

    /// What is larger than the window has it all to itself.
    pub async fn enter(&self, bytes: u64) -> SemaphorePermit<'_> {
        self.room.acquire_many(bytes.min(self.bytes) as u32).await.expect("a window is never closed")
    }

    /// Waits until the cap allows for `bytes` more. Callers take turns, so a new cap holds at once.
    pub async fn pay(&self, bytes: u64) {
        if !is_capped(&self.node) {
            return;
        }
        let mut paid_until = self.paid_until.lock().await;
        let Some(cap) = self.node.map().mending.bytes_per_s else { return };
        let host = &self.node.context.host;
        let cost = Duration::from_secs_f64(bytes as f64 / (cap.max(1) as f64 * self.share.get()));
        *paid_until = host.now().saturating_sub(BURST).max(*paid_until) + cost;
        // Many short sleeps would cost more than the work, and leave the frames empty.
        if *paid_until > host.now() + BURST / 2 {
            host.sleep(paid_until.saturating_sub(host.now())).await;
        }
    }
}
