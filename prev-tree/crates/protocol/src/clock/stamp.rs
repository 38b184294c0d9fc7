//! Successive updates of a key are told different, rising microseconds, whichever nodes run them.
//!
//! Clocks cannot give that: a batch shares one reading, and two clocks that agree may differ by the tolerance. So an update
//! that is told the time leaves that microsecond in the state of each of its buckets, as a **stamp**, and the next is told
//! a later one. Every write carries the stamp on for as long as a clock that agrees with its own may be short of it.
//!
//! A stamp moves only the time that is told, and from which a time to live counts. No key expires by it.

use serde::{Deserialize, Serialize};

use super::PoolTime;

/// The last time that was told to an update of a bucket, in microseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub u64);

impl PoolTime {
    /// A bucket's stamp, if it still counts. Every clock has passed an older one. One that is further ahead comes from a
    /// clock that was wrong, and would make the time wrong for as long.
    #[inline]
    pub fn heed(self, stamp: Option<Stamp>) -> Option<Stamp> {
        let near = self.earliest_ms.saturating_sub(self.tolerance_ms)..=self.latest_ms + self.tolerance_ms;
        stamp.filter(|stamp| near.contains(&(stamp.0 / 1000)))
    }

    /// The time for an update that follows a stamp which is [heeded](PoolTime::heed).
    #[inline]
    pub fn after(self, stamp: Option<Stamp>) -> PoolTime {
        PoolTime { told_us: stamp.map_or(self.told_us, |stamp| self.told_us.max(stamp.0 + 1)), ..self }
    }

    /// For a caller that asks for the microsecond, unless the time is in doubt. An update must leave it in its buckets.
    #[inline]
    pub fn stamp(self) -> Option<Stamp> {
        self.is_told.then_some(Stamp(self.told_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: u64 = 1_800_000_000_000;
    const NOW: PoolTime = PoolTime {
        earliest_ms: NOW_MS,
        served_after_ms: NOW_MS,
        latest_ms: NOW_MS,
        told_us: NOW_MS * 1000 + 250,
        tolerance_ms: 2000,
        is_vague: false,
        is_bounded: true,
        is_told: true,
    };

    fn stamp_at(ahead_ms: i64) -> Option<Stamp> {
        Some(Stamp(NOW.told_us.saturating_add_signed(ahead_ms * 1000)))
    }

    #[test]
    fn the_time_passes_a_stamp_of_any_clock_that_agrees() {
        for ahead_ms in [0, 1, 2000] {
            let told = NOW.after(NOW.heed(stamp_at(ahead_ms))).stamp();
            assert_eq!(told, stamp_at(ahead_ms).map(|stamp| Stamp(stamp.0 + 1)));
        }
    }

    #[test]
    fn no_other_stamp_moves_the_time() {
        for ahead_ms in [-3_600_000, -1, 2001, 3_600_000] {
            assert_eq!(NOW.after(NOW.heed(stamp_at(ahead_ms))).stamp(), NOW.stamp());
        }
    }

    #[test]
    fn a_stamp_is_kept_until_every_clock_that_agrees_has_passed_it() {
        assert_eq!(NOW.heed(stamp_at(-2000)), stamp_at(-2000));
        assert_eq!(NOW.heed(stamp_at(-2001)), None);
    }

    #[test]
    fn a_stamp_expires_no_key_and_shortens_no_time_to_live() {
        let later = NOW.after(stamp_at(1500));
        assert!(!later.has_passed(Some(NOW_MS + 1)) && !later.is_disputed(Some(NOW_MS + 1)));
        assert_eq!(later.start_ms(), Some(NOW_MS + 1500));
    }

    #[test]
    fn a_stamp_ends_no_doubt() {
        assert_eq!(PoolTime { is_told: false, ..NOW }.after(stamp_at(0)).stamp(), None);
    }
}
