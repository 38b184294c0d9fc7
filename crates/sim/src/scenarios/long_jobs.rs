//! Scans, exports and checks read many buckets in one step.

use std::collections::BTreeMap;

use client::{Bytes, Server};
use futures::future::try_join_all;
use mender::admin::{Check, CheckReport};

use super::answers::said;
use super::*;

fn wide(recipe: &mut Recipe) {
    make_roomy(recipe, 3, 2);
    (recipe.geometry.buckets_per_partition, recipe.region_bytes) = (1024, recipe.region_bytes * 2);
    recipe.meta.marks_max = 10_000;
}

/// Afterwards nobody mends.
async fn fill(pool: &Pool, server: &Server, count: usize) -> Result<BTreeMap<Bytes, Bytes>, String> {
    pool.auditor.is_hasty.set(true);
    let pair = |index| (format!("<key {index}>").into(), format!("<value {index}>").into());
    let stored: BTreeMap<Bytes, Bytes> = (0..count).map(pair).collect();
    for (key, value) in &stored {
        said(server.put(key.clone(), value.clone()).await)?;
    }
    pool.world.sleep(ms(1000)).await;
    kill_all(pool, Role::Mender);
    Ok(stored)
}

async fn scan(server: &Server) -> Result<Vec<Bytes>, String> {
    let (mut cursor, mut listed) = (None, Vec::new());
    while cursor != Some(0) {
        let (next, keys) = said(server.scan(cursor.unwrap_or(0), 10).await)?;
        listed.extend(keys);
        cursor = Some(next);
    }
    listed.sort();
    Ok(listed)
}

async fn check_in_shares(pool: &Pool, threads: usize) -> Result<CheckReport, String> {
    let check = async |thread| {
        let check =
            Check { share: meta::Share { thread, threads }, marks_max: 1 << 20, after_run: async |_, _| () };
        check.run(pool.operator(), &pool.addresses()).await.map_err(|error| error.to_string())
    };
    try_join_all((0..threads).map(check)).await.map(CheckReport::of_shares)
}

#[test]
fn a_scan_in_small_pages_reads_under_a_kilobyte_for_each_key() {
    play_on_seeds(2, wide, async |pool, Caller { server, .. }| {
        let stored = fill(pool, &server, 1000).await?;
        let before = server.stats();
        require(scan(&server).await?.iter().eq(stored.keys()), "the scan is wrong")?;
        let bytes = (server.stats() - before).bytes_received / 1000;
        pool.start(Role::Mender);
        require(bytes < 1000, &format!("it has read {bytes} bytes for each key"))
    });
}

#[test]
fn no_walk_believes_a_key_or_a_value_that_is_damaged_on_one_box() {
    for (damaged, text) in [(0, "<key "), (1, "<value "), (2, "<key ")] {
        play_on_seeds(2, wide, async move |pool, Caller { server, .. }| {
            let stored = fill(pool, &server, 200).await?;
            let report = check_in_shares(pool, 3).await?;
            require(report.is_sound() && report.keys == 200, &format!("{report:?}"))?;

            let model = &pool.network.boxes[damaged];
            pool.auditor.damaged.borrow_mut().push(model.address.clone());
            let image = image_of(model);
            let places = (0..image.len()).filter(|&at| image[at..].starts_with(text.as_bytes()));
            places.for_each(|at| flip_two_bits(model, at as u64));

            require(scan(&server).await?.iter().eq(stored.keys()), "the scan is wrong")?;
            let mut exported = BTreeMap::new();
            let export = server.export(64, |key, item| exported.insert(key, item.value).is_none());
            export.await.map_err(|error| error.to_string())?;
            require(exported == stored, "the export is wrong")?;
            let report = check_in_shares(pool, 3).await?;
            pool.start(Role::Mender);
            require(report.damaged == 200 && report.keys == 200, &format!("{report:?}"))
        });
    }
}
