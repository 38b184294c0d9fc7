//! What a `WATCH` remembers of a key. A [witness](Update::witness) alone will not do for so long: if all boxes are put
//! back to an earlier copy, each bucket gives its versions a second time. Write ids and boot ids are random, and do not repeat.

use layout::{Version, WriteId};
use protocol::Replica;
use replica::Step;

use super::Update;

/// What a step's map says of its partition.
#[derive(Clone, Copy, Debug)]
pub(super) struct Setting {
    /// The boots under which the boxes of its three positions were let in.
    boots: [Option<u64>; 3],
    /// `None` amid a doubling.
    level: Option<u8>,
}

impl Setting {
    pub(super) fn of(step: &Step) -> Setting {
        let partition = step.partition();
        let boot = |replica| Some(step.map().member(partition.site(replica)?.box_id)?.boot);
        let level = (!partition.growth.is_splitting()).then(|| partition.growth.level());
        Setting { boots: Replica::POSITIONS.map(boot), level }
    }

    /// A restore starts all boxes again. One that has stayed out since may have its old boot in the map, but two cannot.
    fn has_run_since(&self, before: &Setting) -> bool {
        self.boots.iter().filter(|boot| boot.is_some() && before.boots.contains(boot)).count() >= 2
    }

    fn may_have_doubled_since(&self, before: &Setting) -> bool {
        self.level.is_none() || self.level != before.level
    }
}

/// A key as one call has found it.
#[derive(Clone, Copy, Debug)]
pub struct Watched {
    witness: Version,
    /// Present if the key is.
    write: Option<WriteId>,
    /// A new deadline keeps the write id.
    expires_at_ms: Option<u64>,
    setting: Setting,
}

impl Watched {
    /// Whether the key has certainly not been written, deleted or expired in between.
    pub fn is_unchanged_since(&self, before: &Watched) -> bool {
        let has_run = self.setting.has_run_since(&before.setting);
        let is_same_write = match (self.write, before.write) {
            // A split may copy a value under a new write id.
            (Some(now), Some(then)) => {
                now == then || (has_run && self.setting.may_have_doubled_since(&before.setting))
            }
            _ => has_run,
        };
        is_same_write && (self.witness, self.expires_at_ms) == (before.witness, before.expires_at_ms)
    }
}

/// The witnesses of a call's keys, which are in one bucket.
pub(crate) struct Witnesses {
    versions: Vec<Version>,
    setting: Setting,
}

impl Witnesses {
    /// A transaction may be held up across a restore, so the same versions alone do not show it.
    pub(crate) fn are_unchanged_since(&self, before: &Witnesses) -> bool {
        self.versions == before.versions && self.setting.has_run_since(&before.setting)
    }
}

impl Update {
    pub(crate) fn witnesses(&self) -> Witnesses {
        let versions = self.keys.iter().map(|(key, _)| self.witness(key)).collect();
        Witnesses { versions, setting: self.setting }
    }

    /// The key as it is now, for a later call to compare.
    #[doc(hidden)]
    pub fn watch(&self, key: &[u8]) -> Watched {
        let entry = self.entry(key);
        Watched {
            witness: self.witness(key),
            write: entry.map(|entry| entry.write),
            expires_at_ms: entry.and_then(|entry| entry.expires_at_ms),
            setting: self.of(key).setting,
        }
    }
}
