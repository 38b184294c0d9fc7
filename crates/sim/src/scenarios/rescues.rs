//! What a salvage costs a large collection: only the elements that are gone.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use client::{Error, Expiry, HashSlot, Server, Update, ValueKind};
use futures::future::select;
use tree::Node;

use super::answers::said;
use super::collections::{fill, hidden_keys, play_roomy, read_all, read_cold, rename};
use super::salvage::{boxes_of, mend_what_can_be, salvage, without};
use super::transactions::another_server;
use super::*;
use crate::collections::{grow, has_no_nodes, has_only_live_nodes, insist};
use crate::endings::check;

const KEY: &str = "room";

/// Makes a collection, damages the hidden key that `choose` picks on all boxes, and has that bucket salvaged.
async fn lose_hidden_key(
    pool: &Rc<Pool>,
    server: &Server,
    choose: impl AsyncFnOnce(Vec<Bytes>) -> Result<Bytes, String>,
) -> Result<Vec<tree::Pair>, String> {
    fill(server, KEY).await?;
    has_only_live_nodes(pool).await?;
    let (_, pairs) = said(read_all(server, KEY).await)?;
    let (bucket, fingerprint) = pool.plan.geometry.locate(&choose(hidden_keys(server).await?).await?);
    for model in pool.network.boxes.iter().filter(|it| has_replica(&server.node().map(), it)) {
        let state = header_on(pool, model, bucket).ok_or("no record")?.state;
        let entry = state.parts(fingerprint).next().ok_or("the key is not there")?;
        pool.auditor.damaged.borrow_mut().push(model.address.clone());
        scene(!entry.is_in_pieces(), "the value is in pieces")?;
        flip_two_bits(model, entry.address + u64::from(entry.key_bytes));
    }
    let lost = salvage(pool, bucket).await?;
    require(lost.to_string().contains("unreadable: (a part of a collection"), &format!("{lost}"))?;
    Ok(pairs)
}

/// Of the nodes that are leaves, or else of those that are not, the one with most links and then most bytes.
async fn largest_node(server: &Server, keys: Vec<Bytes>, is_leaf: bool) -> Result<Bytes, String> {
    let (mut nodes, mut cursor) = (Vec::new(), None);
    while cursor != Some(0) {
        let (next, items) = said(server.scan_items(cursor.unwrap_or(0), 100).await)?;
        // A node's first byte is its height, or 255 for a value.
        let is_wanted = |value: &[u8]| if is_leaf { value[0] == 0 } else { (1..255).contains(&value[0]) };
        let wanted = items.into_iter().filter(|(key, item)| keys.contains(key) && is_wanted(&item.value));
        nodes.extend(wanted.filter_map(|(key, it)| {
            Some((Node::decode(&it.value).ok()?.links().count(), it.value.len(), key))
        }));
        cursor = Some(next);
    }
    nodes.into_iter().max().map(|it| it.2).ok_or("there is no such node".into())
}

/// Another name of the same hash slot, so that a rename to it leaves the nodes where they are, in another bucket.
fn neighbour(pool: &Pool) -> &'static str {
    let place = |key: &str| (HashSlot::of(key.as_bytes()), pool.plan.geometry.locate(key.as_bytes()).0);
    let ((slot, bucket), mut names) = (place(KEY), (0..).map(|number| format!("hall{number}")));
    names.find(|it| place(it).0 == slot && place(it).1 != bucket).expect("names never end").leak()
}

async fn rescue(pool: &Pool) -> Result<Vec<String>, String> {
    let mut said = Vec::new();
    let announce = |key: &[u8], outcome| said.push(format!("{} {outcome:?}", key.escape_ascii()));
    let rescue = mender::admin::rescue_collections(pool.operator(), &pool.addresses(), announce).await;
    rescue.map(|()| said).map_err(|error| error.to_string())
}

#[test]
fn a_salvage_that_drops_a_tether_costs_no_element() {
    play_roomy(async |pool, server| {
        let shortest =
            async |keys: Vec<Bytes>| keys.into_iter().min_by_key(Bytes::len).ok_or("no key".into());
        lose_hidden_key(pool, &server, shortest).await?;
        // The pruner comes by many times.
        pool.world.sleep(ms(10_000)).await;
        require(read_cold(pool, KEY).await? == 80, "a write is missing")?;
        has_only_live_nodes(pool).await?;
        require(rescue(pool).await?.is_empty(), "a sound collection is named")?;
        // Only the pruner frees the nodes of a collection that has been overwritten.
        insist(pool, async |server| server.put(KEY, "text").await).await?;
        has_no_nodes(pool).await
    });
}

#[test]
fn a_salvage_that_drops_a_node_gives_errors_and_then_costs_only_what_that_node_had() {
    for is_leaf in [true, false] {
        play_roomy(async move |pool, server| {
            let choose = async |keys| largest_node(&server, keys, is_leaf).await;
            let before = lose_hidden_key(pool, &server, choose).await?;
            let is_named = async || {
                let is_named = check(pool).await?.problems.iter().any(|it| it.contains(KEY));
                require(is_named, "the check does not name the collection")
            };
            pool.eventually(ms(10_000), is_named).await?;
            let reader = another_server(pool).await?.1.server;
            require(read_all(&reader, KEY).await == Err(Error::Corrupt), "a read is wrong")?;
            said(reader.expire(KEY, Expiry::After(ms(3_600_000))).await)?;
            pool.world.sleep(ms(5000)).await;

            let named = rescue(pool).await?;
            let (writes, after) = said(read_all(&reader, KEY).await)?;
            let counts = format!("{KEY} Ok(Rescued {{ before: {}, after: {} }})", before.len(), after.len());
            require(writes == 80 && named == [counts], &format!("the command says {named:?}"))?;
            // A leaf has a small part of the keys, and an inner node only the latest changes of some.
            let kept = before.iter().filter(|pair| after.contains(pair)).count();
            require(kept * 4 >= before.len() * 3, &format!("{kept} of {} keys are left", before.len()))?;
            require(!is_leaf || kept == after.len(), "a key has changed")?;
            let expires = reader.update([KEY], |it| it.get(KEY).and_then(|it| it.expires_at_ms()).is_some());
            require(said(expires.await)?, "the deadline is gone")?;
            said(grow(&reader, KEY, 8).await)?;
            has_only_live_nodes(pool).await?;
            insist(pool, async |server| server.delete(KEY).await).await?;
            has_no_nodes(pool).await
        });
    }
}

/// Renames a collection, and has a salvage undo that in the bucket of its old name. Returns the new one.
///
/// If the pool is `left_in_doubt`, the tether lacks the new name too, and no mender runs to tie it again.
async fn bring_back_old_name(
    pool: &Rc<Pool>,
    server: &Server,
    left_in_doubt: bool,
) -> Result<&'static str, String> {
    let (renamed, bucket) = (neighbour(pool), pool.plan.geometry.locate(KEY.as_bytes()).0);
    fill(server, KEY).await?;
    has_only_live_nodes(pool).await?;
    kill_all(pool, Role::Mender);
    let tether = hidden_keys(server).await?.into_iter().min_by_key(Bytes::len).ok_or("no tether")?;
    let old_leads = said(server.get(&tether).await)?.ok_or("no tether")?.value;
    let (_, mover) = another_server(pool).await?;
    let [holders @ .., lagging] = boxes_of(pool, &mover, bucket).await;
    without(pool, &mover, &lagging, rename(&mover.server, KEY, renamed)).await?;
    for model in &holders {
        pool.auditor.damaged.borrow_mut().push(model.address.clone());
        model.overwrite(slot_on(pool, model, bucket), &[0xa5; layout::SLOT_BYTES]);
    }
    mend_what_can_be(pool).await?;
    let has_doubt = |map: Map| map.partitions.iter().any(|it| it.membership.may_have_lost_tethers());
    let is_in_doubt = || {
        holders
            .iter()
            .chain([&lagging])
            .all(|it| pool.anatomy(it).label().is_some_and(|it| has_doubt(it.map)))
    };
    let kill_mender = async {
        while !(is_in_doubt() && holders.iter().all(|it| header_on(pool, it, bucket).is_some())) {
            pool.world.sleep(Duration::from_micros(200)).await;
        }
        pool.world.sleep(ms(5)).await;
        left_in_doubt.then(|| kill_all(pool, Role::Mender));
        pending().await
    };
    select(pin!(salvage(pool, bucket)), pin!(kill_mender)).await.factor_first().0?;
    scene(read_cold(pool, KEY).await? == 80, "the old name is not back")?;
    if left_in_doubt {
        scene(is_in_doubt(), "the tethers have been tied")?;
        let set_back =
            move |it: &mut Update, key: &Bytes| it.put_kind(key, old_leads.clone(), ValueKind::HIDDEN, None);
        said(server.update([tether.clone()], move |it| set_back(it, &tether)).await)?;
    }
    Ok(renamed)
}

/// The operator's command has been interrupted, and a client does `harm` to the old name before that is run again.
fn after_harm_to_the_old_name(harm: impl AsyncFn(&Server) -> Result<(), String> + Clone + 'static) {
    for left_in_doubt in [false, true] {
        let harm = harm.clone();
        play_roomy(async move |pool, server| {
            let renamed = bring_back_old_name(pool, &server, left_in_doubt).await?;
            pool.world.sleep(ms(3000)).await;
            harm(&server).await?;
            pool.world.sleep(ms(3000)).await;
            if left_in_doubt {
                mend_what_can_be(pool).await?;
            }
            require(read_cold(pool, renamed).await? == 80, "a write is missing")?;
            rescue(pool).await?;
            has_only_live_nodes(pool).await?;
            require(read_cold(pool, renamed).await? == 80, "a write is missing")
        });
    }
}

#[test]
fn to_delete_an_old_name_that_is_back_costs_the_new_one_nothing() {
    after_harm_to_the_old_name(async |server| said(server.delete(KEY).await).map(drop));
}

#[test]
fn to_write_an_old_name_that_is_back_costs_the_new_one_nothing() {
    after_harm_to_the_old_name(async |server| fill(server, KEY).await);
}

#[test]
fn the_expiry_of_an_old_name_that_is_back_costs_the_new_one_nothing() {
    after_harm_to_the_old_name(async |server| {
        said(server.expire(KEY, Expiry::After(ms(100))).await)?;
        server.node().context.host.sleep(ms(200)).await;
        said(grow(server, KEY, 1).await).map(drop)
    });
}

#[test]
fn to_rename_an_old_name_that_is_back_costs_the_new_one_nothing() {
    after_harm_to_the_old_name(async |server| {
        for [from, to] in
            [[KEY, "{room}1"], ["{room}1", "{room}2"], ["{room}2", "{room}3"], ["{room}3", "lobby"]]
        {
            rename(server, from, to).await?;
        }
        Ok(())
    });
}

#[test]
fn a_lost_tether_keeps_no_other_root_of_its_bucket_from_being_tied() {
    for spoilt in 0..2 {
        play_roomy(async move |pool, server| {
            let (keys, mut tethers) = (["{room}0", "{room}1"], Vec::new());
            for key in keys {
                fill(&server, key).await?;
                has_only_live_nodes(pool).await?;
                let others = hidden_keys(&server).await?.into_iter().filter(|it| !tethers.contains(it));
                tethers.push(others.min_by_key(Bytes::len).ok_or("no tether")?);
            }
            kill_all(pool, Role::Mender);
            let (lost, dropped) = (tethers[spoilt].clone(), &tethers[1 - spoilt]);
            let spoil = move |it: &mut Update| it.put_kind(&lost, "noise".into(), ValueKind::HIDDEN, None);
            said(server.update([tethers[spoilt].clone()], spoil).await)?;
            said(server.delete(dropped).await)?;
            let named = rescue(pool).await?;
            require(named.iter().all(|it| it.starts_with(keys[spoilt])), &format!("it says {named:?}"))
        });
    }
}

#[test]
fn a_salvage_that_brings_back_the_old_name_of_a_collection_costs_the_new_one_nothing() {
    play_roomy(async |pool, server| {
        let renamed = bring_back_old_name(pool, &server, false).await?;
        // It lacks no node yet.
        require(check(pool).await?.problems.iter().any(|it| it.contains(KEY)), "the check does not name it")?;

        // The pruner comes by many times.
        pool.world.sleep(ms(5000)).await;
        said(grow(&server, renamed, 8).await)?;
        pool.world.sleep(ms(5000)).await;
        require(read_cold(pool, renamed).await? == 88, "a write is missing")?;
        let named = rescue(pool).await?;
        require(
            named.len() == 1 && named[0].starts_with(&format!("{KEY} Ok")),
            &format!("it says {named:?}"),
        )?;
        insist(pool, async |server| server.delete(KEY).await).await?;
        has_only_live_nodes(pool).await?;
        require(read_cold(pool, renamed).await? == 88, "a write is missing")
    });
}
