//! An `MGET` across tags shows its keys as they were at one instant, though it is made of gets.

use futures::future::join_all;

use super::calm::{ONE_WAY, play};
use super::cut_batches::{play_on_six_boxes, two_boxes_and_keys_elsewhere};
use super::order::Sighting;
use super::{Client, Clocks, PIPELINE_DEPTH_MAX, Scene, run_seeds};
use crate::pool::Pool;
use crate::recipe::ms;

const READERS: usize = 8;

/// The number in each key, which is 0 if it is absent. `Ok(None)` if the command was refused.
async fn read_all(client: &mut Client, keys: &[String]) -> std::io::Result<Option<Vec<usize>>> {
    let header = client.pipeline(&[format!("MGET {}", keys.join(" "))]).await;
    if header.first().ok_or(std::io::ErrorKind::UnexpectedEof)?.starts_with('-') {
        return Ok(None);
    }
    let mut numbers = Vec::new();
    for _ in keys {
        let value = client.reply().await?;
        numbers.push(if value == "$-1" { 0 } else { value.parse().expect("only numbers are written") });
    }
    Ok(Some(numbers))
}

/// Until the storm ends. Each snapshot comes with the last write that had been acknowledged before it.
async fn keep_reading(scene: &Scene) -> Vec<(usize, Vec<usize>)> {
    let (world, mut client, mut snapshots) = (&scene.pool.world, scene.connect(), Vec::new());
    while scene.goes_on() {
        let acknowledged = scene.log.borrow().last_acknowledged();
        match read_all(&mut client, &scene.keys).await {
            Ok(Some(numbers)) => snapshots.push((acknowledged, numbers)),
            Ok(None) => scene.pool.count("commands failed", 1),
            Err(_) => client = scene.connect(),
        }
        world.sleep(world.dice.any_scale(ms(4))).await;
    }
    scene.pool.count("commands done", snapshots.len() as u64);
    snapshots
}

#[test]
fn no_key_of_a_snapshot_lacks_a_write_that_came_before_one_which_another_shows() {
    run_seeds(Clocks::Skewed, async |scene: Scene| {
        let readers = join_all((0..READERS).map(|_| keep_reading(&scene)));
        let clients = futures::future::join(readers, scene.keep_sending(true, PIPELINE_DEPTH_MAX));
        let (snapshots, ()) = scene.under_faults(clients).await?;
        let mut log = scene.log.borrow_mut();
        for (acknowledged, numbers) in snapshots.into_iter().flatten() {
            let sightings = numbers.into_iter().enumerate().map(|(key, number)| Sighting { key, number });
            // So each is also judged as if it had come after all the others.
            log.add_pipeline(acknowledged, sightings.clone().chain(sightings).collect());
        }
        log.judge()
    });
}

#[test]
fn a_snapshot_shows_all_of_a_transaction_or_none() {
    run_seeds(Clocks::Skewed, async |scene: Scene| {
        let write = async {
            let (world, mut client, mut number) = (&scene.pool.world, scene.connect(), 0);
            while scene.goes_on() {
                number += 1;
                let command = if world.dice.one_in(4) {
                    format!("DEL {}", scene.keys.join(" "))
                } else {
                    format!("MSET {} {number}", scene.keys.join(&format!(" {number} ")))
                };
                if client.pipeline(&[command]).await.is_empty() {
                    client = scene.connect();
                }
                world.sleep(world.dice.any_scale(ms(20))).await;
            }
        };
        let readers = join_all((0..READERS).map(|_| keep_reading(&scene)));
        let (snapshots, ()) = scene.under_faults(futures::future::join(readers, write)).await?;
        let is_torn = |(_, numbers): &(_, Vec<usize>)| numbers.iter().any(|&it| it != numbers[0]);
        snapshots.into_iter().flatten().find(is_torn).map_or(Ok(()), |torn| Err(format!("torn: {torn:?}")))
    });
}

/// The links to the boxes of one key are held up at each moment of an `MGET` in turn, while another gateway writes both keys.
#[test]
fn a_snapshot_whose_gets_lie_on_both_sides_of_a_transaction_shows_all_of_it_or_none() {
    for (held_after, is_cached) in (0..4).flat_map(|trips| [(trips, false), (trips, true)]) {
        let verdict = play_on_six_boxes(async move |scene: Scene| {
            let Pool { world, network, .. } = &*scene.pool;
            let (out, far) = two_boxes_and_keys_elsewhere(&scene.pool, "near");
            let keys = [far[0].clone(), "near".into()];
            let [mut reader, mut writer] = [0, 1].map(|thread| scene.connect_with(thread, 10_000));
            let set_both = |number| [format!("MSET {} {number} {} {number}", keys[0], keys[1])];
            writer.pipeline(&set_both(1)).await;
            world.sleep(ms(100)).await;
            if is_cached {
                read_all(&mut reader, &keys).await.map_err(|error| error.to_string())?;
            }
            let transfer = async {
                world.sleep(2 * ONE_WAY * held_after).await;
                let gateway = scene.threads.borrow()[0].process.clone();
                for model in &out {
                    network.cut(Some(gateway.clone()), Some(model.process()), world.now() + ms(200));
                }
                world.sleep(ms(20)).await;
                writer.pipeline(&set_both(2)).await
            };
            let read = async {
                world.sleep(ONE_WAY / 2).await;
                read_all(&mut reader, &keys).await.map_err(|error| error.to_string())
            };
            match futures::join!(read, transfer) {
                (Ok(Some(numbers)), written) if numbers[0] == numbers[1] && written == ["+OK"] => {
                    scene.pool.count("waited", u64::from(numbers[0] == 2));
                    Ok(())
                }
                outcome => Err(format!("{outcome:?}")),
            }
        });
        assert_eq!(verdict.failure, None, "after {held_after} round trips, cached: {is_cached}");
        assert!(held_after > 0 || verdict.counts["waited"] == 1, "the test has gone blunt");
    }
}

#[test]
fn a_snapshot_of_cached_keys_takes_one_round_trip() {
    play(async |scene: Scene| {
        let (world, mut client) = (&scene.pool.world, scene.connect_with(0, 10_000));
        let keys = ["ann", "bob", "cyd"].map(String::from);
        client.pipeline(&["MSET ann 1 bob 2 cyd 3".into()]).await;
        // Now and then upkeep is in the way.
        let mut fewest = u32::MAX;
        for _ in 0..8 {
            world.sleep(ms(50)).await;
            let began = world.now();
            let read = read_all(&mut client, &keys).await.map_err(|error| error.to_string())?;
            (read == Some(vec![1, 2, 3])).then_some(()).ok_or(format!("it reads {read:?}"))?;
            fewest = fewest.min((world.now() - began).div_duration_f64(2 * ONE_WAY).round() as u32);
        }
        (fewest == 1).then_some(()).ok_or(format!("it takes {fewest} round trips"))
    });
}
