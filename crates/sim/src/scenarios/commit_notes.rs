//! A write does without one box, the slot of a second goes back, and the next call does without the third.
//! Only a commit note then shows the write.

use std::cell::RefCell;

use layout::{CommitNote, NOTE_BYTES, SLOT_BYTES};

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
        Stage::play_on(|recipe| recipe.boxes = boxes, story);
    }

    fn play_on(
        also: impl Fn(&mut Recipe),
        story: impl AsyncFnOnce(Stage) -> Result<(), String> + Clone + 'static,
    ) {
        let adjust = |recipe: &mut Recipe| {
            roomy(recipe);
            also(recipe);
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
        notes_on(&self.pool, &self.boxes[index], self.bucket).0
    }

    /// Its medium forgets the note, and its scratch space keeps the copy.
    fn forget_note(&self, index: usize) {
        self.boxes[index].store(self.note_address(index), &[0; NOTE_BYTES]);
    }

    /// As if the note had never come.
    fn erase_note(&self, index: usize) {
        self.forget_note(index);
        wipe_note_copies(&self.boxes[index]);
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
            stage.erase_note(forgetful);
            done(stage.while_late(forgetful, get(&stage.pool, &stage.other, 0)).await)?;
            stage.forgets_and_calls(forgetful, noted, GET).await
        });
    }
}

/// A writer falls asleep after its first copy, and another overtakes it without the second follower. The sleeper then
/// goes on, and leaves a note if it `lacks_second` too.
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
fn a_late_writers_last_copy_hides_no_later_note() {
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
            let word = CommitNote::from_bytes(&bytes_at(&spare, stage.note_address(replaced), NOTE_BYTES));
            let note = word.decode(&pool.plan.geometry, bucket, generation, held);
            require(rank(lagging) == Some(held) || note.height.rank == held, "a holder has no note")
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
            let height = protocol::Height { rank, is_secured: true, promised: rank.view };
            let choice = protocol::Choice { rank, id: protocol::StateId(7) };
            let next = protocol::Note { height, choice, secured_seq: rank.seq };
            let words = match turn % 3 {
                0 => CommitNote([!0; 3]),
                1 => CommitNote::of(
                    &pool.plan.geometry,
                    Bucket { index: bucket.index ^ 1, ..bucket },
                    next,
                    held,
                ),
                _ => CommitNote([(); 3].map(|()| pool.world.dice.word())),
            };
            [0, 2]
                .into_iter()
                .for_each(|it| stage.boxes[it].store(stage.note_address(it), &words.to_bytes()));
            done(get(pool, &stage.other, 0).await)?;
            done(put(pool, &stage.writer, 0).await)?;
        }
        Ok(())
    });
}

/// Noise is in a note when a box is lost.
fn play_noisy_note(is_rebuilt: bool) {
    Stage::play_among(4, async move |stage| {
        let (pool, lost) = (&stage.pool, &stage.boxes[1]);
        let noise = CommitNote([(); 3].map(|()| pool.world.dice.word()));
        stage.boxes[0].store(stage.note_address(0), &noise.to_bytes());
        lost.lose_power(&pool.world);
        start_dogged_mender(pool, |config| config.rebuild_after = ms(if is_rebuilt { 200 } else { 60_000 }));
        if is_rebuilt {
            await_map(pool, "nothing is rebuilt", |map| is_all_active(map) && !has_replica(map, lost))
                .await?;
        }
        pool.world.sleep(ms(3000)).await;
        done(put(pool, &stage.writer, 0).await)
    });
}

/// Nothing tells it from a true one while the box that could deny it is out. So the key waits for that box, and no longer.
#[test]
fn noise_that_passes_for_a_note_gives_no_wrong_answer_and_costs_no_bucket_once_the_third_box_is_back() {
    Stage::play(async |stage| {
        let (pool, [noisy, away, _]) = (&stage.pool, &stage.boxes);
        pool.anatomy(noisy)
            .forge_note(stage.bucket, slot_on(pool, noisy, stage.bucket), 1000)
            .ok_or("no slot")?;
        away.process().pause_until(pool.world.now() + ms(2000));
        let outcome = get(pool, &stage.other, 0).await;
        require(
            matches!(outcome, Outcome::NotDone(_)),
            &format!("a get past the note ended as {outcome:?}"),
        )?;
        pool.world.sleep(ms(3000)).await;
        start_dogged_mender(pool, |config| config.scrub_rest = ms(200));
        pool.eventually(ms(10_000), async || crate::endings::counts_no_damage(pool).await).await?;
        away.lose_power(&pool.world);
        pool.eventually(ms(3000), async || done(put(pool, &stage.other, 0).await)).await
    });
}

/// All three slots then agree, and only the two notes show the write.
#[test]
fn the_scrub_keeps_the_notes_of_a_write_that_both_holders_have_forgotten() {
    for [lagging, one, other] in [[2, 1, 0], [1, 2, 0], [0, 1, 2]] {
        Stage::play(async move |stage| {
            let pool = &stage.pool;
            let cut = Some(stage.boxes[lagging].process());
            pool.network.cut(Some(stage.writer.process.clone()), cut, pool.world.now() + ms(600_000));
            for _ in 0..3 {
                done(put(pool, &stage.writer, 0).await)?;
            }
            let rank =
                |index: usize| header_on(pool, &stage.boxes[index], stage.bucket).map(|it| it.state.rank);
            scene(rank(lagging) < rank(one), "no replica lags")?;
            [one, other].into_iter().for_each(|index| stage.forget(index));
            start_dogged_mender(pool, |config| config.scrub_rest = ms(200));
            let is_named = async || {
                let report = crate::endings::check(pool).await?;
                require(report.lost == Some(1), &format!("the bucket is not called lost: {report:?}"))
            };
            pool.eventually(ms(10_000), is_named).await?;
            stage.refuses_until_salvaged().await
        });
    }
}

#[test]
fn noise_in_a_note_closes_no_key_while_a_box_is_out() {
    play_noisy_note(false);
}

#[test]
fn noise_in_a_note_costs_no_bucket_in_a_rebuild() {
    play_noisy_note(true);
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

/// The other holder has lost its slot and both copies of its note.
#[test]
fn the_note_beside_a_damaged_slot_is_heeded() {
    for ([lagging, forgetful, damaged], mends) in CASTS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        Stage::play(async move |stage| {
            done(stage.while_late(lagging, put(&stage.pool, &stage.writer, 0)).await)?;
            stage.forget(forgetful);
            stage.erase_note(forgetful);
            wipe_slot(&stage.pool, &stage.boxes[damaged], stage.bucket);
            if mends {
                start_dogged_mender(&stage.pool, |_| ());
                return stage.refuses_until_salvaged().await;
            }
            done_or_corrupt(get(&stage.pool, &stage.other, 0).await)
        });
    }
}

/// The primary has chosen the first state of a later view, which nobody has copied.
#[test]
fn a_choice_beside_a_damaged_slot_closes_no_key() {
    for mends in [false, true] {
        Stage::play(async move |stage| {
            let (pool, model) = (&stage.pool, &stage.boxes[0]);
            let held = header_on(pool, model, stage.bucket).ok_or("no header")?.state.rank;
            let view = protocol::View { number: held.view.number + 3, ..held.view };
            let rank = protocol::Rank { view, seq: held.seq + 1 };
            let height = protocol::Height { rank, is_secured: false, promised: view };
            let note = protocol::Note { height, ..Default::default() };
            model.store(
                stage.note_address(0),
                &CommitNote::of(&pool.plan.geometry, stage.bucket, note, rank).to_bytes(),
            );
            wipe_slot(pool, model, stage.bucket);
            if mends {
                start_dogged_mender(pool, |_| ());
                let is_mended =
                    async || require(header_on(pool, model, stage.bucket).is_some(), "nothing is repaired");
                pool.eventually(ms(5000), is_mended).await?;
            }
            done(get(pool, &stage.other, 0).await)
        });
    }
}

fn play_forgotten_note(
    adjust: fn(&mut Recipe),
    meanwhile: impl AsyncFn(&Stage, [usize; 2]) -> Result<(), String> + Copy + 'static,
) {
    for ([lagging, forgetful, late], call) in CASTS.into_iter().flat_map(|it| [(it, GET), (it, INCREMENT)]) {
        Stage::play_on(adjust, async move |stage| {
            done(stage.while_late(lagging, put(&stage.pool, &stage.writer, 0)).await)?;
            meanwhile(&stage, [lagging, forgetful]).await?;
            stage.forget_note(forgetful);
            stage.forgets_and_calls(forgetful, late, call).await
        });
    }
}

#[test]
fn a_medium_that_forgets_slot_and_note_costs_no_answer_beside_a_late_box() {
    play_forgotten_note(|_| (), async |_, _| Ok(()));
}

#[test]
fn a_box_with_too_little_scratch_space_waits_for_a_late_one() {
    play_forgotten_note(|recipe| recipe.copies_notes = false, async |_, _| Ok(()));
}

/// The restart has wiped the copy. The mender cannot reach the replica that lags, so it believes the disk, and raises nothing.
#[test]
fn a_medium_that_forgets_slot_and_note_after_a_restart_costs_no_answer() {
    play_forgotten_note(
        |recipe| choose_witnesses(recipe, true),
        async |stage, [lagging, forgetful]| {
            let (pool, model) = (&stage.pool, &stage.boxes[forgetful]);
            let mender = start_dogged_mender(pool, |_| ());
            pool.network.cut(Some(mender.process.clone()), Some(stage.boxes[lagging].process()), ms(600_000));
            restart(pool, [model]);
            let flag = layout::Scratch::of(model.greeting()).notes_refilled;
            pool.eventually(ms(20_000), async || require(model.word(flag) != 0, "no note is put back"))
                .await?;
            all_active(pool).await?;
            pool.world.sleep(ms(500)).await;
            kill_all(pool, Role::Mender);
            let lags = |it: usize| header_on(pool, &stage.boxes[it], stage.bucket).map(|it| it.state.rank);
            require((0..3).any(|it| lags(it) < lags(forgetful)), "no replica lags, so this shows nothing")
        },
    );
}

/// The catch-up gives it back its slot, and the replica that lags stays as it is.
#[test]
fn a_medium_that_forgets_at_a_restart_and_again_afterwards_costs_no_answer() {
    for ([lagging, forgetful, late], loses_slot) in CASTS.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        Stage::play(async move |stage| {
            let pool = &stage.pool;
            // Its scrub would raise the replica that lags, but rests after one pass.
            start_dogged_mender(pool, |config| config.wait_for_third = ms(3000));
            pool.world.sleep(ms(3000)).await;
            done(stage.while_late(lagging, put(pool, &stage.writer, 0)).await)?;
            let generation = || pool.map().map(|map| map.group(stage.bucket).generation());
            let before = generation();
            loses_slot.then(|| stage.forget(forgetful));
            stage.forget_note(forgetful);
            restart(pool, [&stage.boxes[forgetful]]);
            pool.eventually(ms(5000), async || require(generation() > before, "the box is not let in"))
                .await?;
            all_active(pool).await?;
            pool.world.sleep(ms(300)).await;
            kill_all(pool, Role::Mender);
            stage.forgets_and_calls(forgetful, late, GET).await
        });
    }
}

/// The other holder answers, but is too far away for the mender, which believes the restarted replica without it.
#[test]
fn a_medium_that_forgets_at_a_restart_costs_no_answer_beside_a_very_slow_holder() {
    for ([lagging, forgetful, slow], all_restart) in
        CASTS.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let adjust = |recipe: &mut Recipe| {
            super::slow::brisk(recipe);
            choose_witnesses(recipe, true);
        };
        Stage::play_on(adjust, async move |stage| {
            let pool = &stage.pool;
            kill_all(pool, Role::Mender);
            done(stage.while_late(lagging, put(pool, &stage.writer, 0)).await)?;
            stage.forget(forgetful);
            stage.forget_note(forgetful);
            super::slow::move_away(pool, &stage.boxes[slow].process().name, ms(120));
            restart(pool, if all_restart { &stage.boxes[..] } else { &stage.boxes[forgetful..][..1] });
            pool.start(Role::Mender);
            let serves = |map: &Map, index: usize| {
                let model = &stage.boxes[index];
                map.find(&model.process().name).is_some_and(|id| map.is_serving(id, model.greeting().boot))
            };
            let is_believed =
                || pool.map().is_some_and(|map| serves(&map, forgetful) && serves(&map, lagging));
            pool.eventually(ms(20_000), async || require(is_believed(), "the two do not serve")).await?;
            // The history judges each answer.
            for _ in 0..10 {
                get(pool, &stage.other, 0).await;
                pool.world.sleep(ms(100)).await;
            }
            pool.network.distances.take();
            pool.eventually(ms(20_000), async || done(get(pool, &stage.other, 0).await)).await
        });
    }
}

/// Its silence ends the wait, long before the call's deadline.
#[test]
fn a_frozen_box_is_out_after_a_quarter_of_the_timeout() {
    for frozen in 0..3 {
        Stage::play_on(
            |recipe| recipe.copies_notes = false,
            async move |stage| {
                stage.boxes[frozen].process().pause_until(stage.pool.world.now() + ms(60_000));
                done(get(&stage.pool, &stage.other, 0).await)?;
                done(put(&stage.pool, &stage.writer, 0).await)
            },
        );
    }
}

/// The height of the note can be read only beside a state of a view that is near.
#[test]
fn a_note_is_heeded_however_many_views_it_is_ahead() {
    Stage::play(async move |stage| {
        let pool = &stage.pool;
        let (primary, followers) = roles(&stage.writer, stage.bucket).await;
        pool.network.cut(Some(stage.writer.process.clone()), Some(stage.boxes[2].process()), ms(600_000));
        for (replica, number) in [(followers[0], 100), (primary, 200), (followers[0], 300)] {
            tamper(&stage.writer, stage.bucket, replica, |header| header.promised.number = number).await;
            done(put(pool, &stage.writer, 0).await)?;
        }
        stage.forgets_and_calls(1, 0, GET).await
    });
}
