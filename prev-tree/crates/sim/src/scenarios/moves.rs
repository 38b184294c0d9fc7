//! Moves, drains and rebuilds.

use layout::Array;

use super::*;

/// A slot is wiped on one box while another, which is being drained, is down for long.
#[test]
fn only_an_operator_gives_up_a_box_that_a_damaged_bucket_needs() {
    for comes_back in [true, false] {
        play_on(
            |recipe| {
                (recipe.boxes, recipe.geometry.partitions) = (4, 1);
                (recipe.mender.wait_for_third, recipe.mender.rebuild_after) = (ms(10), ms(30));
            },
            async move |pool, caller| {
                let (world, (bucket, ..)) = (&pool.world, lone_key(pool, &caller).await);
                let leaving = box_of(pool, bucket, Replica::A);
                leaving.lose_power(world);
                wipe_slot(pool, &box_of(pool, bucket, Replica::B), bucket);
                pool.start(Role::Mender);
                ask(pool, Wish::Drain { address: leaving.address.clone() }).await?;
                world.sleep(ms(2000)).await;
                if comes_back {
                    leaving.boot(world);
                    trust(pool, &leaving);
                    recovers(pool).await?;
                    return has_left(pool, &leaving).await;
                }
                ask(pool, Wish::WriteOff { address: leaving.address.clone() }).await?;
                has_left(pool, &leaving).await?;
                match pool.workload.call(&caller, Request::Get { key: 0 }).await {
                    Outcome::NotDone(history::Refusal::Corrupt) => Ok(()),
                    outcome => Err(format!("a get of a lost bucket ended as {outcome:?}")),
                }
            },
        );
    }
}

/// The box loses its disk, and the one box that could take its replica is full.
#[test]
fn a_draining_box_is_refilled_if_no_other_has_room() {
    play_on(
        |recipe| (recipe.boxes, recipe.geometry.partitions) = (4, 1),
        async |pool, caller| {
            let (world, map) = (&pool.world, caller.server.node().map());
            let idle = idle_box(&map)?;
            let leaving = &pool.network.boxes[(idle + 1) % 4];
            done(put(pool, &caller, 0).await)?;
            hog(pool, &caller, &pool.network.boxes[idle], |_| false);
            ask(pool, Wish::Drain { address: leaving.address.clone() }).await?;
            roll_back(pool, leaving, empty_disk(pool));
            leaving.boot(world);
            world.sleep(ms(500)).await;
            all_active(pool).await
        },
    );
}

/// The box loses its disk, and others take all its space before its replica is rebuilt.
#[test]
fn a_lost_replica_leaves_a_box_that_is_full() {
    play_on(
        |recipe| (recipe.boxes, recipe.geometry.partitions) = (4, 1),
        async |pool, caller| {
            let (world, (bucket, ..)) = (&pool.world, lone_key(pool, &caller).await);
            let full = box_of(pool, bucket, Replica::A);
            roll_back(pool, &full, empty_disk(pool));
            full.boot(world);
            pool.start(Role::Mender);
            let opened = full.clone();
            upon(pool, move |pool, access, _| {
                let opens = Rc::ptr_eq(access.target, &opened) && raises_epoch(access);
                opens.then(|| kill_all(pool, Role::Mender)).is_some()
            })
            .await?;
            world.sleep(ms(200)).await;
            hog(pool, &caller, &full, |_| false);
            pool.start(Role::Mender);
            all_active(pool).await
        },
    );
}

/// A source of a move dies just as the bulk has been copied.
#[test]
fn a_move_retires_no_replica_that_its_partition_needs() {
    play_on(
        |recipe| (recipe.boxes, recipe.geometry.partitions, recipe.mender.rebuild_after) = (4, 1, ms(60_000)),
        async |pool, caller| {
            let (world, (bucket, ..)) = (&pool.world, lone_key(pool, &caller).await);
            let (leaving, source) = (box_of(pool, bucket, Replica::A), box_of(pool, bucket, Replica::B));
            let (map, dying) = (caller.server.node().map(), source.clone());
            let copied = upon(pool, move |pool, access, place| {
                let is_new = |box_id| map.replicas_on(box_id).next().is_none();
                let strikes =
                    swaps_head(access, place) && map.find(&access.target.address).is_some_and(is_new);
                if strikes {
                    dying.lose_power(&pool.world);
                    access.sender.pause_until(pool.world.now() + ms(20));
                }
                strikes
            });
            pool.start(Role::Mender);
            ask(pool, Wish::Drain { address: leaving.address.clone() }).await.and(copied.await)?;
            world.sleep(ms(500)).await;
            let stayed_whole = pool.auditor.shown.borrow().values().all(is_all_active);
            require(stayed_whole, "a partition was left with one voter")?;
            source.boot(world);
            recovers(pool).await
        },
    );
}

/// A new box takes the id of one that has left, and gets a replica, while the mender's own node is maps behind.
#[test]
fn a_move_never_goes_to_the_box_that_had_its_id_before() {
    play_on(
        |recipe| (recipe.boxes, recipe.spares, recipe.geometry.partitions) = (4, 1, 1),
        async |pool, caller| {
            let (boxes, map) = (&pool.network.boxes, caller.server.node().map());
            let idle = idle_box(&map)?;
            lone_key(pool, &caller).await;
            kill_all(pool, Role::Meta);
            let mut drowsy = pool.recipe.clone();
            let mender = &mut drowsy.mender;
            (mender.timing.tick, mender.timing.hang_up_after, mender.timeout) =
                (ms(3000), ms(60_000), ms(60_000));
            pool.launch(Role::Mender, &drowsy);
            // Until just after one of its ticks.
            pool.world.sleep(ms(6100) - pool.world.now()).await;
            drain(pool, &boxes[idle]).await?;
            ask(pool, Wish::Add { address: boxes[4].address.clone(), rack: String::new() }).await?;
            let left = boxes[idle].medium.borrow().image();
            ask(pool, Wish::Drain { address: boxes[(idle + 1) % 4].address.clone() }).await?;
            pool.world.sleep(ms(1000)).await;
            (left == boxes[idle].medium.borrow().image())
                .then_some(())
                .ok_or("a box that left was written".into())
        },
    );
}

/// Two flipped bits make an array that votes look free, just before a replica moves to its box.
#[test]
fn a_move_takes_no_array_that_the_map_names() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.boxes, recipe.geometry.partitions, recipe.geometry.arrays) = (4, 2, 4);
    };
    play_on(adjust, async |pool, caller| {
        let (map, boxes) = (caller.server.node().map(), &pool.network.boxes);
        kill_all(pool, Role::Meta);
        for key in 0..KEYS {
            done(put(pool, &caller, key).await)?;
        }
        let load = |&box_id: &usize| map.replicas_on(id(box_id)).count();
        let (leaving, target) = ((0..4).max_by_key(load).unwrap(), (0..4).min_by_key(load).unwrap());
        let (model, word) = (boxes[target].clone(), pool.plan.array_word(Array(0)));
        let is_named = map.replicas_on(id(target)).any(|(.., site)| site.array == Array(0));
        require(is_named, "the target's first array is not in use")?;
        // The leader mends the table, looks for room, and reads the table again. Earlier damage would be mended.
        let has_sought_room = Cell::new(false);
        let flipped = upon(pool, move |pool, access, place| {
            let drains = pool.map().is_some_and(|map| map.members().any(|(_, member)| member.draining));
            if !(drains && is_from(access, Role::Mender) && Rc::ptr_eq(access.target, &model)) {
                return false;
            }
            has_sought_room.update(|has| has || matches!(place, Place::SegmentWord { .. }));
            let strikes = has_sought_room.get() && matches!(place, Place::ArrayWord { .. });
            if strikes {
                pool.auditor.damaged.borrow_mut().push(model.address.clone());
                model.store(word, &(model.word(word) >> 42 << 42).to_le_bytes());
            }
            strikes
        });
        let wish = Wish::Drain { address: boxes[leaving].address.clone() };
        ask(pool, wish).await.and(flipped.await)?;
        pool.world.sleep(ms(1000)).await;
        let shares =
            |map: &Map| map.replicas_on(id(target)).filter(|(.., site)| site.array == Array(0)).count() > 1;
        if pool.auditor.shown.borrow().values().any(shares) {
            return Err("two partitions share an array".into());
        }
        recovers(pool).await
    });
}

/// Whether a verb of the mender changes anything that a move depends on.
fn is_step_of_move(access: &Access, place: Place) -> bool {
    let is_change = matches!(access.verb, Verb::Write { .. } | Verb::Cas { .. });
    let matters = matches!(place, Place::Label | Place::Head { .. } | Place::ArrayWord { .. })
        || shows_map(access)
        || raises_epoch(access);
    is_from(access, Role::Mender) && is_change && matters
}

/// Kills the mender and one box at a move's verb number `step`. Returns whether the move had that many.
fn die_during_move(step: usize, victim: usize) -> bool {
    let reached = Rc::new(Cell::new(false));
    let has_reached = reached.clone();
    let adjust = |recipe: &mut Recipe| {
        (recipe.boxes, recipe.geometry.partitions, recipe.geometry.buckets_per_partition) = (4, 1, 3);
    };
    play_on_seeds(2, adjust, async move |pool, caller| {
        let (world, other) = (&pool.world, pool.start(Role::Server));
        put_all(pool, &caller).await?;
        world.sleep(ms(200)).await;
        let leaving = box_of(pool, Bucket::default(), Replica::A);
        let seen = Cell::new(0);
        drop(upon(pool, move |pool, access, place| {
            let strikes = is_step_of_move(access, place) && seen.replace(seen.get() + 1) == step;
            if strikes {
                kill_all(pool, Role::Mender);
                pool.network.boxes[victim].process().pause_until(pool.world.now() + ms(60_000));
            }
            strikes
        }));
        leave_request(&leaving, &Wish::Drain { address: leaving.address.clone() });
        let is_struck = || pool.with_role(Role::Mender).is_empty();
        let end = world.now() + ms(500);
        while !is_struck() && world.now() < end {
            world.sleep(ms(1)).await;
        }
        if !is_struck() {
            return has_left(pool, &leaving).await;
        }
        has_reached.set(true);
        pool.network.boxes[victim].lose_power(world);
        // The two servers may have been left with different maps.
        let callers = [caller, other.caller().ok_or("no second server")?];
        for (key, caller) in (0..KEYS).flat_map(|key| [(key, &callers[0]), (key, &callers[1])]) {
            let served = done(get(pool, caller, key).await).and(done(put(pool, caller, key).await));
            served.map_err(|error| format!("without box{victim} from step {step} on, {error}"))?;
        }
        pool.network.boxes[victim].boot(world);
        pool.start(Role::Mender);
        recovers(pool).await
    });
    reached.get()
}

#[test]
fn at_no_step_of_a_move_does_the_death_of_one_box_stop_a_key() {
    std::thread::scope(|scope| {
        for victim in 0..4 {
            scope.spawn(move || {
                let steps = (0..).take_while(|&step| die_during_move(step, victim)).count();
                assert!(steps > 40, "a move has only {steps} steps");
            });
        }
    });
}

/// The map that begins a move is shown on one box alone. One server sees it there, and writes in its generation.
/// Another, which cannot reach that box, meets that state.
#[test]
fn a_server_that_meets_a_newer_generation_gets_the_map_without_a_mender() {
    let adjust = |recipe: &mut Recipe| (recipe.boxes, recipe.geometry.partitions) = (4, 1);
    play_on(adjust, async |pool, caller| {
        let (world, other) = (&pool.world, pool.start(Role::Server));
        put_all(pool, &caller).await?;
        world.sleep(ms(200)).await;
        let [showing, leaving] = [Replica::A, Replica::B].map(|it| box_of(pool, Bucket::default(), it));
        let for_good = world.now() + ms(60_000);
        pool.network.cut(Some(other.process.clone()), Some(showing.process()), for_good);
        // Each other box gets no more verbs of the mender once the map has been staged there.
        for model in pool.network.boxes.iter().filter(|model| !Rc::ptr_eq(model, &showing)) {
            let model = model.clone();
            drop(upon(pool, move |pool, access, _| {
                let strikes =
                    Rc::ptr_eq(access.target, &model) && map_staged(access).is_some_and(|it| moves(&it));
                strikes
                    .then(|| pool.network.cut(Some(access.sender.clone()), Some(model.process()), for_good))
                    .is_some()
            }));
        }
        leave_request(&leaving, &Wish::Drain { address: leaving.address.clone() });
        while !moves(&caller.server.node().map()) {
            require(world.now() < for_good, "no move begins")?;
            world.sleep(ms(1)).await;
        }
        kill_all(pool, Role::Mender);
        put_all(pool, &caller).await?;
        let other = other.caller().ok_or("no second server")?;
        require(!moves(&other.server.node().map()), "the second server was to have the old map")?;
        done(get(pool, &other, 0).await)?;
        require(
            moves(&other.server.node().map()),
            "a get has answered from a generation that its map lacks",
        )?;
        put_all(pool, &other).await
    });
}

fn moves(map: &Map) -> bool {
    map.partitions.iter().any(|partition| partition.membership.moving().is_some())
}

/// Whether the replicas of `leaving` could each go to a free array, in a rack that their partition is not in.
fn could_drain(pool: &Pool, map: &Map, leaving: usize) -> bool {
    fn can_place(choices: &[Vec<usize>], free: &mut [usize]) -> bool {
        let Some((first, rest)) = choices.split_first() else { return true };
        first.iter().any(|&to| {
            let Some(left) = free[to].checked_sub(1) else { return false };
            free[to] = left;
            let fits = can_place(rest, free);
            free[to] += 1;
            fits
        })
    }
    let domain = |index: usize| index.checked_rem(pool.recipe.racks).unwrap_or(index);
    let choices = |(partition, replica, _)| {
        let others = || map.partition(partition).replicas().filter(|&(other, _)| other != replica);
        let is_apart = |&to: &usize| others().all(|(_, site)| domain(site.box_id.index()) != domain(to));
        (0..leaving).filter(is_apart).collect()
    };
    // Placement is greedy, so a plan that needs a box's very last array may be missed, unless any box can take all.
    let arrays = map.geometry.arrays - u32::from(map.geometry.arrays < map.geometry.partitions);
    let free = (0..leaving).map(|index| (arrays as usize).saturating_sub(map.replicas_on(id(index)).count()));
    can_place(&map.replicas_on(id(leaving)).map(choices).collect::<Vec<_>>(), &mut free.collect::<Vec<_>>())
}

/// Drains eight boxes from the last one on, until that is refused.
#[test]
fn a_drain_ends_or_is_refused_for_a_true_reason() {
    for (racks, arrays) in [(4, 4), (4, 5), (4, 6), (4, 8), (0, 6), (0, 8)] {
        let adjust = |recipe: &mut Recipe| {
            (recipe.boxes, recipe.racks) = (8, racks);
            (recipe.geometry.partitions, recipe.geometry.arrays) = (8, arrays);
        };
        play_on(adjust, async |pool, caller| {
            put_all(pool, &caller).await?;
            for (index, model) in pool.network.boxes.iter().enumerate().rev() {
                let map = pool.map().ok_or("no map")?;
                let Err(refusal) = ask(pool, Wish::Drain { address: model.address.clone() }).await else {
                    has_left(pool, model).await?;
                    // The boxes may be evened out.
                    pool.world.sleep(ms(500)).await;
                    continue;
                };
                let true_reason = if index < 3 { "too few, or in too few racks" } else { "has index for" };
                if could_drain(pool, &map, index) || !refusal.contains(true_reason) {
                    return Err(format!("the drain of box{index} is refused: {refusal}"));
                }
                break;
            }
            recovers(pool).await
        });
    }
}

/// A box dies and is drained, and a new one is added at its address in the same term.
#[test]
fn a_new_box_at_the_address_of_a_dead_one_takes_replicas() {
    let adjust = |recipe: &mut Recipe| (recipe.boxes, recipe.geometry.partitions) = (5, 1);
    play_on(adjust, async |pool, caller| {
        let replaced = &pool.network.boxes[idle_box(&caller.server.node().map())?];
        put_all(pool, &caller).await?;
        roll_back(pool, replaced, empty_disk(pool));
        pool.world.sleep(ms(300)).await;
        drain(pool, replaced).await?;
        pool.world.sleep(ms(300)).await;
        replaced.boot(&pool.world);
        ask(pool, Wish::Add { address: replaced.address.clone(), rack: pool.rack_of(&replaced.address) })
            .await?;
        for replica in [Replica::A, Replica::B] {
            drain(pool, &box_of(pool, Bucket::default(), replica)).await?;
        }
        recovers(pool).await
    });
}

/// Stops a box that has replicas, and waits until they have been rebuilt.
async fn rebuild_without(pool: &Pool, model: &ModelBox) -> Result<(), String> {
    model.lose_power(&pool.world);
    let is_rebuilt = |map: &Map| !has_replica(map, model) && is_all_active(map);
    pool.eventually(ms(60_000), async || await_map(pool, "no rebuild", is_rebuilt).await).await
}

/// The mender stands still at one of its verbs once it has freed an array. The next puts a replica there.
#[test]
fn a_deposed_mender_harms_no_replica_in_an_array_that_it_has_freed() {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        (recipe.boxes, recipe.geometry.arrays, recipe.mender.rebuild_after) = (4, 1, ms(200));
    };
    for verbs in 0..6 {
        play_on_seeds(2, adjust, async move |pool, caller| {
            put_all(pool, &caller).await?;
            let map = pool.map().ok_or("no map")?;
            let holders = Vec::from_iter(pool.network.boxes.iter().filter(|it| has_replica(&map, it)));
            let (back, dead) = (holders[0], holders[1]);
            rebuild_without(pool, back).await?;
            let (model, seen) = (back.clone(), Cell::new(0));
            back.boot(&pool.world);
            upon(pool, move |pool, access, _| {
                let is_free = layout::is_free_array(model.word(pool.plan.array_word(Array(0))));
                let counts = is_free && is_from(access, Role::Mender) && Rc::ptr_eq(access.target, &model);
                let strikes = counts && seen.replace(seen.get() + 1) == verbs;
                strikes.then(|| access.sender.pause_until(pool.world.now() + ms(3000))).is_some()
            })
            .await?;
            pool.start(Role::Mender);
            rebuild_without(pool, dead).await?;
            for _ in 0..80 {
                let word = back.word(pool.plan.array_word(Array(0)));
                require(layout::array_owner(word).is_some(), "a replica's array has been freed")?;
                pool.world.sleep(ms(50)).await;
            }
            dead.boot(&pool.world);
            recovers(pool).await
        });
    }
}

/// Two of its five witnesses leave while it is out, and a third loses its disk.
#[test]
fn a_box_whose_witnesses_have_left_gets_new_ones() {
    let adjust = |recipe: &mut Recipe| (recipe.boxes, recipe.geometry.partitions) = (6, 1);
    play_on(adjust, async |pool, caller| {
        let map = caller.server.node().map();
        let (holders, idle): (Vec<_>, Vec<_>) =
            pool.network.boxes.iter().partition(|it| has_replica(&map, it));
        idle[0].lose_power(&pool.world);
        for leaving in &idle[1..] {
            ask(pool, Wish::Drain { address: leaving.address.clone() }).await?;
            has_left(pool, leaving).await?;
        }
        roll_back(pool, holders[0], empty_disk(pool));
        holders[0].boot(&pool.world);
        pool.world.sleep(ms(1000)).await;
        idle[0].boot(&pool.world);
        await_map(pool, "the box keeps witnesses that have left", |map| {
            let members = map.members_that(|_, _| true);
            map.members()
                .all(|(_, it)| it.witnesses.is_settled() && it.witnesses.all().minus(members).is_empty())
        })
        .await?;
        recovers(pool).await
    });
}
