//! An operator gives up writes of a tag's bucket, and a box that had missed them has a later key of the tag.

use bytes::Bytes;

use super::*;

/// What the box that is left has missed.
#[derive(Clone, Copy, PartialEq)]
enum Missed {
    Overflow,
    /// It has the flag, and the key's former value.
    Departure,
    /// It has the flag and the delete, but not the look that has recorded the key's lift.
    Lift,
}

struct Scene {
    key: String,
    /// The key's last.
    version: Option<client::Version>,
    boxes: [Rc<ModelBox>; 3],
}

/// Afterwards no mender runs, the first `old` boxes are on disks from before, and the last has only missed some writes.
async fn sell_a_seat(pool: &Rc<Pool>, caller: &Caller, missed: Missed, old: usize) -> Result<Scene, String> {
    let (server, key) = (&caller.server, key_apart(pool));
    let boxes = boxes_of(pool, caller, pool.plan.geometry.locate(b"{t}").0).await;
    if missed != Missed::Overflow {
        said(server.put(&key, "free").await)?;
        fill(server, 3).await?;
    }
    if missed == Missed::Lift {
        said(server.delete(&key).await)?;
    }
    pool.world.sleep(ms(200)).await;
    kill_all(pool, Role::Mender);
    let images = Vec::from_iter(boxes[..old].iter().map(|model| image_of(model)));
    let leave = async {
        for _ in 0..10 {
            fill(server, 3).await?;
        }
        said(server.delete(&key).await)?;
        value(server, &key).await
    };
    without(pool, caller, &boxes[2], leave).await?;
    let version = said(server.put_if(&key, "sold", Expiry::Never, Condition::Absent).await)?;
    pool.world.sleep(ms(200)).await;
    boxes[old..2].iter().for_each(|model| model.lose_power(&pool.world));
    for (model, image) in boxes.iter().zip(images) {
        roll_back(pool, model, image);
        model.boot(&pool.world);
    }
    Ok(Scene { key, version, boxes })
}

async fn listed(server: &Server, key: &str) -> Result<usize, String> {
    let (mut cursor, mut count) = (None, 0);
    while cursor != Some(0) {
        let (next, keys) = said(server.scan(cursor.unwrap_or(0), 100).await)?;
        (cursor, count) = (Some(next), count + keys.iter().filter(|it| **it == key).count());
    }
    Ok(count)
}

async fn exported(server: &Server, key: &str) -> Result<Vec<Bytes>, String> {
    let mut values = Vec::new();
    let take = |name: Bytes, item: client::Item| {
        values.extend((name == key).then_some(item.value));
        true
    };
    server.export(8, take).await.map_err(|error| error.to_string())?;
    Ok(values)
}

async fn all_reads_find(
    pool: &Pool,
    server: &Server,
    key: &str,
    wanted: Option<Bytes>,
) -> Result<(), String> {
    let count = pool.eventually(ms(20_000), async || listed(server, key).await).await?;
    require(count == wanted.iter().count(), "a scan lists a key that no get finds")?;
    require(value(server, key).await? == wanted, "a get finds another value")?;
    require(value(&newcomer(pool).await?, key).await? == wanted, "a newcomer finds another value")?;
    let values = pool.eventually(ms(20_000), async || exported(server, key).await).await?;
    require(values == Vec::from_iter(wanted), &format!("an export has {values:?}"))
}

impl Scene {
    /// The first get that is answered counts. `server` remembers the lost states.
    async fn judge(&self, pool: &Pool, server: &Server, ask: impl Fn()) -> Result<(), String> {
        let ask_and_read = async || {
            ask();
            said(newcomer(pool).await?.get(&self.key).await)
        };
        let found = pool.eventually(ms(60_000), ask_and_read).await?;
        all_reads_find(pool, server, &self.key, found.as_ref().map(|it| it.value.clone())).await?;
        require(found.as_ref().is_some_and(|it| it.value == "sold"), "a sound key is lost")?;
        require(found.map(|it| it.version) >= self.version, "its version has fallen")?;
        said(server.delete(&self.key).await)?;
        // That would be the second overflow of a tag without its flag.
        fill(server, 3).await?;
        all_reads_find(pool, server, &self.key, None).await
    }

    async fn trust(&self, pool: &Rc<Pool>, server: &Server, old: usize) -> Result<(), String> {
        self.boxes[..old].iter().for_each(|model| trust(pool, model));
        start_dogged_mender(pool, |_| ());
        self.judge(pool, server, || ()).await
    }
}

fn trust_one_disk(missed: Missed) {
    play_on(overflow_at_the_third_key, async move |pool, caller| {
        sell_a_seat(pool, &caller, missed, 1).await?.trust(pool, &caller.server, 1).await
    });
}

#[test]
fn a_trusted_disk_that_has_lost_a_flag_leaves_no_outlying_key_behind() {
    trust_one_disk(Missed::Overflow);
}

#[test]
fn a_trusted_disk_does_not_hide_an_outlying_key_behind_its_former_value() {
    trust_one_disk(Missed::Departure);
}

#[test]
fn a_trusted_disk_that_has_lost_a_lift_lowers_no_version() {
    trust_one_disk(Missed::Lift);
}

#[test]
fn boxes_that_are_given_up_with_a_flag_leave_no_outlying_key_behind() {
    let five_boxes = |recipe: &mut Recipe| {
        overflow_at_the_third_key(recipe);
        recipe.boxes = 5;
    };
    for missed in [Missed::Overflow, Missed::Departure] {
        play_on(five_boxes, async move |pool, caller| {
            let scene = sell_a_seat(pool, &caller, missed, 0).await?;
            start_dogged_mender(pool, |_| ());
            pool.auditor.disks.may_keep_one.set(true);
            pool.world.sleep(ms(3000)).await;
            let lost = Vec::from_iter(scene.boxes[..2].iter().map(|it| it.address.clone()));
            let given_up = mender::admin::give_up(pool.operator(), &pool.addresses(), &lost).await;
            given_up.map_err(|error| error.to_string())?;
            scene.judge(pool, &caller.server, || ()).await
        });
    }
}

/// The scrub could undo the flipped bit, and the bucket would then serve with the key's former value.
#[test]
fn a_damaged_bucket_of_a_fork_hides_no_outlying_key() {
    play_on(overflow_at_the_third_key, async |pool, caller| {
        let scene = sell_a_seat(pool, &caller, Missed::Departure, 1).await?;
        let ([old, third, lagging], bucket) = (&scene.boxes, pool.plan.geometry.locate(b"{t}").0);
        pool.auditor.damaged.borrow_mut().push(lagging.address.clone());
        let head = slot_on(pool, lagging, bucket);
        lagging.medium.borrow_mut().flip(head, 0);
        trust(pool, old);
        start_dogged_mender(pool, |_| ());
        await_map(pool, "history does not fork", |map| !has_replica(map, third)).await?;
        third.boot(&pool.world);
        let salvage = || leave_request(lagging, &Wish::Salvage { buckets: vec![bucket.to_word()] });
        scene.judge(pool, &caller.server, salvage).await
    });
}

/// Three replicas are a quorum though none is active, so they serve without a fork.
#[test]
#[should_panic(expected = "a scan lists a key that no get finds")]
fn two_trusted_disks_that_have_lost_a_flag_leave_no_outlying_key_behind() {
    play_on_seeds(1, overflow_at_the_third_key, async |pool, caller| {
        sell_a_seat(pool, &caller, Missed::Overflow, 2).await?.trust(pool, &caller.server, 2).await
    });
}
