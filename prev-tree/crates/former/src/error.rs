//! Why the keys of a pool cannot be told. Each message says what to do.

use std::io;
use std::path::PathBuf;

const MEND: &str = "bring the missing region files back, or start the pool with the release that made it, do what \
                    its `status` and `check` say until it is healthy, and stop it again";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read {0}: {1}; check its path and permissions")]
    File(PathBuf, io::Error),
    #[error("a box is running on {0}; stop all nodes of the pool first")]
    InUse(PathBuf),
    #[error("none of the region files has a sound label; {MEND}")]
    NoMap,
    #[error(
        "the pool was made by an unreleased build, whose format 6 is not that of any release; `export` it with that build, \
         and `import` the file into a new pool"
    )]
    UnreleasedFormat,
    #[error("too few boxes are left to tell which map is the latest: {0}; {MEND}")]
    TooFewVoters(String),
    #[error("the pool's map has been recovered, and its boxes are yet to be searched; {MEND}")]
    Unsearched,
    #[error(
        "{0} is kept aside, for it holds writes that the other boxes have lost; start the pool with the release that made \
         it, list them with its `check --json`, and run its `drop-copy`"
    )]
    Kept(PathBuf),
    #[error(
        "{0} was out when the other boxes were believed without it, and may hold writes that they have lost; start the \
         pool with the release that made it until it is healthy, or take that file away to give those up"
    )]
    Uncompared(PathBuf),
    #[error("{place} has too few replicas left: {flaws}; {MEND}")]
    TooFewReplicas { place: String, flaws: String },
    #[error(
        "{place} rests on a disk that may be old: {flaws}; {MEND}, or run `ppool upgrade` with --accept-loss, which loses \
         the latest writes if that disk is old"
    )]
    Doubted { place: String, flaws: String },
    #[error("the replicas of {place} contradict each other: {how}; {MEND}")]
    Contradiction { place: String, how: &'static str },
}
