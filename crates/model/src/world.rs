//! One state of the model: the disks, the maps, the writers that are under way, and the ledger.

use std::hash::{BuildHasher, Hash, Hasher};

use protocol::{
    Answer, CaughtUp, Generation, Membership, PerReplica, Rank, Replica, ReplicaSet, Retiring, View, Vote,
};
use smallvec::SmallVec;

use crate::config::{Budget, Config};
use crate::ledger::{Ledger, StateId, StateSet, Violation};
use crate::map::{DiskId, Map};
use crate::writer::Writer;

/// The storage of one replica. A move brings a new disk to a position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub state: StateId,
    pub promised: View,
    /// While it is quarantined, what it shows of its rank.
    pub quarantined: Option<Option<Rank>>,
    /// Whoever hears this disk may find it damaged. That covers damage that stays, heals, and comes again.
    pub flaky: bool,
    /// It came back as an old image, and has not been activated since.
    pub forgot: bool,
    /// The last image that it came back as lacked nothing that was secured on it, so its witnesses did not expose it.
    pub is_unnoticed: bool,
    /// The states that it has ever held, which an old image may bring back.
    pub images: StateSet,
}

impl Disk {
    /// Whether its check fails, or has too few notes.
    pub fn is_exposed(&self) -> bool {
        self.forgot && !self.is_unnoticed
    }
}

/// The writers that are between two swaps. They have no names, so their order does not tell two worlds apart.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Writers(pub Vec<Writer>);

impl Hash for Writers {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let hashes = self.0.iter().map(|writer| foldhash::quality::FixedState::default().hash_one(writer));
        hasher.write_u64(hashes.fold(0, u64::wrapping_add));
    }
}

/// What the mender of format 2 remembers. Only searches under the old rules change it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct OldMender {
    pub inactive: ReplicaSet,
    pub repairing: Option<Replica>,
    /// The states that no voter held at the last grace, so that no step has them any more.
    pub gone: StateSet,
}

impl OldMender {
    /// Always true under the present rules.
    pub fn lets_copy(&self, state: StateId) -> bool {
        !self.gone.contains(state)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub disks: SmallVec<[Disk; 4]>,
    /// Every map that a step may have, oldest first.
    pub maps: Vec<Map>,
    pub writers: Writers,
    /// What any leader, present or deposed, has finished and may still activate.
    pub caught_up: PerReplica<Option<CaughtUp>>,
    /// The same for a retirement whose bucket has been found level.
    pub level: Option<Retiring>,
    /// A replica has retired, and no disk has gone back or been lost since.
    pub has_retired: bool,
    pub ledger: Ledger,
    /// The faults that may still happen.
    pub budget: Budget,
    pub old_mender: OldMender,
    /// The promise that the last action broke.
    pub violation: Option<Violation>,
}

impl World {
    /// Three active replicas with an empty bucket. If the incoming replica is `flaky`, that of every move is.
    pub fn new(config: &Config, flaky: ReplicaSet) -> World {
        let spares = std::iter::repeat_n(Replica::Incoming, config.budget.moves.into());
        let disk = |replica| Disk { flaky: flaky.contains(replica), ..Disk::default() };
        let map = Map {
            membership: Membership::new(Generation(0)),
            disks: PerReplica([Some(0), Some(1), Some(2), None]),
            held: PerReplica::default(),
            ruling: None,
        };
        World {
            disks: Replica::POSITIONS.into_iter().chain(spares).map(disk).collect(),
            maps: vec![map],
            writers: Writers::default(),
            caught_up: PerReplica::default(),
            level: None,
            has_retired: false,
            ledger: Ledger::new(),
            budget: config.budget,
            old_mender: OldMender::default(),
            violation: None,
        }
    }

    pub fn newest(&self) -> Map {
        *self.maps.last().expect("the newest map is never dropped")
    }

    pub fn violate(&mut self, violation: Violation) {
        self.violation = Some(self.violation.map_or(violation, |earlier| earlier.min(violation)));
    }

    pub fn vote(&self, disk: DiskId) -> Vote {
        let disk = &self.disks[disk];
        Vote { rank: self.ledger.rank(disk.state), promised: disk.promised }
    }

    /// What a disk answers when no new damage is found on it.
    pub fn answer(&self, disk: DiskId) -> Answer {
        self.disks[disk].quarantined.map_or(Answer::Sound(self.vote(disk)), Answer::Quarantined)
    }

    pub fn make(&mut self, rank: Rank, base: StateId) -> StateId {
        if self.ledger.has_rank(rank) {
            self.violate(Violation::RankGivenTwice);
        }
        self.ledger.make(rank, base)
    }

    /// How many positions have `state`, or one that descends from it.
    pub fn holders(&self, state: StateId) -> usize {
        let map = self.newest();
        let holds =
            |it| map.disks[it].is_some_and(|disk| self.ledger.descends(self.disks[disk].state, state));
        map.group().positions_in(ReplicaSet::of(holds)).len()
    }

    /// Whether a step that hears every replica would find a state above `rank`.
    pub fn holds_state_above(&self, rank: Rank) -> bool {
        let map = self.newest();
        let mut disks = Replica::POSITIONS.into_iter().filter_map(|replica| map.disks[replica]);
        disks.any(|disk| matches!(self.answer(disk), Answer::Sound(vote) if vote.rank > rank))
    }

    /// Nobody answers from a state that its primary has lost unnoticed, until two others have it.
    pub fn can_secure(&self, state: StateId) -> bool {
        !self.disks.iter().any(|disk| disk.is_unnoticed) || self.holders(state) >= 2
    }

    pub fn commit(&mut self, state: StateId) {
        if self.can_secure(state)
            && let Err(violation) = self.ledger.commit(state)
        {
            self.violate(violation);
        }
    }

    /// A swap that wins.
    pub fn swap(&mut self, disk: DiskId, state: StateId, promised: View) {
        if self.ledger.rank(state) < self.vote(disk).rank {
            self.violate(Violation::WentBack);
        }
        self.disks[disk] = Disk { state, promised, quarantined: None, ..self.disks[disk] };
        self.writers.0.retain_mut(|writer| writer.survives_change_of(disk));
    }

    pub fn quarantine(&mut self, disk: DiskId, trace: Option<Rank>) {
        self.disks[disk].quarantined = Some(trace);
        self.writers.0.retain_mut(|writer| writer.survives_change_of(disk));
    }

    /// The disk goes back to a state that its replica once held.
    ///
    /// Which promise it had then makes no difference, because only steps of a new generation will reach it.
    pub fn roll_back(&mut self, disk: DiskId, state: StateId) {
        let promised = self.ledger.rank(state).view;
        self.has_retired = false;
        self.disks[disk] = Disk { state, promised, quarantined: None, forgot: true, ..self.disks[disk] };
    }

    /// No verb of a step whose generation is `too_old` takes effect on `disk` any more.
    pub fn cut_off(&mut self, disk: DiskId, too_old: impl Fn(Generation) -> bool) {
        let old_maps = self.maps.iter_mut().filter(|map| too_old(map.membership.generation()));
        old_maps.for_each(|map| map.cut_off(disk));
        self.writers
            .0
            .retain_mut(|writer| !too_old(writer.rank.view.generation) || writer.survives_loss_of(disk));
    }

    pub fn would_activate(&self, proof: &CaughtUp) -> bool {
        let mut membership = self.newest().membership;
        proof.clone().activate(&mut membership) && membership != self.newest().membership
    }

    /// Forgets what can no longer matter, so that more worlds are equal.
    pub fn tidy(&mut self, config: &Config) {
        self.maps.retain(|map| !map.reachable().is_empty());
        for replica in Replica::ALL {
            let proof = self.caught_up[replica].take();
            self.caught_up[replica] = proof.filter(|proof| self.would_activate(proof));
        }
        self.level = self.level.filter(|proof| proof.holds_in(&self.newest().membership));
        let mut writers = std::mem::take(&mut self.writers.0);
        while let Some(writer) = writers.pop() {
            let is_spent = self.ledger.writes() >= config.writes && writer.is_proposing();
            if !is_spent && !writers.contains(&writer) {
                self.writers.0.insert(0, writer);
            }
        }
        for disk in 0..self.disks.len() {
            match self.maps.iter().find(|map| !map.replicas_on(disk).is_empty()) {
                None if config.old_rules.is_none() => {
                    let Disk { flaky, images, .. } = self.disks[disk];
                    let images = if config.foreign_images { images } else { StateSet::default() };
                    self.disks[disk] = Disk { flaky, images, ..Disk::default() };
                }
                // No step that can reach the disk is of a view below this promise.
                Some(oldest) if self.disks[disk].promised <= oldest.membership.generation().first_view() => {
                    self.disks[disk].promised = self.vote(disk).rank.view;
                }
                _ => {}
            }
        }
    }
}
