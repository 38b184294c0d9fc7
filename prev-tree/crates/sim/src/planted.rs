//! Plants the bugs of `planted/bugs.toml` in a copy of the tree, and has the simulator look for each.

use std::ops::Range;
use std::process::ExitCode;
use std::sync::Mutex;

use anyhow::{Result, ensure};
use testkit::planted::{self, Bug, Kit};

const TABLE: &str = "bugs.toml";

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    table: planted::Args,
    /// The seeds that the random search may take for each bug that has no script, or that its script misses.
    #[arg(long, default_value = "0..5000", value_parser = crate::parse_range)]
    seeds: Range<u64>,
    /// One for each core by default.
    #[arg(long)]
    threads: Option<usize>,
}

/// The first seed that fails, and why.
fn first_failure(kit: &Kit, bug: Option<usize>, seeds: Range<u64>) -> Result<Option<(u64, String)>> {
    let output =
        kit.program(bug).args(["--failures-max=1", "--threads=1", &format!("--seeds={seeds:?}")]).output()?;
    let failure = String::from_utf8_lossy(&output.stdout).lines().find_map(|line| {
        let (seed, why) = line.strip_prefix("seed ")?.split_once(" failed: ")?;
        Some((seed.parse().ok()?, why.to_owned()))
    });
    ensure!(failure.is_some() || output.status.success(), "the search ended with {}", output.status);
    Ok(failure)
}

fn script_fails(kit: &Kit, bug: Option<usize>, name: &str) -> Result<bool> {
    let output = kit.tests(bug).args(["--test-threads=1", name]).output()?;
    Ok(!output.status.success())
}

/// A seed or a script that also fails without the bug has not caught it.
fn hunt(kit: &Kit, number: usize, bug: &Bug, mut seeds: Range<u64>) -> Result<(Finder, String)> {
    if let Some(name) = &bug.scenario
        && script_fails(kit, Some(number), name)?
        && !script_fails(kit, None, name)?
    {
        return Ok((Finder::Script, format!("script {name}")));
    }
    while !seeds.is_empty()
        && let Some((seed, why)) = first_failure(kit, Some(number), seeds.clone())?
    {
        if first_failure(kit, None, seed..seed + 1)?.is_none() {
            return Ok((Finder::Search, format!("seed {seed}: {why}")));
        }
        seeds.start = seed + 1;
    }
    Ok((Finder::Nothing, format!("MISSED: {}", bug.rule)))
}

#[derive(Clone, Copy, PartialEq)]
enum Finder {
    Search,
    Script,
    Nothing,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let threads = args.threads.map_or_else(|| std::thread::available_parallelism().map(usize::from), Ok)?;
    let kit = Kit::open(&args.table, "ppool-sim", TABLE, threads)?;
    if args.table.build_only {
        println!("{}", kit.directory.display());
        return Ok(ExitCode::SUCCESS);
    }
    let waiting = Mutex::new(kit.bugs.iter());
    let next = || waiting.lock().expect("no hunt panics").next();
    let report = |&(number, ref bug): &(usize, Bug)| {
        let outcome = hunt(&kit, number, bug, args.seeds.clone());
        let (finder, line) = outcome.unwrap_or_else(|error| (Finder::Nothing, format!("MISSED: {error}")));
        println!("{number:>3} {:<32} {line:.140}", bug.name);
        finder
    };
    let finders: Vec<Finder> = std::thread::scope(|scope| {
        let work = || std::iter::from_fn(next).map(report).collect::<Vec<_>>();
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("no hunt panics")).collect()
    });
    let count = |wanted| finders.iter().filter(|&&finder| finder == wanted).count();
    println!(
        "{} bugs: scripts found {}, the search {} more, and {} were missed",
        finders.len(),
        count(Finder::Script),
        count(Finder::Search),
        count(Finder::Nothing)
    );
    Ok(u8::from(count(Finder::Nothing) > 0).into())
}

#[test]
fn every_planted_bug_still_applies() -> Result<()> {
    planted::check_table(TABLE)
}
