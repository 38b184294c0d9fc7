//! Keeps two followers apart in **unfenced** work, whose writes do not look at the [mark](super::mark).
//!
//! The mark says that such work is under way. Its calls end within a [`TERM`] of when the mark was last seen to be their
//! follower's. A follower that takes the pool over meanwhile waits for so long before it writes.

use std::time::Duration;

use anyhow::{Result, anyhow};
use client::internal::Curfew;
use client::{Error, Server};
use fabric::PoolFile;
use gateway::claim::Claim;
use tokio::sync::oneshot;

use super::crew::Crew;
use super::mark::{Mark, TERM};
use super::steps::persist;

const RENEW_EVERY: Duration = Duration::from_millis(200);

pub struct Warden(Crew);

impl Warden {
    pub fn start(pool: &PoolFile) -> Warden {
        Warden(Crew::start(pool, 1))
    }

    /// Makes this the pool's mark, if that is still its follower's. Returns a time at which it was.
    pub fn declare(&self, mark: Mark) -> Result<fabric::Time> {
        self.0.run(async move |server| rewrite(&server, &mark).await)
    }

    /// All writes of `work` must keep its curfew. If it fails, the mark goes on telling of it, for some may be in flight.
    pub fn unfenced<T>(&self, mark: &Mark, work: impl FnOnce(Curfew) -> Result<T>) -> Result<T> {
        let declare = |is_unfenced| self.declare(Mark { is_unfenced, ..mark.clone() });
        let (curfew, follower, (stop, stopped)) =
            (Curfew::default(), mark.follower, oneshot::channel::<()>());
        curfew.put_off(declare(true)? + TERM);
        let renewed = curfew.clone();
        _ = self.0.begin(0, async move |server| {
            tokio::select!(never = keep_renewing(&server, follower, &renewed) => never, _ = stopped => Ok(()))
        });
        let output = work(curfew)?;
        drop(stop);
        declare(false).map(|_| output)
    }
}

async fn rewrite(server: &Server, mark: &Mark) -> Result<fabric::Time> {
    let write = || async {
        let (key, mark, began_at) = (Claim::key(server), mark.clone(), server.node().context.host.now());
        let verdict = server.update([key.clone()], move |update| {
            Mark::check(Claim::held(update, &key), mark.follower)
                .map(|old| mark.put(update, &key, old.since_ms))
        });
        Ok((verdict.await?, began_at))
    };
    loop {
        match persist(write).await {
            Err(Error::Unknown) => {}
            outcome => {
                let (verdict, began_at) = outcome?;
                return verdict.map(|()| began_at).map_err(|reason| anyhow!(reason));
            }
        }
    }
}

async fn keep_renewing(server: &Server, follower: u64, curfew: &Curfew) -> ! {
    loop {
        tokio::time::sleep(RENEW_EVERY).await;
        let began_at = server.node().context.host.now();
        match Claim::fetch(server).await.map(|claim| Mark::check(claim, follower)) {
            Ok(Ok(_)) => curfew.put_off(began_at + TERM),
            Ok(Err(reason)) => {
                tracing::error!("{reason}");
                // An exit destroys the locals of its thread, which this one's runtime is using.
                _ = std::thread::spawn(|| std::process::exit(2)).join();
            }
            Err(_) => {}
        }
    }
}
