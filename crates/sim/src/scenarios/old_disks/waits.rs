//! How long `trust-disk` and calls take beside a box that is silent or late.

use layout::Scratch;

use super::*;
use crate::machine::Hang;

#[test]
fn trust_disk_waits_only_once_for_a_silent_box() {
    for spares_clean_bytes in [Some(false), Some(true), None] {
        play_on_seeds(3, bare, async move |pool, caller| {
            let (world, [doubted, _, silent]) = (&pool.world, [0, 1, 2].map(|it| &pool.network.boxes[it]));
            done(put(pool, &caller, 0).await)?;
            let until = world.now() + ms(60_000);
            match spares_clean_bytes {
                Some(spares_clean_bytes) => silent.hang.set(Hang { until, spares_clean_bytes }),
                None => pool.network.cut(None, Some(silent.process()), until),
            }
            world.sleep(ms(3000)).await;
            doubted.lose_power(world);
            // Clean bytes can still be read on a disk that hangs.
            flip_two_bits(silent, pool.map().and_then(|it| it.series(id(0))).ok_or("no map")?.note_address());
            doubted.boot(world);
            let (began, addresses) = (world.now(), pool.addresses());
            let trusted = Scratch::of(doubted.greeting()).trusted;
            let pleads = upon(
                pool,
                move |_, access, _| matches!(access.verb, Verb::Write { address, .. } if address == trusted),
            );
            let command = mender::admin::trust_disk(pool.operator(), &addresses, &doubted.address);
            let (outcome, pleaded_at) = futures::join!(command, async { pleads.await.map(|_| world.now()) });
            outcome.map_err(|it| it.to_string())?;
            let [before, after] = [pleaded_at.clone()? - began, world.now() - pleaded_at?];
            require(
                before < ms(2500) && after < ms(2000),
                &format!("it takes {before:?}, and then {after:?}"),
            )?;
            is_served(pool).await
        });
    }
}

/// The third box is a witness of both others, and one round trip to it serves both checks.
#[test]
fn a_get_in_a_bare_pool_waits_for_one_round_trip_to_a_late_box() {
    for late in 0..3 {
        play_on_seeds(3, bare, async move |pool, caller| {
            let (world, each_way) = (&pool.world, ms(30));
            pool.network.distances.borrow_mut().insert(pool.network.boxes[late].address.clone(), each_way);
            for _ in 0..10 {
                done(put(pool, &caller, 0).await)?;
                done(get(pool, &caller, 0).await)?;
            }
            let began = world.now();
            done(get(pool, &caller, 0).await)?;
            let took = world.now() - began;
            require(took < each_way * 3, &format!("the get takes {took:?}"))
        });
    }
}
