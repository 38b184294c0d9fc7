//! About when each part of a stream came, in memory that does not grow with its rate.

use std::collections::VecDeque;
use std::time::Duration;

use fabric::Time;

/// What comes within this time counts as having come together.
const GRAIN: Duration = Duration::from_millis(50);

/// Where each part ends, and when it began to come. The stream may be counted in bytes or in commands.
#[derive(Default)]
pub struct Arrivals(VecDeque<(u64, Time)>);

impl Arrivals {
    /// All up to `end` has come by `now`.
    pub fn note(&mut self, end: u64, now: Time) {
        match self.0.back_mut() {
            Some((known_end, at)) if *known_end == end || now < *at + GRAIN => *known_end = end,
            _ => self.0.push_back((end, now)),
        }
    }

    /// When the stream reached `end`, which must have been noted. It forgets what came before.
    pub fn time_of(&mut self, end: u64) -> Time {
        while self.0.pop_front_if(|(known_end, _)| *known_end < end).is_some() {}
        self.0.front().expect("it has been noted").1
    }
}

#[test]
fn each_part_keeps_its_time_however_late_it_is_asked_for() {
    let mut arrivals = Arrivals::default();
    for (end, at_ms) in [(10, 0), (20, 30), (20, 500), (30, 600)] {
        arrivals.note(end, Time::from_millis(at_ms));
    }
    assert_eq!([5, 20, 21, 30].map(|end| arrivals.time_of(end).as_millis()), [0, 0, 600, 600]);
}
