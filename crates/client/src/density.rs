//! How many slots a page of a scan should read. Keys are spread evenly, so the last few pages tell.

use std::cell::Cell;

const SLOTS_MIN: u32 = 16;
const SLOTS_MAX: u32 = 8192;
/// How much a page counts beside the next.
const FADING: f32 = 0.75;

/// The slots that were walked, and the occupied buckets among them.
#[derive(Default)]
pub struct Density(Cell<(f32, f32)>);

impl Density {
    pub fn note(&self, slots: u32, occupied: usize) {
        self.0.update(|before| (before.0 * FADING + slots as f32, before.1 * FADING + occupied as f32));
    }

    /// About so many slots have `wanted` occupied buckets.
    pub fn slots_for(&self, wanted: usize) -> u32 {
        match self.0.get() {
            (_, 0.0) => SLOTS_MAX,
            (slots, occupied) => ((wanted as f32 * slots / occupied) as u32).clamp(SLOTS_MIN, SLOTS_MAX),
        }
    }
}
