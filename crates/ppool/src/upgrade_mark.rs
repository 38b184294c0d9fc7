//! The key that a running pool has until its upgrade has ended. Its value names the run that may write.
//!
//! A run that was paused may wake after another has ended, in a pool that is in use. On one machine a lock prevents that. From
//! another, it puts only under [leases] that the other has revoked, and deletes only versions that it saw while the mark was its own.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use client::{Condition, Server, Version};

use crate::leases::{self, Leases};
use crate::options::patiently;

const OVERTAKEN: &str = "another upgrade has begun meanwhile; run only one at a time";

pub struct Mark {
    pub key: Bytes,
    run: Bytes,
    /// It is no file, for those may be copies, or on a read-only network file system.
    _lock: UnixListener,
}

impl Mark {
    /// It writes nothing yet.
    pub fn lock(server: &Server, old_pool: u64) -> Result<Mark> {
        let name = SocketAddr::from_abstract_name(format!(
            "ppool-upgrade-{:08x}",
            server.node().geometry.seed >> 32
        ))?;
        Ok(Mark {
            key: format!("ppool-upgrade-{old_pool:016x}").into(),
            run: format!("unfinished run {:016x}", rand::random::<u64>()).into(),
            _lock: UnixListener::bind_addr(&name).context(
                "another upgrade of this pool runs on this machine, or is paused; let it end, or kill it",
            )?,
        })
    }

    /// Puts the mark if `condition` holds, and the server has got no lease since `leases`. Returns whether it is this run's.
    /// If so, no earlier run can write any more.
    pub async fn take(&self, server: &Server, condition: Condition, leases: Leases) -> Result<bool> {
        let put = || {
            let (key, run, are_same) = (self.key.clone(), self.run.clone(), leases.check(server));
            server.update([key.clone()], move |update| {
                if are_same() && update.version(&key).is_some() == (condition == Condition::Present) {
                    update.put(&key, run.clone());
                }
            })
        };
        patiently(put).await?;
        let is_own = self.own_version(server).await?.is_some();
        if is_own {
            leases::revoke_others(server).await?;
        }
        Ok(is_own)
    }

    async fn own_version(&self, server: &Server) -> Result<Option<Version>> {
        Ok(patiently(|| server.get(&self.key)).await?.filter(|it| it.value == self.run).map(|it| it.version))
    }

    pub async fn require_own(&self, server: &Server) -> Result<Version> {
        self.own_version(server).await?.context(OVERTAKEN)
    }

    /// Leases that any later run revokes before it reads or writes another key.
    pub async fn leases(&self, server: &Server) -> Result<Leases> {
        let leases = Leases::of(server);
        self.require_own(server).await.map(|_| leases)
    }

    pub async fn remove(&self, server: &Server) -> Result<()> {
        let version = self.require_own(server).await?;
        patiently(|| server.delete_if(self.key.clone(), Condition::At(version))).await?;
        ensure!(patiently(|| server.get(&self.key)).await?.is_none(), OVERTAKEN);
        Ok(())
    }
}
