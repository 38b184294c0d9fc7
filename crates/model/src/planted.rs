//! Removes each rule of `planted/rules.toml` from a copy of the protocol crate, and has the model look for the gap.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use testkit::Edit;

/// The arguments of the command.
#[derive(clap::Args)]
pub struct Args {
    /// The rules to remove; all by default.
    names: Vec<String>,
    /// Where the copy is built. It is kept, so that the next run is quick.
    #[arg(long, default_value_os_t = root().join("target/planted-rules"))]
    directory: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Table {
    bug: Vec<Bug>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Bug {
    name: String,
    rule: String,
    /// Why no write is lost without the rule, if that is so. The model is then expected to pass.
    harmless: Option<String>,
    edit: Vec<Edit>,
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn bugs() -> Result<Vec<Bug>> {
    Ok(toml::from_str::<Table>(&fs::read_to_string(root().join("planted/rules.toml"))?)?.bug)
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    if !from.is_dir() {
        return Ok(fs::write(to, fs::read(from)?)?);
    }
    fs::create_dir_all(to)?;
    fs::read_dir(from)?.try_for_each(|entry| {
        let name = entry?.file_name();
        copy(&from.join(&name), &to.join(&name))
    })
}

/// Builds the copy with `bug` in it, and says how the model failed, if it did.
fn hunt(bug: &Bug, directory: &Path, threads: usize) -> Result<Option<String>> {
    copy(&root().join("crates/protocol"), &directory.join("crates/protocol"))?;
    for edit in &bug.edit {
        let path = directory.join("crates").join(&edit.file);
        fs::write(&path, edit.apply(&fs::read_to_string(&path)?)?)?;
    }
    let cargo = |arguments: &[&str]| {
        let mut cargo = Command::new("cargo");
        cargo.current_dir(directory).args(arguments);
        cargo.env("CARGO_TARGET_DIR", "target").env("CARGO_PROFILE_DEV_DEBUG", "false");
        cargo.env("CARGO_BUILD_JOBS", threads.to_string()).output()
    };
    let build = cargo(&["build", "--package", "ppool-model"])?;
    ensure!(
        build.status.success(),
        "{} does not build:\n{}",
        bug.name,
        String::from_utf8_lossy(&build.stderr)
    );

    let search = cargo(&["run", "--package", "ppool-model", "--", "small", &format!("--threads={threads}")])?;
    let output = String::from_utf8_lossy(&[search.stdout, search.stderr].concat()).into_owned();
    fs::write(directory.join(&bug.name).with_extension("txt"), &output)?;
    // A counter-example ends the search, so it comes after any complaint that a branch was not reached.
    let failure = output.lines().rfind(|line| line.contains("FAILED") || line.contains("panicked"));
    ensure!(failure.is_some() || search.status.success(), "the search for {} broke off:\n{output}", bug.name);
    Ok(failure.map(String::from))
}

/// Returns whether the model noticed every removal that is not harmless.
///
/// Each counter-example is left in the directory of the copy.
pub fn run(args: &Args, threads: usize) -> Result<bool> {
    let mut bugs = bugs()?;
    for name in &args.names {
        bugs.iter().find(|bug| bug.name == *name).with_context(|| format!("no rule is called {name}"))?;
    }
    bugs.retain(|bug| args.names.is_empty() || args.names.contains(&bug.name));
    fs::create_dir_all(&args.directory)?;
    for part in ["Cargo.toml", "Cargo.lock", "crates/model", "crates/testkit"] {
        copy(&root().join(part), &args.directory.join(part))?;
    }
    let mut as_expected = true;
    for bug in &bugs {
        let failure = hunt(bug, &args.directory, threads)?;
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
    for bug in bugs()? {
        for edit in &bug.edit {
            let source = fs::read_to_string(root().join("crates").join(&edit.file))?;
            assert_ne!(edit.apply(&source).context(bug.name.clone())?, source);
        }
    }
    Ok(())
}
