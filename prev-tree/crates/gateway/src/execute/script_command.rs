//! SCRIPT. It may have to wait for the slow lane, which alone can tell whether a long source compiles.

use bytes::Bytes;
use fabric::Time;

use crate::commands::{bad_subcommand, scripts};
use crate::execute::slow_lane;
use crate::lua::script_cache::{CacheDraft, Script};
use crate::resp::reply::{Answer, Reply};
use crate::resp::words::{is_flush_mode, lowercase};
use crate::store::Store;

/// An error that Redis would give too is a reply. Any other is the error, and fails a whole transaction.
pub async fn run(store: &Store, cache: &mut CacheDraft, words: &[Bytes], began_at: Time) -> Answer {
    Ok(match (&lowercase(&words[1])[..], &words[2..]) {
        (b"load", [source]) => {
            let script = scripts::of_source(cache, source);
            match syntax_error(store, cache, &script, began_at).await? {
                Some(error) if scripts::may_compile_in_redis(&error) => return Err(error),
                Some(error) => error,
                None => {
                    cache.remember(&script);
                    Reply::bulk(script.digest.to_string())
                }
            }
        }
        (b"exists", names @ [_, ..]) => {
            let mut answers = Vec::with_capacity(names.len());
            for name in names {
                let exists = match cache.find(name) {
                    Some(script) if script.compiles.get() != Some(&false) => {
                        syntax_error(store, cache, &script, began_at).await?.is_none()
                    }
                    _ => false,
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
async fn syntax_error(
    store: &Store,
    cache: &CacheDraft,
    script: &Script,
    began_at: Time,
) -> Result<Option<Reply>, Reply> {
    let is_sound = |script: &Script| script.compiles.get() == Some(&true);
    if is_sound(script) {
        return Ok(None);
    }
    store.yield_if_due().await;
    let mut error = scripts::check_syntax(script).err();
    if error == Some(Reply::Deferred) {
        let turn = slow_lane::await_turn(store, began_at).await?;
        // After a restart, all clients load the same script at once.
        error = match cache.get(script.digest) {
            Some(loaded) if is_sound(&loaded) => None,
            _ => Box::pin(slow_lane::syntax_error(store, script, began_at, turn)).await?,
        };
    }
    _ = script.compiles.set(error.is_none());
    Ok(error)
}
