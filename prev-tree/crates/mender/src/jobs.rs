//! Jobs that come and go while a duty runs.

use std::collections::BTreeSet;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};

/// At most one job for each key. They run only within [`Jobs::run_until`], so a duty awaits nothing else.
pub struct Jobs<'a, K, T> {
    keys: BTreeSet<K>,
    running: FuturesUnordered<LocalBoxFuture<'a, (K, T)>>,
}

impl<'a, K: Copy + Ord + 'a, T: 'a> Jobs<'a, K, T> {
    pub fn new() -> Self {
        Jobs { keys: BTreeSet::new(), running: FuturesUnordered::new() }
    }

    pub fn count(&self) -> usize {
        self.keys.len()
    }

    pub fn has(&self, key: K) -> bool {
        self.keys.contains(&key)
    }

    pub fn start(&mut self, key: K, job: impl Future<Output = T> + 'a) {
        assert!(self.keys.insert(key));
        self.running.push(job.map(move |outcome| (key, outcome)).boxed_local());
    }

    /// Runs the jobs until one of them ends, or `stop` does.
    pub async fn run_until(&mut self, stop: impl Future<Output = ()>) -> Option<(K, T)> {
        futures::select_biased! {
            (key, outcome) = self.running.select_next_some() => {
                self.keys.remove(&key);
                Some((key, outcome))
            }
            () = stop.fuse() => None,
        }
    }
}
