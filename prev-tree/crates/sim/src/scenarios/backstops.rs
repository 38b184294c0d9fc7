//! Rules that others stand in front of, so that it takes a rare case to need them.

use client::Expiry;
use fabric::Flush;
use history::Condition;
use layout::Scratch;
use replica::board;

use super::answers::said;
use super::clocks::forget_clocks;
use super::transactions::{another_server, begin_and_sleep};
use super::verbs::upon;
use super::*;
use crate::anatomy::Place;

/// The first run only sets a guard. Nothing but its own length lies between the second and its swap.
#[test]
fn a_time_to_live_is_not_spent_by_a_change_that_computes_for_long() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.wall_skew_ms, recipe.client.timing.release_after) = (0, ms(5000));
        (recipe.client.timeout, recipe.client.timing.step_limit) = (ms(2000), ms(2000));
    };
    play_on(adjust, async |pool, Caller { server, .. }| {
        said(server.put_expiring("other", "", Expiry::After(ms(60_000))).await)?;
        let (world, mut runs) = (pool.world.clone(), 0);
        let change = move |update: &mut client::Update| {
            update.put_expiring("hold", "new", Expiry::After(ms(100)));
            runs += 1;
            if runs == 2 {
                world.compute_for(ms(150));
            }
        };
        said(server.update(["hold"], change).await)?;
        require(said(server.get("hold").await)?.is_some(), "a key has expired before it was put")
    });
}

/// Only its author tells the rival's state from the doubter's own.
#[test]
fn a_delete_in_doubt_does_not_take_a_rivals_delete_for_its_own() {
    play(async |pool, doubter| {
        let (bucket, primary, _) = lone_key(pool, &doubter).await;
        let (_, rival) = another_server(pool).await?;
        let (primary, process) = (box_of(pool, bucket, primary), doubter.process.clone());
        let has_looked = upon(pool, move |pool, access, place| {
            let looks = Rc::ptr_eq(access.sender, &process)
                && Rc::ptr_eq(access.target, &primary)
                && matches!(place, Place::Head { .. });
            if looks {
                pool.network.cut(Some(process.clone()), Some(primary.process()), pool.world.now() + ms(2000));
            }
            looks
        });
        let delete = async |caller| {
            pool.workload.call(caller, Request::Delete { key: 0, condition: Condition::Present }).await
        };
        let (_, won, looked) = futures::join!(delete(&doubter), delete(&rival), has_looked);
        // The history fails if both say that they have deleted the key.
        looked.and(done(won))
    });
}

#[test]
fn a_get_reads_no_value_from_a_follower_that_lags() {
    let adjust = |recipe: &mut Recipe| {
        recipe.on_disk = false;
        (recipe.mender.scrub_rest, recipe.client.timing.suspect_after) = (ms(60_000), ms(20));
    };
    play_on(adjust, async |pool, writer| {
        let (bucket, _, [_, second]) = lone_key(pool, &writer).await;
        let (_, reader) = another_server(pool).await?;
        let second = box_of(pool, bucket, second);
        pool.network.cut(Some(writer.process.clone()), Some(second.process()), pool.world.now() + ms(60_000));
        done(put(pool, &writer, 0).await)?;
        pool.world.sleep(ms(1)).await;
        // The history fails if it returns the old value.
        done(get(pool, &reader, 0).await)
    });
}

/// A get waits for the second follower, so only the first may lag.
#[test]
fn a_get_reads_no_value_from_a_first_follower_that_lags() {
    let adjust = |recipe: &mut Recipe| {
        recipe.on_disk = false;
        (recipe.mender.scrub_rest, recipe.client.timing.suspect_after) = (ms(60_000), ms(20));
    };
    play_on(adjust, async |pool, deposer| {
        let (bucket, primary, followers) = lone_key(pool, &deposer).await;
        let ((_, writer), (_, reader)) = (another_server(pool).await?, another_server(pool).await?);
        let [primary, target] = [primary, followers[1]].map(|it| box_of(pool, bucket, it));
        for (caller, missed) in [(&deposer, &primary), (&writer, &target)] {
            pool.network.cut(Some(caller.process.clone()), Some(missed.process()), ms(600_000));
            done(put(pool, caller, 0).await)?;
        }
        // Later gets rest on what this one has secured.
        pool.world.sleep(ms(100)).await;
        done(get(pool, &reader, 0).await)?;
        for _ in 0..5 {
            pool.world.sleep(ms(7)).await;
            // The history fails if it returns the old value.
            done(get(pool, &reader, 0).await)?;
        }
        Ok(())
    });
}

/// A conditional put loses its race to a writer that stops at once. A follower has promised a later view, so the next
/// attempt does not begin by committing what the primary has.
#[test]
fn a_condition_is_not_found_false_in_a_state_that_is_not_committed() {
    // The loser keeps its space and its lease while it sleeps, and so gets as far as its swap.
    let adjust = |recipe: &mut Recipe| recipe.client.timing.release_after = ms(5000);
    play_on(adjust, async |pool, loser| {
        let (bucket, primary, [first, _]) = lone_key(pool, &loser).await;
        let ((_, bystander), key) = (another_server(pool).await?, pool.workload.name(0));
        let version = said(loser.server.get(&key).await)?.ok_or("the key is absent")?.version;
        let (process, watched) = (loser.process.clone(), box_of(pool, bucket, primary));
        let has_looked = upon(pool, move |pool, access, place| {
            let looks = Rc::ptr_eq(access.sender, &process)
                && Rc::ptr_eq(access.target, &watched)
                && matches!(place, Place::Head { .. });
            looks.then(|| process.pause_until(pool.world.now() + ms(200))).is_some()
        });
        let overtake = async {
            has_looked.await?;
            let put = Request::Put { key: 0, value: pool.workload.fresh_value(), expires_at_ms: None };
            begin_and_sleep(pool, put, 1, ms(60_000)).await?;
            tamper(&bystander, bucket, first, |header| header.promised.number += 1).await;
            Ok::<_, String>(())
        };
        let lose = async {
            said(
                loser.server.put_if(key.clone(), "late", Expiry::Never, client::Condition::At(version)).await,
            )?;
            let rank_on = |model: &Rc<ModelBox>| Some(header_on(pool, model, bucket)?.state.rank);
            let mut ranks: Vec<_> = pool.network.boxes.iter().map(rank_on).collect();
            ranks.sort();
            require(ranks[1] == ranks[2], "a call has answered from a state that one box has")
        };
        futures::try_join!(overtake, lose).map(drop)
    });
}

/// The pool's first mender finds no time on the boxes, and no other node. So nothing contradicts its clock.
#[test]
fn a_lone_mender_with_a_fast_clock_expires_nothing_in_a_pool_that_has_kept_no_time() {
    let adjust = |recipe: &mut Recipe| {
        crate::sale::strict(recipe);
        (recipe.menders, recipe.mender.scrub_rest, recipe.mender.scrub_bytes_per_s) = (0, ms(30), 1 << 30);
    };
    play_on(adjust, async |pool, Caller { server, .. }| {
        said(server.put_expiring("hold", "", Expiry::After(ms(60_000))).await)?;
        pool.world.sleep(ms(100)).await;
        [Role::Server, Role::Meta].into_iter().for_each(|role| kill_all(pool, role));
        forget_clocks(pool);
        crate::sale::start(pool, Role::Mender, 7, crate::sale::HOUR_MS);
        pool.world.sleep(ms(3000)).await;
        let (bucket, _) = pool.plan.geometry.locate(b"hold");
        let has_key = |model: &Rc<ModelBox>| {
            header_on(pool, model, bucket).is_some_and(|it| !it.state.entries.is_empty())
        };
        require(pool.network.boxes.iter().all(has_key), "a key has been deleted early")
    });
}

/// Nobody waits for the read any more, so its step is over and holds up no acknowledgement.
#[test]
fn an_acknowledgement_passes_no_read_on_the_second_connection() {
    let adjust = |recipe: &mut Recipe| {
        super::cards::behind_cards(recipe);
        recipe.on_disk = true;
    };
    play_on(adjust, async |pool, caller| {
        let (bucket, primary, _) = lone_key(pool, &caller).await;
        super::cards::stop_meta_once_grace_is_quick(pool).await;
        let model = box_of(pool, bucket, primary);
        let link = pool.operator().connect(&model.address).await.map_err(|error| error.to_string())?;
        let (address, lands_at) = (slot_on(pool, &model, bucket), pool.world.now() + ms(400));
        pool.network.delay(move |access| (access.verb.span() == (address, 8)).then_some(lands_at));
        {
            let era = caller.server.node().era();
            let lease = era.map.find(&model.address).and_then(|it| era.lease(it)).ok_or("no lease")?;
            lease.reader().read(address, 8, Flush::No);
        }
        board::grace(&*pool.operator(), &link, ms(1000)).await.map_err(|error| error.to_string())?;
        require(pool.world.now() >= lands_at, "grace has ended before a read of an earlier step")
    });
}

/// A put is on two boxes. One's slot goes back, and the other revokes its leases. Calls begin at each moment until the
/// server has a new one, and the history fails if any of them misses the put.
fn play_revocation_beside_a_slot_that_goes_back(is_lease_late: bool) {
    for call in [Request::Get { key: 0 }, INCREMENT] {
        let adjust = |recipe: &mut Recipe| recipe.client.timing.suspect_after = ms(20);
        play_on(adjust, async move |pool, writer| {
            let (bucket, primary, followers) = lone_key(pool, &writer).await;
            let (_, other) = another_server(pool).await?;
            let [primary, forgetful, lagging] =
                [primary, followers[0], followers[1]].map(|it| box_of(pool, bucket, it));
            super::cards::stop_meta_once_grace_is_quick(pool).await;
            let slot = slot_on(pool, &forgetful, bucket);
            let old = super::sectors::bytes_at(&forgetful, slot, layout::SLOT_BYTES);
            pool.network.cut(
                Some(writer.process.clone()),
                Some(lagging.process()),
                pool.world.now() + ms(60_000),
            );
            done(put(pool, &writer, 0).await)?;
            pool.world.sleep(ms(1)).await;
            super::sectors::overwrite(pool, &forgetful, slot, &old);
            pool.anatomy(&primary).revoke_servers();
            let server = other.process.clone();
            let _claim = upon(pool, move |pool, access, place| {
                let is_meant = Rc::ptr_eq(access.target, &primary) && Rc::ptr_eq(access.sender, &server);
                let is_late = is_lease_late && is_meant && matches!(place, Place::LeaseKey { .. });
                let until = pool.world.now() + ms(1000);
                is_late
                    .then(|| pool.network.cut(Some(server.clone()), Some(primary.process()), until))
                    .is_some()
            });
            let call_after = async |delay| {
                pool.world.sleep(ms(delay)).await;
                let outcome = pool.workload.call(&other, call.clone()).await;
                let is_refused = outcome == Outcome::NotDone(history::Refusal::Unavailable);
                if is_lease_late && is_refused { Ok(()) } else { done(outcome) }
            };
            futures::future::try_join_all((0..12).map(call_after)).await?;
            if is_lease_late {
                pool.world.sleep(ms(1500)).await;
                done(pool.workload.call(&other, call.clone()).await)?;
            }
            done(get(pool, &other, 0).await)
        });
    }
}

#[test]
fn a_box_that_has_only_revoked_a_lease_is_heard() {
    play_revocation_beside_a_slot_that_goes_back(false);
}

/// The lease comes after the calls' deadlines, and no other box has the put. So they may be refused, but the next may not.
#[test]
fn a_box_that_has_revoked_a_lease_is_heard_however_late_the_next_one_comes() {
    play_revocation_beside_a_slot_that_goes_back(true);
}

#[test]
fn a_call_that_has_waited_for_one_lease_waits_for_another() {
    play(async |pool, caller| {
        let (bucket, _, followers) = lone_key(pool, &caller).await;
        super::cards::stop_meta_once_grace_is_quick(pool).await;
        let mut retry = replica::Retry::new(caller.server.node(), bucket, pool.world.now() + ms(4000));
        for follower in followers {
            pool.anatomy(&box_of(pool, bucket, follower)).revoke_servers();
            let step = retry.step();
            let Err(fault @ replica::Fault::Revoked) = step.hear_quorum().await else {
                return Err("a step does without a box that has only revoked its lease".into());
            };
            retry.after(step, fault).await.map_err(|error| error.to_string())?;
            pool.world.sleep(ms(400)).await;
        }
        Ok(())
    });
}

async fn calls_of_each_kind_succeed(pool: &Pool, caller: &Caller) -> Result<(), String> {
    for _ in 0..10 {
        done(get(pool, caller, 0).await)?;
        done(put(pool, caller, 0).await)?;
        done(pool.workload.call(caller, INCREMENT).await)?;
    }
    Ok(())
}

#[test]
fn a_box_that_revokes_every_lease_at_once_costs_no_call() {
    play_endless_revocations(false);
}

/// Each of its leases may take a segment along, and no meta brings those back.
#[test]
fn a_box_that_has_no_room_and_revokes_every_lease_stops_no_put() {
    play_endless_revocations(true);
}

fn play_endless_revocations(is_dry: bool) {
    for victim in 0..3 {
        play(async move |pool, caller| {
            done(put(pool, &caller, 0).await)?;
            super::cards::stop_meta_once_grace_is_quick(pool).await;
            let model = pool.network.boxes[victim].clone();
            hog(pool, &caller, &model, |tier| !is_dry || tier > Tier::Put);
            pool.anatomy(&model).revoke_servers();
            let _never = upon(pool, move |pool, access, _| {
                // A claim ends with this read.
                if Rc::ptr_eq(access.target, &model)
                    && access.verb.span().0 == Scratch::of(model.greeting()).trusted
                {
                    let (later, model) = (pool.clone(), model.clone());
                    pool.world.spawn(
                        &model.process(),
                        Box::pin(async move {
                            later.world.sleep(ms(1) / 10).await;
                            later.anatomy(&model).revoke_servers();
                        }),
                    );
                }
                false
            });
            calls_of_each_kind_succeed(pool, &caller).await
        });
    }
}

#[test]
fn a_box_that_revokes_a_lease_and_gives_no_other_costs_no_short_call() {
    for (victim, dies) in (0..3).flat_map(|victim| [(victim, false), (victim, true)]) {
        let adjust = |recipe: &mut Recipe| {
            (recipe.client.timeout, recipe.client.timing.suspect_after) = (ms(80), ms(100));
        };
        play_on(adjust, async move |pool, caller| {
            done(put(pool, &caller, 0).await)?;
            super::cards::stop_meta_once_grace_is_quick(pool).await;
            let (model, server) = (pool.network.boxes[victim].clone(), caller.process.clone());
            pool.anatomy(&model).revoke_servers();
            let has_gone = upon(pool, move |pool, access, place| {
                let claims = Rc::ptr_eq(access.target, &model)
                    && Rc::ptr_eq(access.sender, &server)
                    && matches!(place, Place::LeaseKey { .. });
                if claims && dies {
                    model.lose_power(&pool.world);
                } else if claims {
                    pool.network.cut(
                        Some(server.clone()),
                        Some(model.process()),
                        pool.world.now() + ms(60_000),
                    );
                }
                claims
            });
            calls_of_each_kind_succeed(pool, &caller).await?;
            has_gone.await
        });
    }
}
