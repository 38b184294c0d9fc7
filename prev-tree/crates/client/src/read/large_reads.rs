//! Bounds the bytes of large values that a server has asked for and not yet got.
//!
//! A call does not know the size of a value until it has read the record's header. Without this bound, a few
//! thousand calls could ask for gigabytes at once. That would take as much memory, and every other call would
//! queue behind it on the links.

use std::rc::Rc;

use fabric::{Host, Time};
use layout::{Entry, Head};
use protocol::Replica;
use replica::{Fault, Record, Step};
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

/// Reads of up to this much are not counted.
const SMALL_BYTES: usize = 8 << 10;
/// Enough to keep a link of 100 Gbit/s busy. A read of more than this runs alone.
const IN_FLIGHT_BYTES_MAX: usize = 4 << 20;

pub struct LargeReads {
    /// A permit is a byte.
    room: Semaphore,
    /// Gets line up here, and only the first asks for room. A step cannot wait for long, so behind a thousand gets it
    /// would lose its place again and again.
    line: Mutex<()>,
}

impl Default for LargeReads {
    fn default() -> LargeReads {
        LargeReads { room: Semaphore::new(IN_FLIGHT_BYTES_MAX), line: Mutex::new(()) }
    }
}

/// The right to have one read in flight.
pub struct Room<'a> {
    _permit: Option<SemaphorePermit<'a>>,
}

impl LargeReads {
    /// Room for a read, if there is some without a wait.
    #[inline]
    pub fn try_reserve(&self, bytes: usize) -> Option<Room<'_>> {
        if bytes <= SMALL_BYTES {
            return Some(Room { _permit: None });
        }
        Some(Room { _permit: Some(self.room.try_acquire_many(permits(bytes)).ok()?) })
    }

    /// Waits for room, in turn with other gets. `None` if there is none by the deadline.
    pub async fn reserve_by(
        &self,
        host: &(dyn Host + 'static),
        bytes: usize,
        deadline: Time,
    ) -> Option<Room<'_>> {
        self.reserve_after(host, bytes, deadline, Some(&self.line)).await
    }

    async fn reserve_after(
        &self,
        host: &(dyn Host + 'static),
        bytes: usize,
        deadline: Time,
        line: Option<&Mutex<()>>,
    ) -> Option<Room<'_>> {
        if let Some(room) = self.try_reserve(bytes) {
            return Some(room);
        }
        Box::pin(host.timeout(deadline.saturating_sub(host.now()), self.wait(bytes, line))).await
    }

    async fn wait(&self, bytes: usize, line: Option<&Mutex<()>>) -> Room<'_> {
        let _first = match line {
            Some(line) => Some(line.lock().await),
            None => None,
        };
        Room { _permit: self.room.acquire_many(permits(bytes)).await.ok() }
    }

    /// [`Step::record`]. The value that it holds comes along if that is `wanted`, and there is room.
    pub async fn record(&self, step: &Step, source: Replica, wanted: bool) -> Result<Rc<Record>, Fault> {
        let room = match step.slot(source).sound_head(step.geometry(), step.bucket) {
            Some(Head::Record { extent, .. }) if wanted => self.try_reserve(extent.bytes as usize),
            _ => None,
        };
        step.record(source, room.is_some()).await
    }

    /// [`Step::fetch`], once there is room. A step must end soon, or it holds up grace. So after a while this gives
    /// up, and the call begins another step.
    pub async fn fetch(
        &self,
        step: &Step,
        source: Replica,
        entries: &[Entry],
        key: Option<&[u8]>,
    ) -> Result<(), Fault> {
        let context = step.context();
        let bytes = entries.iter().map(Entry::blob_bytes).sum();
        let deadline = context.tick_at.get() + context.timing.step_limit / 2;
        let _room = self.reserve_after(&*context.host, bytes, deadline, None).await.ok_or(Fault::Raced)?;
        step.fetch(source, entries, key).await
    }
}

fn permits(bytes: usize) -> u32 {
    bytes.min(IN_FLIGHT_BYTES_MAX) as u32
}

#[test]
fn a_step_waits_behind_one_get_however_many_are_waiting() {
    use std::task::{Context, Waker};

    let (reads, context) = (LargeReads::default(), &mut Context::from_waker(Waker::noop()));
    let in_flight = reads.try_reserve(IN_FLIGHT_BYTES_MAX);
    let mut gets =
        Vec::from_iter((0..10).map(|_| Box::pin(reads.wait(IN_FLIGHT_BYTES_MAX, Some(&reads.line)))));
    let mut step = Box::pin(reads.wait(IN_FLIGHT_BYTES_MAX, None));
    assert!(gets.iter_mut().chain([&mut step]).all(|wait| wait.as_mut().poll(context).is_pending()));
    drop(in_flight);
    assert!(gets[0].as_mut().poll(context).is_ready());
    assert!(step.as_mut().poll(context).is_ready());
}
