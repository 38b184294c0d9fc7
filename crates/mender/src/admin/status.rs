//! The state of a pool, as its boxes show it.

use std::fmt;
use std::rc::Rc;

use client::lease::board;
use fabric::{Host, Link};
use futures::future::join_all;
use layout::{BOXES_MAX, BoxId, Map, Member, SERVER_SLOTS_START, Segment};
use meta::sweep::segment_table;
use serde::Serialize;

use super::{Error, PATIENCE, visit};
use crate::placement::{self, Presence};

/// Bytes are those on the boxes, so a value counts three times.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// Every partition has three active replicas on boxes that answer.
    pub healthy: bool,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    pub map_version: u32,
    pub partitions: u32,
    pub partitions_at_risk: u32,
    pub partitions_down: u32,
    pub replicas_active: u32,
    /// Replicas that are yet to be rebuilt or moved, and drained boxes that are yet to leave.
    pub moves_left: u32,
    pub boxes: Vec<BoxStatus>,
}

#[derive(Clone, Debug, Serialize)]
pub struct BoxStatus {
    pub address: String,
    pub rack: String,
    pub state: BoxState,
    pub draining: bool,
    pub replicas: u32,
    pub replicas_active: u32,
    pub capacity_bytes: u64,
    /// Found by a sweep, and not taken by a server since. Zero if no lease could be had.
    pub free_bytes: u64,
    /// The part of that which puts may use.
    pub shelf_bytes: u64,
    pub leases: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum BoxState {
    Up,
    /// Running, and waiting for a mender to let it in.
    Restarted,
    Unreachable,
}

impl fmt::Display for BoxState {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
}

pub async fn status(host: Rc<dyn Host>, addresses: &[String]) -> Result<Status, Error> {
    let map = newest_map(&*host, board::discover(&*host, addresses, PATIENCE).await?).await;
    let boxes =
        join_all(map.members().map(|(box_id, member)| box_status(&*host, &map, box_id, member))).await;
    let up: Vec<BoxId> = map
        .members()
        .zip(&boxes)
        .filter(|(_, it)| it.state == BoxState::Up)
        .map(|((box_id, _), _)| box_id)
        .collect();
    let serves =
        |replica: &&layout::Replica| replica.status == layout::Status::Active && up.contains(&replica.box_id);
    let with = |counts: &[usize]| {
        map.partitions.iter().filter(|it| counts.contains(&it.iter().filter(serves).count())).count() as u32
    };
    // A box that waits to be let in will get its share, so the pool is not at rest.
    let answers = |box_id| {
        map.members().zip(&boxes).any(|((id, _), it)| id == box_id && it.state != BoxState::Unreachable)
    };
    let presence: Vec<_> =
        (0..BOXES_MAX).map(|it| if answers(it) { Presence::Here } else { Presence::Away }).collect();
    let moves = placement::moves(&map, |box_id| presence[box_id]);
    let leaving: u32 = boxes.iter().filter(|it| it.draining).map(|it| it.replicas + 1).sum();
    let joining = map.partitions.iter().flatten().filter(|it| it.status != layout::Status::Active).count();
    Ok(Status {
        healthy: with(&[0, 1, 2]) == 0,
        capacity_bytes: boxes.iter().map(|it| it.capacity_bytes).sum(),
        free_bytes: boxes.iter().map(|it| it.free_bytes).sum(),
        map_version: map.version,
        partitions: map.geometry.partitions,
        partitions_at_risk: with(&[2]),
        partitions_down: with(&[0, 1]),
        replicas_active: boxes.iter().map(|it| it.replicas_active).sum(),
        moves_left: leaving.max(moves.len().max(joining) as u32),
        boxes,
    })
}

/// The box that answered first may be one that the mender cannot reach, or one that has left the pool.
pub async fn newest_map(host: &(dyn Host + 'static), first: Map) -> Map {
    let newer = async |(_, member): (BoxId, &Member)| {
        let link = host.connect(&member.address).await.ok()?;
        let is_newer = board::notice(&link).await.ok()?.map_version > first.version;
        if is_newer { board::fetch_map(&link).await.ok()? } else { None }
    };
    let maps = join_all(first.members().map(|member| host.timeout(PATIENCE / 4, newer(member)))).await;
    maps.into_iter().flatten().flatten().max_by_key(|map| map.version).unwrap_or(first)
}

async fn box_status(host: &(dyn Host + 'static), map: &Map, box_id: BoxId, member: &Member) -> BoxStatus {
    let mut status = BoxStatus {
        address: member.address.clone(),
        rack: member.rack.clone(),
        state: BoxState::Unreachable,
        draining: member.draining,
        replicas: map.replicas_on(box_id).count() as u32,
        replicas_active: 0,
        capacity_bytes: map.geometry.plan(member.region_bytes).map_or(0, |plan| plan.capacity_bytes()),
        free_bytes: 0,
        shelf_bytes: 0,
        leases: 0,
    };
    let look = async |link: Link| {
        let admitted = member.admits(link.greeting().boot) && board::notice(&link).await.ok()?.is_open();
        let (Some(plan), true) = (map.geometry.plan(member.region_bytes), admitted) else {
            return Some(None);
        };
        let holders = board::holders(&link).await.ok()?;
        let table = match visit(host, &link, segment_table(&link, &plan)).await {
            // Living servers have every lease slot. The box is up, but its space cannot be read.
            Err(Error::Refused(_)) => Vec::new(),
            table => table.ok()?,
        };
        Some(Some((holders, table)))
    };
    match host
        .timeout(PATIENCE, async { look(host.connect(&member.address).await.ok()?).await })
        .await
        .flatten()
    {
        None => {}
        Some(None) => status.state = BoxState::Restarted,
        Some(Some((holders, table))) => {
            status.state = BoxState::Up;
            status.replicas_active =
                map.replicas_on(box_id).filter(|(_, it)| it.status == layout::Status::Active).count() as u32;
            status.leases =
                holders[SERVER_SLOTS_START as usize..].iter().filter(|it| it.pass.key != 0).count() as u32;
            for segment in table.into_iter().map(Segment::from_word) {
                status.free_bytes += segment.free_bytes();
                if let Segment::Ready { tier: layout::Tier::Put, free_bytes, .. } = segment {
                    status.shelf_bytes += u64::from(free_bytes);
                }
            }
        }
    }
    status
}
