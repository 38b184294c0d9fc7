//! The leader's part in catching up. It reads on the work boards what the workers have done, gathers their proofs for
//! `activate`, and leaves a report there for `status`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use fabric::{Flush, Time};
use futures::future::join_all;
use layout::{BoxId, Map, TaskState, WorkBoard};
use protocol::{CaughtUp, Replica};
use serde::{Deserialize, Serialize};

use crate::election::leader::Leader;
use crate::plan::tasks::{self, Laggard, Target, Task};
use crate::setback::Setback;

/// The rate is that of the last so many rounds.
const RATE_ROUNDS: usize = 50;
/// The boards are read less often if there is much to read.
const PAUSE_PER_LAGGARD: Duration = Duration::from_micros(100);

/// How one kind of work stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub buckets_left: u64,
    pub buckets_per_s: u64,
    /// How many ranges workers have claimed.
    pub ranges_running: u32,
    /// How many replicas are held up by a box that is out, by a damaged bucket, and by a lack of room.
    pub out_of_reach: u32,
    pub damaged: u32,
    pub full: u32,
}

/// What the leader leaves on each board.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WorkReport {
    pub unix_ms: u64,
    /// Of restarted replicas, and of incoming ones.
    pub tallies: [Tally; 2],
}

/// Turns the progress of replicas, which come and go, into a rate for each kind of work.
#[derive(Default)]
struct Meter {
    passed: BTreeMap<Target, u64>,
    sums: [u64; 2],
    samples: VecDeque<(Time, [u64; 2])>,
}

fn kind((_, replica): Target) -> usize {
    usize::from(replica == Replica::Incoming)
}

impl Meter {
    fn note(&mut self, passed: BTreeMap<Target, u64>) {
        // What a new leader finds done was not done just now.
        for (&target, buckets) in passed.iter().filter(|_| !self.samples.is_empty()) {
            self.sums[kind(target)] += buckets.saturating_sub(self.passed.get(&target).copied().unwrap_or(0));
        }
        self.passed = passed;
    }

    fn sample(&mut self, now: Time) -> [u64; 2] {
        self.samples.push_back((now, self.sums));
        if self.samples.len() > RATE_ROUNDS {
            self.samples.pop_front();
        }
        [0, 1].map(|kind| {
            // The time before a job began does not count.
            let oldest = self.samples[0].1[kind];
            let began = self.samples.iter().rfind(|(_, sums)| sums[kind] == oldest).map_or(now, |it| it.0);
            ((self.sums[kind] - oldest) as f64 / (now - began).as_secs_f64().max(1e-3)) as u64
        })
    }
}

pub async fn run(leader: &Leader<'_>) -> Setback {
    let round_every = leader.config.round_every;
    let mut meter = Meter::default();
    let mut worked_at = Time::ZERO;
    loop {
        let next_round = leader.next_round();
        let map = leader.node.map();
        let laggards =
            tasks::laggards(&map, leader.node.era().unchecked_boxes(), |partition| leader.present(partition));
        let tallies = read_boards(leader, &map, &laggards, &mut meter).await;
        let now = leader.host().now();
        if laggards.is_empty() {
            // The next batch of moves may be about to begin, and belongs to the same job.
            if now > worked_at + round_every * RATE_ROUNDS as u32 / 5 {
                meter = Meter::default();
            }
            next_round.await;
            continue;
        }
        worked_at = now;
        if meter.samples.back().is_none_or(|&(at, _)| now >= at + round_every) {
            let rates = meter.sample(now);
            report(leader, [0, 1].map(|kind| Tally { buckets_per_s: rates[kind], ..tallies[kind] }));
        }
        leader.host().sleep(leader.config.look_every() + PAUSE_PER_LAGGARD * laggards.len() as u32).await;
    }
}

async fn read_boards(leader: &Leader<'_>, map: &Map, laggards: &[Laggard], meter: &mut Meter) -> [Tally; 2] {
    leader
        .waiting
        .borrow_mut()
        .retain(|&(id, replica)| map.partition(id).membership.status(replica).since().is_some());
    let read = async |laggard: &Laggard| {
        let session = leader.council.serving(laggard.site.box_id)?;
        leader.host().timeout(leader.config.patience, laggard.read_tasks(map, &session.link)).await?.ok()
    };
    let rows = join_all(laggards.iter().map(read)).await;
    let mut tallies = [Tally::default(); 2];
    let mut passed = BTreeMap::new();
    let mut caught_up = BTreeMap::new();
    let mut is_busy = false;
    for (laggard, tasks) in laggards.iter().zip(rows) {
        let (target, tasks) = (laggard.target, tasks.unwrap_or_default());
        let buckets = map.buckets(target.0);
        let has = |state| tasks.iter().any(|task| task.state() == state);
        if has(TaskState::Waits) {
            leader.waiting.borrow_mut().insert(target);
        }
        if has(TaskState::Full) && laggard.is_in_reach {
            leader.overflowed.borrow_mut().insert(laggard.site.box_id, leader.host().now());
        }
        is_busy |= has(TaskState::Claimed) || (has(TaskState::Free) && laggard.is_in_reach);
        let done: u64 = tasks.iter().map(buckets_passed).sum();
        passed.insert(target, done);
        let tally = &mut tallies[kind(target)];
        tally.buckets_left += u64::from(buckets) - done;
        tally.ranges_running += tasks.iter().filter(|it| it.state() == TaskState::Claimed).count() as u32;
        tally.out_of_reach += u32::from(!laggard.is_in_reach);
        tally.damaged += u32::from(has(TaskState::Waits));
        tally.full += u32::from(has(TaskState::Full));
        let finished = tasks.into_iter().filter(|task| task.state() == TaskState::Finished);
        let proof = CaughtUp::of(finished.map(|task| task.catch_up.finished_elsewhere()), buckets);
        caught_up.extend(proof.map(|proof| (target, proof)));
    }
    meter.note(passed);
    // Activations share a map, which waits for the next round unless nothing else is left to do.
    let is_due = !caught_up.is_empty() && !is_busy;
    leader.caught_up.replace(caught_up);
    if is_due {
        leader.changed.raise();
    }
    tallies
}

fn buckets_passed(task: &Task) -> u64 {
    let range = task.catch_up.range();
    let next = if task.state() == TaskState::Finished { range.end } else { task.catch_up.next() };
    (next - range.start).into()
}

fn report(leader: &Leader, tallies: [Tally; 2]) {
    let sealed = layout::seal(&WorkReport { unix_ms: leader.node.context.clock.now().unix_ms(), tallies });
    for session in BoxId::all().filter_map(|box_id| leader.council.serving(box_id)) {
        let board = WorkBoard::of(session.link.greeting(), &leader.node.geometry);
        session.link.write(board.report, &sealed, Flush::No);
    }
}
