//! Keys beside those of the history, which fill a pool and whose values change size.

use bytes::Bytes;
use client::{Error, Server};
use futures::future::{join_all, try_join_all};
use layout::FULL_PERCENT;

use crate::endings::{RECOVERY_LIMIT, any_caller};
use crate::pool::Pool;
use crate::recipe::ms;

const SIZES: [usize; 6] = [100, 130, 300, 500, 1500, 4000];
const BATCH: usize = 8;

/// The keys that are present, each with the length of its value.
#[derive(Default)]
pub struct Ballast {
    keys: Vec<(Bytes, usize)>,
    made: usize,
}

fn value_of(key: &[u8], length: usize) -> Bytes {
    key.iter().copied().cycle().take(length).collect()
}

/// Of the fullest box.
fn live_bytes(pool: &Pool) -> u64 {
    let map = pool.map();
    let members = pool
        .network
        .boxes
        .iter()
        .filter(|it| map.as_ref().is_some_and(|map| map.find(&it.address).is_some()));
    members.map(|model| pool.anatomy(model).live_bytes()).max().unwrap_or(0)
}

/// A run ends with a put of key 0, which must be done. So this drops the new `keys` that would leave its bucket too few
/// entries for that.
fn spare_last_put<'a>(
    pool: &Pool,
    keys: &mut Vec<Bytes>,
    length: usize,
    present: impl Iterator<Item = &'a (Bytes, usize)>,
) {
    let geometry = &pool.plan.geometry;
    let (bucket, _) = geometry.locate(&pool.workload.name(0));
    let parts_there =
        |key: &[u8], length| if geometry.locate(key).0 == bucket { geometry.parts(length) } else { 0 };
    let taken: usize = present.map(|(key, length)| parts_there(key, *length)).sum();
    let mut entries_left =
        geometry.entries_max().saturating_sub(taken + geometry.parts(pool.recipe.mix.value_bytes_max));
    keys.retain(|key| {
        entries_left.checked_sub(parts_there(key, length)).map(|left| entries_left = left).is_some()
    });
}

impl Ballast {
    /// Writes values of one size until they take `percent` of a box. Older keys make way, at random, whenever the pool
    /// would be fuller than the guide allows. Meta and a mender must be up, and no call may lack room.
    pub async fn pour(&mut self, pool: &Pool, percent: u64) -> Result<(), String> {
        let server = pool.eventually(RECOVERY_LIMIT, async || any_caller(pool)).await?.server;
        let dice = &pool.world.dice_of("ballast");
        let length = dice.pick(&SIZES);
        let cost = |length: usize| (length + 80 * pool.plan.geometry.parts(length) + 56) as u64;
        let count = (4096 / length).clamp(1, BATCH);
        let batch_bytes = cost(length) * count as u64;
        let limit_bytes = pool.plan.capacity_bytes() * FULL_PERCENT / 100 - batch_bytes;
        pool.auditor.is_hasty.set(true);
        let mut old = std::mem::take(&mut self.keys);
        for _ in 0..pool.plan.capacity_bytes() * percent / 100 / batch_bytes {
            let mut excess_bytes = live_bytes(pool).saturating_sub(limit_bytes);
            let mut leaving = Vec::new();
            while excess_bytes > 0 && !old.is_empty() {
                let (key, length) = old.swap_remove(dice.below(old.len()));
                excess_bytes = excess_bytes.saturating_sub(length as u64);
                leaving.push((key, length));
            }
            if excess_bytes > 0 {
                break;
            }
            for batch in leaving.chunks(BATCH) {
                try_join_all(batch.iter().map(|(key, length)| take_out(&server, key, *length))).await?;
            }
            let mut keys: Vec<Bytes> =
                (self.made..).take(count).map(|it| format!("ballast{it}").into()).collect();
            self.made += count;
            spare_last_put(pool, &mut keys, length, self.keys.iter().chain(&old));
            let outcomes =
                join_all(keys.iter().map(|key| server.put(key.clone(), value_of(key, length)))).await;
            for (key, outcome) in keys.into_iter().zip(outcomes) {
                match outcome {
                    Ok(()) => self.keys.push((key, length)),
                    // Its bucket has all the entries that it can hold.
                    Err(Error::Invalid(_)) => {}
                    Err(error) => {
                        return Err(format!("a pool that has room refuses {length} bytes: {error:?}"));
                    }
                }
            }
        }
        pool.auditor.is_hasty.set(false);
        self.keys.extend(old);
        pool.count("changes of size", 1);
        Ok(())
    }

    pub async fn discard(self, pool: &Pool) -> Result<(), String> {
        let server = any_caller(pool)?.server;
        pool.auditor.is_hasty.set(true);
        for batch in self.keys.chunks(BATCH) {
            try_join_all(batch.iter().map(|(key, length)| take_out(&server, key, *length))).await?;
        }
        pool.auditor.is_hasty.set(false);
        Ok(())
    }
}

async fn take_out(server: &Server, key: &Bytes, length: usize) -> Result<(), String> {
    let got = server.get(key).await.map_err(|error| format!("a get of ballast ends as {error:?}"))?;
    if got.map(|item| item.value) != Some(value_of(key, length)) {
        return Err(format!("{key:?} has lost its value"));
    }
    server
        .delete(key.clone())
        .await
        .map(drop)
        .map_err(|it| format!("a pool that has room refuses a delete: {it:?}"))
}

/// Cuts the holes of the free lists small, again and again until `stop`, so that any seed's writes may lie in pieces.
pub async fn keep_perforating(pool: &Pool, stop: impl Fn() -> bool) {
    while !stop() {
        let running = pool.network.boxes.iter().filter(|model| pool.map_on(model).is_some());
        running.for_each(|model| pool.anatomy(model).perforate(&pool.world.dice_of("holes")));
        pool.world.sleep(ms(10)).await;
    }
}
