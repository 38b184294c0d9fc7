//! Behind a refused command that would have changed its connection, no command runs under the old state.

use gateway::Order;

use super::backlogs::{self, SOCKET_BYTES};
use super::outage::play;
use super::repeats::dial_slow_gateway;
use super::{Client, Scene};
use crate::recipe::ms;

const UNKNOWN_SCRIPT: &str = "EVALSHA 0123456789012345678901234567890123456789 0";

#[test]
fn a_write_behind_a_refused_transaction_stays_out_of_the_database_that_it_would_have_left() {
    for (inner, verdict) in [
        ("SET $ 1", "+QUEUED -UNAVAILABLE"),
        (UNKNOWN_SCRIPT, "+QUEUED -NOSCRIPT"),
        ("KEYS *", "-ERR -EXECABORT"),
        ("SWAPDB 2 3", "-ERR -EXECABORT"),
        ("bgsave", "-ERR -EXECABORT"),
        ("JSON.GET doc", "-ERR -EXECABORT"),
    ] {
        play(async move |scene, mut client| {
            assert_eq!(client.first_words("SET near first").await, "+OK");
            scene.cut_off_far_keys();
            scene.pool.world.sleep(ms(3000)).await;
            let inner = inner.replace('$', &scene.far_key());
            let words = client.first_words(&format!("MULTI, SELECT 1, {inner}, EXEC")).await;
            assert_eq!(words, format!("+OK +QUEUED {verdict}"));
            // This may be the rest of one pipeline. A close would have its client send all of that again.
            assert_eq!(client.first_words("SET near second, PING").await, "-UNAVAILABLE +PONG");
            assert_eq!(scene.dial().first_words("GET near").await, "first");
            let words = client.first_words("MULTI, SELECT 1, SET near second, EXEC").await;
            assert_eq!(words, "+OK +QUEUED +QUEUED *2");
            scene.replies(&mut client, 2).await?;
            assert_eq!(client.first_words("GET near, SELECT 0, GET near").await, "second +OK first");
            Ok(())
        });
    }
}

#[test]
fn a_transaction_that_would_have_changed_nothing_about_its_connection_holds_up_no_command() {
    for (commands, verdict) in [
        (&*format!("MULTI, SELECT 1, {UNKNOWN_SCRIPT}, SELECT 0, EXEC").leak(), "-NOSCRIPT"),
        ("MULTI, SELECT 1, GET, EXEC", "-EXECABORT"),
        ("MULTI, SELECT 1, NOSUCH, EXEC", "-EXECABORT"),
        ("MULTI, SELECT 1, DISCARD", "+OK"),
        ("WATCH k, INCR k, MULTI, SELECT 1, EXEC", "*-1"),
    ] {
        backlogs::play(async move |_, mut client| {
            let words = client.first_words(&format!("{commands}, EXISTS k")).await;
            assert!(words.ends_with(&format!("{verdict} :1")), "{commands}: {words}");
            Ok(())
        });
    }
}

#[test]
fn a_watch_that_is_refused_behind_a_select_still_fails_its_transaction() {
    backlogs::play(async |_, mut client| {
        client.first_words(&format!("MULTI, SELECT 1, {UNKNOWN_SCRIPT}, EXEC")).await;
        let words = client.first_words("WATCH k, SELECT 1, MULTI, INCR k, EXEC").await;
        assert_eq!(words, "-UNAVAILABLE +OK +OK +QUEUED *-1");
        Ok(())
    });
}

#[test]
fn what_is_refused_at_the_end_of_a_slow_pipeline_must_be_sent_again_before_other_commands_run() {
    for (before, refused, again) in [
        ("PING", "AUTH default any", "AUTH default any"),
        ("PING", "HELLO 2 SETNAME me AUTH default any", "RESET"),
        ("PING", "HELLO 3", "RESET"),
        ("PING", "RESET", "RESET"),
        ("PING", "CLIENT TRACKING ON", "CLIENT TRACKING OFF"),
        ("PING", "SELECT 1", "SELECT 1"),
        ("MULTI, SELECT 1", "EXEC", "SELECT 0"),
    ] {
        backlogs::play(async move |scene, _| {
            scene.restart_gateway_with(Order::Serial, 0);
            let mut client = scene.connect_with(0, SOCKET_BYTES);
            assert_eq!(client.first_words("SET k 0").await, "+OK");
            if refused == "EXEC" {
                // The transaction is open, and what comes next has waited through a pause.
                client.first_words(before).await;
                scene.threads.borrow()[0].process.pause_until(scene.pool.world.now() + ms(5000));
                client.send("SET k 1\r\n").await?;
            } else {
                scene.delay_frames(ms(1));
                client.send(&"INCR a\r\nINCR b\r\n".repeat(600)).await?;
            }
            client.send(&format!("{refused}\r\n")).await?;
            scene.pool.world.sleep(ms(6000)).await;
            let replies = scene.replies(&mut client, if refused == "EXEC" { 2 } else { 1201 }).await?;
            assert!(replies.last().unwrap().starts_with("-UNAVAILABLE"), "{refused}: {:?}", replies.last());
            assert_eq!(client.first_words("INCR n").await, "-UNAVAILABLE", "behind {refused}");
            assert!(client.first_words(&format!("{again}, INCR n")).await.ends_with(" :1"), "after {again}");
            Ok(())
        });
    }
}

/// A client's pool hands the connection on to other code, which expects the first database.
#[test]
fn the_last_refused_select_that_redis_would_have_carried_out_decides() {
    for (refused, expected) in [
        ("SELECT 1, GET k, SELECT 0", ":1"),
        ("MULTI, SELECT 1, GET k, SELECT 0, EXEC", ":1"),
        ("SELECT 0, GET k, SELECT 1", "-UNAVAILABLE"),
        ("SELECT 1, SELECT 0 0", "-UNAVAILABLE"),
        ("SELECT 1, MULTI, SELECT 0, DISCARD", "-UNAVAILABLE"),
    ] {
        backlogs::play(async move |scene, _| {
            let mut client = refuse_behind_slow_writes(&scene, refused).await?;
            assert_eq!(client.first_words("INCR n").await, expected, "behind {refused}");
            Ok(())
        });
    }
}

#[test]
fn a_refused_select_in_a_transaction_undoes_an_earlier_one_only_if_an_exec_follows() {
    for (refused, rest, expected) in [
        ("SELECT 1, MULTI, SELECT 0", "DISCARD", "+OK -UNAVAILABLE"),
        ("MULTI, SELECT 1", "SELECT 0, EXEC", "+QUEUED -EXECABORT :1"),
    ] {
        backlogs::play(async move |scene, _| {
            let mut client = refuse_behind_slow_writes(&scene, refused).await?;
            assert_eq!(client.first_words(&format!("{rest}, INCR n")).await, expected, "behind {refused}");
            Ok(())
        });
    }
}

#[test]
fn a_transaction_that_answers_nil_undoes_no_refused_select() {
    for (refused, rest) in [("SELECT 1", "WATCH k, MULTI"), ("SELECT 1, WATCH k", "MULTI")] {
        backlogs::play(async move |scene, _| {
            let mut client = refuse_behind_slow_writes(&scene, refused).await?;
            let words = client.first_words(&format!("{rest}, SELECT 0, EXEC, INCR n")).await;
            assert!(words.ends_with("*-1 -UNAVAILABLE"), "behind {refused}: {words}");
            Ok(())
        });
    }
}

/// Returns a new connection, on which some `commands` have been refused. They are separated by commas.
async fn refuse_behind_slow_writes(scene: &Scene, commands: &str) -> Result<Client, String> {
    let mut client = dial_slow_gateway(scene, "PING").await;
    let pipeline = "INCR a\r\nINCR b\r\n".repeat(600) + &commands.replace(", ", "\r\n") + "\r\n";
    client.send(&pipeline).await?;
    let replies = scene.replies(&mut client, pipeline.lines().count()).await?;
    assert!(replies.last().unwrap().starts_with("-UNAVAILABLE"), "{commands}: {:?}", replies.last());
    Ok(client)
}
