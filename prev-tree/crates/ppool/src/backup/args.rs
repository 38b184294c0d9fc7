//! The flags that the commands share which move all keys.

use crate::job::Threads;
use crate::options::PoolPath;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub pool: PoolPath,
    #[command(flatten)]
    threads: Threads,
    /// Calls in flight, on all threads together. Lower it to leave more of the pool to its users [default: 128 or 256 for
    /// each thread, and an export rests for half of the time while others write]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub(super) depth: Option<u16>,
}

impl Args {
    /// The depth is that of each thread, and at most `depth_max`.
    pub fn threads_and_depth(&self, keys: u64, boxes: usize, depth_max: usize) -> (usize, usize) {
        let depth = self.depth.map_or(usize::MAX, usize::from);
        let threads = self.threads.fitting(keys, boxes).min(depth);
        (threads, depth_max.min(depth / threads))
    }
}
