//! Finding the boxes, and making out from their labels and witnesses where the pool stands. An election begins so,
//! and so do the operator's commands that explain or end a deadlock.

use std::collections::BTreeSet;
use std::time::Duration;

use fabric::{Host, Link};
use futures::future::join_all;
use layout::{BoxId, LabelError, Map, Nameplate, Term, WitnessBox};
use protocol::{Disk, Kin, Roll};

use crate::boxes::disowned;
use crate::boxes::examine::examine;
use crate::boxes::session::{Identity, Session};

pub const STRANGER: &str =
    "its region is another box's, too small, or in another release's format; restart it on the right file";

pub const NO_LABEL_OF_THE_HISTORY: &str = "a restore has given up every map that the boxes in reach have. Start them on \
    the disks that they have had since. If they have been put back to a copy on purpose, or if that command was cut short, \
    run `ppool restore`";

/// A box that has answered.
pub trait Answer {
    /// Whoever has it may change the box's disk.
    const MAY_WRITE: bool = false;

    fn address(&self) -> &str;
    /// It may use the region.
    fn link(&self) -> &Link;
    fn identity(&self) -> &Identity;
    fn identity_mut(&mut self) -> &mut Identity;
}

impl Answer for Session {
    const MAY_WRITE: bool = true;

    fn address(&self) -> &str {
        &self.address
    }

    fn link(&self) -> &Link {
        &self.link
    }

    fn identity(&self) -> &Identity {
        &self.found
    }

    fn identity_mut(&mut self) -> &mut Identity {
        &mut self.found
    }
}

/// Of the pool that most labels belong to, and of its latest history. No other's terms say anything of these.
pub fn newest(answers: &[impl Answer]) -> Option<&Map> {
    let maps = || answers.iter().flat_map(|answer| &answer.identity().label).map(|label| &label.map);
    let pool = maps().max_by_key(|map| maps().filter(|other| other.pool() == map.pool()).count())?.pool();
    let newest = maps().filter(|map| map.pool() == pool).max_by_key(|map| (map.history, map.to_ballot()))?;
    disowned::running_beside(newest, answers.iter().map(Answer::identity)).or(Some(newest))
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
        wanted.extend(newest(&answers).into_iter().flat_map(Map::addresses).map(|it| it.1.clone()));
    }
    answers
}

/// False if the box runs on a region that is somebody else's, which must not be touched.
pub fn belongs(answer: &mut impl Answer, box_id: BoxId, map: &Map) -> bool {
    let address = answer.address().to_string();
    let found = answer.identity_mut();
    found.forget_what_is_abandoned(map);
    let fits = match map.member(box_id) {
        Some(_) => map.geometry.plan(found.greeting.region_bytes).is_some(),
        None => found.greeting.region_bytes >= WitnessBox::REGION_BYTES_MIN,
    };
    // An image from when this box had another place in the map, or was about to get one, is as good as empty.
    // Another box's image names that box in its place.
    if let Ok(label) = &found.label
        && label.box_id != box_id
        && label.map.pool() == map.pool()
        && label.map.member(label.box_id).is_none_or(|member| member.address == address)
    {
        found.label = Err(LabelError::Damaged);
        found.nameplate = None;
    }
    let is_own = |it: &Nameplate| it.pool == map.pool() && it.box_id == box_id;
    fits && match &found.label {
        Ok(label) => {
            found.nameplate.take_if(|it| !is_own(it));
            label.box_id == box_id && label.map.pool() == map.pool()
        }
        Err(LabelError::Format(_)) => false,
        Err(LabelError::Empty | LabelError::Damaged) => found.nameplate.as_ref().is_none_or(is_own),
    }
}

/// What the boxes that answered say together.
pub struct Canvass<A> {
    /// The newest map on any label.
    pub map: Map,
    /// Those of its members that answered.
    pub members: Vec<(BoxId, Disk, A)>,
    /// The addresses of members that run on somebody else's region.
    pub strangers: Vec<String>,
    /// Those of its witness-only boxes that answered.
    pub witness_only: Vec<(BoxId, A)>,
}

impl<A: Answer> Canvass<A> {
    /// Examines each member's disk. One that does not answer that in time is left out. The error says why there is no map.
    pub async fn of(
        host: &(dyn Host + 'static),
        answers: Vec<A>,
        patience: Duration,
    ) -> Result<Canvass<A>, &'static str> {
        let map = newest(&answers).ok_or_else(|| why_no_map(&answers))?.clone();
        if answers.iter().any(|it| it.identity().kin_of(&map) == Kin::Later) {
            return Err(NO_LABEL_OF_THE_HISTORY);
        }
        let mut ours = Vec::new();
        let mut strangers = Vec::new();
        for mut answer in answers {
            match map.find_any(answer.address()) {
                Some(box_id) if belongs(&mut answer, box_id, &map) => ours.push((box_id, answer)),
                Some(_) => strangers.push(answer.address().to_string()),
                None => {}
            }
        }
        let links = Vec::from_iter(ours.iter().map(|(box_id, answer)| (*box_id, answer.link())));
        let checks = ours.iter().zip(&links).map(|((_, it), &own)| {
            disowned::has_outrun_notes(host, &map, own, it.identity(), &links, patience)
        });
        let outrun = join_all(checks).await;
        ours.iter_mut().zip(outrun).for_each(|((_, it), has)| it.identity_mut().has_outrun_notes = has);
        if A::MAY_WRITE {
            let boxes =
                Vec::from_iter(ours.iter().map(|(box_id, it)| (*box_id, it.link(), Some(it.identity()))));
            host.timeout(patience, disowned::erase_false_notes(&map, &boxes)).await;
        }
        let witnesses = Vec::from_iter(ours.iter().map(|(box_id, answer)| (*box_id, answer.link())));
        let examine = async |(box_id, answer): &(BoxId, A)| {
            map.member(*box_id)?;
            let examined =
                examine(host, &map, (*box_id, answer.link()), answer.identity(), &witnesses, patience);
            host.timeout(patience * 2, examined).await?.ok()
        };
        let findings = join_all(ours.iter().map(examine)).await;
        let (mut members, mut witness_only) = (Vec::new(), Vec::new());
        for ((box_id, mut answer), examined) in ours.into_iter().zip(findings) {
            if let Some(examined) = examined {
                answer.identity_mut().examined = examined;
                members.push((box_id, Disk::judge(answer.identity().found()), answer));
            } else if map.member(box_id).is_none() {
                witness_only.push((box_id, answer));
            }
        }
        Ok(Canvass { map, members, strangers, witness_only })
    }

    pub fn roll(&self) -> Roll {
        self.members.iter().map(|(box_id, _, answer)| (*box_id, answer.identity().found())).collect()
    }

    /// Whether a member answers, on a disk that is neither empty nor from before it was last formatted.
    pub fn has_data(&self, box_id: BoxId) -> bool {
        let found = self.members.iter().find(|it| it.0 == box_id).map(|it| it.2.identity());
        found.zip(self.map.member(box_id)).is_some_and(|(found, member)| {
            found.nameplate.as_ref().map_or(found.label.is_ok(), |it| it.series >= member.formatted)
        })
    }

    /// Names each voter whose label does not count, and says why.
    pub fn flaws(&self) -> Vec<String> {
        let passed = self.members.iter().filter(|it| it.2.identity().examined.verdict.pass().is_some());
        let passed = Vec::from_iter(passed.map(|it| it.0));
        let describe = |box_id| {
            let address = &self.map.member(box_id)?.address;
            let answered = self.members.iter().find(|answered| answered.0 == box_id);
            let kin = answered.map_or(Kin::Own, |it| it.2.identity().kin);
            let flaw = match answered.map(|it| it.1) {
                _ if kin == Kin::Abandoned => {
                    "runs on a disk that a restore has given up, which counts as empty"
                }
                _ if kin == Kin::HalfStamped => {
                    "waits for a `ppool restore` that was cut short; run that again"
                }
                Some(Disk::Fresh | Disk::Restarted) if passed.contains(&box_id) => return None,
                Some(Disk::Fresh | Disk::Restarted) => {
                    "may have an old disk, for too few of its witnesses answer"
                }
                Some(Disk::Unlabelled) => "has its data, but both copies of its label are damaged",
                Some(Disk::Unnotched) => "has its label, but its rollback counter is damaged",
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
        let led =
            self.members.iter().filter_map(|(.., it)| Some(it.identity().nameplate.as_ref()?.heartbeat.0));
        Term::after(promised.chain(led).chain([self.map.term]))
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
