//! The few ways in which a call fails, named for what the caller does next.

/// Why a call did not end as done. All but [`Error::Unknown`] mean that it certainly was not applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Two of the key's three boxes did not answer in time, the call never got its turn at a very hot key,
    /// or the server has been closed. Try again after a
    /// pause. Keys on other boxes are not affected.
    #[error(
        "two of the key's three boxes did not answer in time, or too many others write it; nothing was changed, try again"
    )]
    Unavailable,
    /// This server has [too many calls](crate::Config::calls_max) in flight. Slow down, and try again.
    #[error("this server has too many calls in flight; nothing was changed, slow down and try again")]
    Busy,
    /// There is no space for the write. Reads go on, and deletes have a reserve of their own. Trying again helps
    /// once space has been freed or a box added.
    #[error("the pool has no free space; delete keys, add a box, or check that meta is running")]
    Full,
    /// The pool has room, but meta did not collect it in time. Writes outrun the sweeps: slow down, and try again.
    #[error("the pool has room, but it was still being reclaimed; nothing was changed, try again")]
    Reclaiming,
    /// The call depends on the time, and clocks that may be right disagree: it asks for the time, or its key has
    /// expired by only some of them. Other calls go on, and so do those that set a time to live.
    #[error(
        "the pool's clocks disagree, and this call depends on the time; nothing was changed, see `ppool status`"
    )]
    ClocksDisagree,
    /// The write was sent, and no answer settled it in time. It has been applied once or not at all, and it may
    /// yet take effect after this error, so a get that finds nothing proves nothing.
    ///
    /// Repeat it only if applying it twice is harmless, as with a put [at a version](crate::Condition::At).
    /// Otherwise write a mark of your own with the change, and have the retry look for it.
    #[error("the write may or may not have been applied; repeat it only if twice does no harm")]
    Unknown,
    /// Too many copies of the key are damaged to give an answer that is certainly right. The pool repairs what it
    /// can by itself. If the error lasts, an operator must run `ppool check`.
    #[error("too few sound replicas of the key can be reached; run `ppool check`")]
    Corrupt,
    /// The call breaks a limit, or its closure panicked or [refused](crate::Update::refuse). The text says which.
    /// Trying again cannot help.
    #[error("{0}")]
    Invalid(&'static str),
}

impl From<replica::Error> for Error {
    fn from(error: replica::Error) -> Error {
        match error {
            replica::Error::Unavailable => Error::Unavailable,
            replica::Error::Full => Error::Full,
            replica::Error::Reclaiming => Error::Reclaiming,
            replica::Error::Corrupt => Error::Corrupt,
        }
    }
}
