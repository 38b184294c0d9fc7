//! A process of `follow`, for the tests of that.

use std::fs;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::*;

pub struct Follower {
    pub process: Process,
    log: String,
}

impl Pair {
    pub fn follow_command(&self, flags: &[&str]) -> Command {
        self.pool.command(&[&["follow", &self.address, "--threads", "2"], flags].concat())
    }

    pub fn begin_to_follow(&self, flags: &[&str]) -> Follower {
        let log = self.pool.path(&format!("follow-{}.log", rand::random::<u32>()));
        let process = Process::spawn_logged(&mut self.follow_command(flags), log.as_ref()).unwrap();
        Follower { process, log }
    }

    /// Returns once it has caught up.
    pub fn follow(&self, flags: &[&str]) -> Follower {
        let mut follower = self.begin_to_follow(flags);
        follower.await_lines("caught up", 1);
        follower
    }

    /// Waits until the pool has all of the peer's writes.
    pub fn settle(&self) {
        let mut theirs = self.theirs();
        theirs.call(&["INCR", "settled"]);
        eventually("the pool has caught up", || theirs.call(&["WAIT", "1", "1000"]) == Reply::Integer(1));
    }
}

impl Follower {
    pub fn count(&self, start: &str) -> usize {
        fs::read_to_string(&self.log).unwrap().lines().filter(|line| line.starts_with(start)).count()
    }

    #[track_caller]
    pub fn await_lines(&mut self, start: &str, count: usize) {
        eventually(start, || {
            assert_eq!(self.process.ended().unwrap(), None);
            self.count(start) >= count
        });
    }

    #[track_caller]
    pub fn ends_with(mut self, code: i32, words: &str) {
        eventually("it has ended", || self.process.ended().unwrap().is_some());
        let log = fs::read_to_string(&self.log).unwrap();
        assert!(self.process.ended().unwrap().unwrap().code() == Some(code) && log.contains(words), "{log}");
    }

    /// Asks it to stop, and keeps calling `write` until it has ended. It must fail, unless the writer has really paused.
    #[track_caller]
    pub fn fails_to_stop_beside(mut self, mut write: impl FnMut()) {
        let (mut sent_at, mut longest_rest) = (Instant::now(), Duration::ZERO);
        write();
        self.signal(Signal::TERM);
        eventually("it has ended", || {
            let before = std::mem::replace(&mut sent_at, Instant::now());
            write();
            longest_rest = longest_rest.max(before.elapsed());
            self.process.ended().unwrap().is_some()
        });
        if longest_rest < Duration::from_secs(1) {
            self.ends_with(2, "still takes writes");
        }
    }

    pub fn signal(&mut self, signal: Signal) {
        self.process.signal(signal).unwrap();
    }

    #[track_caller]
    pub fn stop(mut self) {
        self.signal(Signal::TERM);
        self.ends_with(0, "stopped");
    }
}

pub fn any_pair() -> Option<Pair> {
    Some(Pair::start(&peers().pop()?))
}
