//! What the operator's commands share.

use std::time::Duration;

use fabric::{Broken, ConnectError, Host, Link, Pass};
use layout::LabelError;
use replica::board;

use crate::session::Identity;
use crate::setback::Setback;

/// How long a box may take to answer.
pub const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Connect(#[from] ConnectError),
    #[error("{0}; check that the boxes are running, and try again")]
    Box(#[from] Broken),
    #[error(transparent)]
    Pool(#[from] replica::Error),
    #[error("{0}")]
    Refused(String),
}

impl From<Setback> for Error {
    fn from(setback: Setback) -> Error {
        Error::Refused(setback.to_string())
    }
}

/// `None` if `work` fails, or the box falls silent. A slow one gets as long as it needs.
pub async fn patiently<T, E>(
    host: &(dyn Host + 'static),
    link: &Link,
    work: impl Future<Output = Result<T, E>>,
) -> Option<T> {
    host.unless_silent(link, PATIENCE, work).await?.ok()
}

pub async fn claim(host: &(dyn Host + 'static), link: &Link) -> Result<Pass, Error> {
    let mut pass = board::claim(host, link).await?;
    if pass.is_none() {
        // The dead keep their slots until somebody runs grace.
        board::grace(host, link, PATIENCE / 4).await?;
        pass = board::claim(host, link).await?;
    }
    pass.ok_or_else(|| Error::Refused("a box has no free lease slot; try again".into()))
}

/// Claims a lease for one look at a region, and gives it back.
pub async fn visit<T>(
    host: &(dyn Host + 'static),
    link: &Link,
    look: impl Future<Output = Result<T, Broken>>,
) -> Result<T, Error> {
    let pass = claim(host, link).await?;
    let seen = look.await?;
    // The box may hang up on a connection that revokes itself.
    let _ = board::revoke(link, [pass]).await;
    Ok(seen)
}

/// Refuses a box that has been formatted.
pub async fn require_empty(host: &(dyn Host + 'static), address: &str) -> Result<fabric::Greeting, Error> {
    greeting_if_empty(host, address).await?.ok_or_else(|| holds_data(address))
}

/// `None` if the box has been formatted.
pub async fn greeting_if_empty(
    host: &(dyn Host + 'static),
    address: &str,
) -> Result<Option<fabric::Greeting>, Error> {
    let link = host.connect(address).await?;
    match visit(host, &link, Identity::read(&link)).await? {
        Identity { label: Err(LabelError::Empty), .. } => Ok(Some(link.greeting())),
        _ => Ok(None),
    }
}

pub fn holds_data(address: &str) -> Error {
    Error::Refused(format!(
        "the box at {address} already holds data; restart it on a new file if that may be lost"
    ))
}
