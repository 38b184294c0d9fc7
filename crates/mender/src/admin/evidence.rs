//! What the boxes tell `recover-map` of the moves that it is about to forget, and what they leave open.
//!
//! Any box may have been given replicas, and only that box can say so. So each must be heard, or be **given up** by the
//! operator. One that has a replica of every partition is an exception, for none can have moved to it.
//!
//! A box that is heard may have a **stray**: a replica whose move may or may not have ended. If it has, one of the
//! three that the map names is stale, and nothing says which. The two others are not, so all three must be heard.
//! With two strays in a partition even that is not enough.

use std::collections::BTreeSet;

use fabric::Host;
use futures::future::{join_all, try_join_all};
use layout::{BoxId, Map, PartitionId};
use meta::sweep::array_table;
use protocol::{BoxSet, Disk, Kin, Replica};

use super::common::{Error, patiently};
use crate::canvass::Canvass;
use crate::deeds;
use crate::search::Searcher;
use crate::session::Session;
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

    /// Marks as [trusted](protocol::Status::Trusted) each replica that may lack answered writes. That is so if its box has
    /// restarted and no witness vouches for it, or if a lost map may have moved it to a box that is given up.
    /// An heir may have moved again.
    pub fn trust_what_is_unproved(&self, map: &mut Map) {
        let is_unproved = |&(box_id, disk, ref session): &(BoxId, Disk, Session)| {
            (self.believed.contains(box_id) && disk != Disk::Fresh && session.passed().is_none())
                .then_some(box_id)
        };
        let unproved: BoxSet = self.canvass.members.iter().filter_map(is_unproved).collect();
        for box_id in map.members_that(|_, _| true).iter() {
            let may_lack = |(id, replica, _): (PartitionId, Replica, _)| {
                let partition = map.partition(id);
                let is_elsewhere = |address: &String| {
                    partition.on(|it| Some(it) == map.find(address)).without(Replica::Incoming).is_empty()
                };
                (id, replica, unproved.contains(box_id) || self.given_up.iter().any(is_elsewhere))
            };
            let replicas = Vec::from_iter(map.replicas_on(box_id).map(may_lack));
            if replicas.iter().any(|it| it.2) {
                map.forget_boot(box_id);
            }
            for (id, replica, _) in replicas.into_iter().filter(|it| it.2) {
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
        let asked = || self.sessions().filter(|(_, session)| !self.is_given_up(&session.address));
        let strays_on = async |box_id, session: &Session| match session.plan(map) {
            Ok(plan) => {
                let reader = self.searcher.reader(&session.address, session.boot());
                let link = reader.as_deref().unwrap_or(&session.link);
                let mut strays = deeds::strays(self.searcher, link, &plan, map, box_id).await?;
                // A sound label would show the map that has moved a replica there.
                if !strays.may_have_any && session.found.label.is_err() {
                    let mut hidden =
                        deeds::forgotten_in_heap(self.searcher, link, &plan, map, box_id).await?;
                    hidden.retain(|id| !strays.known.contains(id));
                    strays.known.extend(hidden);
                }
                if let Some(nameplate) = &session.found.nameplate
                    && nameplate.pool == map.pool()
                    && nameplate.map > self.canvass.map.version
                    && nameplate.moved_in > strays.known.len()
                {
                    let table = self.searcher.patiently(array_table(link, &plan)).await?;
                    let owned = table.iter().flatten().filter(|owner| owner.birth != 0).count();
                    strays.may_have_any |= nameplate.moved_in > strays.known.len() + owned;
                }
                Ok::<_, Setback>(strays)
            }
            Err(_) => Ok(deeds::Strays::default()),
        };
        let all = try_join_all(asked().map(|(box_id, session)| strays_on(box_id, session)));
        let Ok(all) = all.await else { return Ok(None) };
        let mut strays: Vec<(PartitionId, &str)> = Vec::new();
        for ((box_id, session), found) in asked().zip(all) {
            let may_have_come = |id: &PartitionId| {
                let placed = map.partition(*id).on(|it| Some(it) == box_id).without(Replica::Incoming);
                found.may_have_any && placed.is_empty() && !found.known.contains(id)
            };
            let unknown = map.each_partition().map(|it| it.0).filter(may_have_come);
            strays.extend(unknown.chain(found.known.iter().copied()).map(|id| (id, &*session.address)));
        }
        let has_another = |id| strays.iter().filter(|stray| stray.0 == id).count() > 1;
        let undecided = BTreeSet::from_iter(strays.iter().filter(|it| has_another(it.0)).map(|it| it.1));
        if !undecided.is_empty() {
            return Err(Error::Refused(format!(
                "lost maps may have moved several replicas of one partition, and nothing says whether those moves \
                 were made; start a box that has a later map, or give up the writes that only those replicas have with{}",
                flags(undecided)
            )));
        }
        Ok(Some(strays.iter().map(|stray| stray.0).collect()))
    }
}

fn flags(addresses: BTreeSet<&str>) -> String {
    addresses.into_iter().map(|address| format!(" --lost {address}")).collect()
}
