//! One box of three writes to the wrong place, loses writes, or brings old sectors back. All its bytes were valid once.

use layout::SLOT_BYTES;

use super::*;

fn roomy(recipe: &mut Recipe) {
    make_roomy(recipe, 3, 1);
}

fn bytes_at(model: &ModelBox, address: u64, length: usize) -> Vec<u8> {
    model.peek(address, length, <[u8]>::to_vec)
}

/// Changes the medium behind everybody's back.
fn overwrite(pool: &Pool, model: &ModelBox, address: u64, bytes: &[u8]) {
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

/// Two servers, and the boxes of the bucket of keys 0 and 1: the primary's first.
struct Race {
    pool: Rc<Pool>,
    sleeper: Caller,
    rival: Caller,
    boxes: [Rc<ModelBox>; 3],
    bucket: Bucket,
}

impl Race {
    fn play(story: impl AsyncFnOnce(Race) -> Result<(), String> + Clone + 'static) {
        let adjust = |recipe: &mut Recipe| {
            roomy(recipe);
            recipe.scratch_bytes *= 4;
            recipe.client.timing.release_after = ms(5000);
        };
        play_on_seeds(3, adjust, async move |pool, sleeper| {
            let (bucket, primary, [first, second]) = lone_key(pool, &sleeper).await;
            let rival = pool.start(Role::Server);
            pool.world.sleep(ms(200)).await;
            let rival = rival.caller().ok_or("no second server")?;
            kill_all(pool, Role::Meta);
            let boxes = [primary, first, second].map(|it| box_of(pool, bucket, it));
            story(Race { pool: pool.clone(), sleeper, rival, boxes, bucket }).await
        });
    }

    async fn add(&self, caller: &Caller, by: i64) -> Outcome {
        self.pool.workload.call(caller, Request::Increment { key: 1, by, min: 0, max: 100 }).await
    }

    /// What it returns brings the primary's slot back to what it is now.
    async fn remember_slot(&self) -> impl Fn() {
        self.pool.world.sleep(ms(20)).await;
        let slot = slot_on(&self.pool, &self.boxes[0], self.bucket);
        let old = bytes_at(&self.boxes[0], slot, SLOT_BYTES);
        move || overwrite(&self.pool, &self.boxes[0], slot, &old)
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

/// As enough writes of other buckets would.
fn overwrite_rolls(race: &Race) {
    for model in &race.boxes {
        let roll = layout::Scratch::of(model.greeting()).roll;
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

/// README.md, Known issues.
#[test]
#[should_panic(expected = "an acknowledged increment is lost")]
fn a_primary_that_goes_back_loses_no_write_of_a_server_that_sleeps_for_long() {
    play_rank_given_twice(true, 2, overwrite_rolls);
}

/// Both states are empty, so no record names their authors.
#[test]
fn of_two_deletes_that_get_one_rank_only_one_finds_the_key() {
    Race::play(async |race| {
        let go_back = race.remember_slot().await;
        let delete = Request::Delete { key: 0, condition: history::Condition::Present };
        let overtake = async {
            race.falls_asleep(true).await?;
            go_back();
            done(race.pool.workload.call(&race.rival, delete.clone()).await)
        };
        futures::join!(overtake, race.pool.workload.call(&race.sleeper, delete.clone())).0?;
        done(get(&race.pool, &race.rival, 0).await)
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
    Race::play(async |race| {
        let (pool, third) = (&race.pool, race.pool.start(Role::Server));
        pool.world.sleep(ms(200)).await;
        let third = third.caller().ok_or("no third server")?;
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
            overtaken.and(done(lost))?;
            // A call that begins at the instant when another ends counts as concurrent with it.
            pool.world.sleep(ms(1)).await;
            done(get(pool, &race.rival, 0).await)
        };
        futures::join!(lose, put(pool, &race.sleeper, 0)).0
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
