//! The long jobs that are under way, for `status`.

use fabric::{Flush, Host, Link};
use layout::{Map, WorkBoard};
use protocol::Replica;
use replica::board;
use serde::Serialize;

use super::common::look_at;
use crate::membership::tally::{Tally, WorkReport};
use crate::plan::tasks;

/// An older report is that of a leader that has gone, or of an earlier job.
const REPORT_AGE_MS_MAX: u64 = 5000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum JobKind {
    /// Restarted replicas are compared with the others.
    CatchUp,
    /// Replicas are built on another box, also in place of lost ones.
    Move,
}

#[derive(Clone, Debug, Serialize)]
pub struct JobStatus {
    pub kind: JobKind,
    pub replicas_left: u32,
    pub buckets_left: u64,
    /// Over the last few seconds.
    pub buckets_per_s: u64,
    /// At that rate.
    pub seconds_left: Option<u64>,
    /// How many ranges workers have claimed.
    pub ranges_running: u32,
    /// How many replicas wait at a bucket that cannot be mended.
    pub replicas_at_damage: u32,
    /// What holds it up, and what would let it go on.
    pub obstacle: Option<String>,
}

/// `serving` are the addresses of boxes that serve, and `to_begin` the moves that the map does not show yet.
pub async fn jobs(
    host: &(dyn Host + 'static),
    map: &Map,
    serving: &[&str],
    to_begin: usize,
) -> Vec<JobStatus> {
    let laggards = tasks::laggards(map, protocol::BoxSet::EMPTY, |partition| partition.membership.members());
    if laggards.is_empty() && to_begin == 0 {
        return Vec::new();
    }
    let report = read_report(host, map, serving).await;
    let all_buckets: u64 = map.each_partition().map(|(id, _)| u64::from(map.buckets(id))).sum();
    let replica_buckets = all_buckets / map.partitions.len() as u64;
    let job = |(kind, to_begin): (JobKind, usize)| {
        let is_of_kind = |it: &&tasks::Laggard| (it.target.1 == Replica::Incoming) == (kind == JobKind::Move);
        let begun = laggards.iter().filter(is_of_kind).count();
        let unreported = Tally { buckets_left: begun as u64 * replica_buckets, ..Tally::default() };
        let tally = report.map_or(unreported, |report| report.tallies[kind as usize]);
        let buckets_left = tally.buckets_left + to_begin as u64 * replica_buckets;
        (begun + to_begin > 0).then(|| JobStatus {
            kind,
            replicas_left: (begun + to_begin) as u32,
            buckets_left,
            buckets_per_s: tally.buckets_per_s,
            seconds_left: (tally.buckets_per_s > 0).then(|| buckets_left.div_ceil(tally.buckets_per_s)),
            ranges_running: tally.ranges_running,
            replicas_at_damage: tally.damaged,
            obstacle: obstacle(tally, report.is_some(), begun),
        })
    };
    [(JobKind::CatchUp, 0), (JobKind::Move, to_begin)].into_iter().filter_map(job).collect()
}

fn obstacle(tally: Tally, is_reported: bool, begun: usize) -> Option<String> {
    let Tally { out_of_reach, damaged, full, .. } = tally;
    Some(match () {
        () if !is_reported && begun == 0 => {
            "no move has begun; a mender must lead, and some box must have room".into()
        }
        () if !is_reported => "no leading mender reports on it; see that one runs".into(),
        () if full > 0 => format!("{full} replicas have no room on their boxes; delete keys, or add a box"),
        () if damaged > 0 => format!("{damaged} replicas wait at a damaged bucket; see `ppool check`"),
        () if out_of_reach > 0 => {
            format!("{out_of_reach} replicas wait for a box that is out; bring it back")
        }
        () => return None,
    })
}

/// The leader may not reach every box, so a few are asked.
async fn read_report(host: &(dyn Host + 'static), map: &Map, serving: &[&str]) -> Option<WorkReport> {
    #[expect(clippy::disallowed_methods, reason = "it decides only whether a rate is shown")]
    let is_recent = |report: &WorkReport| report.unix_ms.abs_diff(host.unix_ms()) < REPORT_AGE_MS_MAX;
    for address in serving.iter().take(3) {
        let read = async |link: &Link| {
            let address = WorkBoard::of(link.greeting(), &map.geometry).report;
            board::read_sealed(link, address, WorkBoard::REPORT_BYTES, Flush::No).await.ok()?
        };
        if let Some(report) = look_at(host, address, read).await.filter(is_recent) {
            return Some(report);
        }
    }
    None
}
