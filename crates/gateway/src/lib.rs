//! A compute server that speaks Redis's protocol. `docs/redis.md` says what clients may expect of it.
//!
//! Each module uses only those that come after it in this list.
//!
//! | modules | job |
//! |---|---|
//! | `listener`, `lobby`, `socket` | Sockets, TLS, threads and strangers. Nothing below knows of them, so the simulator can run the rest. |
//! | `service` | One thread: joins the pool, and serves the byte streams that it is handed. |
//! | `connection`, `intake`, `input`, `arrivals`, `output` | One client's bytes. |
//! | `pipeline`, `read_batch` | Which of a client's commands may run together, and still take effect in order. |
//! | `dispatch`, `transaction`, `script_command`, `execute` | How commands become calls. |
//! | `slow_lane`, `helper_job` | Scripts that are too slow for a thread that serves. |
//! | `commands`, `session`, `lua`, `script_cache` | What each command does. |
//! | `store`, `draft` | Every call to the pool, with its deadline and the memory that it takes. |
//! | `shared`, `backlog`, `door`, `guesses`, `helpers`, `activity`, `meters`, `args` | What all threads share. |
//! | `worker`, `gate`, `budget`, `promise`, `task`, `hot_keys` | What the connections of one thread share. |
//! | `caller`, `parting` | Whether a client that has closed has given its writes up. |
//! | `cluster` | Which gateway a cluster client should ask for a key. |
//! | `homes`, `post` | Which thread makes a key's calls, and how they get there. |
//! | `metrics` | The port that Prometheus reads. Meta and the mender use it too. |
//! | `request`, `reply`, `library`, `words` | The wire format. |

mod activity;
mod args;
mod arrivals;
mod backlog;
mod budget;
mod caller;
mod cluster;
mod commands;
mod connection;
mod dispatch;
mod door;
mod draft;
mod execute;
mod gate;
mod glob;
mod guesses;
mod helper_job;
mod helpers;
mod homes;
mod hot_keys;
mod input;
mod intake;
mod library;
mod listener;
mod lobby;
mod lua;
mod meters;
pub mod metrics;
mod output;
mod parting;
mod pipeline;
mod post;
mod promise;
mod read_batch;
mod reply;
mod request;
mod script_cache;
mod script_command;
mod service;
mod session;
mod shared;
mod slow_lane;
mod socket;
mod store;
mod task;
mod transaction;
mod words;
mod worker;

pub use crate::args::{Args, Order};
pub use crate::caller::Delivery;
pub use crate::commands::hashes::encode_hash;
pub use crate::commands::info::resident_bytes;
pub use crate::helper_job::run_helper;
pub use crate::helpers::HELPER_COMMAND;
pub use crate::listener::run;
pub use crate::parting::Close;
pub use crate::service::Service;

/// Any bytes parse alike however they are cut, and what comes out can be looked up as a command.
#[cfg(fuzzing)]
pub fn parse_garbage(stream: &[u8], piece_bytes: usize, authenticated: bool) {
    for words in request::rig::parse_garbage(stream, piece_bytes, authenticated) {
        let _ = commands::Request::new(words).map(|request| request.keys().count());
    }
}

/// Runs any text as a script on two keys. The next script must find the interpreter as it was.
#[cfg(fuzzing)]
pub fn run_garbage_script(source: &[u8], argument: &[u8]) {
    use bytes::Bytes;

    let keys = ["{t}a", "{t}b"].map(Bytes::from);
    let eval = |source: &[u8]| {
        let words = [&b"EVAL"[..], source, b"2", &keys[0], &keys[1], argument].map(Bytes::copy_from_slice);
        let request = commands::Request::new(words.into()).ok()?.bound();
        let snapshot =
            draft::Snapshot { values: vec![None, None], time: client::internal::PoolTime::exactly(1 << 40) };
        Some(draft::Draft::run_on_snapshot(snapshot, &keys, 6 << 20, |draft| request.apply(draft)).ok()?.0)
    };
    eval(source);
    let answer = eval(b"return #KEYS + #('a'):rep(5) + cjson.decode('[3]')[1] + redis.call('INCR', KEYS[1])");
    // Under the sanitizers even this may run out of time.
    assert!(matches!(answer, Some(reply::Reply::Integer(11) | reply::Reply::Deferred)));
}
