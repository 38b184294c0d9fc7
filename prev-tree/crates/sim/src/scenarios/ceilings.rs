//! Crowds whose racing writes are known to be refused, to end unknown, or to be slow: docs/known-issues.md. These say
//! how many it may be, over so many seeds that luck does not decide. `--show-output` prints today's rates.

use clap::Parser;
use client::Error;
use rayon::prelude::*;

use crate::crowd::{Act, Crowd, Fortunes};

/// Of each 10,000 calls.
struct Ceiling {
    refused: usize,
    unknown: usize,
}

fn gather(flags: &str, seeds: u64) -> Vec<Fortunes> {
    let crowd = Crowd::parse_from(format!("crowd {flags}").split_whitespace());
    (0..seeds).into_par_iter().map(|seed| Crowd { seed, ..crowd.clone() }.gather().unwrap()).collect()
}

struct Tally {
    calls: usize,
    refused: usize,
    unknown: usize,
}

fn tally(runs: &[Fortunes]) -> Tally {
    let calls = runs.iter().flat_map(|run| run.waits.values()).map(Vec::len).sum();
    let errors = || runs.iter().flat_map(|run| &run.failures).map(|&(_, error)| error);
    let unknown = errors().filter(|&error| error == Error::Unknown).count();
    let refused = errors().count() - unknown;
    println!("of {calls} calls, {refused} were refused and {unknown} ended unknown");
    Tally { calls, refused, unknown }
}

fn stays_below(flags: &str, seeds: u64, ceiling: Ceiling) {
    let Tally { calls, refused, unknown } = tally(&gather(flags, seeds));
    assert!(refused * 10_000 <= ceiling.refused * calls && unknown * 10_000 <= ceiling.unknown * calls);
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

/// The first calls begin while round trips still seem short, and so keep too little time for their commits. About one
/// seed in four has a write that ends unknown.
#[test]
fn few_writes_end_unknown_when_a_machine_suddenly_runs_short_of_cores() {
    let runs = gather("--servers 3 --depth 4 --starved-ms 90 --round-trips 10000", 3200);
    assert!(tally(&runs).unknown * 400 < 130 * runs.len());
}

/// One frame in twenty is up to 70 ms late. Most seeds have no refusal, and a few have thousands.
#[test]
fn most_increments_on_a_slow_and_uneven_network_are_done() {
    let flags = "--servers 200 --depth 8 --keys 30 --round-trip-us 7000 --late-one-in 20 --round-trips 600";
    stays_below(flags, 128, Ceiling { refused: 270, unknown: 1 });
}

/// The deadline is 57 round trips away. If a post kept back all but a few, a quarter would be refused.
#[test]
fn a_post_leaves_its_combiner_time_when_round_trips_are_long() {
    let runs = gather("--servers 6 --depth 4 --round-trip-us 35000 --round-trips 400", 256);
    let Tally { calls, refused, unknown } = tally(&runs);
    assert!((refused + unknown) * 40 < calls);
}

/// On about one seed in five the slowest 1% wait for over 21 round trips.
/// `a_put_that_stands_back_ends_soon…` shows the rule that keeps them awake.
#[test]
fn puts_do_not_sleep_until_a_turn_that_they_do_not_need() {
    let acts = format!("{}put-if,put-if,put-if,increment", "put,".repeat(11));
    let servers = "--servers 16 --depth 30 --keys 100 --rest-round-trips 4";
    let runs = gather(&format!("{servers} --acts {acts} --round-trip-us 600 --round-trips 600"), 32);
    assert!(runs.iter().all(|run| run.failures.is_empty()));
    let mut waits = Vec::from_iter(runs.iter().map(|run| run.wait(Act::Put, 0.99)));
    waits.sort_by(f64::total_cmp);
    println!("the slowest 1% of puts wait for {waits:.1?}");
    assert!(waits[waits.len() * 4 / 7] < 21.0 && waits.iter().all(|&wait| wait < 40.0));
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
