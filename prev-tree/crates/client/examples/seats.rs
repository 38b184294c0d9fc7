//! Buyers race for adjacent seats: each holds three, confirms them, and pays from a balance.
//!
//! Start a pool with `ppool up --dir D`, then `cargo run --example seats -- D/pool.toml`.
//!
//! Keys that share a `{tag}` change together, so a row's seats share one, and so do a buyer's balance
//! and deposit. An update across tags would take three times as long, so this purchase is a chain of steps, each
//! safe to repeat when its outcome is unknown.
#![allow(clippy::disallowed_methods, reason = "an application may use any clock")]

use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use ppool_client::{Bytes, Client, Config, Error, Expiry, PoolFile, Update};

const BUYERS: usize = 20;
const SEATS_IN_ROW: usize = 12;
const PARTY: usize = 3;
const HOLD: Duration = Duration::from_secs(60);
const BALANCE: i64 = 500;
const PRICE: i64 = 120;
const ATTEMPTS_MAX: u32 = 8;

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let path = std::env::args_os().nth(1).context("give the path of the pool file")?;
    sell(Client::connect(&PoolFile::load(path.as_ref())?, Config::default()).await?).await
}

pub async fn sell(client: Client) -> anyhow::Result<()> {
    let show = SystemTime::UNIX_EPOCH.elapsed()?.as_micros();
    let row: Vec<Bytes> = (0..SEATS_IN_ROW).map(|seat| format!("{{{show}:row}}:{seat}").into()).collect();

    let start = |buyer| tokio::spawn(buy(client.clone(), format!("{show}:buyer{buyer}"), row.clone()));
    let (mut sold, mut spent) = (Vec::new(), 0);
    for (buyer, purchase) in (0..BUYERS).map(start).collect::<Vec<_>>().into_iter().enumerate() {
        let (seats, balance) = purchase.await??;
        if !seats.is_empty() {
            println!("buyer {buyer} has {seats:?}, and {balance} left");
        }
        sold.extend(seats);
        spent += BALANCE - balance;
    }
    ensure!(sold.len() == row.len() && row.iter().all(|seat| sold.contains(seat)), "seats sold: {sold:?}");
    ensure!(spent == PRICE * (SEATS_IN_ROW / PARTY) as i64, "the buyers spent {spent}");
    println!("each seat was sold once, and paid for once");
    Ok(())
}

/// The seats that a new buyer ends up with, and what is left of the balance.
async fn buy(client: Client, buyer: String, row: Vec<Bytes>) -> Result<(Vec<Bytes>, i64), Error> {
    let [balance, deposit] = ["balance", "deposit"].map(|name| Bytes::from(format!("{{{buyer}}}:{name}")));
    let [held, sold] = ["held", "sold"].map(|state| Bytes::from(format!("{state} by {buyer}")));

    let (seats, mark) = (row.clone(), held.clone());
    let seats = persist(&client, row, move |update| hold(update, &seats, &mark)).await?;
    if seats.is_empty() {
        return Ok((seats, BALANCE));
    }
    let set_aside = async |amount| {
        let (from, to) = (balance.clone(), deposit.clone());
        let keys = vec![from.clone(), to.clone()];
        persist(&client, keys, move |update| set_deposit(update, &from, &to, amount)).await
    };
    let Some(left) = set_aside(PRICE).await? else { return Ok((Vec::new(), BALANCE)) };
    let party = seats.clone();
    if persist(&client, seats.clone(), move |update| confirm(update, &party, &held, &sold)).await? {
        return Ok((seats, left));
    }
    // The hold expired before the payment, so the money goes back.
    Ok((Vec::new(), set_aside(0).await?.unwrap_or(left)))
}

/// Holds the first free seats that are adjacent, unless an earlier attempt has done so.
fn hold(update: &mut Update, row: &[Bytes], held: &Bytes) -> Vec<Bytes> {
    let find = |wanted: Option<&Bytes>| {
        let fits = |seat: &Bytes| update.get(seat).map(|item| item.value).as_ref() == wanted;
        row.windows(PARTY).find(|seats| seats.iter().all(fits))
    };
    let seats = find(Some(held)).or_else(|| find(None)).unwrap_or_default();
    seats.iter().for_each(|seat| update.put_expiring(seat, held, Expiry::After(HOLD)));
    seats.to_vec()
}

/// Turns all the holds into sales, or none if any has expired.
fn confirm(update: &mut Update, seats: &[Bytes], held: &Bytes, sold: &Bytes) -> bool {
    let ours = |seat: &Bytes| update.get(seat).is_some_and(|item| [held, sold].contains(&&item.value));
    let confirmed = seats.iter().all(ours);
    if confirmed {
        seats.iter().for_each(|seat| update.put(seat, sold));
    }
    confirmed
}

/// Moves money from the balance to the deposit, or back, until the deposit is `amount`. Returns the new
/// balance, or `None` if the money does not suffice. A new buyer starts with [`BALANCE`].
fn set_deposit(update: &mut Update, balance: &[u8], deposit: &[u8], amount: i64) -> Option<i64> {
    let read = |key, initial: i64| match update.get(key) {
        Some(item) => str::from_utf8(&item.value).ok()?.parse().ok(),
        None => Some(initial),
    };
    let left = Some(read(balance, BALANCE)? + read(deposit, 0)? - amount).filter(|&left| left >= 0)?;
    update.put(balance, left.to_string());
    update.put(deposit, amount.to_string());
    Some(left)
}

/// Runs a change that is safe to repeat, until its outcome is known.
async fn persist<T: Send + 'static>(
    client: &Client,
    keys: Vec<Bytes>,
    change: impl FnMut(&mut Update) -> T + Clone + Send + 'static,
) -> Result<T, Error> {
    for attempt in 1..ATTEMPTS_MAX {
        match client.update(&keys, change.clone()).await {
            Err(Error::Unknown | Error::Unavailable | Error::Busy) => {}
            outcome => return outcome,
        }
        tokio::time::sleep(Duration::from_millis(10 << attempt)).await;
    }
    client.update(keys, change).await
}
