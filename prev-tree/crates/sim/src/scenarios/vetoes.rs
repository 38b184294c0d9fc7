//! A move must not cost the old replica its vote, also while no mender runs.

use fabric::Time;
use layout::{Array, RulingWord, TaskState, WorkBoard};
use protocol::Ruling;

use super::answers::{Sleeper, said};
use super::*;

/// The boxes of a move that has got stuck, for its mender sleeps.
struct Scene {
    leaving: Rc<ModelBox>,
    incoming: Rc<ModelBox>,
    staying: [Rc<ModelBox>; 2],
}

fn adjust(recipe: &mut Recipe) {
    make_roomy(recipe, 4, 1);
}

fn is_moving(pool: &Pool, model: &ModelBox) -> bool {
    pool.map_on(model).is_some_and(|map| map.partitions[0].membership.moving().is_some())
}

/// Drains replica A's box. The mender falls asleep for `nap` at the first of its verbs in that move which is `fatal`.
async fn stall_move(
    pool: &Rc<Pool>,
    caller: &Caller,
    nap: std::time::Duration,
    fatal: impl Fn(&Pool, &Access, &Scene) -> bool + 'static,
) -> Result<Rc<Scene>, String> {
    assert_eq!(caller.server.put("key", "old").await, Ok(()));
    let [leaving, staying @ ..] = Replica::POSITIONS.map(|it| box_of(pool, Bucket::default(), it));
    let incoming = pool.network.boxes[idle_box(&caller.server.node().map())?].clone();
    leave_request(&leaving, &Wish::Drain { address: leaving.address.clone() });
    let scene = Rc::new(Scene { leaving, incoming, staying });
    let watched = scene.clone();
    upon(pool, move |pool, access, _| {
        let is_due = access.sender.name.starts_with("mender")
            && pool.network.boxes.iter().all(|model| is_moving(pool, model))
            && fatal(pool, access, &watched);
        is_due.then(|| access.sender.pause_until(pool.world.now() + nap)).is_some()
    })
    .await?;
    pool.world.sleep(ms(300)).await;
    Ok(scene)
}

/// Whether a verb marks the incoming replica's last range as finished.
fn ends_pass(pool: &Pool, access: &Access, scene: &Scene) -> bool {
    let is_on_board = pool.anatomy(access.target).place(access.verb.span().0) == Place::WorkBoard;
    let finishes = matches!(access.verb, Verb::Cas { new, .. } if new >> 61 == TaskState::Finished as u64);
    let (bucket, _) = pool.plan.geometry.locate(b"key");
    let has_key = header_on(pool, &scene.incoming, bucket).is_some_and(|it| !it.state.entries.is_empty());
    is_on_board && finishes && has_key
}

async fn holds(caller: &Caller, value: &str) -> Result<(), String> {
    let found = caller.server.get("key").await.map(|item| item.map(|it| it.value));
    require(found == Ok(Some(value.to_string().into())), &format!("the get of {value} ends as {found:?}"))
}

/// The mender and the new box are lost as a move begins, and so is a box that stays.
#[test]
fn a_moving_key_is_served_by_its_two_sound_replicas() {
    for dying in 0..2 {
        play_on_seeds(4, adjust, async move |pool, caller| {
            let scene = stall_move(pool, &caller, ms(60_000), |_, access, _| raises_epoch(access)).await?;
            [&scene.incoming, &scene.staying[dying]].iter().for_each(|model| model.lose_power(&pool.world));
            require(caller.server.get("key").await.is_ok(), "a new replica has cost the old one its vote")?;
            require(caller.server.put("key", "new").await.is_ok(), "the old replica takes no write")?;
            let (_, other) = super::transactions::another_server(pool).await?;
            holds(&other, "new").await
        });
    }
}

/// The new replica has the key already, and then misses a write, as does a box that stays. Those two are a quorum
/// once the move has ended. With `restarts`, both boxes that have given the veto forget it.
fn misses_a_write(restarts: bool) {
    play_on_seeds(8, adjust, async move |pool, caller| {
        let scene = stall_move(pool, &caller, ms(4000), ends_pass).await?;
        let (node, writer) = super::transactions::another_server(pool).await?;
        let [lagging, witness] = &scene.staying;
        for model in [&scene.incoming, lagging] {
            pool.network.cut(
                Some(node.process.clone()),
                Some(model.process()),
                pool.world.now() + ms(60_000),
            );
        }
        let put =
            async || writer.server.put("key", "new").await.map_err(|it| format!("the put ends as {it:?}"));
        pool.eventually(ms(3000), put).await?;
        pool.kill(&node);
        for model in [&scene.leaving, witness].into_iter().filter(|_| restarts) {
            model.lose_power(&pool.world);
            model.boot(&pool.world);
        }
        let (bucket, _) = pool.plan.geometry.locate(b"key");
        let rank_on = |model| header_on(pool, model, bucket).map(|header| header.state.rank);
        let written = rank_on(witness);
        require(rank_on(&scene.incoming) < written, "the new replica was to miss the write")?;
        let incoming = scene.incoming.clone();
        let has_ended = move |pool: &Pool| Rc::ptr_eq(&box_of(pool, bucket, Replica::A), &incoming);
        pool.eventually(ms(20_000), async || require(has_ended(pool), "the move does not end")).await?;
        require(rank_on(&scene.incoming) >= written, "the move has ended without a write")?;
        holds(&caller, "new").await
    });
}

#[test]
fn a_vetoed_move_ends_after_another_pass() {
    misses_a_write(false);
}

#[test]
fn a_veto_outlives_the_boxes_that_gave_it() {
    misses_a_write(true);
}

/// The mender falls asleep with the consent of all three boxes, before it has written the map that ends the move.
async fn stall_end(pool: &Rc<Pool>, caller: &Caller) -> Result<Rc<Scene>, String> {
    let consents = |pool: &Pool, model: &Rc<ModelBox>| {
        let (geometry, partition) = (&pool.plan.geometry, Bucket::default().partition);
        let board = WorkBoard::of(model.greeting(), geometry);
        let ruling =
            |array| RulingWord::from_word(model.word(board.ruling(Array(array))), geometry, partition);
        (0..geometry.arrays).filter_map(ruling).any(|word| word.ruling == Ruling::Consent)
    };
    let is_second = move |pool: &Pool, access: &Access, _: &Scene| {
        let board = WorkBoard::of(access.target.greeting(), &pool.plan.geometry);
        let is_ruling =
            (0..pool.plan.geometry.arrays).any(|it| board.ruling(Array(it)) == access.verb.span().0);
        is_ruling && pool.network.boxes.iter().any(|model| consents(pool, model))
    };
    stall_move(pool, caller, ms(4000), is_second).await
}

/// The audit finds a put that is acknowledged without the new replica, if the move then ends.
#[test]
fn no_veto_follows_a_consent() {
    play_on_seeds(8, adjust, async |pool, caller| {
        let scene = stall_end(pool, &caller).await?;
        let (node, writer) = super::transactions::another_server(pool).await?;
        for model in [&scene.incoming, &scene.staying[0]] {
            pool.network.cut(
                Some(node.process.clone()),
                Some(model.process()),
                pool.world.now() + ms(60_000),
            );
        }
        for _ in 0..3 {
            require(writer.server.put("key", "new").await.is_err(), "a put does without the new replica")?;
        }
        pool.eventually(ms(20_000), async || require(!is_moving(pool, &scene.incoming), "the move goes on"))
            .await?;
        holds(&caller, "old").await
    });
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "a move that is about to end needs both its replicas")]
fn a_key_is_served_by_two_sound_replicas_in_the_last_moment_of_a_move() {
    play_on_seeds(1, adjust, async |pool, caller| {
        let scene = stall_end(pool, &caller).await?;
        [&scene.incoming, &scene.staying[0]].iter().for_each(|model| model.lose_power(&pool.world));
        require(caller.server.get("key").await.is_ok(), "a move that is about to end needs both its replicas")
    });
}

/// Cuts `node` off from two boxes, and from no others.
fn cut_off(pool: &Pool, node: &crate::pool::Node, models: [&Rc<ModelBox>; 2], time: std::time::Duration) {
    for model in models {
        pool.network.cut(Some(node.process.clone()), Some(model.process()), pool.world.now() + time);
    }
}

fn has_vetoed(caller: &Caller) -> bool {
    let node = caller.server.node();
    node.map().group(Bucket::default()) != node.era().group(Bucket::default())
}

/// Only one server has vetoed, so it makes the old replica a primary, which the other never would.
#[test]
fn a_server_that_has_vetoed_shares_its_keys_with_one_that_has_not() {
    for dying in 0..2 {
        play_on_seeds(6, adjust, async move |pool, caller| {
            let scene = stall_move(pool, &caller, ms(60_000), |_, access, _| raises_epoch(access)).await?;
            let (node, vetoer) = super::transactions::another_server(pool).await?;
            cut_off(pool, &node, [&scene.incoming, &scene.staying[dying]], ms(60_000));
            scene.staying[dying].lose_power(&pool.world);
            pool.eventually(ms(5000), async || put_all(pool, &vetoer).await).await?;
            for key in (0..KEYS).cycle().take(4 * KEYS as usize) {
                for (writer, reader) in [(&vetoer, &caller), (&caller, &vetoer)] {
                    done(put(pool, writer, key).await)?;
                    done(get(pool, reader, key).await)?;
                }
            }
            let end = pool.world.now() + ms(300);
            let keep_putting = async |caller| {
                while pool.world.now() < end {
                    done(put(pool, caller, 0).await)?;
                }
                Ok::<_, String>(())
            };
            futures::try_join!(keep_putting(&caller), keep_putting(&vetoer))?;
            require(has_vetoed(&vetoer) && !has_vetoed(&caller), "only one was to veto")
        });
    }
}

#[test]
fn a_move_ends_beside_a_server_that_keeps_vetoing() {
    play_on_seeds(1, adjust, async move |pool, caller| {
        let scene = stall_move(pool, &caller, ms(4000), |_, it, _| raises_epoch(it)).await?;
        let (node, vetoer) = super::transactions::another_server(pool).await?;
        cut_off(pool, &node, [&scene.incoming, &scene.staying[0]], ms(60_000));
        let end = pool.world.now() + ms(8000);
        while pool.world.now() < end {
            put(pool, &vetoer, 0).await;
            pool.world.sleep(ms(1)).await;
        }
        require(!is_moving(pool, &scene.incoming), "one server holds up a move for ever")
    });
}

/// The reader reaches just the two boxes that the writer does not, and those are a quorum once the move has ended.
#[test]
fn no_write_of_a_vetoing_server_is_missed_after_an_early_consent() {
    play_on_seeds(6, adjust, async move |pool, caller| {
        let scene = stall_move(pool, &caller, ms(4000), |_, it, _| raises_epoch(it)).await?;
        let (node, vetoer) = super::transactions::another_server(pool).await?;
        cut_off(pool, &node, [&scene.incoming, &scene.staying[0]], ms(60_000));
        let (node, reader) = super::transactions::another_server(pool).await?;
        cut_off(pool, &node, [&scene.leaving, &scene.staying[1]], ms(60_000));
        let end = pool.world.now() + ms(8000);
        let keep_calling = async |writes: bool| {
            for key in (0..KEYS).cycle().take_while(|_| pool.world.now() < end) {
                if writes {
                    put(pool, &vetoer, key).await
                } else {
                    get(pool, &reader, key).await
                };
                pool.world.sleep(ms(3)).await;
            }
        };
        futures::join!(keep_calling(true), keep_calling(false));
        require(!is_moving(pool, &scene.incoming), "the move has not ended")?;
        for key in 0..KEYS {
            pool.eventually(ms(3000), async || done(get(pool, &reader, key).await)).await?;
        }
        Ok(())
    });
}

/// The first follower is being moved, and a writer falls asleep when only its old replica has the copy.
#[test]
fn no_put_is_absorbed_by_one_that_half_of_a_move_has() {
    // A server that hears the second follower waits for that one in any case.
    [false, true].into_iter().for_each(play_put_beside_half_of_a_move);
}

fn play_put_beside_half_of_a_move(misses_second: bool) {
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        recipe.client.timing.suspect_after = ms(300);
    };
    play_on(adjust, async move |pool, Caller { server, process, .. }| {
        let (_, caller) = super::transactions::another_server(pool).await?;
        let scene = stall_move(pool, &caller, ms(60_000), |_, it, _| raises_epoch(it)).await?;
        let bucket_of = |key: &String| pool.plan.geometry.locate(key.as_bytes()).0;
        let is_led_by_a = |key: &String| bucket_of(key).index % 3 == 2;
        let key = (0..).map(|number| format!("key{number}")).find(is_led_by_a).expect("a third are");
        let bucket = bucket_of(&key);
        assert_eq!(server.put(&key, "old").await, Ok(()));
        let (primary, [first, second]) = roles(&caller, bucket).await;
        require(first == Replica::A, "the first follower is not the one that moves")?;
        if misses_second {
            pool.network.cut(
                Some(process.clone()),
                Some(box_of(pool, bucket, second).process()),
                ms(600_000),
            );
            pool.world.sleep(ms(2000)).await;
        }
        let primary = box_of(pool, bucket, primary);
        let has_looked = upon(pool, move |pool, access, place| {
            let looks = Rc::ptr_eq(access.sender, &process)
                && Rc::ptr_eq(access.target, &primary)
                && matches!(place, Place::Head { .. });
            looks.then(|| process.pause_until(pool.world.now() + ms(200))).is_some()
        });
        let overtake = async {
            has_looked.await?;
            let key = key.clone();
            Sleeper::begin(pool, 2, ms(60_000), async move |rival| rival.put(key, "rival's").await).await
        };
        let (put, rival) = futures::join!(server.put(&key, "own"), overtake);
        rival.and(said(put))?;
        let rank_on = |model: &ModelBox| header_on(pool, model, bucket).map(|header| header.state.rank);
        let others = rank_on(&scene.incoming).max(rank_on(&box_of(pool, bucket, second)));
        require(others >= rank_on(&scene.leaving), "a put was absorbed by one that is not committed")
    });
}

/// Lets a put run until `landed` holds, and then kills its server.
async fn dies_amid_put(
    pool: &Rc<Pool>,
    (node, writer): (Rc<crate::pool::Node>, Caller),
    key: &str,
    landed: impl Fn() -> bool,
) -> Result<(), String> {
    let put = async { while writer.server.put(key.to_string(), "new").await.is_err() {} };
    let has_landed = pool.eventually(ms(2000), async || require(landed(), "a put is not where it was to be"));
    let outcome = match futures::future::select(std::pin::pin!(put), std::pin::pin!(has_landed)).await {
        futures::future::Either::Left(_) => Err("a put was not to be committed".into()),
        futures::future::Either::Right((outcome, _)) => outcome,
    };
    pool.kill(&node);
    outcome
}

/// Returns soon after the mender has finished its next pass, and has fallen asleep for four seconds.
async fn stall_next_pass(pool: &Rc<Pool>, scene: &Rc<Scene>) -> Result<(), String> {
    let (scene, is_asleep) = (scene.clone(), Rc::new(Cell::new(false)));
    let sleeps = is_asleep.clone();
    drop(upon(pool, move |pool, access, _| {
        sleeps.set(ends_pass(pool, access, &scene));
        sleeps.get().then(|| access.sender.pause_until(pool.world.now() + ms(4000))).is_some()
    }));
    pool.eventually(ms(6000), async || require(is_asleep.get(), "there is no further pass")).await?;
    pool.world.sleep(ms(300)).await;
    Ok(())
}

fn pass_in(map: Map) -> Option<protocol::Generation> {
    map.partitions[0].membership.pass()
}

/// The mender falls asleep before it has seen that the second pass is finished, so it must have asked for no consent yet.
#[test]
fn a_pass_that_follows_a_veto_can_be_vetoed() {
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        recipe.mender.range_buckets = 128;
    };
    play_on_seeds(12, adjust, async |pool, caller| {
        let scene = stall_move(pool, &caller, ms(4000), ends_pass).await?;
        let (node, vetoer) = super::transactions::another_server(pool).await?;
        cut_off(pool, &node, [&scene.incoming, &scene.staying[0]], ms(60_000));
        pool.eventually(ms(2000), async || holds(&vetoer, "old").await).await?;
        stall_next_pass(pool, &scene).await?;
        [&scene.incoming, &scene.staying[0]].iter().for_each(|model| model.lose_power(&pool.world));
        holds(&caller, "old").await
    });
}

/// One put gets to its primary and the new replica alone. In the second pass, a server with a veto leaves a put of another
/// key on another primary alone. That box is not heard in the third pass, nor when the first key is read.
///
/// The end of a move also commits each bucket that it reads back. So the old replica must show no promise, for which the
/// fences stand in, and all three boxes must then be heard.
#[test]
fn a_write_that_was_read_after_a_vetoed_move_does_not_vanish() {
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        (recipe.mender.scrub_rest, recipe.mender.range_buckets) = (ms(60_000), 128);
    };
    play_on(adjust, async |pool, caller| {
        let locate = |tag: &str| pool.plan.geometry.locate(tag.as_bytes()).0;
        let fits =
            |tag: &String| first_primary(pool, locate(tag)) == Replica::C && locate(tag) != locate("key");
        let tag = (0..100).map(|number| format!("{{{number}}}")).find(fits).ok_or("no tag fits")?;
        let (bucket, first, second) = (locate(&tag), format!("{tag}first"), format!("{tag}second"));
        let scene = stall_move(pool, &caller, ms(4000), ends_pass).await?;
        let [primary, next] = &scene.staying;
        let rank_on = |model: &ModelBox| header_on(pool, model, bucket).map(|it| it.state.rank);
        let is_ahead = |model: &ModelBox| rank_on(model) > rank_on(&scene.leaving);
        let cut_from_next = |node: &crate::pool::Node, time| cut_off(pool, node, [next, next], time);
        // From its swap on `last` on, a server does not reach the old replica.
        let loses_old_one = |node: &crate::pool::Node, last: &Rc<ModelBox>| {
            let (process, last, leaving) = (node.process.clone(), last.clone(), scene.leaving.clone());
            drop(upon(pool, move |pool, access, place| {
                let strikes = Rc::ptr_eq(access.sender, &process) && Rc::ptr_eq(access.target, &last);
                let cut = || pool.network.cut(Some(process.clone()), Some(leaving.process()), Time::MAX);
                (strikes && swaps_head(access, place)).then(cut).is_some()
            }));
        };

        let writer = super::transactions::another_server(pool).await?;
        cut_from_next(&writer.0, ms(60_000));
        // The first of these changes the view, and the second gets to all replicas.
        for Caller { server, .. } in [&writer.1, &caller] {
            let put = async || server.put(second.clone(), "old").await.map_err(|it| it.to_string());
            pool.eventually(ms(2000), put).await?;
            pool.world.sleep(ms(50)).await;
        }
        loses_old_one(&writer.0, primary);
        dies_amid_put(pool, writer, &first, || is_ahead(&scene.incoming)).await?;

        let vetoer = super::transactions::another_server(pool).await?;
        cut_off(pool, &vetoer.0, [primary, &scene.incoming], ms(60_000));
        pool.eventually(ms(2000), async || holds(&vetoer.1, "old").await).await?;
        stall_next_pass(pool, &scene).await?;
        loses_old_one(&vetoer.0, next);
        let was = rank_on(next);
        dies_amid_put(pool, vetoer, &second, || rank_on(next) > was).await?;

        let (second_pass, unheard) = (pool.map().and_then(pass_in), next.clone());
        drop(upon(pool, move |pool, access, _| {
            let until = pool.world.now() + ms(2000);
            let cut = || pool.network.cut(Some(access.sender.clone()), Some(unheard.process()), until);
            (map_staged(access).and_then(pass_in) > second_pass).then(cut).is_some()
        }));
        stall_next_pass(pool, &scene).await?;
        let has_ended = async || require(!is_moving(pool, &scene.incoming), "the move does not end");
        pool.eventually(ms(9000), has_ended).await?;
        pool.world.sleep(ms(100)).await;
        kill_all(pool, Role::Mender);
        let read = async |misses_next: bool| {
            let (node, reader) = super::transactions::another_server(pool).await?;
            misses_next.then(|| cut_from_next(&node, ms(60_000)));
            let get = async || reader.server.get(&first).await.map_err(|it| it.to_string());
            pool.eventually(ms(3000), get).await.map(|item| item.map(|it| it.value))
        };
        require(read(true).await? == read(false).await?, "a write that has been read is gone")
    });
}
