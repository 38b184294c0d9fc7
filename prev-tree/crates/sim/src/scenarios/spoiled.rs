//! A swap that loses must leave the winner's summary alone, which may become the last evidence of a write.

use history::Refusal;

use super::*;

/// A put is on the primary and one follower. The late copy of the put before it then loses on that follower.
/// That follower's record is damaged, and the primary comes back on an old disk.
async fn get_after_a_late_copy(pool: &Rc<Pool>, caller: Caller, copy_lands: bool) -> Result<(), String> {
    let (world, slow) = (&pool.world, pool.start(Role::Server));
    let (bucket, primary, [first, second]) = lone_key(pool, &caller).await;
    let [old, witness, lagging] = [primary, first, second].map(|it| box_of(pool, bucket, it));
    kill_all(pool, Role::Meta);
    world.sleep(ms(200)).await;
    let slow = slow.caller().ok_or("no second server")?;
    // So that it has space on every box.
    done(put(pool, &slow, 0).await)?;
    world.sleep(ms(5)).await;

    let (deaf, span) = (witness.process(), if copy_lands { ms(300) } else { ms(600_000) });
    let held_up = upon(pool, move |pool, access, place| {
        let cut =
            || pool.network.cut(Some(access.sender.clone()), Some(deaf.clone()), pool.world.now() + span);
        swaps_head(access, place).then(cut).is_some()
    });
    done(put(pool, &slow, 0).await)?;
    slow.process.pause_until(world.now() + ms(600_000));
    held_up.await?;
    world.sleep(ms(1)).await;

    let image = image_of(&old);
    lagging.lose_power(world);
    done(put(pool, &caller, 0).await)?;
    world.sleep(ms(400)).await;
    let slot = witness.peek(slot_on(pool, &witness, bucket), layout::SLOT_BYTES, layout::Slot::from_bytes);
    let record = pool.anatomy(&witness).reach(bucket, slot.head).next().ok_or("no record")?;
    pool.auditor.damaged.borrow_mut().push(witness.address.clone());
    flip_two_bits(&witness, record.address);
    roll_back(pool, &old, image);
    [old, lagging].iter().for_each(|model| model.boot(world));
    pool.start(Role::Mender);
    world.sleep(ms(5000)).await;
    all_active(pool).await?;
    let outcome = get(pool, &caller, 0).await;
    require(outcome == Outcome::NotDone(Refusal::Corrupt), &format!("the get ended as {outcome:?}"))
}

fn play_late_copy(has_witness_boxes: bool, copy_lands: bool) {
    let adjust = |recipe: &mut Recipe| {
        choose_witnesses(recipe, has_witness_boxes);
        recipe.client.timing.release_after = ms(5000);
    };
    play_on(adjust, async move |pool, caller| get_after_a_late_copy(pool, caller, copy_lands).await);
}

#[test]
fn a_losers_summary_does_not_hide_a_later_state() {
    play_late_copy(true, true);
}

/// The controls: the late copy never lands, or the pool has no witness-only box.
#[test]
fn a_late_copy_hides_nothing_if_it_is_lost_or_the_pool_is_bare() {
    play_late_copy(true, false);
    play_late_copy(false, true);
}
