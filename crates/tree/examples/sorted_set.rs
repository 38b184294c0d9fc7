//! Measures the tree alone, as a sorted set of random members of 8 to 40 bytes, on one thread with all nodes cached.
//!
//! `cargo run --release -p ppool-tree --example sorted_set -- MEMBERS [BATCH [LEAF_KIB [BUFFER_KIB]]]`
//!
//! After each batch of commands the root is encoded and decoded, as for a swap, and a job runs to its end.
//! Rates are for a second of processor time.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hasher};
use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use ppool_tree::{CollectionId, JobId, Node, NodeId, Result, Root, Shape};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

type Nodes = HashMap<NodeId, Arc<Node>>;

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("processor time is not negative")
}

fn member(n: u64) -> Vec<u8> {
    let mut dice = SmallRng::seed_from_u64(n);
    let mut member = vec![0; dice.random_range(8..=40)];
    dice.fill(&mut member[..]);
    member
}

fn by_member(member: &[u8]) -> Vec<u8> {
    let mut hasher = DefaultHasher::new();
    hasher.write(member);
    [b"m", &hasher.finish().to_be_bytes()[..4], member].concat()
}

fn by_score(score: &[u8], member: &[u8]) -> Vec<u8> {
    [b"s", score, member].concat()
}

struct Bench {
    root: Root,
    nodes: Nodes,
    shape: Shape,
    batch: u64,
}

impl Bench {
    fn run(
        &mut self,
        name: &str,
        calls: u64,
        call: impl Fn(&mut Root, &Nodes, u64) -> Result<()>,
    ) -> Result<()> {
        let (start, mut in_jobs, mut written) = (cpu_time(), Duration::ZERO, 0);
        for n in 0..calls {
            self.root.savepoint();
            call(&mut self.root, &self.nodes, n)?;
            if (n + 1).is_multiple_of(self.batch) {
                self.root = Root::decode(&self.root.encode())?;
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
        if !self.root.wants_job(&self.shape) {
            return Ok(0);
        }
        let job = self.root.begin_job(JobId(rand::random()), 0).expect("a job is wanted");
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
    let mut bench =
        Bench { root: Root::new(CollectionId(rand::random())), nodes: Nodes::new(), shape, batch };
    let add = |root: &mut Root, nodes: &Nodes, n| {
        let (member, score) = (member(n), rand::random::<[u8; 8]>());
        root.insert(nodes, &by_member(&member), &score)?;
        root.insert(nodes, &by_score(&score, &member), b"").map(drop)
    };
    let last = members.div_ceil(10);
    bench.run("add, first 90%", members - last, add)?;
    bench.run("add, last 10%", last, |root, nodes, n| add(root, nodes, members - last + n))?;
    let stored: usize = bench.nodes.values().map(|node| node.encode().len()).sum();
    let memory: usize = bench.nodes.values().map(|node| node.memory()).sum();
    println!("{} nodes, {} MiB stored, {} MiB cached", bench.nodes.len(), stored >> 20, memory >> 20);
    bench.run("rank", last, |root, nodes, _| {
        let member = member(rand::random_range(0..members));
        let score = root.get(nodes, &by_member(&member))?.expect("it was added");
        assert!(root.rank(nodes, &by_score(&score, &member))? >= members);
        Ok(())
    })?;
    bench.run("pop", last, |root, nodes, _| {
        let (key, _) = root.select(nodes, root.len() / 2)?.expect("members are left");
        assert!(root.remove(nodes, &key)? && root.remove(nodes, &by_member(&key[9..]))?);
        Ok(())
    })
}
