//! A **cut** is one instant of the whole pool, at which an export reads it. Like transactions it is a layer above
//! agreement, and uses a bucket only as a linearizable register.
//!
//! A write after the cut **keeps** what it replaces, in the same state. So each bucket can be read as it was at the cut, in
//! any order, at any pace, and by any number of readers. What is left is to tell each write which [`Side`] it is on.
//! For that the export has a **notice** on each box, which goes through three [`Phase`]s:
//!
//! 1. **Announced.** Grace follows. After it, every step that can reach the box knows of the notice.
//! 2. **Closing.** The cut is the instant at which enough boxes have confirmed that.
//! 3. **Made.** The export begins to read.
//!
//! A box **counts** if it had finished its grace before the closing began, had confirmed the closing before the cut, and
//! still has its notice after the last read. The export succeeds only if such boxes [cover](Hosts::are_covered_by) every
//! partition. Then each quorum has one.
//!
//! # Why the export is the pool at the cut
//!
//! **Every write after the cut knows of it,** for it needs a quorum. If it knows that the cut is made, it keeps. If not,
//! it reads the notice on a quorum, and goes by [`side`].
//!
//! **A write that keeps takes effect after the cut,** for some box had shown it that the cut was made.
//!
//! **Any other takes effect before the cut.** A box that counts had not yet shown it the closing. Its swap may come much
//! later, so it first guards its bucket, as a write does that depends on the time. Whoever reads that bucket after the
//! cut, the export too, then sees the write or makes it lose.
//!
//! No clock and no timeliness is trusted. Anybody may remove a notice at any time, which only makes that box not count.
//! A write does so if the closing takes long, and any node does if the export seems dead.
//!
//! A transaction needs no rule of its own. The export sees its intents and its decision as they were at the same instant.
//!
//! **A write from before the announcement** has no guard, and may lie on its primary alone until anybody commits it.
//! So a call that does without that replica first [ends its view](crate::evidence). The export need not do so for a
//! bucket that it reads once: a write that it misses takes effect after the cut. It does for a decision, which it reads
//! again for each intent.
//!
//! **On a box that has had no grace, such a write may even be yet to land.** So the closing begins only if each box that
//! was sent the notice has finished its grace. If those are not all boxes, the notice says that the cut is **partial**.
//! A call then also ends any view that a replica without the notice [may lead](Heard::may_be_led_by), though it has heard it.

use crate::agreement::Heard;
use crate::rank::Rank;
use crate::replica::ReplicaSet;
use crate::voters::BoxSet;

/// How far an export has come, as one box shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    /// The cut is yet to come.
    Announced,
    /// The cut may have been made.
    Closing,
    /// The cut has been made.
    Made,
}

/// When a write takes effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// It keeps nothing.
    Before,
    /// It keeps what it replaces.
    After,
}

/// The side of a write that has read a cut's notice on a quorum. `shown` has the phase of each box that had it.
/// `None` means that it must read again.
pub fn side(shown: impl IntoIterator<Item = Phase>) -> Option<Side> {
    match shown.into_iter().max() {
        None | Some(Phase::Announced) => Some(Side::Before),
        Some(Phase::Closing) => None,
        Some(Phase::Made) => Some(Side::After),
    }
}

impl Heard {
    /// Whether one of `replicas` may be the primary of a state that follows the one at `rank`, with no further promise.
    pub fn may_be_led_by(&self, rank: Rank, replicas: ReplicaSet) -> bool {
        let leads = !(replicas & self.group.at(self.group.primary(rank.view))).is_empty();
        leads || (!replicas.is_empty() && self.lowest_open_view() > rank.view)
    }
}

/// The boxes that have had a replica of one partition since a cut was announced.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hosts {
    /// Those that the export has seen in a map.
    pub known: BoxSet,
    /// How many more there may have been, in maps that it has not seen.
    pub unknown: u64,
}

impl Hosts {
    /// Whether each quorum has had one of the boxes that count. A quorum has two boxes, so one may be missing.
    pub fn are_covered_by(self, counting: BoxSet) -> bool {
        self.known.minus(counting).len() as u64 + self.unknown <= 1
    }
}
