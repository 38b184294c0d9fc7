//! Where one call works on collections. Commands are synchronous, so one that lacks a node cannot fetch it. It notes a
//! [`Setback`] at its **desk** instead, which voids the run. The call deals with that outside its step, and runs again.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeSet, HashMap};
use std::hash::BuildHasher;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::FixedState;
use layout::{Fingerprint, WriteId};
use protocol::Timeline;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use quick_cache::{UnitWeighter, Weighter};
use tree::{Miss, Node, NodeId, Root, Source};

use crate::error::Error;
use crate::types::UPDATE_KEYS_MAX;
use crate::update::collection::Collection;

/// A run goes on after a miss, so that one round of fetches serves up to this many of its commands.
const MISSES_MAX: usize = 256;
const ROOTS_BYTES: u64 = 4 << 20;
const ROOT_BYTES_MIN: usize = 1 << 10;

/// What the commands of a void run get. No caller sees it.
const MISSED: Error = Error::Invalid("a part of the collection must be fetched first");

/// Why work on a collection ends early. Its writes are undone.
#[derive(Debug)]
pub enum Stop<E> {
    /// The tree gave no answer. Always pass this on: the call may have to fetch a node, and run again.
    Tree(tree::Error),
    /// The caller's own reason.
    Own(E),
}

impl<E> From<tree::Error> for Stop<E> {
    fn from(error: tree::Error) -> Stop<E> {
        Stop::Tree(error)
    }
}

impl From<Error> for Stop<Error> {
    fn from(error: Error) -> Stop<Error> {
        Stop::Own(error)
    }
}

/// What a change of a collection begins with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// The collection that the key holds, or an empty one if it is absent.
    Held,
    /// An empty one, which takes the place of any value if it is changed. The key keeps its deadline.
    Converting,
    /// An empty one, in place of any value and deadline.
    Replacing,
}

/// Why a run counts for nothing.
pub enum Setback {
    /// The collection at the key lacks nodes.
    Miss(Bytes, Rc<Collection>, Miss),
    /// A job must first shorten the backlog at the key.
    Backlog(Bytes),
    /// The collection's tethers must first lead to the key that it moves to.
    Move { collection: Rc<Collection>, from: Bytes, to: Bytes },
    /// Fields have lapsed in a transaction, for which a full pool has no room. Each hash must first store that by itself.
    Lapse,
}

#[derive(Clone)]
struct ByBacklog;

impl Weighter<u64, (WriteId, Rc<Collection>)> for ByBacklog {
    fn weight(&self, _: &u64, (_, collection): &(WriteId, Rc<Collection>)) -> u64 {
        (ROOT_BYTES_MIN + 2 * collection.root.backlog()) as u64
    }
}

/// A site's tether is known to name this key for this number of moves.
type Lead = (u128, u64, Bytes);
type Lazy<K, V, W> = OnceCell<RefCell<Cache<K, V, W, FixedState>>>;

/// What all desks of one server draw on.
pub struct Stock {
    nodes: Box<dyn Source>,
    random: Box<dyn Fn() -> u64>,
    /// The latest roots of some keys, by fingerprint, so that the calls on a key decode none that this server has made.
    roots: Lazy<u64, (WriteId, Rc<Collection>), ByBacklog>,
    leads: Lazy<Lead, Timeline, UnitWeighter>,
}

fn new_cache<K: Eq + std::hash::Hash, V, W: Weighter<K, V>>(
    weight: u64,
    weighter: W,
) -> RefCell<Cache<K, V, W, FixedState>> {
    Cache::with(weight, weighter, FixedState::default(), DefaultLifecycle::default()).into()
}

impl Stock {
    /// `random` must not repeat itself, in any process.
    pub fn new(nodes: impl Source + 'static, random: impl Fn() -> u64 + 'static) -> Rc<Stock> {
        let (nodes, random) = (Box::new(nodes), Box::new(random));
        Rc::new(Stock { nodes, random, roots: OnceCell::new(), leads: OnceCell::new() })
    }

    pub(crate) fn new_id(&self) -> u128 {
        u128::from((self.random)()) << 64 | u128::from((self.random)())
    }

    pub(crate) fn root(&self, key: Fingerprint, write: WriteId) -> Option<Rc<Collection>> {
        let roots = self.roots.get()?.borrow();
        roots.get(&key.0).filter(|(held, _)| *held == write).map(|(_, collection)| collection.clone())
    }

    pub(crate) fn keep_root(&self, key: Fingerprint, write: WriteId, collection: Rc<Collection>) {
        let roots = self.roots.get_or_init(|| new_cache(ROOTS_BYTES, ByBacklog));
        roots.borrow_mut().insert(key.0, (write, collection));
    }

    /// Whether the collection may move to `key`.
    pub(crate) fn has_leads(&self, collection: &Collection, key: &Bytes, timeline: Timeline) -> bool {
        let Some(leads) = self.leads.get().map(RefCell::borrow) else { return false };
        let mut needed = collection.sites.iter().map(|site| (site.id, collection.moves + 1, key.clone()));
        needed.all(|lead| leads.get(&lead) == Some(&timeline))
    }

    pub(crate) fn keep_lead(&self, lead: Lead, timeline: Timeline) {
        let most = 4 * UPDATE_KEYS_MAX as u64;
        self.leads.get_or_init(|| new_cache(most, UnitWeighter)).borrow_mut().insert(lead, timeline);
    }
}

/// Nodes that stay at hand while a piece of work lasts, whatever the cache drops.
pub struct Pins {
    stock: Rc<Stock>,
    /// A node that is found in the cache stays too.
    keeps_all: Cell<bool>,
    nodes: RefCell<HashMap<NodeId, Arc<Node>, FixedState>>,
    bytes: Cell<usize>,
}

impl Pins {
    pub fn new(stock: &Rc<Stock>) -> Pins {
        Pins { stock: stock.clone(), keeps_all: true.into(), nodes: RefCell::default(), bytes: 0.into() }
    }

    pub fn pin(&self, id: NodeId, node: Arc<Node>) {
        self.keeps_all.set(true);
        let bytes = node.memory();
        if self.nodes.borrow_mut().insert(id, node).is_none() {
            self.bytes.update(|sum| sum + bytes);
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.get()
    }
}

impl Source for Pins {
    fn node(&self, id: NodeId) -> Option<Arc<Node>> {
        if !self.keeps_all.get() {
            return self.stock.nodes.node(id);
        }
        let pinned = self.nodes.borrow().get(&id).cloned();
        pinned.or_else(|| self.stock.nodes.node(id).inspect(|node| self.pin(id, node.clone())))
    }
}

/// Notes the nodes that one command has lacked. It may have swallowed the error, and then its answer would be wrong.
struct Watched<'a> {
    pins: &'a Pins,
    lacked: RefCell<Vec<NodeId>>,
}

impl Source for Watched<'_> {
    fn node(&self, id: NodeId) -> Option<Arc<Node>> {
        let node = self.pins.node(id);
        self.lacked.borrow_mut().extend(node.is_none().then_some(id));
        node
    }
}

/// What one call keeps over all its runs.
pub struct Desk {
    pub(crate) pins: Pins,
    /// The call has fetched nodes, or has given way to other servers for long enough. So it may add to a longer backlog.
    pub(crate) is_pressed: Cell<bool>,
    /// Some run has opened a collection for a change.
    pub(crate) has_begun_change: Cell<bool>,
    /// The keys at which some run has found that fields have lapsed, and those whose trees still have such fields.
    pub(crate) lapsed: RefCell<BTreeSet<Bytes>>,
    pub(crate) unswept: RefCell<BTreeSet<Bytes>>,
    /// A transaction stores the lapses that it finds along with its changes. Fields may lapse faster than it could run again.
    pub(crate) stages_lapses: Cell<bool>,
    /// The call changes no collection's contents.
    pub(crate) keeps_contents: Cell<bool>,
    seed: OnceCell<u64>,
    draws: Cell<u64>,
    setbacks: RefCell<Vec<Setback>>,
    /// The collections that this run has put.
    pub(crate) written: RefCell<Vec<(Fingerprint, WriteId, Rc<Collection>)>>,
}

impl Desk {
    /// A desk for one call.
    pub fn new(stock: &Rc<Stock>) -> Rc<Desk> {
        let pins = Pins { keeps_all: false.into(), ..Pins::new(stock) };
        let (is_pressed, has_begun_change, setbacks, written) = Default::default();
        Rc::new(Desk {
            pins,
            is_pressed,
            has_begun_change,
            lapsed: RefCell::default(),
            unswept: RefCell::default(),
            stages_lapses: Cell::new(false),
            keeps_contents: Cell::new(false),
            seed: OnceCell::new(),
            draws: Cell::new(0),
            setbacks,
            written,
        })
    }

    pub(crate) fn stock(&self) -> &Stock {
        &self.pins.stock
    }

    /// Ends a run. It counts only if there are no setbacks.
    pub(crate) fn end_run(&self) -> Vec<Setback> {
        self.draws.set(0);
        self.written.take();
        self.setbacks.take()
    }

    pub(crate) fn note(&self, setback: Setback) {
        self.setbacks.borrow_mut().push(setback);
    }

    /// Whether this run will be thrown away.
    pub fn is_void(&self) -> bool {
        !self.setbacks.borrow().is_empty()
    }

    /// Each run of a call draws the same numbers, so that it needs the nodes that were fetched for it.
    pub fn random(&self) -> u64 {
        let seed = *self.seed.get_or_init(&self.stock().random);
        self.draws.update(|draws| draws + 1);
        foldhash::quality::FixedState::default().hash_one((seed, self.draws.get()))
    }

    /// An empty collection.
    pub fn new_collection(&self) -> Rc<Collection> {
        Rc::new(Collection::new(self.stock().new_id()))
    }

    /// Runs one command that reads the collection at `key`.
    pub fn read<T, E: From<Error>>(
        &self,
        key: &[u8],
        collection: &Rc<Collection>,
        read: impl FnOnce(&Root, &dyn Source) -> Result<T, Stop<E>>,
    ) -> Result<T, E> {
        self.watch(|nodes| read(&collection.root, nodes)).map_err(|stop| self.explain(key, collection, stop))
    }

    /// Runs one command that may change it, and undoes that if it fails. Also says whether it has changed.
    pub fn change<T, E: From<Error>>(
        &self,
        key: &[u8],
        collection: &mut Rc<Collection>,
        change: impl FnOnce(&mut Root, &dyn Source) -> Result<T, Stop<E>>,
    ) -> Result<(T, bool), E> {
        self.has_begun_change.set(true);
        let Collection { root, stamp, .. } = Rc::make_mut(collection);
        let before = root.version();
        root.savepoint();
        match self.watch(|nodes| change(root, nodes)) {
            Ok(output) => {
                *stamp = None;
                Ok((output, root.version() != before))
            }
            Err(stop) => {
                root.rollback();
                Err(self.explain(key, collection, stop))
            }
        }
    }

    /// A command that has lacked a node has missed, whatever it returns.
    fn watch<T, E>(&self, command: impl FnOnce(&dyn Source) -> Result<T, Stop<E>>) -> Result<T, Stop<E>> {
        let nodes = Watched { pins: &self.pins, lacked: RefCell::default() };
        let (outcome, mut lacked) = (command(&nodes), nodes.lacked.into_inner());
        if lacked.is_empty() || matches!(outcome, Err(Stop::Tree(tree::Error::Miss(_)))) {
            return outcome;
        }
        lacked.sort_unstable();
        lacked.dedup();
        Err(tree::Error::miss(lacked).into())
    }

    fn explain<E: From<Error>>(&self, key: &[u8], collection: &Rc<Collection>, stop: Stop<E>) -> E {
        match stop {
            Stop::Own(error) => error,
            Stop::Tree(tree::Error::Miss(miss)) => {
                let mut setbacks = self.setbacks.borrow_mut();
                // The misses on one collection share a copy of its root.
                let collection = match setbacks.last() {
                    Some(Setback::Miss(_, last, _)) if last.root.top() == collection.root.top() => {
                        last.clone()
                    }
                    _ => collection.clone(),
                };
                if setbacks.len() < MISSES_MAX {
                    setbacks.push(Setback::Miss(Bytes::copy_from_slice(key), collection, miss));
                }
                MISSED.into()
            }
            Stop::Tree(error) => from_tree(error).into(),
        }
    }
}

pub fn from_tree(error: tree::Error) -> Error {
    match error {
        tree::Error::Miss(_) => MISSED,
        tree::Error::Corrupt(_) => Error::Corrupt,
        tree::Error::KeyTooLong => Error::Invalid("a key in a collection holds at most 16 KiB"),
        tree::Error::ValueTooLong => Error::Invalid("an element holds at most 992 KiB; split it"),
        tree::Error::OutOfOrder => Error::Invalid("a collection must be built in ascending order"),
    }
}
