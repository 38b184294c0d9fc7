//! What a card may do that a box over TCP never does, each at the worst moment.

use std::time::Duration;

use fabric::card::Flushing;
use fabric::{Link, Time};
use replica::{Retry, Step, board};

use super::*;
use crate::machine::Card;

/// Nothing is late but what a script delays.
pub fn behind_cards(recipe: &mut Recipe) {
    recipe.card = Some(Card { flushing: Flushing::ByRequest, late_one_in: 0 });
}

/// Without flushes, whose fences would hide that another is missing.
fn behind_cards_that_never_flush(recipe: &mut Recipe) {
    recipe.card = Some(Card { flushing: Flushing::Needless, late_one_in: 0 });
}

/// The first swap that a server sends from now on lands so much later.
fn delay_next_swap(pool: &Rc<Pool>, delay: Duration) {
    let (owner, has_struck) = (pool.clone(), Cell::new(false));
    pool.network.delay(move |access| {
        let place = owner.anatomy(access.target).place(access.verb.span().0);
        let strikes = is_from(access, Role::Server) && swaps_head(access, place) && !has_struck.replace(true);
        strikes.then(|| owner.world.now() + delay)
    });
}

/// Meta first revokes the leases of the mender, which is dead. Grace would wait for those until the late swap had landed.
pub async fn stop_meta_once_grace_is_quick(pool: &Pool) {
    pool.world.sleep(ms(1000)).await;
    kill_all(pool, Role::Meta);
}

async fn connect(pool: &Pool, model: &ModelBox) -> Result<Link, String> {
    pool.operator().connect(&model.address).await.map_err(|error| error.to_string())
}

/// Runs grace, after which no earlier step may change the bucket's head.
async fn nothing_lands_after_grace(
    pool: &Pool,
    link: &Link,
    model: &ModelBox,
    bucket: Bucket,
    patience: Duration,
) -> Result<(), String> {
    board::grace(&*pool.operator(), link, patience).await.map_err(|error| error.to_string())?;
    let head = || model.word(slot_on(pool, model, bucket));
    let after_grace = head();
    pool.world.sleep(ms(500)).await;
    require(head() == after_grace, "a swap has landed after grace")
}

/// A step that waits for `pause`, sends a swap that is 200 ms late, and ends without its answer.
async fn abandon_a_swap(pool: &Rc<Pool>, caller: &Caller, bucket: Bucket, replica: Replica, pause: Duration) {
    let attempt = async |step: &Step| {
        step.hear_all().await;
        let header = step.record(replica, false).await?.header.clone();
        pool.world.sleep(pause).await;
        step.swap(replica, &header.state, header.promised, Tier::Settle, &[])?;
        delay_next_swap(pool, ms(200));
        Ok(())
    };
    Retry::mending(caller.server.node(), bucket, ms(600)).run(attempt).await.expect("the replicas answer");
}

#[test]
fn an_acknowledgement_passes_no_swap() {
    let keeps_its_space = |recipe: &mut Recipe| {
        behind_cards_that_never_flush(recipe);
        recipe.client.timing.release_after = ms(5000);
    };
    play_on(keeps_its_space, async |pool, caller| {
        let (bucket, primary, _) = lone_key(pool, &caller).await;
        stop_meta_once_grace_is_quick(pool).await;
        let model = box_of(pool, bucket, primary);
        let link = connect(pool, &model).await?;
        // The step lasts until its server has learnt of the epoch.
        let step = abandon_a_swap(pool, &caller, bucket, primary, ms(100));
        futures::join!(step, nothing_lands_after_grace(pool, &link, &model, bucket, ms(1000))).1
    });
}

#[test]
fn grace_waits_for_a_paused_agent() {
    play_on(behind_cards, async |pool, caller| {
        let (bucket, primary, _) = lone_key(pool, &caller).await;
        kill_all(pool, Role::Meta);
        let model = box_of(pool, bucket, primary);
        let link = connect(pool, &model).await?;
        abandon_a_swap(pool, &caller, bucket, primary, ms(0)).await;
        model.card_state.agent_paused_until.set(pool.world.now() + ms(400));
        nothing_lands_after_grace(pool, &link, &model, bucket, ms(20)).await
    });
}

#[test]
fn a_segment_is_given_back_after_the_swaps_that_name_it() {
    play_on(behind_cards_that_never_flush, async |pool, caller| {
        let (bucket, primary, _) = lone_key(pool, &caller).await;
        stop_meta_once_grace_is_quick(pool).await;
        let model = box_of(pool, bucket, primary);
        model.store(fabric::wire::lease_address(layout::META_SLOT), &[0; 8]);
        abandon_a_swap(pool, &caller, bucket, primary, ms(0)).await;
        // By then the idle server has sent its segments back.
        pool.world.sleep(ms(80)).await;
        pool.start(Role::Meta);
        pool.world.sleep(ms(500)).await;
        done(get(pool, &caller, 0).await)
    });
}

/// The reader's flushes come before a writer's copies, and its reads run again after them.
#[test]
fn a_read_that_runs_twice_returns_no_unflushed_head() {
    play_on(behind_cards, async |pool, reader| {
        let (bucket, primary, _) = lone_key(pool, &reader).await;
        let writer = pool.start(Role::Server);
        pool.world.sleep(ms(200)).await;
        let writer = writer.caller().ok_or("the writer has not connected")?;
        let (primary, owner, now) = (box_of(pool, bucket, primary), pool.clone(), pool.world.now());
        let (reading, writing) = (reader.process.clone(), writer.process.clone());
        pool.network.delay(move |access| -> Option<Time> {
            let place = owner.anatomy(access.target).place(access.verb.span().0);
            let is_by = |process| Rc::ptr_eq(access.sender, process) && matches!(place, Place::Head { .. });
            match access.verb {
                Verb::Read { .. } if is_by(&reading) => Some(now + ms(40)),
                Verb::Flush { address, .. } if is_by(&writing) && !Rc::ptr_eq(access.target, &primary) => {
                    let has_swapped = owner.anatomy(access.target).possible_heads(address).len() > 1;
                    has_swapped.then_some(now + ms(200))
                }
                _ => None,
            }
        });
        let later_put = async {
            pool.world.sleep(ms(16)).await;
            put(pool, &writer, 0).await
        };
        let (read, written) = futures::join!(get(pool, &reader, 0), later_put);
        done(read).and(done(written))
    });
}

#[test]
fn calls_go_on_while_every_agent_is_paused() {
    play_on(behind_cards, async |pool, caller| {
        let until = pool.world.now() + ms(60_000);
        pool.network.boxes.iter().for_each(|model| model.card_state.agent_paused_until.set(until));
        for _ in 0..20 {
            put_all(pool, &caller).await?;
            done(get(pool, &caller, 0).await)?;
        }
        Ok(())
    });
}
