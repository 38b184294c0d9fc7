//! `backups`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use indicatif::HumanBytes;

use super::directory::{Directory, Point};
use crate::options::progress;
use crate::say::say;

#[derive(clap::Args)]
pub struct ListArgs {
    /// Where `ppool backup` has written
    directory: PathBuf,
    /// Read every file, and not only its end
    // Off, as it takes as long as a restore's first pass. Turn it on to find damage before the backup is needed.
    #[arg(long)]
    verify: bool,
}

/// One line for each point. It exits with 1 if any cannot be restored.
pub fn list(ListArgs { directory, verify }: ListArgs) -> Result<ExitCode> {
    let directory = Directory::at(&directory)?;
    let hold = directory.hold()?;
    let mut points = directory.some_points(&hold)?.0;
    points.dedup_by_key(|point| point.number);
    let bar = progress(verify.then_some(points.len() as u64), "files");
    // The last point's number and id, if it can be restored.
    let (mut last, mut are_all_sound) = (None, true);
    for point in points {
        let id = check(&directory, point, last, verify);
        let (kind, bytes) = (
            if point.is_difference { "difference" } else { "full" },
            directory.path(point).metadata()?.len(),
        );
        let flaw = id.as_ref().err().map(|error| format!("  LOST: {error:#}")).unwrap_or_default();
        bar.suspend(|| say!("{}  {kind:10} {:>11}{flaw}", point.moment, HumanBytes(bytes).to_string()))?;
        bar.inc(1);
        are_all_sound &= id.is_ok();
        last = id.ok().map(|id| (point.number, id));
    }
    bar.finish_and_clear();
    Ok(if are_all_sound { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn check(directory: &Directory, point: Point, last: Option<(u64, u64)>, reads_all: bool) -> Result<u64> {
    let mut reader = directory.open(point)?;
    while reads_all
        && anyhow::Context::with_context(reader.next_block(), || directory.cannot_use(point))?.is_some()
    {}
    let follows = |parent| last.is_some_and(|(number, id)| (number + 1, id) == (point.number, parent));
    anyhow::ensure!(
        reader.footer.parent.is_none_or(follows),
        "the backup that it rests on is missing or lost"
    );
    Ok(reader.footer.id)
}
