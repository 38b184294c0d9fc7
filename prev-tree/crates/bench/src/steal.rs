//! Takes time from a box in bursts, as a busy host does. It stops the whole process, which needs no privilege.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rustix::process::Signal;

use crate::clock::sleep_until;
use crate::nodes::Node;
use crate::rig::signal;
use crate::workload::Phase;

/// Lengths are log-uniform between these.
const BURST_S: RangeInclusive<f64> = 0.0002..=0.01;

pub struct Thief {
    share: f64,
    dice: SmallRng,
}

impl Thief {
    pub fn new(share: f64, seed: u64) -> Thief {
        Thief { share, dice: SmallRng::seed_from_u64(seed) }
    }

    /// One with a schedule of its own.
    pub fn another(&mut self) -> Thief {
        Thief::new(self.share, self.dice.random())
    }

    /// Steals from `start` on, and returns for how long the box really stood still in each phase.
    pub fn steal(mut self, node: &Node, phases: &[Phase], start: Instant) -> Result<Vec<Duration>> {
        sleep_until(start);
        let mut end = start;
        let in_phase = |phase: &Phase| {
            end += Duration::from_secs_f64(phase.seconds);
            self.steal_until(node, end)
        };
        phases.iter().map(in_phase).collect()
    }

    fn steal_until(&mut self, node: &Node, end: Instant) -> Result<Duration> {
        let mut stolen = Duration::ZERO;
        loop {
            let (gap, burst) = self.draw();
            sleep_until(end.min(Instant::now() + gap));
            let began = Instant::now();
            if began >= end {
                return Ok(stolen);
            }
            signal(node, Signal::STOP)?;
            sleep_until(end.min(began + burst));
            signal(node, Signal::CONT)?;
            stolen += began.elapsed();
        }
    }

    /// A time in which the box runs, and the burst that follows.
    fn draw(&mut self) -> (Duration, Duration) {
        let (shortest, longest) = BURST_S.into_inner();
        let mean = (longest - shortest) / (longest / shortest).ln();
        let gap = self.dice.sample::<f64, _>(Exp1) * mean * (1.0 - self.share) / self.share;
        let burst = shortest * (longest / shortest).powf(self.dice.random());
        (Duration::from_secs_f64(gap), Duration::from_secs_f64(burst))
    }
}

#[test]
fn bursts_add_up_to_the_share() {
    for share in [0.001, 0.01, 0.2] {
        let mut thief = Thief::new(share, 1);
        let (gaps, bursts): (Vec<_>, Vec<_>) = (0..100_000).map(|_| thief.draw()).unzip();
        assert!(bursts.iter().all(|burst| BURST_S.contains(&burst.as_secs_f64())));
        let [ran, stolen] = [gaps, bursts].map(|times| times.iter().sum::<Duration>().as_secs_f64());
        assert!((stolen / (ran + stolen) / share - 1.0).abs() < 0.03, "{share}");
    }
}
