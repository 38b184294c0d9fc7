//! Random commands beside a `BTreeMap`, among jobs that stall, die and are struck out, and a patrol.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeBounds};

use ppool_tree::*;
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::store::{Store, TINY};

struct World {
    dice: SmallRng,
    shape: Shape,
    keys: u32,
    store: Store,
    model: BTreeMap<Vec<u8>, Vec<u8>>,
    /// Jobs with nodes to store or an outcome to install. At most one is still listed.
    running: Vec<(JobId, Plan)>,
    /// Nodes that have been called dead or replaced.
    condemned: BTreeSet<NodeId>,
}

impl World {
    /// Short keys, keys that begin others, and keys that differ only after eight bytes.
    fn key_of(n: u32) -> Vec<u8> {
        match n % 4 {
            _ if n == 0 => Vec::new(),
            0 => format!("{}", n / 4).into_bytes(),
            1 => format!("{}\0", n / 4).into_bytes(),
            2 => format!("a long prefix {n:04}").into_bytes(),
            _ => vec![255, (n >> 8) as u8, n as u8],
        }
    }

    fn key(&mut self) -> Vec<u8> {
        World::key_of(self.dice.random_range(0..self.keys))
    }

    fn value(&mut self) -> Vec<u8> {
        (0..self.dice.random_range(0..11)).map(|_| self.dice.random()).collect()
    }

    fn bounds(&mut self) -> (Bound<Vec<u8>>, Bound<Vec<u8>>) {
        let n = self.dice.random_range(0..self.keys);
        let end = if self.dice.random_ratio(1, 8) { self.key() } else { World::key_of(n + 4 * (n % 9)) };
        let mut bound = |key| match self.dice.random_range(0..31) {
            0 => Bound::Unbounded,
            1..16 => Bound::Included(key),
            _ => Bound::Excluded(key),
        };
        (bound(World::key_of(n)), bound(end))
    }

    fn write(&mut self, growing: bool) {
        let (key, value, before) = (self.key(), self.value(), self.store.root.version());
        let changed = if self.dice.random_ratio(1, if growing { 100 } else { 10 }) {
            let (bounds, len) = (self.bounds(), self.model.len());
            self.model.retain(|key, _| !bounds.contains(key));
            let removed = self.store.call(|root, cache| root.trim(cache, bounds.clone()));
            assert_eq!(removed as usize, len - self.model.len());
            let rank = self.store.call(|root, cache| root.ranks(cache, bounds.clone())).start;
            let beside: Vec<_> = self.store.call(|root, cache| {
                let before = root.keys(cache, rank.saturating_sub(30)..rank).rev();
                before.chain(root.keys(cache, rank..rank + 30)).collect()
            });
            let (keys, rank) = (self.model.keys(), rank as usize);
            assert!(keys.clone().take(rank).rev().take(30).chain(keys.skip(rank).take(30)).eq(&beside));
            removed > 0
        } else if self.dice.random_ratio(if growing { 9 } else { 1 }, 10) {
            let new = self.store.call(|root, cache| root.insert(cache, &key, &value));
            assert_eq!(new, self.model.insert(key, value).is_none());
            true
        } else {
            let removed = self.store.call(|root, cache| root.remove(cache, &key));
            assert_eq!(removed, self.model.remove(&key).is_some());
            removed
        };
        assert_eq!(self.store.root.version() != before, changed);
    }

    /// Reads a few keys or many with one miss at most, and then writes them without a node.
    fn write_several(&mut self) {
        let count = self.dice.random_range(0..20);
        let writes = BTreeMap::from_iter(
            (0..count).map(|_| (self.key(), self.dice.random::<bool>().then(|| self.value()))),
        );
        let World { store, model, .. } = self;
        let (reruns, before) = (store.reruns, store.root.encode());
        let found: Vec<_> =
            store.call(|root, cache| gather(writes.keys().map(|key| root.contains(cache, key))));
        assert!(store.reruns <= reruns + 1);
        let changes = writes.iter().zip(found).map(|((key, value), was_there)| Change {
            key,
            value: value.as_deref(),
            was_there,
        });
        store.root.apply(changes.clone()).unwrap();
        store.root.rollback();
        assert_eq!(store.root.encode(), before);
        store.root.apply(changes).unwrap();
        model.retain(|key, _| !writes.contains_key(key));
        model.extend(writes.into_iter().filter_map(|(key, value)| Some((key, value?))));
    }

    fn undo(&mut self) {
        let (a, b, bounds, before) = (self.key(), self.key(), self.bounds(), self.store.root.encode());
        self.store.call(|root, cache| {
            root.insert(cache, &a, b"undone")?;
            root.set_header(b"undone");
            root.trim(cache, bounds.clone())?;
            root.insert(cache, &b, b"undone")?;
            root.remove(cache, &a)
        });
        self.store.root.rollback();
        assert_eq!(self.store.root.encode(), before);
    }

    fn read(&mut self) {
        let (key, bounds) = (self.key(), self.bounds());
        let World { store, model, dice, .. } = self;
        assert_eq!(store.call(|root, cache| root.get(cache, &key)).as_ref(), model.get(&key));
        assert_eq!(store.call(|root, cache| root.contains(cache, &key)), model.contains_key(&key));
        assert_eq!(store.call(|root, cache| root.rank(cache, &key)) as usize, model.range(..key).count());
        let pair = |(key, value): (&Vec<u8>, &Vec<u8>)| (key.clone(), value.clone());
        let rank = dice.random_range(0..=model.len());
        let selected = store.call(|root, cache| root.select(cache, rank as u64));
        assert_eq!(selected, model.iter().nth(rank).map(pair));

        let expected: Vec<_> = model.iter().filter(|(key, _)| bounds.contains(*key)).map(pair).collect();
        let (ranks, reruns) = (store.call(|root, cache| root.ranks(cache, bounds.clone())), store.reruns);
        let up: Vec<_> = store.call(|root, cache| root.range(cache, ranks.clone()).collect());
        let down: Vec<_> = store.call(|root, cache| root.range(cache, ranks.clone()).rev().collect());
        assert_eq!(up, expected);
        assert!(down.iter().rev().eq(&expected));
        assert!(store.reruns <= reruns + 1, "one miss leads to the whole range");
    }

    fn begin(&mut self) {
        let id = self.store.job_id();
        if let Some(job) = self.store.root.begin_job(id, 7) {
            self.write(true);
            self.running.push((id, self.store.call(|_, cache| job.plan(cache, &self.shape))));
        }
    }

    fn build(&mut self) {
        let id = self.store.job_id();
        let mut builder = self.store.root.begin_build(id, 0, &self.shape).unwrap();
        self.model = (0..self.dice.random_range(0..self.keys)).map(|_| (self.key(), self.value())).collect();
        for (key, value) in &self.model {
            builder.push(key, value).unwrap();
            self.store.put(builder.take_nodes());
        }
        let plan = builder.finish().unwrap();
        self.store.put(plan.nodes);
        assert!(self.store.root.install(&plan.outcome));
    }

    /// One job stores some nodes, dies, or tries to install.
    fn advance(&mut self) {
        let index = self.dice.random_range(0..self.running.len());
        let (id, mut plan) = self.running.swap_remove(index);
        if self.dice.random_ratio(1, 20) {
            return;
        }
        if !plan.nodes.is_empty() {
            self.store.put(plan.nodes.split_off(self.dice.random_range(0..2).min(plan.nodes.len() - 1)));
            return self.running.push((id, plan));
        }
        let (version, before) = (self.store.root.version(), self.store.check().unwrap());
        let listed = self.store.root.listing().is_some_and(|listing| listing.job == id);
        assert_eq!(self.store.root.install(&plan.outcome), listed);
        assert!(!self.store.root.install(&plan.outcome));
        assert_eq!(self.store.root.version(), version);
        let after = self.store.check().unwrap();
        assert!(after.is_disjoint(&self.condemned), "a dead node is back in the tree");
        if !listed {
            return assert_eq!(before, after);
        }
        plan.replaced.sort();
        assert!(plan.replaced.iter().eq(before.difference(&after)), "exactly what left the tree is replaced");
        assert!(self.store.nodes.keys().all(|node| node.job != id || after.contains(node)));
        if self.dice.random() {
            plan.replaced.iter().for_each(|id| drop(self.store.nodes.remove(id)));
        }
        self.condemned.extend(plan.replaced);
    }

    /// Asks for the fate of every stored node, compares it with a walk of the whole tree, and deletes the dead.
    fn patrol(&mut self) {
        let (live, listed) =
            (self.store.check().unwrap(), self.store.root.listing().map(|listing| listing.job));
        for (id, bytes) in self.store.nodes.clone() {
            let node = Node::decode(&bytes).unwrap();
            let expected = match () {
                () if live.contains(&id) => Fate::Live,
                () if listed == Some(id.job) => Fate::Pending,
                () => Fate::Dead,
            };
            assert_eq!(self.store.call(|root, cache| root.fate(cache, id, &node)), expected);
            if expected == Fate::Dead {
                self.store.nodes.remove(&id);
                self.condemned.insert(id);
            }
        }
        assert!(self.store.all().unwrap().into_iter().eq(self.model.clone()));
    }

    fn step(&mut self, growing: bool) {
        match self.dice.random_range(0..200) {
            0..116 => self.write(growing),
            116..120 => self.write_several(),
            120..135 => self.read(),
            135..140 => self.undo(),
            140..155 => self.begin(),
            155..185 if !self.running.is_empty() => self.advance(),
            185..188 => {
                if let Some(listing) = self.store.root.listing() {
                    assert!(self.store.root.strike_out(listing.job));
                }
            }
            188..190 => self.patrol(),
            190..195 => self.store.cache.clear(),
            _ => self.store.root = Root::decode(&self.store.root.encode()).unwrap(),
        }
        assert_eq!(self.store.root.len() as usize, self.model.len());
    }
}

proptest! {
    #[test]
    fn answers_equal_a_map_and_exactly_the_dead_nodes_are_called_dead(
        seed: u64,
        built: bool,
        keys in 1..1500u32,
        leaf in 1..200usize,
        buffer in 0..400usize,
        fanout in 4..13usize,
    ) {
        let mut world = World {
            dice: SmallRng::seed_from_u64(seed),
            shape: Shape { leaf, buffer, fanout, ..TINY },
            keys,
            store: Store::new(),
            model: BTreeMap::new(),
            running: Vec::new(),
            condemned: BTreeSet::new(),
        };
        if built {
            world.build();
        }
        (0..3000).for_each(|step| world.step(step % 1500 < 1000));
        world.patrol();
    }
}
