//! `prune`. It needs no pool. It deletes no file before it has read all of the point that stays, and that is full and synced. So
//! wherever it stops, every point from there on can be restored.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs;
use std::mem::take;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use indicatif::HumanBytes;

use super::chain::Chain;
use super::directory::{Directory, Hold, Point, Points};
use super::format::{Draft, Footer, Heading, Writer};
use super::inventory::{Changes, Inventory};
use super::list::Survey;
use crate::backup::partial::Partial;
use crate::backup::rounds::Incomplete;
use crate::backup::time::Moment;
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
    say!("{}", give_up_before(&Directory::at(&directory)?, before, First::Any)?)
}

/// Which points may become the first.
#[derive(Clone, Copy)]
pub(super) enum First {
    /// A difference is made full, in a new file. Whoever has listed the files before must [hold](Directory::hold) them.
    Any,
    /// No point that stays loses a file that it rests on, so a copier needs no lock.
    Full,
}

/// Keeps the point that a restore to `moment` would take, and all later ones. Returns what to tell the operator.
///
/// If the latest point lacks parts of a collection, the last that has it whole stays too, and it fails.
pub(super) fn give_up_before(directory: &Directory, moment: Moment, first: First) -> Result<String> {
    let hold = directory.hold()?;
    let points = directory.some_points(&hold)?;
    let has_spares = |first: &Point| points.0.iter().any(|file| is_spare(*file, *first));
    let first_for = |point| match first {
        First::Any => Some(point),
        First::Full => points.full_by(point),
    };
    let Some(wanted) = points.last_by(Some(moment)).and_then(first_for).filter(has_spares) else {
        return Ok(format!("there is nothing to prune; the first backup is of {}", points.0[0].moment));
    };
    let checked = Checked::read(directory, &points, wanted)?;
    let mut needed =
        if checked.damaged.is_empty() { BTreeMap::new() } else { last_whole(directory, &points) };
    needed.retain(|_, point| point.number < wanted.number);
    let Some(&first) = needed.values().min() else { return checked.delete_earlier(directory, hold) };
    drop(checked);
    if let Some(first) = first_for(first).filter(has_spares) {
        Checked::read(directory, &points, first)?.delete_earlier(directory, hold)?;
    }
    let outcome = format!("the backups from {} on stay, as that is the last without this loss", first.moment);
    Err(Incomplete::unless_none(needed.keys(), &outcome).expect_err("some are needed").into())
}

/// For each collection that the latest restorable point lacks parts of, the last point from before that loss, if there is one.
///
/// A loss goes on in any damaged collection that has the name, or a node, of one that was damaged in the point before.
fn last_whole(directory: &Directory, points: &Points) -> BTreeMap<Bytes, Point> {
    let (mut survey, mut last) = (Survey::of(directory, true), None);
    let earlier = |one: Option<Point>, other| one.into_iter().chain(other).min();
    let (mut by_name, mut by_node) = (BTreeMap::new(), HashMap::new());
    for point in points.each() {
        let Ok(damaged) = survey.check(point) else { continue };
        let (names_before, nodes_before) = (take(&mut by_name), take(&mut by_node));
        for (key, nodes) in damaged {
            let inherited = nodes.iter().filter_map(|id| nodes_before.get(id)).chain(names_before.get(&key));
            let whole = inherited.copied().reduce(earlier).unwrap_or(last);
            for id in nodes {
                by_node.entry(id).and_modify(|it| *it = earlier(*it, whole)).or_insert(whole);
            }
            by_name.insert(key, whole);
        }
        last = Some(point);
    }
    by_name.into_iter().filter_map(|(key, point)| Some((key, point?))).collect()
}

/// A point that has been read to its end, roots and nodes included. Only such a one can become the first.
struct Checked {
    point: Point,
    /// The file that takes the place of a difference.
    full: Option<Partial>,
    damaged: BTreeSet<Bytes>,
}

impl Checked {
    fn read(directory: &Directory, points: &Points, point: Point) -> Result<Checked> {
        let (chain, job) = (Chain::to(directory, points, point)?, Job::new("pruning", None));
        let read = |_| {
            let full = point.is_difference.then(|| Partial::create(&directory.any_path())).transpose()?;
            let inventory = read_whole(&chain, full.as_ref(), &job)?;
            Ok(Checked { point, full, damaged: inventory.damaged(point.moment) })
        };
        Ok(job.run(1, None, read).context("nothing was pruned")?.pop().expect("there is a thread"))
    }

    fn delete_earlier(self, directory: &Directory, hold: Hold) -> Result<String> {
        drop(hold);
        let hold = directory.hold_alone()?;
        let (points, first) = (directory.points(&hold)?, Point { is_difference: false, ..self.point });
        match self.full {
            _ if points.0.contains(&first) => {}
            Some(full) if points.0.contains(&self.point) => full.finish(&directory.path(first))?,
            _ => {
                // Another prune may have been quicker.
                let is_done = points.0.iter().all(|file| file.number > first.number);
                ensure!(
                    is_done,
                    "the backup of {} has been deleted meanwhile, so nothing was pruned",
                    first.moment
                );
                return Ok("another prune has deleted those backups".into());
            }
        }
        let (mut count, mut bytes) = (0, 0);
        for path in points.0.iter().rev().filter(|&&it| is_spare(it, first)).map(|&it| directory.path(it)) {
            (count, bytes) = (count + 1, bytes + path.metadata()?.len());
            fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
        }
        directory.sync()?;
        Ok(format!(
            "deleted {count} files of {}; the first backup is now that of {}",
            HumanBytes(bytes),
            first.moment
        ))
    }
}

/// Whether a file is of no use once `first` is the first point, and full.
fn is_spare(file: Point, first: Point) -> bool {
    file.number < first.number || (file.number == first.number && file.is_difference)
}

/// Reads all of a point, and writes it to the `full` file if there is one.
fn read_whole(chain: &Chain, full: Option<&Partial>, job: &Job) -> Result<Inventory> {
    let (writer, mut changes) = (full.map(|it| Writer::new(&it.file)).transpose()?, Changes::default());
    for live in chain.blocks() {
        let live = live?;
        let heading = Heading { is_from_nothing: true, ..live.heading };
        if let Some(writer) = &writer
            && (live.heading.is_from_nothing || live.buckets.iter().any(|it| !it.is_empty()))
        {
            let mut draft = Draft::new(heading);
            live.buckets.iter().filter(|it| !it.is_empty()).for_each(|bucket| draft.copy(bucket));
            writer.append(draft)?;
        }
        job.count(changes.add_stored(heading, live.buckets)?);
    }
    if let Some((writer, full)) = writer.zip(full) {
        writer.finish(Footer { parent: None, ..chain.footer })?;
        full.file.sync_all()?;
    }
    Ok(Inventory::of(changes))
}
