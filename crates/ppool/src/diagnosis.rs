//! Which boxes do not serve, why, and what to do about each.
//!
//! A call that fails knows only the last thing that went wrong. An operator needs the state of the whole pool.

use std::fmt;
use std::rc::Rc;
use std::sync::Mutex;

use anyhow::Error;
use fabric::{ConnectError, Host, PoolFile, tcp};
use futures::future::join_all;
use mender::admin::{self, BoxState, Status};

/// The pool on which some work has failed since the last error was described.
static SUSPECT: Mutex<Option<PoolFile>> = Mutex::new(None);

/// The error itself stays as it is, for its type says whether to try again.
pub fn note_failure_on(pool: PoolFile) {
    *SUSPECT.lock().expect("a panic aborts") = Some(pool);
}

/// The words for an error that is about to be printed. They are [explained](explain) if it has come from work on a pool.
pub fn describe(error: Error) -> String {
    let Some(pool) = SUSPECT.lock().expect("a panic aborts").take() else { return format!("{error:#}") };
    let explained =
        tcp::block_on(async { anyhow::Ok(explain(&error, &tcp::host(&pool)?, &pool.addresses()).await) });
    explained.unwrap_or_else(|_| format!("{error:#}"))
}

/// A box that does not serve.
pub struct Trouble {
    pub address: String,
    /// `None` if it can be reached.
    error: Option<ConnectError>,
}

impl fmt::Display for Trouble {
    fn fmt(&self, output: &mut fmt::Formatter) -> fmt::Result {
        let address = &self.address;
        match &self.error {
            Some(ConnectError::Unreachable { reason, .. }) => write!(
                output,
                "{address} does not answer ({reason}); start it on its disk, or see whether it is frozen or cut off"
            ),
            Some(rejection) => write!(output, "{rejection}"),
            None => write!(
                output,
                "{address} runs, but does not serve yet; a mender must let it in. If that takes over some seconds, see that one runs, and read its log"
            ),
        }
    }
}

async fn examine(host: &Rc<dyn Host>, address: &str) -> Trouble {
    Trouble { address: address.into(), error: host.connect(address).await.err() }
}

/// The boxes of the map that do not serve.
pub async fn troubles(host: &Rc<dyn Host>, status: &Status) -> Vec<Trouble> {
    let out = status.boxes.iter().filter(|entry| entry.state != BoxState::Up);
    join_all(out.map(|entry| examine(host, &entry.address))).await
}

/// The words of `error`, and a line for each box that does not serve.
pub async fn explain(error: &Error, host: &Rc<dyn Host>, addresses: &[String]) -> String {
    // These are about a file, a pipe or an argument, and not about the pool.
    if error.is::<std::io::Error>() || matches!(error.downcast_ref(), Some(client::Error::Invalid(_))) {
        return format!("{error:#}");
    }
    let (summary, troubles, failure) = match admin::status(host.clone(), addresses).await {
        Ok(status) => {
            let troubles = troubles(host, &status).await;
            (format!("{error:#}"), troubles, status.catalog_failure.filter(|_| !status.is_whole))
        }
        Err(_) => {
            let troubles = join_all(addresses.iter().map(|address| examine(host, address))).await;
            let failure = catalog_failure_behind(host, &troubles).await;
            (format!("{error:#}\nno box serves{}", general_advice(&troubles)), troubles, failure)
        }
    };
    let lines = troubles.iter().map(|trouble| format!("\n  {trouble}"));
    let mut lines = String::from_iter(lines);
    let doubts = doubts(host, addresses, failure.is_some()).await;
    lines.extend(failure.iter().chain(&doubts).map(|advice| format!("\n{advice}")));
    let is_untold = !troubles.is_empty() && !summary.contains("no mender can be elected");
    match if is_untold { admin::deadlock(host.clone(), addresses).await } else { None } {
        Some(deadlock) => format!("{summary}{lines}\n{deadlock}"),
        None => format!("{summary}{lines}"),
    }
}

/// Why a mender cannot use its catalog, for a pool that shows no map.
pub async fn catalog_failure(host: &Rc<dyn Host>, addresses: &[String]) -> Option<String> {
    catalog_failure_behind(host, &join_all(addresses.iter().map(|address| examine(host, address))).await)
        .await
}

async fn catalog_failure_behind(host: &Rc<dyn Host>, troubles: &[Trouble]) -> Option<String> {
    let answering = troubles.iter().filter(|it| it.error.is_none()).map(|it| &*it.address);
    admin::catalog_failure(&**host, &Vec::from_iter(answering)).await
}

/// The disks that keep keys waiting. A catalog that fails explains a box that is only closed, and no more.
pub async fn doubts(host: &Rc<dyn Host>, addresses: &[String], does_catalog_fail: bool) -> Vec<String> {
    match does_catalog_fail {
        true => admin::doubted_disks_under_a_mender(&**host, addresses).await,
        false => admin::doubted_disks(&**host, addresses).await,
    }
}

fn general_advice(troubles: &[Trouble]) -> &'static str {
    let is_silent = |trouble: &Trouble| matches!(trouble.error, Some(ConnectError::Unreachable { .. }));
    if troubles.iter().all(is_silent) {
        "; if `ppool up` made this pool, the same command opens it again"
    } else {
        ""
    }
}
