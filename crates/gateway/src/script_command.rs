//! SCRIPT. It may have to wait for the slow lane, which alone can tell whether a long source compiles.

use bytes::Bytes;
use fabric::Time;

use crate::commands::{bad_subcommand, scripts};
use crate::reply::{Answer, Reply};
use crate::script_cache::{CacheDraft, Script};
use crate::slow_lane;
use crate::store::Store;
use crate::words::{is_flush_mode, lowercase};

/// An error that Redis would give too is a reply. Any other is the error, and fails a whole transaction.
pub async fn run(store: &Store, cache: &mut CacheDraft, words: &[Bytes], began_at: Time) -> Answer {
    Ok(match (&lowercase(&words[1])[..], &words[2..]) {
        (b"load", [source]) => {
            let script = scripts::of_source(cache, source)?;
            syntax_error(store, &script, began_at).await?.unwrap_or_else(|| {
                cache.remember(&script);
                Reply::bulk(script.digest.to_string())
            })
        }
        (b"exists", names @ [_, ..]) => {
            let mut answers = Vec::with_capacity(names.len());
            for name in names {
                let exists = match cache.find(name) {
                    Some(script) => syntax_error(store, &script, began_at).await?.is_none(),
                    None => false,
                };
                answers.push(exists.into());
            }
            Reply::Array(answers)
        }
        (b"flush", options) if is_flush_mode(options) => {
            cache.flush();
            Reply::OK
        }
        (b"flush", _) => Reply::fixed_error("ERR SCRIPT FLUSH only support SYNC|ASYNC option"),
        // No script keeps a gateway busy.
        (b"kill", []) => Reply::fixed_error("NOTBUSY No scripts in execution right now."),
        _ => bad_subcommand("script", &words[1], &["load", "exists", "flush", "kill"]),
    })
}

/// Fails if it cannot tell.
async fn syntax_error(store: &Store, script: &Script, began_at: Time) -> Result<Option<Reply>, Reply> {
    if let Some(known) = script.syntax_error.get() {
        return Ok(known.clone());
    }
    store.yield_if_due().await;
    let error = match scripts::check_syntax(script) {
        Err(Reply::Deferred) => Box::pin(slow_lane::syntax_error(store, script, began_at)).await?,
        checked => checked.err(),
    };
    Ok(script.syntax_error.get_or_init(|| error).clone())
}
