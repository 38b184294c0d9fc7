//! What an operator can ask a gateway, and how one is stopped.

use std::io::BufRead;
use std::process::Command;

use rustix::process::Signal;
use testkit::{Pool, Wire, eventually, finish, free_address, installed, is_running, metric, signal};

use super::transport::{Transport, with_and_without_tls};
use super::{port, start_patient};

#[test]
fn info_the_client_list_and_the_slow_log_cover_all_threads() {
    let pool = start_patient(&["--gateway-threads", "2"]);
    let address = pool.node("gateway0").addr;
    let mut shop = Wire::connect(&address);
    shop.expect("CLIENT SETNAME shop => +OK");
    let mut operator = Wire::connect(&address);
    operator.expect("CONFIG SET slowlog-log-slower-than 0 => +OK");
    shop.expect("SETNX seat secret => :1 \n HGET seat f => -WRONGTYPE ... \n HGET cart f => $-1");

    let slow = operator.call("SLOWLOG GET 3");
    assert!(
        slow.starts_with("*3 *6 ") && slow.contains("*2 $5 setnx $4 seat") && slow.ends_with("$4 shop"),
        "{slow}"
    );
    operator
        .expect("CONFIG SET slowlog-log-slower-than -1 => +OK \n SLOWLOG RESET => +OK \n SLOWLOG LEN => :0");
    let info = operator.call("INFO all");
    let hget = info.lines().find(|line| line.starts_with("cmdstat_hget:calls=2,"));
    assert!(hget.is_some_and(|line| line.ends_with("failed_calls=1")), "{info}");

    operator.expect("MEMORY USAGE seat => :10 \n MEMORY USAGE nobody => $-1");

    let list = operator.call("CLIENT LIST");
    let own_address = format!("addr={}", shop.0.get_ref().local_addr().unwrap());
    let line = list.lines().find(|line| line.contains(&own_address));
    assert!(line.is_some_and(|line| line.contains("name=shop") && line.contains("cmd=hget")), "{list}");
    drop(shop);
    eventually("the client is off the list", || !operator.call("CLIENT LIST").contains("name=shop"));
}

#[test]
fn the_hottest_key_is_named() {
    let pool = start_patient(&[]);
    let mut wire = Wire::connect(&pool.node("gateway0").addr);
    let key = |index| if index % 4 == 0 { "front-row".into() } else { format!("seat{index}") };
    wire.pipeline(&Vec::from_iter((0..20_000).map(|index| format!("GET {}", key(index)))));
    wire.expect("HOTKEYS => *2 $9 front-row :...");
}

#[test]
fn info_counts_few_keys_exactly_and_estimates_many() {
    let pool = start_patient(&["--keys", "20000", "--gateway-order", "key"]);
    let mut wire = Wire::connect(&pool.node("gateway0").addr);
    wire.expect("SET sold 1 => +OK \n HSET cart seat 7 => :1 \n SET held 1 EX 5000 => +OK");
    eventually("it counts them", || wire.call("INFO keyspace").contains("db0:keys=3,expires=1,"));

    pool.redis().write(0..10_000, 0, 10);
    eventually("its estimate is near", || {
        let info = wire.call("INFO");
        let keys = info.split_once("db0:keys=").and_then(|(_, rest)| rest.split(',').next()?.parse().ok());
        keys.is_some_and(|keys: u64| keys.abs_diff(10_000) < 1000)
    });
}

#[test]
fn redis_exporter_and_redis_cli_read_the_figures() {
    let exporter = "prometheus-redis-exporter";
    let Some(_) = installed(exporter, &[exporter, "--version"]) else { return };
    let mut pool = start_patient(&[]);
    let gateway = pool.node("gateway0").addr;
    Wire::connect(&gateway).pipeline(&vec!["GET nobody"; 500]);
    pool.redis().write(0..7, 0, 10);
    let address = free_address();
    pool.spawn(
        "exporter",
        Command::new(exporter).args(["--redis.addr", &gateway, "--web.listen-address", &address]),
    );
    eventually("the exporter reaches the gateway", || metric(&address, "redis_up") == Some(1.0));
    eventually("it counts the keys", || metric(&address, "redis_db_keys") == Some(7.0));
    for name in ["redis_commands_processed_total", "redis_keyspace_misses_total", "redis_memory_used_bytes"] {
        assert!(metric(&address, name) >= Some(500.0), "{name}");
    }

    let first_figures =
        format!("stdbuf -oL redis-cli -p {} --stat -i 0.1 | sed -n '3{{p;q}}'", port(&gateway));
    let line = String::from_utf8(finish(Command::new("sh").args(["-c", &first_figures])).stdout).unwrap();
    let requests = line.split_whitespace().nth(4).and_then(|word| word.parse::<u64>().ok());
    assert!(requests >= Some(500) && !line.contains('-'), "{line}");
    assert!(line.split(' ').next().unwrap().parse::<u64>().is_ok_and(|keys| keys > 0), "{line}");
}

fn a_gateway_that_is_stopped_answers_what_it_has_been_sent(transport: Transport) {
    let mut pool = Pool::start(&[]);
    let gateway = transport.spawn_gateway(&mut pool, &["--timeout-ms", "60000", "--threads", "2"]);
    let pid = pool.pid(&gateway.name);
    let mut idle = gateway.connect();
    idle.expect("SET warm 1 => +OK");
    let mut busy = gateway.connect();
    busy.expect("SET warm 2 => +OK");

    let boxes = ["box0", "box1", "box2"];
    boxes.iter().for_each(|name| pool.freeze(name));
    busy.send(&String::from_iter((0..300).map(|index| format!("INCR n{}\r\n", index % 2)))).unwrap();
    signal(pid, Signal::TERM);
    assert!(idle.is_closed());
    assert!(std::net::TcpStream::connect(&gateway.address).is_err());
    boxes.iter().for_each(|name| pool.thaw(name));

    (0..300).for_each(|index| assert_eq!(busy.reply(), format!(":{}", index / 2 + 1)));
    assert!(busy.is_closed());
    eventually("the gateway has ended", || !is_running(pid));
}

with_and_without_tls!(a_gateway_that_is_stopped_answers_what_it_has_been_sent,);

#[test]
fn clients_are_killed_on_any_thread_and_none_may_track_keys() {
    let pool = start_patient(&[]);
    let [mut idle, named, mut blocked, mut listening, mut operator] = [(); 5].map(|()| {
        let mut wire = Wire::connect(&pool.node("gateway0").addr);
        wire.expect("ROLE => *3 $6 master :0 *0");
        wire
    });
    let (id, address) = (idle.call("CLIENT ID"), named.0.get_ref().local_addr().unwrap());
    listening.call("SUBSCRIBE news");
    blocked.send("BLPOP jobs 0\r\n").unwrap();
    eventually("it waits", || operator.call("CLIENT LIST").contains("flags=b"));
    operator.expect(&format!(
        "CLIENT TRACKING ON OPTIN => -ERR CLIENT TRACKING is not supported... \n CLIENT TRACKING OFF => +OK
         CLIENT KILL TYPE normal LIMB 1 => -ERR syntax error \n CLIENT KILL MAXAGE 9000 => :0
         CLIENT KILL ID {} => :1 \n CLIENT KILL {address} => +OK \n CLIENT KILL {address} => -ERR No such client
         CLIENT KILL TYPE pubsub => :1 \n CLIENT KILL USER default => :1",
        &id[1..]
    ));
    assert!([idle, named, blocked, listening].iter_mut().all(Wire::is_closed));
    operator.expect("CLIENT KILL TYPE normal SKIPME no => :1");
    assert!(operator.is_closed());
}

#[test]
fn a_gateway_is_ready_while_it_reaches_the_pool() {
    let mut pool = Pool::start(&[]);
    let address = pool.node("gateway0").flag("--metrics").unwrap().to_string();
    let answers = |status: &str| {
        let (mut wire, mut line) = (Wire::connect(&address), String::new());
        _ = wire.send("GET /ready HTTP/1.1\r\n\r\n").and_then(|()| wire.0.read_line(&mut line));
        line.contains(status)
    };
    eventually("it is ready", || answers(" 200 "));
    ["box0", "box1"].into_iter().for_each(|name| pool.kill(name));
    eventually("it is not", || answers(" 503 "));
    ["box0", "box1"].into_iter().for_each(|name| pool.revive(name));
    eventually("it is ready again", || answers(" 200 "));
}

/// Behind a balancer, CLIENT KILL may reach any gateway.
#[test]
fn the_id_of_one_gateways_client_names_none_of_anothers() {
    let pool = start_patient(&["--gateways", "2"]);
    let connect = |name| Vec::from_iter((0..20).map(|_| Wire::connect(&pool.node(name).addr)));
    let [mut named, mut others] = ["gateway0", "gateway1"].map(connect);
    others.iter_mut().for_each(|wire| wire.expect("PING => +PONG"));
    for wire in &mut named {
        let id: u64 = wire.call("CLIENT ID")[1..].parse().unwrap();
        assert!(id < 1 << 53);
        others[0].expect(&format!("CLIENT KILL ID {id} SKIPME no => :0"));
    }
}
