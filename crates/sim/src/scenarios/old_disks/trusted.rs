//! An operator trusts a disk that is older than the map, or than the index.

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

/// A known issue. The disk has records where the map has slots.
#[test]
#[should_panic(expected = "no mender has let it in")]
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
