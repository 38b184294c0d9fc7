//! `check` gives no count that it has not made, and calls nothing sound that it has not judged.

use fabric::wire::lease_address;
use layout::SERVER_SLOTS_START;
use mender::admin::CheckReport;

use super::growth::{first_key_in, has_doubled, one_partition_of_many_keys, start_growing_mender};
use super::sectors::roomy;
use super::*;
use crate::endings::check;
use crate::machine::{Clock, Process};

/// A check in a process of its own, which can be paused.
pub fn begin_check(pool: &Pool) -> (Rc<Process>, impl Future<Output = Result<CheckReport, String>> + use<>) {
    let checker = Process::new("operator", Clock::TRUE);
    let (report, reported) = futures::channel::oneshot::channel();
    let (host, addresses) = (pool.network.host(&checker), pool.addresses());
    let check = async move { drop(report.send(mender::admin::check(host, &addresses).await)) };
    pool.world.spawn(&checker, Box::pin(check));
    (checker, async { reported.await.expect("the check ends").map_err(|error| error.to_string()) })
}

/// As when it is starved, and a sweep runs out of patience. That happens some `times`, after each `period` of its reads of slots.
#[test]
fn a_check_that_keeps_losing_its_leases_gives_the_right_count_or_none() {
    const KEYS: u64 = 100;
    for (period, times) in [(1, 3), (40, 3), (150, 3), (40, 300)] {
        let adjust = |recipe: &mut Recipe| make_roomy(recipe, 3, 4);
        play_on_seeds(1, adjust, async move |pool, caller| {
            for number in 0..KEYS {
                caller.server.put(format!("k{number}"), "x").await.map_err(|it| it.to_string())?;
            }
            pool.world.sleep(ms(200)).await;
            let (reads, (_, report)) = (Cell::new(0), begin_check(pool));
            drop(upon(pool, move |pool, access, place| {
                let reads_slots = access.sender.name == "operator" && matches!(place, Place::Head { .. });
                reads.update(|it| it + u32::from(reads_slots));
                for model in pool
                    .network
                    .boxes
                    .iter()
                    .filter(|_| reads_slots && reads.get() % period == 0 && reads.get() <= period * times)
                {
                    let slots = SERVER_SLOTS_START..model.greeting().lease_slots;
                    slots.for_each(|slot| model.store(lease_address(slot), &[0; 8]));
                }
                false
            }));
            let report = report.await?;
            let is_true = report.keys.is_none_or(|keys| keys == KEYS)
                && report.damaged == report.has_read_all().then_some(0);
            require(is_true && (times > 3 || report.is_sound()), &format!("{report:?}"))
        });
    }
}

#[test]
fn check_does_not_say_that_a_box_which_is_out_has_no_damage() {
    play(async |pool, caller| {
        put_all(pool, &caller).await?;
        pool.network.boxes[0].lose_power(&pool.world);
        let report = check(pool).await?;
        let counts = [report.damaged, report.lagging, report.lost, report.live_bytes, report.leaked_bytes];
        require(counts == [None; 5] && report.keys == Some(KEYS), &format!("{report:?}"))?;
        pool.network.boxes[1].lose_power(&pool.world);
        let report = check(pool).await?;
        require([report.keys, report.damaged, report.refused] == [None; 3], &format!("{report:?}"))
    });
}

/// The third box has come back empty, so the map has only two replicas, and the check reads them all.
#[test]
fn check_counts_a_bucket_that_is_refused_for_its_note() {
    play_on_seeds(3, roomy, async |pool, caller| {
        let (bucket, ..) = lone_key(pool, &caller).await;
        let [noted, emptied] = [0, 1].map(|index| &pool.network.boxes[index]);
        roll_back(pool, emptied, empty_disk(pool));
        emptied.boot(&pool.world);
        let mender = start_dogged_mender(pool, |_| ());
        upon(pool, move |pool, _, _| {
            let shows = |it: &Rc<ModelBox>| {
                pool.map_on(it).is_some_and(|map| map.partitions[0].membership.members().len() == 2)
            };
            let strikes = pool.network.boxes.iter().filter(|it| shows(it)).count() >= 2;
            strikes.then(|| mender.process.pause_until(pool.world.now() + ms(60_000))).is_some()
        })
        .await?;
        kill_all(pool, Role::Mender);
        pool.anatomy(noted).forge_note(bucket, slot_on(pool, noted, bucket), 1000).ok_or("no slot")?;
        pool.world.sleep(ms(200)).await;
        require(done(get(pool, &caller, 0).await).is_err(), "the get is served, so this shows nothing")?;
        let report = check(pool).await?;
        let is_told = report.refused == Some(1) && [report.keys, report.lost] == [None; 2];
        require(is_told && !report.is_sound(), &format!("{report:?}"))
    });
}

#[test]
fn check_counts_a_bucket_that_is_refused_for_a_value_and_none_that_is_only_damaged() {
    play_on(one_partition, async |pool, caller| {
        let (bucket, ..) = lone_key(pool, &caller).await;
        for (damaged, model) in (1..).zip(&pool.network.boxes) {
            pool.auditor.damaged.borrow_mut().push(model.address.clone());
            flip_two_bits(model, header_on(pool, model, bucket).ok_or("no record")?.state.entries[0].address);
            let report = check(pool).await?;
            let is_told = report.damaged == Some(damaged) && report.refused == Some((damaged == 3).into());
            require(is_told, &format!("{report:?}"))?;
        }
        Ok(())
    });
}

/// The check has walked the only partition, and is paused at a box's space.
#[test]
fn check_judges_the_buckets_that_a_doubling_adds_while_it_runs() {
    play_on(one_partition_of_many_keys, async |pool, caller| {
        kill_all(pool, Role::Mender);
        done(put(pool, &caller, first_key_in(pool, 1)).await)?;
        pool.world.sleep(ms(100)).await;
        let (checker, report) = begin_check(pool);
        upon(pool, move |pool, access, place| {
            let strikes = Rc::ptr_eq(access.sender, &checker) && matches!(place, Place::SegmentWord { .. });
            strikes.then(|| checker.pause_until(pool.world.now() + ms(4000))).is_some()
        })
        .await?;
        start_growing_mender(pool);
        has_doubled(pool).await?;
        kill_all(pool, Role::Mender);
        spoil_head(pool, &pool.network.boxes[0], Bucket { index: 1, ..Bucket::default() });
        let report = report.await?;
        require(report.damaged == Some(1), &format!("{report:?}"))
    });
}
