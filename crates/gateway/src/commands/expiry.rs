//! The EXPIRE and TTL families, and the four ways in which a command can state a time.

use std::time::Duration;

use bytes::Bytes;
use client::Expiry;
use client::internal::expiry_at_ms;

use super::hashes::{own_deadline, set_own_deadline};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply, integer, quoted};
use crate::resp::words::{lowercase, option_name, up_to_zero};

/// In the year 6429, and well within the 48 bits that the pool keeps of a deadline.
pub const DEADLINE_MS_MAX: i64 = (1 << 47) - 1;
pub const TOO_LATE: Reply = Reply::limit("invalid expire time: it is after the year 6429");

#[derive(Clone, Copy, PartialEq)]
pub struct Clock {
    unit_ms: i64,
    from_now: bool,
}

impl Clock {
    pub const SECONDS: Clock = Clock { unit_ms: 1000, from_now: true };
    pub const MILLISECONDS: Clock = Clock { unit_ms: 1, from_now: true };
    pub const UNIX_SECONDS: Clock = Clock { unit_ms: 1000, from_now: false };
    pub const UNIX_MILLISECONDS: Clock = Clock { unit_ms: 1, from_now: false };

    /// The clock that an option of SET or GETEX names.
    pub fn of_option(option: &[u8]) -> Option<Clock> {
        match option {
            b"ex" => Some(Clock::SECONDS),
            b"px" => Some(Clock::MILLISECONDS),
            b"exat" => Some(Clock::UNIX_SECONDS),
            b"pxat" => Some(Clock::UNIX_MILLISECONDS),
            _ => None,
        }
    }

    /// The time from which this clock counts. A call that asks for the present time must have its clock checked,
    /// so only a clock that needs it asks.
    pub fn read(self, draft: &Draft) -> u64 {
        if self.from_now { draft.start_ms() } else { 0 }
    }

    /// For a deadline that is still ahead. A time to live stays one, for it counts from shortly before its write leaves.
    pub fn expiry(self, deadline_ms: u64, now_ms: u64) -> Option<Expiry> {
        let left = Duration::from_millis(deadline_ms.checked_sub(now_ms).filter(|&left_ms| left_ms > 0)?);
        Some(if self.from_now { Expiry::After(left) } else { expiry_at_ms(Some(deadline_ms)) })
    }

    fn origin_ms(self, now_ms: u64) -> i64 {
        if self.from_now { now_ms as i64 } else { 0 }
    }

    /// A field's deadline as this clock tells it.
    pub fn rounded_up(self, draft: &Draft, deadline_ms: u64) -> i64 {
        let origin_ms = if self.from_now { draft.unix_ms() } else { 0 };
        deadline_ms.saturating_sub(origin_ms).div_ceil(self.unit_ms as u64) as i64
    }

    /// A deadline in Unix milliseconds. Any time before 1970 comes out as 0. So does a time to live that is not positive:
    /// it is over at once, though some clocks have not reached `now_ms` yet.
    pub fn deadline_ms(self, time: i64, now_ms: u64, command: &[u8]) -> Result<u64, Reply> {
        match time.checked_mul(self.unit_ms).and_then(|ms| ms.checked_add(self.origin_ms(now_ms))) {
            Some(_) if time <= 0 => Ok(0),
            Some(deadline_ms @ ..=DEADLINE_MS_MAX) => Ok(deadline_ms as u64),
            // Beyond this it overflows once the present time is added.
            Some(deadline_ms) if !self.from_now || deadline_ms < i64::MAX - DEADLINE_MS_MAX => Err(TOO_LATE),
            _ => Err(invalid_time(command)),
        }
    }

    /// The same for the SET and GET families, which refuse a time that is not positive.
    pub fn positive_deadline_ms(self, time: &[u8], now_ms: u64, command: &[u8]) -> Result<u64, Reply> {
        match integer(time)? {
            ..=0 => Err(invalid_time(command)),
            time => self.deadline_ms(time, now_ms, command),
        }
    }
}

fn invalid_time(command: &[u8]) -> Reply {
    Reply::error(format!("ERR invalid expire time in '{}' command", quoted(&lowercase(command))))
}

pub fn set_deadline(draft: &mut Draft, key: &[u8], deadline_ms: Option<u64>) -> Result<(), Reply> {
    if draft.has_passed(deadline_ms) {
        draft.delete(key);
        return Ok(());
    }
    set_own_deadline(draft, key, deadline_ms)
}

const UNSUPPORTED: &str = "ERR Unsupported option ";

/// Whether this is an error that may quote a word in another way than Redis. A script must not catch it, and store that.
pub fn misquotes(reply: &Reply) -> bool {
    let Reply::Error(text) = reply else { return false };
    text.strip_prefix(UNSUPPORTED)
        .is_some_and(|word| word.len() >= 128 || !word.bytes().all(|it| it.is_ascii_graphic()))
}

pub fn expire(draft: &mut Draft, words: &[Bytes], clock: Clock) -> Answer {
    let [mut if_none, mut if_some, mut if_later, mut if_sooner] = [false; 4];
    for option in &words[3..] {
        match &option_name(option)[..] {
            b"nx" => if_none = true,
            b"xx" => if_some = true,
            b"gt" => if_later = true,
            b"lt" => if_sooner = true,
            _ => return Err(Reply::error(format!("{UNSUPPORTED}{}", quoted(up_to_zero(option))))),
        }
    }
    let clash = |options| Reply::error(format!("ERR {options} options at the same time are not compatible"));
    if if_none && (if_some || if_later || if_sooner) {
        return Err(clash("NX and XX, GT or LT"));
    } else if if_later && if_sooner {
        return Err(clash("GT and LT"));
    }
    let time = integer(&words[2])?;
    clock.deadline_ms(time, 0, &words[0])?;
    if !draft.contains(&words[1]) {
        return Ok(false.into());
    }
    let new_ms = clock.deadline_ms(time, clock.read(draft), &words[0])?;
    let refused = match own_deadline(draft, &words[1])? {
        None => if_some || if_later,
        Some(old_ms) => if_none || (if_later && new_ms <= old_ms) || (if_sooner && new_ms >= old_ms),
    };
    if !refused {
        set_deadline(draft, &words[1], Some(new_ms))?;
    }
    Ok((!refused).into())
}

pub fn tell(draft: &mut Draft, words: &[Bytes], clock: Clock) -> Answer {
    Ok(Reply::Integer(match draft.contains(&words[1]).then_some(own_deadline(draft, &words[1])?) {
        None => -2,
        Some(None) => -1,
        Some(Some(deadline_ms)) => {
            let origin_ms = if clock.from_now { draft.unix_ms() } else { 0 };
            let time_ms = (deadline_ms as i64 - origin_ms as i64).max(0);
            (time_ms + clock.unit_ms / 2) / clock.unit_ms
        }
    }))
}

pub fn persist(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let expiring = own_deadline(draft, &words[1])?.is_some();
    if expiring {
        set_own_deadline(draft, &words[1], None)?;
    }
    Ok(expiring.into())
}

#[test]
fn a_time_to_live_that_is_not_positive_is_over_by_every_clock() {
    let deadline_ms = |time| Clock::MILLISECONDS.deadline_ms(time, 5000, b"pexpire");
    assert_eq!([-1, 0, 1].map(deadline_ms), [0, 0, 5001].map(Ok));
}
