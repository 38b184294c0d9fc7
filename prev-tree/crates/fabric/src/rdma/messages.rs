//! What a server and a box's agent say to each other. The agent speaks first, with an [`Offer`]. Then it answers each
//! [`Request`], and may at any time end the link with [`Answer::Revoked`].

use serde::{Deserialize, Serialize};

/// All that one end of a queue pair must know of the other.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Endpoint {
    /// The port's address on Ethernet, and on InfiniBand.
    pub gid: [u8; 16],
    pub lid: u16,
    pub number: u32,
    /// Random, so that packets meant for an earlier queue pair with this number are out of sequence.
    pub first_sequence_number: u32,
    /// As libibverbs encodes it.
    pub mtu: u32,
    /// How many reads and CASes it can have unanswered.
    pub reads_in_flight: u8,
}

/// How a card names one of a box's two address spaces.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Window {
    /// Random for each boot. Remote keys repeat after a reboot, but a verb from before it misses the window.
    pub base: u64,
    pub remote_key: u32,
}

/// What a server must do to make bytes of a box's region durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FlushBy {
    /// Nothing: what is visible is as durable as it will get.
    Nothing,
    /// A read that follows a change pushes it out of the card and its bus, and no cache lies beyond those.
    Reading,
    /// Send the verb FLUSH.
    Verb,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Offer {
    /// The name of the box's card.
    pub card: String,
    pub endpoint: Endpoint,
    pub scratch: Window,
    pub flush_by: FlushBy,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Connect(Endpoint),
    /// The queue pair is used with this pass from now on.
    Present {
        slot: u32,
        key: u64,
    },
    /// A CAS of a key in the lease table.
    ReplaceKey {
        slot: u32,
        expected: u64,
        new: u64,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Connected,
    /// The pass is good, and this is the way to the region.
    Admitted(Window),
    /// The key that the CAS found.
    Found(u64),
    Revoked,
}
