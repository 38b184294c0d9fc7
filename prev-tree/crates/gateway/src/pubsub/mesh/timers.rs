//! The deadlines of the keys whose expiry this gateway's subscribers want to hear of.
//!
//! Any server may delete an expired key, and most never learn its name. So the gateway that has the subscriber keeps the
//! time, and its timers last as long as that connection. Writers tell it of each deadline that they set or remove. It reads
//! the key just before the deadline, in case somebody has changed it who does not tell, and again just after.

use std::collections::{BTreeSet, HashMap};
use std::time::Instant;

use bytes::Bytes;

use crate::pubsub::events::Form;
use crate::pubsub::message::{Life, LifeChange};

/// A key is read so long before its deadline.
const LEAD_MS: u64 = 200;
/// And so long after it. By then word has come of a delete that was just in time.
const GRACE_MS: u64 = 30;
/// About what a timer takes beside its key.
const TIMER_BYTES: usize = 200;

pub type Subject = (Bytes, Form);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timer {
    read_at_ms: u64,
    /// `None` until the key has been read, if it is only known to have one.
    deadline_ms: Option<u64>,
}

#[derive(Default)]
pub struct Timers {
    by_subject: HashMap<Subject, Timer>,
    by_time: BTreeSet<(u64, Subject)>,
    held_bytes: usize,
    limit_bytes: usize,
    /// A reading of the pool's time.
    clock: Option<(u64, Instant)>,
}

impl Timers {
    pub fn new(limit_bytes: usize) -> Timers {
        Timers { limit_bytes, ..Timers::default() }
    }

    pub fn set_clock(&mut self, now_ms: u64) {
        self.clock = Some((now_ms, Instant::now()));
    }

    pub fn now_ms(&self) -> u64 {
        self.clock.map_or(0, |(then_ms, then)| then_ms + then.elapsed().as_millis() as u64)
    }

    fn remove(&mut self, subject: &Subject) -> Option<Timer> {
        let timer = self.by_subject.remove(subject)?;
        self.by_time.remove(&(timer.read_at_ms, subject.clone()));
        self.held_bytes -= TIMER_BYTES + subject.0.len();
        Some(timer)
    }

    /// If there are too many, the latest goes. A later search finds its key again.
    fn insert(&mut self, subject: Subject, timer: Timer) {
        self.held_bytes += TIMER_BYTES + subject.0.len();
        self.by_time.insert((timer.read_at_ms, subject.clone()));
        self.by_subject.insert(subject, timer);
        while self.held_bytes > self.limit_bytes
            && let Some((_, latest)) = self.by_time.last().cloned()
        {
            self.remove(&latest);
        }
    }

    fn start(&mut self, subject: Subject, deadline_ms: u64, now_ms: u64) {
        let lead_ms = deadline_ms.saturating_sub(LEAD_MS);
        let read_at_ms = if now_ms < lead_ms { lead_ms } else { deadline_ms.max(now_ms) + GRACE_MS };
        self.insert(subject, Timer { read_at_ms, deadline_ms: Some(deadline_ms) });
    }

    /// The key may have a deadline.
    pub fn suspect(&mut self, subject: Subject, now_ms: u64) {
        if !self.by_subject.contains_key(&subject) {
            self.insert(subject, Timer { read_at_ms: now_ms, deadline_ms: None });
        }
    }

    /// Takes a writer's word. Returns whether that shows that the key had expired.
    pub fn hear(&mut self, subject: Subject, LifeChange { before, after }: LifeChange, now_ms: u64) -> bool {
        let timer = self.remove(&subject);
        let known_ms = timer.and_then(|timer| timer.deadline_ms);
        let is_made_anew = !before.is_present && known_ms != after.deadline_ms;
        let had_expired = is_made_anew && known_ms.is_some_and(|known_ms| known_ms <= now_ms + 1);
        if timer.is_some() && known_ms != before.deadline_ms && !had_expired {
            // The words of two writers may have overtaken each other.
            self.insert(subject, Timer { read_at_ms: now_ms, deadline_ms: after.deadline_ms });
        } else if let Some(deadline_ms) = after.deadline_ms {
            self.start(subject, deadline_ms, now_ms);
        }
        had_expired
    }

    /// The first keys that are to be read by now.
    pub fn due(&self, now_ms: u64, count: usize) -> Vec<(Subject, Timer)> {
        let due = self.by_time.iter().take_while(|(read_at_ms, _)| *read_at_ms <= now_ms).take(count);
        due.map(|(_, subject)| (subject.clone(), self.by_subject[subject])).collect()
    }

    /// Takes what the read for a due `timer` has `found`, unless it failed. Returns whether the key has expired.
    pub fn see(&mut self, subject: Subject, timer: Timer, found: Option<Life>, now_ms: u64) -> bool {
        if self.by_subject.get(&subject) != Some(&timer) {
            return false;
        }
        self.remove(&subject);
        match found {
            None => self.insert(subject, Timer { read_at_ms: now_ms + LEAD_MS, ..timer }),
            Some(Life { deadline_ms: Some(deadline_ms), .. }) => self.start(subject, deadline_ms, now_ms),
            Some(life) => return !life.is_present && timer.deadline_ms.is_some_and(|it| it <= now_ms),
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    static HOLD: Subject = (Bytes::from_static(b"hold"), Form::ByEvent);
    const ABSENT: Life = Life { is_present: false, deadline_ms: None };
    const HELD: Life = Life { is_present: true, deadline_ms: Some(1000) };
    const HELD_AGAIN: Life = Life { is_present: true, deadline_ms: Some(5000) };

    fn hear(timers: &mut Timers, before: Life, after: Life, now_ms: u64) -> bool {
        timers.hear(HOLD.clone(), LifeChange { before, after }, now_ms)
    }

    fn held() -> Timers {
        let mut timers = Timers::new(1 << 20);
        assert!(!hear(&mut timers, ABSENT, HELD, 0));
        timers
    }

    /// `None` if no read is due.
    fn read(timers: &mut Timers, found: Option<Life>, now_ms: u64) -> Option<bool> {
        timers.due(now_ms, 1).pop().map(|(subject, timer)| timers.see(subject, timer, found, now_ms))
    }

    #[test]
    fn a_key_has_expired_only_if_it_was_there_until_its_deadline() {
        let mut timers = held();
        let reads =
            [(Some(HELD), 500), (Some(HELD), 900), (None, 1100), (Some(ABSENT), 1500), (Some(ABSENT), 9000)];
        let outcomes = reads.map(|(found, now_ms)| read(&mut timers, found, now_ms));
        assert_eq!(outcomes, [None, Some(false), Some(false), Some(true), None]);

        let mut timers = held();
        assert_eq!([900, 9000].map(|now_ms| read(&mut timers, Some(ABSENT), now_ms)), [Some(false), None]);
    }

    #[test]
    fn a_key_that_is_made_anew_after_its_deadline_has_expired() {
        assert!(hear(&mut held(), ABSENT, HELD_AGAIN, 1001));
    }

    #[test]
    fn late_word_of_a_delete_does_not_stop_the_next_holds_timer() {
        let mut timers = held();
        assert!(!hear(&mut timers, ABSENT, HELD_AGAIN, 100) && !hear(&mut timers, HELD, ABSENT, 101));
        assert_eq!(read(&mut timers, Some(HELD_AGAIN), 102), Some(false));
        assert_eq!(read(&mut timers, Some(ABSENT), 6000), Some(true));
    }
}
