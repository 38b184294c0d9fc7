//! The only source of chance in a run.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::time::Duration;

/// SplitMix64, spelled out so that no library upgrade changes what a seed means.
pub struct Dice {
    seed: u64,
    state: Cell<u64>,
}

fn mix(word: u64) -> u64 {
    let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}

const GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice { seed, state: Cell::new(mix(seed.wrapping_add(GAMMA))) }
    }

    /// Other dice, which depend only on the seed of these and on `name`.
    pub fn named(&self, name: &str) -> Dice {
        Dice::new(name.bytes().fold(self.seed, |seed, byte| mix(seed.wrapping_add(GAMMA)) ^ u64::from(byte)))
    }

    /// From here on the draws depend only on the seed and on `round`, however many came before.
    pub fn begin_round(&self, round: u64) {
        self.state.set(mix(mix(!self.seed) ^ round));
    }

    pub fn word(&self) -> u64 {
        self.state.update(|state| state.wrapping_add(GAMMA));
        mix(self.state.get())
    }

    pub fn below(&self, limit: usize) -> usize {
        ((u128::from(self.word()) * limit as u128) >> 64) as usize
    }

    pub fn within(&self, range: RangeInclusive<usize>) -> usize {
        range.start() + self.below(range.end() - range.start() + 1)
    }

    /// Never true for 0.
    pub fn one_in(&self, count: usize) -> bool {
        count != 0 && self.below(count) == 0
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    pub fn weighted<T: Copy>(&self, choices: &[(T, usize)]) -> Option<T> {
        let mut left = self.below(choices.iter().map(|&(_, weight)| weight).sum());
        let found =
            choices.iter().find(|&&(_, weight)| left.checked_sub(weight).map(|rest| left = rest).is_none());
        found.map(|&(choice, _)| choice)
    }

    pub fn up_to(&self, limit: Duration) -> Duration {
        Duration::from_nanos(self.below(limit.as_nanos() as usize + 1) as u64)
    }

    /// At most `limit`, and about as likely to be of any of the ten binary orders of magnitude below it.
    pub fn any_scale(&self, limit: Duration) -> Duration {
        self.up_to(limit / (1 << self.below(10)))
    }
}
