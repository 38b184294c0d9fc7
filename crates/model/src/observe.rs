//! What can be seen of a world by hearing all of its replicas.

use protocol::{Replica, ReplicaSet, Vote};

use crate::config::{Config, Stale};
use crate::hearing::Hearing;
use crate::ledger::{StateSet, Violation};
use crate::world::World;

impl World {
    /// Notes what anybody may have seen of the last action. To have seen more never takes a choice away.
    pub fn observe(&mut self, config: &Config) {
        for index in 0..self.maps.len() {
            let hearing = Hearing::now(self, &self.maps[index], ReplicaSet::ALL);
            if let Some(watermark) = hearing.heard.watermark() {
                self.commit(hearing.state_at(watermark));
            }
            let map = &mut self.maps[index];
            for replica in hearing.heard.sound().iter() {
                let vote = *hearing.heard.vote(replica).expect("it is sound");
                let vote = match config.stale {
                    Stale::Nothing => break,
                    Stale::States => Vote { promised: vote.rank.view, ..vote },
                    Stale::StatesAndPromises => vote,
                };
                map.held[replica].insert(hearing.state_of(replica), vote, map.membership.generation());
            }
        }
        if self.has_retired && self.holders(self.ledger.committed()) < 2 {
            self.violate(Violation::SecondCopyGivenUp);
        }
        for disk in &mut self.disks {
            disk.images =
                if self.budget.old_disks > 0 { disk.images.with(disk.state) } else { StateSet::default() };
        }
        let mut writers = std::mem::take(&mut self.writers);
        writers.0.iter_mut().for_each(|writer| writer.listen(self));
        self.writers = writers;
    }

    /// Whether any two active and sound positions are enough to read and to write, whichever other box is dead.
    pub fn is_available(&self) -> bool {
        let map = self.newest();
        let group = map.group();
        let serves = |dead: Replica| {
            let heard = Hearing::now(self, &map, ReplicaSet::ALL.without(dead)).heard;
            let is_whole = |&position: &Replica| heard.sound().includes(group.at(position));
            let voters = group.active().iter().filter(is_whole).count();
            let first_view = group.generation().first_view();
            voters < 2 || (heard.read().is_ok() && heard.write(ReplicaSet::ALL, first_view).is_ok())
        };
        Replica::ALL.into_iter().all(serves)
    }
}
