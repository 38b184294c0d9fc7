//! Makes the pool equal to a snapshot, whatever it held.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{BufReader, Seek};

use anyhow::{Result, ensure};
use bytes::Bytes;
use client::internal::Curfew;
use client::{Database, Server};
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};

use super::args::FollowArgs;
use super::cluster::{RESHARDED, Shard};
use super::standings::Standing;
use crate::backup::calls::{CALL_TIME_MAX, CALLS_IN_FLIGHT_MAX};
use crate::backup::{self, Source};
use crate::options::patiently;
use crate::role::Role;

/// One that the pool can hold.
pub struct Snapshot {
    source: Source,
    count: u64,
    /// The digests of its keys. The names themselves could take far more memory.
    held: HashSet<[u64; 2]>,
    hashers: [RandomState; 2],
    pub fleeting: HashMap<Bytes, Standing>,
}

impl Snapshot {
    /// It changes nothing.
    pub fn survey(args: &FollowArgs, file: File, shard: Option<&Shard>) -> Result<Snapshot> {
        let mut source = Source::of(file.try_clone()?)?;
        source.replaces_with_expired = true;
        let count = backup::name_unfit_keys(&mut source, args.leave_out_unfit)?;
        let (held, hashers, fleeting) = Default::default();
        let mut snapshot = Snapshot { source, count, held, hashers, fleeting };
        (&file).rewind()?;
        let mut reader = backup::reader(BufReader::new(&file))?;
        while let Some(rdb::Key { database, name, expires_at_ms, value }) = reader.next_key()? {
            let Some(key) = Database::new(database).map(|database| database.key(&name)) else { continue };
            ensure!(shard.is_none_or(|shard| shard.has(&key)), RESHARDED);
            if Role::of(&key) == Role::Mark {
                continue;
            }
            let mut standing = Standing::of(&value, expires_at_ms);
            match backup::records(&key, expires_at_ms, value) {
                Ok(records) => snapshot.held.extend(records.first().map(|_| snapshot.digest(&key))),
                Err(_) => standing = Standing::FLEETING,
            }
            snapshot.fleeting.extend((standing != Standing::Sure).then_some((key, standing)));
        }
        Ok(snapshot)
    }

    fn digest(&self, key: &[u8]) -> [u64; 2] {
        self.hashers.each_ref().map(|hasher| hasher.hash_one(key))
    }

    /// If it fails, it can be run again.
    pub fn load(
        &self,
        args: &FollowArgs,
        shard: Option<&Shard>,
        may_have_keys: bool,
        curfew: &Curfew,
    ) -> Result<()> {
        if may_have_keys {
            args.common.pool.with_server(async |server| {
                let server = server.with_timeout(CALL_TIME_MAX).with_curfew(Some(curfew.clone()));
                delete_unless(&server, shard, |key| self.held.contains(&self.digest(key))).await
            })?;
        }
        backup::load(&args.common, &self.source, self.count, None, None, Some(curfew.clone()))
    }
}

/// It leaves the keys of other shards alone.
pub async fn delete_unless(
    server: &Server,
    shard: Option<&Shard>,
    stays: impl Fn(&[u8]) -> bool,
) -> Result<()> {
    let mut cursor = Some(0);
    while let Some(at) = cursor {
        let (next, keys) = patiently(|| server.scan(at, 4096)).await?;
        let delete = async |key: &Bytes| patiently(|| server.delete(key.clone())).await.map(drop);
        let deletes =
            stream::iter(keys.iter().filter(|key| shard.is_none_or(|it| it.has(key)) && !stays(key)))
                .map(delete);
        deletes.buffer_unordered(CALLS_IN_FLIGHT_MAX).try_collect::<()>().await?;
        cursor = (next != 0).then_some(next);
    }
    Ok(())
}
