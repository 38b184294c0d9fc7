//! Commands that wait for a key.

use std::thread;

use testkit::{Pool, Wire, eventually};

use super::spawn_gateway;

/// A pool, and the addresses of its gateways, whose calls outlast any delay of a busy machine.
pub fn patient_pool<const N: usize>(flags: &[&str]) -> (Pool, [String; N]) {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let flags = [&["--threads", "2", "--timeout-ms", "60000"], flags].concat();
    let addresses = std::array::from_fn(|_| spawn_gateway(&mut pool, &flags));
    (pool, addresses)
}

fn await_blocked(address: &str, count: usize) {
    let (mut wire, line) = (Wire::connect(address), format!("blocked_clients:{count}"));
    eventually(&line, || wire.call("INFO clients").split_whitespace().any(|it| it == line));
}

/// A client that has sent `command`, and is the last of `count` that are blocked.
fn block(address: &str, command: &str, count: usize) -> Wire {
    let mut wire = Wire::connect(address);
    wire.send(&format!("{command}\r\n")).unwrap();
    await_blocked(address, count);
    wire
}

#[test]
fn blocking_commands_answer_at_once_where_redis_does() {
    let (_pool, [address]) = patient_pool(&[]);
    Wire::connect(&address).expect(
        "RPUSH l a b c d e f => :6
        BLPOP none l 0 => *2 $1 l $1 a
        BRPOP l 0 => *2 $1 l $1 f
        BLMOVE l m LEFT RIGHT 0 => $1 b
        BRPOPLPUSH l m 0 => $1 e
        BLMPOP 0 2 none l LEFT COUNT 5 => *2 $1 l *2 $1 c $1 d
        ZADD z 1 a 2 b 3 c => :3
        BZPOPMIN none z 0 => *3 $1 z $1 a $1 1
        BZPOPMAX z 0 => *3 $1 z $1 c $1 3
        BLPOP z 0 => -WRONGTYPE...
        BZMPOP 0 1 z MIN => *2 $1 z *1 *2 $1 b $1 2
        BLPOP l 0.001 => *-1
        BLMOVE l m LEFT LEFT 0.001 => *-1
        BLPOP m -1 => -ERR timeout is negative
        BLPOP m soon => -ERR timeout is not a float or out of range
        BLPOP m 1e30 => -ERR timeout is out of range
        BLMPOP 0 0 m LEFT => -ERR numkeys should be greater than 0
        BLMPOP 0 9 m LEFT => -ERR syntax error
        MULTI => +OK
        BLPOP l 0 => +QUEUED
        BRPOPLPUSH l m 0 => +QUEUED
        EXEC => *2 *-1 $-1
        EVAL return(redis.call('BZPOPMIN',KEYS[1],0)) 1 z => $-1",
    );
}

#[test]
fn the_oldest_waiter_is_served_first_and_one_that_has_left_takes_nothing() {
    let (_pool, [address]) = patient_pool(&[]);
    let leaver = block(&address, "BLPOP q 0\r\nSET behind 1", 1);
    let mut first = block(&address, "PING\r\nBLPOP other q 0\r\nECHO after", 2);
    let mut of_other_type = block(&address, "BZPOPMIN q 0", 3);
    let mut second = block(&address, "BLMOVE q taken LEFT LEFT 0", 4);
    let mut downstream = block(&address, "BRPOP taken 0", 5);
    assert_eq!(first.reply(), "+PONG");
    drop(leaver);
    await_blocked(&address, 4);

    let mut wire = Wire::connect(&address);
    wire.expect("RPUSH q a b c => :3\nBLPOP q 0 => *2 $1 q $1 c");
    assert_eq!([first.reply(), first.reply()], ["*2 $1 q $1 a", "$5 after"]);
    assert_eq!([second.reply(), downstream.reply()], ["$1 b", "*2 $5 taken $1 b"]);
    wire.expect("EXISTS behind => :0\nEVAL return(redis.call('ZADD',KEYS[1],7,'m')) 1 q => :1");
    assert_eq!(of_other_type.reply(), "*3 $1 q $1 m $1 7");
}

#[test]
fn a_wait_ends_by_client_unblock_or_with_its_gateway() {
    let (pool, [address]) = patient_pool(&[]);
    let (mut waiter, mut wire) = (Wire::connect(&address), Wire::connect(&address));
    let id = waiter.call("CLIENT ID")[1..].to_owned();
    for (how, reply) in [("TIMEOUT", "*-1"), ("ERROR", "-UNBLOCKED client unblocked via CLIENT UNBLOCK")] {
        assert_eq!(wire.call(&format!("CLIENT UNBLOCK {id}")), ":0");
        waiter.send("BLPOP q 0\r\n").unwrap();
        await_blocked(&address, 1);
        assert!(wire.call("CLIENT LIST").contains("flags=b"));
        assert_eq!(wire.call(&format!("CLIENT UNBLOCK {id} {how}")), ":1");
        assert_eq!(waiter.reply(), reply);
    }
    let mut waiter = block(&address, "BLPOP q 0", 1);
    testkit::signal(pool.pid(&format!("gateway-{}", super::port(&address))), rustix::process::Signal::TERM);
    assert!(waiter.is_closed());
}

#[test]
fn waiters_on_two_gateways_get_each_element_once() {
    const ELEMENTS: usize = 60;
    let (_pool, addresses) = patient_pool::<3>(&[]);
    let consume = |address: &String| {
        let mut wire = Wire::connect(address);
        thread::spawn(move || {
            let replies = std::iter::repeat_with(|| wire.call("BLPOP q 0"));
            Vec::from_iter(replies.filter(|reply| !reply.starts_with("-UNAVAILABLE")).take(ELEMENTS / 4))
        })
    };
    let consumers = Vec::from_iter(addresses[1..].iter().chain(&addresses[1..]).map(consume));
    addresses[1..].iter().for_each(|address| await_blocked(address, 2));
    let mut wire = Wire::connect(&addresses[0]);
    for element in 0..ELEMENTS {
        eventually("it is pushed", || {
            !wire.call(&format!("RPUSH q {element:02}")).starts_with("-UNAVAILABLE")
        });
    }
    let mut taken = Vec::from_iter(consumers.into_iter().flat_map(|consumer| consumer.join().unwrap()));
    taken.sort();
    assert_eq!(taken, Vec::from_iter((0..ELEMENTS).map(|element| format!("*2 $1 q $2 {element:02}"))));
}

#[test]
fn an_entry_wakes_all_readers_of_its_stream_and_one_consumer_of_each_group() {
    let (_pool, [here, there]) = patient_pool(&[]);
    let mut writer = Wire::connect(&there);
    writer.expect(
        "XADD s 1 f old => $3 1-0
        XGROUP CREATE s g $ => +OK
        XREAD BLOCK 1 STREAMS s $ => *-1
        XREAD BLOCK -1 STREAMS s $ => -ERR timeout is negative
        XREADGROUP GROUP g c BLOCK 0 STREAMS s 0 => *1 *2 $1 s *0",
    );
    let readers = [1, 2].map(|count| block(&here, "XREAD BLOCK 0 STREAMS none s $ $", count));
    let [first, mut second] =
        [3, 4].map(|count| block(&here, &format!("XREADGROUP GROUP g c{count} BLOCK 0 STREAMS s >"), count));
    writer.expect("XADD s 2 f new => $3 2-0");
    for mut wire in readers.into_iter().chain([first]) {
        assert_eq!(wire.reply(), "*1 *2 $1 s *1 *2 $3 2-0 *2 $1 f $3 new");
    }
    writer.expect("XPENDING s g => *4 :1 $3 2-0 $3 2-0 *1 *2 $2 c3 $1 1 \n XGROUP DESTROY s g => :1");
    assert!(second.reply().starts_with("-NOGROUP"));
}
