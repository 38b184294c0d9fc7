//! A transaction ends as it would in Redis, or changes nothing. Scripts are known in the order of their commands.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use testkit::{Pool, Wire, free_address, metric};

use super::scripts::SLOWLY;
use super::{differential, encode, spawn_gateway};

const ADD: &str = "return(redis.call('INCR',KEYS[1]))";

/// The timeout is long, for a busy machine is slow to start the slow lane's processes.
fn start(flags: &[&str]) -> (Pool, Wire) {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let address = spawn_gateway(&mut pool, &[&["--timeout-ms", "80000"], flags].concat());
    (pool, Wire::connect(&address))
}

/// Spaces part the words of a test's command, so scripts have tabs.
fn slowly(source: &str) -> String {
    SLOWLY.replace(' ', "\t") + source
}

/// Too long to be compiled on a serving thread.
fn long(source: &str) -> String {
    format!("{source}--{}", "x".repeat(9000))
}

/// It does not load the script.
fn digest(wire: &mut Wire, source: &str) -> String {
    let reply = wire.call(&format!("EVAL return(redis.sha1hex(ARGV[1])) 0 {source}"));
    reply.strip_prefix("$40 ").unwrap_or_else(|| panic!("{reply}")).to_owned()
}

fn exec(wire: &mut Wire, commands: &[&str]) -> String {
    wire.pipeline(&[&["MULTI"], commands, &["EXEC"]].concat()).pop().unwrap()
}

#[test]
fn a_slow_transaction_calls_the_scripts_that_it_has_sent_itself() {
    let (_pool, mut wire) = start(&[]);
    let source = slowly(ADD);
    let again = format!("EVALSHA {} 1 b", digest(&mut wire, &source));
    assert_eq!(exec(&mut wire, &[&format!("EVAL {source} 1 a"), &again]), "*2 :1 :1");
    let reply = exec(&mut wire, &["SCRIPT FLUSH", &format!("SCRIPT LOAD {source}"), &again]);
    assert!(reply.ends_with(" :2"), "{reply}");
}

#[test]
fn a_script_behind_a_slow_one_or_a_flush_is_remembered() {
    let (_pool, mut wire) = start(&[]);
    let exists = format!("SCRIPT EXISTS {}", digest(&mut wire, ADD));
    for first in [&format!("EVAL {} 0", slowly("return{ok='OK'}")), "SCRIPT FLUSH"] {
        wire.pipeline(&["SCRIPT FLUSH", "DEL a"]);
        let reply = exec(&mut wire, &[first, &exists, &format!("EVAL {ADD} 1 a"), &exists]);
        assert_eq!(reply, "*4 +OK *1 :0 :1 *1 :1");
        assert_eq!(wire.call(&exists), "*1 :1", "after {first}");
    }
}

#[test]
fn by_key_order_a_digest_does_not_overtake_its_source() {
    let (_pool, mut wire) = start(&["--order", "key"]);
    let again = format!("EVALSHA {} 1 b", digest(&mut wire, ADD));
    // The slow script holds up the source, which is on its key.
    let commands = [&format!("EVAL {} 1 a", slowly(ADD)), &format!("EVAL {ADD} 1 a"), &again, "GET b"];
    assert_eq!(wire.pipeline(&commands), [":1", ":2", ":1", "$1 1"]);
}

#[test]
fn by_key_order_a_script_on_keys_that_it_does_not_name_keeps_its_turn() {
    let (_pool, mut wire) = start(&["--order", "key"]);
    let code = "#!lua name=far\nredis.register_function('swap', function(keys, args) return redis.call('GETSET', args[1], 2) end)";
    wire.send(&encode(&["FUNCTION", "LOAD", code])).unwrap();
    assert_eq!(wire.reply(), "$3 far");
    for script in ["EVAL return(redis.call('GETSET',ARGV[1],2))", "FCALL swap"] {
        wire.expect(&format!(
            "SET seat 1 => +OK
             {script} 1 named seat => $1 1
             GET seat => $1 2
             {script} 1 named seat => $1 2
             SET seat 3 => +OK"
        ));
        wire.expect("GET seat => $1 3");
    }
}

#[test]
fn what_only_redis_would_carry_out_fails_the_whole_transaction() {
    let (_pool, mut wire) = start(&[]);
    let name = "n".repeat(2000);
    for (credit, complaint) in [
        ("EVAL redis.call('RPUSH',KEYS[1],1)error('receipt') 1 to".into(), "receipt"),
        ("EVAL redis.call('PUBLISH','news',1)error('receipt') 0".into(), "receipt"),
        ("EVAL redis.call('INCR','to')error('receipt') 0".into(), "receipt"),
        ("EVAL redis.call('INCR',KEYS[1])error('receipt') 1 to".into(), "receipt"),
        ("EVAL redis.call('INCR',KEYS[1])redis.call('HLEN',KEYS[1]) 1 to".into(), "WRONGTYPE"),
        ("EVAL redis.call('EXPIRE',KEYS[1],900)error('receipt') 1 from".into(), "receipt"),
        (format!("EVAL --[[[[]]{ADD} 1 to"), "nesting"),
        (format!("SCRIPT LOAD --[[[[]]{}", long(ADD)), "nesting"),
        (format!("EVAL type(__redis__err__handler){ADD} 1 to"), "__redis__err__handler"),
        ("CONFIG SET maxmemory 0".into(), "EXECABORT"),
        ("CONFIG SET hash-max-listpack-entries 5 maxmemory-policy noeviction".into(), "EXECABORT"),
        (format!("CONFIG GET {name}"), "EXECABORT"),
        ("CLIENT LIST TYPE normal".into(), "EXECABORT"),
        ("COMMAND LIST FILTERBY PATTERN *".into(), "EXECABORT"),
        (format!("CLIENT SETNAME {name}"), "EXECABORT"),
        (format!("HELLO 2 SETNAME {name}"), "EXECABORT"),
    ] {
        for lane in [String::new(), slowly("")] {
            let reply = exec(&mut wire, &[&format!("EVAL {lane} 0"), "DECR from", &credit]);
            assert!(reply.starts_with('-') && reply.contains(complaint), "{credit:.80} gave {reply}");
            assert_eq!(wire.call("EXISTS from to"), ":0", "{credit:.80}");
        }
    }
}

#[test]
fn tracking_fails_the_whole_transaction_and_no_read_behind_it_goes_untracked() {
    let (_pool, mut wire) = start(&[]);
    wire.expect("SET other 1 => +OK");
    for lane in [String::new(), slowly("")] {
        let reply = exec(&mut wire, &[&format!("EVAL {lane} 0"), "DECR from", "CLIENT TRACKING ON"]);
        assert!(reply.starts_with("-EXECABORT"), "{reply}");
        wire.expect(
            "EXISTS from to => -UNAVAILABLE a CLIENT TRACKING before...
             CLIENT TRACKING OFF => +OK
             EXISTS from to => :0",
        );
    }
}

/// ioredis sends a source once on each connection, and never again inside a transaction.
#[test]
fn a_transaction_that_only_redis_would_have_run_leaves_its_scripts_known() {
    let (_pool, mut wire) = start(&[]);
    let again = format!("EVALSHA {} 1 a", digest(&mut wire, ADD));
    let unknown = format!("EVALSHA {} 0", "0".repeat(40));
    for failure in ["EVAL redis.call('INCR',KEYS[1])error() 1 a", &unknown, "SCRIPT LOAD --[[[[]]"] {
        wire.pipeline(&["SCRIPT FLUSH", "DEL a"]);
        let reply = exec(&mut wire, &[failure, &format!("EVAL {ADD} 1 a")]);
        assert!(reply.starts_with('-'), "{failure} gave {reply}");
        assert_eq!(exec(&mut wire, &[&again]), "*1 :1", "after {failure}");
    }
}

#[test]
fn a_transaction_that_only_redis_would_have_queued_leaves_its_scripts_known() {
    let (_pool, mut wire) = start(&[]);
    let again = format!("EVALSHA {} 1 a", digest(&mut wire, ADD));
    let first = format!("EVAL {ADD} 1 a");
    let watch_too_many = format!("WATCH{}", String::from_iter((0..257).map(|key| format!(" {key}"))));
    for (before, commands) in [
        ("PING", &[&first, "BGSAVE"][..]),
        ("PING", &["BGSAVE", &first]),
        ("PING", &[&["PING"; 16_384][..], &[&first]].concat()),
        (&watch_too_many, &[&first]),
    ] {
        wire.pipeline(&["SCRIPT FLUSH", "DEL a", before]);
        exec(&mut wire, commands);
        let reply = exec(&mut wire, &[&again]);
        assert!(reply == "*1 :1", "the script is forgotten: {reply}");
    }
}

#[test]
fn clients_that_load_one_long_script_at_once_share_its_check() {
    let (mut pool, metrics) = (Pool::start(&["--gateways", "0"]), free_address());
    let address =
        spawn_gateway(&mut pool, &["--timeout-ms", "80000", "--threads", "1", "--metrics", &metrics]);
    let mut wires = Vec::from_iter((0..100).map(|_| Wire::connect(&address)));
    wires.iter_mut().for_each(|wire| wire.expect("PING => +PONG"));
    let load = encode(&["SCRIPT", "LOAD", &long(ADD)]);
    wires.iter_mut().for_each(|wire| wire.send(&load).unwrap());
    for reply in wires.iter_mut().map(Wire::reply) {
        assert!(reply.starts_with("$40"), "{reply}");
    }
    // A helper's turn is free a moment before its verdict is known.
    let helpers = metric(&metrics, "ppool_gateway_slow_scripts_total").unwrap();
    assert!(helpers < 20.0, "{helpers} helpers");
}

#[test]
fn script_takes_no_more_words_than_other_commands_without_keys() {
    let (_pool, mut wire) = start(&[]);
    wire.expect(&format!("SCRIPT EXISTS{} => -ERR wrong number of arguments...", " x".repeat(127)));
}

#[test]
fn a_source_that_does_not_compile_is_unknown_whatever_its_length() {
    let (_pool, mut wire) = start(&[]);
    for source in ["return(".into(), long("return(")] {
        let digest = digest(&mut wire, &source);
        for send in [format!("SCRIPT LOAD {source}"), format!("EVAL {source} 0")] {
            wire.expect(&format!(
                "{send} => -ERR Error compiling script...
                 EVALSHA {digest} 0 => -NOSCRIPT...
                 SCRIPT EXISTS {digest} => *1 :0"
            ));
        }
    }
}

#[test]
fn exec_does_nothing_after_a_watch_that_was_too_large() {
    let (_pool, mut wire) = start(&[]);
    for keys in ["k".repeat(2 << 20), ["k"; 200_000].join(" ")] {
        wire.expect(&format!("WATCH seat {keys} => -ERR too large..."));
        assert_eq!(exec(&mut wire, &["INCR seat"]), "*-1");
    }
    assert_eq!(exec(&mut wire, &["INCR seat"]), "*1 :1");
}

const KEYS: [&str; 4] = ["a", "b", "{t}a", "{t}b"];

/// A random command. `K` stands for a key.
struct Template {
    text: String,
    /// Whether it may fail here where Redis would carry it out, or a part of it.
    may_differ: bool,
}

/// The commands that send or name one script.
fn templates_of(source: &str, digest: &str, may_differ: bool) -> Vec<Template> {
    let texts = [
        format!("EVAL {source} 1 K"),
        format!("EVAL {source} 2 K K"),
        format!("EVAL_RO {source} 1 K"),
        format!("EVAL {source} 3 K"),
        format!("EVALSHA {digest} 1 K"),
        format!("EVALSHA {} 1 K", digest.to_uppercase()),
        format!("EVALSHA_RO {digest} 1 K"),
        format!("EVALSHA {digest} -1"),
        format!("SCRIPT LOAD {source}"),
        format!("SCRIPT EXISTS {digest}"),
    ];
    texts.map(|text| Template { text, may_differ }).into()
}

/// Each release words a script's errors in its own way, so this keeps only the first word of each.
fn without_wording(reply: &str) -> String {
    let mut is_in_error = false;
    let is_kept = |word: &&str| {
        let is_marked = word.starts_with(['-', '+', ':', '$', '*']);
        is_in_error = if is_marked { word.starts_with('-') } else { is_in_error };
        is_marked || !is_in_error
    };
    Vec::from_iter(reply.split(' ').filter(is_kept)).join(" ")
}

fn contents(wire: &mut Wire) -> Vec<String> {
    let looks = KEYS.map(|key| ["GET", "HGETALL", "EXPIRETIME"].map(|look| format!("{look} {key}")));
    wire.pipeline(looks.as_flattened())
}

/// Returns how many transactions were applied, and how many were refused.
fn compare_with_valkey(wires: &mut [Wire; 2], seed: u64, lane: fn(&str) -> String) -> (usize, usize) {
    let sources = [
        (ADD.into(), false),
        (lane(ADD), false),
        (lane("return(redis.call('HINCRBY',KEYS[#KEYS],'f',1))"), false),
        (lane("return(redis.call('GET',KEYS[1]))"), false),
        (lane("redis.call('SET',KEYS[1],7)return{err='MINE\tno'}"), false),
        (lane("redis.call('EXISTS',KEYS[1])error('early')"), false),
        (lane("return("), false),
        (lane("redis.call('SET',KEYS[1],8)error('late')"), true),
        (lane("redis.call('SET',KEYS[1],type(coroutine))"), true),
        (format!("#!lua\n{}", lane(ADD)), false),
    ];
    let digests = sources.each_ref().map(|(source, _)| digest(&mut wires[1], source));
    let scripts = sources.iter().zip(&digests);
    let scripts =
        Vec::from_iter(scripts.map(|((source, differs), digest)| templates_of(source, digest, *differs)));
    let plain =
        "INCR K,INCR K,SET K 1,DEL K,DEL K K,HSET K f 1,EXPIREAT K 99999999999,SCRIPT FLUSH,EVALSHA 0 0,PING";
    let plain =
        Vec::from_iter(plain.split(',').map(|text| Template { text: text.into(), may_differ: false }));
    let begin_anew = ["SCRIPT FLUSH".into(), format!("DEL {}", KEYS.join(" "))];
    wires.iter_mut().for_each(|wire| _ = wire.pipeline(&begin_anew));

    let mut random = SmallRng::seed_from_u64(seed);
    let (mut applied, mut refused) = (0, 0);
    for round in 0..120 {
        let is_transaction = random.random_ratio(3, 4);
        // Few scripts at a time, so that commands meet on them.
        let choices = scripts.choose_multiple(&mut random, 2).flatten().chain(&plain);
        let choices = Vec::from_iter(choices.filter(|it| is_transaction || !it.may_differ));
        let chosen =
            Vec::from_iter((0..random.random_range(1..7)).map(|_| *choices.choose(&mut random).unwrap()));
        let mut commands = Vec::from_iter(chosen.iter().map(|template| {
            let fill = |word| if word == "K" { *KEYS.choose(&mut random).unwrap() } else { word };
            Vec::from_iter(template.text.split(' ').map(fill)).join(" ")
        }));
        if is_transaction {
            let meanwhile = if random.random_ratio(1, 8) { "SET watched 2" } else { "PING" };
            commands.splice(..0, ["SET watched 1", "WATCH watched", meanwhile, "MULTI"].map(String::from));
            commands.push("EXEC".into());
        }
        let story = Vec::from_iter(commands.iter().map(|command| command.replace(&long(""), "--long")));
        let story = format!("seed {seed}, round {round}: {story:#?}");

        let before = contents(&mut wires[0]);
        let [ours, theirs] = wires
            .each_mut()
            .map(|wire| Vec::from_iter(wire.pipeline(&commands).iter().map(|reply| without_wording(reply))));
        let (our_end, their_end) = (ours.last().unwrap(), theirs.last().unwrap());
        if is_transaction && our_end.starts_with('-') {
            // An unknown script may have been given to another gateway.
            let has_cause = match &our_end[..] {
                "-NOSCRIPT" => their_end.contains("-NOSCRIPT"),
                _ => chosen.iter().any(|it| it.may_differ),
            };
            assert!(has_cause, "EXEC gave {our_end}, and in Valkey {their_end}; {story}");
            assert_eq!(contents(&mut wires[0]), before, "{story}");
            wires.iter_mut().for_each(|wire| _ = wire.pipeline(&begin_anew));
            refused += 1;
            continue;
        }
        assert_eq!(ours, theirs, "{story}");
        let exists = format!("SCRIPT EXISTS {}", digests.join(" "));
        let [ours, theirs] = wires.each_mut().map(|wire| (contents(wire), wire.call(&exists)));
        assert_eq!(ours, theirs, "{story}");
        applied += usize::from(is_transaction && our_end != "*-1");
    }
    (applied, refused)
}

#[test]
fn random_transactions_with_scripts_end_as_in_valkey_or_change_nothing() {
    let Some((mut pool, reference)) = differential::start() else { return };
    let lanes: [fn(&str) -> String; 3] = [|source| format!("\t{source}"), slowly, long];
    let mut seeds = 1..;
    for order in ["strict", "key"] {
        let gateway = spawn_gateway(&mut pool, &["--order", order, "--timeout-ms", "80000"]);
        let mut wires = [&gateway, &reference].map(|address| Wire::connect(address));
        for (lane, seed) in lanes.into_iter().zip(&mut seeds) {
            let (applied, refused) = compare_with_valkey(&mut wires, seed, lane);
            assert!(applied >= 10 && refused >= 10, "seed {seed}: {applied} applied, and {refused} refused");
        }
    }
}
