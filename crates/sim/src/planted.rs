//! Plants the bugs of `planted/bugs.toml` in a copy of the tree, and has the simulator look for each.
//!
//! The copy is built once. A function that some bugs edit gets one body for each of them, and the variable `PLANTED`
//! chooses among those when the program starts. Without it, the same program runs the code as it is.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::sync::Mutex;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use testkit::Edit;

/// Ends each file that has a bug.
const SWITCH: &str = r#"
static PLANTED: std::sync::LazyLock<Option<usize>> =
    std::sync::LazyLock::new(|| std::env::var("PLANTED").ok()?.parse().ok());
"#;

#[derive(clap::Args)]
pub struct Args {
    /// The bugs to look for; all by default.
    names: Vec<String>,
    /// The seeds that the random search may take for each. A bug that it misses is left to its script.
    #[arg(long, default_value = "0..5000", value_parser = crate::parse_range)]
    seeds: Range<u64>,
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
    /// The test that fails, for a bug that may be too rare for the random search.
    scenario: Option<String>,
    edit: Vec<Edit>,
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn bugs() -> Result<Vec<Bug>> {
    Ok(toml::from_str::<Table>(&fs::read_to_string(root().join("planted/bugs.toml"))?)?.bug)
}

/// The inside of the outermost function around `span`. It relies on rustfmt's indentation.
fn body_around(source: &str, span: &Range<usize>) -> Option<Range<usize>> {
    source.match_indices("fn ").find_map(|(at, _)| {
        let before = source[..at].rsplit('\n').next()?;
        before.split_whitespace().all(|word| word == "async" || word.starts_with("pub")).then_some(())?;
        let indent = &before[..before.len() - before.trim_start().len()];
        let start = at + source[at..].find("{\n")? + 1;
        let end = start + source[start..].find(&format!("\n{indent}}}\n"))?;
        let has_body = !source[at..start].contains(";\n");
        (has_body && start <= span.start && span.end <= end).then_some(start..end)
    })
}

/// `source` with the edits of all bugs in it, each under its bug's number.
fn plant(source: &str, edits: &[(usize, &Edit)]) -> Result<String> {
    let mut functions = BTreeMap::<_, BTreeMap<_, String>>::new();
    for &(number, edit) in edits {
        let body = body_around(source, &edit.locate(source)?)
            .with_context(|| format!("`{}` is not within one function", edit.find))?;
        let variants = functions.entry((body.start, body.end)).or_default();
        let variant = variants.entry(number).or_insert_with(|| source[body].into());
        *variant = edit.apply(variant)?;
    }
    let mut planted = format!("{source}{SWITCH}");
    for ((start, end), variants) in functions.into_iter().rev() {
        let arms: Vec<_> =
            variants.iter().map(|(number, body)| format!("Some({number}) => {{{body}\n}}")).collect();
        let switch = format!("match *PLANTED {{ {} _ => {{{}\n}} }}", arms.concat(), &source[start..end]);
        planted.replace_range(start..end, &switch);
    }
    Ok(planted)
}

/// The new text of each file that has a bug.
fn plant_all(bugs: &[Bug]) -> Result<BTreeMap<PathBuf, String>> {
    let mut edits = BTreeMap::<_, Vec<_>>::new();
    for (number, bug) in bugs.iter().enumerate() {
        for edit in &bug.edit {
            edits.entry(root().join("crates").join(&edit.file)).or_default().push((number, edit));
        }
    }
    let plant_file = |(path, edits): (PathBuf, Vec<_>)| {
        let planted = plant(&fs::read_to_string(&path)?, &edits).context("update planted/bugs.toml")?;
        Ok((path, planted))
    };
    edits.into_iter().map(plant_file).collect()
}

/// Writes only the files that differ, so that cargo rebuilds no more than it must.
fn mirror(from: &Path, to: &Path, planted: &BTreeMap<PathBuf, String>) -> Result<()> {
    if from.is_file() {
        let bytes = planted.get(from).map_or_else(|| fs::read(from), |text| Ok(text.clone().into()))?;
        if fs::read(to).ok().as_ref() != Some(&bytes) {
            fs::write(to, bytes)?;
        }
        return Ok(());
    }
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(to)? {
        let entry = entry?;
        if !from.join(entry.file_name()).exists() {
            fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()))?;
        }
    }
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        mirror(&from.join(&name), &to.join(&name), planted)?;
    }
    Ok(())
}

/// The simulator and its scripts, with every bug in them.
struct Programs {
    search: PathBuf,
    scripts: PathBuf,
}

impl Programs {
    fn build(bugs: &[Bug], directory: &Path, threads: usize) -> Result<Programs> {
        let planted = plant_all(bugs)?;
        fs::create_dir_all(directory)?;
        for part in ["Cargo.toml", "Cargo.lock", "crates"] {
            mirror(&root().join(part), &directory.join(part), &planted)?;
        }
        let output = Command::new("cargo")
            .args(["test", "--no-run", "--package=ppool-sim", "--message-format=json-render-diagnostics"])
            .args(["--target-dir=target", &format!("--jobs={threads}")])
            .current_dir(directory)
            .env("CARGO_PROFILE_DEV_DEBUG", "false")
            .env("RUSTFLAGS", "--cap-lints=allow")
            .stderr(Stdio::inherit())
            .output()?;
        ensure!(output.status.success(), "the planted bugs do not build; update planted/bugs.toml");
        let messages = String::from_utf8(output.stdout)?;
        let mut messages = messages.lines().filter_map(|line| line.parse::<serde_json::Value>().ok());
        let scripts = messages
            .find(|message| message["target"]["kind"][0] == "lib" && message["executable"].is_string())
            .and_then(|message| message["executable"].as_str().map(PathBuf::from))
            .context("cargo built no scripts")?;
        Ok(Programs { search: directory.join("target/debug/ppool-sim"), scripts })
    }

    /// The first seed that fails, and why.
    fn first_failure(&self, bug: Option<usize>, seeds: Range<u64>) -> Result<Option<(u64, String)>> {
        let output = with_bug(&self.search, bug)
            .args(["--failures-max=1", "--threads=1", &format!("--seeds={seeds:?}")])
            .output()?;
        let failure = String::from_utf8_lossy(&output.stdout).lines().find_map(|line| {
            let (seed, why) = line.strip_prefix("seed ")?.split_once(" failed: ")?;
            Some((seed.parse().ok()?, why.to_owned()))
        });
        ensure!(failure.is_some() || output.status.success(), "the search ended with {}", output.status);
        Ok(failure)
    }

    fn script_fails(&self, bug: Option<usize>, name: &str) -> Result<bool> {
        let output = with_bug(&self.scripts, bug).args(["--test-threads=1", name]).output()?;
        Ok(!output.status.success())
    }

    /// A seed or a script that also fails without the bug has not caught it.
    fn hunt(&self, number: usize, bug: &Bug, mut seeds: Range<u64>) -> Result<(Finder, String)> {
        while !seeds.is_empty()
            && let Some((seed, why)) = self.first_failure(Some(number), seeds.clone())?
        {
            if self.first_failure(None, seed..seed + 1)?.is_none() {
                return Ok((Finder::Search, format!("seed {seed}: {why}")));
            }
            seeds.start = seed + 1;
        }
        match &bug.scenario {
            Some(name) if self.script_fails(Some(number), name)? && !self.script_fails(None, name)? => {
                Ok((Finder::Script, format!("script {name}")))
            }
            _ => Ok((Finder::Nothing, format!("MISSED: {}", bug.rule))),
        }
    }
}

fn with_bug(program: &Path, bug: Option<usize>) -> Command {
    let mut command = Command::new(program);
    command.env("PLANTED", bug.map(|number| number.to_string()).unwrap_or_default());
    command
}

#[derive(Clone, Copy, PartialEq)]
enum Finder {
    Search,
    Script,
    Nothing,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let bugs = bugs()?;
    if let Some(name) = args.names.iter().find(|&name| bugs.iter().all(|bug| bug.name != *name)) {
        bail!("planted/bugs.toml has no bug called {name}");
    }
    let threads = args.threads.map_or_else(|| std::thread::available_parallelism().map(usize::from), Ok)?;
    let programs = Programs::build(&bugs, &args.directory, threads)?;
    let is_wanted = |(_, bug): &(usize, &Bug)| args.names.is_empty() || args.names.contains(&bug.name);
    let waiting = Mutex::new(bugs.iter().enumerate().filter(is_wanted));
    let next = || waiting.lock().expect("no hunt panics").next();
    let hunt = |(number, bug): (usize, &Bug)| {
        let outcome = programs.hunt(number, bug, args.seeds.clone());
        let (finder, line) = outcome.unwrap_or_else(|error| (Finder::Nothing, format!("MISSED: {error}")));
        println!("{number:>3} {:<32} {line:.140}", bug.name);
        finder
    };
    let finders: Vec<Finder> = std::thread::scope(|scope| {
        let work = || std::iter::from_fn(next).map(hunt).collect::<Vec<_>>();
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("no hunt panics")).collect()
    });
    let count = |wanted| finders.iter().filter(|&&finder| finder == wanted).count();
    println!(
        "{} bugs: the search found {}, scripts {} more, and {} were missed",
        finders.len(),
        count(Finder::Search),
        count(Finder::Script),
        count(Finder::Nothing)
    );
    Ok(u8::from(count(Finder::Nothing) > 0).into())
}

#[test]
fn every_planted_bug_still_applies() -> Result<()> {
    plant_all(&bugs()?).map(drop)
}
