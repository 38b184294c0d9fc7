//! No box forgets. An author that is held up amid its write must still get its answer.

use super::*;

/// A get may finish the delete meanwhile.
#[test]
fn a_delete_that_stalls_gets_its_answer() {
    for (reached, for_ms) in (1..=3).flat_map(|reached| [(reached, 20), (reached, 300)]) {
        for is_met in [false, true] {
            Race::play(async move |race| {
                let pool = &race.pool;
                let meanwhile = async {
                    race.strands(&race.sleeper, &[0, 1, 2][..reached], ms(for_ms)).await?;
                    if is_met { done(get(pool, &race.rival, 0).await) } else { Ok(()) }
                };
                let (met, deleted) = futures::join!(meanwhile, pool.workload.call(&race.sleeper, delete(0)));
                met.and(done(deleted))
            });
        }
    }
}

/// Two deletes race. The winner on box 0 stalls, a get decides the race, and the loser's answer is late.
#[test]
fn a_delete_that_has_lost_its_race_costs_the_winner_no_answer() {
    Race::play(async |race| {
        let (pool, [reader]) = (&race.pool, race.others().await?);
        let delete = async |caller, key| done(pool.workload.call(caller, delete(key)).await);
        delete(&reader, 1).await?;
        pool.world.sleep(ms(20)).await;
        // Both look before any swap lands, even if one must first find room.
        for caller in [&race.sleeper, &race.rival] {
            hold_up_swaps(pool, &caller.process, race.boxes.to_vec(), ms(10));
        }
        let (contested, swaps) = (race.boxes[0].clone(), Cell::new(0));
        let both_have_swapped = upon(pool, move |pool, access, place| {
            if Rc::ptr_eq(access.target, &contested) && swaps_head(access, place) {
                let (now, is_winner) = (pool.world.now(), swaps.replace(swaps.get() + 1) == 0);
                access.sender.pause_until(now + ms(if is_winner { 300 } else { 50 }));
                if !is_winner {
                    pool.network.cut(Some(contested.process()), Some(access.sender.clone()), now + ms(150));
                }
            }
            swaps.get() == 2
        });
        let finish = async {
            both_have_swapped.await?;
            done(get(pool, &reader, 0).await)
        };
        let (found, one, other) = futures::join!(finish, delete(&race.sleeper, 0), delete(&race.rival, 0));
        found.and(one).and(other)
    });
}

/// Any box revokes a writer's lease at any of its swaps.
#[test]
fn a_lease_that_is_revoked_amid_a_write_costs_no_answer() {
    for (at, victim) in (0..3).flat_map(|at| (0..3).map(move |victim| (at, victim))) {
        for request in [INCREMENT, delete(0)] {
            Race::play(async move |race| {
                let revoke = race.revoker(&race.sleeper, victim);
                let (revoked, outcome) = futures::join!(
                    race.at_swap(&race.sleeper, at, move |_| revoke()),
                    race.pool.workload.call(&race.sleeper, request.clone())
                );
                revoked.and(done(outcome))?;
                race.reads_and_counts_on(&race.rival).await
            });
        }
    }
}

/// Box 1 has missed a put of key 0, whose value is damaged on box 2. Key 1 is sound on both.
#[test]
fn a_pair_serves_a_get_beside_a_damaged_value_that_one_of_them_lacks() {
    Race::play(async |race| {
        let (pool, [reader]) = (&race.pool, race.others().await?);
        race.cut(&race.sleeper, 1);
        pool.world.sleep(ms(1000)).await;
        done(put(pool, &race.sleeper, 0).await)?;
        pool.world.sleep(ms(20)).await;
        salvage::spoil_value(pool, &race.boxes[2], race.bucket, 0)?;
        race.boxes[0].lose_power(&pool.world);
        done(get(pool, &reader, 1).await)
    });
}

/// A reader that misses box 1 commits the sleeper's state, so that box skips it. Box 2 is then lost.
#[test]
fn a_writer_that_is_overtaken_finds_its_credit_on_the_box_that_has_skipped_it() {
    Race::play(async |race| {
        let [reader] = race.others().await?;
        race.cut(&reader, 1);
        race.pool.world.sleep(ms(2000)).await;
        let overtake = async {
            race.strands(&race.sleeper, &[0], ms(200)).await?;
            done(get(&race.pool, &reader, 1).await).and(done(race.add(&race.rival, 10).await))?;
            race.boxes[2].lose_power(&race.pool.world);
            Ok::<_, String>(())
        };
        let (overtaken, slept) = futures::join!(overtake, race.add(&race.sleeper, 1));
        overtaken.and(done(slept))?;
        race.reads_and_counts_on(&race.rival).await
    });
}

/// The sleeper has not reached box 2. Box 1 is lost as the rival finishes that write, or as it makes its own.
#[test]
fn a_writer_that_is_overtaken_needs_no_proof_from_a_box_that_is_lost() {
    for (is_blind, lost_at) in [(false, 2), (true, 2), (false, 0), (true, 0)] {
        Race::play(async move |race| {
            let (pool, first) = (&race.pool, race.boxes[1].process());
            let write =
                async |caller| if is_blind { put(pool, caller, 0).await } else { race.add(caller, 1).await };
            done(write(&race.rival).await).and(done(write(&race.sleeper).await))?;
            pool.world.sleep(ms(20)).await;
            let overtake = async {
                race.strands(&race.sleeper, &[0, 1], ms(200)).await?;
                let hang = race.at_swap(&race.rival, lost_at, move |pool| {
                    first.pause_until(pool.world.now() + ms(60_000))
                });
                let (hung, written) = futures::join!(hang, write(&race.rival));
                race.boxes[1].lose_power(&pool.world);
                hung.and(done(written))
            };
            let (overtaken, slept) = futures::join!(overtake, write(&race.sleeper));
            overtaken.and(done(slept))?;
            race.reads_and_counts_on(&race.rival).await
        });
    }
}

#[test]
fn a_writer_that_is_overtaken_gets_its_answer_however_much_is_written_meanwhile() {
    for increments in [1, 80] {
        Race::play_on(
            |recipe| recipe.client.timeout = ms(2000),
            async move |race| {
                race.others::<0>().await?;
                let overtake = async {
                    race.strands(&race.sleeper, &[0], ms(200 + 5 * increments)).await?;
                    for _ in 0..increments {
                        done(race.add(&race.rival, 1).await)?;
                    }
                    Ok::<_, String>(())
                };
                let (overtaken, slept) = futures::join!(overtake, race.add(&race.sleeper, 10));
                overtaken.and(done(slept))
            },
        );
    }
}
