//! A put whose first way to an answer closes, and which must take another.

use layout::Scratch;

use super::transactions::another_server;
use super::*;

const STEP_LIMIT_MS: usize = 600;

fn patient(recipe: &mut Recipe) {
    one_partition(recipe);
    let timing = &mut recipe.client.timing;
    (timing.step_limit, timing.hang_up_after, timing.release_after) = (ms(STEP_LIMIT_MS), ms(5000), ms(5000));
    (recipe.client.timeout, recipe.meta.grace_patience) = (ms(5000), ms(5000));
}

/// The writer sleeps after its look, and a rival's put overtakes it on all three boxes. The rival then begins a view, and
/// stops after its swap. So only two boxes still show the put that absorbs the writer's, and nobody may secure it.
#[test]
fn a_put_runs_again_if_the_one_that_absorbed_it_cannot_be_confirmed() {
    play_on(patient, async |pool, writer| {
        let (bucket, primary, [first, _]) = lone_key(pool, &writer).await;
        let [primary, first] = [primary, first].map(|it| box_of(pool, bucket, it));
        let (node, rival) = another_server(pool).await?;
        let has_looked = upon(pool, |pool, access, place| {
            let looks = is_from(access, Role::Server) && matches!(place, Place::Head { .. });
            looks.then(|| access.sender.pause_until(pool.world.now() + ms(400))).is_some()
        });
        let meanwhile = async {
            has_looked.await?;
            done(put(pool, &rival, 0).await)?;
            pool.network.cut(
                Some(rival.process.clone()),
                Some(primary.process()),
                pool.world.now() + ms(60_000),
            );
            let has_begun_view = upon(pool, move |pool, access, place| {
                let swaps = swaps_head(access, place) && Rc::ptr_eq(access.target, &first);
                swaps.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
            });
            let its_pool = pool.clone();
            pool.world.spawn(&node.process, Box::pin(async move { drop(put(&its_pool, &rival, 1).await) }));
            has_begun_view.await
        };
        let (outcome, staged) = futures::join!(put(pool, &writer, 0), meanwhile);
        pool.kill(&node);
        staged.and(done(outcome))?;
        require(writer.server.stats().absorbed > 0, "no put is absorbed, so the script shows nothing")
    });
}

/// The writer sleeps after its swap, and a rival builds on its state. The first few times that it asks for a voucher, all
/// answers come after the end of its step.
#[test]
fn a_writer_in_doubt_asks_again_for_a_voucher_that_came_too_late() {
    for delays in 1..=3 {
        play_on(patient, async move |pool, writer| {
            lone_key(pool, &writer).await;
            let (_, rival) = another_server(pool).await?;
            let paused = pause_next_swapper(pool);
            let meanwhile = async {
                paused.await?;
                done(pool.workload.call(&rival, INCREMENT).await)?;
                for _ in 0..delays {
                    delay_next_voucher(pool, &writer).await?;
                }
                Ok(())
            };
            let (outcome, staged) = futures::join!(put(pool, &writer, 0), meanwhile);
            done(outcome).and(staged)
        });
    }
}

/// Returns before the answers come.
async fn delay_next_voucher(pool: &Rc<Pool>, asker: &Caller) -> Result<(), String> {
    let asker = asker.process.clone();
    let has_asked = upon(pool, move |pool, access, _| {
        let (roll, (address, length)) = (Scratch::of(access.target.greeting()).roll, access.whole.span());
        let is_voucher = (roll.start..roll.start + roll.bytes()).contains(&address) && length == 8;
        let asks =
            is_voucher && matches!(access.verb, Verb::Read { .. }) && Rc::ptr_eq(access.sender, &asker);
        let until = pool.world.now() + ms(STEP_LIMIT_MS + 50);
        asks.then(|| pool.network.cut(None, Some(asker.clone()), until)).is_some()
    });
    has_asked.await?;
    // The other follower is asked at the same time.
    pool.world.sleep(ms(50)).await;
    Ok(())
}
