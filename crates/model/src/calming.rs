//! The mender calms the bucket's zone, on the real words of [`Alarm`](protocol::Alarm).

use protocol::{Calming, Replica};

use crate::action::Act;
use crate::coverage::{Branch, Coverage};
use crate::hearing::Hearing;
use crate::world::{CalmingStage, World};

impl World {
    /// A calming that would begin now.
    pub fn begin_calming(&self) -> Option<Calming> {
        let map = self.newest();
        let alarm = |position| map.disks[position].map(|disk| self.disks[disk].alarm).unwrap_or_default();
        let random = self.calms.len() as u64 + 1;
        Calming::begin(&map.membership, Replica::POSITIONS.map(alarm), random)
    }

    /// What the mender does next, given all that it hears now under the newest map.
    pub fn next_in_calming(&self, Hearing { heard, .. }: &Hearing) -> Option<Act> {
        let stage = match self.calming {
            None if self.budget.calmings > 0 => CalmingStage::AlarmsRead(self.begin_calming()?),
            Some(CalmingStage::AlarmsRead(calming)) if heard.group.is_three(heard.sound()) => {
                CalmingStage::TopHeard(calming, heard.top()?)
            }
            Some(CalmingStage::TopHeard(calming, top)) if heard.is_even(top) => CalmingStage::Even(calming),
            _ => return None,
        };
        Some(Act::Calm(stage))
    }

    pub fn calm(&mut self, stage: CalmingStage, coverage: &Coverage) {
        self.calming = Some(stage);
        match stage {
            CalmingStage::AlarmsRead(_) => self.budget.calmings -= 1,
            CalmingStage::TopHeard(..) => {}
            CalmingStage::Even(calming) => {
                coverage.note(Branch::ZoneIsCalmed);
                self.end_calming(calming);
            }
        }
    }

    pub fn end_calming(&mut self, calming: Calming) {
        let map = self.newest().clone();
        for position in map.reachable().without(Replica::Incoming).iter() {
            let Some(cleared) = calming.cleared(&map.membership, position) else { continue };
            let alarm = &mut self.disks[map.disk(position)].alarm;
            alarm.cleared = cleared;
            let calm = alarm.calm(map.membership.generation());
            self.calms.extend(calm.filter(|calm| !self.calms.contains(calm)));
        }
        self.calming = None;
    }
}
