//! The key that a running pool has until its upgrade has ended. Its value names the run that may write.
//!
//! A run that was paused may wake after another has ended, in a pool that is in use. On one machine a lock prevents that. From
//! another, it replaces no value, deletes only versions that it saw while the mark was its own, and stops at its next look.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use client::{Condition, Expiry, Server, Version};

use crate::options::patiently;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const OVERTAKEN: &str = "another upgrade has begun meanwhile; run only one at a time";

pub struct Mark {
    pub key: Bytes,
    run: Bytes,
    own_at: Mutex<Instant>,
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
            own_at: Instant::now().into(),
            _lock: UnixListener::bind_addr(&name).context(
                "another upgrade of this pool runs on this machine, or is paused; let it end, or kill it",
            )?,
        })
    }

    /// Puts the mark if `condition` holds. Returns whether it is this run's.
    pub async fn take(&self, server: &Server, condition: Condition) -> Result<bool> {
        patiently(|| server.put_if(self.key.clone(), self.run.clone(), Expiry::Never, condition)).await?;
        Ok(patiently(|| server.get(&self.key)).await?.is_some_and(|it| it.value == self.run))
    }

    pub async fn require_own(&self, server: &Server) -> Result<Version> {
        let asked_at = Instant::now();
        let own = patiently(|| server.get(&self.key))
            .await?
            .filter(|it| it.value == self.run)
            .context(OVERTAKEN)?;
        *self.own_at.lock().expect("a panic aborts") = asked_at;
        Ok(own.version)
    }

    pub async fn require_recently_own(&self, server: &Server) -> Result<()> {
        if self.own_at.lock().expect("a panic aborts").elapsed() > LOOK_EVERY {
            self.require_own(server).await?;
        }
        Ok(())
    }

    pub async fn remove(&self, server: &Server) -> Result<()> {
        let version = self.require_own(server).await?;
        patiently(|| server.delete_if(self.key.clone(), Condition::At(version))).await?;
        ensure!(patiently(|| server.get(&self.key)).await?.is_none(), OVERTAKEN);
        Ok(())
    }
}
