//! Two large transactions should meet while they have few intents, and little to lose.

use std::cell::RefCell;
use std::collections::BTreeSet;

use super::answers::said;
use super::*;

/// The server falls asleep as the first wave after the anchor lands, so no more lands than it has sent by then.
#[test]
fn a_large_transaction_begins_with_few_intents() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        (recipe.geometry.segment_bytes, recipe.region_bytes) = (32 << 10, 4 << 20);
        (recipe.client.calls_max, recipe.client.timeout) = (1024, ms(60_000));
    };
    play_on_seeds(3, adjust, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        let swapped = Rc::new(RefCell::new(BTreeSet::new()));
        let buckets = swapped.clone();
        drop(upon(pool, move |pool, access, place| {
            let (Place::Head { index, .. }, true) = (place, is_cas(access)) else { return false };
            let mut buckets = buckets.borrow_mut();
            if buckets.insert(index) && buckets.len() == 2 {
                access.sender.pause_until(pool.world.now() + ms(1000));
            }
            false
        }));
        let count = async {
            pool.eventually(ms(3000), async || require(swapped.borrow().len() >= 2, "no wave lands")).await?;
            pool.world.sleep(ms(100)).await;
            let count = swapped.borrow().len();
            require(count <= 5, &format!("{count} buckets have intents after one wave"))
        };
        let keys = Vec::from_iter((0..100).map(|number| format!("k{number}")));
        let put_each =
            server.update(keys.clone(), move |update| keys.iter().for_each(|key| update.put(key, "1")));
        let (counted, written) = futures::join!(count, put_each);
        counted.and(said(written))
    });
}
