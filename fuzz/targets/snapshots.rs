//! A Redis snapshot. Its checksum is not looked at, as if somebody had made it fit.
#![no_main]
#![allow(dead_code)]

#[path = "../../crates/ppool/src/backup/file.rs"]
mod file;
#[path = "../../crates/ppool/src/backup/redis_snapshot.rs"]
mod redis_snapshot;

/// The parser allocates whatever a compressed string says that it holds (see docs/guarantees.md). That would end each run
/// within a minute. Such a string begins with 0xc3 and two lengths, and a long length begins with 0x80 or 0x81.
fn may_claim_a_huge_string(bytes: &[u8]) -> bool {
    let is_long = |at: usize| matches!(bytes.get(at), Some(0x80 | 0x81));
    (0..bytes.len()).any(|at| bytes[at] == 0xc3 && [2, 3, 6, 10].iter().any(|offset| is_long(at + offset)))
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if may_claim_a_huge_string(bytes) {
        return;
    }
    let left = redis_snapshot::Left::default();
    if let Ok(entries) = redis_snapshot::entries(bytes, &left) {
        entries.map_while(Result::ok).for_each(drop);
    }
});
