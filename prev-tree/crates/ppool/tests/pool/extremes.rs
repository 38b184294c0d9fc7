//! Calls and settings at the edge of what is allowed.

use std::time::Duration;

use client::{Client, Config, Error, PoolFile, Timing};
use fabric::tcp::block_on;
use testkit::{Pool, Reply};

fn small_pool() -> Pool {
    Pool::start(&["--box-size", "16M"])
}

fn connect(pool: &Pool, config: Config) -> Client {
    block_on(Client::connect(&PoolFile::load(pool.path("pool.toml").as_ref()).unwrap(), config)).unwrap()
}

#[test]
fn a_lone_multi_get_is_not_busy() {
    let pool = small_pool();
    let client = connect(&pool, Config { calls_max: 64, timeout: testkit::PATIENCE, ..Config::default() });
    let items = block_on(client.multi_get(&Vec::from_iter((0..300).map(|n| n.to_string()))));
    assert!(!items.contains(&Err(Error::Busy)), "a lone call is busy");
}

#[test]
fn an_mset_under_16_mib_is_not_too_large() {
    let pairs = (0..4096).flat_map(|n| [format!("x{n}").into_bytes(), vec![b'm'; 4000]]);
    let pool = small_pool();
    let replies: Vec<Reply> = pool.redis().pipeline([[b"MSET".to_vec()].into_iter().chain(pairs).collect()]);
    assert!(!replies[0].is_error("ERR"), "it is refused for its size: {replies:?}");
}

#[test]
fn settings_without_a_limit_serve() {
    let pool = small_pool();
    let timing = Timing {
        hang_up_after: Duration::MAX,
        step_limit: Duration::MAX,
        space_patience: Duration::MAX,
        release_after: Duration::MAX,
        tick: Duration::ZERO,
        ..Timing::default()
    };
    let timeout = testkit::PATIENCE;
    let client = connect(&pool, Config { cache_bytes: usize::MAX, timing, timeout, ..Config::default() });
    assert_eq!(block_on(client.put("key", "value")), Ok(()));
    assert_eq!(block_on(client.get("key")).unwrap().unwrap().value, "value");
}
