//! When a key expires. Boxes store a deadline as milliseconds since 1970, and applications never see that number.

use std::time::{Duration, SystemTime};

use layout::Entry;
use replica::Stamp;

/// When a key expires, after which it is absent for everybody.
///
/// Deadlines are rounded up to a whole millisecond. One in the past makes the key absent at once, and one beyond
/// the year 10889 is stored as that year.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Expiry {
    /// The key stays until it is deleted.
    #[default]
    Never,
    /// A time to live. It counts from a reading of the [pool's time](crate::Server::now) shortly before the write leaves.
    /// So the key lives at least this long from when the call was made.
    After(Duration),
    /// A deadline.
    At(SystemTime),
}

impl Expiry {
    /// The deadline as a box stores it. The clock is read only for a time to live.
    #[inline]
    pub(crate) fn deadline_ms(self, now_ms: impl FnOnce() -> u64) -> Option<u64> {
        match self {
            Expiry::Never => None,
            Expiry::After(lifetime) => Some(now_ms().saturating_add(whole_ms(lifetime))),
            Expiry::At(deadline) => Some(to_unix_ms(deadline)),
        }
    }
}

/// Keeps the deadline of an [`Item`](crate::Item): `item.expires_at.into()`.
impl From<Option<SystemTime>> for Expiry {
    fn from(deadline: Option<SystemTime>) -> Expiry {
        deadline.map_or(Expiry::Never, Expiry::At)
    }
}

fn whole_ms(duration: Duration) -> u64 {
    duration.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX)
}

/// Milliseconds since 1970, rounded up. An earlier time is 0.
pub fn to_unix_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).map_or(0, whole_ms)
}

/// The time that many milliseconds after 1970 began, or the nearest that a box can store.
pub fn from_unix_ms(unix_ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(Entry::clamp_deadline(unix_ms))
}

pub(crate) fn from_stamp(Stamp(unix_us): Stamp) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_micros(unix_us)
}

/// The expiry for a deadline in milliseconds since 1970, if there is one.
#[inline]
pub fn expiry_at_ms(deadline_ms: Option<u64>) -> Expiry {
    deadline_ms.map(from_unix_ms).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: u64 = 1_800_000_000_000;

    fn deadline_ms(expiry: Expiry) -> Option<u64> {
        expiry.deadline_ms(|| NOW_MS)
    }

    #[test]
    fn a_time_to_live_runs_from_now_and_a_deadline_does_not() {
        let ten_minutes = Duration::from_secs(600);
        assert_eq!(deadline_ms(Expiry::After(ten_minutes)), Some(NOW_MS + 600_000));
        assert_eq!(deadline_ms(Expiry::At(SystemTime::UNIX_EPOCH + ten_minutes)), Some(600_000));
        assert_eq!(deadline_ms(Expiry::Never), None);
    }

    #[test]
    fn rounding_never_shortens_a_life() {
        let instant = Duration::from_nanos(1);
        assert_eq!(deadline_ms(Expiry::After(instant)), Some(NOW_MS + 1));
        assert_eq!(deadline_ms(Expiry::At(from_unix_ms(NOW_MS))), Some(NOW_MS));
        assert_eq!(deadline_ms(Expiry::At(from_unix_ms(NOW_MS) + instant)), Some(NOW_MS + 1));
    }

    #[test]
    fn extreme_values_saturate() {
        let ages = Duration::from_secs(1 << 62);
        assert_eq!(deadline_ms(Expiry::After(Duration::MAX)), Some(u64::MAX));
        assert_eq!(deadline_ms(Expiry::At(SystemTime::UNIX_EPOCH + ages)), Some(u64::MAX));
        assert_eq!(deadline_ms(Expiry::At(SystemTime::UNIX_EPOCH - ages)), Some(0));
        assert_eq!(to_unix_ms(from_unix_ms(u64::MAX)), Entry::clamp_deadline(u64::MAX));
    }
}
