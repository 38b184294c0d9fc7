//! Plants each bug of `planted/bugs.toml` in a copy of the tree, and has the simulator look for it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use anyhow::{Context, Result, bail};
use serde::Deserialize;

#[derive(clap::Args)]
pub struct Args {
    /// The bugs to plant; all by default.
    names: Vec<String>,
    /// How many seeds the random search may take for each.
    #[arg(long, default_value_t = 100_000)]
    seeds: u64,
    /// Leaves the scripts out, to show what the random search finds by itself.
    #[arg(long)]
    search_only: bool,
    /// Passed on to the random search.
    #[arg(long)]
    waive: Option<String>,
    /// One for each core by default.
    #[arg(long)]
    threads: Option<usize>,
    /// Where the copy is built. It is kept, so that the next run is quick.
    #[arg(long, default_value_os_t = root().join("target/planted"))]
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
    /// The test in `scenarios` that fails, for a bug that is too rare for the random search.
    scenario: Option<String>,

    edit: Vec<Edit>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Edit {
    /// Below `crates`.
    file: PathBuf,
    find: String,
    replace: String,
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn bugs() -> Result<Vec<Bug>> {
    Ok(toml::from_str::<Table>(&fs::read_to_string(root().join("planted/bugs.toml"))?)?.bug)
}

impl Edit {
    /// White space is ignored, so that reformatting does not undo an edit.
    fn apply(&self, source: &str) -> Result<String> {
        let visible = |text: &str| -> (Vec<usize>, Vec<u8>) {
            text.bytes().enumerate().filter(|(_, byte)| !byte.is_ascii_whitespace()).unzip()
        };
        let ((offsets, text), (_, wanted)) = (visible(source), visible(&self.find));
        let starts: Vec<_> = (0..text.len()).filter(|&start| text[start..].starts_with(&wanted)).collect();
        let [start] = starts[..] else {
            bail!(
                "`{}` occurs {} times in {}; update planted/bugs.toml",
                self.find,
                starts.len(),
                self.file.display()
            );
        };
        Ok([&source[..offsets[start]], &self.replace, &source[offsets[start + wanted.len() - 1] + 1..]]
            .concat())
    }
}

/// Writes only the files that differ, so that cargo rebuilds no more than it must.
fn mirror(from: &Path, to: &Path) -> Result<()> {
    if from.is_dir() {
        fs::create_dir_all(to)?;
        for entry in fs::read_dir(to)? {
            let entry = entry?;
            if !from.join(entry.file_name()).exists() {
                fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()))?;
            }
        }
        for entry in fs::read_dir(from)? {
            let name = entry?.file_name();
            mirror(&from.join(&name), &to.join(&name))?;
        }
    } else if fs::read(to).ok() != Some(fs::read(from)?) {
        fs::write(to, fs::read(from)?)?;
    }
    Ok(())
}

/// Builds the copy with `bug` in it, and says what found it, if anything did.
fn hunt(bug: &Bug, args: &Args) -> Result<Option<String>> {
    let mut originals = Vec::new();
    for edit in &bug.edit {
        let path = args.directory.join("crates").join(&edit.file);
        let source = fs::read_to_string(&path)?;
        fs::write(&path, edit.apply(&source)?)?;
        originals.push((path, source));
    }
    let mut cargo = Command::new("cargo");
    cargo
        .current_dir(&args.directory)
        .env("CARGO_TARGET_DIR", "target")
        .env("CARGO_PROFILE_DEV_DEBUG", "false");
    let threads = args.threads.map(|threads| threads.to_string());
    cargo.envs(threads.iter().map(|threads| ("CARGO_BUILD_JOBS", threads)));
    let sign = if let Some(scenario) = bug.scenario.as_ref().filter(|_| !args.search_only) {
        cargo.args(["test", "--package", "ppool-sim", "--lib", scenario]);
        "... FAILED"
    } else {
        cargo.args(["run", "--package", "ppool-sim", "--", "--failures-max", "1"]);
        cargo
            .arg(format!("--seeds=0..{}", args.seeds))
            .args(threads.map(|threads| format!("--threads={threads}")));
        cargo.args(args.waive.iter().map(|demands| format!("--waive={demands}")));
        " failed: "
    };
    let output = cargo.output()?;
    originals.into_iter().rev().try_for_each(|(path, source)| fs::write(path, source))?;
    let found =
        String::from_utf8_lossy(&output.stdout).lines().find(|line| line.contains(sign)).map(String::from);
    if found.is_none() && !output.status.success() {
        eprintln!("{}", String::from_utf8_lossy(&output.stderr));
        bail!("it did not build or run");
    }
    Ok(found)
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (mut bugs, mut missed) = (bugs()?, 0);
    if let Some(name) = args.names.iter().find(|&name| bugs.iter().all(|bug| bug.name != *name)) {
        bail!("planted/bugs.toml has no bug called {name}");
    }
    bugs.retain(|bug| args.names.is_empty() || args.names.contains(&bug.name));
    fs::create_dir_all(&args.directory)?;
    for part in ["Cargo.toml", "Cargo.lock", "crates"] {
        mirror(&root().join(part), &args.directory.join(part))?;
    }
    for bug in &bugs {
        let line =
            hunt(bug, &args).and_then(|found| found.context(bug.rule.clone())).unwrap_or_else(|error| {
                missed += 1;
                format!("MISSED: {error}")
            });
        println!("{:<32} {line:.120}", bug.name);
    }
    Ok(u8::from(missed > 0).into())
}

#[test]
fn every_planted_bug_still_applies() -> Result<()> {
    for bug in bugs()? {
        for edit in &bug.edit {
            let source = fs::read_to_string(root().join("crates").join(&edit.file))?;
            assert_ne!(edit.apply(&source).context(bug.name.clone())?, source);
        }
    }
    Ok(())
}
