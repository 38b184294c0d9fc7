use super::*;

const TOLERANCE_MS: i64 = 2000;
const HOUR_MS: i64 = 3_600_000;
const WALL_MS: i64 = 1_800_000_000_000;
const CHECK_MS: i64 = 500;
const LONGEST_PROBATION_CHECKS: usize = (probation::PROBATION_MS_MAX / CHECK_MS) as usize;

/// A node on machine 0. All clocks are given as distances from its wall clock as that was at the start.
struct Node {
    keeper: Timekeeper,
    own: Own,
}

impl Node {
    fn new() -> Node {
        let mut keeper = Timekeeper::new(Voter { machine: 0, process: 0 }, TOLERANCE_MS);
        keeper.is_synchronised = true;
        Node { keeper, own: Own { steady_ms: 0, wall_ms: WALL_MS, ..Own::default() } }
    }

    /// A new node that has heard the same for a while.
    fn after(others: &[(u32, i64)]) -> Node {
        let mut node = Node::new();
        node.hears(others, CHECKS_REMEMBERED);
        node
    }

    /// Each other process is given as its machine and how far ahead it is. None keeps a time.
    fn hears(&mut self, others: &[(u32, i64)], checks: usize) {
        self.hears_keepers(others, None, checks);
    }

    fn hears_keepers(&mut self, others: &[(u32, i64)], kept_ms: Option<i64>, checks: usize) {
        let kept_ms = kept_ms.map(|kept_ms| WALL_MS + kept_ms);
        let vote = |(process, &(machine, ahead_ms))| {
            (Voter { machine, process }, Vote { wall_ms: WALL_MS + ahead_ms, kept_ms })
        };
        for _ in 0..checks {
            self.own.steady_ms += CHECK_MS;
            self.keeper.count(&(1..).zip(others).map(vote).collect(), self.own);
        }
    }

    fn set_clock(&mut self, ahead_ms: i64) {
        self.own.wall_ms = WALL_MS + ahead_ms;
    }

    fn time(&self) -> PoolTime {
        self.keeper.time(self.own)
    }

    fn deadline(&self, ahead_ms: i64) -> Option<u64> {
        Some((WALL_MS + self.own.steady_ms + ahead_ms) as u64)
    }

    fn interval(&self) -> (i64, i64) {
        let ahead_ms = |unix_ms: u64| unix_ms as i64 - WALL_MS - self.own.steady_ms;
        (ahead_ms(self.time().earliest_ms), ahead_ms(self.time().latest_ms))
    }

    fn disagrees(&self) -> bool {
        self.keeper.disagrees(self.own)
    }
}

#[test]
fn nothing_expires_before_another_node_has_been_heard() {
    assert!(!Node::after(&[]).time().has_passed(Some(1)));
    let node = Node::after(&[(1, 300)]);
    assert!(node.time().has_passed(node.deadline(0)));
}

#[test]
fn a_fast_or_slow_clock_takes_the_time_of_the_majority_and_keeps_it_when_alone() {
    for off_ms in [HOUR_MS, -HOUR_MS] {
        let mut node = Node::after(&[(1, off_ms), (2, off_ms)]);
        node.hears(&[], 10);
        assert_eq!(node.interval(), (off_ms, off_ms));
        assert!(node.disagrees());
    }
    assert!(!Node::after(&[(1, HOUR_MS), (2, 100)]).disagrees());
}

#[test]
fn the_processes_of_one_machine_do_not_outvote_two_machines() {
    let node = Node::after(&[(0, 0), (0, 0), (0, 0), (1, -HOUR_MS), (2, -HOUR_MS)]);
    assert_eq!(node.interval(), (-HOUR_MS, -HOUR_MS));
}

#[test]
fn a_tie_widens_the_time_of_a_new_node_and_leaves_a_confirmed_one_as_it_was() {
    assert_eq!(Node::after(&[(1, HOUR_MS)]).interval(), (0, HOUR_MS));
    assert_eq!(Node::after(&[(1, -HOUR_MS)]).interval(), (-HOUR_MS, 0));
    let mut node = Node::after(&[(1, 0)]);
    node.hears(&[(2, -HOUR_MS)], 10);
    assert_eq!(node.interval(), (0, 0));
}

#[test]
fn one_machine_against_one_deletes_by_the_earlier_clock_and_serves_by_the_kept_one() {
    for off_ms in [HOUR_MS, -HOUR_MS] {
        let mut node = Node::after(&[(0, 0)]);
        node.hears(&[(1, off_ms), (1, off_ms), (1, off_ms)], 10);
        assert_eq!(node.interval(), (off_ms.min(0), off_ms.max(0)));
        assert!(node.disagrees() && node.time().is_vague());
        assert!(!node.time().is_disputed(node.deadline(1)));
        assert_eq!(node.time().is_disputed(node.deadline(-1)), off_ms < 0);
    }
}

#[test]
fn in_a_tie_a_node_tells_no_time_and_counts_from_the_latest() {
    for (own_ms, other_ms) in [(0, HOUR_MS), (0, -HOUR_MS), (HOUR_MS, 0), (-HOUR_MS, 0)] {
        let mut node = Node::new();
        node.set_clock(own_ms);
        node.hears_keepers(&[(1, other_ms)], Some(0), 10);
        assert!(node.time().is_vague());
        assert_eq!(node.time().told_ms(), None);
        assert_eq!(node.time().start_ms(), node.deadline(own_ms.max(other_ms)));
    }
}

/// This node's clock is fast, as was that of a node that has died. That one's last reading arrives late.
#[test]
fn the_last_reading_of_a_dead_node_makes_no_majority() {
    let (dead, sound) = ((1, 0), (2, -HOUR_MS));
    for first_check in [&[dead, sound][..], &[dead]] {
        let mut node = Node::new();
        node.hears(first_check, 1);
        for check in [&[dead, sound][..], &[sound], &[], &[sound]] {
            node.hears(check, 1);
            assert!(!node.time().has_passed(node.deadline(1 - HOUR_MS)));
        }
    }
}

#[test]
fn a_new_node_that_two_others_agree_with_is_not_swayed_by_a_later_tie() {
    let mut node = Node::new();
    node.hears(&[(1, 0), (2, 100)], 1);
    node.hears(&[(3, HOUR_MS)], 1);
    assert_eq!(node.interval(), (0, 0));
}

#[test]
fn a_later_time_expires_keys_only_after_several_checks_in_a_row() {
    let mut node = Node::after(&[(1, 0)]);
    for _ in 1..CHECKS_REMEMBERED {
        node.hears(&[(1, HOUR_MS), (2, HOUR_MS)], 1);
        assert_eq!(node.interval(), (0, HOUR_MS));
        assert!(node.time().is_disputed(node.deadline(1)));
    }
    node.hears(&[(1, HOUR_MS), (2, HOUR_MS)], 1);
    assert_eq!(node.interval(), (HOUR_MS, HOUR_MS));
}

#[test]
fn those_who_fall_silent_go_on_voting() {
    let mut node = Node::after(&[(1, 0), (2, 0)]);
    node.hears(&[(3, HOUR_MS), (4, HOUR_MS)], 100);
    assert_eq!(node.interval(), (0, 0));
}

#[test]
fn a_jump_is_doubted_until_the_others_have_spoken_and_a_pause_is_not_a_jump() {
    let mut node = Node::after(&[(1, 0), (2, 0)]);
    node.own.steady_ms += 60_000;
    assert_eq!(node.interval(), (0, 0));
    node.set_clock(HOUR_MS);
    node.hears(&[], 10);
    assert_eq!(node.interval(), (0, HOUR_MS));
    assert!(node.time().is_disputed(node.deadline(1)));
    node.hears(&[(1, 0), (2, 0)], 1);
    assert_eq!(node.interval(), (0, 0));
    assert!(node.disagrees());
}

#[test]
fn a_step_of_a_slow_clock_may_be_a_pause_too() {
    let mut node = Node::after(&[(1, HOUR_MS), (2, HOUR_MS)]);
    node.set_clock(60_000);
    assert!(node.time().is_disputed(node.deadline(HOUR_MS + 60_000)));
}

#[test]
fn a_machine_believes_its_own_jump_only_after_the_longest_probation() {
    let mut node = Node::after(&[(0, 0), (0, 0)]);
    node.set_clock(HOUR_MS);
    node.hears(&[(0, HOUR_MS), (0, HOUR_MS)], LONGEST_PROBATION_CHECKS);
    assert_eq!((node.interval(), node.time().told_ms()), ((0, HOUR_MS), None));
    node.hears(&[(0, HOUR_MS), (0, HOUR_MS)], 1);
    assert_eq!(node.interval(), (HOUR_MS, HOUR_MS));
}

#[test]
fn a_step_forward_of_all_clocks_is_soon_told_but_cuts_no_hold_short() {
    for machine in [0, 1] {
        let mut node = Node::after(&[(machine, 0)]);
        node.set_clock(4000);
        node.hears_keepers(&[(machine, 4000)], Some(0), 8);
        assert_eq!((node.time().told_ms(), node.time().start_ms()), (None, node.deadline(4000)));
        node.hears_keepers(&[(machine, 4000)], Some(0), LONGEST_PROBATION_CHECKS - 8);
        assert_eq!((node.interval(), node.time().told_ms()), ((0, 4000), node.deadline(4000)));
        node.hears_keepers(&[(machine, 4000)], Some(0), 1);
        assert!(!node.disagrees());
    }
}

#[test]
fn a_step_back_is_believed_after_its_own_length_unless_a_machine_is_silent() {
    for (machine, checks) in [(0, 8), (1, LONGEST_PROBATION_CHECKS)] {
        let mut node = Node::after(&[(machine, 0)]);
        node.set_clock(-4000);
        node.hears(&[], checks);
        assert_eq!(node.interval(), (-4000, 0));
        node.hears(&[], 1);
        assert!(!node.keeper.remember(Voter { machine, process: 1 }, WALL_MS, node.own));
        assert_eq!(node.interval(), (-4000, -4000));
    }
}

#[test]
fn a_tie_ends_with_the_kept_time_though_checks_miss_a_voter() {
    for (own_ms, other_ms) in [(0, 9000), (0, -9000), (9000, 0), (-9000, 0)] {
        let mut node = Node::after(&[(1, 0)]);
        node.set_clock(own_ms);
        for round in 0..100 {
            node.hears_keepers(&[(1, other_ms)], Some(0), 5);
            node.hears(&[], 1);
            assert!(round < 4 || node.interval() == (0, 0), "{:?} in round {round}", node.interval());
        }
    }
}

#[test]
fn a_tie_of_new_nodes_ends_with_the_earlier_clock_unless_that_is_behind_the_boxes() {
    for (other_ms, winner_ms) in [(HOUR_MS, 0), (-60_000, -60_000), (-HOUR_MS, 0)] {
        let mut node = Node::new();
        node.keeper.remember(Voter { machine: 2, process: 2 }, WALL_MS - 100_000, node.own);
        node.hears(&[(1, other_ms)], LONGEST_PROBATION_CHECKS);
        assert_eq!(node.time().told_ms(), None);
        node.hears(&[(1, other_ms)], 10);
        assert_eq!(node.interval(), (winner_ms, winner_ms));
    }
}

#[test]
fn an_unsynchronised_clock_deletes_nothing_until_the_longest_probation_ends_or_its_host_vouches_for_it() {
    for is_vouched in [false, true] {
        let mut node = Node::new();
        node.keeper.is_synchronised = false;
        node.keeper.remember(Voter { machine: 1, process: 1 }, WALL_MS - 5000, node.own);
        node.hears(&[], 2);
        node.keeper.go_on_if_alone(node.own);
        node.hears(&[], if is_vouched { 20 } else { LONGEST_PROBATION_CHECKS - 1 });
        assert_eq!(node.interval(), (-5000, 0));
        node.keeper.is_synchronised = is_vouched;
        node.hears(&[], 1);
        assert_eq!(node.interval(), (0, 0));
    }
}

#[test]
fn a_node_that_is_behind_looks_again_before_it_starts_a_time_to_live_and_allows_for_an_old_reading() {
    let mut node = Node::after(&[(1, 0)]);
    node.keeper.remember(Voter { machine: 1, process: 1 }, WALL_MS + 60_000, node.own);
    assert_eq!(node.time().start_ms(), None);
    node.hears(&[], LONGEST_PROBATION_CHECKS);
    assert_eq!(node.time().start_ms(), node.deadline(120_000));
    node.hears(&[], 1);
    assert!(!node.disagrees());
}

#[test]
fn steps_however_small_move_the_time_by_a_thousandth_at_most() {
    for step_ms in [5, 1500] {
        let mut node = Node::after(&[(0, 0)]);
        for ahead_ms in (1..=1000).map(|steps| steps * step_ms) {
            node.set_clock(ahead_ms);
            node.hears(&[(0, ahead_ms)], 1);
        }
        assert!(node.interval().0 <= CHECK_MS, "{:?}", node.interval());
    }
}

#[test]
fn the_processes_of_a_creeping_machine_do_not_pull_each_other_along() {
    let mut node = Node::after(&[(1, 0), (2, 0)]);
    for ahead_ms in [1900, 3800] {
        node.set_clock(ahead_ms);
        node.hears(&[(0, ahead_ms), (0, ahead_ms), (0, ahead_ms), (1, 0), (2, 0)], 1);
        assert!(!node.time().has_passed(node.deadline(TOLERANCE_MS)), "{:?}", node.interval());
    }
}

#[test]
fn a_node_that_may_be_behind_serves_no_deadline_until_a_second_machine_has_spoken() {
    let mut node = Node::after(&[(1, 0), (2, 0)]);
    assert!(node.keeper.remember(Voter { machine: 1, process: 1 }, WALL_MS + 60_000, node.own));
    node.hears(&[(0, 0), (0, 0)], 100);
    assert!(node.time().is_disputed(node.deadline(HOUR_MS)) && node.keeper.vouched_ms(node.own).is_none());
    node.hears(&[(2, 0)], 1);
    assert!(!node.keeper.remember(Voter { machine: 1, process: 1 }, WALL_MS + 60_000, node.own));
    assert_eq!(node.interval(), (0, 0));
}

#[test]
fn a_new_node_keeps_the_time_that_the_others_keep() {
    let mut node = Node::new();
    node.hears_keepers(&[(0, 0), (0, 0)], Some(-HOUR_MS), 100);
    assert_eq!(node.interval(), (-HOUR_MS, 0));
}

#[test]
fn a_lone_clock_that_is_far_from_the_pools_last_time_is_on_probation() {
    for (gap_ms, probation_ms) in [(60_000, 60_000), (HOUR_MS, 600_000), (-HOUR_MS, 600_000)] {
        let mut node = Node::new();
        node.keeper.remember(Voter { machine: 1, process: 1 }, WALL_MS - gap_ms, node.own);
        node.hears(&[], 2);
        node.keeper.go_on_if_alone(node.own);
        node.hears(&[], (probation_ms / CHECK_MS) as usize - 1);
        // Nothing says how old the last reading is, so a slow clock may be further behind than that.
        assert_eq!(node.interval(), if gap_ms > 0 { (-gap_ms, 0) } else { (0, probation_ms - gap_ms) });
        assert_eq!(node.time().is_disputed(node.deadline(2 * HOUR_MS)), gap_ms < 0);
        node.hears(&[], 1);
        assert_eq!(node.interval(), (0, 0));
    }
}

#[test]
fn a_clock_that_is_set_begins_its_probation_anew() {
    let mut node = Node::new();
    node.keeper.remember(Voter { machine: 1, process: 1 }, WALL_MS - HOUR_MS, node.own);
    node.hears(&[], 2);
    node.keeper.go_on_if_alone(node.own);
    node.hears(&[], 1000);
    node.set_clock(60_000 - HOUR_MS);
    node.hears(&[], 100);
    assert_eq!(node.interval(), (-HOUR_MS, 60_000 - HOUR_MS));
}

#[test]
fn a_clock_that_is_set_to_the_last_reading_amid_its_probation_is_not_believed_at_once() {
    let mut node = Node::new();
    node.keeper.remember(Voter { machine: 1, process: 1 }, WALL_MS - HOUR_MS, node.own);
    node.hears(&[], 2);
    node.keeper.go_on_if_alone(node.own);
    node.set_clock(-HOUR_MS);
    for _ in 0..CHECKS_REMEMBERED {
        assert!(node.time().is_vague());
        node.hears(&[], 1);
    }
    assert_eq!(node.interval(), (-HOUR_MS, -HOUR_MS));
}

#[test]
fn a_clock_that_is_set_again_is_doubted_for_as_many_checks_again() {
    for checks_between in 1..2 * CHECKS_REMEMBERED {
        let mut node = Node::new();
        node.keeper.remember(Voter { machine: 1, process: 1 }, WALL_MS - HOUR_MS, node.own);
        node.hears(&[], 2);
        node.keeper.go_on_if_alone(node.own);
        node.set_clock(HOUR_MS);
        node.hears(&[], checks_between);
        node.set_clock(-HOUR_MS);
        for _ in 0..CHECKS_REMEMBERED {
            assert!(
                node.time().is_vague(),
                "it is believed early, {checks_between} checks after the first step"
            );
            node.hears(&[], 1);
        }
        assert_eq!(node.interval(), (-HOUR_MS, -HOUR_MS));
    }
}

#[test]
fn one_reading_that_arrives_late_refuses_nothing_but_a_second_does() {
    for others in [&[1][..], &[1, 2]] {
        let all_at = |ahead_ms| Vec::from_iter(others.iter().map(|&machine| (machine, ahead_ms)));
        let mut node = Node::after(&all_at(0));
        node.hears(&all_at(0), CHECKS_REMEMBERED);
        node.hears(&all_at(-5000), 1);
        assert_eq!(node.interval(), (0, 0));
        node.hears(&all_at(0), 1);
        node.hears(&all_at(-5000), 1);
        assert_eq!(node.interval(), (-5000, 0));
    }
}

#[test]
fn no_hold_begins_by_a_step_that_two_machines_are_about_to_outvote() {
    let others = [(1, 0), (2, 0)];
    for (heard, start_ms) in [(&others[..], 0), (&[], HOUR_MS)] {
        let mut node = Node::after(&others);
        node.set_clock(HOUR_MS);
        assert_eq!(node.time().start_ms(), None);
        node.hears(heard, 1);
        assert_eq!(node.time().start_ms(), node.deadline(start_ms));
    }
}

#[test]
fn a_new_node_whose_clock_is_set_twice_counts_a_hold_from_its_first_clock_too() {
    let mut node = Node::new();
    node.keeper.remember(Voter { machine: 1, process: 1 }, WALL_MS - HOUR_MS, node.own);
    node.hears(&[], 2);
    node.keeper.go_on_if_alone(node.own);
    node.set_clock(-HOUR_MS / 2);
    node.hears(&[], CHECKS_REMEMBERED);
    node.set_clock(-HOUR_MS);
    assert_eq!(node.time().start_ms(), node.deadline(0));
}
