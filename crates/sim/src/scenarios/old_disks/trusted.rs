//! An operator trusts a disk that is older than the map, or than the index.

use super::super::growth::{first_key_in, has_doubled, one_partition_of_many_keys, start_growing_mender};
use super::*;

fn bare_with_a_spare(recipe: &mut Recipe) {
    bare(recipe);
    recipe.spares = 1;
}

fn with_many_keys(recipe: &mut Recipe) {
    three(recipe);
    one_partition_of_many_keys(recipe);
}

stories! {
    /// Each new mender makes a map.
    a_trusted_disk_serves_though_the_catalog_knows_a_later_map(three):
        Put, Wait(500), Shelve(OLD), Down(LAGGING), KillMender, StartMender, Wait(5000), GoBack, Up(LAGGING), Wait(2000),
        Trust(OLD), Served, Up(THIRD), Recovers;
    /// A known issue. The third replica has been given up, and nothing rebuilds a partition from one.
    #[should_panic(expected = "at 9, Served: a call ended as NotDone(Unavailable)")]
    keys_outlast_the_loss_of_a_trusted_box_before_the_third_is_rebuilt(three):
        Put, Shelve(OLD), Wait(5000), GoBack, Wait(2000), Trust(OLD), Served, Down(OLD), Up(THIRD), Served;
}

/// The mender has lost `LAGGING` just before the doubling began, so only that box's slots know of it.
#[test]
fn a_doubling_that_only_the_missed_maps_knew_is_found() {
    play_on(with_many_keys, async |pool, caller| {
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
        story.tell(&[Up(OLD | LAGGING), Wait(2000), Trust(OLD)]).await?;
        pool.eventually(ms(10_000), async || done(get(pool, &caller, key).await)).await
    });
}

/// A known issue. The disk has records where the map has slots, and only a box with two other replicas is formatted.
#[test]
#[should_panic(expected = "no mender has let it in yet")]
fn a_trusted_disk_from_before_a_doubling_serves() {
    play_on(with_many_keys, async |pool, caller| {
        let story = Story::new(pool, caller, Replica::POSITIONS);
        story.tell(&[Put, Wait(500), Shelve(OLD), KillMender]).await?;
        start_growing_mender(pool);
        has_doubled(pool).await?;
        story.tell(&[Wait(5000), GoBack, Wait(2000), Trust(OLD), Served]).await
    });
}

/// With it the lists would need two answers for each write, and still have only two witnesses to give them.
#[test]
fn a_witness_that_is_lost_before_it_has_notes_joins_no_list() {
    play_on(bare_with_a_spare, async |pool, caller| {
        let story = Story::new(pool, caller, Replica::POSITIONS);
        let spare = story.the(SPARE).clone();
        let lost = upon(pool, move |pool, access, _| {
            let is_added = map_written(access).is_some_and(|map| !map.witness_boxes.is_empty());
            is_added
                .then(|| pool.network.cut(None, Some(spare.process()), pool.world.now() + ms(600_000)))
                .is_some()
        });
        story.tell(&[Put, AddWitness(SPARE)]).await?;
        lost.await?;
        story.tell(&[Wait(8000), Down(THIRD), Wait(1000), Served]).await
    });
}
