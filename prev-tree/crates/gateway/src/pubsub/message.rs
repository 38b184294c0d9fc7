//! A published message, and the topics by which clients ask for such.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::resp::words::whole;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Message {
    /// It is from SPUBLISH.
    pub is_sharded: bool,
    #[serde(with = "whole")]
    pub channel: Bytes,
    #[serde(with = "whole")]
    pub payload: Bytes,
    /// It is a keyspace event.
    pub is_event: bool,
    /// If present, this is the event of a key's expiry, which is not due yet. It tells what a writer has done to that key.
    pub on_expiry: Option<Box<LifeChange>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Life {
    pub is_present: bool,
    pub deadline_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LifeChange {
    pub before: Life,
    pub after: Life,
}

impl Message {
    pub fn kind(&self) -> Kind {
        if self.is_sharded { Kind::Shard } else { Kind::Channel }
    }

    pub fn footprint_bytes(&self) -> usize {
        2 * size_of::<Message>() + self.channel.len() + self.payload.len()
    }
}

/// Each has names of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Channel,
    Pattern,
    Shard,
}

impl Kind {
    pub const ALL: [Kind; 3] = [Kind::Channel, Kind::Pattern, Kind::Shard];
}

/// How a script or a transaction learns what its PUBLISH is to answer.
pub trait Audience: Send + Sync {
    fn count(&self, message: &Message) -> u64;
}
