//! A compute server that speaks Redis's protocol. `docs/redis.md` says what clients may expect of it.
//!
//! Each module uses only those that come after it in this list.
//!
//! | module | job |
//! |---|---|
//! | `listen` | Sockets, TLS and threads. Only its `service` knows nothing of them, so the simulator runs that and the rest. |
//! | `connection` | One client's bytes. |
//! | `execute` | How commands become calls, and which of a client's may run together and still take effect in order. |
//! | `commands` | What each command does. |
//! | `store` | Every call to the pool, with its deadline and the memory that it takes. |
//! | `presence`, `claim`, `worker`, `shared`, `helpers`, `args` | What the connections of one thread share, and what all threads do. |
//! | `users` | Who may log in, and what each may do. |
//! | `functions` | The pool's libraries of Lua functions. |
//! | `tracker` | Which keys clients have cached, and when those change. |
//! | `setting` | A gateway's copy of what the pool keeps for all gateways. |
//! | `draft` | The keys as a command sees and changes them. |
//! | `patience` | Whether a client still waits for its replies. |
//! | `limits` | Bounds on memory and on calls in flight. |
//! | `threads` | Which thread makes a call, and how it gets there. |
//! | `stats` | Counts, and the port that Prometheus reads. Meta and the mender use that too. |
//! | `pubsub` | Who waits for a key or listens to a channel, here and on other gateways, and the links to those. |
//! | `cluster` | Which gateway a cluster client should ask for a key. |
//! | `lua` | Scripts, and their sandbox. |
//! | `resp` | The wire format. |

mod args;
pub mod claim;
mod cluster;
mod commands;
mod connection;
mod crew;
mod draft;
mod execute;
mod functions;
mod helpers;
mod limits;
mod listen;
mod lua;
mod patience;
mod presence;
mod pubsub;
mod resp;
mod setting;
mod shared;
mod stats;
mod store;
mod threads;
mod tracker;
mod users;
mod worker;

pub use crate::args::{Args, Order};
pub use crate::commands::expiry::DEADLINE_MS_MAX;
pub use crate::commands::info::resident_bytes;
pub use crate::execute::helper_job::run_helper;
pub use crate::functions::{libraries_key, merge_libraries};
pub use crate::helpers::HELPER_COMMAND;
pub use crate::listen::listener::run;
pub use crate::listen::service::Service;
pub use crate::patience::caller::Delivery;
pub use crate::patience::parting::Close;
#[cfg(fuzzing)]
pub use crate::pubsub::mesh::garbage::hear_garbage;
pub use crate::resp::glob::Glob;
pub use crate::setting::outlast_leases;
pub use commands::replay;
pub use stats::metrics;

/// Any bytes parse alike however they are cut, and what comes out can be looked up as a command.
#[cfg(fuzzing)]
pub fn parse_garbage(stream: &[u8], piece_bytes: usize, authenticated: bool) {
    for words in resp::request::rig::parse_garbage(stream, piece_bytes, authenticated) {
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
    assert!(matches!(answer, Some(resp::reply::Reply::Integer(11) | resp::reply::Reply::Deferred)));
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

/// Gives a user these rules, a line for each `ACL SETUSER`. What is stored must be read as the same user, and as no other.
#[cfg(fuzzing)]
pub fn set_garbage_rules(changes: impl Iterator<Item = Vec<bytes::Bytes>>) {
    use setting::Contents;

    let (name, mut roll) = ("carts".into(), users::Roll::parse(&Default::default()));
    let mut expected = users::User::new("carts".into(), 7);
    for rules in changes {
        if roll.set(&name, &rules, 7).is_ok() {
            expected = expected.changed(&rules).expect("the roll has taken these rules");
            roll = users::Roll::parse(&roll.encode().expect("one user fits"));
            assert!(roll.names().eq([&name]));
            assert_eq!(roll.find(&name).map(|user| user.to_line()), Some(expected.to_line()));
        }
    }
}
