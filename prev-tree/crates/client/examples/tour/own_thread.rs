use ppool_client::{Config, PoolFile, Server, runtime};

pub fn put_from_this_thread(pool: &PoolFile) -> Result<(), Box<dyn std::error::Error>> {
    runtime::block_on(async {
        let host = runtime::host(pool)?;
        let server = Server::connect(host, &pool.addresses(), Config::default()).await?;
        server.put("greeting", "hello again").await?;
        server.close().await;
        Ok(())
    })
}
