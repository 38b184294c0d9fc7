//! Writes whose events cannot be sent. A gateway outside a cluster shows no card here, so it never joins the others.

use super::Scene;
use super::calm::play;

#[test]
fn a_pop_whose_event_could_not_be_sent_is_refused_and_takes_nothing() {
    play(async |scene: Scene| {
        let mut client = scene.connect_to(0);
        for (command, start) in [
            ("RPUSH queue a b", ":2"),
            // It has the setting, and says that it cannot spread it.
            ("CONFIG SET notify-keyspace-events El", "-UNKNOWN"),
            ("LPOP queue", "-UNAVAILABLE this gateway cannot find"),
            ("SET other 1", "+OK"),
            ("LLEN queue", ":2"),
        ] {
            let reply = client.pipeline(&[command.into()]).await.remove(0);
            reply.starts_with(start).then_some(()).ok_or(format!("{command} got {reply}"))?;
        }
        Ok(())
    });
}
