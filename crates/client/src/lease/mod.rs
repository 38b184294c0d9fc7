//! A server's lease on one box: a connection, a slot in the lease table, and the segments held under it.
//!
//! A lease ends with its connection, and the next one starts with nothing. All its verbs travel in order
//! on that connection, so an acknowledgement or the closing of a segment cannot overtake a swap.

pub mod board;
mod heap;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use fabric::wire::lease_address;
use fabric::{Broken, Flush, Link, Pass, Time};
use layout::{BoxId, Epoch, Plan, Scratch};

pub use heap::{Demand, Earmark, Outlook};

use crate::node::Node;
use crate::signal::Signal;

pub struct Lease {
    pub link: Link,
    pub box_id: BoxId,
    pub pass: Pass,
    pub plan: Plan,
    heap: RefCell<heap::Heap>,
    refilled: Signal,
    pub(crate) ended: Signal,
    pub(crate) acknowledged: Cell<Epoch>,
    pub(crate) slow_round_trip: Cell<Duration>,
    pub(crate) judged_at: Cell<Time>,
    pub(crate) outbox: crate::relay::Outbox,
    lateness: Cell<Option<Duration>>,
    nudge_at: Cell<Time>,
}

/// How the last attempt to get a lease on a box went.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reach {
    Untried,
    Reached,
    Failed,
}

impl Lease {
    /// How late the box is, if it is suspect.
    #[inline]
    pub fn lateness(&self) -> Option<Duration> {
        self.lateness.get()
    }

    pub(crate) fn set_lateness(&self, lateness: Option<Duration>) {
        self.lateness.set(lateness);
    }

    /// Asks for those who wait on this box to be woken at `time`, answer or not.
    #[inline]
    pub(crate) fn nudge_by(&self, time: Time) {
        self.nudge_at.set(self.nudge_at.get().min(time));
    }

    pub(crate) fn nudge_if_due(&self, now: Time) {
        if self.lateness().is_some() || self.nudge_at.get() <= now {
            self.nudge_at.set(Time::MAX);
            self.link.nudge();
            self.refilled.raise();
        }
    }

    pub(crate) fn acknowledge(&self, epoch: Epoch) {
        if self.acknowledged.replace(epoch) != epoch {
            self.link.write(lease_address(self.pass.slot) + 8, &u64::from(epoch.0).to_le_bytes(), Flush::No);
        }
    }
}

/// Starts a keeper for each box of the map that has none, and hangs up on boxes that have left it.
pub(crate) fn keep_all(node: &Rc<Node>) {
    let era = node.era();
    for (lease, _) in era.leases.iter().flatten().filter(|(lease, _)| era.lease(lease.box_id).is_none()) {
        lease.link.close();
    }
    for (_, member) in era.map.members() {
        node.reach.borrow_mut().entry(member.address.clone()).or_insert_with(|| {
            node.host.spawn(Box::pin(keep(node.clone(), member.address.clone())));
            Reach::Untried
        });
    }
}

/// Holds a lease on one box for as long as the map names it.
async fn keep(node: Rc<Node>, address: String) {
    let host = &*node.host;
    let mut previous = None;
    while !node.closed.get() && node.era().map.find(&address).is_some() {
        let claimed = host.timeout(node.config.hang_up_after, claim(&node, &address, &mut previous)).await;
        let lease = claimed.and_then(Result::ok).flatten();
        node.reach
            .borrow_mut()
            .insert(address.clone(), if lease.is_some() { Reach::Reached } else { Reach::Failed });
        let Some(lease) = lease else {
            host.sleep(node.config.reconnect_every / 2 + host.jitter(node.config.reconnect_every / 2)).await;
            continue;
        };
        while lease.link.broken().is_none() && !node.closed.get() {
            host.timeout(node.config.hang_up_after, lease.ended.next()).await;
        }
        node.stats().leases_lost += 1;
        node.count_traffic(&lease);
        node.next_era(|era| {
            era.leases[lease.box_id].take_if(|(held, _)| Rc::ptr_eq(held, &lease));
        });
    }
    node.reach.borrow_mut().remove(&address);
}

/// Once calls know to do without a closed box, it is watched on one connection. Hundreds of servers that
/// kept connecting anew would crowd out the mender that has to open it.
async fn await_opening(node: &Node, address: &str, link: &Link) -> Result<bool, Broken> {
    let until = node.host.now() + node.config.hang_up_after * 2 / 3;
    while !board::notice(link).await?.is_open() {
        if node.reach.borrow().get(address) != Some(&Reach::Failed) || node.host.now() >= until {
            return Ok(false);
        }
        node.host.sleep(node.config.poll_every).await;
    }
    Ok(true)
}

/// Claims a slot, then reads the epoch, then the map: grace that began before the claim is thereby honoured.
async fn claim(
    node: &Rc<Node>,
    address: &str,
    previous: &mut Option<Pass>,
) -> Result<Option<Rc<Lease>>, Broken> {
    let link = match node.host.connect(address).await {
        Ok(link) => link,
        Err(error) => {
            tracing::debug!(%error, "no lease");
            return Ok(None);
        }
    };
    if let Some(pass) = *previous {
        board::revoke(&link, pass);
    }
    if !await_opening(node, address, &link).await? {
        return Ok(None);
    }
    let Some(pass) = board::claim(&*node.host, &link).await? else {
        board::grace(&*node.host, &link, node.config.step_limit * 2).await?;
        return Ok(None);
    };
    *previous = Some(pass);
    link.watch(Scratch::of(link.greeting()).notice);
    let notice = board::notice(&link).await?;
    if notice.map_version > node.era().map.version {
        let Some(map) = board::fetch_map(&link).await? else { return Ok(None) };
        node.adopt(map);
    }
    let (map, greeting) = (node.era().map.clone(), link.greeting());
    let box_id =
        map.find(address).filter(|&box_id| map.member(box_id).is_some_and(|it| it.admits(greeting.boot)));
    let (Some(box_id), Some(plan), false) =
        (box_id, node.geometry.plan(greeting.region_bytes), node.closed.get())
    else {
        return Ok(None);
    };
    let lease = Rc::new(Lease {
        slow_round_trip: Cell::new(link.last_reply().1),
        link,
        box_id,
        pass,
        plan,
        heap: RefCell::default(),
        refilled: Signal::default(),
        ended: Signal::default(),
        acknowledged: Cell::default(),
        judged_at: Cell::default(),
        outbox: Default::default(),
        lateness: Cell::new(None),
        nudge_at: Cell::new(Time::MAX),
    });
    node.next_era(|era| {
        era.leases.resize(era.leases.len().max(box_id + 1), None);
        era.leases[box_id] = Some((lease.clone(), notice.epoch));
    });
    Ok(Some(lease))
}
