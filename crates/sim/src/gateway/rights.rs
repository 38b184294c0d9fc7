//! A user's rights are judged when a command runs, however long ago it was received.

use super::Scene;
use super::backlogs::play;
use crate::recipe::ms;

#[test]
fn a_command_that_has_waited_does_not_run_by_rights_that_cannot_be_checked() {
    /// Their replies fill the socket and the gateway's output.
    const LISTINGS: usize = 100;
    play(async |scene: Scene, _| {
        let (world, mut admin) = (&scene.pool.world, scene.connect_to(1));
        admin.expect("ACL SETUSER carts on >secret ~* +@all => +OK").await?;
        let mut carts = scene.connect_with(0, 10_000);
        carts.expect("AUTH carts secret => +OK \n CLIENT PATIENT ON => +OK").await?;
        carts.send(&("COMMAND\r\n".repeat(LISTINGS) + "GET balance\r\n")).await?;
        world.sleep(ms(100)).await;

        // Its gateway hears nothing of the change until the client reads on.
        let gateway = scene.threads.borrow()[0].process.clone();
        scene.pool.network.cut(Some(gateway), None, world.now() + ms(1000));
        admin.expect("ACL SETUSER carts resetkeys => +OK \n SET balance 100 => +OK").await?;
        for _ in 0..LISTINGS {
            carts.whole_reply().await?;
        }
        let reply = carts.whole_reply().await?;
        reply.starts_with('-').then_some(()).ok_or(format!("a key that was taken away reads {reply}"))
    });
}
