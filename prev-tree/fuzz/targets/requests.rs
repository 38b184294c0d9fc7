//! What a client sends to a gateway.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: (u8, bool, &[u8])| {
    let (cut, authenticated, stream) = input;
    gateway::parse_garbage(stream, usize::from(cut) + 1, authenticated);
});
