//! Judging a box against the others, long before its silence makes it suspect.
//!
//! To do without a box costs a get little. But a write then takes about ten round trips instead of four, and leaves a replica
//! behind, so it waits longer. The figures are in journal/late-boxes.md.

use std::time::Duration;

use fabric::Time;

use crate::context::Timing;

/// How late a box is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Delay {
    #[default]
    None,
    /// Gets do without it.
    Overdue,
    /// So do writes. A swap that it has been sent is still waited for.
    Slow,
    /// Nothing is waited for, if the other replicas will do.
    Suspect,
}

/// What a box is measured by.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// A reply that takes longer is late.
    reply: Duration,
    /// A get waits this long.
    get: Duration,
    /// For so long all replies must be late, or all be prompt, to change what is thought of their box.
    run: Duration,
}

impl Limits {
    /// By the `usual` round trip to a box.
    pub fn new(usual: Duration, timing: &Timing) -> Limits {
        let get = (usual * 3).max(timing.suspect_after / 12);
        Limits { reply: timing.late_reply(usual), get, run: timing.suspect_after }
    }
}

/// What a box's replies have shown.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Slowness {
    delay: Delay,
    /// It answers, and is late each time.
    is_steady: bool,
    /// When the first of the replies that have since spoken against that was asked for, and when it came.
    doubted: Option<(Time, Time)>,
}

impl Slowness {
    #[inline]
    pub fn delay(self) -> Delay {
        self.delay
    }

    /// Takes in the last reply, which may be the same as before, and the present `silence`. Most boxes have answered a frame
    /// that was sent so much later than the one which this box keeps: their `lead`.
    pub fn after(
        self,
        reply: (Time, Duration),
        silence: Duration,
        lead: Duration,
        limits: Limits,
    ) -> Slowness {
        // On a slower network a box is suspect no later, and only that limit learns how uneven the network is.
        if limits.reply >= limits.run {
            return Slowness::default();
        }
        let next = self.after_reply(reply, limits);
        let delay = if next.is_steady || lead > limits.reply {
            Delay::Slow
        } else if silence > limits.get {
            Delay::Overdue
        } else {
            Delay::None
        };
        Slowness { delay, ..next }
    }

    /// No stall of the box or of this node makes two replies late of which one was asked for after the other had come.
    /// A box that is steadily late must get twice as quick as what made it so.
    fn after_reply(self, (heard_at, round_trip): (Time, Duration), limits: Limits) -> Slowness {
        if self.is_steady == (round_trip > if self.is_steady { limits.reply / 2 } else { limits.reply }) {
            return Slowness { doubted: None, ..self };
        }
        let asked_at = heard_at.saturating_sub(round_trip);
        match self.doubted {
            None => Slowness { doubted: Some((asked_at, heard_at)), ..self },
            Some((began, came)) if heard_at > came && asked_at >= came && heard_at >= began + limits.run => {
                Slowness { is_steady: !self.is_steady, doubted: None, ..self }
            }
            Some(_) => self,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each reply has when it came and what it took, in microseconds.
    fn is_slow_after(usual_us: u64, replies: &[(u64, u64)]) -> bool {
        let us = Duration::from_micros;
        let limits = Limits::new(us(usual_us), &Timing::default());
        let hear = |so_far: Slowness, &(at, took): &(u64, u64)| {
            so_far.after((us(at), us(took)), us(0), us(0), limits)
        };
        replies.iter().fold(Slowness::default(), hear).delay() == Delay::Slow
    }

    const TWICE_LATE: [(u64, u64); 2] = [(3000, 3000), (6000, 3000)];

    #[test]
    fn a_box_is_slow_only_against_the_others() {
        assert!(is_slow_after(100, &TWICE_LATE));
        assert!(!is_slow_after(1000, &TWICE_LATE));
    }

    #[test]
    fn no_box_is_slow_where_it_would_be_suspect() {
        assert!(!is_slow_after(2000, &[(30_000, 30_000), (60_000, 30_000)]));
    }

    #[test]
    fn one_stall_makes_no_box_slow_however_many_replies_it_holds_up() {
        assert!(!is_slow_after(100, &[(20_000, 20_000), (20_000, 20_000), (21_000, 10_000), (22_000, 2100)]));
    }

    #[test]
    fn a_prompt_reply_between_two_late_ones_clears_a_box() {
        assert!(!is_slow_after(100, &[(3000, 3000), (3100, 100), (6100, 3000)]));
    }

    #[test]
    fn a_slow_box_is_taken_back_once_it_has_stayed_quick() {
        let after = |later: &[(u64, u64)]| is_slow_after(100, &[&TWICE_LATE, later].concat());
        assert!(after(&[(10_000, 100), (12_000, 100)]));
        assert!(after(&[(10_000, 700), (20_000, 700)]));
        assert!(!after(&[(10_000, 100), (16_000, 100)]));
    }
}
