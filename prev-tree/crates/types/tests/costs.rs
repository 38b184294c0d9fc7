//! What calls on large collections cost, counted in the nodes that they ask for.

use std::cell::Cell;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use ppool_types::stream::{Id, Keep, NewId, Progress, Stream};
use ppool_types::{Collection, Draw, End, Error, List, Order, Result, Set, SortedSet};
use tree::{CollectionId, JobId, Node, NodeId, Root, Shape, Source};

const COUNT: u64 = 300_000;
/// No tree here has more levels.
const LEVELS: usize = 5;

struct Counting(HashMap<NodeId, Arc<Node>>, Cell<usize>);

impl Source for Counting {
    fn node(&self, id: NodeId) -> Option<Arc<Node>> {
        self.1.update(|asked| asked + 1);
        self.0.node(id)
    }
}

struct Large(Root, Counting);

impl Large {
    fn new<T>(fill: impl FnOnce(Collection, Vec<String>) -> Result<T>) -> Large {
        let mut root = Root::new(CollectionId(1));
        fill(Collection::in_memory(&mut root), (0..COUNT).map(|number| number.to_string()).collect())
            .unwrap();
        let plan = root.begin_job(JobId(1), 0).unwrap().plan(&HashMap::new(), &Shape::default()).unwrap();
        assert!(root.install(&plan.outcome));
        Large(root, Counting(plan.nodes.into_iter().collect(), Cell::new(0)))
    }

    #[track_caller]
    fn within<T>(&mut self, nodes_max: usize, call: impl FnOnce(Collection) -> Result<T>) -> Result<T> {
        let result = call(Collection::new(&mut self.0, &self.1, &|_| true));
        let asked = self.1.1.take();
        assert!(asked <= nodes_max, "it asked for {asked} nodes");
        result
    }
}

#[test]
fn a_large_draw_passes_each_leaf_once_and_is_spread_evenly() {
    let mut set = Large::new(|new, members| Set::open(new)?.add(&members));
    let draw = Draw { count: 50_000, repeats: false, seed: 1 };
    let drawn = set.within(LEVELS * set.1.0.len(), |set| Set::open(set)?.sample(draw)).unwrap();
    assert_eq!(BTreeSet::from_iter(&drawn).len(), 50_000);
    let first = BTreeSet::from_iter(&drawn[..5000]);
    for tenth in set.within(usize::MAX, |set| Set::open(set)?.members()).unwrap().chunks(COUNT as usize / 10)
    {
        assert!((400..600).contains(&tenth.iter().filter(|member| first.contains(member)).count()));
    }
}

#[test]
fn a_push_reads_no_node_and_a_trim_only_the_paths_to_its_ends() {
    let mut list = Large::new(|new, elements| List::open(new)?.push(End::Back, &elements));
    assert_eq!(list.within(0, |list| List::open(list)?.push(End::Front, &["new"])), Ok(COUNT + 1));
    list.within(4 * LEVELS, |list| List::open(list)?.keep(150_000..150_002)).unwrap();
    assert!(list.0.backlog() < 100);
    assert_eq!(
        list.within(2 * LEVELS, |list| List::open(list)?.range(0..9)).unwrap(),
        [b"149999", b"150000"]
    );
}

#[test]
fn a_sorted_set_takes_a_score_in_one_descent_and_loses_most_members_in_one_call() {
    let scored = |members: Vec<String>| Vec::from_iter(members.into_iter().zip((0..).map(f64::from)));
    let mut set = Large::new(|new, members| SortedSet::open(new)?.add(&scored(members)));
    assert_eq!(set.within(LEVELS, |set| SortedSet::open(set)?.add(&[("7", -1.0)])).unwrap().changed, 1);
    let half = set.within(usize::MAX, |set| SortedSet::open(set)?.remove_range(0..COUNT / 2));
    assert!(matches!(half, Err(Error::Limit(_))));
    assert_eq!(set.within(5 * LEVELS, |set| SortedSet::open(set)?.remove_range(1..COUNT - 1)), Ok(COUNT - 2));
    let left = set.within(usize::MAX, |set| SortedSet::open(set)?.range(0..COUNT, Order::Ascending));
    assert_eq!(left, Ok(vec![(b"7".to_vec(), -1.0), (b"299999".to_vec(), 299_999.0)]));
}

#[test]
fn a_stream_adds_without_a_node_and_delivers_trims_and_drops_a_group_in_a_few_descents() {
    fn open(collection: Collection) -> Result<Stream> {
        Stream::open(collection, &|| 7)
    }
    let mut stream = Large::new(|new, values| {
        let mut stream = open(new)?;
        values.iter().try_for_each(|value| stream.add(NewId::Auto, &[["n", value]]).map(drop))?;
        stream.create_group("g", Progress::default())
    });
    assert_eq!(
        stream.within(0, |it| open(it)?.add(NewId::Auto, &[["n", "new"]])),
        Ok(Id { ms: 7, seq: COUNT })
    );
    assert_eq!(stream.within(4 * LEVELS, |it| open(it)?.deliver("g", "c", 10)).unwrap().len(), 10);
    // A reader without a count is not refused for ever.
    let many = stream.within(usize::MAX, |it| open(it)?.deliver("g", "c", u64::MAX)).unwrap();
    assert!((10_000..20_000).contains(&many.len()) && many[0].id == Id { ms: 7, seq: 10 });
    assert_eq!(stream.within(13 * LEVELS, |it| open(it)?.remove_group("g")), Ok(true));
    assert_eq!(stream.within(3 * LEVELS, |it| open(it)?.trim(Keep::Last(2))), Ok(COUNT - 1));
    assert!(stream.0.backlog() < 200);
}
