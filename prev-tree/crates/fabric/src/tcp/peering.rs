//! Connections between two gateways. They begin as one to a box does, so the pool's secret and its TLS protect them alike.

use std::io;

use tokio::net::TcpStream;

use super::connection::{Accepted, Acceptor, Connection, Connector};
use super::handshake::{MAGIC, Welcome};
use crate::pool_file::PoolFile;
use crate::tls::TlsError;
use crate::wire::{BootId, Greeting};

/// A gateway has no memory to offer.
const WELCOME: Welcome = Welcome {
    greeting: Greeting {
        boot: BootId(0),
        region_bytes: 0,
        scratch_bytes: 0,
        bulk_bytes: 0,
        lease_slots: 0,
        on_disk: false,
    },
    window: 0,
    by_rdma: false,
};

/// It stands in the proofs where a box's address would. So no relay can pass one gateway off as another, or as a box.
fn name(id: u64) -> String {
    format!("gateway {id:x}")
}

pub struct Peering {
    connector: Connector,
    /// A gateway that lacks the pool's TLS key can still serve its clients, and dial.
    acceptor: Result<Acceptor, TlsError>,
}

impl Peering {
    pub fn new(pool: &PoolFile) -> Result<Peering, TlsError> {
        let connector = Connector::new(pool)?;
        let acceptor = Acceptor::new(pool).inspect_err(|error| {
            tracing::warn!(%error, "other gateways cannot link to this one, so its clients must not publish");
        });
        Ok(Peering { connector, acceptor })
    }

    /// Waits for a connection's first bytes, and leaves them there. A hello is sent in one piece.
    pub async fn is_peer(socket: &TcpStream) -> io::Result<bool> {
        let mut first = [0; MAGIC.len()];
        socket.peek(&mut first).await?;
        Ok(&first == MAGIC)
    }

    /// Succeeds only if the gateway with this `id` answers. The caller sets the time limit.
    pub async fn connect(&self, address: &str, id: u64) -> io::Result<Connection> {
        Ok(self.connector.connect_to(address, &name(id)).await.map_err(io::Error::other)?.0)
    }

    /// The caller sets the time limit.
    pub async fn accept(&self, socket: TcpStream, own_id: u64) -> io::Result<Accepted> {
        let acceptor = self.acceptor.as_ref().map_err(|error| io::Error::other(error.to_string()))?;
        acceptor.accept(socket, WELCOME, |dialled| dialled == name(own_id)).await
    }
}
