//! What another gateway sends over a link, once it has proved that it knows the secret.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| gateway::hear_garbage(bytes));
