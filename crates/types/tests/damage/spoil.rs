//! Damages one part of a sound collection, and uses it.

use std::collections::HashMap;
use std::ops::Bound;
use std::sync::{Arc, LazyLock};

use tree::{CollectionId, JobId, Node, NodeId, Root, Shape};

use super::types::stream::{Claim, Id, Keep, NewId, Progress, Stream};
use super::types::{Collection, Draw, End, Hash, List, Order, Result, Set, SortedSet, Type};

type Nodes = HashMap<NodeId, Arc<Node>>;

const SHAPE: Shape = Shape { tail: 40, leaf: 200, buffer: 200, fanout: 4, inline: 8 };
const TYPES: [Type; 5] = [Type::List, Type::Set, Type::SortedSet, Type::Hash, Type::Stream];

/// Adds more than it removes.
fn use_as(kind: Type, root: &mut Root, nodes: &Nodes, round: usize) -> Result<()> {
    let words = Vec::from_iter((0..12).map(|number| format!("{round}{number:number$}")));
    let collection = Collection::new(root, nodes, &|bytes| bytes < 1 << 20);
    collection.estimate_bytes()?;
    let draw = Draw { count: 2, repeats: false, seed: 1 };
    match kind {
        Type::List => {
            let mut list = List::open(collection)?;
            list.push(End::Back, &words)?;
            list.insert(7, "between")?;
            list.set(5, "another")?;
            list.remove(&words[3], End::Front, 2)?;
            list.pop(End::Front, 2).and(list.range(0..u64::MAX)).map(drop)
        }
        Type::Set => {
            let mut set = Set::open(collection)?;
            set.add(&words)?;
            set.pop(2, 1).and(set.scan(1 << 30, 10)).and(set.members()).map(drop)
        }
        Type::SortedSet => {
            let mut set = SortedSet::open(collection)?;
            set.add(&Vec::from_iter(words.iter().map(|word| (word, word.len() as f64))))?;
            set.add(&[(format!("{:520}", round * 5 % 8), 20.0)]).and(set.scan(1 << 30, 10))?;
            set.increment("00", 1.0).and(set.rank("00")).and(set.sample(draw))?;
            set.range(set.ranks_by_member(Bound::Excluded(b"1"), Bound::Unbounded)?, Order::Descending)?;
            set.remove_range(set.ranks_by_score(4.0..5.0)?).and(set.pop(1, Order::Ascending)).map(drop)
        }
        Type::Hash => {
            let mut hash = Hash::open(collection, &[])?;
            // So it is not flat.
            hash.set(&[["large", &"v".repeat(if round == 0 { 1 << 17 } else { 0 })]])
                .and(hash.remove(&words))?;
            hash.set(words.as_chunks().0).and(hash.remove(&["large"]))?;
            hash.set_deadline(&words[2..6], Some(round as u64 + 2)).and(hash.lapse(round as u64))?;
            hash.deadlines(&words).and(hash.key_deadline(None)).and(hash.scan(1 << 30, 10))?;
            hash.sample(draw, true).and(hash.get_each(&words)).and(hash.pairs()).map(drop)
        }
        Type::Stream => {
            let mut stream = Stream::open(collection, &|| 1000)?;
            let added = words.iter().map(|word| stream.add(NewId::Auto, &[[word, word]]));
            let ids = added.collect::<Result<Vec<_>>>()?;
            for group in ["stays", "goes"] {
                stream.create_group(group, Progress::default()).and(stream.deliver(group, "first", 7))?;
                stream.deliver(group, "second", 3).and(stream.acknowledge(group, &ids[..2]))?;
            }
            stream.remove(&ids[3..5]).and(stream.trim(Keep::Last(40))).and(stream.remove_group("goes"))?;
            stream.claim_from("stays", "third", Id::MIN, 3, Claim::default())?;
            stream.deliver_again("stays", "first", .., 5).and(stream.remove_consumer("stays", "second"))?;
            stream.pending("stays", Some(b"first"), .., 0, 9).and(stream.pending("stays", None, .., 1, 9))?;
            stream
                .groups()
                .and(stream.consumers("stays"))
                .and(stream.range(.., Order::Descending, 99))
                .map(drop)
        }
    }
}

fn run_job(root: &mut Root, nodes: &mut Nodes, id: usize) -> Result<()> {
    let Some(job) = root.begin_job(JobId(id as u128), 0) else { return Ok(()) };
    let plan = job.plan(nodes, &SHAPE)?;
    nodes.extend(plan.nodes);
    nodes.retain(|id, _| !plan.replaced.contains(id));
    assert!(root.install(&plan.outcome));
    Ok(())
}

fn sample(kind: Type) -> (Root, Nodes) {
    let (mut root, mut nodes) = (Root::new(CollectionId(1)), Nodes::new());
    for round in 0..8 {
        run_job(&mut root, &mut nodes, round).and_then(|()| use_as(kind, &mut root, &nodes, round)).unwrap();
    }
    (root, nodes)
}

/// Puts `patch` in place of `cut` bytes of a root or a node. Returns whether all calls then work.
pub fn spoil(part: usize, at: usize, cut: usize, patch: &[u8]) -> bool {
    static SAMPLES: LazyLock<[(Root, Nodes); 5]> = LazyLock::new(|| TYPES.map(sample));
    let (kind, (mut root, mut nodes)) = (TYPES[part % 5], SAMPLES[part % 5].clone());
    let spoilt = |mut bytes: Vec<u8>| {
        let at = at % bytes.len();
        bytes.splice(at..bytes.len().min(at + cut), patch.iter().copied());
        bytes
    };
    let mut ids = Vec::from_iter(nodes.keys().copied());
    ids.sort();
    let mut exercise = || {
        match ids.get(part / 5 % (ids.len() * 3 / 2)) {
            Some(id) => drop(nodes.insert(*id, Node::decode(&spoilt(nodes[id].encode()))?.into())),
            None => root = Root::decode(&spoilt(root.encode()))?,
        }
        use_as(kind, &mut root, &nodes, 8)?;
        run_job(&mut root, &mut nodes, 9)?;
        use_as(kind, &mut root, &nodes, 9)
    };
    exercise().is_ok()
}

/// Rescues each type without each of its nodes in turn, and without none. The result must take every call.
#[test]
fn a_rescued_collection_of_any_type_is_sound() {
    use super::types::{elements_of, rescue};
    for kind in TYPES {
        let (root, nodes) = sample(kind);
        let nodes = std::collections::BTreeMap::from_iter(nodes);
        for lost in nodes.keys().map(Some).chain([None]) {
            let mut left = nodes.clone();
            left.retain(|id, _| Some(id) != lost);
            let (header, pairs) = rescue(&root, root.rescue(&left)).unwrap();
            let (mut rescued, mut nodes) = (Root::new(CollectionId(2)), Nodes::new());
            rescued.set_header(&header);
            pairs.iter().for_each(|(key, value)| _ = rescued.insert(&nodes, key, value).unwrap());
            let [before, after] = [&root, &rescued].map(|root| elements_of(root).unwrap());
            assert!(lost.is_some() || after == before, "a whole {kind:?} has {after} elements of {before}");
            assert!(after * 2 >= before, "a {kind:?} without {lost:?} has {after} elements of {before}");
            for round in 8..12 {
                use_as(kind, &mut rescued, &nodes, round)
                    .and(run_job(&mut rescued, &mut nodes, round))
                    .unwrap();
            }
        }
    }
}
