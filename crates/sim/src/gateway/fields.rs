//! A hash's fields expire as keys do: before a command runs, for good, and so that a watch sees it.

use super::backlogs::{play, play_with};
use super::replies::with_room_for_large_values;
use super::{Client, Scene};
use crate::machine::Clock;
use crate::recipe::ms;

/// With these the lapsed fields take several steps to remove.
const HOLDS: usize = 600;

/// Gives the hash `seats` a field that stays, and `count` that end after `lifetime_ms`.
async fn hold_seats(client: &mut Client, count: usize, lifetime_ms: u64) -> Result<(), String> {
    let fields = String::from_iter((0..count).map(|seat| format!(" seat{seat} held")));
    client.expect("DEL seats => :... \n HSET seats event 7 => :1").await?;
    client.expect(&format!("HSETEX seats PX {lifetime_ms} FIELDS {count}{fields} => :1")).await
}

#[test]
fn a_watch_sees_that_a_field_has_expired() {
    play(async |scene: Scene, mut client| {
        for sale in ["HSET seats sold 1", "SET receipt 1", "PING"] {
            hold_seats(&mut client, 1, 500).await?;
            client.expect("WATCH seats => +OK \n HGET seats seat0 => $4 held").await?;
            scene.pool.world.sleep(ms(1000)).await;
            client.expect(&format!("MULTI => +OK \n {sale} => +QUEUED \n EXEC => *-1")).await?;
        }
        client.expect("HLEN seats => :1 \n EXISTS receipt => :0").await
    });
}

#[test]
fn a_watch_overlooks_the_fields_that_had_expired_before_it_and_their_removal() {
    play_with(with_room_for_large_values, async |scene: Scene, mut client| {
        hold_seats(&mut client, HOLDS, 500).await?;
        let memory_usage = async |client: &mut Client| {
            let reply = client.call("MEMORY USAGE seats").await?;
            reply[1..].parse::<usize>().map_err(|_| reply)
        };
        let bytes_before = memory_usage(&mut client).await?;
        scene.pool.world.sleep(ms(1000)).await;
        client.expect("WATCH seats => +OK \n HLEN seats => :1").await?;
        scene.pool.world.sleep(ms(1000)).await;
        client.expect("MULTI => +OK \n HSET seats sold 1 => +QUEUED \n EXEC => *1 :1").await?;
        let bytes = memory_usage(&mut client).await?;
        (bytes < bytes_before / 100).then_some(()).ok_or(format!("{bytes} bytes of {bytes_before} are left"))
    });
}

#[test]
fn a_field_that_a_failing_script_saw_gone_stays_gone_for_a_gateway_whose_clock_is_behind() {
    const LOOK: &str = "EVAL \"if not redis.call('HGET', KEYS[1], 'seat0') then error('gone') end return 1\"";
    play_with(
        |recipe| recipe.wall_skew_ms = 100,
        async |scene: Scene, mut ahead| {
            let (world, mut behind) = (&scene.pool.world, scene.connect_to(1));
            for keys in ["1 seats", "2 seats other"] {
                let deadline_ms = Clock::TRUE.unix_ms(world.now()) + 1000;
                hold_seats(&mut ahead, 1, 9000).await?;
                ahead.expect(&format!("HPEXPIREAT seats {deadline_ms} FIELDS 1 seat0 => *1 :1")).await?;
                while !ahead.call(&format!("{LOOK} {keys}")).await?.contains("gone") {
                    world.sleep(ms(10)).await;
                }
                behind.expect("HPERSIST seats FIELDS 1 seat0 => *1 :-2").await?;
            }
            Ok(())
        },
    );
}

#[test]
fn the_fields_that_have_expired_do_not_count_against_the_limits_of_a_command() {
    const BATCHES: usize = 40;
    play_with(with_room_for_large_values, async |scene: Scene, mut client| {
        let deadline_ms = Clock::TRUE.unix_ms(scene.pool.world.now()) + 20_000;
        client.expect("HSET seats event 7 => :1 \n HSETEX seats EX 9000 FIELDS 1 late 8 => :1").await?;
        for batch in 0..BATCHES {
            let fields = String::from_iter((0..1000).map(|seat| format!(" seat{batch}:{seat} held")));
            client.expect(&format!("HSETEX seats PXAT {deadline_ms} FIELDS 1000{fields} => :1")).await?;
        }
        scene.pool.world.sleep(ms(20_000)).await;
        let reads = [
            ("HLEN seats", ":2"),
            ("HGETALL seats", "*4"),
            ("HKEYS seats", "*2"),
            ("HRANDFIELD seats 5", "*2"),
            ("COPY seats {seats}copy", ":1"),
        ];
        // In one step, before any of them can have been removed.
        client.expect("MULTI => +OK").await?;
        for (read, _) in reads {
            client.expect(&format!("{read} => +QUEUED")).await?;
        }
        let reply = client.call("EXEC").await?;
        let heads = reply.split(' ').skip(1).filter(|word| word.starts_with([':', '*', '-']));
        heads.eq(reads.map(|(_, head)| head)).then_some(()).ok_or(reply)?;
        client.expect("HMGET {seats}copy event late seat0:0 => *3 $1 7 $1 8 $-1").await?;
        client.expect("HPERSIST {seats}copy FIELDS 2 event late => *2 :-1 :1").await
    });
}
