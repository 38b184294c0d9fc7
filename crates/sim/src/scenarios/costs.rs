//! What one call asks of the cards. `journal/fewer-atomics.md` has these figures, and what follows from them.

use std::time::Duration;

use client::{Condition, Expiry};
use fabric::card::{Flushing, Request as Work};
use fabric::wire::SCRATCH;
use layout::{SLOT_BYTES, Slot};

use super::answers::said;
use super::*;
use crate::machine::{Card, Observer, Weather};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Cost {
    frames: usize,
    /// With atomics and flushes, but without the read of the epoch that ends each frame.
    requests: usize,
    atomics: usize,
    fences: usize,
    /// Until the call is answered. On a card, each fence on the way adds one.
    round_trips: u128,
}

impl Observer for Cell<Cost> {
    fn before(&self, _: &Access) -> bool {
        false
    }

    fn requested(&self, requests: &[Work]) {
        // Idle polls stay in the scratch space.
        let in_region = requests.iter().filter(|it| it.verb.span().0 < SCRATCH).count();
        if in_region > 0 {
            let mut cost = self.get();
            cost.frames += 1;
            cost.requests += in_region;
            cost.atomics += requests.iter().filter(|it| matches!(it.verb, Verb::Cas { .. })).count();
            cost.fences += requests.iter().filter(|it| it.fenced).count();
            self.set(cost);
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Call {
    Put,
    Get,
    /// What `SET NX EX` does.
    Hold {
        wins: bool,
    },
    Expire,
    PutForAWhile,
    Delete {
        finds_key: bool,
    },
}

const PLAIN: [Call; 3] = [Call::Put, Call::Put, Call::Get];

impl Call {
    async fn make(self, pool: &Pool, caller: &Caller, key: Key) -> Result<(), String> {
        let (server, seat, ten_minutes) =
            (&caller.server, pool.workload.name(key), Expiry::After(ms(600_000)));
        match self {
            Call::Put => done(put(pool, caller, key).await),
            Call::Get => done(get(pool, caller, key).await),
            Call::Hold { wins } => {
                let version = said(server.put_if(seat, "held", ten_minutes, Condition::Absent).await)?;
                require(version.is_some() == wins, "a hold has the wrong outcome")
            }
            Call::Expire => require(said(server.expire(seat, ten_minutes).await)?, "a hold is gone"),
            Call::PutForAWhile => said(server.put_expiring(seat, "held", ten_minutes).await),
            Call::Delete { finds_key } => {
                require(said(server.delete(seat).await)? == finds_key, "a delete has the wrong outcome")
            }
        }
    }
}

/// The calls go to one new key. `expected` has the frames, requests, atomics, fences and round trips of each.
fn costs_are<const N: usize>(flushing: Flushing, calls: [Call; N], expected: [[usize; 5]; N]) {
    costs_at_intervals_are(ms(100), flushing, calls, expected);
}

/// The same for calls that follow each other so soon that the server still knows the heads.
fn costs_with_known_heads_are<const N: usize>(calls: [Call; N], expected: [[usize; 5]; N]) {
    costs_at_intervals_are(ms(2), Flushing::Needless, calls, expected);
}

fn costs_at_intervals_are<const N: usize>(
    interval: Duration,
    flushing: Flushing,
    calls: [Call; N],
    expected: [[usize; 5]; N],
) {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        recipe.card = Some(Card { flushing, late_one_in: 0 });
        recipe.client.timing.release_after = ms(60_000);
    };
    play_on(adjust, async move |pool, caller| {
        // This takes space, which later calls find at hand.
        lone_key(pool, &caller).await;
        if matches!(calls[0], Call::Hold { .. }) {
            // A server asks for the clocks ahead once it has had to do with deadlines.
            Call::PutForAWhile.make(pool, &caller, 0).await?;
            Call::Hold { wins: false }.make(pool, &caller, 0).await?;
            Call::Put.make(pool, &caller, 0).await?;
        }
        kill_all(pool, Role::Meta);
        let weather = Weather { is_steady: true, ..Weather::CALM };
        pool.network.set_weather(weather);
        pool.world.sleep(ms(100)).await;
        let tally = Rc::new(Cell::new(Cost::default()));
        pool.network.add_observer(tally.clone());

        let bucket_of = |key| pool.plan.geometry.locate(&pool.workload.name(key)).0;
        let key = (1..KEYS).find(|&key| bucket_of(key) != bucket_of(0)).ok_or("all keys share a bucket")?;
        let mut costs = Vec::new();
        for call in calls {
            let began = pool.world.now();
            call.make(pool, &caller, key).await?;
            let round_trips = (pool.world.now() - began).as_nanos() / (weather.delay * 2).as_nanos();
            pool.world.sleep(interval).await;
            costs.push(Cost { round_trips, ..tally.take() });
        }
        let expected = expected.map(|[frames, requests, atomics, fences, round_trips]| Cost {
            frames,
            requests,
            atomics,
            fences,
            round_trips: round_trips as u128,
        });
        require(costs == expected, &format!("{calls:?} cost {costs:?}"))
    });
}

#[test]
fn a_put_takes_twelve_atomics_and_no_fence_where_visible_is_durable() {
    costs_are(Flushing::Needless, PLAIN, [[6, 21, 12, 0, 4], [8, 23, 12, 0, 4], [4, 4, 0, 0, 2]]);
}

#[test]
fn flushes_add_a_fence_to_each_look_and_two_to_each_swap() {
    costs_are(Flushing::ByRequest, PLAIN, [[6, 30, 12, 9, 4], [8, 32, 12, 9, 4], [4, 7, 0, 3, 2]]);
}

#[test]
fn a_time_to_live_adds_no_write_and_no_round_trip() {
    costs_are(
        Flushing::Needless,
        [Call::Hold { wins: true }, Call::Hold { wins: false }, Call::Expire, Call::PutForAWhile],
        [[6, 21, 12, 0, 4], [5, 5, 0, 0, 2], [9, 24, 12, 0, 5], [8, 23, 12, 0, 4]],
    );
}

/// It must make a write lose that was given up. The next write of an empty bucket then reads its record.
#[test]
fn a_delete_of_an_absent_key_is_a_write() {
    let [absent, present] = [false, true].map(|finds_key| Call::Delete { finds_key });
    costs_are(
        Flushing::Needless,
        [absent, absent, Call::Put, present],
        [[6, 21, 12, 0, 4], [9, 24, 12, 0, 5], [9, 24, 12, 0, 5], [8, 23, 12, 0, 4]],
    );
}

#[test]
fn known_heads_save_a_write_its_look() {
    costs_with_known_heads_are(
        [Call::Put, Call::Get, Call::Put, Call::Put],
        [[6, 21, 12, 0, 4], [4, 4, 0, 0, 2], [5, 20, 12, 0, 3], [5, 20, 12, 0, 3]],
    );
}

/// The look travels with the reads of the records.
#[test]
fn known_heads_save_a_round_trip_where_the_record_is_needed() {
    costs_with_known_heads_are(
        [Call::Hold { wins: true }, Call::Hold { wins: false }, Call::Expire],
        [[6, 21, 12, 0, 4], [3, 5, 0, 0, 1], [7, 24, 12, 0, 4]],
    );
}

/// A writer sleeps before its copies, and another overtakes it with a put of the same key or of its neighbour.
#[test]
fn a_copy_that_loses_leaves_its_followers_slots_alone() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.client.timing.release_after, recipe.meta.idle_sweep_every) = (ms(60_000), ms(60_000));
    };
    play_on(adjust, async |pool, sleeper| {
        let rival = pool.start(Role::Server);
        let (bucket, _, followers) = lone_key(pool, &sleeper).await;
        kill_all(pool, Role::Meta);
        let rival = rival.caller().ok_or("the rival has not connected")?;
        let slots = || {
            let read =
                |model: Rc<ModelBox>| model.peek(slot_on(pool, &model, bucket), SLOT_BYTES, Slot::from_bytes);
            followers.map(|follower| read(box_of(pool, bucket, follower)))
        };
        for sleepers_key in [0, 1] {
            let has_swapped = upon(pool, |pool, access, place| {
                swaps_head(access, place)
                    .then(|| access.sender.pause_until(pool.world.now() + ms(100)))
                    .is_some()
            });
            let overtake = async {
                has_swapped.await?;
                done(put(pool, &rival, 0).await)?;
                pool.world.sleep(ms(10)).await;
                Ok::<_, String>(slots())
            };
            let (slept, left_by_rival) = futures::join!(put(pool, &sleeper, sleepers_key), overtake);
            done(slept)?;
            pool.world.sleep(ms(50)).await;
            let has_summary = |slot: &Slot| slot.summary(&pool.plan.geometry, bucket).is_some();
            require(slots().iter().all(has_summary), "a follower is left without a summary")?;
            require(slots() == left_by_rival?, "the loser has touched the slots")?;
        }
        Ok(())
    });
}

/// A rival's swap gets the first word of a follower's summary, and no more.
#[test]
fn a_copy_that_wins_only_some_words_mends_its_followers_summary() {
    play(async |pool, caller| {
        let (bucket, _, [follower, _]) = lone_key(pool, &caller).await;
        let model = box_of(pool, bucket, follower);
        let (address, target) = (slot_on(pool, &model, bucket), model.clone());
        let torn = upon(pool, move |_, access, _| {
            let strikes =
                Rc::ptr_eq(access.target, &target) && is_cas(access) && access.verb.span().0 == address + 8;
            strikes.then(|| target.store(address + 8, &[7; 8])).is_some()
        });
        done(put(pool, &caller, 0).await).and(torn.await)?;
        pool.world.sleep(ms(50)).await;
        let slot = model.peek(address, SLOT_BYTES, Slot::from_bytes);
        require(slot.summary(&pool.plan.geometry, bucket).is_some(), "the follower is left without a summary")
    });
}

/// Otherwise one lost race would keep the scrub from ever resting.
#[test]
fn the_scrub_mends_a_summary_that_a_loser_has_spoiled() {
    play(async |pool, caller| {
        let (bucket, primary, _) = lone_key(pool, &caller).await;
        let model = box_of(pool, bucket, primary);
        let address = slot_on(pool, &model, bucket);
        let slot = || model.peek(address, SLOT_BYTES, Slot::from_bytes);
        let has_summary = || slot().summary(&pool.plan.geometry, bucket).is_some();
        let of_another_head = slot().summary;
        done(put(pool, &caller, 0).await)?;
        model.store(address + 8, of_another_head.map(u64::to_le_bytes).as_flattened());
        require(!has_summary(), "the summary is not spoiled")?;
        pool.start(Role::Mender);
        pool.eventually(ms(3000), async || require(has_summary(), "the summary stays spoiled")).await?;
        done(get(pool, &caller, 0).await)
    });
}
