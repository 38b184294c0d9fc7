//! Makes the library calls that it is told to, so that the check of the promises (`promise-check/`) can record and judge them.
//!
//!     cargo run --example puppet -- pool/pool.toml 127.0.0.1:7000
//!
//! Orders and answers look like Redis's, because the checker speaks that already. It trusts whoever connects.
#![allow(clippy::disallowed_methods, reason = "an application may use any clock and threads")]

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use ppool_client::{Bytes, Client, Condition, Config, Error, Expiry, Increment, Item, PoolFile, Update};

/// An account's value begins with its balance, in so many digits.
const DIGITS: usize = 5;

/// An answer, encoded.
type Reply = Vec<u8>;

fn main() -> Result<()> {
    let argument = |at| std::env::args().nth(at).context("give the path of the pool file, and an address");
    let pool = PoolFile::load(argument(1)?.as_ref())?;
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    let client = loop {
        match runtime.block_on(Client::connect(&pool, Config::default())) {
            Ok(client) => break client,
            Err(error) => eprintln!("{error}"),
        }
        std::thread::sleep(Duration::from_millis(100));
    };
    for stream in TcpListener::bind(argument(2)?)?.incoming() {
        let (client, stream) = (client.clone(), stream?);
        std::thread::spawn(move || serve(&client, &stream));
    }
    Ok(())
}

/// Ends with an error when the checker hangs up.
fn serve(client: &Client, mut stream: &TcpStream) -> Result<()> {
    stream.set_nodelay(true)?;
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    let mut input = BufReader::new(stream);
    loop {
        let words = (0..length(&mut input)?).map(|_| word(&mut input)).collect::<Result<Vec<_>>>()?;
        stream.write_all(&runtime.block_on(obey(client, &words)).unwrap_or_else(failure))?;
    }
}

async fn obey(client: &Client, words: &[Bytes]) -> Result<Reply, Error> {
    let (key, rest) = (words[1].clone(), words[1..].to_vec());
    let has = |option: &str| words.iter().skip(3).position(|word| word == option).map(|at| at + 3);
    let after = |ms| Expiry::After(Duration::from_millis(number(ms)));
    let at = |ms| Expiry::At(SystemTime::UNIX_EPOCH + Duration::from_millis(number(ms)));
    let expiry = match (has("PX"), has("PXAT")) {
        (Some(option), _) => after(&words[option + 1]),
        (_, Some(option)) => at(&words[option + 1]),
        _ => Expiry::Never,
    };
    match &words[0].to_ascii_uppercase()[..] {
        b"GET" => client.get(key).await.map(value),
        b"SET" if has("NX").is_some() => client
            .put_if(key, &words[2], expiry, Condition::Absent)
            .await
            .map(|version| ok(version.is_some())),
        b"SET" if has("IFEQ").is_some() => {
            replace(client, &key, &words[4], Some(&words[2]), expiry).await.map(ok)
        }
        b"SET" if has("GET").is_some() => {
            let swap = move |update: &mut Update| {
                let before = update.get(&rest[0]);
                update.put_expiring(&rest[0], &rest[1], expiry);
                value(before)
            };
            client.update([key], swap).await
        }
        b"SET" if words.len() == 3 => client.put(key, &words[2]).await.map(|()| ok(true)),
        b"SET" => client.put_expiring(key, &words[2], expiry).await.map(|()| ok(true)),
        b"DEL" => client.delete(key).await.map(integer),
        b"DELIFEQ" => replace(client, &key, &words[2], None, expiry).await.map(integer),
        b"GETDEL" => {
            let take = move |update: &mut Update| {
                let before = update.get(&rest[0]);
                update.delete(&rest[0]);
                value(before)
            };
            client.update([key], take).await
        }
        b"PEXPIRE" => client.expire(key, after(&words[2])).await.map(integer),
        b"PEXPIREAT" => client.expire(key, at(&words[2])).await.map(integer),
        b"INCR" => match client.increment(key, 1, 0..=i64::MAX).await? {
            Increment::Done(sum) => Ok(integer(sum)),
            _ => Err(Error::Invalid("not a counter")),
        },
        b"MGET" => {
            client
                .update(rest.clone(), move |update| list(rest.iter().map(|key| value(update.get(key)))))
                .await
        }
        b"MSET" => {
            let keys = Vec::from_iter(rest.iter().step_by(2).cloned());
            let put_all =
                move |update: &mut Update| rest.chunks(2).for_each(|pair| update.put(&pair[0], &pair[1]));
            client.update(keys, put_all).await.map(|()| ok(true))
        }
        b"TRANSFER" => client.update(&words[1..3], move |update| transfer(update, &rest)).await,
        b"RAISE" => {
            let regret = move |update: &mut Update| {
                update.put(&rest[0], &rest[2]);
                update.delete(&rest[1]);
                update.refuse("on purpose");
            };
            client.update(&words[1..3], regret).await.map(|()| ok(true))
        }
        _ => Err(Error::Invalid("no such order")),
    }
}

/// Replaces or deletes a value by its version, if it is `old`. All its calls share one timeout.
async fn replace(
    client: &Client,
    key: &Bytes,
    old: &Bytes,
    new: Option<&Bytes>,
    expiry: Expiry,
) -> Result<bool, Error> {
    let deadline = Instant::now() + Config::default().timeout;
    let in_time = || client.with_timeout(deadline.saturating_duration_since(Instant::now()));
    while let Some(item) = in_time().get(key).await?.filter(|item| item.value == old) {
        let unchanged = Condition::At(item.version);
        let done = match new {
            Some(new) => in_time().put_if(key, new, expiry, unchanged).await?.is_some(),
            None => in_time().delete_if(key, unchanged).await?,
        };
        if done {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The words are two accounts, an amount, and what is to follow the balance in each.
fn transfer(update: &mut Update, words: &[Bytes]) -> Reply {
    let before = [update.get(&words[0]), update.get(&words[1])];
    let [from, to] = before.each_ref().map(|item| item.as_ref().map(|item| number(&item.value[..DIGITS])));
    let amount = number(&words[2]);
    let after = from.and_then(|balance| balance.checked_sub(amount)).zip(to.map(|balance| balance + amount));
    if let Some((from, to)) = after {
        update.put(&words[0], [format!("{from:0DIGITS$}").as_bytes(), &words[3]].concat());
        update.put(&words[1], [format!("{to:0DIGITS$}").as_bytes(), &words[4]].concat());
    }
    let [from, to] = before.map(value);
    list([from, to, integer(after.is_some())].into_iter())
}

fn length(input: &mut impl BufRead) -> Result<usize> {
    let mut line = String::new();
    input.read_line(&mut line)?;
    Ok(line.trim_matches(['*', '$', '\r', '\n']).parse()?)
}

fn word(input: &mut impl BufRead) -> Result<Bytes> {
    let length = length(input)?;
    let mut word = vec![0; length + 2];
    input.read_exact(&mut word)?;
    Ok(Bytes::from(word).slice(..length))
}

fn number(word: &[u8]) -> u64 {
    String::from_utf8_lossy(word).parse().expect("a number")
}

fn ok(done: bool) -> Reply {
    if done { b"+OK\r\n".to_vec() } else { value(None) }
}

fn integer(number: impl Into<i64>) -> Reply {
    format!(":{}\r\n", number.into()).into()
}

fn value(item: Option<Item>) -> Reply {
    match item {
        Some(item) => [format!("${}\r\n", item.value.len()).as_bytes(), &item.value, b"\r\n"].concat(),
        None => b"$-1\r\n".to_vec(),
    }
}

fn list(replies: impl ExactSizeIterator<Item = Reply>) -> Reply {
    format!("*{}\r\n", replies.len()).bytes().chain(replies.flatten()).collect()
}

fn failure(error: Error) -> Reply {
    let word = match error {
        Error::Unknown => "UNKNOWN",
        Error::Corrupt => "CORRUPT",
        Error::Full | Error::Reclaiming => "OOM",
        Error::Invalid(_) => "ERR",
        _ => "UNAVAILABLE",
    };
    format!("-{word} {error}\r\n").into()
}
