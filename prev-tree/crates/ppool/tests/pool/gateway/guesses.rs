//! Wrong passwords on a connection that once gave the right one. `strangers.rs` has those on a new one.

use std::time::{Duration, Instant};

use testkit::{Pool, Wire, free_address, metric};

use super::spawn_gateway;

#[test]
fn guesses_of_a_client_take_turns_and_are_counted_like_a_strangers() {
    const ROUNDS: usize = 10;
    let (mut pool, metrics) = (Pool::start(&["--gateways", "0"]), free_address());
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "sesame").unwrap();
    let flags =
        ["--password-file", file.path().to_str().unwrap(), "--metrics", &metrics, "--timeout-ms", "80000"];
    let mut wire = Wire::connect(&spawn_gateway(&mut pool, &flags));
    let round = "AUTH sesame => +OK
        MULTI => +OK
        AUTH guess => +QUEUED
        EXEC => *1 -WRONGPASS...
        RESET => +RESET
        AUTH guess => -WRONGPASS...
        HELLO 2 AUTH default guess => -WRONGPASS...
        PING => -NOAUTH...
        ";
    let began = Instant::now();
    wire.expect(&round.repeat(ROUNDS));
    let (took, guesses) = (began.elapsed(), 3 * ROUNDS as u32);
    assert_eq!(metric(&metrics, "ppool_gateway_wrong_passwords_total"), Some(guesses.into()));
    // A busy machine only makes this easier to meet.
    assert!(took >= Duration::from_millis(5) * (guesses - 1), "{took:?}");
}
