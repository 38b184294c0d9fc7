//! Scripts that are loaded or flushed inside a transaction.

use std::collections::HashMap;

use bytes::Bytes;

use crate::commands::Request;
use crate::reply::Reply;
use crate::request::REQUEST_BYTES_MAX;
use crate::script_cache::{self, Digest, Script};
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
    for request in &mut requests {
        let Request { command, words } = request;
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
                    // A helper process is sent only the words, so they must say it all.
                    (words[0], words[1]) = (command.name.replace("sha", "").into(), source.clone());
                    *request = Request::new(std::mem::take(words))?;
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

/// Loads the script of an `EVAL` at its place among the transaction's loads and flushes. It ran before them all, and
/// perhaps in a helper process.
pub fn load_if_evaluated(request: &Request) {
    if let ("eval" | "eval_ro", [_, source, ..]) = (request.command.name, &request.words[..]) {
        script_cache::remember(&Script::new(source));
    }
}
