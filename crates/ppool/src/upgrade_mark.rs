//! The key that a running pool has until its upgrade has ended. Its value names the one run that may remove it.
//!
//! No run builds on another. One that finds the mark [abandons](Mark::abandon) the pool, and formats its boxes anew. The new pool has
//! another id, so an earlier run that wakes from a pause cannot write to it.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use client::{Condition, Expiry, Server, Version};

use crate::options::patiently;

pub const OVERTAKEN: &str = "another upgrade has begun meanwhile; run only one at a time";

const PREFIX: &str = "ppool-upgrade-";

/// Whether a name of database 0 is that of a mark.
pub fn is_mark(name: &[u8]) -> bool {
    name.strip_prefix(PREFIX.as_bytes())
        .is_some_and(|id| id.len() == 16 && id.iter().all(u8::is_ascii_hexdigit))
}

pub struct Mark {
    pub key: Bytes,
    run: Bytes,
    /// It is no file, for those may be copies, or on a read-only network file system.
    _lock: UnixListener,
}

impl Mark {
    /// Keeps other runs on this machine from overtaking this one. It writes nothing yet.
    pub fn lock(server: &Server, old_pool: u64) -> Result<Mark> {
        let name = SocketAddr::from_abstract_name(format!(
            "ppool-upgrade-{:08x}",
            server.node().geometry.seed >> 32
        ))?;
        Ok(Mark {
            key: format!("{PREFIX}{old_pool:016x}").into(),
            run: format!("unfinished run {:016x}", rand::random::<u64>()).into(),
            _lock: UnixListener::bind_addr(&name).context(
                "another upgrade of this pool runs on this machine, or is paused; let it end, or kill it",
            )?,
        })
    }

    /// `None` if the pool has a mark. Otherwise a value that changes if one is put, even if that is removed again.
    pub async fn absence(&self, server: &Server) -> Result<Option<Version>> {
        let look = || {
            let key = self.key.clone();
            server.update([key.clone()], move |update| {
                update.version(&key).is_none().then(|| update.witness(&key))
            })
        };
        Ok(patiently(look).await?)
    }

    /// Puts the mark, unless its `absence` has ended meanwhile. Returns whether it is this run's.
    pub async fn put(&self, server: &Server, absence: Version) -> Result<bool> {
        let put = || {
            let (key, run) = (self.key.clone(), self.run.clone());
            server.update([key.clone()], move |update| {
                if update.witness(&key) == absence {
                    update.put(&key, run.clone());
                }
            })
        };
        patiently(put).await?;
        Ok(self.own_version(server).await?.is_some())
    }

    /// Gives the mark a value that no run removes, so that the pool is never used. Returns false if it is gone.
    pub async fn abandon(&self, server: &Server) -> Result<bool> {
        let put = || server.put_if(self.key.clone(), "abandoned", Expiry::Never, Condition::Present);
        Ok(patiently(put).await?.is_some())
    }

    async fn own_version(&self, server: &Server) -> Result<Option<Version>> {
        Ok(patiently(|| server.get(&self.key)).await?.filter(|it| it.value == self.run).map(|it| it.version))
    }

    pub async fn remove(&self, server: &Server) -> Result<()> {
        let version = self.own_version(server).await?.context(OVERTAKEN)?;
        patiently(|| server.delete_if(self.key.clone(), Condition::At(version))).await?;
        ensure!(patiently(|| server.get(&self.key)).await?.is_none(), OVERTAKEN);
        Ok(())
    }
}
