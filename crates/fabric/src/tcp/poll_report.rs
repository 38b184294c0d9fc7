//! Tells a benchmark how long each thread has polled in vain. To the system such a thread is always busy.
//!
//! If a directory is named, a thread keeps its total there in the file `polled-THREAD_ID`, in nanoseconds.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

/// The environment variable that names the directory.
pub const POLL_REPORT_VARIABLE: &str = "PPOOL_POLL_REPORTS";
const WRITE_EVERY_NS: u64 = 10_000_000;
/// A round of the polling loop that takes longer than this many of the shortest has done some work.
const EMPTY_ROUND_FACTOR: u64 = 3;

static DIRECTORY: OnceLock<Option<PathBuf>> = OnceLock::new();

/// Names the directory for this process, if none of its threads has polled yet.
pub fn report_polls_in(directory: &Path) {
    let _ = DIRECTORY.set(Some(directory.to_owned()));
}

pub(super) struct PollReport {
    file: File,
    shortest_round_ns: u64,
    total_ns: u64,
    written_ns: u64,
}

impl PollReport {
    pub fn open() -> Option<PollReport> {
        let directory = DIRECTORY.get_or_init(|| std::env::var_os(POLL_REPORT_VARIABLE).map(PathBuf::from));
        let name = format!("polled-{}", rustix::thread::gettid().as_raw_nonzero());
        let file = File::create(directory.as_ref()?.join(name)).ok()?;
        Some(PollReport { file, shortest_round_ns: 1000, total_ns: 0, written_ns: 0 })
    }

    pub fn note_round(&mut self, length_ns: u64) {
        self.shortest_round_ns = self.shortest_round_ns.min(length_ns);
        if length_ns <= self.shortest_round_ns * EMPTY_ROUND_FACTOR {
            self.total_ns += length_ns;
        }
        if self.total_ns - self.written_ns >= WRITE_EVERY_NS {
            self.written_ns = self.total_ns;
            let _ = self.file.write_all_at(self.total_ns.to_string().as_bytes(), 0);
        }
    }
}
