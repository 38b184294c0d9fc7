//! No call lacks room in a pool that is under 80% full.

use client::{Error, Update};
use replica::Outlook;

use super::room::adjust;
use super::*;

fn percent_live(pool: &Pool) -> u64 {
    pool.anatomy(&pool.network.boxes[0]).live_bytes() * 100 / pool.plan.capacity_bytes()
}

/// Returns the keys.
async fn fill_to(pool: &Pool, caller: &Caller, percent: u64) -> Result<Vec<String>, String> {
    pool.auditor.is_hasty.set(true);
    let mut keys = Vec::new();
    while percent_live(pool) < percent {
        keys.push(format!("key{}", keys.len()));
        caller.server.put(keys[keys.len() - 1].clone(), vec![0; 900]).await.map_err(|it| it.to_string())?;
    }
    Ok(keys)
}

/// It overwrites the pool three times over meanwhile.
#[test]
fn puts_go_on_while_meta_is_frozen() {
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        recipe.mender.patience = ms(1000);
    };
    play_on_seeds(3, adjust, async |pool, caller| {
        let keys = fill_to(pool, &caller, 78).await?;
        pool.with_role(Role::Meta)
            .iter()
            .for_each(|it| it.process.pause_until(pool.world.now() + ms(600_000)));
        for key in keys.iter().cycle().take(3 * keys.len()) {
            let put = caller.server.put(key.clone(), vec![1; 900]);
            put.await.map_err(|error| format!("a put ends as {error:?}"))?;
        }
        Ok(())
    });
}

/// Nobody has run out of room, so nobody asks. A large box would take too long to sweep from then on.
#[test]
fn the_mender_stands_in_before_the_room_is_gone() {
    play_on_seeds(3, adjust, async |pool, caller| {
        let keys = fill_to(pool, &caller, 60).await?;
        kill_all(pool, Role::Meta);
        let room =
            || pool.anatomy(&pool.network.boxes[0]).segments().map(|it| it.room_in(Tier::Put)).sum::<u64>();
        for key in &keys {
            caller.server.put(key.clone(), vec![1; 900]).await.map_err(|it| it.to_string())?;
            pool.world.sleep(ms(100)).await;
            require(room() > 0, "the free list has run out")?;
        }
        Ok(())
    });
}

/// It waits for room that is on its way, and sleeps between asking for meta's beat and seeing that unchanged.
#[test]
fn a_server_does_not_take_its_own_pause_for_the_silence_of_meta() {
    // Otherwise its lease would be revoked, and its segments come back.
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        (recipe.meta.grace_patience, recipe.client.timing.hang_up_after) = (ms(12_000), ms(3000));
    };
    for (pause, timeout) in [(400, 420), (400, 480), (1300, 2000)] {
        play_on_seeds(3, adjust, async move |pool, caller| {
            pool.network.boxes.iter().for_each(|model| hog(pool, &caller, model, |tier| tier > Tier::Put));
            let (last_seen, began) = (Cell::new(0), pool.world.now());
            let sleeps = upon(pool, move |pool, access, _| {
                let is_look = is_from(access, Role::Server) && access.verb.span().0 == Outlook::ADDRESS;
                let seen = access.target.word(Outlook::ADDRESS);
                let strikes = is_look && last_seen.replace(seen) == seen && pool.world.now() > began + ms(50);
                strikes.then(|| access.sender.pause_until(pool.world.now() + ms(pause))).is_some()
            });
            let hasty = caller.server.with_timeout(ms(timeout));
            let (slept, put) = futures::join!(sleeps, hasty.put("key", "x"));
            slept.and(require(put != Err(Error::Full), "a put is told that an empty pool is full"))
        });
    }
}

/// Tiny values fill the pool, and every other one is deleted. That leaves holes which hold next to nothing.
#[test]
fn the_room_of_tiny_values_that_are_deleted_comes_back() {
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        (recipe.meta.marks_max, recipe.client.tag_keys_max, recipe.mender.levels_max) = (100_000, 256, 0);
        recipe.geometry.buckets_per_partition = 1024;
        recipe.region_bytes += 96 << 10;
    };
    play_on_seeds(2, adjust, async |pool, caller| {
        pool.auditor.is_hasty.set(true);
        let keys = |tag: usize| ('A'..='X').map(move |letter| format!("{{{tag:04}}}{letter}"));
        // A bucket has room for only two such tags.
        let mut buckets = std::collections::BTreeSet::new();
        let is_alone =
            |tag: &usize| buckets.insert(pool.plan.geometry.locate(format!("{{{tag:04}}}").as_bytes()).0);
        let mut tags = Vec::new();
        for tag in (0..10_000).filter(is_alone).take_while(|_| percent_live(pool) < 89) {
            let put =
                move |update: &mut Update| keys(tag).for_each(|key| update.put(&key, "seventeen bytes.."));
            caller.server.update(keys(tag), put).await.map_err(|it| format!("the fill ends as {it:?}"))?;
            tags.push(tag);
        }
        for &tag in &tags {
            let delete =
                move |update: &mut Update| keys(tag).step_by(2).for_each(|key| _ = update.delete(&key));
            caller.server.update(keys(tag), delete).await.map_err(|it| format!("a delete ends as {it:?}"))?;
        }
        fill_to(pool, &caller, 79).await?;
        caller
            .server
            .put("large", vec![0; 8000])
            .await
            .map_err(|it| format!("a large put ends as {it:?}"))?;
        for key in tags.into_iter().flat_map(|tag| keys(tag).skip(1).step_by(2)) {
            let value = caller.server.get(key).await.map_err(|it| it.to_string())?;
            require(
                value.is_some_and(|it| it.value[..] == *b"seventeen bytes.."),
                "a key has lost its value",
            )?;
        }
        Ok(())
    });
}
