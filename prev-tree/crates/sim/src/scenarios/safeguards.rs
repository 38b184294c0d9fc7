//! Rules of the mender and the clocks that another rule stands in front of. Each script looks at the rule's own effect.

use super::clocks::connected;
use super::*;
use crate::machine::Clock;
use crate::sale::{HOLD, HOUR_MS, pause_machine, start, strict};

#[test]
fn a_wall_clock_that_has_jumped_counts_until_the_next_check() {
    play_on(strict, async |pool, _| {
        let node = start(pool, Role::Server, 7, 0);
        let sleeper = connected(pool, &node).await?;
        pool.world.sleep(HOLD).await;
        pause_machine(pool, &[node], true).await;
        let latest_ms = sleeper.node().context.clock.now().unix_ms();
        require(latest_ms + 100 >= Clock::TRUE.unix_ms(pool.world.now()), "the true time is ruled out")
    });
}

#[test]
fn silence_alone_gives_outvoted_clocks_no_say() {
    play_on(strict, async |pool, _| {
        let _majority = [1, 2].map(|machine| start(pool, Role::Server, machine, 0));
        pool.world.sleep(HOLD).await;
        let sound = pool.nodes.borrow().clone();
        let fast = [7, 8].map(|machine| start(pool, Role::Server, machine, HOUR_MS));
        let server = connected(pool, &fast[0]).await?;
        pool.world.sleep(HOLD * 2).await;
        sound.iter().for_each(|node| node.process.pause_until(pool.world.now() + HOLD * 3));
        pool.world.sleep(HOLD * 2).await;
        let latest_ms = server.node().context.clock.now().unix_ms();
        require(latest_ms < Clock::TRUE.unix_ms(pool.world.now() + HOLD), "a fast clock counts again")
    });
}

fn with_an_idle_box(recipe: &mut Recipe) {
    one_partition(recipe);
    recipe.boxes = 4;
}

/// It dies whenever a bucket of it is read, so it never catches up, and no single absence is long enough.
#[test]
fn a_box_that_keeps_crashing_is_replaced() {
    let adjust = |recipe: &mut Recipe| {
        with_an_idle_box(recipe);
        recipe.mender.rebuild_after = ms(4000);
    };
    play_on(adjust, async |pool, caller| {
        let (world, sick) = (&pool.world, box_of(pool, Bucket::default(), Replica::C));
        let idle = pool.network.boxes[idle_box(&caller.server.node().map())?].clone();
        done(put(pool, &caller, 0).await)?;
        for _ in 0..15 {
            sick.lose_power(world);
            world.sleep(ms(1500)).await;
            if pool.map().is_some_and(|map| has_replica(&map, &idle)) {
                return Ok(());
            }
            sick.boot(world);
            let sick = sick.clone();
            upon(pool, move |pool, access, place| {
                let strikes = Rc::ptr_eq(access.target, &sick) && matches!(place, Place::Head { .. });
                strikes.then(|| sick.process().pause_until(pool.world.now() + ms(5000))).is_some()
            })
            .await?;
        }
        Err("its replica is not rebuilt".into())
    });
}

#[test]
fn no_move_ends_on_a_box_that_dies_during_the_consent() {
    play_on(with_an_idle_box, async |pool, caller| {
        let leaving = box_of(pool, Bucket::default(), Replica::A);
        let incoming = pool.network.boxes[idle_box(&caller.server.node().map())?].clone();
        done(put(pool, &caller, 0).await)?;
        pool.world.sleep(ms(100)).await;
        leave_request(&leaving, &Wish::Drain { address: leaving.address.clone() });
        let process = incoming.process();
        upon(pool, move |pool, access, _| {
            let board = layout::WorkBoard::of(access.target.greeting(), &pool.plan.geometry);
            let mut rulings = (0..pool.plan.geometry.arrays).map(|it| board.ruling(layout::Array(it)));
            let asks = is_cas(access) && rulings.any(|it| it == access.verb.span().0);
            asks.then(|| process.pause_until(pool.world.now() + ms(1000))).is_some()
        })
        .await?;
        incoming.lose_power(&pool.world);
        pool.world.sleep(ms(3000)).await;
        require(pool.map().is_some_and(|map| has_replica(&map, &leaving)), "the old replica is given up")
    });
}

#[test]
fn no_rack_has_most_witnesses_of_a_box_in_another() {
    for (boxes, racks) in [(4, 3), (5, 3), (6, 3), (7, 3), (8, 3), (5, 4)] {
        for has_witness_boxes in [false, true] {
            let adjust = |recipe: &mut Recipe| {
                (recipe.boxes, recipe.racks, recipe.has_witness_boxes) = (boxes, racks, has_witness_boxes);
            };
            play_on_seeds(1, adjust, async move |pool, _| {
                let map = pool.map().ok_or("there is no map")?;
                for ((_, own), (_, other)) in map.members().flat_map(|a| map.members().map(move |b| (a, b))) {
                    let (list, rack) =
                        (own.witnesses.current(), map.members_that(|_, it| it.rack == other.rack));
                    let is_spread = own.rack == other.rack || list.seats_of(rack) * 2 <= list.seats();
                    require(is_spread, &format!("{boxes} boxes in {racks} racks have the list {list:?}"))?;
                }
                Ok(())
            });
        }
    }
}

/// Two of three voters are left, and each has lost two of its three witnesses.
#[test]
fn no_map_is_shown_that_a_bare_majority_cannot_secure() {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        recipe.has_witness_boxes = true;
    };
    play_on(adjust, async |pool, _| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        let is_paced = |map: &Map| map.mending.bytes_per_s == Some(1 << 29);
        let pace = Wish::Pace { bytes_per_s: Some(1 << 29) };
        world.sleep(ms(1000)).await;
        [&boxes[2], &pool.network.witnesses[0]].iter().for_each(|model| model.lose_power(world));
        leave_request(&boxes[0], &pace);
        world.sleep(ms(3000)).await;
        require(!pool.map().is_some_and(|map| is_paced(&map)), "a map is shown that one image could undo")?;
        pool.network.witnesses[0].boot(world);
        world.sleep(ms(3000)).await;
        leave_request(&boxes[0], &pace);
        await_map(pool, "the map does not change though the witness is back", is_paced).await
    });
}

/// A server sleeps, and may be amid a round by the old lists.
#[test]
fn no_list_is_settled_while_a_sleeper_may_go_by_the_old_one() {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        (recipe.has_witness_boxes, recipe.spares) = (false, 1);
        recipe.client.timing.release_after = ms(60_000);
    };
    play_on(adjust, async |pool, caller| {
        done(put(pool, &caller, 0).await)?;
        kill_all(pool, Role::Meta);
        pool.world.sleep(ms(1000)).await;
        let passes = Vec::from_iter(caller.server.node().era().leases().map(|it| (it.box_id, it.pass)));
        require(passes.len() == 3, "the server lacks a lease")?;
        let key_of = |&(box_id, pass): &(layout::BoxId, fabric::wire::Pass)| {
            pool.network.boxes[box_id.index()].word(fabric::wire::lease_address(pass.slot))
        };
        let keys = Vec::from_iter(passes.iter().map(key_of));
        caller.process.pause_until(pool.world.now() + ms(60_000));
        let address = pool.network.boxes[3].address.clone();
        ask(pool, Wish::AddWitness { address, rack: String::new() }).await?;
        let has_grown =
            |it: &layout::Member| it.witnesses.is_settled() && it.witnesses.current().seats() == 3;
        await_map(pool, "the lists do not grow", |map| map.members().all(|it| has_grown(it.1))).await?;
        let is_revoked = passes.iter().map(key_of).zip(keys).all(|(now, then)| now != then);
        require(is_revoked, "the sleeper still has a lease")
    });
}

/// No mender is there to write the notch anew.
#[test]
fn a_server_undoes_a_flipped_bit_in_a_notch() {
    let adjust = |recipe: &mut Recipe| recipe.has_witness_boxes = true;
    play_on(adjust, async |pool, caller| {
        let (boxes, address) = (&pool.network.boxes, layout::Series::NOTCH_ADDRESS);
        kill_all(pool, Role::Mender);
        boxes[0].lose_power(&pool.world);
        pool.eventually(ms(5000), async || put_all(pool, &caller).await).await?;
        pool.world.sleep(ms(500)).await;
        boxes[1].damage(address, boxes[1].word(address) ^ 1 << pool.world.dice.below(64));
        done(put(pool, &caller, 0).await)
    });
}
