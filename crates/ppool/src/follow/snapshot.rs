//! Makes the pool equal to a snapshot, whatever it held.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{BufReader, Seek};

use anyhow::Result;
use bytes::Bytes;
use client::Server;
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};

use super::args::FollowArgs;
use super::group::Standing;
use super::mark::Mark;
use super::warden::Warden;
use crate::backup::calls::{CALL_TIME_MAX, CALLS_IN_FLIGHT_MAX};
use crate::backup::{self, Source};
use crate::options::patiently;

/// Returns the keys that are [fleeting](Standing::Fleeting). A snapshot that is unfit changes nothing.
pub fn load(args: &FollowArgs, file: File, mark: &Mark, warden: &Warden) -> Result<HashMap<Bytes, Standing>> {
    // A source under `rdbchecksum no` sends its replicas none either.
    let mut source = Source::of(file.try_clone()?, true)?;
    let count = backup::name_unfit_keys(&mut source, args.leave_out_unfit)?;
    let pool = &args.common.pool;
    let may_have_keys =
        pool.with_server(async |server| mark.claim(&server.with_timeout(CALL_TIME_MAX), args.replace).await)?;

    // The names themselves could take far more memory.
    let hashers = [RandomState::new(), RandomState::new()];
    let digest = |key: &[u8]| hashers.each_ref().map(|hasher| hasher.hash_one(key));
    let (mut held, mut fleeting) = (HashSet::default(), HashMap::default());
    (&file).rewind()?;
    let mut reader = rdb::Reader::new(BufReader::new(&file), u64::MAX)?;
    while let Some(rdb::Key { database, name, expires_at_ms, value }) = reader.next_key()? {
        let (key, mut standing) = (Bytes::from(name), Standing::of(&value, expires_at_ms));
        match backup::records(&key, expires_at_ms, value) {
            _ if database != 0 => continue,
            Ok(records) => held.extend(records.first().map(|_| digest(&key))),
            Err(_) => standing = Standing::FLEETING,
        }
        fleeting.extend((standing != Standing::Sure).then_some((key, standing)));
    }
    source.replaces_with_expired = true;
    warden.unfenced(mark, |curfew| {
        if may_have_keys {
            pool.with_server(async |server| {
                let server = server.with_timeout(CALL_TIME_MAX).with_curfew(Some(curfew.clone()));
                delete_unless(&server, |key| held.contains(&digest(key))).await
            })?;
        }
        backup::load(&args.common, source, count, None, None, Some(curfew)).map(|()| fleeting)
    })
}

pub async fn delete_unless(server: &Server, stays: impl Fn(&[u8]) -> bool) -> Result<()> {
    let mut cursor = Some(0);
    while let Some(at) = cursor {
        let (next, keys) = patiently(|| server.scan(at, 4096)).await?;
        let delete = async |key: &Bytes| patiently(|| server.delete(key.clone())).await.map(drop);
        let deletes = stream::iter(keys.iter().filter(|key| !stays(key))).map(delete);
        deletes.buffer_unordered(CALLS_IN_FLIGHT_MAX).try_collect::<()>().await?;
        cursor = (next != 0).then_some(next);
    }
    Ok(())
}
