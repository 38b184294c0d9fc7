//! `get`, `put` and `del`: one operation from the shell.

use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::ops::Bound;
use std::os::unix::ffi::OsStringExt;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use client::internal::Collection;
use client::{Bytes, Server, ValueKind};
use types::{Order, Page, Type};

use crate::options::{PoolPath, parse_seconds};
use crate::say::complain;

#[derive(clap::Args)]
pub struct KeyArgs {
    #[command(flatten)]
    pool: PoolPath,
    key: OsString,
}

#[derive(clap::Args)]
pub struct PutArgs {
    #[command(flatten)]
    target: KeyArgs,
    /// Read from standard input if left out
    #[arg(allow_negative_numbers = true)]
    value: Option<OsString>,
    /// Expire after this long
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    ttl: Option<Duration>,
}

pub fn get(KeyArgs { pool, key }: KeyArgs) -> Result<ExitCode> {
    let key = Bytes::from(key.into_vec());
    pool.with_server(async |server| {
        match server.get(&key).await? {
            Some(item) if item.kind == ValueKind::STRING => print_string(&item.value)?,
            Some(item) if item.kind == ValueKind::HASH => print_collection(&server, key, Type::Hash).await?,
            Some(item) => {
                let kind = Type::of(Collection::decode(&item.value)?.root()).ok_or(client::Error::Corrupt)?;
                print_collection(&server, key, kind).await?;
            }
            None => {
                complain("no such key");
                return Ok(ExitCode::FAILURE);
            }
        }
        Ok(ExitCode::SUCCESS)
    })
}

/// A line for each element. It goes page by page, so it is no snapshot of a large collection that is changing.
async fn print_collection(server: &Server, key: Bytes, kind: Type) -> Result<()> {
    const PAGE: u64 = 50;
    fn lines<T>(Page { next, items }: Page<T>, line: impl Fn(T) -> String) -> Page<String> {
        Page { next, items: items.into_iter().map(line).collect() }
    }
    fn by_rank<T>(first: u64, items: Vec<T>) -> Page<T> {
        Page { next: if items.len() as u64 == PAGE { first + PAGE } else { 0 }, items }
    }
    let (mut output, mut cursor) = (io::BufWriter::new(io::stdout()), 0);
    let mut last_id = types::stream::Id::MIN;
    let word = |word: Vec<u8>| word.escape_ascii().to_string();
    loop {
        let key = key.clone();
        let page = match kind {
            Type::List => lines(
                by_rank(cursor, server.list(key, move |list| list.range(cursor..cursor + PAGE)).await?),
                word,
            ),
            Type::Set => lines(server.set(key, move |set| set.scan(cursor, PAGE)).await?, word),
            Type::SortedSet => {
                let members =
                    server.sorted_set(key, move |set| set.range(cursor..cursor + PAGE, Order::Ascending));
                lines(by_rank(cursor, members.await?), |(member, score)| format!("{} {score}", word(member)))
            }
            Type::Hash => {
                let page = server.hash(key, move |hash| hash.scan(cursor, PAGE)).await?;
                lines(page, |(field, value)| format!("{} {}", word(field), word(value)))
            }
            Type::Stream => {
                let ids = (Bound::Excluded(last_id), Bound::Unbounded);
                let entries =
                    server.stream(key, move |stream| stream.range(ids, Order::Ascending, PAGE)).await?;
                last_id = entries.last().map_or(last_id, |entry| entry.id);
                lines(by_rank(cursor, entries), |entry| {
                    let words = entry.fields.into_iter().flat_map(<[_; 2]>::from).map(word);
                    format!("{} {}", entry.id, Vec::from_iter(words).join(" "))
                })
            }
        };
        page.items.iter().try_for_each(|line| writeln!(output, "{line}"))?;
        cursor = page.next;
        if cursor == 0 {
            return Ok(output.flush()?);
        }
    }
}

fn print_string(value: &[u8]) -> io::Result<()> {
    let mut output = io::stdout();
    output.write_all(value)?;
    // A file or a pipe gets the exact bytes.
    if io::IsTerminal::is_terminal(&output) {
        writeln!(output)?;
    }
    output.flush()
}

pub fn put(PutArgs { target: KeyArgs { pool, key }, value, ttl }: PutArgs) -> Result<()> {
    let value = value.map_or_else(read_value, |value| Ok(value.into_vec()))?;
    pool.with_server(async |server| {
        let expiry = ttl.map_or(client::Expiry::Never, client::Expiry::After);
        Ok(server.put_expiring(key.into_vec(), value, expiry).await?)
    })
}

pub fn delete(KeyArgs { pool, key }: KeyArgs) -> Result<()> {
    let was_present = pool.with_server(async |server| Ok(server.delete(key.into_vec()).await?))?;
    Ok(writeln!(io::stdout(), "{}", u8::from(was_present))?)
}

/// Reads one byte past the limit, so that too large a value is refused rather than cut short.
fn read_value() -> io::Result<Vec<u8>> {
    let mut value = Vec::new();
    io::stdin().take(client::VALUE_BYTES_MAX as u64 + 1).read_to_end(&mut value)?;
    Ok(value)
}
