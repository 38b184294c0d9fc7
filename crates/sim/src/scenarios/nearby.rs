//! A server that knows its rack reads values there.

use super::*;

fn adjust(recipe: &mut Recipe) {
    room::adjust(recipe);
    (recipe.geometry.segment_bytes, recipe.region_bytes) = (8192, 1 << 20);
    (recipe.racks, recipe.client.rack) = (3, Some("rack0".into()));
}

/// Counts the bytes that servers read from the heaps of the other two racks.
fn count_far_bytes(pool: &Rc<Pool>) -> Rc<Cell<u64>> {
    let far_bytes = Rc::new(Cell::new(0));
    let counted = far_bytes.clone();
    drop(upon(pool, move |pool, access, place| {
        if let (Verb::Read { length, .. }, Place::Heap { .. }) = (access.verb, place)
            && is_from(access, Role::Server)
            && !Rc::ptr_eq(access.target, &pool.network.boxes[0])
        {
            counted.update(|bytes| bytes + u64::from(length));
        }
        false
    }));
    far_bytes
}

/// Values in one part and in several, alone in their bucket or not, and also while a far box is down.
#[test]
fn only_headers_are_read_from_other_racks() {
    for (length, is_one_down, share) in
        [(1500, false, 12), (1900, false, 4), (1900, true, 4), (5000, false, 4)]
    {
        play_on_seeds(2, adjust, async move |pool, caller| {
            let keys = Vec::from_iter((0..24).map(|index| format!("{{{}}}{index}", index.min(22))));
            for (index, key) in keys.iter().enumerate() {
                caller
                    .server
                    .put(key.clone(), vec![index as u8; length])
                    .await
                    .map_err(|it| it.to_string())?;
            }
            pool.world.sleep(ms(500)).await;
            if is_one_down {
                pool.network.boxes[1].lose_power(&pool.world);
                pool.world.sleep(ms(500)).await;
            }
            let far_bytes = count_far_bytes(pool);
            for (index, key) in keys.iter().enumerate() {
                let value = caller.server.get(key.clone()).await.map_err(|it| it.to_string())?;
                require(
                    value.is_some_and(|it| it.value == vec![index as u8; length]),
                    "a get has a wrong value",
                )?;
            }
            let (far, all) = (far_bytes.get(), (keys.len() * length) as u64);
            require(far < all / share, &format!("{far} bytes of {all} came from afar"))
        });
    }
}

/// The near box has another state at the same rank, as a primary that has given a rank twice would.
#[test]
fn a_twin_in_the_servers_own_rack_is_not_believed() {
    play_on_seeds(3, adjust, async |pool, caller| {
        [Role::Mender, Role::Meta].into_iter().for_each(|role| kill_all(pool, role));
        pool.auditor.damaged.borrow_mut().push(pool.network.boxes[0].address.clone());
        for tag in 0..12 {
            let [first, second] = ["a", "b"].map(|name| format!("{{{tag}}}{name}"));
            let (bucket, _) = pool.plan.geometry.locate(first.as_bytes());
            for key in [&first, &second, &format!("{{{tag}}}c")] {
                caller.server.put(key.clone(), vec![1; 900]).await.map_err(|it| it.to_string())?;
            }
            pool.world.sleep(ms(50)).await;
            let (primary, _) = roles(&caller, bucket).await;
            if Rc::ptr_eq(&box_of(pool, bucket, primary), &pool.network.boxes[0]) {
                let (_, lacking) = pool.plan.geometry.locate(first.as_bytes());
                let make_twin = |header: &mut Header| {
                    header.state.author ^= 1;
                    header.state.entries.retain(|entry| entry.fingerprint != lacking);
                };
                tamper(&caller, bucket, primary, make_twin).await;
                let value = caller.server.get(first).await.map_err(|it| it.to_string())?;
                return require(value.is_some(), "a get has answered from a twin");
            }
        }
        Err("the near box is nowhere the primary".into())
    });
}
