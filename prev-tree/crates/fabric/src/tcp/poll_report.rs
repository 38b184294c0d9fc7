//! Tells a benchmark how long each thread has polled in vain. To the system such a thread is always busy.
//!
//! If a directory is named, a thread keeps its total there in the file `polled-THREAD_ID`, in nanoseconds.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The environment variable that names the directory.
// Gain, not measured: a report of CPU time can leave out idle polling (journal/measuring.md). Off, as only `bench`
// reads the files. It sets this for its own pool.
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
    /// When the last round ended.
    ended_ns: u64,
    polled_ns: u64,
    /// Only of a thread that shares its core.
    worked_ns: u64,
    write_at_ns: u64,
}

impl PollReport {
    pub fn open() -> Option<PollReport> {
        let directory = DIRECTORY.get_or_init(|| std::env::var_os(POLL_REPORT_VARIABLE).map(PathBuf::from));
        let name = format!("polled-{}", rustix::thread::gettid().as_raw_nonzero());
        let file = File::create(directory.as_ref()?.join(name)).ok()?;
        let (ended_ns, polled_ns, worked_ns, write_at_ns) = Default::default();
        Some(PollReport { file, shortest_round_ns: 1000, ended_ns, polled_ns, worked_ns, write_at_ns })
    }

    /// For a thread that has its core to itself.
    pub fn note_round(&mut self, round: Range<u64>) {
        // The moment between two rounds counts too, unless the thread slept in it.
        let gap_ns = round.start - std::mem::replace(&mut self.ended_ns, round.end);
        let length_ns = round.end - round.start + gap_ns.min(self.shortest_round_ns);
        self.shortest_round_ns = self.shortest_round_ns.min(length_ns);
        if length_ns <= self.shortest_round_ns * EMPTY_ROUND_FACTOR {
            self.polled_ns += length_ns;
        }
        self.write_if_due(round.end, |report| report.polled_ns);
    }

    /// For a thread that shares its core. All its time but the turns with input is polling, the switches included.
    pub fn note_turn(&mut self, turn: Range<u64>, had_input: bool) {
        self.worked_ns += if had_input { turn.end - turn.start } else { 0 };
        self.write_if_due(turn.end, |report| {
            let ran = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
            (ran.as_nanos() as u64).saturating_sub(report.worked_ns)
        });
    }

    fn write_if_due(&mut self, now_ns: u64, total_ns: impl FnOnce(&PollReport) -> u64) {
        if now_ns >= self.write_at_ns {
            self.write_at_ns = now_ns + WRITE_EVERY_NS;
            let _ = self.file.write_all_at(format!("{:20}", total_ns(self)).as_bytes(), 0);
        }
    }
}
