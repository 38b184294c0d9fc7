//! A slot goes back amid a race, and every server reaches all three boxes.

use super::*;

/// A writer sleeps before or after its swap on box 0. A rival makes so many increments, and the slot there goes back to
/// what the sleeper saw.
fn play_two_votes(sleeps_after_swap: bool, increments: usize) {
    Race::play(async move |race| {
        let name = race.pool.workload.name(1);
        let increment = async |caller: &Caller| caller.server.increment(name.clone(), 1, 0..=100).await;
        require(increment(&race.sleeper).await.is_ok(), "the first increment has failed")?;
        let go_back = race.remember_slot().await;
        let overtake = async {
            if sleeps_after_swap {
                race.strands(&race.sleeper, &[0], ms(200)).await?;
                go_back();
            } else {
                race.sleeps_after_its_look(&race.sleeper).await?;
            }
            for _ in 0..increments {
                require(increment(&race.rival).await.is_ok(), "the rival has failed")?;
            }
            race.pool.world.sleep(ms(5)).await;
            (!sleeps_after_swap).then(&go_back);
            Ok::<_, String>(())
        };
        let (overtaken, slept) = futures::join!(overtake, increment(&race.sleeper));
        overtaken?;
        require(slept.is_ok(), &format!("an increment ended as {slept:?}"))?;
        let sum = race.rival.server.get(name.clone()).await.map(|item| item.map(|item| item.value));
        require(sum == Ok(Some((2 + increments).to_string().into())), "an acknowledged increment is lost")
    });
}

#[test]
fn a_writer_notices_that_a_box_has_voted_again() {
    play_two_votes(true, 1);
}

#[test]
fn a_writer_notices_that_a_box_had_voted_before() {
    play_two_votes(false, 1);
}

#[test]
fn a_slot_that_goes_back_amid_racing_writes_loses_none() {
    for increments in [2, 20] {
        play_two_votes(true, increments);
        play_two_votes(false, increments);
    }
}

/// Both states are empty, and box 0 forgets the sleeper's.
#[test]
fn of_two_deletes_that_a_box_has_voted_for_only_one_finds_the_key() {
    Race::play(async |race| {
        let go_back = race.remember_slot().await;
        let overtake = async {
            race.strands(&race.sleeper, &[0], ms(200)).await?;
            go_back();
            done(race.pool.workload.call(&race.rival, delete(0)).await)
        };
        let (overtaken, slept) = futures::join!(overtake, race.pool.workload.call(&race.sleeper, delete(0)));
        overtaken.and(done(slept))?;
        done(get(&race.pool, &race.rival, 0).await)
    });
}

/// The same, but the sleeper wakes to a folded head, which names no author.
#[test]
fn of_two_deletes_only_one_finds_the_key_however_long_the_other_sleeps() {
    let adjust = |recipe: &mut Recipe| recipe.client.timeout = ms(15_000);
    Race::play_on(adjust, async |race| {
        let (pool, go_back) = (&race.pool, race.remember_slot().await);
        let overtake = async {
            race.strands(&race.sleeper, &[0], ms(12_000)).await?;
            go_back();
            done(pool.workload.call(&race.rival, delete(0)).await)?;
            start_dogged_mender(pool, |config| (config.scrub_rest, config.quiet_rest) = (ms(500), ms(500)));
            let is_folded =
                |it: &Rc<ModelBox>| layout::Head::is_folded(it.word(slot_on(pool, it, race.bucket)));
            pool.eventually(ms(11_000), async || {
                require(race.boxes.iter().all(is_folded), "nothing is folded")
            })
            .await
        };
        futures::join!(overtake, pool.workload.call(&race.sleeper, delete(0))).0?;
        done(get(pool, &race.rival, 0).await)
    });
}

/// Neither commits its own state: a get does. Each wakes to find the bucket empty.
#[test]
fn of_two_deletes_that_a_get_has_finished_only_one_finds_the_key() {
    Race::play(async |race| {
        let (pool, [reader]) = (&race.pool, race.others().await?);
        done(pool.workload.call(&reader, delete(1)).await)?;
        let go_back = race.remember_slot().await;
        let stall = async |caller, after_ms, for_ms| {
            pool.world.sleep(ms(after_ms)).await;
            futures::join!(race.strands(caller, &[0], ms(for_ms)), pool.workload.call(caller, delete(0))).0
        };
        let finish = async {
            pool.world.sleep(ms(30)).await;
            go_back();
            pool.world.sleep(ms(50)).await;
            done(get(pool, &reader, 0).await)
        };
        let (slept, raced, found) =
            futures::join!(stall(&race.sleeper, 0, 400), stall(&race.rival, 40, 150), finish);
        slept.and(raced).and(found)
    });
}

/// The sleeper's state stays on box 0, for its author sleeps again.
#[test]
fn nobody_reads_a_second_vote_or_builds_on_it() {
    Race::play(async |race| {
        done(race.add(&race.sleeper, 1).await)?;
        let go_back = race.remember_slot().await;
        let overtake = async {
            race.sleeps_after_its_look(&race.sleeper).await?;
            done(race.add(&race.rival, 10).await)?;
            race.pool.world.sleep(ms(5)).await;
            go_back();
            race.strands(&race.sleeper, &[0], ms(200)).await?;
            done(get(&race.pool, &race.rival, 1).await)?;
            done(race.add(&race.rival, 20).await)
        };
        futures::join!(overtake, race.add(&race.sleeper, 1)).0?;
        done(get(&race.pool, &race.rival, 1).await)
    });
}

/// A third server loses its race on box 0 to a put that stays there, and whose rival is committed.
fn play_put_beside_a_second_vote(misses_a_box: bool) {
    Race::play(async move |race| {
        let (pool, third) = (&race.pool, race.pool.start(Role::Server));
        pool.world.sleep(ms(200)).await;
        let third = third.caller().ok_or("no third server")?;
        if misses_a_box {
            race.cut(&third, 2);
            pool.world.sleep(ms(2000)).await;
        }
        done(race.add(&third, 1).await).and(done(race.add(&race.sleeper, 1).await))?;
        let go_back = race.remember_slot().await;
        let overtake = async {
            race.sleeps_after_its_look(&third).await?;
            done(race.add(&race.rival, 10).await)?;
            pool.world.sleep(ms(5)).await;
            go_back();
            race.strands(&race.sleeper, &[0], ms(200)).await
        };
        let lose = async {
            race.sleeps_after_its_look(&race.sleeper).await?;
            pool.world.sleep(ms(50)).await;
            let (overtaken, lost) = futures::join!(overtake, put(pool, &third, 0));
            // Without box 2 it is left with one sound box.
            overtaken.and(if misses_a_box { Ok(()) } else { done(lost) })?;
            // A call that begins at the instant when another ends counts as concurrent with it.
            pool.world.sleep(ms(1)).await;
            done(get(pool, &race.rival, 0).await)
        };
        futures::join!(lose, put(pool, &race.sleeper, 0)).0
    });
}

#[test]
fn no_put_is_absorbed_by_a_second_vote() {
    [false, true].into_iter().for_each(play_put_beside_a_second_vote);
}

/// Each author has won on box 0 and on one other, and then both stall.
#[test]
fn swaps_of_rivals_that_cross_show_no_get_the_wrong_one() {
    for other in [1, 2] {
        Race::play(async move |race| {
            let [reader] = race.others().await?;
            let go_back = race.remember_slot().await;
            let cross = async {
                race.strands(&race.sleeper, &[0, other], ms(450)).await?;
                go_back();
                race.strands(&race.rival, &[0, 3 - other], ms(250)).await?;
                race.reads_and_counts_on(&reader).await
            };
            let overtake = async {
                race.sleeps_after_its_look(&race.rival).await?;
                futures::join!(cross, race.add(&race.sleeper, 20)).0
            };
            futures::join!(overtake, race.add(&race.rival, 10)).0?;
            race.reads_and_counts_on(&reader).await
        });
    }
}

/// Three writers each build on the one before, and stall. Box 0 forgets all three, and the last wakes first.
#[test]
fn a_slot_that_goes_back_by_three_writes_loses_none() {
    Race::play(async |race| {
        let (world, [second, third]) = (&race.pool.world, race.others().await?);
        let go_back = race.remember_slot().await;
        let propose = async |caller, after_ms, for_ms| {
            world.sleep(ms(after_ms)).await;
            futures::join!(race.strands(caller, &[0], ms(for_ms)), race.add(caller, 1)).0
        };
        let overtake = async {
            world.sleep(ms(120)).await;
            go_back();
            done(race.add(&race.rival, 10).await)
        };
        let (first, second, third, overtaken) = futures::join!(
            propose(&race.sleeper, 0, 400),
            propose(&second, 40, 400),
            propose(&third, 80, 150),
            overtake
        );
        first.and(second).and(third).and(overtaken)?;
        race.reads_and_counts_on(&race.rival).await
    });
}

/// A get has heard the sleeper's state on box 0 alone, and stalls. The bucket goes past that seq by its rival.
#[test]
fn a_get_that_has_waited_for_a_commit_reads_no_vote_that_was_forgotten() {
    Race::play(async |race| {
        let (pool, [reader]) = (&race.pool, race.others().await?);
        let go_back = race.remember_slot().await;
        let overtake = async {
            race.strands(&race.sleeper, &[0], ms(400)).await?;
            let (process, heads) = (reader.process.clone(), Cell::new(0));
            let has_looked = upon(pool, move |pool, access, place| {
                let is_heard = Rc::ptr_eq(access.sender, &process) && matches!(place, Place::Head { .. });
                heads.update(|heads| heads + u32::from(is_heard));
                (heads.get() == 2).then(|| process.pause_until(pool.world.now() + ms(150))).is_some()
            });
            let pass = async {
                has_looked.await?;
                go_back();
                done(race.add(&race.rival, 10).await).and(done(race.add(&race.rival, 10).await))
            };
            let (passed, found) = futures::join!(pass, get(pool, &reader, 1));
            passed.and(done(found))
        };
        futures::join!(overtake, race.add(&race.sleeper, 1)).0?;
        race.reads_and_counts_on(&reader).await
    });
}

/// A get has heard the sleeper's state, and waits for its author. It is the rival's that is committed.
#[test]
fn a_get_that_has_waited_for_an_author_reads_the_rival_that_has_won() {
    for (reached, misses_a_box, increments) in
        [(1, false, 1), (1, false, 2), (1, true, 1), (1, true, 2), (2, true, 1), (2, true, 2)]
    {
        Race::play(async move |race| {
            let (pool, [reader]) = (&race.pool, race.others().await?);
            done(race.add(&race.sleeper, 1).await)?;
            let go_back = race.remember_slot().await;
            let overtake = async {
                race.strands(&race.sleeper, &[0, 1][..reached], ms(400)).await?;
                let pass = async {
                    pool.world.sleep(ms(3)).await;
                    reader.process.pause_until(pool.world.now() + ms(150));
                    go_back();
                    misses_a_box.then(|| race.cut(&race.rival, 1));
                    for _ in 0..increments {
                        race.add(&race.rival, 10).await;
                    }
                };
                done(futures::join!(pass, get(pool, &reader, 1)).1)
            };
            futures::join!(overtake, race.add(&race.sleeper, 20)).0?;
            race.reads_and_counts_on(&reader).await
        });
    }
}

/// The author's only mark lands on box 0, which has just forgotten the head that it names.
#[test]
fn a_mark_that_is_ahead_of_its_head_holds_up_no_write() {
    Race::play(async |race| {
        race.others::<0>().await?;
        let (pool, go_back) = (&race.pool, race.remember_slot().await);
        let is_mark = |verb: Verb, place| verb.span().1 == 24 && matches!(place, Place::Mark { .. });
        hold_up_frames(pool, &race.sleeper.process, race.boxes[..1].to_vec(), ms(5), is_mark);
        hold_up_frames(pool, &race.sleeper.process, race.boxes[1..].to_vec(), FOR_GOOD, is_mark);
        done(race.add(&race.sleeper, 20).await)?;
        go_back();
        pool.world.sleep(ms(10)).await;
        race.reads_and_counts_on(&race.rival).await
    });
}
