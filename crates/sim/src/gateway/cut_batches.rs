//! What is applied of a pipeline is its beginning, whoever cannot reach the decision of its batch.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::join;

use super::calm::{ONE_WAY, TIMEOUT};
use super::write_batches::{BUFFER_BYTES, KEYS, boxes_of};
use super::{Scene, Script};
use crate::machine::{ModelBox, Weather, World};
use crate::pool::Pool;
use crate::recipe::{Recipe, ms};
use crate::run::{Verdict, run};

/// The key of a pipeline's first write, which has the decision.
const FIRST: &str = "first";

/// Two gateways of one thread, on a calm network.
pub fn play_on_six_boxes(script: impl Script) -> Verdict {
    let world = World::new(0, false);
    let weather = Weather { delay: ONE_WAY, is_steady: true, ..Weather::CALM };
    let mut recipe = Recipe { spares: 0, card: None, drift: false, weather, ..Recipe::draw(&world.dice) };
    crate::scenarios::make_roomy(&mut recipe, 6, 8);
    (recipe.client.timeout, recipe.client.timing) = (TIMEOUT, Default::default());
    (recipe.wall_skew_ms, recipe.wrong_clock, recipe.meta.idle_sweep_every) = (0, None, ms(60_000));
    (recipe.lease_slots, recipe.scratch_bytes) = (32, 4 * recipe.scratch_bytes);
    recipe.client.cache_bytes = 1 << 20;
    run(Pool::new(world, recipe), async move |pool| {
        let scene = Scene::open(pool, 1).await?;
        scene.pool.world.sleep(ms(3000)).await;
        script(scene).await
    })
}

/// Two boxes of `key`, and some keys that have no copy on those.
pub fn two_boxes_and_keys_elsewhere(pool: &Pool, key: &str) -> (Vec<Rc<ModelBox>>, Vec<String>) {
    let near = boxes_of(pool, key);
    let out =
        Vec::from_iter(pool.network.boxes.iter().filter(|it| near.contains(&it.address)).take(2).cloned());
    let is_far = |key: &String| out.iter().all(|it| !boxes_of(pool, key).contains(&it.address));
    let keys = (0..1000).map(|number| format!("k{number}")).filter(is_far).take(KEYS).collect();
    (out, keys)
}

fn for_each<'a>(keys: impl IntoIterator<Item = &'a String>, command: &str) -> Vec<String> {
    keys.into_iter().map(|key| command.replace('$', key)).collect()
}

/// Two boxes of the first key are cut off so long `after` a batch was sent. With `crashes`, its gateway dies at that moment too.
/// Another client then appends to every other key.
async fn lose_the_decision(scene: Scene, after: Duration, crashes: bool) -> Result<(), String> {
    let Pool { world, network, .. } = &*scene.pool;
    let (out, others) = two_boxes_and_keys_elsewhere(&scene.pool, FIRST);
    let keys = [vec![FIRST.into()], others].concat();
    let [mut writer, mut rival] = [0, 1].map(|thread| scene.connect_with(thread, BUFFER_BYTES));
    for write in for_each(&keys, "SET $ 0") {
        writer.pipeline(&[write]).await;
    }
    let fail_and_append = async {
        world.sleep(after).await;
        out.iter().for_each(|model| network.cut(None, Some(model.process()), world.now() + 3 * TIMEOUT));
        crashes.then(|| scene.restart_gateway(0));
        rival.pipeline(&for_each(keys.iter().skip(1).step_by(2), "APPEND $ +")).await
    };
    let writes = for_each(&keys, "SET $ 1");
    let (replies, appended) = join!(writer.pipeline(&writes), fail_and_append);
    world.sleep(4 * TIMEOUT).await;
    let values = rival.pipeline(&for_each(&keys, "GET $")).await;
    let story = format!("{replies:?} and {appended:?} have left {values:?}");

    let mut are_applied = Vec::new();
    for (place, value) in values.iter().enumerate() {
        let (reply, is_applied) = (replies.get(place).map_or("", String::as_str), value.starts_with('1'));
        let append = appended.get(place / 2).filter(|_| place % 2 == 1).map_or("", String::as_str);
        let is_append_right = match append {
            // It may have come before the write.
            ":2" => value.ends_with('+') || is_applied,
            _ => value.len() == 1 && (append.is_empty() || append.starts_with("-UNAVAILABLE")),
        };
        let is_refused = reply.starts_with("-UNAVAILABLE");
        if !is_append_right || (reply == "+OK" && !is_applied) || (is_refused && is_applied) {
            return Err(story);
        }
        // The first write may fail by itself, for its own boxes are out.
        let has_failed_alone =
            place == 0 && reply.starts_with('-') && replies.get(1).is_none_or(|it| it == "+OK");
        are_applied.extend((!is_refused && !has_failed_alone).then_some(is_applied));
    }
    let has_waited = appended.iter().any(|reply| reply.starts_with('-'));
    if has_waited && replies.get(1).is_some_and(|reply| reply == "+OK") {
        return Err(format!("keys wait, though the batch has ended: {story}"));
    }
    scene.pool.count("waits", has_waited.into());
    are_applied
        .is_sorted_by(|earlier, later| earlier >= later)
        .then_some(())
        .ok_or(format!("a hole: {story}"))
}

fn lose_the_decision_at_each_moment(crashes: bool) {
    let mut waits = 0;
    for after in (1..40).map(|round| ms(round) * 3 / 2) {
        let verdict = play_on_six_boxes(async move |scene| lose_the_decision(scene, after, crashes).await);
        assert_eq!(verdict.failure, None, "after {after:?}");
        waits += verdict.counts["waits"];
    }
    assert!(waits > 0, "the test has gone blunt");
}

#[test]
fn a_batch_whose_decision_is_out_of_reach_leaves_no_hole() {
    lose_the_decision_at_each_moment(false);
}

#[test]
fn a_batch_leaves_no_hole_though_its_gateway_is_gone_too() {
    lose_the_decision_at_each_moment(true);
}

/// All boxes run. One gateway sends batch after batch, and the other, which only reads, cannot reach their decisions.
#[test]
fn a_gateway_that_is_cut_off_drops_no_write_of_another_and_still_reads() {
    let verdict = play_on_six_boxes(async |scene: Scene| {
        let Pool { world, network, .. } = &*scene.pool;
        let (out, others) = two_boxes_and_keys_elsewhere(&scene.pool, FIRST);
        let keys = [vec![FIRST.into()], others].concat();
        let [mut writer, mut reader] = [0, 1].map(|thread| scene.connect_with(thread, BUFFER_BYTES));
        writer.pipeline(&for_each(&keys, "INCR $")).await;
        let (gateway, until) = (scene.threads.borrow()[1].process.clone(), world.now() + 20 * TIMEOUT);
        out.iter().for_each(|model| network.cut(Some(gateway.clone()), Some(model.process()), until));
        world.sleep(TIMEOUT).await;
        let (acknowledged, is_over) = (Cell::new(1), Cell::new(false));
        let write = async {
            while !is_over.get() {
                let replies = writer.pipeline(&for_each(&keys, "INCR $")).await;
                acknowledged.update(|count| count + 1);
                if replies != vec![format!(":{}", acknowledged.get()); keys.len()] {
                    return Err(format!("pipeline {} is answered {replies:?}", acknowledged.get()));
                }
            }
            Ok(())
        };
        let read = async {
            let mut outcome = Ok(());
            for key in keys[1..].iter().cycle().take(200) {
                world.sleep(world.dice.any_scale(ms(40))).await;
                let (least, began) = (acknowledged.get(), world.now());
                let reply = reader.pipeline(&[format!("GET {key}")]).await;
                let took = world.now() - began;
                if !reply[0].parse().is_ok_and(|count: u64| count >= least) || took > ms(120) {
                    outcome = outcome.and(Err(format!("after {least} pipelines: {reply:?} in {took:?}")));
                }
            }
            is_over.set(true);
            outcome
        };
        let (written, read) = join!(write, read);
        written.and(read)
    });
    assert_eq!(verdict.failure, None);
}
