//! Damaged bytes give errors, and never a panic, a loop or a large allocation.

use ppool_tree::*;

use crate::store::{Store, TINY, key};

/// Three levels, large values, and entries and cuts in both layers of the root.
fn sample() -> Store {
    let mut store = Store::filled(150, b"v", &TINY);
    for round in 0..3 {
        store.call(|root, cache| {
            root.trim(cache, key(40 * round + 5)..key(40 * round + 20))?;
            root.remove(cache, &key(40 * round + 30))?;
            root.insert(cache, &key(40 * round + 10), b"a large value")
        });
        if round == 0 {
            store.try_job(&TINY).unwrap();
        } else if round == 1 {
            let id = store.job_id();
            store.root.begin_job(id, 0).unwrap();
            store.root.strike_out(id);
        }
    }
    store.cache.clear();
    store
}

fn spoilt(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..bytes.len()).flat_map(move |at| {
        let with = |middle: &[u8]| [&bytes[..at], middle, &bytes[at + 1..]].concat();
        let flips = [1, 2, 4, 32, 128].map(|bit| with(&[bytes[at] ^ bit]));
        let huge =
            [with(&[255, 255, 255, 255, 255, 3]), with(&[255, 255, 255, 255, 255, 255, 255, 255, 127])];
        flips.into_iter().chain(huge).chain([bytes[..at].to_vec()])
    })
}

/// Tries every kind of call. A tree that the checker passes must be a sound map, if not the same one.
fn exercise(mut store: Store) {
    let (sound, all) = (store.check().is_ok(), store.all());
    if sound {
        let all = all.unwrap();
        assert!(all.is_sorted_by(|a, b| a.0 < b.0) && all.len() as u64 == store.root.len());
        for (rank, (key, value)) in all.into_iter().enumerate() {
            let found = store.call(|root, cache| Ok((root.rank(cache, &key)?, root.get(cache, &key)?)));
            assert_eq!(found, (rank as u64, Some(value)));
        }
    }
    let results = [
        store.try_call(|root, cache| root.keys(cache, 0..200).rev().try_for_each(|key| key.map(drop))),
        store.try_call(|root, cache| root.trim(cache, key(50)..key(110)).map(drop)),
        store.try_call(|root, cache| (0..50).try_for_each(|n| root.remove(cache, &key(3 * n)).map(drop))),
        store.try_job(&TINY).and_then(|()| store.try_job(&TINY)),
    ];
    assert!(!sound || results.iter().all(Result::is_ok), "{results:?}");
}

#[test]
fn any_byte_of_a_root_may_be_damaged() {
    let sample = sample();
    for bytes in spoilt(&sample.root.encode()) {
        if let Ok(root) = Root::decode(&bytes) {
            let mut store = sample.clone();
            store.root = root;
            exercise(store);
        }
    }
}

#[test]
fn any_byte_of_a_node_may_be_damaged() {
    let sample = sample();
    for (&id, bytes) in &sample.nodes {
        for bytes in spoilt(bytes) {
            if let Ok(node) = Node::decode(&bytes) {
                assert!(node.memory() < 256 + 32 * bytes.len());
                let mut store = sample.clone();
                store.nodes.insert(id, bytes);
                exercise(store);
            }
        }
    }
}

#[test]
fn the_checker_finds_any_node_that_is_missing_or_in_the_place_of_another() {
    let sample = sample();
    assert!(sample.check().unwrap().iter().eq(sample.nodes.keys()));
    for &id in sample.nodes.keys() {
        let mut store = sample.clone();
        store.nodes.remove(&id);
        assert_eq!(store.check(), Err(Error::Corrupt("a node is missing")));
        for (_, other) in sample.nodes.iter().filter(|(other, _)| **other != id) {
            store.nodes.insert(id, other.clone());
            assert!(store.check().is_err());
        }
    }
}
