//! How much time a connection's calls have, and when its commands are **overdue**. There is no I/O here, and no clock.
//!
//! A call ends within the timeout, which includes its waits for a place, for the pool and for the workspace. Once calls that
//! failed have held a pipeline up for about that long, or the gateway has been paused, the commands behind them are overdue: their
//! client may have given up, and written something newer by another way. An overdue write is refused. An overdue read can do no
//! harm and gets a short try, so healthy boxes still answer.
//!
//! The input, the backlog and the pipeline only remember how far the overdue commands reach.

use std::cell::Cell;
use std::time::Duration;

use fabric::Time;

/// An overdue read gets the timeout divided by this.
const OVERDUE_READ_DIVISOR: u32 = 20;

/// The time of one connection's present turn.
#[derive(Default)]
pub struct TurnTime {
    timeout: Duration,
    began_at: Cell<Time>,
    /// How long it had waited for a place by then.
    waited: Cell<Duration>,
    /// How long it has spent since on gets that were declined.
    declined_after: Cell<Duration>,
    /// One of its calls found the pool unavailable.
    has_failed: Cell<bool>,
    /// How long earlier turns that failed have held up the commands that are waiting.
    lost: Cell<Duration>,
    /// Present while its commands are overdue: since when they have been.
    overdue_since: Cell<Option<Time>>,
}

impl TurnTime {
    pub fn new(timeout: Duration) -> TurnTime {
        TurnTime { timeout, ..TurnTime::default() }
    }

    pub fn begin(&self, now: Time, waited: Duration, overdue_since: Option<Time>) {
        self.began_at.set(now);
        self.waited.set(waited);
        self.declined_after.take();
        self.has_failed.set(false);
        self.overdue_since.set(overdue_since);
    }

    pub fn began_at(&self) -> Time {
        self.began_at.get()
    }

    /// Returns whether the commands behind the turn have now been held up for long.
    pub fn end(&self, now: Time) -> bool {
        let is_slow = self.is_slow(now);
        if is_slow {
            self.lost.take();
        } else if self.has_failed.get() {
            self.lost.update(|lost| lost + (now - self.began_at()));
        }
        is_slow
    }

    /// No command is waiting, so none has been held up.
    pub fn note_idle(&self) {
        self.lost.take();
    }

    pub fn note_decline(&self, now: Time) {
        self.declined_after.set(now - self.began_at());
    }

    /// A failure makes the rest of a slow turn overdue. Only one `for_want_of_pool` counts against later turns.
    pub fn note_failure(&self, now: Time, for_want_of_pool: bool) {
        if for_want_of_pool && self.overdue_since.get().is_none() {
            self.has_failed.set(true);
        }
        if self.is_slow(now) {
            self.overdue_since.update(|since| since.or(Some(now)));
        }
    }

    /// Calls end a little before their timeout, so this allows less.
    fn is_slow(&self, now: Time) -> bool {
        let lost_before = if self.has_failed.get() { self.lost.get() } else { Duration::ZERO };
        lost_before + self.waited.get() + (now - self.began_at()) >= self.timeout * 3 / 4
    }

    /// The thread last came out of a pause at `resumed_at`.
    pub fn is_overdue(&self, resumed_at: Option<Time>) -> bool {
        self.overdue_since.get().is_some() || resumed_at > Some(self.began_at())
    }

    /// What each call has lost of its timeout before it begins.
    pub fn spent(&self) -> Duration {
        self.waited.get() + self.declined_after.get()
    }

    /// That of a call which `began_at` that time.
    pub fn deadline(&self, began_at: Time) -> Time {
        match self.overdue_since.get() {
            None => (began_at + self.timeout).saturating_sub(self.spent()),
            // However many are overdue, all have their answer within one more timeout.
            Some(since) => (began_at + self.timeout / OVERDUE_READ_DIVISOR).min(since + self.timeout),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(2);

    fn ms(count: u64) -> Time {
        Time::from_millis(count)
    }

    /// Runs a turn of 400 ms, and returns whether it has made the rest overdue.
    fn turn(time: &TurnTime, number: u64, fails: bool) -> bool {
        time.begin(ms(400 * number), Duration::ZERO, None);
        if fails {
            time.note_failure(ms(400 * number + 400), true);
        }
        time.end(ms(400 * number + 400)) && time.is_overdue(None)
    }

    #[test]
    fn only_turns_that_fail_add_up_and_only_until_a_lull() {
        let time = TurnTime::new(TIMEOUT);
        assert!((0..3).all(|number| !turn(&time, number, true)));
        time.note_idle();
        assert!((3..12).all(|number| !turn(&time, number, number % 3 == 0)));
        assert!(turn(&time, 12, true));
    }

    #[test]
    fn a_call_has_what_the_wait_for_a_place_and_a_declined_get_have_left() {
        let time = TurnTime::new(TIMEOUT);
        time.begin(ms(1000), ms(300), None);
        time.note_decline(ms(1200));
        assert_eq!(time.deadline(ms(1200)), ms(700) + TIMEOUT);
        time.begin(ms(5000), Duration::ZERO, None);
        assert_eq!(time.deadline(ms(5000)), ms(5000) + TIMEOUT);
    }

    #[test]
    fn overdue_reads_get_short_tries_for_one_more_timeout() {
        let time = TurnTime::new(TIMEOUT);
        time.begin(ms(1000), Duration::ZERO, Some(ms(1000)));
        assert_eq!([1000, 2950].map(|at| time.deadline(ms(at))), [ms(1100), ms(3000)]);
    }

    #[test]
    fn a_pause_makes_overdue_the_turn_that_it_falls_in() {
        let time = TurnTime::new(TIMEOUT);
        time.begin(ms(5000), Duration::ZERO, None);
        assert_eq!([4000, 8000].map(|at| time.is_overdue(Some(ms(at)))), [false, true]);
    }
}
