//! Publish and subscribe, within a gateway and across the links between several.

use std::fs;
use std::io::Read;

use rustix::process::Signal;
use testkit::{Pool, Wire, eventually, is_running, signal};

use super::blocking::patient_pool;
use super::{encode, port, spawn_gateway};

/// Waits until the gateway of `publisher` has a link from that at `address`, however late a busy machine lets them meet.
pub fn await_link(publisher: &mut Wire, address: &str) {
    let mut probe = Wire::connect(address);
    probe.call("SUBSCRIBE probe");
    eventually("the gateways are linked", || publisher.call("PUBLISH probe x") == ":1");
    drop(probe);
    eventually("the probe is gone", || publisher.call("PUBLISH probe x") == ":0");
}

/// A publisher and a future subscriber, on two gateways.
fn linked_pair(flags: &[&str]) -> (Pool, Wire, Wire) {
    let (pool, [one, other]) = patient_pool(flags);
    let mut publisher = Wire::connect(&one);
    await_link(&mut publisher, &other);
    (pool, publisher, Wire::connect(&other))
}

#[test]
fn channels_patterns_and_shards_work_across_gateways() {
    let (_pool, mut publisher, mut subscriber) = linked_pair(&[]);
    subscriber.expect(
        "UNSUBSCRIBE => *3 $11 unsubscribe $-1 :0
        SUBSCRIBE ab => *3 $9 subscribe $2 ab :1
        PSUBSCRIBE a* => *3 $10 psubscribe $2 a* :2
        SSUBSCRIBE ab => *3 $10 ssubscribe $2 ab :1
        GET k => -ERR Can't execute 'get': only ...
        PUBLISH ab x => -ERR Can't execute 'publish': only ...
        PING => *2 $4 pong $0...",
    );
    publisher.expect(
        "PUBLISH ab 1 => :2
        PUBLISH b 2 => :0
        SPUBLISH ab 3 => :1
        PUBSUB CHANNELS a? => *1 $2 ab
        PUBSUB NUMSUB ab b => *4 $2 ab :1 $1 b :0
        PUBSUB NUMPAT => :1
        PUBSUB SHARDCHANNELS => *1 $2 ab
        PUBSUB SHARDNUMSUB ab => *2 $2 ab :1",
    );
    assert_eq!(
        [(); 3].map(|()| subscriber.reply()),
        ["*3 $7 message $2 ab $1 1", "*4 $8 pmessage $2 a* $2 ab $1 1", "*3 $8 smessage $2 ab $1 3"]
    );
    subscriber.expect(
        "UNSUBSCRIBE => *3 $11 unsubscribe $2 ab :1
        PUNSUBSCRIBE a* => *3 $12 punsubscribe $2 a* :0
        SUNSUBSCRIBE => *3 $12 sunsubscribe $2 ab :0
        GET k => $-1",
    );
    publisher.expect("PUBLISH ab 4 => :0\nPUBSUB CHANNELS => *0");
    publisher
        .expect(&format!("PUBLISH {} x => -ERR a channel's name may have at most 4 KiB", "c".repeat(5000)));
}

#[test]
fn in_resp3_a_subscriber_runs_commands_and_gets_messages_while_blocked() {
    let (_pool, mut publisher, mut subscriber) = linked_pair(&[]);
    subscriber
        .expect("HELLO 3 => %7 ...\nSUBSCRIBE c => >3 $9 subscribe $1 c :1\nGET k => _\nPUBLISH c own => :1");
    assert_eq!(subscriber.reply(), ">3 $7 message $1 c $3 own");
    subscriber.send("PING\r\nBLPOP q 0\r\n").unwrap();
    assert_eq!(subscriber.reply(), "+PONG");
    publisher.expect("PUBLISH c x => :1");
    assert_eq!(subscriber.reply(), ">3 $7 message $1 c $1 x");
    publisher.expect("RPUSH q e => :1");
    assert_eq!(subscriber.reply(), "*2 $1 q $1 e");
    subscriber.expect("RESET => +RESET\nPUBLISH c x => :0");
}

#[test]
fn transactions_and_scripts_publish_once_and_only_if_they_commit() {
    let (_pool, mut publisher, mut subscriber) = linked_pair(&[]);
    subscriber.call("SUBSCRIBE c");
    publisher.expect(
        "WATCH k => +OK
        SET k 0 => +OK
        MULTI => +OK
        PUBLISH c conflict => +QUEUED
        EXEC => *-1
        MULTI => +OK
        PUBLISH c 1 => +QUEUED
        INCR k => +QUEUED
        EVAL return(redis.call('PUBLISH','c',2)) 0 => +QUEUED
        EXEC => *3 :1 :1 :1",
    );
    // The loop sends a script to the slow lane, after it has published in its first try.
    let slow = "for i = 1, 1e6 do end";
    for (command, script, reply) in [
        ("EVAL", "redis.call('PUBLISH', 'c', 'undone'); error('no')".into(), "-ERR"),
        (
            "EVAL",
            format!("local n = redis.call('PUBLISH', 'c', redis.call('INCRBY', KEYS[1], 2)) {slow} return n"),
            ":1",
        ),
        ("EVAL_RO", format!("local n = redis.call('PUBLISH', 'c', 4) {slow} return n"), ":1"),
    ] {
        publisher.send(&encode(&[command, &script, "1", "k"])).unwrap();
        let got = publisher.reply();
        assert!(got.starts_with(reply), "{script}: {got}");
    }
    publisher.expect("PUBLISH c 5 => :1");
    (1..=5).for_each(|number| assert_eq!(subscriber.reply(), format!("*3 $7 message $1 c $1 {number}")));
}

#[test]
fn with_a_password_and_tls_messages_keep_their_order_through_any_gateways() {
    let mut pool = Pool::start(&["--gateways", "0", "--tls"]);
    let file = pool.path("password");
    fs::write(&file, "sesame").unwrap();
    let flags = ["--threads", "1", "--timeout-ms", "60000", "--password-file", &file, "--cluster"];
    let [mut subscriber, mut publishers @ ..] = [7, 7, 6].map(|count| {
        let mut wire = Wire::connect(&spawn_gateway(&mut pool, &flags[..count]));
        wire.expect("AUTH sesame => +OK");
        wire
    });
    subscriber.call("SUBSCRIBE c");
    for publisher in &mut publishers {
        eventually("the gateways are linked", || publisher.call("PUBLISH c probe") == ":1");
        subscriber.reply();
    }
    for batch in 0..40 {
        let commands = Vec::from_iter((0..10).map(|number| format!("PUBLISH c {batch:02}{number}")));
        assert_eq!(publishers[batch % 2].pipeline(&commands), [":1"; 10]);
    }
    (0..400).for_each(|number| assert_eq!(subscriber.reply(), format!("*3 $7 message $1 c $3 {number:03}")));
}

#[test]
fn a_subscriber_that_does_not_read_is_closed_and_others_carry_on() {
    let (_pool, [address]) = patient_pool(&["--memory-mib", "64"]);
    let [mut publisher, mut slow, mut quick] = [(); 3].map(|()| Wire::connect(&address));
    slow.call("SUBSCRIBE c");
    quick.call("SUBSCRIBE c");
    let command = format!("PUBLISH c {}", "m".repeat(500_000));
    let is_dropped = |_| {
        let count = publisher.call(&command);
        assert!(quick.reply().len() > 500_000);
        count == ":1"
    };
    assert!((0..200).any(is_dropped), "the gateway has kept 100 MB for one subscriber");
    slow.0.read_to_end(&mut Vec::new()).unwrap();
}

#[test]
fn a_subscriber_whose_gateway_has_missed_a_message_is_closed() {
    let (mut pool, [address]) = patient_pool(&[]);
    let mut publisher = Wire::connect(&spawn_gateway(&mut pool, &["--threads", "1"]));
    let mut subscriber = Wire::connect(&address);
    eventually("the gateways are linked", || {
        subscriber = Wire::connect(&address);
        subscriber.call("SUBSCRIBE c").starts_with("*3") && publisher.call("PUBSUB CHANNELS") != "*0"
    });
    let name = format!("gateway-{}", port(&address));
    pool.freeze(&name);
    eventually("the link is given up", || publisher.call("PUBSUB CHANNELS") == "*0");
    eventually("a message is published", || publisher.call("PUBLISH c missed") == ":0");
    pool.thaw(&name);
    assert!(subscriber.is_closed());
}

/// The writer's gateway is gone before it can say how many messages it has sent.
#[test]
fn a_subscriber_that_has_missed_the_message_of_an_answered_script_is_closed() {
    let (mut pool, [address]) = patient_pool(&[]);
    let writers = spawn_gateway(&mut pool, &["--threads", "1"]);
    let (mut writer, mut subscriber) = (Wire::connect(&writers), Wire::connect(&address));
    eventually("the gateways are linked", || {
        subscriber = Wire::connect(&address);
        subscriber.call("SUBSCRIBE c").starts_with("*3") && writer.call("PUBSUB CHANNELS") != "*0"
    });
    let [name, writers_name] = [&address, &writers].map(|it| format!("gateway-{}", port(it)));
    pool.freeze(&name);
    eventually("the link is given up", || writer.call("PUBSUB CHANNELS") == "*0");
    eventually("a script is answered", || writer.call("EVAL return(redis.call('PUBLISH','c',1)) 0") == ":0");
    pool.kill(&writers_name);
    pool.thaw(&name);
    assert!(subscriber.is_closed());
}

/// Whenever a run of the script ends, it has a message for a channel that has only just been subscribed to.
#[test]
fn a_slow_script_that_writes_and_publishes_commits_while_subscribers_keep_joining() {
    const SCRIPT: &str = "for i = 1, 3000000 do end
        for user = 0, 99 do redis.call('PUBLISH', user, 'sold') end
        return redis.call('INCR', KEYS[1])";
    let (_pool, mut writer, mut joiner) = linked_pair(&[]);
    let mut join = |user: usize| {
        joiner.call(&format!("SUBSCRIBE {}", user % 100));
        joiner.call(&format!("UNSUBSCRIBE {}", (user + 98) % 100));
    };
    join(0);
    let sales = std::thread::spawn(move || {
        for count in 1..=3 {
            writer.send(&encode(&["EVAL", SCRIPT, "1", "sales"])).unwrap();
            assert_eq!(writer.reply(), format!(":{count}"));
        }
    });
    (1..).take_while(|_| !sales.is_finished()).for_each(join);
    sales.join().unwrap();
}

/// A subscriber has heard of a write through another gateway, which then gets `ending`. Returns whether it is still served.
fn outlives_a_writers_gateway(pool: &mut Pool, address: &str, ending: Signal) -> bool {
    let writers = spawn_gateway(pool, &["--threads", "1", "--timeout-ms", "60000"]);
    let (mut writer, mut subscriber) = (Wire::connect(&writers), Wire::connect(address));
    await_link(&mut writer, address);
    subscriber.expect("SUBSCRIBE c => *3 ...");
    assert_eq!(writer.pipeline(&["MULTI", "SET seat sold", "PUBLISH c sold", "EXEC"])[3], "*2 +OK :1");
    assert_eq!(subscriber.reply(), "*3 $7 message $1 c $4 sold");
    drop(writer);
    let pid = pool.pid(&format!("gateway-{}", port(&writers)));
    signal(pid, ending);
    eventually("the gateway has ended", || !is_running(pid));
    // This takes longer than the card of the one that has ended lasts.
    let mut later = Wire::connect(address);
    (0..2).for_each(|_| later.expect("CONFIG SET notify-keyspace-events K => +OK"));
    later.call("PUBLISH c later");
    !subscriber.is_closed()
}

/// It may have been between the commit of another write and its messages.
#[test]
fn the_death_of_a_gateway_whose_writes_have_messages_closes_their_subscribers() {
    let (mut pool, [address]) = patient_pool(&[]);
    assert!(!outlives_a_writers_gateway(&mut pool, &address, Signal::KILL));
}

/// A stall of the subscriber's gateway at that moment closes it too.
#[test]
fn a_gateway_that_is_stopped_closes_nobody() {
    let (mut pool, [address]) = patient_pool(&[]);
    eventually("a subscriber stays", || outlives_a_writers_gateway(&mut pool, &address, Signal::TERM));
}

/// The subscriber's gateway never sees the publisher's alive.
#[test]
fn a_subscriber_gets_no_later_message_once_it_has_missed_that_of_a_gateway_which_came_and_went() {
    let (mut pool, [address]) = patient_pool(&[]);
    let mut subscriber = Wire::connect(&address);
    subscriber.expect("SUBSCRIBE c => *3 ...");
    let mut later = Wire::connect(&address);
    later.expect("PING => +PONG");
    let name = format!("gateway-{}", port(&address));
    pool.freeze(&name);
    let passing = spawn_gateway(&mut pool, &["--threads", "1", "--timeout-ms", "60000"]);
    Wire::connect(&passing).expect("PUBLISH c missed => :0");
    pool.kill(&format!("gateway-{}", port(&passing)));
    pool.thaw(&name);
    later.call("PUBLISH c later");
    assert!(subscriber.is_closed());
}
