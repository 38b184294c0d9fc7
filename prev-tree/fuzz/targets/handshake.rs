//! A handshake between a server and a box, with an attacker in the middle.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: ([u8; 2], &[u8], &[u8])| {
    // Each direction begins with a number of unchanged bytes, so that the later checks are reached too.
    let (unchanged, to_box, to_server) = input;
    let mask = |unchanged: u8, noise: &[u8]| [&vec![0; unchanged.into()], noise].concat();
    fabric::tcp::tampering::tamper_with_handshake(&mask(unchanged[0], to_box), &mask(unchanged[1], to_server));
});
