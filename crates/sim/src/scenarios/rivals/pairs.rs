//! A slot goes back, and some server acts on a pair that includes it.

use super::*;

/// One box has never had the rival's state, and takes the sleeper's.
#[test]
fn a_box_that_lags_and_one_that_forgets_commit_no_second_state() {
    for lagging in [1, 2] {
        Race::play(async move |race| {
            let (pool, rival) = (&race.pool, &race.rival);
            done(race.add(&race.sleeper, 1).await)?;
            let go_back = race.remember_slot().await;
            let overtake = async {
                race.sleeps_after_its_look(&race.sleeper).await?;
                let link = (Some(rival.process.clone()), Some(race.boxes[lagging].process()));
                pool.network.cut(link.0, link.1, ms(600_000));
                done(race.add(rival, 10).await)?;
                go_back();
                Ok::<_, String>(())
            };
            let (overtaken, slept) = futures::join!(overtake, race.add(&race.sleeper, 1));
            overtaken.and(done(slept))?;
            done(get(pool, &race.sleeper, 1).await)
        });
    }
}

/// The sleeper has won on box 0 first. Its rival is acknowledged without a box, which then takes what it is given.
fn play_rival_on_a_pair(lagging: usize, increments: usize, sleeper_misses: Option<usize>) {
    Race::play(async move |race| {
        let [reader] = race.others().await?;
        let go_back = race.remember_slot().await;
        let overtake = async {
            race.strands(&race.sleeper, &[0], ms(200)).await?;
            go_back();
            race.cut(&race.rival, lagging);
            sleeper_misses.into_iter().for_each(|index| race.cut(&race.sleeper, index));
            for _ in 0..increments {
                done(race.add(&race.rival, 10).await)?;
            }
            Ok::<_, String>(())
        };
        futures::join!(overtake, race.add(&race.sleeper, 20)).0?;
        race.reads_and_counts_on(&reader).await
    });
}

#[test]
fn a_swap_that_comes_late_displaces_no_write_that_one_box_has_missed() {
    for (lagging, increments) in [(1, 1), (1, 2), (2, 1), (2, 2)] {
        play_rival_on_a_pair(lagging, increments, None);
    }
}

#[test]
fn rivals_whose_authors_each_miss_another_box_are_not_both_acknowledged() {
    play_rival_on_a_pair(1, 1, Some(2));
}

/// The same, but one of those boxes, or each, has only revoked the lease of a writer that had heard it.
#[test]
fn a_lease_that_is_revoked_amid_a_write_gets_no_two_rivals_acknowledged() {
    for (rival_is_cut, sleeper_is_cut) in [(false, false), (false, true), (true, false)] {
        Race::play(async move |race| {
            let [reader] = race.others().await?;
            let go_back = race.remember_slot().await;
            let overtake = async {
                race.strands(&race.sleeper, &[0], ms(200)).await?;
                go_back();
                if sleeper_is_cut {
                    race.cut(&race.sleeper, 2);
                } else {
                    race.revoker(&race.sleeper, 2)();
                }
                if rival_is_cut {
                    race.cut(&race.rival, 1);
                }
                let revoke = race.revoker(&race.rival, 1);
                let (revoked, added) = futures::join!(
                    race.at_swap(&race.rival, 0, move |_| revoke()),
                    race.add(&race.rival, 10)
                );
                revoked.and(done(added))
            };
            futures::join!(overtake, race.add(&race.sleeper, 20)).0?;
            race.reads_and_counts_on(&reader).await
        });
    }
}

/// The sleeper's put is on box 1, and its rival on box 2. A third server's put has lost its race. That server wakes after
/// the rival has been made, or before.
fn play_put_beside_a_write_on_two_boxes(wakes_first: bool) {
    Race::play(async move |race| {
        let (pool, [third]) = (&race.pool, race.others().await?);
        let go_back = race.remember_slot().await;
        let overtake = async {
            race.sleeps_after_its_look(&third).await?;
            let stall = async {
                race.strands(&race.sleeper, &[0, 1], ms(350)).await?;
                if wakes_first {
                    pool.world.sleep(ms(250)).await;
                }
                go_back();
                race.cut(&race.rival, 1);
                // If box 2 has the put by now, the rival is left with one sound box.
                let outcome = race.add(&race.rival, 10).await;
                if wakes_first { Ok(()) } else { done(outcome) }
            };
            futures::join!(stall, put(pool, &race.sleeper, 0)).0
        };
        let lose = async {
            done(put(pool, &third, 0).await)?;
            pool.world.sleep(ms(if wakes_first { 120 } else { 1 })).await;
            done(get(pool, &third, 0).await)
        };
        let (overtaken, lost) = futures::join!(overtake, lose);
        overtaken.and(lost)
    });
}

#[test]
fn no_put_is_absorbed_by_a_rival_that_has_lost() {
    play_put_beside_a_write_on_two_boxes(false);
}

#[test]
fn no_put_is_absorbed_by_a_proposal_that_only_two_boxes_have() {
    play_put_beside_a_write_on_two_boxes(true);
}

/// A get finishes the sleeper's write. Its server has room at hand on one box, and none yet on another, which is prompt
/// and not full. Box 0 forgets that write, and the rival, which alone misses a box, reads.
#[test]
fn a_get_that_finishes_a_write_passes_over_no_box_that_has_room() {
    for at_hand in [1, 2] {
        Race::play(async move |race| {
            let (pool, reader) = (&race.pool, race.pool.start(Role::Server));
            race.others::<0>().await?;
            pool.world.sleep(ms(200)).await;
            let reader = reader.caller().ok_or("no third server")?;
            let is_there = |&it: &Replica| Rc::ptr_eq(&box_of(pool, race.bucket, it), &race.boxes[at_hand]);
            let position = Replica::POSITIONS.into_iter().find(is_there).ok_or("no replica")?;
            // That changes nothing, but takes a segment there.
            tamper(&reader, race.bucket, position, |_| ()).await;
            let go_back = race.remember_slot().await;
            let meanwhile = async {
                race.strands(&race.sleeper, &[0], FOR_GOOD).await?;
                done(get(pool, &reader, 1).await)?;
                go_back();
                race.cut(&race.rival, at_hand);
                pool.world.sleep(ms(1)).await;
                // The rival is left with one sound box. The history judges any answer.
                get(pool, &race.rival, 1).await;
                Ok::<_, String>(())
            };
            futures::join!(meanwhile, race.add(&race.sleeper, 20)).0
        });
    }
}

/// The sleeper has `reached` some boxes, and a reader finishes its write. Box 2 revokes the reader's lease beforehand, or at a
/// swap. Box 0 forgets, and the rival, which alone misses a box, reads.
fn play_reader_whose_lease_is_revoked(reached: &'static [usize], restarts: bool, revokes_at: Option<usize>) {
    Race::play(async move |race| {
        let (pool, [reader]) = (&race.pool, race.others().await?);
        start_dogged_mender(pool, |_| ());
        pool.world.sleep(ms(1500)).await;
        let go_back = race.remember_slot().await;
        let meanwhile = async {
            race.strands(&race.sleeper, reached, FOR_GOOD).await?;
            pool.world.sleep(ms(5)).await;
            if restarts {
                race.begins_a_generation().await?;
            }
            // It hears all three boxes, as a get would not. Its condition is false.
            let look = || race.add(&reader, 1000);
            let revoke = race.revoker(&reader, 2);
            if let Some(index) = revokes_at {
                let (revoked, found) =
                    futures::join!(race.at_swap(&reader, index, move |_| revoke()), look());
                revoked.and(done(found))?;
            } else {
                revoke();
                done(look().await)?;
            }
            go_back();
            race.cut(&race.rival, 1);
            race.reads_and_counts_on(&race.rival).await
        };
        futures::join!(meanwhile, race.add(&race.sleeper, 20)).0
    });
}

#[test]
fn a_reader_does_not_do_without_a_box_that_has_only_revoked_its_lease() {
    play_reader_whose_lease_is_revoked(&[0], false, Some(1));
    play_reader_whose_lease_is_revoked(&[0, 1], false, Some(2));
}

#[test]
fn a_reader_does_not_do_without_a_box_on_which_its_lease_is_new() {
    play_reader_whose_lease_is_revoked(&[0], false, None);
    play_reader_whose_lease_is_revoked(&[0, 1], true, None);
}

/// Box 0 forgets the write, and the rival, which alone misses a box, reads.
#[test]
fn a_write_reaches_a_box_that_has_revoked_its_lease() {
    for revokes_at in 0..3 {
        Race::play(async move |race| {
            race.others::<0>().await?;
            let (go_back, revoke) = (race.remember_slot().await, race.revoker(&race.sleeper, 2));
            let (revoked, added) = futures::join!(
                race.at_swap(&race.sleeper, revokes_at, move |_| revoke()),
                race.add(&race.sleeper, 20)
            );
            revoked.and(done(added))?;
            go_back();
            race.cut(&race.rival, 1);
            race.pool.world.sleep(ms(1)).await;
            // Only one holder is in reach, so it may be refused. Had that one missed the write, the get would be stale.
            get(&race.pool, &race.rival, 1).await;
            start_dogged_mender(&race.pool, |_| ());
            race.pool.eventually(ms(3000), async || done(get(&race.pool, &race.rival, 1).await)).await
        });
    }
}

/// The sleeper's state is on boxes 0 and 1 when a third server makes `request`. Box 0 forgets all that, and the rival, which
/// alone misses a box, writes.
fn play_rival_past_two_votes(request: Request, stalls: bool) {
    Race::play(async move |race| {
        let (pool, [third]) = (&race.pool, race.others().await?);
        let go_back = race.remember_slot().await;
        let meet = async {
            race.strands(&race.sleeper, &[0, 1], ms(350)).await?;
            let stall = async { if stalls { race.strands(&third, &[0], ms(200)).await } else { Ok(()) } };
            futures::join!(stall, pool.workload.call(&third, request.clone())).0
        };
        let overtake = async {
            pool.world.sleep(ms(40)).await;
            go_back();
            race.cut(&race.rival, 1);
            race.add(&race.rival, 10).await
        };
        futures::join!(meet, overtake, race.add(&race.sleeper, 20)).0?;
        race.reads_and_counts_on(&third).await
    });
}

#[test]
fn no_get_answers_from_a_proposal_that_only_two_boxes_have() {
    play_rival_past_two_votes(Request::Get { key: 1 }, false);
}

#[test]
fn no_condition_fails_for_a_proposal_that_only_two_boxes_have() {
    play_rival_past_two_votes(Request::Increment { key: 1, by: 80, min: 0, max: 100 }, false);
}

#[test]
fn no_write_builds_on_a_proposal_that_only_two_boxes_have() {
    play_rival_past_two_votes(Request::Increment { key: 1, by: 40, min: 0, max: 100 }, true);
}

/// The rival misses box 0, and has won on box 2 when box 1 takes the sleeper's state. Box 1 forgets that.
#[test]
fn no_write_is_acknowledged_that_a_third_box_has_refused() {
    Race::play(async |race| {
        let [reader] = race.others().await?;
        let go_back = race.remember_slot_on(&race.boxes[1]).await;
        let overtake = async {
            race.strands(&race.sleeper, &[0], ms(200)).await?;
            // It wakes when all its answers have come, and so misses no box.
            race.sleeper.process.pause_until(race.pool.world.now() + ms(205));
            race.cut(&race.rival, 0);
            futures::join!(race.strands(&race.rival, &[2], ms(400)), race.add(&race.rival, 10)).0
        };
        let forget = async {
            race.add(&race.sleeper, 20).await;
            go_back();
        };
        futures::join!(overtake, forget).0?;
        race.reads_and_counts_on(&reader).await
    });
}

/// The rival misses box 1, which has the sleeper's state. A third server replaces that.
#[test]
fn a_rival_that_has_lost_gets_no_credit() {
    Race::play(async |race| {
        let [third] = race.others().await?;
        let go_back = race.remember_slot().await;
        let overtake = async {
            race.strands(&race.sleeper, &[0, 1], ms(200)).await?;
            go_back();
            race.cut(&race.rival, 1);
            for _ in 0..2 {
                done(race.add(&race.rival, 10).await)?;
            }
            done(race.add(&third, 1).await)
        };
        futures::join!(overtake, race.add(&race.sleeper, 20)).0?;
        race.reads_and_counts_on(&third).await
    });
}

/// The same, but nobody replaces it. Its author wakes to find it there, and box 2 past it.
#[test]
fn a_vote_that_stays_is_no_proof_for_its_author() {
    Race::play(async |race| {
        race.others::<0>().await?;
        let go_back = race.remember_slot().await;
        let overtake = async {
            race.strands(&race.sleeper, &[0, 1], ms(200)).await?;
            go_back();
            race.cut(&race.rival, 1);
            for _ in 0..2 {
                done(race.add(&race.rival, 10).await)?;
            }
            Ok::<_, String>(())
        };
        futures::join!(overtake, race.add(&race.sleeper, 30)).0?;
        race.reads_and_counts_on(&race.sleeper).await
    });
}

/// The rival commits without box 0. Box 1 forgets that, and takes the sleeper's state. Box 2 refuses it so much later.
fn play_forgotten_commit(lateness: Duration) {
    Race::play(async move |race| {
        let [reader] = race.others().await?;
        let go_back = race.remember_slot_on(&race.boxes[1]).await;
        let overtake = async {
            race.strands(&race.sleeper, &[0], ms(200)).await?;
            let until = race.pool.world.now() + ms(199) + lateness;
            race.pool.network.cut(Some(race.sleeper.process.clone()), Some(race.boxes[2].process()), until);
            race.cut(&race.rival, 0);
            done(race.add(&race.rival, 10).await)?;
            go_back();
            Ok::<_, String>(())
        };
        futures::join!(overtake, race.add(&race.sleeper, 20)).0?;
        race.reads_and_counts_on(&reader).await
    });
}

#[test]
fn a_box_that_forgets_the_commit_of_a_pair_gets_no_rival_acknowledged() {
    [ms(0), ms(2)].into_iter().for_each(play_forgotten_commit);
}

/// The limit: two pairs share only a box that has forgotten.
#[test]
#[should_panic(expected = "StaleRead")]
fn two_pairs_commit_no_rivals_though_their_common_box_forgets() {
    play_forgotten_commit(FOR_GOOD);
}
