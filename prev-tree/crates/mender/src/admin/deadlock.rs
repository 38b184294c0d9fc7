//! When no mender can be elected: saying why, and making a new map from what the boxes hold.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use fabric::{Flush, Host, Link, Pass};
use futures::future::{join_all, try_join_all};
use layout::MAPS_LEAP;
use layout::{BoxId, Map, MapVersion, Member, Nameplate};
use protocol::{Deadlock, Disk, Replica, Voters};
use replica::board;

use super::common::{Error, PATIENCE, claim, patiently};
use super::dialler::Dialler;
use super::evidence::Evidence;
use super::recruit::Recruit;
use crate::boxes::abandoned::IF_RESTORED;
use crate::boxes::canvass::{self, Answer, Canvass};
use crate::boxes::forgotten::{self, GENERATIONS_LEAP};
use crate::boxes::search::Searcher;
use crate::boxes::session::{Identity, OPENING_ROUND_TRIPS, Session};
use crate::wall::time_for_floors;

/// A mender that runs keeps opening sessions of its own, which ends ours. So many attempts in a row may get no search further.
const ATTEMPTS_MAX: u32 = 20;
/// Attempts that are cut short take no time, and so many in a row may be by chance. So they must also last this long.
const FRUITLESS_MIN: Duration = PATIENCE.saturating_mul(5);

/// A box that has been looked at without a session, which would depose a leader.
pub(super) struct Glance {
    address: String,
    identity: Identity,
    link: Rc<Link>,
}

impl Answer for Glance {
    fn address(&self) -> &str {
        &self.address
    }

    fn link(&self) -> &Link {
        &self.link
    }

    fn identity(&self) -> &Identity {
        &self.identity
    }

    fn identity_mut(&mut self) -> &mut Identity {
        &mut self.identity
    }
}

/// Looks at the boxes. Also returns the addresses of all that took a connection.
pub(super) async fn glance_at_all(
    host: &(dyn Host + 'static),
    addresses: &[String],
) -> (Result<Canvass<Glance>, &'static str>, Vec<String>) {
    glance_with(&Dialler::new(host), addresses).await
}

/// The same for a command that looks more than once.
pub(super) async fn glance_with(
    dialler: &Dialler<'_>,
    addresses: &[String],
) -> (Result<Canvass<Glance>, &'static str>, Vec<String>) {
    dialler.watching(glance(dialler, addresses)).await
}

async fn glance(
    dialler: &Dialler<'_>,
    addresses: &[String],
) -> (Result<Canvass<Glance>, &'static str>, Vec<String>) {
    let host = dialler.host;
    let (running, passes) = (RefCell::new(Vec::new()), RefCell::new(Vec::<(Rc<Link>, Pass)>::new()));
    let glance = async |address: &str| {
        let link = dialler.connect(address).await?;
        running.borrow_mut().push(address.to_string());
        let read = async {
            let pass = claim(host, &link).await?;
            passes.borrow_mut().push((link.clone(), pass));
            Ok::<_, Error>(Identity::read(&link).await?)
        };
        Some(Glance { address: address.into(), identity: read.await.ok()?, link })
    };
    let glances = canvass::gather(addresses.iter().cloned().collect(), glance).await;
    // While a silent box was waited for, a grace may have revoked the leases on the others.
    let renew = async |it: Glance| match it.link.read(0, 8, Flush::No).await {
        Ok(_) => Some(it),
        Err(_) => glance(&it.address).await,
    };
    let glances = join_all(glances.into_iter().map(renew)).await.into_iter().flatten().collect();
    let canvass = Canvass::of(host, glances, PATIENCE).await;
    let passes = passes.take();
    join_all(passes.iter().map(|(link, pass)| board::revoke(link, [*pass]))).await;
    (canvass, running.take())
}

/// Why no mender can be elected, however long it waits, and what to do. `None` if that is not so, or if no box answers.
pub async fn deadlock(host: Rc<dyn Host>, addresses: &[String]) -> Option<String> {
    match glance_at_all(&*host, addresses).await {
        (_, running) if running.is_empty() => None,
        (Ok(canvass), _) => is_deadlocked(&canvass).then(|| explain(&canvass)),
        (Err(why), _) => Some(format!("no mender can be elected: {why}")),
    }
}

fn is_deadlocked(canvass: &Canvass<impl Answer>) -> bool {
    canvass.roll().count(canvass.map.voters) == Err(Deadlock::TooFew)
}

/// The boxes that a new map is made from. The operator's word stands in for a notch that is damaged. But a box
/// that has no replica is left out, for it may have lost its notch to a format that was cut short.
pub(super) fn vouched_for<A>(canvass: &Canvass<A>) -> impl Iterator<Item = &(BoxId, Disk, A)> {
    canvass.members.iter().filter(|&&(box_id, disk, _)| {
        disk.is_believed() || (disk == Disk::Unnotched && canvass.map.replicas_on(box_id).next().is_some())
    })
}

fn rescuers(canvass: &Canvass<impl Answer>, recruit: Option<BoxId>) -> Option<Voters> {
    Voters::rescue(
        vouched_for(canvass).map(|it| it.0).chain(recruit).collect(),
        canvass.map.members_that(|_, _| true),
    )
}

fn explain(canvass: &Canvass<Glance>) -> String {
    let mut text =
        "no mender can be elected, because too few of the boxes that vote on the map count:".to_string();
    text.extend(canvass.flaws().iter().map(|flaw| format!("\n  {flaw}")));
    text += "\nStart those boxes on their right disks.";
    if canvass.members.iter().any(|it| it.1 == Disk::Old || it.2.identity.is_abandoned()) {
        text += &format!(" {IF_RESTORED}.");
    }
    if rescuers(canvass, None).is_some() {
        text += " If the right disks are gone, `ppool recover-map` makes a new map from what is left.";
    } else if vouched_for(canvass).next().is_some()
        && canvass.members.iter().filter(|it| it.1 == Disk::Old).count() <= 1
    {
        text += &format!(" If those are lost for good, {WITH_ONE_DISK}.");
    }
    text
}

/// Ends a deadlock. The newest map on the boxes that answer gets voters of which they are a majority. Later maps are
/// forgotten. It refuses while a box cannot be asked what those have moved to it, unless that box is `given_up`.
/// Returns the version of the map that it has begun from.
pub async fn recover_map(
    host: Rc<dyn Host>,
    addresses: &[String],
    given_up: &[String],
) -> Result<MapVersion, Error> {
    // Looking first spares a leader that is at work.
    let (canvass, running) = glance_at_all(&*host, addresses).await;
    if running.is_empty() || canvass.is_ok_and(|canvass| !is_deadlocked(&canvass)) {
        return Err(Error::Refused(NOT_DEADLOCKED.into()));
    }
    let mut begun_from = None;
    let searcher = Searcher::new(&*host, PATIENCE);
    let (mut fruitless, mut advanced_at) = (0, host.now());
    while fruitless < ATTEMPTS_MAX || host.now() < advanced_at + FRUITLESS_MIN {
        join_all(running.iter().map(|address| searcher.enlist(address))).await;
        // No box that runs may be left out, or it would be given up for no reason.
        if let Some(sessions) = open_all(&*host, running.iter()).await {
            let canvass =
                Canvass::of(&*host, sessions, PATIENCE).await.map_err(|why| Error::Refused(why.into()))?;
            if let Some(outsiders) = open_outsiders(&*host, &canvass, &running).await {
                let believed = vouched_for(&canvass).map(|it| it.0).collect();
                let evidence = Evidence {
                    host: &*host,
                    searcher: &searcher,
                    canvass: &canvass,
                    believed,
                    outsiders,
                    listed: addresses,
                    given_up,
                };
                if let Some(found) = rewrite_labels(&evidence, &mut begun_from).await? {
                    return Ok(found);
                }
            }
        }
        if searcher.has_advanced.take() {
            (fruitless, advanced_at) = (0, host.now());
        } else {
            fruitless += 1;
            host.sleep(host.jitter(PATIENCE / 20)).await;
        }
    }
    Err(Error::Refused(
        "a mender keeps taking the boxes over, or a box hangs; stop those, and try again".into(),
    ))
}

const WITH_ONE_DISK: &str = "start a box on an empty file, and name it with `ppool recover-map --lost`";
const NOT_DEADLOCKED: &str = "a mender can be elected as it is, or no box answers; see `ppool status`";

/// Sessions on the boxes that run, and are no members. `None` if one cannot be opened.
async fn open_outsiders(
    host: &(dyn Host + 'static),
    canvass: &Canvass<Session>,
    running: &[String],
) -> Option<Vec<Session>> {
    let is_member =
        |address: &String| canvass.members.iter().any(|(.., session)| session.address == *address);
    let is_witness = |address: &String| canvass.map.witness_boxes.values().any(|it| it.address == *address);
    // A member is missing if its session was lost while it was examined.
    let is_lost =
        |address: &String| canvass.map.find(address).is_some() && !canvass.strangers.contains(address);
    if running.iter().any(|address| !is_member(address) && is_lost(address)) {
        return None;
    }
    let outsiders = running.iter().filter(|address| !is_member(address) && !is_witness(address));
    open_all(host, outsiders).await
}

async fn open_all(
    host: &(dyn Host + 'static),
    addresses: impl Iterator<Item = &String>,
) -> Option<Vec<Session>> {
    let limit = PATIENCE * OPENING_ROUND_TRIPS;
    try_join_all(addresses.map(|address| Session::open_within(host, address, PATIENCE, limit))).await.ok()
}

/// `None` if a session was lost. `begun_from` is the map that the first attempt to write has found.
async fn rewrite_labels(
    evidence: &Evidence<'_>,
    begun_from: &mut Option<MapVersion>,
) -> Result<Option<MapVersion>, Error> {
    let Evidence { host, searcher, canvass, .. } = *evidence;
    let believed = || vouched_for(canvass);
    // A box that has not restarted may show a later map than any label that is left.
    let fetches = believed().map(|(.., it)| patiently(host, &it.link, board::fetch_staged_map(&it.link)));
    let Some(staged) = Option::<Vec<_>>::from_iter(join_all(fetches).await) else { return Ok(None) };
    // An attempt that was cut short may have written just enough to look sound. A mender might
    // still never be elected, so what has been begun is finished.
    if !is_deadlocked(canvass) && begun_from.is_none() {
        return Err(Error::Refused(NOT_DEADLOCKED.into()));
    }
    let recruit = Recruit::find(canvass, evidence.given_up).filter(|_| rescuers(canvass, None).is_none());
    let voters = rescuers(canvass, recruit.as_ref().map(|it| it.box_id)).ok_or_else(|| {
        Error::Refused(format!(
            "fewer than two boxes have their disks; see `ppool status`. If one has, {WITH_ONE_DISK}"
        ))
    })?;
    let has_voters = |map: &&Map| voters.all().iter().all(|it| map.member(it).is_some());
    let maps = staged.iter().flatten().filter(has_voters).chain([&canvass.map]);
    let found = maps.max_by_key(|map| map.to_ballot()).unwrap_or(&canvass.map);
    let term = canvass.term().leap(MAPS_LEAP, time_for_floors(host));
    let mut map = Map { term, version: MapVersion(found.version.0 + MAPS_LEAP), voters, ..found.clone() };
    map.partitions.iter_mut().for_each(forgotten::doubt);
    // Their witnesses may be among the boxes that are given up.
    for &(box_id, ..) in believed() {
        let version = map.version;
        map.member_mut(box_id).into_iter().for_each(|member| member.begin_series(version));
    }
    // A box that is only frozen or cut off would otherwise serve again without being searched.
    for box_id in map.members_that(|_, _| true).minus(believed().map(|it| it.0).collect()).iter() {
        map.forget_boot(box_id);
    }
    map.partitions.iter_mut().for_each(|partition| partition.membership.leap_generations(GENERATIONS_LEAP));
    let Some(()) = evidence.follow_heirs(&mut map).await? else { return Ok(None) };
    // Only now, for a box that an heir has replaced may have been given another position.
    evidence.require_every_box(&map)?;
    let searches = believed().map(|(box_id, _, session)| forgotten::search(searcher, &map, *box_id, session));
    // All at once, for a mender that runs soon takes the boxes back.
    let (unsure, traces) = futures::join!(evidence.find_strays(&map), try_join_all(searches));
    let (Some(unsure), Ok(mut traces)) = (unsure?, traces) else { return Ok(None) };
    let is_in_doubt = |box_id, member: &Member| {
        member.is_superseded
            || map
                .replicas_on(box_id)
                .any(|(id, replica, _)| replica != Replica::Incoming && unsure.contains(&id))
            || traces.iter().any(|it| it.box_id == box_id && (it.is_illegible || it.has_lost_level))
    };
    map.members_that(is_in_doubt).iter().for_each(|box_id| forgotten::distrust(&mut map, box_id));
    traces.retain(|it| !it.has_lost_level);
    traces.sort_by_key(|it| it.box_level);
    for traces in traces {
        if let Some(member) = traces.conflict(&map).and_then(|box_id| map.member(box_id)) {
            return Err(Error::Refused(format!(
                "{} has replicas from before a doubling of the index that the others have made; stop it, and run this again",
                member.address
            )));
        }
        traces.apply(&mut map);
    }
    evidence.await_all_replicas(&mut map);
    evidence.trust_what_is_unproved(&mut map);
    recruit.iter().for_each(|it| it.enter(&mut map));
    map.raise_all_floors(time_for_floors(host));
    map.partitions.iter_mut().for_each(|partition| partition.floor = partition.floor.above_forgotten());
    begun_from.get_or_insert(found.version);
    let write = async |box_id, session: &Session| {
        if session.found.nameplate.is_none() {
            session.write_nameplate(&Nameplate::of(found, box_id, (canvass.term(), 0), None)).await?;
        }
        session.write_label(box_id, term, &map).await
    };
    let writes =
        believed().map(|(box_id, _, session)| patiently(host, &session.link, write(*box_id, session)));
    let mut written = Option::<()>::from_iter(join_all(writes).await);
    // The recruit comes last, so that no attempt takes it for a disk that has lost its replicas.
    if let Some(recruit) = written.and(recruit) {
        written = patiently(host, &recruit.session.link, recruit.format(&map)).await;
    }
    Ok(written.and(*begun_from))
}
