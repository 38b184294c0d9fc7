//! The wait before a node takes a lease on a box that would be one of only two.
//!
//! A box that has been put back with its memory is open, and has its boot id. All that shows is that its connections
//! have broken, and a node cannot tell that from the loss of its own. So the others get time to connect, and to
//! [accuse](crate::witness) the box. A lease that shows signs of life ends the wait: it has been through it, and the box
//! has not gone back since.

use std::pin::pin;
use std::time::Duration;

use fabric::wire::SCRATCH;
use fabric::{Broken, Flush, Link, Pass};
use futures::future::{join_all, select};
use layout::{BoxId, Epoch, SERVER_SLOTS_START, Scratch};

use crate::board;
use crate::context::Timing;
use crate::node::Node;
use crate::witness::{Witness, partners_of};

/// How long witnesses are waited for. A box that has restarted gets as long from the mender.
pub(crate) fn span(timing: &Timing) -> Duration {
    Duration::from_millis(500).min(timing.hang_up_after * 2 / 3)
}

/// Returns when a lease may be claimed on `link`, which leads to an open box. It holds no slot meanwhile.
pub(crate) async fn hold(
    node: &Node,
    address: &str,
    link: &Link,
    previous: &mut Option<Pass>,
    witness: &mut Witness,
) -> Result<(), Broken> {
    let (context, map) = (&node.context, node.map());
    let Some((box_id, member)) = map.members().find(|(_, member)| member.address == address) else {
        return Ok(());
    };
    let others_answer = join_all(partners_of(&map, box_id).iter().map(|it| await_answer(node, it)));
    let hear_witnesses = async {
        context.host.sleep(context.suspect_after()).await;
        testify_apart(node, address, previous, witness).await?;
        if board::pleas(link).await?.are_open(member) { Ok(()) } else { await_sign_of_life(node, link).await }
    };
    // If the link has broken, its next verb says so.
    context.host.timeout(span(&context.timing), select(pin!(others_answer), pin!(hear_witnesses))).await;
    Ok(())
}

/// Ends once the box is known to be in reach.
async fn await_answer(node: &Node, box_id: BoxId) {
    loop {
        if node
            .map()
            .member(box_id)
            .is_none_or(|it| it.aside.is_none() && node.arriving.borrow().contains(&it.address))
        {
            return;
        }
        let asked = node.era().lease(box_id).map(|lease| lease.link.read(SCRATCH, 0, Flush::No));
        if let Some(asked) = asked
            && asked.await.is_ok()
        {
            return;
        }
        node.context.host.sleep(node.context.timing.tick).await;
    }
}

/// Says what the node knows, before it waits for the others to do the same.
async fn testify_apart(
    node: &Node,
    address: &str,
    previous: &mut Option<Pass>,
    witness: &mut Witness,
) -> Result<(), Broken> {
    if witness.evidence.is_empty() {
        return Ok(());
    }
    // The box may hang up on a connection that revokes itself.
    let host = &*node.context.host;
    let Ok(link) = host.connect(address).await else { return Ok(()) };
    let Some(pass) = board::claim(host, &link).await.ok().flatten() else { return Ok(()) };
    *previous = Some(pass);
    let _ = witness.testify(node, &link).await;
    let _ = board::revoke(&link, [pass]).await;
    Ok(())
}

/// Ends once some lease has acknowledged an epoch that began after this was called.
async fn await_sign_of_life(node: &Node, link: &Link) -> Result<(), Broken> {
    let (host, Epoch(before)) = (&node.context.host, board::epoch(link).await?);
    // If this loses, somebody else has raised it.
    link.cas(Scratch::of(link.greeting()).epoch, before, before + 1, Flush::No).await?;
    let began = host.now();
    loop {
        host.sleep((host.now() - began).max(node.context.timing.tick * 2)).await;
        let holders = board::holders(link).await?.split_off(SERVER_SLOTS_START as usize);
        if holders.iter().any(|holder| holder.acknowledged > Epoch(before)) {
            return Ok(());
        }
    }
}
