//! Many servers whose transactions queue for the same few keys.

use client::{Server, Update};

use super::answers::{number, said};
use super::folds::shop;
use super::transactions::another_server;
use super::*;
use crate::machine::Dice;

const ACCOUNTS: [&str; 4] = ["account0", "account1", "account2", "account3"];

async fn transfer_or_audit(server: &Server, dice: &Dice) -> Result<(), String> {
    if dice.one_in(3) {
        let sum = |update: &mut Update| ACCOUNTS.iter().map(|key| number(update, key)).sum::<i64>();
        return require(said(server.update(ACCOUNTS, sum).await)? == 0, "a transfer is torn");
    }
    let from = dice.below(4);
    let keys = [ACCOUNTS[from], ACCOUNTS[(from + 1 + dice.below(3)) % 4]];
    let transfer = move |update: &mut Update| {
        for (key, by) in keys.into_iter().zip([-1, 1]) {
            update.put(key, (number(update, key) + by).to_string());
        }
    };
    said(server.update(keys, transfer).await)
}

/// If all tried for every gap, each would make over 40 calls, and some would hardly ever win.
#[test]
fn young_transactions_leave_the_gaps_to_old_ones() {
    let adjust = |recipe: &mut Recipe| {
        shop(recipe);
        (recipe.geometry.buckets_per_partition, recipe.client.timeout) = (32, ms(10_000));
    };
    let totals = Rc::new(Cell::new((0, 0)));
    let tally = totals.clone();
    play_on_seeds(3, adjust, async move |pool, _| {
        let end = pool.world.now() + ms(2500);
        let serve = async |_| {
            let (_, Caller { server, .. }) = another_server(pool).await?;
            let tell = async || {
                while pool.world.now() < end {
                    transfer_or_audit(&server, &pool.world.dice).await?;
                }
                Ok::<_, String>(())
            };
            futures::try_join!(tell(), tell())?;
            let stats = server.stats();
            tally.update(|(calls, done)| (calls + stats.writes, done + stats.transactions));
            Ok::<_, String>(())
        };
        futures::future::try_join_all((0..12).map(serve)).await.map(drop)
    });
    let (calls, done) = totals.get();
    assert!(calls < done * 34, "{done} transactions have made {calls} calls");
}
