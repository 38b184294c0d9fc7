//! A write that depends on the time must not take effect after a get has missed it at a later time.

use client::{Expiry, Server, Update};

use super::answers::{SWAPS_MIN, Sleeper, be_patient, said};
use super::transactions::another_server;
use super::*;

/// Counts the bid once the auction has ended. It must not be accepted after that.
async fn count_after_the_end(pool: &Pool, server: &Server, bid: impl Future) -> Result<(), String> {
    let count = async {
        pool.world.sleep(ms(300)).await;
        said(server.get("{b}est").await)
    };
    let was_counted = futures::join!(count, bid).0?.is_some();
    let is_stored = said(server.get("{b}est").await)?.is_some();
    require(is_stored == was_counted, "a bid took effect after the end")
}

/// The auction is open for as long as the key `open` lives. The bid never asks for the time.
fn bid_while(open: &str, update: &mut Update) {
    if update.version(open).is_some() {
        update.put("{b}est", "1");
    }
}

#[test]
fn a_transaction_does_not_rest_on_a_key_that_has_expired_since() {
    play_on(be_patient, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        for nth in 1..=SWAPS_MIN {
            said(server.delete("{b}est").await)?;
            said(server.put_expiring("auction", "", Expiry::After(ms(200))).await)?;
            let bid = async |server: Server| {
                server.update(["auction", "{b}est"], |update| bid_while("auction", update)).await
            };
            let bidder = Sleeper::begin(pool, nth, ms(400), bid).await?;
            count_after_the_end(pool, &server, bidder.outcome(pool)).await?;
        }
        Ok(())
    });
}

/// So a script does that gives a key a deadline, and looks whether the key is still there.
#[test]
fn a_transaction_does_not_rest_on_a_deadline_that_has_passed_since() {
    play_on(be_patient, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        for nth in 1..=SWAPS_MIN {
            said(server.delete("{b}est").await)?;
            let end_ms = server.unix_ms() + 200;
            let bid = move |update: &mut Update| {
                if !update.has_passed(Some(end_ms)) {
                    update.put("{b}est", "1");
                }
            };
            let bid = async move |server: Server| server.update(["auction", "{b}est"], bid).await;
            let bidder = Sleeper::begin(pool, nth, ms(400), bid).await?;
            count_after_the_end(pool, &server, bidder.outcome(pool)).await?;
        }
        Ok(())
    });
}

/// The bidder falls asleep just before its swap leaves. See "Known issues" in the README.
#[test]
#[should_panic(expected = "a bid took effect after the end")]
fn a_write_of_one_tag_that_is_held_up_on_its_way_does_not_take_effect_late() {
    play_on(be_patient, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        let (node, bidder) = another_server(pool).await?;
        said(server.put_expiring("{b}open", "", Expiry::After(ms(200))).await)?;
        // Now it has space, and need not ask for any.
        said(bidder.server.put("{b}other", "").await)?;
        let wakes_at = pool.world.now() + ms(400);
        let bid = move |update: &mut Update| {
            node.process.pause_until(wakes_at);
            bid_while("{b}open", update);
        };
        let host = bidder.server.node().context.host.clone();
        host.spawn(Box::pin(async move { _ = bidder.server.update(["{b}open", "{b}est"], bid).await }));
        count_after_the_end(pool, &server, pool.world.sleep(ms(600))).await
    });
}
