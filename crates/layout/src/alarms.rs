//! Where the [alarms](protocol::alarm) are, in a box's scratch space, and which buckets each covers.
//!
//! ```text
//! alarms   for each array, for each zone: raised | cleared
//! ```
//!
//! A child is in its parent's zone, so steps of all maps agree on the zone of a key.

use std::ops::Range;

use protocol::Alarm;

use crate::geometry::{Array, Geometry};
use crate::scratch::{ALARM_BYTES, ALARMS_MAX, Scratch};

/// Smaller zones would take more to watch than to compare.
const ZONE_BUCKETS_MIN: u32 = 256;

/// The zones of one box.
#[derive(Clone, Copy, Debug)]
pub struct Zones {
    start: u64,
    buckets_per_partition: u32,
    /// A zone has two to this power of the buckets that `init` made.
    width_bits: u32,
    /// For each array.
    pub count: u32,
}

impl Zones {
    pub fn of(scratch: &Scratch, geometry: &Geometry) -> Zones {
        let Geometry { buckets_per_partition, arrays, .. } = *geometry;
        let width =
            buckets_per_partition.div_ceil(ALARMS_MAX / arrays).max(ZONE_BUCKETS_MIN).next_power_of_two();
        let count = buckets_per_partition.div_ceil(width);
        let zones = Zones { start: scratch.alarms, buckets_per_partition, width_bits: width.ilog2(), count };
        assert!(
            zones.alarm(Array(arrays), 0) <= scratch.lanes_start,
            "a box's scratch space holds its alarms"
        );
        zones
    }

    /// The zone of the bucket with this index.
    #[inline]
    pub fn zone_of(&self, index: u32) -> u32 {
        (index % self.buckets_per_partition) >> self.width_bits
    }

    #[inline]
    pub fn alarm(&self, array: Array, zone: u32) -> u64 {
        self.start + u64::from(array.0 * self.count + zone) * ALARM_BYTES as u64
    }

    /// The indexes of a zone, in a partition that has `buckets` by now.
    pub fn indexes(self, zone: u32, buckets: u32) -> impl Iterator<Item = Range<u32>> {
        let (start, end) =
            (zone << self.width_bits, ((zone + 1) << self.width_bits).min(self.buckets_per_partition));
        (0..buckets).step_by(self.buckets_per_partition as usize).map(move |first| first + start..first + end)
    }
}

/// The alarm at the start of `bytes`.
#[inline]
pub fn alarm_in(bytes: &[u8]) -> Alarm {
    let word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
    Alarm { raised: word(0), cleared: word(1) }
}
