//! The examples of the crate's documentation, which includes the files beside this one.
//!
//! Start a pool with `ppool up --dir D`, then `cargo run --example tour -- D/pool.toml`.
#![allow(clippy::disallowed_methods, reason = "an application may use any clock")]

mod first_put;
mod own_thread;
mod seat_hold;
mod transfer;
mod waiting_room;

use std::error::Error;
use std::path::Path;
use std::time::SystemTime;

fn main() -> Result<(), Box<dyn Error>> {
    let pool_file = std::env::args_os().nth(1).ok_or("give the path of the pool file")?;
    tour(pool_file.as_ref())
}

pub fn tour(pool_file: &Path) -> Result<(), Box<dyn Error>> {
    own_thread::put_from_this_thread(&ppool_client::PoolFile::load(pool_file)?)?;
    tokio::runtime::Builder::new_current_thread().build()?.block_on(with_a_client(pool_file))
}

async fn with_a_client(pool_file: &Path) -> Result<(), Box<dyn Error>> {
    let client = first_put::first_put(pool_file).await?;

    client.delete("seat:12A").await?;
    let hold = seat_hold::hold(&client, "seat:12A", "ada").await?.expect("the seat is free");
    assert_eq!(seat_hold::hold(&client, "seat:12A", "bob").await?, None);
    assert_eq!(seat_hold::hold(&client, "seat:12A", "ada").await?, Some(hold));
    let held = client.get("seat:12A").await?.expect("the seat is held");
    let time_left = held.expires_at.expect("a hold expires").duration_since(SystemTime::now())?;
    assert!((300..=600).contains(&time_left.as_secs()), "{time_left:?}");
    assert!(seat_hold::sell(&client, "seat:12A", "ada", hold).await?);
    assert_eq!(client.get("seat:12A").await?.expect("the seat is sold").expires_at, None);
    println!("ada has seat 12A, and bob has not");

    client.put("ada:balance", "100").await?;
    client.delete("ada:savings").await?;
    assert!(transfer::save(&client, 70).await?);
    assert!(!transfer::save(&client, 70).await?);
    for (key, amount) in [("ada:balance", "30"), ("ada:savings", "70")] {
        assert_eq!(client.get(key).await?.expect("it was written").value, amount);
    }
    println!("ada has saved 70 of her 100");

    client.delete("{gala}:room").await?;
    client.delete("{gala}:queue").await?;
    for (fan, lot, ahead) in [("ada", 0.7, 0), ("bob", 0.2, 0), ("cy", 0.9, 2), ("ada", 0.1, 1)] {
        assert_eq!(waiting_room::join(&client, fan, lot).await?, Some(ahead));
    }
    assert_eq!(waiting_room::admit(&client, 2).await?, 2);
    assert_eq!(client.list("{gala}:queue", |queue| queue.range(0..10)).await?, [b"bob", b"ada"]);
    println!("bob and ada are let in, and cy waits");
    Ok(())
}
