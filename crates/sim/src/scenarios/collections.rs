//! Large collections: their jobs, their moves, and how their nodes come back.

use bytes::Bytes;
use client::typed::End;
use client::{Error, Expiry, HashSlot, Server, Start, Update, ValueKind};
use futures::FutureExt;
use futures::future::{join_all, try_join_all};

use super::answers::said;
use super::restores::restore;
use super::transactions::another_server;
use super::*;
use crate::collections::{
    Log, draw_pool, grow, has_no_nodes, has_only_live_nodes, insist, make_room, outgrow_index, read_in,
    rename_in, under_faults,
};
use crate::endings::check;
use crate::forks::copy;

const KEY: &str = "room";
/// Its hash slot is in the other partition.
const FAR_KEY: &str = "lobby";

fn roomy(recipe: &mut Recipe) {
    make_room(recipe);
    (recipe.lease_slots, recipe.wall_skew_ms, recipe.scratch_bytes) = (24, 0, 64 << 10);
}

pub(super) fn play_roomy(
    script: impl AsyncFnOnce(&Rc<Pool>, Server) -> Result<(), String> + Clone + 'static,
) {
    play_on_seeds(2, roomy, async move |pool, caller| script(pool, caller.server).await);
}

/// Makes a tree of three levels, by 80 writes.
pub(super) async fn fill(server: &Server, key: &'static str) -> Result<(), String> {
    for _ in 0..10 {
        said(grow(server, key, 8).await)?;
    }
    Ok(())
}

pub(super) async fn read_all(server: &Server, key: &'static str) -> Result<(u64, Vec<tree::Pair>), Error> {
    server.update([key], move |update| read_in(update, key)).await?
}

/// Has a new server, whose cache is empty, read the collection. Returns its number of writes.
pub(super) async fn read_cold(pool: &Rc<Pool>, key: &'static str) -> Result<u64, String> {
    let (node, reader) = another_server(pool).await?;
    let found = said(read_all(&reader.server, key).await)?;
    pool.kill(&node);
    require(found.0 > 0 && Log::default().is_right(&found), "the collection is wrong").map(|()| found.0)
}

pub(super) async fn hidden_keys(server: &Server) -> Result<Vec<Bytes>, String> {
    let (mut keys, mut cursor) = (Vec::new(), None);
    while cursor != Some(0) {
        let (next, items) = said(server.scan_items(cursor.unwrap_or(0), 100).await)?;
        keys.extend(items.into_iter().filter(|(_, item)| item.kind == ValueKind::HIDDEN).map(|(key, _)| key));
        cursor = Some(next);
    }
    Ok(keys)
}

pub(super) async fn rename(server: &Server, from: &'static str, to: &'static str) -> Result<(), String> {
    require(
        said(server.update([from, to], move |it| rename_in(it, from, to)).await)?,
        "there is nothing to rename",
    )
}

/// Runs `work` in a new server, which is killed after `life`.
async fn in_doomed_server(
    pool: &Rc<Pool>,
    life: std::time::Duration,
    work: impl AsyncFnOnce(Server) + 'static,
) -> Result<(), String> {
    let (node, caller) = another_server(pool).await?;
    pool.network.host(&caller.process).spawn(Box::pin(async move { work(caller.server).await }));
    pool.world.sleep(life).await;
    pool.kill(&node);
    Ok(())
}

#[test]
fn collections_keep_their_promises_under_random_faults() {
    let traced = setting("TRACE");
    for seed in traced.map_or(1..setting("SEEDS").unwrap_or(8) + 1, |seed| seed..seed + 1) {
        let verdict = run(draw_pool(seed, traced.is_some()), under_faults);
        verdict.trace.iter().for_each(|line| println!("{line}"));
        assert_eq!(verdict.failure, None, "seed {seed}");
    }
}

#[test]
fn a_large_collection_is_one_key_whose_server_frees_the_nodes_that_it_replaces() {
    play_roomy(async |pool, server| {
        kill_all(pool, Role::Mender);
        said(grow(&server, KEY, 1).await)?;
        pool.world.sleep(ms(50)).await;
        require(hidden_keys(&server).await?.is_empty(), "a small collection has nodes")?;
        fill(&server, KEY).await?;
        let report = has_only_live_nodes(pool).await?;
        require(
            report.keys == Some(1) && report.nodes > Some(20),
            &format!("the collection is not large: {report:?}"),
        )?;
        let (mut listed, mut cursor) = (Vec::new(), None);
        while cursor != Some(0) {
            let (next, keys) = said(server.scan(cursor.unwrap_or(0), 100).await)?;
            listed.extend(keys);
            cursor = Some(next);
        }
        let census = said(server.census(client::internal::Share::ALL).await)?;
        require(listed == [KEY] && census.keys == 1, "a listing shows hidden keys")?;
        require(read_cold(pool, KEY).await? == 81, "a write is missing")?;
        said(server.delete(KEY).await)?;
        has_no_nodes(pool).await
    });
}

#[test]
fn the_mender_frees_the_nodes_of_a_collection_that_has_expired_or_been_overwritten() {
    play_roomy(async |pool, server| {
        try_join_all([KEY, FAR_KEY].map(|key| fill(&server, key))).await?;
        said(server.put(KEY, "text").await)?;
        said(server.expire(FAR_KEY, Expiry::After(ms(100))).await)?;
        require(hidden_keys(&server).await?.len() > 20, "there are no nodes to free")?;
        has_no_nodes(pool).await
    });
}

#[test]
fn writers_that_die_amid_their_jobs_lose_nothing_and_leak_nothing() {
    play_roomy(async |pool, _| {
        let acknowledged = Rc::new(Cell::new(0));
        // On a slow pool none of the first twelve outlives a job. So more follow, who live longer and longer.
        for death in 0..40u32 {
            if death >= 12 && acknowledged.get() >= 40 && check(pool).await?.live_nodes > Some(10) {
                break;
            }
            let latest = acknowledged.clone();
            let write = async move |server: Server| {
                while let Ok(write) = grow(&server, KEY, 3).await {
                    latest.set(write);
                }
            };
            let life = ms(3) + pool.world.dice.up_to(ms(20) * death.saturating_sub(10).max(1));
            in_doomed_server(pool, life, write).await?;
            pool.world.sleep(pool.world.dice.up_to(ms(300))).await;
        }
        require(has_only_live_nodes(pool).await?.nodes > Some(10), "no job has ended")?;
        require(read_cold(pool, KEY).await? >= acknowledged.get(), "an acknowledged write is lost")
    });
}

#[test]
fn a_job_that_has_slept_through_later_ones_installs_nothing() {
    play_roomy(async |pool, server| {
        fill(&server, KEY).await?;
        for nap_after in 0..10 {
            let (node, sleeper) = another_server(pool).await?;
            said(grow(&sleeper.server, KEY, 8).await)?;
            pool.world.sleep(ms(1) / 4 * nap_after).await;
            node.process.pause_until(pool.world.now() + ms(400));
            fill(&server, KEY).await?;
            pool.world.sleep(ms(450)).await;
            pool.kill(&node);
        }
        has_only_live_nodes(pool).await?;
        require(read_cold(pool, KEY).await? == 80 + 10 * 88, "a write is missing")
    });
}

fn small(recipe: &mut Recipe) {
    roomy(recipe);
    (recipe.geometry.buckets_per_partition, recipe.region_bytes) = (64, (40 << 10) + 128 * (4096 + 136));
}

#[test]
fn a_full_pool_removes_the_elements_of_a_collection_and_has_room_again() {
    play_on_seeds(2, small, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        let change = async |number: u32, value: Option<&'static [u8]>| loop {
            let change = move |update: &mut Update| {
                update.change_collection(KEY, Start::Held, |root, nodes| match value {
                    Some(value) => Ok(root.insert(nodes, &number.to_be_bytes(), value).map(drop)?),
                    None => Ok(root.remove(nodes, &number.to_be_bytes()).map(drop)?),
                })
            };
            pool.world.sleep(ms(10)).await;
            match server.update([KEY], change).await.flatten() {
                Err(Error::Reclaiming) => {}
                outcome => break outcome,
            }
        };
        let mut count = 0;
        // Each sweep finds a little more room, and small values fill the last of it.
        for value in [&[7; 2000][..], &[7; 200], &[7; 200], &[7; 200]] {
            while change(count, Some(value)).await != Err(Error::Full) {
                count += 1;
            }
            pool.world.sleep(ms(1000)).await;
        }
        for number in (0..count).filter(|number| number % 4 != 0) {
            said(change(number, None).await)?;
        }
        let takes_more = async || said(change(count, Some(&[7; 2000])).await);
        pool.eventually(ms(5000), takes_more).await
    });
}

#[test]
fn a_full_pool_deletes_a_collection_and_has_room_again() {
    play_on_seeds(1, small, async |pool, Caller { server, .. }| {
        kill_all(pool, Role::Mender);
        let add = async |number: u32| {
            let insert = move |update: &mut Update| {
                update.change_collection(KEY, Start::Held, |root, nodes| {
                    Ok(root.insert(nodes, &number.to_be_bytes(), &[7; 2000])?)
                })
            };
            pool.world.sleep(ms(10)).await;
            server.update([KEY], insert).await.flatten()
        };
        let fill_up = async || {
            let mut count = 0;
            loop {
                match add(count).await {
                    Err(Error::Full) => return Ok::<_, String>(count),
                    Err(Error::Reclaiming) => {}
                    added => count += u32::from(said(added)?),
                }
            }
        };
        let first = fill_up().await?;
        require(said(server.delete(KEY).await)?, "the collection was gone")?;
        has_no_nodes(pool).await?;
        let second = fill_up().await?;
        require(
            first > 100 && second > first * 3 / 4,
            &format!("the pool took {first} values, and then {second}"),
        )
    });
}

#[test]
fn a_watch_sees_commands_but_no_jobs() {
    play_roomy(async |pool, server| {
        let look = async || {
            said(server.update([KEY], |it| (it.witness_of_contents(KEY.as_bytes()), it.version(KEY))).await)
        };
        let mut witnesses = Vec::new();
        for step in 0..4 {
            match step {
                0 | 1 => _ = said(grow(&server, KEY, 12).await)?,
                2 => _ = said(server.expire(KEY, Expiry::Never).await)?,
                _ => rename(&server, KEY, FAR_KEY).await.and(rename(&server, FAR_KEY, KEY).await)?,
            }
            let before = look().await?;
            pool.world.sleep(ms(400)).await;
            let after = look().await?;
            require(step >= 2 || before.1 != after.1, "no job has come between")?;
            require(before.0 == after.0, "a job has changed the witness")?;
            require(!witnesses.contains(&after.0), "a command has not changed the witness")?;
            witnesses.push(after.0);
        }
        Ok(())
    });
}

#[test]
fn a_lost_node_is_an_error_and_its_collection_can_still_be_deleted() {
    play_roomy(async |pool, server| {
        fill(&server, KEY).await?;
        has_only_live_nodes(pool).await?;
        let mut keys = hidden_keys(&server).await?;
        let longest = keys.iter().map(Bytes::len).max();
        keys.retain(|key| Some(key.len()) == longest);
        said(server.delete(pool.world.dice.pick(&keys)).await)?;
        let (_, reader) = another_server(pool).await?;
        require(
            read_all(&reader.server, KEY).await == Err(Error::Corrupt),
            "a read does not report the loss",
        )?;
        let report = check(pool).await?;
        require(
            report.damaged == Some(1) && report.problems[0].contains(KEY),
            "the check does not name the collection",
        )?;
        said(reader.server.delete(KEY).await)?;
        has_no_nodes(pool).await
    });
}

#[test]
fn nodes_follow_a_renamed_collection_to_its_hash_slot_even_if_the_server_dies() {
    play_roomy(async |pool, server| {
        fill(&server, KEY).await?;
        for (round, [from, to]) in [[KEY, FAR_KEY], [FAR_KEY, KEY]].into_iter().cycle().take(4).enumerate() {
            let (node, mover) = another_server(pool).await?;
            rename(&mover.server, from, to).await?;
            pool.world.sleep([ms(0), ms(2), ms(6), ms(1000)][round]).await;
            pool.kill(&node);
            read_cold(pool, to).await?;
            let have_moved = async || {
                let keys = hidden_keys(&server).await?;
                require(
                    keys.iter().all(|key| HashSlot::of(key) == HashSlot::of(to.as_bytes())),
                    "nodes stay behind",
                )
            };
            pool.eventually(ms(10_000), have_moved).await?;
            has_only_live_nodes(pool).await?;
        }
        require(read_cold(pool, KEY).await? == 80, "a write is missing")
    });
}

#[test]
fn a_pruner_never_loses_track_of_a_collection_that_keeps_moving() {
    let restless = |recipe: &mut Recipe| {
        roomy(recipe);
        (recipe.mender.scrub_bytes_per_s, recipe.mender.scrub_rest) = (64 << 20, ms(4));
    };
    play_on_seeds(2, restless, async |pool, Caller { server, .. }| {
        let keys = ["{tag}a", "{tag}b", "{tag}c"];
        said(grow(&server, keys[0], 10).await)?;
        pool.world.sleep(ms(100)).await;
        require(has_only_live_nodes(pool).await?.nodes > Some(1), "the collection has no nodes")?;
        let mender = pool.with_role(Role::Mender).remove(0);
        for turn in 0..300 {
            // It may have read the tether, and wakes when the collection has passed all its leads.
            if turn % 5 == 0 {
                mender.process.pause_until(pool.world.now() + pool.world.dice.up_to(ms(25)));
            }
            rename(&server, keys[2 * turn % 3], keys[2 * (turn + 1) % 3]).await?;
        }
        has_only_live_nodes(pool).await?;
        read_cold(pool, keys[0]).await.map(drop)
    });
}

#[test]
fn no_update_stores_a_large_collection_twice_or_changes_too_much_of_one() {
    play_roomy(async |pool, server| {
        fill(&server, KEY).await?;
        let copy = |update: &mut Update| {
            let value = update.get(KEY).expect("it is there").value;
            update.put_kind(FAR_KEY.as_bytes(), value, ValueKind::COLLECTION, None);
        };
        require(
            matches!(server.update([KEY, FAR_KEY], copy).await, Err(Error::Invalid(_))),
            "two keys share nodes",
        )?;
        for key in [KEY, FAR_KEY] {
            let flood = move |update: &mut Update| {
                update.change_collection(key, Start::Held, |root, nodes| {
                    Ok((0..500u16)
                        .try_for_each(|it| root.insert(nodes, &it.to_be_bytes(), &[0; 100]).map(drop))?)
                })
            };
            require(
                matches!(server.update([key], flood).await, Err(Error::Invalid(_))),
                "too much is not refused",
            )?;
        }
        require(
            read_cold(pool, KEY).await? == 80 && said(server.get(FAR_KEY).await)?.is_none(),
            "a refusal has written",
        )
    });
}

#[test]
fn writes_wait_for_the_jobs_that_they_outrun() {
    play_roomy(async |pool, server| {
        let longest = Cell::new(0);
        let write = async |_| {
            said(grow(&server, KEY, 4).await)?;
            let root = said(server.get(KEY).await)?.ok_or("the collection is gone")?;
            longest.update(|bytes| bytes.max(root.value.len()));
            Ok::<_, String>(())
        };
        try_join_all((0..100).map(write)).await?;
        let limit = pool.plan.geometry.value_bytes_max() / 4;
        require(longest.get() < limit, &format!("the root has grown to {} bytes", longest.get()))?;
        require(read_cold(pool, KEY).await? == 400, "a write is missing")
    });
}

/// Each write has about 100 round trips. About one pool in fifty refuses one: docs/known-issues.md.
#[test]
fn a_server_without_a_cache_gets_its_writes_in_between_the_jobs_of_another() {
    let forgetful = |recipe: &mut Recipe| {
        roomy(recipe);
        recipe.region_bytes *= 4;
    };
    let run = on_a_pool(&forgetful, async |pool, Caller { server, .. }| {
        fill(&server, KEY).await?;
        let rival = Server::connect(pool.operator(), &pool.addresses(), pool.recipe.client.clone()).await;
        let (rival, is_over) = (rival.map_err(|error| error.to_string())?, Cell::new(false));
        let hurry = async || {
            while !is_over.get() && grow(&server, KEY, 6).await.is_ok() {}
        };
        let follow = async {
            let written = fill(&rival.with_timeout(ms(150)), KEY).await;
            is_over.set(true);
            written
        };
        futures::join!(follow, join_all([hurry(), hurry()])).0.map_err(|it| format!("starved: {it}"))?;
        read_cold(pool, KEY).await.map(drop)
    });
    with_known_issue(
        KnownIssue { complaints: &["starved: a call ended as Unavailable"], percent_max: 10 },
        24,
        &run,
    );
}

#[test]
fn an_export_has_a_collection_of_one_instant_however_it_changes_meanwhile() {
    play_roomy(async |pool, server| {
        // The export sleeps at each of these, which are in the partition before the collection's.
        let is_early = |key: &str| pool.plan.geometry.locate(key.as_bytes()).0.partition.0 == 0;
        let [key, copy] = if is_early(KEY) { [FAR_KEY, KEY] } else { [KEY, FAR_KEY] };
        for early in (0..).map(|number| format!("text{number}")).filter(|key| is_early(key)).take(16) {
            said(server.put(early, "text").await)?;
        }
        fill(&server, key).await?;
        let (_, exporter) = another_server(pool).await?;
        let (has_begun, is_gone) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(false)));
        let (sender, exported) = futures::channel::oneshot::channel();
        let (world, begins, has_gone) = (pool.world.clone(), has_begun.clone(), is_gone.clone());
        pool.network.host(&exporter.process).spawn(Box::pin(async move {
            let mut pieces = Vec::new();
            let take = |held: Bytes, item: client::Item| {
                begins.set(true);
                if item.kind == ValueKind::COLLECTION {
                    assert!(held == key && has_gone.get(), "the export has come too early");
                    pieces.push(item.value);
                } else {
                    assert_eq!(item.kind, ValueKind::STRING);
                    exporter.process.pause_until(world.now() + ms(100));
                }
                true
            };
            _ = sender.send(exporter.server.export(1, take).await.map(|()| pieces));
        }));
        pool.eventually(ms(5000), async || require(has_begun.get(), "the export reads nothing")).await?;
        fill(&server, key).await?;
        said(server.delete(key).await)?;
        let are_freed = async || require(hidden_keys(&server).await?.is_empty(), "nodes are left");
        pool.eventually(ms(5000), are_freed).await?;
        is_gone.set(true);
        let pieces = exported.await.expect("it is not killed").map_err(|error| error.to_string())?;
        // The import replaces another large collection, whose nodes must come back.
        said(grow(&server, copy, 20).await)?;
        let mut assembler = server.assembler();
        for piece in pieces {
            said(assembler.add(&copy.into(), &piece, None).await)?;
        }
        has_only_live_nodes(pool).await?;
        require(read_cold(pool, copy).await? == 80, "the export is not of the cut's instant")
    });
}

#[test]
fn a_slow_build_keeps_its_nodes_and_a_dead_one_loses_them() {
    play_roomy(async |pool, server| {
        let [mut slow, mut dead] = [KEY, FAR_KEY].map(|key| server.build_collection(key, b"", None));
        for number in 0..1000u32 {
            for build in [&mut slow, &mut dead] {
                said(build.push(&number.to_be_bytes(), &[1; 30]).await)?;
            }
        }
        require(hidden_keys(&server).await?.len() > 100, "no node has been stored")?;
        pool.world.sleep(ms(2000)).await;
        said(slow.finish().await)?;
        pool.world.sleep(ms(15_000)).await;
        require(has_only_live_nodes(pool).await?.keys == Some(1), "the wrong keys are there")?;
        require(dead.finish().await == Err(Error::Unavailable), "a build has ended without its nodes")?;
        require(said(read_all(&server, KEY).await)?.1.len() == 1000, "the build lacks keys")
    });
}

#[test]
fn a_build_that_is_given_up_frees_its_nodes_before_its_scaffold_expires() {
    let patient = |recipe: &mut Recipe| {
        roomy(recipe);
        recipe.client.timeout = ms(60_000);
    };
    play_on_seeds(2, patient, async |pool, Caller { server, .. }| {
        let mut build = server.build_collection(KEY, b"", None);
        for number in 0..1000u32 {
            said(build.push(&number.to_be_bytes(), &[1; 30]).await)?;
        }
        require(hidden_keys(&server).await?.len() > 50, "no node has been stored")?;
        drop(build);
        has_no_nodes(pool).await
    });
}

#[test]
fn a_delete_of_a_collection_goes_on_when_its_future_is_dropped() {
    play_roomy(async |pool, server| {
        kill_all(pool, Role::Mender);
        fill(&server, KEY).await?;
        has_only_live_nodes(pool).await?;
        require(server.delete(KEY).now_or_never().is_none(), "the delete has not had to wait")?;
        has_no_nodes(pool).await?;
        require(said(server.get(KEY).await)?.is_none(), "the key is still there")
    });
}

#[test]
fn a_closure_that_swallows_its_errors_has_the_right_answer_without_a_cache() {
    play_roomy(async |pool, server| {
        for number in 0..100u8 {
            said(server.list(KEY, move |list| list.push(End::Back, &[[number; 40]])).await)?;
        }
        require(has_only_live_nodes(pool).await?.nodes > Some(5), "the list is not large")?;
        let reader = another_server(pool).await?.1.server;
        let first = reader.list(KEY, |list| Ok(list.get(0).unwrap_or(None))).await;
        require(first == Ok(Some(vec![0; 40])), "an element has passed for absent")?;
        let writer = another_server(pool).await?.1.server;
        said(writer.list(KEY, |list| Ok(_ = list.pop(End::Front, 1))).await)?;
        require(server.list(KEY, |list| Ok(list.len())).await == Ok(99), "a pop has come to nothing")
    });
}

#[test]
fn nodes_are_found_and_pruned_while_the_index_doubles() {
    let growing = |recipe: &mut Recipe| {
        roomy(recipe);
        outgrow_index(recipe);
    };
    play_on_seeds(2, growing, async |pool, Caller { server, .. }| {
        let mut writes = 0;
        let has_grown = async || require(server.node().map().level() >= 2, "the index has not grown");
        while writes < 400 && has_grown().await.is_err() {
            try_join_all([KEY, FAR_KEY].map(|key| grow(&server, key, 4)))
                .await
                .map_err(|it| it.to_string())?;
            writes += 4;
            require(read_cold(pool, KEY).await? == writes, "a write is missing")?;
            pool.world.sleep(ms(50)).await;
        }
        has_grown().await?;
        said(server.put(FAR_KEY, "text").await)?;
        require(has_only_live_nodes(pool).await?.keys == Some(2), "nodes count as keys")?;
        require(read_cold(pool, KEY).await? == writes, "a write is missing")?;
        said(server.put(KEY, "text").await)?;
        has_no_nodes(pool).await
    });
}

/// The shortest hidden key is the tether, without which the pruner frees all nodes.
/// This undoes writes, so it runs without the audit.
#[test]
fn nodes_that_a_restore_has_brought_back_to_life_are_not_freed() {
    for seed in 0..setting("SEEDS").unwrap_or(2) {
        let world = World::new(seed, false);
        let mut recipe = Recipe { boxes: 3, spares: 0, menders: 1, ..Recipe::draw(&world.dice) };
        roomy(&mut recipe);
        recipe.client.timeout = ms(5000);
        let verdict = run(Pool::new(world, recipe), async |pool| {
            pool.init().await?;
            let (node, Caller { server, .. }) = another_server(&pool).await?;
            fill(&server, KEY).await?;
            pool.world.sleep(ms(500)).await;
            let images = copy(&pool);
            fill(&server, KEY).await?;
            node.process.pause_until(pool.world.now() + ms(4000));
            restore(&pool, &images).await?;
            pool.world.sleep(ms(5000)).await;
            insist(&pool, async |server| server.get(KEY).await).await?;
            require(read_cold(&pool, KEY).await? == 80, "the collection is not that of the copy")
        });
        assert_eq!(verdict.failure, None, "seed {seed}");
    }
}
