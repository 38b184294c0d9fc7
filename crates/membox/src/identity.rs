//! Which box this is.
//!
//! The pool knows a box by its address. All boxes share one secret, so the secret cannot tell them apart, and
//! whoever listens on a dead box's port could forward its connections to a live one. So a server says in the
//! handshake which address it dialled, and a box refuses addresses that are not its own.
//!
//! A box cannot read its address off its socket, because proxies, NAT and DNS names hide it.

use std::cell::OnceCell;
use std::net::SocketAddr;

use crate::config::Config;
use crate::header::{self, Writer};

pub enum Identity {
    /// The operator has said which addresses are this box's.
    Configured(Vec<String>),
    /// Trust on first use: the box takes the address that the first authenticated server dialled, and keeps it
    /// in its region file.
    Learned { address: OnceCell<String>, file: Writer },
}

impl Identity {
    pub fn new(config: &Config, learned_address: Option<String>, file: Writer) -> Identity {
        let listen = config.listen.to_string();
        if !config.advertise.is_empty() {
            Identity::Configured(config.advertise.clone())
        } else if config.pool.boxes.iter().chain(&config.pool.witnesses).any(|it| it.address == listen) {
            Identity::Configured(vec![listen])
        } else {
            Identity::Learned { address: learned_address.map(OnceCell::from).unwrap_or_default(), file }
        }
    }

    /// Whether a server that knows the secret, dialled `dialled` and arrived at `local` meant this box.
    pub fn answers_to(&self, dialled: &str, local: SocketAddr) -> bool {
        match self {
            Identity::Configured(addresses) => addresses.iter().any(|address| address == dialled),
            Identity::Learned { address, file } => {
                let learned = address.get_or_init(|| learn(file, dialled));
                // A server that arrived at the very IP address and port that it dialled was not forwarded.
                let local = SocketAddr::new(local.ip().to_canonical(), local.port());
                learned == dialled || dialled.parse() == Ok(local)
            }
        }
    }
}

/// This does not sync. The first flush of the region does, so the address is durable before any data is. A sync
/// here could also consume an error that the syncer has to see. On persistent memory the write itself is durable.
fn learn(file: &Writer, address: &str) -> String {
    tracing::info!(address, "the box takes this as its address; --advertise overrides it");
    if let Err(error) = header::write_address(&**file, address) {
        tracing::warn!(%error, "cannot record the box's address; check the disk");
    }
    address.to_owned()
}
