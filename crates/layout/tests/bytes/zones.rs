//! Each bucket is in one zone, whatever the level of the index, and each zone has an alarm of its own.

use fabric::wire::Greeting;
use layout::{ALARM_BYTES, Array, Fingerprint, Geometry, Scratch, TagHash, Zones, alarm_in};
use proptest::prelude::*;
use protocol::{Alarm, Generation};

use crate::samples::GEOMETRY;

fn scratch() -> Scratch {
    Scratch::of(Greeting { scratch_bytes: 16 << 20, lease_slots: 2048, ..Greeting::default() })
}

fn geometry(buckets_max: u32) -> impl Strategy<Value = Geometry> {
    (prop_oneof![1..4u32, 1..=8191u32], prop_oneof![1..600u32, 1..=buckets_max])
        .prop_map(|(arrays, buckets_per_partition)| Geometry { arrays, buckets_per_partition, ..GEOMETRY })
}

proptest! {
    /// The mender calms a zone when it has compared these indexes, and a step reads the alarm of its own.
    #[test]
    fn the_indexes_of_all_zones_are_each_bucket_once(geometry in geometry(5000), level in 0..3u8) {
        let (zones, buckets) = (Zones::of(&scratch(), &geometry), geometry.buckets_at(level));
        let mut listed = Vec::new();
        for zone in 0..zones.count {
            listed.extend(zones.indexes(zone, buckets).flatten().map(|index| (index, zone)));
        }
        listed.sort();
        prop_assert!(listed.into_iter().eq((0..buckets).map(|index| (index, zones.zone_of(index)))));
    }

    #[test]
    fn a_key_stays_in_its_zone_when_the_index_doubles(geometry in geometry(1 << 24), tag: u64, level in 0..7u8) {
        let zone_at = |level| Zones::of(&scratch(), &geometry).zone_of(geometry.index_at(level, TagHash(tag)));
        prop_assert_eq!(zone_at(level), zone_at(level + 1));
    }

    #[test]
    fn alarms_overlap_neither_each_other_nor_their_neighbours(geometry in geometry(1 << 30)) {
        let scratch = scratch();
        let zones = Zones::of(&scratch, &geometry);
        let mut end = scratch.request + Scratch::REQUEST_BYTES as u64;
        for array in (0..geometry.arrays).map(Array) {
            for address in (0..zones.count).map(|zone| zones.alarm(array, zone)) {
                prop_assert!(end <= address);
                end = address + ALARM_BYTES as u64;
            }
        }
        prop_assert!(end <= scratch.lane(Fingerprint(0)).post(0));
    }

    #[test]
    fn an_alarm_is_two_words_and_a_box_that_has_booted_is_not_calm(raised: u64, cleared: u64, generation: u64) {
        prop_assert_eq!(alarm_in([raised, cleared].map(u64::to_le_bytes).as_flattened()), Alarm { raised, cleared });
        prop_assert_eq!([0, generation].map(|it| alarm_in(&[0; ALARM_BYTES]).calm(Generation(it))), [None; 2]);
    }
}
