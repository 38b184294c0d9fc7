//! A scan or an export sometimes has to write: it lifts guards, and a scan deletes expired keys.

use client::{Expiry, Server, Update};
use futures::future::join_all;

use super::answers::said;
use super::transactions::another_server;
use super::*;
use crate::sale::{HOLD, HOUR_MS, pause_machine, set_clocks, start, strict};

fn roomy(recipe: &mut Recipe) {
    make_roomy(recipe, 3, 1);
    (recipe.client.timing.space_patience, recipe.client.timeout) = (ms(1200), ms(2000));
    recipe.wall_skew_ms = 0;
}

async fn count_listed(server: &Server) -> Result<usize, client::Error> {
    let (mut cursor, mut count) = (0, 0);
    loop {
        let (next, keys) = server.scan(cursor, 512).await?;
        (cursor, count) = (next, count + keys.len());
        if cursor == 0 {
            return Ok(count);
        }
    }
}

#[derive(Clone, Copy)]
enum Reader {
    Gets,
    /// Of this many keys each.
    Snapshots(usize),
    Scan,
    Export,
}

/// No node has failed but meta and the mender. Updates that read the time share buckets, and so leave guards.
fn read_guarded_keys_with_no_room(reader: Reader) {
    play_on_seeds(2, roomy, async move |pool, Caller { server, .. }| {
        pool.auditor.is_hasty.set(true);
        let (_, rival) = another_server(pool).await?;
        let keys = Vec::from_iter((0..60).map(|index| format!("key{index}")));
        for key in &keys {
            let put = async |server: &Server| {
                let held = key.clone();
                let hold = move |update: &mut Update| {
                    update.put_expiring(&held, "x", Expiry::At(update.now() + ms(600_000)))
                };
                server.update([key.clone()], hold).await
            };
            join_all([&server, &rival.server].map(put)).await.into_iter().try_for_each(said)?;
        }
        [Role::Meta, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
        pool.world.sleep(ms(300)).await;
        pool.network.boxes.iter().for_each(|model| pool.anatomy(model).use_up_free_space());
        let mut count = 0;
        match reader {
            Reader::Gets => {
                for key in &keys {
                    count += usize::from(said(server.get(key).await)?.is_some());
                }
            }
            Reader::Snapshots(size) => {
                for named in keys.chunks(size).map(Vec::from) {
                    let keys = named.clone();
                    let look =
                        move |update: &mut Update| keys.iter().filter_map(|key| update.get(key)).count();
                    count += said(server.update(named, look).await)?;
                }
            }
            Reader::Scan => count = said(count_listed(&server).await)?,
            Reader::Export => {
                let take = |_, _| {
                    count += 1;
                    true
                };
                server.export(8, take).await.map_err(|error| format!("an export ends as {error:?}"))?;
            }
        }
        require(count == keys.len(), "a key is missing")?;
        [Role::Meta, Role::Mender].into_iter().for_each(|role| drop(pool.start(role)));
        recovers(pool).await
    });
}

#[test]
fn gets_of_guarded_keys_go_on_with_no_meta_and_no_mender() {
    read_guarded_keys_with_no_room(Reader::Gets);
}

#[test]
fn updates_that_only_read_guarded_keys_go_on_with_no_meta_and_no_mender() {
    [1, 3].map(Reader::Snapshots).into_iter().for_each(read_guarded_keys_with_no_room);
}

#[test]
fn a_scan_of_guarded_keys_goes_on_with_no_meta_and_no_mender() {
    read_guarded_keys_with_no_room(Reader::Scan);
}

#[test]
fn an_export_of_guarded_keys_goes_on_with_no_meta_and_no_mender() {
    read_guarded_keys_with_no_room(Reader::Export);
}

#[test]
fn a_scan_of_expired_keys_goes_on_with_no_meta_and_no_mender() {
    play_on_seeds(2, roomy, async |pool, Caller { server, .. }| {
        pool.auditor.is_hasty.set(true);
        kill_all(pool, Role::Mender);
        let expiry = Expiry::At(server.now().expect("the clocks agree") + ms(8000));
        for cart in 0..100 {
            said(server.put(format!("{{{cart}}}stays"), "x").await)?;
            said(server.put_expiring(format!("{{{cart}}}lapses"), "x", expiry).await)?;
        }
        kill_all(pool, Role::Meta);
        pool.world.sleep(ms(8000)).await;
        pool.network.boxes.iter().for_each(|model| pool.anatomy(model).use_up_free_space());
        require(said(count_listed(&server).await)? == 100, "the scan is wrong")?;
        [Role::Meta, Role::Mender].into_iter().for_each(|role| drop(pool.start(role)));
        recovers(pool).await
    });
}

#[test]
fn a_scan_by_a_wrong_clock_neither_misses_nor_deletes_a_key() {
    play_on(strict, async |pool, Caller { server, .. }| {
        let dice = &pool.world.dice;
        for seat in 0..3 {
            said(server.put_expiring(format!("seat{seat}"), "", Expiry::After(HOLD * 100)).await)?;
        }
        let node = [start(pool, Role::Server, 7, dice.pick(&[0, HOUR_MS]))];
        let scanner = pool.eventually(ms(2000), async || node[0].caller().ok_or("no server".into())).await?;
        let end = pool.world.now() + ms(3000);
        let keep_scanning = async {
            while pool.world.now() < end {
                let count = count_listed(&scanner.server).await;
                require(count.is_err() || count == Ok(3), "a scan has missed a key")?;
                pool.world.sleep(dice.any_scale(ms(20))).await;
            }
            Ok::<_, String>(())
        };
        let keep_setting = async {
            while pool.world.now() < end {
                set_clocks(&node, dice.pick(&[HOUR_MS, -HOUR_MS, 0, 65_536 * 100]));
                if dice.one_in(20) {
                    pause_machine(pool, &node, dice.one_in(2)).await;
                }
                pool.world.sleep(dice.any_scale(ms(400))).await;
            }
            set_clocks(&node, 0);
        };
        futures::join!(keep_scanning, keep_setting).0?;
        require(said(count_listed(&server).await)? == 3, "a key was deleted early")
    });
}

#[test]
fn a_full_pool_refuses_puts_with_a_time_to_live_as_full_and_lists_its_keys() {
    fill_with_holds(false);
}

/// Their guards find small holes, and their values find none.
#[test]
fn a_full_pool_refuses_updates_that_read_the_time_as_full_and_lists_its_keys() {
    fill_with_holds(true);
}

fn fill_with_holds(reads_time: bool) {
    play_on_seeds(3, roomy, async move |pool, Caller { server, .. }| {
        pool.auditor.is_hasty.set(true);
        let put = async |index, bytes| {
            let (key, lifetime) = (format!("key{index}"), ms(6_000_000));
            if !reads_time {
                return server.put_expiring(key, vec![1; bytes], Expiry::After(lifetime)).await;
            }
            let keys = [key.clone()];
            let hold = move |update: &mut Update| {
                update.put_expiring(&key, vec![1; bytes], Expiry::At(update.now() + lifetime))
            };
            server.update(keys, hold).await
        };
        let mut count = 0;
        while put(count, 900).await.is_ok() {
            count += 1;
        }
        for outcome in join_all((0..40).map(|index| put(index, 1500))).await {
            require(
                matches!(outcome, Ok(()) | Err(client::Error::Full)),
                &format!("a put ends as {outcome:?}"),
            )?;
        }
        require(said(count_listed(&server).await)? == count, "the scan is wrong")?;
        for index in 0..40 {
            said(put(index, 0).await)?;
        }
        Ok(())
    });
}
