//! What cluster clients ask to learn which gateway has which hash slots. Every gateway is a primary with no replica.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use client::HashSlot;

use super::subcommand::bad_subcommand;
use crate::cluster::{CLUSTER_DOWN, Card, Cluster, KnownMap, SlotMap};
use crate::resp::reply::{Answer, Reply};
use crate::resp::words::lowercase;
use crate::store::session::Session;

fn cluster_of(session: &Session) -> Result<&Cluster, Reply> {
    // Clients know the first sentence.
    let disabled = "ERR This instance has cluster support disabled";
    session.shared().cluster.as_ref().ok_or(Reply::fixed_error(disabled))
}

/// READONLY, READWRITE and ASKING. The connection has acted on them as it read them.
pub fn acknowledge(session: &mut Session, _: &[Bytes]) -> Answer {
    cluster_of(session).map(|_| Reply::OK)
}

pub fn cluster(session: &mut Session, words: &[Bytes]) -> Answer {
    let cluster = cluster_of(session)?;
    match (&lowercase(&words[1])[..], &words[2..]) {
        (b"slots", []) => Ok(Reply::Array(serving(&*tell(session)?).map(describe_run).collect())),
        (b"shards", []) => Ok(Reply::Array(serving(&*tell(session)?).map(describe_shard).collect())),
        (b"nodes", []) => {
            let map = cluster.map_for_program(&session.client().address);
            Ok(Reply::Text(map.gateways().map(|gateway| describe_node(&map, gateway)).collect()))
        }
        (b"info", []) => Ok(Reply::Text(describe_cluster(cluster))),
        (b"myid", []) => Ok(Reply::bulk(cluster.map().own().name())),
        (b"keyslot", [key]) => Ok(Reply::Integer(HashSlot::of(key).0.into())),
        _ => Err(bad_subcommand(
            "cluster",
            &words[1],
            &["slots", "shards", "nodes", "info", "myid", "keyslot"],
        )),
    }
}

fn tell(session: &mut Session) -> Result<Arc<SlotMap>, Reply> {
    let (cluster, worker) = (cluster_of(session)?, &session.store.worker);
    // It knows of no other gateway, so its map would make the client forget them.
    if worker.server().is_none() && worker.now() > worker.started_at + worker.timeout {
        return Err(CLUSTER_DOWN);
    }
    let map = cluster.map_for_client(&session.client().address);
    session.known_map = KnownMap::new(&map);
    Ok(map)
}

fn serving(map: &SlotMap) -> impl Iterator<Item = (&Card, Range<usize>)> {
    map.gateways().filter(|(_, run)| !run.is_empty())
}

fn first_and_last(run: Range<usize>) -> Vec<Reply> {
    vec![Reply::Integer(run.start as i64), Reply::Integer(run.end as i64 - 1)]
}

fn describe_run((card, run): (&Card, Range<usize>)) -> Reply {
    let mut fields = first_and_last(run);
    let node = [Reply::bulk(card.host.clone()), Reply::Integer(card.port.into()), Reply::bulk(card.name())];
    fields.push(Reply::Array(node.into()));
    Reply::Array(fields)
}

fn describe_shard((card, run): (&Card, Range<usize>)) -> Reply {
    let node = Reply::Map(vec![
        ("id", Reply::bulk(card.name())),
        ("port", Reply::Integer(card.port.into())),
        ("ip", Reply::bulk(card.host.clone())),
        ("endpoint", Reply::bulk(card.host.clone())),
        ("role", Reply::bulk("master")),
        ("replication-offset", Reply::Integer(0)),
        ("health", Reply::bulk("online")),
    ]);
    Reply::Map(vec![("slots", Reply::Array(first_and_last(run))), ("nodes", Reply::Array(vec![node]))])
}

/// Gateways have no port on which they talk to each other, no pings and no epochs, so those fields are 0.
fn describe_node(map: &SlotMap, (card, run): (&Card, Range<usize>)) -> String {
    let flags = if std::ptr::eq(card, map.own()) { "myself,master" } else { "master" };
    let slots = if run.is_empty() { String::new() } else { format!(" {}-{}", run.start, run.end - 1) };
    format!("{} {}:{}@0 {flags} - 0 0 0 connected{slots}\n", card.name(), card.host, card.port)
}

fn describe_cluster(cluster: &Cluster) -> String {
    let map = cluster.map();
    let (slots, known, serving) = (HashSlot::COUNT, map.gateways().len(), serving(&map).count());
    let maps = if map.is_agreed() { "agree" } else { "differ" };
    let lists = if cluster.lists_shares() { "share" } else { "all" };
    let state = if map.is_cut_off(map.own()) { "fail" } else { "ok" };
    // GLIDE scans a gateway again if this has changed meanwhile. A count would begin anew when the gateway restarts.
    let epoch = map.digest() as u32;
    format!(
        "cluster_state:{state}\r\ncluster_slots_assigned:{slots}\r\ncluster_slots_ok:{slots}\r\ncluster_slots_pfail:0\r\n\
         cluster_slots_fail:0\r\ncluster_known_nodes:{known}\r\ncluster_size:{serving}\r\n\
         cluster_maps:{maps}\r\ncluster_lists:{lists}\r\ncluster_my_epoch:{epoch}\r\n"
    )
}
