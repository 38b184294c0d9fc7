//! A write does without one box, the slot of a second goes back, and the next call does without the third.
//! Only a commit note then shows the write.

use std::cell::RefCell;

use layout::{CommitNote, SLOT_BYTES};

use super::sectors::{bytes_at, overwrite, roomy};
use super::transactions::another_server;
use super::*;

/// Key 0 has been put once. Its boxes are those of the primary, the first follower and the second.
struct Stage {
    pool: Rc<Pool>,
    bucket: Bucket,
    boxes: [Rc<ModelBox>; 3],
    old_slots: RefCell<[Vec<u8>; 3]>,
    writer: Caller,
    other: Caller,
}

/// The box that lags, the one that forgets, and the one that is then late.
const CASTS: [[usize; 3]; 6] = [[2, 1, 0], [2, 0, 1], [1, 2, 0], [1, 0, 2], [0, 1, 2], [0, 2, 1]];

impl Stage {
    fn play(story: impl AsyncFnOnce(Stage) -> Result<(), String> + Clone + 'static) {
        Stage::play_among(3, story);
    }

    fn play_among(boxes: usize, story: impl AsyncFnOnce(Stage) -> Result<(), String> + Clone + 'static) {
        let adjust = |recipe: &mut Recipe| {
            roomy(recipe);
            recipe.boxes = boxes;
        };
        play_on_seeds(3, adjust, async move |pool, writer| {
            let (bucket, primary, [first, second]) = lone_key(pool, &writer).await;
            let boxes = [primary, first, second].map(|it| box_of(pool, bucket, it));
            let (_, other) = another_server(pool).await?;
            pool.world.sleep(ms(100)).await;
            // The record that an old slot names must stay.
            kill_all(pool, Role::Meta);
            let stage =
                Stage { pool: pool.clone(), bucket, boxes, old_slots: Default::default(), writer, other };
            stage.remember_slots();
            story(stage).await
        });
    }

    fn remember_slots(&self) {
        *self.old_slots.borrow_mut() =
            self.boxes.each_ref().map(|it| bytes_at(it, slot_on(&self.pool, it, self.bucket), SLOT_BYTES));
    }

    fn forget(&self, index: usize) {
        let model = &self.boxes[index];
        overwrite(
            &self.pool,
            model,
            slot_on(&self.pool, model, self.bucket),
            &self.old_slots.borrow()[index],
        );
    }

    async fn while_late<T>(&self, index: usize, call: impl Future<Output = T>) -> T {
        self.boxes[index].process().pause_until(self.pool.world.now() + ms(60));
        let outcome = call.await;
        self.pool.world.sleep(ms(200)).await;
        outcome
    }

    fn note_address(&self, index: usize) -> u64 {
        let map = self.pool.map().expect("a box shows a map");
        let box_id = map.find(&self.boxes[index].address);
        let site = map.partition(self.bucket.partition).replicas().find(|(_, it)| Some(it.box_id) == box_id);
        self.pool.plan.location_hint(site.expect("it has a replica").1.array, self.bucket.index)
    }

    /// Every call is refused, until a salvage serves what is left.
    async fn refuses_until_salvaged(&self) -> Result<(), String> {
        let (pool, until) = (&self.pool, self.pool.world.now() + ms(3000));
        while pool.world.now() < until {
            for call in [GET, INCREMENT] {
                let outcome = pool.workload.call(&self.other, call).await;
                require(matches!(outcome, Outcome::NotDone(_)), &format!("a call ended as {outcome:?}"))?;
            }
        }
        all_active(pool).await?;
        super::salvage::salvage(pool, self.bucket).await?;
        // Past the history, for the key goes back in time.
        let get = async || self.other.server.get(&pool.workload.name(0)).await.map_err(|it| it.to_string());
        require(pool.eventually(ms(1000), get).await?.is_some(), "the salvaged key is absent")
    }

    /// The history judges the answers.
    async fn forgets_and_calls(&self, forgetful: usize, late: usize, call: Request) -> Result<(), String> {
        self.forget(forgetful);
        done(self.while_late(late, self.pool.workload.call(&self.other, call)).await)?;
        done(get(&self.pool, &self.other, 0).await)
    }
}

const GET: Request = Request::Get { key: 0 };

fn play_call_after_a_forgotten_put(call: Request) {
    for [lagging, forgetful, late] in CASTS {
        let call = call.clone();
        Stage::play(async move |stage| {
            done(stage.while_late(lagging, put(&stage.pool, &stage.writer, 0)).await)?;
            stage.forgets_and_calls(forgetful, late, call).await
        });
    }
}

#[test]
fn a_slot_that_goes_back_beside_late_boxes_gives_no_stale_read() {
    play_call_after_a_forgotten_put(GET);
}

#[test]
fn a_slot_that_goes_back_beside_late_boxes_loses_no_write() {
    play_call_after_a_forgotten_put(INCREMENT);
}

/// The server has found the box late before, so it never asks it.
#[test]
fn the_quick_get_and_a_scan_heed_the_notes() {
    for ([lagging, forgetful, late], scans) in CASTS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        Stage::play(async move |stage| {
            let (pool, name) = (&stage.pool.clone(), stage.pool.workload.name(0));
            let delete = Request::Delete { key: 0, condition: history::Condition::Present };
            done(pool.workload.call(&stage.writer, delete).await)?;
            pool.world.sleep(ms(20)).await;
            done(get(pool, &stage.other, 0).await)?;
            stage.remember_slots();
            done(stage.while_late(lagging, put(pool, &stage.writer, 0)).await)?;
            stage.forget(forgetful);
            let read = async {
                stage.other.server.get("elsewhere").await.map_err(|error| error.to_string())?;
                if !scans {
                    return done(get(pool, &stage.other, 0).await);
                }
                let page = stage.other.server.scan(0, 100).await;
                require(page == Ok((0, vec![name])), &format!("a scan ends as {page:?}"))
            };
            stage.while_late(late, read).await
        });
    }
}

/// The writer died between its two notes. A get has answered by the one, and could not see that the other is missing.
#[test]
fn what_a_get_has_seen_by_one_note_outlasts_the_other_holders_slot() {
    for [lagging, forgetful, noted] in CASTS {
        Stage::play(async move |stage| {
            done(stage.while_late(lagging, put(&stage.pool, &stage.writer, 0)).await)?;
            stage.boxes[forgetful].store(stage.note_address(forgetful), &[0; 8]);
            done(stage.while_late(forgetful, get(&stage.pool, &stage.other, 0)).await)?;
            stage.forgets_and_calls(forgetful, noted, GET).await
        });
    }
}

/// A writer falls asleep after its first copy, and another overtakes it without the second follower. The sleeper then
/// leaves a location hint, or a note if it `lacks_second` too.
fn play_late_writer(lacks_second: bool) {
    Stage::play(async move |stage| {
        let (pool, (node, sleeper)) = (&stage.pool, another_server(&stage.pool).await?);
        if lacks_second {
            pool.network.cut(Some(node.process.clone()), Some(stage.boxes[2].process()), ms(600_000));
        }
        let first = stage.boxes[1].clone();
        let asleep = upon(pool, move |pool, access, place| {
            let strikes = Rc::ptr_eq(access.target, &first) && swaps_head(access, place);
            strikes.then(|| node.process.pause_until(pool.world.now() + ms(150))).is_some()
        });
        let overtake = async {
            asleep.await?;
            pool.world.sleep(ms(5)).await;
            stage.remember_slots();
            done(stage.while_late(2, put(pool, &stage.writer, 0)).await)
        };
        futures::join!(overtake, put(pool, &sleeper, 1)).0?;
        stage.forgets_and_calls(1, 0, GET).await
    });
}

#[test]
fn a_late_writers_hint_replaces_no_later_note() {
    play_late_writer(false);
}

#[test]
fn a_late_writers_note_replaces_no_later_note() {
    play_late_writer(true);
}

#[test]
fn the_scrub_builds_on_no_slot_that_has_gone_back_while_the_other_holder_is_out() {
    Stage::play(async move |stage| {
        let pool = &stage.pool;
        done(put(pool, &stage.writer, 0).await)?;
        pool.world.sleep(ms(20)).await;
        done(stage.while_late(2, put(pool, &stage.writer, 0)).await)?;
        stage.forget(0);
        stage.boxes[1].lose_power(&pool.world);
        start_dogged_mender(pool, |_| ());
        pool.world.sleep(ms(2000)).await;
        stage.boxes[1].boot(&pool.world);
        pool.eventually(ms(5000), async || done(get(pool, &stage.other, 0).await)).await
    });
}

/// The other holder is away for so long that the mender begins to replace it.
#[test]
fn no_replica_is_rebuilt_from_a_slot_that_has_gone_back() {
    for [lagging, forgetful, away] in CASTS {
        Stage::play_among(4, async move |stage| {
            let pool = &stage.pool;
            done(stage.while_late(lagging, put(pool, &stage.writer, 0)).await)?;
            stage.forget(forgetful);
            stage.boxes[away].process().pause_until(pool.world.now() + ms(5000));
            start_dogged_mender(pool, |config| config.rebuild_after = ms(200));
            upon(pool, |pool, access, _| {
                pool.map_on(access.target).is_some_and(|map| map.partitions[0].membership.moving().is_some())
            })
            .await?;
            pool.world.sleep(ms(1500)).await;
            get(pool, &stage.other, 0).await;
            pool.eventually(ms(10_000), async || done(get(pool, &stage.other, 0).await)).await
        });
    }
}

/// The map then has only two replicas, and a step hears them all.
#[test]
fn a_slot_that_has_gone_back_is_not_served_when_the_other_holder_comes_back_empty() {
    for [lagging, forgetful, emptied] in CASTS {
        Stage::play(async move |stage| {
            let pool = &stage.pool;
            done(stage.while_late(lagging, put(pool, &stage.writer, 0)).await)?;
            stage.forget(forgetful);
            roll_back(pool, &stage.boxes[emptied], empty_disk(pool));
            stage.boxes[emptied].boot(&pool.world);
            let mender = start_dogged_mender(pool, |_| ());
            let given_up = upon(pool, move |pool, _, _| {
                let shows = |it: &Rc<ModelBox>| {
                    pool.map_on(it).is_some_and(|map| map.partitions[0].membership.active().len() == 2)
                };
                let strikes = pool.network.boxes.iter().filter(|it| shows(it)).count() >= 2;
                strikes.then(|| mender.process.pause_until(pool.world.now() + ms(1500))).is_some()
            });
            given_up.await?;
            stage.refuses_until_salvaged().await
        });
    }
}

#[test]
fn no_repair_builds_on_a_slot_that_has_gone_back() {
    for ([lagging, forgetful, damaged], puts) in CASTS.into_iter().flat_map(|it| [(it, 2), (it, 1)]) {
        Stage::play(async move |stage| {
            let pool = &stage.pool;
            for _ in 0..puts {
                done(stage.while_late(lagging, put(pool, &stage.writer, 0)).await)?;
            }
            stage.forget(forgetful);
            wipe_slot(pool, &stage.boxes[damaged], stage.bucket);
            start_dogged_mender(pool, |_| ());
            stage.refuses_until_salvaged().await
        });
    }
}

/// The disk is old by a write of another bucket.
#[test]
fn an_old_disk_is_kept_if_it_has_what_a_slot_has_forgotten() {
    Stage::play(async move |stage| {
        let (pool, old) = (&stage.pool, &stage.boxes[1]);
        done(stage.while_late(2, put(pool, &stage.writer, 0)).await)?;
        let (image, address) = (image_of(old), slot_on(pool, old, stage.bucket));
        let head = old.word(address);
        let is_elsewhere = |name: &String| pool.plan.geometry.locate(name.as_bytes()).0 != stage.bucket;
        let name = (0..).map(|it| format!("other{it}")).find(is_elsewhere).expect("endless");
        stage.while_late(2, stage.writer.server.put(name, "x")).await.map_err(|it| it.to_string())?;
        stage.forget(0);
        roll_back(pool, old, image);
        old.boot(&pool.world);
        start_dogged_mender(pool, |_| ());
        pool.world.sleep(ms(5000)).await;
        require(old.word(address) == head, "the last copy of a write is erased")
    });
}

#[test]
fn a_replica_that_has_moved_or_been_rebuilt_has_the_note() {
    for ([lagging, replaced, _], is_lost) in CASTS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        Stage::play_among(4, async move |mut stage| {
            let (pool, bucket) = (&stage.pool.clone(), stage.bucket);
            // Its scrub would raise the replica that lags, but rests after one pass.
            start_dogged_mender(pool, |config| config.rebuild_after = ms(1000));
            pool.world.sleep(ms(3000)).await;
            let spare = pool.network.boxes[idle_box(&pool.map().ok_or("no map")?)?].clone();
            done(stage.while_late(lagging, put(pool, &stage.writer, 0)).await)?;
            let old = std::mem::replace(&mut stage.boxes[replaced], spare.clone());
            if is_lost {
                old.lose_power(&pool.world)
            } else {
                drain(pool, &old).await?
            }
            await_map(pool, "nothing moves", |map| is_all_active(map) && has_replica(map, &spare)).await?;
            let rank = |index: usize| header_on(pool, &stage.boxes[index], bucket).map(|it| it.state.rank);
            let held = rank(replaced).ok_or("no header")?;
            let generation = pool.map().ok_or("no map")?.group(bucket).generation();
            let word = CommitNote(spare.word(stage.note_address(replaced)));
            let note = word.decode(&pool.plan.geometry, bucket, generation, held);
            require(rank(lagging) == Some(held) || note.rank == held, "a holder has no note")
        });
    }
}

#[test]
fn a_word_that_is_no_note_of_its_bucket_costs_no_call() {
    Stage::play(async move |stage| {
        let (pool, bucket) = (&stage.pool, stage.bucket);
        stage.boxes[1].lose_power(&pool.world);
        for turn in 0..30 {
            let held = header_on(pool, &stage.boxes[0], bucket).ok_or("no header")?.state.rank;
            let rank = protocol::Rank { seq: held.seq + turn % 2, ..held };
            let next = protocol::Note { rank, is_secured: true, promised: rank.view, ..Default::default() };
            let word = match turn % 3 {
                0 => !0,
                1 => {
                    CommitNote::of(&pool.plan.geometry, Bucket { index: bucket.index ^ 1, ..bucket }, next).0
                }
                _ => pool.world.dice.word(),
            };
            [0, 2]
                .into_iter()
                .for_each(|it| stage.boxes[it].store(stage.note_address(it), &word.to_le_bytes()));
            done(get(pool, &stage.other, 0).await)?;
            done(put(pool, &stage.writer, 0).await)?;
        }
        Ok(())
    });
}

/// Regions may hold the bare checksum of an earlier rank in place of a note. The pool's seed is one under which that passes.
fn play_bare_checksum(is_rebuilt: bool) {
    let bucket = Bucket { index: 5, ..Bucket::default() };
    let top = protocol::Rank { seq: 3, ..Default::default() };
    let word = move |geometry| CommitNote::bare_checksum(&geometry, bucket, protocol::Rank { seq: 1, ..top });
    let found = std::cell::OnceCell::new();
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 4, 1);
        let passes = |&seed: &u64| {
            let geometry = layout::Geometry { seed, ..recipe.geometry };
            word(geometry).decode(&geometry, bucket, top.generation(), top).rank.view.number > 2
        };
        let seed = *found.get_or_init(|| (0..).find(passes).expect("endless"));
        (recipe.geometry.seed, recipe.age) = (seed, None);
    };
    play_on_seeds(3, adjust, async move |pool, caller| {
        let is_here = |name: &String| pool.plan.geometry.locate(name.as_bytes()).0 == bucket;
        let name = (0..).map(|it| format!("old{it}")).find(is_here).expect("endless");
        let put = async || caller.server.put(name.clone(), "x").await.map_err(|it| it.to_string());
        kill_all(pool, Role::Mender);
        for _ in 0..top.seq {
            put().await?;
            pool.world.sleep(ms(100)).await;
        }
        let [noted, lost] = [Replica::A, Replica::B].map(|it| box_of(pool, bucket, it));
        let site = pool.map().and_then(|map| map.partitions[0].site(Replica::A)).ok_or("no site")?;
        let address = pool.plan.location_hint(site.array, bucket.index);
        noted.store(address, &word(pool.plan.geometry).0.to_le_bytes());
        lost.lose_power(&pool.world);
        start_dogged_mender(pool, |config| config.rebuild_after = ms(if is_rebuilt { 200 } else { 60_000 }));
        if is_rebuilt {
            await_map(pool, "nothing is rebuilt", |map| is_all_active(map) && !has_replica(map, &lost))
                .await?;
        }
        pool.world.sleep(ms(3000)).await;
        put().await
    });
}

#[test]
fn a_bare_checksum_that_passes_for_a_note_closes_no_key_while_a_box_is_out() {
    play_bare_checksum(false);
}

#[test]
fn a_bare_checksum_that_passes_for_a_note_costs_no_bucket_in_a_rebuild() {
    play_bare_checksum(true);
}

/// A get has left the note on the replica that lags. One holder is then lost, and the other goes back.
#[test]
fn no_note_closes_a_key_whose_loss_an_operator_has_accepted() {
    let with_witnesses = |recipe: &mut Recipe| {
        roomy(recipe);
        choose_witnesses(recipe, true);
    };
    play_on_seeds(3, with_witnesses, async |pool, caller| {
        let (bucket, primary, [first, second]) = lone_key(pool, &caller).await;
        let [dead, old, lagging] = [primary, first, second].map(|it| box_of(pool, bucket, it));
        let ((_, reader), (_, last)) = (another_server(pool).await?, another_server(pool).await?);
        let image = image_of(&old);
        pool.network.cut(Some(caller.process.clone()), Some(lagging.process()), ms(600_000));
        done(put(pool, &caller, 0).await)?;
        roll_back(pool, &old, image);
        pool.world.sleep(ms(100)).await;
        done(get(pool, &reader, 0).await)?;
        let rank = |model| header_on(pool, model, bucket).map(|it| it.state.rank);
        require(rank(&lagging) < rank(&dead), "no replica lags, so this shows nothing")?;
        dead.lose_power(&pool.world);
        old.boot(&pool.world);
        trust(pool, &old);
        start_dogged_mender(pool, |_| ());
        // Past the history, for the key goes back in time.
        let get = async || last.server.get(&pool.workload.name(0)).await.map_err(|it| it.to_string());
        pool.eventually(ms(20_000), get).await.map(drop)
    });
}

/// docs/known-issues.md. The other holder has forgotten both its slot and its note.
#[test]
#[should_panic(expected = "StaleRead")]
fn the_note_beside_a_damaged_slot_is_heeded() {
    Stage::play(async move |stage| {
        done(stage.while_late(2, put(&stage.pool, &stage.writer, 0)).await)?;
        stage.forget(0);
        stage.boxes[0].store(stage.note_address(0), &[0; 8]);
        wipe_slot(&stage.pool, &stage.boxes[1], stage.bucket);
        done_or_corrupt(get(&stage.pool, &stage.other, 0).await)
    });
}
