//! A scan of only some hash slots, which is how a gateway in a cluster lists its keys.
//!
//! The share is part of the cursor. So a scan lists the share that it began with, whichever server goes on with it.

use std::ops::{Range, RangeInclusive};
use std::rc::Rc;

use bytes::Bytes;
use fabric::Time;
use layout::{Bucket, Geometry, HashSlot, LEVEL_MAX, PartitionId};

use crate::error::Error;
use crate::scan::{self, Position};
use crate::shared::Shared;

const GRAIN_SLOTS: usize = HashSlot::COUNT / Share::GRAINS;
/// How many shares a cursor can tell apart. It leaves cursors below 2^53, which JavaScript's clients need, in a pool
/// of up to 2^34 buckets.
const SHARES: u64 = (Share::GRAINS * Share::GRAINS) as u64;

/// A run of hash slots, in whole **grains**. It may be empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    start: usize,
    end: usize,
}

impl Share {
    /// How many the hash slots make.
    pub const GRAINS: usize = 512;
    /// The whole pool.
    pub const ALL: Share = Share { start: 0, end: Share::GRAINS };

    /// Panics if there are no such grains.
    pub fn of_grains(Range { start, end }: Range<usize>) -> Share {
        assert!(start <= end && end <= Share::GRAINS);
        Share { start, end }
    }

    /// The share of the scan that has given this cursor. `None` for 0.
    pub fn of_cursor(cursor: u64) -> Option<Share> {
        let code = (cursor % SHARES) as usize;
        let (start, end) = (code / Share::GRAINS, code % Share::GRAINS + 1);
        (cursor >= SHARES && start < end).then_some(Share { start, end })
    }

    /// Its hash slots.
    pub fn slots(self) -> Range<usize> {
        self.start * GRAIN_SLOTS..self.end * GRAIN_SLOTS
    }

    /// Whether it has no hash slot.
    pub fn is_empty(self) -> bool {
        self.start == self.end
    }

    pub(crate) fn has(self, key: &[u8]) -> bool {
        self.slots().contains(&HashSlot::of(key).index())
    }

    /// Those that hold its keys. The first and the last may hold others too. It must not be empty.
    pub(crate) fn partitions(self, geometry: &Geometry) -> RangeInclusive<u32> {
        let partition = |slot: usize| HashSlot(slot as u16).run(geometry.partitions as usize) as u32;
        partition(self.slots().start)..=partition(self.slots().end - 1)
    }

    pub(crate) fn random_cursor(self, shared: &Shared) -> u64 {
        if self.is_empty() {
            return 0;
        }
        let (geometry, below) = (&shared.node.geometry, |end: u32| shared.host().random() as u32 % end);
        let (first, last) = self.partitions(geometry).into_inner();
        let partition = PartitionId(first + below(last - first + 1));
        let level = shared.node.map().partition(partition).growth.level();
        let bucket = Bucket { partition, index: below(geometry.buckets_at(level)) };
        self.cursor_at(geometry, Position { bucket, level })
    }

    /// The buckets of each level are numbered from that level's width on, so one number says both level and index.
    fn cursor_at(self, geometry: &Geometry, Position { bucket, level }: Position) -> u64 {
        let number = u64::from(geometry.buckets_at(level)) + u64::from(bucket.index);
        let place = number * u64::from(geometry.partitions) + u64::from(bucket.partition.0);
        place * SHARES + (self.start * Share::GRAINS + self.end - 1) as u64
    }
}

/// `None` for a cursor that no scan has given.
fn position_of(geometry: &Geometry, cursor: u64) -> Option<Position> {
    let (place, partitions) = (cursor / SHARES, u64::from(geometry.partitions));
    let (number, first_width) = (place / partitions, u64::from(geometry.buckets_per_partition));
    let level = (number / first_width).checked_ilog2().filter(|&level| level <= LEVEL_MAX.into())?;
    let index = u32::try_from(number - (first_width << level)).ok()?;
    let bucket = Bucket { partition: PartitionId((place % partitions) as u32), index };
    Some(Position { bucket, level: level as u8 })
}

/// As [`scan::page_of_keys`], for the keys of `share`. That must be the share of the `cursor`, unless this is 0.
pub async fn page(
    shared: &Rc<Shared>,
    share: Share,
    cursor: u64,
    count: usize,
    deadline: Time,
) -> Result<(u64, Vec<Bytes>), Error> {
    let geometry = &shared.node.geometry;
    let from = match cursor {
        _ if share.is_empty() => None,
        0 => Some(Position::start_of(*share.partitions(geometry).start())),
        _ => position_of(geometry, cursor),
    };
    let Some(from) = from else { return Ok((0, Vec::new())) };
    let (next, mut keys) = scan::page_of_keys(shared, from.to_cursor(), count, deadline).await?;
    keys.retain(|key| share.has(key));
    let at = Position::of_cursor(next);
    let goes_on = next != 0 && share.partitions(geometry).contains(&at.bucket.partition.0);
    Ok((if goes_on { share.cursor_at(geometry, at) } else { 0 }, keys))
}

#[test]
fn a_cursor_keeps_its_share_and_its_position_in_53_bits() {
    let geometry = Geometry {
        hash_key: [0; 2],
        seed: 0,
        partitions: 1000,
        buckets_per_partition: 1000,
        arrays: 1,
        segment_bytes: 1024,
    };
    for share in [0..1, 0..512, 170..341, 511..512].map(Share::of_grains) {
        for (level, partition, index) in
            [(0, 0, 0), (0, 7, 999), (1, 0, 1), (1, 999, 0), (14, 999, 16_383_999)]
        {
            let at = Position { bucket: Bucket { partition: PartitionId(partition), index }, level };
            let cursor = share.cursor_at(&geometry, at);
            assert_eq!((Share::of_cursor(cursor), position_of(&geometry, cursor)), (Some(share), Some(at)));
            assert!(cursor < 1 << 53);
        }
    }
    assert_eq!([1, SHARES, u64::MAX].map(|cursor| position_of(&geometry, cursor)), [None; 3]);
}
