//! Other projects' clients, unmodified and on their default settings.

use std::process::Command;
use std::thread;
use std::time::Duration;

use super::{Wire, encode, installed, port, start_patient};
use crate::common::{Pool, eventually, finish, succeeds};

pub const SCRIPTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/pool/gateway");
const TICKET_SALE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/ticket_sale.py");
const WHOLE_SALE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/whole_sale.py");

#[test]
fn redis_cli_and_redis_benchmark() {
    let Some(_) = installed("redis-tools", &["redis-benchmark", "--version"]) else { return };
    let pool = start_patient(&[]);
    let address = pool.node("gateway0").addr;
    let shell = |line: &str| succeeds(Command::new("sh").args(["-c", line]).env("PORT", port(&address)));
    assert_eq!(shell("redis-cli -p $PORT set seat mine nx; redis-cli -3 -p $PORT get seat"), "OK\nmine\n");
    assert_eq!(shell("redis-cli -p $PORT --scan"), "seat\n");
    let piped = shell(r"printf 'INCR n\r\nINCR n\r\n' | redis-cli -p $PORT --pipe");
    assert!(piped.contains("errors: 0, replies: 2"), "{piped}");
    for depth in [1, 20] {
        let report =
            shell(&format!("redis-benchmark -p $PORT -n 2000 -P {depth} -q -t ping,set,get,incr,mset 2>&1"));
        assert_eq!(report.matches("requests per second").count(), 6, "{report}");
        assert!(!report.contains("WARNING"), "{report}");
    }
    assert_eq!(shell("redis-cli -p $PORT get counter:__rand_int__"), "4000\n");
}

/// The boxes are frozen amid the load, so it outgrows the backlog.
#[test]
fn a_bulk_load_by_redis_cli_loads_every_key_or_names_the_cure() {
    const KEYS: usize = 2000;
    let Some(_) = installed("redis-cli", &["redis-cli", "--version"]) else { return };
    for (flags, first, is_whole) in
        [(&[][..], "PING", false), (&["--patient"], "PING", true), (&[], "CLIENT PATIENT ON", true)]
    {
        let mut pool = Pool::start(&["--gateways", "0"]);
        // 3 MiB of backlog.
        let address = super::spawn_gateway(
            &mut pool,
            &[flags, &["--memory-mib", "16", "--timeout-ms", "60000"]].concat(),
        );
        let value = "v".repeat(4000);
        let load = String::from_iter((0..KEYS).map(|key| encode(&["SET", &format!("k{key}"), &value])));
        std::fs::write(pool.path("load"), format!("{first}\r\n{load}")).unwrap();
        let mut wire = Wire::connect(&address);
        wire.expect("DBSIZE => :0");
        pool.freeze("box0");
        pool.freeze("box1");
        let mut cli = Command::new("sh");
        cli.args(["-c", &format!("redis-cli -p {} --pipe < {}", port(&address), pool.path("load"))]);
        let output = thread::scope(|scope| {
            let loading = scope.spawn(|| finish(&mut cli));
            thread::sleep(Duration::from_secs(4));
            pool.thaw("box0");
            pool.thaw("box1");
            loading.join().unwrap()
        });
        let (report, errors) =
            (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
        assert!(report.contains("Last reply received"), "{report} {errors:.500}");
        assert!(errors.lines().all(|error| error.contains("--patient")), "{errors:.500}");
        assert!(errors.is_empty() || !is_whole, "{errors:.500}");
        assert_eq!(output.status.success(), errors.is_empty());
        wire.expect(&format!("DBSIZE => :{}", KEYS - errors.lines().count()));
    }
}

fn run_script(client: &str, probe: &[&str], script: &str) {
    run_script_with(&[], client, probe, script);
}

fn run_script_with(gateway_flags: &[&str], client: &str, probe: &[&str], script: &str) {
    let Some(_) = installed(client, probe) else { return };
    let mut pool = Pool::start(&["--gateways", "0"]);
    let address = super::spawn_gateway(&mut pool, gateway_flags);
    let output = succeeds(Command::new(probe[0]).args([&format!("{SCRIPTS}/{script}"), port(&address)]));
    assert_eq!(output, "done\n");
}

#[test]
fn redis_py() {
    run_script("redis-py", &["python3", "-c", "import redis"], "redis_py.py");
}

#[test]
fn ioredis() {
    run_script("ioredis", &["node", "-e", "require('ioredis')"], "ioredis.js");
}

#[test]
fn node_redis() {
    run_script("node-redis", &["node", "-e", "require('redis')"], "node_redis.js");
}

/// Its transactions on 2,000 tags take a fifth of the default timeout on idle cores, and all of it on busy ones.
#[test]
fn django_redis() {
    let probe = ["python3", "-c", "import django_redis"];
    run_script_with(&["--timeout-ms", "60000"], "django-redis", &probe, "with_django.py");
}

#[test]
fn limits() {
    run_script("limits", &["python3", "-c", "import limits, redis"], "with_limits.py");
}

#[test]
fn celery() {
    run_script("Celery", &["python3", "-c", "import celery, redis"], "with_celery.py");
}

#[test]
fn socket_io() {
    let probe = ["node", "-e", "require('socket.io'); require('@socket.io/redis-adapter')"];
    run_script("socket.io", &probe, "with_socket_io.js");
}

#[test]
fn bullmq() {
    let Some(_) = installed("bullmq", &["node", "-e", "require.resolve('bullmq')"]) else { return };
    let mut pool = Pool::start(&["--gateways", "0"]);
    // In a build that is hardly optimized its scripts need the slow lane, so it gets longer than `succeeds` would wait.
    let address = super::spawn_gateway(&mut pool, &["--timeout-ms", "80000", "--threads", "2"]);
    let script = format!("{SCRIPTS}/with_bullmq.js");
    let output = Command::new("timeout").args(["600", "node", &script, port(&address)]).output().unwrap();
    assert!(output.status.success() && output.stdout == b"done\n", "{output:?}");
}

#[test]
fn redlock() {
    run_script("redlock", &["node", "-e", "require('redlock')"], "with_redlock.js");
}

#[test]
fn rate_limiter_flexible() {
    let probe = ["node", "-e", "require('rate-limiter-flexible')"];
    run_script("rate-limiter-flexible", &probe, "with_rate_limiter.js");
}

#[test]
fn the_ticket_sale_runs_to_its_end_while_a_box_is_killed() {
    let Some(_) = installed("redis-py", &["python3", "-c", "import redis"]) else { return };
    let pool = Pool::start(&[]);
    let address = pool.node("gateway0").addr;
    let mut wire = Wire::connect(&address);
    let mut seats_taken = || wire.call("DBSIZE")[1..].parse::<u32>().unwrap();
    thread::scope(|scope| {
        let flags = ["--port", port(&address), "--seats", "500", "--buyers", "32"];
        // It takes seconds, but on a busy machine minutes, which is longer than `succeeds` waits.
        let run = move || Command::new("timeout").args(["600", "python3", TICKET_SALE]).args(flags).output();
        let sale = scope.spawn(run);
        eventually("the sale is under way", || seats_taken() > 20 || sale.is_finished());
        pool.kill("box1");
        assert!(!sale.is_finished(), "the sale ended before the box did");
        let output = sale.join().unwrap().unwrap();
        assert!(
            output.status.success() && output.stdout.ends_with(b"all 500 seats sold, none twice\n"),
            "{output:?}"
        );
    });
}

#[test]
fn the_whole_sale_prints_one_ticket_for_each_seat() {
    let Some(_) = installed("redis-py", &["python3", "-c", "import redis"]) else { return };
    let (_pool, [address]) = super::blocking::patient_pool(&[]);
    let flags = ["--port", port(&address), "--seats", "60", "--hold", "3"];
    let output = Command::new("timeout").args(["600", "python3", WHOLE_SALE]).args(flags).output().unwrap();
    let has_sold_all = output.stdout.ends_with(b"all 60 seats sold and printed, none twice\n");
    assert!(output.status.success() && has_sold_all, "{output:?}");
}
