//! Damage to the segment table, while servers hold segments.

use futures::future::try_join_all;

use super::*;

/// Three servers race for a key, so a swap is nearly always in flight. Words are damaged on each box in turn: all
/// that are held, and one more.
#[test]
fn a_damaged_segment_table_ends_no_lease_and_leaves_no_write_unknown() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        recipe.client.timeout = ms(5000);
    };
    play_on(adjust, async |pool, caller| {
        let (world, is_over) = (&pool.world, Cell::new(false));
        let nodes = [(); 2].map(|()| pool.start(Role::Server));
        world.sleep(ms(200)).await;
        let callers = Vec::from_iter(nodes.iter().filter_map(|node| node.caller()).chain([caller]));
        let write = async |caller: &Caller| {
            while !is_over.get() {
                let outcome = caller.server.update(["seat"], |update| update.put("seat", "taken")).await;
                outcome.map_err(|error| format!("a write ended as {error:?}"))?;
            }
            Ok::<_, String>(caller.server.stats().leases_lost)
        };
        let damage = async {
            for model in pool.network.boxes[..3].iter().cycle().take(9) {
                world.sleep(ms(100)).await;
                pool.auditor.damaged.borrow_mut().push(model.address.clone());
                let table = Vec::from_iter((0..).zip(pool.anatomy(model).segments()));
                for (index, _) in table.iter().filter(|it| matches!(it, (0, _) | (_, Segment::Held(_)))) {
                    flip_two_bits(model, pool.plan.segment_word(*index));
                }
            }
            world.sleep(ms(100)).await;
            is_over.set(true);
            Ok(())
        };
        let (lost, ()) = futures::try_join!(try_join_all(callers.iter().map(write)), damage)?;
        require(lost == [0; 3], &format!("the servers have lost {lost:?} leases"))?;
        recovers(pool).await
    });
}

/// The mender holds the end of the heap for a larger index, and one of those words is damaged. If that segment were
/// freed while the mender goes on, new slots would be written over the values that have come there.
#[test]
fn a_segment_that_is_held_for_the_index_is_freed_only_with_its_lease() {
    play(async |pool, caller| {
        let model = &pool.network.boxes[0];
        let lease = caller.server.node().era().lease(id(0)).cloned().ok_or("it has no lease")?;
        lease.holds_for_index.set(true);
        pool.auditor.damaged.borrow_mut().push(model.address.clone());
        flip_two_bits(model, pool.plan.segment_word(0));
        let first = || pool.anatomy(model).segments().next();
        let is_free = async || require(matches!(first(), Some(Segment::Ready { .. })), "it is never freed");
        pool.eventually(ms(5000), is_free).await?;
        let key = model.word(fabric::wire::lease_address(lease.pass.slot));
        require(key != lease.pass.key, "it is free while its holder can write there")
    });
}
