//! Flags and formats that several commands share.

use std::future::Future;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
pub use bench::parse_size;
use client::Server;
use fabric::{Host, PoolFile, tcp};
use indicatif::{ProgressBar, ProgressStyle};
use replica::board::Tenant;

use crate::diagnosis;

#[derive(clap::Args)]
pub struct PoolPath {
    /// The pool file, which `up` or `init` wrote
    #[arg(long = "pool", value_name = "FILE", env = "PPOOL_POOL", default_value = "pool/pool.toml")]
    pub path: PathBuf,
}

impl PoolPath {
    pub fn load(&self) -> Result<PoolFile> {
        ensure!(
            self.path.exists(),
            "there is no pool file at {}; start a pool with `ppool up`, or name its file with --pool",
            self.path.display()
        );
        Ok(PoolFile::load(&self.path)?)
    }

    /// Runs `work` on this thread, with a way to reach the boxes and their addresses.
    pub fn with_host<T>(&self, work: impl AsyncFnOnce(Rc<dyn Host>, &[String]) -> Result<T>) -> Result<T> {
        let pool = self.load()?;
        tcp::block_on(async { work(tcp::host(&pool)?, &pool.addresses()).await })
    }

    /// Like `with_host`, for an operator's command: once its error is printed, that also says which boxes do not serve, and why.
    pub fn operate<T>(&self, work: impl AsyncFnOnce(Rc<dyn Host>, &[String]) -> Result<T>) -> Result<T> {
        let pool = self.load()?;
        let outcome = tcp::block_on(async { work(tcp::host(&pool)?, &pool.addresses()).await });
        outcome.inspect_err(|_| diagnosis::note_failure_on(pool))
    }

    pub fn with_server<T>(&self, work: impl AsyncFnOnce(Server) -> Result<T>) -> Result<T> {
        self.operate(async |host, addresses| as_server(host, addresses, work).await)
    }
}

/// For one of several threads, whose errors the first explains.
pub fn on_own_server<T>(pool: &PoolFile, work: impl AsyncFnOnce(Server) -> Result<T>) -> Result<T> {
    tcp::block_on(async { as_server(tcp::host(pool)?, &pool.addresses(), work).await })
}

/// Gives the leases back afterwards, so that the next sweep need not wait for them.
pub async fn as_server<T>(
    host: Rc<dyn Host>,
    addresses: &[String],
    work: impl AsyncFnOnce(Server) -> Result<T>,
) -> Result<T> {
    let server = Server::connect_as(Tenant::Staff, host, addresses, client::Config::default())
        .await
        .context("cannot join the pool")?;
    let outcome = work(server.clone()).await;
    server.close().await;
    outcome
}

pub fn parse_seconds(text: &str) -> Result<Duration, String> {
    let seconds = text.parse::<f64>().ok().filter(|seconds| (0.0..1e10).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or_else(|| "give a number of seconds, like 60 or 0.5".into())
}

/// Drawn only on a terminal. Without a length it counts up.
pub fn progress(length: Option<u64>, unit: &'static str) -> ProgressBar {
    let template = match length {
        Some(_) => "{wide_bar} {human_pos}/{human_len} {prefix}, {eta} left",
        None => "{spinner} {human_pos} {prefix} in {elapsed}",
    };
    let style = ProgressStyle::with_template(template).expect("the templates are valid");
    length.map_or_else(ProgressBar::no_length, ProgressBar::new).with_style(style).with_prefix(unit)
}

/// Repeats a call that is safe to apply twice, to ride out a box's restart or a sweep that is due.
pub async fn patiently<T, F>(mut call: impl FnMut() -> F) -> Result<T, client::Error>
where
    F: Future<Output = Result<T, client::Error>>,
{
    use client::Error::{Busy, Full, Reclaiming, Unavailable, Unknown};
    for attempt in 0..8 {
        match call().await {
            Err(Unavailable | Busy | Unknown | Full | Reclaiming) => {
                tokio::time::sleep(Duration::from_millis(25 << attempt)).await;
            }
            outcome => return outcome,
        }
    }
    call().await
}

#[test]
fn sizes() {
    assert_eq!(parse_size("4096"), Ok(4096));
    assert_eq!(parse_size("64m"), Ok(64 << 20));
    assert_eq!(parse_size("2GiB"), Ok(2 << 30));
    assert_eq!(parse_size("1.5T"), Ok(3 << 39));
    for bad in ["", "G", "0", "-1G", "1X", "1e3", "99999999T"] {
        assert!(parse_size(bad).is_err(), "{bad}");
    }
}
