//! What writers that died leave in a bucket.

use bytes::Bytes;
use client::Expiry;
use client::internal::Recency;
use history::{Condition, Refusal};
use layout::{Entry, Version};
use protocol::{Rank, View};

use super::space::{put_and_release, spare_one_segment};
use super::*;

/// The primary has an uncommitted state, one follower has promised to refuse it, and the other is down.
#[test]
fn a_get_finishes_an_abandoned_view_change() {
    for down in [0, 1] {
        play(async move |pool, caller| {
            let (bucket, primary, followers) = lone_key(pool, &caller).await;
            tamper(&caller, bucket, primary, |header| header.state.rank.seq += 1).await;
            tamper(&caller, bucket, followers[1 - down], |header| header.promised = header.promised.next())
                .await;
            box_of(pool, bucket, followers[down]).lose_power(&pool.world);
            pool.world.sleep(ms(100)).await;
            match pool.workload.call(&caller, Request::Get { key: 0 }).await {
                Outcome::Done(_) => Ok(()),
                outcome => Err(format!("the get ended as {outcome:?}")),
            }
        });
    }
}

/// The primary has a delete whose writer died, and one follower never had the key.
#[test]
fn a_scan_misses_no_key_that_a_get_finds() {
    for lagging in [0, 1] {
        play(async move |pool, caller| {
            let (writer, map) = (pool.start(Role::Server), caller.server.node().map());
            let (bucket, _) = map.geometry.locate(&pool.workload.name(0));
            let deaf = box_of(pool, bucket, map.group(bucket).followers(View::default())[lagging]);
            pool.world.sleep(ms(200)).await;
            pool.network.cut(Some(writer.process.clone()), Some(deaf.process()), pool.world.now() + ms(5000));
            let (_, primary, _) = lone_key(pool, &writer.caller().ok_or("no writer")?).await;
            let delete = |header: &mut Header| {
                header.state.entries.clear();
                header.state.rank.seq += 1;
            };
            tamper(&caller, bucket, primary, delete).await;
            let (_, listed) = caller.server.scan(bucket.to_word(), 1).await.unwrap();
            let found = caller.server.get(&pool.workload.name(0)).await.unwrap();
            (found.is_none() || !listed.is_empty()).then_some(()).ok_or("the scan missed the key".into())
        });
    }
}

/// A power loss left the summary of a record that is gone, whole or without its subject, and the next record
/// returns to that address.
#[test]
fn an_old_summary_never_comes_true() {
    for torn in [false, true] {
        play_on(
            |recipe| recipe.mix.value_bytes_max = 0,
            async move |pool, caller| {
                let (model, delete) =
                    (&pool.network.boxes[0], Request::Delete { key: 0, condition: Condition::Present });
                spare_one_segment(pool, &caller);
                let whole = pool.anatomy(model).segments().collect::<Vec<_>>();
                let summary = slot_on(pool, model, lone_key(pool, &caller).await.0) + 8;
                let old =
                    [0, 1, 2].map(|word| if torn && word == 1 { 0 } else { model.word(summary + word * 8) });
                done(pool.workload.call(&caller, delete).await)?;
                fold(&caller, pool.plan.geometry.locate(&pool.workload.name(0)).0).await;
                let swept = || pool.anatomy(model).segments().eq(whole.iter().copied());
                pool.eventually(ms(5000), async || swept().then_some(()).ok_or("no sweep".into())).await?;
                model.store(summary, old.map(u64::to_le_bytes).as_flattened());
                put_and_release(pool, &caller, 0).await
            },
        );
    }
}

/// Leaves key 0 with a state that a get must copy to the one follower that is up, which it returns.
async fn uncommitted_key(pool: &Pool, caller: &Caller) -> Rc<ModelBox> {
    let (bucket, primary, followers) = lone_key(pool, caller).await;
    kill_all(pool, Role::Meta);
    tamper(caller, bucket, primary, |header| header.state.rank.seq += 1).await;
    box_of(pool, bucket, followers[0]).lose_power(&pool.world);
    pool.world.sleep(ms(100)).await;
    box_of(pool, bucket, followers[1])
}

#[test]
fn a_get_can_copy_when_deletes_have_no_room() {
    play(async |pool, caller| {
        let follower = uncommitted_key(pool, &caller).await;
        hog(pool, &caller, &follower, |tier| tier == Tier::Settle);
        done(pool.workload.call(&caller, Request::Get { key: 0 }).await)
    });
}

#[test]
fn a_get_that_has_no_room_to_copy_is_told_to_try_again() {
    play(async |pool, caller| {
        let follower = uncommitted_key(pool, &caller).await;
        hog(pool, &caller, &follower, |_| false);
        let outcome = caller.server.get(pool.workload.name(0)).await;
        require(outcome == Err(client::Error::Unavailable), &format!("the get ends as {outcome:?}"))
    });
}

/// Its lease ends just before its deadline, so the tick does not wake it.
#[test]
fn a_get_that_waits_for_space_keeps_its_deadline() {
    play_on(
        |recipe| recipe.client.timing.space_patience = ms(5000),
        async |pool, caller| {
            let follower = uncommitted_key(pool, &caller).await;
            hog(pool, &caller, &follower, |_| false);
            let hang_up = async {
                pool.world.sleep(pool.recipe.client.timeout - ms(8)).await;
                pool.network.reset(ms(0), |_, _| true);
            };
            match futures::join!(pool.workload.call(&caller, Request::Get { key: 0 }), hang_up).0 {
                Outcome::NotDone(Refusal::Full | Refusal::Unavailable) => Ok(()),
                outcome => Err(format!("the get ended as {outcome:?}")),
            }
        },
    );
}

#[test]
fn a_watermark_covers_what_is_committed_and_nothing_else() {
    play(async |pool, caller| {
        let (server, name) = (&caller.server, pool.workload.name(0));
        let (bucket, ..) = lone_key(pool, &caller).await;
        let sight = async || server.sight(&server.find(&name).await.unwrap());
        let (delete, mut covered) = (Request::Delete { key: 0, condition: Condition::Present }, 0);
        // The second time round, the key is absent before and after.
        for _ in 0..2 {
            let Some(watermark) = server.known_committed(&name, Recency::Cheapest).await else { continue };
            covered += usize::from(watermark.covers(sight().await));
            put(pool, &caller, 0).await;
            assert!(!watermark.covers(sight().await));
            pool.workload.call(&caller, delete.clone()).await;
            assert!(!watermark.covers(sight().await));
            pool.world.sleep(ms(100)).await;
        }
        // Whichever replica is asked, it is the primary of one of these views, and alone in having its state.
        let uncommitted = 1000;
        for view in [3, 4, 5].map(|number| View { number, ..View::default() }) {
            let swap = |header: &mut Header| {
                (header.promised, header.state.rank) = (view, Rank { view, seq: uncommitted });
            };
            tamper(&caller, bucket, server.node().map().group(bucket).primary(view), swap).await;
            let watermark = server.known_committed(&name, Recency::Latest).await;
            let version =
                Version::first_of(server.node().map().partition(bucket.partition).floor, uncommitted);
            let sight = client::internal::Sight {
                rank: Rank { view, seq: uncommitted },
                version: Some(version),
                timeline: server.node().map().timeline,
            };
            assert!(!watermark.is_some_and(|it| it.covers(sight)));
        }
        (covered == 2).then_some(()).ok_or("a glance did not cover a key at rest".into())
    });
}

/// The server is idle, and stands back for a claim that nobody will ever withdraw.
#[test]
fn a_write_that_makes_way_keeps_its_deadline() {
    let adjust = |recipe: &mut Recipe| {
        let timing = &mut recipe.client.timing;
        (timing.poll_every, timing.idle_poll_every) = (ms(400), ms(400))
    };
    play_on(adjust, async |pool, caller| {
        let (world, (bucket, ..), key) = (&pool.world, lone_key(pool, &caller).await, pool.workload.name(0));
        kill_all(pool, Role::Meta);
        // A server that has met no rival looks for a claim only now and then.
        for _ in 0..64 {
            let step = replica::Retry::new(caller.server.node(), bucket, fabric::Time::MAX).step();
            drop(step.ask_claims().ok_or("no box takes a claim")?.make(ms(60_000), ms(60_000)));
            drop(step);
            world.sleep(ms(330)).await;
            let began = world.now();
            let _ = caller.server.with_timeout(ms(10)).expire(key.clone(), Expiry::Never).await;
            assert!(world.now() - began <= ms(10), "it took {:?}", world.now() - began);
        }
        Ok(())
    });
}

/// A value is damaged on every replica, and its owner puts it again, as a restore from a backup would.
#[test]
fn a_put_shares_no_blob_with_an_earlier_put() {
    play(async |pool, caller| {
        let (bucket, ..) = lone_key(pool, &caller).await;
        let (server, key, value) = (&caller.server, pool.workload.name(1), Bytes::from("the same"));
        assert_eq!(server.put(key.clone(), value.clone()).await, Ok(()));
        pool.world.sleep(ms(100)).await;
        for model in &pool.network.boxes {
            let entry = header_on(pool, model, bucket).ok_or("no record")?.state.entries[0];
            pool.auditor.damaged.borrow_mut().push(model.address.clone());
            model.medium.borrow_mut().flip(entry.address + u64::from(entry.key_bytes), 0);
        }
        assert_eq!(server.put(key.clone(), value.clone()).await, Ok(()));
        assert_eq!(server.get(&key).await.map(|item| item.map(|it| it.value)), Ok(Some(value)));
        Ok(())
    });
}

/// Two values that differ in two bits, and have the same XXH3 under about one seed in 65.
fn colliding_values() -> [Bytes; 2] {
    [[0, 0x20_0a0a_0410], [0x20_0000_0000, 0x0a0a_0410u64]].map(|[first, second]| {
        let mut value = vec![b'.'; 1200];
        value[..8].copy_from_slice(&first.to_le_bytes());
        value[768..776].copy_from_slice(&second.to_le_bytes());
        value.into()
    })
}

/// A key's value is replaced by one that a client has made to collide with it, while one box is away. No replica
/// may keep the old blob for the new: not the primary, not the follower, and not the one that catches up.
#[test]
fn equal_checksums_do_not_make_equal_values() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        recipe.geometry.segment_bytes = 8192;
    };
    play_on(adjust, async |pool, caller| {
        let (server, geometry) = (&caller.server, &pool.plan.geometry);
        let [old, new] = colliding_values();
        let collides = |key: &String| {
            let entry = Entry { fingerprint: geometry.fingerprint(key.as_bytes()), ..Entry::default() };
            entry.checksum_of(geometry, &old) == entry.checksum_of(geometry, &new)
        };
        let keys: Vec<_> =
            (0..10_000).map(|index| format!("twin{index}")).filter(collides).take(12).collect();
        assert_eq!(keys.len(), 12, "the checksum has changed, so the script needs other values");
        for key in &keys {
            assert_eq!(server.put(key, &old).await, Ok(()));
        }
        pool.world.sleep(ms(100)).await;
        pool.network.boxes[0].lose_power(&pool.world);
        for [plain, conditional] in keys.as_chunks().0 {
            assert_eq!(server.put(plain, &new).await, Ok(()));
            let version = server.put_if(conditional, &new, Expiry::Never, client::Condition::Present).await;
            assert!(matches!(version, Ok(Some(_))));
        }
        pool.network.boxes[0].boot(&pool.world);
        pool.world.sleep(ms(500)).await;
        all_active(pool).await?;
        for key in &keys {
            assert!(server.get(key).await.is_ok_and(|item| item.is_some_and(|it| it.value == new)));
            let (bucket, fingerprint) = geometry.locate(key.as_bytes());
            for model in &pool.network.boxes {
                let state = header_on(pool, model, bucket).ok_or("no record")?.state;
                let entry = state.parts(fingerprint).next().ok_or("a replica lacks the key")?;
                let is_new = model.peek(entry.address, entry.blob_bytes(), |blob| blob.ends_with(&new));
                require(is_new, "a replica has kept the old value")?;
            }
        }
        Ok(())
    });
}

/// A writer has cleared a key's deadline on the primary, and is held up until long after that deadline. A reader
/// with no room at all can neither delete the key nor commit that write, so it cannot know.
#[test]
fn a_get_without_room_calls_no_key_absent_that_may_come_back() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        (recipe.client.timing.release_after, recipe.client.timing.space_patience) = (ms(60_000), ms(30));
    };
    play_on(adjust, async |pool, writer| {
        let (reader, key) = (pool.start(Role::Server), "hold");
        let (bucket, _) = pool.plan.geometry.locate(key.as_bytes());
        pool.world.sleep(ms(1500)).await;
        [Role::Meta, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
        for key in ["{hold}neighbour", key] {
            assert_eq!(writer.server.put_expiring(key, "1", Expiry::After(ms(1000))).await, Ok(()));
        }
        let persist = |header: &mut Header| {
            header.state.entries.iter_mut().for_each(|entry| entry.expires_at_ms = None);
            header.state.rank.seq += 1;
        };
        tamper(&writer, bucket, roles(&writer, bucket).await.0, persist).await;
        pool.network.boxes.iter().for_each(|model| hog(pool, &writer, model, |_| false));
        pool.world.sleep(pool.recipe.client.timing.clock.tolerance * 3).await;

        let first = reader.caller().ok_or("no reader")?.server.get(key).await;
        let later = writer.server.update([key], move |update| update.version(key).is_some()).await;
        assert_eq!(later, Ok(true), "the writer has room to finish");
        require(first != Ok(None), "a key that was called absent has come back")
    });
}

/// The values that a call only reads stay where they are, on the followers too.
#[test]
fn a_delete_needs_no_room_for_what_it_only_reads() {
    let adjust = |recipe: &mut Recipe| make_roomy(recipe, 3, 1);
    play_on(adjust, async |pool, caller| {
        let (server, keys @ [cart, hold]) = (&caller.server, ["{7}cart", "{7}hold"]);
        assert_eq!(server.put(cart, vec![1; 20_000]).await, Ok(()));
        assert_eq!(server.put(hold, "1").await, Ok(()));
        pool.world.sleep(ms(200)).await;
        [Role::Meta, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
        pool.network.boxes.iter().for_each(|model| hog(pool, &caller, model, |tier| tier != Tier::Put));
        let deleted = server.update(keys, move |update| update.get(cart).is_some() && update.delete(hold));
        assert_eq!(deleted.await, Ok(true));
        Ok(())
    });
}
