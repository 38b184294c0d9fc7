//! Why a job, or a term, ended early. Both are simply begun again.

#[derive(Debug, thiserror::Error)]
pub enum Setback {
    #[error("no majority of the boxes' labels: {0}")]
    NoMajority(&'static str),
    #[error("no mender can be elected: {0}")]
    NoElection(String),
    /// The boxes in reach have only maps that are known to have been replaced.
    #[error("no mender can be elected: {0}")]
    Outdated(String),
    #[error(
        "another mender has taken the boxes, and this one stands by while it is at work; if they have different catalogs, stop one"
    )]
    Deposed,
    #[error("a box does not answer in time")]
    Overdue,
    #[error("{0}")]
    Changed(&'static str),
    #[error(transparent)]
    Box(#[from] fabric::Broken),
    #[error(transparent)]
    Pool(#[from] replica::Error),
    #[error(transparent)]
    Connect(#[from] fabric::ConnectError),
}
