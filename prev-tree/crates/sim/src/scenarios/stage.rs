//! Setting the stage: finding a bucket's replicas, and putting them and their boxes in a certain state.

use std::rc::Rc;

use history::Outcome;
use layout::{BoxId, Bucket, Header, Map, SLOT_BYTES, Scratch, Segment, Tier};
use protocol::{Replica, View};
use replica::{Fault, Retry, Step};

use super::{kill_all, put};
use crate::anatomy::Place;
use crate::machine::{Medium, ModelBox};
use crate::pool::{Node, Pool, Role, Software};
use crate::recipe::{Recipe, ms};
use crate::workload::Caller;

/// The id of the pool's first boxes is their index.
pub fn id(index: usize) -> BoxId {
    BoxId(index as u8)
}

/// The index of a box that has no replica.
pub fn idle_box(map: &Map) -> Result<usize, String> {
    let idle = map.members().find(|&(box_id, _)| map.replicas_on(box_id).next().is_none());
    Ok(idle.ok_or("no idle box")?.0.index())
}

pub fn has_replica(map: &Map, model: &ModelBox) -> bool {
    map.find(&model.address).is_some_and(|box_id| map.replicas_on(box_id).next().is_some())
}

/// The box that has one of a bucket's replicas.
pub fn box_of(pool: &Pool, bucket: Bucket, replica: Replica) -> Rc<ModelBox> {
    let map = pool.map().expect("a box shows a map");
    let site = map.partition(bucket.partition).site(replica).expect("the replica exists");
    pool.network.boxes[site.box_id.index()].clone()
}

pub fn first_primary(pool: &Pool, bucket: Bucket) -> Replica {
    pool.map().expect("a box shows a map").group(bucket).primary(View::default())
}

pub fn slot_on(pool: &Pool, model: &ModelBox, bucket: Bucket) -> u64 {
    pool.anatomy(model).slots_of(bucket).next().expect("the box has the bucket")
}

/// The address of a bucket's commit note on the medium, and of its copy in scratch.
pub fn notes_on(pool: &Pool, model: &ModelBox, bucket: Bucket) -> (u64, Option<u64>) {
    let Place::Head { array, index } = pool.anatomy(model).place(slot_on(pool, model, bucket)) else {
        unreachable!("a slot begins with its head")
    };
    (pool.plan.note(array, index), Scratch::of(model.greeting()).note(&pool.plan.geometry, array, index))
}

/// As a restart would, or a box that goes back with its memory to before its first note.
pub fn wipe_note_copies(model: &ModelBox) {
    let greeting = model.greeting();
    model.store(Scratch::of(greeting).notes_start, &vec![0; greeting.bulk_bytes as usize]);
}

/// As the scrub does with an empty state.
pub async fn fold(caller: &Caller, bucket: Bucket) {
    let fold = async |step: &Step| {
        step.hear_all().await;
        replica::register::fold(step).await
    };
    in_steps(caller, bucket, fold).await;
}

pub fn header_on(pool: &Pool, model: &ModelBox, bucket: Bucket) -> Option<Header> {
    pool.anatomy(model).header(bucket, model.word(slot_on(pool, model, bucket)))
}

/// The least damage that the mender cannot undo. Doing it again undoes it.
pub fn flip_two_bits(model: &ModelBox, address: u64) {
    [0, 1].into_iter().for_each(|bit| model.medium.borrow_mut().flip(address, bit));
}

/// The slot still tells the rank.
pub fn spoil_head(pool: &Pool, model: &ModelBox, bucket: Bucket) {
    pool.auditor.damaged.borrow_mut().push(model.address.clone());
    flip_two_bits(model, slot_on(pool, model, bucket));
}

/// The slot tells nothing any more.
pub fn wipe_slot(pool: &Pool, model: &ModelBox, bucket: Bucket) {
    pool.auditor.damaged.borrow_mut().push(model.address.clone());
    let slot = slot_on(pool, model, bucket);
    (slot..).step_by(8).take(SLOT_BYTES / 8).for_each(|address| model.damage(address, 0));
}

/// Names a bucket in a box's mailbox, as a server does that has found it damaged.
pub fn report_damage(model: &ModelBox, bucket: Bucket) {
    model.store(Scratch::of(model.greeting()).damage, &(bucket.to_word() + 1).to_le_bytes());
}

/// As an operator does, but without waiting for the outcome.
pub fn leave_request(model: &ModelBox, request: &mender::admin::Request) {
    model.store(Scratch::of(model.greeting()).request, &layout::seal(request));
}

pub fn restart<'a>(pool: &Pool, models: impl IntoIterator<Item = &'a Rc<ModelBox>>) {
    for model in models {
        model.lose_power(&pool.world);
        model.boot(&pool.world);
    }
}

/// Leaves what `ppool trust-disk` does on a box.
pub fn trust(pool: &Pool, model: &ModelBox) {
    let map = pool.map().expect("a box shows a map");
    let member = map.find(&model.address).and_then(|box_id| map.member(box_id)).expect("the box is a member");
    model.store(Scratch::of(model.greeting()).trusted, &member.series.0.to_le_bytes());
}

pub fn image_of(model: &ModelBox) -> Vec<u8> {
    model.medium.borrow().image()
}

pub fn empty_disk(pool: &Pool) -> Vec<u8> {
    vec![0; pool.recipe.region_bytes as usize]
}

/// Stops a box, and gives it another disk.
pub fn roll_back(pool: &Pool, model: &ModelBox, image: Vec<u8>) {
    model.lose_power(&pool.world);
    model.medium.replace(Medium::new(image));
    pool.auditor.one_lost.set(true);
}

/// Takes a box's segments off the free list, as `holder` might, but for those that `spare` accepts.
pub fn hog(pool: &Pool, holder: &Caller, model: &ModelBox, mut spare: impl FnMut(Tier) -> bool) {
    let era = holder.server.node().era();
    let lease = era.map.find(&model.address).and_then(|box_id| era.lease(box_id));
    let held = Segment::Held(lease.expect("the server has a lease").pass).to_word();
    for (index, segment) in (0..).zip(pool.anatomy(model).segments()) {
        if matches!(segment, Segment::Ready { tier, .. } if !spare(tier)) {
            model.store(pool.plan.segment_word(index), &held.to_le_bytes());
        }
    }
}

/// A pool with one bucket, whose boxes are not rebuilt elsewhere.
pub fn one_partition(recipe: &mut Recipe) {
    (recipe.geometry.partitions, recipe.geometry.buckets_per_partition) = (1, 1);
    recipe.mender.rebuild_after = ms(60_000);
}

/// A pool with room for about 500 KB of values on each box.
pub fn make_roomy(recipe: &mut Recipe, boxes: usize, partitions: u32) {
    recipe.boxes = boxes;
    recipe.region_bytes = (32 << 10) + 128 * (4096 + 136);
    recipe.geometry.partitions = partitions;
    recipe.geometry.arrays = partitions + 1;
    recipe.geometry.buckets_per_partition = 128;
    recipe.geometry.segment_bytes = 4096;
    recipe.meta.marks_max = 1000;
    recipe.mender.wait_for_third = ms(10);
    recipe.mender.rebuild_after = ms(60_000);
}

/// Starts a mender that scrubs once, and that tries a job for five seconds.
pub fn start_dogged_mender(pool: &Rc<Pool>, adjust: impl FnOnce(&mut mender::Config)) -> Rc<Node> {
    let mut recipe = pool.recipe.clone();
    recipe.mender = mender::Config {
        scrub_rest: ms(60_000),
        scrub_bytes_per_s: 1 << 30,
        rebuild_after: ms(60_000),
        timeout: ms(5000),
        timing: replica::Timing { release_after: ms(5000), ..recipe.client.timing.clone() },
        ..recipe.mender
    };
    adjust(&mut recipe.mender);
    pool.launch(Role::Mender, &recipe)
}

pub fn leading_mender(pool: &Pool) -> Option<Rc<Node>> {
    let leads =
        |node: &Rc<Node>| matches!(&*node.software.borrow(), Software::Mender(it) if it.report().leading);
    pool.with_role(Role::Mender).into_iter().find(leads)
}

pub async fn in_steps<T>(
    caller: &Caller,
    bucket: Bucket,
    attempt: impl AsyncFn(&Step) -> Result<T, Fault>,
) -> T {
    Retry::mending(caller.server.node(), bucket, ms(600)).run(attempt).await.expect("the replicas answer")
}

/// Gives one replica of a key's bucket what `change` makes of its header, as a writer that then died might.
pub async fn tamper(caller: &Caller, bucket: Bucket, replica: Replica, change: impl Fn(&mut Header)) {
    let swap = async |step: &Step| {
        step.ask(replica.into());
        step.hear(replica.into()).await;
        step.summary(replica).ok_or(Fault::Silent)?;
        let mut header = step.record(replica, false).await?.header.clone();
        change(&mut header);
        step.replace(replica, &header.state, header.promised, Tier::Settle, &[]).await
    };
    in_steps(caller, bucket, swap).await;
}

/// The primary and the followers of a bucket's latest state.
pub async fn roles(caller: &Caller, bucket: Bucket) -> (Replica, [Replica; 2]) {
    let look = async |step: &Step| {
        step.hear_all().await;
        let view = step.heard().latest()?.view;
        Ok((step.group().primary(view), step.group().followers(view)))
    };
    in_steps(caller, bucket, look).await
}

/// Puts key 0 with no mender about. Returns its bucket, and the bucket's primary and followers.
pub async fn lone_key(pool: &Pool, caller: &Caller) -> (Bucket, Replica, [Replica; 2]) {
    kill_all(pool, Role::Mender);
    assert!(matches!(put(pool, caller, 0).await, Outcome::Done(_)));
    pool.world.sleep(ms(100)).await;
    let (bucket, _) = pool.plan.geometry.locate(&pool.workload.name(0));
    let (primary, followers) = roles(caller, bucket).await;
    (bucket, primary, followers)
}

/// With a witness-only box, two replicas also go ahead of a third that is merely slow.
pub fn choose_witnesses(recipe: &mut Recipe, has_witness_boxes: bool) {
    recipe.has_witness_boxes = has_witness_boxes;
    if has_witness_boxes {
        recipe.mender.wait_for_third = ms(10);
    }
}
