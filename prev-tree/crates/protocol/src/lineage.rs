//! Telling a disk that has served in another history than the map's.
//!
//! After a restore the pool goes on from lower notches, terms and ranks. A disk that was not put back is then the newest
//! by every count, so no witness exposes it. But a box is opened only under a boot that an agreed map has let in, and
//! boot ids are random. So the boot under which a disk was last opened is one that only its own history knows.
//!
//! The map **disowns** a disk unless that boot is in the box's **lineage**: the boot that is let in, and the earlier ones
//! back to the last under which a replica was active. A disk that is merely older than that is disowned too.
//!
//! A box is labelled before it is let in, with maps that may never be agreed. So its label alone does not say under which
//! boot it was opened. Its nameplate does, for that gets the version of an agreed map just before the box is opened.
//!
//! Boots do not tell in two cases. Both use that a restore raises every [floor](crate::floor), and that no floor falls.
//!
//! - **Maps have been lost,** and may have let in any boot. They all follow the map that is left. So an unknown boot counts
//!   only on a disk whose floors have [reached](crate::Floor::may_follow) that map's.
//! - **The box was copied running,** and has been out since the restore, so its boot is in both histories. But its disk has
//!   [passed by](crate::Floor::was_passed_by) a rise of the floor, or its notch has [outrun](crate::witness::Check::is_outrun_by) its notes.

use serde::{Deserialize, Serialize};

/// The first, and the three that a disk can show when its box is let in once more.
const EARLIER_MAX: usize = 4;

/// What a map knows of a box's boots, besides the present one. The default is that of a box with an active replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// The last is the one that the disk showed when the present boot was let in.
    earlier: Vec<u64>,
    /// The version of the map that did so.
    since: u64,
}

impl Lineage {
    /// For the map of this `version`, which lets in another boot in place of the `former`. The disk has `shown` that it
    /// was [last opened](Lineage::last_opened) under that one.
    pub fn extend(&mut self, former: u64, shown: Option<u64>, version: u64) {
        for boot in [former].into_iter().chain(shown) {
            if self.earlier.last() != Some(&boot) {
                self.earlier.push(boot);
            }
        }
        self.earlier.drain(1..=self.earlier.len().saturating_sub(EARLIER_MAX));
        self.since = version;
    }

    /// The boot under which a disk was last opened, if its label has this lineage and this `present` boot, and its
    /// `nameplate` has that version.
    pub fn last_opened(&self, present: u64, nameplate: Option<u64>) -> Option<u64> {
        match self.earlier.last() {
            Some(&earlier) if nameplate? < self.since => Some(earlier),
            _ => Some(present),
        }
    }

    /// Whether a disk that was `last_opened` under that boot must not count.
    pub fn disowns(&self, present: u64, last_opened: u64) -> bool {
        last_opened != present && !self.earlier.contains(&last_opened)
    }
}
