//! A tree that has lost a node keeps all that the others have.

use std::collections::BTreeMap;
use std::sync::Arc;

use ppool_tree::*;

use crate::store::{Store, TINY, key};

fn nodes_of(store: &Store) -> BTreeMap<NodeId, Arc<Node>> {
    store.nodes.iter().map(|(id, bytes)| (*id, Arc::new(Node::decode(bytes).unwrap()))).collect()
}

/// Each value names its key, so the bytes of a node tell which keys it has.
fn value(number: u32) -> Vec<u8> {
    format!("<{number}>{}", if number.is_multiple_of(9) { " is large" } else { "" }).into_bytes()
}

fn sample() -> Store {
    let mut store = Store::new();
    for number in (0..400).map(|it| it * 7919 % 400) {
        store.call(|root, cache| root.insert(cache, &key(number), &value(number)));
        store.work(&TINY);
    }
    store.call(|root, cache| root.trim(cache, key(100)..key(130)));
    store.call(|root, cache| root.remove(cache, &key(7)));
    store
}

#[test]
fn a_lost_node_costs_only_the_keys_that_it_has_itself() {
    let mut store = sample();
    let (all, nodes) = (Pairs::from_iter(store.all().unwrap()), nodes_of(&store));
    assert_eq!(store.root.rescue(&nodes), all);
    for (id, node) in &nodes {
        let mut left = nodes.clone();
        left.remove(id);
        let aparts = node.links().map(|(id, _)| &store.nodes[&id]).filter(|bytes| bytes[0] == 255);
        let held = Vec::from_iter(aparts.chain([&store.nodes[id]]).flatten().copied());
        let mut expected = all.clone();
        expected.retain(|_, value| !held.windows(value.len()).any(|bytes| bytes == value));
        assert_eq!(store.root.rescue(&left), expected, "without {id:?}");
    }
}

#[test]
fn a_replaced_node_brings_no_key_back_where_the_tree_is_whole() {
    let mut store = sample();
    let mut nodes = nodes_of(&store);
    for number in 200..400 {
        store.call(|root, cache| root.remove(cache, &key(number)));
        store.work(&TINY);
    }
    nodes.extend(nodes_of(&store));
    assert_eq!(store.root.rescue(&nodes), Pairs::from_iter(store.all().unwrap()));
}
