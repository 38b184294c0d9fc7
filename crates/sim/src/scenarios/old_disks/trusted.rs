//! An operator trusts a disk that is older than the map, or than the index.

use std::time::Duration;

use super::super::answers::said;
use super::super::growth::{
    first_key_in, has_doubled, leave_a_child_unborn, one_partition_of_many_keys, start_growing_mender,
};
use super::super::timelines::play_unaudited;
use super::*;

fn four_that_rebuild(recipe: &mut Recipe) {
    four(recipe);
    recipe.mender.rebuild_after = ms(1000);
}

fn with_many_keys(recipe: &mut Recipe) {
    three(recipe);
    one_partition_of_many_keys(recipe);
}

const KEEP_ONE: Event = Do(|story| story.pool.auditor.disks.may_keep_one.set(true));

stories! {
    /// Each new mender makes a map.
    a_trusted_disk_serves_though_the_catalog_knows_a_later_map(three):
        Put, Wait(500), Shelve(OLD), Down(LAGGING), KillMender, StartMender, Wait(5000), GoBack, Up(LAGGING), Wait(2000),
        Trust(OLD), Served, Up(THIRD), Recovers;
    a_trusted_disk_serves_among_four_boxes_though_the_catalog_knows_a_later_map(four):
        Put, Wait(2000), Shelve(OLD), Down(LAGGING | REST), KillMender, StartMender, Wait(5000), GoBack, Up(LAGGING | REST),
        Wait(2000), Trust(OLD), Served, Up(THIRD), Recovers;
    a_trusted_disk_from_before_a_move_serves(four_that_rebuild):
        Put, Wait(2000), Shelve(REST), Down(OLD), Wait(8000), Up(OLD), Wait(5000), Down(THIRD), Swap(REST), Wait(2000),
        KEEP_ONE, Trust(REST), Served, Up(THIRD), Recovers;
    keys_outlast_the_loss_of_a_trusted_box_before_the_third_is_rebuilt(three):
        Put, Shelve(OLD), Wait(5000), GoBack, Wait(2000), Trust(OLD), Served, Down(OLD), Up(THIRD), Wait(2000),
        KEEP_ONE, GiveUp(OLD), Served, Empty(OLD), Recovers;
    a_key_is_served_from_its_last_replica(five):
        Put, Wait(2000), Down(OLD | THIRD), Wait(2000), Refused, KEEP_ONE, GiveUp(OLD | THIRD), Served, Up(OLD | THIRD), Recovers;
}

/// The mender has lost `LAGGING` just before the doubling began, so only that box's slots know of it.
#[test]
fn a_doubling_that_only_the_missed_maps_knew_is_found() {
    miss_the_maps_of_a_doubling(&[]);
}

#[test]
fn a_doubling_that_only_the_missed_maps_knew_is_found_without_the_catalog() {
    miss_the_maps_of_a_doubling(&[KillMender, ForgetCatalog, StartMender]);
}

fn miss_the_maps_of_a_doubling(meanwhile: &'static [Event]) {
    play_on(with_many_keys, async move |pool, caller| {
        let (story, key) = (Story::new(pool, caller.clone(), Replica::POSITIONS), first_key_in(pool, 1));
        done(put(pool, &caller, key).await)?;
        story.tell(&[KillMender]).await?;
        let (old, lagging) = (story.the(OLD).clone(), story.the(LAGGING).clone());
        let images = Rc::new(std::cell::RefCell::new(Vec::new()));
        let (kept, both) = (images.clone(), [old.clone(), lagging.clone()]);
        start_growing_mender(pool);
        upon(pool, move |_, access, _| {
            let begins = map_written(access).is_some_and(|map| map.level() == 1);
            begins.then(|| kept.replace(both.iter().map(|it| image_of(it)).collect())).is_some()
        })
        .await?;
        has_doubled(pool).await?;
        story.tell(&[Wait(5000), Down(OLD | LAGGING | THIRD)]).await?;
        let (images, mut image) = (images.take(), image_of(&lagging));
        let labels = layout::Label::place(pool.recipe.region_bytes).addresses[0] as usize
            ..pool.plan.array_table as usize;
        image[labels.clone()].copy_from_slice(&images[1][labels]);
        roll_back(pool, &lagging, image);
        roll_back(pool, &old, images[0].clone());
        story.tell(meanwhile).await?;
        story.tell(&[Up(OLD | LAGGING), Wait(2000), Trust(OLD)]).await?;
        pool.eventually(ms(10_000), async || done(get(pool, &caller, key).await)).await
    });
}

/// `LAGGING` has the map that ends the doubling, and has missed the split.
#[test]
fn a_trusted_disk_from_the_middle_of_a_doubling_hides_no_key() {
    play_on(with_many_keys, async |pool, caller| {
        let (story, key) = (Story::new(pool, caller.clone(), Replica::POSITIONS), first_key_in(pool, 1));
        done(put(pool, &caller, key).await)?;
        leave_a_child_unborn(pool, &caller).await?;
        let (early, contents) = (image_of(story.the(LAGGING)), pool.plan.array_table as usize..);
        story.tell(&[Shelve(OLD)]).await?;
        start_growing_mender(pool);
        has_doubled(pool).await?;
        story.tell(&[Wait(5000), Down(OLD | LAGGING | THIRD)]).await?;
        let mut image = image_of(story.the(LAGGING));
        image[contents.clone()].copy_from_slice(&early[contents]);
        roll_back(pool, story.the(LAGGING), image);
        story.tell(&[Up(LAGGING), Swap(OLD), Wait(2000), Trust(OLD)]).await?;
        pool.eventually(ms(10_000), async || done(get(pool, &caller, key).await)).await
    });
}

/// The disk has records where the map has slots.
#[test]
fn a_trusted_disk_from_before_a_doubling_serves() {
    play_on(with_many_keys, async |pool, caller| {
        let story = Story::new(pool, caller, Replica::POSITIONS);
        story.tell(&[Put, Wait(500), Shelve(OLD), KillMender]).await?;
        start_growing_mender(pool);
        has_doubled(pool).await?;
        story.tell(&[Wait(5000), GoBack, Wait(2000), KEEP_ONE, Trust(OLD), Served, Up(THIRD), Recovers]).await
    });
}

/// Neither has slots for the partition, so its only usable replica is on the box that is down.
#[test]
fn two_trusted_disks_from_before_a_doubling_erase_no_key() {
    let adjust = |recipe: &mut Recipe| {
        with_many_keys(recipe);
        (recipe.boxes, recipe.more_witness_boxes) = (5, 2);
    };
    play_unaudited(4, adjust, async |pool, caller| {
        let (server, story) = (caller.server.clone(), Story::new(pool, caller, Replica::POSITIONS));
        said(server.put("seat", "sold").await)?;
        story.tell(&[Wait(2000), Shelve(OLD | LAGGING), KillMender]).await?;
        start_growing_mender(pool);
        has_doubled(pool).await?;
        story.tell(&[Wait(5000), Down(THIRD), Swap(OLD | LAGGING), Wait(2000)]).await?;
        for model in story.each(OLD | LAGGING) {
            let trusted = mender::admin::trust_disk(pool.operator(), &pool.addresses(), &model.address).await;
            let is_trusted =
                trusted.as_ref().err().is_none_or(|it| it.to_string().contains("is trusted until"));
            require(is_trusted, &format!("the command ends as {trusted:?}"))?;
        }
        story.tell(&[Wait(3000), Up(THIRD), Wait(5000)]).await?;
        let found = server.with_timeout(ms(5000)).get("seat").await.map(|item| item.map(|it| it.value));
        require(found.iter().all(|it| *it == Some("sold".into())), &format!("a get answers with {found:?}"))
    });
}

fn five_with_room(recipe: &mut Recipe) {
    make_roomy(recipe, 5, 1);
    (recipe.more_witness_boxes, recipe.geometry.buckets_per_partition) = (2, 1);
    (recipe.mender.levels_max, recipe.client.timing.reconnect_every) = (0, ms(40));
}

fn seats() -> impl Iterator<Item = String> {
    (0..16).map(|number| format!("seat {number}"))
}

async fn sell_all(server: &client::Server) -> Result<(), String> {
    for seat in seats() {
        said(server.put(seat, "sold").await)?;
    }
    Ok(())
}

/// Returns how many gets were answered.
async fn none_is_absent(server: &client::Server) -> Result<usize, String> {
    let found = server.with_timeout(ms(5000)).multi_get(&Vec::from_iter(seats())).await;
    let absent = found.iter().flatten().filter(|it| it.is_none()).count();
    require(absent == 0, &format!("{absent} keys are absent")).map(|()| found.iter().flatten().count())
}

/// Starts a mender that doubles up to `levels_max`. Once the first parent has shed its keys, these `buckets` on `model` are
/// as if it had missed every swap of that doubling, and the mender takes a `nap`.
async fn lag_through_a_doubling(
    pool: &Rc<Pool>,
    model: &Rc<ModelBox>,
    buckets: &'static [u32],
    levels_max: u8,
    nap: Duration,
) -> Result<(), String> {
    let (model, before) = (model.clone(), std::cell::OnceCell::new());
    let map = pool.map().ok_or("no map")?;
    let (.., site) =
        map.find(&model.address).and_then(|it| map.replicas_on(it).next()).ok_or("no replica")?;
    kill_all(pool, Role::Mender);
    let mender = start_dogged_mender(pool, |config| config.levels_max = levels_max);
    let shed_at = std::cell::OnceCell::new();
    upon(pool, move |pool, access, _| {
        if before.get().is_none() && map_written(access).is_none_or(|map| map.level() == 0) {
            return false;
        }
        let image = before.get_or_init(|| {
            let wakes_at = pool.world.now() + ms(3000);
            pool.with_role(Role::Meta).iter().for_each(|meta| meta.process.pause_until(wakes_at));
            image_of(&model)
        });
        let ends = header_on(pool, &model, Bucket::default())
            .is_some_and(|it| it.state.entries.len() < seats().count());
        // The rest of that swap's frame must have landed.
        let ends = ends && *shed_at.get_or_init(|| pool.world.now()) < pool.world.now();
        ends.then(|| mender.process.pause_until(pool.world.now() + nap));
        for slot in buckets.iter().filter(|_| ends).map(|&index| pool.plan.slot(site.array, index)) {
            model.overwrite(slot, &image[slot as usize..][..layout::SLOT_BYTES]);
        }
        ends
    })
    .await
}

#[test]
fn a_last_replica_that_has_lagged_through_doublings_hides_no_key() {
    for doublings in [1, 2] {
        play_unaudited(4, five_with_room, async move |pool, caller| {
            let (server, story) = (caller.server.clone(), Story::new(pool, caller, Replica::POSITIONS));
            sell_all(&server).await?;
            story.tell(&[Wait(2000)]).await?;
            // Under a cap the leader splits alone, and surveys the children afterwards. Otherwise it might read a birth
            // that is then undone, which is a slot that goes back and not one that lags.
            ask(pool, Wish::Pace { bytes_per_s: Some(1 << 30) }).await?;
            let lagging = story.the(LAGGING).clone();
            drop(upon(pool, move |pool, access, _| {
                let begins = map_written(access).is_some_and(|map| map.level() == 2);
                begins.then(|| lagging.process().pause_until(pool.world.now() + ms(60_000))).is_some()
            }));
            lag_through_a_doubling(pool, story.the(LAGGING), &[0, 1], doublings, ms(0)).await?;
            let has_begun = |map: &Map| map.level() == doublings;
            pool.eventually(ms(30_000), async || await_map(pool, "no doubling", has_begun).await).await?;
            story.tell(&[Wait(10_000)]).await?;
            story
                .tell(&[Down(OLD | THIRD), Restart(LAGGING), Wait(3000), GiveUp(OLD | THIRD), Wait(3000)])
                .await?;
            require(none_is_absent(&server).await? == seats().count(), "keys stay closed")
        });
    }
}

/// `LAGGING` has dropped the keys that move, and has missed the birth of their child. So only the old disk has them.
#[test]
fn a_trusted_disk_from_before_a_doubling_keeps_the_keys_that_the_other_replica_lacks() {
    trust_beside_a_replica_that_has_missed(&[1], &[Up(THIRD), Wait(5000)]);
}

#[test]
fn a_trusted_disk_from_before_a_doubling_serves_beside_a_replica_that_has_missed_the_split() {
    trust_beside_a_replica_that_has_missed(&[0, 1], &[]);
}

/// docs/known-issues.md. All keys are in reach, on one box or the other.
#[test]
#[should_panic(expected = "keys stay closed")]
fn a_trusted_disk_from_before_a_doubling_serves_the_keys_that_the_other_replica_lacks() {
    trust_beside_a_replica_that_has_missed(&[1], &[]);
}

fn trust_beside_a_replica_that_has_missed(buckets: &'static [u32], before_all_serve: &'static [Event]) {
    play_unaudited(4, five_with_room, async move |pool, caller| {
        let (server, story) = (caller.server.clone(), Story::new(pool, caller, Replica::POSITIONS));
        sell_all(&server).await?;
        story.tell(&[Wait(2000), Shelve(OLD), Wait(3000)]).await?;
        lag_through_a_doubling(pool, story.the(LAGGING), buckets, 1, ms(60_000)).await?;
        story.tell(&[KillMender, GoBack, StartMender, Wait(2000)]).await?;
        trust(pool, story.the(OLD));
        story.tell(&[Wait(5000)]).await?;
        none_is_absent(&server).await?;
        story.tell(before_all_serve).await?;
        require(none_is_absent(&server).await? == seats().count(), "keys stay closed")
    });
}

/// `LAGGING` is cut off while the child is born, and takes the parent's next state.
#[test]
fn a_last_replica_keeps_the_keys_of_a_child_that_it_has_missed() {
    play_unaudited(4, five_with_room, async |pool, caller| {
        let (server, story) = (caller.server.clone(), Story::new(pool, caller, Replica::POSITIONS));
        sell_all(&server).await?;
        story.tell(&[Wait(2000), KillMender]).await?;
        start_growing_mender(pool);
        let lagging = story.the(LAGGING).clone();
        upon(pool, move |pool, access, _| {
            let begins = map_written(access).is_some_and(|map| map.level() == 1);
            begins
                .then(|| pool.network.cut(None, Some(lagging.process()), pool.world.now() + ms(8000)))
                .is_some()
        })
        .await?;
        story.tell(&[Reset(LAGGING), Wait(5000)]).await?;
        none_is_absent(&server).await?;
        story.tell(&[KillMender, Wait(6000)]).await?;
        let map = pool.map().ok_or("no map")?;
        for seat in seats().filter(|it| map.locate(it.as_bytes()).0.index == 0) {
            said(server.put(seat, "sold again").await)?;
        }
        story
            .tell(&[Wait(100), Down(OLD | THIRD), StartMender, Wait(3000), GiveUp(OLD | THIRD), Wait(3000)])
            .await?;
        require(none_is_absent(&server).await? == seats().count(), "keys stay closed")
    });
}

/// No mender can be elected until a disk is trusted that none of the closed keys is on.
#[test]
fn status_names_the_disks_that_a_salvage_must_wait_for() {
    let adjust = |recipe: &mut Recipe| {
        five(recipe);
        recipe.has_witness_boxes = false;
    };
    play_on(adjust, async |pool, caller| {
        let story = Story::new(pool, caller, Replica::POSITIONS);
        story.tell(&[Put, Wait(2000), Down(OLD | THIRD), Restart(LAGGING | REST), Wait(3000)]).await?;
        let said = mender::admin::doubted_disks(&*pool.operator(), &pool.addresses()).await.concat();
        let is_elected = story.each(LAGGING | REST).any(|it| pool.map_on(it).is_some());
        require(is_elected || said.contains("trust-disk"), &format!("status says: {said}"))
    });
}
