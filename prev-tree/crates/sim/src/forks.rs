//! History forks under load: all boxes are restored, or an operator trusts an old disk. Servers live on with their calls
//! in flight, and the index may be doubling. A fork undoes writes, so a [`Record`] judges in place of the history.

mod record;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use client::{Server, Update};
use futures::future::{join_all, try_join_all};
use layout::Map;
use mender::admin;

use self::record::Record;
use crate::endings::{RECOVERY_LIMIT, is_healthy};
use crate::machine::{Medium, ModelBox, World};
use crate::pool::{Pool, Role};
use crate::recipe::{Recipe, ms};
use crate::trap::{self, Trap};

/// Each server writes keys of its own, and reads those of all.
const KEYS_PER_SERVER: usize = 3;
/// These are written once, before the copy.
const KEYS_AT_REST: usize = 24;
/// Each transaction gives both keys of a pair one value.
const PAIRS: [[&str; 2]; 2] = [["debit 0", "credit 0"], ["debit 1", "credit 1"]];

pub type Images = Vec<Vec<u8>>;

/// The witness is copied and put back with the others.
fn all_boxes(pool: &Pool) -> impl Iterator<Item = &Rc<ModelBox>> {
    pool.network.witnesses.iter().chain(&pool.network.boxes)
}

pub fn copy(pool: &Pool) -> Images {
    all_boxes(pool).map(|model| model.medium.borrow().image()).collect()
}

fn put_back(pool: &Pool, model: &ModelBox, image: &[u8]) {
    model.lose_power(&pool.world);
    model.medium.replace(Medium::new(image.to_vec()));
}

fn replace_mender_and_catalog(pool: &Rc<Pool>) {
    pool.with_role(Role::Mender).iter().for_each(|node| pool.kill(node));
    pool.catalog.keep_memos(0);
    pool.start(Role::Mender);
}

/// Follows the manual, but may leave the mender running, and may cut the command short a few times.
pub async fn restore_by_command(
    pool: &Rc<Pool>,
    images: &Images,
    lost: &[&Rc<ModelBox>],
) -> Result<(), String> {
    let (world, dice) = (&pool.world, &pool.world.dice);
    world.note(format_args!("=== all boxes are restored, and the command is run"));
    let stops_mender = dice.one_in(2);
    pool.with_role(Role::Mender).iter().filter(|_| stops_mender).for_each(|node| pool.kill(node));
    put_all_back(pool, images, lost);
    for _ in 0..dice.pick(&[0, 0, 1, 3]) {
        pool.operator().timeout(dice.any_scale(ms(40)), stamp(pool, lost)).await;
    }
    stamp(pool, lost).await?;
    stops_mender.then(|| pool.start(Role::Mender));
    Ok(())
}

/// Starts every box on its image. The `lost` ones stay down, and keep their disks.
pub fn put_all_back(pool: &Pool, images: &Images, lost: &[&Rc<ModelBox>]) {
    lost.iter().for_each(|model| model.lose_power(&pool.world));
    let is_kept = |(model, _): &(&Rc<ModelBox>, _)| !lost.iter().any(|it| Rc::ptr_eq(it, model));
    for (model, image) in all_boxes(pool).zip(images).filter(is_kept) {
        put_back(pool, model, image);
        model.boot(&pool.world);
    }
}

/// Runs `ppool restore`.
pub async fn stamp(pool: &Pool, lost: &[&Rc<ModelBox>]) -> Result<(), String> {
    let lost = Vec::from_iter(lost.iter().map(|model| model.address.clone()));
    said(admin::restore(pool.operator(), &pool.addresses(), &lost).await).map(drop)
}

/// Nobody tells the pool, and the catalog is deleted. The boxes come back one after another.
pub async fn restore(pool: &Rc<Pool>, images: &Images) {
    restore_with_gaps(pool, images, ms(pool.world.dice.pick(&[0, 0, 200]))).await
}

pub async fn restore_with_gaps(pool: &Rc<Pool>, images: &Images, gap: Duration) {
    pool.world.note(format_args!("=== all boxes are restored"));
    all_boxes(pool).zip(images).for_each(|(model, image)| put_back(pool, model, image));
    replace_mender_and_catalog(pool);
    for model in all_boxes(pool) {
        model.boot(&pool.world);
        pool.world.sleep(gap).await;
    }
}

pub fn draw_pool(seed: u64, traced: bool) -> Rc<Pool> {
    let world = World::new(seed, traced);
    let dice = &world.dice;
    let mut recipe = Recipe { boxes: 3, spares: 0, menders: 1, lease_slots: 24, ..Recipe::draw(dice) };
    (recipe.geometry.segment_bytes, recipe.region_bytes) = (4096, (32 << 10) + 128 * (4096 + 136));
    (recipe.client.timeout, recipe.meta.marks_max) = (ms(dice.pick(&[600, 10_000, 10_000])), 1000);
    (recipe.mender.rebuild_after, recipe.mender.levels_max) = (ms(60_000), dice.pick(&[0, 2, 4]));
    // A partition counts as down after three attempts to reconnect, and calls must be able to outlast a fork.
    recipe.client.timing.reconnect_every = ms(dice.pick(&[40, 200]));
    Pool::new(world, recipe)
}

pub async fn under_load(pool: Rc<Pool>) -> Result<(), String> {
    pool.init().await?;
    // Without a mender the index stays as it is, until there are keys to move.
    pool.with_role(Role::Mender).iter().for_each(|node| pool.kill(node));
    let servers = try_join_all((0..pool.recipe.servers).map(|_| connect(&pool))).await?;
    for key in keys_at_rest() {
        pool.eventually(RECOVERY_LIMIT, async || said(servers[0].put(key.clone(), "kept").await)).await?;
    }
    pool.start(Role::Mender);
    let (record, is_over) = (Record::new(pool.world.clone()), Cell::new(false));
    let keys = servers.len() * KEYS_PER_SERVER;
    let keep_calling = async |key: usize| {
        let (server, dice) = (&servers[key / KEYS_PER_SERVER], &pool.world.dice);
        while !is_over.get() {
            match dice.below(8) {
                0 => write_pair(server, dice.pick(&PAIRS), dice.word()).await,
                1..4 => _ = record.get(server, dice.below(keys)).await,
                // A key that is only read from then on keeps its rank.
                _ if record.has_forked() && key.is_multiple_of(2) => {}
                _ => record.put(server, key).await,
            }
            pool.world.sleep(dice.any_scale(ms(40))).await;
        }
    };
    let is_restore = pool.world.dice.one_in(2);
    let story = async {
        let forked =
            if is_restore { by_restore(&pool, &record).await } else { by_trust(&pool, &record).await };
        pool.world.sleep(pool.world.dice.up_to(ms(400))).await;
        is_over.set(true);
        forked
    };
    futures::join!(story, join_all((0..keys).map(keep_calling))).0?;
    record.judge()?;
    settles(&pool, &record, keys, is_restore).await?;
    pool.count(if is_restore { "forks by a restore" } else { "forks by trust-disk" }, 1);
    pool.count("writes in flight at a fork", record.writes_across_fork());
    record.judge()
}

async fn by_restore(pool: &Rc<Pool>, record: &Record) -> Result<(), String> {
    let (world, trap) = (&pool.world, Trap::set_up(pool));
    await_a_swap(pool, &trap).await;
    record.note_copy();
    let images = copy(pool);
    // So the generations that are lost may be below those after the restore, the same, or above.
    for _ in 0..world.dice.pick(&[0, 0, 1, 3, 3, 5]) {
        restart(pool, &pool.network.boxes[world.dice.below(3)]);
        pool.eventually(RECOVERY_LIMIT, async || has_let_in(pool, &pool.network.boxes)).await?;
    }
    await_a_swap(pool, &trap).await;
    pause_some_servers(pool);
    record.note_fork();
    if pool.world.dice.one_in(3) {
        restore(pool, &images).await;
    } else {
        let lost = Vec::from_iter(pool.network.boxes.get(world.dice.below(6)));
        restore_by_command(pool, &images, &lost).await?;
        pool.count("histories stamped", 1);
        for model in lost {
            world.sleep(world.dice.any_scale(ms(3000))).await;
            model.boot(world);
            pool.count("abandoned disks brought back", 1);
        }
    }
    pool.eventually(RECOVERY_LIMIT, async || has_let_in(pool, &pool.network.boxes)).await
}

/// One box lags, one goes back to an image, and the third is out until the other two have served for a while.
async fn by_trust(pool: &Rc<Pool>, record: &Record) -> Result<(), String> {
    let (world, dice, trap) = (&pool.world, &pool.world.dice, Trap::set_up(pool));
    let first = dice.below(3);
    let [lagging, old, third] = [0, 1, 2].map(|nth| pool.network.boxes[(first + nth) % 3].clone());
    let has_doubled = |map: Map| {
        let is_done = |it: &layout::Partition| !it.growth.is_splitting() && it.growth.level() == map.level();
        map.partitions.iter().all(is_done) && map.members().all(|(_, it)| it.level == map.level())
    };
    pool.eventually(RECOVERY_LIMIT, async || {
        require(pool.map().is_some_and(has_doubled), "a doubling goes on")
    })
    .await?;
    await_a_swap(pool, &trap).await;
    lagging.lose_power(world);
    await_a_swap(pool, &trap).await;
    record.note_copy();
    let image = old.medium.borrow().image();
    // After a few ticks the witness knows that image to be old.
    world.sleep(pool.recipe.mender.tick_every() * 3 + pool.recipe.mender.patience * 4).await;
    for _ in 0..dice.pick(&[0, 1, 3]) {
        let both = [old.clone(), third.clone()];
        both.iter().for_each(|model| restart(pool, model));
        pool.eventually(RECOVERY_LIMIT, async || has_let_in(pool, &both)).await?;
        world.sleep(dice.up_to(ms(300))).await;
    }
    await_a_swap(pool, &trap).await;
    pause_some_servers(pool);
    world.note(format_args!("=== {} goes back, and {} is out", old.address, third.address));
    record.note_fork();
    third.lose_power(world);
    put_back(pool, &old, &image);
    if dice.one_in(2) {
        replace_mender_and_catalog(pool);
    }
    [&old, &lagging].iter().for_each(|model| model.boot(world));
    said(admin::trust_disk(pool.operator(), &pool.addresses(), &old.address).await)?;
    pool.eventually(RECOVERY_LIMIT, async || has_let_in(pool, &[old.clone(), lagging.clone()])).await?;
    world.sleep(dice.up_to(ms(800))).await;
    third.boot(world);
    Ok(())
}

/// The pool heals with no damage, and no key is missing. Only a restore promises to keep transactions whole.
async fn settles(pool: &Rc<Pool>, record: &Record, keys: usize, is_restore: bool) -> Result<(), String> {
    pool.eventually(RECOVERY_LIMIT, async || is_healthy(pool).await).await?;
    let server = connect(pool).await?;
    for key in 0..keys {
        pool.eventually(RECOVERY_LIMIT, async || said(record.get(&server, key).await)).await?;
    }
    let value = async |key: &str| {
        let item = pool.eventually(RECOVERY_LIMIT, async || said(server.get(key).await)).await?;
        Ok::<_, String>(item.map(|it| it.value))
    };
    for key in keys_at_rest() {
        require(value(&key).await?.is_some(), &format!("`{key}` is lost"))?;
    }
    for [debit, credit] in PAIRS.into_iter().filter(|_| is_restore) {
        let values = [value(debit).await?, value(credit).await?];
        require(values[0] == values[1], &format!("a transaction is torn: {values:?}"))?;
    }
    let is_sound = async || {
        let report = said(admin::check(pool.operator(), &pool.addresses()).await)?;
        require(report.is_sound(), &format!("the pool is not sound: {report:?}"))
    };
    pool.eventually(RECOVERY_LIMIT, is_sound).await
}

fn keys_at_rest() -> impl Iterator<Item = String> {
    (0..KEYS_AT_REST).map(|number| format!("at rest {number}"))
}

async fn write_pair(server: &Server, pair: [&'static str; 2], value: u64) {
    let put_both = move |update: &mut Update| pair.iter().for_each(|key| update.put(key, value.to_string()));
    _ = server.update(pair, put_both).await;
}

async fn connect(pool: &Rc<Pool>) -> Result<Server, String> {
    let node = pool.start(Role::Server);
    let server = async || node.caller().map(|it| it.server).ok_or("a server cannot connect".into());
    pool.eventually(RECOVERY_LIMIT, server).await
}

async fn await_a_swap(pool: &Pool, trap: &Trap) {
    pool.world.sleep(pool.world.dice.any_scale(ms(1000))).await;
    trap.spring(&[trap::server_swaps_head], ms(500)).await;
}

fn pause_some_servers(pool: &Pool) {
    let world = &pool.world;
    for node in pool.with_role(Role::Server).iter().filter(|_| world.dice.one_in(2)) {
        node.process.pause_until(world.now() + world.dice.up_to(ms(1200)));
    }
}

fn restart(pool: &Pool, model: &ModelBox) {
    model.lose_power(&pool.world);
    model.boot(&pool.world);
}

/// All replicas on these boxes are active, under their present boots.
fn has_let_in(pool: &Pool, models: &[Rc<ModelBox>]) -> Result<(), String> {
    let map = pool.map().ok_or("no box shows a map")?;
    let is_in = |model: &Rc<ModelBox>| {
        let is_active = |(id, replica, _)| map.partition(id).membership.active().contains(replica);
        map.find(&model.address)
            .is_some_and(|it| map.is_serving(it, model.greeting().boot) && map.replicas_on(it).all(is_active))
    };
    require(models.iter().all(is_in), "a box is not let in")
}

fn said<T>(outcome: Result<T, impl ToString>) -> Result<T, String> {
    outcome.map_err(|error| error.to_string())
}

fn require(holds: bool, complaint: &str) -> Result<(), String> {
    holds.then_some(()).ok_or(complaint.into())
}
