//! ACL: users that are kept in the pool, and hold on every gateway.

use std::fs;

use testkit::{Pool, Wire, eventually};

use super::blocking::{await_blocked, patient_pool};
use super::scripts::SLOWLY;
use super::{differential, encode, spawn_gateway};

const NO_KEY: &str = "-NOPERM No permissions to access a key";
const NO_CHANNEL: &str = "-NOPERM No permissions to access a channel";

fn logged_in(address: &str, user: &str) -> Wire {
    let mut wire = Wire::connect(address);
    wire.expect(&format!("AUTH {user} secret => +OK"));
    wire
}

fn send(wire: &mut Wire, command: &str) {
    wire.send(&encode(&Vec::from_iter(command.split(' ')))).unwrap();
}

#[test]
fn rules_are_taken_and_shown_as_in_valkey() {
    const CHANGES: &str = "; on >one >two >one; <one; <one; nopass; >three; #zz; ~a* %R~b %W~b %W~c %r~d &news.* &x; ~* ~a; \
        &* &a; resetkeys resetchannels %R~*; +@read -get +config|get +SELECT|1 -@dangerous +@read; -config +select; \
        +nothing; +@nothing; +config|nothing; -select|1; +config|get|x; +select|; %X~a; %~a; db=3,1; db=; db=-1; resetdbs; \
        (~a +get); (+set; (on); (%W~b &c db=2 +@write); clearselectors alldbs; +@all -debug -@admin; ON skip-sanitize-payload; \
        ~a +nothing; reset; allkeys allchannels allcommands";
    let Some((mut pool, valkey)) = differential::start() else { return };
    let gateway = spawn_gateway(&mut pool, &["--timeout-ms", "60000"]);
    let mut wires = [&gateway, &valkey].map(|address| Wire::connect(address));
    for (index, change) in CHANGES.split(';').enumerate() {
        let hello = format!("HELLO {}", 2 + index % 2);
        let commands = [&hello, &format!("ACL SETUSER u{change}"), "ACL GETUSER u", "ACL LIST", "ACL USERS"];
        let [ours, theirs] = wires.each_mut().map(|wire| wire.pipeline(&commands).split_off(1));
        assert_eq!(ours, theirs, "after {change}");
    }
    let others = "ACL CAT;ACL CAT nothing;ACL WHOAMI;ACL GETUSER nobody;ACL GETUSER default;ACL DELUSER u default;\
        ACL DELUSER u nobody u;ACL GENPASS 0;ACL LOG x;ACL LOG;ACL DRYRUN nobody GET k;ACL DRYRUN default NOTHING;\
        ACL DRYRUN default GET;ACL SETUSER a\tb;ACL SETUSER;ACL WHOAMI x;AUTH nobody x;CLIENT KILL USER nobody";
    for command in others.split(';') {
        let [ours, theirs] = wires.each_mut().map(|wire| wire.call(command));
        assert_eq!(ours, theirs, "{command}");
    }
}

#[test]
fn every_command_needs_the_rights_that_it_needs_in_valkey() {
    /// Any other command is given as many words as it needs, of `a`, `b`, `b` and so on.
    const SAMPLES: &str = "SET a b GET;SET a b NX;MSET a a b b;MSETNX a a b b;MSETEX 2 a a b b;BITOP AND a b;DEL a b;\
        BITFIELD a GET u8 0;BITFIELD a SET u8 0 1;BITFIELD a GET u8 0 INCRBY u8 0 1;MGET a b;EXISTS a b;WATCH a b;\
        MEMORY USAGE a;OBJECT ENCODING a;MOVE a 1;COPY a b;COPY a b DB 1;LMPOP 2 a b LEFT;ZMPOP 2 a b MIN;BLPOP a b 0;\
        BLMPOP 0 2 a b LEFT;BZMPOP 0 2 a b MIN;SINTERCARD 2 a b;ZUNION 2 a b;ZINTER 2 a b;ZDIFF 2 a b;ZINTERCARD 2 a b;\
        ZUNIONSTORE a 1 b;ZINTERSTORE a 1 b;ZDIFFSTORE a 1 b;PFCOUNT a b;PFMERGE a b;GEORADIUS a 0 0 1 m STORE b;\
        GEORADIUS a 0 0 1 m;GEORADIUSBYMEMBER a x 1 m STOREDIST b;XREAD STREAMS a b 0 0;XREADGROUP GROUP g c STREAMS a b > >;\
        XGROUP CREATE a g 0;XGROUP DESTROY a g;XINFO STREAM a;SORT a;SORT a STORE b;EVAL x 2 a b;EVALSHA x 2 a b;\
        EVAL_RO x 2 a b;FCALL x 2 a b;FCALL_RO x 2 a b;EVALSHA_RO x 2 a b;SCRIPT LOAD x;SCRIPT FLUSH;FUNCTION LIST;FUNCTION FLUSH;PUBSUB NUMPAT;SELECT 1;\
        SELECT 0;CLIENT ID;CLIENT KILL x;CLIENT LIST;CONFIG GET x;CONFIG SET x y;SLOWLOG GET;COMMAND;COMMAND COUNT;\
        CLUSTER SLOTS;ACL WHOAMI;ACL SETUSER x;SUBSCRIBE a b;PSUBSCRIBE a;PSUBSCRIBE a*;SSUBSCRIBE a b;UNSUBSCRIBE a b";
    let Some((mut pool, valkey)) = differential::start() else { return };
    let gateway = spawn_gateway(&mut pool, &["--timeout-ms", "60000"]);
    let mut wires = [&gateway, &valkey].map(|address| Wire::connect(address));
    let names = |wire: &mut Wire, command: &str| {
        Vec::from_iter(wire.call(command).split(' ').skip(2).step_by(2).map(String::from))
    };

    let mut commands = Vec::from_iter(SAMPLES.split(';').map(String::from));
    for name in names(&mut wires[0], "COMMAND LIST") {
        let info = wires[1].call(&format!("COMMAND INFO {name}"));
        let has_sample = SAMPLES.split(';').any(|it| it.split(' ').next() == Some(&name.to_uppercase()));
        // Valkey lets a user who may only read end a field by HGETEX.
        if let Some(arity) = info.split(' ').nth(4).filter(|_| !has_sample && name != "hgetex") {
            let count = arity[1..].parse::<i64>().unwrap().unsigned_abs() as usize;
            let words = [&name, "a"].into_iter().chain(std::iter::repeat("b"));
            commands.push(Vec::from_iter(words.take(count)).join(" "));
        }
    }
    let mut users = Vec::from_iter(names(&mut wires[1], "ACL CAT").iter().map(|it| format!("~* &* +@{it}")));
    for first in ["~z", "%R~a", "%W~a", "~a", "%R~a %W~[a]"] {
        users.extend(["~z", "%R~b", "%W~b", "~?"].map(|second| format!("+@all &* {first} {second}")));
    }
    let others = "+@all ~* &a;+@all ~* &a* &b;+@all ~* &* db=0;+@all ~* &* db=1;+@all ~* &* db=0,1;~* &* +select|1 +client|id \
        +config -config|set +xgroup -xgroup|destroy;~* &* +@all -@write +set -client +client|list;(~a +@all) (~b &b +@all)";
    users.extend(others.split(';').map(String::from));

    let mut differences = String::new();
    for (index, rules) in users.iter().enumerate() {
        let dry_runs =
            Vec::from_iter(commands.iter().map(|command| format!("ACL DRYRUN u{index} {command}")));
        let [ours, theirs] = wires.each_mut().map(|wire| {
            wire.ask_for_patience();
            wire.expect(&format!("ACL SETUSER u{index} {rules} => +OK"));
            wire.pipeline(&dry_runs)
        });
        // Valkey often names a database by the command.
        let gist = |reply: &str| {
            reply.split_once(' ').map(|(_, text)| text.split("database").next().map(String::from))
        };
        for ((command, ours), theirs) in
            commands.iter().zip(ours).zip(theirs).filter(|((_, a), b)| gist(a) != gist(b))
        {
            // Valkey lets these take a key from a database that their user may not use.
            if rules.ends_with("db=1") && (command.starts_with("MOVE") || command.starts_with("COPY")) {
                assert!(ours.ends_with("access database 0"), "{ours}");
                continue;
            }
            differences += &format!("{rules}: {command}\n  here:   {ours}\n  Valkey: {theirs}\n");
        }
    }
    assert!(commands.len() > 200 && differences.is_empty(), "{differences}");
}

#[test]
fn no_way_leads_past_a_rule() {
    let (_pool, [one, other]) = patient_pool(&["--allow-flush"]);
    let mut admin = Wire::connect(&one);
    admin.expect(
        "SET balance 100 => +OK
         RPUSH cart:ids balance => :1
         ACL SETUSER carts on >secret ~cart:* %R~price:* &cart.* db=0,1 +@all -@dangerous +sort -append => +OK",
    );
    // The commands behind an AUTH in one pipeline are its user's.
    let mut carts = Wire::connect(&other);
    carts.expect(&format!(
        "AUTH carts secret => +OK
         GET balance => {NO_KEY}
         SET cart:1 x => +OK
         GET price:1 => $-1
         SET price:1 0 => {NO_KEY}
         MSET cart:2 x balance 0 => {NO_KEY}
         RENAME cart:1 balance => {NO_KEY}
         COPY balance cart:2 => {NO_KEY}
         DUMP balance => {NO_KEY}
         WATCH balance => {NO_KEY}
         BLPOP balance 0 => {NO_KEY}
         HGETEX price:1 EXAT 1 FIELDS 1 f => {NO_KEY}
         SORT cart:ids BY nosort GET * => -ERR GET option of SORT denied due to insufficient ACL permissions.
         SORT cart:ids BY * => -ERR BY option of SORT denied due to insufficient ACL permissions.
         SORT cart:ids ALPHA STORE balance => {NO_KEY}
         KEYS * => -NOPERM User carts has no permissions to run the 'keys' command
         ACL SETUSER carts ~* => -NOPERM User carts has no permissions to run the 'acl|setuser' command
         PUBLISH orders x => {NO_CHANNEL}
         SUBSCRIBE __keyspace@0__:balance => {NO_CHANNEL}
         PSUBSCRIBE cart.?* => {NO_CHANNEL}
         SELECT 2 => -NOPERM No permissions to access database
         MOVE cart:1 2 => -NOPERM No permissions to access database
         COPY cart:1 cart:2 DB 2 => -NOPERM No permissions to access database
         MULTI => +OK
         SET cart:2 x => +QUEUED
         SET balance 0 => {NO_KEY}
         EXEC => -EXECABORT ...
         ACL WHOAMI => $5 carts"
    ));
    let calls = [
        ("'SET','balance',0", "ACL failure in script: No permissions to access a key"),
        (
            "'APPEND','cart:1','x'",
            "ACL failure in script: User carts has no permissions to run the 'append' command",
        ),
        ("'PUBLISH','orders','x'", "ACL failure in script: No permissions to access a channel"),
        ("'SELECT',2", "ACL failure in script: No permissions to access database"),
        ("'SORT','cart:ids','BY','nosort','GET','*'", "GET option of SORT denied"),
    ];
    for (lane, (call, complaint)) in ["", SLOWLY].into_iter().flat_map(|lane| calls.map(|it| (lane, it))) {
        let script = format!("{lane}redis.call('SET', 'cart:2', 1) return redis.call({call})");
        for commands in
            [&[&["EVAL", &script, "0"][..]][..], &[&["MULTI"], &["EVAL", &script, "0"], &["EXEC"]]]
        {
            carts.send(&String::from_iter(commands.iter().map(|words| encode(words)))).unwrap();
            let reply = commands.iter().map(|_| carts.reply()).fold(String::new(), |_, last| last);
            assert!(reply.contains(complaint), "{script} gave {reply}");
        }
    }
    admin.expect("MGET balance cart:1 cart:2 => *3 $3 100 $1 x $-1");

    let log = Wire::connect(&other).call("ACL LOG 128");
    for entry in
        ["key $7 context $8 toplevel $6 object $7 balance $8 username $5 carts", "$5 multi", "$3 lua"]
    {
        assert!(log.contains(entry), "{log}");
    }
    admin.expect("ACL LOG => *0 \n FLUSHALL => +OK \n KEYS * => *0 \n ACL USERS => *2 $5 carts $7 default");
    carts.expect("RESET => +RESET \n SET balance 1 => +OK");
}

#[test]
fn a_change_holds_on_every_gateway_once_it_is_answered() {
    let (pool, [one, other]) = patient_pool(&[]);
    let mut admin = Wire::connect(&one);
    admin.expect("ACL SETUSER carts on >secret ~* &* +@all => +OK");
    let [mut idle, mut queued, mut blocked, mut waiting, mut listener, mut loser] =
        [(); 6].map(|()| logged_in(&other, "carts"));
    queued.expect("MULTI => +OK \n SET cart 1 => +QUEUED \n SET balance 0 => +QUEUED");
    blocked.send(&(encode(&["BLPOP", "orders", "0"]) + &encode(&["SET", "balance", "0"]))).unwrap();
    waiting.send(&(encode(&["BLPOP", "cart:jobs", "0"]) + &encode(&["SET", "balance", "0"]))).unwrap();
    await_blocked(&other, 2);
    listener.expect("SUBSCRIBE cart.news => *3 ...");
    loser.expect("SUBSCRIBE orders => *3 ...");

    // That gateway hears nothing of the change until it has been answered.
    let gateway = format!("gateway-{}", super::port(&other));
    pool.freeze(&gateway);
    admin.expect("ACL SETUSER carts resetkeys ~cart* resetchannels &cart.* => +OK");
    send(&mut idle, "SET balance 0");
    pool.thaw(&gateway);
    assert_eq!(idle.reply(), NO_KEY);
    queued.expect(&format!("EXEC => -EXECABORT Transaction discarded because of: {}", &NO_KEY[1..]));
    assert_eq!([blocked.reply(), blocked.reply()], [NO_KEY; 2]);
    assert!(loser.is_closed());
    admin.expect("RPUSH cart:jobs job => :1");
    assert_eq!([waiting.reply(), waiting.reply()], ["*2 $9 cart:jobs $3 job", NO_KEY]);
    admin.expect("EXISTS cart balance => :0");

    // Neither the end of a password nor `off` closes a connection, as in Redis.
    admin.expect("ACL SETUSER carts >next => +OK");
    Wire::connect(&other).expect("AUTH carts secret => +OK \n AUTH carts next => +OK");
    admin.expect("ACL SETUSER carts <secret => +OK");
    Wire::connect(&other).expect("AUTH carts secret => -WRONGPASS ... \n HELLO 2 AUTH carts next => *14 ...");
    admin.expect("ACL SETUSER carts off => +OK");
    Wire::connect(&other).expect("AUTH carts next => -WRONGPASS ...");
    idle.expect("SET cart 1 => +OK");

    // A new user of the same name is another.
    send(&mut blocked, "BLPOP cart:jobs 0");
    await_blocked(&other, 1);
    pool.freeze(&gateway);
    admin.expect("ACL DELUSER carts => :1 \n ACL SETUSER carts on >secret ~* &* +@all => +OK");
    admin.expect("RPUSH cart:jobs job => :1");
    pool.thaw(&gateway);
    assert!(idle.is_closed() && blocked.is_closed());
    assert!(listener.is_closed());
    logged_in(&other, "carts").expect("LLEN cart:jobs => :1");
}

#[test]
fn a_subscriber_hears_only_what_its_present_login_may_hear() {
    let (_pool, [address]) = patient_pool(&[]);
    let mut admin = Wire::connect(&address);
    admin.expect(
        "ACL SETUSER carts on >secret &* +@all => +OK \n ACL SETUSER guest on >secret &news +@all => +OK",
    );
    for (subscribe, publish) in
        [("SUBSCRIBE", "PUBLISH"), ("PSUBSCRIBE", "PUBLISH"), ("SSUBSCRIBE", "SPUBLISH")]
    {
        for login in [
            "AUTH guest secret => +OK",
            "HELLO 3 AUTH guest secret => %7 ...",
            "MULTI => +OK \n AUTH guest secret => +QUEUED \n EXEC => *1 +OK",
        ] {
            let [mut loser, mut listener] = ["orders", "news"].map(|channel| {
                let mut wire = logged_in(&address, "carts");
                wire.expect(&format!("HELLO 3 => %7 ... \n {subscribe} {channel} => >3 ..."));
                wire.expect(login);
                wire
            });
            admin.pipeline(&["orders", "news"].map(|channel| format!("{publish} {channel} hello")));
            assert!(listener.reply().ends_with("news $5 hello"));
            assert!(loser.is_closed(), "after {subscribe} and {login}");
        }
    }
}

#[test]
fn a_gateway_that_cannot_read_the_users_serves_none_of_them() {
    let mut pool = Pool::start(&["--gateways", "0"]);
    fs::write(pool.path("password"), "sesame").unwrap();
    let flags = ["--password-file", &pool.path("password"), "--timeout-ms", "1000"];
    let address = spawn_gateway(&mut pool, &flags);
    let (mut admin, mut carts) = (Wire::connect(&address), Wire::connect(&address));
    admin.expect("AUTH sesame => +OK");
    eventually("the user is made", || admin.call("ACL SETUSER carts on >secret ~* +@all") == "+OK");
    eventually("it is let in", || {
        carts = Wire::connect(&address);
        carts.call("AUTH carts secret") == "+OK"
    });

    let mut writer = Wire::connect(&address);
    writer.expect("AUTH sesame => +OK");
    eventually("it has written", || writer.call("SET k v") == "+OK");

    ["box0", "box1"].iter().for_each(|name| pool.freeze(name));
    let refusal = "-UNAVAILABLE this gateway cannot read the pool's users; nothing was changed, try again";
    eventually("its lease has ended", || carts.call("ECHO x") == refusal);
    // redis-py logs in before it names itself, and Celery's worker outlasts no other error.
    let loading = refusal.replace("-UNAVAILABLE", "-LOADING UNAVAILABLE");
    let (mut stranger, mut member) = (Wire::connect(&address), Wire::connect(&address));
    member.expect("AUTH sesame => +OK");
    for client in [&mut stranger, &mut member] {
        assert_eq!(client.call("AUTH carts secret"), loading);
        assert!(client.is_closed());
    }
    // What follows a refused login was not meant for the user before.
    writer.expect(&format!("AUTH carts secret => {refusal} \n ACL WHOAMI => -UNAVAILABLE a login before..."));
    writer.expect("AUTH sesame => +OK \n ACL WHOAMI => $7 default");
    writer.expect(&format!("MULTI => +OK \n AUTH carts secret => +QUEUED \n EXEC => {refusal}"));
    writer.expect("ACL WHOAMI => -UNAVAILABLE a login before...");
    admin.expect("PING => +PONG");
    // The commands behind this one are meant for database 1, so the connection must not go on.
    carts.expect(&format!("SELECT 1 => {refusal}"));
    assert!(carts.is_closed());

    ["box0", "box1"].iter().for_each(|name| pool.thaw(name));
    eventually("it is let in again", || Wire::connect(&address).call("AUTH carts secret") == "+OK");
}

#[test]
fn the_default_users_passwords_overlap_and_change_without_a_restart() {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let file = pool.path("password");
    fs::write(&file, "old\n").unwrap();
    let address = spawn_gateway(&mut pool, &["--password-file", &file]);
    let takes = |password: &str| Wire::connect(&address).call(&format!("AUTH {password}")) == "+OK";
    let mut admin = Wire::connect(&address);
    admin.expect(
        "AUTH old => +OK \n ACL SETUSER default off => -ERR the user 'default' is each gateway's own...",
    );

    fs::write(&file, "old\r\nnew\r\n").unwrap();
    eventually("the new password is taken", || takes("new"));
    assert!(takes("old"));
    // An empty file does not open the gateway.
    fs::write(&file, "\n").unwrap();
    let log = pool.path(&format!("gateway-{}.log", super::port(&address)));
    eventually("the file is found unfit", || {
        assert!(takes("new") && !takes(""));
        fs::read_to_string(&log).unwrap().contains("cannot use the changed files")
    });
    fs::write(&file, "new\n").unwrap();
    eventually("the old password has ended", || !takes("old"));
    assert!(takes("new"));
    admin.expect("PING => +PONG");
}
