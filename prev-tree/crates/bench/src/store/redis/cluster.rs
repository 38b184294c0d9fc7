//! Routing by Redis Cluster's slots, as the stock cluster clients do it.
//!
//! Each server has a map of its own from `CLUSTER SLOTS`, and a connection to each node. It follows `MOVED`
//! and `ASK`, and fetches the map again in the background after a `MOVED` or a failure.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use crc_fast::CrcAlgorithm;

use super::node::{Access, Node, Options};
use super::wire::Reply;
use crate::store::{Counts, Failure};

const SLOTS: u64 = 16_384;
const REDIRECTS_MAX: usize = 16;
/// The least time between two fetches of one server's map.
const REFRESH_PAUSE: Duration = Duration::from_millis(100);

/// The benchmark's keys hold no braces, so there is no `{tag}` to look for.
fn slot(key: &[u8]) -> u16 {
    (crc_fast::checksum(CrcAlgorithm::Crc16Xmodem, key) % SLOTS) as u16
}

/// A run of slots, and who serves them: the primary, then its replicas.
struct Run<N> {
    last: u16,
    nodes: Vec<N>,
}

/// The addresses in a reply to `CLUSTER SLOTS`, in the order of the slots. `None` unless all slots are served.
fn parse_map(reply: &Reply, asked: &str) -> Option<Vec<Run<String>>> {
    let address = |node: &Reply| match items(node)? {
        [Reply::Bulk(host), Reply::Integer(port), ..] if !host.is_empty() => {
            Some(format!("{}:{port}", str::from_utf8(host).ok()?))
        }
        // No host means the one that was asked.
        [_, Reply::Integer(port), ..] => Some(format!("{}:{port}", asked.rsplit_once(':')?.0)),
        _ => None,
    };
    let mut runs = BTreeMap::new();
    for run in items(reply)? {
        let [Reply::Integer(first), Reply::Integer(last), nodes @ ..] = items(run)? else { return None };
        let nodes: Vec<_> = nodes.iter().map(address).collect::<Option<_>>()?;
        nodes.first()?;
        runs.insert(*first as u64, Run { last: u16::try_from(*last).ok()?, nodes });
    }
    let follow = |next, (&first, run): (&u64, &Run<_>)| (first == next).then_some(u64::from(run.last) + 1);
    (runs.iter().try_fold(0, follow)? == SLOTS).then(|| runs.into_values().collect())
}

fn items(reply: &Reply) -> Option<&[Reply]> {
    if let Reply::Array(items) = reply { Some(items) } else { None }
}

async fn fetch_map(node: &Node, address: &str) -> Result<Vec<Run<String>>> {
    let reply = node.connection(Access::Read).call(&[b"CLUSTER", b"SLOTS"]).await;
    let map = reply.as_ref().ok().and_then(|reply| parse_map(reply, address));
    map.with_context(|| format!("{address} is not in a cluster that serves every slot: {reply:?}"))
}

/// The nodes that take the writes of `seed`'s cluster.
pub async fn primaries(seed: &str, options: Options) -> Result<BTreeSet<String>> {
    let map = fetch_map(&Node::open(&[seed.to_owned()], options).await?, seed).await?;
    Ok(map.into_iter().map(|mut run| run.nodes.swap_remove(0)).collect())
}

/// Succeeds once all of `addresses` have the same map, and each of them is in it.
pub async fn require_agreement(addresses: &[String], options: Options) -> Result<()> {
    let mut maps = Vec::new();
    for address in addresses {
        let map = fetch_map(&Node::open(std::slice::from_ref(address), options).await?, address).await?;
        ensure!(map.iter().any(|run| run.nodes.contains(address)), "{address} serves no slot");
        maps.push(Vec::from_iter(map.into_iter().map(|mut run| (run.last, run.nodes.swap_remove(0)))));
    }
    ensure!(maps.iter().all(|map| *map == maps[0]), "the gateways disagree on who serves which slots");
    Ok(())
}

pub struct Cluster {
    options: Options,
    /// Every node that was ever used, by its address.
    nodes: RefCell<BTreeMap<String, Rc<Node>>>,
    map: RefCell<Vec<Run<Rc<Node>>>>,
    is_refreshing: Cell<bool>,
    /// Takes turns among a slot's replicas, and among the nodes that are asked for the map.
    turn: Cell<usize>,
    redirects: Cell<u64>,
    refreshes: Cell<u64>,
}

impl Cluster {
    /// Connects to all nodes now, so that no call has to wait for that.
    pub async fn connect(seed: &str, options: Options, server: usize) -> Result<Rc<Cluster>> {
        let open = async |address: &str| Node::open(&[address.to_owned()], options).await.map(Rc::new);
        let mut nodes = BTreeMap::from([(seed.to_owned(), open(seed).await?)]);
        let runs = fetch_map(&nodes[seed], seed).await?;
        for address in runs.iter().flat_map(|run| used(run, options)) {
            if !nodes.contains_key(address) {
                nodes.insert(address.clone(), open(address).await?);
            }
        }
        let (nodes, turn) = (RefCell::new(nodes), Cell::new(server));
        let (map, is_refreshing, redirects, refreshes) = Default::default();
        let cluster = Cluster { options, nodes, map, is_refreshing, turn, redirects, refreshes };
        cluster.adopt(&runs);
        Ok(Rc::new(cluster))
    }

    pub async fn call(
        self: &Rc<Self>,
        access: Access,
        key: &[u8],
        words: &[&[u8]],
    ) -> Result<Reply, Failure> {
        let mut node = self.route(slot(key), access);
        let mut is_asked = false;
        for _ in 0..REDIRECTS_MAX {
            let connection = node.connection(access);
            if is_asked {
                drop(connection.call(&[b"ASKING"]));
            }
            let reply = connection.call(words).await.inspect_err(|_| self.refresh())?;
            let Reply::Error(text) = &reply else { return Ok(reply) };
            let text = String::from_utf8_lossy(text);
            let [kind @ ("MOVED" | "ASK"), _slot, address] = text.split(' ').collect::<Vec<_>>()[..] else {
                if text.starts_with("CLUSTERDOWN") {
                    self.refresh();
                }
                return Ok(reply);
            };
            self.redirects.update(|count| count + 1);
            node = self.node(address);
            is_asked = kind == "ASK";
            if !is_asked {
                self.refresh();
            }
        }
        Err(Failure::Unavailable)
    }

    pub fn counts(&self) -> Counts {
        [("redirects".into(), self.redirects.get()), ("map_refreshes".into(), self.refreshes.get())].into()
    }

    fn route(&self, slot: u16, access: Access) -> Rc<Node> {
        let map = self.map.borrow();
        let nodes = &map[map.partition_point(|run| run.last < slot)].nodes;
        nodes[if access == Access::Read { self.next_turn() % nodes.len() } else { 0 }].clone()
    }

    fn next_turn(&self) -> usize {
        self.turn.replace(self.turn.get() + 1)
    }

    fn node(&self, address: &str) -> Rc<Node> {
        let open = || Rc::new(Node::open_soon(address, self.options));
        self.nodes.borrow_mut().entry(address.to_owned()).or_insert_with(open).clone()
    }

    fn adopt(&self, runs: &[Run<String>]) {
        let connect = |run: &Run<String>| Run {
            last: run.last,
            nodes: used(run, self.options).iter().map(|address| self.node(address)).collect(),
        };
        self.map.replace(runs.iter().map(connect).collect());
    }

    fn refresh(self: &Rc<Self>) {
        if self.is_refreshing.replace(true) {
            return;
        }
        self.refreshes.update(|count| count + 1);
        let this = self.clone();
        fabric::tcp::spawn(Box::pin(async move {
            if let Some((address, node)) = this.live_node()
                && let Ok(runs) = fetch_map(&node, &address).await
            {
                this.adopt(&runs);
            }
            tokio::time::sleep(REFRESH_PAUSE).await;
            this.is_refreshing.set(false);
        }));
    }

    fn live_node(&self) -> Option<(String, Rc<Node>)> {
        let nodes = self.nodes.borrow();
        let live = Vec::from_iter(nodes.iter().filter(|(_, node)| !node.connection(Access::Read).is_down()));
        let (address, node) = live[self.next_turn().checked_rem(live.len())?];
        Some((address.clone(), node.clone()))
    }
}

/// The nodes of a run that get calls.
fn used(run: &Run<String>, options: Options) -> &[String] {
    if options.read_from_replicas { &run.nodes } else { &run.nodes[..1] }
}

#[cfg(test)]
mod tests {
    use super::super::wire::parse;
    use super::*;

    #[test]
    fn slots_are_those_of_redis() {
        assert_eq!([slot(b"123456789"), slot(b"foo"), slot(b"somekey")], [0x31c3, 12182, 11058]);
    }

    #[test]
    fn a_map_must_cover_every_slot() {
        let map = |first: u16| {
            let late = format!("*3\r\n:{first}\r\n:16383\r\n*2\r\n$1\r\nb\r\n:2\r\n");
            let early = "*4\r\n:0\r\n:99\r\n*2\r\n$0\r\n\r\n:1\r\n*3\r\n$1\r\nb\r\n:2\r\n$2\r\nid\r\n";
            let reply = parse(format!("*2\r\n{late}{early}").as_bytes()).unwrap()?.0;
            Some(Vec::from_iter(parse_map(&reply, "a:9")?.iter().map(|run| (run.last, run.nodes.join(" ")))))
        };
        assert_eq!(map(100).unwrap(), [(99, "a:1 b:2".into()), (16383, "b:2".into())]);
        assert_eq!(map(101), None);
    }
}
