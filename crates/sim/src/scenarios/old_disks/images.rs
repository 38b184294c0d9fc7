//! An image lacks an acknowledged write, and the only other box that has that write is out.

use super::*;

/// The image is from the last moment, or a tick has come since. Nobody who has heard of the write is left.
#[test]
fn an_image_is_not_believed_whichever_replica_it_holds() {
    for (cast, comes_back) in casts().into_iter().flat_map(|it| [(it, Swap(OLD)), (it, Wake(OLD))]) {
        for age in [0, 2500] {
            tell(1, three, cast, &[Miss(age), KillServers, Lags, Down(THIRD), comes_back, Judge]);
        }
    }
}

/// Nobody can stand in for the third box, so the get is refused until it is back.
#[test]
fn an_image_is_not_believed_whatever_is_damaged_on_the_third_box() {
    fn damage(story: &Story, address: u64, change: impl Fn(u64) -> u64) {
        let third = story.the(THIRD);
        story.pool.auditor.damaged.borrow_mut().push(third.address.clone());
        third.damage(address, change(third.word(address)));
    }
    fn flip_in_head(story: &Story, bits: u64) {
        damage(story, slot_on(&story.pool, story.the(THIRD), Bucket::default()), |word| word ^ bits);
    }
    fn wipe_notes(story: &Story) {
        let third = story.the(THIRD);
        layout::Series::NOTES.step_by(8).for_each(|address| third.damage(address, 0));
    }
    let harms: [&[Event]; 9] = [
        &[WipeSlot(THIRD)],
        &[WipeSlot(THIRD), Do(wipe_notes)],
        &[Do(|it| flip_in_head(it, 1 << 20))],
        &[Do(|it| flip_in_head(it, 0xff << 20))],
        &[Do(|it| flip_in_head(it, 1 << 63))],
        &[Do(|it| damage(it, it.pool.plan.array_word(layout::Array(0)), |_| 0))],
        &[Do(|it| damage(it, it.pool.plan.array_word(layout::Array(0)), |_| !0))],
        &[Do(|it| damage(it, it.pool.plan.level_word(), |_| 0))],
        &[Do(|it| damage(it, it.pool.plan.level_word(), |_| !0))],
    ];
    for (harm, write) in harms.into_iter().flat_map(|it| [(it, Wait(0)), (it, Delete)]) {
        let before = [Miss(0), write, KillServers, GoBack, Wait(4000), Read];
        tell(1, three, Replica::POSITIONS, &[&before, harm, &[Up(THIRD), Wait(5000), Read]].concat());
    }
}

// What the servers know, and what happens to the boxes afterwards.
stories! {
    while_its_writer_runs_and_after_another_restart(three):
        Miss(0), GoBack, Wait(4000), Read, KillServers, Restart(OLD), Judge;
    when_it_wakes_beside_its_writer(three):
        KillMender, Miss(0), Down(THIRD), Wake(OLD), Wait(2000), Read, StartMender, Judge;
    when_it_wakes_while_its_writer_is_paused(three):
        KillMender, Miss(0), CutFromWriter(LAGGING, 6000), Down(THIRD), Wait(2000), Read, Wait(500), Lags,
        Do(|it| it.writer().process.pause_until(it.pool.world.now() + ms(300))),
        Wake(OLD), Read, StartMender, Judge;
    when_it_wakes_and_the_third_box_is_then_cut_off(three):
        Miss(1000), KillServers, KillMender, Wake(OLD), Wait(1500), HireWriter, Cut(THIRD, 700), Read, StartMender, Recovers;
    when_it_lacks_a_delete(three):
        Miss(0), Shelve(OLD), Delete, KillServers, GoBack, Judge;
    when_its_box_knows_it_for_a_copy(three):
        Miss(0), KillServers, Do(|it| it.the(OLD).origin.set(1)), GoBack, Judge;
    after_both_holders_were_down(three):
        Miss(0), Down(OLD | THIRD), Wait(4000), KillServers, GoBack, Judge;
    after_a_power_loss(three):
        KillMender, Miss(1000), KillServers, GoBack, Restart(LAGGING | WITNESS), StartMender, Judge;
    after_a_power_loss_that_the_witness_has_not_outlived(three):
        KillMender, Miss(0), KillServers, GoBack, Down(WITNESS), Restart(LAGGING), StartMender, Wait(4000), Read,
        Up(WITNESS), Judge;
    when_the_third_box_is_only_cut_off(three):
        Miss(0), KillServers, Cut(THIRD, 10_000), Swap(OLD), Wait(4000), HireWriter, Refused, Wait(5000), Recovers;
    when_it_goes_again(three):
        Miss(0), KillServers, GoBack, Wait(4000), Read, Down(OLD), Up(THIRD), Served;
    when_its_slot_is_wiped(three):
        Miss(0), KillServers, GoBack, Wait(4000), Read, WipeSlot(OLD), Judge;
    when_the_third_box_is_up_with_a_wiped_slot(three):
        KillMender, Miss(300), KillServers, WipeSlot(THIRD), Swap(OLD), StartMender, Wait(4000), Read;
    when_the_third_box_is_up_on_an_empty_disk(three):
        KillMender, Miss(300), KillServers, Empty(THIRD), Swap(OLD), StartMender, Wait(4000), Read, Swap(THIRD), Judge;
    when_the_third_box_is_up_on_an_image_too(three):
        Shelve(THIRD), Wait(3000), KillMender, Miss(300), KillServers, Swap(OLD | THIRD), StartMender, Wait(4000), Read,
        Swap(THIRD), Judge;
    when_the_third_box_is_empty_and_the_lagging_one_was_down(three):
        Down(LAGGING), Wait(1100), KillMender, Miss(300), KillServers, Empty(THIRD), Swap(OLD), Up(LAGGING), StartMender,
        Wait(4000), Read, Swap(THIRD), Judge;
    in_a_bare_pool(bare):
        Miss(0), KillServers, GoBack, Judge;
}

// What the mender has seen makes no difference.
stories! {
    with_no_mender(three):
        KillMender, Miss(300), KillServers, GoBack, StartMender, Judge;
    with_no_mender_and_no_catalog(three):
        Down(LAGGING), Wait(2000), Miss(1000), KillServers, KillMender, ForgetCatalog, GoBack, Up(LAGGING), StartMender, Judge;
    with_a_mender_that_died_after_the_lagging_box(three):
        Down(LAGGING), Wait(1100), KillMender, Miss(300), KillServers, GoBack, Up(LAGGING), StartMender, Judge;
    with_a_paused_mender(three):
        PauseMender(5000), Miss(300), KillServers, GoBack, Wait(2000), Judge;
    with_a_mender_that_is_paused_amid_its_tick(three):
        Put, CutFromWriter(LAGGING, 60_000), Wait(1500), PauseMenderAt(OLD, 1800), Wait(800), PutAndGoBack, Wait(2000), Judge;
    with_a_mender_that_is_paused_amid_a_note(three):
        Put, Cut(LAGGING, 9000), Wait(2000), PauseMenderAt(WITNESS, 7000), Wait(2000), PutAndGoBack, Reset(LAGGING),
        Wait(5000), Judge;
    with_a_mender_that_is_cut_off_from_it(three):
        Put, CutFromWriter(LAGGING, 60_000), Wait(1500), CutFromMender(OLD, 4000), Wait(3000), PutAndGoBack, Wait(2000), Judge;
    with_a_mender_on_the_far_side_of_a_split(three):
        Put, CutFromWriter(LAGGING, 60_000), Wait(1500), CutFromMender(OLD | THIRD, 4000), Wait(3000), PutAndGoBack,
        Wait(2000), Judge;
    with_a_mender_that_has_lost_all_connections(three):
        Put, CutFromWriter(LAGGING, 60_000), Wait(1500), CutFromMender(!0, 4000), Reset(!0), Wait(3000), PutAndGoBack,
        Wait(2000), Judge;
    with_a_mender_that_finds_it_alone(three):
        Put, Cut(LAGGING, 7000), Wait(3000), KillMender, Wait(1000), PutAndGoBack, StartMender, Wait(4000), Judge;
    with_a_mender_that_has_lost_its_majority_to_a_cut(three):
        Put, Down(LAGGING), Wait(2000), CutFromMender(OLD, 4000), Wait(3000), PutAndGoBack, Up(LAGGING), Wait(4000), Judge;
    with_such_a_mender_beside_an_empty_disk(three):
        Put, Down(LAGGING), Wait(2000), CutFromMender(OLD, 4000), Wait(3000), PutAndGoBack, Empty(THIRD), Up(LAGGING),
        Wait(8000), Read;
    with_a_mender_that_is_paused_between_two_terms(three):
        Put, Cut(LAGGING, 12_000), Wait(2000), CutFromMender(OLD, 4000), Reset(OLD), Wait(3000), PauseMender(7500),
        Wait(2000), PutAndGoBack, Reset(LAGGING), Wait(5000), Judge;
    with_a_mender_that_has_only_seen_the_third_box(three):
        Put, Wait(1000), Shelve(OLD), Down(LAGGING), Wait(3000), Put, KillServers, KillMender, ForgetCatalog, Down(OLD),
        Restart(THIRD), StartMender, Wait(3000), GoBack, Up(LAGGING), Judge;
    after_a_stall_of_both_holders(three):
        Put, Stall(OLD | THIRD, 3000), Wait(2900), KillMender, Cut(LAGGING, 5000), Wait(2000), PutAndGoBack, Wait(4000),
        StartMender, Judge;
    after_a_stall_that_was_the_last_that_a_mender_saw(three):
        Put, Stall(OLD, 3000), Wait(2900), KillMender, Cut(LAGGING, 9000), Wait(2000), PutAndGoBack, Reset(LAGGING),
        StartMender, Wait(7000), Judge;
    after_a_stall_that_ended_a_term(three):
        Put, Cut(LAGGING, 12_000), Wait(2000), Stall(OLD, 3000), Wait(2900), KillMender, Wait(2000), PutAndGoBack,
        Reset(LAGGING), Wait(5000), StartMender, Judge;
    after_a_stall_among_five(five):
        Put, Stall(OLD, 3000), Wait(2900), CutFromMender(REST, 5000), PauseMender(6000), Cut(LAGGING, 5000), Wait(2000),
        PutAndGoBack, Wait(4000), Judge;
    after_lost_elections_among_five(five):
        Put, CutFromMender(REST, 11_500), Cut(LAGGING, 11_500), Cut(OLD, 1000), Reset(!THIRD), Wait(10_000), PutAndGoBack,
        Do(|it| it.pool.catalog.depose(it.pool.world.now())), Wait(1000), Judge;
    /// The put lacks its witnesses.
    when_only_the_holders_were_in_reach_among_five(five):
        Put, Cut(LAGGING | REST, 4500), Cut(OLD, 1000), Reset(!THIRD), Wait(3000), Shelve(OLD), TryPut, KillServers, GoBack,
        Wait(1000), Judge;
}

/// Gets keep coming while a box wakes on its image, so some are waiting when the stalled boxes go on.
#[test]
fn a_woken_box_answers_no_get_while_its_witnesses_stall() {
    for (boxes, stalled) in [3, 4].into_iter().flat_map(|it| [LAGGING, WITNESS, !OLD].map(|who| (it, who))) {
        let adjust = |recipe: &mut Recipe| {
            three(recipe);
            (recipe.boxes, recipe.client.timing.hang_up_after) = (boxes, ms(3000));
        };
        play_on_seeds(2, adjust, async move |pool, caller| {
            let story = Story::new(pool, caller, Replica::POSITIONS);
            story.tell(&[KillMender, CutFromWriter(REST, 60_000), Miss(0), Down(THIRD), Wait(4000)]).await?;
            story.tell(&[KillServers, HireWriter, Wait(1000), Lags, Stall(stalled, 1500), Wake(OLD)]).await?;
            let read_after = async |wait| {
                pool.world.sleep(ms(wait)).await;
                get(pool, &story.writer(), 0).await;
            };
            futures::future::join_all((0..2500).step_by(20).map(read_after)).await;
            story.tell(&[StartMender, Judge]).await
        });
    }
}

/// Without a witness-only box, the third box has the only note that exposes the image. It is late, and never out.
#[test]
fn a_woken_box_of_a_bare_pool_answers_no_call_while_the_third_is_only_late() {
    for cast in casts() {
        play_on_seeds(2, bare, async move |pool, caller| {
            let story = Story::new(pool, caller, cast);
            story.tell(&[KillMender, Put]).await?;
            let (reader, old) = (new_server(pool).await?, story.the(OLD));
            story.tell(&[Wait(500), CutFromWriter(LAGGING, 60_000), Wait(2000)]).await?;
            kill_all(pool, Role::Meta);
            let image = image_of(old);
            story.tell(&[Put, Wait(1), Lags]).await?;
            pool.with_role(Role::Server).iter().filter(|it| it.id != reader.id).for_each(|it| pool.kill(it));
            // The reader's connections outlive this.
            old.medium.replace(crate::machine::Medium::new(image));
            wipe_note_copies(old);
            pool.auditor.one_lost.set(true);
            story.tell(&[Stall(THIRD, 100)]).await?;
            get(pool, &reader, 0).await;
            pool.start(Role::Meta);
            story.tell(&[StartMender, Judge]).await
        });
    }
}

/// A raise of the notch is never noted, so the box may go back on it. It then takes a write, and returns to the disk
/// that it had abandoned, whose notch is the higher one unless two pages have been turned.
#[test]
fn a_box_cannot_return_to_an_image_that_it_has_abandoned() {
    const WAYS: [&[Event]; 2] = [
        &[Wake(OLD), HireWriter, Wait(1000), Put, Wake(OLD), Down(THIRD)],
        &[Swap(OLD), StartMender, Wait(3000), HireWriter, Put, KillMender, GoBack],
    ];
    for (cast, way) in casts().into_iter().flat_map(|cast| WAYS.map(|way| (cast, way))) {
        play_on_seeds(2, three, async move |pool, caller| {
            let story = Rc::new(Story::new(pool, caller, cast));
            story
                .tell(&[Put, Cut(LAGGING, 15_000), Reset(LAGGING), Wait(2000), KillMender, Put, HireWriter])
                .await?;
            let shelves = story.clone();
            let shelved = upon(pool, move |_, access, place| {
                let strikes = raises_notch(access, place) && Rc::ptr_eq(access.target, shelves.the(OLD));
                strikes.then(|| shelves.shelve(access.target, image_of(access.target))).is_some()
            });
            story.tell(&[DieAt(OLD, raises_notch)]).await.and(shelved.await)?;
            story.tell(way).await?;
            story.tell(&[KillServers, Lags, Wait(14_000), Read, StartMender, Judge]).await
        });
    }
}
