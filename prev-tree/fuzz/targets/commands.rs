//! Commands on keys, of every type. Each line is one, with spaces between its words.
#![no_main]

use bytes::Bytes;

libfuzzer_sys::fuzz_target!(|text: &[u8]| {
    let words = |line: &[u8]| line.split(|&byte| byte == b' ').map(Bytes::copy_from_slice).collect();
    gateway::run_garbage_commands(text.split(|&byte| byte == b'\n').map(words));
});
