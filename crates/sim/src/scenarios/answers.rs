//! Every answer of a transaction, an error too, follows from one state and one time.

use std::time::Duration;

use client::{Error, Server, Update};

use super::transactions::{another_server, in_pairs};
use super::*;
use crate::pool::Node;

/// A call whose server has fallen asleep.
pub struct Sleeper<T> {
    pub node: Rc<Node>,
    outcome: Rc<Cell<Option<T>>>,
}

impl<T: 'static> Sleeper<T> {
    /// A new server begins `call`, and falls asleep for `nap` as it swaps a head for the `nth` time.
    pub async fn begin(
        pool: &Rc<Pool>,
        nth: usize,
        nap: Duration,
        call: impl AsyncFnOnce(Server) -> T + 'static,
    ) -> Result<Sleeper<T>, String> {
        let (node, caller) = another_server(pool).await?;
        let (sleeper, swaps) = (node.process.clone(), Cell::new(0));
        let asleep = upon(pool, move |pool, access, place| {
            let is_swap = Rc::ptr_eq(access.sender, &sleeper) && swaps_head(access, place);
            swaps.update(|swaps| swaps + usize::from(is_swap));
            (swaps.get() == nth).then(|| sleeper.pause_until(pool.world.now() + nap)).is_some()
        });
        let outcome = Rc::new(Cell::new(None));
        let (told, host) = (outcome.clone(), caller.server.node().context.host.clone());
        host.spawn(Box::pin(async move { told.set(Some(call(caller.server).await)) }));
        asleep.await?;
        pool.world.sleep(ms(2)).await;
        Ok(Sleeper { node, outcome })
    }

    /// Waits for the call and its tidying up, and stops the server.
    pub async fn outcome(self, pool: &Pool) -> Result<T, String> {
        let outcome = pool.eventually(ms(9000), async || self.outcome.take().ok_or("no answer".into())).await;
        pool.world.sleep(ms(100)).await;
        pool.kill(&self.node);
        outcome
    }
}

pub fn number(update: &Update, key: &str) -> i64 {
    update.get(key).map_or(0, |item| String::from_utf8_lossy(&item.value).parse().expect("a number"))
}

pub fn said<T>(outcome: Result<T, Error>) -> Result<T, String> {
    outcome.map_err(|error| format!("a call ended as {error:?}"))
}

/// Calls outlast the naps of these scripts.
pub fn be_patient(recipe: &mut Recipe) {
    in_pairs(recipe);
    (recipe.lease_slots, recipe.wall_skew_ms, recipe.client.timeout) = (24, 0, ms(5000));
}

/// Two accounts always hold 100 together. An update that refuses unless they do must never be refused.
#[test]
fn an_update_is_not_refused_for_a_state_that_never_was() {
    play_on(in_pairs, async |pool, caller| {
        let (_, auditor) = another_server(pool).await?;
        said(caller.server.put("checking", "100").await)?;
        let end = pool.world.now() + ms(2000);
        let keep_moving = async {
            while pool.world.now() < end {
                let move_one = |update: &mut Update| {
                    let (checking, savings) = (number(update, "checking"), number(update, "savings"));
                    update.put("checking", (checking - 1).to_string());
                    update.put("savings", (savings + 1).to_string());
                };
                _ = caller.server.update(["checking", "savings"], move_one).await;
                pool.world.sleep(ms(3)).await;
            }
        };
        let keep_auditing = async {
            while pool.world.now() < end {
                let audit = |update: &mut Update| {
                    if number(update, "checking") + number(update, "savings") != 100 {
                        update.refuse("the accounts do not add up");
                    }
                };
                let outcome = auditor.server.update(["checking", "savings"], audit).await;
                require(!matches!(outcome, Err(Error::Invalid(_))), "an update saw half a transfer")?;
            }
            Ok(())
        };
        futures::join!(keep_moving, keep_auditing).1
    });
}

/// The witness of an absent key is its bucket's last change, and the transaction itself changes that bucket.
#[test]
fn a_key_that_comes_and_goes_beside_another_tag_of_the_transaction_is_noticed() {
    let adjust = |recipe: &mut Recipe| {
        be_patient(recipe);
        one_partition(recipe);
    };
    play_on(adjust, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        for (nth, is_disturbed) in (1..=3).flat_map(|nth| [(nth, false), (nth, true)]) {
            said(server.delete("sold").await)?;
            let watched = said(server.find(b"zhold").await)?.witness();
            let sell = move |update: &mut Update| {
                (update.witness(b"zhold") == watched).then(|| update.put("sold", "1")).is_some()
            };
            let sale = async move |server: Server| server.update(["sold", "zhold"], sell).await;
            let sleeper = Sleeper::begin(pool, nth, ms(500), sale).await?;
            if is_disturbed {
                said(server.put("zhold", "1").await)?;
                said(server.delete("zhold").await)?;
                require(said(server.get("sold").await)?.is_none(), "the sale came first")?;
            }
            let is_sold = said(sleeper.outcome(pool).await?)?;
            require(is_sold != is_disturbed, &format!("disturbed: {is_disturbed}, and sold: {is_sold}"))?;
        }
        Ok(())
    });
}
