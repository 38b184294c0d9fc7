//! Why bytes could not be read.

use std::io;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the snapshot is damaged or cut short ({0}); have Redis write another, with SAVE")]
    Damaged(&'static str),
    #[error("the snapshot has the {0} {1}, which this release does not know")]
    Unknown(&'static str, u64),
    /// Under `rdbchecksum no`, Redis writes zeros in its place.
    #[error("the snapshot has no checksum, so damage could go unnoticed")]
    NoChecksum,
    #[error("a value needs more memory than it may have")]
    TooLarge,
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Error {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Error::Damaged("it ends too early"),
            _ => Error::Io(error),
        }
    }
}

pub(crate) fn ensure(holds: bool, damage: &'static str) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::Damaged(damage)) }
}
