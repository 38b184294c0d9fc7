//! One box of three writes to the wrong place, loses writes, or brings old sectors back. All its bytes were valid once.

use layout::SLOT_BYTES;

use super::*;

fn roomy(recipe: &mut Recipe) {
    make_roomy(recipe, 3, 1);
}

fn bytes_at(model: &ModelBox, address: u64, length: usize) -> Vec<u8> {
    model.peek(address, length, <[u8]>::to_vec)
}

/// Changes the medium behind everybody's back.
fn overwrite(pool: &Pool, model: &ModelBox, address: u64, bytes: &[u8]) {
    pool.auditor.damaged.borrow_mut().push(model.address.clone());
    for (address, word) in (address..).step_by(8).zip(layout::words(bytes)) {
        if model.word(address) != word {
            model.damage(address, word);
        }
    }
}

/// The first `length` bytes of the slot of a bucket whose key has come and gone land in the slot of key 0.
fn play_misdirected_slot(length: usize) {
    play_on(roomy, async move |pool, caller| {
        let (bucket, _, [follower, _]) = lone_key(pool, &caller).await;
        let bucket_of = |name: &String| pool.plan.geometry.locate(name.as_bytes()).0;
        let other = (0..).map(|it| format!("hold{it}")).find(|it| bucket_of(it) != bucket).expect("endless");
        for _ in 0..3 {
            assert_eq!(caller.server.put(other.clone(), "x").await, Ok(()));
            assert!(caller.server.delete(other.clone()).await.is_ok());
        }
        pool.world.sleep(ms(100)).await;
        let model = box_of(pool, bucket, follower);
        let foreign = bytes_at(&model, slot_on(pool, &model, bucket_of(&other)), length);
        overwrite(pool, &model, slot_on(pool, &model, bucket), &foreign);
        done(get(pool, &caller, 0).await)?;
        pool.start(Role::Mender);
        let is_mended = || header_on(pool, &model, bucket).is_some_and(|it| it.state.entries.len() == 1);
        pool.eventually(ms(3000), async || require(is_mended(), "the slot is not repaired")).await?;
        done(get(pool, &caller, 0).await)
    });
}

#[test]
fn the_slot_of_another_bucket_counts_as_damage() {
    play_misdirected_slot(SLOT_BYTES);
}

#[test]
fn the_head_of_another_bucket_counts_as_damage() {
    play_misdirected_slot(8);
}

/// A new record lands where an earlier one of its bucket was, so the two have the same head. Each box in turn loses
/// that write.
#[test]
fn an_earlier_record_under_the_same_head_counts_as_damage() {
    play_on(roomy, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let (geometry, server) = (&pool.plan.geometry, &caller.server);
        let (bucket, _) = geometry.locate(b"stock");
        for (turn, model) in pool.network.boxes.iter().cycle().take(12).enumerate() {
            assert_eq!(server.put("stock", "10").await, Ok(()));
            pool.world.sleep(ms(20)).await;
            let mut earlier = header_on(pool, model, bucket).ok_or("no record")?;
            assert_eq!(server.put("stock", "20").await, Ok(()));
            pool.world.sleep(ms(20)).await;

            let head = model.word(slot_on(pool, model, bucket));
            let record = pool.anatomy(model).reach(bucket, head).next().ok_or("no record")?;
            let written = bytes_at(model, record.address, record.bytes as usize);
            earlier.state.entries[0].address = record.address + earlier.state.header_bytes() as u64;
            let mut bytes = Vec::new();
            earlier.encode(geometry, bucket, head, &mut bytes);
            bytes.extend(b"stock10\0");
            overwrite(pool, model, record.address, &bytes);

            let found = server.get("stock").await.map(|item| item.map(|item| item.value));
            require(found == Ok(Some("20".into())), &format!("the get found {found:?}"))?;
            let sum = server.increment("stock", 1, 0..=100).await;
            require(format!("{sum:?}").contains("21"), &format!("the increment found {sum:?}"))?;
            pool.world.sleep(ms(20)).await;
            if model.word(slot_on(pool, model, bucket)) == head {
                overwrite(pool, model, record.address, &written);
            }
            // Which follower a get reads depends on the seq.
            if turn % 3 == 2 {
                assert_eq!(server.put("stock", "0").await, Ok(()));
            }
        }
        Ok(())
    });
}
