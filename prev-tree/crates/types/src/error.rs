//! Errors, and the limits behind them.

/// The longest member of a set, and the longest field of a large hash.
pub const MEMBER_BYTES_MAX: usize = 16 << 10;
/// The longest element of a list, member of a sorted set, and value of a large hash.
pub const ELEMENT_BYTES_MAX: usize = tree::MAX_VALUE;
/// The most that one call may add to a root.
pub const CHANGE_BYTES_MAX: usize = 1 << 20;

/// What this crate's calls return.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a call on a collection gave no answer. It has changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Nodes must be fetched first, or are damaged. Pass this on.
    #[error(transparent)]
    Tree(#[from] tree::Error),
    /// The key holds another type.
    #[error("the key holds a value of another type")]
    WrongType,
    /// A score is not a number, as the sum of both infinities is not.
    #[error("resulting score is not a number (NaN)")]
    NotANumber,
    /// The stream has no group of that name, or there is no stream.
    #[error("the stream has no such group")]
    NoGroup,
    /// The call contradicts what the stream holds. The text says how.
    #[error("{0}")]
    Refused(&'static str),
    /// The [`Meter`](crate::Meter) has refused.
    #[error("the call reads too much of the collection; ask for less at a time")]
    Spent,
    /// The call breaks a limit. The text says which.
    #[error("{0}")]
    Limit(&'static str),
}

impl Error {
    pub(crate) const LONG_MEMBER: Error = Error::Limit("a set's member or a hash's field may have 16 KiB");
    pub(crate) const LONG_ELEMENT: Error =
        Error::Limit("an element, a sorted set's member or a field's value may have 992 KiB");
    pub(crate) const MANY_CHANGES: Error =
        Error::Limit("one call may change 1 MiB of a collection; change it in several steps");
    pub(crate) const MALFORMED: Error = Error::Tree(tree::Error::Corrupt("an entry does not fit the type"));
}

pub(crate) fn ensure(holds: bool, otherwise: Error) -> Result<()> {
    if holds { Ok(()) } else { Err(otherwise) }
}
