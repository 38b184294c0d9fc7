//! Keeps two followers apart in **unfenced** work, whose writes do not look at the [mark](super::mark).
//!
//! The mark says that such work is under way. Its calls end within a [`TERM`] of when the mark was last seen to be their
//! follower's. A follower that takes the pool over meanwhile waits for so long before it writes.

use std::time::Duration;

use anyhow::{Result, ensure};
use client::internal::Curfew;
use client::{Error, Server};
use fabric::PoolFile;
use tokio::sync::oneshot;

use super::crew::Crew;
use super::mark::{DEPOSED, Mark, TERM};
use super::steps::persist;

const RENEW_EVERY: Duration = Duration::from_secs(1);

pub struct Warden(Crew);

impl Warden {
    pub fn start(pool: &PoolFile) -> Warden {
        Warden(Crew::start(pool, 1))
    }

    /// All writes of `work` must keep its curfew. If it fails, the mark goes on telling of it, for some may be in flight.
    pub fn unfenced<T>(&self, mark: &Mark, work: impl FnOnce(Curfew) -> Result<T>) -> Result<T> {
        let declare = |is_unfenced| {
            let mark = Mark { is_unfenced, ..mark.clone() };
            self.0.run(async move |server| rewrite(&server, &mark).await)
        };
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

/// Returns a time at which the pool had not been taken over.
async fn rewrite(server: &Server, mark: &Mark) -> Result<fabric::Time> {
    let write = || async {
        let (key, mark, began_at) = (Mark::key(server), mark.clone(), server.node().context.host.now());
        let is_own = server.update([key.clone()], move |update| {
            (Mark::follower_in(update, &key) == Some(mark.follower)).then(|| mark.put(update, &key)).is_some()
        });
        Ok((is_own.await?, began_at))
    };
    loop {
        match persist(write).await {
            Err(Error::Unknown) => {}
            outcome => {
                let (is_own, began_at) = outcome?;
                ensure!(is_own, DEPOSED);
                return Ok(began_at);
            }
        }
    }
}

async fn keep_renewing(server: &Server, follower: u64, curfew: &Curfew) -> ! {
    loop {
        tokio::time::sleep(RENEW_EVERY).await;
        let began_at = server.node().context.host.now();
        match Mark::fetch(server).await {
            Ok(Some(mark)) if mark.follower == follower => curfew.put_off(began_at + TERM),
            Ok(_) => {
                tracing::error!("{DEPOSED}");
                // An exit destroys the locals of its thread, which this one's runtime is using.
                _ = std::thread::spawn(|| std::process::exit(2)).join();
            }
            Err(_) => {}
        }
    }
}
