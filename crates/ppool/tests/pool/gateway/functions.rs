//! FUNCTION and FCALL.

use testkit::Wire;

use super::blocking::patient_pool;
use super::scripts::SLOWLY;
use super::{differential, encode, port, spawn_gateway, start_patient};

const SALE: &str = "#!lua name=sale
local function take(keys, args) return redis.call('SETNX', keys[1], args[1]) end
redis.register_function('hold', function(keys, args) return {take(keys, args), #keys, #args} end)";
const LOOK: &str = "#!lua name=look
redis.register_function{function_name = 'Holder', description = 'who has it', flags = {'no-writes'},
  callback = function(keys, args) return args[1] and redis.pcall('DEL', keys[1]).err or redis.call('GET', keys[1]) end}";

fn call(wire: &mut Wire, words: &[&str]) -> String {
    wire.send(&encode(words)).unwrap();
    wire.reply()
}

fn answering(reply: &str, lane: &str) -> String {
    format!("#!lua name=answers\nredis.register_function('answer', function(keys) {lane} return {reply} end)")
}

#[test]
fn functions_are_loaded_called_and_listed_as_in_valkey() {
    let Some((mut pool, valkey)) = differential::start() else { return };
    let gateway = spawn_gateway(&mut pool, &["--timeout-ms", "60000", "--patient"]);
    let mut wires = [&gateway, &valkey].map(|address| Wire::connect(address));
    let register = "\nredis.register_function('f', function() end)";
    let exactly = [
        SALE.into(),
        SALE.into(),
        LOOK.into(),
        SALE.replace("name=sale", "name=rival"),
        "return 1".into(),
        "#!lua name=none\nreturn 1".into(),
        format!("#!lua{register}"),
        format!("#!lua name=a-b{register}"),
        format!("#!lua name=a name=b{register}"),
        format!("#!lua name=a size=1{register}"),
        format!("#!js name=a{register}"),
    ];
    for code in exactly {
        let [ours, theirs] = wires.each_mut().map(|wire| call(wire, &["FUNCTION", "LOAD", &code]));
        assert_eq!(ours, theirs, "{code}");
    }
    for faulty in [
        "(",
        "error('no')",
        "redis.call('SET', 'early', 1)",
        "redis.register_function('f', function() end)",
        "redis.register_function('a b', function() end)",
        "redis.register_function('g')",
        "redis.register_function('g', 1)",
        "redis.register_function{function_name = 'g', callback = function() end, flags = {'odd'}}",
        "redis.register_function{function_name = 'g', callback = function() end, odd = 1}",
    ] {
        let code = format!("#!lua name=faulty{register}\n{faulty}");
        let replies = wires.each_mut().map(|wire| call(wire, &["FUNCTION", "LOAD", &code]));
        assert!(replies.iter().all(|reply| reply.starts_with("-ERR")), "{faulty} gave {replies:?}");
    }
    let commands = "FCALL hold 1 seat ann;FCALL HOLD 1 seat bob;FCALL holder 1 seat;FCALL_RO holder 1 seat;FCALL_RO hold 1 x y;\
        FCALL holder 1 seat delete;FCALL f 0;FCALL  0;MULTI;FCALL hold 2 a b c;FCALL none 0;GET a;EXEC;EXISTS early;SELECT 2;\
        FCALL hold 1 seat eve;EVAL return(redis.register_function) 0;FUNCTION LIST LIBRARYNAME L*;FUNCTION LIST WITHCODE LIBRARYNAME sale;\
        FUNCTION LIST what;FUNCTION LOAD WHAT x;FUNCTION DELETE none;FUNCTION DELETE sale;FCALL hold 1 x y;FUNCTION KILL;\
        FUNCTION LIST;FUNCTION FLUSH;FUNCTION LIST;FCALL holder 1 seat";
    let commands = Vec::from_iter(commands.split(';'));
    let [ours, theirs] = wires.each_mut().map(|wire| wire.pipeline(&commands));
    for ((command, ours), theirs) in commands.iter().zip(ours).zip(theirs) {
        assert_eq!(ours, theirs, "{command}");
    }
}

#[test]
fn a_library_is_on_every_gateway_once_it_is_loaded_and_keeps_to_its_callers_rights() {
    let (pool, [one, other]) = patient_pool(&[]);
    let [mut admin, mut caller, mut queued] = [&one, &other, &other].map(|address| Wire::connect(address));
    caller.expect("FCALL answer 0 => -ERR Function not found");
    assert_eq!(call(&mut admin, &["FUNCTION", "LOAD", &answering("1", "")]), "$7 answers");
    caller.expect("FCALL answer 0 => :1");
    queued.expect("MULTI => +OK \n FCALL answer 1 k => +QUEUED");

    let gateway = format!("gateway-{}", port(&other));
    pool.freeze(&gateway);
    assert_eq!(call(&mut admin, &["FUNCTION", "LOAD", "REPLACE", &answering("2", "")]), "$7 answers");
    caller.send(&encode(&["FCALL", "answer", "1", "k"])).unwrap();
    pool.thaw(&gateway);
    assert_eq!(caller.reply(), ":2");
    queued.expect("EXEC => *1 :2");

    admin.expect("ACL SETUSER carts on nopass ~cart* +@all => +OK");
    caller.expect("AUTH carts x => +OK");
    for (lane, count) in [("", 1), (SLOWLY, 2)] {
        let code = answering("{redis.call('INCR', keys[1]), redis.pcall('SET', 'balance', 0).err}", lane);
        assert_eq!(call(&mut admin, &["FUNCTION", "LOAD", "REPLACE", &code]), "$7 answers");
        caller.expect(&format!(
            "FCALL answer 1 cart => *2 :{count} $57 ERR ACL failure in script: No permissions to access a key
             FCALL answer 1 balance => -NOPERM ..."
        ));
    }
}

#[test]
fn functions_outlast_a_flush_and_an_export() {
    let (pool, [address]) = patient_pool(&["--allow-flush"]);
    let mut wire = Wire::connect(&address);
    assert_eq!(call(&mut wire, &["FUNCTION", "LOAD", SALE]), "$4 sale");
    wire.expect("FLUSHALL => +OK \n DBSIZE => :0");
    pool.run(&["export", &pool.path("export")]);
    let other = start_patient(&[]);
    other.run(&["import", &pool.path("export")]);
    Wire::connect(&other.node("gateway0").addr).expect("FCALL hold 1 seat ann => *3 :1 :1 :1");
}
