//! What the operator's commands share.

use std::time::Duration;

use fabric::{Broken, ConnectError, Host, Link, Pass};
use futures::future::join_all;
use layout::{LabelError, Map, MapVersion};
use replica::board;

use crate::boxes::session::Identity;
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

/// Connects to a box and has a `look` at it, for as long as it goes on answering.
pub async fn look_at<T>(
    host: &(dyn Host + 'static),
    address: &str,
    look: impl AsyncFnOnce(&Link) -> Option<T>,
) -> Option<T> {
    let link = host.connect(address).await.ok()?;
    patiently(host, &link, async { look(&link).await.ok_or(()) }).await
}

/// The newest map that a box of the pool shows, however far away that is.
pub async fn find_map(host: &(dyn Host + 'static), addresses: &[String]) -> Result<Map, Error> {
    let first = match board::discover(host, addresses, PATIENCE).await {
        Ok(map) => map,
        Err(error) => newest_above(host, addresses, MapVersion::default()).await.ok_or(error)?,
    };
    Ok(newest_map(host, first).await)
}

/// The box that answered first may be one that the mender cannot reach, or one that has left the pool.
pub async fn newest_map(host: &(dyn Host + 'static), first: Map) -> Map {
    let newer = newest_above(host, first.members().map(|(_, it)| &it.address), first.version).await;
    newer.unwrap_or(first)
}

async fn newest_above(
    host: &(dyn Host + 'static),
    addresses: impl IntoIterator<Item = &String>,
    known: MapVersion,
) -> Option<Map> {
    let newer = async |link: &Link| {
        let is_newer = board::shown(link).await.ok()?.version > known;
        if is_newer { board::fetch_map(link).await.ok()? } else { None }
    };
    let maps = join_all(addresses.into_iter().map(|address| look_at(host, address, newer))).await;
    maps.into_iter().flatten().max_by_key(|map| map.version)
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
