//! What steps may have seen of a world, and what its disks may go back to.

use protocol::Generation;

use crate::config::{Config, Stale};
use crate::map::Sighting;
use crate::slot::DiskId;
use crate::world::World;

impl World {
    /// What a step of `generation` can see on a disk at this moment.
    pub fn sighting(&self, disk: DiskId, generation: Generation) -> Sighting {
        let (slot, calm) = (self.disks[disk].slot, self.calm_on(disk, generation));
        Sighting { slot, is_marked: self.marks.contains(&(disk as u8, slot)), steady: calm, calms: calm }
    }

    /// Notes what anybody may have seen of the last action. To have seen more never takes a choice away.
    pub fn observe(&mut self, config: &Config) {
        let mut maps = std::mem::take(&mut self.maps);
        for map in maps.iter_mut().filter(|_| config.stale >= Stale::LastVote) {
            for replica in map.reachable().iter() {
                let disk = map.disk(replica);
                if config.stale == Stale::LastVote {
                    map.held[replica].0.clear();
                }
                if self.disks[disk].quarantined.is_none() {
                    map.held[replica].insert(self.sighting(disk, map.membership.generation()));
                }
            }
        }
        self.maps = maps;

        let budget = self.budget;
        for disk in &mut self.disks {
            disk.images
                .retain(|it| budget.old_disks + budget.lapses > 0 || (budget.returns > 0 && !it.is_exposed));
        }
    }
}
