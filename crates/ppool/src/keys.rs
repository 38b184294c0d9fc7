//! `get`, `put` and `del`: one operation from the shell.

use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStringExt;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;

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
    let Some(item) = pool.with_server(async |server| Ok(server.get(&key.into_vec()).await?))? else {
        complain("no such key");
        return Ok(ExitCode::FAILURE);
    };
    let mut output = io::stdout();
    if item.kind == client::ValueKind::HASH {
        for (field, value) in gateway::decode_hash(item.value) {
            writeln!(output, "{} {}", field.escape_ascii(), value.escape_ascii())?;
        }
        return Ok(ExitCode::SUCCESS);
    }
    output.write_all(&item.value)?;
    // A file or a pipe gets the exact bytes.
    if io::IsTerminal::is_terminal(&output) {
        writeln!(output)?;
    }
    output.flush()?;
    Ok(ExitCode::SUCCESS)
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
