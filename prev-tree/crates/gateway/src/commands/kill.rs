//! CLIENT KILL, among the clients of this gateway.

use bytes::Bytes;

use super::collections::{at_least, is_first_of};
use crate::resp::reply::{Answer, Reply, quoted};
use crate::resp::words::{lowercase, option_name};
use crate::store::session::Session;

pub fn kill(session: &mut Session, filters: &[Bytes]) -> Answer {
    let (shared, now, own_id) = (session.shared(), session.store.worker.now(), session.client().id);
    let (mut doomed, mut spares_itself) = (shared.activity.clients.list(), filters.len() > 1);
    for filter in filters.chunks(2) {
        match (&option_name(&filter[0])[..], filter) {
            (b"addr", [_, address]) => doomed.retain(|it| it.address == *address),
            (_, [address]) if filters.len() == 1 => doomed.retain(|it| it.address == *address),
            (b"id", [_, id]) => {
                let id = at_least(1, id, "ERR client-id should be greater than 0")?;
                doomed.retain(|it| it.id == id);
            }
            (b"maxage", [_, seconds]) => {
                let seconds = at_least(1, seconds, "ERR maxage should be greater than 0")?;
                doomed.retain(|it| now.saturating_sub(it.connected_at).as_secs() >= seconds);
            }
            (b"type", [_, kind]) => match &lowercase(kind)[..] {
                b"normal" => doomed.retain(|it| !shared.mesh.is_subscriber(it.id)),
                b"pubsub" => doomed.retain(|it| shared.mesh.is_subscriber(it.id)),
                b"master" | b"primary" | b"replica" | b"slave" => doomed.clear(),
                _ => return Err(Reply::error(format!("ERR Unknown client type '{}'", quoted(kind)))),
            },
            (b"user", [_, user]) if user == "default" => {}
            (b"user", [_, user]) => return Err(Reply::error(format!("ERR No such user '{}'", quoted(user)))),
            (b"skipme", [_, answer]) => spares_itself = is_first_of(["yes", "no"], answer)?,
            _ => return Err(Reply::SYNTAX),
        }
    }
    doomed.retain(|it| it.id != own_id || !spares_itself);
    for client in &doomed {
        // It still gets its reply.
        if client.id == own_id { session.quitting = true } else { client.kill() }
    }
    match (filters, doomed.len()) {
        ([_], 0) => Err(Reply::fixed_error("ERR No such client")),
        ([_], _) => Ok(Reply::OK),
        (_, count) => Ok(Reply::Integer(count as i64)),
    }
}
