//! Commands that are run to their end.

use std::path::PathBuf;
use std::process::{Command, Output, Stdio};
use std::sync::mpsc;
use std::thread;

use rustix::process::Signal;

use crate::PATIENCE;
use crate::process::signal;

/// The binary under test: the one that `PPOOL_BINARY` names, or else the one that Cargo left beside this program.
pub fn ppool_path() -> PathBuf {
    if let Some(path) = std::env::var_os("PPOOL_BINARY") {
        return path.into();
    }
    let mut directory = std::env::current_exe().expect("a running program has a path");
    directory.pop();
    // Cargo keeps tests one level below binaries.
    if directory.ends_with("deps") {
        directory.pop();
    }
    directory.join("ppool")
}

pub fn ppool(args: &[&str]) -> Command {
    let mut command = Command::new(ppool_path());
    command.args(args).stdin(Stdio::null());
    command
}

#[track_caller]
pub fn succeeds(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = finish(command);
    let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
    assert!(status.success(), "{command:?}: {status}\n{stdout}{stderr}");
    stdout.into()
}

/// The command must exit by itself with an error that contains `words`.
#[track_caller]
pub fn refuses(command: &mut Command, words: &str) {
    let Output { status, stderr, .. } = finish(command);
    let stderr = String::from_utf8_lossy(&stderr);
    assert!(status.code().is_some_and(|code| code != 0), "{command:?}: {status}\n{stderr}");
    assert!(stderr.contains(words), "{command:?} did not say {words:?}:\n{stderr}");
}

/// Like `Command::output`, with a limit on its time.
#[track_caller]
pub fn finish(command: &mut Command) -> Output {
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (pid, (sender, output)) = (child.id(), mpsc::channel());
    thread::spawn(move || sender.send(child.wait_with_output().unwrap()));
    let Ok(output) = output.recv_timeout(PATIENCE) else {
        signal(pid, Signal::KILL);
        panic!("{command:?} did not end");
    };
    output
}
