//! A compute server that speaks Redis's protocol. `docs/redis.md` says what clients may expect of it.
//!
//! Each module uses only those that come after it in this list.
//!
//! | modules | job |
//! |---|---|
//! | `listener`, `lobby`, `socket` | Sockets, TLS, threads and strangers. Nothing below knows of them, so the simulator can run the rest. |
//! | `service`, `presence` | One thread: joins the pool and the other gateways, and serves the byte streams that it is handed. |
//! | `connection`, `intake`, `input`, `arrivals`, `output` | One client's bytes. |
//! | `pipeline`, `read_batch` | Which of a client's commands may run together, and still take effect in order. |
//! | `dispatch`, `blocking`, `transaction`, `script_command`, `script_batch`, `execute` | How commands become calls. |
//! | `replay` | The same commands, for `ppool follow`. |
//! | `slow_lane`, `key_search`, `helper_job` | Scripts that are too slow for a thread that serves, or use keys that they have not named. |
//! | `commands`, `session`, `lua`, `script_cache` | What each command does. |
//! | `store`, `draft` | Every call to the pool, with its deadline and the memory that it takes. |
//! | `shared`, `backlog`, `door`, `guesses`, `helpers`, `activity`, `meters`, `args` | What all threads share. |
//! | `worker`, `gate`, `budget`, `promise`, `task`, `hot_keys` | What the connections of one thread share. |
//! | `caller`, `parting` | Whether a client that has closed has given its writes up. |
//! | `mesh`, `waiters`, `key_filter`, `events`, `message` | Who waits for a key or listens to a channel, here and on other gateways, and the links to those. |
//! | `cluster` | Which gateway a cluster client should ask for a key. |
//! | `homes`, `post` | Which thread makes a call, and how it gets there. |
//! | `metrics` | The port that Prometheus reads. Meta and the mender use it too. |
//! | `request`, `reply`, `library`, `words` | The wire format. |

mod activity;
mod args;
mod arrivals;
mod backlog;
mod blocking;
mod budget;
mod caller;
pub mod claim;
mod cluster;
mod commands;
mod connection;
mod demand;
mod dispatch;
mod door;
mod draft;
mod events;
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
mod key_filter;
mod key_search;
mod library;
mod listener;
mod lobby;
mod lua;
mod mesh;
mod message;
mod meters;
pub mod metrics;
mod output;
mod parting;
mod pipeline;
mod post;
mod presence;
mod promise;
mod read_batch;
pub mod replay;
mod reply;
mod request;
mod script_batch;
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
mod waiters;
mod words;
mod worker;

pub use crate::args::{Args, Order};
pub use crate::caller::Delivery;
pub use crate::commands::info::resident_bytes;
pub use crate::helper_job::run_helper;
pub use crate::helpers::HELPER_COMMAND;
pub use crate::listener::run;
#[cfg(fuzzing)]
pub use crate::mesh::garbage::hear_garbage;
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

/// Runs commands one after another on keys that begin absent, with all keyspace events on. Scripts are left out.
#[cfg(fuzzing)]
pub fn run_garbage_commands(commands: impl Iterator<Item = Vec<bytes::Bytes>>) {
    let requests = commands.flat_map(commands::Request::new);
    let requests = Vec::from_iter(requests.filter(|it| it.runs_on_draft() && !it.may_use_other_keys()));
    let keys = store::distinct(requests.iter().flat_map(commands::Request::keys));
    let mut values = vec![None; keys.len()];
    for (now_ms, request) in (1000..).step_by(10).zip(&requests) {
        request.wait();
        let snapshot =
            draft::Snapshot { values: values.clone(), time: client::internal::PoolTime::exactly(now_ms) };
        let run = |draft: &mut draft::Draft| {
            draft.events = "KEA".parse().ok().expect("these are classes of events");
            request.apply(draft)
        };
        if let Ok((reply, changes)) = draft::Draft::run_on_snapshot(snapshot, &keys, 1 << 20, run) {
            assert_ne!(
                reply,
                client::Error::Corrupt.into(),
                "a command has left a value that cannot be read"
            );
            changes.values.into_iter().for_each(|(index, value)| values[index] = value);
        }
    }
}
