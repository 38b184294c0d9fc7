//! A Redis snapshot. Its checksum is not looked at, as if somebody had made it fit.
#![no_main]
#![allow(dead_code)]

#[path = "../../crates/ppool/src/backup/file.rs"]
mod file;
#[path = "../../crates/ppool/src/backup/redis_snapshot.rs"]
mod redis_snapshot;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(entries) = redis_snapshot::entries(std::io::Read::take(bytes, bytes.len() as u64), &|_, _| ()) {
        entries.map_while(Result::ok).for_each(drop);
    }
});
