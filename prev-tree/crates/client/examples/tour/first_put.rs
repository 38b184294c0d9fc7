use std::path::Path;

use ppool_client::{Client, Config, PoolFile};

pub async fn first_put(pool_file: &Path) -> Result<Client, Box<dyn std::error::Error>> {
    let client = Client::connect(&PoolFile::load(pool_file)?, Config::default()).await?;

    client.put("greeting", "hello").await?;
    let item = client.get("greeting").await?.expect("it was just put");
    assert_eq!(item.value, "hello");
    Ok(client)
}
