//! Random outages under load, amid which one disk keeps going back to images of any age.

use super::*;

/// The witnesses only restart, and the other disks stay what they are. So no answer may be wrong, and no operator is needed.
fn outlasts_a_storm(adjust: fn(&mut Recipe)) {
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        (recipe.mender.round_every, recipe.mender.quiet_round_every) = (ms(30), ms(30));
        recipe.lease_slots = 24;
    };
    play_on(adjust, async |pool, caller| {
        let (world, dice, is_over) = (&pool.world, &pool.world.dice, Cell::new(false));
        let story = Story::new(pool, caller, dice.pick(&casts()));
        let work = async || {
            while !is_over.get() {
                let callers =
                    Vec::from_iter(pool.with_role(Role::Server).iter().filter_map(|it| it.caller()));
                if let Some(caller) = callers.get(dice.below(callers.len())).cloned() {
                    let (pool, process, is_put) = (pool.clone(), caller.process.clone(), dice.one_in(2));
                    let call = async move {
                        _ = if is_put { put(&pool, &caller, 0).await } else { get(&pool, &caller, 0).await }
                    };
                    world.spawn(&process, Box::pin(call));
                }
                world.sleep(dice.up_to(ms(60))).await;
            }
        };
        let storm = async {
            story.tell(&[Shelve(OLD)]).await?;
            for _ in 0..12 {
                let span = || dice.below(dice.pick(&[5, 100, 1500])) + 1;
                let other = || dice.pick(&[LAGGING, THIRD, WITNESS, REST, LAGGING | THIRD]);
                let blows: [&[Event]; 7] = [
                    &[Cut(other(), span())],
                    &[Stall(other() | dice.pick(&[0, OLD]), span())],
                    &[Down(other()), Wait(span()), Restart(dice.pick(&[0, OLD, WITNESS]))],
                    &[Cut(LAGGING, 1500), Wait(span()), Shelve(OLD), Wait(span()), Down(THIRD), Swap(OLD)],
                    &[Shelve(OLD), Wait(span()), Swap(OLD), Wait(span()), Swap(OLD)],
                    &[KillMender, Wait(span()), StartMender],
                    &[Swap(OLD)],
                ];
                pool.start(Role::Server);
                story.tell(dice.pick(&blows)).await?;
                story.tell(&[Wait(span()), Up(!0), Wait(span())]).await?;
                pool.with_role(Role::Server).iter().rev().skip(2).for_each(|it| pool.kill(it));
            }
            Ok::<_, String>(())
        };
        let storm = async {
            let outcome = storm.await;
            is_over.set(true);
            outcome
        };
        futures::join!(storm, work()).0?;
        story.tell(&[Recovers]).await
    });
}

#[test]
fn among_three_boxes() {
    outlasts_a_storm(three);
}

#[test]
fn among_four_boxes() {
    outlasts_a_storm(four);
}

#[test]
fn among_five_boxes() {
    outlasts_a_storm(five);
}
