//! The library's calls on a hash whose fields expire.

use std::time::{Duration, UNIX_EPOCH};

use client::typed::CallError;
use client::{Error, Expiry, Server, Update};

use super::answers::said;
use super::reserves::{roomy, stop_workers};
use super::*;
use crate::machine::Clock;

fn ms_from_now(pool: &Pool, length_ms: u64) -> u64 {
    Clock::TRUE.unix_ms(pool.world.now()) + length_ms
}

/// Gives the hash a field `hold` with this deadline, and the fields that `stay`.
async fn hold(
    server: &Server,
    key: &str,
    deadline_ms: u64,
    stay: &'static [[&str; 2]],
) -> Result<(), String> {
    let change = move |hash: &mut client::typed::Hash| {
        hash.set(stay)?;
        hash.set(&[["hold", "1"]])?;
        hash.set_deadline(&["hold"], Some(deadline_ms))
    };
    said(server.hash(key.to_owned(), change).await)
}

async fn count(server: &Server, key: &'static str) -> Result<u64, String> {
    said(server.hash(key, |hash| hash.count()).await)
}

#[test]
fn a_hash_whose_field_has_expired_or_was_to_is_read_when_deletes_have_no_room() {
    play_on_seeds(2, roomy, async |pool, caller| {
        let (server, soon_ms) = (&caller.server, ms_from_now(pool, 1000));
        for key in ["lapsed", "renewed", "one", "other"] {
            hold(server, key, soon_ms, &[["user", "1"]]).await?;
        }
        hold(server, "renewed", soon_ms + 60_000, &[]).await?;
        stop_workers(pool).await;
        pool.network.boxes.iter().for_each(|model| hog(pool, &caller, model, |tier| tier == Tier::Settle));
        pool.world.sleep(ms(1000)).await;
        let count_both = |update: &mut Update| ["one", "other"].map(|key| update.hash(key, |it| it.count()));
        let both = server.update(["one", "other"], count_both).await;
        let counts = (count(server, "lapsed").await, count(server, "renewed").await, both);
        require(counts == (Ok(1), Ok(2), Ok([Ok(1), Ok(1)])), &format!("the reads end as {counts:?}"))
    });
}

/// A version that has moved on shows that it has been stored.
#[test]
fn a_field_that_an_update_saw_gone_stays_gone_though_the_update_fails() {
    play_on_seeds(2, roomy, async |pool, Caller { server, .. }| {
        for keys in [&["seats"][..], &["seats", "receipt"]] {
            hold(&server, "seats", ms_from_now(pool, 500), &[["event", "7"]]).await?;
            pool.world.sleep(ms(1000)).await;
            let version = async || said(server.get("seats").await).map(|item| item.map(|item| item.version));
            let before = version().await?;
            let sell = |update: &mut Update| {
                if update.hash("seats", |hash| hash.contains("hold")) == Ok(false) {
                    update.refuse("the hold has ended");
                }
            };
            let outcome = server.update(keys.to_vec(), sell).await;
            require(matches!(outcome, Err(Error::Invalid(_))), &format!("the sale ends as {outcome:?}"))?;
            require(version().await? != before, "the end of the field has not been stored")?;
        }
        Ok(())
    });
}

#[test]
fn a_field_that_a_typed_call_saw_gone_stays_gone_though_that_returns_an_error() {
    play_on_seeds(2, roomy, async |pool, Caller { server, .. }| {
        hold(&server, "seats", ms_from_now(pool, 500), &[["event", "7"]]).await?;
        pool.world.sleep(ms(1000)).await;
        let version = async || said(server.get("seats").await).map(|item| item.map(|item| item.version));
        let before = version().await?;
        let sale =
            server.hash("seats", |hash| hash.get("hold")?.ok_or(CallError::Refused("it has ended"))).await;
        require(matches!(sale, Err(Error::Invalid(_))), &format!("the sale ends as {sale:?}"))?;
        require(version().await? != before, "the end of the field has not been stored")
    });
}

#[test]
fn a_hash_keeps_the_deadline_that_it_is_given_and_still_ends_with_its_last_field() {
    play_on_seeds(2, roomy, async |pool, Caller { server, .. }| {
        let at = |unix_ms| Expiry::At(UNIX_EPOCH + Duration::from_millis(unix_ms));
        for is_in_update in [false, true] {
            let expire = async |key: &'static str, expiry| match is_in_update {
                true => said(server.update([key], move |update| update.expire(key, expiry)).await),
                false => said(server.expire(key, expiry).await),
            };
            let deadline_ms = ms_from_now(pool, 500);
            for (key, expiry) in
                [("same", at(deadline_ms)), ("later", at(deadline_ms + 60_000)), ("never", Expiry::Never)]
            {
                hold(&server, key, deadline_ms, &[]).await?;
                require(expire(key, expiry).await?, "the hash was not found")?;
            }
            said(server.hash("same", |hash| hash.set(&[["user", "1"]])).await)?;
            pool.world.sleep(ms(1000)).await;
            for key in ["same", "later", "never"] {
                require(said(server.get(key).await)?.is_none(), &format!("the hash {key} is still there"))?;
            }
        }
        Ok(())
    });
}
