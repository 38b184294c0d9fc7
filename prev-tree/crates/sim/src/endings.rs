//! What some runs do once the storm is over: an operator salvages what was lost, or the pool is filled to the brim.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use client::{Error, Server};
use history::{Condition, Key, Outcome, Request};
use layout::{Bucket, Map, PartitionId};
use mender::admin;

use crate::anatomy::{MapFacts, ReplicaFacts};
use crate::audit::Ledger;
use crate::machine::{Medium, ModelBox};
use crate::pool::{Pool, Role};
use crate::recipe::ms;
use crate::workload::Caller;

/// How long a pool that is left in peace may take over each part of its recovery.
pub const RECOVERY_LIMIT: Duration = Duration::from_secs(20);

const STAYS_OUT: &str = "a replica stays out, and nothing is left to salvage";

pub fn any_caller(pool: &Pool) -> Result<Caller, String> {
    pool.world.dice.pick(&pool.with_role(Role::Server)).caller().ok_or("a server cannot connect".into())
}

/// The server of an operator's command is set for real networks, so it needs a patient meta.
pub fn start_patient_meta(pool: &Rc<Pool>) {
    pool.with_role(Role::Meta).iter().for_each(|node| pool.kill(node));
    pool.start_meta(meta::Config {
        grace_patience: ms(500),
        take_over_after: ms(60),
        ..pool.recipe.meta.clone()
    });
}

pub async fn is_healthy(pool: &Pool) -> Result<(), String> {
    let status = admin::status(pool.operator(), &pool.addresses()).await;
    let status = status.map_err(|error| format!("no status: {error}"))?;
    status.healthy.then_some(()).ok_or_else(|| format!("the pool does not heal: {status:?}"))
}

pub async fn check(pool: &Pool) -> Result<admin::CheckReport, String> {
    admin::check(pool.operator(), &pool.addresses()).await.map_err(|error| format!("no check: {error}"))
}

/// What an operator waits for before another box may go.
pub async fn counts_no_damage(pool: &Pool) -> Result<(), String> {
    let report = check(pool).await?;
    (report.damaged == Some(0)).then_some(()).ok_or_else(|| format!("damage may be left: {report:?}"))
}

pub async fn calls_end(pool: &Pool) -> Result<(), String> {
    let idle = async || pool.workload.is_idle().then_some(()).ok_or("a call never ends".into());
    pool.eventually(RECOVERY_LIMIT, idle).await
}

/// Several boxes have lost something. Any answer may be an error until an operator has salvaged the lost buckets.
/// After that every key answers, the pool is healthy, and the history shows that the other buckets lost nothing.
/// If only one box was harmed, each write is still on another, so the salvaged buckets may lose nothing either.
pub async fn salvages(pool: &Rc<Pool>, ledger: &Ledger, several_were_harmed: bool) -> Result<(), String> {
    let keys = 0..pool.recipe.mix.keys as Key;
    pool.world.sleep(ms(300)).await;
    if let Ok(caller) = any_caller(pool) {
        let gets = keys.clone().map(|key| pool.workload.call(&caller, Request::Get { key }));
        futures::future::join_all(gets).await;
    }
    calls_end(pool).await?;
    // Salvage mends buckets. It cannot bring back labels, or an array that the table no longer shows.
    if pool.auditor.has_damaged_labels() || !pool.auditor.damaged.borrow().is_empty() {
        pool.count("salvages not tried", 1);
        return Ok(());
    }
    start_patient_meta(pool);
    start_patient_mender(pool);
    let mut salvaged: Vec<Bucket> = Vec::new();
    let is_in = |key: Key, buckets: &[Bucket]| {
        let mut names = pool.workload.stored_names(pool.workload.name(key));
        names.any(|name| pool.auditor.homes(&name).iter().any(|it| buckets.contains(it)))
    };
    // To salvage the bucket of a decision may cost half a transaction in buckets that were never harmed.
    let may_have_lost = |key: Key, salvaged: &[Bucket]| {
        several_were_harmed && pool.recipe.mix.group_of(key).any(|key| is_in(key, salvaged))
    };
    let has_made_room = Cell::new(false);
    let mut attempt = async || {
        let all_run = |map: &Map| map.all_replicas().all(|it| pool.auditor.running_box(&it).is_some());
        let is_complete = pool.map().is_some_and(|map| map.is_complete() && all_run(&map));
        if !is_complete {
            write_off_old_disk(pool, ledger).await;
            if !pool.map().is_some_and(|map| !map.is_complete() && all_run(&map)) {
                return Err(STAYS_OUT.into());
            }
            // As in a run that needs no salvage: a replica may only lack the room to catch up.
            if salvaged.is_empty() {
                make_room_for_huge_buckets(pool).await?;
            }
        }
        let mut failed = Vec::new();
        for key in keys.clone().filter(|_| is_complete) {
            let name = pool.workload.name(key);
            let homes = pool.auditor.homes(&name);
            let caller = any_caller(pool)?;
            let answers = if may_have_lost(key, &salvaged) {
                // The key may have gone back in time, which the history would take for a wrong answer.
                caller.server.get(&name).await.is_ok()
            } else if is_in(key, &salvaged) {
                // Salvage gives each key a new version.
                matches!(pool.workload.get_without_version(&caller, key).await, Outcome::Done(_))
            } else {
                matches!(pool.workload.call(&caller, Request::Get { key }).await, Outcome::Done(_))
            };
            failed.extend(homes.last().copied().filter(|_| !answers));
        }
        let report = admin::check(pool.operator(), &pool.addresses()).await.map_err(|it| it.to_string())?;
        let lost: Vec<_> = report.lost_buckets.iter().map(|lost| lost.bucket()).collect();
        // A lost bucket may have none of the keys, and yet hold up a move, or the widening that a rebuild waits for.
        let Some(first) = failed.first().or(lost.first()) else {
            is_complete.then_some(()).ok_or(STAYS_OUT)?;
            // A check that could not judge a damaged bucket calls none lost.
            return if report.is_sound() { Ok(()) } else { is_healthy(pool).await };
        };
        for &bucket in &lost {
            if !pool.auditor.damaged_buckets.borrow().iter().any(|(damaged, _)| *damaged == bucket) {
                pool.world.fail(format!("bucket {bucket} is lost, though it was never damaged"));
            }
            ledger.accept_loss_of(bucket);
        }
        salvaged.extend(&lost);
        let count = |_| pool.count("buckets salvaged", 1);
        let outcome = admin::salvage(pool.operator(), &pool.addresses(), &lost, count).await;
        if outcome.is_err() && lacks_room_for(pool, &lost) {
            // Salvage writes every value anew, so the operator makes room.
            has_made_room.set(true);
            let caller = any_caller(pool)?;
            for key in keys.clone().filter(|&key| !is_in(key, &salvaged) && !may_have_lost(key, &salvaged)) {
                pool.workload.call(&caller, Request::Delete { key, condition: Condition::Present }).await;
            }
        }
        Err(format!("bucket {first} does not answer, and salvage says {outcome:?}"))
    };
    let mut outcome = pool.eventually(RECOVERY_LIMIT, &mut attempt).await;
    // A salvage that finds no room uses up that time before it gives up. Only then is there a second try.
    if outcome.is_err() && has_made_room.get() {
        outcome = pool.eventually(RECOVERY_LIMIT, &mut attempt).await;
    }
    if outcome.is_err() && add_box_for_want_of_an_array(pool).await {
        outcome = pool.eventually(RECOVERY_LIMIT, &mut attempt).await;
    }
    if outcome.is_err() {
        // The last salvage has not been looked at yet.
        attempt().await?;
    }
    pool.eventually(RECOVERY_LIMIT, async || is_healthy(pool).await).await
}

/// docs/known-issues.md. A partition lacks a replica, and every box that could take it keeps a former one as evidence, in its
/// last array. Returns whether that is so, and the operator had a box to add.
async fn add_box_for_want_of_an_array(pool: &Pool) -> bool {
    let Some(map) = pool.map() else { return false };
    let (members, spares): (Vec<_>, Vec<_>) = (pool.network.boxes.iter())
        .filter(|model| !pool.network.is_witness_only(model))
        .partition(|model| map.find(&model.address).is_some());
    let is_stuck = |id: PartitionId| {
        let keeps_evidence = |model: &&Rc<ModelBox>| {
            let anatomy = pool.anatomy(model);
            (0..map.geometry.arrays).all(|array| anatomy.owner(layout::Array(array)).is_some())
                && anatomy.slots().any(|(bucket, _)| bucket.partition == id)
        };
        let mut others =
            members.iter().filter(|model| map.replicas(id).all(|it| it.address != model.address));
        map.replicas(id).count() < 3 && others.all(keeps_evidence)
    };
    let Some(spare) = spares.first().filter(|_| map.each_partition().any(|(id, _)| is_stuck(id))) else {
        return false;
    };
    pool.world.note(format_args!("=== the operator adds {}", spare.address));
    let request = admin::Request::Add { address: spare.address.clone(), rack: pool.rack_of(&spare.address) };
    admin::request(pool.operator(), &pool.addresses(), request).await.is_ok()
}

/// Whether some box has too little room for another copy of one of these buckets.
fn lacks_room_for(pool: &Pool, buckets: &[Bucket]) -> bool {
    let bytes_on = |model: &Rc<ModelBox>| {
        let anatomy = pool.anatomy(model);
        let slots = anatomy.slots().filter(|(bucket, _)| buckets.contains(bucket));
        let bytes = |(bucket, slot)| {
            let head = anatomy.readable_head(bucket, slot, model.word(slot))?;
            Some(anatomy.reach(bucket, head).map(|it| layout::room_for(it.bytes as usize)).sum::<u64>())
        };
        slots.filter_map(bytes).max()
    };
    let needed = pool.network.boxes.iter().filter_map(bytes_on).max().unwrap_or(0);
    pool.network.boxes.iter().any(|model| {
        bytes_on(model).is_some() && pool.anatomy(model).room_bytes(layout::Tier::Repair) < needed
    })
}

/// A map may have let a box in which the next leader keeps out, so it is not enough that the map names its boot.
fn serves(pool: &Pool, replica: &ReplicaFacts) -> bool {
    pool.auditor.running_box(replica).is_some_and(|model| pool.map_on(model).is_some())
}

/// An old disk is kept out while it may have what is damaged elsewhere. The operator has no better disk to offer.
async fn write_off_old_disk(pool: &Pool, ledger: &Ledger) {
    // Long enough for the mender to let in all that it will by itself.
    pool.world.sleep(ms(1500)).await;
    let Some(map) = pool.map() else { return };
    let is_damaged = |replica: ReplicaFacts| {
        let Some(anatomy) = pool.auditor.running_box(&replica).map(|it| pool.anatomy(it)) else {
            return false;
        };
        let is_sound = |index| {
            let bucket = anatomy.bucket(replica.array, index);
            bucket.is_none_or(|bucket| anatomy.is_sound(bucket, pool.plan.slot(replica.array, index)))
        };
        !(0..anatomy.buckets()).all(is_sound)
    };
    let damaged = map.each_partition().map(|(id, _)| id).filter(|&id| map.replicas(id).any(is_damaged));
    let damaged: Vec<_> = damaged.collect();
    let mut replicas = damaged.iter().flat_map(|&id| map.replicas(id));
    let Some(out) = replicas.find(|it| !serves(pool, it)) else {
        return take_out_kept_disk(pool, ledger, &map, &damaged);
    };
    pool.world.note(format_args!("=== the operator writes off {}", out.address));
    pool.count("boxes written off", 1);
    ledger.write_off(out.address);
    let request = admin::Request::WriteOff { address: out.address.into() };
    drop(admin::request(pool.operator(), &pool.addresses(), request).await);
}

/// A disk is also kept out while it has a `damaged` partition that the map no longer places on it. The operator
/// starts that box on an empty file, as the mender's log advises. A disk that the mender had no reason to doubt stays.
fn take_out_kept_disk(pool: &Pool, ledger: &Ledger, map: &Map, damaged: &[PartitionId]) {
    let is_kept = |model: &&Rc<ModelBox>| {
        let is_former = |id| damaged.contains(&id) && map.replicas(id).all(|it| it.address != model.address);
        map.find(&model.address).is_some()
            && pool.map_on(model).is_none()
            && pool.auditor.has_had_another_disk(model)
            && pool.anatomy(model).slots().any(|(bucket, _)| is_former(bucket.partition))
    };
    let Some(model) = pool.network.boxes.iter().find(is_kept) else { return };
    pool.world.note(format_args!("=== the operator starts {} on an empty file", model.address));
    pool.count("kept disks taken out", 1);
    let blank = vec![0; pool.recipe.region_bytes as usize];
    pool.auditor.note_image(model, &blank);
    pool.auditor.note_lost_disk(model);
    ledger.note_replacement(model);
    model.lose_power(&pool.world);
    model.medium.replace(Medium::new(blank));
    model.boot(&pool.world);
}

/// Catching up needs room for a second copy of a bucket, which a box may lack if one bucket takes a tenth of it.
/// Only then does the operator delete keys. Returns whether there was such a bucket.
pub async fn make_room_for_huge_buckets(pool: &Pool) -> Result<bool, String> {
    let has_huge_bucket = |model: &Rc<ModelBox>| {
        let anatomy = pool.anatomy(model);
        let bytes =
            |(bucket, slot)| anatomy.reach(bucket, model.word(slot)).map(|it| u64::from(it.bytes)).sum();
        anatomy.slots().map(bytes).any(|bytes: u64| bytes > pool.plan.capacity_bytes() / 10)
    };
    if !pool.network.boxes.iter().any(has_huge_bucket) {
        return Ok(false);
    }
    pool.count("pools emptied to catch up", 1);
    read_and_delete_all(pool).await.map(|()| true)
}

pub async fn read_and_delete_all(pool: &Pool) -> Result<(), String> {
    let caller = any_caller(pool)?;
    for key in 0..pool.recipe.mix.keys as Key {
        // Or the delete would hide a write that was lost.
        pool.workload.call(&caller, Request::Get { key }).await;
        pool.workload.call(&caller, Request::Delete { key, condition: Condition::Present }).await;
    }
    Ok(())
}

/// The server of `salvage` is set for real networks, and so must the mender be that it talks to.
fn start_patient_mender(pool: &Rc<Pool>) {
    pool.with_role(Role::Mender).iter().for_each(|node| pool.kill(node));
    let mut recipe = pool.recipe.clone();
    recipe.mender.patience = mender::Config::default().patience;
    recipe.mender.timeout = mender::Config::default().timeout;
    recipe.mender.timing.release_after = replica::Timing::default().release_after;
    pool.launch(Role::Mender, &recipe);
}

/// Fills the pool with keys of its own, gives each a deadline, and then demands that each can be read and deleted
/// while somebody goes on trying puts.
pub async fn serves_when_full(pool: &Pool) -> Result<(), String> {
    let server = pool.eventually(RECOVERY_LIMIT, async || any_caller(pool)).await?.server;
    // To delete one key of a large bucket takes a large hole, for the header that lists the others.
    let tagged: Vec<Bytes> =
        (0..pool.plan.geometry.entries_max()).map(|index| format!("{{large}}{index}").into()).collect();
    futures::future::join_all(tagged.iter().map(|key| server.put(key.clone(), Bytes::new()))).await;
    let fillers = fill(&server).await;
    pool.count("pools filled", 1);
    let far_off = client::internal::expiry_at_ms(Some(server.latest_ms() + 86_400_000));
    for batch in fillers.chunks(16) {
        // It is enough that a full pool refuses these.
        futures::future::join_all(batch.iter().map(|key| server.expire(key.clone(), far_off))).await;
    }
    let is_over = Cell::new(false);
    let deletes = async {
        let outcome = get_and_delete_all(pool, &server, tagged.chunks(1).chain(fillers.chunks(16))).await;
        is_over.set(true);
        outcome
    };
    let rival = any_caller(pool)?.server;
    futures::join!(deletes, keep_trying_puts(pool, &rival, &is_over)).0
}

async fn get_and_delete_all(
    pool: &Pool,
    server: &Server,
    batches: impl Iterator<Item = &[Bytes]>,
) -> Result<(), String> {
    for batch in batches {
        let removals = batch.iter().map(async |key| {
            let get_and_delete = async || {
                server.get(key).await.map_err(|error| format!("a full pool refuses a get: {error:?}"))?;
                server
                    .delete(key.clone())
                    .await
                    .map_err(|error| format!("a full pool refuses a delete: {error:?}"))
            };
            pool.eventually(RECOVERY_LIMIT / 4, get_and_delete).await
        });
        futures::future::try_join_all(removals).await?;
    }
    Ok(())
}

/// Tries puts of any size, new ones each time, until `is_over`. Those that are taken are deleted again.
async fn keep_trying_puts(pool: &Pool, server: &Server, is_over: &Cell<bool>) {
    let dice = &pool.world.dice;
    let part_bytes = pool.plan.geometry.part_bytes();
    while !is_over.get() {
        if server.put("one more", vec![0; dice.pick(&[1, 5]) * part_bytes]).await.is_ok() {
            let _ = server.delete("one more").await;
        }
        pool.world.sleep(dice.up_to(ms(10))).await;
    }
}

/// Returns every key that may have been put.
async fn fill(server: &Server) -> Vec<Bytes> {
    const KEYS_MAX: usize = 800;
    let value = Bytes::from(vec![b'f'; 40]);
    let mut keys = Vec::new();
    let mut full_batches = 0;
    while full_batches < 2 && keys.len() < KEYS_MAX {
        let batch: Vec<Bytes> =
            (keys.len()..).take(16).map(|index| format!("filler{index}").into()).collect();
        let puts = batch.iter().map(|key| server.put(key.clone(), value.clone()));
        full_batches += usize::from(futures::future::join_all(puts).await.contains(&Err(Error::Full)));
        keys.extend(batch);
    }
    keys
}
