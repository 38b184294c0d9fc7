//! Recorded requests, carried out as a pipeline of Redis commands.

use anyhow::{Result, bail};
use bytes::Bytes;
use history::{Change, Condition, Item, Key, Outcome, Refusal, Reply, Request, Value};
use testkit::Reply as Answer;

/// Runs the commands in ARGV, each preceded by its number of words, and returns their replies as EXEC would.
const RUN_ALL: &str = "local replies, at = {}, 1
    while ARGV[at] do
        replies[#replies + 1] = redis.pcall(unpack(ARGV, at + 1, at + ARGV[at]))
        at = at + ARGV[at] + 1
    end
    return replies";

fn text(word: impl ToString) -> Bytes {
    word.to_string().into()
}

/// The Redis key in a name, and the field if there is one. `cart#3` is field 3 of the hash `cart`.
pub fn split(name: Bytes) -> (Bytes, Option<Bytes>) {
    match name.iter().position(|&byte| byte == b'#') {
        Some(at) => (name.slice(..at), Some(name.slice(at + 1..))),
        None => (name, None),
    }
}

/// The answer to the last of these commands is the request's. A field of a hash takes no condition or expiry.
pub fn commands(
    request: &Request,
    name: impl Fn(Key) -> Bytes,
    bytes_of: impl Fn(Key, Value) -> Bytes,
) -> Vec<Vec<Bytes>> {
    let on = |verb, key, rest: &[Bytes]| match split(name(key)) {
        (key, None) => [&[text(verb), key], rest].concat(),
        // Unlike HSET, HMSET answers as SET does.
        (hash, Some(field)) if verb == "SET" => [&[text("HMSET"), hash, field], rest].concat(),
        (hash, Some(field)) => [&[text(format!("H{verb}")), hash, field], rest].concat(),
    };
    let set = |key, value, expires_at_ms: Option<u64>, flag: Option<&str>| {
        let expiry = expires_at_ms.into_iter().flat_map(|at_ms| [text("PXAT"), text(at_ms)]);
        on(
            "SET",
            key,
            &[bytes_of(key, value)].into_iter().chain(expiry).chain(flag.map(text)).collect::<Vec<_>>(),
        )
    };
    vec![match *request {
        Request::Get { key } => on("GET", key, &[]),
        Request::Put { key, value, expires_at_ms } => set(key, value, expires_at_ms, None),
        Request::PutIf { key, value, expires_at_ms, condition: Condition::Absent } => {
            set(key, value, expires_at_ms, Some("NX"))
        }
        Request::PutIf { key, value, expires_at_ms, condition: Condition::Present } => {
            set(key, value, expires_at_ms, Some("XX"))
        }
        Request::Delete { key, condition: Condition::Present } => on("DEL", key, &[]),
        Request::Increment { key, by, min: i64::MIN, max: i64::MAX } => on("INCRBY", key, &[text(by)]),
        Request::Expire { key, expires_at_ms: Some(at_ms) } => on("PEXPIREAT", key, &[text(at_ms)]),
        Request::Update { ref changes } => {
            let reads = changes.iter().map(|&(key, _)| on("GET", key, &[]));
            let writes = changes.iter().filter_map(|&(key, change)| match change {
                Change::Keep => None,
                Change::Put { value, expires_at_ms } => Some(set(key, value, expires_at_ms, None)),
                Change::Delete => Some(on("DEL", key, &[])),
                Change::Add(by) => Some(on("INCRBY", key, &[text(by)])),
            });
            let steps = reads.chain(writes);
            // Transactions and scripts promise the same, so each gets about half of the updates.
            if changes.first().is_some_and(|(key, _)| key.count_ones().is_multiple_of(2)) {
                return [vec![text("MULTI")]].into_iter().chain(steps).chain([vec![text("EXEC")]]).collect();
            }
            let keys = changes.iter().map(|&(key, _)| split(name(key)).0);
            let arguments = steps.flat_map(|words| [text(words.len())].into_iter().chain(words));
            [text("EVAL"), text(RUN_ALL), text(changes.len())]
                .into_iter()
                .chain(keys)
                .chain(arguments)
                .collect()
        }
        _ => unreachable!("Redis has no command for {request:?}"),
    }]
}

/// Fails if this cannot be the answer to that request, as when replies go to the wrong client.
pub fn outcome(request: &Request, answer: &Answer) -> Result<Outcome> {
    let item = |key: Key, found: &Answer| match found {
        Answer::Nil => Ok(None),
        Answer::Text(bytes) => {
            Ok(Some(Item { value: Value::decode(key, bytes), version: None, expires_at_ms: None }))
        }
        _ => bail!("the gateway answered a GET in {request:?} with {found:?}"),
    };
    Ok(Outcome::Done(match (request, answer) {
        (Request::Increment { .. }, Answer::Error(error)) if error.contains("not an integer") => {
            Reply::NotANumber
        }
        (_, Answer::Error(error)) => {
            return Ok(match error.split(' ').next() {
                Some("UNKNOWN") => Outcome::Unknown,
                Some("UNAVAILABLE") => Outcome::NotDone(Refusal::Unavailable),
                Some("OOM") => Outcome::NotDone(Refusal::Full),
                Some("CORRUPT") => Outcome::NotDone(Refusal::Corrupt),
                _ => bail!("the gateway answered {request:?} with {error:?}"),
            });
        }
        (Request::Get { key }, found) => Reply::Got(item(*key, found)?),
        (Request::Put { .. } | Request::PutIf { .. }, Answer::Status(_)) => Reply::Applied,
        (Request::PutIf { .. }, Answer::Nil) => Reply::Declined,
        (Request::Delete { .. } | Request::Expire { .. }, Answer::Integer(1)) => Reply::Applied,
        (Request::Delete { .. } | Request::Expire { .. }, Answer::Integer(0)) => Reply::Declined,
        (Request::Increment { .. }, Answer::Integer(number)) => Reply::Counted(*number),
        (Request::Update { changes }, Answer::Array(answers)) => {
            let read = |(&(key, _), found)| item(key, found);
            Reply::Read(changes.iter().zip(answers).map(read).collect::<Result<_>>()?)
        }
        _ => bail!("the gateway answered {request:?} with {answer:?}"),
    }))
}
