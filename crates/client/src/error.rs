//! The few ways in which a call fails, named for what the caller does next.

/// Why a call did not end as done. All but [`Error::Unknown`] mean that it certainly was not applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("two of the key's three boxes did not answer in time; nothing was changed, try again")]
    Unavailable,
    #[error("this server has too many calls in flight; nothing was changed, slow down and try again")]
    Busy,
    #[error("the pool has no free space; delete keys, add a box, or check that meta is running")]
    Full,
    #[error("the write may or may not have been applied; read the key before repeating it")]
    Unknown,
    #[error("too few sound replicas of the key can be reached; run `ppool check`")]
    Corrupt,
    #[error("the keys do not share a {{tag}}; put the same one in all keys that are used together")]
    CrossTag,
    #[error("{0}")]
    Invalid(&'static str),
}

impl From<replica::Error> for Error {
    fn from(error: replica::Error) -> Error {
        match error {
            replica::Error::Unavailable => Error::Unavailable,
            replica::Error::Full => Error::Full,
            replica::Error::Corrupt => Error::Corrupt,
        }
    }
}
