//! A recorded request, carried out through the client library or a gateway: in the simulator and on real pools alike.

pub mod redis;

use bytes::Bytes;
use client::internal::expiry_at_ms;
use client::{Error, Increment, Server, Update, Version};
use history::{Change, Condition, Item, Key, Outcome, Refusal, Reply, Request, Value};

/// `name` and `bytes_of` say how a key and a value are stored. `bytes_of` runs once for each value.
pub async fn call(
    server: &Server,
    request: &Request,
    name: impl Fn(Key) -> Bytes,
    bytes_of: impl Fn(Key, Value) -> Bytes,
) -> Outcome {
    call_with(server, request, name, bytes_of, Value::decode).await
}

/// Tells which value some bytes of a key stand for.
pub type Decode = fn(Key, &[u8]) -> Value;

/// The same for values that are not stored as [`Value::encode`] makes them.
pub async fn call_with(
    server: &Server,
    request: &Request,
    name: impl Fn(Key) -> Bytes,
    bytes_of: impl Fn(Key, Value) -> Bytes,
    decode: Decode,
) -> Outcome {
    Outcome::NotDone(match reply(server, request, name, bytes_of, decode).await {
        Ok(reply) => return Outcome::Done(reply),
        Err(Error::Unknown) => return Outcome::Unknown,
        Err(Error::Unavailable | Error::ClocksDisagree) => Refusal::Unavailable,
        Err(Error::Busy) => Refusal::Busy,
        Err(Error::Full | Error::Reclaiming) => Refusal::Full,
        Err(Error::Corrupt) => Refusal::Corrupt,
        Err(Error::Invalid(_)) => Refusal::Invalid,
    })
}

async fn reply(
    server: &Server,
    request: &Request,
    name: impl Fn(Key) -> Bytes,
    bytes_of: impl Fn(Key, Value) -> Bytes,
    decode: Decode,
) -> Result<Reply, Error> {
    let applied = |applied| if applied { Reply::Applied } else { Reply::Declined };
    Ok(match *request {
        Request::Get { key } => {
            Reply::Got(server.get(&name(key)).await?.map(|item| seen(key, &item, decode)))
        }
        Request::Put { key, value, expires_at_ms } => {
            server.put_expiring(name(key), bytes_of(key, value), expiry_at_ms(expires_at_ms)).await?;
            Reply::Applied
        }
        Request::PutIf { key, value, expires_at_ms, condition } => {
            let put = server.put_if(
                name(key),
                bytes_of(key, value),
                expiry_at_ms(expires_at_ms),
                theirs(condition),
            );
            put.await?.map_or(Reply::Declined, |version| Reply::AppliedAt(version.0))
        }
        Request::Delete { key, condition: Condition::Present } => applied(server.delete(name(key)).await?),
        Request::Delete { key, condition } => applied(server.delete_if(name(key), theirs(condition)).await?),
        Request::Increment { key, by, min, max } => match server.increment(name(key), by, min..=max).await? {
            Increment::Done(number) => Reply::Counted(number),
            Increment::OutOfBounds(number) => Reply::OutOfBounds(number),
            Increment::NotANumber => Reply::NotANumber,
        },
        Request::Expire { key, expires_at_ms } => {
            applied(server.expire(name(key), expiry_at_ms(expires_at_ms)).await?)
        }
        Request::Update { ref changes } => {
            let prepare = |&(key, change): &(Key, Change)| match change {
                Change::Put { value, .. } => (key, name(key), change, bytes_of(key, value)),
                _ => (key, name(key), change, Bytes::new()),
            };
            let named: Vec<_> = changes.iter().map(prepare).collect();
            let keys: Vec<_> = named.iter().map(|(_, name, ..)| name.clone()).collect();
            let run = move |update: &mut Update| named.iter().map(|one| apply(update, one, decode)).collect();
            Reply::Read(server.update(keys, run).await?)
        }
    })
}

/// Returns what the key held before.
fn apply(
    update: &mut Update,
    &(key, ref name, change, ref bytes): &(Key, Bytes, Change, Bytes),
    decode: Decode,
) -> Option<Item> {
    let before = update.get(name).map(|item| seen(key, &item, decode));
    match change {
        Change::Keep => {}
        Change::Put { expires_at_ms, .. } => update.put_expiring(name, bytes, expiry_at_ms(expires_at_ms)),
        Change::Delete => _ = update.delete(name),
        Change::Add(by) => {
            if let Value::Number(number) = before.map_or(Value::Number(0), |item| item.value) {
                let expires_at_ms = before.and_then(|item| item.expires_at_ms);
                update.put_expiring(name, (number + by).to_string(), expiry_at_ms(expires_at_ms));
            }
        }
    }
    before
}

fn seen(key: Key, item: &client::Item, decode: Decode) -> Item {
    Item {
        value: decode(key, &item.value),
        version: Some(item.version.0),
        expires_at_ms: item.expires_at_ms(),
    }
}

fn theirs(condition: Condition) -> client::Condition {
    match condition {
        Condition::Absent => client::Condition::Absent,
        Condition::Present => client::Condition::Present,
        Condition::At(version) => client::Condition::At(Version(version)),
    }
}
