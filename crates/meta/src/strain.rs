//! How near the sweeps of a box are to falling behind its writes. Meta says so on the box, for `status`.

use std::time::Duration;

use fabric::Time;

/// The word at [`Scratch::strain`](layout::Scratch::strain). It decides nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Strain {
    /// How much of the box's room the writes take in the time of one sweep. At about 50 they begin to wait.
    pub percent: u16,
    /// How many scans the last sweep took, for want of memory. 0 before the first.
    pub scans: u16,
}

impl Strain {
    /// From here on, twice the writes would be too many.
    pub const HIGH_PERCENT: u16 = 25;

    pub fn to_word(self) -> u64 {
        u64::from(self.scans) << 16 | u64::from(self.percent)
    }

    pub fn from_word(word: u64) -> Strain {
        Strain { percent: word as u16, scans: (word >> 16) as u16 }
    }
}

/// Follows the free list and the sweeps of one box.
#[derive(Default)]
pub(crate) struct Meter {
    pub strain: Strain,
    /// Of the last whole sweep.
    lasted: Duration,
    room_bytes: u64,
    /// The scans of the sweep that is under way, and their time.
    so_far: (u16, Duration),
    /// When the writes were last measured, and what would be free by now without any.
    start: Option<(Time, u64)>,
}

impl Meter {
    pub fn note_scan(&mut self, lasted: Duration, gained_bytes: u64, room_bytes: u64, is_last: bool) {
        self.so_far = (self.so_far.0.saturating_add(1), self.so_far.1 + lasted);
        if is_last {
            (self.strain.scans, self.lasted) = std::mem::take(&mut self.so_far);
        }
        self.room_bytes = room_bytes;
        self.start.iter_mut().for_each(|(_, free_bytes)| *free_bytes += gained_bytes);
    }

    /// Servers take whole segments, and give some back. So the writes are measured over at least `window`.
    pub fn note_free(&mut self, now: Time, free_bytes: u64, window: Duration) {
        let (since, but_for_writes) = *self.start.get_or_insert((now, free_bytes));
        if now - since >= window {
            let bytes_per_s = but_for_writes.saturating_sub(free_bytes) as f64 / (now - since).as_secs_f64();
            let share = bytes_per_s * self.lasted.as_secs_f64() / self.room_bytes.max(1) as f64;
            self.strain.percent = (share.min(1.0) * 100.0) as u16;
            self.start = Some((now, free_bytes));
        }
    }
}

#[test]
fn strain_shows_while_most_of_the_room_is_still_free_and_ends_with_the_writes() {
    let (mut meter, seconds) = (Meter::default(), Duration::from_secs);
    meter.note_scan(seconds(20), 0, 1000, false);
    meter.note_scan(seconds(30), 0, 1000, true);
    let strain_at = |meter: &mut Meter, second, free_bytes| {
        meter.note_free(seconds(second), free_bytes, seconds(5));
        meter.strain
    };
    assert_eq!(strain_at(&mut meter, 50, 1000), Strain { percent: 0, scans: 2 });
    assert_eq!(strain_at(&mut meter, 51, 900).percent, 0, "segments that will be given back are no writes");
    assert_eq!(strain_at(&mut meter, 55, 950).percent, 50);
    meter.note_scan(seconds(25), 100, 1000, true);
    assert_eq!(strain_at(&mut meter, 80, 800), Strain { percent: 25, scans: 1 });
    assert_eq!(strain_at(&mut meter, 85, 800).percent, 0);
}
