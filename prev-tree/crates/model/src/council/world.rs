//! The boxes, the leaders and every map that has been made, and what must hold of them.

use protocol::election::is_firm;
use protocol::witness::Pass;
use protocol::{Ballot, BoxId, BoxSet, Disk, Found, Labelled, Notch, Roll, Term, Verdict, Voters};

use super::suites::{Budget, Config, Goal, OldRule};

pub const BOXES_MAX: usize = 5;
pub const LEADERS: usize = 2;

/// An index into the world's maps.
pub type MapId = u8;
/// An index into the world's leaders.
pub type LeaderId = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// A map is agreed that does not descend from one that was agreed before, or lead to it.
    MapForgotten,
    /// Two different maps have one ballot.
    BallotGivenTwice,
    /// Of the boxes that have ever had an active replica at most one is out, and yet no leader can be elected.
    NoElection,
    /// Two members run on their own disks, and no leader can be elected even after the operator's command.
    NoRescue,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Map {
    pub ballot: Ballot,
    pub parent: MapId,
    pub voters: Voters,
    pub members: BoxSet,
    /// The members that have an active replica.
    pub holding: BoxSet,
    /// For each box, the map that began its series of notches.
    pub series: [MapId; BOXES_MAX],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Label {
    pub promised: Term,
    pub map: MapId,
    pub is_of_this_boot: bool,
}

/// What is on a disk. The default is an empty one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Contents {
    pub label: Option<Label>,
    /// The series of its notch, if it has one.
    pub series: Option<MapId>,
    /// The witnesses have a higher notch.
    pub is_exposed: bool,
}

/// How many witnesses answer when an exposed disk is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notes {
    Enough,
    TooFew,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Machine {
    pub disk: Contents,
    /// Another disk that it may restart on.
    pub spare: Option<Contents>,
    pub session: Option<Session>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Session {
    pub leader: LeaderId,
    pub admission: Admission,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Admission {
    Unbelieved,
    /// The leader's last map gives up its replicas.
    ToBeFormatted,
    /// Its label is written once the election has been won.
    Uncounted,
    /// Its label may be written.
    Believed,
    /// That has been done, so it counts when the leader confirms its term.
    Seated,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Leader {
    pub term: Term,
    /// The map that it writes: the one that its election found, or the last that it has made.
    pub map: MapId,
    /// The labels that have taken it. `None` once they are a majority.
    pub taken_by: Option<BoxSet>,
    /// The boxes on which it has opened a session since it began to write that map. They do not count for it.
    pub late: BoxSet,
    /// The boxes that have taken it, and on which it has not been secured.
    pub unsecured: BoxSet,
}

impl Leader {
    /// One that begins to write `map`.
    pub fn writing(term: Term, map: MapId) -> Leader {
        Leader { term, map, taken_by: Some(BoxSet::EMPTY), late: BoxSet::EMPTY, unsecured: BoxSet::EMPTY }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub boxes: [Machine; BOXES_MAX],
    pub leaders: [Option<Leader>; LEADERS],
    pub maps: Vec<Map>,
    /// The latest map that has been agreed.
    pub agreed: MapId,
    /// The boxes that have lost their disk or their label, or have run on a wrong disk.
    pub hurt: BoxSet,
    pub budget: Budget,
    pub broken: Option<Violation>,
}

pub fn first_boxes(count: usize) -> BoxSet {
    BoxId::all().take(count).collect()
}

impl World {
    /// A new pool, whose first leader has a session on each member.
    pub fn new(config: &Config) -> World {
        let members = first_boxes(config.members);
        let ballot = Ballot { term: Term(1), version: 1 };
        let voters = Voters::first(members);
        let map = Map { ballot, parent: 0, voters, members, holding: members, series: Default::default() };
        let label = Label { promised: ballot.term, map: 0, is_of_this_boot: true };
        let mut boxes = [Machine::default(); BOXES_MAX];
        boxes[..config.members].fill(Machine {
            disk: Contents { label: Some(label), series: Some(0), is_exposed: false },
            spare: None,
            session: Some(Session { leader: 0, admission: Admission::Seated }),
        });
        let leaders = [Some(Leader { taken_by: None, ..Leader::writing(ballot.term, 0) }), None];
        let (hurt, budget) = (BoxSet::EMPTY, config.budget);
        World { boxes, leaders, maps: vec![map], agreed: 0, hurt, budget, broken: None }
    }

    pub fn map(&self, id: MapId) -> &Map {
        &self.maps[usize::from(id)]
    }

    pub fn leader(&self, id: LeaderId) -> Leader {
        self.leaders[usize::from(id)].expect("it has been elected")
    }

    pub fn disk(&self, box_id: BoxId) -> Contents {
        self.boxes[box_id.index()].disk
    }

    pub fn admission(&self, leader: LeaderId, box_id: BoxId) -> Option<Admission> {
        self.boxes[box_id.index()].session.filter(|it| it.leader == leader).map(|it| it.admission)
    }

    pub fn seated(&self, leader: LeaderId) -> BoxSet {
        first_boxes(BOXES_MAX)
            .iter()
            .filter(|&it| self.admission(leader, it) == Some(Admission::Seated))
            .collect()
    }

    /// The newest map on some boxes' labels.
    pub fn newest(&self, boxes: BoxSet) -> Option<MapId> {
        let maps = boxes.iter().filter_map(|box_id| self.disk(box_id).label).map(|label| label.map);
        maps.max_by_key(|&id| self.map(id).ballot)
    }

    pub fn find(&self, map: &Map, box_id: BoxId, notes: Notes) -> Found {
        let Contents { label, series, is_exposed } = self.disk(box_id);
        let labelled = match label {
            Some(label) if label.is_of_this_boot => Labelled::ThisBoot,
            Some(_) => Labelled::EarlierBoot,
            None => Labelled::Never,
        };
        let verdict = match notes {
            _ if series != Some(map.series[box_id.index()]) => Verdict::NoNotch,
            _ if !is_exposed => Verdict::Passed(Pass::at(Notch::default())),
            Notes::Enough => Verdict::Failed,
            Notes::TooFew => Verdict::Unknown,
        };
        Found { labelled, verdict }
    }

    pub fn judge(&self, map: &Map, box_id: BoxId, notes: Notes) -> Disk {
        Disk::judge(self.find(map, box_id, notes))
    }

    /// The cases that differ for a check of `boxes`.
    pub fn notes_on(&self, boxes: BoxSet) -> impl Iterator<Item = Notes> + use<> {
        let is_any_exposed = boxes.iter().any(|it| self.disk(it).is_exposed);
        [Notes::Enough].into_iter().chain(is_any_exposed.then_some(Notes::TooFew))
    }

    pub fn roll(&self, map: &Map, boxes: BoxSet, notes: Notes) -> Roll {
        (boxes & map.members).iter().map(|box_id| (box_id, self.find(map, box_id, notes))).collect()
    }

    /// The labels that count in an election among `boxes`, if they are enough.
    pub fn count(&self, map: &Map, boxes: BoxSet, notes: Notes, config: &Config) -> Option<BoxSet> {
        if config.old_rule == Some(OldRule::EveryMemberVotes) {
            let counted = self.roll(map, boxes, notes).believed();
            return (counted.len() * 2 > map.members.len()).then_some(counted);
        }
        self.roll(map, boxes, notes).count(map.voters).ok()
    }

    /// Whether `map` counts, once `boxes` have taken it.
    pub fn is_firm(&self, map: &Map, boxes: BoxSet, unsecured: BoxSet, config: &Config) -> bool {
        match config.old_rule {
            Some(OldRule::EveryMemberVotes | OldRule::NothingIsSecured) => {
                self.is_majority(map, boxes, config)
            }
            _ => is_firm(map.voters, boxes, boxes.minus(unsecured)),
        }
    }

    pub fn is_majority(&self, map: &Map, boxes: BoxSet, config: &Config) -> bool {
        if config.old_rule == Some(OldRule::EveryMemberVotes) {
            let is_most_of = |members: BoxSet| (members & boxes).len() * 2 > members.len();
            return is_most_of(map.members) && is_most_of(self.map(map.parent).members);
        }
        map.voters.is_majority(boxes)
    }

    fn descends(&self, map: MapId, ancestor: MapId) -> bool {
        map == ancestor || (map > ancestor && self.descends(self.map(map).parent, ancestor))
    }

    pub fn agree(&mut self, map: MapId) {
        if self.descends(map, self.agreed) {
            self.agreed = map;
        } else if !self.descends(self.agreed, map) {
            self.broken = Some(Violation::MapForgotten);
        }
    }

    /// Forgets leaders that have no session left, which makes many worlds one.
    pub fn tidy(&mut self) {
        for (id, leader) in (0..).zip(&mut self.leaders) {
            leader.take_if(|_| self.boxes.iter().all(|it| it.session.is_none_or(|it| it.leader != id)));
        }
    }

    pub fn violation(&self, config: &Config) -> Option<Violation> {
        let all = first_boxes(config.boxes);
        let mut running = all.iter().map(|absent| all.without(absent)).chain([all]);
        self.broken.or_else(|| running.find_map(|running| self.deadlock(running, config)))
    }

    /// Progress: what goes wrong if exactly these boxes run from now on, and their witnesses answer.
    fn deadlock(&self, running: BoxSet, config: &Config) -> Option<Violation> {
        let map = self.map(self.newest(running)?);
        if self.count(map, running, Notes::Enough, config).is_some() {
            return None;
        }
        let sound = running.minus(self.hurt);
        let have_held = self.maps.iter().fold(BoxSet::EMPTY, |boxes, map| boxes | map.holding);
        if have_held.minus(sound).len() <= 1 {
            return Some(Violation::NoElection);
        }
        let believed = self.roll(map, running, Notes::Enough).believed();
        let rewrite = |it| (it, Found { labelled: Labelled::ThisBoot, ..self.find(map, it, Notes::Enough) });
        let rewritten: Roll = believed.iter().map(rewrite).collect();
        let rescue = Voters::rescue(believed, map.members);
        let is_rescued = rescue.is_some_and(|voters| rewritten.count(voters).is_ok());
        ((sound & map.members).len() >= 2 && !is_rescued).then_some(Violation::NoRescue)
    }

    pub fn has_reached(&self, goal: Goal) -> bool {
        let (first, agreed) = (self.map(0), self.map(self.agreed));
        match goal {
            Goal::SecondTerm => agreed.ballot.term > first.ballot.term,
            Goal::ThirdTerm => agreed.ballot.term.0 > first.ballot.term.0 + 1,
            Goal::Formatted => self.boxes.iter().any(|it| it.disk.series > Some(0) && it.spare.is_some()),
            Goal::NewcomerVotes => !agreed.voters.all().minus(first.members).is_empty(),
            Goal::VotersChanged => {
                agreed.voters.all().len() == agreed.voters.lists()[0].len() && agreed.voters != first.voters
            }
            Goal::VoterRemoved => !first.voters.all().minus(agreed.members).is_empty(),
        }
    }
}
