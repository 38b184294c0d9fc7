//! Watches the free lists while meta is down, so that each refusal as full can be held against what was left.
//!
//! It reads the regions' files, which no cut or frozen box gets in the way of. A segment's word is always flushed.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use history::{Change, Request};
use layout::{Geometry, Segment, Tier};

use crate::load::bytes_of;
use crate::record::{Rule, Window, now_ns};

/// A region file starts with the box's own header, without which the box refuses to start.
pub const REGION_HEADER_BYTES: u64 = 4096;

const LOOK_EVERY: Duration = Duration::from_millis(5);
/// A server that has found a free list empty does not look again for each call.
const MEMORY_NS: u64 = 200_000_000;
/// No call of a run writes more values or parts at once than this.
const PARTS_A_CALL_MAX: u64 = 3;
const PART_BYTES: usize = 32 << 10;
/// The key, the header, and the rounding of a record's size.
const OVERHEAD_BYTES: usize = 1024;

pub struct Watch {
    stop: mpsc::Sender<()>,
    thread: JoinHandle<Vec<Window>>,
}

impl Watch {
    pub fn start(geometry: Geometry, regions: Vec<PathBuf>) -> Watch {
        let (stop, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            let (mut windows, mut from_ns) = (Vec::<Window>::new(), now_ns());
            while stopped.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout) {
                let least = regions.iter().filter_map(|region| room_bytes(&geometry, region)).min();
                let at_ns = now_ns();
                if let Some(room_bytes) = least.filter(|&bytes| bytes < room_for(PART_BYTES)) {
                    let (rule, to_ns) = (Rule::FreeListEmpty { room_bytes }, at_ns + MEMORY_NS);
                    match windows.last_mut().filter(|last| last.rule == rule && last.to_ns >= from_ns) {
                        Some(last) => last.to_ns = to_ns,
                        None => windows.push(Window { label: "free list".into(), from_ns, to_ns, rule }),
                    }
                }
                from_ns = at_ns;
            }
            windows
        });
        Watch { stop, thread }
    }

    /// When a free list was out, and of what.
    pub fn end(self) -> Vec<Window> {
        drop(self.stop);
        self.thread.join().expect("the watch does not panic")
    }
}

/// The room that a box has for each part of a put. `None` for a disk that is gone or not formatted.
fn room_bytes(geometry: &Geometry, region: &Path) -> Option<u32> {
    let file = File::open(region).ok()?;
    let plan = geometry.plan(file.metadata().ok()?.len().checked_sub(REGION_HEADER_BYTES)?)?;
    let mut table = vec![0; plan.segments as usize * 8];
    file.read_exact_at(&mut table, REGION_HEADER_BYTES + plan.segment_table).ok()?;
    let room_bytes: u64 = layout::words(&table).map(|word| Segment::from_word(word).room_in(Tier::Put)).sum();
    let is_formatted = table.iter().any(|&byte| byte != 0);
    is_formatted.then(|| (room_bytes / PARTS_A_CALL_MAX).try_into().unwrap_or(u32::MAX))
}

fn room_for(value_bytes: usize) -> u32 {
    (value_bytes.min(PART_BYTES) * 9 / 8 + OVERHEAD_BYTES) as u32
}

/// The room that the largest part of a call needs. A get must be served whatever is left.
pub fn needed_bytes(request: &Request) -> u32 {
    let length = |key, value| bytes_of(key, value).len();
    match request {
        _ if request.is_read() => 0,
        &Request::Put { key, value, .. } | &Request::PutIf { key, value, .. } => room_for(length(key, value)),
        Request::Update { changes } => {
            let lengths = changes.iter().map(|&(key, ref change)| match *change {
                Change::Put { value, .. } => length(key, value),
                _ => 0,
            });
            room_for(lengths.max().unwrap_or(0))
        }
        _ => room_for(0),
    }
}
