//! One server's connections to one gateway, shard or member of a cluster.

use std::cell::Cell;
use std::rc::Rc;

use anyhow::Result;

use super::connection::{Connection, Peer, Wait};

/// Calls beyond this many go to another connection, if there is a less busy one.
const BATCH_MAX: usize = 8;

#[derive(Clone, Copy, PartialEq)]
pub enum Access {
    Read,
    Write,
}

/// A write holds up what follows it on its connection: in a gateway always, and in Valkey if it is waited for.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Writes {
    #[default]
    AmongReads,
    Apart(Option<Wait>),
}

#[derive(Clone, Copy, Default)]
pub struct Options {
    /// For reads, and as many again for writes that are apart.
    pub connections: u16,
    pub writes: Writes,
    pub read_from_replicas: bool,
    pub float_increments: bool,
}

pub struct Node {
    reads: Connections,
    /// `None` if writes go among the reads.
    writes: Option<Connections>,
}

impl Node {
    /// Dials the first of `addresses`, and fails if it does not answer.
    pub async fn open(addresses: &[String], options: Options) -> Result<Node> {
        let mut all = Vec::new();
        for peer in peers(addresses, options) {
            all.push(Connection::open(peer).await?);
        }
        Ok(Node::of(all, options))
    }

    pub fn open_soon(address: &str, options: Options) -> Node {
        Node::of(peers(&[address.to_owned()], options).map(Connection::open_soon).collect(), options)
    }

    fn of(mut all: Vec<Rc<Connection>>, options: Options) -> Node {
        let connections = |all| Connections { all, last_used: Cell::new(0) };
        let writes = all.split_off(options.connections.into());
        Node { reads: connections(all), writes: (!writes.is_empty()).then(|| connections(writes)) }
    }

    pub fn connection(&self, access: Access) -> &Connection {
        self.writes.as_ref().filter(|_| access == Access::Write).unwrap_or(&self.reads).choose()
    }
}

/// One for each connection, with those for reads first.
fn peers(addresses: &[String], options: Options) -> impl Iterator<Item = Peer> + use<> {
    let reads = Peer { addresses: addresses.into(), wait: None, readonly: options.read_from_replicas };
    let writes = match options.writes {
        Writes::AmongReads => None,
        Writes::Apart(wait) => Some(Peer { wait, ..reads.clone() }),
    };
    let count = usize::from(options.connections);
    [reads].into_iter().chain(writes).flat_map(move |peer| std::iter::repeat_n(peer, count))
}

/// Calls that are made together share a connection, up to a point.
struct Connections {
    all: Vec<Rc<Connection>>,
    last_used: Cell<usize>,
}

impl Connections {
    fn choose(&self) -> &Connection {
        if let [only] = &self.all[..] {
            return only;
        }
        let waiting = |index: &usize| self.all[*index].waiting_calls();
        let last = self.last_used.get();
        if !self.all[last].has_unsent_calls() || waiting(&last) >= BATCH_MAX {
            let others = (last + 1..self.all.len()).chain(0..=last);
            let idle = others.clone().find(|index| waiting(index) == 0);
            self.last_used.set(idle.or_else(|| others.min_by_key(waiting)).expect("there is one"));
        }
        &self.all[self.last_used.get()]
    }
}
