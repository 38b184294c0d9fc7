//! Scripts that are loaded or flushed inside a transaction.

use std::collections::HashMap;

use bytes::Bytes;

use crate::commands::{Request, find};
use crate::reply::Reply;
use crate::request::REQUEST_BYTES_MAX;
use crate::script_cache::Digest;
use crate::words::is_flush_mode;

/// A transaction runs `SCRIPT LOAD` and `SCRIPT FLUSH` after its commands on keys. So this gives each `EVALSHA` the
/// script that it would find if all ran in order.
pub fn resolve_digests(mut requests: Vec<Request>) -> Result<Vec<Request>, Reply> {
    if !requests.iter().any(|request| request.command.name.starts_with("evalsha")) {
        return Ok(requests);
    }
    let mut loaded = HashMap::new();
    let mut is_flushed = false;
    let mut added_bytes = 0;
    for Request { command, words } in &mut requests {
        match (command.name, &words[1..]) {
            ("script", [verb, source]) if verb.eq_ignore_ascii_case(b"load") => {
                loaded.insert(Digest::of(source), source.clone());
            }
            ("eval" | "eval_ro", [source, ..]) => _ = loaded.insert(Digest::of(source), source.clone()),
            ("script", [verb, options @ ..])
                if verb.eq_ignore_ascii_case(b"flush") && is_flush_mode(options) =>
            {
                loaded.clear();
                is_flushed = true;
            }
            ("evalsha" | "evalsha_ro", [name, ..]) => {
                if let Some(source) = Digest::parse(name).and_then(|digest| loaded.get(&digest)) {
                    *command = find(command.name.replace("sha", "").as_bytes()).expect("each has its twin");
                    words[1] = source.clone();
                    added_bytes += source.len();
                } else if is_flushed {
                    // It must find none, though the flush has not run yet.
                    words[1] = Bytes::new();
                }
            }
            _ => {}
        }
    }
    let too_much =
        "ERR a transaction runs at most 16 MiB of scripts that it has loaded itself; load them before MULTI";
    if added_bytes <= REQUEST_BYTES_MAX { Ok(requests) } else { Err(Reply::fixed_error(too_much)) }
}
