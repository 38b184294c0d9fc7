//! Crowds whose racing writes are known to be refused, or to end unknown. Their own tests are expected to fail, however
//! many that is. These say how many it may be.

use clap::Parser;
use client::Error;

use crate::crowd::Crowd;

/// Of each 10,000 calls.
struct Ceiling {
    refused: usize,
    unknown: usize,
}

fn stays_below(flags: &str, seeds: u64, ceiling: Ceiling) {
    let crowd = Crowd::parse_from(format!("crowd {flags}").split_whitespace());
    let runs = Vec::from_iter((0..seeds).map(|seed| Crowd { seed, ..crowd.clone() }.gather().unwrap()));
    let calls: usize = runs.iter().flat_map(|run| run.waits.values()).map(Vec::len).sum();
    let errors = || runs.iter().flat_map(|run| &run.failures).map(|&(_, error)| error);
    let unknown = errors().filter(|&error| error == Error::Unknown).count();
    let refused = errors().count() - unknown;
    assert!(
        refused * 10_000 <= ceiling.refused * calls && unknown * 10_000 <= ceiling.unknown * calls,
        "of {calls} calls, {refused} were refused and {unknown} ended unknown"
    );
}

#[test]
fn most_updates_of_three_servers_with_few_round_trips_are_done() {
    let flags = "--servers 3 --depth 4 --acts update --round-trip-us 60000 --round-trips 400";
    stays_below(flags, 16, Ceiling { refused: 1300, unknown: 80 });
}

#[test]
fn most_updates_of_eight_servers_with_few_round_trips_are_done() {
    let flags = "--servers 8 --depth 4 --acts update --round-trip-us 31250 --round-trips 600";
    stays_below(flags, 16, Ceiling { refused: 1300, unknown: 20 });
}

#[test]
fn most_increments_on_a_machine_that_is_short_of_cores_are_done() {
    let flags = "--servers 3 --depth 4 --starved-ms 90 --round-trips 60000";
    stays_below(flags, 32, Ceiling { refused: 2600, unknown: 60 });
}

const OVERLOAD: &str = "--servers 12 --depth 300 --keys 100 --even --rest-round-trips 60 --late-one-in 10";

#[test]
fn few_writes_end_unknown_under_overload_on_an_uneven_network() {
    let flags = format!("{OVERLOAD} --round-trip-us 10000 --round-trips 1000");
    stays_below(&flags, 4, Ceiling { refused: 6000, unknown: 5 });
}

#[test]
fn few_writes_end_unknown_under_overload_on_a_very_uneven_network() {
    let flags = format!("{OVERLOAD} --round-trip-us 20000 --round-trips 500");
    stays_below(&flags, 4, Ceiling { refused: 8200, unknown: 400 });
}
