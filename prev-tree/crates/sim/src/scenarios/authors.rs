//! A get that waits for the author of an unfinished write, as it does in a bucket where it has run into one before.

use std::time::Duration;

use super::*;
use crate::machine::{Hang, Weather};

/// The boxes are those of key 0, the primary's first.
struct Scene {
    pool: Rc<Pool>,
    writer: Caller,
    reader: Caller,
    boxes: [Rc<ModelBox>; 3],
}

impl Scene {
    fn play(story: impl AsyncFnOnce(Scene) -> Result<(), String> + Clone + 'static) {
        let adjust = |recipe: &mut Recipe| {
            one_partition(recipe);
            (recipe.client.timing.suspect_after, recipe.client.timing.release_after) = (ms(12), ms(5000));
            recipe.client.timeout = ms(2000);
        };
        play_on(adjust, async move |pool, writer| {
            let (bucket, primary, [first, second]) = lone_key(pool, &writer).await;
            let reader = pool.start(Role::Server);
            pool.world.sleep(ms(200)).await;
            let reader = reader.caller().ok_or("no second server")?;
            run_into_a_write(pool, &reader, &writer).await?;
            let boxes = [primary, first, second].map(|it| box_of(pool, bucket, it));
            story(Scene { pool: pool.clone(), writer, reader, boxes }).await
        });
    }

    /// The writer falls asleep at its swap on one of the boxes. `meanwhile` begins a millisecond later.
    async fn beside_late_put<T>(
        &self,
        index: usize,
        nap: Duration,
        meanwhile: impl Future<Output = Result<T, String>>,
    ) -> Result<T, String> {
        let (writer, target) = (self.writer.process.clone(), self.boxes[index].clone());
        let (wake, woken) = futures::channel::oneshot::channel();
        let wake = Cell::new(Some(wake));
        drop(upon(&self.pool, move |pool, access, place| {
            let is_there = Rc::ptr_eq(access.sender, &writer) && Rc::ptr_eq(access.target, &target);
            let strikes = is_there && swaps_head(access, place);
            if strikes {
                writer.pause_until(pool.world.now() + nap);
                wake.take().map(|wake| wake.send(()));
            }
            strikes
        }));
        let meet = async {
            woken.await.map_err(|_| "the writer has not swapped")?;
            self.pool.world.sleep(ms(1)).await;
            meanwhile.await
        };
        futures::join!(meet, put(&self.pool, &self.writer, 0)).0
    }

    async fn get(&self) -> Result<(), String> {
        done(get(&self.pool, &self.reader, 0).await)
    }

    fn notches(&self) -> [u64; 3] {
        self.boxes.each_ref().map(|model| model.word(layout::Series::NOTCH_ADDRESS))
    }
}

/// From then on the reader's gets wait for authors in the bucket of key 0.
pub async fn run_into_a_write(pool: &Rc<Pool>, reader: &Caller, writer: &Caller) -> Result<(), String> {
    let swapped = upon(pool, |pool, access, place| {
        swaps_head(access, place).then(|| access.sender.pause_until(pool.world.now() + ms(100))).is_some()
    });
    let read = async { swapped.await.and(done(get(pool, reader, 0).await)) };
    let (found, written) = futures::join!(read, put(pool, writer, 0));
    pool.world.sleep(ms(200)).await;
    found.and(done(written))
}

/// Neither at once, for a first follower that it has heard too early, nor in the background.
#[test]
fn a_get_notches_nothing_that_its_author_brings_to_all_three_boxes() {
    for index in [0, 1] {
        Scene::play(async move |scene| {
            kill_all(&scene.pool, Role::Mender);
            scene.pool.world.sleep(ms(50)).await;
            let before = scene.notches();
            scene.beside_late_put(index, ms(4), scene.get()).await?;
            scene.pool.world.sleep(ms(200)).await;
            require(scene.notches() == before, "a box has been notched")
        });
    }
}

/// The author misses the first follower, and falls asleep before it has notched anything.
#[test]
fn a_get_that_has_waited_notches_what_only_the_second_follower_has_come_by() {
    Scene::play(async |scene| {
        let (pool, writer, first) = (&scene.pool, scene.writer.process.clone(), scene.boxes[1].process());
        pool.network.cut(Some(writer), Some(first), ms(600_000));
        done(put(pool, &scene.writer, 0).await)?;
        pool.world.sleep(ms(200)).await;
        // Its ticks would raise the notches too.
        kill_all(pool, Role::Mender);
        let read = async {
            let before = scene.notches();
            scene.get().await?;
            let after = scene.notches();
            require(after[0] != before[0] && after[2] != before[2], "a holder is not notched")
        };
        let (author, second) = (scene.writer.process.clone(), scene.boxes[2].clone());
        drop(upon(pool, move |pool, access, place| {
            let is_there = Rc::ptr_eq(access.sender, &author) && Rc::ptr_eq(access.target, &second);
            (is_there && swaps_head(access, place))
                .then(|| author.pause_until(pool.world.now() + ms(300)))
                .is_some()
        }));
        scene.beside_late_put(0, ms(4), read).await
    });
}

#[test]
fn a_get_that_waits_in_vain_is_served_whichever_box_fails_meanwhile() {
    let faults: [fn(&Scene, &Rc<ModelBox>); 6] = [
        |scene, model| model.lose_power(&scene.pool.world),
        |_, model| model.process().pause_until(ms(60_000)),
        |_, model| model.hang.set(Hang { until: ms(60_000), spares_clean_bytes: true }),
        |scene, model| hog(&scene.pool, &scene.reader, model, |_| false),
        |scene, model| restart(&scene.pool, [model]),
        |scene, model| wipe_slot(&scene.pool, model, Bucket::default()),
    ];
    for fault in faults {
        for (stalls_at, index) in [(0, 0), (0, 1), (0, 2), (1, 0), (1, 1), (1, 2)] {
            Scene::play(async move |scene| {
                let fail = async {
                    scene.pool.world.sleep(ms(8)).await;
                    fault(&scene, &scene.boxes[index]);
                };
                let read = async { futures::join!(scene.get(), fail).0 };
                scene.beside_late_put(stalls_at, ms(1500), read).await?;
                scene.get().await
            });
        }
    }
}

/// To finish the write takes seven round trips.
#[test]
fn a_get_with_a_short_timeout_keeps_the_time_to_finish_a_write() {
    for round_trips in 7..=12 {
        Scene::play(async move |mut scene| {
            scene.pool.network.set_weather(Weather { delay: ms(1), is_steady: true, ..Weather::CALM });
            for _ in 0..100 {
                scene.get().await?;
            }
            done(put(&scene.pool, &scene.writer, 0).await)?;
            scene.reader.server = scene.reader.server.with_timeout(ms(2 * round_trips + 4));
            scene.beside_late_put(0, ms(1500), scene.get()).await
        });
    }
}

/// Each step takes longer than the rest between two searches for room, and must still know what the last one has found.
#[test]
fn a_get_on_a_slow_link_finishes_a_write_beside_a_full_follower() {
    for index in [1, 2] {
        Scene::play(async move |scene| {
            let network = &scene.pool.network;
            network.set_weather(Weather { delay: ms(25), is_steady: true, ..Weather::CALM });
            for _ in 0..100 {
                scene.get().await?;
            }
            let read = async {
                network.cut(Some(scene.writer.process.clone()), None, ms(600_000));
                hog(&scene.pool, &scene.reader, &scene.boxes[index], |_| false);
                scene.get().await
            };
            scene.beside_late_put(0, ms(1500), read).await
        });
    }
}
