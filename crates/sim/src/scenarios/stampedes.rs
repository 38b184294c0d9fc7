//! The whole sale behind full links, with round trips of 20 ms.

use clap::Parser;

use crate::stampede::{Call, Stampede, Takings};

fn gather(flags: &str) -> Takings {
    Stampede::parse_from(format!("stampede {flags}").split(' ')).gather().unwrap()
}

/// The bare verbs get about 0.6 of the limit, for they read each value on one box and with no cache.
/// A few writes of the hottest keys still fail: see the last test.
#[test]
fn the_sale_fills_its_links_with_values_and_no_get_fails() {
    let takings = gather("--seconds 3");
    assert!(takings.calls_per_s > takings.limit_per_s * 0.5, "{takings}");
    assert!(takings.bytes_read_per_call() < 2200.0, "{takings}");
    assert!(takings.failures.iter().all(|&(call, ..)| call != Call::Get), "{takings}");
    assert!(takings.failures.len() * 500 < takings.calls(), "{takings}");
}

/// The links are so thin that a step outlasts a second.
fn overloaded() -> Takings {
    gather("--servers 32 --depth 64 --boxes 6 --keys 4000 --link 2.5")
}

#[test]
fn a_queue_costs_no_server_its_lease() {
    let takings = overloaded();
    assert_eq!(takings.stats.leases_lost, 0, "{takings}");
}

/// docs/known-issues.md.
#[test]
#[should_panic(expected = "calls have failed")]
fn no_write_of_a_hot_key_fails_behind_full_links() {
    let takings = overloaded();
    assert!(takings.failures.is_empty(), "calls have failed:\n{takings}");
}
