//! What a salvage keeps. In each script two keys of one tag change together, and the first one's new value is damaged.

use bytes::Bytes;
use history::{Change, Condition};
use mender::admin::LostBucket;
use replica::split::{Split, bear, freeze};

use super::growth::{first_key_in, leave_a_child_unborn, one_partition_of_many_keys};
use super::*;

type Pair = [Key; 2];

const PAIR: Pair = [0, 1];

async fn put_both(pool: &Pool, caller: &Caller, pair: Pair) -> Outcome {
    let put = |key| (key, Change::Put { value: pool.workload.fresh_value(), expires_at_ms: None });
    pool.workload.call(caller, Request::Update { changes: pair.map(put).into() }).await
}

/// Read past the history, for a salvaged key may go back in time.
async fn values(pool: &Pool, caller: &Caller, pair: Pair) -> Result<[Option<Bytes>; 2], String> {
    let get = async |key| {
        let item = caller.server.get(&pool.workload.name(key)).await.map_err(|error| error.to_string())?;
        Ok::<_, String>(item.map(|item| item.value))
    };
    Ok([get(pair[0]).await?, get(pair[1]).await?])
}

pub(super) fn spoil_value(pool: &Pool, model: &ModelBox, bucket: Bucket, key: Key) -> Result<(), String> {
    let state = header_on(pool, model, bucket).ok_or("no record")?.state;
    let fingerprint = pool.plan.geometry.fingerprint(&pool.workload.name(key));
    pool.auditor.damaged.borrow_mut().push(model.address.clone());
    flip_two_bits(model, state.parts(fingerprint).next().ok_or("the key is not there")?.address);
    Ok(())
}

/// The boxes of a bucket's primary and of its followers.
pub async fn boxes_of(pool: &Pool, caller: &Caller, bucket: Bucket) -> [Rc<ModelBox>; 3] {
    let (primary, [first, second]) = roles(caller, bucket).await;
    [primary, first, second].map(|replica| box_of(pool, bucket, replica))
}

/// Runs `calls` while the caller cannot reach `lagging`. What it has sent there never arrives.
pub async fn without<T>(
    pool: &Pool,
    caller: &Caller,
    lagging: &ModelBox,
    calls: impl Future<Output = T>,
) -> T {
    pool.network.cut(Some(caller.process.clone()), Some(lagging.process()), pool.world.now() + ms(2000));
    let outcome = calls.await;
    pool.anatomy(lagging).revoke_servers();
    pool.world.sleep(ms(2100)).await;
    outcome
}

fn replace_disk(pool: &Pool, model: &ModelBox) {
    roll_back(pool, model, empty_disk(pool));
    model.boot(&pool.world);
}

pub async fn mend_what_can_be(pool: &Rc<Pool>) -> Result<(), String> {
    start_dogged_mender(pool, |config| config.wait_for_third = ms(500));
    pool.world.sleep(ms(5000)).await;
    all_active(pool).await
}

/// Returns what the operator is told.
pub async fn salvage(pool: &Pool, bucket: Bucket) -> Result<LostBucket, String> {
    let told = Cell::new(None);
    // The command's own lease may be revoked by the fence, and it then says to try again.
    let salvage = async || {
        let report = mender::admin::check(pool.operator(), &pool.addresses()).await;
        let lost = report.map_err(|error| error.to_string())?.lost_buckets.pop();
        told.set(told.take().or(lost));
        let outcome = mender::admin::salvage(pool.operator(), &pool.addresses(), &[bucket], drop).await;
        outcome.map_err(|error| error.to_string())
    };
    pool.eventually(ms(20_000), salvage).await?;
    told.take().ok_or("the bucket is not lost, so this shows nothing".into())
}

/// The change reaches only the primary before a power loss on all boxes. Nothing that was acknowledged is harmed, so both
/// keys must have their old values.
fn after_an_uncommitted_change(one_was_never_written: bool, one_is_moving: bool) {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        recipe.boxes = 3 + usize::from(one_is_moving);
    };
    play_on(adjust, async move |pool, caller| {
        let bucket = Bucket::default();
        kill_all(pool, Role::Mender);
        let [primary, followers @ ..] = boxes_of(pool, &caller, bucket).await;
        if one_was_never_written {
            followers[1].lose_power(&pool.world);
        }
        done(put_both(pool, &caller, PAIR).await)?;
        pool.world.sleep(ms(100)).await;
        let acknowledged = values(pool, &caller, PAIR).await?;
        let (watched, cut) = (primary.clone(), followers.clone());
        let power_loss = upon(pool, move |pool, access, place| {
            let strikes = Rc::ptr_eq(access.target, &watched) && swaps_head(access, place);
            strikes.then(|| cut.iter().for_each(|model| model.lose_power(&pool.world))).is_some()
        });
        futures::join!(power_loss, put_both(pool, &caller, PAIR)).0?;
        spoil_value(pool, &primary, bucket, PAIR[0])?;
        restart(pool, [&primary]);
        followers.iter().for_each(|model| model.boot(&pool.world));
        mend_what_can_be(pool).await?;
        if one_is_moving {
            ask(pool, Wish::Drain { address: followers[0].address.clone() }).await?;
            let moves = |map: &Map| map.partitions[0].membership.moving().is_some();
            await_map(pool, "no move begins", moves).await?;
        }
        let told = salvage(pool, bucket).await?;
        require(told.older_keys.len() == 2, &format!("the operator is told: {told}"))?;
        require(values(pool, &caller, PAIR).await? == acknowledged, "an acknowledged value is gone")
    });
}

#[test]
fn salvage_passes_over_a_damaged_state_that_was_never_committed() {
    after_an_uncommitted_change(false, false);
}

#[test]
fn salvage_takes_a_replica_that_was_never_written_for_a_witness() {
    after_an_uncommitted_change(true, false);
}

#[test]
fn salvage_does_not_count_a_replica_that_is_moving_in() {
    after_an_uncommitted_change(false, true);
}

/// The change is committed without one follower. The other follower's copy is damaged too, or it loses its disk.
fn after_a_committed_change(loses_its_disk: bool) {
    play_on(one_partition, async move |pool, caller| {
        let (bucket, ..) = lone_key(pool, &caller).await;
        let [primary, follower, lagging] = boxes_of(pool, &caller, bucket).await;
        let [old, _] = values(pool, &caller, PAIR).await?;
        let change = async {
            done(put_both(pool, &caller, PAIR).await)?;
            values(pool, &caller, PAIR).await
        };
        let [_, new] = without(pool, &caller, &lagging, change).await?;
        spoil_value(pool, &primary, bucket, PAIR[0])?;
        if loses_its_disk {
            replace_disk(pool, &follower);
        } else {
            spoil_value(pool, &follower, bucket, PAIR[0])?;
        }
        mend_what_can_be(pool).await?;
        let told = salvage(pool, bucket).await?;
        require(values(pool, &caller, PAIR).await? == [old, new], "a value that could be read is gone")?;
        let lists = [&told.older_keys, &told.readable_keys, &told.unreadable_keys].map(|keys| keys.concat());
        require(lists == [r#""{tag0}0""#, r#""{tag0}1""#, ""], &format!("the operator is told: {told}"))
    });
}

#[test]
fn salvage_gives_a_key_the_newest_value_that_can_be_read() {
    after_a_committed_change(false);
}

#[test]
fn salvage_takes_no_rebuilt_replica_for_a_witness() {
    after_a_committed_change(true);
}

/// A child is born without one follower, and its second key is deleted. The parent still has both keys.
#[test]
fn salvage_amid_a_split_reads_the_parent_and_brings_back_no_deleted_key() {
    play_on(one_partition_of_many_keys, async |pool, caller| {
        let first = first_key_in(pool, 1);
        let pair = [first, first + 1];
        done(put_both(pool, &caller, pair).await)?;
        let [kept, _] = values(pool, &caller, pair).await?;
        let child = leave_a_child_unborn(pool, &caller).await?;
        pool.world.sleep(ms(100)).await;
        let [primary, follower, lagging] = boxes_of(pool, &caller, child).await;
        let birth_and_delete = async {
            let split = Split::new(child, 1);
            let load = in_steps(&caller, Bucket::default(), async |step| freeze(step, &split).await).await;
            in_steps(&caller, child, async |step| bear(step, &split, &load, Tier::Put).await).await;
            pool.workload.call(&caller, Request::Delete { key: pair[1], condition: Condition::Present }).await
        };
        done(without(pool, &caller, &lagging, birth_and_delete).await)?;
        spoil_value(pool, &primary, child, pair[0])?;
        replace_disk(pool, &follower);
        mend_what_can_be(pool).await?;
        salvage(pool, child).await?;
        let found = values(pool, &caller, pair).await?;
        require(found[1].is_none(), "a deleted key is back")?;
        require(found[0] == kept, "a key that the parent had is gone")
    });
}

/// Damages the only value of key 0 on every box. No mender runs.
async fn lose_a_value(pool: &Pool, caller: &Caller) -> Result<Bucket, String> {
    let (bucket, ..) = lone_key(pool, caller).await;
    pool.network.boxes.iter().try_for_each(|model| spoil_value(pool, model, bucket, 0))?;
    Ok(bucket)
}

/// The command is ended as soon as it has left its request.
#[test]
fn an_interrupted_salvage_has_named_its_keys() {
    play_on(one_partition, async |pool, caller| {
        let bucket = lose_a_value(pool, &caller).await?;
        let (mut told, addresses) = (Vec::new(), pool.addresses());
        let buckets = [bucket];
        let command = mender::admin::salvage(pool.operator(), &addresses, &buckets, |lost| told.push(lost));
        let has_mail = |model: &Rc<ModelBox>| model.word(layout::Scratch::of(model.greeting()).request) != 0;
        let is_posted = async {
            while !pool.network.boxes.iter().any(has_mail) {
                pool.world.sleep(ms(1)).await;
            }
        };
        drop(futures::future::select(Box::pin(command), Box::pin(is_posted)).await);
        require(told.iter().any(|lost| lost.unreadable_keys.len() == 1), "the key was not named")
    });
}

/// The bucket has been written as often as it could be in a few weeks, and nothing is left to say so.
#[test]
fn versions_go_on_rising_after_the_loss_of_a_busy_bucket() {
    play_on(one_partition, async |pool, caller| {
        let (bucket, primary, [first, second]) = lone_key(pool, &caller).await;
        let (seq, floor) = (1 << 41, caller.server.node().map().partition(bucket.partition).floor);
        for replica in [primary, first, second] {
            tamper(&caller, bucket, replica, |header| header.state.rank.seq = seq).await;
        }
        for model in &pool.network.boxes {
            wipe_slot(pool, model, bucket);
        }
        start_dogged_mender(pool, |_| ());
        salvage(pool, bucket).await?;
        let name = pool.workload.name(0);
        caller.server.put(name.clone(), "new").await.map_err(|error| error.to_string())?;
        let item = caller.server.get(&name).await.map_err(|error| error.to_string())?;
        require(
            item.is_some_and(|item| item.version > layout::Version::first_of(floor, seq)),
            "a version has gone back",
        )
    });
}

#[test]
fn a_salvage_waits_for_a_lease_that_comes_late() {
    play_on_seeds(3, one_partition, async |pool, caller| {
        let (bucket, ..) = lone_key(pool, &caller).await;
        pool.network.boxes[..2].iter().for_each(|model| wipe_slot(pool, model, bucket));
        kill_all(pool, Role::Meta);
        start_dogged_mender(pool, |config| config.patience = ms(2000));
        pool.world.sleep(ms(2000)).await;
        pool.network.boxes[2].process().pause_until(pool.world.now() + ms(1400));
        let mut lost = 0;
        let outcome =
            mender::admin::salvage(pool.operator(), &pool.addresses(), &[bucket], |_| lost += 1).await;
        outcome.map_err(|error| error.to_string())?;
        require(lost == 1, "the bucket is not lost, so this shows nothing")?;
        values(pool, &caller, PAIR).await.map(drop)
    });
}
