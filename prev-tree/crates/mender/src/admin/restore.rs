//! `restore`: stamping a new [history](protocol::history) on boxes that have been put back to a copy.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use fabric::{Flush, Host, Link};
use futures::future::{join_all, try_join_all};
use layout::{BoxId, MAPS_LEAP, Map, MapVersion, Nameplate, Series};
use protocol::{BoxSet, Deadlock, Disk, History, Kin, Restore};

use super::common::{Error, PATIENCE, look_at, patiently, visit};
use super::deadlock::vouched_for;
use crate::boxes::canvass::{self, Canvass, STRANGER};
use crate::boxes::session::{Identity, OPENING_ROUND_TRIPS, Session};
use crate::wall::time_for_floors;

/// A mender that runs keeps opening sessions of its own, which ends ours. The command gives up after so many attempts,
/// if they have lasted this long.
const ATTEMPTS_MIN: u32 = 20;
const ATTEMPTS_LAST: Duration = PATIENCE.saturating_mul(5);

const REMEDY: &str = "put each box back to the same copy, or give up those that are not with --lost";

/// What [`restore`] has done.
#[derive(Debug)]
pub struct Restored {
    /// The addresses of the boxes whose replicas go on.
    pub kept: Vec<String>,
    /// Those of the other boxes with replicas. Their disks count as empty.
    pub emptied: Vec<String>,
}

/// Why an attempt has ended early.
enum Stop {
    /// It has lost a session, or has more to look at.
    Again,
    Refused(String),
}

struct Command<'a> {
    host: &'a (dyn Host + 'static),
    listed: &'a [String],
    lost: &'a [String],
    /// What each box was when it was first asked. A silent one is not asked again, for a mender would meanwhile take the
    /// sessions on the others.
    first_found: RefCell<BTreeMap<String, Option<Identity>>>,
    /// The history of the last attempt that has got as far as writing.
    stamped: RefCell<Option<History>>,
}

/// Has the pool go on from the disks that its boxes now have, but for the `lost` ones. No other disk ever counts again.
/// It loses nothing that those disks have, so it may be cut short and run again, or be run on a pool that serves.
pub async fn restore(host: Rc<dyn Host>, addresses: &[String], lost: &[String]) -> Result<Restored, Error> {
    let (first_found, stamped) = Default::default();
    let command = Command { host: &*host, listed: addresses, lost, first_found, stamped };
    let (began, mut attempts) = (host.now(), 0);
    while attempts < ATTEMPTS_MIN || host.now() < began + ATTEMPTS_LAST {
        match command.attempt().await {
            Ok(restored) => return Ok(restored),
            Err(Stop::Refused(reason)) => return Err(Error::Refused(reason)),
            Err(Stop::Again) => host.sleep(host.jitter(PATIENCE / 20)).await,
        }
        attempts += 1;
    }
    Err(Error::Refused(
        "a mender keeps taking the boxes over, or a box has failed; stop the menders, and run this again"
            .into(),
    ))
}

impl Command<'_> {
    async fn attempt(&self) -> Result<Restored, Stop> {
        let mut sessions = self.open_sessions().await?;
        let no_map = || Stop::Refused("no box answers with a map; start the boxes on their copies".into());
        let found = canvass::newest(&sessions).ok_or_else(no_map)?.clone();
        let stamps = |session: &Session| session.found.stamps(found.pool());
        let members = || sessions.iter().filter(|it| found.find(&it.address).is_some());
        match Restore::next(members().map(stamps)).unwrap_or(Restore::Refuse) {
            Restore::Begin(history) if history == found.history => {}
            Restore::Finish(history) if history == found.history => {
                let unfinished = members().filter(|it| it.found.kin_of(&found) == Kin::HalfStamped);
                self.write_labels(unfinished, &found).await?;
                return Err(Stop::Again);
            }
            _ => return Err(of_several_histories(&sessions, &found)),
        }
        let history = self.next_history(&sessions, &found);
        // What is left of later histories is from attempts that were cut short, or on boxes without replicas.
        for Session { found: disk, .. } in &mut sessions {
            let later = disk.nameplate.iter_mut().filter(|it| it.history > found.history);
            later.for_each(|nameplate| nameplate.history = found.history);
        }
        let open = BTreeSet::from_iter(sessions.iter().map(|it| it.address.clone()));
        let canvass = Canvass::of(self.host, sessions, PATIENCE).await.map_err(|_| Stop::Again)?;
        self.require_every_box(&canvass, &open)?;
        // A witness whose session was lost has not been heard.
        self.on_each(everybody(&canvass), async |session| session.confirm().await).await?;
        let map = if *self.stamped.borrow() == Some(found.history) {
            canvass.map.clone()
        } else {
            require_one_copy(&canvass)?;
            self.stamp(&canvass, history).await?
        };
        let name = async |(box_id, session): &(BoxId, Session)| {
            let nameplate = Nameplate::of(&map, *box_id, (map.term, 0), None);
            patiently(self.host, &session.link, session.write_nameplate(&nameplate)).await.ok_or(Stop::Again)
        };
        try_join_all(canvass.witness_only.iter().map(name)).await?;
        self.shut_the_others(&canvass).await;
        let kept = BoxSet::from_iter(vouched_for(&canvass).map(|it| it.0));
        Ok(Restored {
            kept: names(&map, kept),
            emptied: names(&map, map.members_that(|_, _| true).minus(kept)),
        })
    }

    /// On every box that runs and is not lost. None may be left out, for its disk would be given up.
    async fn open_sessions(&self) -> Result<Vec<Session>, Stop> {
        let has_failed = RefCell::new(false);
        let open = async |address: &str| {
            if !self.runs(address).await || self.is_lost(address) {
                return None;
            }
            let session = self.open(address).await;
            *has_failed.borrow_mut() |= session.is_none();
            session
        };
        let sessions = canvass::gather(self.listed.iter().chain(self.lost).cloned().collect(), open).await;
        if has_failed.take() { Err(Stop::Again) } else { Ok(sessions) }
    }

    async fn open(&self, address: &str) -> Option<Session> {
        Session::open_within(self.host, address, PATIENCE, PATIENCE * OPENING_ROUND_TRIPS).await.ok()
    }

    async fn runs(&self, address: &str) -> bool {
        if !self.first_found.borrow().contains_key(address) {
            let identify = async |link: &Link| visit(self.host, link, Identity::read(link)).await.ok();
            let found = look_at(self.host, address, identify).await;
            self.first_found.borrow_mut().insert(address.into(), found);
        }
        self.first_found.borrow()[address].is_some()
    }

    fn is_lost(&self, address: &str) -> bool {
        self.lost.iter().any(|it| it == address)
    }

    /// It is later than those of the lost boxes that answer, too.
    fn next_history(&self, sessions: &[Session], map: &Map) -> History {
        let first_found = self.first_found.borrow();
        let disks = sessions.iter().map(|it| &it.found).chain(first_found.values().flatten());
        History::after(disks.map(|it| it.stamps(map.pool())), time_for_floors(self.host), self.host.random())
    }

    /// A session was `open` at these addresses.
    fn require_every_box(&self, canvass: &Canvass<Session>, open: &BTreeSet<String>) -> Result<(), Stop> {
        let map = &canvass.map;
        if let Some(unknown) =
            self.lost.iter().find(|it| map.find_any(it).is_none() && !self.listed.contains(it))
        {
            return Err(Stop::Refused(format!("neither the copy nor the pool file has a box at {unknown}")));
        }
        if let Some(stranger) = canvass.strangers.first() {
            return Err(Stop::Refused(format!("{stranger}: {STRANGER}, or give it up with --lost")));
        }
        let heard = BTreeSet::from_iter(everybody(canvass).map(|it| &it.address));
        let awaited = map.addresses().map(|it| it.1).filter(|it| !heard.contains(it) && !self.is_lost(it));
        let (unexamined, silent): (Vec<_>, Vec<_>) = awaited.partition(|it| open.contains(*it));
        if !silent.is_empty() {
            let flags = String::from_iter(silent.iter().map(|address| format!(" --lost {address}")));
            return Err(Stop::Refused(format!(
                "some boxes do not answer; start them on their copies, or give up their disks for good with{flags}"
            )));
        }
        unexamined.is_empty().then_some(()).ok_or(Stop::Again)
    }

    /// Returns the first map of the new history.
    async fn stamp(&self, canvass: &Canvass<Session>, history: History) -> Result<Map, Stop> {
        let kept = || vouched_for(canvass).map(|it| &it.2);
        let map = first_map(canvass, history, time_for_floors(self.host));
        self.stamped.replace(Some(history));
        self.on_each(canvass.members.iter().map(|it| &it.2), async |session| session.shut().await).await?;
        // All else stays as the former map needs it, in case the next attempt begins from that.
        let stamp_nameplate = async |session: &Session| {
            let box_id = map.find(&session.address).expect("it is a member");
            let blank = || Nameplate::of(&canvass.map, box_id, (canvass.term(), 0), None);
            let nameplate = session.found.nameplate.clone().unwrap_or_else(blank);
            session.write_nameplate(&Nameplate { history, ..nameplate }).await
        };
        self.on_each(kept(), stamp_nameplate).await?;
        // Lost boxes may only be cut off. With these notes, servers that have the former map could go on using them.
        let zeros = [0; (Series::NOTES.end - Series::NOTES.start) as usize];
        let erase_notes = async |it: &Session| it.link.write(Series::NOTES.start, &zeros, Flush::Yes).await;
        self.on_each(everybody(canvass), erase_notes).await?;
        self.write_labels(kept(), &map).await?;
        Ok(map)
    }

    async fn write_labels(&self, sessions: impl Iterator<Item = &Session>, map: &Map) -> Result<(), Stop> {
        let write = async |session: &Session| {
            session.write_label(map.find(&session.address).expect("it is a member"), map.term, map).await
        };
        self.on_each(sessions, write).await
    }

    /// Closes the boxes that are lost, or have joined since the copy, and still run. A mender would do that too, but only
    /// to those that its map names.
    async fn shut_the_others(&self, canvass: &Canvass<Session>) {
        let is_other = |address: &String| everybody(canvass).all(|it| it.address != *address);
        let is_open = |found: &Identity| {
            found.shown.is_open() && found.label.as_ref().is_ok_and(|it| it.map.pool() == canvass.map.pool())
        };
        let mut others = Vec::from_iter(self.first_found.borrow().keys().cloned());
        others.retain(|it| is_other(it) && self.first_found.borrow()[it].as_ref().is_some_and(is_open));
        let shut = async |address: &String| {
            let session = self.open(address).await?;
            patiently(self.host, &session.link, session.shut()).await
        };
        join_all(others.iter().map(shut)).await;
    }

    async fn on_each<'s, T, E>(
        &self,
        sessions: impl Iterator<Item = &'s Session>,
        action: impl AsyncFn(&Session) -> Result<T, E>,
    ) -> Result<(), Stop> {
        let done = join_all(sessions.map(|it| patiently(self.host, &it.link, action(it)))).await;
        done.iter().all(Option::is_some).then_some(()).ok_or(Stop::Again)
    }
}

fn everybody(canvass: &Canvass<Session>) -> impl Iterator<Item = &Session> {
    canvass.members.iter().map(|it| &it.2).chain(canvass.witness_only.iter().map(|it| &it.1))
}

fn names(map: &Map, boxes: BoxSet) -> Vec<String> {
    map.addresses().filter(|it| boxes.contains(it.0)).map(|it| it.1.clone()).collect()
}

fn of_several_histories(sessions: &[Session], newest: &Map) -> Stop {
    let history = |it: &Session| History::latest([it.found.stamps(newest.pool())]);
    let latest = sessions.iter().filter(|it| it.found.label.is_ok()).filter_map(history).max();
    let later = Vec::from_iter(sessions.iter().filter(|it| history(it) >= latest).map(|it| &*it.address));
    Stop::Refused(format!(
        "the disks are not of one copy: those of {} have been through a restore that the others have not; {REMEDY}",
        later.join(", ")
    ))
}

/// A disk that was not put back would bring in a part of what is given up. Which ones are meant only the operator knows.
fn require_one_copy(canvass: &Canvass<Session>) -> Result<(), Stop> {
    let map = &canvass.map;
    let members_that = |wanted: &dyn Fn(BoxId, Disk, &Session) -> bool| -> BoxSet {
        canvass.members.iter().filter(|it| wanted(it.0, it.1, &it.2)).map(|it| it.0).collect()
    };
    let old = members_that(&|_, disk, _| disk == Disk::Old);
    if !old.is_empty() {
        let others = everybody(canvass).filter(|it| map.find(&it.address).is_none_or(|it| !old.contains(it)));
        return Err(Stop::Refused(format!(
            "the disks are not of one copy: another box is ahead of {}; {REMEDY}. The others are {}",
            names(map, old).join(", "),
            Vec::from_iter(others.map(|it| &*it.address)).join(", ")
        )));
    }
    // A mender labels a majority before it lets any box in. Without that, these have run since before the others were put back.
    let labelled = members_that(&|_, disk, _| disk == Disk::Fresh);
    let running_on =
        members_that(&|box_id, _, it| map.member(box_id).is_some_and(|own| own.admits(it.boot())));
    if !running_on.is_empty() && !map.voters.is_majority(running_on | labelled) {
        let running_on = names(map, running_on).join(", ");
        return Err(Stop::Refused(format!("the others have restarted, but not {running_on}; {REMEDY}")));
    }
    if canvass.roll().count(map.voters) == Err(Deadlock::TooFew) {
        return Err(Stop::Refused(format!(
            "too few of the boxes that vote on the map have a copy: {}. Start more on theirs. If that cannot be done, \
             stop the others, run `ppool recover-map`, and then run this again before you start a mender",
            canvass.flaws().join("; ")
        )));
    }
    Ok(())
}

/// No box serves under it. A mender must let each in, which begins new generations and raises the floors.
fn first_map(canvass: &Canvass<Session>, history: History, unix_ms: u64) -> Map {
    // The leaps only spare nodes that outlive the restore their pleas.
    let (term, version) =
        (canvass.term().leap(MAPS_LEAP, unix_ms), MapVersion(canvass.map.version.0 + MAPS_LEAP));
    let mut map = Map { term, version, history, ..canvass.map.clone() };
    map.members_that(|_, _| true).iter().for_each(|box_id| map.retire_boot(box_id));
    map.partitions.iter_mut().for_each(|partition| partition.membership.begin_generation());
    for (box_id, _, Session { found, .. }) in vouched_for(canvass) {
        let member = map.member_mut(*box_id).expect("it is a member");
        let is_proved = found.examined.verdict.pass().is_some() && !found.is_trusted(member);
        member.begin_series(version);
        // The new series takes the disk as it is, so what its witnesses could not say must not be lost.
        for (id, replica, _) in Vec::from_iter(map.replicas_on(*box_id).filter(|_| !is_proved)) {
            map.partition_mut(id).trust(replica);
        }
    }
    map
}
