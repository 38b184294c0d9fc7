//! What an operator does. All of it works through the boxes alone: no node has a port for commands.

mod check;
mod init;
mod salvage;
mod status;

use std::rc::Rc;
use std::time::Duration;

pub use check::{CheckReport, check};
use client::lease::board;
use fabric::{Broken, ConnectError, Flush, Host, Link};
pub use init::{init, init_with};
use layout::{BOXES_MAX, LabelError, Map, Scratch};
pub use salvage::salvage;
use serde::{Deserialize, Serialize};
pub use status::{BoxState, BoxStatus, Status, status};

use crate::chair::read_label;
use crate::placement::Loads;
pub use crate::salvage::{LostBucket, Survivor};

/// How long a box may take to answer.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Connect(#[from] ConnectError),
    #[error("{0}; check that the boxes are running, and try again")]
    Box(#[from] Broken),
    #[error(transparent)]
    Pool(#[from] client::Error),
    #[error("{0}")]
    Refused(String),
}

impl From<crate::Setback> for Error {
    fn from(setback: crate::Setback) -> Error {
        Error::Refused(setback.to_string())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Add {
        address: String,
        rack: String,
    },
    /// Moves every replica off a box, and then takes it out of the map.
    Drain {
        address: String,
    },
    /// Buckets, as words. The map does not show the outcome, so this goes through [`salvage()`].
    Salvage {
        buckets: Vec<u64>,
    },
    /// Says that a box which is down will not come back with its disk, so that no damaged bucket waits for it.
    WriteOff {
        address: String,
    },
}

impl Request {
    pub(crate) fn is_granted(&self, map: &Map) -> bool {
        match self {
            Request::Salvage { .. } => false,
            Request::WriteOff { address } => map.find(address).is_none_or(|box_id| {
                map.replicas_on(box_id).all(|(_, it)| it.status == layout::Status::Blank)
            }),
            Request::Add { address, .. } => map.find(address).is_some(),
            Request::Drain { address } => {
                map.members().all(|(_, member)| member.address != *address || member.draining)
            }
        }
    }

    pub(crate) fn objection(&self, map: &Map) -> Option<String> {
        match self {
            Request::Salvage { .. } => None,
            Request::WriteOff { address } => {
                let lost = map.find(address)?;
                let is_spare = |(partition, _)| {
                    let replicas: &layout::Partition = &map.partitions[partition as usize];
                    replicas.iter().all(|it| it.box_id == lost || it.status == layout::Status::Active)
                };
                (!map.replicas_on(lost).all(is_spare)).then(|| {
                    "some of its partitions lack another replica too; wait until that one is active".into()
                })
            }
            Request::Add { .. } => {
                (map.members().count() >= BOXES_MAX).then(|| format!("a pool has at most {BOXES_MAX} boxes"))
            }
            Request::Drain { address } => {
                let Some(leaving) = map.find(address) else {
                    return Some(format!(
                        "{address} is not one of the pool's boxes; `ppool status` lists them"
                    ));
                };
                let staying =
                    map.members().filter(|&(box_id, member)| box_id != leaving && !member.draining).count();
                let (loads, mut chosen) = (Loads::of(map), Vec::new());
                while let Some(box_id) = loads.best(&chosen, 0, |box_id| box_id != leaving) {
                    chosen.push(box_id);
                }
                let fits =
                    chosen.len() >= 3 && staying * map.geometry.arrays as usize >= map.partitions.len() * 3;
                (!fits).then(|| {
                    "the other boxes are too few, or in too few racks, for all replicas; add a box first"
                        .into()
                })
            }
        }
    }
}

/// Claims a lease for one look at a region, and gives it back.
async fn visit<T>(
    host: &(dyn Host + 'static),
    link: &Link,
    look: impl Future<Output = Result<T, Broken>>,
) -> Result<T, Error> {
    let mut pass = board::claim(host, link).await?;
    if pass.is_none() {
        // The dead keep their slots until somebody runs grace.
        board::grace(host, link, PATIENCE / 4).await?;
        pass = board::claim(host, link).await?;
    }
    let pass = pass.ok_or_else(|| Error::Refused("a box has no free lease slot; try again".into()))?;
    let seen = look.await?;
    // The box may hang up on a connection that revokes itself.
    let _ = board::revoke(link, pass).await;
    Ok(seen)
}

/// Refuses a box that has been formatted.
pub async fn require_empty(host: &(dyn Host + 'static), address: &str) -> Result<fabric::Greeting, Error> {
    let link = host.connect(address).await?;
    match visit(host, &link, read_label(&link)).await? {
        (Err(LabelError::Empty), _) => Ok(link.greeting()),
        _ => Err(Error::Refused(format!(
            "the box at {address} already holds data; restart it on a new file if that may be lost"
        ))),
    }
}

/// Leaves a request for the leading mender, and returns once the map shows it.
pub async fn request(host: Rc<dyn Host>, addresses: &[String], request: Request) -> Result<(), Error> {
    let mut map = status::newest_map(&*host, board::discover(&*host, addresses, PATIENCE).await?).await;
    let sealed = layout::seal(&request);
    if let Some(objection) = request.objection(&map) {
        return Err(Error::Refused(objection));
    }
    if let (Request::Add { address, .. }, false) = (&request, request.is_granted(&map)) {
        let greeting = require_empty(&*host, address).await?;
        if map.geometry.plan(greeting.region_bytes).is_none() || sealed.len() > Scratch::REQUEST_BYTES {
            return Err(Error::Refused(format!(
                "the box at {address} is too small for this pool; make it as large as the others"
            )));
        }
    }
    let members: Vec<String> = map.members().map(|(_, member)| member.address.clone()).collect();
    // One box at a time, so that no copy of the request is left to be granted much later.
    for address in members.iter().cycle().take(members.len() + 30) {
        let post = async {
            let link = host.connect(address).await.ok()?;
            link.write(Scratch::of(link.greeting()).request, &sealed, Flush::No).await.ok()?;
            for _ in 0..20 {
                host.sleep(PATIENCE / 40).await;
                if let Some(shown) =
                    board::fetch_map(&link).await.ok()?.filter(|shown| request.is_granted(shown))
                {
                    return Some(shown);
                }
            }
            link.write(Scratch::of(link.greeting()).request, &[0; 16], Flush::No).await.ok().and(None)
        };
        if !request.is_granted(&map) {
            map = host.timeout(PATIENCE, post).await.flatten().unwrap_or(map);
        }
    }
    let silence =
        || Error::Refused("no mender took the request; check that one is running, and its log".into());
    request.is_granted(&map).then_some(()).ok_or_else(silence)
}
