use super::*;

const TOLERANCE_MS: i64 = 2000;
const HOUR_MS: i64 = 3_600_000;
const WALL_MS: u64 = 1_800_000_000_000;

/// One check. Each other process is given as its machine and how far ahead it is. This node is on machine 0.
fn count(belief: &mut Belief, others: &[(u32, i64)]) {
    let all = (0..).zip([(0, 0)].iter().chain(others));
    let votes = all.map(|(process, &(machine, ahead_ms))| (ClockId { machine, process }, ahead_ms)).collect();
    belief.count(&votes, TOLERANCE_MS);
}

/// A new node that has heard the same for a while.
fn after(others: &[(u32, i64)]) -> Belief {
    let mut belief = Belief::default();
    (0..CHECKS_REMEMBERED).for_each(|_| count(&mut belief, others));
    belief
}

/// The pool's time, as distances from this node's wall clock.
fn interval(belief: &Belief) -> (i64, i64) {
    let time = belief.time(WALL_MS);
    (time.earliest_ms as i64 - WALL_MS as i64, time.latest_ms as i64 - WALL_MS as i64)
}

#[test]
fn nothing_expires_before_another_node_has_been_heard() {
    assert!(!after(&[]).time(WALL_MS).has_passed(Some(1)));
    assert!(after(&[(1, 300)]).time(WALL_MS).has_passed(Some(WALL_MS)));
}

#[test]
fn a_fast_or_slow_clock_takes_the_time_of_the_majority_and_keeps_it_when_alone() {
    for off_ms in [HOUR_MS, -HOUR_MS] {
        let mut belief = after(&[(1, off_ms), (2, off_ms + 100)]);
        (0..10).for_each(|_| count(&mut belief, &[]));
        assert_eq!(interval(&belief), (off_ms, off_ms));
        assert!(belief.disagrees(TOLERANCE_MS));
    }
    assert!(!after(&[(1, HOUR_MS), (2, 100)]).disagrees(TOLERANCE_MS));
}

#[test]
fn the_processes_of_one_machine_do_not_outvote_two_machines() {
    let belief = after(&[(0, 0), (0, 0), (0, 0), (1, -HOUR_MS), (2, -HOUR_MS)]);
    assert_eq!(interval(&belief), (-HOUR_MS, -HOUR_MS));
}

#[test]
fn a_tie_widens_the_time_of_a_new_node_and_leaves_a_confirmed_one_as_it_was() {
    assert_eq!(interval(&after(&[(1, HOUR_MS)])), (0, HOUR_MS));
    assert_eq!(interval(&after(&[(1, -HOUR_MS)])), (-HOUR_MS, 0));
    let mut belief = after(&[(1, 0)]);
    count(&mut belief, &[(2, -HOUR_MS)]);
    assert_eq!(interval(&belief), (0, 0));
    assert!(belief.disagrees(TOLERANCE_MS));
}

/// This node's clock is fast, as was that of a node that has died. That one's last reading arrives late.
#[test]
fn the_last_reading_of_a_dead_node_makes_no_majority() {
    let (dead, sound) = ((1, 0), (2, -HOUR_MS));
    for first_check in [&[dead, sound][..], &[dead]] {
        let mut belief = Belief::default();
        count(&mut belief, first_check);
        for check in [&[dead, sound][..], &[sound], &[], &[sound]] {
            count(&mut belief, check);
            assert!(!belief.time(WALL_MS).has_passed(Some(WALL_MS - HOUR_MS as u64 + 1)));
        }
    }
}

#[test]
fn a_new_node_that_two_others_agree_with_is_not_swayed_by_a_later_tie() {
    let mut belief = Belief::default();
    count(&mut belief, &[(1, 0), (2, 100)]);
    count(&mut belief, &[(3, HOUR_MS)]);
    assert_eq!(interval(&belief), (0, 0));
}

#[test]
fn a_later_time_expires_keys_only_after_several_checks_in_a_row() {
    let mut belief = after(&[(1, 0)]);
    for _ in 1..CHECKS_REMEMBERED {
        count(&mut belief, &[(2, HOUR_MS), (3, HOUR_MS)]);
        assert_eq!(interval(&belief), (0, HOUR_MS));
    }
    count(&mut belief, &[(2, HOUR_MS), (3, HOUR_MS)]);
    assert_eq!(interval(&belief), (HOUR_MS, HOUR_MS));
}

#[test]
fn a_jump_is_cancelled_at_once_and_a_pause_is_not_a_jump() {
    let mut belief = after(&[(1, 0)]);
    belief.note_clocks(WALL_MS, Time::ZERO, TOLERANCE_MS);
    belief.note_clocks(WALL_MS + 60_000, Time::from_secs(60), TOLERANCE_MS);
    assert_eq!(interval(&belief), (0, 0));
    belief.note_clocks(WALL_MS + 60_000 + HOUR_MS as u64, Time::from_secs(60), TOLERANCE_MS);
    assert_eq!(interval(&belief), (-HOUR_MS, -HOUR_MS));
    assert!(belief.disagrees(TOLERANCE_MS));
}
