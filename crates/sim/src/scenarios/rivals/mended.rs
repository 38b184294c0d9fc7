//! A slot goes back, before or after the mender has come by.

use super::*;

/// What brings the mender to a bucket in which two rivals were firm in one round.
#[derive(Clone, Copy)]
enum Mending {
    Scrub { after_ms: usize },
    ScrubBesideACut,
    Restart { index: usize },
    OldDisk,
    Move,
}

impl Mending {
    async fn play(self, race: &Race, old_disk: Vec<u8>) -> Result<(), String> {
        let (pool, [_, holder, forgetful]) = (&race.pool, &race.boxes);
        match self {
            Mending::Scrub { after_ms } => {
                pool.world.sleep(ms(after_ms)).await;
                start_dogged_mender(pool, |_| ());
                pool.world.sleep(ms(1500)).await;
                return Ok(());
            }
            Mending::ScrubBesideACut => {
                pool.world.sleep(ms(8000)).await;
                let holder = holder.process();
                let has_swapped = upon(pool, move |pool, access, place| {
                    (is_from(access, Role::Mender) && swaps_head(access, place))
                        .then(|| pool.network.cut(None, Some(holder.clone()), pool.world.now() + ms(3000)))
                        .is_some()
                });
                start_dogged_mender(pool, |config| config.scrub_rest = ms(50));
                has_swapped.await?;
            }
            Mending::Restart { index } => restart(pool, [&race.boxes[index]]),
            Mending::OldDisk => {
                roll_back(pool, forgetful, old_disk);
                forgetful.boot(&pool.world);
            }
            Mending::Move => ask(pool, Wish::Drain { address: holder.address.clone() }).await?,
        }
        pool.world.sleep(ms(4000)).await;
        if matches!(self, Mending::Restart { .. }) { all_active(pool).await } else { Ok(()) }
    }
}

/// The sleeper's state is on box 0 alone. A third server, which misses box 1, makes it firm on the other two and dies.
/// Box 2 forgets that. The rival, which misses box 0, commits another state at that seq. Then the mender comes.
fn play_two_firm_rivals(mending: Mending) {
    let adjust = |recipe: &mut Recipe| recipe.boxes += usize::from(matches!(mending, Mending::Move));
    Race::play_on(adjust, async move |race| {
        let (pool, [third, reader]) = (&race.pool, race.others().await?);
        done(pool.workload.call(&reader, delete(1)).await)?;
        let old_disk = image_of(&race.boxes[2]);
        if !matches!(mending, Mending::Scrub { .. } | Mending::ScrubBesideACut) {
            // Its only scrub is over before the story begins.
            start_dogged_mender(pool, |config| config.calms = false);
            pool.world.sleep(ms(1500)).await;
        }
        let go_back = race.remember_slot_on(&race.boxes[2]).await;
        let decide_twice = async {
            race.strands(&race.sleeper, &[0], FOR_GOOD).await?;
            race.cut(&third, 1);
            let (boxes, bucket, helper) = (race.boxes.clone(), race.bucket, third.process.clone());
            let id = header_on(pool, &boxes[0], bucket).ok_or("no record")?.state.id;
            let has_advanced = upon(pool, move |pool, _, _| {
                let is_firm = |index: usize| {
                    header_on(pool, &boxes[index], bucket)
                        .is_some_and(|it| it.state.id == id && it.round.is_firm)
                };
                (is_firm(0) && is_firm(2)).then(|| Race::isolate(pool, &helper)).is_some()
            });
            let again = async {
                has_advanced.await?;
                pool.world.sleep(ms(5)).await;
                go_back();
                race.cut(&race.rival, 0);
                done(race.add(&race.rival, 10).await)?;
                mending.play(&race, old_disk).await?;
                done(get(pool, &reader, 1).await)
            };
            futures::join!(again, pool.workload.call(&third, delete(0))).0
        };
        futures::join!(decide_twice, put(pool, &race.sleeper, 0)).0
    });
}

#[test]
fn the_scrub_does_not_put_one_firm_rival_over_another() {
    play_two_firm_rivals(Mending::Scrub { after_ms: 0 });
}

#[test]
fn the_scrub_tells_firm_rivals_apart_after_their_credits_have_ended() {
    play_two_firm_rivals(Mending::Scrub { after_ms: 8000 });
}

#[test]
fn the_scrub_keeps_the_winner_of_firm_rivals_while_a_holder_is_out() {
    play_two_firm_rivals(Mending::ScrubBesideACut);
}

#[test]
fn no_replica_that_catches_up_takes_the_loser_of_firm_rivals() {
    (0..3).for_each(|index| play_two_firm_rivals(Mending::Restart { index }));
}

#[test]
fn no_old_disk_brings_back_the_loser_of_firm_rivals() {
    play_two_firm_rivals(Mending::OldDisk);
}

#[test]
fn no_move_takes_the_loser_of_firm_rivals() {
    play_two_firm_rivals(Mending::Move);
}

/// The sleeper's state is on boxes 0 and 1 when box 0 restarts. A get answers from it in the new generation. Box 0 forgets
/// it, and the rival, which alone misses a box, reads.
#[test]
fn no_get_answers_from_what_one_box_lacks_of_an_older_generation() {
    Race::play(async |race| {
        let (pool, [reader]) = (&race.pool, race.others().await?);
        start_dogged_mender(pool, |_| ());
        pool.world.sleep(ms(1500)).await;
        let go_back = race.remember_slot().await;
        let meanwhile = async {
            race.strands(&race.sleeper, &[0, 1], FOR_GOOD).await?;
            pool.world.sleep(ms(5)).await;
            restart(pool, [&race.boxes[0]]);
            pool.world.sleep(ms(2000)).await;
            all_active(pool).await?;
            pool.world.sleep(ms(1000)).await;
            done(get(pool, &reader, 1).await)?;
            go_back();
            race.cut(&race.rival, 1);
            race.reads_and_counts_on(&race.rival).await
        };
        futures::join!(meanwhile, race.add(&race.sleeper, 20)).0
    });
}

fn outlast_a_restart(recipe: &mut Recipe) {
    recipe.client.timeout = ms(8000);
}

/// The same, but it is the sleeper that finds its state so, when it wakes in doubt.
#[test]
fn no_writer_in_doubt_answers_from_what_one_box_lacks_of_an_older_generation() {
    for request in [INCREMENT, delete(0)] {
        Race::play_on(outlast_a_restart, async move |race| {
            let (pool, [reader]) = (&race.pool, race.others().await?);
            done(pool.workload.call(&reader, delete(1)).await)?;
            start_dogged_mender(pool, |_| ());
            pool.world.sleep(ms(1500)).await;
            let go_back = race.remember_slot().await;
            let meanwhile = async {
                race.strands(&race.sleeper, &[0, 1], ms(3500)).await?;
                race.begins_a_generation().await
            };
            let (begun, slept) =
                futures::join!(meanwhile, pool.workload.call(&race.sleeper, request.clone()));
            begun.and(done(slept))?;
            race.forgets_beside_a_cut(go_back).await
        });
    }
}

/// The same for a put that has lost its race to the sleeper's. A further writer may have proposed in the new generation.
fn play_put_beside_an_older_generation(is_begun: bool) {
    Race::play_on(outlast_a_restart, async move |race| {
        let (pool, [third, fourth]) = (&race.pool, race.others().await?);
        start_dogged_mender(pool, |_| ());
        pool.world.sleep(ms(1500)).await;
        let go_back = race.remember_slot().await;
        let loser = third.process.clone();
        let has_heard = upon(pool, move |pool, access, place| {
            let reads_record = matches!((access.verb, place), (Verb::Read { .. }, Place::Heap { .. }));
            (reads_record && Rc::ptr_eq(access.sender, &loser))
                .then(|| loser.pause_until(pool.world.now() + ms(3500)))
                .is_some()
        });
        let overtake = async {
            has_heard.await?;
            let begin = async {
                race.strands(&race.sleeper, &[0, 1], FOR_GOOD).await?;
                race.begins_a_generation().await?;
                if !is_begun {
                    return Ok(());
                }
                let dies = race.strands(&fourth, &[0], FOR_GOOD);
                futures::join!(dies, race.add(&fourth, 10)).0
            };
            futures::join!(begin, put(pool, &race.sleeper, 0)).0
        };
        let lose = async {
            done(put(pool, &third, 0).await)?;
            race.forgets_beside_a_cut(go_back).await
        };
        let (overtaken, lost) = futures::join!(overtake, lose);
        overtaken.and(lost)
    });
}

#[test]
fn no_put_is_absorbed_by_what_one_box_lacks_of_an_older_generation() {
    play_put_beside_an_older_generation(false);
}

#[test]
fn no_put_is_absorbed_by_an_older_generation_while_one_box_alone_has_the_next() {
    play_put_beside_an_older_generation(true);
}
