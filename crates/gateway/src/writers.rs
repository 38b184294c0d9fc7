//! Keeps the threads of a gateway from racing each other. While one has writes of a hash slot in flight, the others'
//! writes go there too, and share its steps.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use client::HashSlot;

/// A hash slot that has had so many writes without a break goes back to its home, at the price of one race.
const STREAK_MAX: u16 = 1024;

#[derive(Clone, Copy)]
struct Writer {
    thread: u16,
    streak: u16,
    in_flight: u32,
}

impl Writer {
    fn from_word(word: u64) -> Writer {
        Writer { thread: (word >> 48) as u16, streak: (word >> 32) as u16, in_flight: word as u32 }
    }

    fn to_word(self) -> u64 {
        u64::from(self.thread) << 48 | u64::from(self.streak) << 32 | u64::from(self.in_flight)
    }
}

/// By hash slot.
pub struct Writers(Box<[AtomicU64]>);

impl Default for Writers {
    fn default() -> Writers {
        Writers((0..HashSlot::COUNT).map(|_| AtomicU64::new(0)).collect())
    }
}

/// Counts a write as in flight.
pub struct Writing<'a>(&'a AtomicU64);

impl Drop for Writing<'_> {
    #[inline]
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Writers {
    /// The thread for a write. That is the `wanted` one, unless another is writing.
    #[inline]
    pub fn join(&self, slot: HashSlot, wanted: usize, home: usize) -> (usize, Writing<'_>) {
        let joined = |word| {
            let Writer { thread, streak, in_flight } = Writer::from_word(word);
            let (thread, streak) = match (in_flight, streak) {
                (0, _) => (wanted as u16, 0),
                (_, STREAK_MAX) => (home as u16, 0),
                _ => (thread, streak + 1),
            };
            Writer { thread, streak, in_flight: in_flight + 1 }
        };
        let word = &self.0[slot.index()];
        let before = word.fetch_update(Relaxed, Relaxed, |word| Some(joined(word).to_word()));
        (joined(before.expect("it never declines")).thread.into(), Writing(word))
    }
}

#[test]
fn writes_meet_on_one_thread_while_they_overlap_and_a_hot_key_goes_home() {
    let (writers, slot, home) = (Writers::default(), HashSlot(7), 0);
    let (first, second) = (writers.join(slot, 2, home), writers.join(slot, 1, home));
    assert_eq!([first.0, second.0, writers.join(HashSlot(8), 1, home).0], [2, 2, 1]);
    drop(first);
    assert_eq!(writers.join(slot, 3, home).0, 2);
    drop(second);
    let streak = Vec::from_iter((0..2000).map(|_| writers.join(slot, 3, home)));
    assert_eq!([streak[0].0, streak[1000].0, streak[1999].0], [3, 3, home]);
}
