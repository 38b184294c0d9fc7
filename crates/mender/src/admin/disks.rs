//! Keys that wait because a disk is or may be old: saying so, and the operator's word that ends the wait.
//! Both work without a mender, for none may be electable without that disk.

use std::rc::Rc;

use fabric::{Flush, Host};
use layout::{BoxId, Scratch};
use protocol::{Deadlock, Disk, Replica, Verdict};
use replica::board;

use super::common::{Error, PATIENCE};
use super::deadlock::{Glance, glance_at_all, glance_with};
use super::dialler::Dialler;
use crate::boxes::canvass::{Answer, Canvass};
use crate::boxes::session::Identity;

/// How often `trust_disk` looks whether the mender has acted, with a tenth of [`PATIENCE`] between.
const LOOKS_MAX: u32 = 100;

fn found(canvass: &Canvass<Glance>, box_id: BoxId) -> Option<&Identity> {
    canvass.members.iter().find(|it| it.0 == box_id).map(|it| it.2.identity())
}

/// Which boxes count as serving.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Serving {
    Now,
    /// Also those with a good disk that only wait to be let in.
    UnderAMender,
}

/// Whether some partition would serve if the box's disk counted as one of two, and does not serve without it.
fn is_needed(canvass: &Canvass<Glance>, box_id: BoxId, serving: Serving) -> bool {
    let map = &canvass.map;
    let is = |box_id, wanted: &dyn Fn(&Identity, &layout::Member) -> bool| {
        found(canvass, box_id).zip(map.member(box_id)).is_some_and(|(found, member)| wanted(found, member))
    };
    let serves = |box_id| {
        is(box_id, &|found, member| {
            let is_in = found.shown.is_open() && member.admits(found.greeting.boot);
            (is_in
                || (serving == Serving::UnderAMender
                    && objection(canvass, box_id).is_none()
                    && canvass.has_data(box_id)))
                && Disk::judge(found.found()).is_believed()
        })
    };
    let has_passed = |box_id| is(box_id, &|found, _| found.examined.verdict.pass().is_some());
    let unchecked = map.members_that(|box_id, _| !has_passed(box_id));
    let has_data = |box_id| canvass.has_data(box_id);
    let waits = |(id, replica, _)| {
        let partition = map.partition(id);
        let counts = serves(box_id) && has_passed(box_id) && partition.membership.active().contains(replica);
        !counts
            && partition.on(has_data).without(Replica::Incoming).len() >= 2
            && !partition.serves(partition.on(serves), unchecked)
    };
    has_data(box_id) && map.replicas_on(box_id).any(waits)
}

/// Whether a box's vote is needed, and no wait would bring an election: all voters are there, or some may be lost for good.
fn holds_up_election(canvass: &Canvass<Glance>, box_id: BoxId) -> bool {
    let voters = canvass.map.voters;
    canvass.roll().count(voters) == Err(Deadlock::Unchecked)
        && (voters.all().iter().all(|it| found(canvass, it).is_some())
            || super::remnants::advice(canvass).is_some())
        && (voters.all() & canvass.roll().believed()).contains(box_id)
}

/// What speaks against a box's disk, and what else than an operator's word would end the wait.
fn objection(canvass: &Canvass<Glance>, box_id: BoxId) -> Option<(String, &'static str)> {
    let (map, third) = (&canvass.map, "their third box");
    let member = map.member(box_id)?;
    Some(match found(canvass, box_id).filter(|it| !it.is_abandoned())?.examined.verdict {
        Verdict::Failed => ("has an old disk: it lacks a change that it had flushed".into(), third),
        Verdict::NoNotch => ("may have an old disk: its rollback counter is damaged".into(), third),
        Verdict::Unknown if !member.witnesses.is_new() => {
            let witnesses = map.addresses().filter(|it| member.witnesses.all().contains(it.0));
            let witnesses = Vec::from_iter(witnesses.map(|it| &**it.1)).join(", ");
            let why = format!(
                "may have an old disk: too few of its witnesses ({witnesses}) answer with their notes"
            );
            (why, "those, or for their third box")
        }
        _ if map.doubts_since_recovery(box_id) => (
            "is not believed: a map that `recover-map` has given up may have moved keys away from it".into(),
            third,
        ),
        Verdict::Passed(_) | Verdict::Unknown => return None,
    })
}

/// What to tell an operator of each disk that keeps some keys waiting.
pub async fn doubted_disks(host: &(dyn Host + 'static), addresses: &[String]) -> Vec<String> {
    doubts(host, addresses, Serving::Now).await
}

/// Only those that would still do so if a mender led. Nothing must be given up for want of a mender.
pub async fn doubted_disks_under_a_mender(host: &(dyn Host + 'static), addresses: &[String]) -> Vec<String> {
    doubts(host, addresses, Serving::UnderAMender).await
}

async fn doubts(host: &(dyn Host + 'static), addresses: &[String], serving: Serving) -> Vec<String> {
    let Ok(canvass) = glance_at_all(host, addresses).await.0 else { return Vec::new() };
    let labelled =
        canvass.members.iter().filter(|it| it.2.identity().label.is_ok() && canvass.has_data(it.0));
    if !canvass.map.voters.is_majority(labelled.map(|it| it.0).collect()) {
        // No mender could be elected if all were trusted, so `recover-map` comes first.
        return Vec::new();
    }
    let advice = |(box_id, _, glance): &(BoxId, Disk, Glance)| {
        let (objection, awaited) = objection(&canvass, *box_id)?;
        let address = glance.address();
        if !is_needed(&canvass, *box_id, serving) {
            return holds_up_election(&canvass, *box_id).then(|| format!(
                "{address} {objection}. No mender can be elected without its vote. Unless the other boxes get their \
                 disks back, run `ppool trust-disk {address} --accept-loss`."
            ));
        }
        Some(format!(
            "{address} {objection}. Some keys wait for {awaited}. If that is in vain, \
             `ppool trust-disk {address} --accept-loss` serves them from what is left."
        ))
    };
    canvass.members.iter().filter_map(advice).chain(super::remnants::advice(&canvass)).collect()
}

/// What has come of [`trust_disk`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trusted {
    LetIn,
    /// It is trusted until it restarts, but no mender can be elected unless the disks at these addresses are trusted too.
    WaitsFor(Vec<String>),
}

/// Has a box let in as after a plain restart, whatever is known against its disk, and with the witnesses that are in reach.
pub async fn trust_disk(host: Rc<dyn Host>, addresses: &[String], address: &str) -> Result<Trusted, Error> {
    let refuse = |reason: &str| Error::Refused(format!("{reason}; see `ppool status`"));
    let dialler = Dialler::new(&*host);
    let canvass =
        glance_with(&dialler, addresses).await.0.map_err(|_| refuse("no box with a map answers"))?;
    let box_id = canvass.map.find(address).ok_or_else(|| refuse("the pool has no box at that address"))?;
    let member = canvass.map.member(box_id).expect("it has been found");
    let examined = found(&canvass, box_id).ok_or_else(|| refuse("that box does not answer"))?;
    if examined.is_abandoned() {
        return Err(refuse("a restore has given that disk up, so it counts as empty"));
    }
    // A third box may look well from here, and be of no use to the mender.
    let is_in_doubt =
        canvass.map.doubts_since_recovery(box_id) || examined.examined.verdict == Verdict::Unknown;
    // The mender keeps an old disk out that may have what both other replicas have lost. It can then catch up beside them.
    let may_have_last_copy = async || {
        let is_kept = examined.examined.verdict == Verdict::Failed && canvass.has_data(box_id);
        is_kept && super::check::check(host.clone(), addresses).await.is_ok_and(|it| it.refused > Some(0))
    };
    if !is_in_doubt && !is_needed(&canvass, box_id, Serving::Now) && !may_have_last_copy().await {
        return Err(refuse("no key waits because of that disk"));
    }
    let plead = async {
        let link = host.connect(address).await?;
        if link.greeting() != examined.greeting {
            return Err(refuse("the box has just restarted"));
        }
        link.write(Scratch::of(link.greeting()).trusted, &member.series.0.to_le_bytes(), Flush::No).await?;
        if let Ok(after) = glance_with(&dialler, addresses).await.0
            && after.roll().count(after.map.voters).is_err()
        {
            let others =
                after.members.iter().filter(|it| objection(&after, it.0).is_some() && it.0 != box_id);
            let others = Vec::from_iter(others.map(|it| it.2.address().to_string()));
            if !others.is_empty() {
                return Ok(Trusted::WaitsFor(others));
            }
        }
        for _ in 0..LOOKS_MAX {
            let map = board::fetch_map(&link).await?;
            // A box that was being drained may have left the pool since it was let in.
            if map.is_some_and(|map| map.member(box_id).is_none_or(|it| it.series > member.series)) {
                return Ok(Trusted::LetIn);
            }
            host.sleep(PATIENCE / 10).await;
        }
        Err(refuse(
            "the box is trusted until it restarts, but no mender has let it in yet; is one running? \
             A disk from before a move or a doubling also waits until another replica has its keys, as the mender's log says",
        ))
    };
    host.timeout(PATIENCE * LOOKS_MAX / 5, plead)
        .await
        .unwrap_or_else(|| Err(refuse("the box has fallen silent")))
}
