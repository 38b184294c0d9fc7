//! Jobs that take one step for many buckets, and must still judge each.

use super::*;
use crate::endings::check;

const MANY: u64 = 100;

async fn put_many(pool: &Pool, caller: &Caller) -> Result<(), String> {
    for number in 0..MANY {
        caller.server.put(format!("k{number}"), "some value").await.map_err(|it| it.to_string())?;
    }
    pool.world.sleep(ms(200)).await;
    Ok(())
}

#[test]
fn check_takes_no_step_for_a_bucket_at_rest() {
    play_on(
        |recipe| make_roomy(recipe, 3, 4),
        async |pool, caller| {
            put_many(pool, &caller).await?;
            let looks = Rc::new(Cell::new(0));
            let counted = looks.clone();
            drop(upon(pool, move |_, access, place| {
                let reads_one = matches!(access.verb, Verb::Read { length: 32, .. });
                let is_look =
                    access.sender.name == "operator" && reads_one && matches!(place, Place::Head { .. });
                counted.update(|it| it + u64::from(is_look));
                false
            }));
            let report = check(pool).await?;
            require(report.is_sound() && report.keys == Some(MANY), &format!("{report:?}"))?;
            require(looks.get() < MANY, &format!("it has read {} single slots", looks.get()))
        },
    );
}

/// Each of the two sources has damaged values, in other buckets.
#[test]
fn a_rebuild_copies_no_damaged_value() {
    play_on(
        |recipe| make_roomy(recipe, 3, 4),
        async |pool, caller| {
            put_many(pool, &caller).await?;
            kill_all(pool, Role::Mender);
            let (boxes, geometry) = (&pool.network.boxes, &pool.plan.geometry);
            let bucket_of = |number| geometry.locate(format!("k{number}").as_bytes()).0;
            let buckets = std::collections::BTreeSet::from_iter((0..MANY).map(bucket_of));
            for (&bucket, model) in buckets.iter().zip(boxes[1..].iter().cycle()) {
                pool.auditor.damaged.borrow_mut().push(model.address.clone());
                let entry = header_on(pool, model, bucket).ok_or("no record")?.state.entries[0];
                flip_two_bits(model, entry.address + u64::from(entry.key_bytes));
            }
            roll_back(pool, &boxes[0], empty_disk(pool));
            boxes[0].boot(&pool.world);
            start_dogged_mender(pool, |config| config.scrub_bytes_per_s = 1);
            pool.world.sleep(ms(500)).await;
            all_active(pool).await?;
            for bucket in buckets {
                for entry in header_on(pool, &boxes[0], bucket).ok_or("a bucket is missing")?.state.entries {
                    let (start, image) = (entry.address as usize, image_of(&boxes[0]));
                    let bytes = image[start..start + entry.blob_bytes()].to_vec();
                    let is_sound = entry.is_in_pieces() || entry.open(geometry, bytes.into(), None).is_some();
                    require(is_sound, &format!("damage was copied in {bucket}"))?;
                }
            }
            Ok(())
        },
    );
}
