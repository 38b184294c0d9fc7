//! Starting, signalling and ending a process.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use crate::PATIENCE;

/// A child that is killed when dropped, with its process group if it leads one.
pub struct Process(pub Child);

impl Process {
    pub fn spawn(command: &mut Command) -> io::Result<Process> {
        command.spawn().map(Process)
    }

    /// Appends all that the process prints to `log`.
    pub fn spawn_logged(command: &mut Command, log: &Path) -> io::Result<Process> {
        let log = open_log(log)?;
        Process::spawn(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log))
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    pub fn ended(&mut self) -> io::Result<Option<ExitStatus>> {
        self.0.try_wait()
    }

    /// Fails if the process has ended by itself. After a SIGSTOP, returns once all its threads stand still.
    pub fn signal(&mut self, signal: Signal) -> io::Result<()> {
        if let Some(status) = self.ended()? {
            return Err(io::Error::other(format!("it has ended by itself ({status}); see its log")));
        }
        send(self.pid(), signal)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            let _ = kill_process_group(Pid::from_child(&self.0), Signal::KILL);
        }
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub(crate) fn open_log(path: &Path) -> io::Result<File> {
    File::options().create(true).append(true).open(path)
}

/// Like [`Process::signal`], for a process that need not be our child.
#[track_caller]
pub fn signal(pid: u32, signal: Signal) {
    send(pid, signal).unwrap();
}

fn send(pid: u32, signal: Signal) -> io::Result<()> {
    kill_process(Pid::from_raw(pid as i32).ok_or(io::ErrorKind::InvalidInput)?, signal)?;
    let deadline = Instant::now() + PATIENCE;
    while signal == Signal::STOP && !is_stopped(pid)? {
        if Instant::now() > deadline {
            return Err(io::Error::other(format!("process {pid} did not stop")));
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    Ok(())
}

fn is_stopped(pid: u32) -> io::Result<bool> {
    let runs = |thread: fs::DirEntry| {
        fs::read_to_string(thread.path().join("stat")).is_ok_and(|stat| !stat.contains(") T "))
    };
    Ok(!fs::read_dir(format!("/proc/{pid}/task"))?.flatten().any(runs))
}

/// False also for a process that has ended and not yet been reaped.
pub fn is_running(pid: u32) -> bool {
    // The main thread can be a zombie while the others still hold the sockets and locks.
    let has_ended = |status: String| status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    !fs::read_to_string(format!("/proc/{pid}/status")).map_or(true, has_ended)
}
