//! Which cores the load, the gateways and the boxes get, so that no thread waits for one.
//!
//! Cores are counted among those that this process may use: first the load's, then the gateways', then the
//! boxes'. The rest are **spare**, and run meta, the mender and the benchmark's own main thread.
//!
//! A thread that has a core to itself is pinned there, and busy-polls. Boxes that outnumber their cores
//! are dealt out among them, and poll in turn.

use std::fmt;
use std::ops::Range;

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity};
use serde::Serialize;

use crate::args::Args;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Layout {
    pub load_threads: usize,
    pub gateways: usize,
    pub gateway_threads: usize,
    pub boxes: usize,
    pub box_threads: usize,
    /// `None` if the threads are left to the scheduler.
    pub cores: Option<Cores>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Cores {
    pub load: Range<usize>,
    pub gateways: Range<usize>,
    pub boxes: Range<usize>,
    pub spare: Range<usize>,
}

impl Layout {
    pub fn choose(args: &Args, servers: usize, cores: usize) -> Result<Layout> {
        let asked = args.cores.unwrap_or_default();
        let asked_load = asked.load.or(args.threads.map(usize::from));
        let mut layout = Layout::default();
        let (mut gateway_cores, mut box_cores) = (0, 0);
        if args.has_own_pool() {
            // What the boxes, the spare core and the load leave. Cluster clients have more to do than plain ones.
            let usual_load = if args.cluster { cores * 9 / 32 } else { cores / 4 };
            let usual = cores.saturating_sub(usual_load.max(1) + box_cores_behind_gateways(cores) + 1);
            gateway_cores = layout.add_gateways(args, asked.gateways.unwrap_or(usual));
            let left = cores.saturating_sub(asked_load.unwrap_or(1) + gateway_cores + 1);
            box_cores = layout.add_boxes(args, cores, left);
        }
        let rest = cores.saturating_sub(gateway_cores + box_cores + 1);
        let load_cores = if args.has_own_pool() { rest } else { cores / 2 };
        layout.load_threads = asked_load.unwrap_or(load_cores).clamp(1, servers);

        let load = 0..layout.load_threads;
        let gateways = load.end..load.end + gateway_cores;
        let boxes = gateways.end..gateways.end + box_cores;
        // Somebody else's store may run on any core, unless the caller says that it does not.
        let is_wanted = !args.no_pin && (args.has_own_pool() || args.cores.is_some());
        if args.cores.is_some() {
            ensure!(boxes.end <= cores, "--cores needs {} cores, and there are {cores}", boxes.end);
        }
        if is_wanted && (boxes.end < cores || args.cores.is_some()) {
            // Only --cores can leave no core spare. Then the last core has to do that work too.
            let spare = boxes.end.min(cores - 1)..cores;
            layout.cores = Some(Cores { load, gateways, boxes, spare });
        }
        Ok(layout)
    }

    /// Returns how many cores they take.
    fn add_gateways(&mut self, args: &Args, cores: usize) -> usize {
        let threads = args.own.gateway_threads;
        self.gateways = match args.own.gateways {
            // A few large gateways have fuller frames than many small ones.
            0 if args.cluster => threads.map_or(cores.min(2), |threads| cores / threads).max(1),
            gateways => gateways,
        };
        self.gateway_threads = threads.unwrap_or((cores / self.gateways.max(1)).max(1));
        self.gateways * self.gateway_threads
    }

    /// Returns how many cores they take: no more than `left`, unless that was asked for.
    fn add_boxes(&mut self, args: &Args, cores: usize, left: usize) -> usize {
        let usual = if self.gateways == 0 { cores * 3 / 8 } else { box_cores_behind_gateways(cores) };
        self.boxes = usize::from(args.own.boxes);
        let threads = args.own.box_threads;
        let wanted = threads.map_or(usual, |threads| threads * self.boxes).min(left).max(1);
        let box_cores = args.cores.and_then(|asked| asked.boxes).unwrap_or(wanted);
        self.box_threads = threads.unwrap_or((box_cores / self.boxes).max(1));
        box_cores.min(self.boxes * self.box_threads)
    }

    /// Whether each thread of the boxes has a core to itself.
    pub fn pins_boxes(&self) -> bool {
        self.cores.as_ref().is_some_and(|cores| cores.boxes.len() == self.boxes * self.box_threads)
    }
}

/// The fewer servers talk to each box, the fuller are its frames, and the less it has to do.
fn box_cores_behind_gateways(cores: usize) -> usize {
    (cores * 3 / 16).max(1)
}

/// The system's numbers for the cores that this thread may use.
pub fn allowed_cores() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

pub fn core_set(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}

impl fmt::Display for Layout {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Layout { load_threads, gateways, gateway_threads, boxes, box_threads, .. } = self;
        write!(out, "threads: load {load_threads}")?;
        if *boxes > 0 {
            write!(out, ", gateways {gateways} x {gateway_threads}, boxes {boxes} x {box_threads}")?;
        }
        let Some(cores) = &self.cores else { return write!(out, "; not pinned") };
        let [load, gateways, boxes, spare] =
            [&cores.load, &cores.gateways, &cores.boxes, &cores.spare].map(ExactSizeIterator::len);
        write!(out, "; cores: load {load}, gateways {gateways}, boxes {boxes}, spare {spare}")
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        args: Args,
    }

    fn layout(flags: &str, servers: usize, cores: usize) -> Result<Layout> {
        let words = ["bench", "workload.toml"].into_iter().chain(flags.split_whitespace());
        Layout::choose(&Command::try_parse_from(words)?.args, servers, cores)
    }

    #[test]
    fn every_route_fits_from_four_cores_on() {
        for route in ["", "--gateways 1", "--cluster", "--boxes 24", "--boxes 24 --cluster"] {
            assert_eq!(layout(route, 400, 1).unwrap().cores, None);
            for cores in 4..=64 {
                let layout = layout(route, 400, cores).unwrap();
                let Cores { load, gateways, boxes, spare } = layout.cores.unwrap();
                assert_eq!(gateways.len(), layout.gateways * layout.gateway_threads);
                assert!(!load.is_empty() && !boxes.is_empty() && spare == (boxes.end..cores));
            }
        }
    }

    #[test]
    fn flags_override_the_split() {
        let text = |flags, servers| layout(flags, servers, 32).unwrap().to_string();
        assert!(text("", 16).ends_with("boxes 3 x 4; cores: load 16, gateways 0, boxes 12, spare 4"));
        assert_eq!(
            text("--boxes 24 --gateways 2 --cores load=8,gateways=16,boxes=7", 400),
            "threads: load 8, gateways 2 x 8, boxes 24 x 1; cores: load 8, gateways 16, boxes 7, spare 1"
        );
        assert!(text("--boxes 24 --gateways 1", 400).ends_with("load 8, gateways 17, boxes 6, spare 1"));
        assert!(text("--boxes 24 --cluster", 400).contains("load 9, gateways 2 x 8, boxes 24 x 1"));
        assert!(text("--cluster --gateway-threads 4", 400).contains("gateways 4 x 4"));
        assert!(text("--threads 40", 400).ends_with("not pinned"));
        assert!(text("--redis localhost:1", 400).ends_with("not pinned"));
        assert!(layout("--cores load=30,boxes=3", 400, 32).is_err());
    }
}
