//! Boxes restart on their right disks, or on empty ones. No intact disk is doubted, and no operator helps.

use super::*;

// Two replicas serve without the third.
stories! {
    after_a_power_loss(three):
        Put, KillServers, KillMender, Down(THIRD), Restart(!THIRD), StartMender, Served;
    after_a_power_loss_that_the_third_box_did_not_live_to_see(three):
        Put, Down(THIRD), Wait(2000), KillServers, KillMender, Restart(!THIRD), StartMender, Served;
    after_both_holders_of_a_write_were_down(three):
        Miss(0), Down(OLD | THIRD), Wait(5000), Up(OLD), Served;
    under_another_mender(three):
        Put, Down(OLD | THIRD), Wait(3000), KillMender, StartMender, Up(OLD), Served;
    after_a_restart_that_no_mender_saw(three):
        KillMender, Miss(0), Down(THIRD), Restart(OLD), StartMender, Wait(4000), CannotTrust(OLD), Served;
    after_all_three_have_gone_in_turn(three):
        Put, Down(OLD), Wait(2000), Down(LAGGING), Wait(2000), Down(THIRD), Up(OLD | LAGGING), Served;
    when_the_restarted_box_makes_way_for_the_third(three):
        Miss(0), Down(THIRD), Restart(OLD), Wait(3000), Down(OLD), Up(THIRD), Served;
    when_a_box_restarts_while_the_only_other_hangs(three):
        Put, Down(OLD), Wait(2000), Down(THIRD), Wait(2000), Stall(LAGGING, 6000), Up(OLD), Wait(8000), Served;
    when_the_third_comes_back_empty_meanwhile(three):
        Put, Down(OLD), Wait(2000), Down(THIRD), Wait(2000), Stall(LAGGING, 6000), Up(OLD), Empty(THIRD), Wait(8000), Served;
    when_the_third_comes_and_goes_meanwhile(three):
        Put, Down(OLD), Wait(2000), Down(THIRD), Wait(2000), Stall(LAGGING, 6000), Up(OLD | THIRD), Wait(5000), Down(THIRD),
        Wait(3000), Served;
    when_two_were_killed_together_and_the_other_hangs(three):
        Put, Reset(OLD | THIRD), Down(OLD | THIRD), Wait(2000), Stall(LAGGING, 6000), Up(OLD), Wait(8000), Served;
    with_no_mender_when_one_was_cut_off_while_the_others_were_believed(three):
        Put, Cut(THIRD, 8000), Wait(2000), Restart(OLD), Served, KillMender, Wait(8000), Down(OLD), Served;
}

// The pool heals.
stories! {
    after_a_lost_disk_beside_a_killed_box(three):
        Put, Cut(OLD, 3000), Wait(50), Down(THIRD), Wait(3200), Empty(OLD), Up(THIRD), Recovers;
    after_a_lost_disk_though_all_boxes_seemed_to_go_at_once(three):
        Put, Cut(OLD, 3000), Wait(50), Down(THIRD), Wait(200), Cut(LAGGING, 6000), Wait(3000), Empty(OLD), Up(THIRD), Recovers;
    after_a_lost_disk_beside_a_box_that_went_while_the_mender_was_paused(three):
        Put, PauseMender(2800), Wait(2000), Cut(LAGGING, 2000), Empty(OLD), Wait(600), Down(THIRD), Wait(6000), Up(THIRD),
        Recovers;
    after_a_lost_disk_on_the_last_of_three_boxes_to_go(three):
        Put, Down(LAGGING), Wait(1030), Down(THIRD), Wait(1800), Empty(OLD), Up(LAGGING), Wait(5500), Up(THIRD), Recovers;
    after_a_wiped_slot_on_the_box_that_was_out(three):
        Miss(0), Wait(2000), Down(THIRD), Restart(OLD), Served, WipeSlot(THIRD), Up(THIRD), Recovers;
}

/// Each boot is let in, and ends before it has caught up.
#[test]
fn a_box_may_restart_any_number_of_times_while_the_third_is_out() {
    play_on_seeds(2, three, async |pool, caller| {
        let story = Story::new(pool, caller, Replica::POSITIONS);
        story.tell(&[Miss(0), Wait(2000), Down(THIRD)]).await?;
        for _ in 0..64 {
            story.tell(&[Restart(OLD)]).await?;
            let is_let_in = async || require(pool.map_on(story.the(OLD)).is_some(), "the box stays closed");
            pool.eventually(ms(5000), is_let_in).await?;
        }
        story.tell(&[Served, WipeSlot(THIRD), Up(THIRD), Recovers]).await
    });
}

/// After a power loss, a box hangs at each of the mender's first changes to it, and restarts again.
#[test]
fn a_box_may_restart_again_before_it_is_opened() {
    for nth in 1..=12 {
        play_on_seeds(3, three, async move |pool, caller| {
            let story = Story::new(pool, caller, Replica::POSITIONS);
            story.tell(&[Put, Wait(500), Down(THIRD), Restart(!THIRD)]).await?;
            let (old, changes) = (story.the(OLD).clone(), Cell::new(0));
            upon(pool, move |pool, access, place| {
                let is_change = matches!(access.verb, Verb::Write { .. } | Verb::Cas { .. })
                    && matches!(place, Place::Notch | Place::Label | Place::Nameplate);
                changes.update(|count| count + u32::from(is_change && Rc::ptr_eq(access.target, &old)));
                // To cut its power here would leave it the connection that is being served.
                let hangs = || old.process().pause_until(pool.world.now() + ms(60_000));
                (changes.get() == nth).then(hangs).is_some()
            })
            .await?;
            story.tell(&[Down(OLD), Wait(300), Up(OLD), Served, Up(THIRD), Recovers]).await
        });
    }
}

#[test]
fn plain_restarts_leave_no_doubt() {
    play_on_seeds(24, three, async |pool, caller| {
        let dice = &pool.world.dice;
        done(put(pool, &caller, 0).await)?;
        for _ in 0..3 {
            let moment = || Wait(dice.below(dice.pick(&[1, 300, 3000]) + 1));
            let ways: [&[Event]; 4] = [
                &[Down(THIRD), moment(), Down(OLD), moment()],
                &[
                    Down(THIRD),
                    moment(),
                    Wait(1500),
                    KillMender,
                    StartMender,
                    Wait(2000),
                    Down(OLD),
                    moment(),
                ],
                &[KillServers, KillMender, moment(), Down(!0), StartMender, moment(), Up(LAGGING), moment()],
                &[Down(!0), moment(), KillServers, KillMender, StartMender, moment(), Up(LAGGING), moment()],
            ];
            let story = Story::new(pool, caller.clone(), dice.pick(&casts()));
            story.tell(&[Wait(500 + dice.below(200))]).await?;
            story.tell(dice.pick(&ways)).await?;
            story.tell(&[Up(!THIRD), Served, KillServers, Up(THIRD), Wait(2000)]).await?;
            all_active(pool).await?;
        }
        has_no_doubt(pool)
    });
}

/// The third box answers at once, but for reads of slots.
#[test]
fn a_slow_third_box_keeps_no_key_closed_after_a_power_loss() {
    let adjust = |recipe: &mut Recipe| {
        three(recipe);
        (recipe.client.timing.step_limit, recipe.mender.timing.step_limit) = (ms(100), ms(100));
    };
    play_on(adjust, async |pool, caller| {
        put_all(pool, &caller).await?;
        let is_slow = Rc::new(Cell::new(true));
        let lasts = is_slow.clone();
        let slowed = upon(pool, move |pool, access, place| {
            let slow = &pool.network.boxes[2];
            if lasts.get() && Rc::ptr_eq(access.target, slow) && matches!(place, Place::Head { .. }) {
                let (sender, until) = (access.sender.clone(), pool.world.now() + ms(150));
                pool.network.cut(Some(slow.process()), Some(sender), until);
            }
            false
        });
        restart(pool, &pool.network.boxes);
        let served = pool.eventually(ms(2500), async || done(get(pool, &caller, 0).await)).await;
        is_slow.set(false);
        drop(slowed);
        served?;
        recovers(pool).await
    });
}
