//! One task for each box keeps a connection there, and makes another when it is lost. On any box that connection serves
//! for its notes as a [witness](crate::node::witness). Once a member is open, it becomes a lease too.

use std::pin::pin;
use std::rc::Rc;

use fabric::{Broken, Link, Pass, Time};
use futures::future::select;
use layout::{BoxId, Map, Scratch};

use crate::board;
use crate::node::lease::Lease;
use crate::node::witness::Attendance;
use crate::node::{Node, Reach};
use crate::space::drought::Droughts;
use crate::upkeep::outlive;

/// After so many, the slots of the dead have been cleared.
const REFUSALS_BY_THE_LIVING: u32 = 3;
pub const NO_SLOT: &str = "all its leases are taken; run fewer gateways, or fewer threads in each program";

/// Starts a keeper for each box of the map that has none, and hangs up on boxes that have left it.
pub fn keep_all(node: &Rc<Node>) {
    let era = node.era();
    era.leases().filter(|lease| era.lease(lease.box_id).is_none()).for_each(|lease| lease.close());
    for (_, address) in era.map.addresses() {
        node.reach.borrow_mut().entry(address.clone()).or_insert_with(|| {
            let keeper = Keeper {
                node: node.clone(),
                address: address.clone(),
                previous: None,
                droughts: Droughts::default(),
                refusals: 0,
                failed_since: None,
            };
            node.context.host.spawn(Box::pin(keeper.run()));
            Reach::Untried
        });
    }
}

struct Keeper {
    node: Rc<Node>,
    address: String,
    /// The pass of the last connection, whose late verbs must not land.
    previous: Option<Pass>,
    /// What the last lease knew when it ended.
    droughts: Droughts,
    /// How many attempts in a row have found no free slot.
    refusals: u32,
    failed_since: Option<Time>,
}

impl Keeper {
    /// Runs for as long as the map names the box.
    async fn run(mut self) {
        let node = self.node.clone();
        let (host, timing) = (&*node.context.host, &node.context.timing);
        while let Some(box_id) = self.box_id() {
            let began = host.now();
            let entered = host.timeout(timing.hang_up_after, self.enter()).await;
            if let Some(Ok(Some((link, pass)))) = entered {
                let _attendance = Attendance::begin(&node, box_id, &link);
                if self.await_opening(box_id, &link, began).await
                    && let Some(Ok(Some(lease))) =
                        host.unless_silent(&link, timing.hang_up_after, self.lease(&link, pass)).await
                {
                    self.hold(&lease).await;
                    self.droughts = lease.droughts();
                    continue;
                }
            }
            self.note_failure(began);
            // Each refusal has made all the box's servers acknowledge an epoch.
            let rest = if self.refusals < REFUSALS_BY_THE_LIVING {
                timing.reconnect_every
            } else {
                timing.hang_up_after
            };
            host.sleep(rest / 2 + host.jitter(rest / 2)).await;
        }
        node.reach.borrow_mut().remove(&self.address);
    }

    /// `None` once there is nothing to keep.
    fn box_id(&self) -> Option<BoxId> {
        self.node.map().find_any(&self.address).filter(|_| !self.node.is_closed())
    }

    fn note_reach(&self, reach: Reach) {
        if self.node.reach.borrow_mut().insert(self.address.clone(), reach) == Some(Reach::Untried) {
            self.node.witnesses.changed.raise();
        }
    }

    /// An attempt to get a lease, which `began` then, has failed.
    fn note_failure(&mut self, began: Time) {
        let (node, now) = (&self.node, self.node.context.host.now());
        node.map().find(&self.address).map(|box_id| node.expected_until.borrow_mut().remove(&box_id));
        let since = *self.failed_since.get_or_insert(now);
        let refused_at = Some(now).filter(|&now| now - began < node.context.timing.reconnect_every / 2);
        self.note_reach(Reach::Failing { since, refused_at });
        outlive::ask_seeds(node);
    }

    fn note_refusals(&mut self, count: u32) {
        self.refusals = count;
        let mut boxes = self.node.without_slot.borrow_mut();
        _ = if count == 0 { boxes.remove(&self.address) } else { boxes.insert(self.address.clone()) };
        if count == REFUSALS_BY_THE_LIVING {
            tracing::warn!(self.address, "cannot use a box: {NO_SLOT}");
        }
    }

    /// Connects, and claims a slot.
    async fn enter(&mut self) -> Result<Option<(Rc<Link>, Pass)>, Broken> {
        let node = self.node.clone();
        let (host, timing) = (&*node.context.host, &node.context.timing);
        let link = match host.connect(&self.address).await {
            Ok(link) => link,
            Err(error) => {
                tracing::debug!(%error, "no lease");
                self.note_refusals(0);
                return Ok(None);
            }
        };
        board::revoke(&link, self.previous).await?;
        let Some(pass) = board::claim_as(self.node.tenant.get(), host, &link).await? else {
            self.note_refusals(self.refusals + 1);
            // The dead keep their slots until somebody runs grace. It must end before this claim is given up.
            board::hasty_grace(host, &link, (timing.step_limit * 2).min(timing.hang_up_after / 2)).await?;
            return Ok(None);
        };
        self.note_refusals(0);
        self.previous = Some(pass);
        Ok(Some((Rc::new(link), pass)))
    }

    /// Watches a closed box on one connection. Hundreds of servers that kept connecting anew would crowd out the mender
    /// that has to open it. A witness-only box stays closed. Returns false if the connection is of no more use.
    async fn await_opening(&mut self, box_id: BoxId, link: &Link, began: Time) -> bool {
        let node = self.node.clone();
        let (host, timing) = (&*node.context.host, &node.context.timing);
        while self.box_id() == Some(box_id) {
            let Some(Ok(shown)) = host.timeout(timing.hang_up_after, board::shown(link)).await else { break };
            if node.map().member(box_id).is_none() {
                self.note_reach(Reach::Reached);
                host.timeout(timing.hang_up_after / 3, node.witnesses.changed.next()).await;
            } else if shown.is_open() {
                return true;
            } else {
                self.note_failure(began);
                host.sleep(timing.reconnect_every / 2).await;
            }
        }
        false
    }

    /// Reads the epoch, then the map. The slot has been claimed before, so a grace that began before that is honoured too.
    async fn lease(&self, link: &Rc<Link>, pass: Pass) -> Result<Option<Rc<Lease>>, Broken> {
        let (node, greeting) = (&self.node, link.greeting());
        link.watch(Scratch::of(greeting).epoch);
        let (epoch, (shown, notice, _)) = futures::try_join!(board::epoch(link), board::news(link))?;
        if shown.version > node.era().map.version {
            let Some(map) = board::fetch_map(link).await? else { return Ok(None) };
            if map.version > node.map().version && !node.adopt(map.clone()) {
                return outlive::plead(node, link, &map).await.map(|()| None);
            }
        }
        let map = node.map();
        let Some((box_id, member)) = map.members().find(|(_, it)| it.address == self.address) else {
            return Ok(None);
        };
        if !member.admits(greeting.boot) {
            // If it is open all the same, by a map that is no newer, then the whole pool has been put back to an earlier copy.
            let Some(shown) = board::fetch_map(link).await? else { return Ok(None) };
            if shown.version <= map.version {
                outlive::plead(node, link, &shown).await?;
            }
            return Ok(None);
        }
        let Some(plan) = node.geometry.plan(greeting.region_bytes) else { return Ok(None) };
        let host = &*node.context.host;
        let reader = if greeting.on_disk {
            Some(board::open_reader(host, &self.address, link, pass).await?)
        } else {
            None
        };
        let lease = Rc::new(Lease::new(node.context.clone(), link.clone(), reader, box_id, pass, plan));
        lease.notice.shown.set(notice);
        lease.inherit(self.droughts);
        self.await_witnesses(&map, box_id).await;
        if !self.check(&lease).await? || !shown.is_open() || node.is_closed() {
            return Ok(None);
        }
        node.next_era(|era| {
            era.claims += 1;
            era.secured = Rc::default();
            era.leases.resize(era.leases.len().max(box_id.index() + 1), None);
            era.leases[box_id.index()] = Some((lease.clone(), epoch));
        });
        Ok(Some(lease))
    }

    /// A node that has just started connects to all boxes at once, and a box's witnesses may be a moment later.
    async fn await_witnesses(&self, map: &Map, box_id: BoxId) {
        let (node, Some(member)) = (&self.node, map.member(box_id)) else { return };
        let is_coming = |(witness, address): (BoxId, &String)| {
            member.witnesses.all().minus(node.witnesses.in_reach()).contains(witness)
                && node.reach.borrow().get(address) == Some(&Reach::Untried)
        };
        let wait = async {
            while !member.witnesses.can_note(node.witnesses.in_reach()) && map.addresses().any(is_coming) {
                node.witnesses.changed.next().await;
            }
        };
        node.context.host.timeout(node.context.timing.hang_up_after / 4, wait).await;
    }

    async fn check(&self, lease: &Lease) -> Result<bool, Broken> {
        let is_believed = self.node.check(lease).await?;
        if !is_believed && self.failed_since.is_none() {
            tracing::warn!(self.address, "a box has gone back to an old disk, and is not used");
        }
        Ok(is_believed)
    }

    /// Keeps a lease checked, until it ends.
    async fn hold(&mut self, lease: &Rc<Lease>) {
        self.failed_since = None;
        self.node.estranged.borrow_mut().remove(&lease.box_id);
        self.note_reach(Reach::Reached);
        let node = &self.node;
        let (host, timing) = (&*node.context.host, &node.context.timing);
        let is_checked =
            || lease.standing.is_checked(node.map().series(lease.box_id), node.witnesses.in_reach());
        while lease.link.broken().is_none() && !node.is_closed() {
            let (ended, changed) = (pin!(lease.ended.next()), pin!(node.witnesses.changed.next()));
            if !is_checked() && self.check(lease).await != Ok(true) {
                break;
            }
            let rest = if is_checked() { timing.hang_up_after } else { timing.reconnect_every };
            host.timeout(rest, select(ended, changed)).await;
        }
        node.context.stats().leases_lost += 1;
        let patience = if lease.is_revoked() { node.claim_patience() } else { Default::default() };
        node.expected_until.borrow_mut().insert(lease.box_id, host.now() + patience);
        lease.close();
        lease.count_traffic();
        node.next_era(|era| {
            era.leases[lease.box_id.index()].take_if(|(held, _)| Rc::ptr_eq(held, lease));
        });
    }
}
