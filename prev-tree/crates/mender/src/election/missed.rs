//! Elections on an old map. A trusted disk's label may have gone back, and the boxes that have the later maps be out.

use layout::{Map, MapVersion, TRUST_MAPS_LEAP};

use crate::boxes::abandoned::IF_RESTORED;
use crate::boxes::canvass::Canvass;
use crate::boxes::forgotten::{self, TRUST_GENERATIONS_LEAP};
use crate::boxes::session::Session;
use crate::election::memory::Memory;
use crate::setback::Setback;

/// What an election may have missed, because it counts a disk on an operator's word.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Missed {
    Nothing,
    /// The catalog knows this very map, but may be a moment behind.
    PerhapsMaps,
    /// The catalog knows a later one, or has lost track.
    Maps {
        agreed: MapVersion,
        /// Among three boxes no replica can have moved.
        may_have_moved: bool,
        /// Without a later map in the catalog, this may be a restore. The disks of the boxes that are out may then be from the
        /// future that it has given up.
        may_be_restored: bool,
    },
}

impl Missed {
    pub fn by(canvass: &Canvass<Session>, memory: &Memory) -> Result<Missed, Setback> {
        let Canvass { map, members, .. } = canvass;
        let has_trusted = members
            .iter()
            .any(|(box_id, _, it)| map.member(*box_id).is_some_and(|member| it.found.is_trusted(member)));
        let Some(agreed) = memory.agreed(map) else {
            let why = "a restore has given up the disks of the boxes that answer. Start them on those that they have had since";
            return Err(Setback::Outdated(format!(
                "{why}. {IF_RESTORED}. If you just have, an earlier restore went by a clock that was ahead: stop the menders, \
                 delete their catalog, and restart every node but the boxes"
            )));
        };
        if has_trusted {
            let may_have_moved = map.members().count() > 3 || !memory.knows_only_boxes_of(map);
            return Ok(if agreed == map.version {
                Missed::PerhapsMaps
            } else {
                Missed::Maps { agreed, may_have_moved, may_be_restored: agreed < map.version }
            });
        }
        if !map.to_ballot().is_behind(agreed.0) {
            return Ok(Missed::Nothing);
        }
        let why = "the boxes that answer know only of a map that has been replaced. Start the others";
        Err(Setback::Outdated(format!("{why}. {IF_RESTORED}")))
    }

    /// Puts the first map of the term beyond them.
    pub fn leap(self, map: &mut Map, unix_ms: u64) {
        if let Missed::Maps { agreed, may_be_restored, .. } = self {
            map.version = map.version.max(agreed);
            // Each box is searched for a doubling that they have begun, and for the replicas that they have moved there.
            map.partitions.iter_mut().for_each(forgotten::doubt);
            let shut_out = if may_be_restored { Map::retire_boot } else { Map::forget_boot };
            map.members_that(|_, _| true).iter().for_each(|box_id| shut_out(map, box_id));
        }
        if self != Missed::Nothing {
            map.version.0 += TRUST_MAPS_LEAP;
            map.partitions.iter_mut().for_each(|it| it.membership.leap_generations(TRUST_GENERATIONS_LEAP));
            map.raise_all_floors(unix_ms);
        }
        if let Missed::Maps { may_have_moved: true, .. } = self {
            // Any replica may have been left behind for one on a box that is out.
            for partition in &mut map.partitions {
                partition.membership.members().iter().for_each(|replica| partition.trust(replica));
            }
        }
    }
}
