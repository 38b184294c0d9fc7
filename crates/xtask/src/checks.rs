//! What CI checks. One run tells all: it goes on after a failure, and names every failure at its end.

use std::process::Stdio;

use anyhow::{Result, ensure};

use crate::shell::{command, run_reading};

pub const LINTS: &[&str] = &[
    "cargo fmt --check",
    "cargo xtask structure",
    "cargo clippy --locked --all-targets -- -D warnings",
    "cargo doc --locked --no-deps --document-private-items",
];
/// The first includes the examples in the documentation.
pub const TESTS: &[&str] =
    &["cargo test --locked --no-fail-fast", "cargo run --locked --package ppool-sim -- --seeds 0..10000"];

pub fn run_all(checks: &[&str]) -> Result<()> {
    let mut failures = Vec::new();
    for check in checks {
        let mut check = command(check);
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
    let said = run_all(&["false first", "true second", "false third"]).unwrap_err().to_string();
    assert_eq!(["first", "second", "third"].map(|name| said.contains(name)), [true, false, true], "{said}");
}
