//! `check` on several threads. They share the partitions and the boxes out, and one then does what must come last.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fabric::tcp;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use layout::{Map, PartitionId};
use mender::admin::{BoxCheck, CheckReport, Checker, SoundWalk, Walk};
use meta::sweep::Marks;
use replica::board;

use crate::job::{Job, Threads};
use crate::machine;
use crate::options::PoolPath;

const DISCOVERY_TIME_MAX: Duration = Duration::from_secs(2);
/// Each thread walks so many partitions at once, and so has work while it waits.
const WALKS_AT_ONCE: usize = 4;
/// Most of their time is a wait for sweeps.
const BOXES_AT_ONCE: usize = 8;
const FIRST_LINE: &str = "The partitions that `ppool check --resume` has found sound so far\n";

/// The walks that have been made, in a file with a line for each.
struct Progress(Mutex<File>);

impl Progress {
    /// Also returns the walks of earlier runs that still count.
    fn open(path: &Path, map: &Map) -> Result<(Progress, Vec<Walk>)> {
        let text = match fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            text => text?,
        };
        ensure!(text.is_empty() || text.starts_with(FIRST_LINE), "it is not from a check; name a new file");
        // A line may have been cut short.
        let saved = text.lines().filter_map(|line| serde_json::from_str::<SoundWalk>(line).ok()?.resume(map));
        let walks = BTreeMap::from_iter(saved.map(|walk| (walk.partition(), walk)));
        let mut file = File::options().create(true).append(true).open(path)?;
        file.write_all(if text.is_empty() { FIRST_LINE } else { "\n" }.as_bytes())?;
        Ok((Progress(Mutex::new(file)), walks.into_values().collect()))
    }

    fn save(&self, walk: &Walk, map: &Map) -> Result<()> {
        let Some(sound) = SoundWalk::of(walk, map) else { return Ok(()) };
        let line = serde_json::to_string(&sound)? + "\n";
        self.0.lock().expect("a panic aborts").write_all(line.as_bytes()).context("cannot save the progress")
    }
}

/// It keeps its progress in the file at `resume`, and goes on from what is there.
pub fn check(pool: &PoolPath, threads: Threads, resume: Option<&Path>) -> Result<CheckReport> {
    let map = pool
        .operate(async |host, addresses| Ok(board::discover(&*host, addresses, DISCOVERY_TIME_MAX).await?))?;
    let open =
        |path: &Path| Progress::open(path, &map).with_context(|| format!("cannot use {}", path.display()));
    let (progress, earlier) = resume.map(open).transpose()?.unzip();
    let (mut walks, mut boxes) = (earlier.unwrap_or_default(), Vec::new());
    if !walks.is_empty() {
        tracing::info!("{} of {} partitions were found sound before", walks.len(), map.geometry.partitions);
    }
    let walked = BTreeSet::from_iter(walks.iter().map(Walk::partition));
    let buckets: u64 = map.each_partition().map(|(id, _)| u64::from(map.buckets(id))).sum();
    let (file, members) = (pool.load()?, map.members().count());
    let (job, threads) = (Job::new("checking", None), threads.fitting(buckets / 2, members));
    let marks_max =
        (machine::memory_bytes() / 2 / Marks::BYTES_EACH) as usize / members.min(threads * BOXES_AT_ONCE);
    let after_run = async |keys, worked: Duration| {
        job.count(keys);
        // Together its walks then keep about one run in flight.
        job.rest_after(worked * (WALKS_AT_ONCE as u32 - 1)).await;
    };
    let share = async |thread: usize| -> Result<(Vec<Walk>, Vec<BoxCheck>)> {
        let checker = Checker::connect(tcp::host(&file)?, &file.addresses()).await?;
        let walk_on = async |_| {
            let mut walks = Vec::new();
            let partitions = std::iter::from_fn(|| job.next_partition(map.geometry.partitions));
            for partition in partitions.map(PartitionId).filter(|it| !walked.contains(it)) {
                let walk = checker.walk(partition, &after_run).await;
                progress.iter().try_for_each(|it| it.save(&walk, &map))?;
                walks.push(walk);
            }
            anyhow::Ok(walks)
        };
        let look_at_boxes = async {
            let own = stream::iter(map.members().skip(thread).step_by(threads));
            let looks = own.map(|(box_id, member)| checker.look_at(box_id, &member.address, marks_max));
            Ok(looks.buffered(BOXES_AT_ONCE).collect().await)
        };
        let outcome = futures::try_join!(try_join_all((0..WALKS_AT_ONCE).map(walk_on)), look_at_boxes);
        checker.leave().await;
        outcome.map(|(walks, boxes)| (walks.into_iter().flatten().collect(), boxes))
    };
    for (more_walks, more_boxes) in job.run(threads, Some(&file), |thread| tcp::block_on(share(thread)))? {
        walks.extend(more_walks);
        boxes.extend(more_boxes);
    }
    let report = pool.operate(async |host, addresses| {
        Ok(Checker::connect(host, addresses).await?.finish(walks, boxes).await)
    })?;
    resume.map_or(Ok(()), fs::remove_file).context("cannot remove the file of the check's progress")?;
    Ok(report)
}
