//! The rules of `ACL SETUSER`. A tab ends a rule and a carriage return a command, so a rule may have spaces and newlines.
#![no_main]

use bytes::Bytes;

libfuzzer_sys::fuzz_target!(|text: &[u8]| {
    let rules = |line: &[u8]| line.split(|&byte| byte == b'\t').map(Bytes::copy_from_slice).collect();
    gateway::set_garbage_rules(text.split(|&byte| byte == b'\r').map(rules));
});
