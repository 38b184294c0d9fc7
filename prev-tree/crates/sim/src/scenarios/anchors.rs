//! The other keys of a transaction, while two boxes of its anchor are out.

use client::{Server, Update};

use super::answers::{Sleeper, be_patient};
use super::*;

/// An MSET's coordinator naps at its `nth` swap, and two boxes of its first key go out. Its other key has all three.
fn other_key_is_served(nth: usize) {
    let adjust = |recipe: &mut Recipe| {
        be_patient(recipe);
        make_roomy(recipe, 6, 2);
        (recipe.client.timeout, recipe.mender.rebuild_after) = (ms(600), ms(60_000));
    };
    play_on_seeds(24, adjust, async move |pool, Caller { server, .. }| {
        let boxes_of = |key: &str| {
            let bucket = pool.plan.geometry.locate(key.as_bytes()).0;
            [0, 1, 2].map(|index| box_of(pool, bucket, Replica::ALL[index]))
        };
        let of_anchor = boxes_of("a");
        let is_apart =
            |key: &String| boxes_of(key).iter().all(|it| of_anchor.iter().all(|own| !Rc::ptr_eq(it, own)));
        let other =
            (0..100).map(|number| format!("z{number}")).find(is_apart).ok_or("all keys share a box")?;

        let keys = ["a".to_string(), other.clone()];
        let set = async move |server: Server| {
            server
                .update(keys.clone(), move |update: &mut Update| {
                    keys.iter().for_each(|key| update.put(key, "1"))
                })
                .await
        };
        let sleeper = Sleeper::begin(pool, nth, ms(20), set).await?;
        let bucket = pool.plan.geometry.locate(b"a").0;
        let primary = box_of(pool, bucket, first_primary(pool, bucket));
        let followers = of_anchor.iter().filter(|model| !Rc::ptr_eq(model, &primary));
        followers.for_each(|model| model.lose_power(&pool.world));
        // The get begins while the transaction still waits for those boxes.
        pool.world.sleep(ms(200)).await;
        let (found, outcome) = futures::join!(server.get(&other), sleeper.outcome(pool));
        require(outcome?.is_err(), "the transaction came first")?;
        let is_served = found.is_ok() && server.put(other, "2").await.is_ok();
        require(is_served, "a key is refused for another key's boxes")
    });
}

#[test]
fn a_transaction_that_has_sent_no_commit_frees_its_other_keys() {
    other_key_is_served(4);
}

/// The commit is on the anchor's primary alone. See docs/known-issues.md.
#[test]
#[should_panic(expected = "a key is refused for another key's boxes")]
fn a_commit_in_doubt_frees_its_other_keys() {
    other_key_is_served(7);
}
