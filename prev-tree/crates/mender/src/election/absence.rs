//! How long a box has been out.
//!
//! A box that crashes again and again is never away for long. So its absences add up, until it has served with all of
//! its replicas active.

use std::collections::VecDeque;
use std::time::Duration;

use fabric::{Host, Time};

/// With more, the two oldest become one.
const SPELLS_MAX: usize = 64;

/// One attempt to reach a box.
#[derive(Clone, Copy)]
pub struct Attempt {
    began: Time,
    /// If it seems to take longer, this mender has been paused, which says nothing of the box.
    limit: Duration,
}

impl Attempt {
    pub fn begin(host: &dyn Host, limit: Duration) -> Attempt {
        Attempt { began: host.now(), limit }
    }
}

#[derive(Default)]
pub struct Absence {
    /// When each spell of failed attempts began and ended, oldest first.
    spells: VecDeque<(Time, Time)>,
    /// The last attempt, if it failed.
    failed: Option<Attempt>,
}

impl Absence {
    pub fn note_failure(&mut self, attempt: Attempt, now: Time) {
        let end = now.min(attempt.began + attempt.limit);
        match self.spells.back_mut().filter(|_| self.failed.is_some()) {
            Some(spell) => spell.1 = end,
            None => self.spells.push_back((attempt.began, end)),
        }
        self.failed = Some(attempt);
        if self.spells.len() > SPELLS_MAX {
            let (began, ended) = self.spells.pop_front().expect("there are many");
            self.spells[0].0 = self.spells[0].0.saturating_sub(ended - began);
        }
    }

    pub fn note_answer(&mut self, now: Time) {
        if let (Some(attempt), Some(spell)) = (self.failed.take(), self.spells.back_mut()) {
            spell.1 = now.min(spell.1 + attempt.limit);
        }
    }

    /// Whether the box is out now, and has been for `span` in all since `from`.
    pub fn has_lasted(&self, from: Time, span: Duration) -> bool {
        let since_from = |&(began, ended): &(Time, Time)| ended.saturating_sub(began.max(from));
        self.failed.is_some_and(|attempt| attempt.began >= from)
            && self.spells.iter().map(since_from).sum::<Duration>() >= span
    }
}
