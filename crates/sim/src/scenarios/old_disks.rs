//! An image with a good stamp, while the only other box that has the last write is out. Each script leaves one way
//! to tell, or none.

use std::time::Duration;

use mender::admin;

use super::*;
use crate::machine::Medium;

/// Stamps are so rare that an image and a write fit between two.
fn believing(recipe: &mut Recipe) {
    one_partition(recipe);
    recipe.mender.wait_for_third = Some(ms(50));
    (recipe.mender.round_every, recipe.mender.quiet_round_every) = (ms(200), ms(200));
    recipe.mender.patience = ms(400);
}

/// The boxes of the one partition, and an image of `old` that lacks a write which `lagging` has missed too.
struct Scene {
    old: Rc<ModelBox>,
    lagging: Rc<ModelBox>,
    third: Rc<ModelBox>,
    image: Vec<u8>,
}

/// `lagging` is cut off until a second after the write, and the image is from `age` before the write.
async fn miss_a_write(pool: &Rc<Pool>, caller: &Caller, age: usize) -> Result<Scene, String> {
    miss_a_write_among(pool, caller, age, Replica::POSITIONS).await
}

async fn miss_a_write_among(
    pool: &Rc<Pool>,
    caller: &Caller,
    age: usize,
    cast: [Replica; 3],
) -> Result<Scene, String> {
    let [old, lagging, third] = cast.map(|it| box_of(pool, Bucket::default(), it));
    let old_id = pool.map().and_then(|map| map.find(&old.address)).ok_or("the box is no member")?;
    done(put(pool, caller, 0).await)?;
    pool.world.sleep(ms(500)).await;
    pool.network.cut(None, Some(lagging.process()), pool.world.now() + ms(3000 + age));
    pool.network.reset(ms(0), |_, to| Rc::ptr_eq(to, &lagging.process()));
    pool.world.sleep(ms(2000)).await;
    // A patrol that comes by makes the mender a witness.
    let has_seen = Rc::new(Cell::new(false));
    let (sees, watched) = (has_seen.clone(), old.clone());
    drop(upon(pool, move |_, access, place| {
        let is_step = matches!(place, Place::Head { .. }) && access.whole.span().1 == layout::SLOT_BYTES;
        let is_there = is_from(access, Role::Mender) && Rc::ptr_eq(access.target, &watched);
        sees.update(|so_far| so_far || (is_there && (is_step || place == Place::Notch)));
        false
    }));
    loop {
        if has_seen.replace(false) {
            pool.network.cut(None, Some(lagging.process()), pool.world.now() + ms(1000 + age));
        }
        let (image, stamp) = (image_of(&old), pool.anatomy(&old).stamp(old_id));
        pool.world.sleep(ms(age)).await;
        done(put(pool, caller, 0).await)?;
        // What follows the answer gets a moment.
        pool.world.sleep(ms(10)).await;
        if age > 0 || (pool.anatomy(&old).stamp(old_id) == stamp && !has_seen.get()) {
            return Ok(Scene { old, lagging, third, image });
        }
    }
}

impl Scene {
    fn restart_on_the_image(&self, pool: &Pool) {
        self.third.lose_power(&pool.world);
        roll_back(pool, &self.old, self.image.clone());
        self.old.boot(&pool.world);
    }

    /// A script that lets `lagging` catch up loses nothing, and so shows nothing.
    fn require_a_lag(&self, pool: &Pool) -> Result<(), String> {
        let rank = |model| header_on(pool, model, Bucket::default()).map(|it| it.state.rank);
        require(rank(&self.lagging) < rank(&self.third), "no box lags")
    }

    /// Starts the old disk again until its boot has the same mark as `former`.
    fn draw_a_boot_like(&self, pool: &Pool, former: fabric::BootId) {
        loop {
            restart(pool, [&self.old]);
            if layout::BootMark::of(self.old.greeting().boot) == layout::BootMark::of(former) {
                return;
            }
        }
    }

    /// Wipes the third box's note of the old disk's notch.
    fn wipe_the_note(&self, pool: &Pool) {
        let box_id = pool.map().and_then(|map| map.find(&self.old.address)).expect("it is a member");
        self.third.damage(place_of_note(pool, box_id), 0);
    }

    /// As a machine that is restored with its memory: it keeps its boot id, and loses its connections.
    fn wake_on_the_image(&self, pool: &Pool) {
        pool.network.reset(ms(0), |_, to| Rc::ptr_eq(to, &self.old.process()));
        self.old.medium.replace(Medium::new(self.image.clone()));
        pool.auditor.one_lost.set(true);
    }
}

fn place_of_note(pool: &Pool, box_id: layout::BoxId) -> u64 {
    layout::NotchNote::address(pool.recipe.region_bytes, box_id)
}

async fn new_server(pool: &Rc<Pool>) -> Result<Caller, String> {
    let server = pool.start(Role::Server);
    pool.eventually(ms(5000), async || server.caller().ok_or("a server cannot connect".into())).await
}

/// Reads through a server that knows nothing, and then starts the third box. The history judges the answers.
async fn read_and_recover(pool: &Rc<Pool>, scene: &Scene) -> Result<(), String> {
    pool.world.sleep(ms(4000)).await;
    get(pool, &new_server(pool).await?, 0).await;
    scene.third.boot(&pool.world);
    recovers(pool).await
}

async fn status_names(pool: &Pool, model: &ModelBox, why: &str) -> Result<(), String> {
    let said = admin::doubted_disks(&*pool.operator(), &pool.addresses()).await.concat();
    require(
        said.contains(why) && said.contains(&format!("trust-disk {}", model.address)),
        &format!("status: {said}"),
    )
}

async fn is_served(pool: &Rc<Pool>) -> Result<(), String> {
    let reader = new_server(pool).await?;
    pool.eventually(ms(5000), async || done(get(pool, &reader, 0).await)).await
}

#[test]
fn a_server_exposes_an_image_that_lacks_its_write() {
    play_on(believing, async |pool, caller| {
        let scene = miss_a_write(pool, &caller, 0).await?;
        scene.restart_on_the_image(pool);
        pool.world.sleep(ms(4000)).await;
        get(pool, &caller, 0).await;
        // What it knew outlives it, the mender, and another restart.
        kill_all(pool, Role::Server);
        restart(pool, [&scene.old]);
        read_and_recover(pool, &scene).await
    });
}

#[test]
fn a_server_exposes_an_image_that_lacks_what_it_has_read() {
    play_on(believing, async |pool, caller| {
        let reader = new_server(pool).await?;
        let scene = miss_a_write(pool, &caller, 0).await?;
        pool.kill(&pool.with_role(Role::Server)[0]);
        done(get(pool, &reader, 0).await)?;
        scene.require_a_lag(pool)?;
        scene.restart_on_the_image(pool);
        pool.world.sleep(ms(4000)).await;
        get(pool, &reader, 0).await;
        read_and_recover(pool, &scene).await
    });
}

/// The third box is up, but its bucket tells nothing.
#[test]
fn a_stamp_from_a_time_without_a_mender_does_not_overrule_damage() {
    play_on(believing, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let scene = miss_a_write(pool, &caller, 300).await?;
        kill_all(pool, Role::Server);
        wipe_slot(pool, &scene.third, Bucket::default());
        roll_back(pool, &scene.old, scene.image.clone());
        scene.old.boot(&pool.world);
        pool.start(Role::Mender);
        pool.world.sleep(ms(4000)).await;
        done_or_corrupt(get(pool, &new_server(pool).await?, 0).await)
    });
}

#[test]
fn a_stamp_from_a_time_without_a_mender_is_not_believed() {
    play_on(believing, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let scene = miss_a_write(pool, &caller, 300).await?;
        kill_all(pool, Role::Server);
        scene.restart_on_the_image(pool);
        pool.start(Role::Mender);
        read_and_recover(pool, &scene).await
    });
}

#[test]
fn a_mender_that_was_paused_has_not_seen_a_box_go() {
    play_on(believing, async |pool, caller| {
        pool.with_role(Role::Mender)[0].process.pause_until(pool.world.now() + ms(5000));
        let scene = miss_a_write(pool, &caller, 300).await?;
        kill_all(pool, Role::Server);
        scene.restart_on_the_image(pool);
        pool.world.sleep(ms(2000)).await;
        read_and_recover(pool, &scene).await
    });
}

/// Pauses the mender as one of its stamps reaches `model`.
fn pause_amid_a_stamp(
    pool: &Rc<Pool>,
    model: &Rc<ModelBox>,
    span: Duration,
) -> impl Future<Output = Result<(), String>> + use<> {
    let model = model.clone();
    upon(pool, move |pool, access, _| {
        let strikes = writes_stamps(access) && Rc::ptr_eq(access.target, &model);
        strikes.then(|| access.sender.pause_until(pool.world.now() + span)).is_some()
    })
}

/// Starts a box again on an image from just before a write that `lagging` has missed, with every server gone.
async fn go_back_on_a_write(pool: &Rc<Pool>, caller: &Caller) -> Result<Scene, String> {
    let [old, lagging, third] = Replica::POSITIONS.map(|it| box_of(pool, Bucket::default(), it));
    let image = image_of(&old);
    done(put(pool, caller, 0).await)?;
    pool.world.sleep(ms(500)).await;
    kill_all(pool, Role::Server);
    let scene = Scene { old, lagging, third, image };
    scene.restart_on_the_image(pool);
    Ok(scene)
}

/// Keeps the server from the second box for good.
async fn lose_the_second_box(pool: &Rc<Pool>, caller: &Caller) -> Result<(), String> {
    let lagging = box_of(pool, Bucket::default(), Replica::B).process();
    done(put(pool, caller, 0).await)?;
    pool.network.cut(Some(caller.process.clone()), Some(lagging), pool.world.now() + ms(60_000));
    pool.world.sleep(ms(1500)).await;
    Ok(())
}

/// The pause is shorter than the time that a silent box gets.
#[test]
fn a_mender_that_was_paused_amid_a_verb_has_not_seen_a_box_go() {
    let adjust = |recipe: &mut Recipe| {
        believing(recipe);
        recipe.mender.patience = ms(1000);
    };
    play_on(adjust, async |pool, caller| {
        lose_the_second_box(pool, &caller).await?;
        pause_amid_a_stamp(pool, &box_of(pool, Bucket::default(), Replica::A), ms(1800)).await?;
        pool.world.sleep(ms(800)).await;
        let scene = go_back_on_a_write(pool, &caller).await?;
        pool.world.sleep(ms(2000)).await;
        read_and_recover(pool, &scene).await
    });
}

/// Cuts the mender off from these boxes, and lets one of them go back after three seconds.
async fn go_back_out_of_sight(pool: &Rc<Pool>, caller: &Caller, hidden: &[Replica]) -> Result<(), String> {
    lose_the_second_box(pool, caller).await?;
    let mender = pool.with_role(Role::Mender)[0].process.clone();
    for &replica in hidden {
        let model = box_of(pool, Bucket::default(), replica);
        pool.network.cut(Some(mender.clone()), Some(model.process()), pool.world.now() + ms(4000));
    }
    pool.world.sleep(ms(3000)).await;
    let scene = go_back_on_a_write(pool, caller).await?;
    pool.world.sleep(ms(2000)).await;
    read_and_recover(pool, &scene).await
}

#[test]
fn a_mender_that_was_cut_off_from_a_box_has_not_seen_it_go() {
    let adjust = |recipe: &mut Recipe| {
        believing(recipe);
        // Or a patrol would copy the write.
        (recipe.mender.scrub_rest, recipe.mender.quiet_rest) = (ms(8000), ms(8000));
    };
    play_on(adjust, async |pool, caller| go_back_out_of_sight(pool, &caller, &[Replica::A]).await);
}

/// Both boxes that are left have restarted, but their stamps are far apart.
#[test]
fn without_the_catalog_only_boxes_that_went_down_together_are_believed() {
    play_on(believing, async |pool, caller| {
        box_of(pool, Bucket::default(), Replica::B).lose_power(&pool.world);
        pool.world.sleep(ms(2000)).await;
        let scene = miss_a_write(pool, &caller, 1000).await?;
        [Role::Server, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
        pool.catalog.keep_memos(0);
        scene.restart_on_the_image(pool);
        scene.lagging.boot(&pool.world);
        pool.start(Role::Mender);
        read_and_recover(pool, &scene).await
    });
}

/// Both boxes that are left have restarted, and one has the last stamp of all. But the other had gone before.
#[test]
fn boxes_that_went_down_one_after_the_other_have_had_no_power_loss() {
    play_on(believing, async |pool, caller| {
        box_of(pool, Bucket::default(), Replica::B).lose_power(&pool.world);
        pool.world.sleep(ms(1100)).await;
        kill_all(pool, Role::Mender);
        let scene = miss_a_write(pool, &caller, 300).await?;
        kill_all(pool, Role::Server);
        scene.restart_on_the_image(pool);
        scene.lagging.boot(&pool.world);
        pool.start(Role::Mender);
        read_and_recover(pool, &scene).await
    });
}

#[test]
fn two_boxes_serve_after_a_power_loss_whether_the_third_went_before_it_or_in_it() {
    for head_start in [0, 2000] {
        play_on(believing, async move |pool, caller| {
            let boxes = &pool.network.boxes;
            done(put(pool, &caller, 0).await)?;
            pool.world.sleep(ms(500) + pool.world.dice.up_to(ms(200))).await;
            boxes[0].lose_power(&pool.world);
            pool.world.sleep(ms(head_start)).await;
            [Role::Server, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
            restart(pool, &boxes[1..]);
            pool.start(Role::Mender);
            is_served(pool).await
        });
    }
}

/// After a power loss, the mender has stamped two boxes and opened neither, when one of them restarts again.
#[test]
fn a_box_that_is_yet_to_be_opened_shows_no_second_power_loss() {
    for nth in 1..=6 {
        play_on(believing, async move |pool, caller| {
            let (world, boxes) = (&pool.world, &pool.network.boxes);
            done(put(pool, &caller, 0).await)?;
            world.sleep(ms(500)).await;
            boxes[0].lose_power(world);
            restart(pool, &boxes[1..]);
            let (last, stamps) = (boxes[2].clone(), Cell::new(0));
            let goes_again = upon(pool, move |pool, access, _| {
                let is_stamp = writes_stamps(access) && Rc::ptr_eq(access.target, &last);
                stamps.update(|count| count + u32::from(is_stamp));
                // To cut its power here would leave it the connection that is being served.
                let hangs = || last.process().pause_until(pool.world.now() + ms(60_000));
                (is_stamp && stamps.get() == nth).then(hangs).is_some()
            });
            goes_again.await?;
            boxes[2].lose_power(world);
            world.sleep(ms(300)).await;
            [&boxes[0], &boxes[2]].iter().for_each(|model| model.boot(world));
            // Until both have been judged, the map may call them active.
            world.sleep(ms(4000)).await;
            all_active(pool).await?;
            let doubt = |map: &Map| map.member(map.find(&boxes[0].address)?)?.doubt;
            let was_doubted = pool.auditor.shown.borrow().values().any(|map| doubt(map).is_some());
            require(!was_doubted, "a box that the mender saw go is doubted")
        });
    }
}

#[test]
fn a_disk_that_its_box_knows_for_a_copy_is_not_believed() {
    play_on(believing, async |pool, caller| {
        let scene = miss_a_write(pool, &caller, 0).await?;
        kill_all(pool, Role::Server);
        scene.old.origin.set(1);
        scene.restart_on_the_image(pool);
        read_and_recover(pool, &scene).await
    });
}

/// Nobody is left who has heard of the write, and the mender has seen the box go. No design can tell this from a run in
/// which the write never began: see `journal/bug-old-disk-is-believed.md`.
#[test]
#[should_panic(expected = "StaleRead")]
fn an_image_that_nobody_in_reach_can_tell_from_the_right_disk_is_not_believed() {
    play_on(believing, async |pool, caller| {
        let scene = miss_a_write(pool, &caller, 0).await?;
        kill_all(pool, Role::Server);
        scene.restart_on_the_image(pool);
        pool.world.sleep(ms(4000)).await;
        done(get(pool, &new_server(pool).await?, 0).await)
    });
}

/// The writer reaches no box that the mender does, so to the mender this is two boxes that have lost power.
#[test]
#[should_panic(expected = "StaleRead")]
fn an_image_from_the_far_side_of_a_split_network_is_not_believed() {
    play_on(believing, async |pool, caller| {
        go_back_out_of_sight(pool, &caller, &[Replica::A, Replica::C]).await
    });
}

/// All stamps stopped together, and both boxes that are left have restarted.
#[test]
#[should_panic(expected = "StaleRead")]
fn an_image_from_before_what_looks_like_a_power_loss_is_not_believed() {
    play_on(believing, async |pool, caller| {
        pool.world.sleep(ms(500)).await;
        kill_all(pool, Role::Mender);
        let scene = miss_a_write(pool, &caller, 1000).await?;
        kill_all(pool, Role::Server);
        scene.restart_on_the_image(pool);
        restart(pool, [&scene.lagging]);
        pool.start(Role::Mender);
        pool.world.sleep(ms(4000)).await;
        done(get(pool, &new_server(pool).await?, 0).await)
    });
}

/// The writer had seconds in which to tell the box that is left.
#[test]
fn what_a_server_knew_of_a_box_that_is_down_outlives_it() {
    play_on(believing, async |pool, caller| {
        let scene = miss_a_write(pool, &caller, 0).await?;
        [&scene.old, &scene.third].iter().for_each(|model| model.lose_power(&pool.world));
        pool.world.sleep(ms(4000)).await;
        kill_all(pool, Role::Server);
        scene.restart_on_the_image(pool);
        read_and_recover(pool, &scene).await
    });
}

/// The writer tells the box that it had missed, and is gone before anything else happens. Then all lose power.
#[test]
fn what_a_server_knew_outlasts_a_power_loss() {
    play_on(believing, async |pool, caller| {
        pool.world.sleep(ms(500)).await;
        kill_all(pool, Role::Mender);
        let scene = miss_a_write(pool, &caller, 0).await?;
        pool.world.sleep(ms(3000)).await;
        kill_all(pool, Role::Server);
        scene.restart_on_the_image(pool);
        restart(pool, [&scene.lagging]);
        pool.start(Role::Mender);
        read_and_recover(pool, &scene).await
    });
}

/// The writer dies before it has told anybody. The two boxes go `lead` after a `read`, and its server some seconds later.
fn read_and_die(lead: Duration, read: impl AsyncFn(&Pool, &Caller) -> Result<(), String> + Copy + 'static) {
    play_on(believing, async move |pool, caller| {
        let reader = new_server(pool).await?;
        kill_all(pool, Role::Mender);
        let scene = miss_a_write(pool, &caller, 0).await?;
        pool.kill(&pool.with_role(Role::Server)[0]);
        read(pool, &reader).await?;
        pool.world.sleep(lead).await;
        outlive_the_two_boxes(pool, &scene).await
    });
}

async fn outlive_the_two_boxes(pool: &Rc<Pool>, scene: &Scene) -> Result<(), String> {
    scene.require_a_lag(pool)?;
    [&scene.old, &scene.third].iter().for_each(|model| model.lose_power(&pool.world));
    pool.world.sleep(ms(4000)).await;
    kill_all(pool, Role::Server);
    scene.restart_on_the_image(pool);
    restart(pool, [&scene.lagging]);
    pool.start(Role::Mender);
    read_and_recover(pool, scene).await
}

#[test]
fn what_a_server_has_read_outlives_it() {
    read_and_die(ms(150), async |pool, reader| done(get(pool, reader, 0).await));
}

#[test]
fn what_a_server_has_read_in_the_last_moment_of_a_box_outlives_it() {
    read_and_die(ms(0), async |pool, reader| done(get(pool, reader, 0).await));
}

#[test]
fn what_a_false_condition_has_seen_outlives_its_server() {
    read_and_die(ms(0), async |pool, reader| {
        let put = reader.server.put_if(
            pool.workload.name(0),
            "late",
            client::Expiry::Never,
            client::Condition::Absent,
        );
        put.await.map(drop).map_err(|it| it.to_string())
    });
}

#[test]
fn what_a_transaction_has_read_outlives_its_server() {
    read_and_die(ms(0), async |pool, reader| {
        let name = pool.workload.name(0);
        let keys = [name.to_vec(), b"{another tag}".to_vec()];
        let look = move |update: &mut client::Update| update.version(&name).is_some();
        require(reader.server.update(keys, look).await == Ok(true), "the transaction has found nothing")
    });
}

#[test]
fn what_a_scan_has_seen_outlives_its_server() {
    read_and_die(ms(0), async |_, reader| {
        reader.server.scan(0, 10).await.map(drop).map_err(|it| it.to_string())
    });
}

#[test]
fn a_scan_that_has_seen_a_bucket_emptied_is_a_witness_too() {
    play_on(believing, async |pool, caller| {
        let reader = new_server(pool).await?;
        kill_all(pool, Role::Mender);
        let scene = miss_a_write(pool, &caller, 0).await?;
        done(
            pool.workload
                .call(&caller, Request::Delete { key: 0, condition: history::Condition::Present })
                .await,
        )?;
        pool.kill(&pool.with_role(Role::Server)[0]);
        reader.server.scan(0, 10).await.map_err(|it| it.to_string())?;
        outlive_the_two_boxes(pool, &scene).await
    });
}

#[test]
fn the_write_that_stood_in_for_a_put_outlives_both_servers() {
    play_on(believing, async |pool, caller| {
        let rival = new_server(pool).await?;
        kill_all(pool, Role::Mender);
        let mut scene = miss_a_write(pool, &caller, 0).await?;
        // The rival has seen the state that it is about to find, and notched it.
        done(get(pool, &rival, 0).await)?;
        pool.world.sleep(ms(150)).await;
        let looks = upon(pool, |pool, access, place| {
            let strikes = matches!(place, Place::Head { .. }) && is_from(access, Role::Server);
            strikes.then(|| access.sender.pause_until(pool.world.now() + ms(40))).is_some()
        });
        let overtake = async {
            looks.await?;
            pool.world.sleep(ms(5)).await;
            done(put(pool, &caller, 0).await)?;
            pool.kill(&pool.with_role(Role::Server)[0]);
            Ok::<_, String>(())
        };
        // Its notch in the background is as late as can be.
        let (name, image) = (pool.workload.name(0), &mut scene.image);
        *image = image_of(&scene.old);
        let (absorbed, overtaken) = futures::join!(rival.server.put(name, "absorbed"), overtake);
        overtaken.and(absorbed.map_err(|it| it.to_string()))?;
        require(rival.server.stats().absorbed == 1, "the put was not absorbed")?;
        outlive_the_two_boxes(pool, &scene).await
    });
}

/// No commit note can be left, so the box that lags is told before the get is answered. It is full, for a get would bring it along.
#[test]
fn a_write_that_is_read_while_its_primary_is_out_is_not_lost_to_an_image() {
    play_on(reconnecting_soon, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let reader = new_server(pool).await?;
        let [third, lagging, old] = Replica::POSITIONS.map(|it| box_of(pool, Bucket::default(), it));
        let until = pool.world.now() + ms(60_000);
        pool.network.cut(Some(caller.process.clone()), Some(lagging.process()), until);
        pool.world.sleep(ms(2000)).await;
        done(put(pool, &caller, 0).await)?;
        // The reader leaves notes now, and so dies before it would leave more in the background.
        done(get(pool, &reader, 0).await)?;
        pool.world.sleep(ms(20)).await;
        let scene = Scene { image: image_of(&old), old, lagging, third };
        done(put(pool, &caller, 0).await)?;
        pool.kill(&pool.with_role(Role::Server)[0]);
        pool.network.reset(ms(0), |_, to| Rc::ptr_eq(to, &scene.third.process()));
        scene.third.lose_power(&pool.world);
        hog(pool, &reader, &scene.lagging, |_| false);
        done(get(pool, &reader, 0).await)?;
        kill_all(pool, Role::Server);
        scene.require_a_lag(pool)?;
        scene.wake_on_the_image(pool);
        get(pool, &new_server(pool).await?, 0).await;
        pool.start(Role::Mender);
        read_and_recover(pool, &scene).await
    });
}

#[test]
fn a_server_exposes_an_image_however_much_it_has_read_since() {
    let adjust = |recipe: &mut Recipe| {
        believing(recipe);
        (recipe.geometry.buckets_per_partition, recipe.region_bytes) = (64, recipe.region_bytes + (64 << 10));
    };
    play_on(adjust, async |pool, caller| {
        let reader = new_server(pool).await?;
        let scene = miss_a_write(pool, &caller, 0).await?;
        pool.kill(&pool.with_role(Role::Server)[0]);
        done(get(pool, &reader, 0).await)?;
        let bucket_of = |name: &[u8]| pool.plan.geometry.index_at(0, pool.plan.geometry.tag_hash(name));
        let own = bucket_of(&pool.workload.name(0));
        let mut names = (0..).map(|number| format!("other{number}"));
        let other = names.find(|it| bucket_of(it.as_bytes()) == own ^ 32).expect("names never end");
        reader.server.get(other.as_bytes()).await.map_err(|error| error.to_string())?;
        scene.restart_on_the_image(pool);
        pool.world.sleep(ms(4000)).await;
        get(pool, &reader, 0).await;
        read_and_recover(pool, &scene).await
    });
}

/// The writer is in reach, and slow by a third of a second. A box that restarts is kept waiting for longer.
#[test]
fn a_box_that_wakes_on_an_old_image_serves_nobody_before_its_witnesses_have_spoken() {
    play_on(believing, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let scene = miss_a_write(pool, &caller, 0).await?;
        // Or it would leave a note there, which exposes the image without any wait.
        pool.network.cut(
            Some(caller.process.clone()),
            Some(scene.lagging.process()),
            pool.world.now() + ms(6000),
        );
        scene.third.lose_power(&pool.world);
        pool.world.sleep(ms(2000)).await;
        let reader = new_server(pool).await?;
        pool.world.sleep(ms(500)).await;
        caller.process.pause_until(pool.world.now() + ms(300));
        scene.wake_on_the_image(pool);
        get(pool, &reader, 0).await;
        pool.start(Role::Mender);
        read_and_recover(pool, &scene).await
    });
}

/// The writer has told the box that it had missed, and is gone. That box is late while the reader connects anew.
#[test]
fn a_box_that_wakes_on_an_old_image_is_exposed_by_a_partner_that_was_late() {
    let adjust = |recipe: &mut Recipe| {
        believing(recipe);
        recipe.client.timing.hang_up_after = ms(3000);
    };
    play_on(adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let scene = miss_a_write(pool, &caller, 0).await?;
        scene.third.lose_power(&pool.world);
        pool.world.sleep(ms(4000)).await;
        kill_all(pool, Role::Server);
        let reader = new_server(pool).await?;
        pool.world.sleep(ms(1000)).await;
        scene.lagging.process().pause_until(pool.world.now() + ms(1200));
        scene.wake_on_the_image(pool);
        pool.world.sleep(ms(2000)).await;
        get(pool, &reader, 0).await;
        pool.start(Role::Mender);
        read_and_recover(pool, &scene).await
    });
}

/// The same beside a fourth box, which is prompt, and which the writer could not tell.
#[test]
fn a_box_that_wakes_on_an_old_image_is_exposed_by_a_late_partner_beside_a_prompt_box() {
    let adjust = |recipe: &mut Recipe| {
        believing(recipe);
        (recipe.boxes, recipe.client.timing.hang_up_after) = (4, ms(3000));
    };
    play_on(adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let fourth = pool.network.boxes[idle_box(&caller.server.node().map())?].process();
        pool.network.cut(Some(caller.process.clone()), Some(fourth), pool.world.now() + ms(60_000));
        let scene = miss_a_write(pool, &caller, 0).await?;
        scene.third.lose_power(&pool.world);
        pool.world.sleep(ms(4000)).await;
        kill_all(pool, Role::Server);
        let reader = new_server(pool).await?;
        pool.world.sleep(ms(1000)).await;
        scene.lagging.process().pause_until(pool.world.now() + ms(1200));
        scene.wake_on_the_image(pool);
        pool.world.sleep(ms(2000)).await;
        get(pool, &reader, 0).await;
        Ok(())
    });
}

/// The same among three boxes. The one with the note stalls as the reader begins to compare the notches.
#[test]
fn a_box_that_wakes_on_an_old_image_is_exposed_by_a_partner_that_stalls_amid_the_comparison() {
    let adjust = |recipe: &mut Recipe| {
        believing(recipe);
        recipe.client.timing.hang_up_after = ms(3000);
    };
    play_on(adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let scene = miss_a_write(pool, &caller, 0).await?;
        scene.third.lose_power(&pool.world);
        pool.world.sleep(ms(4000)).await;
        kill_all(pool, Role::Server);
        let reader = new_server(pool).await?;
        pool.world.sleep(ms(1000)).await;
        let (old, lagging) = (scene.old.clone(), scene.lagging.process());
        let stalls = upon(pool, move |pool, access, place| {
            let strikes = place == Place::Notch && Rc::ptr_eq(access.target, &old);
            strikes.then(|| lagging.pause_until(pool.world.now() + ms(1200))).is_some()
        });
        scene.wake_on_the_image(pool);
        stalls.await?;
        pool.world.sleep(ms(2000)).await;
        get(pool, &reader, 0).await;
        Ok(())
    });
}

/// Gets keep coming, so some are waiting when the box with the note goes on.
#[test]
fn a_woken_box_and_a_stalled_one_answer_no_get_before_they_are_compared() {
    let adjust = |recipe: &mut Recipe| {
        believing(recipe);
        recipe.client.timing.hang_up_after = ms(3000);
    };
    play_on(adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let scene = miss_a_write(pool, &caller, 0).await?;
        scene.third.lose_power(&pool.world);
        pool.world.sleep(ms(4000)).await;
        kill_all(pool, Role::Server);
        let reader = new_server(pool).await?;
        pool.world.sleep(ms(1000)).await;
        scene.lagging.process().pause_until(pool.world.now() + ms(1500));
        scene.wake_on_the_image(pool);
        let read_after = async |wait| {
            pool.world.sleep(ms(wait)).await;
            get(pool, &reader, 0).await;
        };
        futures::future::join_all((1300..1600).step_by(10).map(read_after)).await;
        Ok(())
    });
}

/// Nothing here is an old disk, and no operator helps.
#[test]
fn plain_restarts_leave_no_doubt() {
    play_on_seeds(24, believing, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        let stop_nodes = || [Role::Server, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
        done(put(pool, &caller, 0).await)?;
        for _ in 0..3 {
            let first = world.dice.pick(&[0, 1, 2]);
            let [out, back, last] = [0, 1, 2].map(|nth| &boxes[(first + nth) % 3]);
            let moment = async || world.sleep(world.dice.up_to(ms(world.dice.pick(&[1, 300, 3000])))).await;
            world.sleep(ms(500) + world.dice.up_to(ms(200))).await;
            let event = world.dice.pick(&["two boxes", "new mender", "mender first", "boxes first"]);
            match event {
                "two boxes" | "new mender" => {
                    out.lose_power(world);
                    moment().await;
                    if event == "new mender" {
                        world.sleep(ms(1500)).await;
                        kill_all(pool, Role::Mender);
                        pool.start(Role::Mender);
                        world.sleep(ms(2000)).await;
                    }
                    back.lose_power(world);
                    moment().await;
                }
                "mender first" => {
                    stop_nodes();
                    moment().await;
                    boxes.iter().for_each(|model| model.lose_power(world));
                }
                _ => {
                    boxes.iter().for_each(|model| model.lose_power(world));
                    moment().await;
                    stop_nodes();
                }
            }
            if pool.with_role(Role::Mender).is_empty() {
                pool.start(Role::Mender);
                moment().await;
                last.boot(world);
                moment().await;
            }
            back.boot(world);
            is_served(pool).await.map_err(|why| format!("{event}: {why}"))?;
            out.boot(world);
            world.sleep(ms(2000)).await;
            all_active(pool).await?;
        }
        Ok(())
    });
}

#[test]
fn a_box_that_a_mender_saw_go_serves_without_the_third() {
    play_on(believing, async |pool, caller| {
        let scene = miss_a_write(pool, &caller, 0).await?;
        [&scene.old, &scene.third].iter().for_each(|model| model.lose_power(&pool.world));
        pool.world.sleep(ms(5000)).await;
        scene.old.boot(&pool.world);
        is_served(pool).await
    });
}

/// The mender that saw it go lost its majority with it, and so has made way for another.
#[test]
fn a_box_that_an_earlier_mender_saw_go_serves_without_the_third() {
    play_on(believing, async |pool, caller| {
        let [first, _, third] = Replica::POSITIONS.map(|it| box_of(pool, Bucket::default(), it));
        done(put(pool, &caller, 0).await)?;
        pool.world.sleep(ms(500) + pool.world.dice.up_to(ms(200))).await;
        [&first, &third].iter().for_each(|model| model.lose_power(&pool.world));
        pool.world.sleep(ms(3000)).await;
        kill_all(pool, Role::Mender);
        pool.start(Role::Mender);
        first.boot(&pool.world);
        is_served(pool).await
    });
}

#[test]
fn an_operator_ends_the_wait_for_a_box_that_no_mender_saw_go() {
    play_on(believing, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let scene = miss_a_write(pool, &caller, 0).await?;
        scene.third.lose_power(&pool.world);
        restart(pool, [&scene.old]);
        pool.start(Role::Mender);
        pool.world.sleep(ms(4000)).await;
        status_names(pool, &scene.old, "no mender was watching").await?;
        let trust = async |model: &ModelBox| {
            admin::trust_disk(pool.operator(), &pool.addresses(), &model.address).await
        };
        require(trust(&scene.lagging).await.is_err(), "a disk that nobody doubts is trusted")?;
        let began = pool.world.now();
        trust(&scene.old).await.map_err(|error| error.to_string())?;
        require(pool.world.now() < began + ms(1000), "the mender takes the operator for a rival")?;
        is_served(pool).await
    });
}

/// Without that disk no mender can be elected. It lacks stamps, and no write.
#[test]
fn an_operator_ends_the_wait_for_a_disk_that_is_known_to_be_old() {
    play_on(believing, async |pool, caller| {
        let [old, _, third] = Replica::POSITIONS.map(|it| box_of(pool, Bucket::default(), it));
        done(put(pool, &caller, 0).await)?;
        pool.world.sleep(ms(500)).await;
        let image = image_of(&old);
        pool.world.sleep(ms(1000)).await;
        third.lose_power(&pool.world);
        roll_back(pool, &old, image);
        old.boot(&pool.world);
        pool.world.sleep(ms(2000)).await;
        status_names(pool, &old, "a later stamp").await?;
        admin::trust_disk(pool.operator(), &pool.addresses(), &old.address)
            .await
            .map_err(|it| it.to_string())?;
        is_served(pool).await
    });
}

/// Only the catalog and the mender know of later stamps. The mender loses all three boxes, and so does not see the third go.
fn wake_as_the_third_box_goes(has_operator: bool) {
    play_on(believing, async move |pool, caller| {
        let scene = miss_a_write(pool, &caller, 1000).await?;
        kill_all(pool, Role::Server);
        scene.third.lose_power(&pool.world);
        scene.wake_on_the_image(pool);
        pool.world.sleep(ms(4000)).await;
        get(pool, &new_server(pool).await?, 0).await;
        scene.third.boot(&pool.world);
        if has_operator {
            trust_if_unwatched(pool, &[&scene.third]).await?;
        }
        recovers(pool).await
    });
}

#[test]
fn a_mender_exposes_a_box_that_wakes_on_an_old_image() {
    wake_as_the_third_box_goes(true);
}

#[test]
#[should_panic(expected = "the pool does not heal")]
fn a_pool_heals_after_an_old_disk_beside_a_box_that_went_unseen() {
    wake_as_the_third_box_goes(false);
}

/// There is no mender, and the server that reads is new. But the third box is up when it starts.
#[test]
fn another_box_exposes_a_box_that_wakes_on_an_old_image() {
    play_on(believing, async |pool, caller| {
        let scene = miss_a_write(pool, &caller, 1000).await?;
        [Role::Server, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
        scene.wake_on_the_image(pool);
        pool.world.sleep(ms(1500)).await;
        let reader = new_server(pool).await?;
        pool.network.cut(None, Some(scene.third.process()), pool.world.now() + ms(700));
        get(pool, &reader, 0).await;
        pool.start(Role::Mender);
        recovers(pool).await
    });
}

#[test]
fn a_server_exposes_a_box_that_wakes_without_its_write() {
    play_on(believing, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let scene = miss_a_write(pool, &caller, 0).await?;
        scene.third.lose_power(&pool.world);
        scene.wake_on_the_image(pool);
        pool.world.sleep(ms(2000)).await;
        get(pool, &caller, 0).await;
        pool.start(Role::Mender);
        read_and_recover(pool, &scene).await
    });
}

/// All boxes are put back, as the mender advises. Ranks and versions of the map then come a second time. A restore
/// undoes writes, so this runs without the audit and the history.
#[test]
fn a_server_that_outlives_a_restore_serves_what_was_written_since() {
    for (seed, restarts) in (0..6).zip([0, 3].into_iter().cycle()) {
        let world = World::new(seed, false);
        let mut recipe = Recipe { boxes: 3, spares: 0, menders: 1, age: None, ..Recipe::draw(&world.dice) };
        believing(&mut recipe);
        (recipe.client.cache_bytes, recipe.client.timeout) = (1 << 20, ms(600));
        let verdict = run(Pool::new(world, recipe), async move |pool| {
            let (world, boxes) = (&pool.world, &pool.network.boxes);
            let start_again_on = async |images: &[Vec<u8>]| {
                kill_all(&pool, Role::Mender);
                pool.catalog.keep_memos(0);
                boxes.iter().zip(images).for_each(|(model, image)| roll_back(&pool, model, image.clone()));
                boxes.iter().for_each(|model| model.boot(world));
                pool.start(Role::Mender);
                world.sleep(ms(2000)).await;
            };
            let sell = async |buyer: &'static str| {
                let seller = new_server(&pool).await?.server;
                seller.put("seat", buyer).await.map_err(|error| error.to_string())?;
                pool.kill(pool.with_role(Role::Server).last().expect("it has just started"));
                Ok::<_, String>(())
            };
            pool.init().await?;
            let reader = new_server(&pool).await?;
            let read = async || reader.server.get("seat").await.ok().flatten().map(|found| found.value);
            world.sleep(ms(500)).await;
            let images: Vec<_> = boxes.iter().map(|model| image_of(model)).collect();
            start_again_on(&images).await;
            sell("alice").await?;
            for _ in 0..5 {
                require(read().await.is_some_and(|it| it == "alice"), "the first sale is not read")?;
            }
            reader.process.pause_until(world.now() + ms(4000 + 1000 * restarts));
            start_again_on(&images).await;
            sell("bob").await?;
            for _ in 0..restarts {
                restart(&pool, [&boxes[0]]);
                world.sleep(ms(1000)).await;
            }
            let answer = async || read().await.ok_or("the server is refused for good".to_string());
            require(
                pool.eventually(ms(8000), answer).await? == "bob",
                "a value from before the restore is served",
            )
        });
        assert_eq!(verdict.failure, None, "seed {seed}");
    }
}

/// The same for a meta, whose map is newer than any that the restored pool has, and lacks one of its boxes.
#[test]
fn a_meta_that_outlives_a_restore_sweeps_a_box_that_had_left() {
    for seed in 0..6 {
        let world = World::new(seed, false);
        let mut recipe =
            Recipe { boxes: 4, spares: 0, menders: 1, metas: 1, age: None, ..Recipe::draw(&world.dice) };
        believing(&mut recipe);
        let verdict = run(Pool::new(world, recipe), async move |pool| {
            let (world, boxes) = (&pool.world, &pool.network.boxes);
            pool.init().await?;
            world.sleep(ms(500)).await;
            let images: Vec<_> = boxes.iter().map(|model| image_of(model)).collect();
            drain(&pool, &boxes[3]).await?;
            for _ in 0..3 {
                restart(&pool, [&boxes[0]]);
                world.sleep(ms(1000)).await;
            }
            kill_all(&pool, Role::Mender);
            pool.catalog.keep_memos(0);
            boxes.iter().zip(images).for_each(|(model, image)| roll_back(&pool, model, image));
            boxes.iter().for_each(|model| model.boot(world));
            pool.start(Role::Mender);
            world.sleep(ms(2000)).await;
            let outlook = || boxes[3].word(replica::Outlook::ADDRESS);
            let before = outlook();
            pool.eventually(ms(8000), async || require(outlook() != before, "a box has no meta")).await
        });
        assert_eq!(verdict.failure, None, "seed {seed}");
    }
}

/// It has read the seat, and is held up until Bob's write has got the same version.
#[test]
fn a_transaction_that_outlives_a_restore_notices_what_was_written_since() {
    for seed in 0..6 {
        let world = World::new(seed, false);
        let mut recipe = Recipe { boxes: 3, spares: 0, menders: 1, age: None, ..Recipe::draw(&world.dice) };
        believing(&mut recipe);
        recipe.client.timeout = ms(30_000);
        let verdict = run(Pool::new(world, recipe), async move |pool| {
            let (world, boxes) = (&pool.world, &pool.network.boxes);
            let sell = async |buyer: &'static str| {
                let seller = new_server(&pool).await?.server;
                seller.put("seat", buyer).await.map_err(|error| error.to_string())?;
                pool.kill(pool.with_role(Role::Server).last().expect("it has just started"));
                Ok::<_, String>(())
            };
            pool.init().await?;
            let alice = new_server(&pool).await?;
            world.sleep(ms(500)).await;
            let images: Vec<_> = boxes.iter().map(|model| image_of(model)).collect();
            sell("free").await?;
            let process = alice.process.clone();
            let until = world.now() + ms(5000);
            let buy = alice.server.update(["seat", "cart"], move |update| {
                process.pause_until(until);
                let is_free = update.get(b"seat").is_some_and(|seat| seat.value == "free");
                ["seat", "cart"]
                    .into_iter()
                    .filter(|_| is_free)
                    .for_each(|key| update.put(key.as_bytes(), "alice"));
                is_free
            });
            let restore = async {
                world.sleep(ms(500)).await;
                kill_all(&pool, Role::Mender);
                pool.catalog.keep_memos(0);
                boxes.iter().zip(images).for_each(|(model, image)| roll_back(&pool, model, image));
                boxes.iter().for_each(|model| model.boot(world));
                pool.start(Role::Mender);
                world.sleep(ms(2000)).await;
                sell("bob").await
            };
            let (bought, sold) = futures::join!(buy, restore);
            sold.and(require(
                bought == Ok(false),
                &format!("beside Bob's seat, hers has ended as {bought:?}"),
            ))
        });
        assert_eq!(verdict.failure, None, "seed {seed}");
    }
}

/// docs/known-issues.md. Every box of the copy had been replaced, so the server knows none of them.
#[test]
#[should_panic(expected = "the server is refused for good")]
fn a_server_that_outlives_a_restore_finds_boxes_that_had_all_left() {
    let world = World::new(0, false);
    let mut recipe = Recipe { boxes: 3, spares: 3, menders: 1, age: None, ..Recipe::draw(&world.dice) };
    believing(&mut recipe);
    let verdict = run(Pool::new(world, recipe), async move |pool| {
        let (world, (boxes, spares)) = (&pool.world, pool.network.boxes.split_at(3));
        pool.init().await?;
        let reader = new_server(&pool).await?;
        let read = async |caller: &Caller| caller.server.get("seat").await.is_ok();
        let images: Vec<_> = boxes.iter().map(|model| image_of(model)).collect();
        for (old, new) in boxes.iter().zip(spares) {
            ask(&pool, Wish::Add { address: new.address.clone(), rack: pool.rack_of(&old.address) }).await?;
            drain(&pool, old).await?;
            pool.eventually(ms(5000), async || require(read(&reader).await, "a move is missed")).await?;
        }
        world.sleep(ms(2000)).await;
        kill_all(&pool, Role::Mender);
        pool.catalog.keep_memos(0);
        spares.iter().for_each(|model| model.lose_power(world));
        boxes.iter().zip(images).for_each(|(model, image)| roll_back(&pool, model, image));
        boxes.iter().for_each(|model| model.boot(world));
        pool.start(Role::Mender);
        world.sleep(ms(2000)).await;
        require(read(&new_server(&pool).await?).await, "the restored pool does not serve")?;
        pool.eventually(ms(8000), async || require(read(&reader).await, "the server is refused for good"))
            .await
    });
    assert_eq!(verdict.failure, None);
}

/// Threads share the boxes out by their ids, and two boxes have swapped theirs since the copy.
#[test]
fn a_thread_of_a_meta_sweeps_a_box_that_a_restore_has_made_its_own() {
    for seed in 0..6 {
        let world = World::new(seed, false);
        let mut recipe =
            Recipe { boxes: 5, spares: 0, menders: 1, metas: 1, age: None, ..Recipe::draw(&world.dice) };
        believing(&mut recipe);
        let verdict = run(Pool::new(world, recipe), async move |pool| {
            let (world, boxes) = (&pool.world, &pool.network.boxes);
            pool.init().await?;
            world.sleep(ms(500)).await;
            let images: Vec<_> = boxes.iter().map(|model| image_of(model)).collect();
            for model in &boxes[3..] {
                drain(&pool, model).await?;
                roll_back(&pool, model, empty_disk(&pool));
                model.boot(world);
            }
            for (model, id) in [(&boxes[4], 3), (&boxes[3], 4)] {
                let address = &model.address;
                ask(&pool, Wish::Add { address: address.clone(), rack: pool.rack_of(address) }).await?;
                let has_id = |map: &Map| map.find(address).is_some_and(|it| it.index() == id);
                await_map(&pool, "the boxes do not swap their ids", has_id).await?;
            }
            world.sleep(ms(2000)).await;
            kill_all(&pool, Role::Meta);
            let share = meta::Share { thread: 0, threads: 2 };
            let thread = pool.start_meta(meta::Config { share, ..pool.recipe.meta.clone() });
            world.sleep(ms(1000)).await;

            kill_all(&pool, Role::Mender);
            pool.catalog.keep_memos(0);
            boxes.iter().zip(images).for_each(|(model, image)| roll_back(&pool, model, image));
            boxes.iter().for_each(|model| model.boot(world));
            // The thread connects while it still goes by the undone map.
            world.sleep(ms(1000)).await;
            pool.start(Role::Mender);
            let is_swept = || match &*thread.software.borrow() {
                crate::pool::Software::Meta(meta) => {
                    meta.report().iter().any(|it| it.address == boxes[4].address)
                }
                _ => false,
            };
            pool.eventually(ms(8000), async || require(is_swept(), "a box has no meta")).await
        });
        assert_eq!(verdict.failure, None, "seed {seed}");
    }
}

/// The corner has come, and then the third box does: restarted or only cut off, and before or after the key has been
/// written again. The history has the stale answer that the corner allows, so calls go around it.
#[test]
fn the_third_box_is_kept_when_it_shows_that_a_belief_was_wrong() {
    for (restarts, is_rewritten) in [(true, false), (true, true), (false, false), (false, true)] {
        let adjust = |recipe: &mut Recipe| {
            believing(recipe);
            recipe.client.timing.history_lifetime = ms(0);
        };
        play_on(adjust, async move |pool, caller| {
            let (world, name) = (&pool.world, pool.workload.name(0));
            let scene = miss_a_write(pool, &caller, 0).await?;
            kill_all(pool, Role::Server);
            roll_back(pool, &scene.old, scene.image.clone());
            scene.old.boot(world);
            if restarts {
                scene.third.lose_power(world);
            } else {
                pool.network.cut(None, Some(scene.third.process()), world.now() + ms(10_000));
            }
            world.sleep(ms(4000)).await;
            let server = new_server(pool).await?.server;
            for _ in (0..2).filter(|_| is_rewritten) {
                server.put(name.clone(), "since").await.map_err(|error| error.to_string())?;
                world.sleep(ms(2500)).await;
            }
            let read =
                async || server.get(&name).await.map(|it| it.map(|it| it.value)).map_err(|it| it.to_string());
            let (served, held) = (read().await?, header_on(pool, &scene.third, Bucket::default()));
            if restarts {
                scene.third.boot(world);
            }
            world.sleep(ms(9000)).await;
            let status =
                async || admin::status(pool.operator(), &pool.addresses()).await.map_err(|it| it.to_string());
            let said = status().await?;
            require(!said.healthy && said.kept_boxes == [&*scene.third.address], "status says nothing")?;
            let report =
                admin::check(pool.operator(), &pool.addresses()).await.map_err(|it| it.to_string())?;
            let is_named = report.kept_keys.iter().any(|it| it.key == Some(name.escape_ascii().to_string()));
            require(!report.is_sound() && is_named, "check does not name the key")?;
            let kept = header_on(pool, &scene.third, Bucket::default());
            require(
                kept.map(|it| it.state.rank) == held.map(|it| it.state.rank),
                "the last copy has been changed",
            )?;

            ask(pool, Wish::DropCopy { address: scene.third.address.clone() }).await?;
            pool.eventually(ms(10_000), async || require(status().await?.healthy, "the pool does not heal"))
                .await?;
            scene.lagging.lose_power(world);
            require(pool.eventually(ms(3000), read).await? == served, "a lost write has come back by itself")
        });
    }
}

/// Plays the corner, and has the key written again if it `is_rewritten`. The third box stays out, and its notes will be of no help.
async fn believe_wrongly(pool: &Rc<Pool>, scene: &Scene, is_rewritten: bool) -> Result<(), String> {
    kill_all(pool, Role::Server);
    scene.restart_on_the_image(pool);
    pool.world.sleep(ms(4000)).await;
    scene.wipe_the_note(pool);
    let server = new_server(pool).await?.server;
    let name = pool.workload.name(0);
    let outcome =
        if is_rewritten { server.put(name, "since").await } else { server.get(&name).await.map(drop) };
    outcome.map_err(|error| error.to_string())
}

async fn is_kept(pool: &Pool, model: &ModelBox) -> Result<(), String> {
    model.boot(&pool.world);
    pool.world.sleep(ms(5000)).await;
    let status = admin::status(pool.operator(), &pool.addresses()).await.map_err(|it| it.to_string())?;
    require(status.kept_boxes == [&*model.address], "status says nothing")
}

/// An operator who took the list for whole would drop the last copy of the others.
#[test]
fn check_says_when_it_lists_only_some_of_the_kept_keys() {
    play_on(believing, async |pool, caller| {
        let scene = miss_a_write(pool, &caller, 0).await?;
        believe_wrongly(pool, &scene, true).await?;
        is_kept(pool, &scene.third).await?;
        for listed_max in [0, 1] {
            let report = admin::check_listing(pool.operator(), &pool.addresses(), listed_max).await;
            let report = report.map_err(|it| it.to_string())?;
            let says_so = report.problems.iter().any(|it| it.contains("only the first"));
            require(says_so == report.kept_keys.is_empty(), "check does not say whether its list is whole")?;
            require(says_so == (listed_max == 0), "the list is not cut where it should be")?;
        }
        Ok(())
    });
}

#[test]
fn check_takes_no_damage_on_a_kept_box_for_a_delete() {
    for is_header in [true, false] {
        play_on(believing, async move |pool, caller| {
            let (scene, bucket) = (miss_a_write(pool, &caller, 0).await?, Bucket::default());
            believe_wrongly(pool, &scene, true).await?;
            is_kept(pool, &scene.third).await?;
            let head = scene.third.word(slot_on(pool, &scene.third, bucket));
            let record = pool.anatomy(&scene.third).reach(bucket, head).next().ok_or("no record")?;
            let state = header_on(pool, &scene.third, bucket).ok_or("no record")?.state;
            pool.auditor.damaged.borrow_mut().push(scene.third.address.clone());
            flip_two_bits(&scene.third, if is_header { record.address } else { state.entries[0].address });
            let report =
                admin::check(pool.operator(), &pool.addresses()).await.map_err(|it| it.to_string())?;
            let values = Vec::from_iter(report.kept_keys.iter().map(|it| it.value.as_deref()));
            require(values == [Some("(damaged)")], &format!("check lists {values:?}"))
        });
    }
}

async fn kept_values(pool: &Pool) -> Result<Vec<String>, String> {
    let report = admin::check(pool.operator(), &pool.addresses()).await.map_err(|it| it.to_string())?;
    Ok(report.kept_keys.into_iter().filter_map(|it| it.value).collect())
}

/// Has the pool lose a write of its one bucket, and the third box kept for it.
async fn lose_a_write(pool: &Rc<Pool>, caller: &Caller) -> Result<Scene, String> {
    let scene = miss_a_write(pool, caller, 0).await?;
    believe_wrongly(pool, &scene, true).await?;
    is_kept(pool, &scene.third).await.map(|()| scene)
}

#[test]
fn check_lists_all_parts_of_a_kept_value() {
    play_on(believing, async |pool, caller| {
        let value = "x".repeat(pool.plan.geometry.part_bytes()) + "end";
        caller.server.put("long", value.clone()).await.map_err(|it| it.to_string())?;
        lose_a_write(pool, &caller).await?;
        require(kept_values(pool).await?.contains(&value), "check lists only a part of the value")
    });
}

/// A transaction is acknowledged before its values take their place. Here nobody sees to that.
#[test]
fn check_lists_what_a_transaction_has_staged_on_a_kept_box() {
    let adjust = |recipe: &mut Recipe| {
        believing(recipe);
        (recipe.mender.scrub_rest, recipe.mender.quiet_rest) = (ms(60_000), ms(60_000));
    };
    play_on(adjust, async |pool, caller| {
        let change = |update: &mut client::Update| ["a", "b"].map(|key| update.put(key, key));
        caller.server.update(["a", "b"], change).await.map_err(|it| it.to_string())?;
        kill_all(pool, Role::Server);
        let scene = lose_a_write(pool, &new_server(pool).await?).await?;
        let state = header_on(pool, &scene.third, Bucket::default()).ok_or("no record")?.state;
        require(state.entries.iter().any(|it| it.role == layout::Role::Staged), "nothing is staged")?;
        let values = kept_values(pool).await?;
        let has_all = ["a", "b"].iter().all(|key| values.iter().any(|it| it == key));
        require(has_all, &format!("check lists {values:?}"))
    });
}

/// Such a slot has no rank to compare.
#[test]
fn check_lists_a_kept_bucket_whose_slot_is_damaged() {
    play_on(believing, async |pool, caller| {
        let scene = lose_a_write(pool, &caller).await?;
        wipe_slot(pool, &scene.third, Bucket::default());
        let values = kept_values(pool).await?;
        require(values == ["(damaged)"], &format!("check lists {values:?}"))
    });
}

/// The third box comes back with one word changed for each address that `harm` names.
fn is_kept_with_damage(harm: impl Fn(&Pool, &ModelBox) -> Vec<(u64, u64)> + Clone + 'static) {
    play_on(believing, async move |pool, caller| {
        let scene = miss_a_write(pool, &caller, 0).await?;
        believe_wrongly(pool, &scene, true).await?;
        pool.auditor.damaged.borrow_mut().push(scene.third.address.clone());
        harm(pool, &scene.third).into_iter().for_each(|(address, word)| scene.third.damage(address, word));
        is_kept(pool, &scene.third).await
    });
}

#[test]
fn the_third_box_is_kept_though_its_owner_word_is_damaged() {
    for word in [0, !0] {
        is_kept_with_damage(move |pool, _| {
            (0..pool.plan.geometry.arrays).map(|it| (pool.plan.array_word(layout::Array(it)), word)).collect()
        });
    }
}

/// On some seeds the key lies in the bucket that the doubling has added.
#[test]
fn the_third_box_is_kept_though_its_level_word_is_damaged() {
    for word in [0, !0] {
        let adjust = |recipe: &mut Recipe| {
            believing(recipe);
            recipe.mender.levels_max = 1;
        };
        play_on(adjust, async move |pool, caller| {
            for key in 0..KEYS {
                done(put(pool, &caller, key).await)?;
            }
            super::growth::has_doubled(pool).await?;
            let scene = miss_a_write(pool, &caller, 0).await?;
            believe_wrongly(pool, &scene, true).await?;
            pool.auditor.damaged.borrow_mut().push(scene.third.address.clone());
            scene.third.damage(pool.plan.level_word(), word);
            is_kept(pool, &scene.third).await
        });
    }
}

#[test]
fn the_third_box_is_kept_though_its_head_is_damaged() {
    for flips in [1 << 20, 0xff << 20] {
        is_kept_with_damage(move |pool, third| {
            let slot = slot_on(pool, third, Bucket::default());
            vec![(slot, third.word(slot) ^ flips)]
        });
    }
}

/// The old disk has started, and is believed. The third box comes back with its slot wiped.
async fn is_kept_with_a_wiped_slot(pool: &Rc<Pool>, scene: &Scene) -> Result<(), String> {
    pool.world.sleep(ms(4000)).await;
    let server = new_server(pool).await?.server;
    server.put(pool.workload.name(0), "since").await.map_err(|error| error.to_string())?;
    // It then no longer shows with which notch it had come back.
    restart(pool, [&scene.old]);
    pool.world.sleep(ms(4000)).await;
    wipe_slot(pool, &scene.third, Bucket::default());
    is_kept(pool, &scene.third).await
}

/// `meanwhile` runs once the old disk has started, and is given the boot of the lost write.
fn lose_a_write_and_its_slot(meanwhile: impl AsyncFn(&Rc<Pool>, &Scene, fabric::BootId) + Clone + 'static) {
    play_on(believing, async move |pool, caller| {
        let scene = miss_a_write(pool, &caller, 0).await?;
        let former = scene.old.greeting().boot;
        kill_all(pool, Role::Server);
        scene.require_a_lag(pool)?;
        scene.restart_on_the_image(pool);
        meanwhile(pool, &scene, former).await;
        is_kept_with_a_wiped_slot(pool, &scene).await
    });
}

#[test]
fn the_third_box_is_kept_though_its_slot_is_wiped() {
    lose_a_write_and_its_slot(async |_, _, _| ());
}

#[test]
fn the_two_holders_of_a_write_have_notes_of_each_other_when_it_is_acknowledged() {
    play_on(believing, async |pool, caller| {
        lose_the_second_box(pool, &caller).await?;
        let [one, other] = [Replica::A, Replica::C].map(|it| box_of(pool, Bucket::default(), it));
        let map = pool.map().ok_or("there is no map")?;
        let notch = |model: &ModelBox| {
            layout::Notch::from_word(model.word(layout::Series::NOTCH_ADDRESS), map.pool())
        };
        for (noted, noter) in [(&one, &other), (&other, &one)].repeat(4) {
            let (before, box_id) = (notch(noted), map.find(&noted.address).ok_or("the box is no member")?);
            done(put(pool, &caller, 0).await)?;
            let of = layout::Notched { pool: map.pool(), box_id, cleared: Default::default() };
            let note = layout::NotchNote::from_word(noter.word(place_of_note(pool, box_id)), of);
            require(note.is_some_and(|it| it.notch > before), "a holder has no note of the other")?;
        }
        Ok(())
    });
}

/// One restart in 64 gives such a boot id.
#[test]
fn the_third_box_is_kept_though_its_slot_is_wiped_and_its_note_seems_to_be_of_the_new_boot() {
    lose_a_write_and_its_slot(async |pool, scene, former| scene.draw_a_boot_like(pool, former));
}

/// Another boot is let in between the two that are alike.
#[test]
fn the_third_box_is_kept_though_its_slot_is_wiped_and_its_note_seems_to_be_of_the_next_boot_but_one() {
    lose_a_write_and_its_slot(async |pool, scene, former| {
        while pool.map_on(&scene.old).is_none() {
            pool.world.sleep(Duration::from_micros(100)).await;
        }
        assert!(pool.map().is_some_and(|map| map.beliefs.made.is_empty()), "it is believed too soon");
        scene.draw_a_boot_like(pool, former);
    });
}

#[test]
#[should_panic(expected = "status says nothing")]
fn the_third_box_is_kept_though_its_slot_and_its_note_are_wiped() {
    lose_a_write_and_its_slot(async |pool, scene, _| scene.wipe_the_note(pool));
}

/// The first run of the proof in the journal. A delete that empties its bucket leaves no record.
#[test]
#[should_panic(expected = "status says nothing")]
fn the_third_box_is_kept_for_a_delete_though_its_slot_and_its_note_are_wiped() {
    play_on(without_patrols, async |pool, caller| {
        let mut scene = miss_a_write(pool, &caller, 0).await?;
        // A stamp during the delete would expose the image.
        pool.with_role(Role::Mender)[0].process.pause_until(pool.world.now() + ms(100));
        scene.image = image_of(&scene.old);
        caller.server.delete(&pool.workload.name(0)).await.map_err(|error| error.to_string())?;
        believe_wrongly(pool, &scene, false).await?;
        wipe_slot(pool, &scene.third, Bucket::default());
        is_kept(pool, &scene.third).await
    });
}

/// The second run. The delete never begins, so the image is the right disk.
#[test]
fn the_third_box_is_not_kept_for_a_wiped_slot_and_a_wiped_note_alone() {
    play_on(without_patrols, async |pool, caller| {
        let mut scene = miss_a_write(pool, &caller, 0).await?;
        pool.with_role(Role::Mender)[0].process.pause_until(pool.world.now() + ms(100));
        scene.image = image_of(&scene.old);
        believe_wrongly(pool, &scene, false).await?;
        wipe_slot(pool, &scene.third, Bucket::default());
        let is_kept = is_kept(pool, &scene.third).await;
        require(is_kept.is_err_and(|why| why == "status says nothing"), "a box is kept for nothing")?;
        scene.lagging.lose_power(&pool.world);
        is_served(pool).await
    });
}

/// The script leaves notes as servers would in the largest pool.
#[test]
fn the_third_box_is_kept_though_its_slot_is_wiped_and_it_has_taken_notes_of_all_other_boxes() {
    lose_a_write_and_its_slot(async |pool, scene, former| {
        for box_id in layout::BoxId::all().skip(pool.recipe.boxes) {
            let of = layout::Notched { pool: pool.plan.geometry.pool(), box_id, cleared: Default::default() };
            let word = layout::NotchNote { of, notch: layout::Notch(1), boot: layout::BootMark::of(former) }
                .to_word();
            scene.third.damage(place_of_note(pool, box_id), word);
        }
    });
}

fn reconnecting_soon(recipe: &mut Recipe) {
    without_patrols(recipe);
    recipe.client.timing.reconnect_every = ms(100);
}

/// The writer is cut off from one follower, and falls asleep as its copy lands on the other. The reader hears all three
/// replicas, and dies with its answer, too soon after its last notes to leave more.
async fn only_read_a_write(pool: &Rc<Pool>, caller: &Caller, cast: [Replica; 3]) -> Result<Scene, String> {
    let reader = new_server(pool).await?;
    let [third, old, lagging] = cast.map(|it| box_of(pool, Bucket::default(), it));
    let until = pool.world.now() + ms(60_000);
    pool.network.cut(Some(caller.process.clone()), Some(lagging.process()), until);
    pool.world.sleep(ms(2000)).await;
    done(put(pool, caller, 0).await)?;
    // A stamp after the image would expose it.
    pool.with_role(Role::Mender)[0].process.pause_until(pool.world.now() + ms(150));
    done(get(pool, &reader, 0).await)?;
    pool.world.sleep(ms(20)).await;
    let image = Rc::new(Cell::new(Vec::new()));
    let (follower, taken) = (old.clone(), image.clone());
    let copied = upon(pool, move |_, access, place| {
        let strikes = swaps_head(access, place) && Rc::ptr_eq(access.target, &follower);
        if strikes {
            taken.set(image_of(&follower));
            access.sender.pause_until(until);
        }
        strikes
    });
    let (server, name) = (caller.server.clone(), pool.workload.name(0));
    pool.world.spawn(&caller.process, Box::pin(async move { _ = server.put(name, "only read").await }));
    copied.await?;
    pool.world.sleep(ms(5)).await;
    let found = reader.server.get(pool.workload.name(0)).await.map_err(|it| it.to_string())?;
    require(found.is_some_and(|item| item.value == "only read"), "the write was not read")?;
    kill_all(pool, Role::Server);
    Ok(Scene { old, lagging, third, image: image.take() })
}

#[test]
fn the_third_box_is_kept_though_its_slot_is_wiped_and_the_write_was_only_read() {
    play_on(reconnecting_soon, async |pool, caller| {
        let scene = only_read_a_write(pool, &caller, [Replica::A, Replica::C, Replica::B]).await?;
        scene.require_a_lag(pool)?;
        scene.restart_on_the_image(pool);
        is_kept_with_a_wiped_slot(pool, &scene).await
    });
}

/// The primary and the second follower have a write. Its writer reaches no other box, and stops when the verb that it
/// is `due` to stop at lands on the follower. One of the two `goes`, a get finds the write, and its server dies with the answer.
/// The first follower may be full by then.
async fn read_a_write_on_one_box(
    pool: &Rc<Pool>,
    caller: &Caller,
    due: fn(&Access, Place) -> bool,
    goes: Replica,
    is_full: bool,
) -> Result<Scene, String> {
    let fill = async |reader: &Caller, lagging: &Rc<ModelBox>| {
        hog(pool, reader, lagging, |_| !is_full);
        Ok(())
    };
    let scene = read_a_write_after(pool, caller, due, goes, fill).await?;
    scene.restart_on_the_image(pool);
    pool.world.sleep(ms(4000)).await;
    Ok(scene)
}

/// The same until the reader has died. `prepare` is given the reader and the first follower, just before the get.
async fn read_a_write_after(
    pool: &Rc<Pool>,
    caller: &Caller,
    due: fn(&Access, Place) -> bool,
    goes: Replica,
    prepare: impl AsyncFn(&Caller, &Rc<ModelBox>) -> Result<(), String>,
) -> Result<Scene, String> {
    let reader = new_server(pool).await?;
    let [old, lagging, third] = Replica::POSITIONS.map(|it| box_of(pool, Bucket::default(), it));
    let until = pool.world.now() + ms(60_000);
    pool.network.cut(Some(caller.process.clone()), Some(lagging.process()), until);
    pool.world.sleep(ms(2000)).await;
    done(put(pool, caller, 0).await)?;
    // A stamp after the image would expose it.
    pool.with_role(Role::Mender)[0].process.pause_until(pool.world.now() + ms(300));
    pool.world.sleep(ms(20)).await;
    let (image, follower) = (image_of(&old), third.clone());
    let stopped = upon(pool, move |pool, access, place| {
        let strikes = due(access, place) && Rc::ptr_eq(access.target, &follower);
        let cut = || pool.network.cut(Some(access.sender.clone()), Some(follower.process()), until);
        strikes.then(cut).is_some()
    });
    let (server, name) = (caller.server.clone(), pool.workload.name(0));
    pool.world.spawn(&caller.process, Box::pin(async move { _ = server.put(name, "only read").await }));
    stopped.await?;
    pool.world.sleep(ms(10)).await;
    pool.kill(&pool.with_role(Role::Server)[0]);
    let gone = box_of(pool, Bucket::default(), goes);
    pool.network.reset(ms(0), |_, to| Rc::ptr_eq(to, &gone.process()));
    gone.lose_power(&pool.world);
    prepare(&reader, &lagging).await?;
    let found = reader.server.get(pool.workload.name(0)).await.map_err(|it| it.to_string())?;
    require(found.is_some_and(|item| item.value == "only read"), "the write was not read")?;
    kill_all(pool, Role::Server);
    Ok(Scene { old, lagging, third, image })
}

/// A get that is refused, or that finds the write, has lost nothing.
async fn is_reported_if_lost(pool: &Rc<Pool>, scene: &Scene) -> Result<(), String> {
    match new_server(pool).await?.server.get(pool.workload.name(0)).await {
        Ok(found) if found.as_ref().is_none_or(|it| it.value != "only read") => {
            is_kept_with_a_wiped_slot(pool, scene).await
        }
        _ => Ok(()),
    }
}

/// The writer has left its commit note, and no note of a notch.
#[test]
fn a_write_that_is_read_from_its_primary_alone_is_not_lost_unreported() {
    play_on(reconnecting_soon, async |pool, caller| {
        let notches = |_: &Access, place| place == Place::Notch;
        let scene = read_a_write_on_one_box(pool, &caller, notches, Replica::C, false).await?;
        is_reported_if_lost(pool, &scene).await
    });
}

/// Nobody has notched the primary, and nobody can. So the get copies the write to the first follower.
#[test]
fn a_write_that_is_read_from_one_follower_alone_is_not_lost_unreported() {
    play_on(reconnecting_soon, async |pool, caller| {
        let scene = read_a_write_on_one_box(pool, &caller, swaps_head, Replica::A, false).await?;
        is_reported_if_lost(pool, &scene).await
    });
}

#[test]
fn a_get_is_served_by_one_follower_alone_if_the_other_is_full() {
    play_on(reconnecting_soon, async |pool, caller| {
        read_a_write_on_one_box(pool, &caller, swaps_head, Replica::A, true).await.map(drop)
    });
}

/// The first follower takes no copy, so the get leaves a note on the second.
#[test]
fn a_write_that_is_read_beside_a_full_box_from_one_follower_alone_is_not_lost_unreported() {
    play_on(reconnecting_soon, async |pool, caller| {
        let scene = read_a_write_on_one_box(pool, &caller, swaps_head, Replica::A, true).await?;
        is_reported_if_lost(pool, &scene).await
    });
}

async fn read_beside_a_full_box(pool: &Rc<Pool>, caller: &Caller) -> Result<Scene, String> {
    let fill = async |reader: &Caller, lagging: &Rc<ModelBox>| {
        hog(pool, reader, lagging, |_| false);
        Ok(())
    };
    read_a_write_after(pool, caller, swaps_head, Replica::A, fill).await
}

/// Another writer has begun a view change, and has died after its promise on the first follower.
#[test]
fn a_write_that_is_read_amid_a_view_change_from_one_follower_alone_is_not_lost_unreported() {
    play_on(reconnecting_soon, async |pool, caller| {
        let promise = async |reader: &Caller, _: &Rc<ModelBox>| {
            tamper(reader, Bucket::default(), Replica::B, |header| header.promised.number += 2).await;
            Ok(())
        };
        let scene = read_a_write_after(pool, &caller, swaps_head, Replica::A, promise).await?;
        scene.require_a_lag(pool)?;
        scene.restart_on_the_image(pool);
        pool.world.sleep(ms(4000)).await;
        is_reported_if_lost(pool, &scene).await
    });
}

/// The primary comes back on its right disk, which has the write.
#[test]
fn the_third_box_is_not_kept_for_a_wiped_slot_and_the_note_of_a_write_that_is_not_lost() {
    play_on(reconnecting_soon, async |pool, caller| {
        let scene = read_beside_a_full_box(pool, &caller).await?;
        scene.third.lose_power(&pool.world);
        scene.old.boot(&pool.world);
        pool.world.sleep(ms(4000)).await;
        require(pool.map().is_some_and(|map| !map.beliefs.made.is_empty()), "no box is believed")?;
        wipe_slot(pool, &scene.third, Bucket::default());
        require(is_kept(pool, &scene.third).await.is_err(), "a box is kept for nothing")?;
        all_active(pool).await
    });
}

/// An open bug: only the old disk could show that it lacks the write, for the box that is left had lagged anyway.
#[test]
#[should_panic(expected = "status says nothing")]
fn a_write_that_is_read_beside_a_full_box_is_not_lost_unreported_if_the_old_disk_goes_again() {
    play_on(reconnecting_soon, async |pool, caller| {
        let scene = read_beside_a_full_box(pool, &caller).await?;
        scene.restart_on_the_image(pool);
        while !pool.map().is_some_and(|map| map.members().any(|(_, member)| member.aside.is_some())) {
            pool.world.sleep(Duration::from_micros(100)).await;
        }
        kill_all(pool, Role::Mender);
        let found = new_server(pool).await?.server.get(pool.workload.name(0)).await;
        require(found.is_ok_and(|it| it.is_some_and(|it| it.value != "only read")), "nothing is lost")?;
        scene.old.lose_power(&pool.world);
        pool.start(Role::Mender);
        is_kept(pool, &scene.third).await
    });
}

/// The reader brings the second follower along, so the old disk loses nothing.
#[test]
fn a_write_that_was_read_before_its_last_copy_outlives_an_old_disk() {
    play_on(reconnecting_soon, async |pool, caller| {
        let scene = only_read_a_write(pool, &caller, Replica::POSITIONS).await?;
        scene.restart_on_the_image(pool);
        pool.world.sleep(ms(4000)).await;
        let reader = new_server(pool).await?.server;
        let found = reader.get(pool.workload.name(0)).await.map_err(|it| it.to_string())?;
        require(found.is_some_and(|item| item.value == "only read"), "the write is lost")
    });
}

/// The restarted box has its right disk. The third has a note of its new boot, as from a server that learns late of the belief.
#[test]
fn the_third_box_is_not_kept_for_a_wiped_slot_alone() {
    wipe_a_slot_beside_a_right_disk(async |pool, scene| restart(pool, [&scene.old]));
}

/// One restart in 64 gives such a boot id.
#[test]
fn the_third_box_is_not_kept_for_a_wiped_slot_and_two_boots_that_look_alike() {
    wipe_a_slot_beside_a_right_disk(async |pool, scene| {
        scene.draw_a_boot_like(pool, scene.old.greeting().boot)
    });
}

/// Each boot is let in, and ends before it has caught up.
async fn restart_in_a_row(pool: &Pool, model: &Rc<ModelBox>, count: u64) {
    for _ in 0..count {
        while pool.map_on(model).is_none() {
            pool.world.sleep(Duration::from_micros(100)).await;
        }
        restart(pool, [model]);
    }
}

#[test]
fn the_third_box_is_not_kept_for_a_wiped_slot_after_63_restarts_in_a_row() {
    wipe_a_slot_beside_a_right_disk(async |pool, scene| restart_in_a_row(pool, &scene.old, 63).await);
}

/// An open bug: no mark is left for the last boot.
#[test]
#[should_panic(expected = "a box is kept for nothing")]
fn the_third_box_is_not_kept_for_a_wiped_slot_after_64_restarts_in_a_row() {
    wipe_a_slot_beside_a_right_disk(async |pool, scene| restart_in_a_row(pool, &scene.old, 64).await);
}

fn wipe_a_slot_beside_a_right_disk(restart: impl AsyncFn(&Pool, &Scene) + Copy + 'static) {
    play_on(believing, async move |pool, caller| {
        let scene = miss_a_write(pool, &caller, 0).await?;
        let mender = pool.with_role(Role::Mender)[0].process.clone();
        pool.world.sleep(ms(2000)).await;
        restart(pool, &scene).await;
        pool.network.cut(Some(mender), Some(scene.third.process()), pool.world.now() + ms(8000));
        let until = pool.world.now() + ms(5000);
        while pool.world.now() < until {
            put(pool, &caller, 0).await;
            pool.world.sleep(ms(20)).await;
        }
        let believed =
            pool.map().and_then(|map| map.beliefs.made.first().copied()).ok_or("no box is believed")?;
        let place = place_of_note(pool, believed.box_id);
        scene.third.store(place, &scene.lagging.word(place).to_le_bytes());
        wipe_slot(pool, &scene.third, Bucket::default());
        pool.world.sleep(ms(8000)).await;
        let status = admin::status(pool.operator(), &pool.addresses()).await.map_err(|it| it.to_string())?;
        require(status.kept_boxes.is_empty(), "a box is kept for nothing")?;
        all_active(pool).await
    });
}

/// The head then looks folded.
#[test]
fn the_third_box_is_kept_though_the_top_bit_of_its_head_has_flipped() {
    is_kept_with_damage(|pool, third| {
        let slot = slot_on(pool, third, Bucket::default());
        vec![(slot, third.word(slot) ^ 1 << 63)]
    });
}

fn is_kept_for_a_delete(flips: u64) {
    play_on_seeds(1, believing, async move |pool, caller| {
        let scene = miss_a_write(pool, &caller, 0).await?;
        // A stamp during the delete would expose the image.
        pool.with_role(Role::Mender)[0].process.pause_until(pool.world.now() + ms(100));
        caller.server.delete(&pool.workload.name(0)).await.map_err(|error| error.to_string())?;
        pool.world.sleep(ms(10)).await;
        believe_wrongly(pool, &scene, true).await?;
        pool.auditor.damaged.borrow_mut().push(scene.third.address.clone());
        let slot = slot_on(pool, &scene.third, Bucket::default());
        require(layout::Head::is_folded(scene.third.word(slot)), "the bucket is not empty")?;
        scene.third.damage(slot, scene.third.word(slot) ^ flips);
        is_kept(pool, &scene.third).await
    });
}

#[test]
fn the_third_box_is_kept_for_a_delete_that_has_emptied_its_bucket() {
    is_kept_for_a_delete(0);
}

#[test]
fn the_third_box_is_kept_though_a_bit_has_flipped_in_an_emptied_bucket() {
    is_kept_for_a_delete(1 << 20);
}

#[test]
fn check_lists_a_kept_replica_whose_owner_word_is_damaged() {
    for word in [0, !0] {
        play_on(believing, async move |pool, caller| {
            let scene = lose_a_write(pool, &caller).await?;
            let before = kept_values(pool).await?;
            pool.auditor.damaged.borrow_mut().push(scene.third.address.clone());
            let arrays = (0..pool.plan.geometry.arrays).map(layout::Array);
            arrays.for_each(|array| scene.third.damage(pool.plan.array_word(array), word));
            let values = kept_values(pool).await?;
            require(!values.is_empty() && values == before, &format!("check lists {values:?}"))
        });
    }
}

#[test]
fn the_third_box_is_kept_when_it_was_the_primary_of_the_lost_write() {
    for is_rewritten in [false, true] {
        play_on(believing, async move |pool, caller| {
            let scene = miss_a_write_among(pool, &caller, 0, [Replica::B, Replica::C, Replica::A]).await?;
            believe_wrongly(pool, &scene, is_rewritten).await?;
            is_kept(pool, &scene.third).await
        });
    }
}

#[test]
fn the_third_box_is_kept_when_only_one_other_is_left_to_compare_it_with() {
    play_on(believing, async |pool, caller| {
        let scene = miss_a_write(pool, &caller, 0).await?;
        believe_wrongly(pool, &scene, true).await?;
        scene.old.lose_power(&pool.world);
        is_kept(pool, &scene.third).await
    });
}

#[test]
fn the_third_box_is_kept_when_only_one_other_is_left_and_the_bucket_is_unwritten() {
    play_on(believing, async |pool, caller| {
        let scene = miss_a_write(pool, &caller, 0).await?;
        believe_wrongly(pool, &scene, false).await?;
        scene.old.lose_power(&pool.world);
        is_kept(pool, &scene.third).await
    });
}

#[test]
fn the_third_box_is_kept_when_one_other_is_damaged_and_the_bucket_is_unwritten() {
    play_on(believing, async |pool, caller| {
        let scene = miss_a_write(pool, &caller, 0).await?;
        believe_wrongly(pool, &scene, false).await?;
        wipe_slot(pool, &scene.old, Bucket::default());
        is_kept(pool, &scene.third).await
    });
}

fn without_patrols(recipe: &mut Recipe) {
    believing(recipe);
    (recipe.mender.scrub_rest, recipe.mender.quiet_rest) = (ms(8000), ms(8000));
}

/// The box that is left had lagged, and nothing is lost.
#[test]
fn the_third_box_is_not_kept_for_a_write_that_one_other_had_only_missed() {
    play_on(without_patrols, async |pool, caller| {
        let scene = miss_a_write(pool, &caller, 0).await?;
        scene.third.lose_power(&pool.world);
        restart(pool, [&scene.old]);
        pool.world.sleep(ms(3000)).await;
        scene.old.lose_power(&pool.world);
        scene.third.boot(&pool.world);
        is_served(pool).await
    });
}

/// The old disk goes as soon as it has been believed and read.
#[test]
fn the_third_box_is_kept_when_one_other_has_gone_before_the_two_were_levelled() {
    play_on(believing, async |pool, caller| {
        let scene = miss_a_write(pool, &caller, 0).await?;
        kill_all(pool, Role::Server);
        scene.restart_on_the_image(pool);
        let is_believed = |map: Map| map.members().any(|(_, member)| member.aside.is_some());
        while !pool.map().is_some_and(is_believed) {
            pool.world.sleep(Duration::from_micros(100)).await;
        }
        kill_all(pool, Role::Mender);
        new_server(pool).await?.server.get(pool.workload.name(0)).await.map_err(|it| it.to_string())?;
        scene.old.lose_power(&pool.world);
        pool.start(Role::Mender);
        is_kept(pool, &scene.third).await
    });
}

/// The primary loses power as the commit note is about to reach it. Its writer must not acknowledge.
#[test]
fn the_third_box_is_kept_when_it_was_the_primary_and_has_no_commit_note() {
    play_on(without_patrols, async |pool, caller| {
        let mut scene = miss_a_write_among(pool, &caller, 0, [Replica::B, Replica::C, Replica::A]).await?;
        scene.image = image_of(&scene.old);
        let primary = scene.third.clone();
        let cut = upon(pool, move |pool, access, place| {
            let strikes = place == Place::LocationHint
                && is_from(access, Role::Server)
                && Rc::ptr_eq(access.target, &primary);
            strikes.then(|| primary.lose_power(&pool.world)).is_some()
        });
        let is_acknowledged = done(put(pool, &caller, 0).await).is_ok();
        cut.await?;
        if !is_acknowledged {
            scene.third.boot(&pool.world);
            return recovers(pool).await;
        }
        believe_wrongly(pool, &scene, true).await?;
        is_kept(pool, &scene.third).await
    });
}

/// The writer falls asleep as its copy lands, so only a get tells of the write.
#[test]
fn the_third_box_is_kept_when_it_was_the_primary_of_a_write_that_was_only_read() {
    play_on(without_patrols, async |pool, caller| {
        let reader = new_server(pool).await?.server;
        let mut scene = miss_a_write_among(pool, &caller, 0, [Replica::B, Replica::C, Replica::A]).await?;
        scene.image = image_of(&scene.old);
        // A stamp during the get would expose the image.
        pool.with_role(Role::Mender)[0].process.pause_until(pool.world.now() + ms(100));
        let follower = scene.old.clone();
        let copied = upon(pool, move |pool, access, place| {
            let strikes = swaps_head(access, place) && Rc::ptr_eq(access.target, &follower);
            strikes.then(|| access.sender.pause_until(pool.world.now() + ms(1500))).is_some()
        });
        let (server, name) = (caller.server.clone(), pool.workload.name(0));
        pool.world.spawn(&caller.process, Box::pin(async move { _ = server.put(name, "only read").await }));
        copied.await?;
        pool.world.sleep(ms(10)).await;
        let found = reader.get(pool.workload.name(0)).await.map_err(|it| it.to_string())?;
        require(found.is_some_and(|item| item.value == "only read"), "the write was not read")?;
        scene.require_a_lag(pool)?;
        believe_wrongly(pool, &scene, true).await?;
        is_kept(pool, &scene.third).await
    });
}

/// The primary's note is of the state before the one that it holds.
#[test]
fn the_third_box_is_kept_when_it_was_the_primary_and_went_down_amid_the_next_write() {
    play_on(without_patrols, async |pool, caller| {
        let scene = miss_a_write_among(pool, &caller, 0, [Replica::B, Replica::C, Replica::A]).await?;
        let (swapped, server, name) =
            (pause_next_swapper(pool), caller.server.clone(), pool.workload.name(0));
        pool.world.spawn(&caller.process, Box::pin(async move { _ = server.put(name, "never").await }));
        swapped.await?;
        pool.world.sleep(ms(10)).await;
        believe_wrongly(pool, &scene, true).await?;
        is_kept(pool, &scene.third).await
    });
}

/// The third box was only cut off, and has its right disk. The other two were believed without it.
#[test]
#[should_panic(expected = "a call ended as NotDone(Unavailable)")]
fn a_box_that_was_set_aside_serves_while_no_mender_runs() {
    play_on(believing, async |pool, caller| {
        let [first, _, third] = Replica::POSITIONS.map(|it| box_of(pool, Bucket::default(), it));
        done(put(pool, &caller, 0).await)?;
        pool.network.cut(None, Some(third.process()), pool.world.now() + ms(8000));
        pool.world.sleep(ms(2000)).await;
        restart(pool, [&first]);
        is_served(pool).await.map_err(|_| "the restarted box is not believed")?;
        kill_all(pool, Role::Mender);
        pool.world.sleep(ms(8000)).await;
        first.lose_power(&pool.world);
        is_served(pool).await
    });
}

/// The box that is kept is half of the majority, and the only other place for the stamps of the one that is left.
#[test]
fn a_box_that_is_kept_takes_notes_of_the_stamps() {
    play_on(believing, async |pool, caller| {
        let scene = miss_a_write(pool, &caller, 0).await?;
        believe_wrongly(pool, &scene, false).await?;
        is_kept(pool, &scene.third).await?;
        let other =
            pool.map().and_then(|map| map.find(&scene.lagging.address)).ok_or("the box is no member")?;
        let stamp = pool.anatomy(&scene.lagging).stamp(other);
        pool.world.sleep(ms(1000)).await;
        require(pool.anatomy(&scene.third).stamp(other) >= stamp, "a stamp is not noted")
    });
}

/// The third box answers at once, but for reads of slots.
#[test]
fn a_slow_third_box_keeps_no_key_closed_after_a_power_loss() {
    let adjust = |recipe: &mut Recipe| {
        believing(recipe);
        (recipe.client.timing.step_limit, recipe.mender.timing.step_limit) = (ms(100), ms(100));
    };
    play_on(adjust, async |pool, caller| {
        put_all(pool, &caller).await?;
        let is_slow = Rc::new(Cell::new(true));
        let lasts = is_slow.clone();
        let slowed = upon(pool, move |pool, access, place| {
            let slow = &pool.network.boxes[2];
            if lasts.get() && Rc::ptr_eq(access.target, slow) && matches!(place, Place::Head { .. }) {
                let (sender, until) = (access.sender.clone(), pool.world.now() + ms(150));
                pool.network.cut(Some(slow.process()), Some(sender), until);
            }
            false
        });
        restart(pool, &pool.network.boxes);
        let served = pool.eventually(ms(2500), async || done(get(pool, &caller, 0).await)).await;
        is_slow.set(false);
        drop(slowed);
        served?;
        recovers(pool).await
    });
}

/// One box hangs and another is killed. While the mender has no majority, the last box `is_cut_off` for a while. The
/// killed box comes back as it was, and the one that hung comes back empty.
fn lose_a_disk_amid_two_outages(is_cut_off: bool) {
    play_on(believing, async move |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(1000)).await;
        pool.network.cut(None, Some(boxes[2].process()), world.now() + ms(3000));
        world.sleep(ms(50)).await;
        boxes[1].lose_power(world);
        world.sleep(ms(200)).await;
        if is_cut_off {
            pool.network.cut(None, Some(boxes[0].process()), world.now() + ms(6000));
        }
        world.sleep(ms(3000)).await;
        roll_back(pool, &boxes[2], empty_disk(pool));
        boxes[1..].iter().for_each(|model| model.boot(world));
        world.sleep(ms(8000)).await;
        all_active(pool).await.map_err(|_| "the pool waits for an operator".to_string())
    });
}

#[test]
fn a_pool_heals_after_a_lost_disk_beside_a_killed_box() {
    lose_a_disk_amid_two_outages(false);
}

#[test]
fn a_pool_heals_after_a_lost_disk_though_all_boxes_seemed_to_go_at_once() {
    lose_a_disk_amid_two_outages(true);
}

/// Kills the last box, and later the second. The first then hangs for six seconds, and the last starts again.
async fn restart_a_box_while_the_only_other_hangs(pool: &Pool) {
    let (world, boxes) = (&pool.world, &pool.network.boxes);
    world.sleep(ms(1000)).await;
    boxes[2].lose_power(world);
    world.sleep(ms(2000)).await;
    boxes[1].lose_power(world);
    world.sleep(ms(2000)).await;
    boxes[0].process().pause_until(world.now() + ms(6000));
    boxes[2].boot(world);
}

/// The second box stays down, or comes back empty.
#[test]
fn a_box_that_only_hangs_shows_no_power_loss() {
    for is_emptied in [false, true] {
        play_on(believing, async move |pool, caller| {
            done(put(pool, &caller, 0).await)?;
            restart_a_box_while_the_only_other_hangs(pool).await;
            if is_emptied {
                roll_back(pool, &pool.network.boxes[1], empty_disk(pool));
                pool.network.boxes[1].boot(&pool.world);
            }
            pool.world.sleep(ms(8000)).await;
            is_served(pool).await
        });
    }
}

/// Their connections are reset, so the term ends before the mender has heard the first box once more.
#[test]
fn a_box_that_only_hangs_has_not_gone_with_two_that_were_killed_together() {
    play_on(believing, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(1000) + world.dice.up_to(ms(200))).await;
        pool.network.reset(ms(0), |_, to| boxes[1..].iter().any(|model| Rc::ptr_eq(to, &model.process())));
        boxes[1..].iter().for_each(|model| model.lose_power(world));
        world.sleep(ms(2000)).await;
        boxes[0].process().pause_until(world.now() + ms(6000));
        boxes[2].boot(world);
        world.sleep(ms(8000)).await;
        is_served(pool).await
    });
}

/// The two that were killed are let in while the first box hangs, and then one of them goes again.
#[test]
#[should_panic(expected = "the pool waits for an operator")]
fn a_doubt_ends_when_the_box_that_seemed_to_have_lost_power_runs_on() {
    play_on(believing, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        done(put(pool, &caller, 0).await)?;
        restart_a_box_while_the_only_other_hangs(pool).await;
        boxes[1].boot(world);
        world.sleep(ms(5000)).await;
        boxes[1].lose_power(world);
        world.sleep(ms(3000)).await;
        if is_served(pool).await.is_ok() {
            return Ok(());
        }
        status_names(pool, &boxes[2], "no mender was watching").await?;
        Err("the pool waits for an operator".into())
    });
}

/// The lagging box is cut off before the mender dies, and until the next has found the image alone.
#[test]
fn an_image_that_was_alone_in_an_election_is_not_believed_beside_a_box_that_has_run_on() {
    play_on(believing, async |pool, caller| {
        let (world, lagging) = (&pool.world, box_of(pool, Bucket::default(), Replica::B));
        done(put(pool, &caller, 0).await)?;
        pool.network.cut(None, Some(lagging.process()), world.now() + ms(7000));
        world.sleep(ms(3000)).await;
        kill_all(pool, Role::Mender);
        world.sleep(ms(1000)).await;
        let scene = go_back_on_a_write(pool, &caller).await?;
        pool.start(Role::Mender);
        world.sleep(ms(4000)).await;
        read_and_recover(pool, &scene).await
    });
}

/// The first box stalls, which the mender takes for its end. The mender dies, and the box goes on while the lagging one
/// hangs, as do any boxes of other keys. It takes a write with the third, and goes back on it. The next mender starts
/// `early` or late in the hang. If the lagging box `hangs_first`, the stall is the end of the stamps too.
async fn go_back_after_a_stall(
    pool: &Rc<Pool>,
    caller: &Caller,
    hangs_first: bool,
    early: bool,
) -> Result<(), String> {
    let world = &pool.world;
    let [old, lagging, third] = Replica::POSITIONS.map(|it| box_of(pool, Bucket::default(), it));
    done(put(pool, caller, 0).await)?;
    world.sleep(ms(1000)).await;
    let end = world.now() + ms(12_000);
    let hang = || {
        let others = pool.network.boxes.iter().filter(|it| !Rc::ptr_eq(it, &old) && !Rc::ptr_eq(it, &third));
        others.for_each(|it| pool.network.cut(None, Some(it.process()), end));
    };
    if hangs_first {
        hang();
        world.sleep(ms(2000)).await;
    }
    old.process().pause_until(world.now() + ms(3000));
    world.sleep(ms(2900)).await;
    kill_all(pool, Role::Mender);
    hang();
    world.sleep(ms(2000)).await;
    let scene = go_back_on_a_write(pool, caller).await?;
    pool.network.reset(ms(0), |_, to| Rc::ptr_eq(to, &lagging.process()));
    while !early && world.now() < end + ms(500) {
        world.sleep(ms(100)).await;
    }
    pool.start(Role::Mender);
    world.sleep(ms(if early { 7000 } else { 0 })).await;
    read_and_recover(pool, &scene).await
}

#[test]
fn a_stall_is_no_end_if_another_box_went_unseen_and_the_image_is_found_alone() {
    play_on(believing, async |pool, caller| go_back_after_a_stall(pool, &caller, false, true).await);
}

#[test]
fn a_stall_is_no_end_if_another_box_went_unseen_and_the_third_has_run_on() {
    play_on(believing, async |pool, caller| go_back_after_a_stall(pool, &caller, false, false).await);
}

#[test]
fn a_stall_is_no_end_if_another_box_went_unseen_though_it_stopped_the_stamps() {
    play_on(believing, async |pool, caller| go_back_after_a_stall(pool, &caller, true, false).await);
}

#[test]
fn a_stall_is_no_end_if_another_box_went_unseen_among_five() {
    let five = |recipe: &mut Recipe| {
        believing(recipe);
        recipe.boxes = 5;
    };
    play_on(five, async |pool, caller| go_back_after_a_stall(pool, &caller, false, false).await);
}

/// The mender is only paused, and the three boxes that are left of five keep its term alive.
#[test]
fn a_stall_is_no_end_if_another_box_went_unseen_within_a_term() {
    let five = |recipe: &mut Recipe| {
        believing(recipe);
        recipe.boxes = 5;
    };
    play_on(five, async |pool, caller| {
        let world = &pool.world;
        let [old, _, third] = Replica::POSITIONS.map(|it| box_of(pool, Bucket::default(), it));
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(1000)).await;
        old.process().pause_until(world.now() + ms(3000));
        world.sleep(ms(2900)).await;
        pool.with_role(Role::Mender)[0].process.pause_until(world.now() + ms(6000));
        let others = pool.network.boxes.iter().filter(|it| !Rc::ptr_eq(it, &old) && !Rc::ptr_eq(it, &third));
        others.for_each(|it| pool.network.cut(None, Some(it.process()), world.now() + ms(5000)));
        world.sleep(ms(2000)).await;
        let scene = go_back_on_a_write(pool, &caller).await?;
        world.sleep(ms(4000)).await;
        read_and_recover(pool, &scene).await
    });
}

/// The first box's connection breaks, which ends the term at once. The mender is paused while it waits for a majority.
#[test]
fn a_stall_is_no_end_if_another_box_went_unseen_between_two_terms() {
    play_on(believing, async |pool, caller| {
        let (world, mender) = (&pool.world, pool.with_role(Role::Mender)[0].process.clone());
        let [old, lagging, _] = Replica::POSITIONS.map(|it| box_of(pool, Bucket::default(), it));
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(1000)).await;
        pool.network.cut(None, Some(lagging.process()), world.now() + ms(12_000));
        world.sleep(ms(2000)).await;
        pool.network.cut(Some(mender.clone()), Some(old.process()), world.now() + ms(4000));
        pool.network.reset(ms(0), |from, to| Rc::ptr_eq(from, &mender) && Rc::ptr_eq(to, &old.process()));
        world.sleep(ms(3000)).await;
        let end = world.now() + ms(7500);
        mender.pause_until(end);
        world.sleep(ms(2000)).await;
        let scene = go_back_on_a_write(pool, &caller).await?;
        pool.network.reset(ms(0), |_, to| Rc::ptr_eq(to, &lagging.process()));
        world.sleep(end.saturating_sub(world.now())).await;
        read_and_recover(pool, &scene).await
    });
}

/// Four boxes of five are cut off. The first is soon back. The mender reaches it and the third, but wins no election.
async fn go_back_without_a_majority(pool: &Rc<Pool>, caller: &Caller, wait: Duration) -> Result<(), String> {
    let world = &pool.world;
    let [old, _, third] = Replica::POSITIONS.map(|it| box_of(pool, Bucket::default(), it));
    done(put(pool, caller, 0).await)?;
    world.sleep(ms(1000)).await;
    let end = world.now() + wait + ms(1500);
    for model in pool.network.boxes.iter().filter(|it| !Rc::ptr_eq(it, &third)) {
        let until = if Rc::ptr_eq(model, &old) { world.now() + ms(1000) } else { end };
        pool.network.cut(None, Some(model.process()), until);
        pool.network.reset(ms(0), |_, to| Rc::ptr_eq(to, &model.process()));
    }
    world.sleep(wait).await;
    let scene = go_back_on_a_write(pool, caller).await?;
    // A real mender has resigned, and so reads its catalog again.
    pool.catalog.depose(world.now());
    world.sleep(ms(1000)).await;
    read_and_recover(pool, &scene).await
}

fn believing_among_five(recipe: &mut Recipe) {
    believing(recipe);
    recipe.boxes = 5;
}

#[test]
fn a_stall_is_no_end_if_another_box_went_unseen_after_a_lost_election() {
    play_on(believing_among_five, async |pool, caller| {
        go_back_without_a_majority(pool, &caller, ms(10_000)).await
    });
}

/// docs/known-issues.md.
#[test]
#[should_panic(expected = "StaleRead")]
fn an_image_from_before_the_first_lost_election_is_not_believed() {
    play_on(believing_among_five, async |pool, caller| {
        go_back_without_a_majority(pool, &caller, ms(3000)).await
    });
}

/// The mender has just lost the first box, and is paused as the third takes the second copy of a stamp.
#[test]
fn a_stall_is_no_end_if_another_box_went_unseen_though_its_stamp_is_answered() {
    play_on_seeds(12, believing, async |pool, caller| {
        let (world, mender) = (&pool.world, pool.with_role(Role::Mender)[0].process.clone());
        let [old, lagging, third] = Replica::POSITIONS.map(|it| box_of(pool, Bucket::default(), it));
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(1000)).await;
        pool.network.cut(None, Some(lagging.process()), world.now() + ms(8000));
        world.sleep(ms(2000)).await;
        pool.network.cut(Some(mender.clone()), Some(third.process()), world.now() + ms(250));
        pool.network.cut(Some(mender.clone()), Some(old.process()), world.now() + ms(2000));
        pool.network.reset(ms(0), |from, to| Rc::ptr_eq(from, &mender) && Rc::ptr_eq(to, &old.process()));
        let end = world.now() + ms(7000);
        upon(pool, move |_, access, _| {
            let is_second = access.verb.span().0 == layout::Nameplate::PLACE.addresses[0];
            let strikes = writes_stamps(access) && is_second && Rc::ptr_eq(access.target, &third);
            strikes.then(|| access.sender.pause_until(end)).is_some()
        })
        .await?;
        world.sleep(ms(2000)).await;
        let scene = go_back_on_a_write(pool, &caller).await?;
        pool.network.reset(ms(0), |_, to| Rc::ptr_eq(to, &lagging.process()));
        world.sleep(end.saturating_sub(world.now())).await;
        read_and_recover(pool, &scene).await
    });
}

/// The next mender finds what it would if both had been killed, and one started again.
#[test]
#[should_panic(expected = "StaleRead")]
fn an_image_from_after_a_stall_of_both_its_boxes_is_not_believed() {
    play_on(believing, async |pool, caller| {
        let world = &pool.world;
        let [old, lagging, third] = Replica::POSITIONS.map(|it| box_of(pool, Bucket::default(), it));
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(1000)).await;
        [old, third].iter().for_each(|it| it.process().pause_until(world.now() + ms(3000)));
        world.sleep(ms(2900)).await;
        kill_all(pool, Role::Mender);
        pool.network.cut(None, Some(lagging.process()), world.now() + ms(5000));
        world.sleep(ms(2000)).await;
        let scene = go_back_on_a_write(pool, &caller).await?;
        world.sleep(ms(4000)).await;
        pool.start(Role::Mender);
        read_and_recover(pool, &scene).await
    });
}

/// The third box shows a mender without a catalog how far the stamps had got, and goes again. The two that come next
/// look as if they had lost power together.
#[test]
fn a_power_loss_that_a_failed_election_has_found_still_counts_in_the_next() {
    play_on(believing, async |pool, caller| {
        let world = &pool.world;
        let [old, lagging, third] = Replica::POSITIONS.map(|it| box_of(pool, Bucket::default(), it));
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(1000)).await;
        let image = image_of(&old);
        lagging.lose_power(world);
        world.sleep(ms(3000)).await;
        done(put(pool, &caller, 0).await)?;
        [Role::Server, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
        pool.catalog.keep_memos(0);
        old.lose_power(world);
        restart(pool, [&third]);
        pool.start(Role::Mender);
        world.sleep(ms(3000)).await;
        let scene = Scene { old, lagging, third, image };
        scene.restart_on_the_image(pool);
        scene.lagging.boot(world);
        read_and_recover(pool, &scene).await
    });
}

/// One box hangs, another comes back empty, and the last is killed, all while the mender is paused.
#[test]
#[should_panic(expected = "the pool waits for an operator")]
fn a_pool_heals_after_a_lost_disk_beside_a_box_that_went_while_the_mender_was_paused() {
    play_on(believing, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(1000)).await;
        pool.with_role(Role::Mender)[0].process.pause_until(world.now() + ms(2800));
        world.sleep(ms(2000)).await;
        pool.network.cut(None, Some(boxes[1].process()), world.now() + ms(2000));
        roll_back(pool, &boxes[0], empty_disk(pool));
        boxes[0].boot(world);
        world.sleep(ms(600)).await;
        boxes[2].lose_power(world);
        world.sleep(ms(6000)).await;
        boxes[2].boot(world);
        world.sleep(ms(8000)).await;
        if all_active(pool).await.is_ok() {
            return Ok(());
        }
        status_names(pool, &boxes[2], "no mender was watching").await?;
        Err("the pool waits for an operator".into())
    });
}

/// Two boxes are killed one after the other, which leaves the mender no majority. Then the last loses its disk.
#[test]
#[should_panic(expected = "the pool waits for an operator")]
fn a_pool_heals_after_a_lost_disk_on_the_last_of_three_boxes_to_go() {
    play_on(believing, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(1000)).await;
        boxes[1].lose_power(world);
        world.sleep(ms(1030)).await;
        boxes[2].lose_power(world);
        world.sleep(ms(1800)).await;
        roll_back(pool, &boxes[0], empty_disk(pool));
        boxes[0].boot(world);
        boxes[1].boot(world);
        world.sleep(ms(5500)).await;
        boxes[2].boot(world);
        world.sleep(ms(8000)).await;
        if all_active(pool).await.is_ok() {
            return Ok(());
        }
        status_names(pool, &boxes[1], "no mender was watching").await?;
        Err("the pool waits for an operator".into())
    });
}

/// The third box only starts without its disk, on one that `is_old` or empty. The lagging box `has_gone` before the
/// mender, or only seems to lag.
fn start_the_third_box_without_its_disk(is_old: bool, has_gone: bool) {
    play_on(believing, async move |pool, caller| {
        let wrong_disk =
            if is_old { image_of(&box_of(pool, Bucket::default(), Replica::C)) } else { empty_disk(pool) };
        pool.world.sleep(ms(1000 * usize::from(is_old))).await;
        if has_gone {
            box_of(pool, Bucket::default(), Replica::B).lose_power(&pool.world);
            pool.world.sleep(ms(1100)).await;
        }
        kill_all(pool, Role::Mender);
        let scene = miss_a_write(pool, &caller, 300).await?;
        kill_all(pool, Role::Server);
        scene.restart_on_the_image(pool);
        let right_disk = image_of(&scene.third);
        roll_back(pool, &scene.third, wrong_disk);
        scene.third.boot(&pool.world);
        if has_gone {
            scene.lagging.boot(&pool.world);
        }
        pool.start(Role::Mender);
        pool.world.sleep(ms(4000)).await;
        get(pool, &new_server(pool).await?, 0).await;
        roll_back(pool, &scene.third, right_disk);
        scene.third.boot(&pool.world);
        pool.world.sleep(ms(4000)).await;
        is_served(pool).await
    });
}

#[test]
fn an_unwatched_disk_is_not_believed_beside_a_box_that_has_come_back_empty() {
    start_the_third_box_without_its_disk(false, false);
}

#[test]
fn an_unwatched_disk_is_not_believed_beside_a_box_that_is_known_to_be_old() {
    start_the_third_box_without_its_disk(true, false);
}

#[test]
fn two_boxes_that_went_unseen_are_not_believed_though_one_has_come_back_empty() {
    start_the_third_box_without_its_disk(false, true);
}

/// The mender loses its majority to a cut, and takes that for the end of a box. To it this is a run in which three boxes go in turn.
#[test]
fn an_image_from_behind_a_cut_is_not_believed_beside_a_box_that_has_come_back_empty() {
    play_on(believing, async |pool, caller| {
        let (world, mender) = (&pool.world, pool.with_role(Role::Mender)[0].process.clone());
        let [old, lagging, _] = Replica::POSITIONS.map(|it| box_of(pool, Bucket::default(), it));
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(1000)).await;
        lagging.lose_power(world);
        world.sleep(ms(2000)).await;
        pool.network.cut(Some(mender), Some(old.process()), world.now() + ms(4000));
        world.sleep(ms(3000)).await;
        let scene = go_back_on_a_write(pool, &caller).await?;
        roll_back(pool, &scene.third, empty_disk(pool));
        [&scene.lagging, &scene.third].iter().for_each(|model| model.boot(world));
        world.sleep(ms(8000)).await;
        get(pool, &new_server(pool).await?, 0).await;
        Ok(())
    });
}

/// Three boxes go in turn, and the first two come back. To the mender this is the run of the next test.
#[test]
#[should_panic(expected = "the pool waits for an operator")]
fn two_boxes_serve_after_all_three_have_gone_in_turn() {
    play_on(believing, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        done(put(pool, &caller, 0).await)?;
        for model in boxes {
            world.sleep(ms(2000)).await;
            model.lose_power(world);
        }
        boxes[..2].iter().for_each(|model| model.boot(world));
        world.sleep(ms(8000)).await;
        if is_served(pool).await.is_ok() {
            return Ok(());
        }
        status_names(pool, &boxes[0], "no mender was watching").await?;
        Err("the pool waits for an operator".into())
    });
}

/// The second box to go was only cut off from the mender, and has taken a write with the third.
#[test]
fn an_image_from_behind_a_cut_is_not_believed_while_the_third_box_is_down() {
    play_on(believing, async |pool, caller| {
        let (world, mender) = (&pool.world, pool.with_role(Role::Mender)[0].process.clone());
        let [old, lagging, _] = Replica::POSITIONS.map(|it| box_of(pool, Bucket::default(), it));
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(1000)).await;
        lagging.lose_power(world);
        world.sleep(ms(2000)).await;
        pool.network.cut(Some(mender), Some(old.process()), world.now() + ms(4000));
        world.sleep(ms(3000)).await;
        let scene = go_back_on_a_write(pool, &caller).await?;
        scene.lagging.boot(world);
        world.sleep(ms(4000)).await;
        read_and_recover(pool, &scene).await
    });
}

/// All of the mender's connections are reset at once, and it stays cut off while a box takes a write and goes back.
#[test]
fn a_mender_whose_connections_were_all_reset_has_seen_no_box_go() {
    play_on(believing, async |pool, caller| {
        lose_the_second_box(pool, &caller).await?;
        let mender = pool.with_role(Role::Mender)[0].process.clone();
        for model in &pool.network.boxes {
            pool.network.cut(Some(mender.clone()), Some(model.process()), pool.world.now() + ms(4000));
        }
        pool.network.reset(ms(0), |from, _| Rc::ptr_eq(from, &mender));
        pool.world.sleep(ms(3000)).await;
        let scene = go_back_on_a_write(pool, &caller).await?;
        pool.world.sleep(ms(2000)).await;
        read_and_recover(pool, &scene).await
    });
}
