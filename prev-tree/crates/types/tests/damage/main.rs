//! Damaged roots and nodes give errors, and never a panic or a loop. The fuzzer runs the same body.

mod spoil;

use ppool_types as types;
use proptest::collection::vec;
use proptest::prelude::*;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn any_bytes_of_any_type_may_be_damaged(part: usize, at: usize, patch in vec(any::<u8>(), 1..3)) {
        spoil::spoil(part, at, patch.len(), &patch);
    }
}

#[test]
fn every_call_works_without_damage() {
    assert!((0..5).all(|part| spoil::spoil(part, 0, 0, &[])));
}
