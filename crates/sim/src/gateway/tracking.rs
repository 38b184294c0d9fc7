//! A client that caches what it has read is told of each change after the reply that it has cached.

use std::collections::BTreeSet;

use gateway::Order;

use super::backlogs::{play, play_with};
use super::replies::with_room_for_large_values;
use super::{Client, Scene};
use crate::anatomy::MapFacts;
use crate::recipe::ms;

async fn tracking(scene: &Scene, options: &str) -> Result<Client, String> {
    let mut client = scene.connect_with(0, 10_000);
    client.expect(&format!("HELLO 3 => %7 ... \n CLIENT TRACKING ON {options} => +OK")).await?;
    Ok(client)
}

/// Reads past any words of stale keys.
async fn skip_replies(client: &mut Client, count: usize) -> Result<(), String> {
    for _ in 0..count {
        while client.whole_reply().await?.starts_with('>') {}
    }
    Ok(())
}

/// The keys that it is told of within many rounds of reads.
async fn stale_keys(scene: &Scene, client: &mut Client) -> Result<Vec<String>, String> {
    scene.pool.world.sleep(ms(1000)).await;
    let (mut keys, mut reply) = (Vec::new(), client.call("PING").await?);
    while reply != "+PONG" {
        keys.extend(reply.rsplit(' ').next().map(String::from));
        reply = client.whole_reply().await?;
    }
    Ok(keys)
}

async fn require_stale(scene: &Scene, client: &mut Client, keys: &[&str]) -> Result<(), String> {
    let told = stale_keys(scene, client).await?;
    (told == keys).then_some(()).ok_or(format!("it was told of {told:?}, and not of {keys:?}"))
}

#[test]
fn a_read_that_was_blocked_is_told_of_a_later_change() {
    play(async |scene: Scene, mut writer| {
        let mut reader = tracking(&scene, "").await?;
        reader.send("XREAD BLOCK 0 STREAMS orders 0\r\n").await?;
        // This change does not wake it.
        scene.pool.world.sleep(ms(200)).await;
        writer.expect("XGROUP CREATE orders packers 0 MKSTREAM => +OK").await?;
        scene.pool.world.sleep(ms(500)).await;
        writer.expect("XADD orders 1 seat 1 => $3 1-0").await?;
        skip_replies(&mut reader, 1).await?;
        writer.expect("XADD orders 2 seat 2 => $3 2-0").await?;
        require_stale(&scene, &mut reader, &["orders"]).await
    });
}

#[test]
fn a_read_that_ran_ahead_is_told_of_a_change_before_its_reply() {
    const LARGE_READS: usize = 14;
    play_with(with_room_for_large_values, async |scene: Scene, _| {
        scene.restart_gateway_with(Order::Key, 0);
        let mut writer = scene.connect_to(1);
        writer.expect("SET price 1 => +OK \n SETRANGE large 999999 v => :1000000").await?;
        let mut reader = tracking(&scene, "").await?;
        reader.expect("CLIENT PATIENT ON => +OK").await?;
        reader.send(&("GETRANGE large 0 -1\r\n".repeat(LARGE_READS) + "GET price\r\n")).await?;
        scene.pool.world.sleep(ms(500)).await;
        writer.expect("SET price 2 => +OK").await?;
        scene.pool.world.sleep(ms(1000)).await;
        skip_replies(&mut reader, LARGE_READS + 1).await?;
        writer.expect("SET price 3 => +OK").await?;
        require_stale(&scene, &mut reader, &["price"]).await
    });
}

#[test]
fn an_exemption_ends_with_the_next_command_whatever_becomes_of_that() {
    play(async |scene: Scene, mut writer| {
        for between in ["NOTHING", "GET", "CLIENT ID", "CLIENT TRACKING ON", "MULTI\r\nEXEC now"] {
            let mut reader = tracking(&scene, "OPTOUT").await?;
            reader.send(&format!("CLIENT CACHING NO\r\n{between}\r\nGET k\r\n")).await?;
            skip_replies(&mut reader, 2 + between.lines().count()).await?;
            writer.expect("INCR k => :...").await?;
            require_stale(&scene, &mut reader, &["k"])
                .await
                .map_err(|it| format!("after {between}, {it}"))?;
        }
        Ok(())
    });
}

#[test]
fn a_read_is_tracked_also_if_its_command_could_have_written() {
    play(async |scene: Scene, mut writer| {
        writer.expect("RPUSH list 1 => :1 \n GEOADD places 0 0 here => :1 \n HSET hash f 1 => :1").await?;
        for (read, change, key) in [
            ("SORT list", "RPUSH list 2", "list"),
            ("SORT_RO list BY nosort GET weight*", "SET weight1 9", "weight1"),
            ("GEORADIUS places 0 0 1 km", "ZREM places here", "places"),
            ("BITFIELD k GET u8 0", "SET k 1", "k"),
            ("GETEX k", "SET k 2", "k"),
            ("HGETEX hash FIELDS 1 f", "HSET hash f 2", "hash"),
        ] {
            let mut reader = tracking(&scene, "").await?;
            reader.call(read).await?;
            require_stale(&scene, &mut reader, &[]).await?;
            writer.call(change).await?;
            // An absent key may be told of with its neighbour.
            let told = stale_keys(&scene, &mut reader).await?;
            told.contains(&key.into())
                .then_some(())
                .ok_or(format!("after {read} it was told of {told:?}"))?;
        }
        Ok(())
    });
}

#[test]
fn a_key_that_a_pattern_leads_to_is_told_of_though_a_watch_has_named_it() {
    play(async |scene: Scene, mut writer| {
        writer.expect("RPUSH list 1 => :1 \n SET weight1 8 => +OK").await?;
        let mut reader = tracking(&scene, "").await?;
        reader.expect("WATCH weight1 => +OK \n MULTI => +OK").await?;
        reader.expect("SORT_RO list BY nosort GET weight* => +QUEUED \n EXEC => *1 *1 $1 8").await?;
        writer.expect("SET weight1 9 => +OK").await?;
        require_stale(&scene, &mut reader, &["weight1"]).await
    });
}

#[test]
fn a_command_is_served_though_a_later_one_that_is_tracked_waits_for_its_boxes() {
    play_with(
        |recipe| crate::scenarios::make_roomy(recipe, 6, 8),
        async |scene: Scene, _| {
            let (pool, mut reader) = (&scene.pool, tracking(&scene, "").await?);
            let map = pool.map().ok_or("no box shows a map")?;
            let boxes_of = |key: &str| {
                let replicas = map.replicas(map.locate(key.as_bytes()).0.partition);
                BTreeSet::from_iter(replicas.map(|it| it.address.to_string()))
            };
            let mut keys = (0..100).map(|number| format!("key{number}"));
            let far = keys.find(|key| (&boxes_of(key) & &boxes_of("near")).len() < 2);
            let far = far.ok_or_else(|| crate::scenarios::not_set("no key is far"))?;
            pool.world.sleep(ms(2000)).await;
            let gateway = scene.threads.borrow()[0].process.clone();
            for model in pool.network.boxes.iter().filter(|it| !boxes_of("near").contains(&it.address)) {
                pool.network.cut(Some(gateway.clone()), Some(model.process()), pool.world.now() + ms(9000));
            }
            // The script is unknown, and is told so only once its key has been read.
            let sent_at = pool.world.now();
            reader.send(&format!("EVALSHA unknown 1 near\r\nEVALSHA unknown 1 {far}\r\n")).await?;
            let (reply, took) = (reader.whole_reply().await?, pool.world.now() - sent_at);
            let is_served = reply.starts_with("-NOSCRIPT") && took < ms(1500);
            is_served.then_some(()).ok_or(format!("after {took:?} the first got {reply}"))
        },
    );
}

/// Its cache must not stay stale, and it may not learn when the key changes.
#[test]
fn a_client_that_loses_a_key_is_told_of_it_then_and_never_again() {
    play(async |scene: Scene, mut admin| {
        admin.expect("ACL SETUSER guest on >secret +@all => +OK").await?;
        for logs_in_anew in [false, true] {
            admin.expect("ACL SETUSER carts on >secret ~* +@all => +OK").await?;
            let mut reader = tracking(&scene, "").await?;
            reader.expect("AUTH carts secret => +OK \n GET k => $1 ...").await?;
            admin.expect("ACL SETUSER carts >another => +OK").await?;
            require_stale(&scene, &mut reader, &[]).await?;
            if logs_in_anew {
                reader.expect("AUTH guest secret => +OK").await?;
            } else {
                admin.expect("ACL SETUSER carts resetkeys => +OK").await?;
            }
            require_stale(&scene, &mut reader, &["k"]).await?;
            admin.expect("INCR k => :...").await?;
            require_stale(&scene, &mut reader, &[]).await?;
        }
        Ok(())
    });
}
