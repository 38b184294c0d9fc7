//! What must not wait: gets beside a slow disk.

use super::*;
use crate::machine::Hang;

#[test]
fn gets_do_not_wait_behind_a_put_that_waits_for_the_disks() {
    play_on(
        |recipe| recipe.on_disk = true,
        async |pool, caller| {
            lone_key(pool, &caller).await;
            let until = pool.world.now() + ms(450);
            pool.network
                .boxes
                .iter()
                .for_each(|model| model.hang.set(Hang { until, spares_clean_bytes: true }));
            let later_get = async {
                // By then the put has given up on its primary, and is stuck on another box too.
                pool.world.sleep(ms(150)).await;
                done(get(pool, &caller, 0).await)?;
                require(pool.world.now() < until, "the get waited for the disks")
            };
            futures::join!(put(pool, &caller, 0), later_get).1
        },
    );
}
