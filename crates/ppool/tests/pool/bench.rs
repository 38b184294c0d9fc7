//! `ppool bench` against real pools.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::common::{
    Pool, Process, eventually, free_address, has_valkey, is_running, ppool, refuses, scratch, signal,
    succeeds, valkey_command,
};

/// Every kind of operation, in a closed loop and then in an open one.
const WORKLOAD: &str = r#"
    name = "everything"
    seed = 1
    keys = 500
    preload = 0.8
    key_bytes = [4, 60]
    servers = 4

    [[phase]]
    seconds = 1
    rate = 0
    depth = 2
    mix = { get = 60, put = 15, insert = 2, delete = 5, cas = 13, incr = 5 }
    popularity = { kind = "zipf", theta = 0.99, shift_every_s = 0.3 }
    value_bytes = [[0, 5], [3, 5], [20, 10], [200, 70], [5000, 10]]
    ttl_s = [0.01, 0.5]
    ttl_share = 0.2

    [[phase]]
    seconds = 1
    rate = 1000
    depth = 2
    mix = { get = 70, put = 20, insert = 10 }
    popularity = { kind = "latest", theta = 0.9 }
    value_bytes = [[100, 1]]
"#;

/// The first phase, with one kind of operation.
fn only(kind: &str) -> String {
    let first = WORKLOAD.rsplit_once("[[phase]]").unwrap().0;
    let others = first.lines().filter(|line| !line.trim().starts_with("mix"));
    format!("{}\nmix = {{ {kind} = 1 }}", Vec::from_iter(others).join("\n"))
}

/// A directory with the workload, and room for a pool.
struct Bench(TempDir);

impl Bench {
    fn new() -> Bench {
        Bench::of(WORKLOAD)
    }

    fn of(workload: &str) -> Bench {
        let directory = scratch();
        fs::write(directory.path().join("workload.toml"), workload).unwrap();
        Bench(directory)
    }

    fn command(&self, flags: &[&str]) -> Command {
        let mut command = ppool(&["bench", "--json"]);
        command.arg(self.0.path().join("workload.toml")).args(flags);
        command
    }

    fn on_own_pool(&self, flags: &[&str]) -> Command {
        let mut command = self.command(flags);
        command.args(["--box-size=64M", "--box-threads=1", "--dir"]).arg(self.0.path().join("pools"));
        command
    }

    fn pools(&self) -> Vec<std::path::PathBuf> {
        let entries = fs::read_dir(self.0.path().join("pools")).into_iter().flatten();
        entries.map(|entry| entry.unwrap().path()).collect()
    }
}

/// The report of a run that did some work, and got no wrong answer.
#[track_caller]
fn report(command: &mut Command) -> Value {
    let report: Value = serde_json::from_str(&succeeds(command)).unwrap();
    for phase in report["phases"].as_array().unwrap() {
        assert!(phase["ops_per_s"].as_f64().unwrap() > 0.0 && phase["wrong"] == 0, "{phase}");
    }
    report
}

fn pids(pool: &Path) -> Vec<u32> {
    let nodes: Vec<Value> =
        serde_json::from_slice(&fs::read(pool.join("nodes.json")).unwrap_or("[]".into())).unwrap();
    nodes.iter().map(|node| node["pid"].as_u64().unwrap() as u32).collect()
}

#[test]
fn runs_on_a_pool_of_its_own_and_removes_it() {
    let bench = Bench::new();
    for flags in [&[][..], &["--ceiling"], &["--client-threads=2"]] {
        let report = report(&mut bench.on_own_pool(flags));
        for figure in
            ["exchanges_per_op", "cas_per_write", "cpu_us_per_op", "worst_second_p99_us", "longest_stall_ms"]
        {
            assert!(report["phases"][0][figure].as_f64().unwrap() > 0.0, "{figure} in {report}");
        }
        assert!(bench.pools().is_empty());
    }
}

#[test]
fn answers_stay_right_while_a_box_is_killed_and_comes_back() {
    let report = report(&mut Bench::new().on_own_pool(&["--fault=kill@0.3+0.4"]));
    assert_eq!([&report["events"][0]["what"], &report["events"][1]["what"]], ["killed", "restarted"]);
}

/// There each lease has a second connection, for its reads.
#[test]
fn so_they_do_on_a_disk() {
    let flags = ["--box-size=32M", "--fault=kill@0.3+0.4", "--dir", env!("CARGO_TARGET_TMPDIR")];
    report(&mut Bench::new().command(&flags));
}

#[test]
fn servers_go_on_to_the_next_gateway_when_theirs_is_killed() {
    let flags = ["--gateways=2", "--gateway-threads=1", "--fault=kill-gateway@0.3"];
    let report = report(&mut Bench::new().on_own_pool(&flags));
    assert_eq!([&report["events"][0]["role"], &report["events"][0]["what"]], ["gateway", "killed"]);
    assert!(report["served_again_after_s"].is_number(), "{report}");
    assert!(report["phases"][1]["server_ops_min"].as_u64().unwrap() > 0, "{report}");
}

#[test]
fn cluster_clients_find_each_keys_gateway() {
    let report = report(&mut Bench::new().on_own_pool(&["--cluster", "--gateways=2", "--gateway-threads=1"]));
    assert!(report["phases"][0]["counts"]["redirects"].is_number(), "{report}");
}

#[test]
fn runs_on_one_pool_through_the_library_and_then_through_its_gateway() {
    let (bench, pool) = (Bench::new(), Pool::start(&[]));
    report(&mut bench.command(&["--pool", &pool.path("pool.toml")]));
    refuses(&mut bench.command(&["--pool", &pool.path("pool.toml"), "--ceiling"]), "already holds data");
    report(&mut bench.command(&["--redis", &pool.node("gateway0").addr, "--among-keys"]));
}

#[test]
fn on_cue_a_run_preloads_and_then_waits_for_its_time() {
    let (bench, pool) = (Bench::new(), Pool::start(&[]));
    let flags = ["--pool", &pool.path("pool.toml"), "--among-keys", "--part=0/2", "--on-cue=1"];
    let mut command = bench.command(&flags);
    let mut load = Process(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(load.0.stdout.take().unwrap()).lines();
    assert_eq!(lines.next().unwrap().unwrap(), "ready");
    assert_eq!(pool.check()["keys"], 200, "its half of the preload, and nothing more");

    let begin = SystemTime::now() + Duration::from_secs(5);
    writeln!(load.0.stdin.take().unwrap(), "{}", begin.duration_since(UNIX_EPOCH).unwrap().as_millis())
        .unwrap();
    let report: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
    assert!(SystemTime::now() > begin && report["wrong"] == 0, "{report}");
    refuses(bench.command(&flags).stdin(Stdio::null()), "needs a line on standard input");
}

#[test]
fn keeps_out_of_gateways_that_have_keys() {
    let (bench, pool) = (Bench::new(), Pool::start(&["--gateways", "2", "--cluster"]));
    pool.run(&["put", "seat", "held"]);
    let [first, second] = ["gateway0", "gateway1"].map(|name| pool.node(name).addr);
    refuses(&mut bench.command(&["--redis", &first, "--cluster"]), "the target has keys");
    refuses(&mut bench.command(&["--redis", &second, "--cluster"]), "the target has keys");
    refuses(&mut bench.command(&["--redis", &format!("{first},{second}")]), "the target has keys");
    assert_eq!(pool.check()["keys"], 1);
    pool.run(&["del", "seat"]);
    report(&mut bench.command(&["--redis", &first, "--cluster"]));
}

#[test]
fn purchases_add_up_while_a_box_is_killed_and_comes_back() {
    let bench = Bench::of(&only("purchase"));
    for route in ["--gateways=0", "--gateways=1"] {
        report(&mut bench.on_own_pool(&[
            route,
            "--gateway-threads=1",
            "--seconds=2",
            "--fault=kill@0.5+0.4",
        ]));
    }
}

#[test]
fn answers_stay_right_while_a_box_is_late() {
    let report = report(&mut Bench::new().on_own_pool(&["--fault=late@0.3+0.4"]));
    assert_eq!([&report["events"][0]["what"], &report["events"][1]["what"]], ["made late", "made punctual"]);
}

#[test]
fn so_they_do_while_all_boxes_lose_time() {
    let phase = &report(&mut Bench::new().on_own_pool(&["--steal=20"]))["phases"][0];
    assert!(phase["boxes_stolen_percent"].as_f64().unwrap() > 0.0, "{phase}");
    assert!(phase["host_stolen_percent"].is_number(), "{phase}");
}

#[test]
fn expiries_are_sent_as_times_to_live() {
    if !has_valkey() {
        return;
    }
    let (directory, address) = (scratch(), free_address());
    let mut valkey = valkey_command(directory.path().to_str().unwrap(), &address);
    let _valkey = Process(valkey.stdout(Stdio::null()).spawn().unwrap());
    eventually("Valkey listens", || TcpStream::connect(&address).is_ok());
    let mut monitor = TcpStream::connect(&address).unwrap();
    monitor.write_all(b"MONITOR\r\n").unwrap();
    monitor.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    report(&mut Bench::of(&only("put")).command(&["--redis", &address, "--rate=500", "--value-bytes=0"]));
    let expiring =
        BufReader::new(monitor).lines().map(Result::unwrap).find(|line| line.contains(r#""" "PX"#));
    let expiring = expiring.unwrap();
    let ttl_ms = expiring.split_once(r#""PX" "#).expect(&expiring).1.trim_matches('"');
    assert!((10..=500).contains(&ttl_ms.parse::<u64>().unwrap()), "{expiring}");
}

#[test]
fn a_directory_in_memory_gets_regions_that_are_faulted_in() {
    let (bench, directory) = (Bench::new(), tempfile::tempdir_in("/dev/shm").unwrap());
    let mut command = bench.command(&["--seconds=600", "--rate=100", "--box-size=32M", "--dir"]);
    let _running = Process(command.arg(directory.path()).stdout(Stdio::null()).spawn().unwrap());
    let pool = || Some(fs::read_dir(&directory).unwrap().next()?.unwrap().path());
    eventually("six nodes run", || pool().is_some_and(|pool| pids(&pool).len() == 6));
    assert!(fs::read_to_string(pool().unwrap().join("nodes.json")).unwrap().contains("--populate"));
}

#[test]
fn leaves_nothing_behind_when_it_is_interrupted_or_killed() {
    let bench = Bench::new();
    for ending in [Signal::INT, Signal::KILL] {
        let mut command = bench.on_own_pool(&["--seconds=600", "--rate=100"]);
        let running = Process(command.stdout(Stdio::null()).spawn().unwrap());
        eventually("six nodes run", || bench.pools().first().is_some_and(|pool| pids(pool).len() == 6));
        let pids = pids(&bench.pools()[0]);
        signal(running.0.id(), ending);
        eventually("all is gone", || bench.pools().is_empty() && !pids.iter().any(|&pid| is_running(pid)));
    }
}

#[test]
fn refuses_what_it_cannot_run() {
    let bench = Bench::new();
    refuses(&mut bench.command(&["--phase=3"]), "from 1 to 2");
    refuses(&mut bench.command(&["--box-size=900T"]), "the pool needs");
    refuses(&mut bench.command(&["--fault=kill@9"]), "within the run");
    refuses(&mut bench.command(&["--steal=50"]), "from 0.01 to 20");
    refuses(&mut bench.command(&["--fault=late:3@0.5"]), "late:10ms@5");
    refuses(&mut Bench::of(&only("purchase")).command(&["--ceiling"]), "purchases cannot run");
}
