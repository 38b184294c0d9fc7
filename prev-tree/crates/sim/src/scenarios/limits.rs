//! A tag's limits, while transactions that change it are under way.

use client::{Error, Expiry, Server, TAG_KEYS_MAX, Update};

use super::answers::{Sleeper, be_patient, number, said};
use super::*;

/// A bucket has room for a full tag. No mender tidies up or reaps.
fn play_with_large_buckets(
    script: impl AsyncFnOnce(&Rc<Pool>, Server) -> Result<(), String> + Clone + 'static,
) {
    let adjust = |recipe: &mut Recipe| {
        be_patient(recipe);
        (recipe.geometry.segment_bytes, recipe.region_bytes) = (32 << 10, 4 << 20);
    };
    play_on_seeds(3, adjust, async |pool, caller| {
        kill_all(pool, Role::Mender);
        script(pool, caller.server).await
    });
}

fn keys_of_tag(count: usize) -> impl Iterator<Item = String> + Clone {
    (0..count).map(|number| format!("{{t}}{number}"))
}

async fn fill_tag(server: &Server, count: usize, expiry: Expiry) -> Result<(), String> {
    let fill =
        move |update: &mut Update| keys_of_tag(count).for_each(|key| update.put_expiring(key, "", expiry));
    said(server.update(keys_of_tag(count), fill).await)
}

/// Deletes a key of the tag, in a transaction that is anchored elsewhere.
async fn make_room(server: Server) -> Result<bool, Error> {
    server.update(["a", "{t}0"], |update| update.delete("{t}0")).await
}

async fn add_across_tags(server: &Server) -> Result<(), Error> {
    server.update(["b", "{t}new"], |update| update.put("{t}new", "")).await
}

async fn new_key_has_stayed(server: &Server) -> Result<Option<bool>, String> {
    let sight = server.sight(&said(server.find(b"{t}new").await)?);
    Ok(sight.version.map(|_| !layout::is_outlying_rank(sight.rank)))
}

/// However far a dead coordinator's delete has come, a new key makes the tag overflow exactly if the old one is still there.
#[test]
fn a_delete_across_tags_makes_room_once_it_has_committed_and_no_sooner() {
    // A tag that has overflowed stays so. So a delete that was aborted has a successor only if it met no new key.
    let stories: [&[_]; 3] = [&[(4, true)], &[(4, false), (8, true)], &[(8, true), (4, true)]];
    for (story, is_plain) in stories.into_iter().flat_map(|story| [(story, false), (story, true)]) {
        play_with_large_buckets(async move |pool, server| {
            for &(nth, adds) in story {
                fill_tag(&server, TAG_KEYS_MAX, Expiry::Never).await?;
                pool.kill(&Sleeper::begin(pool, nth, ms(1000), make_room).await?.node);
                if adds {
                    said(if is_plain {
                        server.put("{t}new", "").await
                    } else {
                        add_across_tags(&server).await
                    })?;
                }
                // This ends the transaction, unless something else has.
                let was_deleted = !said(server.delete("{t}0").await)?;
                require(was_deleted == (nth == 8), "the coordinator died elsewhere than it should")?;
                let has_stayed = new_key_has_stayed(&server).await?;
                require(
                    has_stayed == adds.then_some(was_deleted),
                    &format!("deleted: {was_deleted}, stayed: {has_stayed:?}"),
                )?;
                said(server.delete("{t}new").await)?;
            }
            Ok(())
        });
    }
}

#[test]
fn expired_keys_take_no_room_from_a_transaction() {
    play_with_large_buckets(async |pool, server| {
        fill_tag(&server, TAG_KEYS_MAX, Expiry::After(ms(100))).await?;
        pool.world.sleep(ms(1000)).await;
        said(add_across_tags(&server).await)?;
        require(new_key_has_stayed(&server).await? == Some(true), "the tag has overflowed")
    });
}

/// `free` says whether the bucket has room for a long value. The loser has read it before the winner wrote, and meets the
/// bucket after that.
#[test]
fn a_transaction_is_not_refused_for_a_write_that_it_would_not_make() {
    async fn add(server: Server, key: &'static str) -> Result<bool, Error> {
        let geometry = server.node().geometry;
        let long = vec![1; (geometry.entries_max() / 2 + 1) * geometry.part_bytes()];
        let change = move |update: &mut Update| {
            let has_room = number(update, "{z}free") > 0;
            if has_room {
                update.put("{z}free", "0");
                update.put(key, long.clone());
            }
            has_room
        };
        // The first key is the anchor, and keeps the loser's first write out of the winner's way.
        server.update([&format!("a{}", key.len()), key, "{z}free"], change).await
    }
    let script = async |pool: &Rc<Pool>, Caller { server, .. }| {
        // It would abort the sleeper, which would then begin again.
        kill_all(pool, Role::Mender);
        for key in ["{z}free", "{t}winner", "{t}loser"] {
            said(server.put(key, "1").await)?;
        }
        let loser = Sleeper::begin(pool, 1, ms(500), async |server| add(server, "{t}loser").await).await?;
        require(said(add(server.clone(), "{t}winner").await)?, "the winner found no room")?;
        require(!said(loser.outcome(pool).await?)?, "both have won")
    };
    play_on(be_patient, script);
    // A server with few calls to spare stages one tag at a time. So the refusal comes before an intent could show the change.
    let one_at_a_time = |recipe: &mut Recipe| {
        be_patient(recipe);
        recipe.client.calls_max = 16;
    };
    play_on(one_at_a_time, script);
}
