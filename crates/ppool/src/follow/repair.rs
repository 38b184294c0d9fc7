//! Stores stale keys as the source has dumped them.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use client::internal::expiry_at_ms;
use client::{Database, Server};
use gateway::replay::Write;

use super::group::Group;
use super::mark::Mark;
use super::names::place_of;
use super::source::Dump;
use super::standings::Standing;
use super::steps;
use super::units::Unit;
use crate::backup;
use crate::options::patiently;
use crate::role::quoted;
use crate::say::say;

/// Keys with their records. An absent key has none.
pub type Rest = Vec<(Bytes, Vec<backup::Entry>)>;

/// Returns the standing of each key once the rest has been [imported](import). They change at one instant, if one step
/// can hold them.
pub async fn repair(
    server: &Server,
    dumps: Vec<Dump>,
    mark: &Mark,
    leaves_out: bool,
) -> Result<(Vec<(Bytes, Standing)>, Rest)> {
    let (mut units, mut fit, mut standings) = (Vec::new(), foldhash::HashMap::default(), Vec::new());
    for Dump { key, payload, expires_at_ms } in dumps {
        let mut unit = deletion(&key);
        let mut standing = Standing::Sure;
        if let Some(payload) = payload {
            let value = value_in(&key, &payload)?;
            standing = Standing::of(&value, expires_at_ms);
            match backup::records(&key, expires_at_ms, value) {
                Ok(records) => {
                    unit = restoration(&key, payload, expires_at_ms);
                    fit.insert(key.clone(), records);
                }
                Err(kind) => {
                    leave_out(&key, kind, leaves_out)?;
                    standing = Standing::FLEETING;
                }
            }
        }
        units.extend((key.len() <= client::KEY_BYTES_MAX).then_some(unit));
        standings.push((key, standing));
    }
    let outcome = steps::apply(server, Group::new(units, |_| Standing::Sure), Some(mark)).await?;
    let stale = outcome.into_iter().filter(|&(_, standing)| standing == Standing::Stale);
    Ok((standings, stale.map(|(key, _)| (key.clone(), fit.remove(&key).unwrap_or_default())).collect()))
}

pub fn value_in(key: &[u8], payload: &[u8]) -> Result<rdb::Value> {
    let value = rdb::restore(payload, &mut rdb::Room(u64::MAX)).and_then(Result::ok);
    value.with_context(|| format!("cannot read what DUMP gives for {}", quoted(key)))
}

/// For a key of a `kind` that a pool cannot hold.
pub fn leave_out(key: &[u8], kind: &str, may: bool) -> Result<()> {
    let name = quoted(key);
    ensure!(may, "a pool cannot hold {name} ({kind}); see --leave-out-unfit");
    say!("cannot take {name} ({kind})")
}

/// For what is too large for RESTORE, or has ended unknown.
pub async fn import(server: &Server, rest: &Rest) -> Result<()> {
    for (key, records) in rest {
        let name = || format!("cannot store {}", quoted(key));
        match &records[..] {
            [whole] => backup::store(server, whole, backup::Manner::Replace).await.with_context(name)?,
            pieces => backup::import_large(server, || Ok(pieces.iter().cloned().map(Ok))).await?,
        }
        // Neither touches the old value of a key that is absent, or of a large collection that has expired.
        if records.iter().all(|record| server.has_passed(record.expires_at_ms)) {
            patiently(|| server.put_expiring(key.clone(), "", expiry_at_ms(Some(1))))
                .await
                .with_context(name)?;
            patiently(|| server.delete(key.clone())).await.with_context(name)?;
        }
    }
    Ok(())
}

fn unit(database: Database, commands: &[&[Bytes]]) -> Unit {
    let writes =
        commands.iter().map(|words| Write::new(database, words.to_vec()).expect("the pool has this command"));
    Unit::of(writes.collect())
}

/// It writes even if the key is absent, for only a write keeps one whose answer was lost from being applied later.
fn deletion(key: &Bytes) -> Unit {
    let (database, name) = place_of(key);
    unit(
        database,
        &[&["SET".into(), key.slice_ref(name), Bytes::new()], &["DEL".into(), key.slice_ref(name)]],
    )
}

fn restoration(key: &Bytes, payload: Bytes, expires_at_ms: Option<u64>) -> Unit {
    let deadline = expires_at_ms.unwrap_or(0).to_string().into();
    let (bytes, (database, name)) = (payload.len() as u64, place_of(key));
    let words = ["RESTORE".into(), key.slice_ref(name), deadline, payload, "REPLACE".into(), "ABSTTL".into()];
    Unit { bytes, ..unit(database, &[&words]) }
}
