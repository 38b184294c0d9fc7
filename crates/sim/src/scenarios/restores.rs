//! All boxes are put back to an earlier copy, while servers live on. That undoes writes, so these scripts run without
//! the audit and the history.

use std::cell::RefCell;

use client::internal::Recency;
use client::{Condition, Expiry, Server, Update, Version};
use fabric::wire::SCRATCH;

use super::answers::said;
use super::transactions::{SWAPS, another_server};
use super::*;
use crate::forks::{self, Images, copy};
use crate::machine::Medium;

fn play_with_restores(
    seeds: u64,
    script: impl AsyncFnOnce(&Rc<Pool>, Server) -> Result<(), String> + Copy + 'static,
) {
    for seed in 0..setting("SEEDS").unwrap_or(seeds) {
        let world = World::new(seed, false);
        let mut recipe = Recipe { boxes: 3, spares: 0, menders: 1, age: None, ..Recipe::draw(&world.dice) };
        make_roomy(&mut recipe, 3, 2);
        recipe.client.timeout = ms(60_000);
        let verdict = run(Pool::new(world, recipe), async move |pool| {
            pool.init().await?;
            script(&pool, another_server(&pool).await?.1.server).await
        });
        assert_eq!(verdict.failure, None, "seed {seed}");
    }
}

pub async fn restore(pool: &Rc<Pool>, images: &Images) -> Result<(), String> {
    restore_by(pool, images, false).await
}

async fn restore_by(pool: &Rc<Pool>, images: &Images, command: bool) -> Result<(), String> {
    if command {
        forks::restore_by_command(pool, images, &[]).await?;
    } else {
        forks::restore_with_gaps(pool, images, ms(200)).await;
    }
    all_active(pool).await
}

/// Writes the seat a few times, and returns the version of each write.
async fn sell(server: &Server) -> Result<Vec<Version>, String> {
    let mut versions = Vec::new();
    for _ in 0..4 {
        said(server.put("seat", "sold").await)?;
        versions.push(said(server.get("seat").await)?.ok_or("the seat is gone")?.version);
    }
    Ok(versions)
}

#[test]
fn versions_go_on_rising_when_one_copy_is_restored_again_and_again() {
    play_with_restores(6, async |pool, server| {
        let mut versions = sell(&server).await?;
        let images = copy(pool);
        for command in [false, false, false, true, true, true] {
            versions.extend(sell(&server).await?);
            restore_by(pool, &images, command).await?;
        }
        versions.extend(sell(&server).await?);
        require(versions.is_sorted_by(|one, next| one < next), &format!("the seat has had {versions:?}"))
    });
}

/// docs/known-issues.md. A salvage makes the versions leap by more than a new floor does.
#[test]
#[should_panic(expected = "are followed by")]
fn versions_go_on_rising_when_a_restore_undoes_a_salvage() {
    play_with_restores(1, async |pool, server| {
        sell(&server).await?;
        let (images, (bucket, _)) = (copy(pool), pool.plan.geometry.locate(b"seat"));
        for model in &pool.network.boxes {
            model.overwrite(slot_on(pool, model, bucket), &[0xa5; layout::SLOT_BYTES]);
        }
        super::salvage::salvage(pool, bucket).await?;
        let lost = sell(&server).await?;
        kill_all(pool, Role::Server);
        restore_by(pool, &images, true).await?;
        let again = sell(&another_server(pool).await?.1.server).await?;
        require(again[0] > lost[3], &format!("the versions {lost:?} are followed by {again:?}"))
    });
}

/// A limit: no box restarts, and all are as they were, so no floor rises.
#[test]
#[should_panic(expected = "are followed by")]
fn no_version_repeats_when_all_boxes_go_back_with_their_memory() {
    play_with_restores(1, async |pool, server| {
        sell(&server).await?;
        kill_all(pool, Role::Meta);
        kill_all(pool, Role::Mender);
        pool.world.sleep(ms(1000)).await;
        let models = Vec::from_iter(pool.network.witnesses.iter().chain(&pool.network.boxes));
        let snapshot = |model: &&Rc<ModelBox>| {
            let spans = [(0, model.greeting().region_bytes), (SCRATCH, model.greeting().scratch_bytes)];
            spans.map(|(start, bytes)| model.peek(start, bytes as usize, <[u8]>::to_vec))
        };
        let (snapshots, lost) = (Vec::from_iter(models.iter().map(snapshot)), sell(&server).await?);
        kill_all(pool, Role::Server);
        pool.world.sleep(ms(5000)).await;
        for (model, [region, scratch]) in models.iter().zip(snapshots) {
            model.medium.replace(Medium::new(region));
            model.store(SCRATCH, &scratch);
        }
        let again = sell(&another_server(pool).await?.1.server).await?;
        require(again[0] > lost[3], &format!("the versions {lost:?} are followed by {again:?}"))
    });
}

/// A slot alone tells the version only of a write on the present floor.
#[test]
fn a_key_that_is_in_the_copy_keeps_its_version_and_its_watermark() {
    play_with_restores(6, async |pool, server| {
        let version = sell(&server).await?[3];
        pool.world.sleep(ms(100)).await;
        restore(pool, &copy(pool)).await?;
        let sight = async || said(server.find(b"seat").await).map(|found| server.sight(&found));
        let glance =
            async || server.known_committed(b"seat", Recency::Latest).await.ok_or("no watermark".to_string());
        let watermark = pool.eventually(ms(3000), glance).await?;
        require(watermark.covers(sight().await?), "a key at rest is not covered")?;
        let sold = said(server.put_if("seat", "again", Expiry::Never, Condition::At(version)).await)?;
        require(sold > Some(version), &format!("a put at {version:?} has got {sold:?}"))?;
        require(!watermark.covers(sight().await?), "a later write is covered")
    });
}

/// Or a pipeline could answer one read from after the restore, and the next from before it.
#[test]
fn a_watermark_from_before_a_restore_covers_no_write_after_it() {
    play_with_restores(6, async |pool, server| {
        sell(&server).await?;
        pool.world.sleep(ms(100)).await;
        let images = copy(pool);
        // These generations are above those that the last restore begins.
        for _ in 0..3 {
            restore(pool, &copy(pool)).await?;
            sell(&server).await?;
            pool.world.sleep(ms(100)).await;
        }
        let glance =
            async || server.known_committed(b"seat", Recency::Latest).await.ok_or("no watermark".to_string());
        let watermark = pool.eventually(ms(3000), glance).await?;
        restore(pool, &images).await?;
        sell(&server).await?;
        let sight = server.sight(&said(server.find(b"seat").await)?);
        require(!watermark.covers(sight), &format!("{watermark:?} covers the later {sight:?}"))
    });
}

/// A new server writes `keys` in one transaction. The copy is made at one of its swaps, and put back at a later one.
async fn restore_amid(
    pool: &Rc<Pool>,
    keys: Vec<String>,
    (copied_at, stopped_at): (usize, usize),
    command: bool,
) -> Result<(), String> {
    let (node, Caller { server, .. }) = another_server(pool).await?;
    let (process, swaps, images) = (node.process.clone(), Cell::new(0), Rc::new(RefCell::new(None)));
    let (kept, wakes_at) = (images.clone(), pool.world.now() + ms(4000));
    drop(upon(pool, move |pool, access, place| {
        let is_swap = Rc::ptr_eq(access.sender, &process) && swaps_head(access, place);
        swaps.update(|swaps| swaps + usize::from(is_swap));
        if is_swap && swaps.get() == copied_at {
            kept.replace(Some(copy(pool)));
        }
        (swaps.get() == stopped_at).then(|| process.pause_until(wakes_at)).is_some()
    }));
    let (named, host) = (keys.clone(), server.node().context.host.clone());
    let put_all = move |update: &mut Update| keys.iter().for_each(|key| update.put(key, ""));
    host.spawn(Box::pin(async move { _ = server.update(named, put_all).await }));
    pool.world.sleep(ms(300)).await;
    if let Some(images) = images.take() {
        restore_by(pool, &images, command).await?;
    }
    pool.world.sleep((wakes_at + ms(2000)).saturating_sub(pool.world.now())).await;
    pool.kill(&node);
    Ok(())
}

#[test]
fn a_restore_amid_a_transaction_leaves_all_of_it_or_nothing() {
    restore_amid_transactions(false);
}

#[test]
fn a_restore_by_the_command_amid_a_transaction_leaves_all_of_it_or_nothing() {
    restore_amid_transactions(true);
}

fn restore_amid_transactions(command: bool) {
    play_with_restores(2, async move |pool, server| {
        for (tags, swaps) in [(2, SWAPS), (3, SWAPS + 12)] {
            // Each write is three swaps, and has taken effect by its third.
            let moments = || (3..=swaps).step_by(3);
            for at in moments()
                .flat_map(|copied| moments().filter(move |&it| it > copied).map(move |it| (copied, it)))
            {
                let keys = Vec::from_iter((0..tags).map(|tag| format!("{tag} of {tags} at {at:?}")));
                restore_amid(pool, keys.clone(), at, command).await?;
                let mut present = 0;
                for key in &keys {
                    present += usize::from(said(server.delete(key.clone()).await)?);
                }
                require(present % tags == 0, &format!("{present} of {keys:?} have been written"))?;
            }
        }
        Ok(())
    });
}

/// Each of three servers has learnt that the key has left its tag's bucket, and makes one kind of call after the restore.
#[test]
fn a_key_is_back_in_its_tags_bucket_after_a_restore() {
    play_with_restores(3, async |pool, server| {
        said(server.put("{t}seat", "1").await)?;
        pool.world.sleep(ms(100)).await;
        let (images, mut servers) = (copy(pool), Vec::new());
        for _ in 0..3 {
            let config = client::Config { tag_keys_max: 1, ..pool.recipe.client.clone() };
            let server = Server::connect(pool.operator(), &pool.addresses(), config).await;
            let server = server.map_err(|error| error.to_string())?;
            said(server.put("{t}other", "").await)?;
            said(server.delete("{t}seat").await)?;
            said(server.put("{t}seat", "2").await)?;
            servers.push(server);
        }
        restore(pool, &images).await?;
        let seat = |update: &mut Update| update.version("{t}seat").is_some();
        let found = [
            said(servers[0].get("{t}seat").await)?.is_some(),
            said(servers[1].update(["{t}seat", "{t}other"], seat).await)?,
            said(servers[2].delete("{t}seat").await)?,
        ];
        require(found == [true; 3], &format!("who has found it: {found:?}"))
    });
}

/// The seat leaves a bucket that has counted much further than its own, and each restore brings it back.
#[test]
fn versions_go_on_rising_when_a_restore_undoes_an_overflow() {
    play_with_restores(6, async |pool, server| {
        let config = client::Config { tag_keys_max: 1, ..pool.recipe.client.clone() };
        let strict = Server::connect(pool.operator(), &pool.addresses(), config).await;
        let (strict, mut versions) = (strict.map_err(|error| error.to_string())?, Vec::new());
        let images = copy(pool);
        for _ in 0..3 {
            for _ in 0..20 {
                said(server.put("{t}seat", "").await)?;
                versions.extend(said(server.get("{t}seat").await)?.map(|item| item.version));
            }
            said(strict.put("{t}other", "").await)?;
            for _ in 0..3 {
                said(server.delete("{t}seat").await)?;
                versions.extend(said(server.put_if("{t}seat", "", Expiry::Never, Condition::Absent).await)?);
            }
            restore(pool, &images).await?;
        }
        let have_risen = versions.len() == 69 && versions.is_sorted_by(|one, next| one < next);
        require(have_risen, &format!("the seat has had {versions:?}"))
    });
}
