//! Two servers each do without another box, and the slot on the one that they share goes back amid their writes.
//! The history judges the answers.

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

/// The sleeper has yet to leave its notes when a new view leaves its state out. Later writes reach all three boxes, and
/// their location hints replace the note on the first follower.
#[test]
fn a_hint_in_place_of_a_note_gets_no_write_of_an_earlier_view_acknowledged() {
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
