use ppool_sim::{FORK_SEEDS_START, SECTOR_SEEDS_START, run_seed, scale, search};

/// Each path must be reached by one seed in 300. A doubling under collections is reached by one in 190, so 300 seeds alone would
/// miss it one time in five.
#[test]
fn random_faults_break_no_promise_and_reach_the_rare_paths() {
    let findings = search(0..1500, &[], std::thread::available_parallelism().map_or(2, usize::from), 1);
    assert_eq!(findings.failures, [], "see why with `cargo run --release -p ppool-sim -- --trace SEED`");
    let seldom: Vec<_> = findings.seeds_with.iter().filter(|&(_, &seeds)| seeds < 1500 / 300).collect();
    assert!(seldom.is_empty(), "the search has gone blunt: {seldom:?}");
    assert!(findings.seeds_with["reads done"].min(findings.seeds_with["writes done"]) >= 1405);
}

#[test]
fn one_box_that_mishandles_its_sectors_breaks_no_promise() {
    let findings = search(SECTOR_SEEDS_START..SECTOR_SEEDS_START + 40, &[], 2, 1);
    assert_eq!(findings.failures, [], "see why with `cargo run --release -p ppool-sim -- --trace SEED`");
    for fault in ["OldSector", "MisdirectedSector", "LostWrite"] {
        assert!(findings.seeds_with[&format!("fault: {fault}")] > 10);
    }
}

#[test]
fn nothing_from_before_a_restore_or_a_trusted_disk_is_believed_after_it() {
    let findings = search(FORK_SEEDS_START..FORK_SEEDS_START + 150, &[], 2, 1);
    assert_eq!(findings.failures, [], "see why with `cargo run --release -p ppool-sim -- --trace SEED`");
    for what in ["forks by a restore", "forks by trust-disk", "writes in flight at a fork"] {
        assert!(findings.seeds_with[what] > 40, "only {} seeds have {what}", findings.seeds_with[what]);
    }
    assert!(findings.seeds_with["abandoned disks brought back"] > 10);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..8 {
        let (first, second) = (run_seed(seed, &[], true), run_seed(seed, &[], true));
        assert!(first.trace.len() > 100 && first.trace == second.trace, "seed {seed}");
        // Tracing changes nothing, and neither does the thread.
        let untraced = std::thread::spawn(move || run_seed(seed, &[], false).digest).join().unwrap();
        assert_eq!(first.digest, untraced, "seed {seed}");
        assert_ne!(first.digest, run_seed(seed + 1, &[], false).digest);
    }
}

#[test]
fn a_wide_pool_reconnects_rejoins_and_frees_what_the_dead_held() {
    scale(30, 8).unwrap();
}
