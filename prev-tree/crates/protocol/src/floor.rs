//! Why no version is given twice, though a **restore** puts all boxes back to an earlier copy.
//!
//! A write's version comes from its state's seq, and a restore sets each seq back. Nothing on the boxes tells how far
//! the lost writes had counted, or even that this is a restore and not a power loss. But a clock does not go back with
//! the disks. So a partition has a **floor**, which is added to the seq. It is set from the clock when the pool is
//! made, and again whenever the partition may have been restored. Ranks know nothing of it.
//!
//! **No write comes before the new floor.** A box that was put back serves only once a map has let it in, and a step
//! needs two boxes. The map that lets the second one in leaves at most one replica active, and that raises the floor.
//!
//! **Every fork raises the floor.** History also [forks](crate::Fork) when a disk that an operator has trusted serves
//! without the third. After either kind, a rank may name another state than before. So whatever rests on an earlier step
//! holds only on that step's floor.
//!
//! **The new floor is above the lost versions.** It rises by four million a second. So that holds unless one bucket
//! has lost more writes than this for each second since the last rise. A floor that falls short, for that or by a wrong
//! clock, still repeats a version only if it hits the narrow range that the key's bucket has used.
//! And a server that has outlived the restore takes no map with a lower floor than it knows, but has that one [passed](Floor::above).

use serde::{Deserialize, Serialize};

use crate::membership::Membership;
use crate::rank::{Generation, Rank};

/// A floor rises by 2 to this power in each millisecond.
const PER_MS_BITS: u32 = 12;
/// Even with no clock, a new pool counts from above the seqs of an old one, [salvaged](Membership::seq_after_loss) or not.
const LOWEST: u64 = 1 << 52;
/// A clock that says more than this, which is the year 2109, is not followed.
const BY_CLOCK_MAX: u64 = 1 << 54;
/// It leaves room for any seq, and for a version's position in its step, in 63 bits.
const HIGHEST: u64 = BY_CLOCK_MAX + (1 << 52);
/// Without a clock to go by, a floor rises by the first of these and a random part of the second.
const LEAP_MIN: u64 = 1 << 32;
const LEAP_RANGE: u64 = 1 << 37;
/// A floor that passes a lost one allows for so many lost writes of one bucket. The clock catches up in 16 s.
const LOST_WRITES_MAX: u64 = 1 << 26;
/// Fifty days of a clock, or 128 such leaps.
const FORGOTTEN_MAX: u64 = 1 << 44;

/// What a partition's versions count from. It is the same throughout a generation, and never falls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Floor {
    height: u64,
    since: Generation,
}

/// A random number that a map gets anew with each rise of a floor, and with each salvage. Two steps whose maps have the same
/// one have no restore between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline(pub u64);

impl Floor {
    /// Whether a change of the map may be the one after which restored boxes serve, or a trusted one.
    pub fn must_rise(before: &Membership, after: &Membership) -> bool {
        after.generation() > before.generation() && (after.active().len() < 2 || !before.trusted().is_empty())
    }

    /// The floor of a `generation` that begins at this time. `random` must differ between two restores of one copy.
    pub fn raised(self, generation: Generation, unix_ms: u64, random: u64) -> Floor {
        let lowest = self.height.max(LOWEST);
        let by_clock = unix_ms.saturating_mul(1 << PER_MS_BITS) | (random % (1 << PER_MS_BITS));
        let is_plausible = (lowest + 1..BY_CLOCK_MAX).contains(&by_clock);
        let height = if is_plausible { by_clock } else { lowest + LEAP_MIN + random % LEAP_RANGE };
        Floor { height: height.min(HIGHEST), since: generation }
    }

    /// The floor of a `generation` that begins because a server knows a `lost` one, as [`Floor::plus`] gives it for seq 0.
    /// `None` if this one is as high, or if no floor can pass that.
    pub fn above(self, lost: u64, generation: Generation) -> Option<Floor> {
        let can_pass = self.height < lost && lost <= HIGHEST - LOST_WRITES_MAX;
        can_pass.then(|| Floor { height: lost + LOST_WRITES_MAX, since: generation })
    }

    /// For `recover-map`, after [`Floor::raised`]. A map that it has forgotten may have gone by a clock that was ahead.
    pub fn above_forgotten(self) -> Floor {
        Floor { height: (self.height + FORGOTTEN_MAX).min(HIGHEST), ..self }
    }

    /// Whether a map with this floor may descend from one with the `other`.
    pub fn may_follow(self, other: Floor) -> bool {
        self.height >= other.height
    }

    /// Whether an agreed map that is in this `generation` on the `other` floor is of another history. In this floor's own,
    /// that generation has it too, or a higher one.
    pub fn was_passed_by(self, other: Floor, generation: Generation) -> bool {
        !other.may_follow(self) && generation >= self.since
    }

    /// What the versions of a state with this seq are made from.
    #[inline]
    pub fn plus(self, seq: u64) -> u64 {
        self.height.wrapping_add(seq)
    }

    /// Whether the state at `rank` was made on this floor. The versions of an earlier one are only in its record.
    #[inline]
    pub fn is_under(self, rank: Rank) -> bool {
        rank.view.generation >= self.since
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::Replica;

    const NOW_MS: u64 = 1_800_000_000_000;

    fn raised(floor: Floor, unix_ms: u64, random: u64) -> Floor {
        floor.raised(Generation(1), unix_ms, random)
    }

    #[test]
    fn the_second_box_that_is_let_in_raises_the_floor() {
        let mut membership = Membership::new(Generation(0));
        let rises = [Replica::A, Replica::B].map(|replica| {
            let before = membership;
            membership.restart(replica);
            Floor::must_rise(&before, &membership)
        });
        assert_eq!(rises, [false, true]);
    }

    #[test]
    fn a_restore_a_second_later_is_above_four_million_writes() {
        let copy = raised(Floor::default(), NOW_MS, 7);
        let lost = raised(copy, NOW_MS + 5000, !0);
        assert!(raised(copy, NOW_MS + 6000, 0).plus(0) > lost.plus(4_000_000));
    }

    #[test]
    fn with_any_clock_a_floor_rises_and_two_restores_differ() {
        let copy = raised(Floor::default(), NOW_MS, 7);
        for unix_ms in [0, NOW_MS - 1, 1 << 43, u64::MAX] {
            let [one, other] =
                [0x1234_5678_9abc, 0xfedc_ba98_7654].map(|it| raised(copy, unix_ms, it).plus(0));
            assert!(one.min(other) >= copy.plus(LEAP_MIN) && one.abs_diff(other) > LEAP_MIN);
            assert!(one.max(other) < BY_CLOCK_MAX);
        }
    }

    #[test]
    fn a_new_pool_is_above_a_salvaged_one_whatever_its_clock() {
        let mut old = Membership::new(Generation(0));
        old.begin_salvage(NOW_MS);
        for unix_ms in [0, NOW_MS] {
            assert!(raised(Floor::default(), unix_ms, 0).plus(0) > old.seq_after_loss(1 << 40));
        }
    }
}
