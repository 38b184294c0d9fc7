//! A pool with as many servers as its boxes have leases for.

use fabric::wire::lease_address;
use fabric::{Flush, PoolFile, tcp};
use testkit::Pool;

/// Fills the first slots of every box as servers do that acknowledge each epoch at once. Then one more tries to join.
fn join_beside(pool: &Pool, servers: usize) -> Result<(), String> {
    let file = PoolFile::load(pool.path("pool.toml").as_ref()).unwrap();
    let holders = [1, u64::MAX].map(u64::to_le_bytes).concat().repeat(servers);
    tcp::block_on(async {
        let host = tcp::host(&file).unwrap();
        for entry in file.boxes.iter().chain(&file.witnesses) {
            let link = host.connect(&entry.address).await.unwrap();
            link.write(lease_address(layout::SERVER_SLOTS_START), &holders, Flush::No).await.unwrap();
        }
        let config = client::Config { timeout: std::time::Duration::from_secs(10), ..Default::default() };
        let server =
            client::Server::connect(host, &file.addresses(), config).await.map_err(|it| it.to_string())?;
        server.put("seat", "held").await.unwrap();
        server.close().await;
        Ok(())
    })
}

#[test]
fn the_largest_cluster_fits_and_a_server_too_many_is_told_why_while_menders_and_tools_get_in() {
    let mut pool = Pool::start(&["--box-size", "16M", "--gateways", "0"]);
    pool.kill("mender0");
    pool.kill("meta0");
    join_beside(&pool, 128 * 16).unwrap();
    join_beside(&pool, 2429).unwrap();
    let refusal = join_beside(&pool, 2430).unwrap_err();
    assert!(refusal.contains("all its leases are taken"), "{refusal}");

    pool.kill("box0");
    ["box0", "mender0", "meta0"].into_iter().for_each(|name| pool.revive(name));
    pool.wait_until_healthy();
    assert_eq!(pool.run(&["get", "seat"]), "held");
    pool.run(&["export", &pool.path("backup")]);
    pool.assert_sound();
}
