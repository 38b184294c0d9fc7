//! Writes whose events cannot be sent. A gateway outside a cluster shows no card here, so it never joins the others.

use super::Scene;
use super::calm::play;

#[test]
fn a_pop_gives_its_element_though_its_event_is_not_confirmed() {
    play(async |scene: Scene| {
        let mut client = scene.connect_to(0);
        // It has the setting, and says that it cannot spread it.
        client.pipeline(&["CONFIG SET notify-keyspace-events El".into()]).await;
        for (command, expected) in [("RPUSH queue a b", ":2"), ("LPOP queue", "a"), ("LLEN queue", ":1")] {
            let replies = client.pipeline(&[command.into()]).await;
            (replies == [expected]).then_some(()).ok_or(format!("{command} got {replies:?}"))?;
        }
        Ok(())
    });
}
