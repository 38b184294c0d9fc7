//! Finding the boxes, and making out from their labels and stamps where the pool stands. An election begins so,
//! and so do the operator's commands that explain or end a deadlock.

use std::collections::BTreeSet;

use futures::future::join_all;
use layout::{BOXES_MAX, BoxId, LabelError, Map, Stamp, StampTable, Term};
use protocol::{Disk, Roll};

use crate::session::{Identity, Session};

pub const STRANGER: &str =
    "its region is another box's, too small, or in another release's format; restart it on the right file";

/// A box that has answered.
pub trait Answer {
    fn address(&self) -> &str;
    fn identity(&self) -> &Identity;
    fn identity_mut(&mut self) -> &mut Identity;
}

impl Answer for Session {
    fn address(&self) -> &str {
        &self.address
    }

    fn identity(&self) -> &Identity {
        &self.found
    }

    fn identity_mut(&mut self) -> &mut Identity {
        &mut self.found
    }
}

/// Of the pool that most labels belong to. Another pool's terms say nothing of this one's.
fn newest(answers: &[impl Answer]) -> Option<&Map> {
    let maps = || answers.iter().flat_map(|answer| &answer.identity().label).map(|label| &label.map);
    let pool = maps().max_by_key(|map| maps().filter(|other| other.pool() == map.pool()).count())?.pool();
    maps().filter(|map| map.pool() == pool).max_by_key(|map| map.to_ballot())
}

/// Asks the boxes at the `wanted` addresses, and those of the newest map that it finds there.
pub async fn gather<A: Answer>(mut wanted: BTreeSet<String>, ask: impl AsyncFn(&str) -> Option<A>) -> Vec<A> {
    let mut tried = BTreeSet::new();
    let mut answers = Vec::new();
    while !wanted.is_subset(&tried) {
        answers.extend(
            join_all(wanted.difference(&tried).map(|address| ask(address))).await.into_iter().flatten(),
        );
        tried.extend(wanted.iter().cloned());
        let members = newest(&answers).into_iter().flat_map(|map| map.members());
        wanted.extend(members.map(|(_, member)| member.address.clone()));
    }
    answers
}

/// False if the box runs on a region that is somebody else's, which must not be touched.
pub fn belongs(answer: &mut impl Answer, box_id: BoxId, map: &Map) -> bool {
    let address = answer.address().to_string();
    let found = answer.identity_mut();
    let fits = map.geometry.plan(found.greeting.region_bytes).is_some();
    // An image from when this box had another place in the map, or was about to get one, is as good as empty.
    // Another box's image names that box in its place.
    if let Ok(label) = &found.label
        && label.box_id != box_id
        && label.map.pool() == map.pool()
        && label.map.member(label.box_id).is_none_or(|member| member.address == address)
    {
        found.label = Err(LabelError::Damaged);
        found.stamps = None;
    }
    let is_own = |table: &StampTable| table.pool == map.pool() && table.box_id == box_id;
    fits && match &found.label {
        Ok(label) => {
            found.stamps.take_if(|table| !is_own(table));
            label.box_id == box_id && label.map.pool() == map.pool()
        }
        Err(LabelError::Format(_)) => false,
        Err(LabelError::Empty | LabelError::Damaged) => found.stamps.as_ref().is_none_or(is_own),
    }
}

pub fn note_stamps(highest: &mut [Stamp], found: &Identity) {
    let noted = found.stamps.iter().flat_map(|table| &table.stamps);
    highest.iter_mut().zip(noted).for_each(|(highest, noted)| *highest = (*highest).max(*noted));
}

/// What the boxes that answered say together.
pub struct Canvass<A> {
    /// The newest map on any label.
    pub map: Map,
    /// Those of its members that answered.
    pub members: Vec<(BoxId, Disk, A)>,
    /// The addresses of members that run on somebody else's region.
    pub strangers: Vec<String>,
    /// The highest stamp that each box is known to have flushed.
    pub stamps: Vec<Stamp>,
}

impl<A: Answer> Canvass<A> {
    /// `remembered` gives the stamps that are known from elsewhere. The error says why there is no map.
    pub fn of(
        answers: Vec<A>,
        remembered: impl FnOnce(&Map) -> Vec<Stamp>,
    ) -> Result<Canvass<A>, &'static str> {
        let map = newest(&answers).ok_or_else(|| why_no_map(&answers))?.clone();
        let mut stamps = remembered(&map);
        stamps.resize(BOXES_MAX, Stamp::default());
        let mut members = Vec::new();
        let mut strangers = Vec::new();
        for mut answer in answers {
            match map.find(answer.address()) {
                Some(box_id) if belongs(&mut answer, box_id, &map) => {
                    note_stamps(&mut stamps, answer.identity());
                    members.push((box_id, answer));
                }
                Some(_) => strangers.push(answer.address().to_string()),
                None => {}
            }
        }
        let judge = |(box_id, answer): (BoxId, A)| {
            Some((box_id, answer.identity().judge(map.member(box_id)?, stamps[box_id.index()]), answer))
        };
        let members = members.into_iter().filter_map(judge).collect();
        Ok(Canvass { map, members, strangers, stamps })
    }

    pub fn roll(&self) -> Roll {
        self.members.iter().map(|&(box_id, disk, _)| (box_id, disk)).collect()
    }

    /// Names each voter whose label does not count, and says why.
    pub fn flaws(&self) -> Vec<String> {
        let describe = |box_id| {
            let address = &self.map.member(box_id)?.address;
            let flaw = match self.members.iter().find(|answered| answered.0 == box_id).map(|it| it.1) {
                Some(Disk::Fresh | Disk::Restarted) => return None,
                Some(Disk::Unlabelled) => "has its data, but both copies of its label are damaged",
                Some(Disk::Unstamped) => "has its label, but both copies of its stamps are damaged",
                Some(Disk::Old) => "runs on an old disk",
                Some(Disk::Empty) => "runs on an empty disk",
                None if self.strangers.contains(address) => STRANGER,
                None => "does not answer",
            };
            Some(format!("{address} {flaw}"))
        };
        self.map.voters.all().iter().filter_map(describe).collect()
    }

    /// The term of the next leader.
    pub fn term(&self) -> Term {
        let promised = self.members.iter().map(|(.., answer)| answer.identity().promised());
        Term::after(promised.chain(self.stamps.iter().map(|stamp| stamp.term)).chain([self.map.term]))
    }
}

fn why_no_map(answers: &[impl Answer]) -> &'static str {
    let errors = || answers.iter().filter_map(|answer| answer.identity().label.as_ref().err());
    if errors().any(|error| matches!(error, LabelError::Format(_))) {
        "they are in another release's format; run that release, or export with it and import into a new pool"
    } else if errors().any(|error| *error == LabelError::Damaged) {
        "no box that answers has a sound label; start one that has, or import an export into a new pool"
    } else {
        "no formatted box answers; start the boxes, or run `ppool init` for a new pool"
    }
}
