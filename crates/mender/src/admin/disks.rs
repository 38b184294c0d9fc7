//! Keys that wait for their third box because a disk may be old: saying so, and the operator's word that ends the wait.
//! Both work without a mender, for none may be electable without that disk.

use std::rc::Rc;

use fabric::{Broken, Flush, Host, Link};
use layout::{BoxId, Bucket, Entry, Plan, Role, Scratch, Slot};
use protocol::transaction::Effect;
use protocol::{Disk, Doubt, Group, Replica, Stamps};
use replica::{Node, board, witness};
use serde::Serialize;

use super::common::{Error, PATIENCE, visit};
use super::deadlock::{Glance, glance_at_all};
use crate::aside;
use crate::canvass::{Answer, Canvass};

/// How often `trust_disk` looks whether the mender has acted, with a tenth of [`PATIENCE`] between.
const LOOKS_MAX: u32 = 100;

/// What stands for a key or a value that cannot be read.
const DAMAGED: &str = "(damaged)";

/// A key as a box that is [kept](layout::Aside) has it, in a bucket where the pool has lost a write. Bytes are escaped.
#[derive(Clone, Debug, Serialize)]
pub struct KeptKey {
    pub address: String,
    pub bucket: String,
    /// `None` if the bucket is empty there, so that what was lost is a delete.
    pub key: Option<String>,
    /// `None` beside a key if a transaction deletes it.
    pub value: Option<String>,
    /// This is what a transaction makes of the key. It may have been acknowledged, or aborted.
    pub is_pending: bool,
}

/// Lists whole buckets until it has `listed_max` keys. It also says whether it has left any out.
pub(super) async fn kept_keys(
    host: &(dyn Host + 'static),
    node: &Rc<Node>,
    box_id: BoxId,
    address: &str,
    listed_max: usize,
) -> Result<(Vec<KeptKey>, bool), Error> {
    let link = host.connect(address).await?;
    let plan = node.geometry.plan(link.greeting().region_bytes);
    let plan = plan.ok_or_else(|| Error::Refused("it runs on another disk".into()))?;
    let list = async {
        let mut keys = Vec::new();
        for (id, unheard) in aside::unheard_on(&node.map(), box_id) {
            for aside::Surplus { bucket, slot, .. } in
                aside::compare(node, &link, id, unheard, PATIENCE).await?
            {
                if keys.len() >= listed_max {
                    return Ok((keys, true));
                }
                let found = keys_in(&link, &plan, bucket, slot).await?;
                keys.extend(found.into_iter().map(|(key, value, is_pending)| KeptKey {
                    address: address.into(),
                    bucket: bucket.to_string(),
                    key,
                    value,
                    is_pending,
                }));
            }
        }
        Ok((keys, false))
    };
    visit(host, &link, async { Ok(list.await) }).await?
}

/// The last three fields of each [`KeptKey`] of one bucket. There is at least one.
async fn keys_in(
    link: &Link,
    plan: &Plan,
    bucket: Bucket,
    slot: Slot,
) -> Result<Vec<(Option<String>, Option<String>, bool)>, Broken> {
    let Some(header) = witness::header_on(link, plan, bucket, slot).await? else {
        return Ok(vec![(Some(DAMAGED.into()), Some(DAMAGED.into()), false)]);
    };
    let entries = header.state.entries;
    let is_delete = |intent: &Entry| {
        let is_staged =
            |it: &Entry| it.role == Role::Staged && it.key_fingerprint() == intent.key_fingerprint();
        intent.effect() == Some(Effect::Replace) && !entries.iter().any(is_staged)
    };
    let mut keys = Vec::new();
    for parts in entries.chunk_by(|one, next| one.fingerprint == next.fingerprint) {
        let has_value = matches!(parts[0].role, Role::Value | Role::Staged);
        if !has_value && !is_delete(&parts[0]) {
            continue;
        }
        let (mut key, mut value) = (None, Some(String::new()));
        for part in parts {
            let blob = witness::blob_on(link, plan, part).await?;
            value = value.zip(blob.as_ref()).map(|(front, it)| front + &it.value.escape_ascii().to_string());
            key = key.or(blob.map(|it| it.key));
        }
        if key.as_ref().is_some_and(|key| plan.geometry.is_alias(key)) {
            // Only its value has the key's name. If there is none, the delete changes nothing.
            let Some(held) = entries.iter().find(|it| it.fingerprint == parts[0].key_fingerprint()) else {
                continue;
            };
            key = witness::blob_on(link, plan, held).await?.map(|it| it.key);
        }
        let key = key.map(|key| key.escape_ascii().to_string());
        let [key, value] = [key, value].map(|it| it.unwrap_or(DAMAGED.into()));
        keys.push((Some(key), has_value.then_some(value), parts[0].role != Role::Value));
    }
    if keys.is_empty() {
        keys.push((None, None, false));
    }
    Ok(keys)
}

async fn canvass(host: &(dyn Host + 'static), addresses: &[String]) -> Option<Canvass<Glance>> {
    Canvass::of(glance_at_all(host, addresses).await.0, |_| Vec::new()).ok()
}

/// Why a box's disk does not count, if some partition would serve with it and does not without.
fn objection(canvass: &Canvass<Glance>, box_id: BoxId) -> Option<&'static str> {
    let map = &canvass.map;
    let found = |box_id| canvass.members.iter().find(|it| it.0 == box_id).map(|it| it.2.identity());
    let serves = |box_id| {
        found(box_id).zip(map.member(box_id)).is_some_and(|(found, member)| {
            found.shown.is_open() && member.admits(found.greeting.boot) && !found.pleas.are_open(member)
        })
    };
    let has_data = |box_id| {
        let stamp = found(box_id).and_then(|found| Some(found.stamps.as_ref()?.own()));
        stamp.zip(map.member(box_id)).is_some_and(|(stamp, member)| stamp >= member.lowest_stamp)
    };
    let is_needed = |(id, replica, _)| {
        let partition = map.partition(id);
        let is_sure = serves(box_id) && partition.membership.active().contains(replica);
        !is_sure
            && partition.on(has_data).without(Replica::Incoming).len() >= 2
            && !Group::new(&partition.membership, 0).is_quorum(partition.on(serves))
    };
    (has_data(box_id) && map.replicas_on(box_id).any(is_needed)).then_some(())?;
    let is_old = canvass.members.iter().any(|it| it.0 == box_id && it.1 == Disk::Old);
    let member = map.member(box_id)?;
    Some(match member.doubt {
        _ if member.aside == Some(layout::Aside::Kept) => {
            "is kept out, for it has writes that the pool has lost"
        }
        _ if member.aside.is_some() => return None,
        _ if is_old && !serves(box_id) => "has an old disk: another box knows of a later stamp",
        doubt if doubt == Some(Doubt::Accused) || found(box_id)?.pleas.accuse(member) => {
            "has an old disk: it lacks a change that it had flushed"
        }
        Some(Doubt::Superseded) => {
            "is not believed: a map that `recover-map` has given up may have moved keys away from it"
        }
        Some(Doubt::Copied) => "may have an old disk: its region has been copied or restored",
        Some(Doubt::Unwatched) => {
            "is not believed: it or another box went down while no mender was watching, and may have an old disk"
        }
        _ if serves(box_id) => return None,
        _ => "has not been let in. If the mender's log says that its disk is old, it stays so",
    })
}

/// What to tell an operator of each disk that keeps some keys waiting.
pub async fn doubted_disks(host: &(dyn Host + 'static), addresses: &[String]) -> Vec<String> {
    let Some(canvass) = canvass(host, addresses).await else { return Vec::new() };
    let flag = match canvass.map.mending.stamps {
        Stamps::Believed => "",
        Stamps::NotEnough => ", once the mender runs without --require-third",
    };
    let advice = |(box_id, _, glance): &(BoxId, Disk, Glance)| {
        let (address, objection) = (glance.address(), objection(&canvass, *box_id)?);
        Some(format!(
            "{address} {objection}. Some keys wait for their third box. If that will not come back, \
             `ppool trust-disk {address} --accept-loss` serves them from what is left{flag}."
        ))
    };
    canvass.members.iter().filter_map(advice).collect()
}

/// Has a box let in as after a plain restart, whatever is known against its disk. Returns once a mender has done so.
pub async fn trust_disk(host: Rc<dyn Host>, addresses: &[String], address: &str) -> Result<(), Error> {
    let refuse = |reason: &str| Error::Refused(format!("{reason}; see `ppool status`"));
    let canvass = canvass(&*host, addresses).await.ok_or_else(|| refuse("no box with a map answers"))?;
    let box_id = canvass.map.find(address).ok_or_else(|| refuse("the pool has no box at that address"))?;
    // A third box may look well from here, and be of no use to the mender.
    let is_doubted = canvass.map.member(box_id).is_some_and(|member| member.doubt.is_some());
    if !is_doubted && objection(&canvass, box_id).is_none() {
        return Err(refuse("no key waits because of that disk"));
    }
    let examined = canvass.members.iter().find(|it| it.0 == box_id).map(|it| it.2.identity().greeting);
    let plead = async {
        let link = host.connect(address).await?;
        if Some(link.greeting()) != examined {
            return Err(refuse("the box has just restarted"));
        }
        let version = canvass.map.version;
        link.write(Scratch::of(link.greeting()).trusted, &version.0.to_le_bytes(), Flush::No).await?;
        for _ in 0..LOOKS_MAX {
            let map = board::fetch_map(&link).await?;
            // A box that was being drained may have left the pool since it was let in.
            if map.is_some_and(|map| map.member(box_id).is_none_or(|member| member.cleared > version)) {
                return Ok(());
            }
            host.sleep(PATIENCE / 10).await;
        }
        Err(refuse("the box is trusted until it restarts, but no mender has let it in yet; is one running?"))
    };
    host.timeout(PATIENCE * LOOKS_MAX / 5, plead)
        .await
        .unwrap_or_else(|| Err(refuse("the box has fallen silent")))
}
