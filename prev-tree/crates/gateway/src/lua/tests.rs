//! What needs an interpreter of its own, or limits under which no result depends on the machine's speed.

use super::*;
use crate::commands::scripts::TIGHT;

pub const UNHURRIED: Limits = Limits { time: Duration::from_secs(3600), ..TIGHT };

pub fn run(interpreter: &Interpreter, source: &str, arguments: &[Bytes]) -> Ending {
    let script = Script::new(&Bytes::copy_from_slice(source.as_bytes()));
    interpreter
        .run(Run { script: &script, keys: &[], arguments, time_used: &mut Duration::default() }, |_| None)
}

#[test]
fn a_stack_that_has_no_memory_to_grow_is_a_limit_and_no_error() {
    for call in ["string.byte, ARGV[1], 1, 7000", "unpack, {}, 1, 7000"] {
        for source in [format!("return (pcall({call}))"), format!("(function(f, ...) f(...) end)({call})")] {
            let ending = run(&Interpreter::new(UNHURRIED), &source, &[vec![b'x'; 1_000_000].into()]);
            assert!(matches!(ending, Ending::Stopped), "{source}");
        }
    }
}

/// Valkey hashes strings in another way, so this text is from Redis 7.
#[test]
fn json_that_is_decoded_and_encoded_again_has_its_fields_in_the_order_of_redis() {
    let text = r#"{"seat":1,"row":"b","price":9.5,"at":2,"zone":3,"held":true,"by":null,"n":{"y":1,"x":2}}"#;
    let again = r#"{"at":2,"held":true,"seat":1,"zone":3,"price":9.5,"by":null,"row":"b","n":{"y":1,"x":2}}"#;
    let ending =
        run(&Interpreter::new(UNHURRIED), "return cjson.encode(cjson.decode(ARGV[1]))", &[text.into()]);
    assert!(matches!(ending, Ending::Returned(reply) if reply == Reply::bulk(again)));
}

#[test]
fn a_status_or_an_error_that_is_returned_keeps_its_bytes() {
    let source = r"return {{ok = '\205\r\1\0x'}, {err = 'MINE \146\n'}}";
    let Ending::Returned(reply) = run(&Interpreter::new(UNHURRIED), source, &[]) else {
        panic!("it has failed")
    };
    let mut bytes = Vec::new();
    reply.encode(Default::default(), &mut bytes);
    assert_eq!(bytes, b"*2\r\n+\xcd \x01\r\n-MINE \x92\r\n");
}

/// On a hot key, the slow lane would refuse most such scripts.
#[test]
fn a_script_that_catches_an_error_of_a_decoder_stays_on_its_thread() {
    for call in [
        "cjson.decode, false",
        "function() return cjson.decode('{') end",
        "cmsgpack.unpack, false",
        "error, 'x'",
    ] {
        let ending = run(&Interpreter::new(UNHURRIED), &format!("return (pcall({call}))"), &[]);
        assert!(matches!(ending, Ending::Returned(Reply::Nil)), "{call}");
    }
}

/// The processor time of the quickest of a few runs, each with a millisecond to spend.
fn time_taken(source: &str, arguments: &[Bytes]) -> Duration {
    let (interpreter, script) = (Interpreter::new(TIGHT), Script::new(&source.to_owned().into()));
    let once = |_| {
        let mut time_used = Duration::ZERO;
        interpreter.run(Run { script: &script, keys: &[], arguments, time_used: &mut time_used }, |_| None);
        time_used
    };
    (0..7).map(once).min().unwrap()
}

#[test]
fn a_script_is_stopped_after_the_first_instruction_that_takes_long() {
    let long = |byte| [Bytes::from(vec![byte; 900_000])];
    for (slow, argument) in [("if a < a then end ", long(0)), ("b = a + 0 ", long(b'0'))] {
        let time = |times| time_taken(&format!("local a, b = ARGV[1] {}", slow.repeat(times)), &argument);
        let (once, often) = (time(1).max(TIGHT.time), time(200));
        assert!(often < 8 * once, "{slow} took {once:?} once, and {often:?} many times");
    }
}

/// The next run would get the same string without making memory, and could use it often between two looks at the clock.
#[test]
fn a_script_that_is_stopped_leaves_no_long_string_behind() {
    let interpreter = Interpreter::new(Limits { time: Duration::from_millis(50), ..TIGHT });
    let ending = run(&interpreter, "while true do end", &[vec![0; 900_000].into()]);
    assert!(matches!(ending, Ending::Stopped));
    assert!(interpreter.lua.used_memory() < 900_000, "the argument is still there");
}

#[test]
fn a_position_is_priced_as_c_will_cut_it() {
    // Lua finds a length by doubling from the size of the array part plus one, and 16,383 * 2^17 is just under 2^31.
    // Only a constructor that ends in a call makes an array part of exactly 16,382.
    let source = format!(
        "local list = {{ {} {} ('x'):rep(7382):byte(1, -1) }} local top = 16383 * 2^17
         for i = 1, 17 do list[top / 2^i] = 1 list[top - top / 2^i] = 1 end
         assert(#list == top - 16383) table.insert(list, ARGV[1], 1)",
        "a = 1,".repeat(40),
        "1,".repeat(9000)
    );
    let insert_at = |position: u32| {
        let interpreter =
            Interpreter::new(Limits { source_bytes: usize::MAX, memory_bytes: 8 << 20, ..UNHURRIED });
        run(&interpreter, &source, &[position.to_string().into()])
    };
    assert!(matches!(insert_at((1 << 31) - 1), Ending::Returned(_)));
    // This is -2^31 to C, which would move four billion elements.
    assert!(matches!(insert_at(1 << 31), Ending::Stopped));
}

/// Each of these is one call that nothing could interrupt, and that takes from 30 ms to several seconds.
#[test]
fn a_call_whose_arguments_make_it_slow_is_not_made() {
    let zeros = [Bytes::from(vec![b'0'; 300_000])];
    let many = |value: &str| format!("local many = {{}} for index = 1, 1000 do many[index] = {value} end");
    for source in [
        many("ARGV[1]") + " math.max(unpack(many))",
        many("ARGV[1]") + " math.min(unpack(many))",
        many("ARGV[1]") + " string.char(unpack(many))",
        many("ARGV[1]") + " local _ = ('%d'):rep(1000):format(unpack(many))",
        many("ARGV[1]") + " struct.pack(('d'):rep(1000), unpack(many))",
        many("ARGV[1]") + " struct.pack(('c0'):rep(1000), unpack(many))",
        many("1e308") + " string.format(('%f'):rep(1000), unpack(many))",
        // Each hole that moves makes Lua count the whole array again.
        "table.insert({ [0.5] = 1, ARGV[1]:byte(1, 7900) }, -240000, 1)".into(),
    ] {
        assert!(matches!(run(&Interpreter::new(UNHURRIED), &source, &zeros), Ending::Stopped), "{source}");
    }
}

/// Nothing can interrupt the search that takes an error's text apart. It once took ten seconds for these 60 KB.
#[test]
fn no_text_of_an_error_keeps_the_thread() {
    let complaint = format!("bad argument #1 to '{}", "' (".repeat(20_000));
    let texts = [format!("sandbox:1: {complaint}").into(), complaint.into()];
    for source in ["error(ARGV[1], 0)", "table.sort({ 1, ARGV[2] }, error)"] {
        let (interpreter, began) = (Interpreter::new(UNHURRIED), processor_time());
        run(&interpreter, source, &texts);
        assert!(processor_time() - began < Duration::from_millis(500), "{source}");
    }
}

#[test]
fn an_error_of_a_script_is_not_reworded_as_that_of_a_library() {
    let ending = run(&Interpreter::new(UNHURRIED), "return { pcall(error, 'sandbox:1: mine', 0) }", &[]);
    assert!(matches!(ending, Ending::Refused(_)));
}

#[test]
fn neither_garbage_nor_compiled_scripts_pile_up() {
    let interpreter = Interpreter::new(UNHURRIED);
    let assert_small = || assert!(interpreter.lua.used_memory() < 3 << 20, "the interpreter has grown");
    for index in 0..100 {
        run(&interpreter, &format!("return {{ {} {index} }}", "function() end,".repeat(500)), &[]);
        assert_small();
    }
    for (bytes, runs) in [(900_000, 20), (20_000, 1000)] {
        for index in 0..runs {
            run(&interpreter, "return #ARGV[1]", &[format!("{index:010}").repeat(bytes / 10).into()]);
            assert_small();
        }
    }
}
