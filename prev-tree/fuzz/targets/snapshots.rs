//! A Redis snapshot, and a payload of RESTORE. Their checksums are taken to fit, as if somebody had seen to that.
#![no_main]

use crc_fast::{CrcAlgorithm, checksum};
use rdb::{Room, Value};
use tree::{CollectionId, Root};
use types::Collection;

const ROOM_BYTES: u64 = 16 << 20;

/// Whatever a pool takes, it can dump, and restore from that.
fn take(value: Value) {
    let mut root = Root::new(CollectionId(0));
    if value.fill(Collection::in_memory(&mut root), &mut None).is_ok() && !root.is_empty() {
        let dumped = rdb::dump(&Value::of(Collection::in_memory(&mut root), &mut None).unwrap());
        assert_eq!(rdb::dump(&rdb::restore(&dumped, &mut Room(u64::MAX)).unwrap().unwrap()), dumped);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for (header, version) in [(b"REDIS0017", 17u16), (b"VALKEY081", 81)] {
        let snapshot = [header, bytes].concat();
        let mut reader = rdb::Reader::new(&snapshot[..], ROOM_BYTES).unwrap();
        while let Ok(Some(key)) = reader.next_key() {
            take(key.value);
        }
        let mut payload = [bytes, &version.to_le_bytes()].concat();
        payload.extend(checksum(CrcAlgorithm::Crc64Redis, &payload).to_le_bytes());
        rdb::restore(&payload, &mut Room(ROOM_BYTES)).unwrap().into_iter().for_each(take);
    }
});
