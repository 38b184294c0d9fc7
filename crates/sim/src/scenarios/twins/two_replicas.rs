//! Two servers each do without another box, and the slot on the one that they share goes back amid their writes.
//! The history judges the answers.

use replica::register;

use super::*;

const GET: Request = Request::Get { key: 1 };

impl Race {
    /// The rival misses the primary. It gets a promise, begins the next view, copies its state, and dies after so many `swaps`.
    async fn rival_dies_changing_the_view(&self, swaps: u32) -> Result<(), String> {
        self.cut(&self.rival, 0);
        let (rival, made) = (self.rival.process.clone(), Cell::new(0));
        let has_died = upon(&self.pool, move |pool, access, place| {
            made.update(|made| {
                made + u32::from(Rc::ptr_eq(access.sender, &rival) && swaps_head(access, place))
            });
            (made.get() == swaps).then(|| Race::isolate(pool, &rival)).is_some()
        });
        has_died.await?;
        self.pool.world.sleep(ms(5)).await;
        Ok(())
    }
}

#[test]
fn a_forgotten_view_change_of_a_dead_writer_loses_no_write() {
    for (swaps, forgetful) in [(2, 1), (2, 2), (3, 1), (3, 2)] {
        Race::play(async move |race| {
            let [reader] = race.others().await?;
            let go_back = race.remember_slot_on(&race.boxes[forgetful]).await;
            let meanwhile = async {
                race.rival_dies_changing_the_view(swaps).await?;
                go_back();
                race.cut(&race.sleeper, 3 - forgetful);
                done(race.add(&race.sleeper, 20).await)?;
                race.reads_and_counts_on(&reader).await
            };
            futures::join!(meanwhile, race.add(&race.rival, 10)).0
        });
    }
}

/// A get has heard a dead writer's state on two boxes, and stalls. One of them forgets it, and helps to change the view.
#[test]
fn no_get_answers_from_a_dead_writers_state_that_a_new_view_leaves_out() {
    Race::play(async |race| {
        let (pool, [reader, last]) = (&race.pool, race.others().await?);
        let (go_back, sleeper) = (race.remember_slot_on(&race.boxes[1]).await, race.sleeper.process.clone());
        let overtake = async {
            race.puts_to_sleep(&reader, false).await?;
            go_back();
            futures::join!(race.rival_dies_changing_the_view(3), race.add(&race.rival, 10)).0
        };
        let read = async {
            race.at_swap(&race.sleeper, 1, move |pool| Race::isolate(pool, &sleeper)).await?;
            race.cut(&reader, 2);
            futures::join!(overtake, pool.workload.call(&reader, GET)).0
        };
        futures::join!(read, race.add(&race.sleeper, 20)).0?;
        race.reads_and_counts_on(&last).await
    });
}

/// The sleeper has won first, and the rival's twin is acknowledged. Each misses another follower.
fn play_twins(lagging: usize, slept: Request, raced: Vec<Request>, meanwhile: fn(&Race)) {
    Race::play(async move |race| {
        let (workload, [reader]) = (&race.pool.workload, race.others().await?);
        done(workload.call(&reader, delete(0)).await)?;
        let go_back = race.remember_slot().await;
        let overtake = async {
            race.falls_asleep(true).await?;
            go_back();
            race.cut(&race.rival, lagging);
            race.cut(&race.sleeper, 3 - lagging);
            for request in raced {
                done(workload.call(&race.rival, request).await)?;
            }
            meanwhile(&race);
            Ok::<_, String>(())
        };
        futures::join!(overtake, workload.call(&race.sleeper, slept)).0?;
        race.reads_and_counts_on(&reader).await
    });
}

fn add(by: i64) -> Request {
    Request::Increment { key: 1, by, min: 0, max: 100 }
}

fn delete(key: history::Key) -> Request {
    Request::Delete { key, condition: history::Condition::Present }
}

#[test]
fn only_one_twin_is_acknowledged_however_much_is_written_while_the_other_sleeps() {
    for (lagging, increments) in [1, 2].into_iter().flat_map(|it| [(it, 1), (it, 2), (it, 3)]) {
        play_twins(lagging, add(25), vec![add(10); increments], overwrite_rolls);
    }
}

#[test]
fn of_two_deletes_that_each_miss_another_follower_only_one_finds_the_key() {
    for lagging in [1, 2] {
        play_twins(lagging, delete(1), vec![delete(1)], overwrite_rolls);
        play_twins(lagging, delete(1), vec![delete(1), add(10)], |_| ());
    }
}

#[test]
fn only_one_of_those_deletes_finds_the_key_however_much_is_written_meanwhile() {
    for lagging in [1, 2] {
        play_twins(lagging, delete(1), vec![delete(1), add(10)], overwrite_rolls);
    }
}

/// The rival's delete is on all three replicas and has been folded, when the sleeper comes to copy its own.
#[test]
fn a_delete_does_not_take_a_folded_twin_for_its_own() {
    Race::play(async |race| {
        let (pool, [reader]) = (&race.pool, race.others().await?);
        done(pool.workload.call(&reader, delete(0)).await)?;
        let go_back = race.remember_slot().await;
        let overtake = async {
            race.falls_asleep(true).await?;
            go_back();
            done(pool.workload.call(&race.rival, delete(1)).await)?;
            fold(&reader, race.bucket).await;
            let is_folded =
                |it: &Rc<ModelBox>| layout::Head::is_folded(it.word(slot_on(pool, it, race.bucket)));
            require(race.boxes.iter().all(is_folded), "nothing is folded, so this shows nothing")
        };
        futures::join!(overtake, pool.workload.call(&race.sleeper, delete(1))).0
    });
}

/// The rival's write is acknowledged first. The sleeper's twin then lands on the primary, and its author dies.
#[test]
fn the_note_of_a_write_vouches_for_no_twin_that_a_dead_writer_has_left() {
    for (lagging, request) in [(1, GET), (2, GET), (1, INCREMENT), (2, INCREMENT)] {
        Race::play(async move |race| {
            let [third, reader] = race.others().await?;
            let (go_back, sleeper) = (race.remember_slot().await, race.sleeper.process.clone());
            let overtake = async {
                race.falls_asleep(false).await?;
                race.cut(&race.rival, lagging);
                done(race.add(&race.rival, 10).await)?;
                go_back();
                race.at_swap(&race.sleeper, 0, move |pool| Race::isolate(pool, &sleeper)).await?;
                overwrite_rolls(&race);
                race.cut(&third, 3 - lagging);
                race.pool.workload.call(&third, request).await;
                race.reads_and_counts_on(&reader).await
            };
            futures::join!(overtake, race.add(&race.sleeper, 20)).0
        });
    }
}

/// The sleeper has yet to leave its notes when a new view leaves its state out. Later writes reach all three boxes.
#[test]
fn later_writes_get_no_write_of_an_earlier_view_acknowledged() {
    Race::play_on(
        |recipe| recipe.on_disk = false,
        async |race| {
            let ([third], sleeper) = (race.others().await?, race.sleeper.process.clone());
            let (_, [_, second]) = roles(&third, race.bucket).await;
            let go_back = race.remember_slot_on(&race.boxes[1]).await;
            let overtake = async {
                race.at_swap(&race.sleeper, 1, move |pool| sleeper.pause_until(pool.world.now() + ms(300)))
                    .await?;
                go_back();
                race.cut(&race.sleeper, 2);
                race.cut(&race.rival, 0);
                done(race.add(&race.rival, 10).await)?;
                tamper(&third, race.bucket, second, |header| header.promised.number = 3).await;
                for _ in 0..8 {
                    done(race.add(&third, 1).await)?;
                }
                Ok::<_, String>(())
            };
            futures::join!(overtake, race.add(&race.sleeper, 30)).0?;
            race.reads_and_counts_on(&third).await
        },
    );
}

/// Both twins have the same place for their signatures, and authors that are nearly alike. Each author misses another follower.
fn play_namesakes(sleeps_after_swap: bool, also: fn(&mut Recipe), meanwhile: fn(&Race)) {
    for lagging in [1, 2] {
        Race::play_on(also, async move |race| {
            let [] = race.others().await?;
            let (go_back, acknowledged) = (race.remember_slot().await, Cell::new(0));
            let write = async |caller: &Caller, author| {
                let attempt = async |step: &replica::Step| {
                    register::look(step).await?;
                    let plan = register::plan(step)?.by_author(author);
                    let base = step.record_at(plan.base(), false).await?.1.header.state.clone();
                    let state = plan.next_state(step, base);
                    let prepared = register::prepare(step, plan, state, layout::Tier::Put).await?;
                    if let register::Outcome::Won(won) = register::propose(step, prepared).await {
                        let _ = won.commit(step, (|| (), || ()), || acknowledged.update(|it| it + 1)).await;
                    }
                    Ok(())
                };
                in_steps(caller, race.bucket, attempt).await;
            };
            let overtake = async {
                race.falls_asleep(sleeps_after_swap).await?;
                sleeps_after_swap.then(&go_back);
                race.cut(&race.rival, lagging);
                race.cut(&race.sleeper, 3 - lagging);
                write(&race.rival, 1 + 255).await;
                (!sleeps_after_swap).then(&go_back);
                meanwhile(&race);
                require(acknowledged.get() == 1, "the rival has failed")
            };
            futures::join!(overtake, write(&race.sleeper, 1)).0?;
            require(acknowledged.get() == 1, "both twins are acknowledged")
        });
    }
}

#[test]
fn a_twin_that_the_primary_has_forgotten_is_not_acknowledged_for_its_initials() {
    play_namesakes(true, |_| (), overwrite_rolls);
}

/// Behind a card, a write may pass the read before it.
#[test]
fn no_signature_hides_that_of_a_twin_with_the_same_initials() {
    let behind_cards = |recipe: &mut Recipe| {
        recipe.put_behind_cards(&World::new(0, false).dice);
        recipe.card.iter_mut().for_each(|card| card.late_one_in = 2);
    };
    play_namesakes(false, |_| (), |_| ());
    play_namesakes(false, behind_cards, |_| ());
}

/// The later twin is on the primary, and other writes have replaced the signature of the first.
#[test]
fn a_twin_that_lands_after_a_long_stall_is_not_acknowledged_for_its_initials() {
    play_namesakes(false, |_| (), overwrite_rolls);
}
