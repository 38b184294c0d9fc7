//! Errors, and the limits on keys and values.

use std::ops::Range;

use crate::id::NodeId;

/// The longest key.
pub const MAX_KEY: usize = 16 << 10;
/// The longest value. With its key it makes a node of less than 1 MiB.
pub const MAX_VALUE: usize = (1 << 20) - 2 * MAX_KEY;

/// What this crate's calls return.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a call gave no answer. A call that fails has changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Fetch the nodes, and call again.
    #[error("{} of the collection's nodes must be fetched first", .0.nodes.len())]
    Miss(Miss),
    /// Bytes do not decode, or parts of the tree contradict each other.
    #[error("the collection is damaged: {0}")]
    Corrupt(&'static str),
    /// The key is longer than [`MAX_KEY`].
    #[error("a key in a collection may have at most {MAX_KEY} bytes")]
    KeyTooLong,
    /// The value is longer than [`MAX_VALUE`].
    #[error("a value in a collection may have at most {MAX_VALUE} bytes")]
    ValueTooLong,
    /// A [`Builder`](crate::Builder) was given a key that is not above the one before.
    #[error("keys must come in ascending order")]
    OutOfOrder,
}

/// Nodes that the [`Source`](crate::Source) lacks. [`Root::wanted`](crate::Root::wanted) names those below them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Miss {
    /// At least one, and none twice.
    pub nodes: Vec<NodeId>,
    pub(crate) goal: Goal,
}

/// What a call was after when it missed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Goal {
    /// Nothing is known beyond the nodes themselves.
    Nodes,
    Path(Vec<u8>),
    Value(Vec<u8>),
    Ranks {
        ranks: Range<u64>,
        values: bool,
    },
}

impl Error {
    pub(crate) fn miss(nodes: Vec<NodeId>) -> Error {
        Error::Miss(Miss { nodes, goal: Goal::Nodes })
    }

    pub(crate) fn towards(self, goal: Goal) -> Error {
        match self {
            Error::Miss(miss) => Error::Miss(Miss { goal, ..miss }),
            other => other,
        }
    }
}

pub(crate) fn ensure(holds: bool, otherwise: &'static str) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::Corrupt(otherwise)) }
}

pub(crate) fn check_lengths(key: &[u8], value: &[u8]) -> Result<()> {
    if key.len() > MAX_KEY {
        Err(Error::KeyTooLong)
    } else if value.len() > MAX_VALUE {
        Err(Error::ValueTooLong)
    } else {
        Ok(())
    }
}
