//! No legal command takes a gateway far beyond `--memory-mib`. Each attack here would take gigabytes if its
//! memory were made before it was charged.

use testkit::redis::encode;
use testkit::{Pool, Wire};

use super::{port, spawn_gateway};

const LIMIT_MIB: u64 = 64;
const CACHE_MIB: u64 = 8;
const VALUE_BYTES: usize = 1_000_000;

struct Scene {
    pool: Pool,
    address: String,
    bystander: Wire,
    threads: u64,
    limit_mib: u64,
}

impl Scene {
    /// A gateway with a large value under the key `big`.
    fn start() -> Scene {
        Scene::with_threads(1, 1)
    }

    fn with_threads(threads: u64, homes: u64) -> Scene {
        Scene::with_limit(LIMIT_MIB, threads, homes)
    }

    fn with_limit(limit_mib: u64, threads: u64, homes: u64) -> Scene {
        let mut pool = Pool::start(&["--gateways", "0", "--box-size", "256M"]);
        let flags = format!(
            "--memory-mib {limit_mib} --cache-mib {CACHE_MIB} --timeout-ms 60000 --threads {threads} --home-threads {homes}"
        );
        let address = spawn_gateway(&mut pool, &Vec::from_iter(flags.split(' ')));
        let mut bystander = Wire::connect(&address);
        bystander.expect(&format!("SETRANGE big {} v => :{VALUE_BYTES}", VALUE_BYTES - 1));
        Scene { pool, address, bystander, threads, limit_mib }
    }

    /// Opens connections that each have a transaction ready, and then sends all their EXECs.
    fn exec_at_once(&self, connections: usize, commands: &[&str]) -> Vec<Wire> {
        let mut wires = Vec::from_iter((0..connections).map(|_| Wire::connect(&self.address)));
        for wire in &mut wires {
            wire.expect("MULTI => +OK");
            assert!(wire.pipeline(commands).iter().all(|reply| reply == "+QUEUED"));
        }
        wires.iter_mut().for_each(|wire| wire.send("EXEC\r\n").unwrap());
        wires
    }

    #[track_caller]
    fn assert_within_limit(&mut self) {
        self.bystander.expect("SET small 1 => +OK \n STRLEN big => :100...");
        let pid = self.pool.pid(&format!("gateway-{}", port(&self.address)));
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let peak_kib = status.split_whitespace().skip_while(|&word| word != "VmHWM:").nth(1).unwrap();
        let peak_mib = peak_kib.parse::<u64>().unwrap() >> 10;
        println!("the peak was {peak_mib} MiB");
        // As docs/gateway.md states it.
        let bound_mib = (self.limit_mib + CACHE_MIB) * 5 / 4 + 48 + 8 * self.threads;
        assert!(peak_mib < bound_mib, "the gateway took {peak_mib} MiB, and may take {bound_mib}");
    }
}

/// Returns once the gateway has begun to answer, or has closed the connection.
fn wait_for_any_answer(wire: &Wire) {
    let _ = wire.0.get_ref().peek(&mut [0]);
}

#[test]
fn many_transactions_that_rewrite_a_large_value_take_turns() {
    let mut scene = Scene::start();
    for mut wire in scene.exec_at_once(40, &[["APPEND big v"; 32], ["SETRANGE big 7 v"; 32]].concat()) {
        assert!(wire.reply().starts_with("*64 :"));
    }
    scene.bystander.expect(&format!("STRLEN big => :{}", VALUE_BYTES + 40 * 32));
    scene.assert_within_limit();
}

#[test]
fn replies_that_copy_a_large_value_are_charged_before_they_are_made() {
    let mut scene = Scene::start();
    for commands in [vec!["GETRANGE big 1 -1"; 16], ["GET big", "SETRANGE big 7 v"].repeat(8)] {
        scene.exec_at_once(64, &commands).iter().for_each(wait_for_any_answer);
        scene.assert_within_limit();
    }
}

#[test]
fn a_transaction_that_cannot_fit_is_refused_whole() {
    let mut scene = Scene::start();
    let mut wires = scene.exec_at_once(1, &["GET big", "APPEND big v"].repeat(30));
    assert!(wires[0].reply().starts_with("-ERR too many bytes of values"));
    scene.bystander.expect(&format!("STRLEN big => :{VALUE_BYTES}"));
}

#[test]
fn small_requests_with_large_replies_that_nobody_reads() {
    let mut scene = Scene::start();
    let same_key_many_times = format!("MGET{}\r\n", " big".repeat(30));
    let descriptions = format!("MULTI\r\n{}EXEC\r\n", "COMMAND\r\n".repeat(1024));
    let names = format!("MULTI\r\n{}EXEC\r\n", "COMMAND LIST\r\n".repeat(1024));
    for attack in [same_key_many_times, descriptions, names, "GET big\r\n".repeat(1000)] {
        let mut wires = Vec::from_iter((0..64).map(|_| Wire::connect(&scene.address)));
        wires.iter_mut().for_each(|wire| wire.send(&attack).unwrap());
        wires.iter().for_each(wait_for_any_answer);
        scene.assert_within_limit();
    }
}

#[test]
fn large_values_are_fetched_a_few_at_a_time() {
    flood_with_large_reads(Scene::start());
}

/// Here the calls are made by other threads than those whose clients are charged, and closed.
#[test]
fn large_values_are_fetched_a_few_at_a_time_by_home_threads() {
    flood_with_large_reads(Scene::with_threads(4, 2));
}

#[test]
fn large_values_are_fetched_a_few_at_a_time_by_threads_that_do_both() {
    flood_with_large_reads(Scene::with_threads(4, 4));
}

fn flood_with_large_reads(mut scene: Scene) {
    let keys = Vec::from_iter((0..32).map(|index| format!("big{index}")));
    for key in &keys {
        scene.bystander.expect(&format!("SETRANGE {key} {} v => :{VALUE_BYTES}", VALUE_BYTES - 1));
    }
    let gets = String::from_iter(keys.iter().map(|key| format!("GET {key}\r\n")));
    let copies = String::from_iter(keys.iter().map(|key| format!("GETRANGE {key} 1 -1\r\n")));
    let write = encode(&["SET", "k", &"v".repeat(200_000)]);
    // Each frees blocks of other sizes than the next one needs.
    for attack in [format!("MGET {}\r\n", keys.join(" ")), gets, copies, write] {
        let mut wires = Vec::from_iter((0..900).map(|_| Wire::connect(&scene.address)));
        // The gateway may close a connection in the middle of a long command.
        wires.iter_mut().for_each(|wire| _ = wire.send(&attack));
        wires.iter().for_each(wait_for_any_answer);
        scene.assert_within_limit();
    }
}

#[test]
fn replies_on_their_way_to_a_busy_thread_are_counted() {
    let mut scene = Scene::with_threads(2, 1);
    for index in 0..32 {
        scene.bystander.expect(&format!("SETRANGE small{index} 49999 v => :50000"));
    }
    // This keeps the clients' thread compiling, and it never gets to the end.
    let work = encode(&["SCRIPT", "LOAD", &format!("return {{{}", "function()end,".repeat(500))]).repeat(4);
    for _ in 0..3 {
        let [mut busy, mut readers] =
            [450; 2].map(|count| Vec::from_iter((0..count).map(|_| Wire::connect(&scene.address))));
        for (index, wire) in readers.iter_mut().enumerate() {
            wire.expect("MULTI => +OK");
            wire.pipeline(&vec![format!("GETRANGE small{} 1 -1", index % 32); 40]);
        }
        // In turn, so that the home has finished each transaction before the next arrives.
        for (busy, reader) in busy.iter_mut().zip(&mut readers) {
            _ = busy.send(&work).and_then(|()| reader.send("EXEC\r\n"));
        }
        readers.iter().for_each(wait_for_any_answer);
    }
    scene.assert_within_limit();
}

/// Each transaction is short, but its helper is sent 15 MB of scripts, or would send as much back.
#[test]
fn what_goes_to_slow_scripts_and_comes_back_fits_a_small_gateway() {
    let mut scene = Scene::with_limit(16, 1, 1);
    let load = |index| {
        let loaded = scene.bystander.call(&format!("SCRIPT LOAD --{index}{}", "x".repeat(VALUE_BYTES)));
        format!("EVALSHA {} 0", loaded.strip_prefix("$40 ").unwrap())
    };
    let mut commands = Vec::from_iter((0..15).map(load));
    commands.push("EVAL return('y'):rep(15e6) 0".into());
    for commands in [&commands[15..], &commands] {
        let commands = Vec::from_iter(commands.iter().map(String::as_str));
        scene.exec_at_once(20, &commands).iter().for_each(wait_for_any_answer);
    }
    scene.assert_within_limit();
    scene.bystander.expect("EVAL return#redis.call('GET',KEYS[1]):rep(2) 1 big => :2000000");
}

/// Stores tags that are as full as can be, and that meet in one page. Then lists them through a fresh gateway.
fn list_full_tags(tags: usize, key_bytes: usize, value_bytes: usize) {
    let mut scene = Scene::start();
    let mut loader = Wire::connect(&spawn_gateway(&mut scene.pool, &["--timeout-ms", "60000"]));
    let is_early = |tag: &String| client::HashSlot::of(tag.as_bytes()).0 < 8;
    let value = "v".repeat(value_bytes);
    for tag in (0..).map(|tag: u32| tag.to_string()).filter(is_early).take(tags) {
        let pairs = (0..250).map(|index| format!(" {{{tag}}}{index:0key_bytes$} {value}"));
        assert_eq!(loader.call(&format!("MSET{}", String::from_iter(pairs))), "+OK");
    }
    for _ in 0..2 {
        let mut wires = Vec::from_iter((0..4).map(|_| Wire::connect(&scene.address)));
        for (wire, command) in
            wires.iter_mut().zip(["DBSIZE\r\n", "SCAN 0 COUNT 1000 MATCH none\r\n"].repeat(2))
        {
            wire.send(command).unwrap();
        }
        let replies = Vec::from_iter(wires.iter_mut().map(Wire::reply));
        assert!(replies[0] == format!(":{}", 250 * tags + 1) && replies[1].starts_with("*2"), "{replies:?}");
    }
    scene.assert_within_limit();
}

#[test]
fn a_scan_fetches_a_few_values_at_a_time() {
    list_full_tags(18, 0, 32_000);
}

#[test]
fn a_page_of_long_keys_is_short() {
    list_full_tags(200, 1000, 1);
}

#[test]
fn commands_that_need_no_pool_take_bounded_work() {
    let pool = Pool::start(&[]);
    Wire::connect(&pool.node("gateway0").addr).expect(&format!(
        "CONFIG GET *[{}] => -ERR a pattern may have at most 256 bytes
         COMMAND INFO{} => -ERR wrong number of arguments ...
         SET long 0.{} => +OK
         INCRBYFLOAT long 1 => -ERR value is not a valid float",
        "a".repeat(100_000),
        " get".repeat(100_000),
        "1".repeat(100_000)
    ));
}
