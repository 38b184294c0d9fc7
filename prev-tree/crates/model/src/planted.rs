//! Removes each rule of `planted/rules.toml` from a copy of the protocol crate, and has the model look for the gap.

use std::fs;

use anyhow::{Result, ensure};
pub use testkit::planted::Args;
use testkit::planted::{Bug, Kit};

const TABLE: &str = "rules.toml";

/// The model that runs the rules of the file which `bug` edits. To begin with it saves a minute for each bug.
fn nearest_model(bug: &Bug) -> &'static str {
    match bug.file().and_then(|file| file.file_stem()?.to_str()) {
        Some("growth") => "growth",
        Some("transaction") => "transactions",
        Some("election" | "term" | "voters") => "map",
        Some("witness") => "notch",
        _ => "bucket",
    }
}

/// Says how the model failed with `bug` in it, if it did.
fn hunt(kit: &Kit, number: usize, bug: &Bug, threads: usize) -> Result<Option<String>> {
    let bounds = match &bug.scenario {
        Some(large) => vec!["deep", large],
        None => vec!["small", "--first", nearest_model(bug)],
    };
    let search = kit.program(Some(number)).args(bounds).arg(format!("--threads={threads}")).output()?;
    let output = String::from_utf8_lossy(&[search.stdout, search.stderr].concat()).into_owned();
    fs::write(kit.directory.join(&bug.name).with_extension("txt"), &output)?;
    // A counter-example ends the search, so it comes after any complaint that a branch was not reached.
    let failure = output.lines().rfind(|line| line.contains("FAILED") || line.contains("panicked"));
    ensure!(failure.is_some() || search.status.success(), "the search for {} broke off:\n{output}", bug.name);
    Ok(failure.map(String::from))
}

/// Returns whether the model noticed every removal that is not harmless.
///
/// Each counter-example is left in the kit's directory.
pub fn run(args: &Args, threads: usize) -> Result<bool> {
    let kit = Kit::open(args, "ppool-model", TABLE, threads)?;
    if args.build_only {
        println!("{}", kit.directory.display());
        return Ok(true);
    }
    let mut as_expected = true;
    for (number, bug) in &kit.bugs {
        let failure = hunt(&kit, *number, bug, threads)?;
        as_expected &= failure.is_some() == bug.harmless.is_none();
        let verdict = match (failure, &bug.harmless) {
            (Some(failure), None) => failure,
            (Some(failure), Some(_)) => format!("NOT HARMLESS: {failure}"),
            (None, Some(reason)) => format!("harmless: {reason}"),
            (None, None) => format!("MISSED: {}", bug.rule),
        };
        println!("{:<28} {verdict}", bug.name);
    }
    Ok(as_expected)
}

#[test]
fn every_removal_of_a_rule_still_applies() -> Result<()> {
    testkit::planted::check_table(TABLE)
}
