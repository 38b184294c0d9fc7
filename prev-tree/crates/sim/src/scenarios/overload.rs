//! More transactions on one key than it can take.

use client::{Error, Update};
use futures::future::join_all;

use super::*;
use crate::machine::Weather;

/// Writes the stock and a buyer. Returns whether that was done, and how long it took.
async fn buy(pool: &Pool, caller: &Caller, buyer: u32) -> (bool, fabric::Time) {
    let (began, buyer) = (pool.world.now(), format!("buyer{}", buyer % 200));
    let keys = ["stock".to_string(), buyer.clone()];
    let change =
        move |update: &mut Update| ["stock", &buyer].into_iter().for_each(|key| update.put(key, "1"));
    let outcome = caller.server.update(keys, change).await;
    assert!(matches!(outcome, Ok(()) | Err(Error::Unavailable)), "a purchase ends as {outcome:?}");
    (outcome.is_ok(), pool.world.now() - began)
}

fn adjust(recipe: &mut Recipe) {
    make_roomy(recipe, 3, 1);
    (recipe.client.timeout, recipe.client.calls_max) = (ms(2000), 10_000);
}

#[test]
fn steady_buyers_are_served_again_after_a_spike() {
    play_on_seeds(2, adjust, async |pool, caller| {
        pool.auditor.is_hasty.set(true);
        pool.network.set_weather(Weather { delay: ms(1), ..Weather::CALM });
        let calm_at = pool.world.now() + ms(8000);
        let keep_buying = async |buyer| {
            while pool.world.now() < calm_at + ms(2000) {
                let (is_done, _) = buy(pool, &caller, buyer).await;
                assert!(is_done || pool.world.now() < calm_at, "a steady buyer is still refused");
                pool.world.sleep(ms(5)).await;
            }
        };
        futures::join!(
            join_all((0..20).map(keep_buying)),
            join_all((20..200).map(|it| buy(pool, &caller, it)))
        );
        Ok(())
    });
}

#[test]
fn an_overloaded_key_keeps_its_rate_and_refuses_the_rest_at_once() {
    overload(5, 1, adjust);
}

/// These are folded, and write so much that the pool must be larger.
#[test]
fn so_does_one_that_has_too_many_transactions_to_fold() {
    overload(10, 20, |recipe| {
        adjust(recipe);
        (recipe.geometry.segment_bytes, recipe.region_bytes) = (32 << 10, 8 << 20);
    });
}

/// Offers so many `times` the rate of buyers who come so many `at_once`.
fn overload(times: u32, at_once: u32, adjust: fn(&mut Recipe)) {
    play_on_seeds(2, adjust, async move |pool, caller| {
        pool.auditor.is_hasty.set(true);
        pool.network.set_weather(Weather { delay: ms(1), ..Weather::CALM });
        let began = pool.world.now();
        for first in (0..20).step_by(at_once as usize) {
            join_all((first..first + at_once).map(|buyer| buy(pool, &caller, buyer))).await;
        }
        let each = (pool.world.now() - began) / 20;
        let capacity = (ms(8000).as_nanos() / each.as_nanos()) as u32;
        let offer = async |buyer| {
            pool.world.sleep(each / times * buyer).await;
            buy(pool, &caller, buyer).await
        };
        let outcomes = join_all((0..times * capacity).map(offer)).await;
        let later = &outcomes[outcomes.len() / 2..];
        let done = later.iter().filter(|(is_done, _)| *is_done).count() as u32;
        let slowest = later.iter().map(|&(_, took)| took).max().unwrap_or_default();
        let complaint = format!("{done} are done where {} fit, and one took {slowest:?}", capacity / 2);
        require(done >= capacity / 3 && slowest < ms(700), &complaint)
    });
}
