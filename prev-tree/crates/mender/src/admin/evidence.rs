//! What the boxes tell `recover-map` of the moves that it is about to forget, and what they leave open.
//!
//! Any box may have been given replicas, and only that box can say so. So each must be heard, or be **given up** by the
//! operator. One that has a replica of every partition is an exception, for none can have moved to it.
//!
//! A box that is heard may have forgotten a replica that was moved to it. One of the three that the map names is then stale,
//! and nothing says which. The two others are not, so all three must be heard, unless one of them is given up.
//!
//! A box may also have a [`Stray`]: a replica whose move may or may not have ended. Hearing all three is enough for one that
//! damage has made. It is not for two in a partition, nor for one that needs no damage, beside which another box may have forgotten.

use std::collections::{BTreeMap, BTreeSet};

use fabric::Host;
use futures::future::{join_all, try_join_all};
use layout::{BoxId, LabelError, Map, PartitionId};
use protocol::{BoxSet, Disk, Kin, Replica};

use super::common::{Error, patiently};
use crate::boxes::canvass::Canvass;
use crate::boxes::deeds::{self, Stray};
use crate::boxes::search::Searcher;
use crate::boxes::session::Session;
use crate::setback::Setback;

pub struct Evidence<'a> {
    pub host: &'a (dyn Host + 'static),
    pub searcher: &'a Searcher<'a>,
    pub canvass: &'a Canvass<Session>,
    /// The members whose disks count.
    pub believed: BoxSet,
    /// The boxes that run, and that the map does not know.
    pub outsiders: Vec<Session>,
    /// The addresses in the pool file.
    pub listed: &'a [String],
    pub given_up: &'a [String],
}

impl Evidence<'_> {
    fn sessions(&self) -> impl Iterator<Item = (Option<BoxId>, &Session)> {
        let members = self.canvass.members.iter().map(|(box_id, _, session)| (Some(*box_id), session));
        let all = members.chain(self.outsiders.iter().map(|session| (None, session)));
        all.filter(|(_, it)| !it.found.is_abandoned() && it.found.kin_of(&self.canvass.map) != Kin::Abandoned)
    }

    fn is_given_up(&self, address: &str) -> bool {
        self.given_up.iter().any(|it| it == address)
    }

    fn gone(&self, map: &Map) -> BoxSet {
        map.members_that(|_, member| self.is_given_up(&member.address)).minus(self.believed)
    }

    /// Refuses while a box cannot be asked.
    pub fn require_every_box(&self, map: &Map) -> Result<(), Error> {
        let has_answered = |address: &str| match map.find(address) {
            Some(box_id) => {
                let settled = map.replicas_on(box_id).filter(|&(_, replica, _)| replica != Replica::Incoming);
                self.believed.contains(box_id) || settled.count() == map.partitions.len()
            }
            None => self.outsiders.iter().any(|session| session.address == address),
        };
        let known = map.members().map(|(_, member)| &member.address).chain(self.listed);
        let mut awaited = BTreeSet::from_iter(known.map(String::as_str));
        awaited.retain(|address| !has_answered(address) && !self.is_given_up(address));
        if !awaited.is_empty() {
            return Err(Error::Refused(format!(
                "lost maps may have moved replicas to boxes that are down, or have an old or empty disk; start those on \
                 their right disks, or give up the writes that only they have with{}",
                flags(awaited)
            )));
        }
        if self.count_unknown(map) > self.given_up.iter().filter(|it| map.find(it).is_none()).count() {
            return Err(Error::Refused(
                "lost maps have added a box that the pool file does not name; add it there and start it, or give up the \
                 writes that only it has with --lost and its address"
                    .into(),
            ));
        }
        Ok(())
    }

    /// Makes each partition wait for all three of its replicas, unless one is on a box that is given up and not believed.
    /// One that has only two needs no mark: each write is on both, or on an heir and the other.
    pub fn await_all_replicas(&self, map: &mut Map) {
        let gone = self.gone(map);
        for partition in &mut map.partitions {
            let left = partition.on(|box_id| !gone.contains(box_id)).without(Replica::Incoming);
            if left.len() == 3 {
                partition.membership.await_comparison(left);
            }
        }
        // A box that has not restarted would otherwise go on with active replicas.
        let doubted = map.members_that(|box_id, _| map.doubts_since_recovery(box_id));
        doubted.iter().for_each(|box_id| map.forget_boot(box_id));
    }

    /// Marks as [trusted](protocol::Status::Trusted) each replica that may lack answered writes. That is so if its box has
    /// restarted and no witness vouches for it, or if any box is given up.
    pub fn trust_what_is_unproved(&self, map: &mut Map) {
        let is_unproved = |&(box_id, disk, ref session): &(BoxId, Disk, Session)| {
            (self.believed.contains(box_id) && disk != Disk::Fresh && session.passed().is_none())
                .then_some(box_id)
        };
        let unproved: BoxSet = self.canvass.members.iter().filter_map(is_unproved).collect();
        for box_id in
            map.members_that(|box_id, _| unproved.contains(box_id) || !self.given_up.is_empty()).iter()
        {
            for (id, replica, _) in Vec::from_iter(map.replicas_on(box_id)) {
                map.forget_boot(box_id);
                map.partition_mut(id).trust(replica);
            }
        }
    }

    /// The boxes that lost maps have added, and that have not been reached. Only the nameplates of later maps show them.
    fn count_unknown(&self, map: &Map) -> usize {
        let nameplates = |is_member: bool| {
            let sessions = self.sessions().filter(move |it| it.0.is_some() == is_member);
            sessions.filter_map(|it| it.1.found.nameplate.as_ref()).filter(|it| it.pool == map.pool())
        };
        let latest = nameplates(true).filter(|it| it.map > self.canvass.map.version).max_by_key(|it| it.map);
        let unknown = latest.map_or(BoxSet::EMPTY, |it| it.members).minus(map.members_that(|_, _| true));
        unknown.minus(nameplates(false).map(|it| it.box_id).collect()).len()
    }

    /// Gives each position to the replica that was last moved there. `None` if a session was lost.
    pub async fn follow_heirs(&self, map: &mut Map) -> Result<Option<()>, Error> {
        let heirs_on = async |box_id: Option<BoxId>, session: &Session| match session.plan(map) {
            Ok(plan) => deeds::heirs(&session.link, &plan, map, box_id.unwrap_or_default()).await,
            Err(_) => Ok(Vec::new()),
        };
        let all = self.sessions().map(|(box_id, it)| patiently(self.host, &it.link, heirs_on(box_id, it)));
        let Some(all) = Option::<Vec<_>>::from_iter(join_all(all).await) else { return Ok(None) };
        let mut heirs = Vec::new();
        for ((box_id, session), found) in self.sessions().zip(all) {
            if !found.is_empty() && !box_id.is_some_and(|it| self.believed.contains(it)) {
                return Err(Error::Refused(format!(
                    "{0} has replicas that lost maps have moved there, but the map that is left does not know this box \
                     or its disk; start a box that has a later map, or stop this one and run this again with --lost {0}, \
                     which gives up the writes that only it has",
                    session.address
                )));
            }
            heirs.extend(found);
        }
        heirs.sort_by_key(|heir| heir.deed.generation);
        heirs.iter().for_each(|heir| heir.follow(map));
        Ok(Some(()))
    }

    /// The partitions in which one replica may have been left behind. Call it once the heirs have their positions.
    /// `None` if a session was lost.
    pub async fn find_strays(&self, map: &Map) -> Result<Option<BTreeSet<PartitionId>>, Error> {
        // A box that has never been formatted has no table.
        let is_asked =
            |it: &Session| !self.is_given_up(&it.address) && it.found.label != Err(LabelError::Empty);
        let asked = || self.sessions().filter(|(_, session)| is_asked(session));
        let gone = self.gone(map);
        let strays_on = async |box_id, session: &Session| {
            let Ok(plan) = session.plan(map) else { return Ok::<_, Setback>(Default::default()) };
            let reader = self.searcher.reader(&session.address, session.boot());
            let link = reader.as_deref().unwrap_or(&session.link);
            // These will not wait for all three replicas.
            let mut unawaited = Vec::from_iter(map.each_partition().filter_map(|(id, partition)| {
                let has_gone = !partition.on(|it| gone.contains(it)).without(Replica::Incoming).is_empty();
                (has_gone && partition.on(|it| Some(it) == box_id).is_empty()).then_some(id)
            }));
            if !unawaited.is_empty()
                && !deeds::may_hide_heir(self.searcher, link, &plan, map, &unawaited).await?
            {
                unawaited.clear();
            }
            Ok((deeds::strays(self.searcher, link, &plan, map, box_id).await?, unawaited))
        };
        let all = try_join_all(asked().map(|(box_id, session)| strays_on(box_id, session)));
        let Ok(all) = all.await else { return Ok(None) };
        let (mut strays, mut undecided) = (BTreeMap::<PartitionId, BTreeSet<&str>>::new(), BTreeSet::new());
        for ((box_id, session), (found, hidden)) in asked().zip(all) {
            // Such an array needs no damage either, so it only makes keys wait.
            hidden.into_iter().for_each(|id| _ = strays.entry(id).or_default());
            for (id, partition) in map.each_partition() {
                let may_be_here = |stray: &Stray| match *stray {
                    Stray::OfAny => {
                        partition.on(|it| Some(it) == box_id).without(Replica::Incoming).is_empty()
                    }
                    Stray::Of(of) | Stray::WithoutDeed(of) => of == id,
                };
                if found.iter().any(may_be_here) {
                    strays.entry(id).or_default().insert(&session.address);
                }
            }
            // A sound label would show a map under which that replica has served.
            if session.found.label.is_err() && found.iter().any(|it| matches!(it, Stray::WithoutDeed(_))) {
                undecided.insert(&*session.address);
            }
        }
        undecided.extend(strays.values().filter(|boxes| boxes.len() > 1).flatten());
        if !undecided.is_empty() {
            return Err(Error::Refused(format!(
                "lost maps may have moved replicas, and too little says whether those moves were made; \
                 start a box that has a later map, or give up the writes that only those replicas have with{}",
                flags(undecided)
            )));
        }
        Ok(Some(strays.into_keys().collect()))
    }
}

fn flags(addresses: BTreeSet<&str>) -> String {
    addresses.into_iter().map(|address| format!(" --lost {address}")).collect()
}
