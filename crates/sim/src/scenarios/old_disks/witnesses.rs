//! Witnesses that restart, go back, change or are too few, and the operator's word where they are of no help.

use super::*;

fn with_a_spare(recipe: &mut Recipe) {
    three(recipe);
    recipe.spares = 1;
}

// The lagging box hears nothing of the write, so only the witness can expose the image.
stories! {
    /// docs/known-issues.md. They share a machine, and no tick comes between its image and its restore.
    #[should_panic(expected = "which was answered with its help")]
    a_box_that_goes_back_together_with_its_witness_costs_no_answer(three):
        Put, Wait(500), Cut(LAGGING, 3000), Reset(LAGGING), Wait(2000), Shelve(OLD | WITNESS), Put, KillServers, Down(THIRD),
        Swap(OLD | WITNESS), Judge;
    a_witness_that_has_gone_back_is_mended(three):
        Put, Cut(LAGGING, 9000), Wait(1000), Shelve(OLD | WITNESS), Put, KillServers, Swap(WITNESS), Wait(5000), Lags, GoBack,
        Wait(3000), Judge;
    a_witness_that_has_lost_its_disk_is_mended(three):
        Put, Empty(WITNESS), Wait(5000), Miss(0), KillServers, GoBack, Judge;
    a_witness_that_has_lost_its_disk_does_not_speak_for_an_image(three):
        Miss(0), KillServers, Empty(WITNESS), GoBack, Wait(4000), Read, Up(THIRD), Wait(4000), Read;
    a_witness_that_has_lost_its_disk_is_mended_while_a_box_is_out(three):
        Put, Down(LAGGING), Wait(2000), Empty(WITNESS), Wait(5000), PutAndGoBack, Up(LAGGING), Judge;
    a_witness_serves_after_a_restart_with_no_mender(three):
        KillMender, Down(LAGGING), Put, Restart(WITNESS), Wait(1000), Served, PutAndGoBack, Up(LAGGING), StartMender, Judge;
    a_member_is_a_witness_after_a_restart_with_no_mender(three):
        KillMender, Put, Down(WITNESS), Restart(LAGGING), Wait(1000), Served, Shelve(OLD), Put, KillServers, GoBack,
        Up(WITNESS), StartMender, Judge;
}

stories! {
    a_write_is_refused_while_too_few_witnesses_answer(three):
        Miss(0), Cut(LAGGING | WITNESS, 5000), Wait(1000), Refused, Wait(4000), Served;
    three_replicas_serve_with_too_few_witnesses(four):
        Put, Down(REST | WITNESS), Wait(1000), Put, Served, Down(LAGGING), Wait(1000), Refused, Up(REST | WITNESS), Served;
}

fn is_changing(map: &Map) -> bool {
    let old = map.partitions[0].site(Replica::A).and_then(|site| map.member(site.box_id));
    old.is_some_and(|it| !it.witnesses.is_settled())
}

/// The lagging box is cut off throughout, so it and the image know only the first list, or the image knows both.
fn change_lists_under_an_image(adjust: fn(&mut Recipe), change: &[Event], afterwards: Event) {
    let (joint, settled) = (Await(is_changing), Await(|map| !is_changing(map)));
    let orders: [[&[Event]; 2]; 4] = [
        [&[Shelve(OLD), Put], &[joint, settled]],
        [&[Shelve(OLD)], &[joint, settled, Wait(500), Put]],
        [&[], &[joint, Shelve(OLD), Put, settled]],
        [&[], &[joint, Shelve(OLD), settled, Wait(500), Put]],
    ];
    for [before, after] in orders {
        let cut = [Put, Cut(LAGGING, 12_000), Reset(LAGGING), Wait(2000)];
        let judge = [
            KillServers,
            KillMender,
            ForgetCatalog,
            Lags,
            afterwards,
            GoBack,
            Wait(10_000),
            StartMender,
            Judge,
        ];
        tell(2, adjust, Replica::POSITIONS, &[&cut, before, change, after, &judge].concat());
    }
}

#[test]
fn an_image_is_not_believed_when_a_bare_pool_gets_a_witness() {
    change_lists_under_an_image(bare_with_a_spare, &[AddWitness(SPARE)], Wait(0));
}

#[test]
fn an_image_is_not_believed_when_a_witness_is_replaced() {
    for afterwards in [Wait(0), Down(WITNESS)] {
        change_lists_under_an_image(with_a_spare, &[AddWitness(SPARE), Drain(WITNESS)], afterwards);
    }
}

#[test]
fn an_image_is_not_believed_when_a_member_is_drained() {
    change_lists_under_an_image(four, &[Drain(REST)], Wait(0));
}

stories! {
    a_witness_that_was_added_ends_the_waits_of_a_bare_pool(bare_with_a_spare):
        Put, AddWitness(SPARE), Wait(6000), Down(THIRD), Restart(OLD), Served;
    a_witness_that_is_lost_can_be_replaced(with_a_spare):
        Put, Down(WITNESS), AddWitness(SPARE), Drain(WITNESS), Await(|map| map.witness_boxes.len() == 1), Down(THIRD),
        Restart(OLD), Served;
    a_bare_pool_serves_while_a_box_is_out(bare):
        Put, Down(THIRD), Wait(1000), Put, KillServers, Served;
    a_bare_pool_waits_for_the_third_box_after_a_restart(bare):
        Miss(0), Down(THIRD), Restart(OLD), Wait(4000), Refused, Up(THIRD), Served, Recovers;
    an_operator_ends_the_wait_of_a_bare_pool(bare):
        Miss(0), Down(THIRD), Restart(OLD), Wait(4000), Refused, CannotTrust(LAGGING), Trust(OLD), Served, Up(THIRD), Recovers;
    an_operator_ends_the_wait_of_a_bare_pool_after_a_power_loss(bare):
        Miss(0), Down(THIRD), Restart(OLD | LAGGING), Wait(4000), Refused, Trust(OLD), Trust(LAGGING), Served, Up(THIRD),
        Recovers;
    an_operator_ends_the_wait_for_witnesses_that_are_lost(three):
        Miss(0), Down(THIRD | WITNESS), Restart(OLD), Wait(4000), Refused, Trust(OLD), Trust(LAGGING), Served,
        Empty(THIRD | WITNESS), Recovers;
    an_operator_ends_the_wait_for_witnesses_that_have_lost_their_disks(three):
        Miss(0), Down(THIRD), Empty(WITNESS), Restart(OLD | LAGGING), Wait(4000), Refused, Trust(OLD), Trust(LAGGING), Served;
    /// The image lacks some ticks, and no write.
    an_operator_ends_the_wait_for_a_disk_that_is_known_to_be_old(three):
        Put, Wait(500), Shelve(OLD), Wait(5000), GoBack, Wait(2000), Refused, Trust(OLD), Served, Up(THIRD), Recovers;
    a_disk_that_was_trusted_cannot_go_back_again(three):
        Put, Wait(500), Shelve(OLD), Wait(5000), GoBack, Wait(2000), Trust(OLD), Served, Up(THIRD), Wait(4000), HireWriter,
        Cut(LAGGING, 3000), Wait(2000), Put, KillServers, GoBack, Judge;
}

#[test]
fn a_write_without_its_witnesses_is_refused_before_it_has_changed_anything() {
    play_on(three, async |pool, caller| {
        let story = Story::new(pool, caller, Replica::POSITIONS);
        story.tell(&[Put, Down(LAGGING | WITNESS), Wait(1000)]).await?;
        let ranks = || {
            [OLD, THIRD].map(|it| header_on(pool, story.the(it), Bucket::default()).map(|it| it.state.rank))
        };
        let before = ranks();
        story.tell(&[Refused]).await?;
        require(ranks() == before, "a refused write has left a state")?;
        story.tell(&[Up(WITNESS), Served]).await
    });
}

/// One box has missed a write, and one has forgotten it and kept its note. The third has it, on a disk that is old for other reasons.
#[test]
fn trust_disk_brings_back_a_write_that_only_an_old_disk_has() {
    use super::super::sectors::{bytes_at, overwrite};
    play_on(three, async |pool, caller| {
        let story = Story::new(pool, caller, Replica::POSITIONS);
        let (forgetful, old) = (story.the(THIRD), story.the(OLD));
        story.tell(&[Put, Wait(500), Cut(LAGGING, 6000), Reset(LAGGING), Wait(2000)]).await?;
        // The record that the earlier slot names must stay.
        kill_all(pool, Role::Meta);
        let slot = slot_on(pool, forgetful, Bucket::default());
        let earlier = bytes_at(forgetful, slot, layout::SLOT_BYTES);
        story.tell(&[Put, Shelve(OLD), Wait(3000), KillMender, KillServers, Lags]).await?;
        overwrite(pool, forgetful, slot, &earlier);
        story.tell(&[Swap(OLD), Wait(2000), StartMender, HireWriter, Wait(3000), Refused]).await?;
        let trusted = mender::admin::trust_disk(pool.operator(), &pool.addresses(), &old.address).await;
        trusted.map_err(|error| error.to_string())?;
        pool.start(Role::Meta);
        story.tell(&[Served, Recovers]).await
    });
}
