//! Runs other programs.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};

pub fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).expect("this crate is in crates/")
}

/// A command that runs at the root of the repository. Single spaces part its words.
pub fn command(line: &str) -> Command {
    let mut words = line.split(' ');
    let mut command = Command::new(words.next().expect("there is a first word"));
    command.args(words).current_dir(root());
    // Cargo set these for us. Build scripts watch them, so everything would be built again.
    let is_ours = |name: &String| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
    for name in std::env::vars().map(|(name, _)| name).filter(is_ours) {
        command.env_remove(name);
    }
    command
}

pub fn run(command: &mut Command) -> Result<()> {
    run_reading(command, |_| {})
}

/// If the command's output is piped, `read` gets each line of it.
pub fn run_reading(command: &mut Command, mut read: impl FnMut(&str)) -> Result<()> {
    let words = std::iter::once(command.get_program()).chain(command.get_args());
    let line = Vec::from_iter(words.map(|word| word.to_string_lossy())).join(" ");
    eprintln!("$ {line}");
    let began = Instant::now();
    let mut child = command.spawn().with_context(|| format!("cannot start `{line}`"))?;
    for said in child.stdout.take().into_iter().flat_map(|output| BufReader::new(output).split(b'\n')) {
        read(&String::from_utf8_lossy(&said?));
    }
    let status = child.wait()?;
    ensure!(status.success(), "`{line}` failed ({status})");
    eprintln!("done in {:.0?}: {line}", began.elapsed());
    Ok(())
}
