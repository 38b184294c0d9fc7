//! What is read from a box: records, slots, lists of holes, labels and maps.
#![no_main]

#[path = "../../crates/layout/tests/bytes/decoders.rs"]
mod decoders;
#[allow(dead_code)]
#[path = "../../crates/layout/tests/bytes/samples.rs"]
mod samples;

libfuzzer_sys::fuzz_target!(|input: (u8, [u64; 3], &[u8])| {
    let (kind, [first, second, third], bytes) = input;
    match kind % 5 {
        0 => decoders::noise(first, bytes),
        1 => decoders::slot(first, second, third),
        2 => decoders::record(first as u16, second as u8, bytes),
        3 => decoders::holes(first as u32, bytes),
        _ => decoders::label(first as usize, bytes),
    }
});
