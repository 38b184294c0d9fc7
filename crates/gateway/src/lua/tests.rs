//! What needs an interpreter of its own, or limits under which no result depends on the machine's speed.

use super::*;
use crate::commands::scripts::TIGHT;

const UNHURRIED: Limits = Limits { time: Duration::from_secs(3600), ..TIGHT };

fn run(interpreter: &Interpreter, source: &str, arguments: &[Bytes]) -> Ending {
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
