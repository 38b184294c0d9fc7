//! `backup`. It has a mark for each bucket, which says how the last point has it, and adds the buckets that differ.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use client::ValueKind;
use client::internal::{Marks, Page};
use indicatif::HumanBytes;
use tokio::sync::Mutex;

use super::chain::Chain;
use super::directory::{Directory, Point};
use super::format::{Draft, Footer, Heading, Origin, Writer};
use super::inventory::{Changes, Inventory};
use super::prune::{First, give_up_before};
use crate::backup::args::Args;
use crate::backup::partial::Partial;
use crate::backup::pass::{Cutter, Hand, repeating};
use crate::backup::rounds::{Earlier, Incomplete, Lasting, Rounds, in_turn, parse_interval};
use crate::backup::time::{Moment, parse_age};
use crate::job::Job;
use crate::role::Role;
use crate::say::say;
use crate::stop::Stop;

/// Looking through the directory may take one part in so many of the time.
const LOOKING_SHARE: u32 = 100;
/// Full backups are at least this part of the time that is kept apart.
const FULL_SHARE: u32 = 4;
const PRUNE_AFTER_FAILURE: Duration = Duration::from_secs(60);
/// Prunes that fail may take one part in so many of the time.
const FAILING_SHARE: u32 = 10;

#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    args: Args,
    /// Where the backups are kept. It is made if need be
    directory: PathBuf,
    /// Go on until told to stop, and begin a backup so often [default: make one, and end]
    #[arg(long, value_name = "SECONDS", value_parser = parse_interval)]
    every: Option<Duration>,
    /// Prune the backups that are older than this, like 12h or 7d [default: keep all]
    #[arg(long, value_name = "AGE", value_parser = parse_age)]
    keep: Option<Duration>,
    /// Serve Prometheus metrics here. A bare port means loopback
    // As meta's --metrics. It gains an alert for backups that have stopped.
    #[arg(long, value_name = "ADDRESS", requires = "every", value_parser = gateway::metrics::parse_address)]
    metrics: Option<SocketAddr>,
}

pub fn backup(BackupArgs { args, directory, every, keep, metrics }: BackupArgs) -> Result<()> {
    let directory = Directory::at(&directory)?;
    let (origin, now) =
        args.pool.with_server(async |server| Ok((Origin::of(&server), server.pool_time())))?;
    let (rounds, _claim) = (Rounds::new("backup", Moment(now.unix_ms())), directory.claim()?);
    let last = directory.points(&directory.hold()?)?.last_by(None);
    rounds.note_earlier(last.map_or(Earlier::Nothing, |point| Earlier::Whole(point.moment)));
    rounds.serve_metrics(metrics)?;
    let mut keeper = Keeper::resume(&directory, origin, keep, Moment(now.earliest_ms()))?;
    if last.is_some() && (keeper.last.is_none() || keeper.check_last().is_err()) {
        rounds.note_earlier(Earlier::Broken);
    }
    let stop = Stop::on_signals()?;
    let (cutter, mut pruner) = (Cutter::new(&args, Some(&stop)), None::<JoinHandle<()>>);
    let Some(every) = every else {
        say!("{}", repeating(|| in_turn(&stop, || keeper.add_point(&cutter)))?)?;
        if let Some(before) = keeper.due_prune() {
            say!("{}", give_up_before(&directory, before, First::Full)?)?;
        }
        return Ok(keeper.check_last()?);
    };
    let failure = rounds.run(every, &stop, || {
        // It comes first, for it may be what makes room.
        if pruner.as_ref().is_none_or(JoinHandle::is_finished) {
            pruner = keeper.due_prune().map(|before| prune_aside(directory.clone(), before));
        }
        tracing::info!("{}", keeper.add_point(&cutter)?);
        Ok(keeper.check_last()?)
    })?;
    match failure {
        Some(reason) => bail!("the last backup before the stop has failed: {reason}"),
        None => Ok(()),
    }
}

fn prune_aside(directory: Directory, before: Moment) -> JoinHandle<()> {
    let began = Instant::now();
    thread::spawn(move || match give_up_before(&directory, before, First::Full) {
        Ok(said) => tracing::info!("{said}"),
        Err(error) => {
            tracing::error!("cannot prune, and will try again: {error:#}");
            thread::sleep(PRUNE_AFTER_FAILURE.max(began.elapsed() * FAILING_SHARE));
        }
    })
}

struct Keeper<'a> {
    directory: &'a Directory,
    origin: Origin,
    keep: Option<Duration>,
    /// For each partition.
    marks: Vec<Mutex<Marks>>,
    inventory: Inventory,
    /// The point that they are of, and its id.
    last: Option<(Point, u64)>,
    /// Every clock that may be right has come so far. A point has the time of the latest.
    passed: Moment,
    next_number: u64,
    next_look: Instant,
}

impl<'a> Keeper<'a> {
    /// Goes on from the directory's last point, if all of that can be read.
    fn resume(
        directory: &'a Directory,
        origin: Origin,
        keep: Option<Duration>,
        passed: Moment,
    ) -> Result<Keeper<'a>> {
        let mut keeper = Keeper {
            directory,
            origin,
            keep,
            marks: Vec::new(),
            inventory: Inventory::default(),
            last: None,
            passed,
            next_number: 1,
            next_look: Instant::now(),
        };
        keeper.forget();
        let hold = directory.hold()?;
        let points = directory.points(&hold)?;
        let Some(last) = points.last_by(None) else { return Ok(keeper) };
        ensure!(
            points
                .0
                .iter()
                .rev()
                .find_map(|&it| directory.open(it).ok())
                .is_none_or(|it| it.footer.origin == origin),
            "{directory} has the backups of another pool; name another directory"
        );
        keeper.next_number = last.number + 1;
        match Chain::to(directory, &points, last).and_then(|chain| Ok((recall(&chain)?, chain.footer.id))) {
            Ok(((marks, inventory), id)) => {
                (keeper.marks, keeper.inventory, keeper.last) = (marks, inventory, Some((last, id)))
            }
            Err(error) => tracing::error!("the next backup will be a full one: {error:#}"),
        }
        Ok(keeper)
    }

    fn forget(&mut self) {
        (self.marks, self.last) = ((0..self.origin.partitions).map(|_| Mutex::default()).collect(), None);
    }

    /// Fails if a restore of the last point would leave keys out.
    fn check_last(&self) -> Result<(), Incomplete> {
        let damaged = self.last.map(|(point, _)| self.inventory.damaged(point.moment)).unwrap_or_default();
        Incomplete::unless_none(&damaged, "the backup restores only the other keys")
    }

    /// Forgets the last point if the next is to be a full one. A difference would be of no use if somebody has deleted a file
    /// that it rests on.
    fn review_lineage(&mut self) -> Result<()> {
        let began = Instant::now();
        let Some((last, _)) = self.last.filter(|_| began >= self.next_look) else { return Ok(()) };
        let points = self.directory.points(&self.directory.hold()?)?;
        let found = points.last_by(None).filter(|it| it.number == last.number).ok_or(last.number);
        match found.and_then(|last| points.lineage(last)) {
            Ok(lineage) if self.is_long_enough(&lineage) => self.forget(),
            Ok(_) => {}
            Err(number) => {
                tracing::error!(
                    "backup number {number} is gone from {}, so the next will be a full one",
                    self.directory
                );
                self.forget();
            }
        }
        self.next_look = began + began.elapsed() * LOOKING_SHARE;
        Ok(())
    }

    /// `--keep` deletes a full point only with all that rest on it. So another is due once the lineage is as old as what is
    /// kept, and sooner if its differences take more room than that would.
    fn is_long_enough(&self, lineage: &[Point]) -> bool {
        let (Some(keep), [differences @ .., full]) = (self.keep, lineage) else { return false };
        let has_age = |age| lineage.iter().any(|it| it.moment <= self.passed.before(age));
        let bytes = |point: &Point| self.directory.path(*point).metadata().map_or(0, |it| it.len());
        has_age(keep)
            || (has_age(keep / FULL_SHARE) && differences.iter().map(bytes).sum::<u64>() > bytes(full))
    }

    /// It goes by the time of the last point, so that backups which have stopped are not pruned away. But as with a key, that
    /// time must have come by every clock.
    fn due_prune(&self) -> Option<Moment> {
        let ((last, _), keep) = self.last.zip(self.keep)?;
        let points = self.directory.points(&self.directory.hold().ok()?).ok()?;
        let before = last.moment.min(self.passed).before(keep);
        let first = points.full_by(points.last_by(Some(before))?)?;
        (first != points.0[0]).then_some(before)
    }

    /// Returns what to tell the operator.
    fn add_point(&mut self, cutter: &Cutter) -> Result<String> {
        let began = Instant::now();
        self.review_lineage()?;
        let (directory, origin, marks) = (self.directory, self.origin, &self.marks);
        let cannot_write = || format!("cannot write to {directory}");
        let (partial, job) = (
            Partial::create(&directory.any_path()).with_context(cannot_write)?,
            Job::new("backing up", None),
        );
        let (writer, changes) = (Writer::new(&partial.file)?, std::sync::Mutex::<Changes>::default());
        let passed_ms = AtomicU64::new(u64::MAX);
        let read = async |hand: Hand| {
            let is_same_pool = Origin::of(hand.server) == origin;
            ensure!(
                is_same_pool,
                Lasting(format!("the pool has been made anew; name another directory than {directory}"))
            );
            while let Some(partition) = hand.next_partition() {
                let (mut is_first, mut own_changes) = (true, Changes::default());
                let write = |Page { level, is_from_nothing, mut buckets }| {
                    for bucket in &mut buckets {
                        bucket.items.retain(|(key, _)| Role::of(key) != Role::Parcel);
                    }
                    let heading = Heading { partition, level, is_from_nothing };
                    let mut draft = Draft::new(heading);
                    own_changes.add_read(heading, &buckets)?;
                    buckets.iter().for_each(|bucket| draft.add(bucket));
                    let items = buckets.iter().flat_map(|bucket| &bucket.items);
                    job.count(items.filter(|(_, item)| item.kind != ValueKind::HIDDEN).count() as u64);
                    let says_something =
                        (std::mem::take(&mut is_first) && is_from_nothing) || !buckets.is_empty();
                    if says_something { writer.append(draft).with_context(cannot_write) } else { Ok(()) }
                };
                hand.changes(partition, &marks[partition as usize], write).await?;
                changes.lock().expect("a panic aborts").append(own_changes);
            }
            passed_ms.fetch_min(hand.server.pool_time().earliest_ms(), Relaxed);
            Ok(())
        };
        let moment = Moment(cutter.pass(&job, read)?);

        let (id, parent) = (rand::random::<u64>().max(1), self.last.map(|(_, id)| id));
        let point = Point { number: self.next_number, is_difference: parent.is_some(), moment };
        let path = directory.path(point);
        writer.finish(Footer { origin, id, parent, moment }).with_context(cannot_write)?;
        let bytes = HumanBytes(partial.file.metadata()?.len());
        // It may have its name, and only the directory's sync have failed.
        partial.finish(&path).inspect_err(|_| _ = std::fs::remove_file(&path)).with_context(cannot_write)?;
        self.marks.iter_mut().for_each(|marks| marks.get_mut().confirm());
        self.inventory.apply(changes.into_inner().expect("a panic aborts"));
        self.passed = Moment(passed_ms.into_inner());
        (self.last, self.next_number) = (Some((point, id)), point.number + 1);
        let kind = if point.is_difference { "a difference" } else { "a full backup" };
        Ok(format!(
            "backed up {moment}: {kind} with {} keys, of {bytes}, in {:.2} s",
            job.keys_done(),
            began.elapsed().as_secs_f64()
        ))
    }
}

/// All that a keeper must know of the last point.
fn recall(chain: &Chain) -> Result<(Vec<Mutex<Marks>>, Inventory)> {
    let (origin, job) = (chain.footer.origin, Job::new("reading the last backup", None));
    tracing::info!("reading the last backup, of {}", HumanBytes(chain.bytes()));
    let read = |_| {
        let mut all = Vec::from_iter((0..origin.partitions).map(|_| None));
        let mut changes = Changes::default();
        for live in chain.blocks() {
            let live = live?;
            let (level, count) = (live.heading.level, origin.buckets_at(live.heading.level)?);
            let marks =
                all[live.heading.partition as usize].get_or_insert_with(|| Marks::of_empty(level, count));
            live.buckets.iter().for_each(|bucket| marks.restore(bucket.index, bucket.mark));
            job.count(changes.add_stored(Heading { is_from_nothing: true, ..live.heading }, live.buckets)?);
        }
        let marks = all.into_iter().map(|marks| Mutex::new(marks.unwrap_or_default()));
        Ok((marks.collect(), Inventory::of(changes)))
    };
    Ok(job.run(1, None, read)?.pop().expect("there is a thread"))
}
