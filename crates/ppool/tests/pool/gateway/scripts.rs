//! Scripts: what they can do, that they are atomic, and that a hostile one harms nobody.

use std::thread;

use client::{Client, Config, PoolFile};
use fabric::tcp::block_on;
pub use testkit::SLOWLY;
use testkit::{Pool, Redis, Reply, Wire, eventually, free_address, metric};

use super::{encode, spawn_gateway};
use crate::common::PATIENCE;

struct Scene {
    pool: Pool,
    address: String,
    metrics: String,
    redis: Redis,
}

impl Scene {
    /// The timeout is long, so that on a busy machine a script still reaches its own limit first.
    fn start() -> Scene {
        Scene::with_threads("1")
    }

    fn with_threads(threads: &str) -> Scene {
        let mut pool = Pool::start(&["--gateways", "0"]);
        let metrics = free_address();
        let address =
            spawn_gateway(&mut pool, &["--timeout-ms", "80000", "--metrics", &metrics, "--threads", threads]);
        Scene { pool, redis: Redis::connect(&address), address, metrics }
    }

    fn eval(&mut self, script: &str, keys: &[&str]) -> Reply {
        self.redis.call(&[&["EVAL", script, &keys.len().to_string()], keys].concat())
    }

    #[track_caller]
    fn assert_fails(&mut self, script: &str, keys: &[&str], complaint: &str) {
        let reply = self.eval(script, keys);
        assert!(matches!(&reply, Reply::Error(text) if text.contains(complaint)), "{script} gave {reply:?}");
    }

    fn slow_scripts(&self) -> f64 {
        metric(&self.metrics, "ppool_gateway_slow_scripts_total").unwrap()
    }
}

#[test]
fn a_script_that_raises_an_error_changes_nothing() {
    let mut scene = Scene::start();
    for lane in ["", SLOWLY] {
        let write_then = |rest| format!("{lane} redis.call('SET', KEYS[1], 'text') {rest}");
        scene.assert_fails(&write_then("error('sold out')"), &["k"], "ERR user_script:1: sold out");
        scene.assert_fails(&write_then("redis.call('INCR', KEYS[1])"), &["k"], "not an integer");
        let raised = "ERR user_script:1: no script:";
        scene.assert_fails(&write_then("redis.call('SET', 'other', 1) error('no')"), &["k"], raised);
        scene.assert_fails(&write_then("redis.call('FLUSHALL')"), &["k"], "not allowed from script");
        scene.assert_fails(&write_then("redis.call('SET', KEYS[2], 1) error('no')"), &["k", "other"], raised);
        assert_eq!(scene.redis.call(&["EXISTS", "k", "other"]), Reply::Integer(0));
    }
}

/// Or else a gateway whose clock is behind would show the field again. Its version tells that the key has been written.
#[test]
fn a_script_that_only_reads_stores_that_a_field_has_lapsed() {
    let scene = Scene::start();
    let mut wire = Wire::connect(&scene.address);
    let file = PoolFile::load(scene.pool.path("pool.toml").as_ref()).unwrap();
    let library =
        block_on(Client::connect(&file, Config { timeout: PATIENCE, ..Config::default() })).unwrap();
    let version = || block_on(library.get("h")).unwrap().unwrap().version;
    for (lane, end) in
        ["", SLOWLY].into_iter().flat_map(|lane| [(lane, "return count"), (lane, "error(count)")])
    {
        wire.pipeline(&[
            "DEL h",
            "HSET h stays 1 goes 2",
            "HPEXPIRE h 100 FIELDS 1 goes",
            "SET sign 1 PX 100",
        ]);
        eventually("the deadline has passed", || wire.call("GET sign") == "$-1");
        let before = version();
        let count = format!("{lane} local count = 'fields: ' .. redis.call('HLEN', KEYS[1]) {end}");
        wire.send(&encode(&["EVAL_RO", &count, "1", "h"])).unwrap();
        assert!(wire.reply().contains("fields: 1"));
        assert_ne!(version(), before, "after {count}");
    }
}

#[test]
fn a_script_uses_keys_that_it_was_not_given_and_never_acts_on_a_guess() {
    let mut scene = Scene::start();
    for lane in ["", SLOWLY] {
        scene.redis.call(&["MSET", "first", "second", "second", "third", "third", "40", "runs", "0"]);
        let follow = format!(
            "{lane} redis.call('INCR', 'runs') local key = 'first'
            for _ = 1, 2 do
                local is_ok, found = pcall(redis.call, 'GET', key)
                if not (is_ok and found) then return redis.call('SET', 'misled', 1) end
                key = found
            end
            while not redis.call('GET', key) do end
            return redis.call('INCR', key)"
        );
        assert_eq!(scene.eval(&follow, &[]), Reply::Integer(41));
        assert_eq!(scene.eval(&follow, &["runs", "misled"]), Reply::Integer(42));
        for command in [&["MULTI"][..], &["INCR", "runs"], &["EVAL", &follow, "0"], &["INCR", "third"]] {
            scene.redis.call(command);
        }
        assert_eq!(scene.redis.call(&["EXEC"]), Reply::Array([3, 43, 44].map(Reply::Integer).into()));
        assert_eq!(scene.redis.call(&["INCR", "runs"]), Reply::Integer(5));
        assert_eq!(scene.redis.call(&["EXISTS", "misled"]), Reply::Integer(0));
    }
}

#[test]
fn a_script_finds_many_keys_in_one_run_and_an_endless_search_is_refused() {
    let mut scene = Scene::start();
    // More than it has runs.
    let count = "local sum = 0 for n = 1, 300 do sum = sum + redis.call('INCR', 'seat' .. n) end return sum";
    assert_eq!(scene.eval(count, &[]), Reply::Integer(300));
    assert_eq!(scene.eval(count, &[]), Reply::Integer(600));
    let endless =
        format!("{SLOWLY} for n = 1, 1e9 do redis.call('EXISTS', '{{row' .. n % 32 .. '}}' .. n) end");
    scene.assert_fails(&endless, &[], "16384 keys");
}

#[test]
fn racing_scripts_that_name_a_key_after_a_counter_each_get_their_own() {
    let mut scene = Scene::with_threads("2");
    let add = "return redis.call('INCR', 'job' .. redis.call('INCR', KEYS[1]))";
    thread::scope(|scope| {
        for _ in 0..6 {
            let mut redis = Redis::connect(&scene.address);
            scope.spawn(move || {
                (0..10).for_each(|_| assert_eq!(redis.call(&["EVAL", add, "1", "id"]), Reply::Integer(1)))
            });
        }
    });
    assert_eq!(scene.redis.call(&["INCR", "id"]), Reply::Integer(61));
    assert_eq!(scene.redis.call(&["DBSIZE"]), Reply::Integer(61));
}

#[test]
fn pipelined_scripts_take_effect_in_order_and_each_fails_alone() {
    let mut scene = Scene::start();
    let add = "local id = redis.call('INCR', KEYS[1]) redis.call('SET', 'job' .. id, KEYS[2])";
    let endings =
        ["", "", "error('no')", "", SLOWLY, "", "redis.call('GET', ('k'):rep(2000))", "", "getfenv()"];
    let endings = endings.repeat(3);
    let command = |ending| {
        ["EVAL", &format!("{add} {ending} return id"), "2", "id", "other"]
            .map(|word| word.to_owned().into())
            .into()
    };
    let mut id = 0;
    for (ending, reply) in endings.iter().zip(scene.redis.pipeline(endings.iter().map(command))) {
        if ["", SLOWLY].contains(ending) {
            id += 1;
            assert_eq!(reply, Reply::Integer(id));
        } else {
            assert!(reply.is_error("ERR"), "{ending}: {reply:?}");
        }
    }
    assert_eq!(scene.redis.call(&["DBSIZE"]), Reply::Integer(id + 1));
}

#[test]
fn a_first_line_gives_a_script_its_flags() {
    let mut scene = Scene::start();
    for lane in ["", SLOWLY] {
        let write = |line: &str| format!("{line}\n{lane} return redis.call('APPEND', KEYS[1], '')");
        for line in ["#!lua", "#!lua flags=", "#!lua  flags=allow-oom,no-cluster flags=allow-stale\r"] {
            assert_eq!(scene.eval(&write(line), &["k"]), Reply::Integer(0));
        }
        for (line, complaint) in [
            ("#!lua flags=allow-cross-slot-keys,no-writes", "read-only scripts. script: "),
            ("#!lua flags=no-writes", "user_script:2"),
            ("#!python", "Unexpected engine in script shebang: #!python"),
            ("#!lua name=x", "Unknown lua shebang option: name=x"),
            ("#!lua flags=fast", "Unexpected flag in script shebang: fast"),
        ] {
            scene.assert_fails(&write(line), &["k"], complaint);
        }
    }
    for (command, complaint) in [
        (["EVAL_RO", "#!lua\nreturn 1", "0"], "with write flag"),
        (["SCRIPT", "LOAD", "#!lua"], "Invalid script shebang"),
    ] {
        assert!(matches!(scene.redis.call(&command), Reply::Error(text) if text.contains(complaint)));
    }
    assert_eq!(scene.redis.call(&["EVAL_RO", "#!lua flags=no-writes\nreturn 1", "0"]), Reply::Integer(1));
}

#[test]
fn a_script_cannot_catch_an_error_that_redis_would_not_raise() {
    let mut scene = Scene::start();
    for (attempt, complaint) in [
        ("redis.pcall('GET', ('k'):rep(2000))", "longer than 1 KiB"),
        ("redis.pcall('FCALL', 'f', 0)", "not allowed from script"),
        ("redis.pcall('DBSIZE')", "not allowed from script"),
        ("redis.pcall('MEMORY', 'DOCTOR')", "unknown subcommand"),
        ("redis.pcall('SETRANGE', KEYS[1], 2e6, 'x')", "maximum allowed size"),
        ("redis.pcall('HSET', KEYS[1], ('f'):rep(6e5), ('v'):rep(6e5))", "16 KiB"),
        ("redis.pcall('SET', KEYS[1], 1, 'EXAT', 1e12)", "6429"),
        ("pcall(function() return coroutine.wrap(type) end)", "'coroutine'"),
        ("xpcall(function() cjson.encode_sparse_array(true) end, type)", "'encode_sparse_array'"),
        ("pcall(pcall, redis.acl_check_cmd, 'GET')", "'acl_check_cmd'"),
        ("pcall(rawget, _G, 'coroutine')", "'coroutine'"),
        ("local function f() return 1 + f() end xpcall(f, type)", "stack overflow"),
        ("local function f() redis.call('PING') return 1 + f() end pcall(f)", "stack overflow"),
        ("local function f() xpcall(error, f) end f()", "stack overflow"),
        ("local function f() xpcall(f, type) end pcall(error, 'C stack overflow', 0) f()", "stack overflow"),
        ("xpcall(error, error)", "handler"),
        ("redis.pcall('EXPIRE', KEYS[1], 1, '\\205')", "Unsupported option"),
        ("pcall(getmetatable, '')", "metatable"),
        ("pcall(getmetatable, _G)", "metatable"),
        ("redis.pcall('INCRBYFLOAT', KEYS[1], '1e-400')", "above 5e-324"),
        ("redis.pcall('INCRBYFLOAT', KEYS[1], '0x10')", "must be decimal"),
        ("redis.pcall('HINCRBYFLOAT', KEYS[1], 'f', '1e400')", "below 1.8e308"),
    ] {
        for lane in ["", SLOWLY] {
            scene.assert_fails(&format!("{lane} {attempt} redis.call('SET', KEYS[1], 1)"), &["k"], complaint);
        }
    }
    assert_eq!(scene.eval("return redis.call('EXISTS', KEYS[1])", &["k"]), Reply::Integer(0));
}

#[test]
fn a_script_cannot_catch_a_limit_by_raising_its_words_first() {
    let mut scene = Scene::start();
    for (words, reach_limit, complaint) in [
        ("not enough memory", "string.rep('x', 1e8)", "64 MiB"),
        ("C stack overflow", "string.gsub('x', '.', f)", "stack overflow"),
        ("user_script:1: stack overflow", "return 1 + f()", "stack overflow"),
    ] {
        let functions =
            format!("local function own() error('{words}', 0) end local function f() {reach_limit} end");
        for attempt in
            ["xpcall(own, function() pcall(f) end)", "xpcall(own, nil) pcall(f)", "pcall(own) pcall(f)"]
        {
            scene.assert_fails(
                &format!("{functions} {attempt} redis.call('SET', KEYS[1], 1)"),
                &["k"],
                complaint,
            );
        }
    }
    assert_eq!(scene.redis.call(&["EXISTS", "k"]), Reply::Integer(0));
}

#[test]
fn a_handler_does_not_run_beyond_an_overflow_that_has_the_words_of_its_error() {
    let mut scene = Scene::start();
    for depth in 190..200 {
        let script = format!(
            "local function nest(depth, last) if depth == 0 then last() else string.gsub('x', '.', function() nest(depth - 1, last) end) end end
             local function own() error('C stack overflow', 0) end
             nest({depth}, function() xpcall(own, function() pcall(nest, 12, function() end) end) end)"
        );
        scene.assert_fails(&script, &[], "stack overflow");
    }
}

#[test]
fn an_error_names_the_line_of_redis_own_handler() {
    let script = "error(setmetatable({ err = 'x' }, { __newindex = function() error('fixed', 2) end }))";
    let mut scene = Scene::start();
    scene.assert_fails(script, &[], "ERR err_handler_def:10: fixed");
    scene.assert_fails(&script.replace("err =", "source ="), &[], "ERR err_handler_def:11: fixed");
    scene.assert_fails("error(math)", &[], "ERR err_handler_def:10: Attempt to modify a readonly table");
}

#[test]
fn a_recursion_overflows_at_the_same_step_as_in_redis() {
    let script = "local function f(t, k)\n if k == 'x' then return t.y end\n return t.x end f(setmetatable({}, { __index = f }))";
    Scene::start().assert_fails(script, &[], "ERR user_script:3: C stack overflow");
}

#[test]
fn a_level_of_an_error_may_reach_out_of_a_handler() {
    let script = "return select(2, xpcall(error, function() return select(2, pcall(error, 'x', 3)) end))";
    assert_eq!(Scene::start().eval(script, &[]), Reply::text("x"));
}

#[test]
fn an_error_of_a_library_is_stored_in_the_words_of_redis() {
    let mut scene = Scene::start();
    scene.eval(
        "redis.call('SET', KEYS[1], (select(2, pcall(function() return cjson.decode(false) end))))",
        &["k"],
    );
    let in_redis = Reply::text("user_script:1: bad argument #1 to 'decode' (string expected, got boolean)");
    assert_eq!(scene.redis.call(&["GET", "k"]), in_redis, "an error is stored in other words than in Redis");
}

#[test]
fn a_transaction_finds_the_scripts_that_it_has_loaded_in_either_lane() {
    let mut scene = Scene::start();
    let (source, digest) = ("return 1", "e0e1f9fabfc9d4800c877a703b823ac0578ff8db");
    let (load, eval, flush) =
        (["SCRIPT", "LOAD", source], ["EVAL", source, "0"], ["SCRIPT", "FLUSH", "SYNC"]);
    for lane in [SLOWLY, ""] {
        for loads in [&[load][..], &[eval], &[flush, load], &[flush, eval]] {
            scene.redis.call(&flush);
            scene.redis.call(&["MULTI"]);
            let uses = [["EVALSHA", digest, "0"], ["EVALSHA_RO", digest, "0"]];
            for command in [&[["EVAL", lane, "0"]], loads, &uses].concat() {
                scene.redis.call(&command);
            }
            let Reply::Array(replies) = scene.redis.call(&["EXEC"]) else { panic!("EXEC has failed") };
            assert!(replies.ends_with(&[1, 1].map(Reply::Integer)), "{lane:?}, {loads:?}: {replies:?}");
            assert_eq!(scene.redis.call(&uses[0]), Reply::Integer(1), "after {lane:?}, {loads:?}");
        }
    }
}

#[test]
fn a_transaction_is_not_applied_in_part_where_redis_would_apply_all() {
    let mut scene = Scene::start();
    let half = "v".repeat(600_000);
    let credits: [(&[&str], &str); 9] = [
        // Another gateway may have been given this script.
        (&["EVALSHA", "e0e1f9fabfc9d4800c877a703b823ac0578ff8db", "1", "to"], "NOSCRIPT"),
        (&["SELECT", "16"], "EXECABORT"),
        (&["EVAL", "redis.call('INCRBY', ('to'):rep(600), 10)", "0"], "longer than 1 KiB"),
        (&["EVAL", "redis.call('SET', KEYS[1], type(coroutine))", "1", "to"], "'coroutine'"),
        (&["SETRANGE", "to", "2000000", "10"], "maximum allowed size"),
        (&["HSET", "to", &half, &half], "16 KiB"),
        (&["HSET", "to", "one", &half, "other", &half], "1 MiB of a collection"),
        (&["SET", "to", "10", "EXAT", "1000000000000"], "6429"),
        (&["INCRBYFLOAT", "to", "0xa"], "must be decimal"),
    ];
    for (lane, (credit, complaint)) in ["", SLOWLY].into_iter().flat_map(|lane| credits.map(|it| (lane, it)))
    {
        for command in [&["MULTI"][..], &["EVAL", lane, "0"], &["DECRBY", "from", "10"], credit] {
            scene.redis.call(command);
        }
        let reply = scene.redis.call(&["EXEC"]);
        assert_eq!(
            scene.redis.call(&["EXISTS", "from", "to"]),
            Reply::Integer(0),
            "half, beside {complaint}"
        );
        assert!(matches!(&reply, Reply::Error(text) if text.contains(complaint)), "{reply:?}");
    }
}

#[test]
fn slow_scripts_draw_different_random_numbers() {
    let mut scene = Scene::start();
    let draw = format!("{SLOWLY} return {{math.random(2^30), math.random(2^30)}}");
    assert_ne!(scene.eval(&draw, &[]), scene.eval(&draw, &[]));
}

#[test]
fn scripts_see_nothing_outside_and_leave_nothing_behind() {
    let mut scene = Scene::start();
    let outside =
        "os io debug package require load loadstring loadfile dofile newproxy coroutine getfenv print";
    for name in outside.split(' ') {
        scene.assert_fails(&format!("return {name}"), &[], "nonexistent global variable");
    }
    for change in [
        "leak = 1",
        "redis.call = nil",
        "string.rep = nil",
        "rawset(_G, 'leak', 1)",
        "table.insert(math, 1)",
        "setmetatable(_G, nil)",
        "getmetatable('').__index = {}",
        "return string.dump(function() end)",
        "\x1bLuaQ",
    ] {
        scene.assert_fails(change, &[], "ERR");
    }
    assert_eq!(scene.eval("return ('ab'):rep(2) .. type(redis.call)", &[]), Reply::text("ababfunction"));
}

#[test]
fn hostile_scripts_end_with_an_error_and_never_keep_the_serving_thread() {
    let mut scene = Scene::start();
    let hostile = [
        "while true do pcall(function() while true do end end) end",
        "xpcall(function() while true do end end, function() while true do end end)",
        "return ('a'):rep(100):find(('a*'):rep(30) .. 'b')",
        "return ('a'):rep(1e6):find(('a?'):rep(1e6))",
        "local text = ('a'):rep(500):rep(400) while true do text:gsub('', ('%0'):rep(500):rep(200)) end",
        "local slow = setmetatable({('a'):rep(7000):byte(1, -1)}, {__index = table.maxn})
         while true do ('a'):rep(7000):gsub('', slow) end",
        "while true do string.rep('', 2^31 - 1) end",
        "while true do table.insert({}, -2^31 + 9, 1) end",
        "local text = 'x' while true do pcall(function() text = text .. text end) end",
        "local twice = {1} for _ = 1, 60 do twice = {twice, twice} end return twice",
        "local twice = {1} for _ = 1, 60 do twice = {twice, twice} end return cjson.encode(twice)",
        "local many = {1} for _ = 1, 15 do many = {many, many, many, many} end return cmsgpack.pack(many)",
    ];
    for attack in hostile {
        // The only serving thread would answer nothing more if it were left with one of these.
        scene.assert_fails(&format!("redis.call('SET', KEYS[1], 1) {attack}"), &["k"], "ERR the script");
    }
    assert_eq!(scene.slow_scripts(), hostile.len() as f64);
    assert_eq!(scene.redis.call(&["EXISTS", "k"]), Reply::Integer(0));

    // Each of these ends by itself, but only after far more time than a serving thread may give.
    for unseen in [
        "local text = ('a'):rep(100):rep(40) text:gsub('', ('%0'):rep(100):rep(20))",
        "('a'):rep(2000):gsub('', setmetatable({('a'):rep(2000):byte(1, -1)}, {__index = table.maxn}))",
        "local text = ('a'):rep(200):rep(100) text:find(text:sub(1, 10000) .. '\\0?')",
        "('b' .. ('a'):rep(2000)):match('a*b', 2)",
        "for _ in ('b' .. ('a'):rep(2000)):gmatch('a*b') do end",
        "('('):rep(2000):find('%b()')",
        "local text = ('^'):rep(200):rep(200) text:find(text:sub(1, 20000) .. 'b', 1, true)",
    ] {
        let before = scene.slow_scripts();
        assert_eq!(scene.eval(unseen, &[]), Reply::Nil);
        assert_eq!(scene.slow_scripts(), before + 1.0, "{unseen}");
    }

    // This script is over at once, and making a reply of its 8,191 tables is not.
    let before = scene.slow_scripts();
    let tables = scene.eval("local twice = {} for _ = 1, 12 do twice = {twice, twice} end return twice", &[]);
    assert!(matches!(tables, Reply::Array(_)));
    assert_eq!(scene.slow_scripts(), before + 1.0);

    let many = "local words = {} for index = 1, 7900 do words[index] = 'w' .. index end";
    let with_many = |call: &str| format!("{many} return redis.call({call}, unpack(words))");
    assert_eq!(scene.eval(&with_many("'HSET', KEYS[1]"), &["k"]), Reply::Integer(3950));
    scene.assert_fails("return unpack({1}, 0, 2^31 - 1)", &[], "too many results");
    let deep = "local function deeper() return (('a'):gsub('a', deeper)) end return deeper()";
    scene.assert_fails(deep, &[], "stack overflow");
    scene.assert_fails("return redis.error_reply('FORGED\\r\\n+OK')", &[], "FORGED  +OK");
    assert!(!testkit::scrape(&scene.metrics).unwrap().contains("FORGED"));
}

#[test]
fn a_slow_script_works_alone_in_a_pipeline_and_in_a_transaction() {
    let mut scene = Scene::start();
    let slow =
        format!("{SLOWLY} redis.call('HSET', KEYS[2], 'f', ARGV[1]) return redis.call('INCR', KEYS[1])");
    let Reply::Text(digest) = scene.redis.call(&["SCRIPT", "LOAD", &slow]) else { panic!("no digest") };
    let run = format!("EVALSHA {} 2 {{t}}n {{t}}h", String::from_utf8(digest).unwrap());
    let mut wire = Wire::connect(&scene.address);
    wire.expect(&format!(
        "SET {{t}}n 0 PXAT 9000000000000 => +OK
         {run} alone => :1
         INCR {{t}}n => :2
         WATCH {{t}}n => +OK
         MULTI => +OK
         INCR {{t}}n => +QUEUED
         {run} queued => +QUEUED
         HGETALL {{t}}h => +QUEUED
         EXEC => *3 :3 :4 *2 $1 f $6 queued
         PEXPIRETIME {{t}}n => :9000000000000
         TYPE {{t}}h => +hash"
    ));
    let one_key = format!("{SLOWLY} return redis.call('INCR', KEYS[1])");
    let words = |words: &[&str]| Vec::from_iter(words.iter().map(|word| word.as_bytes().to_vec()));
    let fold = [words(&["INCR", "n"]), words(&["EVAL", &one_key, "1", "n"]), words(&["INCR", "n"])];
    assert_eq!(scene.redis.pipeline(fold), [1, 2, 3].map(Reply::Integer));
    assert_eq!(scene.slow_scripts(), 3.0);
}

#[test]
fn a_long_script_leaves_the_slow_lane_and_answers_as_it_did_there() {
    let mut scene = Scene::start();
    let unused =
        String::from_iter((0..1000).map(|it| format!("if ARGV[1] == '{it}' then return {it} end\n")));
    for ending in ["return redis.call('STRLEN', KEYS[1])", "local none\n return none.field", "leak = 1"] {
        let script = format!("{unused}{ending}");
        let first = scene.eval(&script, &["k"]);
        assert!(first == Reply::Integer(0) || format!("{first:?}").contains("user_script:100"), "{first:?}");
        testkit::eventually("the script runs on its thread", || {
            let before = scene.slow_scripts();
            assert_eq!(scene.eval(&script, &["k"]), first);
            scene.slow_scripts() == before
        });
    }
    for _ in 0..3 {
        scene.assert_fails(&format!("{unused} return return"), &[], "Error compiling script");
        scene.assert_fails(&format!("\x1bLua{unused}"), &[], "Error compiling script");
    }
}

#[test]
fn ordinary_patterns_stay_out_of_the_slow_lane() {
    let mut scene = Scene::start();
    let ordinary = [
        ("select(3, ('user12345:event678:seat90'):match('(%w+):(%w+):(%w+)'))", "seat90"),
        ("('2027-01-04T22:58:41Z'):match('^%d+%-%d+%-(%d+)T%d+:%d+:%d+Z$')", "04"),
        ("('123e4567-e89b-12d3-a456-426614174000'):match('%x+%-%x+%-%x+%-%x+%-(%x+)')", "426614174000"),
        ("('  ' .. ('word '):rep(40)):match('^%s*(.-)%s*$'):sub(-4)", "word"),
        ("('row=12;seat=7;'):rep(20):gsub('(%w+)=(%w+);', '%2'):sub(1, 3)", "127"),
        ("('name=value&'):rep(50):gmatch('([^&=]+)=([^&=]*)')()", "name"),
        ("tostring((('x'):rep(900) .. 'a-b-c-d'):find('a-b-c-d', 1, true))", "901"),
    ];
    for (expression, result) in ordinary {
        // A page fault can send any one run there.
        let stays_out = (0..10).any(|_| {
            let before = scene.slow_scripts();
            assert_eq!(scene.eval(&format!("return ({expression})"), &[]), Reply::text(result));
            scene.slow_scripts() == before
        });
        assert!(stays_out, "{expression}");
    }
}

#[test]
fn slow_scripts_of_one_gateway_on_one_key_take_turns() {
    let scene = Scene::with_threads("4");
    let (clients, calls_each) = (20, 3);
    let script = format!("{SLOWLY} return redis.call('INCR', KEYS[1])");
    let client = || {
        let mut redis = Redis::connect(&scene.address);
        Vec::from_iter((0..calls_each).map(|_| redis.call(&["EVAL", &script, "1", "k"])))
    };
    let replies = thread::scope(|scope| {
        let threads = Vec::from_iter((0..clients).map(|_| scope.spawn(client)));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    let calls = clients * calls_each;
    assert!((1..=calls).all(|count| replies.contains(&Reply::Integer(count))), "{replies:?}");
    // One that finds the queue empty may have its snapshot from just before the last write.
    assert!(scene.slow_scripts() <= 2.0 * calls as f64, "{} runs", scene.slow_scripts());
}

/// The script is told a time, and then computes. Its sale takes effect at that time, so no later look may miss it.
#[test]
fn a_slow_script_takes_effect_at_the_time_that_it_was_told() {
    let mut scene = Scene::start();
    let now = "local time = redis.call('TIME') local now = time[1] * 1000 + time[2] / 1000";
    let sell = format!("{SLOWLY} {now} for _ = 1, 5e6 do end redis.call('SET', KEYS[1], 1) return now");
    let look = format!("{now} return {{now, redis.call('EXISTS', KEYS[1])}}");
    let mut seller = Redis::connect(&scene.address);
    let (sold, last_missed) = thread::scope(|scope| {
        let sale = scope.spawn(move || seller.call(&["EVAL", &sell, "1", "seat"]));
        let mut last_missed = 0;
        while !sale.is_finished() {
            if let Reply::Array(seen) = scene.redis.call(&["EVAL_RO", &look, "1", "seat"])
                && let [Reply::Integer(at), Reply::Integer(0)] = seen[..]
            {
                last_missed = at;
            }
        }
        (sale.join().unwrap(), last_missed)
    });
    assert!(matches!(sold, Reply::Integer(at) if at >= last_missed), "{sold:?}, and unseen at {last_missed}");
}

#[test]
fn a_slow_script_is_not_starved_by_the_writers_of_its_key() {
    let mut scene = Scene::start();
    let add = format!("{SLOWLY} for _ = 1, 1e6 do end return redis.call('INCRBY', KEYS[1], 1000000)");
    let mut adder = Redis::connect(&scene.address);
    let (added, ticks) = thread::scope(|scope| {
        let adding = scope.spawn(move || [(); 3].map(|()| adder.call(&["EVAL", &add, "1", "counter"])));
        let mut ticks = 0;
        while !adding.is_finished() {
            assert!(matches!(scene.redis.call(&["INCR", "counter"]), Reply::Integer(_)));
            ticks += 1;
        }
        (adding.join().unwrap(), ticks)
    });
    assert!(added.iter().all(|reply| matches!(reply, Reply::Integer(_))), "{added:?}");
    assert_eq!(scene.redis.call(&["INCRBY", "counter", "0"]), Reply::Integer(3_000_000 + ticks));
}

/// The texts are those of Redis 7.0, whose handler of errors 7.2 has kept. Valkey words them otherwise.
#[test]
fn an_error_that_ends_a_script_names_its_line() {
    let mut scene = Scene::start();
    for (script, words, place) in [
        (
            "redis.call('SET', KEYS[1], 1, 'EX', 0)",
            "ERR invalid expire time in 'set' command",
            "@user_script:1",
        ),
        (
            "local function f()\n return redis.call('GET') end\n f()",
            "ERR Wrong number of args",
            "@user_script:2",
        ),
        ("\n\n return error({ err = 'MINE no' })", "MINE no", "@user_script:3"),
        ("\n error()", "ERR nil", "@user_script:2"),
        ("\n local sum = 1 + {}", "ERR user_script:2: attempt to perform arithmetic", "@user_script:2"),
        ("\n return nosuch", "ERR user_script:2: Script attempted to access", "@user_script:2"),
        ("local function f()\n return next({}, 1) end\n f()", "ERR invalid key to 'next'", "@user_script:2"),
        ("table.sort({ 1, 2 }, function()\n error('x', 0) end)", "ERR x", "@user_script:2"),
        ("string.gsub('x', '.', error)", "ERR x", "=[C]:-1"),
        ("\n error(setmetatable({}, { __index = { err = 'MINE no' } }))", "MINE no", "@user_script:2"),
        (
            "error(setmetatable({ err = 'MINE' }, { __newindex = function()\n error('fixed', 0) end }))",
            "ERR fixed",
            "@user_script:2",
        ),
        (
            "pcall(error, setmetatable({}, { __index = function()\n error('x', 0) end }))",
            "ERR x",
            "@user_script:2",
        ),
        (
            "local function f(t) redis.call('PING')\n return t.x end\n f(setmetatable({}, { __index = f }))",
            "ERR user_script:2: C stack overflow",
            "@user_script:2",
        ),
        (
            "\n local function f() redis.call('PING') return 1 + f() end f()",
            "ERR user_script:2: stack overflow",
            "@user_script:2",
        ),
    ] {
        for lane in ["", SLOWLY] {
            let reply = scene.eval(&format!("{lane}{script}"), &["k"]);
            let Reply::Error(text) = reply else { panic!("{script} gave {reply:?}") };
            assert!(text.starts_with(words), "{script} gave {text}");
            assert!(text.ends_with(&format!(", on {place}.")), "the error does not name its line: {text}");
        }
    }
}

/// On a hot key, the slow lane would refuse most such scripts.
#[test]
fn the_line_of_a_plain_error_is_found_without_the_slow_lane() {
    let mut scene = Scene::start();
    let scripts = ["return redis.call('GET')", "return error('sold out')", "assert(false)", "return #nil"];
    // A busy machine may send a run there all the same.
    for script in scripts {
        let stays = |_| {
            let before = scene.slow_scripts();
            scene.assert_fails(script, &[], "on @user_script:1.");
            scene.slow_scripts() == before
        };
        assert!((0..20).any(stays), "{script}");
    }
}

#[test]
fn an_unknown_command_is_quoted_as_in_redis() {
    let reply = Scene::start().redis.call(&["NOSUCH", "a\0b"]);
    let Reply::Error(text) = reply else { panic!("it gave {reply:?}") };
    assert!(text.contains("'a'"), "an argument is quoted beyond its zero byte");
}

#[test]
fn a_script_catches_a_ping_with_too_many_words() {
    let reply = Scene::start().eval("redis.pcall('PING', 'a', 'b') return 'caught'", &[]);
    assert_eq!(reply, Reply::text("caught"), "the script cannot catch the error");
}

/// Lost races run a script again, in both lanes.
#[test]
fn racing_scripts_through_two_gateways_each_count_once() {
    let pool = Pool::start(&["--gateways", "2"]);
    let transfer = "local from = tonumber(redis.call('GET', KEYS[1]))
        assert(from + (redis.call('HGET', KEYS[2], 'balance') or 0) == 1000)
        redis.call('SET', KEYS[1], from - 1)
        return redis.call('HINCRBY', KEYS[2], 'balance', 1)";
    assert!(pool.redis().call(&["SET", "{bank}a", "1000"]).is_ok());
    let transfers = |gateway: &str, lane: &str, count: usize| {
        let mut redis = Redis::connect(&pool.node(gateway).addr);
        let script = format!("{lane}{transfer}");
        let replies = std::iter::repeat_with(|| redis.call(&["EVAL", &script, "2", "{bank}a", "{bank}b"]));
        // A slow script may be overtaken too often. It says so, and has then changed nothing.
        let done = replies.filter(|reply| lane.is_empty() || !reply.is_error("UNAVAILABLE"));
        Vec::from_iter(done.take(count))
    };
    let racers =
        [("gateway0", "", 300), ("gateway1", "", 300), ("gateway0", SLOWLY, 20), ("gateway1", SLOWLY, 20)];
    let replies = thread::scope(|scope| {
        let threads =
            racers.map(|(gateway, lane, count)| scope.spawn(move || transfers(gateway, lane, count)));
        threads.map(|thread| thread.join().unwrap()).concat()
    });
    assert!((1..=640).all(|balance| replies.contains(&Reply::Integer(balance))), "{replies:?}");
    assert_eq!(pool.redis().call(&["GET", "{bank}a"]), Reply::text("360"));
}
