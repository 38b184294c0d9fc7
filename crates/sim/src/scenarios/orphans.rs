//! A transaction puts three keys of three buckets, and its anchor's bucket loses its latest state.

use std::collections::BTreeSet;
use std::time::Duration;

use client::internal::Janitor;
use client::{Error, Server, Update};

use super::answers::{Sleeper, be_patient, said};
use super::salvage::{mend_what_can_be, salvage};
use super::transactions::put_jointly;
use super::*;
use crate::run::has_no_transaction_left;

const NAMES: [&str; 3] = ["anchor", "first", "second"];

/// By this swap the decision and all intents are in, and the commit goes to the anchor's primary.
const COMMIT: usize = 10;

fn adjust(recipe: &mut Recipe) {
    be_patient(recipe);
    recipe.client.timeout = ms(60_000);
}

fn bucket_of(pool: &Pool, name: &str) -> Bucket {
    pool.plan.geometry.locate(name.as_bytes()).0
}

async fn begin(pool: &Rc<Pool>, nth: usize, nap: Duration) -> Result<Sleeper<Result<(), Error>>, String> {
    kill_all(pool, Role::Mender);
    let put_all = |update: &mut Update| NAMES.iter().for_each(|name| update.put(name, "1"));
    Sleeper::begin(pool, nth, nap, async move |server| server.update(NAMES, put_all).await).await
}

async fn is_there(server: &Server, name: &str) -> Result<bool, String> {
    Ok(said(server.get(name).await)?.is_some())
}

async fn lose_and_salvage(pool: &Rc<Pool>, name: &str) -> Result<(), String> {
    let bucket = bucket_of(pool, name);
    pool.network.boxes.iter().for_each(|model| wipe_slot(pool, model, bucket));
    start_dogged_mender(pool, |config| config.scrub_rest = ms(60_000));
    salvage(pool, bucket).await.map(drop)
}

#[test]
fn the_other_keys_end_alike_wherever_the_coordinator_has_died() {
    for (nth, is_met) in (1..=21).flat_map(|nth| [(nth, false), (nth, true)]) {
        play_on_seeds(2, adjust, async move |pool, Caller { server, .. }| {
            pool.kill(&begin(pool, nth, ms(1000)).await?.node);
            let was_there = is_met && is_there(&server, "first").await?;
            lose_and_salvage(pool, NAMES[0]).await?;
            let found = [is_there(&server, "first").await?, is_there(&server, "second").await?];
            require(found[0] == found[1] && found[0] >= was_there, &format!("swap {nth} leaves {found:?}"))?;
            kill_all(pool, Role::Mender);
            pool.start(Role::Mender);
            pool.eventually(ms(9000), async || has_no_transaction_left(pool)).await
        });
    }
}

/// The coordinator dies as it commits, so no other key shows the outcome.
#[test]
fn a_salvage_names_the_keys_of_other_buckets_that_it_costs_a_write() {
    play_on(adjust, async |pool, Caller { server, .. }| {
        let (bucket, named) = (bucket_of(pool, NAMES[0]), std::cell::RefCell::new(Vec::new()));
        pool.kill(&begin(pool, COMMIT, ms(1000)).await?.node);
        pool.world.sleep(ms(100)).await;
        pool.network.boxes.iter().for_each(|model| wipe_slot(pool, model, bucket));
        start_dogged_mender(pool, |config| config.scrub_rest = ms(60_000));
        let announce = |lost: mender::admin::LostBucket| drop(named.replace(lost.keys_in_doubt));
        let salvage = async || {
            let outcome =
                mender::admin::salvage(pool.operator(), &pool.addresses(), &[bucket], announce).await;
            outcome.map_err(|error| error.to_string())
        };
        pool.eventually(ms(20_000), salvage).await?;
        require(!is_there(&server, "first").await?, "the write is kept, so this shows nothing")?;
        let named = named.take();
        require(named == ["\"first\"", "\"second\""], &format!("it names {named:?}"))
    });
}

/// The coordinator sleeps through the salvage, between its commit and its tidying up.
#[test]
fn a_verdict_from_before_a_salvage_does_not_count() {
    for nth in COMMIT..COMMIT + 3 {
        play_on(adjust, async move |pool, Caller { server, .. }| {
            let wakes_at = pool.world.now() + ms(20_000);
            begin(pool, nth, ms(20_000)).await?;
            lose_and_salvage(pool, NAMES[0]).await?;
            kill_all(pool, Role::Mender);
            let first = is_there(&server, "first").await?;
            require(pool.world.now() < wakes_at, "it woke too early, so this shows nothing")?;
            pool.world.sleep(ms(25_000)).await;
            require(is_there(&server, "second").await? == first, "a late verdict has torn the transaction")
        });
    }
}

/// A pipeline's writes have committed, and their coordinator sleeps through the salvage of a bucket that has none of them.
/// No box of theirs has failed, so none may end unknown.
#[test]
fn a_batch_that_has_committed_is_done_though_a_salvage_begins_another_timeline() {
    play_on(adjust, async |pool, Caller { server, .. }| {
        let stranger = "stranger";
        let buckets = BTreeSet::from_iter(NAMES.iter().chain([&stranger]).map(|name| bucket_of(pool, name)));
        scene(buckets.len() == 4, "two keys share a bucket")?;
        said(server.put(stranger, "1").await)?;
        kill_all(pool, Role::Mender);
        let (wakes_at, timeline) = (pool.world.now() + ms(20_000), pool.map().map(|map| map.timeline));
        let batch = async |server| put_jointly(server, NAMES.map(String::from).into()).await;
        let sleeper = Sleeper::begin(pool, COMMIT + 2, ms(20_000), batch).await?;
        lose_and_salvage(pool, stranger).await?;
        require(
            pool.map().map(|map| map.timeline) != timeline,
            "the timeline goes on, so this shows nothing",
        )?;
        require(pool.world.now() < wakes_at, "it woke too early, so this shows nothing")?;
        pool.world.sleep(wakes_at - pool.world.now()).await;
        let outcome = sleeper.outcome(pool).await?;
        require(outcome == Ok(vec![true; 3]), &format!("the batch ends as {outcome:?}"))?;
        for name in NAMES {
            require(is_there(&server, name).await?, &format!("{name} is lost"))?;
        }
        Ok(())
    });
}

/// Only the primary has the commit. While that is away, the transaction is aborted, and one intent is discarded. Then
/// the primary's state is all that is left.
#[test]
fn a_commit_that_an_abort_has_overtaken_does_not_come_back() {
    play_on(adjust, async |pool, Caller { server, .. }| {
        let bucket = bucket_of(pool, NAMES[0]);
        let primary = box_of(pool, bucket, first_primary(pool, bucket));
        pool.kill(&begin(pool, COMMIT, ms(1000)).await?.node);
        pool.world.sleep(ms(100)).await;
        let entries = header_on(pool, &primary, bucket).ok_or("no record")?.state.entries;
        require(entries.iter().any(layout::Entry::is_key), "no commit was sent, so this shows nothing")?;
        primary.lose_power(&pool.world);
        require(!said(server.delete("first").await)?, "it has committed, so this shows nothing")?;
        let followers = pool.network.boxes.iter().filter(|model| !Rc::ptr_eq(model, &primary));
        followers.for_each(|model| wipe_slot(pool, model, bucket));
        primary.boot(&pool.world);
        mend_what_can_be(pool).await?;
        salvage(pool, bucket).await?;
        require(!is_there(&server, "second").await?, "half of an aborted transaction has come back")
    });
}

/// The first salvage makes a relic of the decision, so that nobody knows when its last intent is gone.
#[test]
fn the_receipt_of_a_relic_is_kept_for_good() {
    play_on(adjust, async |pool, Caller { server, .. }| {
        let bucket = bucket_of(pool, NAMES[0]);
        pool.kill(&begin(pool, COMMIT + 2, ms(1000)).await?.node);
        require(is_there(&server, "first").await?, "it has not committed, so this shows nothing")?;
        pool.world.sleep(ms(100)).await;
        for model in &pool.network.boxes {
            let entries = header_on(pool, model, bucket).ok_or("no record")?.state.entries;
            for decision in entries.iter().filter(|entry| entry.decision().is_some()) {
                pool.auditor.damaged.borrow_mut().push(model.address.clone());
                flip_two_bits(model, decision.address);
            }
        }
        let janitor = Janitor::new(
            replica::connect(pool.operator(), &pool.addresses(), Default::default(), ms(2000))
                .await
                .map_err(|it| it.to_string())?,
        );
        start_dogged_mender(pool, |config| config.timeout = ms(60_000));
        salvage(pool, bucket).await?;
        kill_all(pool, Role::Mender);
        pool.world.sleep(ms(3000)).await;
        require(janitor.tidy("first".into(), ms(1000)).await == Ok(1), "the receipt was not found")?;
        lose_and_salvage(pool, NAMES[0]).await?;
        require(is_there(&server, "second").await?, "the second salvage has torn the transaction")
    });
}

/// The command takes the anchor's bucket for lost, though it serves: it has just salvaged it with its latest state, or the
/// parent is lost. The transaction commits there between the command's walk and its last stay.
#[test]
fn a_salvage_tears_no_transaction_that_commits_meanwhile() {
    play_on_seeds(12, adjust, async |pool, Caller { server, .. }| {
        let wakes_at = pool.world.now() + ms(5000);
        let coordinator = begin(pool, COMMIT - 1, ms(5000)).await?;
        let copies_with = |pool: &Pool, name: &str, is_wanted: fn(&layout::Entry) -> bool| {
            let headers =
                pool.network.boxes.iter().filter_map(|it| header_on(pool, it, bucket_of(pool, name)));
            headers.filter(|header| header.state.entries.iter().any(is_wanted)).count()
        };
        let has_walked = upon(pool, move |pool, access, _| {
            let strikes = access.sender.name == "operator"
                && NAMES.iter().any(|name| copies_with(pool, name, |entry| entry.stays() > 0) > 0);
            strikes.then(|| access.sender.pause_until(wakes_at + ms(1500))).is_some()
        });
        let process = coordinator.node.process.clone();
        let has_committed = upon(pool, move |pool, access, _| {
            let strikes = Rc::ptr_eq(access.sender, &process)
                && copies_with(pool, NAMES[0], layout::Entry::is_key) >= 2;
            strikes.then(|| process.pause_until(wakes_at + ms(5000))).is_some()
        });
        let node = replica::connect(pool.operator(), &pool.addresses(), Default::default(), ms(2000)).await;
        let (janitor, lost) = (Janitor::new(node.map_err(|it| it.to_string())?), [bucket_of(pool, NAMES[0])]);
        said(janitor.prepare_salvage(&lost, &[], async |_| false, ms(60_000)).await)?;
        has_walked.await?;
        has_committed.await?;
        said(coordinator.outcome(pool).await?)?;
        for name in NAMES {
            require(is_there(&server, name).await?, "a part of an acknowledged transaction is lost")?;
        }
        Ok(())
    });
}

/// The mender's timeout is enough for any call, but not for a call in each tag.
#[test]
fn a_transaction_is_tidied_up_however_many_tags_it_has() {
    play_on_seeds(3, adjust, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        let keys = Vec::from_iter((0..600).map(|number| format!("k{number}")));
        let named = keys.clone();
        let put_all = move |update: &mut Update| named.iter().for_each(|key| update.put(key, "1"));
        said(server.update(keys.clone(), put_all).await)?;
        kill_all(pool, Role::Server);
        require(has_no_transaction_left(pool).is_err(), "it has tidied up, so this shows nothing")?;
        let node = replica::connect(pool.operator(), &pool.addresses(), Default::default(), ms(2000)).await;
        let janitor = Janitor::new(node.map_err(|it| it.to_string())?);
        pool.world.sleep(ms(20_000)).await;
        said(janitor.tidy(keys[0].clone().into(), ms(80)).await)?;
        has_no_transaction_left(pool)
    });
}
