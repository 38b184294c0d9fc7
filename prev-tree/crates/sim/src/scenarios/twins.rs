//! A primary's slot goes back amid a race, so that it gives one rank to two states.

mod equal_ranks;
mod two_replicas;
mod unfinished;

use fabric::wire::lease_address;
use layout::{NOTE_BYTES, SLOT_BYTES};
use protocol::View;

use super::sectors::{bytes_at, overwrite, roomy};
use super::*;
use crate::machine::Process;

/// Two servers, and the boxes of the bucket of keys 0 and 1: the primary's first.
struct Race {
    pool: Rc<Pool>,
    sleeper: Caller,
    rival: Caller,
    boxes: [Rc<ModelBox>; 3],
    bucket: Bucket,
    /// A medium that takes its slot back takes its commit note back too.
    forgets_note: bool,
}

impl Race {
    fn play(story: impl AsyncFnOnce(Race) -> Result<(), String> + Clone + 'static) {
        Race::play_on(|_| (), story);
    }

    fn play_on(
        also: impl Fn(&mut Recipe),
        story: impl AsyncFnOnce(Race) -> Result<(), String> + Clone + 'static,
    ) {
        let adjust = |recipe: &mut Recipe| {
            roomy(recipe);
            recipe.scratch_bytes *= 4;
            recipe.client.timing.release_after = ms(5000);
            also(recipe);
        };
        for forgets_note in [false, true] {
            let story = story.clone();
            play_on_seeds(3, adjust, async move |pool, sleeper| {
                let (bucket, primary, [first, second]) = lone_key(pool, &sleeper).await;
                let rival = pool.start(Role::Server);
                pool.world.sleep(ms(200)).await;
                let rival = rival.caller().ok_or("no second server")?;
                kill_all(pool, Role::Meta);
                let boxes = [primary, first, second].map(|it| box_of(pool, bucket, it));
                story(Race { pool: pool.clone(), sleeper, rival, boxes, bucket, forgets_note }).await
            });
        }
    }

    async fn add(&self, caller: &Caller, by: i64) -> Outcome {
        self.pool.workload.call(caller, Request::Increment { key: 1, by, min: 0, max: 100 }).await
    }

    /// What it returns brings the primary's slot back to what it is now.
    async fn remember_slot(&self) -> impl Fn() {
        self.remember_slot_on(&self.boxes[0]).await
    }

    async fn remember_slot_on(&self, model: &ModelBox) -> impl Fn() {
        self.pool.world.sleep(ms(20)).await;
        let (slot, note) =
            (slot_on(&self.pool, model, self.bucket), notes_on(&self.pool, model, self.bucket).0);
        let (old, old_note) = (bytes_at(model, slot, SLOT_BYTES), bytes_at(model, note, NOTE_BYTES));
        move || {
            overwrite(&self.pool, model, slot, &old);
            if self.forgets_note {
                model.store(note, &old_note);
            }
        }
    }

    /// More servers. All have written once, so none has to look for room in its next write.
    async fn others<const N: usize>(&self) -> Result<[Caller; N], String> {
        let nodes = [(); N].map(|()| self.pool.start(Role::Server));
        self.pool.world.sleep(ms(200)).await;
        let others = nodes.map(|node| node.caller().expect("it has connected"));
        for caller in others.iter().chain([&self.rival, &self.sleeper]) {
            done(self.add(caller, 1).await)?;
        }
        Ok(others)
    }

    /// Lets a server reach one of the boxes no more.
    fn cut(&self, caller: &Caller, index: usize) {
        self.pool.network.cut(Some(caller.process.clone()), Some(self.boxes[index].process()), ms(600_000));
    }

    /// Lets a server reach nothing any more.
    fn isolate(pool: &Pool, server: &Rc<Process>) {
        pool.network.cut(Some(server.clone()), None, ms(600_000));
    }

    /// What it returns revokes a server's lease on one of the boxes.
    fn revoker(&self, caller: &Caller, index: usize) -> impl Fn() + use<> {
        let (era, model) = (caller.server.node().era(), self.boxes[index].clone());
        let lease = era.map.find(&model.address).and_then(|it| era.lease(it)).expect("it has a lease");
        let address = lease_address(lease.pass.slot);
        move || model.store(address, &[0; 8])
    }

    /// A server's next swap on the primary puts it to sleep.
    async fn sleeps_after_proposing(&self, caller: &Caller, for_ms: usize) -> Result<(), String> {
        let sleeper = caller.process.clone();
        self.at_swap(caller, 0, move |pool| sleeper.pause_until(pool.world.now() + ms(for_ms))).await
    }

    /// Does `act` when a server next swaps a head on one of the boxes.
    async fn at_swap(
        &self,
        caller: &Caller,
        index: usize,
        act: impl Fn(&Pool) + 'static,
    ) -> Result<(), String> {
        let (sender, target) = (caller.process.clone(), self.boxes[index].clone());
        upon(&self.pool, move |pool, access, place| {
            let is_there = Rc::ptr_eq(access.sender, &sender) && Rc::ptr_eq(access.target, &target);
            (is_there && swaps_head(access, place)).then(|| act(pool)).is_some()
        })
        .await
    }

    /// The history judges the answers. A call that begins at the instant when another ends counts as concurrent with it.
    async fn reads_and_counts_on(&self, caller: &Caller) -> Result<(), String> {
        for request in [Request::Get { key: 1 }, INCREMENT, Request::Get { key: 1 }] {
            self.pool.world.sleep(ms(1)).await;
            done(self.pool.workload.call(caller, request).await)?;
        }
        Ok(())
    }

    /// The primary restarts, and catches up.
    async fn begins_a_generation(&self) -> Result<(), String> {
        self.pool.world.sleep(ms(5)).await;
        restart(&self.pool, [&self.boxes[0]]);
        self.pool.world.sleep(ms(2000)).await;
        all_active(&self.pool).await?;
        self.pool.world.sleep(ms(1000)).await;
        Ok(())
    }

    /// The primary's slot goes back, and the rival reads both keys without the first follower.
    async fn forgets_and_misses_first(&self, go_back: impl Fn()) -> Result<(), String> {
        self.pool.world.sleep(ms(1)).await;
        go_back();
        self.cut(&self.rival, 1);
        done(get(&self.pool, &self.rival, 0).await)?;
        self.reads_and_counts_on(&self.rival).await
    }

    async fn falls_asleep(&self, after_swap: bool) -> Result<(), String> {
        self.puts_to_sleep(&self.sleeper, after_swap).await
    }

    /// A server's next swap, or else its next read of a record, puts it to sleep.
    async fn puts_to_sleep(&self, caller: &Caller, after_swap: bool) -> Result<(), String> {
        let sleeper = caller.process.clone();
        upon(&self.pool, move |pool, access, place| {
            let reads_record = matches!((access.verb, place), (Verb::Read { .. }, Place::Heap { .. }));
            let strikes = if after_swap { swaps_head(access, place) } else { reads_record };
            (strikes && Rc::ptr_eq(access.sender, &sleeper))
                .then(|| sleeper.pause_until(pool.world.now() + ms(200)))
                .is_some()
        })
        .await?;
        self.pool.world.sleep(ms(5)).await;
        Ok(())
    }
}

/// A writer sleeps before or after its swap on the primary. A rival makes so many increments, and the primary's slot goes
/// back to what the sleeper saw. So the primary gives one rank to both.
fn play_rank_given_twice(sleeps_after_swap: bool, increments: usize, meanwhile: fn(&Race)) {
    Race::play(async move |race| {
        let name = race.pool.workload.name(1);
        let increment = async |caller: &Caller| caller.server.increment(name.clone(), 1, 0..=100).await;
        require(increment(&race.sleeper).await.is_ok(), "the first increment has failed")?;
        let go_back = race.remember_slot().await;
        let overtake = async {
            race.falls_asleep(sleeps_after_swap).await?;
            sleeps_after_swap.then(&go_back);
            for _ in 0..increments {
                require(increment(&race.rival).await.is_ok(), "the rival has failed")?;
            }
            race.pool.world.sleep(ms(5)).await;
            (!sleeps_after_swap).then(&go_back);
            meanwhile(&race);
            Ok::<_, String>(())
        };
        let (overtaken, slept) = futures::join!(overtake, increment(&race.sleeper));
        overtaken?;
        // Once the followers have moved on, nothing says which twin they came by.
        let may_end_so = slept.is_ok() || (increments > 1 && slept == Err(client::Error::Unknown));
        require(may_end_so, &format!("an increment ended as {slept:?}"))?;
        let sum = race.rival.server.get(name.clone()).await.map(|item| item.map(|item| item.value));
        let acknowledged = 1 + increments + usize::from(slept.is_ok());
        require(sum == Ok(Some(acknowledged.to_string().into())), "an acknowledged increment is lost")
    });
}

/// As enough writes of other buckets would, if many of their authors are late.
fn overwrite_rolls(race: &Race) {
    overwrite_roll(race, |scratch| scratch.roll);
    overwrite_roll(race, |scratch| scratch.late_roll);
}

fn overwrite_roll(race: &Race, pick: fn(layout::Scratch) -> layout::Roll) {
    for model in &race.boxes {
        let roll = pick(layout::Scratch::of(model.greeting()));
        model.store(roll.start, &vec![1; roll.bytes() as usize]);
    }
}

#[test]
fn a_writer_notices_that_its_primary_has_given_its_rank_again() {
    play_rank_given_twice(true, 1, |_| ());
    play_rank_given_twice(true, 1, overwrite_rolls);
}

#[test]
fn a_writer_notices_that_its_primary_had_given_its_rank_before() {
    play_rank_given_twice(false, 1, |_| ());
    play_rank_given_twice(false, 1, overwrite_rolls);
}

#[test]
fn a_primary_that_goes_back_amid_racing_writes_loses_none() {
    play_rank_given_twice(true, 2, |_| ());
    play_rank_given_twice(false, 2, |_| ());
}

#[test]
fn a_primary_that_goes_back_loses_no_write_of_a_server_that_sleeps_for_long() {
    play_rank_given_twice(true, 2, overwrite_rolls);
}

/// Both states are empty, and the primary forgets the sleeper's.
fn play_two_deletes(meanwhile: fn(&Race), shows: bool) {
    Race::play(async move |race| {
        let go_back = race.remember_slot().await;
        let delete = Request::Delete { key: 0, condition: history::Condition::Present };
        let overtake = async {
            race.falls_asleep(true).await?;
            go_back();
            done(race.pool.workload.call(&race.rival, delete.clone()).await)?;
            meanwhile(&race);
            Ok::<_, String>(())
        };
        futures::join!(overtake, race.pool.workload.call(&race.sleeper, delete.clone())).0?;
        let is_reported = race.sleeper.server.node().context.stats().damage_found > 0;
        require(is_reported || !shows, "the primary is not reported")?;
        done(get(&race.pool, &race.rival, 0).await)
    });
}

#[test]
fn of_two_deletes_that_get_one_rank_only_one_finds_the_key() {
    play_two_deletes(|_| (), true);
}

#[test]
fn of_two_deletes_only_one_finds_the_key_however_long_the_other_sleeps() {
    play_two_deletes(overwrite_rolls, false);
}

/// Neither copies its own state: a get does. Each wakes to find the bucket empty, and no trace of the other.
#[test]
fn of_two_deletes_that_a_get_has_finished_only_one_finds_the_key() {
    for wraps_at_ms in [60, 100, 250] {
        Race::play(async move |race| {
            let (pool, [reader]) = (&race.pool, race.others().await?);
            let delete = |key| Request::Delete { key, condition: history::Condition::Present };
            done(pool.workload.call(&reader, delete(1)).await)?;
            let go_back = race.remember_slot().await;
            let stall = async |caller, after_ms, for_ms| {
                pool.world.sleep(ms(after_ms)).await;
                let delete = Request::Delete { key: 0, condition: history::Condition::Present };
                futures::join!(
                    race.sleeps_after_proposing(caller, for_ms),
                    pool.workload.call(caller, delete)
                )
                .0
            };
            let finish = async {
                pool.world.sleep(ms(30)).await;
                go_back();
                pool.world.sleep(ms(50)).await;
                done(get(pool, &reader, 0).await)
            };
            let wrap = async {
                pool.world.sleep(ms(wraps_at_ms)).await;
                overwrite_rolls(&race);
            };
            let (slept, raced, found, ()) =
                futures::join!(stall(&race.sleeper, 0, 400), stall(&race.rival, 40, 150), finish, wrap);
            slept.and(raced).and(found)
        });
    }
}

/// No box forgets. The roll wraps while the deleter sleeps, or a get finishes its delete, but not both.
#[test]
fn a_delete_that_stalls_gets_its_answer() {
    for (stalls_at, wraps, for_ms) in
        [(0, true, 20), (1, true, 20), (0, true, 300), (0, false, 20), (0, false, 300)]
    {
        Race::play(async move |race| {
            let (pool, sleeper) = (&race.pool, race.sleeper.process.clone());
            let meanwhile = async {
                let sleep = move |pool: &Pool| sleeper.pause_until(pool.world.now() + ms(for_ms));
                race.at_swap(&race.sleeper, stalls_at, sleep).await?;
                pool.world.sleep(ms(2)).await;
                wraps.then(|| overwrite_rolls(&race));
                if wraps { Ok(()) } else { done(get(pool, &race.rival, 0).await) }
            };
            let delete = Request::Delete { key: 0, condition: history::Condition::Present };
            let (met, deleted) = futures::join!(meanwhile, pool.workload.call(&race.sleeper, delete));
            met.and(done(deleted))
        });
    }
}

/// No box forgets. Two deletes race. The winner stalls, a get finishes its delete, and the loser's answer is late.
#[test]
fn a_delete_that_has_lost_its_race_costs_the_winner_no_answer() {
    Race::play(async |race| {
        let (pool, [reader]) = (&race.pool, race.others().await?);
        let delete = async |caller, key| {
            done(
                pool.workload
                    .call(caller, Request::Delete { key, condition: history::Condition::Present })
                    .await,
            )
        };
        delete(&reader, 1).await?;
        pool.world.sleep(ms(20)).await;
        let (primary, swaps) = (race.boxes[0].clone(), Cell::new(0));
        let both_have_swapped = upon(pool, move |pool, access, place| {
            if Rc::ptr_eq(access.target, &primary) && swaps_head(access, place) {
                let (now, is_winner) = (pool.world.now(), swaps.replace(swaps.get() + 1) == 0);
                access.sender.pause_until(now + ms(if is_winner { 300 } else { 50 }));
                if !is_winner {
                    pool.network.cut(Some(primary.process()), Some(access.sender.clone()), now + ms(150));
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

/// One follower has never had the rival's state, and would take the sleeper's.
#[test]
fn a_follower_that_lags_is_given_no_twin() {
    for lagging in [1, 2] {
        Race::play(async move |race| {
            let (pool, rival) = (&race.pool, &race.rival);
            done(race.add(&race.sleeper, 1).await)?;
            let go_back = race.remember_slot().await;
            let overtake = async {
                race.falls_asleep(false).await?;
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

/// The twin stays on the primary, for its author sleeps again.
#[test]
fn nobody_reads_a_twin_on_the_primary_or_builds_on_it() {
    Race::play(async |race| {
        done(race.add(&race.sleeper, 1).await)?;
        let go_back = race.remember_slot().await;
        let overtake = async {
            race.falls_asleep(false).await?;
            done(race.add(&race.rival, 10).await)?;
            race.pool.world.sleep(ms(5)).await;
            go_back();
            race.falls_asleep(true).await?;
            done(get(&race.pool, &race.rival, 1).await)?;
            done(race.add(&race.rival, 20).await)
        };
        futures::join!(overtake, race.add(&race.sleeper, 1)).0?;
        done(get(&race.pool, &race.rival, 1).await)
    });
}

/// A third server loses its race to a put that stays on the primary, and whose twin is committed.
#[test]
fn no_put_is_absorbed_by_a_twin_on_the_primary() {
    // A server that hears the second follower goes by that one in any case.
    [false, true].into_iter().for_each(play_put_beside_a_twin_on_the_primary);
}

fn play_put_beside_a_twin_on_the_primary(misses_second: bool) {
    Race::play(async move |race| {
        let (pool, third) = (&race.pool, race.pool.start(Role::Server));
        pool.world.sleep(ms(200)).await;
        let third = third.caller().ok_or("no third server")?;
        if misses_second {
            race.cut(&third, 2);
            pool.world.sleep(ms(2000)).await;
        }
        done(race.add(&third, 1).await).and(done(race.add(&race.sleeper, 1).await))?;
        let go_back = race.remember_slot().await;
        let overtake = async {
            race.puts_to_sleep(&third, false).await?;
            done(race.add(&race.rival, 10).await)?;
            pool.world.sleep(ms(5)).await;
            go_back();
            race.falls_asleep(true).await
        };
        let lose = async {
            race.falls_asleep(false).await?;
            pool.world.sleep(ms(50)).await;
            let (overtaken, lost) = futures::join!(overtake, put(pool, &third, 0));
            // Without the second follower it is left with one sound box.
            overtaken.and(if misses_second { Ok(()) } else { done(lost) })?;
            // A call that begins at the instant when another ends counts as concurrent with it.
            pool.world.sleep(ms(1)).await;
            done(get(pool, &race.rival, 0).await)
        };
        futures::join!(lose, put(pool, &race.sleeper, 0)).0
    });
}

/// The sleeper's put is on the first follower, and the rival's twin on the second. A third server's put has lost its race.
/// That server wakes after the twin has been made, or before.
fn play_put_beside_the_first_follower(wakes_first: bool) {
    Race::play(async move |race| {
        let (pool, [third]) = (&race.pool, race.others().await?);
        let (go_back, sleeper) = (race.remember_slot().await, race.sleeper.process.clone());
        let overtake = async {
            race.puts_to_sleep(&third, false).await?;
            let stall = async {
                race.at_swap(&race.sleeper, 1, move |pool| sleeper.pause_until(pool.world.now() + ms(350)))
                    .await?;
                if wakes_first {
                    pool.world.sleep(ms(250)).await;
                }
                go_back();
                race.cut(&race.rival, 1);
                // If the second follower has the put by now, the rival is left with one sound box.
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
fn no_put_is_absorbed_by_a_twin_on_the_first_follower() {
    play_put_beside_the_first_follower(false);
}

#[test]
fn no_put_is_absorbed_by_what_only_the_first_follower_has() {
    play_put_beside_the_first_follower(true);
}

/// Both authors have won on the primary. The frames of each to one follower are late, and then both stall.
#[test]
fn copies_of_twins_that_cross_show_no_get_the_wrong_one() {
    for (late, is_seq_even) in [(1, false), (1, true), (2, false), (2, true)] {
        Race::play(async move |race| {
            let (pool, [reader]) = (&race.pool, race.others().await?);
            if is_seq_even {
                done(race.add(&reader, 1).await)?;
            }
            let go_back = race.remember_slot().await;
            let authors = [(&race.sleeper, late), (&race.rival, 3 - late)];
            let cross = async {
                let wakes_at = pool.world.now() + ms(150);
                race.sleeps_after_proposing(&race.sleeper, 150).await?;
                go_back();
                race.sleeps_after_proposing(&race.rival, 150).await?;
                for (author, late) in authors {
                    author.process.pause_until(wakes_at + ms(100));
                    let link = (Some(author.process.clone()), Some(race.boxes[late].process()));
                    pool.network.cut(link.0, link.1, wakes_at + ms(300));
                }
                pool.world.sleep(wakes_at + ms(100) + pool.network.weather().delay - pool.world.now()).await;
                authors.iter().for_each(|(author, _)| author.process.pause_until(wakes_at + ms(300)));
                pool.world.sleep(ms(10)).await;
                race.reads_and_counts_on(&reader).await
            };
            let follow = async {
                pool.world.sleep(ms(40)).await;
                race.add(&race.rival, 10).await
            };
            futures::join!(cross, race.add(&race.sleeper, 20), follow).0?;
            race.reads_and_counts_on(&reader).await
        });
    }
}

/// The sleeper has won first. The rival's twin is acknowledged without one follower, which then takes what it is given.
fn play_twin_without_a_follower(lagging: usize, increments: usize, sleeper_misses: Option<usize>) {
    Race::play(async move |race| {
        let [reader] = race.others().await?;
        let go_back = race.remember_slot().await;
        let overtake = async {
            race.falls_asleep(true).await?;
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
fn a_twin_that_comes_late_displaces_no_write_that_one_follower_has_missed() {
    for (lagging, increments) in [(1, 1), (1, 2), (2, 1), (2, 2)] {
        play_twin_without_a_follower(lagging, increments, None);
    }
}

#[test]
fn twins_whose_authors_each_miss_another_follower_are_not_both_acknowledged() {
    play_twin_without_a_follower(1, 1, Some(2));
}

/// The same, but one of those followers, or each, has only revoked the lease of a writer that had heard it.
#[test]
fn a_lease_that_is_revoked_amid_a_write_gets_no_twin_acknowledged() {
    for (rival_is_cut, sleeper_is_cut) in [(false, false), (false, true), (true, false)] {
        Race::play(async move |race| {
            let [reader] = race.others().await?;
            let go_back = race.remember_slot().await;
            let overtake = async {
                race.falls_asleep(true).await?;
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

/// No box forgets. Any one revokes a writer's lease at any of its swaps.
#[test]
fn a_lease_that_is_revoked_amid_a_write_costs_no_answer() {
    let delete = Request::Delete { key: 0, condition: history::Condition::Present };
    for (at, victim) in (0..3).flat_map(|at| (0..3).map(move |victim| (at, victim))) {
        // A delete names no author, so it needs the answer to its first swap.
        for request in [INCREMENT].into_iter().chain((at + victim > 0).then(|| delete.clone())) {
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

/// What brings the mender to a bucket whose view was begun twice. In that view the second box is the second follower,
/// and the third the primary.
#[derive(Clone, Copy)]
enum Mending {
    Scrub { after_ms: usize },
    ScrubWithoutSecond,
    Restart { index: usize },
    OldDisk,
    Move,
}

impl Mending {
    async fn play(self, race: &Race, old_disk: Vec<u8>) -> Result<(), String> {
        let (pool, [_, second, primary]) = (&race.pool, &race.boxes);
        match self {
            Mending::Scrub { after_ms } => {
                pool.world.sleep(ms(after_ms)).await;
                start_dogged_mender(pool, |_| ());
                pool.world.sleep(ms(1500)).await;
                return Ok(());
            }
            Mending::ScrubWithoutSecond => {
                pool.world.sleep(ms(8000)).await;
                let second = second.process();
                let has_quarantined = upon(pool, move |pool, access, place| {
                    quarantines(pool, access, place)
                        .then(|| pool.network.cut(None, Some(second.clone()), pool.world.now() + ms(3000)))
                        .is_some()
                });
                start_dogged_mender(pool, |config| config.scrub_rest = ms(50));
                has_quarantined.await?;
            }
            Mending::Restart { index } => restart(pool, [&race.boxes[index]]),
            Mending::OldDisk => {
                roll_back(pool, primary, old_disk);
                primary.boot(&pool.world);
            }
            Mending::Move => ask(pool, Wish::Drain { address: second.address.clone() }).await?,
        }
        pool.world.sleep(ms(4000)).await;
        if matches!(self, Mending::Restart { .. }) { all_active(pool).await } else { Ok(()) }
    }
}

/// The sleeper's state is on the first box alone, and somebody has got a promise of the third view. A third server begins
/// that view from the sleeper's state, and gets as far as the first box. The new primary forgets that. The rival, which
/// alone misses a box, begins the view again from the state before. Then the mender comes.
fn play_view_begun_twice(mending: Mending, last: impl Fn(Outcome) -> Result<(), String> + Clone + 'static) {
    let adjust = |recipe: &mut Recipe| recipe.boxes += usize::from(matches!(mending, Mending::Move));
    Race::play_on(adjust, async move |race| {
        let (pool, [third, reader]) = (&race.pool, race.others().await?);
        let (view, sleeper) = (View::default().next().next(), race.sleeper.process.clone());
        let delete = |key| Request::Delete { key, condition: history::Condition::Present };
        done(pool.workload.call(&reader, delete(1)).await)?;
        let old_disk = image_of(&race.boxes[2]);
        if !matches!(mending, Mending::Scrub { .. } | Mending::ScrubWithoutSecond) {
            // Its only scrub is over before the story begins.
            start_dogged_mender(pool, |_| ());
            pool.world.sleep(ms(1500)).await;
        }
        let go_back = race.remember_slot_on(&race.boxes[2]).await;
        let (_, [second, _]) = roles(&reader, race.bucket).await;
        let begin_twice = async {
            race.at_swap(&race.sleeper, 0, move |pool| Race::isolate(pool, &sleeper)).await?;
            tamper(&reader, race.bucket, second, |header| header.promised = view).await;
            let (boxes, bucket) = (race.boxes.clone(), race.bucket);
            let has_copied = upon(pool, move |pool, access, place| {
                let has_begun =
                    header_on(pool, &boxes[2], bucket).is_some_and(|it| it.state.rank.view == view);
                let copies = has_begun && Rc::ptr_eq(access.target, &boxes[0]) && swaps_head(access, place);
                copies.then(|| Race::isolate(pool, access.sender)).is_some()
            });
            let again = async {
                has_copied.await?;
                pool.world.sleep(ms(5)).await;
                go_back();
                race.cut(&race.rival, 0);
                done(race.add(&race.rival, 10).await)?;
                mending.play(&race, old_disk).await?;
                last(get(pool, &reader, 1).await)
            };
            futures::join!(again, pool.workload.call(&third, delete(0))).0
        };
        futures::join!(begin_twice, put(pool, &race.sleeper, 0)).0
    });
}

#[test]
fn the_scrub_does_not_put_one_start_of_a_view_over_another() {
    play_view_begun_twice(Mending::Scrub { after_ms: 0 }, done_or_corrupt);
}

/// The history of the view change is old, and an empty state could be folded without it.
#[test]
fn the_scrub_does_not_fold_away_what_shows_a_second_start_of_a_view() {
    play_view_begun_twice(Mending::Scrub { after_ms: 8000 }, done_or_corrupt);
}

#[test]
fn the_scrub_keeps_what_shows_a_second_start_while_the_second_follower_is_out() {
    play_view_begun_twice(Mending::ScrubWithoutSecond, done_or_corrupt);
}

#[test]
fn no_replica_that_catches_up_hides_a_second_start_of_its_view() {
    (0..3).for_each(|index| play_view_begun_twice(Mending::Restart { index }, done_or_corrupt));
}

#[test]
fn the_vetting_of_an_old_disk_hides_no_second_start_of_a_view() {
    play_view_begun_twice(Mending::OldDisk, done_or_corrupt);
}

#[test]
fn no_move_hides_a_second_start_of_a_view() {
    play_view_begun_twice(Mending::Move, done_or_corrupt);
}

#[test]
fn a_bucket_serves_though_each_follower_has_another_start_of_its_view() {
    play_view_begun_twice(Mending::Scrub { after_ms: 0 }, done);
}

/// The sleeper's state is on the primary and the first follower when the primary restarts. A get answers from it in the
/// new generation. The primary forgets it, and the rival, which alone misses a box, reads.
#[test]
fn no_get_answers_from_what_the_second_follower_lacks_of_an_older_generation() {
    Race::play(async |race| {
        let (pool, [reader]) = (&race.pool, race.others().await?);
        start_dogged_mender(pool, |_| ());
        pool.world.sleep(ms(1500)).await;
        let (go_back, sleeper) = (race.remember_slot().await, race.sleeper.process.clone());
        let meanwhile = async {
            race.at_swap(&race.sleeper, 1, move |pool| Race::isolate(pool, &sleeper)).await?;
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
fn no_writer_in_doubt_answers_from_what_the_second_follower_lacks_of_an_older_generation() {
    let delete = Request::Delete { key: 0, condition: history::Condition::Present };
    for request in [INCREMENT, delete] {
        Race::play_on(outlast_a_restart, async move |race| {
            let (pool, [reader]) = (&race.pool, race.others().await?);
            done(
                pool.workload
                    .call(&reader, Request::Delete { key: 1, condition: history::Condition::Present })
                    .await,
            )?;
            start_dogged_mender(pool, |_| ());
            pool.world.sleep(ms(1500)).await;
            let (go_back, sleeper) = (race.remember_slot().await, race.sleeper.process.clone());
            let meanwhile = async {
                race.at_swap(&race.sleeper, 1, move |pool| sleeper.pause_until(pool.world.now() + ms(3500)))
                    .await?;
                race.begins_a_generation().await
            };
            let (begun, slept) =
                futures::join!(meanwhile, pool.workload.call(&race.sleeper, request.clone()));
            begun.and(done(slept))?;
            race.forgets_and_misses_first(go_back).await
        });
    }
}

/// The same for a put that has lost its race to the sleeper's. A further writer may have begun the new generation's view.
fn play_put_beside_an_older_generation(is_begun: bool) {
    Race::play_on(outlast_a_restart, async move |race| {
        let (pool, [third, fourth]) = (&race.pool, race.others().await?);
        start_dogged_mender(pool, |_| ());
        pool.world.sleep(ms(1500)).await;
        let (go_back, sleeper) = (race.remember_slot().await, race.sleeper.process.clone());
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
                race.at_swap(&race.sleeper, 1, move |pool| Race::isolate(pool, &sleeper)).await?;
                race.begins_a_generation().await?;
                if !is_begun {
                    return Ok(());
                }
                let writer = fourth.process.clone();
                let dies = race.at_swap(&fourth, 0, move |pool| Race::isolate(pool, &writer));
                futures::join!(dies, race.add(&fourth, 10)).0
            };
            futures::join!(begin, put(pool, &race.sleeper, 0)).0
        };
        let lose = async {
            done(put(pool, &third, 0).await)?;
            race.forgets_and_misses_first(go_back).await
        };
        let (overtaken, lost) = futures::join!(overtake, lose);
        overtaken.and(lost)
    });
}

#[test]
fn no_put_is_absorbed_by_what_the_second_follower_lacks_of_an_older_generation() {
    play_put_beside_an_older_generation(false);
}

#[test]
fn no_put_is_absorbed_by_an_older_generation_while_the_primary_alone_has_the_next() {
    play_put_beside_an_older_generation(true);
}

/// A get finishes the sleeper's write. Its server has room at hand on the second follower, and none yet on the first,
/// which is prompt and not full. The primary forgets that write, and the rival, which alone misses a box, reads.
#[test]
fn a_get_that_finishes_a_write_passes_over_no_first_follower_that_has_room() {
    Race::play(async |race| {
        let (pool, reader) = (&race.pool, race.pool.start(Role::Server));
        race.others::<0>().await?;
        pool.world.sleep(ms(200)).await;
        let reader = reader.caller().ok_or("no third server")?;
        // That changes nothing, but takes a segment there.
        let (_, [_, second]) = roles(&reader, race.bucket).await;
        tamper(&reader, race.bucket, second, |_| ()).await;
        let (go_back, sleeper) = (race.remember_slot().await, race.sleeper.process.clone());
        let meanwhile = async {
            race.at_swap(&race.sleeper, 0, move |pool| Race::isolate(pool, &sleeper)).await?;
            done(get(pool, &reader, 1).await)?;
            go_back();
            race.cut(&race.rival, 2);
            pool.world.sleep(ms(1)).await;
            // If the first follower has the write, the rival is left with one sound box. The history judges any answer.
            get(pool, &race.rival, 1).await;
            Ok::<_, String>(())
        };
        futures::join!(meanwhile, race.add(&race.sleeper, 20)).0
    });
}

/// The same with room at hand on the first follower alone. A commit note must not take the place of a copy to the second.
#[test]
fn a_get_that_finishes_a_write_passes_over_no_second_follower_that_has_room() {
    Race::play(async |race| {
        let (pool, reader) = (&race.pool, race.pool.start(Role::Server));
        race.others::<0>().await?;
        pool.world.sleep(ms(200)).await;
        let reader = reader.caller().ok_or("no third server")?;
        let (_, [first, _]) = roles(&reader, race.bucket).await;
        tamper(&reader, race.bucket, first, |_| ()).await;
        let (go_back, sleeper) = (race.remember_slot().await, race.sleeper.process.clone());
        let meanwhile = async {
            race.at_swap(&race.sleeper, 0, move |pool| Race::isolate(pool, &sleeper)).await?;
            done(get(pool, &reader, 1).await)?;
            go_back();
            race.cut(&race.rival, 1);
            pool.world.sleep(ms(1)).await;
            get(pool, &race.rival, 1).await;
            Ok::<_, String>(())
        };
        futures::join!(meanwhile, race.add(&race.sleeper, 20)).0
    });
}

/// The first follower has missed a put of key 0, whose value is damaged on the second. Key 1 is sound on both.
#[test]
fn a_get_without_its_primary_is_served_beside_a_damaged_value_that_the_first_follower_lacks() {
    Race::play(async |race| {
        let (pool, [reader]) = (&race.pool, race.others().await?);
        race.cut(&race.sleeper, 1);
        pool.world.sleep(ms(1000)).await;
        done(put(pool, &race.sleeper, 0).await)?;
        pool.world.sleep(ms(20)).await;
        super::salvage::spoil_value(pool, &race.boxes[2], race.bucket, 0)?;
        race.boxes[0].lose_power(&pool.world);
        done(get(pool, &reader, 1).await)
    });
}

/// The sleeper has stopped at one of its swaps, and a get finishes its write. The second follower's box revokes the
/// reader's lease beforehand, or at a swap. The primary forgets, and the rival, which alone misses a box, reads.
fn play_get_whose_lease_is_revoked(stops_at: usize, restarts: bool, revokes_at: Option<usize>) {
    Race::play(async move |race| {
        let (pool, [reader]) = (&race.pool, race.others().await?);
        start_dogged_mender(pool, |_| ());
        pool.world.sleep(ms(1500)).await;
        let (go_back, sleeper) = (race.remember_slot().await, race.sleeper.process.clone());
        let meanwhile = async {
            race.at_swap(&race.sleeper, stops_at, move |pool| Race::isolate(pool, &sleeper)).await?;
            pool.world.sleep(ms(5)).await;
            if restarts {
                restart(pool, [&race.boxes[0]]);
                pool.world.sleep(ms(2000)).await;
                all_active(pool).await?;
                pool.world.sleep(ms(1000)).await;
            }
            let revoke = race.revoker(&reader, 2);
            if let Some(index) = revokes_at {
                let (revoked, found) =
                    futures::join!(race.at_swap(&reader, index, move |_| revoke()), get(pool, &reader, 1));
                revoked.and(done(found))?;
            } else {
                revoke();
                done(get(pool, &reader, 1).await)?;
            }
            go_back();
            race.cut(&race.rival, 1);
            race.reads_and_counts_on(&race.rival).await
        };
        futures::join!(meanwhile, race.add(&race.sleeper, 20)).0
    });
}

#[test]
fn a_get_leaves_no_note_for_a_follower_that_has_only_revoked_its_lease() {
    play_get_whose_lease_is_revoked(0, false, Some(1));
    play_get_whose_lease_is_revoked(1, true, Some(0));
}

#[test]
fn a_get_leaves_no_note_for_a_follower_on_which_its_lease_is_new() {
    play_get_whose_lease_is_revoked(0, false, None);
}

/// The primary forgets the write, and the rival, which alone misses a box, reads.
#[test]
fn a_write_reaches_a_second_follower_that_has_revoked_its_lease() {
    for revokes_at in [0, 1] {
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

/// The sleeper's state is on the primary and the first follower when a third server makes `request`. The primary forgets
/// all that, and the rival, which alone misses a box, gives the second follower a twin.
fn play_twin_past_the_first_follower(request: Request, stalls: bool) {
    Race::play(async move |race| {
        let (pool, [third]) = (&race.pool, race.others().await?);
        let (go_back, sleeper) = (race.remember_slot().await, race.sleeper.process.clone());
        let meet = async {
            race.at_swap(&race.sleeper, 1, move |pool| sleeper.pause_until(pool.world.now() + ms(350)))
                .await?;
            let stall =
                async { if stalls { race.sleeps_after_proposing(&third, 200).await } else { Ok(()) } };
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
fn no_get_answers_from_a_twin_that_only_the_first_follower_has() {
    play_twin_past_the_first_follower(Request::Get { key: 1 }, false);
}

#[test]
fn no_condition_fails_for_a_twin_that_only_the_first_follower_has() {
    play_twin_past_the_first_follower(Request::Increment { key: 1, by: 80, min: 0, max: 100 }, false);
}

#[test]
fn no_write_builds_on_a_twin_that_only_the_first_follower_has() {
    play_twin_past_the_first_follower(Request::Increment { key: 1, by: 40, min: 0, max: 100 }, true);
}

/// The rival misses the primary, and has the second follower's promise when the first takes the sleeper's copy. The first forgets that.
#[test]
fn no_write_is_acknowledged_that_the_second_follower_has_refused() {
    Race::play(async |race| {
        let [reader] = race.others().await?;
        let (go_back, rival) = (race.remember_slot_on(&race.boxes[1]).await, race.rival.process.clone());
        let overtake = async {
            race.falls_asleep(true).await?;
            race.cut(&race.rival, 0);
            let stall =
                race.at_swap(&race.rival, 2, move |pool| rival.pause_until(pool.world.now() + ms(400)));
            futures::join!(stall, race.add(&race.rival, 10)).0
        };
        let forget = async {
            race.add(&race.sleeper, 20).await;
            go_back();
        };
        futures::join!(overtake, forget).0?;
        race.reads_and_counts_on(&reader).await
    });
}

/// The rival misses the first follower, which takes the sleeper's twin. A third server replaces that.
#[test]
fn a_twin_on_the_first_follower_gets_no_voucher() {
    Race::play(async |race| {
        let [third] = race.others().await?;
        let (go_back, sleeper) = (race.remember_slot().await, race.sleeper.process.clone());
        let overtake = async {
            race.at_swap(&race.sleeper, 1, move |pool| sleeper.pause_until(pool.world.now() + ms(200)))
                .await?;
            go_back();
            race.cut(&race.rival, 1);
            // The signatures must not show it.
            for _ in 0..2 {
                done(race.add(&race.rival, 10).await)?;
            }
            overwrite_rolls(&race);
            done(race.add(&third, 1).await)
        };
        futures::join!(overtake, race.add(&race.sleeper, 20)).0?;
        race.reads_and_counts_on(&third).await
    });
}

/// The same, but nobody replaces it. Its author wakes to find it there, and the second follower past it.
#[test]
fn a_twin_on_the_first_follower_is_no_proof_for_its_author() {
    Race::play(async |race| {
        race.others::<0>().await?;
        let (go_back, sleeper) = (race.remember_slot().await, race.sleeper.process.clone());
        let overtake = async {
            race.at_swap(&race.sleeper, 1, move |pool| sleeper.pause_until(pool.world.now() + ms(200)))
                .await?;
            go_back();
            race.cut(&race.rival, 1);
            for _ in 0..2 {
                done(race.add(&race.rival, 10).await)?;
            }
            overwrite_rolls(&race);
            Ok::<_, String>(())
        };
        futures::join!(overtake, race.add(&race.sleeper, 30)).0?;
        race.reads_and_counts_on(&race.sleeper).await
    });
}

/// Three writers each build on the one before, and stall. The primary forgets all three, and the last wakes first.
#[test]
fn no_descendant_of_a_twin_is_copied_over_the_other() {
    Race::play(async |race| {
        let (world, [second, third]) = (&race.pool.world, race.others().await?);
        let go_back = race.remember_slot().await;
        let propose = async |caller, after_ms, for_ms| {
            world.sleep(ms(after_ms)).await;
            futures::join!(race.sleeps_after_proposing(caller, for_ms), race.add(caller, 1)).0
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

/// A get has heard the sleeper's state on the primary alone, and stalls. The followers go past that rank by its twin.
#[test]
fn a_get_that_has_waited_for_a_commit_reads_no_twin_on_the_primary() {
    Race::play(async |race| {
        let (pool, [reader]) = (&race.pool, race.others().await?);
        let go_back = race.remember_slot().await;
        let overtake = async {
            race.sleeps_after_proposing(&race.sleeper, 400).await?;
            let (process, heads) = (reader.process.clone(), Cell::new(0));
            let has_heard_all = upon(pool, move |pool, access, place| {
                let is_heard = Rc::ptr_eq(access.sender, &process) && matches!(place, Place::Head { .. });
                heads.update(|heads| heads + u32::from(is_heard));
                (heads.get() == 3).then(|| process.pause_until(pool.world.now() + ms(150))).is_some()
            });
            let pass = async {
                has_heard_all.await?;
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

/// A get has heard the sleeper's state, and waits for its author. It is the rival's twin that comes to the second follower.
#[test]
fn a_get_that_has_waited_for_an_author_reads_what_the_second_follower_has() {
    for (stalls_at, misses_first, increments) in
        [(0, false, 1), (0, false, 2), (0, true, 1), (0, true, 2), (1, true, 1), (1, true, 2)]
    {
        Race::play(async move |race| {
            let (pool, [reader]) = (&race.pool, race.others().await?);
            authors::run_into_a_write(pool, &reader, &race.rival).await?;
            done(race.add(&race.sleeper, 1).await)?;
            let (go_back, sleeper) = (race.remember_slot().await, race.sleeper.process.clone());
            let overtake = async {
                let sleep = move |pool: &Pool| sleeper.pause_until(pool.world.now() + ms(400));
                race.at_swap(&race.sleeper, stalls_at, sleep).await?;
                let pass = async {
                    pool.world.sleep(ms(3)).await;
                    reader.process.pause_until(pool.world.now() + ms(150));
                    go_back();
                    misses_first.then(|| race.cut(&race.rival, 1));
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

/// The rival ends the sleeper's view. The new primary forgets that, and takes the sleeper's copy as a follower.
#[test]
fn a_follower_that_forgets_the_end_of_a_view_gets_no_write_acknowledged() {
    Race::play(async |race| {
        let [reader] = race.others().await?;
        let go_back = race.remember_slot_on(&race.boxes[1]).await;
        let overtake = async {
            race.falls_asleep(true).await?;
            race.cut(&race.rival, 0);
            done(race.add(&race.rival, 10).await)?;
            go_back();
            Ok::<_, String>(())
        };
        futures::join!(overtake, race.add(&race.sleeper, 20)).0?;
        race.reads_and_counts_on(&reader).await
    });
}

/// No box forgets. A reader that misses the first follower commits the sleeper's state, so that one skips it. The second is then lost.
#[test]
fn a_writer_that_is_overtaken_finds_its_proof_on_the_follower_that_has_skipped_it() {
    Race::play(async |race| {
        let [reader] = race.others().await?;
        race.cut(&reader, 1);
        race.pool.world.sleep(ms(2000)).await;
        let overtake = async {
            race.sleeps_after_proposing(&race.sleeper, 200).await?;
            done(get(&race.pool, &reader, 1).await).and(done(race.add(&race.rival, 10).await))?;
            race.boxes[2].lose_power(&race.pool.world);
            Ok::<_, String>(())
        };
        let (overtaken, slept) = futures::join!(overtake, race.add(&race.sleeper, 1));
        overtaken.and(done(slept))?;
        race.reads_and_counts_on(&race.rival).await
    });
}

/// No box forgets. The sleeper has reached only the first follower, so the second skips its state. The first is lost
/// before the rival's copy, or after it.
#[test]
fn a_writer_that_is_overtaken_needs_no_proof_from_a_box_that_is_lost() {
    for (is_blind, lost_at) in [(false, 2), (true, 2), (false, 0), (true, 0)] {
        Race::play(async move |race| {
            let (pool, sleeper, first) = (&race.pool, race.sleeper.process.clone(), race.boxes[1].process());
            let write =
                async |caller| if is_blind { put(pool, caller, 0).await } else { race.add(caller, 1).await };
            done(write(&race.rival).await).and(done(write(&race.sleeper).await))?;
            pool.world.sleep(ms(20)).await;
            let overtake = async {
                race.at_swap(&race.sleeper, 1, move |pool| sleeper.pause_until(pool.world.now() + ms(200)))
                    .await?;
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

/// docs/known-issues.md. No box forgets or fails.
#[test]
#[should_panic(expected = "a call ended as Unknown")]
fn a_writer_that_is_overtaken_gets_its_answer_however_much_is_written_meanwhile() {
    play_overtaken(overwrite_rolls);
}

#[test]
fn a_writer_that_is_overtaken_outlasts_all_writers_that_are_not() {
    play_overtaken(|race| overwrite_roll(race, |scratch| scratch.roll));
}

fn play_overtaken(meanwhile: fn(&Race)) {
    Race::play(async move |race| {
        race.others::<0>().await?;
        let overtake = async {
            race.sleeps_after_proposing(&race.sleeper, 200).await?;
            done(race.add(&race.rival, 10).await)?;
            meanwhile(&race);
            Ok::<_, String>(())
        };
        let (overtaken, slept) = futures::join!(overtake, race.add(&race.sleeper, 1));
        assert_eq!(overtaken, Ok(()));
        done(slept)
    });
}
