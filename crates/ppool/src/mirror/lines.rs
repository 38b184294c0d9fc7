//! A difference as JSON lines. docs/mirror.md describes them.

use std::io::{BufWriter, Write};

use anyhow::{Context, Result};
use serde_json::{Value, json};

use super::State;
use super::spool::{Command, Spool};

fn word(bytes: &[u8]) -> Value {
    str::from_utf8(bytes).map_or_else(|_| json!({ "hex": hex::encode(bytes) }), Value::from)
}

pub fn print(mut spool: Spool, State { moment, left_out }: &State, is_first: bool) -> Result<()> {
    let mut out = BufWriter::with_capacity(256 << 10, std::io::stdout().lock());
    let mut print = |line: Value| writeln!(out, "{line}").context("cannot write to the standard output");
    if is_first {
        print(json!({ "from_nothing": true }))?;
    }
    for command in spool.commands()? {
        let Command { database, words } = command?;
        print(json!({ "database": database, "command": Vec::from_iter(words.iter().map(|it| word(it))) }))?;
    }
    let mut ending = json!({ "instant": moment.to_string() });
    if !left_out.is_empty() {
        ending["left_out"] = json!(left_out);
    }
    print(ending)?;
    out.flush().context("cannot write to the standard output")
}
