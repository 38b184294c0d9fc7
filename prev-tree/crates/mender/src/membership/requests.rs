//! What is left for the mender in the boxes' mailboxes: reports of damage, and the requests of operators.

use std::collections::BTreeMap;
use std::time::Duration;

use fabric::Flush;
use futures::future::join_all;
use layout::{BOXES_MAX, BoxId, Bucket, Map, Member, Scratch, WitnessBox};
use protocol::{ReplicaSet, Witnesses};
use replica::board;
use serde::{Deserialize, Serialize};

use crate::boxes::session::{Session, Standing};
use crate::election::leader::Leader;
use crate::plan::lists;
use crate::plan::placement::{self, Obstacle};
use crate::repair::salvage;
use crate::setback::Setback;

const WITH_REPLICAS: &str = "a box with replicas";
const WITNESS_ONLY: &str = "a witness-only box";
const DAMAGED_KNOWN_MAX: usize = 4096;
/// Consent to a loss is for now, and a command that is interrupted leaves its request behind. So it counts only if the
/// leader has found the mailbox without it this recently. A command that still runs asks again.
const REQUEST_AGE_MAX: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Add {
        address: String,
        rack: String,
    },
    /// Adds a box that only keeps notes.
    AddWitness {
        address: String,
        rack: String,
    },
    /// Moves every replica and every note off a box, and then takes it out of the map.
    Drain {
        address: String,
    },
    /// Buckets, as words. The map does not show the outcome, so this goes through [`salvage()`](crate::admin::salvage).
    Salvage {
        buckets: Vec<u64>,
    },
    /// Says that a box which is down will not come back with its disk, so that no damaged bucket waits for it.
    WriteOff {
        address: String,
    },
    /// Caps what all workers together read and copy, or lifts the cap.
    Pace {
        bytes_per_s: Option<u64>,
    },
    /// A write-off that may leave fewer than two replicas: see [`give_up`](crate::admin::give_up).
    GiveUp {
        address: String,
    },
}

impl Request {
    fn accepts_loss(&self) -> bool {
        !matches!(
            self,
            Request::Add { .. } | Request::AddWitness { .. } | Request::Drain { .. } | Request::Pace { .. }
        )
    }

    /// `asked` is the map under which the request was made.
    pub(crate) fn is_granted(&self, asked: &Map, map: &Map) -> bool {
        match self {
            Request::Salvage { .. } => false,
            Request::Pace { bytes_per_s } => map.mending.bytes_per_s == *bytes_per_s,
            Request::WriteOff { address } | Request::GiveUp { address } => {
                // The box may have been formatted and given new replicas before anybody looks.
                let mut old = asked.find(address).into_iter().flat_map(|it| asked.replicas_on(it));
                !old.any(|(id, _, site)| map.partition(id).replicas().any(|(_, now)| now == site))
            }
            Request::Add { address, .. } | Request::AddWitness { address, .. } => {
                map.find_any(address).is_some() && self.objection(map).is_none()
            }
            Request::Drain { address } => {
                map.members().all(|(_, it)| it.address != *address || it.draining)
                    && map.witness_boxes.values().all(|it| it.address != *address || it.draining)
            }
        }
    }

    pub(crate) fn objection(&self, map: &Map) -> Option<String> {
        match self {
            Request::Salvage { .. } | Request::Pace { .. } | Request::GiveUp { .. } => None,
            Request::WriteOff { address } => {
                let can_spare =
                    |(id, replica, _)| map.partition(id).membership.can_spare(replica, ReplicaSet::ALL);
                let reason = "some of its partitions lack another replica too; wait until that one is active, or see `ppool status`";
                (!map.replicas_on(map.find(address)?).all(can_spare)).then(|| reason.into())
            }
            Request::Add { address, rack } => objection_to_adding(map, address, rack, WITH_REPLICAS),
            Request::AddWitness { address, rack } => objection_to_adding(map, address, rack, WITNESS_ONLY),
            Request::Drain { address } => {
                // A box that is not in the map may have left just now, at an earlier request.
                let leaving = map.find(address)?;
                Some(match placement::try_drain(map, leaving).err()? {
                    Obstacle::TooFewDomains => {
                        "the other boxes are too few, or in too few racks, for three replicas; add a box first".into()
                    }
                    Obstacle::TooFewArrays => format!(
                        "each box has index for {} replicas, which is too few without this one; add a box first",
                        map.geometry.arrays
                    ),
                })
            }
        }
    }
}

/// A box that is in the map just as it is asked for has been added by an earlier request.
fn objection_to_adding(map: &Map, address: &str, rack: &str, role: &str) -> Option<String> {
    let members = map.members().map(|(_, it)| (&it.address, &it.rack, it.draining, WITH_REPLICAS));
    let witnesses = map.witness_boxes.values().map(|it| (&it.address, &it.rack, it.draining, WITNESS_ONLY));
    let Some((_, its_rack, is_draining, its_role)) = members.chain(witnesses).find(|it| it.0 == address)
    else {
        return (map.addresses().count() >= BOXES_MAX)
            .then(|| format!("a pool has at most {BOXES_MAX} boxes"));
    };
    let difference = if is_draining {
        "is leaving the pool".into()
    } else if its_role != role {
        format!("is in the pool as {its_role}")
    } else if its_rack == rack {
        return None;
    } else if its_rack.is_empty() {
        "is in the pool with no rack".into()
    } else {
        format!("is in the pool as {address}@{its_rack}")
    };
    Some(format!("{address} {difference}; to add it anew, let `drain-box` end, and start it on a new file"))
}

pub async fn run(leader: &Leader<'_>) -> Setback {
    let mut notices = Vec::new();
    let mut emptied_at = BTreeMap::new();
    loop {
        let sessions: Vec<_> = BoxId::all().filter_map(|box_id| leader.council.serving(box_id)).collect();
        let began = leader.host().now();
        // These reads leave with the polls. A box that fails has lost its session, which `admit` sees to.
        let mail = join_all(sessions.iter().map(|session| read_mail(leader, session))).await;
        let (mut requests, mut written) = (Vec::new(), Vec::new());
        for (session, mail) in sessions.iter().zip(mail) {
            let Ok((request, notice)) = mail else { continue };
            let before = emptied_at.insert(session.address.clone(), began);
            let is_recent =
                before.is_some_and(|at| leader.host().now() < at + leader.beat() + REQUEST_AGE_MAX);
            requests.extend(request.filter(|it| is_recent || !it.accepts_loss()));
            written.push(notice);
        }
        let all_serve = written.len() == leader.council.map().members().count();
        if std::mem::replace(&mut notices, written) != notices || !all_serve {
            leader.stirred_at.set(leader.host().now());
        }
        for request in requests {
            if let Err(setback) = grant(leader, request).await {
                tracing::warn!(%setback, "a request was not carried out");
            }
        }
        leader.next_beat().await;
    }
}

/// Returns an operator's request, if there is one, and the box's [notice of writes](Scratch::written).
async fn read_mail(leader: &Leader<'_>, session: &Session) -> Result<(Option<Request>, u64), Setback> {
    let link = &session.link;
    let scratch = session.scratch();
    let written = link.read(scratch.written, 8, Flush::No);
    let reports = link.read(scratch.damage, Scratch::DAMAGE_WORDS * 8, Flush::No);
    let request = board::read_sealed(link, scratch.request, Scratch::REQUEST_BYTES as u64, Flush::No).await?;
    for (index, word) in (0..).zip(layout::words(&reports.await?)).filter(|&(_, word)| word != 0) {
        link.cas(scratch.damage + index * 8, word, 0, Flush::No);
        let bucket = Bucket::from_word(word - 1);
        let mut damaged = leader.damaged.borrow_mut();
        if damaged.len() < DAMAGED_KNOWN_MAX && leader.node.map().contains(bucket) {
            damaged.insert(bucket);
        }
    }
    if request.is_some() {
        link.write(scratch.request, &[0; 16], Flush::No);
    }
    Ok((request, written.word().await?))
}

async fn grant(leader: &Leader<'_>, request: Request) -> Result<(), Setback> {
    let is_open = |map: &Map| !request.is_granted(map, map) && request.objection(map).is_none();
    match &request {
        _ if !is_open(&leader.council.map()) => Ok(()),
        Request::Add { address, rack } => add_box(leader, address, rack).await,
        Request::AddWitness { address, rack } => add_witness(leader, address, rack).await,
        &Request::Pace { bytes_per_s } => {
            leader
                .publish(|map| std::mem::replace(&mut map.mending.bytes_per_s, bytes_per_s) != bytes_per_s)
                .await
        }
        Request::Salvage { buckets } => {
            salvage::salvage(leader, buckets.iter().copied().map(Bucket::from_word)).await
        }
        Request::WriteOff { address } | Request::GiveUp { address } => {
            let write_off = |map: &mut Map| {
                let is_out = |&box_id: &BoxId| leader.council.serving(box_id).is_none();
                let Some(lost) = map.find(address).filter(is_out).filter(|_| is_open(map)) else {
                    return false;
                };
                for (id, replica, _) in map.replicas_on(lost).collect::<Vec<_>>() {
                    map.partition_mut(id).forget(replica.into());
                }
                true
            };
            leader.publish(write_off).await
        }
        Request::Drain { address } => {
            let drain = |map: &mut Map| {
                if let Some(leaving) = map.witness_boxes.values_mut().find(|it| it.address == *address) {
                    return !std::mem::replace(&mut leaving.draining, true);
                }
                let leaving = map.find(address).filter(|_| is_open(map));
                leaving
                    .and_then(|box_id| map.member_mut(box_id))
                    .map(|member| member.draining = true)
                    .is_some()
            };
            leader.publish(drain).await
        }
    }
}

async fn open_newcomer(leader: &Leader<'_>, address: &str) -> Result<Session, Setback> {
    let session =
        Session::open_within(leader.host(), address, leader.config.patience, leader.council.allowance())
            .await?;
    let is_empty = session.found.can_join(&leader.council.map(), address);
    is_empty.then_some(session).ok_or(Setback::Changed("the new box holds data"))
}

/// Its first tick gives it its nameplate, and those of the members put it in their lists.
async fn add_witness(leader: &Leader<'_>, address: &str, rack: &str) -> Result<(), Setback> {
    open_newcomer(leader, address).await?;
    let new = WitnessBox { address: address.into(), rack: rack.into(), draining: false };
    let add =
        |map: &mut Map| lists::free_id(map).map(|box_id| map.witness_boxes.insert(box_id, new)).is_some();
    leader.publish(add).await
}

async fn add_box(leader: &Leader<'_>, address: &str, rack: &str) -> Result<(), Setback> {
    let council = &leader.council;
    let session = open_newcomer(leader, address).await?;
    let map = council.map();
    council.format(&session).await?;
    let is_free =
        |&box_id: &BoxId| map.addresses().all(|it| it.0 != box_id) && council.session(box_id).is_none();
    let box_id = BoxId::all().find(is_free).ok_or(Setback::Changed("the map has no free place"))?;
    // It has no vote until it has an active replica.
    session.is_believed.set(true);
    let session = council.seat(box_id, session, |map| map.member(box_id).is_none()).await?;
    let add = async {
        let place = |map: &mut Map, member| {
            map.boxes.resize(map.boxes.len().max(box_id.index() + 1), None);
            map.boxes[box_id.index()] = Some(member);
        };
        let mut member = Member::new(address, rack, session.link.greeting(), map.version);
        let mut with_it = Map::clone(&map);
        place(&mut with_it, member.clone());
        member.witnesses = Witnesses::anew(lists::choose(&with_it, box_id, |_| true, |_| false));
        council.write_nameplate(box_id, &session, &with_it).await?;
        let add = |map: &mut Map| {
            place(map, member);
            session.standing.set(Standing::Serving);
            true
        };
        leader.publish(add).await
    };
    add.await.inspect_err(|_| council.unseat(box_id))
}
