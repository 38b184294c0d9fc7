//! A gateway that is short of memory goes on serving small commands, and closes no client that has written.

use std::process::Command;
use std::thread;
use std::time::Duration;

use testkit::redis::encode;
use testkit::{Pool, Wire, eventually, free_address, metric};

use super::{allow_many_files, spawn_gateway};

/// A gateway whose clients have 10 MiB, and its address.
fn small_gateway() -> (Pool, String) {
    allow_many_files();
    let mut pool = Pool::start(&["--gateways", "0"]);
    let address = spawn_gateway(&mut pool, &["--memory-mib", "16", "--timeout-ms", "60000"]);
    Wire::connect(&address).expect("SETRANGE big 999999 v => :1000000 \n SETRANGE cart 29999 v => :30000");
    (pool, address)
}

#[test]
fn idle_connections_hold_no_memory() {
    let (_pool, address) = small_gateway();
    let mut idle = Vec::new();
    for _ in 0..400 {
        let mut wire = Wire::connect(&address);
        wire.expect("GET cart => $30000...");
        wire.pipeline(&["PING"; 256]);
        idle.push(wire);
    }
    Wire::connect(&address)
        .expect(&format!("GET big => $1000000... \n SET k {} => +OK", "v".repeat(500_000)));
    idle.iter_mut().for_each(|wire| wire.expect("PING => +PONG"));
}

#[test]
fn many_pipelines_of_small_commands_all_get_their_replies() {
    const CLIENTS: usize = 200;
    const ECHOES: usize = 255;
    let (pool, address) = small_gateway();
    let mut wires = Vec::from_iter((0..CLIENTS).map(|_| Wire::connect(&address)));
    // So all the pipelines wait at once.
    ["box0", "box1"].iter().for_each(|name| pool.freeze(name));
    for wire in &mut wires {
        wire.send(&format!("INCR sold\r\n{}", encode(&["ECHO", "seat"]).repeat(ECHOES))).unwrap();
    }
    Wire::connect(&address).expect("PING => +PONG");
    ["box0", "box1"].iter().for_each(|name| pool.thaw(name));

    let mut sold = 0;
    for wire in &mut wires {
        for reply in (0..=ECHOES).map(|_| wire.reply()) {
            sold += usize::from(reply.starts_with(':'));
            assert!([":", "$4 seat", "-UNAVAILABLE"].iter().any(|start| reply.starts_with(start)), "{reply}");
        }
    }
    wires[0].expect(&format!("INCRBY sold 0 => :{sold}"));
}

#[test]
fn clients_that_write_and_do_not_read_neither_hold_others_up_nor_lose_replies() {
    let (_pool, address) = small_gateway();
    // Ever smaller replies, so that these fill the memory to the brim.
    let mut deaf = Vec::new();
    for bytes in (0..60).map(|step| (1e6 * 0.95f64.powi(step)) as usize) {
        let (mut wire, reads) = (Wire::connect(&address), 6_000_000 / bytes);
        wire.expect(&format!("SETRANGE v{bytes} {} v => :{bytes}", bytes - 1));
        wire.send(&format!("GET v{bytes}\r\n").repeat(reads)).unwrap();
        deaf.push((wire, reads));
    }
    for count in 1..=100 {
        Wire::connect(&address).expect(&format!("INCR served => :{count} \n PING => +PONG"));
    }
    for (mut wire, reads) in deaf {
        for reply in (0..reads).map(|_| wire.reply()) {
            assert!(reply.starts_with('$') || reply.starts_with("-UNAVAILABLE"), "{reply:.200}");
        }
        wire.expect("PING => +PONG");
    }
}

#[test]
fn evictions_come_to_an_end_beside_clients_that_never_read() {
    allow_many_files();
    let (mut pool, metrics) = (Pool::start(&["--gateways", "0"]), free_address());
    let address =
        spawn_gateway(&mut pool, &["--memory-mib", "16", "--timeout-ms", "60000", "--metrics", &metrics]);
    Wire::connect(&address).expect("SETRANGE big 999999 v => :1000000");
    let mut deaf = Vec::new();
    for _ in 0..60 {
        let mut wire = Wire::connect(&address);
        wire.send(&("GET big\r\n".repeat(8) + &"PING\r\n".repeat(100))).unwrap();
        wire.0.get_ref().peek(&mut [0]).unwrap();
        deaf.push(wire);
    }
    // The gateway now counts those as deaf.
    thread::sleep(Duration::from_millis(1500));
    // Each of these holds a little, so the memory fills to the brim.
    let mut modest = Vec::new();
    for _ in 0..700 {
        let mut wire = Wire::connect(&address);
        wire.send("PING\r\nPI").unwrap();
        assert_eq!(wire.reply(), "+PONG");
        modest.push(wire);
    }
    let mut before = None;
    eventually("the evictions end", || {
        let evictions = metric(&metrics, "ppool_gateway_evictions_total");
        evictions > Some(0.0) && std::mem::replace(&mut before, evictions) == evictions
    });
    Wire::connect(&address).expect("PING => +PONG");
}

#[test]
fn a_write_whose_reply_has_no_room_is_not_applied() {
    let (_pool, address) = small_gateway();
    let mut wires = Vec::from_iter((0..12).map(|_| Wire::connect(&address)));
    for wire in &mut wires {
        // More than the sockets take.
        wire.pipeline(&[&["MULTI", "INCR {big}sold"][..], &["GET big"; 7]].concat());
        wire.send("EXEC\r\n").unwrap();
        wire.0.get_ref().peek(&mut [0]).unwrap();
    }
    let mut sold = 0;
    for reply in wires.iter_mut().map(Wire::reply) {
        sold += usize::from(reply.starts_with("*8 :"));
        assert!(reply.starts_with("*8 :") || reply.starts_with("-UNAVAILABLE"), "{reply:.200}");
    }
    assert!((1..wires.len()).contains(&sold), "{sold} were applied");
    wires[0].expect(&format!("INCRBY {{big}}sold 0 => :{sold}"));
}

#[test]
fn a_gateway_that_may_open_too_few_files_for_any_client_says_so_and_ends() {
    let pool = Pool::start(&["--gateways", "0"]);
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"ulimit -n 1024 && exec timeout 60 "$@""#, "sh"]).arg(testkit::ppool_path());
    limited.args([
        "gateway",
        "--threads",
        "16",
        "--listen",
        &free_address(),
        "--pool",
        &pool.path("pool.toml"),
    ]);
    let output = limited.output().unwrap();
    let says_so = String::from_utf8_lossy(&output.stderr).contains("1024 open files leave none for clients");
    assert!(says_so && !output.status.success(), "{output:?}");
}
