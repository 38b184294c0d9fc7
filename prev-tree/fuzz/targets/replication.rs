//! What a source sends to `ppool follow`. Its offset is the count of the bytes that have been read.
#![no_main]
#![allow(dead_code)]

#[path = "../../crates/ppool/src/follow/wire.rs"]
mod wire;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    _ = wire::Wire::new(bytes).copy_snapshot(&mut Vec::new());
    let mut wire = wire::Wire::new(bytes);
    while let Ok(words) = wire.command() {
        assert_eq!(wire.read_bytes as usize + wire.input.len(), bytes.len());
        _ = gateway::replay::Write::new(words).map(|write| (write.is_blind(), write.written_keys().count()));
    }
});
