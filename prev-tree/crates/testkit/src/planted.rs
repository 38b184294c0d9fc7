//! Building a copy of the tree with a whole table of bugs in it, for the simulator and for the model.
//!
//! The copy is built once. A function that some bugs edit gets one body for each of them, and the variable `PLANTED`
//! chooses among those when the program starts. Without it, the same program runs the code as it is.
//!
//! The programs and the table are left in one directory, the **kit**. A machine that has the kit needs no sources.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

use crate::edit::Edit;

/// Ends each file that has a bug.
const SWITCH: &str = r#"
static PLANTED: std::sync::LazyLock<Option<usize>> =
    std::sync::LazyLock::new(|| std::env::var("PLANTED").ok()?.parse().ok());
"#;

/// The arguments that both commands take.
#[derive(clap::Args)]
pub struct Args {
    /// The bugs to look for; all by default.
    names: Vec<String>,
    /// Takes only every Nth bug, so that N machines can share the table. I counts from 0.
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    shard: Shard,
    /// Only builds the kit, a directory with the programs and the table, and prints where it is.
    #[arg(long)]
    pub build_only: bool,
    /// Builds nothing, and uses this kit.
    #[arg(long, value_name = "DIRECTORY", conflicts_with = "build_only")]
    kit: Option<PathBuf>,
    /// Where the copy is built. It is kept, so that the next run is quick.
    #[arg(long, default_value_os_t = root().join("target/planted"))]
    directory: PathBuf,
}

#[derive(Clone, Copy)]
struct Shard {
    index: usize,
    count: usize,
}

impl FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Shard, Self::Err> {
        let parse = |(index, count): (&str, &str)| {
            Some(Shard { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let shard = text.split_once('/').and_then(parse).filter(|shard| shard.index < shard.count);
        shard.ok_or("give a share such as 0/8; the last of eight is 7/8")
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Table {
    bug: Vec<Bug>,
}

/// One entry of a table in `planted`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bug {
    pub name: String,
    pub rule: String,
    /// For the simulator: the test that fails, if the bug may be too rare for the random search.
    /// For the model: the large configuration that fails, if no small one does.
    pub scenario: Option<String>,
    /// For the model: why no write is lost without the rule, if that is so. The model is then expected to pass.
    pub harmless: Option<String>,
    edit: Vec<Edit>,
}

impl Bug {
    /// The first file that it edits.
    pub fn file(&self) -> Option<&Path> {
        self.edit.first().map(|edit| edit.file.as_path())
    }
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn read_table(path: &Path) -> Result<Vec<Bug>> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(toml::from_str::<Table>(&text)?.bug)
}

/// Fails if some edit of `table`, a file in `planted`, no longer fits the code.
pub fn check_table(table: &str) -> Result<()> {
    plant_all(&read_table(&root().join("planted").join(table))?).map(drop)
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
            let home = edit.home(&root().join("crates"));
            let home = home.with_context(|| format!("update {} in planted/", bug.name))?;
            edits.entry(home).or_default().push((number, edit));
        }
    }
    let plant_file = |(path, edits): (PathBuf, Vec<_>)| {
        let planted = plant(&fs::read_to_string(&path)?, &edits)
            .with_context(|| format!("update the edits of {} in planted/", path.display()))?;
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

/// One package's programs with every bug of a table in them.
pub struct Kit {
    pub directory: PathBuf,
    package: &'static str,
    /// Those that are to be looked for, each with its number in the table.
    pub bugs: Vec<(usize, Bug)>,
}

impl Kit {
    /// Builds the kit of `package` for `table`, a file in `planted`, unless `args` name one.
    pub fn open(args: &Args, package: &'static str, table: &str, threads: usize) -> Result<Kit> {
        let source =
            args.kit.as_ref().map_or_else(|| root().join("planted").join(table), |kit| kit.join(table));
        let bugs = read_table(&source)?;
        if let Some(name) = args.names.iter().find(|&name| bugs.iter().all(|bug| bug.name != *name)) {
            bail!("{table} has no bug called {name}");
        }
        let copy = args.directory.join(package);
        let directory = args.kit.clone().unwrap_or_else(|| copy.join("kit"));
        if args.kit.is_none() {
            build(&bugs, package, &copy, threads)?;
            fs::copy(source, directory.join(table))?;
        }
        let is_named = |(_, bug): &(usize, Bug)| args.names.is_empty() || args.names.contains(&bug.name);
        let named = bugs.into_iter().enumerate().filter(is_named);
        let bugs = named.skip(args.shard.index).step_by(args.shard.count).collect();
        Ok(Kit { directory: directory.canonicalize()?, package, bugs })
    }

    /// The package's binary, with the bug of this number or with none.
    pub fn program(&self, bug: Option<usize>) -> Command {
        self.command(self.package, bug)
    }

    /// The same for the tests of its library.
    pub fn tests(&self, bug: Option<usize>) -> Command {
        self.command(TESTS, bug)
    }

    fn command(&self, name: &str, bug: Option<usize>) -> Command {
        let mut command = Command::new(self.directory.join(name));
        command.env("PLANTED", bug.map(|number| number.to_string()).unwrap_or_default());
        command
    }
}

/// What a kit calls the tests of its package's library.
const TESTS: &str = "tests";

/// Leaves the programs in `kit` within `copy`.
fn build(bugs: &[Bug], package: &str, copy: &Path, threads: usize) -> Result<()> {
    let planted = plant_all(bugs)?;
    fs::create_dir_all(copy.join("kit"))?;
    for part in ["Cargo.toml", "Cargo.lock", "crates"] {
        mirror(&root().join(part), &copy.join(part), &planted)?;
    }
    let output = Command::new("cargo")
        .args([
            "build",
            "--bins",
            "--tests",
            "--package",
            package,
            "--message-format=json-render-diagnostics",
        ])
        .args(["--target-dir=target", &format!("--jobs={threads}")])
        .current_dir(copy)
        .env("CARGO_PROFILE_DEV_DEBUG", "false")
        .env("RUSTFLAGS", "--cap-lints=allow")
        .stderr(Stdio::inherit())
        .output()?;
    ensure!(output.status.success(), "the planted bugs do not build; update the table in planted/");
    let messages = String::from_utf8(output.stdout)?;
    for message in messages.lines().filter_map(|line| line.parse::<serde_json::Value>().ok()) {
        let Some(executable) = message["executable"].as_str() else { continue };
        let name = match (message["target"]["kind"][0].as_str(), message["profile"]["test"].as_bool()) {
            (Some("bin"), Some(false)) => package,
            (Some("lib"), Some(true)) => TESTS,
            _ => continue,
        };
        fs::copy(executable, copy.join("kit").join(name))?;
    }
    Ok(())
}
