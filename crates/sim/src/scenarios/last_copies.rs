//! No step of mending frees a copy of a write while that is the only sound one.

use super::*;

/// A write is on the box that is being drained and on one other. Once the new replica has it, that copy is damaged, and
/// the other box comes back on an old disk. The box that is leaving is sound throughout.
#[test]
fn the_end_of_a_move_frees_no_last_copy() {
    harm_both_new_copies(|pool, access, incoming| {
        let board = layout::WorkBoard::of(incoming.greeting(), &pool.plan.geometry);
        let says_finished = matches!(access.verb, Verb::Cas { address, new, .. }
            if address == board.row(layout::Array(0)) && new >> 61 == layout::TaskState::Finished as u64);
        Rc::ptr_eq(access.target, incoming) && says_finished
    });
}

/// docs/known-issues.md. The same, as the map that ends the move is written.
#[test]
#[should_panic(expected = "a call ended as NotDone(Corrupt)")]
fn a_copy_that_a_move_has_just_left_serves_if_it_is_the_last() {
    harm_both_new_copies(|_, access, incoming| {
        let has_ended = |map: Map| {
            let mut own = map.find(&incoming.address).into_iter().flat_map(|it| map.replicas_on(it));
            own.any(|(_, replica, _)| replica != Replica::Incoming)
        };
        map_written(access).is_some_and(has_ended)
    });
}

fn harm_both_new_copies(is_due: fn(&Pool, &Access, &Rc<ModelBox>) -> bool) {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        recipe.boxes = 4;
    };
    play_on(adjust, async move |pool, caller| {
        let (world, (bucket, primary, [follower, third])) = (&pool.world, lone_key(pool, &caller).await);
        let [leaving, second, lagging] = [primary, follower, third].map(|it| box_of(pool, bucket, it));
        let incoming = pool.network.boxes[idle_box(&caller.server.node().map())?].clone();
        let old_disk = image_of(&second);
        // Its one scrub is over before the write.
        start_dogged_mender(pool, |config| config.wait_for_third = ms(10));
        world.sleep(ms(1000)).await;

        pool.network.cut(Some(caller.process.clone()), Some(lagging.process()), world.now() + ms(2000));
        done(put(pool, &caller, 0).await)?;
        pool.anatomy(&lagging).revoke_servers();
        world.sleep(ms(2100)).await;
        let rank_on = |pool: &Pool, model: &ModelBox| {
            let slot = pool.anatomy(model).slots_of(Bucket::default()).next()?;
            Some(pool.anatomy(model).header(Bucket::default(), model.word(slot))?.state.rank)
        };
        let written = rank_on(pool, &leaving);
        require(rank_on(pool, &lagging) < written, "one replica was to lag")?;

        let harmed = upon(pool, move |pool, access, _| {
            let strikes = is_due(pool, access, &incoming);
            if strikes {
                assert_eq!(rank_on(pool, &incoming), written);
                let state = header_on(pool, &incoming, bucket).expect("it has caught up").state;
                pool.auditor.damaged.borrow_mut().push(incoming.address.clone());
                flip_two_bits(&incoming, state.entries[0].address);
                roll_back(pool, &second, old_disk.clone());
                second.boot(&pool.world);
            }
            strikes
        });
        ask(pool, Wish::Drain { address: leaving.address.clone() }).await.and(harmed.await)?;
        world.sleep(ms(3000)).await;
        pool.eventually(ms(3000), async || done(get(pool, &caller, 0).await)).await
    });
}
