//! The heir's heap and nameplate are lost too, so that only its slots and words tell of the forgotten move. The third box is
//! given up, so nothing else makes the keys wait.

use super::*;

fn slots_alone_tell(deed: DeedIs) {
    recovers_a_map_from_before_a_move(deed, Second::IsGivenUp, true);
}

#[test]
fn slots_alone_show_that_an_array_without_an_owner_is_not_free() {
    slots_alone_tell(DeedIs::Blank);
}

#[test]
fn slots_alone_show_that_an_array_was_not_left_behind() {
    slots_alone_tell(DeedIs::GoneBack);
}

#[test]
fn slots_alone_show_that_an_array_has_had_another_owner() {
    slots_alone_tell(DeedIs::GoneBackWithFirstSlot);
}
