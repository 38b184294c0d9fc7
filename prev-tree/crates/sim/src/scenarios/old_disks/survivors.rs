//! Nodes that run on while all boxes are put back to an earlier copy, as the mender advises. Ranks and versions of the
//! map then come a second time. A restore undoes writes, so these run without the audit and the history.

use super::*;

fn play_unaudited(
    seeds: u64,
    adjust: impl Fn(&mut Recipe),
    script: impl AsyncFnOnce(&Rc<Pool>) -> Result<(), String> + Clone + 'static,
) {
    on_seeds(seeds, &|seed, traced| {
        let (world, script) = (World::new(seed, traced), script.clone());
        let mut recipe = Recipe { boxes: 3, spares: 0, menders: 1, metas: 1, ..Recipe::draw(&world.dice) };
        three(&mut recipe);
        adjust(&mut recipe);
        run(Pool::new(world, recipe), async move |pool| {
            pool.init().await?;
            pool.world.sleep(ms(500)).await;
            script(&pool).await
        })
    });
}

/// An image of each of the pool's first boxes.
struct Backup(Vec<(Rc<ModelBox>, Vec<u8>)>);

impl Backup {
    fn of(pool: &Pool) -> Backup {
        let models = pool.network.boxes[..pool.recipe.boxes].iter().chain(&pool.network.witnesses);
        Backup(models.map(|model| (model.clone(), image_of(model))).collect())
    }

    fn put_back(&self, pool: &Pool) {
        kill_all(pool, Role::Mender);
        pool.catalog.keep_memos(0);
        self.0.iter().for_each(|(model, image)| roll_back(pool, model, image.clone()));
        self.0.iter().for_each(|(model, _)| model.boot(&pool.world));
    }

    async fn restore(&self, pool: &Rc<Pool>) {
        self.put_back(pool);
        pool.start(Role::Mender);
        pool.world.sleep(ms(2000)).await;
    }
}

async fn sell(pool: &Rc<Pool>, buyer: &'static str) -> Result<(), String> {
    new_server(pool).await?.server.put("seat", buyer).await.map_err(|error| error.to_string())?;
    pool.kill(pool.with_role(Role::Server).last().expect("it has just started"));
    Ok(())
}

async fn make_maps(pool: &Pool, count: usize) {
    for _ in 0..count {
        restart(pool, [&pool.network.boxes[0]]);
        pool.world.sleep(ms(1000)).await;
    }
}

#[test]
fn a_server_that_outlives_a_restore_serves_what_was_written_since() {
    for restarts in [0, 3] {
        let adjust =
            |recipe: &mut Recipe| (recipe.client.cache_bytes, recipe.client.timeout) = (1 << 20, ms(600));
        play_unaudited(6, adjust, async move |pool| {
            let (reader, backup) = (new_server(pool).await?, Backup::of(pool));
            let read = async || reader.server.get("seat").await.ok().flatten().map(|found| found.value);
            backup.restore(pool).await;
            sell(pool, "alice").await?;
            for _ in 0..5 {
                require(read().await.is_some_and(|it| it == "alice"), "the first sale is not read")?;
            }
            reader.process.pause_until(pool.world.now() + ms(4000 + 1000 * restarts));
            backup.restore(pool).await;
            sell(pool, "bob").await?;
            make_maps(pool, restarts).await;
            let answer = async || read().await.ok_or("the server is refused for good".to_string());
            require(
                pool.eventually(ms(8000), answer).await? == "bob",
                "a value from before the restore is served",
            )
        });
    }
}

/// Its map is newer than any that the restored pool has, and lacks one of its boxes.
#[test]
fn a_meta_that_outlives_a_restore_sweeps_a_box_that_had_left() {
    play_unaudited(6, four, async |pool| {
        let (left, backup) = (&pool.network.boxes[3], Backup::of(pool));
        drain(pool, left).await?;
        make_maps(pool, 3).await;
        backup.restore(pool).await;
        let outlook = || left.word(replica::Outlook::ADDRESS);
        let before = outlook();
        pool.eventually(ms(8000), async || require(outlook() != before, "a box has no meta")).await
    });
}

/// It has read the seat, and is held up until Bob's write has got the same version.
#[test]
fn a_transaction_that_outlives_a_restore_notices_what_was_written_since() {
    let adjust = |recipe: &mut Recipe| recipe.client.timeout = ms(30_000);
    play_unaudited(6, adjust, async |pool| {
        let (alice, backup) = (new_server(pool).await?, Backup::of(pool));
        sell(pool, "free").await?;
        let (process, until) = (alice.process.clone(), pool.world.now() + ms(5000));
        let buy = alice.server.update(["seat", "cart"], move |update| {
            process.pause_until(until);
            let is_free = update.get(b"seat").is_some_and(|seat| seat.value == "free");
            ["seat", "cart"]
                .into_iter()
                .filter(|_| is_free)
                .for_each(|key| update.put(key.as_bytes(), "alice"));
            is_free
        });
        let restore = async {
            pool.world.sleep(ms(500)).await;
            backup.restore(pool).await;
            sell(pool, "bob").await
        };
        let (bought, sold) = futures::join!(buy, restore);
        sold.and(require(bought == Ok(false), &format!("beside Bob's seat, hers has ended as {bought:?}")))
    });
}

/// Every box of the copy had been replaced, so the server knows none of them.
#[test]
fn a_server_that_outlives_a_restore_finds_boxes_that_had_all_left() {
    let adjust = |recipe: &mut Recipe| recipe.spares = 3;
    play_unaudited(1, adjust, async |pool| {
        let (world, (boxes, spares)) = (&pool.world, pool.network.boxes.split_at(3));
        let (reader, backup) = (new_server(pool).await?, Backup::of(pool));
        let read = async |caller: &Caller| caller.server.get("seat").await.is_ok();
        for (old, new) in boxes.iter().zip(spares) {
            ask(pool, Wish::Add { address: new.address.clone(), rack: pool.rack_of(&old.address) }).await?;
            drain(pool, old).await?;
            pool.eventually(ms(5000), async || require(read(&reader).await, "a move is missed")).await?;
        }
        world.sleep(ms(2000)).await;
        spares.iter().for_each(|model| model.lose_power(world));
        backup.restore(pool).await;
        require(read(&new_server(pool).await?).await, "the restored pool does not serve")?;
        pool.eventually(ms(8000), async || require(read(&reader).await, "the server is refused for good"))
            .await?;
        let is_swept = |model: &Rc<ModelBox>| model.word(fabric::wire::lease_address(layout::META_SLOT)) != 0;
        pool.eventually(ms(8000), async || require(boxes.iter().all(is_swept), "the meta stays away")).await
    });
}

/// Threads share the boxes out by their ids, and two boxes have swapped theirs since the copy.
#[test]
fn a_thread_of_a_meta_sweeps_a_box_that_a_restore_has_made_its_own() {
    play_unaudited(6, five, async |pool| {
        let (world, boxes, backup) = (&pool.world, &pool.network.boxes, Backup::of(pool));
        for model in &boxes[3..] {
            drain(pool, model).await?;
            roll_back(pool, model, empty_disk(pool));
            model.boot(world);
        }
        for (model, id) in [(&boxes[4], 3), (&boxes[3], 4)] {
            let address = &model.address;
            ask(pool, Wish::Add { address: address.clone(), rack: pool.rack_of(address) }).await?;
            let has_id = |map: &Map| map.find(address).is_some_and(|it| it.index() == id);
            await_map(pool, "the boxes do not swap their ids", has_id).await?;
        }
        world.sleep(ms(2000)).await;
        kill_all(pool, Role::Meta);
        let share = meta::Share { thread: 0, threads: 2 };
        let thread = pool.start_meta(meta::Config { share, ..pool.recipe.meta.clone() });
        world.sleep(ms(1000)).await;

        backup.put_back(pool);
        // The thread connects while it still goes by the undone map.
        world.sleep(ms(1000)).await;
        pool.start(Role::Mender);
        let is_swept = || match &*thread.software.borrow() {
            crate::pool::Software::Meta(meta) => {
                meta.report().iter().any(|it| it.address == boxes[4].address)
            }
            _ => false,
        };
        pool.eventually(ms(8000), async || require(is_swept(), "a box has no meta")).await
    });
}
