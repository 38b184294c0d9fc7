//! One flipped bit, at the worst moment. None of these may need an operator.

use layout::Extent;

use super::*;
use crate::anatomy::span;

#[derive(Clone, Copy)]
enum Part {
    Head,
    Header,
    Value,
}

/// Flips one bit, and leaves the rest of the box under audit. The value is that of the key written last.
fn flip(pool: &Pool, model: &ModelBox, bucket: Bucket, part: Part) -> Result<(), String> {
    let (dice, slot) = (&pool.world.dice, slot_on(pool, model, bucket));
    let state = header_on(pool, model, bucket).ok_or("no record")?.state;
    let record = pool.anatomy(model).reach(bucket, model.word(slot)).next().ok_or("no record")?;
    let address = match part {
        Part::Head => slot + dice.below(8) as u64,
        Part::Header => record.address + dice.below(state.header_bytes()) as u64,
        Part::Value => state.entries[0].address + dice.below(state.entries[0].blob_bytes()) as u64,
    };
    let bit = address % 8 * 8 + dice.below(8) as u64;
    pool.auditor.damaged_buckets.borrow_mut().insert((bucket, model.address.clone()));
    model.damage(address & !7, model.word(address & !7) ^ 1 << bit);
    Ok(())
}

fn reach_on(pool: &Pool, model: &ModelBox, bucket: Bucket) -> Vec<Extent> {
    pool.anatomy(model).reach(bucket, model.word(slot_on(pool, model, bucket))).collect()
}

fn is_not_freed(pool: &Pool, model: &ModelBox, kept: &[Extent]) -> Result<(), String> {
    let anatomy = pool.anatomy(model);
    let mut holes = (0..).zip(anatomy.segments()).flat_map(|(index, it)| anatomy.holes(index, it));
    let is_freed = holes.any(|hole| kept.iter().any(|extent| hole.contains(&extent.address)));
    require(!is_freed, "a sweep has freed what a restored replica needs")
}

/// A put loses its CAS to a flipped head. It has written its summary by then, which shows a rank that never existed,
/// and no longer names the head. Sweeps run, and then a follower restarts.
#[test]
fn a_swap_that_loses_to_a_flipped_head_costs_no_bucket() {
    for has_witness_boxes in [false, true] {
        let adjust = |recipe: &mut Recipe| choose_witnesses(recipe, has_witness_boxes);
        play_on(adjust, async |pool, caller| {
            let (bucket, _, [follower, _]) = lone_key(pool, &caller).await;
            let flipped = upon(pool, move |pool, access, place| {
                let stages = matches!((access.verb, place), (Verb::Write { .. }, Place::Heap { .. }));
                stages && flip(pool, access.target, bucket, Part::Head).is_ok()
            });
            let restarted = async {
                flipped.await?;
                restart(pool, [&box_of(pool, bucket, follower)]);
                Ok::<_, String>(())
            };
            futures::join!(restarted, put(pool, &caller, 0)).0?;
            pool.world.sleep(ms(1000)).await;
            pool.start(Role::Mender);
            pool.world.sleep(ms(1000)).await;
            recovers(pool).await
        });
    }
}

/// Two keys of one bucket are put on two replicas. One of those goes back to an old disk, and a bit flips on the other.
/// Sweeps run before any mender does.
#[test]
fn a_flipped_bit_in_the_last_copy_of_a_write_is_undone() {
    for part in [Part::Head, Part::Header, Part::Value] {
        play(async move |pool, caller| {
            let (world, (bucket, primary, [first, second])) = (&pool.world, lone_key(pool, &caller).await);
            let [old, witness, lagging] = [primary, first, second].map(|it| box_of(pool, bucket, it));
            let image = image_of(&old);
            lagging.lose_power(world);
            done(put(pool, &caller, 0).await)?;
            done(put(pool, &caller, 1).await)?;
            let kept = reach_on(pool, &witness, bucket);
            flip(pool, &witness, bucket, part)?;
            roll_back(pool, &old, image);
            [old, lagging].iter().for_each(|model| model.boot(world));
            world.sleep(ms(2000)).await;
            is_not_freed(pool, &witness, &kept)?;
            pool.start(Role::Mender);
            world.sleep(ms(1000)).await;
            recovers(pool).await
        });
    }
}

/// A put is on two replicas, and both are past undoing: one in its value, and the other in its head. The value behind
/// that head is sound.
#[test]
fn a_value_is_read_behind_a_damaged_head() {
    play(async |pool, caller| {
        let (world, (bucket, primary, [first, second])) = (&pool.world, lone_key(pool, &caller).await);
        let [primary, follower, lagging] = [primary, first, second].map(|it| box_of(pool, bucket, it));
        pool.network.cut(Some(caller.process.clone()), Some(lagging.process()), world.now() + ms(1000));
        done(put(pool, &caller, 0).await)?;
        pool.network.reset(ms(0), |_, _| true);
        world.sleep(ms(1500)).await;
        let entry = header_on(pool, &primary, bucket).ok_or("no record")?.state.entries[0];
        pool.auditor.damaged.borrow_mut().push(primary.address.clone());
        flip_two_bits(&primary, span(entry.extent()).start);
        spoil_head(pool, &follower, bucket);
        pool.start(Role::Mender);
        world.sleep(ms(3000)).await;
        done(get(pool, &caller, 0).await)?;
        recovers(pool).await
    });
}

/// A step has time for a dozen round trips, and the bucket has forty values.
#[test]
fn a_large_bucket_is_restored_within_one_step() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        recipe.mender.timing.step_limit = ms(25);
    };
    play_on(adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        for index in 0..40 {
            caller.server.put(format!("{{large}}{index}"), "x").await.map_err(|error| error.to_string())?;
        }
        pool.world.sleep(ms(100)).await;
        let (model, (bucket, _)) = (&pool.network.boxes[0], pool.plan.geometry.locate(b"large"));
        flip(pool, model, bucket, Part::Head)?;
        pool.start(Role::Mender);
        pool.eventually(ms(5000), async || {
            require(header_on(pool, model, bucket).is_some(), "it stays damaged")
        })
        .await
    });
}

/// A flip that was only read through would stay until a second one made the list useless.
#[test]
fn a_flipped_bit_in_a_list_of_pieces_is_mended() {
    for (on_every_box, is_swept) in [(false, false), (true, false), (false, true), (true, true)] {
        play_on(
            |recipe| make_roomy(recipe, 3, 1),
            async move |pool, caller| {
                let (world, boxes) = (&pool.world, &pool.network.boxes);
                let (bucket, _) = pool.plan.geometry.locate(b"large");
                kill_all(pool, Role::Mender);
                kill_all(pool, Role::Meta);
                world.sleep(ms(100)).await;
                boxes.iter().for_each(|model| pool.anatomy(model).perforate(&world.dice));
                let value = vec![7; pool.plan.geometry.part_bytes()];
                caller.server.put("large", value).await.map_err(|error| error.to_string())?;
                world.sleep(ms(100)).await;
                let list_on = |model| {
                    let entry = header_on(pool, model, bucket).ok_or("no record")?.state.entries[0];
                    entry.is_in_pieces().then_some(entry.address).ok_or("the value is in one piece")
                };
                let kept = reach_on(pool, &boxes[0], bucket);
                for model in &boxes[..if on_every_box { 3 } else { 1 }] {
                    let address = list_on(model)?;
                    model.damage(address, model.word(address) ^ 1 << world.dice.below(64));
                }
                // Only segments that are closed are swept.
                if is_swept {
                    boxes.iter().for_each(|model| pool.anatomy(model).use_up_free_space());
                }
                pool.start(Role::Meta);
                world.sleep(ms(if is_swept { 1500 } else { 500 })).await;
                is_not_freed(pool, &boxes[0], &kept)?;
                pool.start(Role::Mender);
                let is_sound =
                    |model: &Rc<ModelBox>| pool.anatomy(model).is_sound(bucket, slot_on(pool, model, bucket));
                pool.eventually(ms(5000), async || require(boxes.iter().all(is_sound), "the flip stays"))
                    .await
            },
        );
    }
}
