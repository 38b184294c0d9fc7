//! How many round trips a pipeline takes. The cache and the looks ahead may save some, and change nothing else.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Client, MANY_BOXES, ONE_THREAD, SHAPES, Scene, Script, Shape};
use crate::machine::{Weather, World};
use crate::pool::{Pool, Role};
use crate::recipe::{Recipe, ms};
use crate::run::run;

const KEYS: usize = 10;
const ONE_WAY: Duration = Duration::from_millis(1);
pub const TIMEOUT: Duration = Duration::from_secs(2);

pub fn play(shapes: &[Shape], script: impl Script) {
    for (seed, &shape) in (0..3).flat_map(|seed| shapes.iter().map(move |shape| (seed, shape))) {
        let world = World::new(seed, false);
        let weather = Weather { delay: ONE_WAY, is_steady: true, ..Weather::CALM };
        let mut recipe = Recipe { card: None, drift: false, weather, ..Recipe::draw(&world.dice) };
        crate::scenarios::make_roomy(&mut recipe, 3, 2);
        (recipe.wall_skew_ms, recipe.wrong_clock, recipe.meta.idle_sweep_every) = (0, None, ms(60_000));
        (recipe.lease_slots, recipe.scratch_bytes) = (32, 4 * recipe.scratch_bytes);
        (recipe.client.timeout, recipe.client.cache_bytes) = (TIMEOUT, 1 << 20);
        recipe.client.timing.release_after = ms(60_000);
        let verdict = run(Pool::new(world, recipe), async move |pool| {
            let scene = Scene::open(pool, shape).await?;
            scene.pool.world.sleep(ms(3000)).await;
            script(scene).await
        });
        assert_eq!(verdict.failure, None, "seed {seed}, {shape:?}");
    }
}

/// Three rows of keys, each in a bucket of its own.
fn names(pool: &Pool) -> Vec<String> {
    let mut buckets = BTreeSet::new();
    let is_alone = |name: &String| buckets.insert(pool.plan.geometry.locate(name.as_bytes()).0);
    (0..).map(|number| format!("key{number}")).filter(is_alone).take(3 * KEYS).collect()
}

/// Sends one pipeline, with `steps` for each key: a command, and how its reply begins. Returns its round trips.
/// `#`, `@` and `%` stand for the key of each row.
async fn trips(scene: &Scene, client: &mut Client, steps: &[(&str, &str)]) -> Result<u32, String> {
    let began_at = scene.pool.world.now();
    let fill = |command: &str, keys: &[String]| {
        command.replace('#', &keys[0]).replace('@', &keys[1]).replace('%', &keys[2])
    };
    let commands = Vec::from_iter(
        names(&scene.pool).chunks(3).flat_map(|keys| steps.iter().map(|step| fill(step.0, keys))),
    );
    let replies = client.pipeline(&commands).await;
    let mut pairs = replies.iter().zip(steps.iter().cycle());
    if replies.len() < commands.len() || !pairs.all(|(reply, (_, start))| reply.starts_with(start)) {
        return Err(format!("{steps:?} got {replies:?}"));
    }
    Ok((scene.pool.world.now() - began_at).div_duration_f64(2 * ONE_WAY) as u32)
}

/// The median of five such pipelines may take so many. The first must wait for space, and any may meet a new epoch.
async fn require_trips(scene: &Scene, steps: &[(&str, &str)], most: u32) -> Result<(), String> {
    let (mut client, mut counts) = (scene.connect_with(0, 10_000), [0; 5]);
    for count in &mut counts {
        *count = trips(scene, &mut client, steps).await?;
    }
    counts.sort();
    (counts[2] <= most).then_some(()).ok_or(format!("{steps:?} took {counts:?} round trips"))
}

#[test]
fn each_further_write_of_a_pipeline_takes_one_round_trip() {
    play(&[ONE_THREAD, MANY_BOXES], async |scene: Scene| {
        for step in [("SET # 1", "+OK"), ("INCR #", ":"), ("APPEND # 0", ":")] {
            require_trips(&scene, &[step], KEYS as u32 + 2).await?;
        }
        Ok(())
    });
}

#[test]
fn the_gets_between_two_writes_share_one_round_trip() {
    play(&[ONE_THREAD, MANY_BOXES], async |scene: Scene| {
        trips(&scene, &mut scene.connect_to(0), &[("SET @ 1", "+OK")]).await?;
        let steps = [("SET # 0", "+OK"), ("GET @", "1"), ("GET %", "$-1"), ("GET @", "1")];
        require_trips(&scene, &steps, 2 * KEYS as u32 + 2).await
    });
}

#[test]
fn the_first_gets_of_what_a_gateway_has_written_take_one_round_trip() {
    play(&[ONE_THREAD, MANY_BOXES], async |scene: Scene| {
        // A thread trusts only what has come into the cache since it first used that.
        trips(&scene, &mut scene.connect_to(0), &[("GET @", "$-1")]).await?;
        for set in ["SET # new", "SET # new EX 600"] {
            trips(&scene, &mut scene.connect_to(0), &[(set, "+OK")]).await?;
            scene.pool.world.sleep(4 * ONE_WAY).await;
            let count = trips(&scene, &mut scene.connect_with(0, 10_000), &[("GET #", "new")]).await?;
            (count == 1).then_some(()).ok_or(format!("after `{set}` they took {count} round trips"))?;
        }
        Ok(())
    });
}

#[test]
fn what_a_gateway_has_written_gives_way_to_another_gateways_write() {
    play(&SHAPES, async |scene: Scene| {
        let (mut own, mut other) = (scene.connect_to(0), scene.connect_to(scene.shape.0));
        for (write, left) in [(("SET # new", "+OK"), "new"), (("DEL #", ":1"), "$-1")] {
            trips(&scene, &mut own, &[("SET # old", "+OK")]).await?;
            trips(&scene, &mut other, &[write]).await?;
            trips(&scene, &mut own, &[("GET #", left)]).await?;
        }
        Ok(())
    });
}

#[test]
fn what_a_gateway_has_written_expires() {
    play(&SHAPES, async |scene: Scene| {
        let mut client = scene.connect_to(0);
        trips(&scene, &mut client, &[("SET # old PX 1000", "+OK")]).await?;
        // The mender would delete the keys, and so change their buckets.
        scene.pool.with_role(Role::Mender).iter().for_each(|node| scene.pool.kill(node));
        scene.pool.world.sleep(ms(1100)).await;
        trips(&scene, &mut client, &[("GET #", "$-1")]).await.map(drop)
    });
}

/// Both look ahead at the same keys, so that many looks are old when their writes begin.
#[test]
fn pipelines_of_two_gateways_lose_no_increment() {
    play(&SHAPES, async |scene: Scene| {
        let count = async |thread| {
            let mut client = scene.connect_with(thread, 10_000);
            for _ in 0..10 {
                scene.pool.world.sleep(scene.pool.world.dice.any_scale(8 * ONE_WAY)).await;
                trips(&scene, &mut client, &[("INCR #", ":")]).await?;
            }
            Ok::<_, String>(())
        };
        futures::future::try_join(count(0), count(scene.shape.0)).await?;
        trips(&scene, &mut scene.connect_to(0), &[("GET #", "20")]).await.map(drop)
    });
}

async fn require_refusal_in_time(scene: &Scene, client: &mut Client, key: &str) -> Result<(), String> {
    let began_at = scene.pool.world.now();
    let replies = client.pipeline(&[format!("GET {key}")]).await;
    let took = scene.pool.world.now() - began_at;
    let is_refused = replies.first().is_some_and(|reply| reply.starts_with("-UNAVAILABLE"));
    (is_refused && took <= TIMEOUT + ms(10)).then_some(()).ok_or(format!("{replies:?} came after {took:?}"))
}

#[test]
fn a_cached_key_is_refused_in_time_while_two_boxes_are_silent() {
    play(&SHAPES, async |scene: Scene| {
        let mut client = scene.connect_to(0);
        trips(&scene, &mut client, &[("SET # old", "+OK")]).await?;
        let until = scene.pool.world.now() + 3 * TIMEOUT;
        scene.pool.network.boxes[1..3].iter().for_each(|model| model.process().pause_until(until));
        require_refusal_in_time(&scene, &mut client, &names(&scene.pool)[0]).await
    });
}

#[test]
fn a_cached_key_is_refused_in_time_while_its_home_is_paused() {
    play(&[MANY_BOXES], async |scene: Scene| {
        let mut client = scene.connect_to(0);
        trips(&scene, &mut client, &[("SET # old", "+OK")]).await?;
        let home_of = |key: &String| client::HashSlot::of(key.as_bytes()).run(MANY_BOXES.0);
        let key = names(&scene.pool)
            .into_iter()
            .step_by(3)
            .find(|key| home_of(key) != 0)
            .ok_or("all are at home")?;
        scene.threads.borrow()[home_of(&key)].process.pause_until(scene.pool.world.now() + 3 * TIMEOUT);
        require_refusal_in_time(&scene, &mut client, &key).await
    });
}
