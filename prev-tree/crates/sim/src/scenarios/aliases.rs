//! Large transactions, whose intents have [aliases](layout::Geometry::abbreviate) for their keys.

use std::time::Duration;

use super::room::{adjust, fill};
use super::*;
use crate::machine::Weather;

/// The least that `init` takes, and the least that `up` makes.
const SMALLEST_BOX_BYTES: u64 = (2 << 20) + (384 << 10);
const SMALL_BOX_BYTES: u64 = 16 << 20;

/// With the segments that `init` chooses, and the default timeout.
fn boxes_of(bytes: u64) -> impl Fn(&mut Recipe) + Copy {
    move |recipe| {
        adjust(recipe);
        recipe.geometry.segment_bytes = 128 << 10;
        recipe.geometry.buckets_per_partition = (bytes / 2048).next_power_of_two() as u32 / 2;
        (recipe.region_bytes, recipe.meta.marks_max) = (bytes, 100_000);
    }
}

async fn delete_together(caller: &Caller, keys: Vec<String>) -> Result<usize, client::Error> {
    let named = keys.clone();
    let delete = move |update: &mut client::Update| named.iter().filter(|key| update.delete(key)).count();
    caller.server.update(keys, delete).await
}

/// First as many keys as an update may name, in as many tags, and then with the longest names. All but one of those are
/// absent, so they free nothing. Then keys that it holds.
async fn take_the_largest_deletes(pool: &Rc<Pool>, caller: Caller) -> Result<(), String> {
    // A round trip takes up to 0.1 ms. At the usual 1.6 ms, even an empty pool needs 4 s for the first delete.
    pool.network.set_weather(Weather { delay: Duration::from_micros(50), ..Weather::CALM });
    let most_tags = Vec::from_iter((0..4096).map(|index| format!("{index:0>250}")));
    let longest = Vec::from_iter((0..4096).map(|index| format!("{{{:03}}}{index:0>1019}", index % 1000)));
    for key in [&most_tags[0], &longest[0]] {
        assert_eq!(caller.server.put(key.clone(), "x").await, Ok(()));
    }
    let mut stored = fill(pool, &caller, "filler").await?;
    stored.truncate(4096);
    for (present, keys) in [(1, most_tags), (1, longest), (stored.len(), stored)] {
        fill(pool, &caller, &format!("more{}-", keys[0].len())).await?;
        let (first, outcome) = (keys[0].clone(), delete_together(&caller, keys).await);
        let is_left = caller.server.get(first).await.map_err(|error| error.to_string())?.is_some();
        require(is_left == outcome.is_err(), &format!("a key belies a delete that ends as {outcome:?}"))?;
        require(outcome == Ok(present), &format!("the intents of a delete do not fit: {outcome:?}"))?;
        pool.eventually(ms(60_000), async || crate::run::has_no_transaction_left(pool)).await?;
        pool.world.sleep(ms(5000)).await;
    }
    Ok(())
}

/// docs/known-issues.md. The pool is empty, and a round trip takes up to 1.6 ms.
#[test]
#[should_panic(expected = "the largest delete has run out of time")]
fn the_largest_delete_fits_the_default_timeout_on_a_slow_link() {
    delete_most_tags(boxes_of(SMALL_BOX_BYTES));
}

#[test]
fn the_largest_delete_takes_under_six_seconds_on_a_slow_link() {
    delete_most_tags(|recipe| {
        boxes_of(SMALL_BOX_BYTES)(recipe);
        recipe.client.timeout = ms(6000);
    });
}

fn delete_most_tags(adjust: impl Fn(&mut Recipe)) {
    play_on_seeds(1, adjust, async |_, caller| {
        let most_tags = Vec::from_iter((0..4096).map(|index| format!("{index:0>250}")));
        assert_eq!(caller.server.put(most_tags[0].clone(), "x").await, Ok(()));
        let outcome = delete_together(&caller, most_tags).await;
        require(outcome != Err(client::Error::Unavailable), "the largest delete has run out of time")?;
        require(outcome == Ok(1), &format!("the delete has ended as {outcome:?}"))
    });
}

#[test]
fn a_full_pool_with_boxes_of_16_mib_takes_the_largest_delete() {
    play_on_seeds(1, boxes_of(SMALL_BOX_BYTES), take_the_largest_deletes);
}

/// docs/known-issues.md. About one pool in six takes all three deletes, and tidies up after them.
#[test]
fn a_full_pool_with_the_smallest_boxes_takes_the_largest_delete_or_refuses_it_whole() {
    let complaints = &[
        "do not fit: Err(Unavailable)",
        "do not fit: Err(Full)",
        "do not fit: Err(Reclaiming)",
        "keeps what a transaction has left",
    ];
    let adjust = boxes_of(SMALLEST_BOX_BYTES);
    with_known_issue(
        KnownIssue { complaints, percent_max: 100 },
        3,
        &on_a_pool(&adjust, take_the_largest_deletes),
    );
}

#[test]
#[should_panic(expected = "the reserves take more than a fifth")]
fn the_smallest_boxes_take_puts_until_they_are_four_fifths_full() {
    play_on_seeds(1, boxes_of(SMALLEST_BOX_BYTES), async |pool, caller| {
        fill(pool, &caller, "filler").await?;
        let percent = pool.anatomy(&pool.network.boxes[0]).live_bytes() * 100 / pool.plan.capacity_bytes();
        require(percent >= layout::FULL_PERCENT, "the reserves take more than a fifth")
    });
}

fn carts() -> Vec<String> {
    Vec::from_iter((0..12).map(|index| format!("{{cart{}}}{index:0>100}", index / 2)))
}

/// Stores the carts, and starts their delete on a server that dies at that swap.
async fn die_amid_a_delete(pool: &Rc<Pool>, caller: &Caller, swaps: u32) -> Result<(), String> {
    for key in carts() {
        assert_eq!(caller.server.put(key, "x").await, Ok(()));
    }
    let (node, dying) = super::transactions::another_server(pool).await?;
    let (victim, seen) = (node.clone(), Cell::new(0));
    pool.world.spawn(&node.process, Box::pin(async move { _ = delete_together(&dying, carts()).await }));
    _ = upon(pool, move |pool, access, place| {
        seen.update(|seen| seen + u32::from(swaps_head(access, place)));
        (seen.get() == swaps).then(|| victim.process.pause_until(pool.world.now() + ms(600_000))).is_some()
    })
    .await;
    pool.kill(&node);
    Ok(())
}

/// The coordinator dies at every third of its swaps in turn. Gets, or else the mender, end what it has left.
#[test]
fn a_delete_by_aliases_is_whole_or_nothing_wherever_its_server_dies() {
    for swaps in (1..48).step_by(3) {
        play_on_seeds(1, adjust, async move |pool, caller| {
            die_amid_a_delete(pool, &caller, swaps).await?;
            let is_tidy = async || crate::run::has_no_transaction_left(pool);
            if swaps % 2 == 0 {
                pool.eventually(ms(20_000), is_tidy).await?;
            }
            let mut left = 0;
            for key in carts() {
                left += usize::from(caller.server.get(key).await.map_err(|it| it.to_string())?.is_some());
            }
            require(left == 0 || left == carts().len(), "a delete has taken effect in part")?;
            pool.eventually(ms(20_000), is_tidy).await
        });
    }
}

/// The index is doubled after the coordinator has died, and a scan meets what that has left.
#[test]
fn a_scan_after_a_doubling_lists_all_or_none_of_a_delete_by_aliases() {
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        recipe.geometry.buckets_per_partition = 2;
    };
    for swaps in 1..14 {
        play_on_seeds(1, adjust, async move |pool, caller| {
            kill_all(pool, Role::Mender);
            // An index with no key does not double.
            assert_eq!(caller.server.put("bystander", "x").await, Ok(()));
            die_amid_a_delete(pool, &caller, swaps).await?;
            super::growth::start_growing_mender(pool);
            super::growth::has_doubled(pool).await?;
            kill_all(pool, Role::Mender);
            let (mut cursor, mut listed) = (0, Vec::new());
            loop {
                let (next, keys) = caller.server.scan(cursor, 100).await.map_err(|it| it.to_string())?;
                listed.extend(keys.into_iter().filter(|key| key != "bystander"));
                cursor = next;
                if cursor == 0 {
                    break;
                }
            }
            let is_whole = listed.len() == carts().len()
                && carts().iter().all(|key| listed.contains(&key.clone().into()));
            require(listed.is_empty() || is_whole, &format!("a scan lists {listed:?}"))
        });
    }
}

#[test]
fn a_salvage_names_the_keys_of_intents_that_have_aliases() {
    play_on_seeds(1, adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        die_amid_a_delete(pool, &caller, 18).await?;
        pool.world.sleep(ms(100)).await;
        let intents_in = |bucket| {
            let entries = header_on(pool, &pool.network.boxes[0], bucket).map(|it| it.state.entries);
            entries.unwrap_or_default().iter().filter(|it| it.role == layout::Role::Intent).count()
        };
        let mut buckets = carts().into_iter().map(|key| pool.plan.geometry.locate(key.as_bytes()).0);
        let bucket = buckets.find(|&bucket| intents_in(bucket) > 0).ok_or("no intent is left")?;
        for model in &pool.network.boxes {
            pool.auditor.damaged.borrow_mut().push(model.address.clone());
            let entries = header_on(pool, model, bucket).ok_or("no record")?.state.entries;
            entries
                .iter()
                .for_each(|entry| flip_two_bits(model, entry.address + entry.blob_bytes() as u64 - 1));
        }
        start_dogged_mender(pool, |_| ());
        let told = super::salvage::salvage(pool, bucket).await?;
        let is_cart = |name: &String| carts().iter().any(|key| *name == format!("\"{key}\""));
        require(
            !told.unreadable_keys.is_empty() && told.unreadable_keys.iter().all(is_cart),
            &told.to_string(),
        )
    });
}
