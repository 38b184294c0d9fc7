//! One box of three writes to the wrong place, loses writes, or brings old sectors back. All its bytes were valid once.

use layout::SLOT_BYTES;

use super::*;

pub(super) fn roomy(recipe: &mut Recipe) {
    make_roomy(recipe, 3, 1);
}

pub(super) fn bytes_at(model: &ModelBox, address: u64, length: usize) -> Vec<u8> {
    model.peek(address, length, <[u8]>::to_vec)
}

/// Changes the medium behind everybody's back.
pub(super) fn overwrite(pool: &Pool, model: &ModelBox, address: u64, bytes: &[u8]) {
    pool.auditor.damaged.borrow_mut().push(model.address.clone());
    model.overwrite(address, bytes);
}

/// The first `length` bytes of the slot of a bucket whose key has come and gone land in the slot of key 0.
fn play_misdirected_slot(length: usize) {
    play_on(roomy, async move |pool, caller| {
        let (bucket, _, [follower, _]) = lone_key(pool, &caller).await;
        let bucket_of = |name: &String| pool.plan.geometry.locate(name.as_bytes()).0;
        let other = (0..).map(|it| format!("hold{it}")).find(|it| bucket_of(it) != bucket).expect("endless");
        for _ in 0..3 {
            assert_eq!(caller.server.put(other.clone(), "x").await, Ok(()));
            assert!(caller.server.delete(other.clone()).await.is_ok());
        }
        pool.world.sleep(ms(100)).await;
        let model = box_of(pool, bucket, follower);
        let foreign = bytes_at(&model, slot_on(pool, &model, bucket_of(&other)), length);
        overwrite(pool, &model, slot_on(pool, &model, bucket), &foreign);
        done(get(pool, &caller, 0).await)?;
        pool.start(Role::Mender);
        let is_mended = || header_on(pool, &model, bucket).is_some_and(|it| it.state.entries.len() == 1);
        pool.eventually(ms(3000), async || require(is_mended(), "the slot is not repaired")).await?;
        done(get(pool, &caller, 0).await)
    });
}

#[test]
fn the_slot_of_another_bucket_counts_as_damage() {
    play_misdirected_slot(SLOT_BYTES);
}

/// One folded head in 4,096 has a hash that fits a distant slot.
#[test]
fn a_folded_head_that_fits_by_chance_hides_no_key() {
    for (place, seqs_ahead) in (0..3).flat_map(|place| [0, 1, 9].map(|ahead| (place, ahead))) {
        play_on(roomy, async move |pool, caller| {
            let (bucket, primary, [first, second]) = lone_key(pool, &caller).await;
            let model = box_of(pool, bucket, [primary, first, second][place]);
            pool.world.sleep(ms(20)).await;
            let held = header_on(pool, &model, bucket).ok_or("no header")?.state.rank;
            let head = layout::Head::Folded(protocol::Rank { seq: held.seq + seqs_ahead, ..held });
            let word = head.to_word(&pool.plan.geometry, bucket);
            overwrite(pool, &model, slot_on(pool, &model, bucket), &word.to_le_bytes());
            // The history fails if the key is absent.
            done(get(pool, &caller, 0).await)?;
            start_dogged_mender(pool, |_| ());
            let is_mended =
                async || require(model.word(slot_on(pool, &model, bucket)) != word, "the head stays");
            pool.eventually(ms(5000), is_mended).await?;
            done(get(pool, &caller, 0).await)
        });
    }
}

#[test]
fn the_head_of_another_bucket_counts_as_damage() {
    play_misdirected_slot(8);
}

/// A new record lands where an earlier one of its bucket was, so the two have the same head. Each box in turn loses
/// that write.
#[test]
fn an_earlier_record_under_the_same_head_counts_as_damage() {
    play_on(roomy, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let (geometry, server) = (&pool.plan.geometry, &caller.server);
        let (bucket, _) = geometry.locate(b"stock");
        for (turn, model) in pool.network.boxes.iter().cycle().take(12).enumerate() {
            assert_eq!(server.put("stock", "10").await, Ok(()));
            pool.world.sleep(ms(20)).await;
            let mut earlier = header_on(pool, model, bucket).ok_or("no record")?;
            assert_eq!(server.put("stock", "20").await, Ok(()));
            pool.world.sleep(ms(20)).await;

            let head = model.word(slot_on(pool, model, bucket));
            let record = pool.anatomy(model).reach(bucket, head).next().ok_or("no record")?;
            let written = bytes_at(model, record.address, record.bytes as usize);
            earlier.state.entries[0].address = record.address + earlier.state.header_bytes() as u64;
            let mut bytes = Vec::new();
            earlier.encode(geometry, bucket, head, &mut bytes);
            bytes.extend(b"stock10\0");
            overwrite(pool, model, record.address, &bytes);

            let found = server.get("stock").await.map(|item| item.map(|item| item.value));
            require(found == Ok(Some("20".into())), &format!("the get found {found:?}"))?;
            let sum = server.increment("stock", 1, 0..=100).await;
            require(format!("{sum:?}").contains("21"), &format!("the increment found {sum:?}"))?;
            pool.world.sleep(ms(20)).await;
            if model.word(slot_on(pool, model, bucket)) == head {
                overwrite(pool, model, record.address, &written);
            }
            // Which follower a get reads depends on the seq.
            if turn % 3 == 2 {
                assert_eq!(server.put("stock", "0").await, Ok(()));
            }
        }
        Ok(())
    });
}

/// With no mender, nothing else would give the bucket its third copy again.
#[test]
fn a_put_replaces_a_record_that_a_follower_has_lost() {
    for victim in 0..2 {
        play_on(roomy, async move |pool, caller| {
            let (bucket, primary, followers) = lone_key(pool, &caller).await;
            kill_all(pool, Role::Mender);
            let model = box_of(pool, bucket, followers[victim]);
            let head = model.word(slot_on(pool, &model, bucket));
            let record = pool.anatomy(&model).reach(bucket, head).next().ok_or("no record")?;
            overwrite(pool, &model, record.address, &[0; 16]);

            done(put(pool, &caller, 0).await)?;
            pool.world.sleep(ms(20)).await;
            let rank_on = |model: &ModelBox| header_on(pool, model, bucket).map(|it| it.state.rank);
            require(rank_on(&model) == rank_on(&box_of(pool, bucket, primary)), "the put has two copies")?;
            require(caller.server.node().context.stats().damage_found > 0, "the damage is not counted")?;
            done(get(pool, &caller, 0).await)
        });
    }
}

/// The slot of one replica goes back by a put. With `lagging`, another replica has never had that put.
/// Replicas are counted from the primary. There is no mender, so only `meet` can notice.
fn play_slot_that_goes_back(
    victim: usize,
    lagging: Option<usize>,
    meet: impl AsyncFnOnce(&Rc<Pool>, &Caller) -> Result<(), String> + Clone + 'static,
) {
    play_on_seeds(2, roomy, async move |pool, caller| {
        let (bucket, primary, [first, second]) = lone_key(pool, &caller).await;
        kill_all(pool, Role::Meta);
        let boxes = [primary, first, second].map(|it| box_of(pool, bucket, it));
        let slot = slot_on(pool, &boxes[victim], bucket);
        let old = bytes_at(&boxes[victim], slot, SLOT_BYTES);
        let (world, writer) = (&pool.world, pool.start(Role::Server));
        world.sleep(ms(200)).await;
        if let Some(lagging) = lagging {
            pool.network.cut(Some(writer.process.clone()), Some(boxes[lagging].process()), ms(600_000));
        }
        done(put(pool, &writer.caller().ok_or("no second server")?, 0).await)?;
        world.sleep(ms(100)).await;
        overwrite(pool, &boxes[victim], slot, &old);
        meet(pool, &caller).await?;
        done(get(pool, &caller, 0).await)
    });
}

fn play_each_slot_that_goes_back(
    meet: impl AsyncFnOnce(&Rc<Pool>, &Caller) -> Result<(), String> + Clone + 'static,
) {
    for victim in 0..3 {
        for lagging in [None, Some((victim + 1) % 3), Some((victim + 2) % 3)] {
            play_slot_that_goes_back(victim, lagging, meet.clone());
        }
    }
}

#[test]
fn a_slot_that_goes_back_gives_no_stale_get() {
    play_each_slot_that_goes_back(async |pool, caller| done(get(pool, caller, 0).await));
}

#[test]
fn a_slot_that_goes_back_neither_blocks_a_write_nor_loses_its_base() {
    play_each_slot_that_goes_back(async |pool, caller| done(pool.workload.call(caller, INCREMENT).await));
}

#[test]
fn a_slot_that_goes_back_absorbs_no_put() {
    play_each_slot_that_goes_back(async |pool, caller| done(put(pool, caller, 0).await));
}

/// A replica's box answers the CAS of its head as if it had taken effect.
#[test]
fn a_swap_that_its_box_drops_counts_for_nothing() {
    play_on(roomy, async |pool, caller| {
        let (bucket, primary, _) = lone_key(pool, &caller).await;
        let model = box_of(pool, bucket, primary);
        let slot = slot_on(pool, &model, bucket);
        let old = bytes_at(&model, slot, SLOT_BYTES);
        let rival = pool.start(Role::Server);
        pool.world.sleep(ms(200)).await;
        let rival = rival.caller().ok_or("no second server")?;
        let has_swapped = Cell::new(false);
        let dropped = upon(pool, move |pool, access, place| {
            let strikes =
                Rc::ptr_eq(access.target, &model) && has_swapped.get() && access.verb.span().0 == slot;
            has_swapped.update(|so_far| so_far || swaps_head(access, place));
            if strikes {
                overwrite(pool, &model, slot, &old);
                access.sender.pause_until(pool.world.now() + ms(200));
            }
            strikes
        });
        let overtake = async {
            dropped.await?;
            done(pool.workload.call(&rival, INCREMENT).await)
        };
        futures::join!(pool.workload.call(&caller, INCREMENT), overtake).1?;
        done(get(pool, &caller, 1).await)
    });
}

/// A box that has lost the taking of a segment gives the same space to two writers. So the loser of a race writes its
/// record over the winner's, with the same head and the same summary.
fn overwrite_the_winners_record(winner_sleeps: bool) {
    let adjust = |recipe: &mut Recipe| {
        roomy(recipe);
        recipe.client.timing.release_after = ms(5000);
    };
    play_on(adjust, async move |pool, caller| {
        let (bucket, primary, _) = lone_key(pool, &caller).await;
        let rival = pool.start(Role::Server);
        pool.world.sleep(ms(200)).await;
        let rival = rival.caller().ok_or("no second server")?;
        kill_all(pool, Role::Meta);
        let add = async |caller: &Caller, by| {
            done(pool.workload.call(caller, Request::Increment { key: 1, by, min: 0, max: 100 }).await)
        };
        add(&caller, 1).await?;
        pool.world.sleep(ms(20)).await;
        let asleep = upon(pool, |pool, access, place| {
            let reads_record = matches!((access.verb, place), (Verb::Read { .. }, Place::Heap { .. }));
            reads_record.then(|| access.sender.pause_until(pool.world.now() + ms(200))).is_some()
        });
        let (model, loser) = (box_of(pool, bucket, primary), caller.process.clone());
        let overwritten = upon(pool, move |pool, access, place| {
            let Verb::Cas { address, new: head, .. } = access.verb else { return false };
            let strikes = swaps_head(access, place) && Rc::ptr_eq(access.sender, &loser);
            if strikes {
                let header = pool.anatomy(&model).header(bucket, head).expect("its record has been written");
                let summary = layout::Slot::words_beside(&pool.plan.geometry, bucket, head, &header);
                overwrite(pool, &model, address, &layout::Slot { head, summary }.to_bytes());
            }
            strikes
        });
        let overtake = async {
            asleep.await?;
            if !winner_sleeps {
                return add(&rival, 10).await;
            }
            let paused = pause_next_swapper(pool);
            // Its call outlasts its deadline.
            let excused =
                async { paused.await.map(|()| pool.workload.history.borrow_mut().excuse(rival.id)) };
            futures::join!(excused, add(&rival, 10)).0
        };
        let (slept, overtaken) = futures::join!(add(&caller, 1), overtake);
        slept.and(overtaken).and(overwritten.await)?;
        done(get(pool, &rival, 1).await)
    });
}

#[test]
fn a_loser_that_has_overwritten_the_winners_record_takes_the_replica_out() {
    overwrite_the_winners_record(false);
}

/// No follower has the winner's state, so there is no twin to be met.
#[test]
fn a_loser_that_has_overwritten_the_only_record_of_the_winner_does_not_count_twice() {
    overwrite_the_winners_record(true);
}

/// The word of a free array gets the bytes of another word, and names a partition that the pool does not have.
/// What is left in that array points to where the index is to grow.
#[test]
fn a_damaged_table_of_arrays_crashes_no_mender_while_the_index_doubles() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.geometry.partitions, recipe.geometry.arrays, recipe.mender.levels_max) = (1, 2, 1);
    };
    play_on(adjust, async |pool, caller| {
        let (model, plan) = (pool.network.boxes[0].clone(), pool.plan);
        let damaged = upon(pool, move |pool, access, place| {
            let takes_segment = is_cas(access) && matches!(place, Place::SegmentWord { .. });
            let strikes = takes_segment && is_from(access, Role::Mender) && Rc::ptr_eq(access.target, &model);
            if strikes {
                let (array, geometry) = (layout::Array(1), &plan.geometry);
                let extent = layout::Extent { address: plan.segment_start(plan.segments - 1), bytes: 64 };
                let record = layout::Head::Record { extent, external: false, expires: false };
                let head = record.to_word(geometry, Bucket::default());
                for index in 0..geometry.buckets_per_partition {
                    overwrite(pool, &model, plan.slot(array, index), &head.to_le_bytes());
                }
                overwrite(pool, &model, plan.array_word(array), &layout::level_word(1).to_le_bytes());
            }
            strikes
        });
        put_all(pool, &caller).await.and(damaged.await)?;
        await_map(pool, "the index does not double", |map| map.level() == 1).await
    });
}

/// The first copy of each label goes back by some maps, and nobody else remembers them.
#[test]
fn a_label_that_goes_back_gives_way_to_its_twin() {
    play_on(roomy, async |pool, caller| {
        let (boxes, place) = (&pool.network.boxes, layout::Label::place(pool.recipe.region_bytes));
        let old = Vec::from_iter(
            boxes.iter().map(|it| bytes_at(it, place.addresses[0], place.room_bytes as usize)),
        );
        restart(pool, &boxes[..1]);
        pool.world.sleep(ms(1000)).await;
        all_active(pool).await?;
        done(put(pool, &caller, 0).await)?;
        kill_all(pool, Role::Mender);
        pool.world.sleep(ms(100)).await;
        let generation = |map: &Map| map.partitions[0].membership.generation();
        let before = generation(&pool.map().ok_or("no map")?);
        restart(pool, boxes);
        boxes.iter().zip(old).for_each(|(model, old)| overwrite(pool, model, place.addresses[0], &old));
        pool.catalog.forget();
        pool.start(Role::Mender);
        await_map(pool, "no map is shown", |_| true).await?;
        require(pool.map().is_some_and(|map| generation(&map) > before), "a generation is given twice")
    });
}

/// The noise is such that it passes for the summary of some state.
#[test]
fn noise_in_a_slot_shows_a_step_no_later_state() {
    play_on(roomy, async |pool, caller| {
        let (bucket, primary, _) = lone_key(pool, &caller).await;
        let generation = pool.map().ok_or("no map")?.group(bucket).generation();
        let mut noise = std::iter::repeat_with(|| layout::Slot {
            head: 0,
            summary: [(); 3].map(|()| pool.world.dice.word()),
        });
        let is_later = |slot: &layout::Slot| {
            slot.remains(&pool.plan.geometry, bucket)
                .shown_rank()
                .is_some_and(|it| it.generation() > generation)
        };
        let (model, slot) = (box_of(pool, bucket, primary), noise.find(is_later).expect("endless"));
        overwrite(pool, &model, slot_on(pool, &model, bucket), &slot.to_bytes());
        let hear = async |step: &replica::Step| {
            step.hear_all().await;
            Ok(step.heard().answers[primary])
        };
        let answer = in_steps(&caller, bucket, hear).await;
        require(answer == protocol::Answer::Damaged(protocol::Remains::Nothing), "noise shows a rank")
    });
}
