//! How a doubt ends that no majority settles. The likeliest clock is believed once it has stayed so for long enough.
//!
//! No wait can show that a clock is right. This one lets other machines come back, NTP set the clock, and the holds that
//! began before the doubt run out by their own time.

use super::CHECKS_REMEMBERED;

/// No probation is longer.
pub(super) const PROBATION_MS_MAX: i64 = 600_000;

/// One clock's wait to be believed.
#[derive(Clone, Copy, Debug)]
pub(super) struct Probation {
    pub clock_ms: i64,
    since_ms: i64,
    /// Another clock that has been the likeliest of late, and in how many checks in a row.
    challenger: Option<(i64, usize)>,
}

/// How far a clock has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    Doubted,
    /// Callers may be told its time, but no key is deleted by it.
    Told,
    Believed,
}

/// What decides the length of a probation.
#[derive(Clone, Copy, Debug)]
pub(super) struct Terms {
    /// How far apart the clocks in doubt are. The probation is that long, unless one of the others holds.
    pub gap_ms: i64,
    /// Some machine that would have a say is silent, or nothing speaks for this clock more than for another.
    pub lacks_evidence: bool,
    /// To believe it may cut holds short.
    pub shortens_holds: bool,
}

impl Probation {
    pub fn new(clock_ms: i64, steady_ms: i64) -> Probation {
        Probation { clock_ms, since_ms: steady_ms, challenger: None }
    }

    /// Notes the likeliest clock of a check, and returns whether it is the one on probation. One check can miss voters,
    /// so another clock takes its place, and begins anew, only after several.
    pub fn note(&mut self, clock_ms: i64, steady_ms: i64, tolerance_ms: i64) -> bool {
        let agrees = |other_ms: i64| (other_ms - clock_ms).abs() <= tolerance_ms;
        let before = self.challenger.take().filter(|&(other_ms, _)| agrees(other_ms));
        if agrees(self.clock_ms) {
            return true;
        }
        let (first_ms, checks) = before.unwrap_or((clock_ms, 0));
        if checks + 1 < CHECKS_REMEMBERED {
            self.challenger = Some((first_ms, checks + 1));
            return false;
        }
        *self = Probation::new(clock_ms, steady_ms);
        true
    }

    pub fn standing(&self, terms: Terms, steady_ms: i64) -> Standing {
        let waited_ms = steady_ms - self.since_ms;
        if waited_ms >= PROBATION_MS_MAX {
            Standing::Believed
        } else if terms.lacks_evidence || waited_ms < terms.gap_ms {
            Standing::Doubted
        } else if terms.shortens_holds {
            Standing::Told
        } else {
            Standing::Believed
        }
    }
}
