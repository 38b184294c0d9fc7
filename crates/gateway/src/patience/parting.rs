//! What a client's close means for the commands that it leaves behind.
//!
//! A client that has ever waited for a reply **gives up** by closing, however soon. It may write something newer by another
//! way, so its writes must not go on. It has waited if it has sent more after all its commands had been answered.
//!
//! A client that takes no replies has its commands run, as in Redis. So has one that sends all that it has and closes, as
//! `nc -N` does. But a client may also be waiting for its very first replies, and only the time shows that. So those
//! commands run on only if the close comes together with them, or is a half-close that ends a long stream.
//!
//! Neither proves that the client still wants its writes: it may have been cancelled at once, or always have some commands
//! under way. So they go on only for as long as nothing holds them up, be it a pause of the gateway or a slow pool.

use std::ops::Range;
use std::time::Duration;

use fabric::Time;

/// A client that sends all that it has and closes takes no longer for that.
pub const CLOSE_DELAY_MAX: Duration = Duration::from_millis(50);

/// How long the commands of a client that has closed may stand still. A call that meets a failed box needs less.
const STANDSTILL_MAX: Duration = Duration::from_millis(250);

/// What a socket shows of its client's close. Where the time is not known, this has the latest that it may be.
#[derive(Clone, Copy)]
pub struct Close {
    pub at: Time,
    pub after_last_byte: Duration,
    /// The client may still be listening, and its last byte was one of a command. With TLS that may be its farewell.
    pub may_end_stream: bool,
}

impl Close {
    /// For a stream that has ended or broken, whatever its socket shows.
    pub fn seen_at(at: Time) -> Close {
        Close { at, after_last_byte: Duration::ZERO, may_end_stream: false }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Parting {
    AtOnce,
    EndOfStream,
    GaveUp,
}

/// One client's wait for its replies.
pub struct Wait {
    /// All its commands were once answered before it had sent another. So it has waited for any reply that it is still owed.
    has_waited: bool,
    /// It has asked for no replies.
    is_muted: bool,
    /// The earliest that its first command may have come, once that has been seen.
    began_at: Option<Time>,
    /// When it was last given a reply, or began to wait for one.
    answered_at: Time,
    /// Until its thread had the connection, nobody saw when its bytes came.
    in_lobby: Range<Time>,
    /// After a close before this, its writes are too old however it has parted.
    held_up_until: Time,
    /// The same, unless it has asked for no replies.
    stood_still_until: Time,
    /// When its commands last got on.
    advanced_at: Time,
    parting: Option<(Parting, Time)>,
}

impl Wait {
    pub fn new(in_lobby: Range<Time>) -> Wait {
        Wait {
            has_waited: false,
            is_muted: false,
            began_at: None,
            answered_at: in_lobby.start,
            advanced_at: in_lobby.start,
            in_lobby,
            held_up_until: Time::ZERO,
            stood_still_until: Time::ZERO,
            parting: None,
        }
    }

    /// A command is seen `at` this time. If the thread's last `stall` has only just ended, it may be as old as that.
    pub fn note_command(&mut self, at: Time, stall: Range<Time>) {
        if self.began_at.is_some() {
            return;
        }
        let unseen = [&stall, &self.in_lobby].into_iter().filter(|unseen| at < unseen.end + CLOSE_DELAY_MAX);
        let earliest = unseen.map(|unseen| at.saturating_sub(unseen.end - unseen.start).max(unseen.start));
        self.answered_at = earliest.fold(at, Time::min).max(self.in_lobby.start);
        self.began_at = Some(self.answered_at);
    }

    pub fn note_reply(&mut self, now: Time) {
        self.note_advance(now);
        self.answered_at = now;
    }

    /// A call begins, or a command has ended.
    pub fn note_advance(&mut self, now: Time) {
        self.note_time(now);
        self.advanced_at = now;
    }

    /// It has waited only for the client to take replies. One that is gone resets those, so this was no standstill.
    pub fn note_slow_reader(&mut self, now: Time) {
        self.advanced_at = now;
    }

    /// Ends its writes for good, if they have stood still for too long since a close, which may not have been seen yet.
    pub fn note_time(&mut self, now: Time) {
        if now >= self.advanced_at + STANDSTILL_MAX {
            self.stood_still_until = self.stood_still_until.max(now - STANDSTILL_MAX);
        }
    }

    /// The last reply is about to be written, and the socket is empty.
    pub fn note_all_answered(&mut self) {
        self.has_waited = true;
    }

    /// Whether the replies to its next commands are left out.
    pub fn note_muting(&mut self, is_muted: bool) {
        self.is_muted = is_muted;
    }

    /// Its commands have been held up for about a timeout. That goes for those too which it sends `until` then.
    pub fn note_hold_up(&mut self, until: Time) {
        self.held_up_until = self.held_up_until.max(until);
    }

    /// Only the first sight of a close shows when it came. A later one may show that nobody listens.
    pub fn note_close(&mut self, close: Close, stall: Range<Time>) {
        self.parting = match self.parting {
            Some((Parting::EndOfStream, at)) if !close.may_end_stream => Some((Parting::GaveUp, at)),
            Some(known) => Some(known),
            None => {
                // Commands may lie unread before it.
                self.note_command(close.at, stall);
                Some((self.judge(close), close.at))
            }
        };
    }

    fn judge(&self, close: Close) -> Parting {
        let is_soon_after = |time: Time| close.at < time + CLOSE_DELAY_MAX;
        if self.has_waited || close.after_last_byte >= CLOSE_DELAY_MAX {
            Parting::GaveUp
        } else if self.began_at.is_some_and(is_soon_after) {
            Parting::AtOnce
        } else if close.may_end_stream && is_soon_after(self.answered_at) {
            Parting::EndOfStream
        } else {
            Parting::GaveUp
        }
    }

    pub fn has_closed(&self) -> bool {
        self.parting.is_some()
    }

    pub fn has_given_up(&self) -> bool {
        matches!(self.parting, Some((Parting::GaveUp, _))) && !self.is_muted
    }

    pub fn forbids_writes(&self) -> bool {
        let Some((_, at)) = self.parting else { return false };
        let has_stood_still = at < self.stood_still_until && !self.is_muted;
        self.has_given_up() || has_stood_still || at < self.held_up_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NO_STALL: Range<Time> = Time::ZERO..Time::ZERO;

    fn ms(count: u64) -> Time {
        Time::from_millis(count)
    }

    fn half_close(at_ms: u64, after_last_byte_ms: u64) -> Close {
        Close { at: ms(at_ms), after_last_byte: ms(after_last_byte_ms), may_end_stream: true }
    }

    /// Its command was seen at 1,000 ms.
    fn waiting() -> Wait {
        let mut wait = Wait::new(NO_STALL);
        wait.note_command(ms(1000), NO_STALL);
        wait
    }

    fn gives_up(mut wait: Wait, close: Close) -> bool {
        wait.note_close(close, NO_STALL);
        wait.has_given_up()
    }

    #[test]
    fn a_client_that_has_ever_waited_gives_up_by_any_close_unless_it_takes_no_replies() {
        for (close, is_muted) in [half_close(1000, 0), Close::seen_at(ms(1010))]
            .into_iter()
            .flat_map(|it| [(it, false), (it, true)])
        {
            let mut wait = waiting();
            wait.note_all_answered();
            wait.note_muting(is_muted);
            assert_eq!(gives_up(wait, close), !is_muted);
        }
    }

    #[test]
    fn a_client_that_waits_for_its_first_reply_has_given_up_whatever_it_has_sent_last() {
        assert!(!gives_up(waiting(), half_close(1010, 10)));
        assert!(!gives_up(waiting(), Close::seen_at(ms(1010))));
        assert!(gives_up(waiting(), half_close(1200, 200)));
        assert!(gives_up(waiting(), half_close(1200, 0)));
        assert!(gives_up(waiting(), Close::seen_at(ms(1200))));
    }

    #[test]
    fn a_stream_that_is_being_answered_may_end_for_as_long_as_somebody_listens() {
        let mut wait = waiting();
        wait.note_reply(ms(1190));
        wait.note_close(half_close(1200, 0), NO_STALL);
        wait.note_close(half_close(1900, 700), NO_STALL);
        assert!(!wait.forbids_writes());
        assert!(gives_up(wait, Close::seen_at(ms(1900))));
    }

    #[test]
    fn commands_may_be_as_old_as_a_stall_but_no_older_than_their_connection() {
        for (idle_since_ms, has_given_up) in [(500, true), (1390, false)] {
            let mut wait = Wait::new(ms(idle_since_ms)..ms(idle_since_ms));
            wait.note_close(half_close(1400, 0), ms(1000)..ms(1600));
            assert_eq!(wait.has_given_up(), has_given_up);
        }
        let mut wait = Wait::new(NO_STALL);
        wait.note_close(half_close(1700, 0), ms(1000)..ms(1600));
        assert!(!wait.has_given_up());
    }

    #[test]
    fn a_stream_that_stands_still_after_its_close_ends_for_good_unless_the_client_has_kept_it_waiting() {
        let mut wait = waiting();
        wait.note_reply(ms(1090));
        wait.note_close(half_close(1100, 0), NO_STALL);
        [1200, 1400].into_iter().for_each(|at_ms| wait.note_advance(ms(at_ms)));
        wait.note_slow_reader(ms(5000));
        wait.note_time(ms(5200));
        assert!(!wait.forbids_writes());
        [5300, 5301].into_iter().for_each(|at_ms| wait.note_reply(ms(at_ms)));
        assert!(wait.forbids_writes());
    }

    #[test]
    fn first_writes_that_stand_still_after_a_quick_close_end_unless_the_client_takes_no_replies() {
        for is_muted in [false, true] {
            let mut wait = waiting();
            wait.note_muting(is_muted);
            wait.note_advance(ms(1000));
            wait.note_close(half_close(1020, 20), NO_STALL);
            wait.note_advance(ms(1200));
            assert!(!wait.forbids_writes());
            wait.note_time(ms(1600));
            assert_eq!(wait.forbids_writes(), !is_muted);
        }
    }

    #[test]
    fn writes_that_are_held_up_for_long_end_with_any_close_and_reads_do_not() {
        let mut wait = waiting();
        wait.note_close(half_close(1000, 0), NO_STALL);
        assert!(!wait.forbids_writes());
        wait.note_hold_up(ms(3000));
        assert!(wait.forbids_writes() && !wait.has_given_up());
    }
}
