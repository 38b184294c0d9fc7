//! The thread that plans the jobs of large collections, and stores and frees their nodes, so that no command waits behind that.
//!
//! It has connections of its own, but makes them only when the first job comes.

use std::sync::Arc;
use std::time::Duration;

use client::internal::Workshop;
use client::{Config, Server};
use fabric::PoolFile;

const CONNECT_PAUSE: Duration = Duration::from_millis(100);

/// Starts the thread, which works for all servers that share the node cache of `config`.
pub fn start(pool: Arc<PoolFile>, config: &Config) -> std::io::Result<()> {
    let mut workshop = Workshop::open(&config.node_cache);
    let config = Config { cache_bytes: 0, ..config.clone() };
    let work = async move || {
        workshop.await_first().await;
        let host = fabric::tcp::host(&pool)?;
        loop {
            match Server::connect(host.clone(), &pool.addresses(), config.clone()).await {
                Ok(server) => {
                    server.work_in(workshop).await;
                    return anyhow::Ok(());
                }
                Err(_) => host.sleep(CONNECT_PAUSE).await,
            }
        }
    };
    std::thread::Builder::new().name("collections".into()).spawn(|| fabric::tcp::block_on(work())).map(drop)
}
