//! Wrong disks that no stamp exposes: an image from after the last one, or another pool's.

use layout::{Label, Map, Scratch, Term};
use mender::admin::Request as Wish;

use super::map::ask;
use super::mending::{INCREMENT, start_dogged_mender};
use super::*;
use crate::machine::Medium;
use crate::run::recovers;

pub fn roll_back(pool: &Pool, model: &ModelBox, image: Vec<u8>) {
    model.lose_power(&pool.world);
    model.medium.replace(Medium::new(image));
    pool.auditor.one_lost.set(true);
}

/// Starts a box and a mender. Once the box votes again, an increment must build on those before it.
pub async fn rejoins_and_counts_on(pool: &Rc<Pool>, model: &ModelBox, caller: &Caller) -> Result<(), String> {
    model.boot(&pool.world);
    pool.start(Role::Mender);
    pool.world.sleep(ms(1000)).await;
    all_active(pool).await?;
    done(pool.workload.call(caller, INCREMENT).await)?;
    recovers(pool).await
}

/// The map in the label that a verb writes.
fn map_written(access: &Access, place: Place) -> Option<Map> {
    let Verb::Write { bytes, .. } = access.verb else { return None };
    layout::unseal::<Label>(bytes).filter(|_| place == Place::Label).map(|label| label.map)
}

/// Only one box has the last write. It is up throughout, but the mender's connection to it breaks.
#[test]
fn a_pair_does_not_resume_without_a_third_box_that_is_up() {
    let adjust = |recipe: &mut Recipe| recipe.mender.wait_for_third = Some(ms(10));
    play_on(adjust, async |pool, caller| {
        let (world, (bucket, arbiter, [first, second])) = (&pool.world, lone_key(pool, &caller).await);
        let [old, witness, lagging] = [arbiter, first, second].map(|it| box_of(pool, bucket, it));
        let image = old.medium.borrow().image();
        lagging.lose_power(world);
        done(put(pool, &caller, 0).await)?;
        roll_back(pool, &old, image);
        [old, lagging].iter().for_each(|model| model.boot(world));
        start_dogged_mender(pool, |config| config.round_every = ms(2000));
        let (process, greeting) = (witness.process(), witness.greeting());
        upon(pool, move |pool, access, _| {
            let reads_mail =
                is_from(access, Role::Mender) && access.verb.span().0 == Scratch::of(greeting).damage;
            if reads_mail {
                pool.network
                    .reset(ms(0), |node, to| Rc::ptr_eq(node, access.sender) && Rc::ptr_eq(to, &process));
                access.sender.pause_until(pool.world.now() + ms(20));
            }
            reads_mail
        })
        .await?;
        world.sleep(ms(700)).await;
        pool.network.cut(Some(caller.process.clone()), Some(witness.process()), world.now() + ms(700));
        pool.workload.call(&caller, Request::Get { key: 0 }).await;
        kill_all(pool, Role::Mender);
        pool.start(Role::Mender);
        recovers(pool).await
    });
}

/// As in a repair, but the head is damaged just after its box is let back in, and the rejoin replaces it.
fn disk_from_before_a_rejoin(stamp_is_lost: bool) {
    play(async move |pool, caller| {
        let (world, (bucket, arbiter, followers)) = (&pool.world, lone_key(pool, &caller).await);
        let (target, image) = (box_of(pool, bucket, arbiter), Rc::new(Cell::new(Vec::new())));
        kill_all(pool, Role::Meta);
        tamper(&caller, bucket, arbiter, |header| header.state.rank.seq += 1).await;
        // The followers restart too, so that no scrub changes the view meanwhile.
        for model in followers.map(|replica| box_of(pool, bucket, replica)).iter().chain([&target]) {
            model.lose_power(world);
            model.boot(world);
        }
        start_dogged_mender(pool, |config| config.round_every = ms(5000));
        let unseated = stamp_is_lost.then(|| unseat_while_levelling(pool, target.clone()));
        let (taken, flipped) = (image.clone(), target.clone());
        upon(pool, move |pool, access, place| {
            let surveys = is_from(access, Role::Mender) && matches!(place, Place::Head { .. });
            if surveys {
                taken.set(flipped.medium.borrow().image());
                flip_head(pool, &flipped, bucket);
            }
            surveys
        })
        .await?;
        if let Some(unseated) = unseated {
            unseated.await?;
        }
        world.sleep(ms(1000)).await;
        done(pool.workload.call(&caller, INCREMENT).await)?;
        kill_all(pool, Role::Mender);
        roll_back(pool, &target, image.take());
        rejoins_and_counts_on(pool, &target, &caller).await
    });
}

/// The mender loses its chair on `target` as it levels a bucket there, as if that connection had broken.
fn unseat_while_levelling(pool: &Rc<Pool>, target: Rc<ModelBox>) -> impl Future<Output = Result<(), String>> {
    let chair = fabric::wire::lease_address(layout::MENDER_SLOT);
    upon(pool, move |_, access, place| {
        let ours = is_from(access, Role::Mender) && Rc::ptr_eq(access.target, &target);
        let levels = ours && is_cas(access) && matches!(place, Place::Head { .. });
        levels.then(|| target.store(chair, &[0; 8])).is_some()
    })
}

#[test]
fn a_disk_from_before_a_rejoin_is_old() {
    disk_from_before_a_rejoin(false);
}

#[test]
fn a_replica_that_missed_its_stamp_is_not_activated() {
    disk_from_before_a_rejoin(true);
}

/// One box greets everybody but finishes no flush, and another restarts.
#[test]
fn a_box_whose_disk_hangs_does_not_stop_the_mender() {
    let adjust = |recipe: &mut Recipe| recipe.mender.wait_for_third = Some(ms(10));
    play_on(adjust, async |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        done(put(pool, &caller, 0).await)?;
        drop(upon(pool, |pool, access, place| {
            let ours = Rc::ptr_eq(access.target, &pool.network.boxes[0]);
            let hangs = ours && matches!(place, Place::Stamp { .. });
            if hangs {
                let until = pool.world.now() + ms(400);
                pool.network.stall(access.sender.clone(), until);
            }
            false
        }));
        world.sleep(ms(500)).await;
        boxes[1].lose_power(world);
        boxes[1].boot(world);
        world.sleep(ms(3000)).await;
        let map = pool.map().ok_or("no map")?;
        let rejoined = map.replicas_on(1).all(|(_, it)| it.status == Status::Active);
        let admitted = map.member(1).is_some_and(|it| it.admits(boxes[1].greeting().boot));
        (admitted && rejoined).then_some(()).ok_or("the restarted box stays out".into())
    });
}

/// Three boxes of five agree on a map, and one of them forgets it in a power loss on all. An election with all
/// five makes their labels count again, and its winner dies. The next hears neither box that has the map.
#[test]
fn an_election_by_stamps_passes_on_the_map_that_it_found() {
    let adjust = |recipe: &mut Recipe| (recipe.boxes, recipe.mender.rebuild_after) = (5, ms(60_000));
    play_on(adjust, async |pool, _| {
        let (world, boxes, image) = (&pool.world, &pool.network.boxes, Rc::new(Cell::new(Vec::new())));
        let drains = |map: &Map| map.members().any(|(_, member)| member.draining);
        boxes[3..].iter().for_each(|model| model.lose_power(world));
        world.sleep(ms(200)).await;
        let taken = image.clone();
        let imaged = upon(pool, move |pool, access, place| {
            let strikes = map_written(access, place).is_some_and(|map| drains(&map));
            strikes.then(|| taken.set(pool.network.boxes[0].medium.borrow().image())).is_some()
        });
        let shown = upon(pool, move |pool, _, _| {
            pool.map().is_some_and(|map| drains(&map)).then(|| kill_all(pool, Role::Mender)).is_some()
        });
        let _ = ask(pool, Wish::Drain { address: boxes[4].address.clone() }).await;
        imaged.await.and(shown.await)?;
        let term = pool.map().ok_or("no map")?.term;
        boxes[1..3].iter().for_each(|model| model.lose_power(world));
        roll_back(pool, &boxes[0], image.take());
        boxes.iter().for_each(|model| model.boot(world));
        pool.start(Role::Mender);
        upon(pool, move |pool, access, place| {
            let strikes = map_written(access, place).is_some_and(|map| map.term > term);
            strikes.then(|| kill_all(pool, Role::Mender)).is_some()
        })
        .await?;
        boxes[1..3].iter().for_each(|model| model.lose_power(world));
        pool.start(Role::Mender);
        world.sleep(ms(1000)).await;
        boxes[1..3].iter().for_each(|model| model.boot(world));
        let kept = |map: Map| drains(&map) || map.member(4).is_none();
        pool.map().is_some_and(kept).then_some(()).ok_or("a map that was shown has been forgotten".into())
    });
}

/// One box comes back on a disk of an earlier pool, which had seen more terms.
#[test]
fn another_pools_disk_does_not_stop_elections() {
    play(async |pool, caller| {
        let (world, stranger, map) = (&pool.world, &pool.network.boxes[0], caller.server.map());
        kill_all(pool, Role::Mender);
        stranger.lose_power(world);
        let mut foreign = Map { term: Term(1000), ..Map::clone(&map) };
        foreign.geometry.seed ^= 1;
        let label = layout::seal(&Label { box_id: 0, boot: 0, promised: foreign.term, map: foreign });
        for copy in [false, true] {
            stranger.store(Label::address(pool.recipe.region_bytes, copy), &label);
        }
        stranger.boot(world);
        let term = pool.map().ok_or("no map")?.term;
        pool.start(Role::Mender);
        let elected = || pool.map().is_some_and(|map| map.term > term);
        pool.eventually(ms(3000), async || elected().then_some(()).ok_or("no mender is elected".into())).await
    });
}
