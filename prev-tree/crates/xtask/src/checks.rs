//! What CI checks. One run tells all: it goes on after a failure, and names every failure at its end.

use std::process::{Command, Stdio};

use anyhow::{Result, ensure};

use crate::shell::{command, run_reading};

const LINTS: &[&str] = &[
    "cargo fmt --check",
    "cargo xtask structure",
    "cargo clippy --locked --all-targets -- -D warnings",
    "cargo doc --locked --no-deps --document-private-items",
];

pub fn lints() -> impl Iterator<Item = Command> {
    LINTS.iter().copied().map(command)
}

/// The first includes the examples in the documentation.
pub fn tests() -> Result<[Command; 2]> {
    // The tests have built it. `cargo run` would choose other features, and compile most crates again.
    let mut search = Command::new(std::env::current_exe()?.with_file_name("ppool-sim"));
    search.args(["--seeds", "0..10000"]);
    Ok([command("cargo test --locked --no-fail-fast"), search])
}

pub fn run_all(checks: impl IntoIterator<Item = Command>) -> Result<()> {
    let mut failures = Vec::new();
    for mut check in checks {
        let outcome = run_reading(check.env("RUSTDOCFLAGS", "-D warnings").stdout(Stdio::piped()), |line| {
            println!("{line}");
            failures.extend(line.strip_suffix(" ... FAILED").map(str::to_owned));
        });
        failures.extend(outcome.err().map(|error| format!("{error:#}")));
    }
    ensure!(failures.is_empty(), "these have failed:\n  {}", failures.join("\n  "));
    Ok(())
}

#[test]
fn a_failed_check_hides_no_later_one() {
    let said = run_all(["false first", "true second", "false third"].map(command)).unwrap_err().to_string();
    assert_eq!(["first", "second", "third"].map(|name| said.contains(name)), [true, false, true], "{said}");
}
