//! Gets from a record with a long log of posts: they read its [`Excerpt`], and believe nothing that no checksum covers.

use layout::{Excerpt, PostLog, Slip, State};
use protocol::post::{Log, Receipt};
use replica::{Step, register};

use super::answers::said;
use super::crowded_gets::{heap_bytes_read, tally};
use super::sectors::{bytes_at, overwrite, roomy};
use super::*;

const KEYS: [&str; 2] = ["{row}seat", "{row}aisle"];
const VALUE_BYTES: usize = 600;

/// Gives the bucket of `key` a log with so many receipts, as a crowd leaves it.
pub(super) async fn lengthen_log(pool: &Pool, caller: &Caller, key: &str, receipts: u64) -> Bucket {
    let (bucket, used_at_s) =
        (pool.plan.geometry.locate(key.as_bytes()).0, caller.server.node().context.unix_s());
    let lengthen = |state: &mut State| {
        let (seq, body) = (state.rank.seq, Slip { second: used_at_s as u8, ..Slip::default() });
        let mut log = Log::open(seq);
        log.receipts.extend((1..=receipts).map(|pen| Receipt { pen: pen << 8, number: 1, seq, body }));
        state.posts = Some(Box::new(PostLog { log, used_at_s }));
    };
    let write = async |step: &Step| {
        register::look(step).await?;
        register::advance(step, register::plan(step)?, Tier::Put, lengthen).await
    };
    in_steps(caller, bucket, write).await;
    pool.world.sleep(ms(100)).await;
    bucket
}

/// Puts `keys`, with no mender and no meta about.
async fn put_keys(pool: &Pool, caller: &Caller, keys: &[&'static str]) -> Result<(), String> {
    kill_all(pool, Role::Mender);
    for &key in keys {
        said(caller.server.put(key, value_of(key)).await)?;
    }
    kill_all(pool, Role::Meta);
    Ok(())
}

fn value_of(key: &str) -> Vec<u8> {
    key.bytes().cycle().take(VALUE_BYTES).collect()
}

async fn is_right(caller: &Caller, key: &str) -> Result<(), String> {
    let found = said(caller.server.get(key).await)?;
    require(found.is_some_and(|it| it.value == value_of(key)), &format!("a get of {key} is wrong"))
}

/// The addresses of a record's words: those of the header, and those of the excerpt.
fn words_of(pool: &Pool, model: &ModelBox, bucket: Bucket) -> Result<[Vec<u64>; 2], String> {
    let state = header_on(pool, model, bucket).ok_or("no record")?.state;
    let head = model.word(slot_on(pool, model, bucket));
    let room = pool.anatomy(model).reach(bucket, head).next().ok_or("no record")?;
    let (end, excerpt) =
        (room.address + u64::from(room.bytes), Excerpt::of(&state).ok_or("no excerpt is due")?);
    let parts = [room.address..room.address + state.header_bytes() as u64, end - excerpt.bytes() as u64..end];
    Ok(parts.map(|part| part.step_by(8).collect()))
}

#[test]
fn a_get_reads_no_more_beside_a_longer_log() {
    for keys in [&KEYS[..1], &KEYS] {
        play_on(roomy, async move |pool, caller| {
            put_keys(pool, &caller, keys).await?;
            let (bytes, mut costs) = (tally(pool, &caller.process, heap_bytes_read), Vec::new());
            for receipts in [20, 60] {
                lengthen_log(pool, &caller, keys[0], receipts).await;
                bytes.set(0);
                for key in keys {
                    is_right(&caller, key).await?;
                }
                costs.push(bytes.get() / keys.len());
            }
            // A get that takes its value from another replica reads two headers.
            let most = VALUE_BYTES + 20 + 2 * if keys.len() == 1 { 192 } else { 2 * Header::GUESS_BYTES };
            require(costs.iter().all(|&bytes| bytes <= most), &format!("a get reads {costs:?} bytes"))
        });
    }
}

/// The same two bits flip on all three boxes, so only a checksum can tell. Where no sound copy is left, a get may be refused.
#[test]
fn no_damage_in_or_beside_a_log_makes_a_get_wrong() {
    play_on_seeds(2, roomy, async |pool, caller| {
        put_keys(pool, &caller, &KEYS).await?;
        let bucket = lengthen_log(pool, &caller, KEYS[0], 20).await;
        let boxes = &pool.network.boxes;
        pool.auditor.damaged.borrow_mut().extend(boxes.iter().map(|model| model.address.clone()));
        let words = boxes.iter().map(|model| words_of(pool, model, bucket)).collect::<Result<Vec<_>, _>>()?;
        let front_words = Excerpt::FRONT_BYTES / 8;
        for (part, index) in (0..2).flat_map(|part| (0..words[0][part].len()).map(move |index| (part, index)))
        {
            let flip =
                || boxes.iter().zip(&words).for_each(|(model, it)| flip_two_bits(model, it[part][index]));
            flip();
            for key in KEYS {
                let is_needed = part == 0 && index < front_words;
                if !is_needed || caller.server.get(key).await.is_ok() {
                    is_right(&caller, key)
                        .await
                        .map_err(|complaint| format!("{complaint}: word {index} of part {part}"))?;
                }
            }
            flip();
        }
        Ok(())
    });
}

/// Earlier builds wrote no excerpt, and left in that place whatever was there: here that of the state before.
#[test]
fn a_record_without_an_excerpt_is_read_whole_and_is_not_damaged() {
    play_on(roomy, async |pool, caller| {
        put_keys(pool, &caller, &KEYS[..1]).await?;
        said(caller.server.put(KEYS[1], "old").await)?;
        let bucket = lengthen_log(pool, &caller, KEYS[0], 20).await;
        let mut earlier = Vec::new();
        for model in &pool.network.boxes {
            let [_, excerpt] = words_of(pool, model, bucket)?;
            earlier.push(bytes_at(model, excerpt[0], excerpt.len() * 8));
        }
        said(caller.server.put(KEYS[1], value_of(KEYS[1])).await)?;
        lengthen_log(pool, &caller, KEYS[0], 20).await;
        for (model, earlier) in pool.network.boxes.iter().zip(earlier) {
            overwrite(pool, model, words_of(pool, model, bucket)?[1][0], &earlier);
        }
        for key in KEYS {
            is_right(&caller, key).await?;
        }
        require(caller.server.stats().damage_found == 0, "a sound record has been called damaged")
    });
}
