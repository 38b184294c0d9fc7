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
            // The base of the first is older than the writer's put, so only the second can stand in for that.
            done(put(pool, &rival, 0).await)?;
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

/// The same, but the vouchers reach the boxes only after the writer has asked, as if the rival's frames were late.
#[test]
fn a_writer_in_doubt_waits_for_a_voucher_that_is_still_on_its_way() {
    play_on(patient, async |pool, writer| {
        lone_key(pool, &writer).await;
        let (_, rival) = another_server(pool).await?;
        let paused = pause_next_swapper(pool);
        let meanwhile = async {
            paused.await?;
            done(pool.workload.call(&rival, INCREMENT).await)?;
            pool.world.sleep(ms(100)).await;
            let mut held_back = Vec::new();
            for model in &pool.network.boxes {
                let Scratch { roll, late_roll, .. } = Scratch::of(model.greeting());
                for (start, length) in [roll, late_roll].map(|it| (it.start, it.bytes() as usize)) {
                    held_back.push((model, start, model.peek(start, length, <[u8]>::to_vec)));
                    model.store(start, &vec![0; length]);
                }
            }
            let asker = writer.process.clone();
            upon(pool, move |_, access, _| reads_voucher(access) && Rc::ptr_eq(access.sender, &asker))
                .await?;
            pool.world.sleep(ms(100)).await;
            held_back.iter().for_each(|(model, start, vouchers)| model.store(*start, vouchers));
            Ok(())
        };
        let (outcome, staged) = futures::join!(put(pool, &writer, 0), meanwhile);
        done(outcome).and(staged)
    });
}

fn reads_voucher(access: &Access) -> bool {
    let (roll, (address, length)) = (Scratch::of(access.target.greeting()).roll, access.whole.span());
    let is_voucher = (roll.start..roll.start + roll.bytes()).contains(&address) && length == 8;
    is_voucher && matches!(access.verb, Verb::Read { .. })
}

/// Returns before the answers come.
async fn delay_next_voucher(pool: &Rc<Pool>, asker: &Caller) -> Result<(), String> {
    let asker = asker.process.clone();
    let has_asked = upon(pool, move |pool, access, _| {
        let asks = reads_voucher(access) && Rc::ptr_eq(access.sender, &asker);
        let until = pool.world.now() + ms(STEP_LIMIT_MS + 50);
        asks.then(|| pool.network.cut(None, Some(asker.clone()), until)).is_some()
    });
    has_asked.await?;
    // The other follower is asked at the same time.
    pool.world.sleep(ms(50)).await;
    Ok(())
}
