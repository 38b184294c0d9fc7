//! Rivals for one seq. In most scripts a box's slot goes back amid the race, so that it votes for both.
//!
//! Where a server misses a second box as well, the script is beyond the promises, and shows what is kept even so.

mod forgetful;
mod mended;
mod overtaken;
mod pairs;
mod restored;

use std::time::Duration;

use fabric::wire::lease_address;
use layout::SLOT_BYTES;

use super::sectors::{bytes_at, overwrite, roomy};
use super::*;
use crate::machine::Process;

/// Two servers, and the boxes of the bucket of keys 0 and 1. Box 0 is the one that forgets, unless a script says otherwise.
/// Each script is played with each position in that part.
struct Race {
    pool: Rc<Pool>,
    sleeper: Caller,
    rival: Caller,
    boxes: [Rc<ModelBox>; 3],
    bucket: Bucket,
}

impl Race {
    fn play(story: impl AsyncFnOnce(Race) -> Result<(), String> + Clone + 'static) {
        Race::play_on(|_| (), story);
    }

    fn play_on(
        also: impl Fn(&mut Recipe),
        story: impl AsyncFnOnce(Race) -> Result<(), String> + Clone + 'static,
    ) {
        let adjust = |recipe: &mut Recipe| {
            roomy(recipe);
            recipe.scratch_bytes *= 4;
            recipe.client.timing.release_after = ms(5000);
            also(recipe);
        };
        for turn in 0..3 {
            let story = story.clone();
            play_on_seeds(3, adjust, async move |pool, sleeper| {
                let (bucket, _) = lone_key(pool, &sleeper).await;
                let rival = pool.start(Role::Server);
                pool.world.sleep(ms(200)).await;
                let rival = rival.caller().ok_or("no second server")?;
                kill_all(pool, Role::Meta);
                let mut boxes = boxes_of(pool, bucket);
                boxes.rotate_left(turn);
                story(Race { pool: pool.clone(), sleeper, rival, boxes, bucket }).await
            });
        }
    }

    async fn add(&self, caller: &Caller, by: i64) -> Outcome {
        self.pool.workload.call(caller, Request::Increment { key: 1, by, min: 0, max: 100 }).await
    }

    /// What it returns brings the slot on box 0 back to what it is now.
    async fn remember_slot(&self) -> impl Fn() {
        self.remember_slot_on(&self.boxes[0]).await
    }

    async fn remember_slot_on(&self, model: &ModelBox) -> impl Fn() {
        self.pool.world.sleep(ms(20)).await;
        let slot = slot_on(&self.pool, model, self.bucket);
        let old = bytes_at(model, slot, SLOT_BYTES);
        move || overwrite(&self.pool, model, slot, &old)
    }

    /// More servers. All have written once, so none has to look for room in its next write.
    async fn others<const N: usize>(&self) -> Result<[Caller; N], String> {
        let nodes = [(); N].map(|()| self.pool.start(Role::Server));
        self.pool.world.sleep(ms(200)).await;
        let others = nodes.map(|node| node.caller().expect("it has connected"));
        for caller in others.iter().chain([&self.rival, &self.sleeper]) {
            done(self.add(caller, 1).await)?;
        }
        Ok(others)
    }

    /// Lets a server reach one of the boxes no more.
    fn cut(&self, caller: &Caller, index: usize) {
        self.pool.network.cut(Some(caller.process.clone()), Some(self.boxes[index].process()), ms(600_000));
    }

    /// Lets a server reach nothing any more.
    fn isolate(pool: &Pool, server: &Rc<Process>) {
        pool.network.cut(Some(server.clone()), None, ms(600_000));
    }

    /// What it returns revokes a server's lease on one of the boxes.
    fn revoker(&self, caller: &Caller, index: usize) -> impl Fn() + use<> {
        let (era, model) = (caller.server.node().era(), self.boxes[index].clone());
        let lease = era.map.find(&model.address).and_then(|it| era.lease(it)).expect("it has a lease");
        let address = lease_address(lease.pass.slot);
        move || model.store(address, &[0; 8])
    }

    /// A server's next write lands on the `reached` boxes alone. Its author and its other swaps are held up for `span`.
    async fn strands(&self, caller: &Caller, reached: &[usize], span: Duration) -> Result<(), String> {
        let reached = Vec::from_iter(reached.iter().map(|&index| self.boxes[index].clone()));
        strand(&self.pool, &caller.process, &reached, span).await
    }

    /// Does `act` when a server next swaps a head on one of the boxes.
    async fn at_swap(
        &self,
        caller: &Caller,
        index: usize,
        act: impl Fn(&Pool) + 'static,
    ) -> Result<(), String> {
        let (sender, target) = (caller.process.clone(), self.boxes[index].clone());
        upon(&self.pool, move |pool, access, place| {
            let is_there = Rc::ptr_eq(access.sender, &sender) && Rc::ptr_eq(access.target, &target);
            (is_there && swaps_head(access, place)).then(|| act(pool)).is_some()
        })
        .await
    }

    /// The history judges the answers. A call that begins at the instant when another ends counts as concurrent with it.
    async fn reads_and_counts_on(&self, caller: &Caller) -> Result<(), String> {
        for request in [Request::Get { key: 1 }, INCREMENT, Request::Get { key: 1 }] {
            self.pool.world.sleep(ms(1)).await;
            done(self.pool.workload.call(caller, request).await)?;
        }
        Ok(())
    }

    /// Box 0 restarts, and catches up.
    async fn begins_a_generation(&self) -> Result<(), String> {
        self.pool.world.sleep(ms(5)).await;
        restart(&self.pool, [&self.boxes[0]]);
        self.pool.world.sleep(ms(2000)).await;
        all_active(&self.pool).await?;
        self.pool.world.sleep(ms(1000)).await;
        Ok(())
    }

    /// The slot on box 0 goes back, and the rival reads both keys without box 1.
    async fn forgets_beside_a_cut(&self, go_back: impl Fn()) -> Result<(), String> {
        self.pool.world.sleep(ms(1)).await;
        go_back();
        self.cut(&self.rival, 1);
        done(get(&self.pool, &self.rival, 0).await)?;
        self.reads_and_counts_on(&self.rival).await
    }

    /// A server's next read of a record, puts it to sleep.
    async fn sleeps_after_its_look(&self, caller: &Caller) -> Result<(), String> {
        let sleeper = caller.process.clone();
        upon(&self.pool, move |pool, access, place| {
            let reads_record = matches!((access.verb, place), (Verb::Read { .. }, Place::Heap { .. }));
            (reads_record && Rc::ptr_eq(access.sender, &sleeper))
                .then(|| sleeper.pause_until(pool.world.now() + ms(200)))
                .is_some()
        })
        .await?;
        self.pool.world.sleep(ms(5)).await;
        Ok(())
    }
}

fn delete(key: Key) -> Request {
    Request::Delete { key, condition: history::Condition::Present }
}
