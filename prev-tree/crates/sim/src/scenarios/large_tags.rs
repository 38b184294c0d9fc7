//! Tags that have outgrown their bucket.

mod forks;

use client::internal::Recency;
use client::{Condition, Error, Expiry, Server};

use super::answers::{Sleeper, be_patient, said};
use super::salvage::{boxes_of, salvage, without};
use super::*;

fn overflow_at_the_third_key(recipe: &mut Recipe) {
    be_patient(recipe);
    recipe.client.tag_keys_max = 2;
    (recipe.geometry.buckets_per_partition, recipe.geometry.segment_bytes) = (64, 8192);
    recipe.region_bytes = 1 << 20;
}

/// The first two stay.
async fn fill(server: &Server, count: usize) -> Result<Vec<String>, String> {
    let keys = Vec::from_iter((0..count).map(|number| format!("{{t}}{number}")));
    for key in &keys {
        said(server.put(key, key).await)?;
    }
    Ok(keys)
}

async fn value(server: &Server, key: &str) -> Result<Option<bytes::Bytes>, String> {
    Ok(said(server.get(key).await)?.map(|item| item.value))
}

/// One that knows nothing of any tag.
async fn newcomer(pool: &Pool) -> Result<Server, String> {
    let server = Server::connect(pool.operator(), &pool.addresses(), pool.recipe.client.clone()).await;
    server.map_err(|error| error.to_string())
}

#[test]
fn a_newcomer_finds_outlying_keys_though_the_tags_bucket_has_only_its_flag() {
    play_on(overflow_at_the_third_key, async |pool, Caller { server, .. }| {
        let keys = fill(&server, 4).await?;
        for key in &keys[..2] {
            said(server.delete(key).await)?;
        }
        require(value(&newcomer(pool).await?, "{t}2").await?.is_some(), "a get has missed it")?;
        let second = newcomer(pool).await?.put_if("{t}2", "", Expiry::Never, Condition::Absent).await;
        require(said(second)?.is_none(), "it was taken twice")?;
        said(newcomer(pool).await?.put("{t}2", "new").await)?;
        require(said(newcomer(pool).await?.delete("{t}3").await)?, "a delete has missed it")?;
        let left = [value(&server, "{t}2").await?, value(&server, "{t}3").await?];
        require(left == [Some("new".into()), None], "a write has gone elsewhere")
    });
}

#[test]
fn a_key_that_leaves_gets_higher_versions_which_no_earlier_watermark_covers() {
    play_on(overflow_at_the_third_key, async |_, Caller { server, .. }| {
        for _ in 0..10 {
            fill(&server, 2).await?;
        }
        fill(&server, 3).await?;
        let before = server.sight(&said(server.find(b"{t}0").await)?);
        let watermark = server.known_committed(b"{t}0", Recency::Latest).await.ok_or("no watermark")?;
        said(server.delete("{t}0").await)?;
        let version = said(server.put_if("{t}0", "", Expiry::Never, Condition::Absent).await)?;
        let after = server.sight(&said(server.find(b"{t}0").await)?);
        require(version == after.version && version > before.version, "its version has not risen")?;
        require(watermark.covers(before) && !watermark.covers(after), "the watermark is wrong")?;
        let later = server.known_committed(b"{t}0", Recency::Latest).await.ok_or("no watermark")?;
        require(later.covers(after), "reads of it cannot overlap")
    });
}

/// The tag's bucket counts on between the looks of the servers, and between the departures of its keys.
#[test]
fn all_servers_see_one_version_of_an_outlying_key_in_every_kind_of_call() {
    play_on(overflow_at_the_third_key, async |pool, Caller { server, .. }| {
        let keys = fill(&server, 3).await?;
        for key in [&keys[2], &keys[0]] {
            for _ in 0..10 {
                fill(&server, 2).await?;
            }
            let before = said(server.get(key).await)?.ok_or("it is absent")?.version;
            said(server.delete(key).await)?;
            let version = said(server.put_if(key, "", Expiry::Never, Condition::Absent).await)?;
            require(version > Some(before), "its version has not risen")?;
            said(server.put(&keys[1], "").await)?;
            let named = key.clone();
            let read = move |update: &mut client::Update| update.get(&named).map(|item| item.version);
            let seen = [
                said(newcomer(pool).await?.get(key).await)?.map(|item| item.version),
                said(newcomer(pool).await?.update([key], read.clone()).await)?,
                said(newcomer(pool).await?.update([key, &keys[1]], read).await)?,
            ];
            require(seen == [version; 3], &format!("{version:?} is seen as {seen:?}"))?;
            let at = Condition::At(version.ok_or("it was not stored")?);
            require(said(newcomer(pool).await?.delete_if(key, at).await)?, "its condition does not hold")?;
            said(server.put(key, "").await)?;
        }
        Ok(())
    });
}

/// A watch begins in the tag's bucket and ends in the key's own, which may have counted just as far.
#[test]
fn an_absent_key_that_has_come_and_gone_elsewhere_has_another_witness() {
    play_on(overflow_at_the_third_key, async |pool, Caller { server, .. }| {
        let key = key_apart(pool);
        let witness = async || {
            let named = key.clone();
            said(server.update([&key], move |update| update.witness(named.as_bytes())).await)
        };
        fill(&server, 2).await?;
        let before = witness().await?;
        for _ in 0..3 {
            said(server.put(&key, "").await)?;
            said(server.delete(&key).await)?;
            require(witness().await? != before, "a watch would miss the key")?;
        }
        Ok(())
    });
}

/// Wherever the transaction sleeps while the tag overflows, only one of the two gets the key.
#[test]
fn a_transaction_that_meets_the_overflow_makes_no_second_copy_of_a_key() {
    async fn take(server: Server) -> Result<bool, Error> {
        let change = |update: &mut client::Update| {
            update.version("{t}seat").is_none().then(|| update.put("{t}seat", "first")).is_some()
        };
        server.update(["a", "{t}seat"], change).await
    }
    for nth in 1..=9 {
        play_on(overflow_at_the_third_key, async move |pool, Caller { server, .. }| {
            kill_all(pool, Role::Mender);
            let sleeper = Sleeper::begin(pool, nth, ms(300), take).await?;
            fill(&server, 3).await?;
            let second = said(server.put_if("{t}seat", "second", Expiry::Never, Condition::Absent).await)?;
            let first = sleeper.outcome(pool).await?;
            require(first == Ok(second.is_none()) || first == Err(Error::Unknown), "not one has won")?;
            let winner = Some(if second.is_some() { "second" } else { "first" }.into());
            let seen = [value(&server, "{t}seat").await?, value(&newcomer(pool).await?, "{t}seat").await?];
            require(seen.iter().all(|seen| *seen == winner), "the loser has the seat")
        });
    }
}

#[test]
fn a_salvage_of_a_tags_bucket_loses_none_of_its_outlying_keys() {
    play_on(overflow_at_the_third_key, async |pool, Caller { server, .. }| {
        let (keys, geometry) = (fill(&server, 6).await?, &pool.plan.geometry);
        let bucket = geometry.locate(b"{t}").0;
        kill_all(pool, Role::Mender);
        pool.network.boxes.iter().for_each(|model| wipe_slot(pool, model, bucket));
        start_dogged_mender(pool, |config| config.scrub_rest = ms(60_000));
        salvage(pool, bucket).await?;
        for key in &keys[2..] {
            let was_lost = geometry.locate(&geometry.outlying_name(key.as_bytes())).0 == bucket;
            require(
                was_lost || value(&newcomer(pool).await?, key).await?.is_some(),
                "a sound key is absent",
            )?;
        }
        Ok(())
    });
}

/// The key is read as soon as its tag's bucket answers, and no command is left to do anything more.
async fn value_after_an_interrupted_salvage(
    pool: &Rc<Pool>,
    key: &str,
) -> Result<Option<bytes::Bytes>, String> {
    let buckets = vec![pool.plan.geometry.locate(key.as_bytes()).0.to_word()];
    start_dogged_mender(pool, |_| ());
    let reader = newcomer(pool).await?;
    let ask_and_read = async || {
        leave_request(&pool.network.boxes[0], &Wish::Salvage { buckets: buckets.clone() });
        value(&reader, key).await
    };
    pool.eventually(ms(20_000), ask_and_read).await
}

/// One whose own bucket is not its tag's.
fn key_apart(pool: &Pool) -> String {
    let geometry = &pool.plan.geometry;
    let is_apart = |key: &String| {
        geometry.locate(&geometry.outlying_name(key.as_bytes())).0 != geometry.locate(key.as_bytes()).0
    };
    (0..).map(|number| format!("{{t}}seat{number}")).find(is_apart).expect("there are many buckets")
}

fn lose_the_tags_bucket(pool: &Pool) {
    kill_all(pool, Role::Mender);
    let bucket = pool.plan.geometry.locate(b"{t}").0;
    pool.network.boxes.iter().for_each(|model| wipe_slot(pool, model, bucket));
}

#[test]
fn an_outlying_key_is_never_absent_though_the_salvage_is_interrupted() {
    play_on(overflow_at_the_third_key, async |pool, Caller { server, .. }| {
        fill(&server, 3).await?;
        let sold = said(server.put_if(key_apart(pool), "sold", Expiry::Never, Condition::Absent).await)?;
        lose_the_tags_bucket(pool);
        let found = value_after_an_interrupted_salvage(pool, &key_apart(pool)).await?;
        require(found.is_some(), "a sound key is absent")?;
        let version = said(server.get(key_apart(pool)).await)?.map(|item| item.version);
        require(version >= sold, "its version has fallen")
    });
}

/// What survives is from before the overflow, and has the key's first value.
#[test]
fn a_salvage_does_not_hide_an_outlying_key_behind_its_former_value() {
    play_on(overflow_at_the_third_key, async |pool, caller| {
        let (server, key, bucket) = (&caller.server, key_apart(pool), pool.plan.geometry.locate(b"{t}").0);
        said(server.put(&key, "old").await)?;
        pool.world.sleep(ms(200)).await;
        kill_all(pool, Role::Mender);
        let [lagging, others @ ..] = boxes_of(pool, &caller, bucket).await;
        let leave = async {
            fill(server, 3).await?;
            said(server.delete(&key).await)?;
            said(server.put(&key, "new").await)
        };
        without(pool, &caller, &lagging, leave).await?;
        others.iter().for_each(|model| wipe_slot(pool, model, bucket));
        let found = value_after_an_interrupted_salvage(pool, &key).await?;
        require(found == Some("new".into()), &format!("it reads as {found:?}"))
    });
}

/// Nothing on the boxes shows any more that the tag has overflowed, but one server remembers it.
#[test]
fn servers_agree_on_where_a_key_is_after_a_salvage_that_finds_no_outlying_one() {
    play_on(overflow_at_the_third_key, async |pool, Caller { server, .. }| {
        fill(&server, 3).await?;
        said(server.delete("{t}2").await)?;
        pool.world.sleep(ms(200)).await;
        lose_the_tags_bucket(pool);
        start_dogged_mender(pool, |_| ());
        salvage(pool, pool.plan.geometry.locate(b"{t}").0).await?;
        said(server.put(key_apart(pool), "sold").await)?;
        require(value(&newcomer(pool).await?, &key_apart(pool)).await?.is_some(), "a write is lost")
    });
}

#[test]
fn a_salvage_keeps_a_flag_whose_name_is_damaged() {
    play_on(overflow_at_the_third_key, async |pool, Caller { server, .. }| {
        fill(&server, 3).await?;
        said(server.delete("{t}2").await)?;
        pool.world.sleep(ms(200)).await;
        kill_all(pool, Role::Mender);
        let bucket = pool.plan.geometry.locate(b"{t}").0;
        let flag_on = |model| {
            let entries = header_on(pool, model, bucket).ok_or("no record")?.state.entries;
            entries.into_iter().find(layout::Entry::is_overflow_flag).ok_or("the flag is gone")
        };
        for model in &pool.network.boxes {
            pool.auditor.damaged.borrow_mut().push(model.address.clone());
            flip_two_bits(model, flag_on(model)?.address);
        }
        start_dogged_mender(pool, |_| ());
        let told = salvage(pool, bucket).await?;
        flag_on(&pool.network.boxes[0]).or(flag_on(&pool.network.boxes[1]))?;
        require(told.unreadable_keys.is_empty(), "the flag is taken for a lost key")
    });
}

/// The search has one such storm in sixteen seeds. With `SEEDS`, this runs only those.
#[test]
fn tags_that_overflow_in_a_storm_break_no_promise() {
    on_seeds(10, &|seed, traced| run(crate::large_tags::draw_pool(seed, traced), crate::run::storm_and_calm));
}

#[test]
fn collections_of_a_tag_that_overflows_break_no_promise() {
    use crate::collections::{draw_pool_for_tags_of, under_faults};
    on_seeds(4, &|seed, traced| run(draw_pool_for_tags_of(1, seed, traced), under_faults));
}
