//! Short runs of `ppool-torture`, and proof that it notices a pool that breaks its promises.
//!
//! All runs start together, which overloads the machine several times over. That must break no promise but those about
//! refusals. So a run with contended keys is made again with cores of its own, on a network that is as slow as the crowd
//! makes it, and must then keep those too.

use std::fs;
use std::process::{Command, Output, Stdio};
use std::sync::{Once, RwLock};

use testkit::{Cores, Pool, Process, etcd_command, finish, free_address, has_etcd, scratch, succeeds};

/// A run on a slow network keeps up to four cores busy, and a shared host may give only a third of those that it shows.
const CORES_OF_A_RUN: usize = 16;
const AS_SLOW_AS_THE_CROWD: &str = "--delay-ms 1 --stall-ms 10";
/// The verdicts that any failed call breaks.
const REFUSALS: [&str; 3] = ["6 no needless refusal", "9 with no fault", "9 two sound replicas"];

/// Each run in the crowd has it for reading.
static CROWD: RwLock<()> = RwLock::new(());

/// Cargo builds only this package's binary for these tests, so `ppool` might be missing or out of date.
fn build_ppool() {
    static BUILT: Once = Once::new();
    BUILT.call_once(|| {
        let mut cargo = Command::new(env!("CARGO"));
        // Naming a test turns on the same features as a plain `cargo test`, after which there is nothing to do.
        cargo.args(["build", "--quiet", "--workspace", "--bin", "ppool", "--test", "runs"]);
        cargo.args((!cfg!(debug_assertions)).then_some("--release"));
        // Build scripts watch these, and would run again.
        let is_ours = |name: &String| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
        for name in std::env::vars().map(|(name, _)| name).filter(is_ours) {
            cargo.env_remove(name);
        }
        assert!(cargo.status().unwrap().success(), "ppool does not build");
    });
}

fn ppool_torture(args: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ppool-torture"));
    command.args(args).stdin(Stdio::null());
    command
}

/// The run must give a verdict on each of `promises`, and break none but those that are `excused`. It bounds its own waits.
#[track_caller]
fn run(args: &str, promises: &[&str], excused: &[&str]) {
    let out = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let regions = scratch();
    let mut command = ppool_torture(&["--seed", "1", "--pause-us", "10000"]);
    command.args(args.split(' ')).arg("--out").arg(out.path()).arg("--regions").arg(regions.path());
    let Output { status, stdout, stderr } = command.output().unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
    let broken = Vec::from_iter(stdout.lines().filter_map(|line| line.strip_prefix("BROKEN ")));
    // Overload may refuse calls. It may not leave one unknown, or serve none.
    let has_only_refused = |verdict: &str| {
        let has_served = !verdict.contains(" 0 reads") && !verdict.contains(" 0 writes");
        !verdict.starts_with('9') || (has_served && verdict.contains(" 0 unknown"))
    };
    let is_excused = |verdict: &&str| {
        excused.iter().any(|promise| verdict.starts_with(promise)) && has_only_refused(verdict)
    };
    let has_ended_well = status.code() == Some((!broken.is_empty()).into()) && broken.iter().all(is_excused);
    assert!(has_ended_well, "{args}\n{stdout}{stderr}the record is kept in {}", out.keep().display());
    for promise in ["1, 2", "3", "7", "healed"].iter().chain(promises) {
        let has_verdict = ["kept  ", "BROKEN"].iter().any(|it| stdout.contains(&format!("\n{it} {promise}")));
        assert!(has_verdict, "no verdict on {promise}:\n{stdout}");
    }
}

#[track_caller]
fn run_in_crowd(args: &str, promises: &[&str], excused: &[&str]) {
    build_ppool();
    let (_place, _core) = (CROWD.read(), Cores::take(1));
    run(args, promises, excused);
}

#[track_caller]
fn torture(args: &str, promises: &[&str]) {
    run_in_crowd(args, promises, &[]);
}

#[track_caller]
fn torture_contended(args: &str, promises: &[&str]) {
    run_in_crowd(args, promises, &REFUSALS);
    drop(CROWD.write());
    let _cores = Cores::take(CORES_OF_A_RUN);
    run(&format!("{args} {AS_SLOW_AS_THE_CROWD}"), promises, &[]);
}

#[test]
fn boxes_are_killed_frozen_and_cut_off() {
    let promises = ["4 full only", "6 no needless refusal", "8 conditions", "a connection's order"];
    torture_contended("chaos --rounds 4 --faults kill,freeze,cut,split", &promises);
}

#[test]
fn disks_come_back_empty_old_and_damaged() {
    torture_contended(
        "chaos --rounds 4 --faults wipe,roll-back,flip,ambush",
        &["3 damage", "5 without a majority"],
    );
}

#[test]
fn no_element_of_a_collection_is_lost_or_doubled_and_no_node_leaks() {
    torture("collections --rounds 6", &["each element once", "nodes come back"]);
}

#[test]
fn majorities_are_lost() {
    torture_contended(
        "chaos --rounds 3 --faults two-out,blackout,blackout-and-loss",
        &["5 without a majority"],
    );
}

#[test]
fn a_box_is_added_and_drained_amid_other_faults() {
    torture_contended("chaos --rounds 1 --faults members", &["6 no needless refusal"]);
}

#[test]
fn no_call_fails_without_a_fault_or_for_one_box() {
    torture_contended("chaos --rounds 2 --faults calm,third", &["9 with no fault", "9 two sound replicas"]);
}

#[test]
fn no_call_fails_for_a_witness() {
    torture_contended("chaos --rounds 2 --faults witness", &["9 two sound replicas"]);
}

/// With this seed each mender in turn is cut off from the boxes, and not from etcd.
#[test]
fn a_standby_takes_over_from_a_mender_that_is_cut_off() {
    if has_etcd() {
        let (directory, url) = (scratch(), format!("http://{}", free_address()));
        let mut etcd = etcd_command(directory.path().to_str().unwrap(), &url);
        let _etcd = Process::spawn(etcd.stderr(Stdio::null())).unwrap();
        torture_contended(
            &format!("chaos --rounds 1 --faults take-over --etcd {url}"),
            &["6 no needless refusal"],
        );
    }
}

#[test]
fn hot_keys_hashes_and_cluster_clients_outlast_their_gateways() {
    torture_contended("chaos --homes --rounds 2 --faults kill,freeze", &["cluster clients", "8 conditions"]);
}

#[test]
fn values_in_pieces_outlast_a_lost_box_and_damage() {
    torture("pieces --rounds 2", &["3 values in pieces", "9 with no fault", "9 two sound replicas"]);
}

#[test]
fn balances_add_up_and_dead_coordinators_leave_nothing() {
    torture_contended("bank --rounds 5", &["8 balances", "half-finished transactions", "9 with no fault"]);
}

#[test]
fn sleepers_touch_no_reused_memory() {
    torture("sleepers", &["reclamation"]);
}

#[test]
fn a_killed_rack_blocks_no_key_and_leaks_no_space() {
    torture("massacre --rounds 2", &["half-finished writes", "4 full only", "6 no needless refusal"]);
}

#[test]
fn the_free_list_lasts_without_meta() {
    torture("meta-down", &["4 without meta", "4 full only", "4 the free list"]);
}

#[test]
fn two_boxes_out_stop_only_their_keys() {
    torture("two-out", &["5 two boxes frozen", "5 two boxes cut off", "5 two boxes killed"]);
}

#[test]
fn a_slow_box_and_distant_nodes_keep_no_key_closed() {
    torture("slow", &[]);
}

#[test]
fn one_of_300_servers_gets_the_seat() {
    torture("race --rounds 4", &["8 one seat", "hot keys"]);
}

#[test]
fn relayed_increments_count_once() {
    torture_contended("relay --rounds 4", &["8 relayed", "6 no needless refusal"]);
}

#[test]
fn a_deadline_that_passes_during_its_call_makes_no_second_winner() {
    torture("deadlines --rounds 80", &["8 passing deadlines"]);
}

/// Putting the whole pool back in time is beyond every promise, and loses acknowledged writes for certain.
#[test]
fn the_judge_notices_a_pool_that_lost_writes() {
    build_ppool();
    let mut pool = Pool::start(&[]);
    let records = ["first", "second", "audit"].map(|name| pool.path(&format!("{name}.jsonl")));
    let disks = ["box0.region", "box1.region", "box2.region", "witness0.region", "catalog.redb"]
        .map(|name| pool.path(name));
    let pool_file = pool.path("pool.toml");
    let on_pool = |args: &[&str]| succeeds(ppool_torture(args).args(["--pool", &pool_file]));
    let work =
        |id: usize| on_pool(&["work", "--calls", "5000", "--id", &id.to_string(), "--record", &records[id]]);
    let judge = |records: &[String]| {
        let Output { status, stdout, .. } = finish(ppool_torture(&["judge"]).args(records));
        (status.code(), String::from_utf8(stdout).unwrap())
    };

    work(0);
    pool.kill_everything();
    disks.iter().for_each(|disk| _ = fs::copy(disk, format!("{disk}.old")).unwrap());
    pool.open(&["--no-restart"]);
    work(1);
    let (code, verdicts) = judge(&records[..2]);
    assert_eq!(code, Some(0), "{verdicts}");

    pool.kill_everything();
    disks.iter().for_each(|disk| fs::rename(format!("{disk}.old"), disk).unwrap());
    pool.open(&["--no-restart"]);
    on_pool(&["audit", "--id", "2", "--record", &records[2], &records[0], &records[1]]);
    let (code, verdicts) = judge(&records);
    assert!(
        code == Some(1) && verdicts.contains("BROKEN 1, 2") && verdicts.contains("BROKEN 8"),
        "{verdicts}"
    );
}
