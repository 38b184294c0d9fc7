//! A **worker** is one thread of one mender, leading or not. It claims [tasks] and carries them out.
//!
//! It has leases of its own and follows the map as a server does, so it needs no leader, and each of its steps
//! checks that the map still wants its task. A claim is only a hint that saves work: a worker changes its word while
//! it lives, and any other may take over a word that has stood still. Two workers on one range do no harm.

pub(crate) mod bear;
pub(crate) mod cap;
pub(crate) mod catch_up;
pub(crate) mod kit;
pub(crate) mod patrol;
pub(crate) mod reap;
pub(crate) mod scrub;
pub(crate) mod tethers;
pub(crate) mod window;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use fabric::{Flush, Host, Time};
use futures::future::{LocalBoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use layout::{Map, MapVersion, TaskState, TaskTag};
use protocol::Timeline;
use replica::{Error, Lease, Node, board};

use self::catch_up::{Leg, Stop, Walk};
use self::kit::Kit;
use self::window::Window;
use crate::config::{Config, Counts};
use crate::jobs::Jobs;
use crate::plan::tasks::{self, Task};

/// Enough to keep the window full, and few enough to leave tasks for the other workers.
const TASKS_AT_ONCE_MAX: usize = 8;
/// Tasks of about the same urgency are taken in a random order. That spreads the load over the boxes, and keeps the
/// workers from all reaching for the same one. There are as many as one replica has, for every three boxes.
const SHUFFLED_TASKS: usize = 64;
/// A power loss leaves a large pool with tens of thousands of tasks. To read them all in each round would leave little time
/// to do them. So a reading lasts for this long for each, if it has work to offer.
const PAUSE_PER_TASK: Duration = Duration::from_micros(20);

/// What the workers of one mender have in common. It can be sent to another thread.
#[derive(Clone)]
pub struct Crew {
    addresses: Vec<String>,
    config: Config,
    pub(crate) counts: Arc<Counts>,
}

impl Crew {
    pub(crate) fn new(addresses: &[String], config: Config) -> Crew {
        Crew { addresses: addresses.to_vec(), config, counts: Arc::default() }
    }

    /// Makes this thread one more worker, for ever.
    pub fn work(self, host: Rc<dyn Host>) -> LocalBoxFuture<'static, ()> {
        Box::pin(async move {
            let worker = Worker::new(host, self);
            futures::join!(worker.find_pool(|| true), worker.work(false, &|| false));
        })
    }
}

pub struct Worker {
    host: Rc<dyn Host>,
    pub crew: Crew,
    config: Config,
    node: RefCell<Option<Rc<Node>>>,
    /// See [`Kit::tied_in`].
    pub(crate) tied_in: Cell<Option<Timeline>>,
}

/// What a worker has last read on the boards.
#[derive(Default)]
struct Outlook {
    /// When, and with what in reach.
    read: Option<(Time, Reach)>,
    /// Until then not even a new map is a reason to read again. See [`PAUSE_PER_TASK`].
    lasts_until: Option<Time>,
    /// The tasks that it may try to claim, the most urgent first. Those that one walk can serve are together.
    open: VecDeque<Vec<Task>>,
    /// How many walks all workers together have claimed.
    claimed: usize,
    /// The words of the tasks that are neither free nor finished, and since when each has stood still.
    watched: BTreeMap<TaskTag, (u64, Time)>,
}

/// A map's version, and how many boxes have been leased. A change of either may bring new tasks within reach.
type Reach = (MapVersion, usize);

fn reach_of(node: &Node) -> Reach {
    (node.map().version, node.era().leases().count())
}

impl Worker {
    pub fn new(host: Rc<dyn Host>, crew: Crew) -> Worker {
        Worker { host, config: crew.config.clone(), crew, node: RefCell::default(), tied_in: Cell::default() }
    }

    pub(crate) fn node(&self) -> Option<Rc<Node>> {
        self.node.borrow().clone()
    }

    /// Those that it was given, and those of its map. All of the former may have been replaced since.
    pub(crate) fn addresses(&self) -> Vec<String> {
        let (given, map) = (&self.crew.addresses, self.node().map(|node| node.map()));
        let members = map.iter().flat_map(|map| map.members()).map(|(_, member)| &member.address);
        given.iter().chain(members.filter(|address| !given.contains(address))).cloned().collect()
    }

    /// The node that runs this thread's steps, once it has taken an agreed map.
    pub(crate) fn node_with(&self, map: Map) -> Rc<Node> {
        let mut node = self.node.borrow_mut();
        // A node is bound to one pool, and the boxes may have been emptied and formatted anew. A restore may have
        // set the versions back.
        if let Some(old) =
            node.take_if(|node| (node.map().pool(), node.map().history) != (map.pool(), map.history))
        {
            old.close();
        }
        let start = || replica::start(self.host.clone(), self.config.timing.clone(), map.clone());
        let node = node.get_or_insert_with(start).clone();
        node.adopt(map);
        node
    }

    /// Asks the boxes for the map whenever no box is in reach, as long as `has_to` says so.
    pub(crate) async fn find_pool(&self, has_to: impl Fn() -> bool) {
        loop {
            let has_node = self.node.borrow().is_some();
            self.host
                .sleep_to_beat(if has_node { self.config.patience / 2 } else { self.config.round_every })
                .await;
            let is_lost = self.node.borrow().as_ref().is_none_or(|node| node.era().leases().next().is_none());
            if is_lost && has_to() {
                match board::discover(&*self.host, &self.addresses(), self.config.patience).await {
                    Ok(map) => drop(self.node_with(map)),
                    Err(error) => tracing::debug!(%error, "a worker has no map"),
                }
                self.host.sleep(self.config.patience).await;
            }
        }
    }

    pub(crate) async fn work(&self, is_first: bool, leads: &dyn Fn() -> bool) {
        loop {
            let node = self.node.borrow().clone();
            match node {
                Some(node) => {
                    let (counts, tied_in) = (&self.crew.counts, &self.tied_in);
                    let kit = Kit { node: &node, config: &self.config, counts, leads, tied_in };
                    let jobs = [
                        self.work_with(&node).boxed_local(),
                        patrol::run(kit, is_first).boxed_local(),
                        bear::keep_helping(&node, &self.config).boxed_local(),
                    ];
                    FuturesUnordered::from_iter(jobs).next().await;
                }
                None => self.host.sleep(self.config.look_every()).await,
            }
        }
    }

    async fn work_with(&self, node: &Rc<Node>) {
        let mut running = Jobs::new();
        let mut window = Window::new(node);
        let mut outlook = Outlook::default();
        while !node.is_closed() {
            let is_current =
                |(at, reach)| reach == reach_of(node) && self.host.now() < at + self.config.round_every;
            let lasts = !outlook.open.is_empty() && Some(self.host.now()) < outlook.lasts_until;
            if !lasts && !outlook.read.is_some_and(is_current) {
                // The tasks go on meanwhile.
                let mut reading = std::pin::pin!(self.read_boards(node, &mut outlook).fuse());
                while running.run_until(reading.as_mut()).await.is_some() {}
            }
            if running.count() == 0 && !outlook.open.is_empty() {
                window = Window::new(node);
            }
            while running.count() < TASKS_AT_ONCE_MAX
                && let Some(tasks) = outlook.open.pop_front()
            {
                if !running.has(tasks[0].tag) {
                    running.start(tasks[0].tag, self.take(node, tasks, window.clone()));
                }
            }
            let own = running.count().max(1);
            window.share.set(own as f64 / outlook.claimed.max(own) as f64);
            if running.count() == 0 && !tasks::has_laggards(&node.map()) {
                self.host.timeout(self.config.patience, node.next_map()).await;
            } else {
                running.run_until(self.host.sleep(self.config.look_every())).await;
            }
        }
    }

    async fn read_boards(&self, node: &Node, outlook: &mut Outlook) {
        let (map, reach) = (node.map(), reach_of(node));
        let is_leased = |box_id| node.era().lease(box_id).is_some_and(|lease| lease.link.broken().is_none());
        let mut laggards =
            tasks::laggards(&map, node.era().unchecked_boxes(), |partition| partition.on(is_leased));
        laggards
            .retain(|laggard| laggard.is_in_reach && !tasks::awaits_company(map.partition(laggard.target.0)));
        let read = async |laggard: &tasks::Laggard| {
            let lease = node.era().lease(laggard.site.box_id)?.clone();
            self.host.timeout(self.config.patience, laggard.read_tasks(&map, &lease.link)).await?.ok()
        };
        let rows = join_all(laggards.iter().map(read)).await;
        let now = self.host.now();
        let count: usize = rows.iter().flatten().map(Vec::len).sum();
        outlook.lasts_until =
            Some(now + (PAUSE_PER_TASK * count as u32).saturating_sub(self.config.round_every));
        let watched = std::mem::take(&mut outlook.watched);
        let mut open = Vec::new();
        let mut claimed = BTreeSet::new();
        let mut just_claimed = BTreeSet::new();
        for task in rows.into_iter().flatten().flatten().filter(|task| task.state() != TaskState::Finished) {
            if task.state() != TaskState::Free {
                let still = watched.get(&task.tag).filter(|&&(word, _)| word == task.word);
                let since = still.map_or(now, |&(_, since)| since);
                outlook.watched.insert(task.tag, (task.word, since));
                if now < since + self.config.patience {
                    let stretch = (task.state() == TaskState::Claimed).then(|| task.stretch());
                    claimed.extend(stretch);
                    just_claimed.extend(stretch.filter(|_| !watched.contains_key(&task.tag)));
                    continue;
                }
            }
            open.push(task);
        }
        outlook.claimed = claimed.len();
        // Whoever has just claimed one task of a walk is about to claim the others.
        open.retain(|task| !just_claimed.contains(&task.stretch()));
        let mut open = tasks::side_by_side(open);
        let shuffled = SHUFFLED_TASKS * (map.members().count() / 3).max(1);
        open.chunks_mut(shuffled).for_each(|tasks| tasks.sort_by_cached_key(|_| self.host.random()));
        outlook.open = open.into();
        outlook.read = Some((now, reach));
    }

    /// Claims some tasks, unless another worker has been quicker. Then carries them out, and says how each has ended.
    async fn take(&self, node: &Rc<Node>, tasks: Vec<Task>, window: Rc<Window>) {
        let legs: Vec<Leg> = tasks.into_iter().map(Leg::new).collect();
        let mut claims = Vec::new();
        for leg in &legs {
            let claim = Claim { node, leg, word: Cell::new(leg.task.word) };
            if claim.change(TaskState::Claimed).await != Some(true) {
                // Whoever has got this one is about to claim the rest.
                break;
            }
            claims.push(claim);
        }
        let keep_claims = async {
            // If a word has been taken over, both workers go on, and the first to finish stops the other.
            while claims.iter().any(Claim::stands) {
                self.host.sleep(self.config.patience / 4).await;
                join_all(claims.iter().filter(|it| it.stands()).map(|it| it.change(TaskState::Claimed)))
                    .await;
            }
        };
        let walk = Walk { node, config: &self.config, window: &window, legs: &legs[..claims.len()] };
        futures::select_biased! {
            () = walk.run().fuse() => {},
            () = keep_claims.fuse() => return,
        };
        join_all(claims.iter().map(|claim| self.conclude(claim))).await;
    }

    async fn conclude(&self, claim: &Claim<'_>) {
        let (task, outcome) = (&claim.leg.task, claim.leg.outcome());
        let state = match &outcome {
            Ok(_covered) => TaskState::Finished,
            Err(Stop::Waits) => TaskState::Waits,
            Err(Stop::Failed(Error::Full)) => TaskState::Full,
            Err(Stop::Unwanted) => return,
            Err(Stop::Behind | Stop::Failed(Error::Unavailable)) => TaskState::Free,
            // Its claim then keeps everybody from trying again at once.
            Err(Stop::Failed(_)) => TaskState::Claimed,
        };
        match outcome {
            Ok(_) => Counts::add(&self.crew.counts.ranges_finished, 1),
            Err(Stop::Behind) => {}
            Err(stop) => {
                tracing::warn!(partition = task.partition.0, %stop, "catching up will be tried again")
            }
        }
        // The lease may have been lost, or a change of the beat may have been under way.
        let until = self.host.now() + self.config.patience;
        while claim.change(state).await != Some(true) && claim.stands() && self.host.now() < until {
            self.host.sleep(self.config.look_every()).await;
        }
    }
}

/// A task's word, as a worker has last seen it.
struct Claim<'a> {
    node: &'a Node,
    leg: &'a Leg,
    word: Cell<u64>,
}

impl Claim<'_> {
    /// Whether the task was still claimed, by this worker or another.
    fn stands(&self) -> bool {
        self.leg.task.tag.state_in(self.word.get()) == TaskState::Claimed
    }

    /// Returns whether the word was still the same, and so has been changed. `None` if the box is out of reach.
    async fn change(&self, state: TaskState) -> Option<bool> {
        let task = &self.leg.task;
        let lease: Rc<Lease> = self.node.era().lease(task.box_id)?.clone();
        let old = self.word.get();
        let progress = self.leg.progress().max(task.tag.progress_in(old));
        let new = task.tag.word(state, progress, (old as u8).wrapping_add(1));
        let found = lease.link.cas(task.address, old, new, Flush::No).word().await.ok()?;
        self.word.set(if found == old { new } else { found });
        Some(found == old)
    }
}
