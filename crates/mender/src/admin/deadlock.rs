//! When no mender can be elected: saying why, and making a new map from what the boxes hold. The same command serves
//! a partition that is down because nothing says how old its disks are.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use fabric::Host;
use futures::future::{join_all, try_join_all};
use layout::MAPS_LEAP;
use layout::{BoxId, Map, MapVersion, Member, Stamp, StampTable, Term};
use protocol::{Deadlock, Disk, Doubt, Replica, Voters, Wait};
use replica::board;

use super::common::{Error, PATIENCE, visit};
use super::evidence::Evidence;
use super::request::request;
use crate::canvass::{self, Answer, Canvass};
use crate::forgotten::{self, GENERATIONS_LEAP};
use crate::requests::Request;
use crate::search::Searcher;
use crate::session::{Identity, Session};
use crate::wall::time_for_floors;

/// A mender that runs keeps opening sessions of its own, which ends ours. So many attempts in a row may get no search further.
const ATTEMPTS_MAX: u32 = 20;
/// Attempts that are cut short take no time, and so many in a row may be by chance. So they must also last this long.
const FRUITLESS_MIN: Duration = PATIENCE.saturating_mul(5);

/// A box that has been looked at without a session, which would depose a leader.
pub(super) struct Glance {
    address: String,
    identity: Identity,
}

impl Answer for Glance {
    fn address(&self) -> &str {
        &self.address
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
) -> (Vec<Glance>, Vec<String>) {
    let running = RefCell::new(Vec::new());
    let glance = async |address: &str| {
        let link = host.connect(address).await.ok()?;
        running.borrow_mut().push(address.to_string());
        let identity = visit(host, &link, Identity::read(&link)).await.ok()?;
        Some(Glance { address: address.into(), identity })
    };
    let patiently = async |address: &str| host.timeout(PATIENCE, glance(address)).await.flatten();
    (canvass::gather(addresses.iter().cloned().collect(), patiently).await, running.take())
}

/// Why no mender can be elected, or a partition cannot serve, however long it waits, and what to do. `None` if neither is
/// so, or if no box answers.
pub async fn deadlock(host: Rc<dyn Host>, addresses: &[String]) -> Option<String> {
    diagnose(glance_at_all(&*host, addresses).await.0)
}

fn diagnose(answers: Vec<Glance>) -> Option<String> {
    if answers.is_empty() {
        return None;
    }
    match Canvass::of(answers, |_| Vec::new()) {
        Ok(canvass) => {
            if is_deadlocked(&canvass) {
                Some(explain(&canvass))
            } else {
                explain_stranded(&canvass)
            }
        }
        Err(why) => Some(format!("no mender can be elected: {why}")),
    }
}

fn is_deadlocked(canvass: &Canvass<impl Answer>) -> bool {
    canvass.roll().count(canvass.map.voters, Wait::IsOver) == Err(Deadlock::TooFew)
}

/// The boxes that have lost their stamps, and without which some partition lacks two replicas. No mender lets them in.
fn stranded(canvass: &Canvass<Glance>) -> Vec<String> {
    let map = &canvass.map;
    let is_believed = |box_id| canvass.members.iter().any(|it| it.0 == box_id && it.1.is_believed());
    let is_down = |id| map.partition(id).on(is_believed).without(Replica::Incoming).len() < 2;
    let unstamped = canvass.members.iter().filter(|&&(_, disk, _)| disk == Disk::Unstamped);
    let needed = unstamped.filter(|&&(box_id, ..)| map.replicas_on(box_id).any(|(id, ..)| is_down(id)));
    needed.map(|(.., glance)| glance.address.clone()).collect()
}

fn explain_stranded(canvass: &Canvass<Glance>) -> Option<String> {
    let addresses = Some(stranded(canvass)).filter(|it| !it.is_empty())?.join(" and ");
    Some(format!(
        "some keys cannot be served without {addresses}, where both copies of the stamps are damaged, so nothing says how \
         old the data is.\nStart any box that is out. If that is not enough, `ppool recover-map` takes the data to be up to date."
    ))
}

/// The boxes that a new map is made from. The operator's word stands in for stamps that are damaged. But a box
/// that has no replica is left out, for it may have lost its stamps to a format that was cut short.
fn vouched_for<A>(canvass: &Canvass<A>) -> impl Iterator<Item = &(BoxId, Disk, A)> {
    canvass.members.iter().filter(|&&(box_id, disk, _)| {
        disk.is_believed() || (disk == Disk::Unstamped && canvass.map.replicas_on(box_id).next().is_some())
    })
}

fn rescuers(canvass: &Canvass<impl Answer>) -> Option<Voters> {
    Voters::rescue(vouched_for(canvass).map(|it| it.0).collect(), canvass.map.members_that(|_, _| true))
}

fn explain(canvass: &Canvass<Glance>) -> String {
    let mut text =
        "no mender can be elected, because too few of the boxes that vote on the map count:".to_string();
    text.extend(canvass.flaws().iter().map(|flaw| format!("\n  {flaw}")));
    text += "\nStart those boxes on their right disks.";
    if rescuers(canvass).is_some() {
        text += " If that cannot be done, `ppool recover-map` makes a new map from what is left.";
    }
    text
}

/// What [`recover_map`] has done.
pub enum Recovery {
    /// It has made a new map from the one of this version.
    NewMap(MapVersion),
    /// The map was sound. The mender has let in these boxes, whose stamps were damaged.
    Vouched(Vec<String>),
}

/// Ends a deadlock. The newest map on the boxes that answer gets voters of which they are a majority. Later maps are
/// forgotten. It refuses while a box cannot be asked what those have moved to it, unless that box is `given_up`.
///
/// If a mender can be elected, it only has that mender let in the boxes that some partition needs, and that have no stamps.
pub async fn recover_map(
    host: Rc<dyn Host>,
    addresses: &[String],
    given_up: &[String],
) -> Result<Recovery, Error> {
    // Looking first spares a leader that is at work.
    let (glances, running) = glance_at_all(&*host, addresses).await;
    if glances.is_empty() {
        return Err(Error::Refused(NOT_DEADLOCKED.into()));
    }
    if let Ok(canvass) = Canvass::of(glances, |_| Vec::new())
        && !is_deadlocked(&canvass)
    {
        return vouch(host, addresses, stranded(&canvass)).await;
    }
    let mut begun_from = None;
    let searcher = Searcher::new(&*host, PATIENCE);
    let (mut fruitless, mut advanced_at) = (0, host.now());
    while fruitless < ATTEMPTS_MAX || host.now() < advanced_at + FRUITLESS_MIN {
        join_all(running.iter().map(|address| searcher.enlist(address))).await;
        // No box that runs may be left out, or it would be given up for no reason.
        let opened = try_join_all(running.iter().map(|address| Session::open(&*host, address)));
        if let Some(Ok(sessions)) = host.timeout(PATIENCE, opened).await {
            let canvass = Canvass::of(sessions, |_| Vec::new()).map_err(|why| Error::Refused(why.into()))?;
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
                    return Ok(Recovery::NewMap(found));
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

async fn vouch(host: Rc<dyn Host>, addresses: &[String], stranded: Vec<String>) -> Result<Recovery, Error> {
    if stranded.is_empty() {
        return Err(Error::Refused(NOT_DEADLOCKED.into()));
    }
    // All at once, so that catching up compares every disk before any is found to be spare.
    request(host, addresses, Request::Vouch { addresses: stranded.clone() }).await?;
    Ok(Recovery::Vouched(stranded))
}

const NOT_DEADLOCKED: &str = "a mender can be elected as it is, or no box answers; see `ppool status`";

/// Sessions on the boxes that run, and are no members. `None` if one cannot be opened.
async fn open_outsiders(
    host: &(dyn Host + 'static),
    canvass: &Canvass<Session>,
    running: &[String],
) -> Option<Vec<Session>> {
    let is_member =
        |address: &String| canvass.members.iter().any(|(.., session)| session.address == *address);
    let outsiders = running.iter().filter(|address| !is_member(address));
    host.timeout(PATIENCE, try_join_all(outsiders.map(|address| Session::open(host, address)))).await?.ok()
}

/// `None` if a session was lost. `begun_from` is the map that the first attempt to write has found.
async fn rewrite_labels(
    evidence: &Evidence<'_>,
    begun_from: &mut Option<MapVersion>,
) -> Result<Option<MapVersion>, Error> {
    let Evidence { host, searcher, canvass, .. } = *evidence;
    let believed = || vouched_for(canvass);
    // A box that has not restarted may show a later map than any label that is left.
    let staged = try_join_all(believed().map(|(.., session)| board::fetch_staged_map(&session.link)));
    let Some(Ok(staged)) = host.timeout(PATIENCE, staged).await else { return Ok(None) };
    // An attempt that was cut short may have written just enough to look sound. A mender that waits for every box
    // would still never be elected, so what has been begun is finished.
    if !is_deadlocked(canvass) && begun_from.is_none() {
        return Err(Error::Refused(NOT_DEADLOCKED.into()));
    }
    let voters = rescuers(canvass).ok_or_else(|| {
        Error::Refused(
            "fewer than two boxes have their disks, so no key could be served; see `ppool status`".into(),
        )
    })?;
    let has_voters = |map: &&Map| voters.all().iter().all(|it| map.member(it).is_some());
    let maps = staged.iter().flatten().filter(has_voters).chain([&canvass.map]);
    let found = maps.max_by_key(|map| map.to_ballot()).unwrap_or(&canvass.map);
    let term = Term(canvass.term().0 + MAPS_LEAP);
    let mut map = Map { term, version: MapVersion(found.version.0 + MAPS_LEAP), voters, ..found.clone() };
    map.partitions.iter_mut().for_each(forgotten::doubt);
    // A forgotten map may have let a box in that this one sets aside, and its notes would then be of later boots.
    map.beliefs.made.clear();
    // A box that is only frozen or cut off would otherwise serve again without being searched.
    for box_id in map.members_that(|_, _| true).minus(believed().map(|it| it.0).collect()).iter() {
        map.member_mut(box_id).into_iter().for_each(Member::forget_boot);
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
        member.doubt == Some(Doubt::Superseded)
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
    map.raise_all_floors(time_for_floors(host));
    map.partitions.iter_mut().for_each(|partition| partition.floor = partition.floor.above_forgotten());
    begun_from.get_or_insert(found.version);
    let write = async |&(box_id, disk, ref session): &(BoxId, Disk, Session)| {
        if disk == Disk::Unstamped {
            let mut stamps = canvass.stamps[..map.boxes.len()].to_vec();
            stamps[box_id.index()] = Stamp { term: canvass.term(), round: 0 };
            session.write_stamps(&StampTable { pool: map.pool(), box_id, stamps, kept_ms: None }).await?;
        }
        session.write_label(box_id, term, &map).await
    };
    let written = try_join_all(believed().map(write));
    Ok(host.timeout(PATIENCE, written).await.and_then(Result::ok).and(*begun_from))
}
