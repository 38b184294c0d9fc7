//! Times a put, and a transfer between two accounts, one call at a time.
//!
//!     cargo run --release --example transfers -- pool/pool.toml

#![allow(clippy::disallowed_methods, reason = "it times real calls")]

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ppool_client::{Config, PoolFile, Server, Update, runtime};

const ACCOUNTS: usize = 5000;
const CALLS: usize = 5000;
/// Long enough for a transaction to tidy up after its answer.
const REST: Duration = Duration::from_micros(300);

fn balance(update: &Update, key: &str) -> i64 {
    update.get(key).map_or(0, |item| String::from_utf8_lossy(&item.value).parse().expect("a number"))
}

async fn transfer(server: &Server, from: String, to: String) -> Result<()> {
    let keys = [from.clone(), to.clone()];
    let change = move |update: &mut Update| {
        update.put(&from, (balance(update, &from) - 7).to_string());
        update.put(&to, (balance(update, &to) + 7).to_string());
    };
    Ok(server.update(keys, change).await?)
}

/// Prints the median and the 99th percentile. `call` gets two different account numbers.
async fn time(what: &str, rest: Duration, call: impl AsyncFn(usize, usize) -> Result<()>) -> Result<()> {
    let mut times = Vec::new();
    for turn in 0..CALLS {
        let began = Instant::now();
        call(turn * 7919 % ACCOUNTS, (turn * 7919 + 1 + turn % 1000) % ACCOUNTS).await?;
        times.push(began.elapsed());
        let answered = Instant::now();
        while answered.elapsed() < rest {
            tokio::task::yield_now().await;
        }
    }
    times.sort();
    println!("{what:<36} median {:>8.1?}  p99 {:>8.1?}", times[CALLS / 2], times[CALLS * 99 / 100]);
    Ok(())
}

fn main() -> Result<()> {
    let pool = PoolFile::load(std::env::args().nth(1).context("name a pool file")?.as_ref())?;
    runtime::block_on(async {
        let server = &Server::connect(runtime::host(&pool)?, &pool.addresses(), Config::default()).await?;
        let put = async |one, _| Ok(server.put(format!("plain:{one}"), "7").await?);
        let within = async |one, _| transfer(server, format!("{{{one}}}a"), format!("{{{one}}}b")).await;
        let across = async |one, other| transfer(server, format!("own:{one}"), format!("own:{other}")).await;
        // The first round makes the keys.
        for _ in 0..2 {
            time("put", REST, put).await?;
            time("transfer within a tag", REST, within).await?;
            time("transfer across tags", REST, across).await?;
            time("transfer across tags, with no rest", Duration::ZERO, across).await?;
        }
        let keys = Vec::from_iter((0..ACCOUNTS).map(|number| format!("own:{number}")));
        let mut sum = 0;
        for keys in keys.chunks(1000).map(<[_]>::to_vec) {
            sum += server
                .update(keys.clone(), move |update| keys.iter().map(|key| balance(update, key)).sum::<i64>())
                .await?;
        }
        server.close().await;
        ensure!(sum == 0, "the balances add up to {sum}");
        Ok(())
    })
}
