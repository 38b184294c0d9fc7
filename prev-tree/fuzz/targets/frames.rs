//! Frames to a box.
#![no_main]

libfuzzer_sys::fuzz_target!(|body: &[u8]| membox::rig::serve_garbage(body));
