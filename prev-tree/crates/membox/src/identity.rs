//! Which box this is.
//!
//! The pool knows a box by its address. All boxes share one secret, so the secret cannot tell them apart, and
//! whoever listens on a dead box's port could forward its connections to a live one. So a server says in the
//! handshake which address it dialled, and a box refuses addresses that are not its own.
//!
//! Only the operator can say which those are. To a box, a proxy or NAT in front of it looks just like such a forwarder.

use std::net::SocketAddr;

use crate::config::Config;
use crate::error::Error;

/// The addresses that a box answers to, if it is `listening` there.
pub fn addresses(config: &Config, listening: SocketAddr) -> Result<Vec<String>, Error> {
    if !config.advertise.is_empty() {
        Ok(config.advertise.clone())
    } else if listening.ip().is_unspecified() {
        Err(Error::NoAddress(config.listen))
    } else {
        Ok(vec![listening.to_string()])
    }
}
