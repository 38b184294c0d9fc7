//! The boxes, the leaders and every map that has been made, and what must hold of them.

use protocol::{Ballot, BoxId, BoxSet, Disk, Found, Labelled, Roll, Stamp, Term, Voters, Wait};

use super::suites::{Budget, Config, Goal, OldRule};

pub const BOXES_MAX: usize = 5;
pub const LEADERS: usize = 2;
/// The stamp that every box has at the start, and that the others have noted.
pub const NOTED: Stamp = Stamp { term: Term(1), round: 2 };
pub const BEHIND: Stamp = Stamp { term: Term(1), round: 1 };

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
    pub lowest_stamps: [Stamp; BOXES_MAX],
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
    pub stamp: Option<Stamp>,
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
        let map =
            Map { ballot, parent: 0, voters, members, holding: members, lowest_stamps: Default::default() };
        let label = Label { promised: ballot.term, map: 0, is_of_this_boot: true };
        let mut boxes = [Machine::default(); BOXES_MAX];
        boxes[..config.members].fill(Machine {
            disk: Contents { label: Some(label), stamp: Some(NOTED) },
            spare: None,
            session: Some(Session { leader: 0, admission: Admission::Seated }),
        });
        let leaders = [Some(Leader { term: ballot.term, map: 0, taken_by: None, late: BoxSet::EMPTY }), None];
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

    pub fn judge(&self, map: &Map, box_id: BoxId) -> Disk {
        let Contents { label, stamp } = self.disk(box_id);
        let labelled = match label {
            Some(label) if label.is_of_this_boot => Labelled::ThisBoot,
            Some(_) => Labelled::EarlierBoot,
            None => Labelled::Never,
        };
        Disk::judge(Found { labelled, has_served: false, stamp }, NOTED, map.lowest_stamps[box_id.index()])
    }

    pub fn roll(&self, map: &Map, boxes: BoxSet) -> Roll {
        (boxes & map.members).iter().map(|box_id| (box_id, self.judge(map, box_id))).collect()
    }

    /// The labels that count in an election among `boxes`, if they are enough.
    pub fn count(&self, map: &Map, boxes: BoxSet, wait: Wait, config: &Config) -> Option<BoxSet> {
        if config.old_rule == Some(OldRule::EveryMemberVotes) {
            let counted = self.roll(map, boxes).believed();
            return (counted.len() * 2 > map.members.len()).then_some(counted);
        }
        self.roll(map, boxes).count(map.voters, wait).ok()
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

    /// Progress: what goes wrong if exactly these boxes run from now on, and the wait for the others ends.
    fn deadlock(&self, running: BoxSet, config: &Config) -> Option<Violation> {
        let map = self.map(self.newest(running)?);
        if self.count(map, running, Wait::IsOver, config).is_some() {
            return None;
        }
        let sound = running.minus(self.hurt);
        let have_held = self.maps.iter().fold(BoxSet::EMPTY, |boxes, map| boxes | map.holding);
        if have_held.minus(sound).len() <= 1 {
            return Some(Violation::NoElection);
        }
        let believed = self.roll(map, running).believed();
        let rewritten: Roll = believed.iter().map(|box_id| (box_id, Disk::Fresh)).collect();
        let rescue = Voters::rescue(believed, map.members);
        let is_rescued = rescue.is_some_and(|voters| rewritten.count(voters, Wait::ForEver).is_ok());
        ((sound & map.members).len() >= 2 && !is_rescued).then_some(Violation::NoRescue)
    }

    pub fn has_reached(&self, goal: Goal) -> bool {
        let (first, agreed) = (self.map(0), self.map(self.agreed));
        match goal {
            Goal::SecondTerm => agreed.ballot.term > first.ballot.term,
            Goal::ThirdTerm => agreed.ballot.term.0 > first.ballot.term.0 + 1,
            Goal::Formatted => self.boxes.iter().any(|it| it.disk.stamp > Some(NOTED) && it.spare.is_some()),
            Goal::NewcomerVotes => !agreed.voters.all().minus(first.members).is_empty(),
            Goal::VotersChanged => {
                agreed.voters.all().len() == agreed.voters.lists()[0].len() && agreed.voters != first.voters
            }
            Goal::VoterRemoved => !first.voters.all().minus(agreed.members).is_empty(),
        }
    }
}
