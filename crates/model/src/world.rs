//! One state of the model: the disks, the maps, the swaps that are under way, and the ledger.

use protocol::{
    Alarm, Answer, Calm, Calming, CaughtUp, Generation, Membership, PerReplica, Rank, Repair, Replica,
    ReplicaSet,
};
use smallvec::SmallVec;

use crate::config::{Budget, Config, Flaw};
use crate::ledger::{Ledger, StateId, Violation};
use crate::map::Map;
use crate::slot::DiskId;
use crate::slot::{Slot, Swap};

/// The storage of one replica. A move brings a new disk to a position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub slot: Slot,
    pub alarm: Alarm,
    /// While it is quarantined, what it shows of its rank.
    pub quarantined: Option<Option<Rank>>,
    /// Whoever hears this disk may find it damaged. That covers damage that stays, heals, and comes again.
    pub flaky: bool,
    /// It came back as an old image, and has not been activated since.
    pub forgot: bool,
    /// That image was from before a seal, so its check fails.
    pub is_exposed: bool,
    /// All that it may go back to.
    pub images: Vec<Image>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Image {
    pub slot: Slot,
    pub alarm: Alarm,
    /// The box has been secured since.
    pub is_exposed: bool,
}

/// A repair that has sent its proposal.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Repairing {
    pub repair: Repair,
    pub own: StateId,
    pub disk: DiskId,
    pub generation: Generation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CalmingStage {
    AlarmsRead(Calming),
    TopHeard(Calming, u64),
    /// The words are written at once. To write one later, or never, only hides the calm.
    Even(Calming),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub disks: Vec<Disk>,
    /// Every map that a step may have, oldest first.
    pub maps: Vec<Map>,
    /// The swaps that have been sent and may still win, in order.
    pub sent: Vec<Swap>,
    /// The votes that have taken part in a commit, with their disks, in order. Each may be heard as decided, or not.
    pub marks: SmallVec<[(u8, Slot); 4]>,
    pub repairs: Vec<Repairing>,
    pub calming: Option<CalmingStage>,
    /// Every calm that there has been.
    pub calms: SmallVec<[Calm; 2]>,
    /// What any leader, present or deposed, has finished and may still activate.
    pub caught_up: PerReplica<Option<CaughtUp>>,
    pub ledger: Ledger,
    /// The faults that may still happen.
    pub budget: Budget,
    /// The disk that has silently forgotten something. Steps may do without no other.
    pub lapsed: Option<DiskId>,
    /// The promise that the last action broke.
    pub violation: Option<Violation>,
}

impl World {
    /// Three active replicas with an empty bucket. If the incoming replica is `flaky`, that of every move is.
    pub fn new(config: &Config, flaky: ReplicaSet) -> World {
        let spares = std::iter::repeat_n(Replica::Incoming, config.budget.moves.into());
        let disk = |it| Disk { flaky: flaky.contains(it), ..Disk::default() };
        let map = Map {
            membership: Membership::new(Generation(0)),
            disks: PerReplica([Some(0), Some(1), Some(2), None]),
            held: PerReplica::default(),
            ruling: None,
        };
        World {
            disks: Replica::POSITIONS.into_iter().chain(spares).map(disk).collect(),
            maps: vec![map],
            sent: Vec::new(),
            marks: SmallVec::new(),
            repairs: Vec::new(),
            calming: None,
            calms: SmallVec::new(),
            caught_up: PerReplica::default(),
            ledger: Ledger::new(),
            budget: config.budget,
            lapsed: None,
            violation: None,
        }
    }

    pub fn newest(&self) -> &Map {
        self.maps.last().expect("the newest map is never dropped")
    }

    pub fn violate(&mut self, violation: Violation) {
        self.violation = Some(self.violation.map_or(violation, |earlier| earlier.min(violation)));
    }

    /// What a disk answers when it shows no mark and no new damage.
    pub fn answer(&self, disk: DiskId) -> Answer {
        let Disk { slot, quarantined, .. } = self.disks[disk];
        quarantined.map_or(Answer::Sound(slot.vote(&self.ledger)), Answer::Quarantined)
    }

    /// The calm that a disk shows, as a bit that stands for one of [`World::calms`].
    pub fn calm_on(&self, disk: DiskId, generation: Generation) -> u8 {
        let calm = self.disks[disk].alarm.calm(generation);
        self.calms.iter().position(|&it| Some(it) == calm).map_or(0, |index| 1 << index)
    }

    /// The replicas that steps under `map` must not do without.
    pub fn indispensable(&self, map: &Map, config: &Config) -> ReplicaSet {
        let lapsed = self.lapsed.filter(|_| config.flaw != Some(Flaw::SecondIsMissed));
        lapsed.map_or(ReplicaSet::EMPTY, |disk| map.membership.members().minus(map.replicas_on(disk)))
    }

    pub fn commit(&mut self, state: StateId, holders: &[(u8, Slot)]) {
        if let Err(violation) = self.ledger.commit(state) {
            self.violate(violation);
        }
        self.marks.extend_from_slice(holders);
        self.marks.sort_unstable();
        self.marks.dedup();
    }

    /// What a seal would write now. Only a calming can tell one random number from the next.
    fn raised(&self, disk: DiskId) -> Alarm {
        let alarm = self.disks[disk].alarm;
        let matters = alarm.cleared != 0 || self.calming.is_some();
        if matters { Alarm { raised: u64::from(self.budget.calmings) + 1, ..alarm } } else { alarm }
    }

    /// Raises the alarm, and secures the box.
    pub fn seal(&mut self, disk: DiskId) {
        self.disks[disk].alarm = self.raised(disk);
        self.secure(disk);
    }

    /// Whether a seal would change nothing.
    pub fn is_sealed(&self, disk: DiskId) -> bool {
        let Disk { alarm, images, .. } = &self.disks[disk];
        *alarm == self.raised(disk) && images.iter().all(|image| image.is_exposed)
    }

    pub fn secure(&mut self, disk: DiskId) {
        self.disks[disk].images.iter_mut().for_each(|image| image.is_exposed = true);
    }

    pub fn wins(&self, swap: Swap) -> bool {
        let disk = &self.disks[swap.disk()];
        disk.slot == swap.expects && disk.quarantined.is_none()
    }

    /// Whether a swap wins now, or may after a lapse.
    pub fn may_win(&self, swap: Swap) -> bool {
        let level = |slot: Slot| slot.vote(&self.ledger).level();
        let comes_again = |image: &Image| level(image.slot) <= level(swap.expects);
        self.wins(swap) || (self.budget.lapses > 0 && self.disks[swap.disk()].images.iter().any(comes_again))
    }

    pub fn send(&mut self, swap: Swap) {
        if !self.sent.iter().any(|sent| sent.covers(swap)) {
            self.sent.retain(|&sent| !swap.covers(sent));
            self.sent.insert(self.sent.partition_point(|&sent| sent < swap), swap);
        }
    }

    pub fn land(&mut self, swap: Swap) {
        self.sent.retain(|&sent| sent != swap);
        self.overwrite(swap.disk(), swap.gives);
    }

    pub fn overwrite(&mut self, disk: DiskId, slot: Slot) {
        if slot.vote(&self.ledger).level() < self.disks[disk].slot.vote(&self.ledger).level() {
            self.violate(Violation::WentBack);
        }
        (self.disks[disk].slot, self.disks[disk].quarantined) = (slot, None);
        self.repairs.retain(|repairing| repairing.disk != disk);
    }

    pub fn quarantine(&mut self, disk: DiskId, trace: Option<Rank>) {
        self.disks[disk].quarantined = Some(trace);
    }

    /// No verb of a step whose generation is `too_old` takes effect on `disk` any more.
    pub fn cut_off(&mut self, disk: DiskId, too_old: impl Fn(Generation) -> bool) {
        let old_maps = self.maps.iter_mut().filter(|map| too_old(map.membership.generation()));
        old_maps.for_each(|map| map.cut_off(disk));
        self.sent.retain(|swap| swap.disk() != disk || !too_old(swap.generation()));
        self.repairs.retain(|repairing| repairing.disk != disk || !too_old(repairing.generation));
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
        let mut sent = std::mem::take(&mut self.sent);
        sent.retain(|&swap| self.may_win(swap));
        self.sent = sent;
        for (id, disk) in self.disks.iter_mut().enumerate() {
            if self.maps.iter().all(|map| map.replicas_on(id).is_empty()) {
                disk.images.retain(|_| config.flaw == Some(Flaw::ForeignImage));
                let images = std::mem::take(&mut disk.images);
                *disk = Disk { flaky: disk.flaky, images, ..Disk::default() };
            }
        }
        self.marks.retain(|&mut (disk, slot)| {
            let disk = &self.disks[usize::from(disk)];
            disk.slot == slot || disk.images.iter().any(|image| image.slot == slot)
        });
    }
}
