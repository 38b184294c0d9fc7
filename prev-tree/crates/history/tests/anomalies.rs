//! Each kind of anomaly in its smallest form, most beside the nearest history that is right.

use ppool_history::Condition::{Absent, At, Present};
use ppool_history::Outcome::{Done, NotDone, Unknown};
use ppool_history::Reply::{Applied, AppliedAt, Counted, Declined, Got, OutOfBounds, Read};
use ppool_history::*;

const MS: u64 = 1_000_000;

fn call(from_ms: u64, to_ms: u64, request: Request, outcome: Outcome) -> Call {
    Call {
        client: 0,
        request,
        called_ns: from_ms * MS,
        returned_ns: Some(to_ms * MS),
        deadline_ns: None,
        outcome,
    }
}

fn item(token: u64) -> Option<Item> {
    Some(Item { value: Value::Token(token), version: None, expires_at_ms: None })
}

fn put(at_ms: u64, token: u64, outcome: Outcome) -> Call {
    call(at_ms, at_ms + 1, Request::Put { key: 0, value: Value::Token(token), expires_at_ms: None }, outcome)
}

fn put_if(at_ms: u64, token: u64, condition: Condition, reply: Reply) -> Call {
    let request = Request::PutIf { key: 0, value: Value::Token(token), expires_at_ms: None, condition };
    call(at_ms, at_ms + 1, request, Done(reply))
}

fn get(at_ms: u64, item: Option<Item>) -> Call {
    call(at_ms, at_ms + 1, Request::Get { key: 0 }, Done(Got(item)))
}

fn get_at(at_ms: u64, token: u64, version: u64) -> Call {
    get(at_ms, item(token).map(|item| Item { version: Some(version), ..item }))
}

fn delete(at_ms: u64, outcome: Outcome) -> Call {
    call(at_ms, at_ms + 1, Request::Delete { key: 0, condition: Present }, outcome)
}

fn increment(at_ms: u64, outcome: Outcome) -> Call {
    call(at_ms, at_ms + 1, Request::Increment { key: 0, by: 1, min: 0, max: 3 }, outcome)
}

fn judge_with(calls: &[Call], options: Options) -> Option<Kind> {
    let report = check(&History { calls: calls.to_vec() }, &Options { porcupine_overlap_max: 8, ..options });
    report.anomalies.first().map(|anomaly| anomaly.kind)
}

fn judge(calls: &[Call]) -> Option<Kind> {
    judge_with(calls, Options { done_min: 0, server_skew_ns: 10 * MS, ..Options::default() })
}

const OK: Outcome = Done(Applied);

#[test]
fn a_stale_read_unless_it_overlaps_the_write() {
    assert_eq!(judge(&[put(0, 1, OK), put(2, 2, OK), get(4, item(1))]), Some(Kind::StaleRead));
    assert_eq!(judge(&[put(0, 1, OK), put(2, 2, OK), get(3, item(1))]), None);
}

#[test]
fn skew_between_recorders_excuses_only_what_it_covers() {
    let calls = [put(0, 1, OK), put(20, 2, OK), get(25, item(1))];
    let skewed = |ms| judge_with(&calls, Options { recorder_skew_ns: ms * MS, ..Options::default() });
    assert_eq!((skewed(3), skewed(4)), (Some(Kind::StaleRead), None));
}

#[test]
fn an_unknown_write_may_land_late_but_is_not_taken_back() {
    let calls = [put(0, 1, OK), put(2, 2, Unknown), get(4, item(1)), get(6, item(2)), get(8, item(1))];
    assert_eq!((judge(&calls[..4]), judge(&calls)), (None, Some(Kind::StaleRead)));
}

#[test]
fn an_absorbed_put_needs_a_concurrent_put() {
    assert_eq!(judge(&[put(0, 1, OK), put(1, 2, OK), get(4, item(1))]), None);
    assert_eq!(judge(&[put(0, 1, OK), put(2, 2, OK), get(4, item(1))]), Some(Kind::StaleRead));
}

#[test]
fn a_lost_write_and_a_read_from_the_future() {
    assert_eq!(judge(&[put(0, 1, OK), get(2, None)]), Some(Kind::FalseAbsent));
    assert_eq!(judge(&[get(0, item(1)), put(2, 1, OK)]), Some(Kind::NotLinearizable));
}

#[test]
fn torn_foreign_and_invented_values() {
    let bytes = Value::Token(7).encode(1, 100);
    assert_eq!(Value::decode(1, &bytes), Value::Token(7));
    assert_eq!(Value::decode(1, b"-12"), Value::Number(-12));
    let torn = [&bytes[..50], &Value::Token(8).encode(1, 100)[50..]].concat();
    for (key, bytes) in [(2, &bytes[..]), (1, &bytes[..99]), (1, &torn), (1, b""), (1, b"012")] {
        assert_eq!(Value::decode(key, bytes), Value::Garbage);
    }
    let garbage = Some(Item { value: Value::Garbage, version: None, expires_at_ms: None });
    assert_eq!(judge(&[put(0, 1, OK), get(2, garbage)]), Some(Kind::WrongBytes));
    assert_eq!(judge(&[put(0, 1, OK), get(2, item(9))]), Some(Kind::WrongBytes));
}

#[test]
fn what_was_not_done_takes_no_effect() {
    let refused = || NotDone(Refusal::Unavailable);
    assert_eq!(judge(&[put(0, 1, refused()), get(2, item(1))]), Some(Kind::RefusedTookEffect));
    assert_eq!(judge(&[put_if(0, 1, Present, Declined), get(2, item(1))]), Some(Kind::RefusedTookEffect));
    assert_eq!(judge(&[put(0, 1, OK), delete(2, refused()), get(4, None)]), Some(Kind::FalseAbsent));
    assert!(judge(&[increment(0, refused()), increment(2, Done(Counted(2)))]).is_some());
}

#[test]
fn nothing_applies_twice() {
    assert_eq!(judge(&[increment(0, Unknown), increment(2, Done(Counted(2)))]), None);
    assert_eq!(judge(&[increment(0, Unknown), increment(2, Done(Counted(3)))]), Some(Kind::AppliedTwice));
    assert_eq!(judge(&[put(0, 1, Unknown), get_at(2, 1, 5), get_at(4, 1, 6)]), Some(Kind::AppliedTwice));
    let calls = [put(0, 1, OK), delete(2, Unknown), get(4, None), put(6, 2, OK), get(8, None)];
    assert_eq!((judge(&calls[..4]), judge(&calls)), (None, Some(Kind::NotLinearizable)));
}

#[test]
fn increments_are_not_lost_and_keep_their_bounds() {
    assert_eq!(
        judge(&[increment(0, Done(Counted(1))), increment(0, Done(Counted(1)))]),
        Some(Kind::StaleRead)
    );
    assert!(judge(&[increment(0, Done(OutOfBounds(0)))]).is_some());
    let fourth = |reply| {
        let calls = (1..=3).map(|number| increment(2 * number as u64, Done(Counted(number))));
        judge(&calls.chain([increment(8, Done(reply))]).collect::<Vec<_>>())
    };
    assert_eq!((fourth(OutOfBounds(3)), fourth(Counted(4))), (None, Some(Kind::NotLinearizable)));
}

#[test]
fn versions_neither_repeat_nor_fall() {
    let again =
        |version| [put_if(0, 1, Absent, AppliedAt(5)), delete(2, OK), put(4, 2, OK), get_at(6, 2, version)];
    assert_eq!(judge(&again(5)), Some(Kind::VersionRepeated));
    assert_eq!(judge(&again(4)), Some(Kind::NotLinearizable));
    assert_eq!(judge(&again(6)), None);
}

#[test]
fn a_race_has_exactly_one_winner() {
    let race = |winners| {
        let reply = |token| if token < winners { AppliedAt(token + 10) } else { Declined };
        judge(&(0..300).map(|token| put_if(0, token, Absent, reply(token))).collect::<Vec<_>>())
    };
    assert_eq!([race(0), race(1), race(2)], [Some(Kind::NotLinearizable), None, Some(Kind::NotLinearizable)]);
    let start = [put(0, 1, OK), get_at(2, 1, 5)];
    let twice = [put_if(4, 2, At(5), AppliedAt(6)), put_if(4, 3, At(5), AppliedAt(7))];
    assert_eq!(judge(&[start.clone(), twice].concat()), Some(Kind::NotLinearizable));
    assert_eq!(judge(&[&start[..], &[put_if(4, 2, At(5), Declined)]].concat()), Some(Kind::NotLinearizable));
}

#[test]
fn expiry_is_neither_early_nor_late_nor_undone() {
    let hold = || call(0, 1, Request::Put { key: 0, value: Value::Token(1), expires_at_ms: Some(100) }, OK);
    let held = Some(Item { value: Value::Token(1), version: Some(1), expires_at_ms: Some(100) });
    assert_eq!(judge(&[hold(), get(105, held), get(107, None)]), None);
    assert_eq!(judge(&[hold(), get(90, None)]), None);
    assert_eq!(judge(&[hold(), get(88, None)]), Some(Kind::NotLinearizable));
    assert_eq!(judge(&[hold(), get(95, None), get(97, held)]), Some(Kind::NotLinearizable));
    assert_eq!(judge(&[hold(), get(111, held)]), Some(Kind::OutlivedExpiry));
    assert_eq!(judge(&[hold(), get(111, item(1))]), Some(Kind::NotLinearizable));
}

#[test]
fn an_update_is_whole_or_nothing() {
    let write = |key| (key, Change::Put { value: Value::Token(1), expires_at_ms: None });
    let update = call(0, 9, Request::Update { changes: vec![write(0), write(1)] }, Unknown);
    let snapshot = |items| {
        let changes = vec![(0, Change::Keep), (1, Change::Keep)];
        judge(&[update.clone(), call(2, 3, Request::Update { changes }, Done(Read(items)))])
    };
    assert_eq!((snapshot(vec![item(1), item(1)]), snapshot(vec![None, None])), (None, None));
    assert_eq!(snapshot(vec![item(1), None]), Some(Kind::NotLinearizable));
    let other = call(4, 5, Request::Get { key: 1 }, Done(Got(None)));
    assert_eq!(judge(&[update.clone(), get(2, item(1)), other]), Some(Kind::NotLinearizable));
}

#[test]
fn calls_end_by_their_deadline_unless_excused() {
    let due = |at_ns| judge(&[Call { deadline_ns: Some(at_ns), ..put(0, 1, Unknown) }]);
    assert_eq!((due(MS), due(MS - 1)), (None, Some(Kind::Late)));
    let mut history = History::default();
    history.begin(7, Request::Get { key: 0 }, 0, Some(MS));
    assert_eq!(judge(&history.calls), Some(Kind::Late));
    history.excuse(7);
    assert_eq!(judge(&history.calls), None);
}

#[test]
fn an_idle_history_fails() {
    assert_eq!(judge_with(&[], Options::default()), Some(Kind::Idle));
    assert_eq!(judge_with(&[put(0, 1, Unknown), get(2, None)], Options::default()), Some(Kind::Idle));
}

#[test]
fn a_search_that_gives_up_fails() {
    let add = |power: u32| {
        call(0, 1, Request::Increment { key: 0, by: -(2 << power), min: i64::MIN, max: 0 }, Unknown)
    };
    let odd = get(2, Some(Item { value: Value::Number(-1), version: None, expires_at_ms: None }));
    let calls: Vec<Call> = (0..30).map(add).chain([odd]).collect();
    let options = Options { done_min: 0, search_steps: 1000, ..Options::default() };
    assert_eq!(judge_with(&calls, options), Some(Kind::Undecided));
}
