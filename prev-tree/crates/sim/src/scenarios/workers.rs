//! Workers that share the ranges of a replica, and that die or sleep in the middle of one.

use std::cell::RefCell;

use layout::TaskState;

use super::*;
use crate::machine::Observer;

const RANGES: usize = 16;
/// All slots of the partition, on three replicas.
const SURVEY_BYTES: u64 = 128 * 3 * layout::SLOT_BYTES as u64;

/// The name of the mender that has finished each range so far.
#[derive(Default)]
struct Finishers(RefCell<Vec<String>>);

fn finishes_range(access: &Access) -> bool {
    let board = fabric::wire::lease_address(access.target.greeting().lease_slots);
    let end = layout::Scratch::of(access.target.greeting()).epoch;
    let Verb::Cas { address, expected, new, .. } = access.verb else { return false };
    (board..end).contains(&address)
        && access.target.word(address) == expected
        && new >> 61 == TaskState::Finished as u64
}

impl Observer for Finishers {
    fn before(&self, access: &Access) -> bool {
        self.0.borrow_mut().extend(finishes_range(access).then(|| access.sender.name.clone()));
        false
    }
}

fn sixteen_ranges(recipe: &mut Recipe) {
    make_roomy(recipe, 3, 1);
    (recipe.mender.range_buckets, recipe.mender.patience) = (8, ms(200));
}

/// Restarts a box, whose catching up then takes two seconds. Returns halfway through.
async fn begin_slow_rejoin(pool: &Rc<Pool>, caller: &Caller) -> Result<Rc<Finishers>, String> {
    let finishers = Rc::new(Finishers::default());
    pool.network.add_observer(finishers.clone());
    put_all(pool, caller).await?;
    ask(pool, Wish::Pace { bytes_per_s: Some(SURVEY_BYTES / 2) }).await?;
    restart(pool, [&pool.network.boxes[0]]);
    let is_halfway = async || require(finishers.0.borrow().len() >= RANGES / 2, "no range is finished");
    pool.eventually(ms(3000), is_halfway).await?;
    Ok(finishers)
}

#[test]
fn a_mender_that_is_killed_costs_only_the_ranges_that_it_had_begun() {
    play_on(sixteen_ranges, async |pool, caller| {
        let finishers = begin_slow_rejoin(pool, &caller).await?;
        kill_all(pool, Role::Mender);
        pool.start(Role::Mender);
        all_active(pool).await?;
        let finished = finishers.0.borrow().len();
        require(finished == RANGES, &format!("{finished} ranges have been finished"))?;
        recovers(pool).await
    });
}

#[test]
fn a_standby_shares_the_ranges_and_the_cap() {
    play_on(sixteen_ranges, async |pool, caller| {
        pool.start(Role::Mender);
        let finishers = begin_slow_rejoin(pool, &caller).await?;
        let halfway = pool.world.now();
        let status =
            mender::admin::status(pool.operator(), &pool.addresses()).await.map_err(|it| it.to_string())?;
        let is_true = |job: &mender::admin::JobStatus| {
            (16..=80).contains(&job.buckets_left) && job.seconds_left.is_some()
        };
        require(
            matches!(&status.jobs[..], [job] if is_true(job)),
            &format!("status says {:?}", status.jobs),
        )?;
        all_active(pool).await?;
        require(pool.world.now() > halfway + ms(700), "two workers have each taken the whole cap")?;
        let finishers = finishers.0.borrow().clone();
        require(finishers.iter().any(|name| *name != finishers[0]), "one mender has done it all")
    });
}

/// The leader sleeps with ranges in hand. The standby takes over both the lead and those ranges. Then the box
/// restarts again, without the last write, and the first worker wakes.
#[test]
fn a_worker_that_sleeps_through_a_change_of_leader_holds_nothing_up() {
    play_on(sixteen_ranges, async |pool, caller| {
        let (world, sleeper) = (&pool.world, pool.with_role(Role::Mender).remove(0));
        begin_slow_rejoin(pool, &caller).await?;
        sleeper.process.pause_until(world.now() + ms(4000));
        pool.catalog.depose(world.now());
        pool.start(Role::Mender);
        all_active(pool).await?;
        pool.network.boxes[0].lose_power(world);
        put_all(pool, &caller).await?;
        pool.network.boxes[0].boot(world);
        world.sleep(ms(4000)).await;
        ask(pool, Wish::Pace { bytes_per_s: None }).await?;
        recovers(pool).await
    });
}

/// The other boxes go away in the middle, so that the restarted one has no quorum to be compared with.
#[test]
fn a_job_that_cannot_finish_says_why() {
    play_on(sixteen_ranges, async |pool, caller| {
        begin_slow_rejoin(pool, &caller).await?;
        pool.network.boxes[2].lose_power(&pool.world);
        pool.network.witnesses[0].lose_power(&pool.world);
        pool.world.sleep(ms(1000)).await;
        let status =
            mender::admin::status(pool.operator(), &pool.addresses()).await.map_err(|it| it.to_string())?;
        let obstacle = status.jobs.first().and_then(|job| job.obstacle.clone()).unwrap_or_default();
        require(obstacle.contains("a box that is out"), &format!("status says {:?}", status.jobs))
    });
}
