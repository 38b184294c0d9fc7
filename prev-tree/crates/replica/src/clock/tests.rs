use super::*;

#[test]
fn a_clock_that_shares_its_place_on_every_board_is_heard_all_the_same() {
    let (one, other) = (ClockId { machine: 7, process: 0 }, ClockId { machine: 7, process: 0xa5a5_a318 });
    let shares = |beats| {
        let mut boards = BoxId::all().take(BOARDS).enumerate();
        boards.all(|(board, box_id)| place(one, box_id, board, beats) == place(other, box_id, board, beats))
    };
    assert!(shares(0) && (0..32).filter(|&beats| shares(beats)).count() < 8);
}
