//! Sound disks that cannot pass, because too many of their witnesses have lost their notes.

use super::*;

/// With five boxes and `THIRD` down, that leaves each other holder two notes of five.
const REST_LOSE_NOTES: Event = Do(|story| {
    for model in story.each(REST) {
        layout::Series::NOTES.step_by(8).for_each(|address| model.damage(address, 0));
    }
});

const LEADS: Event = Do(|story| assert!(leading_mender(&story.pool).is_some(), "no mender leads"));

// The first mender has passed the disks, and would fill their notes in.
stories! {
    disks_whose_notes_are_lost_get_a_new_series(four):
        Put, Wait(2000), KillMender, Empty(REST | WITNESS), StartMender, Wait(10_000), Down(THIRD), Served;
    a_drain_leaves_the_votes_to_no_bare_majority_that_has_not_passed(five):
        Put, Wait(2000), KillMender, Down(THIRD), REST_LOSE_NOTES, StartMender, Wait(2000), Drain(REST), Wait(10_000), LEADS,
        Up(THIRD), Await(|map| map.members().count() == 4), Recovers;
    a_drained_witness_stays_for_disks_that_cannot_pass_without_it(five):
        Put, Wait(2000), KillMender, Down(THIRD), REST_LOSE_NOTES, StartMender, Wait(2000), Drain(WITNESS), Wait(10_000),
        KillMender, Up(THIRD), Served;
}
