//! A collection's root and nodes, and every type's calls on what they decode to.
#![no_main]

#[path = "../../crates/types/tests/damage/spoil.rs"]
mod spoil;

use ::types;

libfuzzer_sys::fuzz_target!(|input: (u8, u16, u8, &[u8])| {
    let (part, at, cut, patch) = input;
    spoil::spoil(part.into(), at.into(), cut.into(), patch);
});
