//! Why bytes could not be read.

use std::io;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the snapshot is damaged or cut short ({0}); have Redis write another, with SAVE")]
    Damaged(&'static str),
    #[error("the snapshot has version {0}, which this release does not know")]
    UnknownVersion(u64),
    /// The checksum comes only at the end, which cannot be found past such a value.
    #[error(
        "the snapshot has the encoding {0}, which this release does not know, or it is damaged or cut short"
    )]
    UnknownEncoding(u8),
    #[error(
        "the snapshot is compressed in a way that this release does not know; set `rdbcompression` to yes or lz4, and SAVE"
    )]
    OtherCompression,
    #[error("this is an append-only file, whose commands cannot be imported; load it into Redis, and SAVE")]
    HasCommands,
    /// It has early copies of their keys, and nothing tells whether the other shard's snapshot still has those.
    #[error(
        "the snapshot was saved while its shard was receiving hash slots; save all shards again once the resharding has ended"
    )]
    AmidResharding,
    #[error("a value needs more memory than it may have")]
    TooLarge,
    #[error(transparent)]
    Io(io::Error),
}

impl Error {
    pub(crate) const CUT_SHORT: Error = Error::Damaged("it ends too early");
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Error {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Error::CUT_SHORT,
            // Only the decoder of a frame has a cause of its own.
            _ if error.get_ref().is_some_and(|cause| cause.is::<lz4_flex::frame::Error>()) => {
                Error::Damaged("its compressed frame is malformed")
            }
            _ => Error::Io(error),
        }
    }
}

pub(crate) fn ensure(holds: bool, damage: &'static str) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::Damaged(damage)) }
}
