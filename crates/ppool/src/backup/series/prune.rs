//! `prune`. It needs no pool. The new file is whole before any other is deleted, and those go from the newest back. So wherever
//! it stops, every point that is left can be restored.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use indicatif::HumanBytes;

use super::chain::Chain;
use super::directory::{Directory, Point};
use super::format::{Draft, Footer, Heading, Writer};
use super::time::Moment;
use crate::backup::partial::Partial;
use crate::job::Job;
use crate::say::say;

#[derive(clap::Args)]
pub struct PruneArgs {
    /// Where `ppool backup` has written
    directory: PathBuf,
    /// Give up the times before this one: seconds since 1970, or like 2027-01-10T08:30:00Z. The latest backup always stays
    #[arg(long, value_name = "TIME")]
    before: Moment,
}

pub fn prune(PruneArgs { directory, before }: PruneArgs) -> Result<()> {
    say!("{}", give_up_before(&Directory::at(&directory)?, before)?)
}

/// Keeps the point that a restore to `moment` would take, and all later ones. Returns what to tell the operator.
pub(super) fn give_up_before(directory: &Directory, moment: Moment) -> Result<String> {
    let hold = directory.hold()?;
    let points = directory.some_points(&hold)?;
    let Some(point) =
        points.last_by(Some(moment)).filter(|&it| points.0.iter().any(|other| is_spare(*other, it)))
    else {
        return Ok(format!("there is nothing to prune; the first backup is of {}", points.0[0].moment));
    };
    let (chain, first) = (Chain::to(directory, &points, point)?, Point { is_difference: false, ..point });
    let job = Job::new("pruning", None);
    // Nothing is given up for a file that cannot be read.
    let full = job.run(1, None, |_| match point.is_difference {
        true => make_full(&chain, &job).map(Some),
        false => chain.blocks().try_for_each(|block| block.map(drop)).map(|()| None),
    });
    let full = full.context("nothing was pruned")?.pop().flatten();
    drop(hold);

    let hold = directory.hold_alone()?;
    let points = directory.points(&hold)?;
    // Another prune may have been quicker.
    if let Some(full) = full.filter(|_| points.0.contains(&point) && !points.0.contains(&first)) {
        full.finish(&directory.path(first))?;
    }
    let (mut count, mut bytes) = (0, 0);
    for path in points.0.iter().rev().filter(|&&it| is_spare(it, first)).map(|&it| directory.path(it)) {
        (count, bytes) = (count + 1, bytes + path.metadata()?.len());
        fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
    }
    Ok(format!(
        "deleted {count} files of {}; the first backup is now that of {}",
        HumanBytes(bytes),
        first.moment
    ))
}

/// Whether a file is of no use once `first` is the first point, and full.
fn is_spare(file: Point, first: Point) -> bool {
    file.number < first.number || (file.number == first.number && file.is_difference)
}

fn make_full(chain: &Chain, job: &Job) -> Result<Partial> {
    let partial = Partial::create(&chain.directory.any_path())?;
    let writer = Writer::new(&partial.file)?;
    for live in chain.blocks() {
        let live = live?;
        let mut draft = Draft::new(Heading { is_from_nothing: true, ..live.heading });
        live.buckets.iter().filter(|it| !it.is_empty()).for_each(|bucket| draft.copy(bucket));
        if live.heading.is_from_nothing || live.buckets.iter().any(|it| !it.is_empty()) {
            writer.append(draft)?;
        }
        job.count(live.buckets.into_iter().map(|it| it.items().count() as u64).sum());
    }
    writer.finish(Footer { parent: None, ..chain.footer })?;
    partial.file.sync_all()?;
    Ok(partial)
}
