//! Scripts for what takes too many coincidences for the random search. Each runs on a few random pools,
//! under the same audit and checker. `planted/bugs.toml` names the bug that each is there to catch.
//! With `TRACE` set, a script prints every call and verb.

mod bucket;
mod disks;
mod map;
mod mending;
mod operator;
mod space;

use std::cell::Cell;
use std::rc::Rc;

use client::bucket::{Step, quorum};
use fabric::wire::Verb;
use history::{Key, Outcome, Request};
use layout::{Bucket, Header, Segment, Status, Tier};

use crate::anatomy::Place;
use crate::machine::{Access, ModelBox, Observer, World};
use crate::pool::{Pool, Role};
use crate::recipe::{Recipe, ms};
use crate::run::run;
use crate::workload::Caller;

const KEYS: Key = 6;

/// Runs `script` on three boxes with one server.
fn play(script: impl AsyncFnOnce(&Rc<Pool>, Caller) -> Result<(), String> + Clone + 'static) {
    play_on(|_| (), script);
}

fn play_on(
    adjust: impl Fn(&mut Recipe),
    script: impl AsyncFnOnce(&Rc<Pool>, Caller) -> Result<(), String> + Clone + 'static,
) {
    for seed in 0..6 {
        let (world, script) = (World::new(seed, std::env::var_os("TRACE").is_some()), script.clone());
        let mut recipe =
            Recipe { boxes: 3, spares: 0, menders: 1, drift: false, ..Recipe::draw(&world.dice) };
        (recipe.mix.keys, recipe.mix.keys_per_tag, recipe.mix.value_bytes_max) = (KEYS as usize, 2, 16);
        (recipe.client.timeout, recipe.mender.wait_for_third) = (ms(600), None);
        (recipe.client.step_limit, recipe.client.hang_up_after) = (ms(600), ms(600));
        (recipe.client.cache_bytes, recipe.client.release_after) = (0, ms(20));
        (recipe.meta.idle_sweep_every, recipe.meta.grace_patience) = (ms(10), ms(500));
        adjust(&mut recipe);
        let verdict = run(Pool::new(world, recipe), async move |pool| {
            pool.network.add_observer(pool.auditor.clone());
            pool.init().await?;
            let server = pool.start(Role::Server);
            pool.world.sleep(ms(200)).await;
            script(&pool, server.caller().ok_or("the server has not connected")?).await
        });
        verdict.trace.iter().for_each(|line| println!("{line}"));
        assert_eq!(verdict.failure, None, "seed {seed}");
    }
}

async fn put(pool: &Pool, caller: &Caller, key: Key) -> Outcome {
    pool.workload
        .call(caller, Request::Put { key, value: pool.workload.fresh_value(), expires_at_ms: None })
        .await
}

fn kill_all(pool: &Pool, role: Role) {
    pool.with_role(role).iter().for_each(|node| pool.kill(node));
}

fn done(outcome: Outcome) -> Result<(), String> {
    matches!(outcome, Outcome::Done(_)).then_some(()).ok_or(format!("a call ended as {outcome:?}"))
}

struct Tripwire<F>(Rc<Pool>, F, Cell<bool>);

impl<F: Fn(&Rc<Pool>, &Access, Place) -> bool> Observer for Tripwire<F> {
    fn before(&self, access: &Access) -> bool {
        let Tripwire(pool, strike, tripped) = self;
        let strikes =
            !tripped.get() && strike(pool, access, pool.anatomy(access.target).place(access.verb.span().0));
        tripped.update(|tripped| tripped || strikes);
        strikes
    }
}

/// Shows `strike` each verb just before it takes effect, until it returns true. The future waits for that.
fn upon<F: Fn(&Rc<Pool>, &Access, Place) -> bool + 'static>(
    pool: &Rc<Pool>,
    strike: F,
) -> impl Future<Output = Result<(), String>> + use<F> {
    let wire = Rc::new(Tripwire(pool.clone(), strike, Cell::new(false)));
    pool.network.add_observer(wire.clone());
    async move {
        let tripped = async || wire.2.get().then_some(()).ok_or("the awaited verb never came".into());
        wire.0.eventually(ms(3000), tripped).await
    }
}

fn is_from(access: &Access, role: Role) -> bool {
    access.sender.name.starts_with(&format!("{role:?}").to_lowercase())
}

fn is_cas(access: &Access) -> bool {
    matches!(access.verb, Verb::Cas { .. })
}

/// The box that has one of a bucket's replicas.
fn box_of(pool: &Pool, bucket: Bucket, replica: usize) -> Rc<ModelBox> {
    let map = pool.map().expect("a box shows a map");
    pool.network.boxes[map.partitions[bucket.partition as usize][replica].box_id].clone()
}

fn slot_on(pool: &Pool, model: &ModelBox, bucket: Bucket) -> u64 {
    pool.anatomy(model).slots_of(bucket).next().expect("the box has the bucket")
}

fn header_on(pool: &Pool, model: &ModelBox, bucket: Bucket) -> Option<Header> {
    pool.anatomy(model).header(bucket, model.word(slot_on(pool, model, bucket)))
}

fn flip_head(pool: &Pool, model: &ModelBox, bucket: Bucket) {
    pool.auditor.damaged.borrow_mut().push(model.address.clone());
    let slot = slot_on(pool, model, bucket);
    model.medium.borrow_mut().flip(slot, 0);
}

/// Takes a box's segments off the shelf, as `holder` might, but for those that `spare` accepts.
fn hog(pool: &Pool, holder: &Caller, model: &ModelBox, mut spare: impl FnMut(Tier) -> bool) {
    let lease = holder.server.map().find(&model.address).and_then(|box_id| holder.server.lease(box_id));
    let held = Segment::Held(lease.expect("the server has a lease").pass).to_word();
    for (index, segment) in (0..).zip(pool.anatomy(model).segments()) {
        if matches!(segment, Segment::Ready { tier, .. } if !spare(tier)) {
            model.store(pool.plan.segment_word(index), &held.to_le_bytes());
        }
    }
}

async fn all_active(pool: &Pool) -> Result<(), String> {
    let active = |map: layout::Map| map.partitions.iter().flatten().all(|it| it.status == Status::Active);
    let look = async || pool.map().is_some_and(active).then_some(()).ok_or("a replica stays out".into());
    pool.eventually(ms(3000), look).await
}

/// Reads every key for two seconds, halfway through which `away` comes back.
async fn read_across_return(pool: &Pool, caller: &Caller, away: &ModelBox) {
    let world = &pool.world;
    let keep_reading = async |key| {
        let end = world.now() + ms(2000);
        while world.now() < end {
            pool.workload.call(caller, Request::Get { key }).await;
            world.sleep(ms(1)).await;
        }
    };
    let comes_back = async {
        world.sleep(ms(1000)).await;
        away.boot(world);
    };
    futures::join!(futures::future::join_all((0..KEYS).map(keep_reading)), comes_back);
}

/// Gives one replica of a key's bucket what `change` makes of its header, as a writer that then died might.
async fn tamper(caller: &Caller, bucket: Bucket, replica: usize, change: impl Fn(&mut Header)) {
    let swap = async |step: &mut Step| {
        step.ask(replica);
        step.hear(&[replica]).await;
        let mut header = step.record(replica, false).await?.header.clone();
        change(&mut header);
        let mut swap = step.swap(replica, (header.promised, &header.state), Tier::Settle, |_| false)?;
        step.conclude(&mut swap).await
    };
    assert_eq!(caller.server.in_steps(bucket, swap).await, Ok(true));
}

/// Puts key 0 with no mender about. Returns its bucket, and the bucket's arbiter and followers.
async fn lone_key(pool: &Pool, caller: &Caller) -> (Bucket, usize, [usize; 2]) {
    kill_all(pool, Role::Mender);
    assert!(matches!(put(pool, caller, 0).await, Outcome::Done(_)));
    pool.world.sleep(ms(100)).await;
    let (bucket, _) = caller.server.map().geometry.locate(&pool.workload.name(0));
    let view = async |step: &mut Step| step.hear_quorum(3).await.map(|()| step.top().unwrap().1.rank.view);
    let view = caller.server.in_steps(bucket, view).await.unwrap();
    (bucket, quorum::arbiter(bucket, view), quorum::followers(bucket, view))
}
