//! What a gateway's cache saves, and that it answers only what the boxes have just shown.

use std::collections::BTreeSet;
use std::time::Duration;

use fabric::card::Flushing;
use fabric::wire::SCRATCH;
use layout::Scratch;

use super::calm::{ONE_WAY, play, play_with};
use super::{Client, Scene};
use crate::machine::{Card, Medium};
use crate::pool::Role;
use crate::recipe::{Recipe, ms};
use crate::sale::{HOLD, strict};

const KEYS: usize = 8;

/// The replies, and the whole round trips to the boxes that they took.
async fn timed(scene: &Scene, client: &mut Client, commands: &[String]) -> (Vec<String>, u32) {
    let began = scene.pool.world.now();
    let replies = client.pipeline(commands).await;
    (replies, (scene.pool.world.now() - began).div_duration_f64(2 * ONE_WAY).round() as u32)
}

/// The fewest round trips that a pipeline of gets takes just after `writer` has set its keys. Now and then upkeep is in the way.
async fn cost_after_writes(scene: &Scene, writer: usize, options: &str) -> Result<u32, String> {
    let (mut writer, mut reader) = (scene.connect_with(writer, 10_000), scene.connect_with(0, 10_000));
    // To write a key makes its neighbours' cached values useless.
    let (map, mut buckets) = (scene.pool.map().ok_or("no box shows a map")?, BTreeSet::new());
    let names = (0..).map(|number| format!("key{number}"));
    let keys = Vec::from_iter(names.filter(|key| buckets.insert(map.locate(key.as_bytes()).0)).take(KEYS));
    let (gets, mut fewest) = (Vec::from_iter(keys.iter().map(|key| format!("GET {key}"))), u32::MAX);
    for round in 0..4 {
        for key in &keys {
            writer.pipeline(&[format!("SET {key} {key}.{round}{options}")]).await;
        }
        reader.pipeline(&["GET other".into()]).await;
        scene.pool.world.sleep(ms(10)).await;
        let (replies, trips) = timed(scene, &mut reader, &gets).await;
        if !replies.iter().cloned().eq(keys.iter().map(|key| format!("{key}.{round}"))) {
            return Err(format!("round {round} reads {replies:?}"));
        }
        fewest = fewest.min(trips);
    }
    Ok(fewest)
}

#[test]
fn a_pipeline_reads_what_its_gateway_has_written_in_one_round_trip() {
    for options in ["", " EX 100"] {
        play(async move |scene: Scene| match cost_after_writes(&scene, 0, options).await? {
            1 => Ok(()),
            trips => Err(format!("it takes {trips} round trips after SET{options}")),
        });
    }
}

#[test]
fn a_pipeline_reads_what_another_gateway_has_written_in_three() {
    play(async |scene: Scene| match cost_after_writes(&scene, 1, "").await? {
        3 => Ok(()),
        trips => Err(format!("it takes {trips} round trips")),
    });
}

/// The reader's connections outlive it all. Of the three boxes, only one shows the new value.
#[test]
fn no_cached_value_is_served_when_one_box_has_missed_a_write_and_another_goes_back_with_its_memory() {
    for (misses, goes_back) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        play(async move |scene: Scene| {
            let (pool, get) = (&scene.pool, ["GET key".to_owned()]);
            let (mut reader, mut writer) = (scene.connect_to(0), scene.connect_to(1));
            reader.pipeline(&["SET key old".into(), get[0].clone()]).await;
            pool.with_role(Role::Mender).iter().for_each(|mender| pool.kill(mender));
            let (model, writing) =
                (&pool.network.boxes[goes_back], scene.threads.borrow()[1].process.clone());
            let spans = [(0, model.greeting().region_bytes), (SCRATCH, model.greeting().scratch_bytes)];
            let [region, scratch] =
                spans.map(|(start, bytes)| model.peek(start, bytes as usize, <[u8]>::to_vec));
            pool.network.cut(
                Some(writing),
                Some(pool.network.boxes[misses].process()),
                pool.world.now() + ms(60_000),
            );
            let written = writer.pipeline(&["SET key new".into()]).await;
            model.medium.replace(Medium::new(region));
            model.store(SCRATCH, &scratch);
            let read = reader.pipeline(&get).await;
            (written == ["+OK"] && read != ["old"])
                .then_some(())
                .ok_or(format!("{written:?}, and then {read:?}"))
        });
    }
}

#[test]
fn a_cached_key_that_expired_while_all_clocks_stood_still_is_not_served() {
    let adjust = |recipe: &mut Recipe| {
        strict(recipe);
        (recipe.meta.grace_patience, recipe.client.timing.hang_up_after) = (ms(10_000), ms(10_000));
    };
    for has_read_before in [false, true] {
        play_with(adjust, async move |scene: Scene| {
            let (pool, get, mut client) = (&scene.pool, ["GET seat".to_owned()], scene.connect_to(0));
            pool.with_role(Role::Mender).iter().for_each(|mender| pool.kill(mender));
            let taken = client.pipeline(&[format!("SET seat held PX {}", HOLD.as_millis())]).await;
            let is_held = taken == ["+OK"] && (!has_read_before || client.pipeline(&get).await == ["held"]);
            let (process, length): (_, Duration) = (scene.threads.borrow()[0].process.clone(), HOLD * 2);
            process.pause_until(pool.world.now() + length);
            let lose_time = async {
                pool.world.sleep(length - ms(1) / 100).await;
                process.unnoticed.update(|unnoticed| unnoticed + length);
                process.stepped_ms.update(|stepped_ms| stepped_ms - length.as_millis() as i64);
            };
            let (read, ()) = futures::join!(client.pipeline(&get), lose_time);
            (is_held && read != ["held"]).then_some(()).ok_or(format!("{taken:?}, and then {read:?}"))
        });
    }
}

/// On a disk that check shares its connection with swaps.
#[test]
fn a_get_of_a_key_without_a_deadline_waits_for_no_check_of_the_clock() {
    let on_disks = |recipe: &mut Recipe| {
        (recipe.on_disk, recipe.card) = (true, Some(Card { flushing: Flushing::Needless, late_one_in: 0 }));
    };
    play_with(on_disks, async |scene: Scene| {
        let (mut client, get) = (scene.connect_with(0, 10_000), ["GET plain".to_owned()]);
        for command in ["SET seat held EX 100", "SET plain 1", "GET seat", "GET plain"] {
            client.pipeline(&[command.into()]).await;
        }
        let (network, until) = (&scene.pool.network, scene.pool.world.now() + ms(100));
        let clocks = Scratch::of(network.boxes[0].greeting()).clock(0);
        network.delay(move |access| (access.verb.span().0 == clocks).then_some(until));
        let (replies, trips) = timed(&scene, &mut client, &get).await;
        (replies == ["1"] && trips == 1).then_some(()).ok_or(format!("{replies:?} takes {trips} round trips"))
    });
}
