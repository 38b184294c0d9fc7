//! A cluster as a source. Each **shard** is followed by itself, and owns the pool's keys of its hash slots.
//!
//! Two shards' writes have no order between them, so a key that moves from one to another could be deleted after it has come.
//! So the move fails if a shard sends a key of another, or its primary ever says that it has other slots.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use client::HashSlot;

use super::names::place_of;
use super::wire::{nonsense, number};

pub const RESHARDED: &str =
    "its hash slots are moving, or have moved; run this again once the resharding has ended";

#[derive(Clone, Debug, PartialEq)]
pub struct Shard {
    /// For each hash slot, whether it is this shard's.
    slots: Vec<bool>,
    /// Its primary first, as they were at the start.
    pub nodes: Vec<String>,
}

/// One line of `CLUSTER NODES`.
struct Node<'a> {
    id: &'a str,
    /// By its host name, if it announces one.
    address: String,
    by_ip: Option<String>,
    flags: Vec<&'a str>,
    primary: &'a str,
    slots: &'a [&'a str],
}

fn refusal(why: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why)
}

impl<'a> Node<'a> {
    /// A node that has met no other does not know its own host.
    fn of(words: &'a [&'a str], asked_host: &str) -> io::Result<Node<'a>> {
        let [id, place, flags, primary, _, _, _, _, slots @ ..] = words else { return Err(nonsense()) };
        let (address, rest) = place.split_once('@').unwrap_or((place, ""));
        let (ip, port) = address.rsplit_once(':').ok_or_else(nonsense)?;
        let at = |host: &str| match host {
            host if host.contains(':') && !host.starts_with('[') => format!("[{host}]:{port}"),
            host => format!("{host}:{port}"),
        };
        let by_ip = at(if ip.is_empty() { asked_host } else { ip });
        let (address, by_ip) = match rest.split(',').nth(1).filter(|name| !name.is_empty()) {
            Some(name) => (at(name), Some(by_ip)),
            None => (by_ip, None),
        };
        Ok(Node { id, address, by_ip, flags: flags.split(',').collect(), primary, slots })
    }

    fn slots(&self) -> io::Result<Vec<bool>> {
        let mut slots = vec![false; HashSlot::COUNT];
        for run in self.slots {
            if run.starts_with('[') {
                return Err(refusal(RESHARDED));
            }
            let (first, last) = run.split_once('-').unwrap_or((run, run));
            slots.get_mut(number(first)? as usize..=number(last)? as usize).ok_or_else(nonsense)?.fill(true);
        }
        Ok(slots)
    }
}

fn lines(table: &str) -> Vec<Vec<&str>> {
    table.lines().map(|line| line.split(' ').collect()).collect()
}

/// The shards in the answer to `CLUSTER NODES` of the node at `address`, in the order of their slots.
///
/// That lists a node's host name even if the cluster tells its clients to use addresses, so it takes the one that `answers`.
pub fn shards(table: &str, address: &str, answers: impl Fn(&str) -> bool) -> io::Result<Vec<Arc<Shard>>> {
    let (lines, host) = (lines(table), address.rsplit_once(':').map_or(address, |(host, _)| host));
    let nodes = lines.iter().map(|words| Node::of(words, host)).collect::<io::Result<Vec<_>>>()?;
    let address_of = |node: &Node| match &node.by_ip {
        Some(by_ip) if !answers(&node.address) && answers(by_ip) => by_ip.clone(),
        _ => node.address.clone(),
    };
    let shard = |primary: &Node| {
        let replicas = nodes.iter().filter(|it| it.primary == primary.id && !it.flags.contains(&"noaddr"));
        let nodes = [primary].into_iter().chain(replicas).map(address_of).collect();
        Ok(Arc::new(Shard { slots: primary.slots()?, nodes }))
    };
    let mut shards =
        nodes.iter().filter(|it| !it.slots.is_empty()).map(shard).collect::<io::Result<Vec<_>>>()?;
    shards.sort_by_key(|shard| shard.slots.iter().position(|&has| has));
    if (0..HashSlot::COUNT).any(|slot| shards.iter().filter(|shard| shard.slots[slot]).count() != 1) {
        return Err(refusal(
            "it is one node of a cluster in which not every hash slot has a primary; mend that first",
        ));
    }
    Ok(shards)
}

impl Shard {
    /// Whether one of the pool's keys is this shard's to write.
    pub fn has(&self, key: &[u8]) -> bool {
        self.slots[HashSlot::of(place_of(key).1).index()]
    }

    /// Fails unless the node that has given this answer to `CLUSTER NODES` is the primary of just these slots.
    pub fn check(&self, table: &str) -> io::Result<()> {
        let lines = lines(table);
        let mut nodes = lines.iter().filter_map(|words| Node::of(words, "").ok());
        match nodes.find(|node| node.flags.contains(&"myself")).ok_or_else(nonsense)? {
            node if !node.flags.contains(&"master") => Err(io::Error::other("it has just become a replica")),
            node if node.slots()? != self.slots => Err(refusal(RESHARDED)),
            _ => Ok(()),
        }
    }
}

#[test]
fn shards_have_their_slots_and_nodes_and_notice_a_resharding() {
    let table = "b ::1:7001@17001,,shard-id=x master - 0 0 2 connected 100-16383\n\
                 a :7000@17000 myself,master - 0 0 1 connected 0-98 99\n\
                 c 10.0.0.3:7002@17002,c.example slave a 0 0 1 connected\n";
    let found = shards(table, "seed:7000", |_| true).unwrap();
    let without_names = shards(table, "seed:7000", |address| address.starts_with("10.")).unwrap();
    assert_eq!(without_names[0].nodes, ["seed:7000", "10.0.0.3:7002"]);
    assert_eq!(
        Vec::from_iter(found.iter().map(|it| it.nodes.join(" "))),
        ["seed:7000 c.example:7002", "[::1]:7001"]
    );
    assert_eq!([found[0].has(b"key"), found[1].has(b"key")], [false, true]);
    assert!(found[0].check(table).is_ok() && found[1].check(table).is_err());
    for changed in [table.replace(" 99", ""), table.replace(" 99", " 99 [99->-b]")] {
        assert!(found[0].check(&changed).is_err() && shards(&changed, "seed:7000", |_| true).is_err());
    }
}
