//! `ppool up`, and the nodes that it lists.

use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::{fs, thread};

use serde::Deserialize;

use crate::PATIENCE;
use crate::process::{Process, open_log};

/// An entry of `nodes.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub pid: u32,
    pub argv: Vec<String>,
    pub addr: String,
    pub file: Option<PathBuf>,
}

impl Node {
    /// The nodes of the pool that `up` keeps in `directory`.
    pub fn list(directory: &Path) -> io::Result<Vec<Node>> {
        Ok(serde_json::from_slice(&fs::read(directory.join("nodes.json"))?)?)
    }

    /// Where the node listens, for metrics too.
    pub fn addresses(&self) -> impl Iterator<Item = &String> {
        let metrics = self.argv.iter().skip_while(|word| *word != "--metrics").nth(1);
        std::iter::once(&self.addr).chain(metrics)
    }

    /// The command that starts this node again.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.argv[0]);
        command.args(&self.argv[1..]);
        command
    }

    /// The value of one of the node's flags.
    pub fn flag(&self, name: &str) -> Option<&str> {
        self.argv.iter().skip_while(|word| *word != name).nth(1).map(String::as_str)
    }
}

/// Starts `command`, which is a `ppool up`, and waits until it says `ready`.
pub fn start_up(command: &mut Command, log: &Path) -> io::Result<Process> {
    let mut up = Process::spawn(command.stdout(Stdio::piped()).stderr(open_log(log)?))?;
    let output = up.0.stdout.take().expect("it is piped");
    let (sender, first_line) = mpsc::channel();
    thread::spawn(move || sender.send(BufReader::new(output).lines().next()));
    match first_line.recv_timeout(PATIENCE) {
        Ok(Some(Ok(line))) if line.starts_with("ready") => Ok(up),
        other => {
            let logged = fs::read_to_string(log)?;
            Err(io::Error::other(format!("the pool did not start; up printed {other:?}\n{logged}")))
        }
    }
}
