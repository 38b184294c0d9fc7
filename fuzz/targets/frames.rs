//! Frames to a box.
#![no_main]

libfuzzer_sys::fuzz_target!(|bodies: Vec<&[u8]>| membox::rig::serve_garbage(&bodies));
