//! Successive scripts on a key get different, rising microseconds from TIME.

use std::collections::BTreeSet;
use std::thread;

use testkit::{Pool, Redis, Reply};

use super::scripts::SLOWLY;
use super::spawn_gateway;

/// Lua's numbers are exact up to 2^53, which is beyond the year 2200.
const NOW: &str = "local time = redis.call('TIME') local now = time[1] * 1e6 + time[2] ";

fn two_gateways() -> (Pool, [String; 2]) {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let addresses = [(); 2].map(|()| spawn_gateway(&mut pool, &["--timeout-ms", "80000"]));
    (pool, addresses)
}

fn eval(command: &str, script: &str, keys: &[&str]) -> Vec<Vec<u8>> {
    [&[command, script, &keys.len().to_string()], keys].concat().into_iter().map(Vec::from).collect()
}

fn numbers(replies: Vec<Reply>) -> Vec<i64> {
    let number = |reply| if let Reply::Integer(number) = reply { number } else { panic!("{reply:?}") };
    replies.into_iter().map(number).collect()
}

#[track_caller]
fn assert_rise(times: &[i64]) {
    assert!(times.is_sorted_by(|one, next| one < next), "{times:?}");
}

#[test]
fn a_limiter_that_notes_requests_by_their_time_admits_its_limit() {
    let (_pool, addresses) = two_gateways();
    let limiter = format!(
        "if redis.call('HLEN', KEYS[1]) >= 10 then return 0 end {NOW} \
         redis.call('HSET', KEYS[1], time[1] .. '.' .. time[2], 1) return 1"
    );
    let buy = |address| Redis::connect(address).pipeline(vec![eval("EVAL", &limiter, &["requests"]); 10]);
    let replies = thread::scope(|scope| {
        let buyers = Vec::from_iter(addresses.iter().cycle().take(20).map(|it| scope.spawn(|| buy(it))));
        buyers.into_iter().flat_map(|buyer| buyer.join().unwrap()).collect()
    });
    assert_eq!(numbers(replies).iter().sum::<i64>(), 10);
}

#[test]
fn scripts_of_every_kind_on_a_key_get_times_of_their_own() {
    let (_pool, addresses) = two_gateways();
    let (read, slow_read) = (format!("{NOW} return now"), format!("{SLOWLY} {NOW} return now"));
    let write = format!("{NOW} redis.call('SET', KEYS[1], 1, 'PX', 1) return now");
    let delete = format!("{NOW} redis.call('DEL', KEYS[1]) return now");
    let mut scripts = Vec::new();
    for keys in [&["key"][..], &["key", "another"]] {
        scripts.extend([&read, &write, &delete, &slow_read].map(|script| eval("EVAL", script, keys)));
        scripts.extend([&read, &slow_read].map(|script| eval("EVAL_RO", script, keys)));
    }
    let ask = |address| numbers(Redis::connect(address).pipeline(scripts.iter().cycle().take(36).cloned()));
    let times = thread::scope(|scope| {
        let clients = Vec::from_iter(addresses.iter().cycle().take(4).map(|it| scope.spawn(|| ask(it))));
        Vec::from_iter(clients.into_iter().map(|client| client.join().unwrap()))
    });
    times.iter().for_each(|times| assert_rise(times));
    assert_eq!(BTreeSet::from_iter(times.concat()).len(), 4 * 36);
}

#[test]
fn the_time_stands_still_in_a_script_and_moves_on_between_those_of_a_transaction() {
    let (_pool, addresses) = two_gateways();
    let mut redis = Redis::connect(&addresses[0]);
    let mut times = Vec::new();
    for (ballast, keys) in [("", &["key"][..]), ("", &["key", "another"]), (SLOWLY, &["key"])] {
        let script = format!("{NOW} local first = now {ballast} {NOW} return first == now and now");
        let mut commands = vec![vec![b"MULTI".into()]];
        commands.extend(vec![eval("EVAL", &script, keys); 3]);
        commands.push(vec![b"EXEC".into()]);
        let Some(Reply::Array(replies)) = redis.pipeline(commands).pop() else { panic!("it has failed") };
        times.extend(numbers(replies));
    }
    assert_rise(&times);
}

/// A time in whole milliseconds would fall behind those that the scripts have got.
#[test]
fn a_script_with_no_key_gets_no_earlier_time_than_those_before_it() {
    let (_pool, addresses) = two_gateways();
    let script = format!("{NOW} return now");
    let round =
        [eval("EVAL", &script, &["key"]), eval("EVAL", &script, &["key"]), eval("EVAL", &script, &[])];
    let mut redis = Redis::connect(&addresses[0]);
    assert_rise(&numbers((0..100).flat_map(|_| redis.pipeline(round.clone())).collect()));
}
