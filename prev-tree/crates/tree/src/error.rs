//! Errors, and the limits on keys and values.

use std::ops::Range;

use crate::id::NodeId;

/// The longest key: 16 KiB, and room for a prefix.
pub const MAX_KEY: usize = (16 << 10) + 16;
/// The longest value. With its key it makes a node of less than 1 MiB.
pub const MAX_VALUE: usize = 992 << 10;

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
    Several(Vec<Goal>),
}

/// Collects the results of reads. It goes on past those that miss, and joins their misses into one, so a command with
/// many keys runs again once, and not once for each.
pub fn gather<T, All: FromIterator<T>>(reads: impl IntoIterator<Item = Result<T>>) -> Result<All> {
    let (mut nodes, mut goals) = (Vec::new(), Vec::new());
    let answered = reads.into_iter().filter_map(|read| match read {
        Err(Error::Miss(miss)) => {
            nodes.extend(miss.nodes);
            goals.push(miss.goal);
            None
        }
        other => Some(other),
    });
    let all = answered.collect::<Result<All>>()?;
    if nodes.is_empty() {
        return Ok(all);
    }
    nodes.sort_unstable();
    nodes.dedup();
    Err(Error::Miss(Miss { nodes, goal: Goal::Several(goals) }))
}

impl Error {
    /// A miss of these nodes, which must be at least one, and distinct.
    pub fn miss(nodes: Vec<NodeId>) -> Error {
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
