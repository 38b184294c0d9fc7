//! `backups`.

use std::collections::{BTreeMap, HashSet};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use indicatif::HumanBytes;
use tree::NodeId;

use super::directory::{Directory, Point};
use super::inventory::{Changes, Inventory};
use crate::options::progress;
use crate::role::quoted;
use crate::say::say;

#[derive(clap::Args)]
pub struct ListArgs {
    /// Where `ppool backup` has written
    directory: PathBuf,
    /// Read every file, and not only its end, and see that each large collection has all its parts
    // Off, as it takes as long as a restore's first pass. Turn it on to find damage before the backup is needed.
    #[arg(long)]
    verify: bool,
}

/// One line for each point. It exits with 1 if any cannot be restored whole.
pub fn list(ListArgs { directory, verify }: ListArgs) -> Result<ExitCode> {
    let directory = Directory::at(&directory)?;
    let hold = directory.hold()?;
    let points = directory.some_points(&hold)?;
    let bar = progress(verify.then_some(points.each().count() as u64), "files");
    let (mut survey, mut are_all_sound) = (Survey::of(&directory, verify), true);
    for point in points.each() {
        let flaw = match survey.check(point) {
            Ok(damaged) if damaged.is_empty() => String::new(),
            Ok(damaged) => {
                format!("  LOST: parts of {}", Vec::from_iter(damaged.keys().map(|it| quoted(it))).join(", "))
            }
            Err(error) => format!("  LOST: {error:#}"),
        };
        let (kind, bytes) = (
            if point.is_difference { "difference" } else { "full" },
            directory.path(point).metadata()?.len(),
        );
        bar.suspend(|| say!("{}  {kind:10} {:>11}{flaw}", point.moment, HumanBytes(bytes).to_string()))?;
        bar.inc(1);
        are_all_sound &= flaw.is_empty();
    }
    bar.finish_and_clear();
    Ok(if are_all_sound { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Checks the points of a directory, from the first on.
pub(super) struct Survey<'a> {
    directory: &'a Directory,
    reads_all: bool,
    /// The last point's number and id, if it can be restored.
    last: Option<(u64, u64)>,
    inventory: Inventory,
}

impl<'a> Survey<'a> {
    pub(super) fn of(directory: &'a Directory, reads_all: bool) -> Survey<'a> {
        Survey { directory, reads_all, last: None, inventory: Inventory::default() }
    }

    /// Returns the collections that a restore would leave out, with their nodes. It fails if that would get no key.
    pub(super) fn check(&mut self, point: Point) -> Result<BTreeMap<Bytes, HashSet<NodeId>>> {
        let last = self.last.take();
        let (mut reader, mut changes) = (self.directory.open(point)?, Changes::default());
        let mut read = || {
            while self.reads_all
                && let Some((heading, buckets)) = reader.next_block()?
            {
                changes.add_stored(heading, buckets)?;
            }
            anyhow::Ok(())
        };
        read().with_context(|| self.directory.cannot_use(point))?;
        let follows = |parent| last.is_some_and(|(number, id)| (number + 1, id) == (point.number, parent));
        ensure!(reader.footer.parent.is_none_or(follows), "the backup that it rests on is missing or lost");
        if point.is_difference {
            self.inventory.apply(changes);
        } else {
            self.inventory = Inventory::of(changes);
        }
        self.last = Some((point.number, reader.footer.id));
        Ok(self.inventory.damaged_trees(point.moment))
    }
}
