//! Costs, limits and space.

use ppool_tree::*;

use crate::store::{Cache, Store, TINY, key};

#[test]
fn a_small_collection_is_only_its_root() {
    let mut store = Store::filled(10, b"value", &Shape::default());
    store.root.set_header(b"z");
    let bytes = store.root.encode();
    assert_eq!((store.nodes.len(), bytes.len()), (0, 22 + 10 * 11));
    assert_eq!(Root::decode(&bytes).unwrap().header(), b"z");
}

#[test]
fn a_cold_read_runs_again_only_once() {
    let mut store = Store::filled(1000, b"a large value", &TINY);
    (store.cache, store.reruns) = (Cache::new(), 0);
    assert!(store.call(|root, cache| root.get(cache, &key(500))).is_some());
    assert_eq!(store.reruns, 1);
    assert!((4..10).contains(&store.cache.len()), "{}", store.cache.len());
}

#[test]
fn a_trim_needs_two_paths_and_its_job_frees_the_rest() {
    let shape = Shape { tail: 500, leaf: 200, fanout: 16, ..TINY };
    let mut store = Store::filled(5000, b"v", &shape);
    let nodes = store.nodes.len();
    store.cache.clear();
    assert_eq!(store.call(|root, cache| root.trim(cache, key(3)..key(4997))), 4994);
    assert!(store.cache.len() < 8);
    store.work(&shape);
    assert!(store.cache.len() < nodes / 5, "leaves are dropped unread");
    assert_eq!((store.nodes.len(), store.all().unwrap().len()), (1, 6));
    assert_eq!(store.call(|root, cache| root.trim(cache, prefixed(b""))), 6);
    store.work(&shape);
    assert_eq!((store.nodes.len(), store.root.top()), (0, None));
}

#[test]
fn removals_give_back_large_values_and_join_leaves() {
    let shape = Shape { leaf: 1000, tail: 200, ..Shape::default() };
    let mut store = Store::filled(3000, &[7; 2000], &shape);
    for n in (0..3000).filter(|n| n % 50 != 0) {
        assert!(store.call(|root, cache| root.remove(cache, &key(n))));
        store.work(&shape);
    }
    let small = store.nodes.values().filter(|bytes| bytes.len() < 2000).count();
    assert!(store.bytes() < 5 * 60 * 2000 && small < 30, "{} bytes, {small} nodes", store.bytes());
}

#[test]
fn the_longest_keys_and_values_make_nodes_of_less_than_a_mebibyte() {
    let (mut store, shape) = (Store::new(), Shape::default());
    let long = |n| [vec![1; MAX_KEY - 4], key(n)].concat();
    for n in 0..100 {
        let value = vec![0; if n == 50 { MAX_VALUE } else { shape.inline }];
        store.call(|root, cache| root.insert(cache, &long(n), &value));
        store.work(&shape);
        assert!(store.nodes.values().all(|bytes| bytes.len() < 1 << 20));
    }
    let (root, cache) = (&mut store.root, &store.cache);
    assert_eq!(root.insert(cache, &[0; MAX_KEY + 1], b""), Err(Error::KeyTooLong));
    assert_eq!(root.insert(cache, b"", &vec![0; MAX_VALUE + 1]), Err(Error::ValueTooLong));
    assert_eq!(store.call(|root, cache| root.trim(cache, [long(9), vec![0; 1 << 20]].concat()..)), 90);
    assert!(store.root.backlog() < 3 * MAX_KEY && store.check().is_ok());
}

#[test]
fn a_builder_takes_only_ascending_keys_and_yields_to_a_write() {
    let mut root = Root::new(CollectionId(1));
    let mut builder = root.begin_build(JobId(1), 5, &TINY).unwrap();
    builder.push(b"b", b"").unwrap();
    assert_eq!([builder.push(b"b", b""), builder.push(b"a", b"")], [const { Err(Error::OutOfOrder) }; 2]);
    assert!(root.renew(JobId(1), 6) && !root.renew(JobId(2), 7) && !root.strike_out(JobId(2)));
    assert_eq!(root.listing(), Some(Listing { job: JobId(1), time: 6 }));
    let (outcome, mut untouched) = (builder.finish().unwrap().outcome, root.clone());
    assert!(untouched.install(&outcome) && untouched.version() != root.version());
    root.insert(&Cache::new(), b"b", b"").unwrap();
    assert!(!root.install(&outcome));
    assert!(root.begin_build(JobId(3), 0, &TINY).is_none());
    assert_eq!((root.len(), root.listing(), root.top()), (1, None, None));
}
