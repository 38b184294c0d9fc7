//! Readers of a guarded bucket that a full box has missed, while a second box is out of their reach.

use std::time::Duration;

use client::{Expiry, Update};
use fabric::wire::Verb;

use super::answers::said;
use super::late::is_listed;
use super::room::adjust;
use super::transactions::another_server;
use super::*;
use crate::anatomy::Place;

const FOR_GOOD: Duration = Duration::from_secs(3600);

/// The three boxes of an auction's bucket.
struct Auction {
    primary: Rc<ModelBox>,
    sound: Rc<ModelBox>,
    /// It has missed all writes, and is paused until [`Auction::fill_up`] has ended.
    full: Rc<ModelBox>,
    back_at: fabric::Time,
}

impl Auction {
    /// The bucket gets `lots` values of 900 bytes. Forty are more than all reserves hold.
    async fn open(pool: &Rc<Pool>, caller: &Caller, lots: usize) -> Result<Auction, String> {
        kill_all(pool, Role::Mender);
        let (bucket, _) = pool.plan.geometry.locate(b"{b}");
        let group = caller.server.node().map().group(bucket);
        let primary = box_of(pool, bucket, first_primary(pool, bucket));
        let [sound, full] = group.followers(Default::default()).map(|it| box_of(pool, bucket, it));
        let back_at = pool.world.now() + ms(5000);
        full.process().pause_until(back_at);
        for index in 0..lots {
            said(caller.server.put(format!("{{b}}{index}"), vec![1; 900]).await)?;
        }
        said(caller.server.put_expiring("{b}open", vec![0; 100], Expiry::After(FOR_GOOD)).await)?;
        Ok(Auction { primary, sound, full, back_at })
    }

    async fn fill_up(&self, pool: &Pool, holder: &Caller) {
        pool.world.sleep(self.back_at.saturating_sub(pool.world.now()) + ms(1000)).await;
        hog(pool, holder, &self.full, |tier| tier > Tier::Repair);
    }

    /// The same, but so many `segments` are left for puts.
    async fn fill_up_but_for(&self, pool: &Pool, holder: &Caller, segments: usize) {
        pool.world.sleep(ms(6000)).await;
        let mut spared = 0;
        let spare = |tier| {
            spared += usize::from(tier == Tier::Put);
            tier > Tier::Repair || (tier == Tier::Put && spared <= segments)
        };
        hog(pool, holder, &self.full, spare);
    }

    /// The swap that follows a guard stays on its way to the primary for `length`, and its writer sleeps meanwhile.
    fn hold_up_swap(&self, pool: &Rc<Pool>, writer: &Caller, length: Duration) {
        let (primary, writer) = (self.primary.clone(), writer.process.clone());
        let (bucket, until) = (pool.plan.geometry.locate(b"{b}").0, pool.world.now() + length);
        drop(upon(pool, move |pool, access, place| {
            let is_meant = Rc::ptr_eq(access.sender, &writer) && access.target.address == primary.address;
            let is_record = matches!((access.verb, place), (Verb::Write { .. }, Place::Heap { .. }));
            let is_guarded = || header_on(pool, &primary, bucket).is_some_and(|it| it.state.guarded);
            let strikes = is_meant && is_record && is_guarded();
            if strikes {
                pool.network.stall(writer.clone(), until);
                writer.pause_until(until);
            }
            strikes
        }));
    }

    fn require_guard(&self, pool: &Pool) -> Result<(), String> {
        let header = header_on(pool, &self.sound, pool.plan.geometry.locate(b"{b}").0);
        require(header.is_some_and(|it| it.state.guarded), "the guard was to stand")
    }
}

fn cut(pool: &Pool, caller: &Caller, model: &ModelBox, length: Duration) {
    pool.network.cut(Some(caller.process.clone()), Some(model.process()), pool.world.now() + length);
}

/// Starts a bid that is good for 200 ms. It shrinks its bucket, so it may use a reserve.
async fn bid(pool: &Pool, bidder: &Caller) {
    // Now it has space, and knows which box is silent.
    _ = bidder.server.put("other", "").await;
    let server = bidder.server.with_timeout(ms(20_000));
    let ends_ms = server.latest_ms() + 200;
    let bid = move |update: &mut Update| {
        if update.unix_ms() < ends_ms {
            update.delete("{b}open");
            update.put("{b}est", "1");
        }
    };
    let call = async move { _ = server.update(["{b}open", "{b}est"], bid).await };
    pool.world.spawn(&bidder.process, Box::pin(call));
}

async fn has_bid(pool: &Rc<Pool>) -> Result<bool, String> {
    Ok(said(another_server(pool).await?.1.server.get("{b}est").await)?.is_some())
}

/// This passes because the first get is refused, and is what a cure for that must not break. The bid lies on the primary
/// alone. Later that box is back, the full one has room, and the third is out.
#[test]
fn a_get_does_not_miss_a_bid_that_lies_on_a_primary_out_of_reach() {
    play_on_seeds(2, adjust, async |pool, caller| {
        let (node, bidder) = another_server(pool).await?;
        let (holding, holder) = another_server(pool).await?;
        let auction = Auction::open(pool, &caller, 40).await?;
        let (bucket, key) = pool.plan.geometry.locate(b"{b}est");
        let (primary, victim) = (auction.primary.clone(), node.clone());
        let has_landed = upon(pool, move |pool, _, _| {
            let has_it = header_on(pool, &primary, bucket).is_some_and(|it| it.state.parts(key).count() > 0);
            has_it.then(|| victim.process.pause_until(pool.world.now() + FOR_GOOD)).is_some()
        });
        bid(pool, &bidder).await;
        has_landed.await?;
        pool.world.sleep(ms(100)).await;
        pool.kill(&node);
        auction.fill_up(pool, &holder).await;
        auction.require_guard(pool)?;
        cut(pool, &caller, &auction.primary, FOR_GOOD);
        let was_missed = caller.server.get("{b}est").await.is_ok_and(|found| found.is_none());

        pool.kill(&holding);
        pool.world.sleep(ms(5000)).await;
        auction.sound.lose_power(&pool.world);
        require(!(has_bid(pool).await? && was_missed), "a bid took effect after the end")
    });
}

#[test]
fn a_scan_lists_what_a_full_box_has_missed_after_the_loss_of_a_follower() {
    play_on_seeds(2, adjust, async |pool, caller| {
        let auction = Auction::open(pool, &caller, 40).await?;
        said(caller.server.put("{b}est", "1").await)?;
        auction.fill_up(pool, &caller).await;
        auction.sound.lose_power(&pool.world);
        require(is_listed(&caller.server).await == Ok(true), "two sound replicas run, and a scan is refused")
    });
}

/// The primary has restarted, so its state is of an older generation. One that the mender made of it could not be committed,
/// for the box that lags has room for a put, but not for this bucket.
#[test]
fn a_mender_begins_no_write_that_a_full_box_cannot_take_after_a_belief() {
    for scrubs in [false, true] {
        play_on_seeds(2, adjust, async move |pool, caller| {
            let auction = Auction::open(pool, &caller, 40).await?;
            said(caller.server.put("{b}est", "1").await)?;
            auction.fill_up_but_for(pool, &caller, 2).await;
            auction.sound.lose_power(&pool.world);
            restart(pool, [&auction.primary]);
            start_dogged_mender(pool, |config| config.scrub_rest = ms(if scrubs { 100 } else { 60_000 }));
            let is_believed = |map: &layout::Map| {
                let (primary, boot) = (map.find(&auction.primary.address), auction.primary.greeting().boot.0);
                primary.and_then(|box_id| map.member(box_id)).is_some_and(|member| member.boot == boot)
                    && map.partitions.iter().all(|it| it.active_boxes().any(|box_id| Some(box_id) == primary))
            };
            await_map(pool, "no box is believed", is_believed).await?;
            pool.world.sleep(ms(8000)).await;
            require(has_bid(pool).await == Ok(true), "two sound replicas run, and a get is refused")
        });
    }
}

/// The first follower restarts and catches up, and the primary is lost with its note. So a get tries to make the state again.
fn read_an_older_generation(lots: usize, spare_segments: usize) {
    play_on_seeds(3, adjust, async move |pool, caller| {
        let auction = Auction::open(pool, &caller, lots).await?;
        said(caller.server.put("{b}est", "1").await)?;
        auction.fill_up_but_for(pool, &caller, spare_segments).await;
        // The spare segments come back when the mender has gone.
        let (holding, holder) = another_server(pool).await?;
        hog(pool, &holder, &auction.full, |tier| tier > Tier::Repair);
        start_dogged_mender(pool, |config| config.timeout = ms(500));
        pool.world.sleep(ms(1000)).await;
        restart(pool, [&auction.sound]);
        pool.world.sleep(ms(3000)).await;
        all_active(pool).await?;
        kill_all(pool, Role::Mender);
        pool.kill(&holding);
        pool.world.sleep(ms(5000)).await;
        auction.primary.lose_power(&pool.world);
        let before = pool.anatomy(&auction.full).live_bytes();
        require(has_bid(pool).await == Ok(true), "two sound replicas run, and a get is refused")?;
        require(pool.anatomy(&auction.full).live_bytes() < before + 900, "a get has filled the last reserves")
    });
}

#[test]
fn a_get_of_an_older_generation_leaves_the_last_reserves_of_a_full_box_alone() {
    read_an_older_generation(5, 0);
}

#[test]
fn a_get_of_an_older_generation_begins_no_write_that_a_full_box_cannot_take() {
    read_an_older_generation(45, 4);
}

/// The full box has missed little, so its last reserve has room for the copy that lifts the guard.
#[test]
fn a_crowd_reads_a_key_that_a_dead_writer_has_guarded_beside_a_full_box_that_has_missed_little() {
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        recipe.lease_slots = 16;
    };
    play_on_seeds(1, adjust, async |pool, caller| {
        let (dying, bidder) = another_server(pool).await?;
        let auction = Auction::open(pool, &caller, 0).await?;
        auction.hold_up_swap(pool, &bidder, FOR_GOOD);
        bid(pool, &bidder).await;
        pool.world.sleep(ms(1000)).await;
        pool.kill(&dying);
        auction.fill_up(pool, &caller).await;
        let mut readers = Vec::new();
        for index in 0..8 {
            let (_, reader) = another_server(pool).await?;
            // Now it knows which box is full.
            _ = reader.server.put(format!("more{index}"), vec![0; 900]).await;
            readers.push(reader);
        }
        auction.require_guard(pool)?;
        auction.sound.lose_power(&pool.world);
        let until = pool.world.now() + ms(5000);
        let refused = Cell::new(0);
        let poll = async |reader: &Caller| {
            while pool.world.now() < until {
                let is_refused = reader.server.get("{b}est").await.is_err();
                refused.update(|count| count + u32::from(is_refused));
                pool.world.sleep(ms(10)).await;
            }
        };
        futures::future::join_all(readers.iter().map(poll)).await;
        let header = header_on(pool, &auction.primary, pool.plan.geometry.locate(b"{b}").0);
        require(header.is_some_and(|it| !it.state.guarded), "the guard stays in every reader's way")?;
        require(refused.get() == 0, "gets of a guarded key are refused")
    });
}

/// The lost follower may have that write or not. See docs/known-issues.md.
#[test]
#[should_panic(expected = "a write that only the primary shows keeps gets out")]
fn a_bucket_is_read_beside_a_full_box_though_only_its_primary_shows_a_write() {
    play_on_seeds(1, adjust, async |pool, caller| {
        let (node, writer) = another_server(pool).await?;
        let auction = Auction::open(pool, &caller, 40).await?;
        said(writer.server.put("other", "").await)?;
        let (bucket, key) = pool.plan.geometry.locate(b"{b}est");
        let (primary, victim) = (auction.primary.clone(), node.clone());
        let has_landed = upon(pool, move |pool, _, _| {
            let has_it = header_on(pool, &primary, bucket).is_some_and(|it| it.state.parts(key).count() > 0);
            has_it.then(|| victim.process.pause_until(pool.world.now() + FOR_GOOD)).is_some()
        });
        pool.world.spawn(&node.process, Box::pin(async move { _ = writer.server.put("{b}est", "1").await }));
        has_landed.await?;
        pool.world.sleep(ms(100)).await;
        pool.kill(&node);
        auction.fill_up(pool, &caller).await;
        auction.sound.lose_power(&pool.world);
        require(caller.server.get("{b}0").await.is_ok(), "a write that only the primary shows keeps gets out")
    });
}

/// The box that lags has room for a put, but not for the bucket. So no server has seen it short when the other follower is lost.
async fn lose_a_follower_beside_one_with_some_room(pool: &Pool, holder: &Caller, auction: &Auction) {
    auction.fill_up_but_for(pool, holder, 4).await;
    auction.sound.lose_power(&pool.world);
}

#[test]
fn a_small_put_begins_no_write_that_its_only_follower_cannot_take() {
    play_on_seeds(2, adjust, async |pool, caller| {
        let auction = Auction::open(pool, &caller, 45).await?;
        lose_a_follower_beside_one_with_some_room(pool, &caller, &auction).await;
        let (_, writer) = another_server(pool).await?;
        said(writer.server.get("{b}0").await)?;
        let outcome = writer.server.put("{b}est", "1").await;
        let is_known = outcome != Err(client::Error::Unknown);
        require(is_known && has_bid(pool).await.is_ok(), "a small put begins a write that does not fit")
    });
}

/// A get deletes an expired key before it says that it is gone.
#[test]
#[should_panic(expected = "the get of an expired key is refused")]
fn an_expired_key_is_read_though_the_only_follower_cannot_take_its_bucket() {
    play_on_seeds(2, adjust, async |pool, caller| {
        let auction = Auction::open(pool, &caller, 45).await?;
        said(caller.server.put_expiring("{b}est", "1", Expiry::After(ms(8000))).await)?;
        lose_a_follower_beside_one_with_some_room(pool, &caller, &auction).await;
        pool.world.sleep(ms(4000)).await;
        said(another_server(pool).await?.1.server.get("{b}0").await)?;
        require(has_bid(pool).await == Ok(false), "the get of an expired key is refused")
    });
}

/// The box that lags has restarted, and the tag does not fit there beside its old values. So the mender tries again and again
/// to catch it up, on a state of an older generation.
#[test]
fn a_catch_up_begins_no_write_that_its_box_cannot_take() {
    let adjust = |recipe: &mut Recipe| {
        adjust(recipe);
        (recipe.geometry.segment_bytes, recipe.region_bytes) = (16 << 10, 2 << 20);
    };
    play_on_seeds(2, adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        let (bucket, _) = pool.plan.geometry.locate(b"{b}");
        let followers = caller.server.node().map().group(bucket).followers(Default::default());
        let [sound, late] = followers.map(|it| box_of(pool, bucket, it));
        let write = async |prefix: &str, percent: u64| {
            for index in 0..pool.plan.capacity_bytes() * percent / 100 / 4000 {
                assert_eq!(caller.server.put(format!("{prefix}{index}"), vec![1; 3900]).await, Ok(()));
            }
        };
        write("{b}", 28).await;
        write("other", 46).await;
        late.lose_power(&pool.world);
        pool.world.sleep(ms(1000)).await;
        write("{b}", 28).await;
        late.boot(&pool.world);
        start_dogged_mender(pool, |config| config.timeout = ms(500));
        pool.world.sleep(ms(10_000)).await;
        said(another_server(pool).await?.1.server.get("{b}0").await)?;
        sound.lose_power(&pool.world);
        pool.world.sleep(ms(20_000)).await;
        require(has_bid(pool).await == Ok(false), "a catch-up begins a write that does not fit")
    });
}
