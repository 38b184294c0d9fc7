//! The state of a pool, as its boxes show it.

use std::collections::BTreeSet;
use std::fmt;
use std::rc::Rc;

use fabric::{Broken, ConnectError, Flush, Host, Link};
use futures::future::join_all;
use layout::{
    BoxId, META_SLOT, Map, Member, Partition, SERVER_SLOTS_START, Scratch, Segment, Tier, Unreached,
    WitnessBox,
};
use meta::Strain;
use meta::sweep::segment_table;
use protocol::BoxSet;
use replica::{Outlook, board};
use serde::Serialize;

use super::common::{Error, PATIENCE, find_map, visit};
use super::jobs::{JobStatus, jobs};
use super::service::Service;
use super::speed::{SlowBox, slow_boxes};
use crate::boxes::session::Identity;
use crate::plan::lists;
use crate::plan::placement::{self, Presence};
use crate::plan::weights::{self, Weights};

/// Bytes are those on the boxes, so a value counts three times.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// The pool is whole, the mender reaches every box that serves, and no partition is fragile for want of a witness that the pool has.
    pub healthy: bool,
    /// Every partition has three active replicas on boxes that serve. Those may still [lag](super::compare()).
    pub is_whole: bool,
    /// The pool is small, or has become so, and needs another witness-only box.
    pub lacks_witnesses: bool,
    /// The boxes that serve, and whose lists of witnesses are changing or are about to.
    pub lists_to_change: u32,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// How much more can be written before the first box is full: keys, values and their headers, counted once.
    pub writable_bytes: u64,
    pub map_version: u64,
    pub partitions: u32,
    /// Those that are served, by only two replicas.
    pub partitions_at_risk: u32,
    /// Those that are refused, for want of replicas or of witnesses.
    pub partitions_down: u32,
    /// Those that have three replicas, and too few witnesses to be served by two after the loss of some box or rack.
    pub partitions_fragile: u32,
    /// Those of which one rack has two replicas or more.
    pub partitions_sharing_a_rack: u32,
    /// Whether the others have room to rebuild every replica of any one box. `None` unless the pool is whole and has been swept.
    pub box_loss_fits: Option<bool>,
    /// The same for any one rack.
    pub rack_loss_fits: Option<bool>,
    pub replicas_active: u32,
    /// Replicas that are yet to be rebuilt or moved, and drained boxes that are yet to leave.
    pub moves_left: u32,
    pub jobs: Vec<JobStatus>,
    /// The cap that `ppool pace` has set on those jobs.
    pub pace_bytes_per_s: Option<u64>,
    pub buckets: u64,
    /// Those that have yet to be split, while the index doubles.
    pub buckets_to_split: u64,
    /// Why the time is in doubt, while it is.
    pub clock_dispute: Option<String>,
    /// On how many machines nodes compare their clocks. It takes three to outvote a wrong one.
    pub clock_machines: u32,
    /// Why a mender cannot use its catalog, while it cannot.
    pub catalog_failure: Option<String>,
    pub slow_boxes: Vec<SlowBox>,
    pub boxes: Vec<BoxStatus>,
    pub witness_boxes: Vec<WitnessStatus>,
}

impl Status {
    /// Whether the loss of one rack would close some keys, though the pool has the three racks that it takes to outlast that.
    pub fn shares_racks_needlessly(&self) -> bool {
        let staying = self.boxes.iter().filter(|it| !it.draining);
        // A box without a rack is one of its own.
        let racks =
            BTreeSet::from_iter(staying.map(|it| (&it.rack, it.rack.is_empty().then_some(&it.address))));
        self.partitions_sharing_a_rack > 0 && racks.len() >= 3
    }
}

/// A box that only keeps notes of other boxes' rollback counters.
#[derive(Clone, Debug, Serialize)]
pub struct WitnessStatus {
    pub address: String,
    pub rack: String,
    pub state: BoxState,
    pub draining: bool,
    /// How many boxes have it in their lists.
    pub witness_of: u32,
}

#[derive(Clone, Debug, Serialize)]
pub struct BoxStatus {
    pub address: String,
    pub rack: String,
    pub state: BoxState,
    pub draining: bool,
    /// It serves, but the mender that has led last could not connect to it.
    pub is_cut_off: bool,
    /// It has a vote on the map.
    pub votes: bool,
    pub replicas: u32,
    pub replicas_active: u32,
    pub capacity_bytes: u64,
    /// Found by a sweep, and not taken by a server since. Zero if no lease could be had.
    pub free_bytes: u64,
    /// The part of that which puts may use.
    pub free_list_bytes: u64,
    /// What puts can still take, counting garbage that a running meta is yet to collect. At zero the box is full.
    /// `None` if its space could not be read.
    pub room_bytes: Option<u64>,
    /// The live bytes of its mean replica, as of the last sweep.
    pub replica_bytes: Option<u64>,
    pub leases: u32,
    /// These two are meta's [`Strain`].
    pub sweep_strain_percent: u16,
    pub scans_per_sweep: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum BoxState {
    Up,
    /// Running, and waiting for a mender to let it in.
    Restarted,
    /// A witness-only box that runs, and has no notes to show.
    Blank,
    Unreachable,
    /// It answers, but has another secret, release or address than the pool file says.
    Rejected,
}

impl fmt::Display for BoxState {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
}

pub async fn status(host: Rc<dyn Host>, addresses: &[String]) -> Result<Status, Error> {
    let map = find_map(&*host, addresses).await?;
    let (boxes, mut witness_boxes) = futures::join!(
        join_all(map.members().map(|(box_id, member)| box_status(&*host, &map, box_id, member))),
        join_all(map.witness_boxes.iter().map(|(&box_id, it)| witness_status(&*host, &map, box_id, it))),
    );
    let unreached = Unreached::latest(boxes.iter().map(|it| &it.1)).boxes;
    let mut boxes = Vec::from_iter(boxes.into_iter().map(|it| it.0));
    for ((box_id, _), it) in map.members().zip(&mut boxes) {
        it.is_cut_off = it.state == BoxState::Up && unreached.contains(box_id);
    }
    let service = survey(&*host, &map, &mut boxes, &mut witness_boxes).await;
    let status_of = |box_id| map.members().zip(&boxes).find(|((id, _), _)| *id == box_id).map(|(_, it)| it);
    let state = |box_id| status_of(box_id).map(|it| it.state);
    let present = boxes_that(&map, &boxes, &witness_boxes, |state| state == BoxState::Up);
    let up = map.members_that(|box_id, _| present.contains(box_id));
    let partitions = map.partitions.len() as u32;
    let (whole, serving) = (service.partitions_whole(), service.partitions_served());
    let partitions_fragile = service.partitions_fragile(BoxSet::EMPTY);
    let lacks_witnesses = lists::lacks_witnesses(&map, present);
    // No wait brings a witness that has yet to be added.
    let at_best = up | map.witness_boxes.keys().copied().collect();
    let fragile_at_best = if lacks_witnesses { service.partitions_fragile(at_best) } else { 0 };
    // A box that waits to be let in will get its share, so the pool is not at rest.
    let answers = |box_id| matches!(state(box_id), Some(BoxState::Up | BoxState::Restarted));
    // Only the leader knows how long a box has been out. But once it rebuilds one of its replicas, the others will follow.
    let is_replaced = |box_id| {
        let leaves =
            |(id, replica, _)| map.partition(id).membership.moving().is_some_and(|it| it.position == replica);
        map.replicas_on(box_id).any(leaves)
    };
    let presence_of = |box_id| match (answers(box_id), is_replaced(box_id)) {
        (true, _) => Presence::Here,
        (false, true) => Presence::Gone,
        (false, false) => Presence::Away,
    };
    let presence: Vec<_> = BoxId::all().map(presence_of).collect();
    let weights = Weights::of(&map, |box_id| status_of(box_id)?.replica_bytes);
    let to_begin = placement::moves(&map, |box_id| presence[box_id.index()], &weights).len();
    let moving = map.partitions.iter().filter(|it| it.membership.moving().is_some()).count();
    let leaving: u32 = boxes.iter().filter(|it| it.draining).map(|it| it.replicas + 1).sum();
    let joining: usize = map.partitions.iter().map(|it| 3 - it.membership.active().len()).sum();
    let writable = |it: &BoxStatus| (it.room_bytes? * u64::from(partitions)).checked_div(it.replicas.into());
    let racks = placement::racks(&map);
    let shares_a_rack = |it: &&Partition| placement::shares_a_rack(it, &racks);
    let each_fits = |losses: &[BoxSet]| {
        (whole == partitions).then_some(())?;
        losses.iter().try_fold(true, |so_far, &lost| Some(so_far && weights.could_rebuild(&map, up, lost)?))
    };
    let level = map.level();
    let to_split = |Partition { growth, .. }: &Partition| {
        let split_level = growth.level() - u8::from(growth.is_splitting());
        u64::from(map.geometry.buckets_at(level) - map.geometry.buckets_at(split_level))
    };
    let open: Vec<_> = boxes.iter().filter(|it| it.state == BoxState::Up).map(|it| &*it.address).collect();
    let answering = boxes.iter().filter(|it| matches!(it.state, BoxState::Up | BoxState::Restarted));
    let answering = Vec::from_iter(answering.map(|it| &*it.address));
    let (clocks, slow_boxes) = futures::join!(super::clocks::look(&*host, &open), slow_boxes(&*host, &open));
    let catalog_failure = super::catalog::catalog_failure(&*host, &answering).await;
    let mut jobs =
        jobs(&*host, &map, &open, to_begin.max((leaving as usize).saturating_sub(moving + 1))).await;
    if boxes.iter().any(|it| it.is_cut_off) {
        // What is left may have to wait for the link, whatever the rate has been.
        jobs.iter_mut().for_each(|job| job.seconds_left = None);
    }
    Ok(Status {
        slow_boxes,
        catalog_failure,
        jobs,
        clock_dispute: clocks.dispute,
        clock_machines: clocks.machines,
        pace_bytes_per_s: map.mending.bytes_per_s,
        buckets: map.each_partition().map(|(id, _)| u64::from(map.buckets(id))).sum(),
        buckets_to_split: map.partitions.iter().map(to_split).sum(),
        lists_to_change: up.iter().filter(|&box_id| lists::is_to_change(&map, box_id, present)).count()
            as u32,
        lacks_witnesses,
        witness_boxes,
        healthy: whole == partitions
            && boxes.iter().all(|it| !it.is_cut_off)
            && partitions_fragile <= fragile_at_best,
        is_whole: whole == partitions,
        capacity_bytes: boxes.iter().map(|it| it.capacity_bytes).sum(),
        free_bytes: boxes.iter().map(|it| it.free_bytes).sum(),
        writable_bytes: boxes.iter().filter_map(writable).min().unwrap_or(0),
        map_version: map.version.0,
        partitions,
        partitions_at_risk: serving - whole,
        partitions_down: partitions - serving,
        partitions_fragile,
        partitions_sharing_a_rack: map.partitions.iter().filter(shares_a_rack).count() as u32,
        box_loss_fits: each_fits(&Vec::from_iter(up.iter().map(|it| BoxSet::EMPTY.with(it)))),
        rack_loss_fits: each_fits(&racks),
        replicas_active: boxes.iter().map(|it| it.replicas_active).sum(),
        moves_left: leaving.max((to_begin + moving).max(joining) as u32),
        boxes,
    })
}

fn boxes_that(
    map: &Map,
    boxes: &[BoxStatus],
    witness_boxes: &[WitnessStatus],
    wanted: fn(BoxState) -> bool,
) -> BoxSet {
    let states = boxes.iter().map(|it| it.state).chain(witness_boxes.iter().map(|it| it.state));
    map.addresses().zip(states).filter(|it| wanted(it.1)).map(|((box_id, _), _)| box_id).collect()
}

/// Asks the witnesses, and corrects the state of each box that only seemed to be up.
async fn survey<'a>(
    host: &(dyn Host + 'static),
    map: &'a Map,
    boxes: &mut [BoxStatus],
    witness_boxes: &mut [WitnessStatus],
) -> Service<'a> {
    let up = boxes_that(map, boxes, witness_boxes, |state| state == BoxState::Up);
    let runs = |state| !matches!(state, BoxState::Unreachable | BoxState::Rejected);
    let open = map.members_that(|box_id, _| up.contains(box_id));
    let service = Service::survey(host, map, open, boxes_that(map, boxes, witness_boxes, runs)).await;
    for ((box_id, _), status) in map.members().zip(boxes) {
        if service.is_exposed(box_id) {
            (status.state, status.replicas_active) = (BoxState::Restarted, 0);
        }
    }
    for (&box_id, status) in map.witness_boxes.keys().zip(witness_boxes) {
        if status.state == BoxState::Up && !service.has_its_notes(box_id) {
            status.state = BoxState::Blank;
        }
    }
    service
}

async fn witness_status(
    host: &(dyn Host + 'static),
    map: &Map,
    box_id: BoxId,
    it: &WitnessBox,
) -> WitnessStatus {
    let state = match host.connect(&it.address).await {
        Ok(link) => {
            // The mender gives no notes to a region that it has not named.
            let found = host.unless_silent(&link, PATIENCE, visit(host, &link, Identity::read(&link))).await;
            let is_named = match found {
                Some(Ok(found)) => found
                    .nameplate
                    .is_some_and(|it| (it.pool, it.history, it.box_id) == (map.pool(), map.history, box_id)),
                found => matches!(found, Some(Err(Error::Refused(_)))),
            };
            if is_named { BoxState::Up } else { BoxState::Blank }
        }
        Err(ConnectError::Rejected { .. }) => BoxState::Rejected,
        _ => BoxState::Unreachable,
    };
    let witness_of = map.members_that(|_, member| member.witnesses.all().contains(box_id)).len() as u32;
    WitnessStatus {
        address: it.address.clone(),
        rack: it.rack.clone(),
        state,
        draining: it.draining,
        witness_of,
    }
}

/// With the bytes of its [`Unreached`], if it serves.
async fn box_status(
    host: &(dyn Host + 'static),
    map: &Map,
    box_id: BoxId,
    member: &Member,
) -> (BoxStatus, Vec<u8>) {
    let mut status = BoxStatus {
        address: member.address.clone(),
        rack: member.rack.clone(),
        state: BoxState::Unreachable,
        draining: member.draining,
        is_cut_off: false,
        votes: map.voters.all().contains(box_id),
        replicas: map.replicas_on(box_id).count() as u32,
        replicas_active: 0,
        capacity_bytes: map.geometry.plan(member.region_bytes).map_or(0, |plan| plan.capacity_bytes()),
        free_bytes: 0,
        free_list_bytes: 0,
        room_bytes: None,
        replica_bytes: None,
        leases: 0,
        sweep_strain_percent: 0,
        scans_per_sweep: 0,
    };
    let look = async |link: &Link| {
        let admitted = member.admits(link.greeting().boot) && board::shown(link).await.ok()?.is_open();
        let (Some(plan), true) = (map.geometry.plan(member.region_bytes), admitted) else {
            return Some(None);
        };
        let strain = link.read(Scratch::of(link.greeting()).strain, 8, Flush::No);
        let unreached = link.read(Scratch::of(link.greeting()).unreached, Unreached::BYTES, Flush::No);
        let (holders, replica_bytes) = futures::join!(board::holders(link), weights::replica_bytes(link));
        let (holders, strain) = (holders.ok()?, Strain::from_word(strain.word().await.ok()?));
        let table = match visit(host, link, segment_table(link, &plan)).await {
            // Living servers have every lease slot. The box is up, but its space cannot be read.
            Err(Error::Refused(_)) => Vec::new(),
            table => table.ok()?,
        };
        Some(Some((plan, holders, table, strain, replica_bytes, unreached.await.ok()?)))
    };
    let link = match host.connect(&member.address).await {
        Ok(link) => link,
        Err(ConnectError::Rejected { .. }) => {
            return (BoxStatus { state: BoxState::Rejected, ..status }, Vec::new());
        }
        _ => return (status, Vec::new()),
    };
    let mut unreached = Vec::new();
    match host.unless_silent(&link, PATIENCE, look(&link)).await.flatten() {
        None => {}
        Some(None) => status.state = BoxState::Restarted,
        Some(Some((plan, holders, table, strain, replica_bytes, said))) => {
            unreached = said.to_vec();
            (status.state, status.replica_bytes) = (BoxState::Up, replica_bytes);
            (status.sweep_strain_percent, status.scans_per_sweep) = (strain.percent, strain.scans);
            status.replicas_active = map
                .replicas_on(box_id)
                .filter(|&(id, replica, _)| map.partition(id).membership.active().contains(replica))
                .count() as u32;
            status.leases =
                holders[SERVER_SLOTS_START as usize..].iter().filter(|it| it.pass.key != 0).count() as u32;
            for segment in table.iter().map(|&word| Segment::from_word(word)) {
                status.free_bytes += segment.free_bytes();
                status.free_list_bytes += segment.room_in(Tier::Put);
            }
            // Without a meta that sweeps for puts, the free list is all there is.
            let outlook = Outlook::from_word(holders[META_SLOT as usize].acknowledged.0);
            let promised = (outlook.beat != 0).then(|| outlook.room_bytes(&plan, Tier::Put));
            let listed = (!table.is_empty()).then_some(status.free_list_bytes);
            let needs_sweeps = promised.zip(listed).is_some_and(|(promised, listed)| promised > listed);
            let is_kept = !needs_sweeps || is_swept(host, &link, outlook).await;
            status.room_bytes = promised.filter(|_| is_kept).or(listed);
        }
    }
    (status, unreached)
}

/// Whether a meta beats again before a rival would take the box from it.
async fn is_swept(host: &(dyn Host + 'static), link: &Link, first: Outlook) -> bool {
    let limit = meta::Config::default().take_over_after;
    let next_beat = async {
        loop {
            host.sleep(limit / 20).await;
            let outlook = Outlook::from_word(link.read(Outlook::ADDRESS, 8, Flush::No).word().await?);
            if outlook.beat != first.beat {
                return Ok::<_, Broken>(outlook.serves(Tier::Put));
            }
        }
    };
    host.timeout(limit, next_beat).await == Some(Ok(true))
}
