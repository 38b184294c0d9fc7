//! A copy that takes only what has changed since the last cut must be the pool at one instant all the same.

use client::Server;

use super::super::restores::restore;
use super::*;
use crate::differences::Duplicate;
use crate::forks::copy;

fn numbers(duplicate: &Duplicate) -> Contents {
    let pairs = duplicate.contents().into_iter();
    pairs.map(|(key, item)| (String::from_utf8_lossy(&key).into(), number(&item.value))).collect()
}

async fn catch_up(duplicate: &mut Duplicate, server: &Server) -> Result<usize, String> {
    duplicate.catch_up(server, 8, async |_| true).await.map_err(|error| error.to_string())
}

async fn put_each(server: &Server, keys: std::ops::Range<usize>, value: i64) -> Result<(), String> {
    for key in keys {
        said(server.put(format!("key{key}"), value.to_string()).await)?;
    }
    Ok(())
}

async fn has_just(
    duplicate: &mut Duplicate,
    server: &Server,
    keys: std::ops::Range<usize>,
    value: i64,
) -> Result<(), String> {
    catch_up(duplicate, server).await?;
    let contents = numbers(duplicate);
    require(contents == keys.map(|key| (format!("key{key}"), value)).collect(), &format!("{contents:?}"))
}

#[test]
fn differences_under_traffic_restarts_deaths_and_doublings_are_each_of_one_instant() {
    let adjust = |recipe: &mut Recipe| {
        few_buckets(recipe);
        (recipe.mender.levels_max, recipe.mender.occupied_share_max) = (2, 2.0);
    };
    play_on(adjust, async |pool, Caller { server, .. }| {
        let ((traffic, mut nodes), world) = (Traffic::start_all(pool).await?, &pool.world);
        let (mut duplicate, mut successes) = (Duplicate::default(), 0);
        while successes < 24 || server.node().map().level() < 2 {
            let trouble = async |_| {
                match world.dice.below(24) {
                    0 if pool.map().is_some_and(|map| is_all_active(&map)) => {
                        restart(pool, &pool.network.boxes[world.dice.below(3)..][..1]);
                    }
                    1..4 => {
                        server.node().era().leases().for_each(|it| it.ask_for_level(successes / 8));
                        world.sleep(ms(100)).await;
                    }
                    _ => {}
                }
                true
            };
            let began = world.now();
            if duplicate.catch_up(&server, world.dice.pick(&[1, 8]), trouble).await.is_ok() {
                traffic.judge(&numbers(&duplicate), began, world.now())?;
                successes = (successes + 1).min(24);
            }
            let place = world.dice.below(nodes.len());
            pool.kill(&nodes[place]);
            all_active(pool).await?;
            nodes[place] = traffic.start_nth(pool, place).await?;
        }
        Ok(())
    });
}

#[test]
fn a_difference_has_only_the_buckets_whose_keys_values_or_deadlines_have_changed() {
    let adjust = |recipe: &mut Recipe| {
        few_buckets(recipe);
        (recipe.geometry.buckets_per_partition, recipe.mender.levels_max) = (32, 0);
    };
    play_on(adjust, async |pool, Caller { server, .. }| {
        let mut duplicate = Duplicate::default();
        put_each(&server, 0..40, 1).await?;
        has_just(&mut duplicate, &server, 0..40, 1).await?;
        restart(pool, &pool.network.boxes);
        pool.eventually(ms(5000), async || said(server.get("key0").await)).await?;
        all_active(pool).await?;
        require(catch_up(&mut duplicate, &server).await? == 0, "a power loss has changed buckets")?;

        let expire = |update: &mut Update| update.expire("key1", Expiry::After(Duration::from_secs(3600)));
        said(server.update(["key1"], expire).await)?;
        require(catch_up(&mut duplicate, &server).await? == 1, "a deadline is not one bucket's change")?;
        require(duplicate.contents()[&b"key1"[..]].expires_at.is_some(), "the deadline is missing")?;

        for key in 0..40 {
            said(server.delete(format!("key{key}")).await)?;
        }
        // The scrub folds the empty buckets meanwhile.
        pool.world.sleep(ms(3000)).await;
        has_just(&mut duplicate, &server, 0..0, 0).await?;
        require(catch_up(&mut duplicate, &server).await? == 0, "an empty pool has changed")
    });
}

/// With no mender, nobody drops what was kept, and the buckets stay in the states that the first pass has read.
#[test]
fn a_write_just_after_one_cut_is_in_the_next_difference() {
    play_on(few_buckets, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        let (mut duplicate, mut has_written) = (Duplicate::default(), false);
        put_each(&server, 0..24, 1).await?;
        let write =
            async |_| std::mem::replace(&mut has_written, true) || put_each(&server, 0..24, 2).await.is_ok();
        duplicate.catch_up(&server, 1, write).await.map_err(|error| error.to_string())?;
        require(numbers(&duplicate).values().all(|&it| it == 1), "it has a write from after its cut")?;
        has_just(&mut duplicate, &server, 0..24, 2).await
    });
}

#[test]
fn what_a_failed_pass_has_handed_over_comes_again() {
    play_on(few_buckets, async |_, Caller { server, .. }| {
        let mut duplicate = Duplicate::default();
        for value in [1, 2] {
            put_each(&server, 0..24, value).await?;
            let outcome = duplicate.catch_up(&server, 8, async |_| false).await;
            require(outcome == Err(ExportError::Stopped), "it was not stopped")?;
            has_just(&mut duplicate, &server, 0..24, value).await?;
        }
        Ok(())
    });
}

/// The coordinator sleeps through one cut, takes one step, and sleeps through the next. If that step commits, the other
/// bucket has another value in the same state.
#[test]
fn a_difference_has_the_key_whose_intent_was_decided_in_another_bucket() {
    play_on(few_buckets, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let mut duplicate = Duplicate::default();
        for nth in 4..=7 {
            done(pool.workload.call(&caller, transfer(0, 1)).await)?;
            let coordinator = begin_and_sleep(pool, transfer(0, 1), nth, ms(400)).await?;
            let (sleeper, swaps) = (coordinator.process.clone(), Cell::new(0));
            let asleep_again = upon(pool, move |pool, access, place| {
                swaps.update(|it| {
                    it + usize::from(Rc::ptr_eq(access.sender, &sleeper) && swaps_head(access, place))
                });
                (swaps.get() == 9 - nth).then(|| sleeper.pause_until(pool.world.now() + ms(60_000))).is_some()
            });
            catch_up(&mut duplicate, &caller.server).await?;
            asleep_again.await?;
            catch_up(&mut duplicate, &caller.server).await?;
            let contents = numbers(&duplicate);
            require(contents.values().sum::<i64>() == 0, &format!("{contents:?}"))?;
            pool.kill(&coordinator);
        }
        Ok(())
    });
}

/// Both histories go on from one copy by the same steps, so their states get the same ranks.
#[test]
fn a_difference_across_a_restore_has_the_states_whose_ranks_repeat() {
    let adjust = |recipe: &mut Recipe| {
        few_buckets(recipe);
        (recipe.client.timeout, recipe.mender.levels_max, recipe.age) = (ms(60_000), 0, None);
    };
    super::super::timelines::play_unaudited(6, adjust, async |pool, Caller { server, .. }| {
        put_each(&server, 0..24, 1).await?;
        let (images, mut duplicate) = (copy(pool), Duplicate::default());
        for value in 2..5 {
            restore(pool, &images).await?;
            let (node, Caller { server, .. }) = another_server(pool).await?;
            put_each(&server, 0..24, value).await?;
            has_just(&mut duplicate, &server, 0..24, value).await?;
            pool.kill(&node);
        }
        Ok(())
    });
}
