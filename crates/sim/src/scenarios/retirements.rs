//! Guests that are given up for room, beside writes that have done without one of the two boxes that stay.

use super::zones::{await_status, fill_to, in_three_racks, lose, read_back, store};
use super::*;
use crate::anatomy::MapFacts;

const MARKS: usize = 60;

/// No scrub comes by to level what a box has missed.
fn adjust(recipe: &mut Recipe) {
    in_three_racks(6, 0)(recipe);
    (recipe.mender.scrub_bytes_per_s, recipe.mender.scrub_rest) = (1, ms(600_000));
    recipe.mender.share_racks_after = ms(600_000);
}

/// Box 0 dies, and its neighbour takes its replicas. With the mender dead, the pool then grows until that needs the room.
/// Returns the number of keys.
async fn crowd_guests(pool: &Rc<Pool>, caller: &Caller) -> Result<usize, String> {
    let keys = fill_to(pool, caller, 36).await?;
    lose(pool, &[0]);
    await_status(pool, "some keys keep two copies", |it| it.is_whole).await?;
    pool.world.sleep(ms(1000)).await;
    kill_all(pool, Role::Mender);
    let (host, mut grown) = (pool.anatomy(&pool.network.boxes[3]), keys);
    while host.live_bytes() * 100 < pool.plan.capacity_bytes() * 86 {
        store(caller, grown).await?;
        grown += 1;
    }
    pool.world.sleep(ms(4000)).await;
    Ok(grown)
}

/// A server that cannot reach box 2, which shares its keys with the guests.
async fn lacking_a_box(pool: &Rc<Pool>) -> Result<Caller, String> {
    let (server, lacked) = (pool.start(Role::Server), pool.network.boxes[2].process());
    pool.world.sleep(ms(200)).await;
    pool.network.cut(Some(server.process.clone()), Some(lacked), pool.world.now() + ms(600_000));
    server.caller().ok_or("the server has not connected".into())
}

/// The audit of maps hears of it, if it is acknowledged.
async fn mark(pool: &Pool, caller: &Caller, index: usize, value: &str) -> Result<(), client::Error> {
    let key = format!("mark{index}");
    caller.server.put(key.clone(), value.to_string()).await?;
    pool.auditor.note_put(key.as_bytes(), |stored| stored == value.as_bytes());
    Ok(())
}

fn has_dropped_guests(pool: &Pool) -> bool {
    pool.map().is_some_and(|map| {
        let mut memberships = map.partitions.iter().map(|it| it.membership);
        memberships.clone().any(|it| it.members().len() == 2) && memberships.all(|it| it.moving().is_none())
    })
}

/// Each partition that has two replicas left has the same states on both.
fn pairs_are_level(pool: &Pool) -> Result<(), String> {
    let map = pool.map().ok_or("no box shows a map")?;
    for (partition, _) in map.each_partition().filter(|(_, it)| it.membership.members().len() == 2) {
        for bucket in (0..map.buckets(partition)).map(|index| Bucket { partition, index }) {
            let model = |address| pool.network.boxes.iter().find(|it| it.address == address);
            let held = |address| Some(header_on(pool, model(address)?, bucket)?.state.entries.len());
            let held = Vec::from_iter(map.replicas(partition).map(|it| held(it.address)));
            require(held[0] == held[1], &format!("the two replicas of {bucket} have {held:?} keys"))?;
        }
    }
    Ok(())
}

#[test]
fn a_guest_takes_no_second_copy_of_a_write_with_it() {
    play_on_seeds(2, adjust, async |pool, caller| {
        let keys = crowd_guests(pool, &caller).await?;
        let writer = lacking_a_box(pool).await?;
        for index in 0..MARKS {
            mark(pool, &writer, index, "new").await.map_err(|error| format!("a put ends as {error:?}"))?;
        }
        pool.start(Role::Mender);
        pool.eventually(ms(30_000), async || require(has_dropped_guests(pool), "the guests stay")).await?;
        pairs_are_level(pool)?;
        read_back(&caller, keys).await
    });
}

/// Its vetoes cannot keep the guests for ever. Once they have gone, it reaches one replica of their keys.
#[test]
fn a_guest_takes_no_second_copy_with_it_while_writes_go_on_without_a_box() {
    play_on_seeds(2, adjust, async |pool, caller| {
        let keys = crowd_guests(pool, &caller).await?;
        let writer = lacking_a_box(pool).await?;
        pool.start(Role::Mender);
        let (until, round) = (pool.world.now() + ms(30_000), Cell::new(0));
        let keep_writing = async |index| {
            while !has_dropped_guests(pool) && pool.world.now() < until {
                round.update(|round| round + 1);
                let _ = mark(pool, &writer, index, &round.get().to_string()).await;
                pool.world.sleep(ms(10)).await;
            }
        };
        futures::future::join_all((0..MARKS).map(keep_writing)).await;
        require(has_dropped_guests(pool), "the guests stay")?;
        read_back(&caller, keys).await
    });
}

#[test]
fn a_retiring_guest_counts_again_when_the_mender_and_another_box_die() {
    play_on_seeds(2, adjust, async |pool, caller| {
        let keys = crowd_guests(pool, &caller).await?;
        pool.start(Role::Mender);
        let retiring = |pool: &Pool| {
            let map = pool.map_on(&pool.network.boxes[3])?;
            map.each_partition().find_map(|(id, it)| Some((id, it.membership.retiring()?)))
        };
        upon(pool, move |pool, access, _| {
            let is_due = access.sender.name.starts_with("mender") && retiring(pool).is_some();
            is_due.then(|| access.sender.pause_until(pool.world.now() + ms(600_000))).is_some()
        })
        .await?;
        pool.world.sleep(ms(300)).await;
        let (partition, guest) = retiring(pool).ok_or_else(|| not_set("the retirement has ended"))?;
        let other = Replica::POSITIONS.into_iter().find(|&it| it != guest).expect("there are three");
        box_of(pool, Bucket { partition, index: 0 }, other).lose_power(&pool.world);
        let is_there = |index: &usize| {
            pool.plan.geometry.locate(format!("key{index}").as_bytes()).0.partition == partition
        };
        for index in (0..keys).filter(is_there).take(8) {
            let key = format!("key{index}");
            let put = caller.server.put(key.clone(), "new").await;
            let found = caller.server.get(key).await.map(|item| item.map(|it| it.value));
            require(put.is_ok() && found == Ok(Some("new".into())), &format!("{put:?}, and then {found:?}"))?;
        }
        Ok(())
    });
}
