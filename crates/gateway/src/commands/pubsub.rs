//! Publish and subscribe. The [mesh](crate::pubsub::mesh) carries the messages.

use bytes::Bytes;

use super::subcommand::bad_subcommand;
use crate::draft::Draft;
use crate::pubsub::mesh::Subscription;
use crate::pubsub::message::{Kind, Message};
use crate::resp::glob::Glob;
use crate::resp::reply::{Answer, Reply};
use crate::resp::words::lowercase;
use crate::store::Store;
use crate::store::hearer::Hearer;
use crate::store::session::Session;

/// Each message's channel is matched against every pattern.
const CHANNEL_BYTES_MAX: usize = 4 << 10;
pub const TOO_LONG: Reply = Reply::limit("a channel's name may have at most 4 KiB");
const TOO_MANY: Reply = Reply::limit(
    "this gateway has as many subscriptions as it can hold; use more gateways, or raise --memory-mib",
);
const MAY_HAVE_MISSED: Reply =
    Reply::unknown("the transaction has run, but this subscriber may have missed messages; subscribe again");
const UNLINKED: Reply = Reply::unavailable(
    "this gateway cannot reach the pool, or a gateway that publishes; see its log, and try again",
);

/// The words of PUBLISH or SPUBLISH.
fn message(words: &[Bytes]) -> Result<Message, Reply> {
    let is_sharded = words[0].eq_ignore_ascii_case(b"spublish");
    let message =
        Message { is_sharded, channel: words[1].clone(), payload: words[2].clone(), ..Message::default() };
    if message.channel.len() <= CHANNEL_BYTES_MAX { Ok(message) } else { Err(TOO_LONG) }
}

/// In a transaction or a script.
pub fn publish_on_commit(draft: &mut Draft, words: &[Bytes]) -> Answer {
    Ok(Reply::Integer(draft.publish(message(words)?) as i64))
}

/// Publishes the messages of neighbouring commands together, and answers each.
pub async fn publish(store: &Store, commands: impl Iterator<Item = &[Bytes]>) -> Vec<Reply> {
    let parsed = Vec::from_iter(commands.map(message));
    let messages = Vec::from_iter(parsed.iter().flatten().cloned());
    let mut counts = store.publish(&messages).await.map(Vec::into_iter);
    let mut next_count = |_| match &mut counts {
        Ok(counts) => Reply::Integer(counts.next().expect("each message has a count") as i64),
        Err(error) => error.clone(),
    };
    parsed.into_iter().map(|message| Reply::of(message.map(&mut next_count))).collect()
}

fn confirmation(session: &Session, verb: &str, kind: Kind, name: Option<&Bytes>) -> Reply {
    let (prefix, counted) = match kind {
        Kind::Channel => ("", &[Kind::Channel, Kind::Pattern][..]),
        Kind::Pattern => ("p", &[Kind::Channel, Kind::Pattern][..]),
        Kind::Shard => ("s", &[Kind::Shard][..]),
    };
    let counts = session.subscription.iter().flat_map(|it| counted.iter().map(|&kind| it.names(kind).len()));
    let name = name.cloned().map_or(Reply::Nil, Reply::Bulk);
    Reply::Push(vec![
        Reply::bulk(format!("{prefix}{verb}")),
        name,
        Reply::Integer(counts.sum::<usize>() as i64),
    ])
}

/// Its reply must be [confirmed](confirm).
pub fn subscribe(session: &mut Session, words: &[Bytes], kind: Kind) -> Answer {
    let (mesh, client, names) = (session.shared().mesh.clone(), session.client().id, &words[1..]);
    if !mesh.has_room_for(kind, names) {
        return Err(TOO_MANY);
    } else if names.iter().any(|name| name.len() > CHANNEL_BYTES_MAX) {
        return Err(TOO_LONG);
    }
    names.iter().filter(|_| kind == Kind::Pattern).try_for_each(|name| Glob::new(name).map(drop))?;
    session.has_unconfirmed_subscriptions = true;
    let add = |name| {
        session
            .subscription
            .get_or_insert_with(|| Box::new(Subscription::new(mesh.clone(), client)))
            .add(kind, name);
        confirmation(session, "subscribe", kind, Some(name))
    };
    Ok(Reply::Several(names.iter().map(add).collect()))
}

pub fn unsubscribe(session: &mut Session, words: &[Bytes], kind: Kind) -> Answer {
    let names = match &words[1..] {
        [] => session.subscription.iter().flat_map(|it| it.names(kind)).cloned().collect(),
        names => names.to_vec(),
    };
    let mut confirmations =
        Vec::from_iter(names.is_empty().then(|| confirmation(session, "unsubscribe", kind, None)));
    for name in &names {
        session.subscription.iter_mut().for_each(|it| it.remove(kind, name));
        confirmations.push(confirmation(session, "unsubscribe", kind, Some(name)));
    }
    session.has_unconfirmed_subscriptions |= session.subscription.is_some();
    // A client expects no message after this reply, so those that it has been counted for come first.
    let glance = session.mailbox().and_then(|mailbox| mailbox.glances()).map(|glances| *glances.end());
    session.glance_owed = session.glance_owed.max(glance);
    let take = |hearer: Hearer| hearer.take_through(glance.unwrap_or(0), usize::MAX);
    let taken = Hearer::of(session).map_or(Ok(Some(Vec::new())), take);
    let Ok(Some(mut replies)) = taken else {
        session.quitting = true;
        return Ok(Reply::Several(Vec::new()));
    };
    session.subscription.take_if(|subscription| subscription.is_empty());
    replies.extend(confirmations);
    Ok(Reply::Several(replies))
}

/// Holds back the `answer` to a command that has changed subscriptions, until all gateways go by those.
pub async fn confirm(session: &mut Session, command: &str, answer: Answer) -> Answer {
    let worker = &session.store.worker;
    if let Some(glance) = session.glance_owed.take()
        && !worker.shared.mesh.is_sure_after(&*worker.host, glance).await
    {
        (session.subscription, session.quitting) = (None, true);
        return if command == "exec" { Err(MAY_HAVE_MISSED) } else { Ok(Reply::Several(Vec::new())) };
    }
    let mailbox = session.mailbox().filter(|_| !command.ends_with("unsubscribe"));
    if worker.shared.mesh.confirm(&*worker.host, mailbox.map(|it| &**it)).await || mailbox.is_none() {
        return answer;
    }
    // Most clients read no reply to SUBSCRIBE, but subscribe again on a new connection. A transaction has been applied.
    (session.subscription, session.quitting) = (None, true);
    if command == "exec" { answer } else { Err(UNLINKED) }
}

/// Fails unless a subscriber may send this command in RESP2, where a reply could be taken for a message.
pub fn check_allowed_to_subscriber(name: &str) -> Result<(), Reply> {
    if name.ends_with("subscribe") || matches!(name, "ping" | "quit" | "reset") {
        return Ok(());
    }
    Err(Reply::error(format!(
        "ERR Can't execute '{name}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context"
    )))
}

/// PUBSUB. In a cluster it speaks of this gateway, since clients ask each one and add up.
pub fn inspect(session: &mut Session, words: &[Bytes]) -> Answer {
    let (mesh, whole_pool) = (&session.shared().mesh, session.shared().cluster.is_none());
    let subcommand = lowercase(&words[1]);
    let kind = if subcommand.starts_with(b"shard") { Kind::Shard } else { Kind::Channel };
    match (&subcommand[..], &words[2..]) {
        (b"channels" | b"shardchannels", [] | [_]) => {
            let pattern = words.get(2).map(|pattern| Glob::new(pattern)).transpose()?;
            let names = mesh.names(kind, whole_pool).into_iter();
            let matching = names.filter(|name| pattern.as_ref().is_none_or(|pattern| pattern.matches(name)));
            Ok(Reply::Array(matching.map(Reply::Bulk).collect()))
        }
        (b"numsub" | b"shardnumsub", names) => {
            let count = |name| Reply::Integer(mesh.listeners(kind, name, whole_pool) as i64);
            Ok(Reply::Array(names.iter().flat_map(|name| [Reply::Bulk(name.clone()), count(name)]).collect()))
        }
        (b"numpat", []) => Ok(Reply::Integer(mesh.names(Kind::Pattern, whole_pool).len() as i64)),
        _ => Err(bad_subcommand(
            "pubsub",
            &words[1],
            &["channels", "numsub", "numpat", "shardchannels", "shardnumsub"],
        )),
    }
}
