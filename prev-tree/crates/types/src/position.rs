//! A list's keys. A position is a whole number, and then any digits of a fraction, each of 8 bytes. The last digit of a
//! fraction is never 0, so there is room between any two positions.

use crate::collection::Key;

/// Where a list begins, and a fraction's new digit, so that there is room on both sides.
pub(crate) const MIDDLE: u64 = 1 << 63;
/// A position that has a neighbour on only one side stays this close to it. Then any number of inserts beside one
/// pivot leave their positions short, where halving the gap would add a bit for each.
const STRIDE: u64 = 1 << 32;

pub(crate) fn whole(number: u64) -> Key {
    Key::from_slice(&number.to_be_bytes())
}

/// A position above `low` and below `high`.
pub(crate) fn between(low: &[u8], high: &[u8]) -> Key {
    let [mut low, mut high] = [low, high].map(|it| it.as_chunks().0.iter().copied().map(u64::from_be_bytes));
    let (mut position, mut is_below_high) = (Key::new(), false);
    loop {
        let (floor, ceiling) = (low.next(), high.next().filter(|_| !is_below_high));
        let digit = match (floor, ceiling) {
            (Some(floor), Some(ceiling)) => floor.midpoint(ceiling),
            (Some(floor), None) => floor + STRIDE.min((u64::MAX - floor) / 2),
            (None, Some(ceiling)) => ceiling - STRIDE.min(ceiling.div_ceil(2)),
            (None, None) => MIDDLE,
        };
        position.extend_from_slice(&digit.to_be_bytes());
        if digit > floor.unwrap_or(0) {
            return position;
        }
        is_below_high |= Some(digit) < ceiling;
    }
}

#[test]
fn there_is_always_room_and_inserts_beside_one_pivot_stay_short() {
    // Inserts that keep halving one gap use 32 bits of each digit.
    for (turn, count, bytes_max) in [(1, 1000, 280), (3, 1000, 280), (50, 1000, 280), (50_000, 200_000, 64)] {
        let (mut low, mut high) = (whole(MIDDLE), whole(MIDDLE + 1));
        for step in 0..count {
            let new = between(&low, &high);
            assert!(low < new && new < high && new.len() <= bytes_max, "{low:?} {new:?} {high:?}");
            *(if step / turn % 2 == 0 { &mut low } else { &mut high }) = new;
        }
    }
    let mut high = [whole(7), whole(5)].concat().into();
    for _ in 0..10 {
        let new = between(&whole(7), &high as &Key);
        assert!(whole(7) < new && new < high);
        high = new;
    }
}
