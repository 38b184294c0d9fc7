//! An index that doubles, beside a disk or a mender from before.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use fabric::wire::lease_address;

use super::*;

/// So many that both halves of a bucket get some.
const KEYS_MANY: Key = 64;

pub fn one_partition_of_many_keys(recipe: &mut Recipe) {
    one_partition(recipe);
    recipe.mix.keys = KEYS_MANY as usize;
}

pub fn start_growing_mender(pool: &Rc<Pool>) {
    start_dogged_mender(pool, |config| (config.levels_max, config.timeout) = (1, ms(300)));
}

pub async fn has_doubled(pool: &Pool) -> Result<(), String> {
    let has_doubled = |map: &Map| map.level() == 1 && !map.partitions[0].growth.is_splitting();
    await_map(pool, "the index does not double", has_doubled).await
}

/// The first key of the first tag that a doubling puts in the bucket with this index.
pub fn first_key_in(pool: &Pool, index: u32) -> Key {
    let geometry = &pool.plan.geometry;
    let is_there = |&key: &Key| geometry.index_at(1, geometry.tag_hash(&pool.workload.name(key))) == index;
    (0..KEYS_MANY).step_by(2).find(is_there).expect("every other tag is there")
}

/// The mender dies as soon as servers know of a doubling. Returns the only child, which has had a write that was no birth.
pub async fn leave_a_child_unborn(pool: &Rc<Pool>, caller: &Caller) -> Result<Bucket, String> {
    kill_all(pool, Role::Mender);
    start_growing_mender(pool);
    upon(pool, |pool, access, _| {
        let is_shown = raises_epoch(access) && pool.map_on(access.target).is_some_and(|it| it.level() == 1);
        is_shown.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
    })
    .await?;
    kill_all(pool, Role::Mender);
    pool.world.sleep(ms(200)).await;
    let child = Bucket { index: 1, ..Bucket::default() };
    let touch = async |step: &replica::Step| {
        replica::register::look(step).await?;
        let plan = replica::register::plan(step)?;
        replica::register::advance(step, plan, Tier::Settle, |_| ()).await.map(drop)
    };
    in_steps(caller, child, touch).await;
    Ok(child)
}

/// Its rounds are far apart, so in some seeds it goes on for a while before it finds itself deposed. If its first round
/// comes to nothing, another mender is started in its place.
async fn start_mender_that_sleeps_before_it_holds(pool: &Rc<Pool>) -> Result<Rc<crate::pool::Node>, String> {
    // It reads the level twice to judge the room, and then once to see what it must add.
    const LEVEL_READS: u32 = 3;
    let start = async || {
        kill_all(pool, Role::Mender);
        let mender = start_dogged_mender(pool, |config| {
            (config.levels_max, config.timeout, config.round_every) = (1, ms(300), ms(2900));
        });
        let (reads, process) = (Cell::new(0), mender.process.clone());
        let sleeps = upon(pool, move |pool, access, place| {
            let is_watched =
                Rc::ptr_eq(access.sender, &process) && Rc::ptr_eq(access.target, &pool.network.boxes[0]);
            reads.update(|it| it + u32::from(is_watched && place == Place::Level));
            (reads.get() == LEVEL_READS).then(|| process.pause_until(pool.world.now() + ms(2500))).is_some()
        });
        sleeps.await.map(|()| mender)
    };
    pool.eventually(ms(20_000), start).await
}

/// A mender has decided to make room, and sleeps before it takes the segments. Its successor doubles the index.
#[test]
fn a_deposed_mender_does_not_empty_the_new_slots() {
    let adjust = |recipe: &mut Recipe| {
        one_partition(recipe);
        // The script makes every lease last, and those of dead menders must not fill the table.
        recipe.lease_slots = 16;
    };
    play_on_seeds(30, adjust, async |pool, caller| {
        put_all(pool, &caller).await?;
        kill_all(pool, Role::Mender);
        kill_all(pool, Role::Meta);
        let first = start_mender_that_sleeps_before_it_holds(pool).await?;
        // It keeps its leases, as if it went on acknowledging epochs.
        let slots: Vec<_> =
            (layout::SERVER_SLOTS_START..pool.recipe.lease_slots).map(lease_address).collect();
        for (model, slot) in
            pool.network.boxes.iter().flat_map(|model| slots.iter().map(move |it| (model, it)))
        {
            model.store(slot + 8, &(1u64 << 40).to_le_bytes());
        }
        start_growing_mender(pool);
        has_doubled(pool).await?;
        put_all(pool, &caller).await?;
        pool.world.sleep(ms(100)).await;
        let child = Bucket { index: 1, ..Bucket::default() };
        let rank_on = |model: &Rc<ModelBox>| header_on(pool, model, child).map(|header| header.state.rank);
        let before = Vec::from_iter(pool.network.boxes.iter().map(rank_on));
        pool.world.sleep(ms(3500)).await;
        let is_kept = pool.network.boxes.iter().zip(before).all(|(model, rank)| rank_on(model) >= rank);
        require(is_kept, "a new slot has been emptied")?;
        pool.kill(&first);
        pool.network.boxes.iter().for_each(|model| pool.anatomy(model).revoke_servers());
        pool.start(Role::Meta);
        recovers(pool).await
    });
}

/// The mender's samples never find the index crowded, as when a few large tags meet among many empty buckets.
#[test]
fn the_index_doubles_for_one_bucket_that_fills() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        recipe.geometry.buckets_per_partition = 4;
        (recipe.mender.levels_max, recipe.mender.occupied_share_max) = (4, 1.0);
    };
    play_on(adjust, async |pool, caller| {
        let geometry = pool.plan.geometry;
        let names = (0..).map(|number| format!("k{number}"));
        let neighbours = names.filter(|key| geometry.locate(key.as_bytes()).0.index == 0);
        for key in neighbours.take(geometry.entries_max() * 3 / 2) {
            let put = async || caller.server.put(key.clone(), "1").await.map_err(|error| error.to_string());
            pool.eventually(ms(5000), put).await?;
        }
        pool.world.sleep(ms(2000)).await;
        require(pool.map().is_some_and(|map| map.level() < 4), "the index never stops growing")
    });
}

/// Puts forty values of one part each in one tag, which a doubling moves.
async fn fill_a_tag(pool: &Pool, caller: &Caller) -> Result<(), String> {
    let geometry = pool.plan.geometry;
    let mut tags = (0..).map(|number| format!("{{t{number}}}"));
    let tag = tags.find(|tag| geometry.index_at(1, geometry.tag_hash(tag.as_bytes())) == 1).unwrap();
    for index in 0..40 {
        let put = caller.server.put(format!("{tag}{index}"), vec![1u8; geometry.part_bytes()]);
        put.await.map_err(|error| error.to_string())?;
    }
    Ok(())
}

fn one_roomy_bucket(recipe: &mut Recipe) {
    make_roomy(recipe, 3, 1);
    one_partition(recipe);
}

/// Calls on the child wait for every round.
#[test]
fn a_large_bucket_is_split_in_few_rounds() {
    let adjust = |recipe: &mut Recipe| {
        one_roomy_bucket(recipe);
        recipe.region_bytes = (600 << 10) + 2048 * (4096 + 136);
        recipe.meta.idle_sweep_every = ms(500);
    };
    play_on_seeds(2, adjust, async |pool, caller| {
        fill_a_tag(pool, &caller).await?;
        kill_all(pool, Role::Mender);
        let seq = |index| {
            let header = header_on(pool, &pool.network.boxes[0], Bucket { index, ..Bucket::default() });
            header.map(|it| it.state.rank.seq).ok_or("no record")
        };
        let before = seq(0)?;
        start_growing_mender(pool);
        has_doubled(pool).await?;
        let writes = seq(1)? - before;
        require(writes < 20, &format!("the split has taken {writes} writes"))
    });
}

/// The mender's link is so slow that the values take more than a step.
#[test]
fn a_large_bucket_is_rebuilt_over_a_slow_link() {
    rebuilds_a_large_bucket(10, false);
}

/// A step has time for ten values. Each new one waits behind what those before it have asked for.
#[test]
fn a_large_bucket_is_rebuilt_over_a_link_that_crawls() {
    rebuilds_a_large_bucket(30, false);
}

/// The copy then lands after its step has ended.
#[test]
fn a_large_bucket_is_rebuilt_over_a_link_that_is_slow_both_ways() {
    rebuilds_a_large_bucket(10, true);
}

/// The copy takes four steps' time on its way.
#[test]
fn a_large_bucket_is_rebuilt_over_a_link_that_crawls_both_ways() {
    rebuilds_a_large_bucket(30, true);
}

/// The mender takes room on the empty box only when it has read all 40 values.
#[test]
fn a_mender_keeps_the_values_that_it_has_read_while_it_waits_for_room() {
    rebuilds_within(10, false, 39);
}

fn rebuilds_a_large_bucket(value_ms: usize, both_ways: bool) {
    rebuilds_within(value_ms, both_ways, usize::MAX);
}

/// The mender may read `values_max` values between taking room for the copy and writing it.
fn rebuilds_within(value_ms: usize, both_ways: bool, values_max: usize) {
    let adjust = |recipe: &mut Recipe| {
        one_roomy_bucket(recipe);
        // Only a card can be made late.
        super::cards::behind_cards(recipe);
    };
    play_on(adjust, async move |pool, caller| {
        fill_a_tag(pool, &caller).await?;
        let (world, plan) = (pool.world.clone(), pool.plan);
        let busy_until = RefCell::new(BTreeMap::new());
        let heap = plan.segment_start(0)..plan.segment_start(plan.segments);
        let [values_read, bytes_written, bytes_delayed] = [0; 3].map(|it| Rc::new(Cell::new(it)));
        // No write can be made late. So the next flush of the heap on its box waits instead, and the swap behind that.
        let unflushed = Rc::new(RefCell::new(BTreeMap::<_, u32>::new()));
        let (read, written, owed, watched) =
            (values_read.clone(), bytes_written.clone(), unflushed.clone(), heap.clone());
        drop(upon(pool, move |_, access, _| {
            let (address, length) = access.verb.span();
            let takes_room = (plan.segment_word(0)..plan.segment_word(plan.segments)).contains(&address);
            let (is_in_heap, values) = (watched.contains(&address), length / plan.geometry.part_bytes());
            match access.verb {
                _ if !is_from(access, Role::Mender) => {}
                Verb::Write { .. } if is_in_heap => {
                    written.update(|it| it + length);
                    *owed.borrow_mut().entry(access.target.address.clone()).or_default() += length as u32;
                }
                _ if written.get() > 0 => {}
                Verb::Cas { .. } if takes_room => read.set(0),
                Verb::Read { .. } if is_in_heap => read.update(|it| it + values),
                _ => {}
            }
            false
        }));
        let delayed = bytes_delayed.clone();
        pool.network.delay(move |access| {
            let address = access.verb.span().0;
            if !(heap.contains(&address) && is_from(access, Role::Mender)) {
                return None;
            }
            let length = match access.verb {
                Verb::Read { length, .. } => length,
                Verb::Flush { .. } if both_ways => {
                    let length = unflushed.borrow_mut().remove(&access.target.address)?;
                    delayed.update(|it| it + length as usize);
                    length
                }
                _ => return None,
            };
            // Each verb waits for those before it.
            let mut busy_until = busy_until.borrow_mut();
            let until = busy_until.entry(access.target.address.clone()).or_insert(world.now());
            *until = world.now().max(*until) + ms(value_ms) * length / plan.geometry.part_bytes() as u32;
            Some(*until)
        });
        kill_all(pool, Role::Mender);
        start_dogged_mender(pool, |config| (config.timeout, config.timing.step_limit) = (ms(1000), ms(300)));
        let emptied = &pool.network.boxes[0];
        roll_back(pool, emptied, empty_disk(pool));
        emptied.boot(&pool.world);
        let is_rebuilt = || {
            let has_keys = |slot| pool.anatomy(emptied).header(Bucket::default(), emptied.word(slot));
            pool.map_on(emptied).is_some_and(|map| is_all_active(&map))
                && pool
                    .anatomy(emptied)
                    .slots_of(Bucket::default())
                    .filter_map(has_keys)
                    .any(|it| it.state.entries.len() == 40)
        };
        pool.eventually(ms(30_000), async || require(is_rebuilt(), "the replica is never rebuilt")).await?;
        let copy_bytes = 40 * plan.geometry.part_bytes();
        require(bytes_written.get() >= copy_bytes, "the copy has not been seen")?;
        require(!both_ways || bytes_delayed.get() >= copy_bytes, "the copy has not been late")?;
        require(
            values_read.get() <= values_max,
            &format!("the mender has read {} values again", values_read.get()),
        )
    });
}

/// The disk passes its check, but the end of its heap has no slots.
#[test]
fn a_disk_from_before_a_doubling_is_old() {
    play_on(one_partition, async |pool, caller| {
        put_all(pool, &caller).await?;
        kill_all(pool, Role::Mender);
        let (old, labels_end) = (&pool.network.boxes[0], pool.plan.array_table as usize);
        let mut image = image_of(old);
        start_growing_mender(pool);
        has_doubled(pool).await?;
        kill_all(pool, Role::Mender);
        image[..labels_end].copy_from_slice(&image_of(old)[..labels_end]);
        let births = || Some(Vec::from_iter(pool.map()?.replicas_on(id(0)).map(|(.., site)| site.birth)));
        let births_before = births();
        roll_back(pool, old, image);
        old.boot(&pool.world);
        pool.start(Role::Mender);
        pool.world.sleep(ms(1000)).await;
        put_all(pool, &caller).await?;
        recovers(pool).await?;
        require(births() != births_before, "the old disk's replica has been kept")
    });
}

/// They bear the child themselves, and a scan lists each key once.
#[test]
fn servers_split_buckets_without_a_mender() {
    play_on(one_partition, async |pool, caller| {
        put_all(pool, &caller).await?;
        leave_a_child_unborn(pool, &caller).await?;

        let (mut listed, mut cursor) = (0, None);
        while cursor != Some(0) {
            let page = caller.server.scan(cursor.unwrap_or(0), 1).await.map_err(|error| error.to_string())?;
            listed += page.1.len();
            cursor = Some(page.0);
        }
        require(listed == KEYS as usize, &format!("a scan lists {listed} keys"))?;
        for key in 0..KEYS {
            done(get(pool, &caller, key).await)?;
        }
        put_all(pool, &caller).await?;
        pool.start(Role::Mender);
        recovers(pool).await
    });
}

/// A split copies values, and without meta the old copies stay. The pool is too full to hold both.
#[test]
fn a_doubling_without_meta_leaves_room_for_calls() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 16);
        recipe.geometry.buckets_per_partition = 8;
    };
    play_on_seeds(2, adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        pool.auditor.is_hasty.set(true);
        let keys =
            Vec::from_iter((0..pool.plan.capacity_bytes() * 55 / 100 / 1800).map(|it| format!("k{it}")));
        for key in &keys {
            assert_eq!(caller.server.put(key.clone(), vec![7; 1800]).await, Ok(()));
        }
        pool.world.sleep(ms(1000)).await;
        start_dogged_mender(pool, |config| (config.levels_max, config.occupied_share_max) = (1, 0.1));
        let has_begun = upon(pool, |pool, access, _| {
            let is_wide = |map: Map| map.members().all(|(_, member)| member.level == 1);
            pool.map_on(access.target).is_some_and(is_wide)
        });
        has_begun.await?;
        kill_all(pool, Role::Meta);
        pool.world.sleep(ms(5000)).await;

        for key in &keys {
            let found =
                caller.server.get(key.as_bytes()).await.map_err(|it| format!("a get ends as {it:?}"))?;
            require(found.is_some_and(|it| it.value == vec![7; 1800]), "a value is lost")?;
        }
        put_all(pool, &caller).await?;
        pool.start(Role::Meta);
        let is_grown = |it: &layout::Partition| it.growth.level() == 1 && !it.growth.is_splitting();
        let has_doubled = || pool.map().is_some_and(|map| map.partitions.iter().all(is_grown));
        pool.eventually(ms(20_000), async || require(has_doubled(), "the doubling does not go on")).await?;
        // A write does without a box that is short of room, and it takes a mender that scrubs to make up for that.
        kill_all(pool, Role::Mender);
        pool.start(Role::Mender);
        recovers(pool).await
    });
}

/// The parents drop their keys on the two boxes that are left, though the third lacks the children.
#[test]
fn a_doubling_that_waits_for_a_box_gives_its_room_to_puts() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        recipe.region_bytes = (600 << 10) + 512 * (4096 + 136);
    };
    play_on_seeds(2, adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        pool.auditor.is_hasty.set(true);
        let keys_in = |percent: u64| pool.plan.capacity_bytes() * percent / 100 / 1800;
        let fill = async |numbers: std::ops::Range<u64>| {
            for number in numbers {
                let put = async || {
                    let outcome = caller.server.put(format!("k{number}"), vec![7; 1800]).await;
                    outcome.map_err(|it| format!("a put ends as {it:?} at {}%", number * 100 / keys_in(100)))
                };
                pool.eventually(ms(5000), put).await?;
            }
            Ok::<_, String>(())
        };
        fill(0..keys_in(30)).await?;
        pool.world.sleep(ms(1000)).await;
        start_dogged_mender(pool, |config| (config.levels_max, config.occupied_share_max) = (1, 0.1));
        upon(pool, |pool, access, _| {
            let is_shown =
                raises_epoch(access) && pool.map_on(access.target).is_some_and(|it| it.level() == 1);
            is_shown.then(|| access.sender.pause_until(pool.world.now() + ms(100))).is_some()
        })
        .await?;
        let out = &pool.network.boxes[2];
        out.lose_power(&pool.world);
        pool.world.sleep(ms(3000)).await;
        require(pool.map().is_some_and(|it| it.partitions[0].growth.is_splitting()), "no doubling waits")?;

        fill(keys_in(30)..keys_in(79)).await?;
        for number in 0..keys_in(79) {
            let found =
                caller.server.get(format!("k{number}").as_bytes()).await.map_err(|it| it.to_string())?;
            require(found.is_some_and(|it| it.value == vec![7; 1800]), "a value is lost")?;
        }
        Ok(())
    });
}

/// The mender's own writes take a segment under its lease, just before its swap to hold that segment for the index. Its
/// term ends before the answers come. If it closed the segment then, a sweep would hand out what those writes still fill.
#[test]
fn a_doubling_that_is_cut_short_gives_back_only_the_segments_that_it_has_won() {
    play_on(one_partition, async |pool, caller| {
        put_all(pool, &caller).await?;
        kill_all(pool, Role::Mender);
        kill_all(pool, Role::Meta);
        pool.world.sleep(ms(100)).await;
        start_growing_mender(pool);
        let wanted = pool.plan.index_segments(1).start;
        let taken = Rc::new(Cell::new(None));
        let noted = taken.clone();
        upon(pool, move |pool, access, place| {
            let Verb::Cas { address, new, .. } = access.verb else { return false };
            let strikes = is_from(access, Role::Mender) && place == Place::SegmentWord { segment: wanted };
            if strikes {
                access.target.store(address, &new.to_le_bytes());
                noted.set(Some((access.target.clone(), address, new)));
                let until = pool.world.now() + ms(40);
                pool.network.cut(Some(access.target.process()), Some(access.sender.clone()), until);
                pool.network.boxes.iter().for_each(|model| pool.anatomy(model).revoke_mender());
            }
            strikes
        })
        .await?;
        let (model, address, held) = taken.take().ok_or("no segment was taken")?;
        pool.world.sleep(ms(500)).await;
        require(model.word(address) == held, "a segment that the mender writes in has been closed")
    });
}

/// A key that stays in the parent is written again and again. That says nothing of a key that has moved to the child.
#[test]
fn the_audit_lets_no_parent_vouch_for_a_later_write_of_its_child() {
    play_on(one_partition_of_many_keys, async |pool, caller| {
        let [staying, moving] = [0, 1].map(|index| first_key_in(pool, index));
        done(put(pool, &caller, moving).await)?;
        leave_a_child_unborn(pool, &caller).await?;
        done(put(pool, &caller, moving).await)?;
        for _ in 0..10 {
            done(put(pool, &caller, staying).await)?;
        }
        let name = pool.workload.name(moving);
        let item = caller.server.get(&name).await.map_err(|error| error.to_string())?.ok_or("no value")?;
        pool.auditor.is_key_durable(&name, item.version.0)?;
        let unwritten = pool.auditor.is_key_durable(&name, item.version.0 + layout::Version::POSITIONS);
        require(unwritten.is_err(), "a version that was never written passes for durable")
    });
}

/// The mender stands still just after it has let the box in, for so long that the pool is quiet when it wakes.
#[test]
fn an_empty_box_gets_the_level_of_the_index_though_nothing_is_written() {
    play_on_seeds(30, one_partition_of_many_keys, async |pool, caller| {
        put_all(pool, &caller).await?;
        kill_all(pool, Role::Mender);
        start_growing_mender(pool);
        has_doubled(pool).await?;
        pool.world.sleep(ms(1000)).await;
        let model = pool.network.boxes[2].clone();
        roll_back(pool, &model, empty_disk(pool));
        pool.world.sleep(ms(500)).await;
        model.boot(&pool.world);
        upon(pool, move |pool, access, place| {
            let is_back = Rc::ptr_eq(access.target, &model) && pool.map_on(&model).is_some();
            let strikes =
                is_back && is_from(access, Role::Mender) && matches!(place, Place::LeaseEpoch { .. });
            strikes.then(|| access.sender.pause_until(pool.world.now() + ms(1000))).is_some()
        })
        .await?;
        pool.world.sleep(ms(1000)).await;
        all_active(pool).await
    });
}

/// Two boxes get their new slots while the third is out, so no split begins, and no scrub comes by them. The noise is one
/// bit from a head whose record would lie far outside the box.
#[test]
fn noise_in_a_slot_that_is_not_yet_used_takes_no_room_and_stops_no_doubling() {
    play_on(one_partition_of_many_keys, async |pool, caller| {
        put_all(pool, &caller).await?;
        kill_all(pool, Role::Mender);
        let (widened, out) = (&pool.network.boxes[0], &pool.network.boxes[2]);
        out.lose_power(&pool.world);
        start_growing_mender(pool);
        await_map(pool, "no box is widened", |map| map.members().filter(|it| it.1.level == 1).count() == 2)
            .await?;
        kill_all(pool, Role::Mender);
        let child = Bucket { index: 1, ..Bucket::default() };
        let extent = layout::Extent { address: 1 << 40, bytes: 2432 };
        let head = layout::Head::Record { extent, external: false, expires: false };
        widened.damage(slot_on(pool, widened, child), head.to_word(&pool.plan.geometry, child) ^ 1 << 16);
        out.boot(&pool.world);
        start_dogged_mender(pool, |config| config.levels_max = 0);
        recovers(pool).await?;
        require(header_on(pool, widened, child).is_none(), "the slot is mended, so this shows nothing")?;
        kill_all(pool, Role::Mender);
        start_growing_mender(pool);
        has_doubled(pool).await?;
        done(put(pool, &caller, first_key_in(pool, child.index)).await)?;
        recovers(pool).await
    });
}

/// It needs new leases first.
#[test]
fn the_index_does_not_double_before_an_import_can_repeat_its_limit() {
    restart_under_an_import(true);
}

#[test]
fn an_import_that_dies_with_all_boxes_keeps_its_room() {
    restart_under_an_import(false);
}

#[test]
fn an_index_that_is_crowded_just_after_a_restart_doubles_without_another_write() {
    play_on(one_partition, async |pool, caller| {
        kill_all(pool, Role::Mender);
        done(put(pool, &caller, 0).await)?;
        restart(pool, &pool.network.boxes);
        start_dogged_mender(pool, |config| {
            (config.levels_max, config.import_grace) = (1, Some(ms(3_600_000)));
        });
        pool.world.sleep(ms(10_000)).await;
        require(pool.map().is_some_and(|map| map.level() == 1), "the index has not doubled")
    });
}

fn restart_under_an_import(does_survive: bool) {
    play_on(one_partition, async move |pool, caller| {
        let (world, boxes) = (&pool.world, &pool.network.boxes);
        let say = |word: u64| {
            for model in boxes {
                model.overwrite(layout::LevelLimit::ADDRESS, &word.to_le_bytes());
            }
        };
        let said_at_ms = crate::machine::Clock::TRUE.unix_ms(world.now());
        let limit = layout::LevelLimit { level: 0, said_at_ms }.to_word();
        let is_small = || pool.map().is_some_and(|map| map.level() == 0);
        // One key crowds the index. More might nearly fill the bucket, which no limit holds back.
        done(put(pool, &caller, 0).await)?;
        say(limit);
        kill_all(pool, Role::Mender);
        start_dogged_mender(pool, |config| {
            (config.levels_max, config.import_grace) = (1, Some(ms(3_600_000)));
        });
        world.sleep(ms(1000)).await;
        require(is_small(), "the limit is not heeded")?;

        restart(pool, boxes);
        world.sleep(ms(2000)).await;
        if does_survive {
            say(limit);
        }
        world.sleep(ms(6000)).await;
        // The mender of a quiet pool does not look.
        done(put(pool, &caller, 0).await)?;
        world.sleep(ms(1000)).await;
        require(is_small(), "the index has doubled into the import's room")?;

        say(0);
        done(put(pool, &caller, 0).await)?;
        has_doubled(pool).await
    });
}
