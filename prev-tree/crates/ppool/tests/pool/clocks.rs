//! Processes whose wall clocks are wrong. The machine's own clock is left alone.

use std::fs;
use std::net::TcpStream;
use std::os::unix::fs::symlink;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use testkit::{Pool, Redis, Reply, eventually, metric, refuses, succeeds};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/pool/wrong_clock.c");
pub const HOUR_S: i64 = 3600;
/// A little more than sound clocks may differ by.
const TOLERANCE: Duration = Duration::from_millis(2500);
const HOLDS: u32 = 100;

/// Sets the clock of every command of this pool that went through [`with_wrong_clock`], also while it runs.
pub fn set_wrong_clock(pool: &Pool, ahead_s: i64) {
    symlink(ahead_s.to_string(), pool.path("ahead.new")).unwrap();
    fs::rename(pool.path("ahead.new"), pool.path("ahead")).unwrap();
}

pub fn with_wrong_clock(pool: &Pool, mut command: Command) -> Command {
    let library = pool.path("wrong_clock.so");
    if !fs::exists(&library).unwrap() {
        succeeds(Command::new("cc").args(["-shared", "-fPIC", "-o", &library, SOURCE]));
    }
    command.env("LD_PRELOAD", library).env("CLOCK_AHEAD_LINK", pool.path("ahead"));
    command
}

pub fn restart_with_wrong_clock(pool: &mut Pool, name: &str) {
    pool.kill(name);
    let mut command = with_wrong_clock(pool, pool.node(name).command());
    pool.spawn(name, &mut command);
}

fn node_metric(pool: &Pool, name: &str, series: &str) -> Option<f64> {
    metric(pool.node(name).flag("--metrics").unwrap(), series)
}

#[track_caller]
fn wait_for_disagreement(pool: &Pool, name: &str, disagrees: bool) {
    let says_so = || node_metric(pool, name, "ppool_clock_disagrees") == Some(disagrees.into());
    eventually(&format!("{name} disagrees: {disagrees}"), says_so);
}

fn pool_with_holds() -> Pool {
    let pool = Pool::start(&[]);
    let mut redis = pool.redis();
    for index in 0..HOLDS {
        assert!(redis.call(&["SET", &format!("hold:{index}"), "x", "EX", "600"]).is_ok());
    }
    pool
}

#[track_caller]
fn assert_holds(redis: &mut Redis) {
    assert_eq!(redis.call(&["DBSIZE"]), Reply::Integer(HOLDS.into()));
    for index in 0..HOLDS {
        let left = redis.call(&["TTL", &format!("hold:{index}")]);
        assert!(matches!(left, Reply::Integer(300..=605)), "{left:?}");
    }
}

#[test]
fn a_mender_with_a_fast_clock_says_so_and_expires_only_what_is_due() {
    let mut pool = pool_with_holds();
    set_wrong_clock(&pool, HOUR_S);
    pool.kill("mender0");
    assert!(pool.redis().call(&["SET", "due", "x", "PX", "1"]).is_ok());
    let mut mender = with_wrong_clock(&pool, pool.node("mender0").command());
    pool.spawn("mender0", &mut mender);
    eventually("a key expires", || node_metric(&pool, "mender0", "ppool_expired_keys_total") >= Some(1.0));
    let passes = || node_metric(&pool, "mender0", "ppool_scrub_passes_total").unwrap();
    let before = passes();
    // The scrub rests for minutes while nothing is written.
    let write = || {
        let mut redis = pool.redis();
        redis.call(&["SET", "stir", "x"]).is_ok() && redis.call(&["DEL", "stir"]) == Reply::Integer(1)
    };
    eventually("every bucket has been visited", || write() && passes() >= before + 2.0);
    assert_holds(&mut pool.redis());
    wait_for_disagreement(&pool, "mender0", true);
    wait_for_disagreement(&pool, "gateway0", false);
    assert!(fs::read_to_string(pool.path("mender0.log")).unwrap().contains("clock disagrees"));
}

#[test]
fn a_gateway_keeps_the_pools_time_when_its_clock_starts_wrong_and_when_it_jumps() {
    let mut pool = pool_with_holds();
    set_wrong_clock(&pool, -HOUR_S);
    restart_with_wrong_clock(&mut pool, "gateway0");
    wait_for_disagreement(&pool, "gateway0", true);
    let mut redis = pool.redis();
    assert!(redis.call(&["SET", "hold:0", "from a slow clock", "EX", "600"]).is_ok());
    assert_eq!(pool.run(&["get", "hold:0"]), "from a slow clock");
    assert_holds(&mut redis);

    set_wrong_clock(&pool, 0);
    wait_for_disagreement(&pool, "gateway0", false);
    set_wrong_clock(&pool, HOUR_S);
    assert_holds(&mut redis);
    wait_for_disagreement(&pool, "gateway0", true);
}

#[test]
fn a_step_of_the_only_clock_refuses_no_hold_and_the_time_is_told_again() {
    for step_s in [4, -4] {
        let mut pool = Pool::start(&[]);
        set_wrong_clock(&pool, 0);
        ["meta0", "mender0", "gateway0"]
            .into_iter()
            .for_each(|name| restart_with_wrong_clock(&mut pool, name));
        eventually("the gateway listens", || {
            TcpStream::connect(pool.node("gateway0").flag("--listen").unwrap()).is_ok()
        });
        let mut redis = pool.redis();
        eventually("the gateway serves", || redis.call(&["SET", "before", "x", "EX", "600"]).is_ok());
        set_wrong_clock(&pool, step_s);
        let refusal = redis.call(&["TIME"]);
        assert!(matches!(&refusal, Reply::Error(text) if text.starts_with("UNAVAILABLE")), "{refusal:?}");
        let script = "return redis.call('SET', KEYS[1], 'x', 'PX', 600000)";
        eventually("the time is told", || {
            let holds: [&[&str]; 3] =
                [&["SET", "a", "x", "EX", "600"], &["SETEX", "b", "600", "x"], &["EVAL", script, "1", "c"]];
            holds.into_iter().for_each(|hold| assert!(redis.call(hold).is_ok(), "{hold:?}"));
            assert_eq!(redis.call(&["EXPIRE", "before", "600"]), Reply::Integer(1));
            matches!(redis.call(&["TIME"]), Reply::Array(_))
        });
    }
}

#[test]
fn an_export_holds_every_key_even_with_no_other_clock_to_go_by() {
    let (source, target) = (pool_with_holds(), Pool::start(&[]));
    ["gateway0", "meta0", "mender0"].into_iter().for_each(|name| source.kill(name));
    let file = source.path("backup");
    set_wrong_clock(&source, HOUR_S);
    let said = succeeds(&mut with_wrong_clock(&source, source.command(&["export", &file])));
    assert!(said.contains(&format!("exported {HOLDS} keys")), "{said}");
    succeeds(&mut with_wrong_clock(&source, target.command(&["import", &file])));
    assert_holds(&mut target.redis());
}

#[test]
fn a_tie_expires_nothing_early_and_a_lone_server_goes_on_expiring() {
    let pool = pool_with_holds();
    ["meta0", "mender0"].into_iter().for_each(|name| pool.kill(name));
    // A time to live that began during the tie would count from the later clock.
    assert!(pool.redis().call(&["SET", "due", "x", "PX", "1"]).is_ok());
    set_wrong_clock(&pool, HOUR_S);
    assert_eq!(succeeds(&mut with_wrong_clock(&pool, pool.command(&["get", "hold:0"]))), "x");

    pool.kill("gateway0");
    // After this, the readings that the dead left behind vouch for nobody.
    sleep(TOLERANCE);
    refuses(&mut pool.command(&["get", "due"]), "no such key");
}

#[test]
fn a_full_pool_calls_an_expired_key_absent_once_it_has_deleted_it() {
    let mut pool = Pool::start(&["--box-size", "16M"]);
    pool.kill("meta0");
    let mut redis = pool.redis();
    // To delete one key of a tag takes a new record for the others.
    let mut add_tag = |tag: &u32| {
        let keys = Vec::from_iter((0..50).map(|index| format!("{{{tag}}}:{index}")));
        let words =
            Vec::from_iter(["MSET"].into_iter().chain(keys.iter().flat_map(|key| [key.as_str(), "x"])));
        redis.call(&words).is_ok() && redis.call(&["SET", &format!("{{{tag}}}:due"), "x", "PX", "1"]).is_ok()
    };
    let tags = (0..100_000).take_while(&mut add_tag).count();
    let mut get = |tag| redis.call(&["GET", &format!("{{{tag}}}:due")]);
    // The reserve for deletes lasts for some of them. The next is refused, and never shown.
    for tag in 0..tags {
        let reply = get(tag);
        if reply != Reply::Nil {
            let is_refused = matches!(&reply, Reply::Error(text) if text.starts_with("UNAVAILABLE"));
            assert!(tag > 0 && is_refused, "{reply:?} for tag {tag}");
            break;
        }
    }
    pool.revive("meta0");
    eventually("meta sweeps", || (0..tags).all(|tag| get(tag) == Reply::Nil));
}

#[test]
fn status_warns_of_one_machine_and_calls_its_pool_healthy() {
    let pool = Pool::start(&[]);
    eventually("the nodes have left their readings", || pool.status()["clock_machines"] == 1);
    pool.wait_until_healthy();
    assert!(pool.run(&["status"]).contains("CLOCKS    nodes run on only one machine"));
}
