//! A caller of the tree, whose store is a map and whose cache starts cold.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use ppool_tree::*;

/// A few hundred keys make a tree of four levels.
pub const TINY: Shape = Shape { tail: 40, leaf: 64, buffer: 80, fanout: 4, inline: 8 };

pub type Cache = HashMap<NodeId, Arc<Node>>;

#[derive(Clone)]
pub struct Store {
    pub root: Root,
    pub nodes: BTreeMap<NodeId, Vec<u8>>,
    pub cache: Cache,
    pub reruns: usize,
    jobs: u128,
}

impl Store {
    pub fn new() -> Store {
        let root = Root::new(CollectionId(1));
        Store { root, nodes: BTreeMap::new(), cache: Cache::new(), reruns: 0, jobs: 0 }
    }

    /// The numbers below `count` as keys, put in by one job after another.
    pub fn filled(count: u32, value: &[u8], shape: &Shape) -> Store {
        let mut store = Store::new();
        for n in 0..count {
            store.call(|root, cache| root.insert(cache, &key(n * 7919 % count), value));
            store.work(shape);
        }
        store
    }

    pub fn job_id(&mut self) -> JobId {
        self.jobs += 1;
        JobId(self.jobs)
    }

    pub fn put(&mut self, nodes: NewNodes) {
        for (id, node) in nodes {
            assert!(self.nodes.insert(id, node.encode()).is_none(), "{id:?} is written twice");
        }
    }

    pub fn try_call<T>(&mut self, mut call: impl FnMut(&mut Root, &Cache) -> Result<T>) -> Result<T> {
        loop {
            self.root.savepoint();
            let miss = match call(&mut self.root, &self.cache) {
                Err(Error::Miss(miss)) => miss,
                result => return result,
            };
            self.root.rollback();
            self.reruns += 1;
            assert!(!self.root.wanted(&self.cache, &miss).is_empty());
            while let wanted @ [_, ..] = &self.root.wanted(&self.cache, &miss)[..] {
                for id in wanted {
                    let bytes = self.nodes.get(id).ok_or(Error::Corrupt("not in the store"))?;
                    assert!(self.cache.insert(*id, Arc::new(Node::decode(bytes)?)).is_none());
                }
            }
        }
    }

    pub fn call<T>(&mut self, call: impl FnMut(&mut Root, &Cache) -> Result<T>) -> T {
        self.try_call(call).unwrap()
    }

    pub fn all(&mut self) -> Result<Vec<Pair>> {
        self.try_call(|root, cache| root.range(cache, 0..u64::MAX).collect())
    }

    pub fn try_job(&mut self, shape: &Shape) -> Result<()> {
        let id = self.job_id();
        let Some(job) = self.root.begin_job(id, 0) else { return Ok(()) };
        let plan = self.try_call(|_, cache| job.plan(cache, shape))?;
        self.put(plan.nodes);
        assert!(self.root.install(&plan.outcome));
        self.nodes.retain(|id, _| !plan.replaced.contains(id));
        Ok(())
    }

    pub fn work(&mut self, shape: &Shape) {
        while self.root.wants_job(shape) {
            self.try_job(shape).unwrap();
        }
    }

    /// Checks the tree, and returns its nodes.
    pub fn check(&self) -> Result<BTreeSet<NodeId>> {
        let (mut checker, mut reached) = (Checker::new(&self.root), BTreeSet::new());
        while let Some(&id) = checker.wanted().first() {
            checker.visit(self.nodes.get(&id).map(|bytes| Node::decode(bytes)).transpose()?.as_ref())?;
            assert!(reached.insert(id), "{id:?} is linked twice");
        }
        checker.finish().map(|()| reached)
    }

    pub fn bytes(&self) -> usize {
        self.nodes.values().map(Vec::len).sum()
    }
}

pub fn key(n: u32) -> Vec<u8> {
    n.to_be_bytes().to_vec()
}
