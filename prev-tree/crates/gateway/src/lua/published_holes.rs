//! Lua 5.1.5 has no fixes for these holes, so no script may get at them. The sandbox differs between the two lanes.

use std::collections::BTreeSet;

use super::tests::{UNHURRIED, run};
use super::*;
use crate::commands::scripts::WIDE;

fn lanes() -> [Interpreter; 2] {
    [UNHURRIED, WIDE].map(Interpreter::new)
}

#[track_caller]
fn assert_holds(interpreter: &Interpreter, source: &str) {
    assert!(matches!(run(interpreter, source, &[]), Ending::Returned(Reply::Integer(1))), "{source}");
}

/// Each table that scripts share, with each of its keys and that key's value. A hidden metatable is listed under nil.
fn shared(interpreter: &Interpreter) -> Vec<(Table, Value, Value)> {
    let mut tables =
        vec![interpreter.globals.clone(), interpreter.lua.type_metatable::<LuaString>().unwrap()];
    let (mut fields, mut walked) = (Vec::new(), 0);
    while let Some(table) = tables.get(walked).cloned() {
        walked += 1;
        let metatable = table.metatable().map(|it| (Value::Nil, Value::Table(it)));
        for (key, value) in table.pairs::<Value, Value>().map(Result::unwrap).chain(metatable) {
            for next in [&key, &value].into_iter().filter_map(Value::as_table) {
                if !tables.contains(next) {
                    tables.push(next.clone());
                }
            }
            fields.push((table.clone(), key, value));
        }
    }
    fields
}

#[track_caller]
fn assert_out_of_reach(interpreter: &Interpreter, name: &str) {
    let own = |name| interpreter.lua.load(name).eval::<Value>().unwrap();
    let fields = shared(interpreter);
    let is_shared = |value: Value| fields.iter().any(|field| field.2 == value);
    assert!(is_shared(own("string.byte")), "the search finds too little");
    assert!(!own(name).is_nil() && !is_shared(own(name)), "a script can reach {name}");
}

#[track_caller]
fn assert_absent(interpreter: &Interpreter, names: &str) {
    for name in names.split(' ') {
        assert!(!interpreter.lua.globals().contains_key(name).unwrap(), "the interpreter has {name}");
    }
}

/// The parser's name for a chunk is freed if garbage is collected while it fetches the first text. That takes a
/// reader that runs Lua. The gateway compiles only text that it has whole, and no Lua code can compile anything.
#[test]
fn cve_2025_49844_needs_lua_code_to_start_the_parser() {
    for interpreter in lanes() {
        assert_absent(&interpreter, "load loadstring loadfile dofile require package debug collectgarbage");
        ["string.dump", "_G"].into_iter().for_each(|name| assert_out_of_reach(&interpreter, name));
        let bytecode = interpreter.lua.load("return 1").into_function().unwrap().dump(false);
        assert!(interpreter.check_syntax(&Script::new(&bytecode.into())).is_err(), "bytecode is loaded");
    }
}

#[test]
fn cve_2025_46817_needs_a_range_that_overflows_in_unpack() {
    let edges =
        [-1 << 32, -1 << 31, 0, 1 << 30, 1 << 31, 1 << 32].map(|it: i64| [it - 2, it - 1, it, it + 1]);
    let edges = edges.as_flattened();
    for interpreter in lanes() {
        assert_out_of_reach(&interpreter, "unpack");
        let count = |range: &str| {
            match run(&interpreter, &format!("return select('#', unpack({{1, 2, 3}}, {range}))"), &[]) {
                Ending::Returned(Reply::Integer(count)) => Some(count),
                Ending::Refused(_) => None,
                // A serving thread leaves that refusal to a helper.
                Ending::Stopped if !interpreter.limits.are_last_resort() => None,
                _ => panic!("{range} is neither unpacked nor refused"),
            }
        };
        for (&first, &last) in edges.iter().flat_map(|first| edges.iter().map(move |last| (first, last))) {
            let in_c = (i64::from(last as i32) - i64::from(first as i32) + 1).max(0);
            let expected = (in_c == 0 || (in_c <= 4 && last as i32 != i32::MAX)).then_some(in_c);
            for range in [format!("{first}, {last}"), format!("'{first}.5', '{last}.5'")] {
                assert_eq!(count(&range), expected, "{range}");
            }
        }
        for range in ["-2^31", "-2^31, nil", "nil, '0x7fffffff'", "0/0, 1", "0, 1/0", "-1/0, 0", "0, 2^63"] {
            assert_eq!(count(range), None, "{range}");
        }
    }
}

/// A lookup subtracts one from its key in an `int`. That must not lead into the table's array.
#[test]
fn cve_2025_46817_finds_nothing_under_the_lowest_key() {
    for interpreter in lanes() {
        assert_holds(
            &interpreter,
            "local t = {1, 2} return t[-2^31] == nil and unpack(t, -2^31, -2^31) == nil",
        );
        assert_holds(
            &interpreter,
            "local t = {1, 2} t[-2^31] = 7 return next(t, 2) == -2^31 and t[-2^31] == 7",
        );
    }
}

/// By these one script could make the next run its code.
#[test]
fn cve_2025_46818_needs_environments_or_the_metatable_of_a_basic_type() {
    for interpreter in lanes() {
        assert_absent(&interpreter, "getfenv setfenv newproxy module debug");
        for it in ["1", "true", "nil", "type", "cjson.null"] {
            assert_holds(
                &interpreter,
                &format!("return not (getmetatable({it}) or pcall(setmetatable, {it}, {{}}))"),
            );
        }
        // Redis shows that of strings. To ask for it here ends the script, even under `pcall`.
        assert_holds(&interpreter, "return not pcall(setmetatable, '', {})");
        for source in ["return getmetatable('')", "return select(2, pcall(getmetatable, ''))"] {
            assert!(matches!(run(&interpreter, source, &[]), Ending::Refused(_)), "{source}");
        }
    }
}

/// Gives each function each kind of shared value, and writes into every table that comes back.
#[test]
fn cve_2025_46818_needs_a_function_that_changes_what_scripts_share() {
    const NAMES: &str = "local names = {}
        for name, value in pairs(_G) do
          if type(value) == 'function' then names[#names + 1] = name end
          for member, it in pairs(type(value) == 'table' and name ~= '_G' and value or {}) do
            if type(it) == 'function' then names[#names + 1] = name .. '.' .. member end
          end
        end
        return table.concat(names, ' ')";
    for interpreter in lanes() {
        let Ending::Returned(Reply::Bulk(names)) = run(&interpreter, NAMES, &[]) else { panic!("no names") };
        let names = Vec::from_iter(str::from_utf8(&names).unwrap().split(' '));
        assert!(names.contains(&"rawset") && names.contains(&"table.insert"), "{names:?}");
        let picture = || {
            let show = |it: Value| {
                it.as_table().map_or_else(|| format!("{it:?}"), |it| format!("{:?}", it.to_pointer()))
            };
            let fields = shared(&interpreter).into_iter();
            BTreeSet::from_iter(fields.map(|(table, key, value)| {
                let identity = value.to_pointer();
                (table.to_pointer(), show(key), identity, identity.is_null().then(|| show(value)))
            }))
        };
        let before = picture();
        for name in names {
            for subject in ["_G", "string", "redis", "cjson", "cjson.null", "''", "1", "type", "nil"] {
                for rest in
                    ["", ", {}", ", nil", ", 1, 1", ", 'planted', 1", ", '_G'", ", '__index'", ", 'string'"]
                {
                    let source = format!(
                        "for _, it in pairs({{ pcall({name}, {subject}{rest}) }}) do
                           if type(it) == 'table' then pcall(rawset, it, 'planted', 1) end
                         end"
                    );
                    assert!(!matches!(run(&interpreter, &source, &[]), Ending::Invalid(_)), "{source}");
                }
            }
            let after = picture();
            assert!(after == before, "{name} has changed {:?}", &after ^ &before);
        }
    }
}

/// The lexer counts the `=` of a long bracket in an `int`, and doubles the count.
#[test]
fn cve_2025_46819_needs_a_longer_script_than_is_compiled() {
    const { assert!(SOURCE_BYTES_MAX < 1 << 29) };
    let interpreter = Interpreter::new(Limits { memory_bytes: 1 << 30, ..WIDE });
    let bracket = |signs: usize| run(&interpreter, &format!("return [{0}[text]{0}]", "=".repeat(signs)), &[]);
    let longest = bracket(crate::resp::request::REQUEST_BYTES_MAX);
    assert!(matches!(longest, Ending::Returned(reply) if reply == Reply::bulk("text")));
    assert!(matches!(bracket(SOURCE_BYTES_MAX / 2), Ending::Stopped));
}
