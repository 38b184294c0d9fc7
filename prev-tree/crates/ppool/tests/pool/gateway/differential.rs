//! Random pipelines go to a gateway and to a real Valkey, which must answer with the same bytes.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use testkit::{Redis, Reply};

use super::scripts::SLOWLY;
use super::{Wire, encode, spawn_gateway};
use crate::common::{Pool, free_address};

/// A capital letter alone stands for a random word: see [`fill`]. Times are absolute, so that both sides agree.
const TEMPLATES: &str = "GET K; get K; GET K; SET K V; SET K V; SET K V O; SET K V O O; set K V O O O; SETNX K V; \
    GETSET K V; GETDEL K; GETEX K; GETEX K O; GETEX K O O; DELIFEQ K V; APPEND K V; STRLEN K; GETRANGE K N N; \
    SUBSTR K N N; SETRANGE K S V; INCR K; DECR K; INCRBY K N; decrby K N; DEL K; UNLINK K; EXISTS K; TYPE K; \
    EXPIREAT K T; PEXPIREAT K M; EXPIREAT K T F; PEXPIREAT K M F; PEXPIREAT K M F F; EXPIRE K P; PEXPIRE K P F; \
    SETEX K P V; PSETEX K P V; EXPIRETIME K; PEXPIRETIME K; PERSIST K; MGET K K K; MSET K V K V; MSET K V K; \
    DEL K K; EXISTS K K K; TOUCH K K; MSETNX K V K V; RENAME K K; RENAMENX K K; PING; PING V; ECHO V; \
    INCRBYFLOAT X R; GET; SET K; INCR K K; NOSUCH V K; \
    HSET K D V; HSET K D V D V; HMSET K D V; HSET K D V D; HSETNX K D V; HGET K D; HMGET K D D; HDEL K D; HDEL K D D; \
    HGETALL K; HKEYS K; HVALS K; HLEN K; HEXISTS K D; HSTRLEN K D; HINCRBY K D N; HINCRBYFLOAT Y D R; \
    HSCAN K 0; HSCAN K 0 MATCH [fg]; EVAL L 1 K V; EVAL L 1 K V; EVAL L 1 K N";
/// They have no spaces, which part the words of a test's command. A tab does as well.
const SCRIPTS: [&str; 16] = [
    "return{redis.pcall('get',KEYS[1])}",
    "return(redis.call('set',KEYS[1],ARGV[1],'nx'))",
    "return{tonumber(redis.pcall('incrby',KEYS[1],ARGV[1]))==1,redis.pcall('type',KEYS[1])}",
    "return{redis.pcall('hset',KEYS[1],'f',7),redis.pcall('hgetall',KEYS[1])}",
    "return{1,2.9,-2.9,'3',true,false,{{}},nil,4}",
    "return{{ok='FINE'},{err='MINE\tbad'},redis.status_reply('GOOD')}",
    "return{tonumber(ARGV[1])==nil,#KEYS,#ARGV,KEYS[1],redis.sha1hex(ARGV[1])}",
    "return(cjson.encode({ARGV[1],0.1,1e20,{a={}},true,cjson.null,'/\\n\\1'}))",
    "return(cjson.decode('{\"a\":[1,\"x\",null,{\"b\":2}]}').a)",
    "local\tt={3,1,2}table.sort(t)table.insert(t,1,9)table.remove(t)return{table.concat(t,':'),unpack(t)}",
    "return{ARGV[1]:match('^(%d+)%.?'),(ARGV[1]:gsub('l+','%0%0')),string.format('%5.2f',math.pi)}",
    "return{bit.band(0xff0,0x3c,-1),bit.bor(1,'2',2^40+4),bit.bxor(5,2.5),bit.bnot(0),bit.tobit(2^32-1),bit.bswap(1)}",
    "return{bit.lshift(1,31),bit.rshift(-1,36),bit.arshift(-256,4),bit.rol(-2,33),bit.ror(1,1),bit.tohex(-2),bit.tohex(171,-3)}",
    "return(cmsgpack.pack(ARGV[1],{1,-200,2^40,0.5,0.1,1e300,-1/0,true,{},{a={[2]=1}}},nil,('x'):rep(40)))",
    "local\ta,b,c=cmsgpack.unpack(cmsgpack.pack({ARGV[1],{f=-7}},nil,3))return{a[1],a[2].f,b==nil,c,(pcall(cmsgpack.unpack,'\\146'))}",
    "return{pcall(error,{1}),xpcall(function()error({2})end,function(e)return\te[1]end)}",
];
const TAGGED: &str = "{t}a,{t}b,{t}c";
const MIXED: &str = "a,b,c,d,,{t}a,{t}b";

fn fill(random: &mut SmallRng, template: &str, keys: &str) -> String {
    let words = template.trim().split(' ').map(|word| {
        let choices = match word {
            "L" => return *SCRIPTS.choose(random).unwrap(),
            "D" => "f,g,,1",
            "Y" if keys == MIXED || keys == TAGGED => "{t}reals",
            "Y" => "reals",
            "K" => keys,
            "X" if keys == MIXED || keys == TAGGED => "{t}real",
            "X" => "real",
            "V" => ",a,hello,0,1,-7,007,+1,1.5,9223372036854775807,-9223372036854775808",
            "N" => "0,1,2,-1,-2,-3,7,-100,100,x,,01,9223372036854775807,-9223372036854775808",
            "S" => "0,1,3,20,-1,x",
            "R" => "0.5,-0.25,3,1e2,0,x,nan,inf",
            "T" => "0,-1,1,99999999999,99999999998,x",
            "M" => "0,-1,99999999999000,9999999999500,9999999999499,x",
            "P" => "0,-5,x,9223372036854775807",
            "F" => "NX,XX,GT,lt,what",
            "O" => {
                "NX,xx,GET,KEEPTTL,PERSIST,IFEQ a,IFEQ 1,EXAT 99999999999,PXAT 9999999999499,EXAT 1,EX 0,\
                    PX -1,EX x,EX,what"
            }
            _ => word,
        };
        *Vec::from_iter(choices.split(',')).choose(random).unwrap()
    });
    Vec::from_iter(words).join(" ")
}

fn pipeline(random: &mut SmallRng) -> Vec<String> {
    let templates = Vec::from_iter(TEMPLATES.split(';'));
    let some = |random: &mut SmallRng, most, keys| {
        let chosen =
            Vec::from_iter((0..random.random_range(0..most)).map(|_| templates.choose(random).unwrap()));
        Vec::from_iter(chosen.into_iter().map(|template| fill(random, template, keys)))
    };
    let mut commands = some(random, 30, MIXED);
    if random.random() {
        // No other key of the tag changes meanwhile, which might abort the transaction too.
        commands.push("WATCH {t}a".into());
        commands.extend(some(random, 3, "{t}a"));
        commands.push("MULTI".into());
        let keys = *[TAGGED, MIXED].choose(random).unwrap();
        commands.extend(some(random, 6, keys));
        commands.push(["EXEC", "EXEC", "EXEC", "DISCARD"].choose(random).unwrap().to_string());
    }
    commands
}

/// Redis's SET writes its key before it finds that the deadline has passed, which a WATCH notices. Valkey's looks first,
/// and leaves an absent key alone. So there a script makes that write.
fn in_the_order_of_redis(command: &str) -> String {
    const SET_SCRIPT: &str = "local\tgot=redis.pcall('SET',KEYS[1],unpack(ARGV))\t\
        if\tnot(type(got)=='table'and\tgot.err)and\tredis.call('SET',KEYS[1],'','NX')then\tredis.call('DEL',KEYS[1])end\t\
        return\tgot";
    let may_create = |rest: &str| !rest.contains(" xx") && !rest.contains(" IFEQ");
    match command.split_once(' ') {
        Some(("SET" | "set", rest)) if rest.contains("EXAT 1") && may_create(rest) => {
            format!("EVAL {SET_SCRIPT} 1 {rest}")
        }
        _ => command.to_owned(),
    }
}

/// A pool without gateways, and the address of a Valkey.
pub fn start() -> Option<(Pool, String)> {
    testkit::has_valkey().then_some(())?;
    let (mut pool, reference) = (Pool::start(&["--gateways", "0"]), free_address());
    pool.spawn_server("valkey", &mut testkit::valkey_command(&pool.path(""), &reference), &reference);
    Some((pool, reference))
}

#[test]
fn random_commands_get_the_same_replies_as_from_valkey() {
    let Some((mut pool, reference)) = start() else { return };
    for (seed, order, hello) in [(1, "strict", "HELLO 2"), (2, "strict", "HELLO 3"), (3, "key", "HELLO 3")] {
        let gateway = spawn_gateway(&mut pool, &["--order", order, "--allow-flush", "--patient"]);
        let (mut ours, mut theirs) = (Wire::connect(&gateway), Wire::connect(&reference));
        for wire in [&mut ours, &mut theirs] {
            assert_eq!(wire.pipeline(&[hello, "FLUSHALL"])[1], "+OK");
        }
        let mut random = SmallRng::seed_from_u64(seed);
        for _ in 0..400 {
            let commands = pipeline(&mut random);
            let for_valkey = Vec::from_iter(commands.iter().map(|it| in_the_order_of_redis(it)));
            let replies = ours.pipeline(&commands).into_iter().zip(theirs.pipeline(&for_valkey));
            for (index, (got, expected)) in replies.enumerate() {
                assert_eq!(got, expected, "seed {seed}, the last of {:?}", &commands[..=index]);
            }
        }
        for pattern in ["*", "?", "[a-c]", "[^a]", "{t}*", "*[bc]", "\\{?}?", "*t*a", "[c-a]*", "[a"] {
            let found = |wire: &mut Wire| {
                wire.call("MSET a 1 b 1 d 1 {t}a 1 {t}c 1 ab 1");
                let mut words =
                    Vec::from_iter(wire.call(&format!("KEYS {pattern}")).split(' ').map(String::from));
                words.sort();
                words
            };
            assert_eq!(found(&mut ours), found(&mut theirs), "KEYS {pattern}");
        }
    }
}

#[test]
fn scripts_answer_and_store_as_in_valkey() {
    let Some((mut pool, reference)) = start() else { return };
    let gateway = spawn_gateway(&mut pool, &["--timeout-ms", "80000"]);
    let prelude = "local function store(value) redis.call('SET', KEYS[1], value) end \
        local function try(...) local all = {pcall(...)} return all[1] and all or type(all[2]) end";
    let scripts =
        include_str!("same_as_redis.txt").lines().filter(|line| !line.is_empty() && !line.starts_with("--"));
    let mut differences = String::new();
    for (hello, lane) in [("HELLO 2", ""), ("HELLO 3", ""), ("HELLO 3", SLOWLY)] {
        let mut wires = [&gateway, &reference].map(|address| Wire::connect(address));
        wires.iter_mut().for_each(|wire| _ = wire.call(hello));
        for script in scripts.clone() {
            let [ours, theirs] = wires.each_mut().map(|wire| {
                wire.call("DEL k");
                wire.send(&encode(&["EVAL", &format!("{lane}{prelude} {script}"), "1", "k"])).unwrap();
                // An error that ends a script is worded differently by each release.
                let reply =
                    Some(wire.reply()).filter(|reply| !reply.starts_with('-') || reply.contains("compiling"));
                let digest = "EVAL return\tredis.sha1hex(redis.call('GET',KEYS[1])or'absent') 1 k";
                (reply, wire.call("GET k"), wire.call(digest))
            });
            assert!(!format!("{theirs:?}").contains("compiling"), "{script}");
            if ours != theirs {
                differences += &format!("{script}\n  here:   {ours:?}\n  Valkey: {theirs:?}\n");
            }
        }
    }
    assert!(differences.is_empty(), "{differences}");
}

/// Every function of every library gets odd arguments, in each way in which it can be called.
#[test]
fn errors_of_libraries_are_stored_in_the_words_of_valkey() {
    let Some((mut pool, reference)) = start() else { return };
    let gateway = spawn_gateway(&mut pool, &["--timeout-ms", "80000"]);
    let functions = "assert ipairs next pairs rawequal rawget rawset select setmetatable tonumber type unpack \
        bit.tobit bit.bnot bit.bswap bit.tohex bit.band bit.bor bit.bxor bit.lshift bit.rshift bit.arshift bit.rol bit.ror \
        cjson.encode cjson.decode cmsgpack.pack cmsgpack.unpack math.floor math.max math.min math.random math.randomseed \
        string.byte string.char string.find string.format string.gmatch string.gsub string.match string.rep string.sub \
        table.concat table.insert table.remove table.sort redis.sha1hex struct.pack struct.size struct.unpack";
    let values = ["nil", "false", "2", "'[x'", "{1, 'a'}", "type"];
    let longer = |lists: &[String]| {
        Vec::from_iter(lists.iter().flat_map(|list| values.map(|value| format!("{list}, {value}"))))
    };
    let ones = values.map(String::from).to_vec();
    let few = [vec![String::new()], ones.clone()].concat();
    let all = [few.clone(), longer(&ones), longer(&longer(&ones))].concat();
    let calls = |function: &str, arguments: &str| {
        let comma = if arguments.is_empty() { "" } else { "," };
        format!(
            "keep(pcall({function}{comma} {arguments}))
             keep(pcall(function() return {function}({arguments}) end))
             keep(xpcall(function() local alias = {function} alias({arguments}) end, function(it) return it end))\n"
        )
    };
    let mut wires = [&gateway, &reference].map(|address| Redis::connect(address));
    let mut differences = String::new();
    for function in functions.split(' ') {
        // The short scripts begin on a serving thread, and the long one is for the slow lane.
        for lists in few.chunks(1).chain([&all[..]]) {
            let script = format!(
                "local kept = {{}} local function keep(is_fine, it)
                    if type(it) == 'table' then it = it.err end
                    kept[#kept + 1] = not is_fine and type(it) == 'string' and it or tostring(is_fine)
                 end
                 {} redis.call('SET', KEYS[1], table.concat(kept, '\\n'))",
                String::from_iter(lists.iter().map(|arguments| calls(function, arguments)))
            );
            let [ours, theirs] = wires.each_mut().map(|redis| {
                assert_eq!(redis.call(&["EVAL", &script, "1", "k"]), Reply::Nil, "{function} {}", lists[0]);
                let Reply::Text(kept) = redis.call(&["GET", "k"]) else { panic!("nothing is stored") };
                String::from_utf8_lossy(&kept).into_owned()
            });
            assert_eq!(ours.lines().count(), theirs.lines().count(), "{function}");
            let pairs = ours.lines().zip(theirs.lines()).enumerate();
            for (index, (ours, theirs)) in pairs.filter(|(_, (ours, theirs))| ours != theirs).take(3) {
                differences +=
                    &format!("{function}({})\n  here:   {ours}\n  Valkey: {theirs}\n", lists[index / 3]);
            }
        }
    }
    assert!(differences.is_empty(), "{differences}");
}

#[test]
fn a_transaction_with_a_bad_subcommand_applies_as_much_as_in_valkey() {
    let Some((mut pool, reference)) = start() else { return };
    let gateway = spawn_gateway(&mut pool, &["--patient"]);
    let mut wires = [&gateway, &reference].map(|address| Wire::connect(address));
    let subcommands = "CLIENT ID,CLIENT GETNAME,CLIENT SETNAME,CLIENT SETINFO,CLIENT INFO,CLIENT LIST,CLIENT NONE,\
        CLUSTER SLOTS,CLUSTER KEYSLOT,COMMAND COUNT,COMMAND INFO,COMMAND NONE,CONFIG GET,CONFIG SET,FUNCTION FLUSH,FUNCTION NONE,\
        MEMORY USAGE,MEMORY NONE,SCRIPT LOAD,SCRIPT EXISTS,SCRIPT FLUSH,SCRIPT KILL,SCRIPT NONE,SLOWLOG GET,SLOWLOG LEN,SLOWLOG RESET";
    for command in
        subcommands.split(',').flat_map(|it| (0..4).map(move |more| format!("{it}{}", " x".repeat(more))))
    {
        let commands = ["DEL k", "MULTI", "SET k 1", &command, "EXEC", "GET k"];
        let [ours, theirs] = wires.each_mut().map(|wire| wire.pipeline(&commands).pop());
        assert_eq!(ours, theirs, "{command}");
    }
}

#[test]
fn an_exec_that_is_refused_ends_its_transaction_as_in_valkey() {
    let Some((mut pool, reference)) = start() else { return };
    let gateway = spawn_gateway(&mut pool, &["--patient"]);
    let mut wires = [&gateway, &reference].map(|address| Wire::connect(address));
    for odd in ["EXEC x", "MULTI x", "DISCARD x", "WATCH", "UNWATCH x", "RESET x"] {
        let inside = ["DEL k", "MULTI", "SET k 1", odd, "INCR k", "EXEC", "GET k"];
        let outside = ["SET k 1", "WATCH k", "INCR k", odd, "MULTI", "INCR k", "EXEC"];
        for commands in [inside, outside] {
            let [ours, theirs] = wires.each_mut().map(|wire| wire.pipeline(&commands));
            assert_eq!(ours, theirs, "{commands:?}");
        }
    }
}

#[test]
fn a_string_that_is_too_long_for_valkey_too_fails_only_its_own_command() {
    let Some((mut pool, reference)) = start() else { return };
    let gateway = spawn_gateway(&mut pool, &["--patient"]);
    let commands =
        ["MULTI", "INCR n", "SETRANGE k 536870912 x", "SETRANGE k 9223372036854775807 x", "EXEC", "GET n"];
    let [ours, theirs] = [&gateway, &reference].map(|address| Wire::connect(address).pipeline(&commands));
    assert_eq!(ours, theirs);
}

#[test]
fn odd_options_are_taken_or_refused_as_in_valkey() {
    let Some((mut pool, reference)) = start() else { return };
    let gateway = spawn_gateway(&mut pool, &["--patient"]);
    let mut wires = [&gateway, &reference].map(|address| Wire::connect(address));
    let commands = "SET k 1 nx\0y,EXPIREAT k 99999999999 nx\0,EXPIRETIME k,EXPIRE k 1 no\0y,HSET h f 1,HSCAN h -0 count\0 1,\
        HSCAN h -+1,MEMORY USAGE none what,MEMORY USAGE none SAMPLES -1,MEMORY USAGE none SAMPLES x,\
        MEMORY USAGE none SAMPLES 5,WAIT 0 -1,WAIT 0 x,FUNCTION FLUSH what,SCRIPT LOAD return(1),SCRIPT FLUSH what";
    let by_digest =
        format!("EVALSHA {} 0", wires[1].call("SCRIPT LOAD return(1)").strip_prefix("$40 ").unwrap());
    for command in commands.split(',').chain([&by_digest, "MULTI", "SCRIPT FLUSH what", &by_digest, "EXEC"]) {
        let [ours, theirs] = wires.each_mut().map(|wire| wire.call(command));
        assert_eq!(ours, theirs, "{command:?}");
    }
}

/// On other machines, Valkey's floats have another width.
#[cfg(target_arch = "x86_64")]
#[test]
fn sums_of_floats_are_stored_as_in_valkey() {
    let Some((mut pool, reference)) = start() else { return };
    let gateway = spawn_gateway(&mut pool, &["--timeout-ms", "80000"]);
    let mut random = SmallRng::seed_from_u64(5);
    // The first is beyond 53 bits. Some lie halfway between two floats, or between two ways to write a sum.
    let past_a_tie = format!("18446744073709551617.{}1", "0".repeat(400));
    let edges = "9007199254740993 18446744073709551617 -18446744073709551619 0.000003814697265625 0.1 -.1 1000.1 \
        5. -0 0e99999999999 +1E+2 5e-18 -4e-18 1e-320 1e307 -1e307";
    let edges = Vec::from_iter(edges.split(' ').chain([&past_a_tie[..]]));
    let mut term = || {
        let mut digits = || random.random::<u64>() >> random.random_range(0..64);
        let (whole, fraction, exponent) = (digits(), digits(), random.random_range(-40..10));
        match random.random_range(0..4) {
            0 => edges.choose(&mut random).unwrap().to_string(),
            1 => format!("{whole}.{:02}", fraction % 100),
            2 => format!("-{whole}.{fraction}"),
            _ => format!("{whole}.{fraction}e{exponent}"),
        }
    };
    let mut wires = [&gateway, &reference].map(|address| Wire::connect(address));
    for _ in 0..500 {
        let mut commands = vec![format!("SET k {}", term()), format!("HSET h f {}", term())];
        commands.extend(
            (0..3).flat_map(|_| ["INCRBYFLOAT k", "HINCRBYFLOAT h f"]).map(|add| format!("{add} {}", term())),
        );
        commands.extend(["GET k", "HGET h f"].map(String::from));
        let [ours, theirs] = wires.each_mut().map(|wire| wire.pipeline(&commands));
        assert_eq!(ours, theirs, "{commands:?}");
    }
}

#[test]
fn a_transaction_loads_and_flushes_scripts_in_its_order() {
    let Some((mut pool, reference)) = start() else { return };
    let gateway = spawn_gateway(&mut pool, &["--patient"]);
    let mut wires = [&gateway, &reference].map(|address| Wire::connect(address));
    let source = "return(redis.call('INCR',KEYS[1]))";
    let loaded = wires[1].call(&format!("SCRIPT LOAD {source}"));
    let by_digest = format!("EVALSHA {} 1 k", loaded.strip_prefix("$40 ").unwrap());
    let steps = [&format!("SCRIPT LOAD {source}"), &format!("EVAL {source} 1 k"), "SCRIPT FLUSH", &by_digest];
    for choice in 0..steps.len().pow(4) {
        let [first, queued @ ..] =
            [0, 1, 2, 3].map(|place| steps[choice / steps.len().pow(place) % steps.len()]);
        let commands = [&["SCRIPT FLUSH", first, "MULTI"], &queued[..], &["EXEC", "GET k"]].concat();
        if queued[0] == by_digest && !first.contains(source) {
            // The script may have been given to another gateway since, so nothing of the transaction is applied.
            let commands = [&commands[..], &[&by_digest]].concat();
            let discarded = Vec::from_iter(commands.iter().map(|it| it.replace("EXEC", "DISCARD")));
            let (ours, mut theirs) = (wires[0].pipeline(&commands), wires[1].pipeline(&discarded));
            theirs[6] = "-NOSCRIPT No matching script.".into();
            let [ours, theirs] = [ours, theirs].map(|it| it.join(" ").replace(" Please use EVAL.", ""));
            assert_eq!(ours, theirs, "{commands:?}");
            continue;
        }
        let [ours, theirs] =
            wires.each_mut().map(|wire| wire.pipeline(&commands).join(" ").replace(" Please use EVAL.", ""));
        assert_eq!(ours, theirs, "{commands:?}");
    }
}

#[test]
fn random_patterns_match_the_same_fields_as_in_valkey() {
    let Some((mut pool, reference)) = start() else { return };
    let gateway = spawn_gateway(&mut pool, &["--patient"]);
    let mut random = SmallRng::seed_from_u64(4);
    let mut word = |pieces: &str, most| {
        let pieces = Vec::from_iter(pieces.split(' '));
        String::from_iter((0..random.random_range(1..most)).map(|_| *pieces.choose(&mut random).unwrap()))
    };
    let mut commands = Vec::from_iter((0..60).map(|_| format!("HSET h {} 1", word(r"a a b c - ] * \", 6))));
    for _ in 0..2000 {
        commands.push(format!("HSCAN h 0 MATCH none MATCH {}", word(r"a b * * ? [ [^ ] ] - \ [a-b]", 7)));
    }
    let [ours, theirs] = [&gateway, &reference].map(|address| Wire::connect(address).pipeline(&commands));
    for ((command, got), expected) in commands.iter().zip(ours).zip(theirs) {
        assert_eq!(got, expected, "{command}");
    }
}

#[test]
fn a_script_that_misses_anything_of_valkeys_fails_its_whole_transaction() {
    let Some((mut pool, reference)) = start() else { return };
    let list = "local all = {} for name, value in pairs(_G) do all[#all + 1] = '_G ' .. name \
        for field in pairs(type(value) == 'table' and value or {}) do all[#all + 1] = name .. ' ' .. field end end \
        return {ok = table.concat(all, ',')}";
    let mut valkey = Wire::connect(&reference);
    valkey.send(&encode(&["EVAL", list, "0"])).unwrap();
    let names = valkey.reply();
    assert!(names.contains(",cmsgpack pack"), "{names}");
    let mut ours = Redis::connect(&spawn_gateway(&mut pool, &["--timeout-ms", "80000"]));
    for (library, name) in names[1..].split(',').map(|pair| pair.split_once(' ').unwrap()) {
        for script in [
            format!("assert({library}.{name})"),
            format!("assert(rawget({library}, '{name}'))"),
            format!("for name in pairs({library}) do if name == '{name}' then return end end error()"),
        ] {
            ours.call(&["MULTI"]);
            ours.call(&["EVAL", &script, "0"]);
            if let Reply::Array(replies) = ours.call(&["EXEC"]) {
                assert!(!replies[0].is_error(""), "EXEC goes on past {script}: {replies:?}");
            }
        }
    }
    assert_eq!(ours.call(&["EVAL", "return redis.SERVER_NAME or 'redis'", "0"]), Reply::text("redis"));
}

#[test]
fn client_reply_leaves_out_the_same_replies_as_in_valkey() {
    let Some((mut pool, reference)) = start() else { return };
    let gateway = spawn_gateway(&mut pool, &["--timeout-ms", "80000"]);
    let commands = "CLIENT REPLY OFF,INCR n,INCR n,NONE,CLIENT REPLY SKIP,INCR n,INCR n,CLIENT REPLY ON,INCR n,\
        CLIENT REPLY SKIP,INCR n,INCR n,GET n,CLIENT REPLY SKIP,CLIENT REPLY SKIP,GET n,GET m,CLIENT REPLY maybe,\
        CLIENT REPLY OFF,MULTI,INCR n,EXEC,SUBSCRIBE c,UNSUBSCRIBE,RESET,GET n,ECHO end";
    let [ours, theirs] = [&gateway, &reference].map(|address| {
        let mut wire = Wire::connect(address);
        wire.send(&(commands.replace(',', "\r\n") + "\r\n")).unwrap();
        Vec::from_iter(std::iter::repeat_with(|| wire.reply()).take_while(|reply| reply != "$3 end"))
    });
    assert_eq!(ours, theirs);
}
