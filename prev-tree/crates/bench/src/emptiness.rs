//! Keeps a workload out of a store that is in use. Its keys share no prefix, so nobody could sort them out afterwards.

use anyhow::{Result, ensure};
use client::Server;
use fabric::PoolFile;

use crate::args::Args;
use crate::store::{Etcd, redis};

pub async fn require_no_keys(args: &Args, pool: Option<&PoolFile>) -> Result<()> {
    let (target, has_keys) = match (pool, args.etcd.first()) {
        (Some(pool), _) => ("the pool", pool_has_keys(pool).await?),
        (_, Some(address)) => ("etcd", Etcd::connect(address).await?.has_keys().await?),
        _ => ("the target", redis::has_keys(&args.redis, args.cluster).await?),
    };
    ensure!(
        !has_keys,
        "{target} has keys; the workload's would stay among them, and replace any of the same name; use an empty one, \
         or add --among-keys"
    );
    Ok(())
}

async fn pool_has_keys(pool: &PoolFile) -> Result<bool> {
    let server = Server::connect(fabric::tcp::host(pool)?, &pool.addresses(), Default::default()).await?;
    let mut cursor = 0;
    let has_keys = loop {
        let (next, keys) = server.scan(cursor, 1000).await?;
        if next == 0 || !keys.is_empty() {
            break !keys.is_empty();
        }
        cursor = next;
    };
    server.close().await;
    Ok(has_keys)
}
