//! Measures a sorted set and a list alone, with random members of 8 to 40 bytes, on one thread with all nodes cached.
//!
//! `cargo run --release -p ppool-types --example rates -- MEMBERS [BATCH [LEAF_KIB [BUFFER_KIB]]]`
//!
//! After each pipeline the root is encoded and copied, as in a gateway. After each batch one job ends and the next begins.
//! Rates are for a second of processor time.

use std::collections::HashMap;
use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use ppool_types::{Collection, End, List, Order, Result, SortedSet};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use tree::{CollectionId, Job, JobId, Node, NodeId, Root, Shape};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PIPELINE: u64 = 16;

type Nodes = HashMap<NodeId, Arc<Node>, foldhash::fast::RandomState>;

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("processor time is not negative")
}

fn member(n: u64) -> Vec<u8> {
    let mut dice = SmallRng::seed_from_u64(n);
    let mut member = vec![0; dice.random_range(8..=40)];
    dice.fill(&mut member[..]);
    member
}

struct Bench {
    root: Root,
    nodes: Nodes,
    shape: Shape,
    batch: u64,
    job: Option<Job>,
}

impl Bench {
    fn run(&mut self, name: &str, calls: u64, call: impl Fn(Collection, u64) -> Result<()>) -> Result<()> {
        let (start, mut in_jobs, mut written) = (cpu_time(), Duration::ZERO, 0);
        for n in 0..calls {
            self.root.savepoint();
            let version = self.root.version();
            call(Collection::new(&mut self.root, &self.nodes, &|_| true), n)?;
            if (n + 1).is_multiple_of(PIPELINE) && self.root.version() != version {
                black_box(self.root.encode());
                self.root = self.root.clone();
            }
            if (n + 1).is_multiple_of(self.batch) {
                let start = cpu_time();
                written += self.work()?;
                in_jobs += cpu_time() - start;
            }
        }
        let seconds = (cpu_time() - start).as_secs_f64();
        let (rate, share) = (calls as f64 / seconds, 100.0 * in_jobs.as_secs_f64() / seconds);
        println!("{name}: {rate:.0}/s, {share:.0}% of the time in jobs, {} node bytes each", written / calls);
        Ok(())
    }

    /// Returns the bytes written.
    fn work(&mut self) -> Result<u64> {
        let written = self.job.take().map_or(Ok(0), |job| self.finish(job))?;
        if self.root.wants_job(&self.shape) {
            self.job = self.root.begin_job(JobId(rand::random()), 0);
        }
        Ok(written)
    }

    fn finish(&mut self, job: Job) -> Result<u64> {
        let plan = job.plan(&self.nodes, &self.shape)?;
        let written = plan.nodes.iter().map(|(_, node)| black_box(node.encode()).len() as u64).sum();
        self.nodes.extend(plan.nodes);
        assert!(self.root.install(&plan.outcome));
        plan.replaced.iter().for_each(|id| drop(self.nodes.remove(id)));
        Ok(written)
    }
}

fn main() -> Result<()> {
    let argument = |n| std::env::args().nth(n).map(|text| text.parse::<usize>().expect("a number"));
    let (members, batch) = (argument(1).unwrap_or(2_000_000) as u64, argument(2).unwrap_or(800) as u64);
    let mut shape = Shape::default();
    shape.leaf = argument(3).map_or(shape.leaf, |kib| kib << 10);
    shape.buffer = argument(4).map_or(shape.buffer, |kib| kib << 10);
    let mut bench = Bench {
        root: Root::new(CollectionId(rand::random())),
        nodes: Nodes::default(),
        shape,
        batch,
        job: None,
    };
    let add = |set: Collection, n| SortedSet::open(set)?.add(&[(member(n), rand::random())]).map(drop);
    let last = members.div_ceil(10);
    bench.run("add, first 90%", members - last, add)?;
    bench.run("add, last 10%", last, |set, n| add(set, members - last + n))?;
    let stored: usize = bench.nodes.values().map(|node| node.encode().len()).sum();
    let memory: usize = bench.nodes.values().map(|node| node.memory()).sum();
    println!("{} nodes, {} MiB stored, {} MiB cached", bench.nodes.len(), stored >> 20, memory >> 20);
    bench.run("rank", last, |set, _| {
        SortedSet::open(set)?.rank(member(rand::random_range(0..members)))?.expect("it was added");
        Ok(())
    })?;
    bench.run("range of 100", last / 10, |set, _| {
        let start = rand::random_range(0..members);
        SortedSet::open(set)?.range(start..start + 100, Order::Ascending).map(drop)
    })?;
    bench.run("pop", last, |set, _| SortedSet::open(set)?.pop(1, Order::Ascending).map(drop))?;
    (bench.root, bench.job) = (Root::new(CollectionId(rand::random())), None);
    bench.run("list: push", members, |list, n| List::open(list)?.push(End::Front, &[member(n)]).map(drop))?;
    bench.run("list: range of 100", last / 10, |list, _| List::open(list)?.range(0..100).map(drop))?;
    bench.run("list: pop", members, |list, _| List::open(list)?.pop(End::Back, 1).map(drop))
}
