//! A watermark names no bucket, and a doubling moves keys to another.

use client::internal::Recency;

use super::growth::{first_key_in, has_doubled, one_partition_of_many_keys, start_growing_mender};
use super::*;

/// The parent takes more writes than the child, so its seq is the higher.
#[test]
fn a_parents_watermark_covers_no_later_write_of_a_key_that_moves() {
    play_on(one_partition_of_many_keys, async |pool, caller| {
        let [stays, moves] = [0, 1].map(|index| first_key_in(pool, index));
        let (server, name, is_over) = (&caller.server, pool.workload.name(moves), Cell::new(false));
        let double = async {
            pool.world.sleep(ms(50)).await;
            kill_all(pool, Role::Mender);
            start_growing_mender(pool);
            let doubled = has_doubled(pool).await;
            pool.world.sleep(ms(50)).await;
            is_over.set(true);
            doubled
        };
        let write = async {
            let mut watermarks = Vec::new();
            while !is_over.get() {
                for _ in 0..3 {
                    put(pool, &caller, stays).await;
                }
                watermarks.extend(server.known_committed(&name, Recency::Latest).await);
                if done(put(pool, &caller, moves).await).is_ok()
                    && let Ok(found) = server.find(&name).await
                {
                    let covering = watermarks.iter().find(|it| it.covers(server.sight(&found)));
                    require(
                        covering.is_none(),
                        &format!("{covering:?} covers the later {:?}", server.sight(&found)),
                    )?;
                }
                pool.world.sleep(ms(2)).await;
            }
            let generations = Vec::from_iter(watermarks.iter().map(|it| it.rank.generation()));
            require(generations.first() < generations.last(), "no watermarks from both sides of the doubling")
        };
        let (doubled, written) = futures::join!(double, write);
        doubled.and(written)
    });
}
