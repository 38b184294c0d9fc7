//! A try that ends without a reply leaves no trace: on the commands behind it, or on other clients.

use std::cell::Cell;

use futures::future::join_all;

use super::{Scene, backlogs, calm, outage};
use crate::recipe::{Recipe, ms};

/// Each stall is longer than a batch waits, and far shorter than the timeout.
#[test]
fn a_patient_load_is_applied_whole_though_many_of_its_batches_are_dropped() {
    const WRITES: usize = 6000;
    let adjust = |recipe: &mut Recipe| {
        crate::scenarios::make_roomy(recipe, 3, 2);
        // A drawn meta would revoke every lease in a stall.
        recipe.meta.grace_patience = meta::Config::default().grace_patience;
        recipe.client.timeout = calm::TIMEOUT;
    };
    backlogs::play_with(adjust, async |scene, mut client| {
        scene.delay_frames(ms(1));
        let (world, is_over) = (&scene.pool.world, Cell::new(false));
        assert_eq!(client.first_words("CLIENT PATIENT ON, SET k 0").await, "+OK +OK");
        let stall = async {
            while !is_over.get() {
                world.sleep(ms(world.dice.within(100..=200))).await;
                scene
                    .pool
                    .network
                    .boxes
                    .iter()
                    .for_each(|it| it.process().pause_until(world.now() + ms(300)));
                world.sleep(ms(300)).await;
            }
        };
        let load = async {
            let replies =
                client.pipeline(&Vec::from_iter((0..WRITES).map(|it| format!("SET k{} 1", it % 24)))).await;
            is_over.set(true);
            replies
        };
        let replies = futures::join!(load, stall).0;
        let failure = replies.iter().find(|reply| *reply != "+OK");
        (replies.len() == WRITES && failure.is_none()).then_some(()).ok_or(format!("{failure:?}"))
    });
}

#[test]
fn a_waiter_is_served_behind_one_whose_other_key_is_out() {
    for first_command in ["BLPOP near $ 0", "BLMOVE near $ LEFT LEFT 0"] {
        outage::play(async move |scene, mut client| {
            let (world, mut first, mut second) = (&scene.pool.world, scene.dial(), scene.dial());
            first.send(&format!("{}\r\n", first_command.replace('$', &scene.far_key()))).await?;
            world.sleep(ms(300)).await;
            second.send("BLPOP near 0\r\n").await?;
            world.sleep(ms(300)).await;
            scene.cut_off_far_keys();
            world.sleep(ms(3000)).await;
            assert_eq!(client.first_words("RPUSH near job").await, ":1");
            assert_eq!(scene.replies(&mut second, 3).await?, ["*2", "near", "job"]);
            Ok(())
        });
    }
}

/// Each call moves a cursor on, which names the key that the next will need. A script would do, but its time is real.
#[test]
fn clients_whose_commands_name_a_key_after_a_counter_are_all_served() {
    const RING: usize = 200;
    const STEP: &str = "SORT cursor BY nosort GET next:* STORE cursor";
    calm::play(async |scene: Scene| {
        let mut setup = vec!["CLIENT PATIENT ON".to_owned(), "RPUSH cursor 0".into()];
        setup.extend((0..RING).map(|place| format!("SET next:{place} {}", (place + 1) % RING)));
        assert!(scene.dial().pipeline(&setup).await.iter().all(|reply| !reply.starts_with('-')));
        let until = scene.pool.world.now() + 3 * calm::TIMEOUT;
        let step = async |mut client: super::Client| {
            let mut count = 0;
            while scene.pool.world.now() < until {
                let reply = client.pipeline(&[STEP.into()]).await.remove(0);
                assert!(reply.starts_with(':'), "{reply}");
                count += 1;
            }
            count
        };
        let counts = join_all([scene.dial(), scene.dial()].map(step)).await;
        (counts[0].min(counts[1]) * 2 > counts[0].max(counts[1])).then_some(()).ok_or(format!("{counts:?}"))
    });
}
