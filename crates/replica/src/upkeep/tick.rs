//! The one timer of a node. It adopts maps and epochs, acknowledges epochs, and decides which boxes are suspect,
//! so that no step needs a timer of its own.

use std::rc::Rc;
use std::time::Duration;

use fabric::{Broken, ConnectError, Flush, Host, Time};
use futures::future::join_all;
use layout::{Epoch, Map};
use smallvec::SmallVec;

use crate::board;
use crate::context::{Context, Timing};
use crate::node::lease::Lease;
use crate::node::partners::Ranking;
use crate::node::{Node, Reach};
use crate::upkeep::keeper;

/// A node is idle after this many of its [idle polls](Timing::idle_poll_every) without a step or a new era.
const IDLE_AFTER_POLLS: u32 = 8;

/// Getting a lease takes fewer round trips than this.
const LEASE_ROUND_TRIPS: u32 = 24;

/// Starts a node with a map that a majority of the boxes holds. It runs until it is closed.
pub fn start(host: Rc<dyn Host>, timing: Timing, map: Map) -> Rc<Node> {
    let node = Rc::new(Node::new(Context::new(host, timing), map));
    keeper::keep_all(&node);
    node.context.host.spawn(Box::pin(run(node.clone())));
    node.context.host.spawn(Box::pin(compare_clocks(node.clone())));
    node
}

/// Starts a node of the pool that the boxes at `addresses` belong to. Any one of them is enough.
/// Looking for the map and trying each box both end within `limit`.
pub async fn connect(
    host: Rc<dyn Host>,
    addresses: &[String],
    timing: Timing,
    limit: Duration,
) -> Result<Rc<Node>, ConnectError> {
    connect_as(board::Tenant::Staff, host, addresses, timing, limit).await
}

/// The same for any `tenant`.
pub async fn connect_as(
    tenant: board::Tenant,
    host: Rc<dyn Host>,
    addresses: &[String],
    timing: Timing,
    limit: Duration,
) -> Result<Rc<Node>, ConnectError> {
    /// Closes the node if the caller stops waiting for it.
    struct Unclaimed(Option<Rc<Node>>);
    impl Drop for Unclaimed {
        fn drop(&mut self) {
            self.0.iter().for_each(|node| node.close());
        }
    }
    let map = board::discover(&*host, addresses, limit).await?;
    let node = start(host.clone(), timing, map);
    node.tenant.set(tenant);
    let mut unclaimed = Unclaimed(Some(node.clone()));
    // A write that began now would skip the boxes that are merely slower to connect to.
    let began = host.now();
    while (node.awaits_first_leases(began) || node.crowded_out_by().is_some()) && host.now() < began + limit {
        host.sleep(node.context.timing.tick).await;
    }
    if let Some(address) = node.crowded_out_by() {
        node.leave().await;
        return Err(ConnectError::Unreachable { address, reason: keeper::NO_SLOT.into() });
    }
    unclaimed.0 = None;
    node.seeds.replace(addresses.to_vec());
    Ok(node)
}

impl Node {
    /// Whether a node that `began` then has yet to try some box. It does not wait for a few that are far slower than the rest.
    fn awaits_first_leases(&self, began: Time) -> bool {
        let count = |wanted| self.reach.borrow().values().filter(|&&reach| reach == wanted).count();
        let (context, untried) = (&self.context, count(Reach::Untried));
        let patience = (context.timing.hang_up_after / 4).max(context.round_trip.get() * LEASE_ROUND_TRIPS);
        untried > 0 && (untried >= count(Reach::Reached) || context.host.now() < began + patience)
    }

    /// One of two boxes of some partition, neither of which has a slot for this node.
    fn crowded_out_by(&self) -> Option<String> {
        let (map, full) = (self.map(), self.without_slot.borrow());
        full.first()?;
        map.partitions.iter().find_map(|partition| {
            let addresses =
                partition.replicas().filter_map(|(_, site)| Some(&map.member(site.box_id)?.address));
            addresses.filter(|&address| full.contains(address)).nth(1).cloned()
        })
    }

    /// Gives back the leases and the space held under them, which otherwise takes a sweep, and closes.
    pub async fn leave(&self) {
        let context = &self.context;
        // Copies that go on behind their acknowledgements get a moment to finish.
        context.host.sleep(context.round_trip.get() * 2 + context.timing.tick).await;
        self.closed.set(true);
        let era = self.era();
        let farewells = era.leases().map(|lease| lease.resign());
        context.host.timeout(context.suspect_after() * 8, join_all(farewells)).await;
        self.close();
    }
}

async fn compare_clocks(node: Rc<Node>) {
    let began = node.context.host.now();
    let leases = || {
        // The first box to answer may not be one of those that carry the readings.
        let has_tried_all = !node.awaits_first_leases(began);
        let era = node.era();
        let leases = era.leases().filter(|_| has_tried_all).map(|lease| (lease.box_id, lease.clone()));
        (!node.is_closed()).then(|| leases.collect())
    };
    node.context.clock.run(leases).await;
}

async fn run(node: Rc<Node>) {
    let Context { host, timing, tick_at, .. } = &*node.context;
    let mut kept = None;
    let mut era = std::rc::Weak::new();
    let mut stirred_at = host.now();
    while !node.is_closed() {
        let version = node.era().map.version;
        if kept.replace(version) != Some(version) {
            keeper::keep_all(&node);
        }
        let is_new_era = !std::mem::replace(&mut era, Rc::downgrade(&node.era())).ptr_eq(&era);
        if node.busy.get() || is_new_era {
            stirred_at = host.now();
        }
        let is_idle = host.now() > stirred_at + timing.idle_poll_every * IDLE_AFTER_POLLS;
        // An idle node looks only once for each poll, so it must not find the last reply a little too recent.
        let waiting = tick(&node, if is_idle { timing.idle_poll_every / 2 } else { timing.poll_every });
        if !node.busy.replace(false) && !waiting {
            node.era().leases().for_each(|lease| lease.release_if_crowded());
            let rest = if is_idle { host.until_beat(timing.idle_poll_every) } else { timing.poll_every / 4 };
            let is_roused = host.timeout(rest, node.rouse.next()).await.is_some();
            tick_at.set(host.now());
            if is_idle && !is_roused {
                continue;
            }
        }
        // The nodes of one thread tick together, and so wake it once.
        host.sleep_to_beat(timing.tick).await;
    }
    if let Some(on_tick) = node.on_tick.take() {
        on_tick(Time::MAX);
    }
}

/// Returns whether anything is being waited for.
fn tick(node: &Rc<Node>, poll_every: Duration) -> bool {
    let context = &node.context;
    let now = context.host.now();
    // A thread that was not running heard nothing, through no fault of the boxes.
    let gap = now - context.tick_at.replace(now);
    let was_listening = gap < context.suspect_after() / 2;
    let others = middle(node.era().leases().map(|lease| lease.reader().last_reply().1)).unwrap_or_default();
    // A thread that has been late for this tick may be as late in reading its replies.
    let usual = middle(node.era().leases().map(|lease| lease.wait(now))).unwrap_or_default();
    let usual = usual.max(gap.saturating_sub(context.timing.tick) / 2);
    let asked_at = |(heard_at, round_trip): (Time, _)| heard_at.saturating_sub(round_trip);
    let answered = middle(node.era().leases().map(|it| asked_at(it.link.last_reply()))).unwrap_or_default();
    let ranking = Ranking::of(node.era().leases().map(|lease| (lease.box_id, lease.slow_round_trip())));
    let (partners, mut waiting) = (node.era().partners.clone(), false);
    for (lease, epoch) in node.era().leases.iter().flatten() {
        let watched = Epoch(lease.link.watched().max(lease.reader().watched()));
        if watched > *epoch && !lease.following.replace(true) {
            context.host.spawn(Box::pin(follow(node.clone(), lease.clone(), watched)));
        }
        // Also on a thread so busy that each tick is late. All its patience is counted in round trips.
        lease.note_round_trip();
        // Unless it passes the median, that has been allowed for.
        let crowded =
            Some(partners.round_trip(lease.box_id, &ranking)).filter(|&it| it > context.round_trip.get());
        let crowded = crowded.unwrap_or_default();
        if was_listening {
            lease.judge(now, others, crowded);
        } else {
            lease.excuse(gap, now);
        }
        // No caller waits for a mender, and it is the one that brings a slow box along.
        if node.may_veto.get() {
            lease.judge_speed(now, usual.max(crowded), answered);
        }
        crate::upkeep::notice_watch::look_if_due(node, lease, now);
        tend(lease, now, poll_every);
        waiting |= lease.links().any(|link| link.waiting_since().is_some()) || lease.following.get();
    }
    if let Some(round_trip) = middle(node.era().leases().map(|lease| lease.slow_round_trip())) {
        context.round_trip.set(round_trip);
        context.lag.set(middle(node.era().leases().map(|lease| lease.lag(now))).unwrap_or_default());
    }
    node.review_witnesses(now);
    if node.map_is_old.get() && !node.fetching_map.replace(true) {
        context.host.spawn(Box::pin(seek_map(node.clone())));
    }
    node.acknowledge_epochs();
    node.on_tick.borrow().as_ref().is_some_and(|on_tick| on_tick(now)) || waiting
}

/// The median, or the lower of two.
fn middle(times: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut nanos: SmallVec<[u64; 32]> = times.map(|time| time.as_nanos() as u64).collect();
    let middle = nanos.len().checked_sub(1)? / 2;
    Some(Duration::from_nanos(*nanos.select_nth_unstable(middle).1))
}

/// Adopts an epoch, but never before the map that was shown with it.
async fn follow(node: Rc<Node>, lease: Rc<Lease>, epoch: Epoch) {
    if let Ok((shown, notice, dispute)) = board::news(&lease.link).await
        && lease.yield_disputed(dispute).await.is_ok()
    {
        lease.notice.shown.set(notice);
        if shown.version > node.era().map.version && lease.is_prompt() && !node.fetching_map.replace(true) {
            fetch(&node, board::fetch_map(&lease.link)).await;
        }
        if shown.version <= node.era().map.version {
            node.next_era(|era| {
                let same = era.leases.iter_mut().flatten().filter(|(held, _)| Rc::ptr_eq(held, &lease));
                same.for_each(|(_, seen)| *seen = epoch);
            });
            node.acknowledge_epochs();
        }
    }
    lease.following.set(false);
}

/// Some other node has a newer map. Every box that its leader reached has it too, though perhaps not on show.
async fn seek_map(node: Rc<Node>) {
    node.map_is_old.set(false);
    let prompt: Vec<_> = node.era().leases().filter(|lease| lease.is_prompt()).cloned().collect();
    match prompt.get(node.context.host.random() as usize % prompt.len().max(1)) {
        Some(lease) => fetch(&node, board::fetch_staged_map(&lease.link)).await,
        None => node.fetching_map.set(false),
    }
}

/// Maps are large, so a node fetches one at a time. The caller has set `fetching_map`.
async fn fetch(node: &Node, map: impl Future<Output = Result<Option<Map>, Broken>>) {
    let context = &node.context;
    let limit = context.timing.step_limit.max(context.suspect_after() * 4);
    if let Some(Ok(Some(map))) = context.host.timeout(limit, map).await {
        node.adopt(map);
    }
    node.fetching_map.set(false);
}

fn tend(lease: &Rc<Lease>, now: Time, poll_every: Duration) {
    lease.tell_of_swaps(now);
    lease.count_traffic();
    crate::node::pace::hasten(&lease.link, now, lease.context.timing.tick);
    lease.nudge_if_due(now);
    lease.release_if_idle(now);
    lease.share_if_wanted(now);
    lease.dispute_unreturned();
    if lease.links().any(|link| link.broken().is_some()) {
        lease.close();
        lease.ended.raise();
    } else if lease.link.waiting_since().is_none() {
        let timing = &lease.context.timing;
        // A box may be late because it is overloaded. Hundreds of servers that kept asking would keep it so.
        let probe_every = |lateness: Duration| (lateness * 4).max(timing.tick * 2).min(timing.poll_every / 2);
        let slowness = lease.is_slow().then(|| lease.link.last_reply().1);
        let every = lease.lateness().or(slowness).map_or(poll_every, probe_every);
        if now.saturating_sub(lease.link.last_reply().0) >= every {
            // Every frame brings the epoch back, so an empty read is enough.
            lease.link.read(fabric::wire::SCRATCH, 0, Flush::No);
        }
    }
}
