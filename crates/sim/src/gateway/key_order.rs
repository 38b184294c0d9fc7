//! Under [`Order::Key`] a command that uses keys which it does not name still takes effect in its turn, whatever the faults.

use gateway::Order;

use super::order::{Fate, Sighting};
use super::{Client, Clocks, PIPELINE_DEPTH_MAX, Scene, Step, run_seed};
use crate::recipe::ms;
use crate::scenarios::on_seeds;

const GATEWAY: usize = 0;

/// A key that holds the name of `key`, under a tag of its own.
fn pointer_to(key: usize) -> String {
    format!("pointer{key}")
}

/// Sends pipelines of numbered writes, and of reads that reach their key through its pointer.
async fn keep_writing_and_sorting(scene: &Scene) -> Result<(), String> {
    let world = &scene.pool.world;
    let mut client = scene.connect_with(GATEWAY, 10_000);
    while scene.goes_on() {
        let acknowledged = scene.log.borrow().last_acknowledged();
        let depth = world.dice.within(2..=PIPELINE_DEPTH_MAX);
        let steps = Vec::from_iter((0..depth).map(|_| match scene.draw_step(true) {
            _ if world.dice.one_in(3) => Step::Read { key: world.dice.below(scene.keys.len()) },
            step => step,
        }));
        match send(scene, &mut client, &steps).await {
            Ok(replies) => record(scene, acknowledged, &steps, &replies)?,
            Err(_) => {
                // The gateway has been restarted, and in strict order.
                scene.restart_gateway_with(Order::Key, GATEWAY);
                client = scene.connect_with(GATEWAY, 10_000);
            }
        }
        world.sleep(world.dice.any_scale(ms(4))).await;
    }
    Ok(())
}

async fn send(scene: &Scene, client: &mut Client, steps: &[Step]) -> Result<Vec<String>, String> {
    let line = |step: &Step| match *step {
        Step::Read { key } => format!("SORT_RO {} BY nosort GET *\r\n", pointer_to(key)),
        _ => scene.command(step) + "\r\n",
    };
    client.send(&String::from_iter(steps.iter().map(line))).await?;
    let mut replies = Vec::new();
    for _ in steps {
        replies.push(client.whole_reply().await?);
    }
    Ok(replies)
}

/// The log judges whether a read has missed a write before it, and this whether it has seen one behind it.
fn record(scene: &Scene, acknowledged: usize, steps: &[Step], replies: &[String]) -> Result<(), String> {
    let (mut log, mut sightings) = (scene.log.borrow_mut(), Vec::new());
    for (place, (step, reply)) in steps.iter().zip(replies).enumerate() {
        let has_failed = reply.starts_with('-');
        match *step {
            Step::Write { .. } if reply.starts_with("-UNKNOWN") => {}
            Step::Write { number, .. } if has_failed => log.end_write(number, Fate::Refused),
            Step::Write { key, number } => {
                log.end_write(number, Fate::Acknowledged);
                sightings.push(Sighting { key, number });
            }
            Step::Read { key } if !has_failed => {
                let seen = reply.rsplit(' ').next().and_then(|word| word.parse().ok()).unwrap_or(0);
                if steps[place..].iter().any(|it| matches!(it, Step::Write { number, .. } if *number == seen))
                {
                    return Err(format!("read {place} has seen a later write of its pipeline: {replies:?}"));
                }
                sightings.push(Sighting { key, number: seen });
            }
            Step::Read { .. } | Step::WriteAside => {}
        }
    }
    log.add_pipeline(acknowledged, sightings);
    Ok(())
}

#[test]
fn by_key_order_a_read_through_a_pattern_sees_just_the_writes_before_it() {
    let script = async |scene: Scene| {
        scene.restart_gateway_with(Order::Key, GATEWAY);
        let mut client = scene.connect_with(GATEWAY, 10_000);
        for (key, name) in scene.keys.iter().enumerate() {
            let add = format!("SADD {} {name}", pointer_to(key));
            while !client.call(&add).await?.starts_with(':') {
                scene.pool.world.sleep(ms(10)).await;
            }
        }
        scene.under_faults(keep_writing_and_sorting(&scene)).await??;
        scene.log.borrow().judge()
    };
    on_seeds(24, &move |seed, traced| run_seed(seed, 1, traced, Clocks::True, script));
}
